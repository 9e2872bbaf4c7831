//! Measures plans on simulated meshes, and prints Markdown tables.
//!
//! The real nodes run in one process on shaped in-memory links with a paused clock. So a time is the
//! network's alone, includes headers and queueing, and is the same on every machine. Every answer
//! is checked against an evaluator that shares no code with the engine.

mod ablation;
mod availability;
mod cuts;
mod dataset;
mod distributed_writes;
mod gathers;
mod grid_changes;
mod holder_index;
mod outages;
mod peak;
mod plot;
mod query;
mod query_load;
mod real_links;
mod rounds;
mod screens;
mod shuffles;
mod testbed;
mod trips;
mod write_latency;

use anyhow::{Result, bail};
use cutwise_topology::Topology;
use cutwise_types::{BlockCacheScope, CachingAllocator};
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

const USAGE: &str = "usage: cutwise-experiments rounds SEED NODE_COUNT SVG_FILE | ablation SEED NODE_COUNT | trips BUNDLE SHAPES [SETTING=VALUE ...] | screens BUNDLE [SETTINGS ...] | peak BUNDLE SECONDS [QUERIES_PER_SECOND ...] [real_links] [flaps] [SETTING=VALUE ...] | topology SEED NODE_COUNT | replicated SEED NODE_COUNT | gathers SEED NODE_COUNT [COORDINATOR,... ...] | cuts SEED | shuffles SEED NODE_COUNT TOPOLOGY_KIND ROWS_PER_NODE [real_links] [QUERY ...] [SETTING=VALUE ...] | index SEED NODE_COUNT KEYS_PER_NODE | writes SEED NODE_COUNT | distributed SEED NODE_COUNT | load SEED NODE_COUNT BANDWIDTH_BPS [QUERIES_PER_SECOND | joins | screens | analyst | open] ... | availability SEED NODE_COUNT SECONDS";

#[global_allocator]
static ALLOCATOR: CachingAllocator = CachingAllocator;

/// Stamps a log line with the simulated seconds since this instant.
struct SimulatedTime(Instant);

impl FormatTime for SimulatedTime {
    fn format_time(&self, writer: &mut Writer) -> std::fmt::Result {
        write!(writer, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let _block_cache = BlockCacheScope::open();
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .with_timer(SimulatedTime(Instant::now()))
        .with_writer(std::io::stderr)
        .init();
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["rounds", seed, node_count, path] => {
            rounds::measure_rounds(seed.parse()?, node_count.parse()?, path).await
        }
        ["ablation", seed, node_count] => {
            ablation::measure_techniques(seed.parse()?, node_count.parse()?).await
        }
        ["writes", seed, node_count] => {
            write_latency::measure_write_latency(seed.parse()?, node_count.parse()?).await
        }
        ["distributed", seed, node_count] => {
            distributed_writes::measure_distributed_writes(seed.parse()?, node_count.parse()?).await
        }
        ["load", seed, node_count, bandwidth, ref rates @ ..] => {
            query_load::measure_query_load(
                seed.parse()?,
                node_count.parse()?,
                bandwidth.parse()?,
                rates,
            )
            .await
        }
        ["trips", bundle, filter, ref settings @ ..] => {
            trips::measure_trips(bundle.as_ref(), filter, settings).await
        }
        ["screens", bundle, ref settings @ ..] => {
            screens::measure_screens(bundle.as_ref(), settings).await
        }
        ["peak", bundle, seconds, ref options @ ..] => {
            peak::measure_peak(bundle.as_ref(), seconds.parse()?, options).await
        }
        ["index", seed, node_count, key_count] => {
            holder_index::measure_index(seed.parse()?, node_count.parse()?, key_count.parse()?)
                .await
        }
        ["shuffles", seed, node_count, kind, row_count, ref filter @ ..] => {
            let topology = Topology::generate(kind.parse()?, node_count.parse()?, seed.parse()?)?;
            shuffles::measure_shuffles(&topology, seed.parse()?, row_count.parse()?, filter).await
        }
        ["topology", seed, node_count] => {
            grid_changes::measure_topology_changes(seed.parse()?, node_count.parse()?).await
        }
        ["replicated", seed, node_count] => {
            grid_changes::measure_replicated_tables(seed.parse()?, node_count.parse()?).await
        }
        ["gathers", seed, node_count, ref groups @ ..] => {
            gathers::measure_gathers(seed.parse()?, node_count.parse()?, groups).await
        }
        ["cuts", seed] => cuts::measure_cuts(seed.parse()?).await.map(drop),
        ["availability", seed, node_count, seconds] => {
            availability::measure_availability(seed.parse()?, node_count.parse()?, seconds.parse()?)
                .await
        }
        _ => bail!(USAGE),
    }
}

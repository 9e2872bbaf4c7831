//! Replays a full-size bundle's queries at fixed rates, beside one write a node a second.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_engine::TestCluster;
use cutwise_types::SqlState;
use cutwise_workload::bundle::{QUERIES_FILE, Query, WRITES_FILE, Write, read_records};
use futures::future::try_join_all;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep_until};

use crate::outages::flap_links;
use crate::query_load::compute_percentiles;
use crate::real_links::add_jitter_and_loss;
use crate::trips::{check_answer, open_session, open_session_with, start_cluster};
use crate::write_latency::vary_disk_latency;

/// The percentage of the arrivals of each class, as in the scenario `peak`.
const CLASS_WEIGHTS: [(&str, u32); 5] =
    [("recent", 60), ("marginal", 12), ("history", 18), ("series", 7), ("transfer", 3)];
/// A home recognizes the period of its writes after four. These seconds have no queries and no samples.
const WARMUP_SECONDS: usize = 5;

/// Runs each rate of `arguments` for `second_count` seconds. The others are `real_links`, which adds jitter
/// and loss, `flaps`, and settings of the form `name=value`.
pub async fn measure_peak(bundle: &Path, second_count: usize, arguments: &[&str]) -> Result<()> {
    let cluster = &start_cluster(bundle).await?;
    let rates = arguments.iter().filter_map(|text| text.parse::<usize>().ok()).collect_vec();
    let settings = &arguments.iter().copied().filter(|text| text.contains('=')).collect_vec();
    if arguments.contains(&"real_links") {
        add_jitter_and_loss(&cluster.network, &cluster.genesis.topology, 1);
    }
    let node_count = cluster.genesis.topology.get_node_count();
    let queries: Vec<Query> = read_records(&bundle.join(QUERIES_FILE))?;
    let queries = queries
        .into_iter()
        .filter(|query| query.update.is_none())
        .into_group_map_by(|query| query.class.clone());
    // The file takes the nodes in turn.
    let writes: Vec<Write> = read_records(&bundle.join(WRITES_FILE))?;
    let write_count = node_count * (WARMUP_SECONDS + rates.len() * second_count);
    ensure!(writes.len() >= write_count, "{WRITES_FILE} has fewer than {write_count} writes");
    let (mut random, start_time) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
    let get_time = |seconds: f64| start_time + Duration::from_secs_f64(seconds);
    let writes = writes[..write_count].iter().enumerate().map(async |(index, write)| {
        let time = get_time(index as f64 / node_count as f64);
        sleep_until(time).await;
        open_session(cluster, &write.node)?.run_sql(&write.sql).await?;
        anyhow::Ok(time.elapsed())
    });
    let mut phases = Vec::new();
    for (index, rate) in rates.iter().enumerate() {
        let mut runs = Vec::new();
        for _ in 0..rate * second_count {
            let (class, _) = CLASS_WEIGHTS.choose_weighted(&mut random, |(_, weight)| *weight)?;
            let query = queries.get(*class).and_then(|queries| queries.choose(&mut random));
            let offset = (index as f64 + random.random::<f64>()) * second_count as f64;
            let query =
                query.with_context(|| format!("the bundle has no query of class {class}"))?;
            runs.push(time_query(
                cluster,
                query,
                settings,
                get_time(WARMUP_SECONDS as f64 + offset),
            ));
        }
        phases.push(try_join_all(runs));
    }
    let (write_times, outcomes) = tokio::select! {
        biased;
        never = vary_disk_latency(1) => match never {},
        never = flap_links(cluster, 1), if arguments.contains(&"flaps") => match never {},
        result = async { tokio::try_join!(biased; try_join_all(writes), try_join_all(phases)) } => result?,
    };
    println!("| Queries a second | Refused | p50 | p99 | Writes p50 | p99 |");
    println!("| ---: | ---: | ---: | ---: | ---: | ---: |");
    let write_times = write_times[WARMUP_SECONDS * node_count..].chunks(second_count * node_count);
    for ((rate, outcomes), write_times) in rates.iter().zip(outcomes).zip(write_times) {
        let refused_count = outcomes.iter().filter(|outcome| outcome.is_none()).count();
        let mut query_times = Vec::from_iter(outcomes.into_iter().flatten());
        query_times.extend(query_times.is_empty().then_some(Duration::ZERO));
        let [[median, p99], [write_median, write_p99]] = [query_times, write_times.to_vec()]
            .map(|times| compute_percentiles(times).map(|time| time.as_millis()));
        println!(
            "| {rate} | {refused_count} | {median} ms | {p99} ms | {write_median} ms | {write_p99} ms |"
        );
    }
    Ok(())
}

/// Returns `None` after a refusal for overload.
async fn time_query(
    cluster: &TestCluster,
    query: &Query,
    settings: &[&str],
    time: Instant,
) -> Result<Option<Duration>> {
    sleep_until(time).await;
    match open_session_with(cluster, &query.node, settings).await?.run_sql(&query.sql).await {
        Err(error) if error.state == SqlState::OVERLOADED => Ok(None),
        result => {
            check_answer(query, &result?.rows.context("a query has no rows")?)?;
            Ok(Some(time.elapsed()))
        }
    }
}

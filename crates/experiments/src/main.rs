//! Measures plans on simulated meshes, and prints Markdown tables.
//!
//! The real nodes run in one process on shaped in-memory links with a paused clock. So a time is the
//! network's alone, includes headers and queueing, and is the same on every machine. Every answer
//! is checked against an evaluator that shares no code with the engine.

mod ablation;
mod cuts;
mod dataset;
mod plot;
mod query;
mod rounds;
mod testbed;

use anyhow::{Result, bail};

const USAGE: &str = "usage: cutwise-experiments rounds SEED NODE_COUNT SVG_FILE | ablation SEED NODE_COUNT | cuts SEED";

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["rounds", seed, node_count, path] => {
            rounds::measure_rounds(seed.parse()?, node_count.parse()?, path).await
        }
        ["ablation", seed, node_count] => {
            ablation::measure_techniques(seed.parse()?, node_count.parse()?).await
        }
        ["cuts", seed] => cuts::measure_cuts(seed.parse()?).await.map(drop),
        _ => bail!(USAGE),
    }
}

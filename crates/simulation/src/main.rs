//! Runs or replays simulation seeds.

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Simulates clusters under faults and checks the promises. Set RUST_LOG=info to trace a seed.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
}

fn write_simulated_time(writer: &mut Writer) -> std::fmt::Result {
    static FIRST_EVENT_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    write!(writer, "{:8.3}", FIRST_EVENT_TIME.elapsed().as_secs_f64())
}

fn main() -> ExitCode {
    let Arguments { first_seed, seed_count } = Arguments::parse();
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(write_simulated_time as fn(&mut Writer) -> _)
        .init();
    let (summary, failure_count) =
        cutwise_simulation::run_seeds(first_seed..first_seed + seed_count);
    println!("{failure_count} of {seed_count} seeds failed; the others: {summary:?}");
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

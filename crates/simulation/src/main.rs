//! A deterministic simulation of whole clusters under faults.
//!
//! The nodes are the product's own, on in-memory links and disks and under a paused clock. A seed
//! selects the topology, the statements and the faults. crates/simulation/README.md has the method.

mod advice;
mod audit;
mod checker;
mod clients;
mod entropy;
mod faults;
mod membership;
mod model;
mod orphans;
mod replicated_history;
mod rollback;
mod scenario;
mod soak;
mod summary;

use std::num::NonZeroU64;
use std::ops::Range;
use std::process::{Command, ExitCode, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use scenario::Schedule;
use summary::Summary;

/// Simulates clusters under faults and checks the promises. Set RUST_LOG=simulate for a trace.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// By default, each seed selects its schedule.
    #[arg(long)]
    schedule: Option<Schedule>,
    /// Instead of a scenario, pauses or kills this many nodes in turn, and bounds each query's time.
    #[arg(long, conflicts_with_all = ["seed_count", "schedule"])]
    soak_fault_count: Option<usize>,
    /// Instead of a scenario, injects each kind of fault at this interval of each query's run.
    #[arg(long, conflicts_with_all = ["seed_count", "schedule", "soak_fault_count"])]
    sweep_step_ms: Option<NonZeroU64>,
}

fn main() -> std::io::Result<ExitCode> {
    match Arguments::parse() {
        arguments @ Arguments { seed_count: 1, .. } => run_seed(arguments),
        Arguments { first_seed, seed_count, schedule, .. } => {
            run_seeds(first_seed..first_seed + seed_count, schedule)
        }
    }
}

fn run_seed(arguments: Arguments) -> std::io::Result<ExitCode> {
    let Arguments { first_seed: seed, schedule, soak_fault_count, sweep_step_ms, .. } = arguments;
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off")),
        )
        .with_timer(write_simulated_time as fn(&mut Writer) -> _)
        .with_writer(std::io::stderr)
        .init();
    // The runtime would otherwise catch the panic of a node's task.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(1);
    }));

    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
    let outcome = match (soak_fault_count, sweep_step_ms) {
        (_, Some(step_ms)) => {
            runtime.block_on(soak::run_sweep(seed, Duration::from_millis(step_ms.get())))
        }
        (Some(fault_count), _) => runtime.block_on(soak::run_soak(seed, fault_count)),
        _ => runtime
            .block_on(scenario::run_scenario(seed, schedule.unwrap_or(Schedule::from_seed(seed))))
            .map(|summary| serde_json::json!(summary).to_string()),
    };
    match outcome {
        Ok(summary) => println!("{summary}"),
        Err(violation) => {
            println!("{violation}");
            return Ok(ExitCode::FAILURE);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Gives each seed its own process, because libraries also seed themselves from global counters.
fn run_seeds(seeds: Range<u64>, schedule: Option<Schedule>) -> std::io::Result<ExitCode> {
    let summaries: Vec<_> =
        seeds.into_par_iter().map(|seed| run_process(seed, schedule)).collect::<Result<_, _>>()?;
    let failure_count = summaries.iter().filter(|summary| summary.is_none()).count();
    let mut total = Summary::default();
    summaries.iter().flatten().for_each(|summary| total.add_summary(summary));
    println!("{failure_count} of {} seeds failed; the others: {total:?}", summaries.len());
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns `None` after printing the failure of `seed`.
fn run_process(seed: u64, schedule: Option<Schedule>) -> std::io::Result<Option<Summary>> {
    let mut arguments = vec![format!("--first-seed={seed}")];
    let value = schedule.and_then(|schedule| schedule.to_possible_value());
    arguments.extend(value.map(|value| format!("--schedule={}", value.get_name())));
    let output = Command::new(std::env::current_exe()?)
        .args(&arguments)
        .stderr(Stdio::inherit())
        .output()?;
    if output.status.success() {
        return Ok(Some(serde_json::from_slice(&output.stdout)?));
    }
    println!(
        "seed {seed} ({}): {}\n  replay: RUST_LOG=simulate cargo run -p cutwise-simulation -- {}",
        output.status,
        String::from_utf8_lossy(&output.stdout).trim(),
        arguments.join(" ")
    );
    Ok(None)
}

fn write_simulated_time(writer: &mut Writer) -> std::fmt::Result {
    static FIRST_EVENT_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    write!(writer, "{:8.3}", FIRST_EVENT_TIME.elapsed().as_secs_f64())
}

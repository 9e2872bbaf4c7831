//! The command line of the differential test. `scripts/differential` also starts PostgreSQL.

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use clap::{Args, Parser, Subcommand};
use cutwise_differential::{
    Difference, Postgres, Scenario, Tally, complete_logic_test, format_logic_test, run_cases,
    run_logic_test, run_scenario, shrink_difference,
};
use cutwise_types::SqlState;

#[derive(Parser)]
#[command(about)]
struct Arguments {
    /// A PostgreSQL server with the C collation.
    #[arg(long, env = "POSTGRES_DSN")]
    dsn: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Compares generated scenarios with PostgreSQL.
    Run(RunOptions),
    /// Rewrites the expected results of sqllogictest files with PostgreSQL's.
    Complete { files: Vec<PathBuf> },
    /// Runs sqllogictest files on a cluster.
    Replay { files: Vec<PathBuf> },
    /// Runs the cases of a JSON Lines file from every node.
    Cases { file: PathBuf },
}

#[derive(Args)]
struct RunOptions {
    /// The number of queries that PostgreSQL must answer.
    #[arg(long, default_value_t = 100_000)]
    queries: usize,
    /// The seed of the first scenario. The default is random.
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Makes operators spill in every scenario, instead of in every fourth.
    #[arg(long)]
    force_spilling: bool,
    /// Changes the plan of every query between its stages, instead of three in ten.
    #[arg(long)]
    force_replanning: bool,
    /// Repeats the queries of every scenario concurrently and on snapshots, instead of every fourth.
    #[arg(long)]
    force_repetitions: bool,
    /// Receives a sqllogictest file for each difference so far.
    #[arg(long, default_value = "target/differential")]
    output_directory: PathBuf,
    /// How many wrong answers to shrink, and how many errors of each SQLSTATE but `0A000`.
    #[arg(long, default_value_t = 10)]
    max_files: usize,
}

struct Run {
    options: RunOptions,
    next_seed: AtomicU64,
    has_forced_exchanges: AtomicBool,
    /// The error of each shrunk difference, or `None` for a wrong answer.
    file_states: Mutex<Vec<Option<SqlState>>>,
    tally: Mutex<Tally>,
}

impl Run {
    fn reserve_file(&self, difference: &Difference) -> bool {
        let mut states = self.file_states.lock().expect("no worker panicked");
        let state = difference.get_error_state();
        states.push(state);
        states.iter().filter(|&&other| other == state).count() <= self.options.max_files
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { dsn, command } = Arguments::parse();
    match command {
        Command::Run(options) => compare_scenarios(&dsn, options),
        Command::Complete { files } => {
            files.iter().try_for_each(|file| complete_logic_test(file, Postgres::connect(&dsn)?))
        }
        Command::Cases { file } => run_cases(&file).map(|count| println!("{count} cases passed")),
        Command::Replay { files } => files.iter().try_for_each(|file| run_logic_test(file)),
    }
}

fn compare_scenarios(dsn: &str, options: RunOptions) -> anyhow::Result<()> {
    let first_seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    println!("first seed: {first_seed}");
    std::fs::create_dir_all(&options.output_directory)?;
    let run = Run {
        options,
        next_seed: first_seed.into(),
        has_forced_exchanges: false.into(),
        file_states: Mutex::default(),
        tally: Mutex::default(),
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> =
            (0..run.options.threads).map(|_| scope.spawn(|| run_worker(dsn, &run))).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("the worker did not panic"))
    })?;
    let tally = run.tally.into_inner()?;
    println!("{} scenarios: {tally:#?}", run.next_seed.into_inner() - first_seed);
    anyhow::ensure!(
        tally.is_acceptable(),
        "see the files in {}",
        run.options.output_directory.display()
    );
    Ok(())
}

fn run_worker(dsn: &str, run: &Run) -> anyhow::Result<()> {
    let mut oracle = Postgres::connect(dsn)?;
    let lock_tally = || run.tally.lock().expect("no worker panicked");
    while lock_tally().query_count < run.options.queries {
        let forces_exchanges = !run.has_forced_exchanges.swap(true, Ordering::Relaxed);
        let seed = run.next_seed.fetch_add((!forces_exchanges).into(), Ordering::Relaxed);
        let mut scenario = match forces_exchanges {
            true => Scenario::force_exchanges(seed),
            false => Scenario::generate(seed),
        };
        scenario.shape.forces_spilling |= run.options.force_spilling;
        scenario.repeats_queries |= run.options.force_repetitions && !forces_exchanges;
        if run.options.force_replanning {
            for query in scenario.steps.iter_mut().flat_map(|step| &mut step.query) {
                query.settings += "; SET cutwise.force_replanning = on";
            }
        }
        let (tally, differences) = run_scenario(&scenario, &mut oracle);
        let is_unsupported =
            |difference: &Difference| difference.get_error_state() == Some(SqlState::UNSUPPORTED);
        anyhow::ensure!(
            tally.query_count > 0
                || tally.write_count > 1 && differences.iter().all(is_unsupported),
            "seed {seed} failed before its first query: {differences:?}"
        );
        lock_tally().merge(tally);
        for difference in differences {
            let name = format!("seed-{seed}-step-{}", difference.step_index);
            match &difference.actual {
                Ok(_) => println!("{name}: wrong answer"),
                Err(error) => println!("{name}: {:?} {error}", error.state),
            }
            if !is_unsupported(&difference) && run.reserve_file(&difference) {
                println!("{name}: shrinking {}", scenario.steps[difference.step_index].sql);
                let (scenario, difference) = shrink_difference(&scenario, difference, &mut oracle);
                let path = run.options.output_directory.join(name + ".slt");
                std::fs::write(path, format_logic_test(&scenario, &difference))?;
            }
        }
    }
    Ok(())
}

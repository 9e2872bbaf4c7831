//! A deterministic simulation of whole clusters under faults.
//!
//! The nodes are the product's own, on in-memory links and disks and under a paused clock. A seed
//! selects the topology, the statements and the faults. docs/simulation.md describes the method.

mod checker;
mod clients;
mod faults;
mod model;
mod scenario;

use std::ops::Range;

use cutwise_types::hash_text;
use rayon::prelude::*;

/// What the clients of one or more passing runs observed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub fault_count: usize,
    pub write_count: usize,
    pub acknowledged_write_count: usize,
    pub query_count: usize,
    pub answered_query_count: usize,
    /// A hash of every statement, result and time.
    pub fingerprint: u64,
}

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub violation: String,
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { seed, violation } = self;
        write!(
            formatter,
            "seed {seed}: {violation}\n  replay: RUST_LOG=info cargo run -p cutwise-simulation \
             --features command-line -- --first-seed {seed}"
        )
    }
}

impl Summary {
    fn from_history(history: &clients::History, fault_count: usize) -> Self {
        Self {
            fault_count,
            write_count: history.writes.len(),
            acknowledged_write_count: history
                .writes
                .iter()
                .filter_map(|write| write.get_acknowledgement_time())
                .count(),
            query_count: history.queries.len(),
            answered_query_count: history
                .queries
                .iter()
                .filter(|query| query.result.is_ok())
                .count(),
            fingerprint: hash_text(&format!("{history:?}")),
        }
    }

    fn add_summary(&mut self, other: Self) {
        self.fault_count += other.fault_count;
        self.write_count += other.write_count;
        self.acknowledged_write_count += other.acknowledged_write_count;
        self.query_count += other.query_count;
        self.answered_query_count += other.answered_query_count;
        self.fingerprint ^= other.fingerprint;
    }
}

/// Simulates one seed on this thread. A panic in any task of any node is a failure.
pub fn run_seed(seed: u64) -> Result<Summary, Failure> {
    panics::start_recording();
    let result = std::panic::catch_unwind(|| {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build();
        runtime
            .expect("a runtime without I/O needs no resources")
            .block_on(scenario::run_scenario(seed))
    });
    match (panics::take_first_message(), result) {
        (None, Ok(result)) => result,
        (message, _) => Err(message.unwrap_or_default()),
    }
    .map_err(|violation| Failure { seed, violation })
}

/// Simulates `seeds` on all cores and prints each failure. Returns the sum of the passing runs, and
/// the number of failures.
pub fn run_seeds(seeds: Range<u64>) -> (Summary, usize) {
    let run = |seed| run_seed(seed).inspect_err(|failure| println!("{failure}")).ok();
    let summaries: Vec<_> = seeds.into_par_iter().map(run).collect();
    let mut total = Summary::default();
    summaries.iter().flatten().for_each(|&summary| total.add_summary(summary));
    (total, summaries.iter().filter(|summary| summary.is_none()).count())
}

/// The runtime catches the panics of tasks, so only a panic hook sees all of them.
mod panics {
    use std::cell::RefCell;
    use std::sync::Once;

    thread_local! {
        static FIRST_MESSAGE: RefCell<Option<String>> = const { RefCell::new(None) };
    }

    pub fn start_recording() {
        static INSTALLATION: Once = Once::new();
        INSTALLATION.call_once(|| {
            let previous_hook = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                FIRST_MESSAGE.with_borrow_mut(|message| {
                    message.get_or_insert_with(|| panic.to_string());
                });
                previous_hook(panic);
            }));
        });
        FIRST_MESSAGE.take();
    }

    pub fn take_first_message() -> Option<String> {
        FIRST_MESSAGE.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promises_hold_under_faults() {
        let (summary, failure_count) = run_seeds(0..200);
        assert_eq!(failure_count, 0);
        assert!(summary.answered_query_count * 2 > summary.query_count, "{summary:?}");
    }

    #[test]
    fn equal_seeds_give_equal_histories() {
        (0..12u64).into_par_iter().for_each(|seed| {
            assert_eq!(run_seed(seed).unwrap(), run_seed(seed).unwrap(), "seed {seed}");
        });
    }

    #[cfg(feature = "planted-faults")]
    #[test]
    fn each_planted_fault_is_caught() {
        use cutwise_runtime::{PlantedFault, plant_fault_on_this_thread};
        for (fault, expected_violation) in [
            (PlantedFault::SkippedSync, "lacks acknowledged write"),
            (PlantedFault::DuplicatePartial, "wrong answer"),
            (PlantedFault::DroppedPartial, "wrong answer"),
            (PlantedFault::StaleReplicaRead, "lacks acknowledged write"),
            (PlantedFault::MissingFence, "not one snapshot"),
        ] {
            plant_fault_on_this_thread(fault);
            let mut failures = (0..200).filter_map(|seed| run_seed(seed).err());
            let failure = failures.find(|failure| failure.violation.contains(expected_violation));
            println!(
                "{fault:?}: {}",
                failure.unwrap_or_else(|| panic!("{fault:?} was not caught"))
            );
        }
    }
}

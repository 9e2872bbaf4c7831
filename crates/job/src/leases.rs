//! The coordinator's proof that no fence of a job has expired before its last pin.

use std::time::Duration;

use cutwise_runtime::Stopwatch;

use crate::pin_schedule::PinSchedule;
use crate::{Fault, JobNode, JobResult};

/// The share of a lease that the pins may take. The rest allows for clock drift.
const USABLE_LEASE_SHARE: f64 = 0.9;

/// Each stopwatch starts before any fence of its ranks, so it bounds the age of those fences.
pub(crate) struct Leases<'a> {
    schedule: Option<&'a PinSchedule>,
    early_stopwatch: Stopwatch,
    /// `None` while the other ranks wait for the early ones.
    late_stopwatch: Option<Stopwatch>,
}

impl<'a> Leases<'a> {
    /// Call this before the header is sent.
    pub fn start(schedule: Option<&'a PinSchedule>) -> Self {
        let stopwatch = Stopwatch::start();
        let is_one_round = schedule.is_some_and(|schedule| schedule.early_roots.is_empty());
        Self {
            schedule,
            early_stopwatch: stopwatch,
            late_stopwatch: is_one_round.then_some(stopwatch),
        }
    }

    pub fn start_late_pins(&mut self, stopwatch: Stopwatch) {
        self.late_stopwatch = Some(stopwatch);
    }

    /// Never returns if the job takes no fence.
    pub async fn wait_for_expiry(&self) {
        match self.compute_remaining_time() {
            Some(time) => tokio::time::sleep(time).await,
            None => std::future::pending().await,
        }
    }

    /// Records how long the pins took, and fails if a fence may have expired.
    pub fn end_pins(&self, node: &JobNode) -> JobResult<()> {
        if let Some((schedule, stopwatch)) = self.schedule.zip(self.late_stopwatch) {
            node.pin_time.record_time(stopwatch.get_elapsed_time().min(schedule.get_lease(false)));
        }
        match self.compute_remaining_time() {
            Some(Duration::ZERO) => Err(Fault::LeaseExpired.into()),
            _ => Ok(()),
        }
    }

    fn compute_remaining_time(&self) -> Option<Duration> {
        let schedule = self.schedule?;
        let rounds = [(Some(self.early_stopwatch), true), (self.late_stopwatch, false)];
        let compute_time = |(stopwatch, is_early): (Option<Stopwatch>, bool)| {
            let usable_time = schedule.get_lease(is_early).mul_f64(USABLE_LEASE_SHARE);
            Some(usable_time.saturating_sub(stopwatch?.get_max_elapsed_time()))
        };
        rounds.into_iter().filter_map(compute_time).min()
    }
}

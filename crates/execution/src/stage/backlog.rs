//! Bounds the CPU time of the long pipelines that wait on this node.
//!
//! Only the node itself knows its backlog, because any coordinator adds to it. Short computations
//! overtake long ones, so a pipeline waits for at most its own cost of each other pipeline, and a
//! short one is never refused. Costs are measured. See journal/admission-control.md.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use cutwise_types::{Error, Result, SqlState};
use lru::LruCache;
use parking_lot::Mutex;

/// A pipeline over fewer rows is not tracked.
pub(crate) const MIN_TRACKED_ROW_COUNT: u64 = 200_000;
/// A pipeline that takes less than this is never refused.
const SHORT_SECONDS: f64 = 0.02;
/// The cost of a shape that has not been measured.
const DEFAULT_ROW_SECONDS: f64 = 2e-9;
/// A burst may cause this wait. A longer one shows overload, which lowers the limit to
/// `OVERLOAD_WAIT_SECONDS` until half of that remains.
const BURST_WAIT_SECONDS: f64 = 20.0;
const OVERLOAD_WAIT_SECONDS: f64 = 6.0;
/// This many pipelines may run whatever their cost.
const MIN_RUNNING_COUNT: usize = 3;
/// The weight of a new measurement.
const SMOOTHING_FACTOR: f64 = 0.25;
const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

pub(crate) struct Backlog(Mutex<State>);

struct State {
    core_count: f64,
    /// By shape, the CPU time for each input row.
    row_seconds: LruCache<u32, f64>,
    running: BTreeMap<u64, Work>,
    next_id: u64,
    is_overloaded: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Work {
    pub shape: u32,
    pub row_count: u64,
}

/// Counts toward the backlog until it is dropped.
pub(crate) struct BacklogEntry<'a> {
    backlog: &'a Backlog,
    id: u64,
    work: Work,
}

impl Default for Backlog {
    fn default() -> Self {
        Self::new(std::thread::available_parallelism().map_or(1, usize::from))
    }
}

impl Backlog {
    fn new(core_count: usize) -> Self {
        Self(Mutex::new(State {
            core_count: core_count as f64,
            row_seconds: LruCache::new(SHAPE_CAPACITY),
            running: BTreeMap::new(),
            next_id: 0,
            is_overloaded: false,
        }))
    }

    /// Fails with SQLSTATE 53000 if `work` `is_refusable` and would wait too long.
    pub fn admit_work(&self, work: Work, is_refusable: bool) -> Result<BacklogEntry<'_>> {
        let mut state = self.0.lock();
        let seconds = state.estimate_seconds(work);
        let wait_seconds = state.estimate_wait(seconds);
        state.is_overloaded &= state.estimate_wait(f64::MAX) > OVERLOAD_WAIT_SECONDS / 2.0;
        let limit = if state.is_overloaded { OVERLOAD_WAIT_SECONDS } else { BURST_WAIT_SECONDS };
        if is_refusable
            && seconds > SHORT_SECONDS
            && wait_seconds > limit
            && state.running.len() >= MIN_RUNNING_COUNT
        {
            state.is_overloaded = true;
            let message = format!(
                "the query needs about {seconds:.2} s of its CPU time, and would wait {wait_seconds:.0} s behind {} others",
                state.running.len()
            );
            return Err(Error::new(SqlState::OVERLOADED, message));
        }
        let id = state.next_id;
        state.next_id += 1;
        state.running.insert(id, work);
        Ok(BacklogEntry { backlog: self, id, work })
    }
}

impl State {
    fn estimate_seconds(&self, work: Work) -> f64 {
        work.row_count as f64 * self.row_seconds.peek(&work.shape).unwrap_or(&DEFAULT_ROW_SECONDS)
    }

    fn estimate_wait(&self, own_seconds: f64) -> f64 {
        let shares =
            self.running.values().map(|&work| self.estimate_seconds(work).min(own_seconds));
        shares.sum::<f64>() / self.core_count
    }
}

impl BacklogEntry<'_> {
    pub fn record_cpu_time(self, cpu_time: Duration) {
        let measured = cpu_time.as_secs_f64() / self.work.row_count as f64;
        let mut state = self.backlog.0.lock();
        let average = state.row_seconds.get_or_insert_mut(self.work.shape, || measured);
        *average += SMOOTHING_FACTOR * (measured - *average);
    }
}

impl Drop for BacklogEntry<'_> {
    fn drop(&mut self) {
        self.backlog.0.lock().running.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_admitted_and_overload_refuses_only_long_work() {
        let backlog = Backlog::new(1);
        let [long, short, unknown] = [1, 2, 3].map(|shape| Work { shape, row_count: 1 << 23 });
        for (work, milliseconds) in [(long, 500), (short, 5)] {
            backlog
                .admit_work(work, true)
                .unwrap()
                .record_cpu_time(Duration::from_millis(milliseconds));
        }
        let admit_all =
            || Vec::from_iter(std::iter::from_fn(|| backlog.admit_work(long, true).ok()));
        let mut entries = admit_all();
        assert_eq!(entries.len(), 41);
        for (work, is_refusable) in [(short, true), (unknown, true), (long, false)] {
            backlog.admit_work(work, is_refusable).unwrap();
        }
        entries.truncate(10);
        assert_eq!(admit_all().len(), 3);
        entries.clear();
        assert_eq!(admit_all().len(), 41);
    }
}

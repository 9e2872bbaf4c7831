//! Bounds the CPU time of the long pipelines that wait on this node.
//!
//! Only the node itself knows its backlog, because any coordinator adds to it. Short computations
//! overtake long ones, so a pipeline waits for at most its own cost of each other pipeline of its
//! share, and a short one is never refused.
//! Costs are measured, and extrapolated from the progress of the scans
//! until a pipeline of the shape has finished. See journal/design/admission-control.md.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cutwise_operators::LocalContext;
use cutwise_runtime::{ComputeOwner, Share, read_thread_cpu_time};
use cutwise_types::{Error, Result, SqlState};
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Pipeline;
use crate::program::compute_shape;

/// A pipeline over fewer rows is not tracked.
const MIN_TRACKED_ROW_COUNT: u64 = 200_000;
/// A pipeline that takes less than this is never refused.
const SHORT_SECONDS: f64 = 0.02;
/// The cost of a shape that has not been measured.
const DEFAULT_ROW_SECONDS: f64 = 2e-9;
/// An extrapolation is at most this many times the CPU time so far, because the scans may skip most
/// of their remaining rows.
const MAX_EXTRAPOLATION_FACTOR: f64 = 32.0;
/// While this many long pipelines of new shapes run, a further new shape is assumed to be like them.
const MAX_NEW_SHAPE_COUNT: usize = 32;
/// A burst may cause this wait. A longer one shows overload, which lowers the limit to
/// `OVERLOAD_WAIT_SECONDS` until half of that remains.
const BURST_WAIT_SECONDS: f64 = 20.0;
const OVERLOAD_WAIT_SECONDS: f64 = 6.0;
/// Costs that differ by at most this factor are similar.
const SIMILAR_COST_RATIO: f64 = 2.0;
/// This many pipelines may run whatever their cost.
const MIN_RUNNING_COUNT: usize = 3;
/// A pipeline is expected to keep its speed, but to wait at most this many times as long as it has.
const MAX_FUTURE_WAIT_RATIO: f64 = 3.0;
/// The cores are busy if they delay a pipeline by this part of its own time.
const BUSY_WAIT_RATIO: f64 = 0.25;
/// The weight of a new measurement.
const SMOOTHING_FACTOR: f64 = 0.25;
const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

#[derive(Clone)]
pub(crate) struct Backlog(Arc<Mutex<State>>);

struct State {
    core_count: f64,
    /// By shape, the CPU time for each input row.
    row_seconds: LruCache<u32, f64>,
    running: BTreeMap<u64, Progress>,
    next_id: u64,
    is_overloaded: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Work {
    pub shape: u32,
    pub row_count: u64,
}

impl Work {
    /// Returns `None` for so few rows that the pipeline's fixed cost would distort the cost of its shape.
    pub fn from_pipeline(pipeline: &Pipeline, context: &LocalContext) -> Option<Self> {
        let row_count = pipeline.count_input_rows(context);
        (row_count >= MIN_TRACKED_ROW_COUNT)
            .then(|| Self { shape: compute_shape(&pipeline.plan), row_count })
    }
}

struct Progress {
    work: Work,
    share: Share,
    start_time: Instant,
    scanned_row_count: u64,
    cpu_seconds: f64,
}

/// Counts toward the backlog until it is dropped.
pub(crate) struct BacklogEntry {
    backlog: Backlog,
    id: u64,
    work: Work,
}

/// What a running pipeline is expected to take.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Forecast {
    pub work: Work,
    /// The CPU time of a whole run.
    pub total_seconds: f64,
    /// The time until this run ends.
    pub local_seconds: f64,
    /// Whether this run and other pipelines delay each other.
    pub has_competition: bool,
}

impl Default for Backlog {
    fn default() -> Self {
        Self::new(std::thread::available_parallelism().map_or(1, usize::from))
    }
}

impl Backlog {
    fn new(core_count: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            core_count: core_count as f64,
            row_seconds: LruCache::new(SHAPE_CAPACITY),
            running: BTreeMap::new(),
            next_id: 0,
            is_overloaded: false,
        })))
    }

    fn record_progress(&self, id: u64, added_row_count: usize, cpu_time: Duration) {
        if let Some(progress) = self.0.lock().running.get_mut(&id) {
            progress.scanned_row_count += added_row_count as u64;
            progress.cpu_seconds = cpu_time.as_secs_f64();
        }
    }

    /// Fails with SQLSTATE 53000 if `work` `is_refusable` and would wait too long.
    pub fn admit_work(&self, work: Work, is_refusable: bool) -> Result<BacklogEntry> {
        let mut state = self.0.lock();
        let share = ComputeOwner::get_current_share();
        let (seconds, running) = state.estimate_costs(work, share);
        let [wait_seconds, total_seconds] = [seconds, f64::MAX].map(|own_seconds| {
            let shares = running.iter().map(|(seconds, _)| seconds.min(own_seconds));
            shares.sum::<f64>() / state.core_count
        });
        state.is_overloaded &= total_seconds > OVERLOAD_WAIT_SECONDS / 2.0;
        let limit = if state.is_overloaded { OVERLOAD_WAIT_SECONDS } else { BURST_WAIT_SECONDS };
        let measured_seconds = measure_wait_seconds(seconds, &running);
        if is_refusable
            && seconds > SHORT_SECONDS
            && (wait_seconds > limit || measured_seconds > OVERLOAD_WAIT_SECONDS)
            && running.len() >= MIN_RUNNING_COUNT
        {
            state.is_overloaded = true;
            let message = format!(
                "the query needs about {seconds:.2} s of its CPU time, and would wait {:.0} s behind {} others",
                wait_seconds.max(measured_seconds),
                running.len()
            );
            return Err(Error::new(SqlState::OVERLOADED, message));
        }
        let id = state.next_id;
        state.next_id += 1;
        state.running.insert(
            id,
            Progress {
                work,
                share,
                start_time: Instant::now(),
                scanned_row_count: 0,
                cpu_seconds: 0.0,
            },
        );
        Ok(BacklogEntry { backlog: self.clone(), id, work })
    }

    /// Stops counting the entry `id`, whose computation may take a moment to end.
    pub fn remove_entry(&self, id: u64) {
        self.0.lock().running.remove(&id);
    }

    /// Returns `None` until the cost of the entry `id` has been measured or extrapolated.
    pub fn forecast_entry(&self, id: u64) -> Option<Forecast> {
        let state = self.0.lock();
        let progress = state.running.get(&id)?;
        let total_seconds = state.estimate_total_seconds(progress)?;
        let remaining_seconds = total_seconds - progress.cpu_seconds;
        let competing_seconds = state.estimate_wait_seconds(remaining_seconds, Some(id));
        // That includes all other causes, such as a slow machine.
        let waited_seconds = progress.start_time.elapsed().as_secs_f64() - progress.cpu_seconds;
        let ratio = (remaining_seconds / progress.cpu_seconds).min(MAX_FUTURE_WAIT_RATIO);
        Some(Forecast {
            work: progress.work,
            total_seconds,
            local_seconds: remaining_seconds + competing_seconds.max(ratio * waited_seconds),
            has_competition: competing_seconds > BUSY_WAIT_RATIO * remaining_seconds,
        })
    }

    /// Returns the CPU time of `work`, if this node has run its shape. Otherwise returns `default_seconds`.
    pub fn estimate_cpu_seconds(&self, work: Work, default_seconds: f64) -> f64 {
        let state = self.0.lock();
        let mut runs = state.running.values().filter(|progress| progress.work.shape == work.shape);
        let row_seconds = state.row_seconds.peek(&work.shape).copied().or_else(|| {
            runs.find_map(|run| {
                Some(state.estimate_total_seconds(run)? / run.work.row_count as f64)
            })
        });
        row_seconds.map_or(default_seconds, |row_seconds| row_seconds * work.row_count as f64)
    }

    /// Returns how long the running pipelines would delay a new one of `seconds`.
    pub fn estimate_wait_seconds(&self, seconds: f64) -> f64 {
        self.0.lock().estimate_wait_seconds(seconds, None)
    }

    pub fn is_busy(&self, seconds: f64) -> bool {
        self.estimate_wait_seconds(seconds) > BUSY_WAIT_RATIO * seconds
    }
}

/// Returns the longest wait so far of the `running` pipelines that would precede one of `seconds`, if
/// several are similar to it. Unlike their costs, that includes all other use of the cores.
fn measure_wait_seconds(seconds: f64, running: &[(f64, Duration)]) -> f64 {
    let earlier = running.iter().filter(|(other, _)| *other <= SIMILAR_COST_RATIO * seconds);
    if earlier.clone().filter(|(other, _)| SIMILAR_COST_RATIO * other >= seconds).count() < 2 {
        return 0.0;
    }
    earlier.map(|(other, age)| age.as_secs_f64() - other).fold(0.0, f64::max)
}

impl State {
    fn estimate_total_seconds(&self, progress: &Progress) -> Option<f64> {
        let Work { shape, row_count } = progress.work;
        // The literals decide how much a scan skips, so a run's own progress is the better measure.
        let seconds = match progress.cpu_seconds > SHORT_SECONDS {
            true => progress.extrapolate_seconds(),
            false => self.row_seconds.peek(&shape)? * row_count as f64,
        };
        Some(seconds.max(progress.cpu_seconds))
    }

    /// Returns how long the pipelines other than `own_id` would delay one of `seconds`.
    fn estimate_wait_seconds(&self, seconds: f64, own_id: Option<u64>) -> f64 {
        let others = self.running.iter().filter(|(id, _)| Some(**id) != own_id);
        let delays = others.map(|(_, progress)| {
            let total_seconds = self.estimate_total_seconds(progress).unwrap_or(SHORT_SECONDS);
            (total_seconds - progress.cpu_seconds).min(seconds)
        });
        ((seconds + delays.sum::<f64>()) / self.core_count - seconds).max(0.0)
    }

    /// Returns the CPU seconds of `work`, and those and the age of each running pipeline of `share`.
    fn estimate_costs(&self, work: Work, share: Share) -> (f64, Vec<(f64, Duration)>) {
        let mut unmeasured = Vec::from_iter(self.running.values().filter(|progress| {
            progress.cpu_seconds > SHORT_SECONDS && !self.row_seconds.contains(&progress.work.shape)
        }));
        // For each shape, the pipeline that has run longest decides.
        unmeasured.sort_by(|left, right| left.cpu_seconds.total_cmp(&right.cpu_seconds));
        let extrapolations =
            unmeasured.iter().map(|progress| (progress.work.shape, progress.extrapolate_seconds()));
        let least_seconds = (extrapolations.clone().map(|(_, seconds)| seconds).reduce(f64::min))
            .filter(|_| unmeasured.len() >= MAX_NEW_SHAPE_COUNT);
        let extrapolations = BTreeMap::from_iter(extrapolations);
        let estimate_seconds = |Work { shape, row_count }| match self.row_seconds.peek(&shape) {
            Some(row_seconds) => row_seconds * row_count as f64,
            None => (extrapolations.get(&shape).copied().or(least_seconds))
                .unwrap_or(DEFAULT_ROW_SECONDS * row_count as f64),
        };
        let running = self.running.values().filter(|progress| progress.share == share);
        let running = running
            .map(|progress| (estimate_seconds(progress.work), progress.start_time.elapsed()));
        (estimate_seconds(work), running.collect())
    }
}

impl Progress {
    fn extrapolate_seconds(&self) -> f64 {
        let factor = self.work.row_count as f64 / self.scanned_row_count as f64;
        self.cpu_seconds * factor.clamp(1.0, MAX_EXTRAPOLATION_FACTOR)
    }
}

impl BacklogEntry {
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the listener for the pipeline's scans. Call it on the pipeline's thread, when that starts.
    pub fn create_listener(&self) -> Arc<dyn Fn(usize) + Send + Sync> {
        let (backlog, id, start_time) = (self.backlog.clone(), self.id, read_thread_cpu_time());
        Arc::new(move |row_count| {
            let cpu_time = read_thread_cpu_time().saturating_sub(start_time);
            backlog.record_progress(id, row_count, cpu_time);
        })
    }

    pub fn record_cpu_time(self, cpu_time: Duration) {
        let measured = cpu_time.as_secs_f64() / self.work.row_count as f64;
        let mut state = self.backlog.0.lock();
        let average = state.row_seconds.get_or_insert_mut(self.work.shape, || measured);
        *average += SMOOTHING_FACTOR * (measured - *average);
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        self.backlog.remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Admits pipelines of 0.5 s, each of which then scans a tenth of its rows.
    fn count_admissions(shapes: impl Iterator<Item = u32>) -> usize {
        let backlog = Backlog::new(1);
        let entries = shapes.take(1000).map_while(|shape| {
            let entry = backlog.admit_work(Work { shape, row_count: 10_000_000 }, true).ok()?;
            backlog.record_progress(entry.id, 1_000_000, Duration::from_millis(50));
            Some(entry)
        });
        Vec::from_iter(entries).len()
    }

    #[test]
    fn new_shapes_are_limited_before_one_has_finished() {
        assert_eq!(count_admissions(std::iter::repeat(1)), 41);
        assert_eq!(count_admissions(0..), 41);
    }

    #[tokio::test(start_paused = true)]
    async fn a_measured_wait_refuses_only_similar_work_of_the_same_share() {
        let backlog = Backlog::new(1);
        let [long, medium] = [1, 2].map(|shape| Work { shape, row_count: 1 << 23 });
        for (work, milliseconds) in [(long, 2000), (medium, 300)] {
            let entry = backlog.admit_work(work, true).unwrap();
            entry.record_cpu_time(Duration::from_millis(milliseconds));
        }
        let _entries = [long; 3].map(|work| backlog.admit_work(work, true).unwrap());
        tokio::time::sleep(Duration::from_secs(9)).await;
        assert!(
            backlog.admit_work(long, true).is_err() && backlog.admit_work(medium, true).is_ok()
        );
        let admission = async { backlog.admit_work(long, true).is_ok() };
        assert!(ComputeOwner::new(Share(1), 0).enclose_future(admission).await);
    }

    #[tokio::test(start_paused = true)]
    async fn a_forecast_counts_competing_pipelines_and_a_slow_core() {
        let backlog = Backlog::new(1);
        let start_pipeline = |shape| {
            let entry = backlog.admit_work(Work { shape, row_count: 1000 }, true).unwrap();
            assert!(backlog.forecast_entry(entry.id).is_none());
            backlog.record_progress(entry.id, 125, Duration::from_millis(125));
            entry
        };
        let summarize = |entry: &BacklogEntry| {
            let forecast = backlog.forecast_entry(entry.id).unwrap();
            (forecast.total_seconds, forecast.local_seconds, forecast.has_competition)
        };
        let first = start_pipeline(1);
        assert_eq!(summarize(&first), (1.0, 0.875, false));
        let estimate = |shape| backlog.estimate_cpu_seconds(Work { shape, row_count: 3000 }, 7.0);
        assert_eq!([1, 2].map(estimate), [3.0, 7.0]);
        let second = start_pipeline(2);
        assert_eq!(summarize(&second), (1.0, 1.75, true));
        backlog.remove_entry(second.id);
        tokio::time::sleep(Duration::from_millis(2125)).await;
        assert_eq!(summarize(&first), (1.0, 6.875, false));
    }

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

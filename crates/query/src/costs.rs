//! The cost by which admission orders queries.
//!
//! A prediction misses pruned segments and expensive expressions, so the faster of a shape's last two
//! jobs takes its place. Under overload the jobs of a heavy shape may not finish for long, so a shape
//! also costs at least the age of its oldest running job. See journal/admission-control.md.

use std::num::NonZeroUsize;
use std::time::Duration;

use cutwise_job::CostClass;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::time::Instant;

const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

pub(crate) struct ShapeCosts {
    latest_costs: Mutex<LruCache<u32, [Option<CostClass>; 2]>>,
    /// The shape and the start time of each, oldest first.
    running_jobs: Mutex<Vec<(u32, Instant)>>,
}

/// Counts toward the cost of its shape until it is dropped.
pub(crate) struct RunningJob<'a> {
    costs: &'a ShapeCosts,
    shape: u32,
    start_time: Instant,
}

impl Default for ShapeCosts {
    fn default() -> Self {
        Self {
            latest_costs: Mutex::new(LruCache::new(SHAPE_CAPACITY)),
            running_jobs: Mutex::default(),
        }
    }
}

impl ShapeCosts {
    pub fn estimate_cost(&self, shape: u32, predicted_seconds: f64) -> CostClass {
        let latest_costs = self.latest_costs.lock().get(&shape).copied().unwrap_or_default();
        let [last, previous] =
            latest_costs.map(|cost| cost.unwrap_or(CostClass::from_seconds(predicted_seconds)));
        let jobs = self.running_jobs.lock();
        let age =
            jobs.iter().find(|job| job.0 == shape).map_or(Duration::ZERO, |job| job.1.elapsed());
        last.min(previous).max(CostClass::from_seconds(age.as_secs_f64()))
    }

    pub fn start_job(&self, shape: u32) -> RunningJob<'_> {
        let start_time = Instant::now();
        self.running_jobs.lock().push((shape, start_time));
        RunningJob { costs: self, shape, start_time }
    }
}

impl RunningJob<'_> {
    pub fn record_success(self) {
        let cost = CostClass::from_seconds(self.start_time.elapsed().as_secs_f64());
        let mut latest_costs = self.costs.latest_costs.lock();
        let costs = latest_costs.get_or_insert_mut(self.shape, Default::default);
        *costs = [Some(cost), costs[0]];
    }
}

impl Drop for RunningJob<'_> {
    fn drop(&mut self) {
        let mut jobs = self.costs.running_jobs.lock();
        let index = jobs.iter().position(|&job| job == (self.shape, self.start_time));
        jobs.remove(index.expect("a running job has its own entry"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_running_job_raises_the_cost_of_its_shape_only() {
        let costs = ShapeCosts::default();
        let [fast, slow] = [0.0, 5.0].map(CostClass::from_seconds);
        let queued_job = costs.start_job(1);
        tokio::time::sleep(Duration::from_secs(5)).await;
        costs.start_job(1).record_success();
        assert_eq!([1, 2].map(|shape| costs.estimate_cost(shape, 0.0)), [slow, fast]);
        drop(queued_job);
        assert_eq!(costs.estimate_cost(1, 5.0), fast);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_second_slow_job_raises_the_cost() {
        let costs = ShapeCosts::default();
        for expected_seconds in [0.0, 5.0] {
            let job = costs.start_job(1);
            tokio::time::sleep(Duration::from_secs(5)).await;
            job.record_success();
            assert_eq!(costs.estimate_cost(1, 0.0), CostClass::from_seconds(expected_seconds));
        }
    }
}

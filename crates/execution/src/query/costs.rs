//! The cost by which admission orders queries.
//!
//! A prediction misses pruned segments and expensive expressions, so the time of a shape's latest job
//! takes its place. Under overload that time grows only for the shapes that queue, which separates
//! them from the ones that overtake. See journal/admission-control.md.

use std::num::NonZeroUsize;
use std::time::Duration;

use cutwise_job::CostClass;
use cutwise_planner::Prediction;
use lru::LruCache;
use parking_lot::Mutex;

const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

pub(crate) struct ShapeCosts(Mutex<LruCache<u32, CostClass>>);

impl Default for ShapeCosts {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(SHAPE_CAPACITY)))
    }
}

impl ShapeCosts {
    pub fn estimate_cost(&self, shape: u32, prediction: &Prediction) -> CostClass {
        let measured = self.0.lock().get(&shape).copied();
        measured.unwrap_or(CostClass::from_seconds(prediction.work_seconds))
    }

    pub fn record_job_time(&self, shape: u32, job_time: Duration) {
        self.0.lock().put(shape, CostClass::from_seconds(job_time.as_secs_f64()));
    }
}

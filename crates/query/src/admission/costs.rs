//! Estimates a query's time on its busiest link or core.
//!
//! A prediction follows the literals, but misses pruned segments, caches and expensive expressions.
//! The ranks of each job measure the cost, and later predictions of its shape are corrected by the ratio.

use std::num::NonZeroUsize;

use lru::LruCache;

const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// About the fixed cost of a job, which predictions omit.
const FIXED_SECONDS: f64 = 0.001;
/// A shape is admitted as if it cost at most this until it is measured. A small query whose
/// prediction is too high would otherwise never run under overload.
const MAX_UNMEASURED_SECONDS: f64 = 0.05;
const MAX_SECONDS: f64 = 3600.0;
/// The weight of a new measurement.
const SMOOTHING_FACTOR: f64 = 0.5;

#[derive(Clone, Copy)]
pub(crate) struct Prediction {
    pub shape: u32,
    pub seconds: f64,
    /// Queries with equal keys will share their pins if they start together.
    pub group_key: Option<u64>,
}

impl Prediction {
    fn get_total_seconds(self) -> f64 {
        self.seconds.min(MAX_SECONDS) + FIXED_SECONDS
    }
}

#[derive(Clone, Copy)]
pub(super) struct Estimate {
    /// What the job counts as for other queries.
    pub seconds: f64,
    /// What it counts as for its own admission.
    pub admitted_seconds: f64,
}

/// By shape, the measured cost over the predicted one.
pub(super) struct ShapeCosts(LruCache<u32, f64>);

impl Default for ShapeCosts {
    fn default() -> Self {
        Self(LruCache::new(SHAPE_CAPACITY))
    }
}

impl ShapeCosts {
    pub fn estimate_cost(&mut self, prediction: Prediction) -> Estimate {
        let ratio = self.0.get(&prediction.shape);
        let seconds = (prediction.get_total_seconds() * ratio.unwrap_or(&1.0)).min(MAX_SECONDS);
        let admitted_seconds =
            if ratio.is_some() { seconds } else { seconds.min(MAX_UNMEASURED_SECONDS) };
        Estimate { seconds, admitted_seconds }
    }

    pub fn record_cost(&mut self, prediction: Prediction, seconds: f64) {
        let ratio = seconds / prediction.get_total_seconds();
        let average = self.0.get_or_insert_mut(prediction.shape, || ratio);
        *average += SMOOTHING_FACTOR * (ratio - *average);
    }
}

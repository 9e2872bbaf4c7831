//! Estimates the sizes of sub-plans. It knows nothing of links, costs or the search.

mod cardinality;
mod feedback;
pub mod join_estimate;
mod locality;
pub mod message_size;
pub mod profile;
pub mod reduction;
pub mod sample;
pub mod scan_profile;
pub mod selectivity;
pub mod tuple_count;

use std::collections::BTreeMap;

use cutwise_algebra::Statistics;

use crate::ObservedSize;

/// The sources of the estimates.
pub struct Estimator<'a> {
    pub statistics: &'a dyn Statistics,
    /// See [`PlanningContext::observed_sizes`](crate::PlanningContext::observed_sizes).
    pub observed_sizes: &'a BTreeMap<u32, ObservedSize>,
}

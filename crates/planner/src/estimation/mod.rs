//! Estimates the sizes of sub-plans. It knows nothing of links, costs or the search.

mod cardinality;
mod feedback;
pub mod join_estimate;
mod locality;
pub mod match_factors;
pub mod measured_scans;
pub mod message_size;
mod period_join;
pub mod profile;
pub mod reduction;
pub mod scan_profile;
pub mod selectivity;
pub mod tuple_count;
pub mod unary_operators;
pub mod union_profile;

use std::collections::BTreeMap;

use cutwise_algebra::{ScanSize, Statistics};

use crate::{FilteredScan, MatchFactors, ObservedSize};

/// The sources of the estimates.
pub struct Estimator<'a> {
    pub statistics: &'a dyn Statistics,
    /// See [`PlanningContext::observed_sizes`](crate::PlanningContext::observed_sizes).
    pub observed_sizes: &'a BTreeMap<u32, ObservedSize>,
    /// See [`PlanningContext::measured_scans`](crate::PlanningContext::measured_scans).
    pub measured_scans: &'a [(FilteredScan, ScanSize)],
    pub match_factors: &'a MatchFactors,
}

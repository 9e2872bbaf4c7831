//! Decomposition, placement and routing of queries. The planner performs no I/O.
//!
//! `distribute` walks the logical plan and returns candidates: placed sub-plans with costs. It hands
//! each tree of joins to `block_search`. `routing` then builds trees for the cheapest candidate.

mod aggregate;
mod block;
mod block_search;
mod candidate;
mod cardinality;
mod context;
mod cost;
mod cpu_cost;
mod directory;
mod distribute;
mod duplex_join;
mod equal_values;
mod exchange;
mod explain;
mod factoring;
mod filter_passes;
mod holder_exchange;
pub mod hypergraph;
mod join_estimate;
mod join_order;
mod join_placement;
mod key_filter;
mod lookup;
mod measure;
mod narrowing;
mod network;
mod partitioning;
mod percentile;
mod probe;
mod profile;
mod recursion;
mod reduction;
mod routing;
mod sample;
mod scan_profile;
mod search;
mod selectivity;
mod sharing;
mod simplify;
mod sort;
mod top_groups;
mod tuple_count;
mod window;

use cutwise_algebra::Plan;
use cutwise_types::{NodeSet, Result};

use crate::candidate::Planner;
pub use crate::context::{
    ExplainedBag, Explanation, ObservedSize, PlannedQuery, PlannerOptions, PlanningContext,
    Prediction,
};
use crate::explain::list_decompositions;

use crate::narrowing::narrow_inputs;
pub use crate::routing::SIZE_TOLERANCE;
use crate::sharing::bind_shared_values;

/// Distributes the normalized logical `plan`. Its rows arrive at the coordinator.
pub fn plan_query(plan: &Plan, context: &PlanningContext) -> Result<PlannedQuery> {
    let mut planner = Planner::new(plan, context);
    let homes = plan.list_scans().iter().fold(NodeSet::new(), |all, scan| all.union(&scan.homes));
    let root = bind_shared_values(&planner.search_plans(&narrow_inputs(plan.clone()), &homes)?);
    let routed = planner.route_plan(&root, &homes)?;
    planner.check_time_budget(&routed.stages)?;
    let decompositions = list_decompositions(&root);
    let busy_seconds: f64 = routed
        .stages
        .iter()
        .map(|stage| stage.busy_seconds * stage.transfer.get_time_share())
        .sum();
    let network_seconds = root.cost.latency_seconds + busy_seconds;
    let prediction = Prediction {
        seconds: network_seconds + root.cost.get_elapsed_compute_seconds(),
        work_seconds: busy_seconds + root.cost.compute_seconds,
        rounds: network_seconds / planner.network.round_seconds,
        busiest_link_bytes: routed
            .stages
            .iter()
            .map(|stage| stage.busiest_link_bytes)
            .fold(0.0, f64::max),
        search_cost: root.cost.get_score(),
        width: decompositions
            .iter()
            .map(|mapped| mapped.decomposition.get_width())
            .max()
            .unwrap_or(1),
        internal_bag_count: decompositions
            .iter()
            .map(|mapped| mapped.decomposition.tree.count_internal_bags())
            .sum(),
    };
    let explanation = context
        .needs_explanation
        .then(|| planner.explain_plan(&routed, &decompositions, &prediction, &homes));
    Ok(PlannedQuery { plan: routed.plan, prediction, explanation })
}

//! Decomposition, placement and routing of queries. The planner performs no I/O.
//!
//! `distribute` walks the logical plan and returns candidates: placed sub-plans, with sizes from
//! `estimation` and prices from `cost`. `joins` and `strategies` propose them, and `search` decides
//! which to keep. `output` then builds trees for the cheapest.

mod candidate;
mod context;
mod cost;
mod distribute;
mod estimation;
mod exchange;
pub mod hypergraph;
mod joins;
mod names;
mod narrowing;
mod output;
mod planner;
mod search;
mod sharing;
mod strategies;

use cutwise_algebra::Plan;
use cutwise_types::{NodeSet, Result};

pub use crate::context::{
    ExplainedBag, Explanation, ObservedSize, PlannedQuery, PlannerOptions, PlanningContext,
    Prediction,
};
use crate::narrowing::narrow_inputs;
use crate::output::explain::{explain_plan, list_decompositions};
pub use crate::output::routing::SIZE_TOLERANCE;
use crate::output::routing::{check_time_budget, route_plan};
use crate::planner::Planner;
use crate::sharing::bind_shared_values;

/// Distributes the normalized logical `plan`. Its rows arrive at the coordinator.
pub fn plan_query(plan: &Plan, context: &PlanningContext) -> Result<PlannedQuery> {
    let mut planner = Planner::new(plan, context);
    let homes = plan.list_scans().iter().fold(NodeSet::new(), |all, scan| all.union(&scan.homes));
    let root = bind_shared_values(&planner.search_plans(&narrow_inputs(plan.clone()), &homes)?);
    let routed = route_plan(&planner, &root, &homes)?;
    check_time_budget(&planner, &routed.stages)?;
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
        .then(|| explain_plan(&planner, &routed, &decompositions, &prediction, &homes));
    Ok(PlannedQuery { plan: routed.plan, prediction, explanation })
}

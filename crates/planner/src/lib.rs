//! Decomposition, placement and routing of queries. The planner performs no I/O.
//!
//! `distribute` walks the logical plan and returns alternatives: placed sub-plans, with sizes from
//! `estimation` and prices from `cost`. `joins` and `strategies` propose them, and `search` decides
//! which to keep. `output` then builds trees for the cheapest.

mod alternative;
mod common_subplans;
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
    Prediction, Setup,
};
use crate::cost::setup::collect_setups;
use crate::estimation::match_factors::list_exchange_estimates;
pub use crate::estimation::match_factors::{ExchangeEstimate, MatchFactors};
pub use crate::estimation::measured_scans::{FilteredScan, list_filtered_scans};
use crate::narrowing::narrow_inputs;
pub use crate::output::column_names::ColumnNames;
use crate::output::explain::{explain_plan, list_decompositions};
use crate::output::limits::{check_time_budget, choose_max_join_time, compute_tolerated_seconds};
use crate::output::routing::{check_reachability, route_plan};
use crate::planner::Planner;
use crate::sharing::bind_shared_values;
pub use crate::strategies::prepared_slices::build_slice_fill;

/// Distributes the normalized logical `plan`. Its rows arrive at the coordinator.
pub fn plan_query(plan: &Plan, context: &PlanningContext) -> Result<PlannedQuery> {
    let mut planned = plan_with_options(plan, context, context.options)?;
    // An attempt with lower limits would only delay a probable refusal.
    if planned.prediction.seconds > context.time_budget.as_secs_f64()
        && planned.refusal.is_none()
        && planned.max_join_time.is_some()
        && !planned.is_conservative
    {
        let options = PlannerOptions { is_conservative: true, ..context.options };
        let other = plan_with_options(plan, &PlanningContext { options, ..*context }, options)?;
        planned = if other.refusal.is_none() { other } else { planned };
    }
    if planned.refusal.is_none() {
        return Ok(planned);
    }
    let options =
        PlannerOptions { is_conservative: false, assumes_dangling_keys: true, ..context.options };
    let other = plan_with_options(plan, context, options)?;
    let is_affordable =
        other.refusal.is_none() && other.prediction.seconds <= context.time_budget.as_secs_f64();
    Ok(if is_affordable { other } else { planned })
}

fn plan_with_options(
    plan: &Plan,
    context: &PlanningContext,
    options: PlannerOptions,
) -> Result<PlannedQuery> {
    let mut planner = Planner::new(plan, context, options);
    let homes = plan.list_scans().iter().fold(NodeSet::new(), |all, scan| all.union(&scan.homes));
    check_reachability(&planner, &homes)?;
    let root = planner.search_plans(&narrow_inputs(plan.clone()), &homes)?;
    let exchange_estimates = list_exchange_estimates(&root);
    let root = bind_shared_values(&root);
    let routed = route_plan(&planner, &root, &homes)?;
    let refusal = check_time_budget(&planner, &routed).err();
    let max_join_time = choose_max_join_time(&planner, &root, &routed.plan.root)?;
    let decompositions = list_decompositions(&root);
    let busy_seconds: f64 = routed
        .exchanges
        .iter()
        .map(|exchange| exchange.busy_seconds * exchange.transfer.time_share)
        .sum();
    let network_seconds = root.cost.latency_seconds + busy_seconds;
    let mut setups = Vec::new();
    collect_setups(&root, &mut setups);
    let setup_seconds = setups.iter().fold(0.0, |sum, setup| sum + setup.seconds);
    let prediction = Prediction {
        setup_seconds,
        seconds: setup_seconds + network_seconds + root.cost.get_elapsed_compute_seconds(),
        compute_seconds: root.cost.get_elapsed_compute_seconds(),
        work_seconds: busy_seconds + root.cost.compute_seconds,
        rounds: network_seconds / planner.network.round_seconds,
        busiest_link_bytes: routed
            .exchanges
            .iter()
            .map(|exchange| exchange.busiest_link_bytes)
            .fold(0.0, f64::max),
        row_count: root.profile.row_count,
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
    Ok(PlannedQuery {
        plan: routed.plan,
        prediction,
        setups,
        has_priced_setup: planner.search.has_priced_setup.get(),
        is_conservative: context.options.is_conservative,
        has_guessed_scans: context.measured_scans.is_empty(),
        max_join_time,
        tolerated_seconds: compute_tolerated_seconds(root.cost),
        refusal,
        column_names: routed.column_names,
        exchange_estimates,
        explanation,
    })
}

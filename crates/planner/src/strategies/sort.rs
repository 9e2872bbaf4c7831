//! Places sorts and limits.

use std::rc::Rc;

use cutwise_algebra::{Combine, Plan, SortKey};
use cutwise_types::Result;

use crate::alternative::PlanAlternative;
use crate::planner::Planner;
use crate::strategies::duplicates::plan_limited_copies;
use crate::strategies::first_groups::plan_first_groups;
use crate::strategies::prefix_join::plan_prefix_join;
use crate::strategies::top_groups::plan_top_groups;

/// The root of a `Top` holds this share of its memory for each of its links.
const MAX_TOP_MEMORY_SHARE: f64 = 1.0 / 64.0;

/// An exchange does not keep row order, so the final sort runs on the coordinator.
pub fn plan_sort(
    planner: &Planner,
    input: &Plan,
    keys: &[SortKey],
    offset: u64,
    limit: Option<u64>,
) -> Result<Rc<PlanAlternative>> {
    let rows = match limit {
        Some(limit) => plan_top_rows(planner, input, keys, limit.saturating_add(offset))?,
        None => planner.gather_cheapest(&planner.distribute_plan(input)?)?,
    };
    let sort = Plan::default().sort(keys.to_vec(), offset, limit);
    Ok(planner.select_fields(&planner.apply_operator(sort, &rows), input.get_fields()))
}

/// Returns rows of `input` on the coordinator, among them the first `limit` by `keys`. The result
/// may have more columns.
pub fn plan_top_rows(
    planner: &Planner,
    input: &Plan,
    keys: &[SortKey],
    limit: u64,
) -> Result<Rc<PlanAlternative>> {
    let mut inputs = plan_limited_copies(planner, input, limit, Some(keys))?;
    // A set of rows can always be planned as its bag can.
    if limit > 1 || inputs.is_empty() {
        inputs.splice(..0, planner.distribute_plan(input)?);
    }
    let is_slow = planner.policy.tries_all_strategies()
        || inputs[0].cost.transfer_seconds > 3.0 * inputs[0].cost.latency_seconds;
    if let Some(key) = keys.first().filter(|_| is_slow && planner.options.threshold_top_k) {
        inputs.extend(plan_top_groups(planner, input, key, limit)?);
    }
    if keys.is_empty() {
        inputs.extend(plan_first_groups(planner, input, limit)?);
    }
    let inputs: Vec<_> =
        inputs.iter().map(|input| keep_top_rows(planner, input, keys, limit)).collect();
    let full_plan = planner.gather_cheapest(&inputs)?;
    Ok(plan_prefix_join(planner, input, keys, limit, &full_plan)?.unwrap_or(full_plan))
}

/// Keeps the first `limit` rows on each node, and on each hop of the next exchange.
fn keep_top_rows(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    keys: &[SortKey],
    limit: u64,
) -> Rc<PlanAlternative> {
    if input.nodes == planner.coordinator_nodes {
        return input.clone();
    }
    let top =
        planner.derive_alternative(Plan::default().sort(keys.to_vec(), 0, Some(limit)), input);
    // An exchange holds the rows of a `Top`, whereas it spills those that it concatenates.
    let columns = top.profile.columns.iter();
    let row_bytes: f64 = columns.map(|column| 8.0 + column.estimate.value_bytes).sum();
    let fits_memory =
        limit as f64 * row_bytes <= MAX_TOP_MEMORY_SHARE * planner.context.memory_bytes as f64;
    let combine = match fits_memory {
        true => Combine::Top { keys: keys.to_vec(), limit },
        false => Combine::Concatenate,
    };
    planner.estimator.apply_feedback(PlanAlternative { combine, ..top })
}

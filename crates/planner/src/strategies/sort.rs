//! Places sorts and limits.

use std::rc::Rc;

use cutwise_algebra::{AggregateCall, Combine, Plan, SortKey, pass_fields};
use cutwise_expression::{ArrayFunction, Expr, Function};
use cutwise_types::{DataType, Result};

use crate::candidate::Candidate;
use crate::joins::block::is_join_tree;
use crate::joins::block_search::plan_row_set;
use crate::joins::equal_values::append_representation_keys;
use crate::joins::measure::create_count_literal;
use crate::planner::Planner;
use crate::strategies::prefix_join::plan_prefix_join;
use crate::strategies::top_groups::plan_top_groups;

/// Each of the first `limit` distinct rows is repeated up to `limit` times, so it must be small.
const MAX_COUNTED_LIMIT: u64 = 1000;

/// An exchange does not keep row order, so the final sort runs on the coordinator.
pub fn plan_sort(
    planner: &Planner,
    input: &Plan,
    keys: &[SortKey],
    offset: u64,
    limit: Option<u64>,
) -> Result<Rc<Candidate>> {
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
) -> Result<Rc<Candidate>> {
    let mut inputs = if limit == 1 && is_join_tree(input, true) {
        plan_row_set(planner, input)?
    } else {
        planner.distribute_plan(input)?
    };
    let is_slow = planner.policy.tries_all_strategies()
        || inputs[0].cost.transfer_seconds > 3.0 * inputs[0].cost.latency_seconds;
    if let Some(key) = keys.first().filter(|_| is_slow && planner.options.threshold_top_k) {
        inputs.extend(plan_top_groups(planner, input, key, limit)?);
    }
    if (2..=MAX_COUNTED_LIMIT).contains(&limit)
        && is_join_tree(input, false)
        && planner.options.eager_aggregation
        && planner.has_search_budget()
    {
        inputs.extend(planner.distribute_plan(&count_duplicate_rows(planner, input, keys, limit))?);
    }
    let inputs: Vec<_> =
        inputs.iter().map(|input| keep_top_rows(planner, input, keys, limit)).collect();
    let full_plan = planner.gather_cheapest(&inputs)?;
    Ok(plan_prefix_join(planner, input, keys, limit, &full_plan)?.unwrap_or(full_plan))
}

/// Keeps the first `limit` rows on each node, and on each hop of the next exchange.
fn keep_top_rows(
    planner: &Planner,
    input: &Rc<Candidate>,
    keys: &[SortKey],
    limit: u64,
) -> Rc<Candidate> {
    if input.nodes == planner.coordinator_nodes {
        return input.clone();
    }
    let top = planner.derive_candidate(Plan::default().sort(keys.to_vec(), 0, Some(limit)), input);
    let combine = Combine::Top { keys: keys.to_vec(), limit };
    planner.estimator.apply_feedback(Candidate { combine, ..top })
}

/// Counts identical rows, which needs no enumeration of the join `input`, and repeats the first.
fn count_duplicate_rows(planner: &Planner, input: &Plan, keys: &[SortKey], limit: u64) -> Plan {
    let fields = input.get_fields();
    let count = planner.allocate_field(DataType::Numeric(None));
    let call = AggregateCall { data_type: count.data_type.clone(), ..AggregateCall::count_rows() };
    let bounds = vec![count.to_expr(), create_count_literal(limit as i64, &count.to_expr())];
    let copy_count = Expr::call(Function::Least, bounds, count.data_type);
    let copies = Expr::call(
        Function::Array(ArrayFunction::GenerateSeries),
        vec![Expr::bigint(1), copy_count.cast_to(DataType::BigInt), Expr::bigint(1)],
        DataType::Array(Box::new(DataType::BigInt)),
    );
    let group_by = append_representation_keys(planner, pass_fields(fields.clone()), |_| true);
    let groups = input.clone().aggregate(group_by, vec![(count.id, call)]);
    Plan::Unnest {
        input: Box::new(groups.sort(keys.to_vec(), 0, Some(limit))),
        arrays: vec![(planner.allocate_field(DataType::BigInt).id, copies)],
        ordinality: None,
    }
    .select_fields(fields)
}

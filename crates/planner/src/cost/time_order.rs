//! The CPU time of the operators that make one pass over rows in time order.
//!
//! Each node decides from its zone maps whether it has that order. The planner assumes that every
//! stored date or timestamp does.

use std::rc::Rc;

use cutwise_algebra::{
    ExchangeKind, FrameBound, Join, JoinKind, Plan, RangeCondition, Window, WindowFunction,
    find_time_column, has_distinguishable_equal_values,
};
use cutwise_expression::Expr;

use crate::alternative::PlanAlternative;
use crate::cost::cpu::{VALUE_SECONDS, estimate_output_seconds};
use crate::estimation::profile::Profile;

/// The executor uses the order from about this many rows or groups.
const MIN_ROW_COUNT: f64 = 65_536.0;
/// The time to merge one row into the order, and to find the state of its key.
const ROW_SECONDS: f64 = 4e-9;
/// The time of one row in one aggregate over a frame.
const FRAME_SECONDS: f64 = 5e-9;
/// As `ROW_SECONDS`, and to assign the row to its group.
const AGGREGATED_ROW_SECONDS: f64 = 12e-9;
const GROUP_SECONDS: f64 = 3e-9;
const PAIR_SECONDS: f64 = 4e-9;
/// An input with fewer than one in this many rows of the other is sorted.
const SORTED_SHARE: f64 = 4.0;
const SORTED_ROW_SECONDS: f64 = 40e-9;

/// Returns `None` unless the unary `operator` runs in time order.
pub fn estimate_operator_seconds(
    operator: &Plan,
    input: &PlanAlternative,
    output: &Profile,
) -> Option<f64> {
    let (row_count, output_count) =
        (input.profile.get_largest_row_count(), output.get_largest_row_count());
    if output_count < MIN_ROW_COUNT {
        return None;
    }
    match operator {
        Plan::Window(window) if window.partition_by.iter().any(|key| is_ordered_by(input, key)) => {
            let has_single_rows = input.profile.count_keys(&window.partition_by).total
                > input.profile.row_count / 2.0;
            Some(
                row_count
                    * if has_single_rows { AGGREGATED_ROW_SECONDS } else { SORTED_ROW_SECONDS },
            )
        }
        Plan::Window(window) if is_ordered_by(input, &window.order_by.first()?.expr) => {
            Some(row_count * (ROW_SECONDS + estimate_call_seconds(window)?))
        }
        Plan::Aggregate(aggregate) => {
            let mut keys = aggregate.group_by.iter().map(|(_, key)| key);
            let is_ordered =
                !keys.clone().any(|key| has_distinguishable_equal_values(key.get_type()))
                    && keys.any(|key| is_ordered_by(input, key))
                    && aggregate.calls.iter().all(|(_, call)| call.is_mergeable());
            let row_seconds = AGGREGATED_ROW_SECONDS + aggregate.calls.len() as f64 * VALUE_SECONDS;
            is_ordered.then_some(row_count * row_seconds + output_count * GROUP_SECONDS)
        }
        _ => None,
    }
}

/// Returns `None` if a call reads unboundedly many later rows.
fn estimate_call_seconds(window: &Window) -> Option<f64> {
    use WindowFunction::{Aggregate, DenseRank, Lag, Lead, Rank, RowNumber};
    let is_descending = window.order_by[0].is_descending;
    let calls = window.calls.iter().map(|(_, call)| {
        let latest_bound = if is_descending { &call.frame.start } else { &call.frame.end };
        match &call.function {
            Lag | Lead => Some(VALUE_SECONDS),
            RowNumber | Rank | DenseRank => (!is_descending).then_some(VALUE_SECONDS),
            Aggregate(aggregate) => (aggregate.is_mergeable()
                && *latest_bound != FrameBound::Unbounded)
                .then_some(FRAME_SECONDS),
            _ => None,
        }
    });
    calls.sum()
}

/// Returns `None` unless `join` is on equal times or a band, and its large inputs are in that order.
pub fn estimate_join_seconds(
    join: &Join,
    inputs: [&PlanAlternative; 2],
    output: &Profile,
) -> Option<f64> {
    let row_counts = inputs.map(|input| input.profile.get_largest_row_count());
    let max_count = row_counts[0].max(row_counts[1]);
    if max_count < MIN_ROW_COUNT || join.kind == JoinKind::Full {
        return None;
    }
    let estimate_inputs = |times: [&Expr; 2]| {
        let seconds = (0..2).map(|side| match is_ordered_by(inputs[side], times[side]) {
            true => Some(row_counts[side] * ROW_SECONDS),
            false => (SORTED_SHARE * row_counts[side] < max_count)
                .then_some(row_counts[side] * SORTED_ROW_SECONDS),
        });
        seconds.sum::<Option<f64>>()
    };
    let equalities = join
        .keys
        .iter()
        .filter(|key| !key.nulls_equal && row_counts[0].min(row_counts[1]) >= MIN_ROW_COUNT);
    let bands = [0, 1].into_iter().filter_map(|side| {
        let is_value_column = |id| inputs[side].profile.find_column(id).is_some();
        let conditions = RangeCondition::list_conditions(join.residual.as_ref()?, &is_value_column);
        let upper = conditions.iter().find(|upper| {
            upper.is_upper_bound
                && upper.rejects_nulls()
                && conditions.iter().any(|lower| {
                    !lower.is_upper_bound
                        && find_time_column(lower.value) == find_time_column(upper.value)
                })
        })?;
        Some(if side == 0 { [upper.value, upper.bound] } else { [upper.bound, upper.value] })
    });
    let seconds =
        equalities.map(|key| [&key.left, &key.right]).chain(bands).find_map(estimate_inputs)?;
    Some(seconds + output.get_largest_row_count() * PAIR_SECONDS + estimate_output_seconds(output))
}

/// Whether the executor can read most of `rows` in the order of `time`.
fn is_ordered_by(rows: &PlanAlternative, time: &Expr) -> bool {
    let Some(id) = find_time_column(time).filter(|_| time.get_type().is_datetime()) else {
        return false;
    };
    let Some(index) = rows.profile.columns.iter().position(|column| column.field.id == id) else {
        return false;
    };
    let count_rows = |input: &&Rc<PlanAlternative>| input.profile.get_largest_row_count();
    let largest_input =
        rows.inputs.iter().max_by(|left, right| count_rows(left).total_cmp(&count_rows(right)));
    let Some(input) = largest_input else { return matches!(rows.operator, Plan::Scan(_)) };
    match &rows.operator {
        Plan::Project { columns, .. } => is_ordered_by(input, &columns[index].1),
        Plan::Aggregate(aggregate) => {
            aggregate.group_by.get(index).is_some_and(|(_, key)| is_ordered_by(input, key))
        }
        Plan::UnionAll { .. } | Plan::Reference { .. } => {
            is_ordered_by(input, &input.profile.columns[index].field.to_expr())
        }
        Plan::Filter { .. } | Plan::Join(_) | Plan::Window(_) => is_ordered_by(input, time),
        // The rows that stay on their node stream past these.
        Plan::Exchange(exchange) => {
            matches!(exchange.kind, ExchangeKind::ToHolders { .. } | ExchangeKind::ToOwner { .. })
                && exchange.kind.get_sender_offset().is_none()
                && is_ordered_by(input, time)
        }
        _ => false,
    }
}

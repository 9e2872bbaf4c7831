//! The selectivity of a join condition that puts a value of one input in a period of the other.

use cutwise_algebra::{Join, RangeCondition};
use cutwise_expression::{Expr, Function, ZonedFunction};
use cutwise_types::Value;

use crate::estimation::join_estimate::KeyMatch;
use crate::estimation::profile::Profile;
use crate::estimation::selectivity::convert_to_float;

/// Returns the share of a key's pairs that are within the period, and `join` without the two
/// conjuncts that test it.
pub fn estimate_period(
    join: &Join,
    inputs: [&Profile; 2],
    key_match: &KeyMatch,
) -> Option<(f64, Join)> {
    let residual = join.residual.as_ref()?;
    (0..2).find_map(|side| {
        let periods = inputs[side];
        let conditions =
            RangeCondition::list_conditions(residual, &|id| periods.find_column(id).is_some());
        let (start, end) =
            itertools::iproduct!(&conditions, &conditions).find(|(start, end)| {
                start.is_upper_bound && !end.is_upper_bound && start.bound == end.bound
            })?;
        let estimate_band = || {
            let [(base, low), (end_base, high)] = [start.value, end.value].map(split_offset);
            let ranges = [
                periods.estimate_expr(base).range,
                inputs[1 - side].estimate_expr(start.bound).range,
            ];
            let span =
                ranges.into_iter().flatten().map(|(low, high)| high - low).reduce(f64::max)?;
            (base == end_base && high > low).then(|| (high - low) / span)
        };
        // Stored periods of one key seldom overlap.
        let share = estimate_band().unwrap_or(key_match.key_counts[side].total / periods.row_count);
        let mut conjuncts = residual.clone().split_conjuncts();
        conjuncts.retain(|conjunct| conjunct != start.conjunct && conjunct != end.conjunct);
        let residual = (!conjuncts.is_empty()).then(|| Expr::join_conjuncts(conjuncts));
        Some((share.min(1.0), Join { residual, ..join.clone() }))
    })
}

/// Returns `expr` as an expression plus a constant. An interval counts in microseconds.
fn split_offset(expr: &Expr) -> (&Expr, f64) {
    let split = || {
        let (function, [base, offset, ..]) = expr.as_call()? else { return None };
        let offset = match offset.as_literal()? {
            Value::Interval(interval) => interval.get_total_microseconds() as f64,
            number => convert_to_float(number)?,
        };
        match function {
            Function::Add | Function::Zoned(ZonedFunction::Add) => Some((base, offset)),
            Function::Subtract => Some((base, -offset)),
            _ => None,
        }
    };
    split().unwrap_or((expr, 0.0))
}

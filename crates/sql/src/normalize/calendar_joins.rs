//! Gives a range join with a series of timestamps a key.
//!
//! If `g` advances in steps of `w`, then `t >= g AND t < g + w` holds for one `g` at most: the start of
//! the step that contains `t`. With that key, rows can be aggregated before the join.

use cutwise_algebra::{Join, Plan};
use cutwise_expression::{ArrayFunction, DatetimeFunction, Expr, Function};
use cutwise_types::Value;
use itertools::Itertools;

use super::differences::{Constraints, get_max_magnitude, is_timestamp};
use crate::predicate::{build_conjunction, match_join_key};
use crate::properties::get_column_set;

pub fn derive_calendar_key(mut plan: Plan) -> Plan {
    if let Plan::Join(join) = &mut plan
        && let Some(residual) = join.residual.clone()
    {
        let values = Constraints::from_predicate(&residual).list_values();
        for (element, time) in values.iter().cartesian_product(&values) {
            add_key(join, element, time);
        }
    }
    plan
}

fn add_key(join: &mut Join, element: &Expr, time: &Expr) -> Option<()> {
    let data_type = element.get_type();
    if !is_timestamp(element) || time.get_type() != data_type {
        return None;
    }
    let [start, step] =
        find_series(&join.left, element).or_else(|| find_series(&join.right, element))?;
    let width =
        step.as_literal()?.as_interval().filter(|step| step.months == 0)?.get_total_microseconds();
    let residual = join.residual.as_ref()?;
    let find_range = |predicate: &Expr| {
        let constraints = Constraints::from_predicate(predicate);
        (
            constraints.find_max_difference(element, time),
            constraints.find_max_difference(time, element),
        )
    };
    let (max_advance, max_delay) = find_range(residual);
    let origin = start.as_literal().and_then(Value::as_integer)?;
    if width <= 0
        || max_advance? > 0
        || max_delay? >= width
        || origin.unsigned_abs() > get_max_magnitude(data_type)? as u64
    {
        return None;
    }
    let bin = Expr::call(
        Function::Datetime(DatetimeFunction::DateBin),
        vec![step, time.clone(), start],
        data_type.clone(),
    );
    let equality = Expr::predicate(Function::Equal, vec![element.clone(), bin]);
    join.keys.push(match_join_key(&equality, &get_column_set(&join.left))?);
    let mut conjuncts = residual.clone().split_conjuncts();
    conjuncts.retain(|conjunct| {
        // The range of a comparison in seconds is inexact.
        conjunct.get_arguments().iter().any(|operand| operand.get_type().is_number())
            || ![(Some(0), None), (None, Some(width - 1))].contains(&find_range(conjunct))
    });
    join.residual = build_conjunction(conjuncts);
    Some(())
}

/// Returns the start and the step of the `generate_series` in `plan` that defines `element`.
fn find_series(plan: &Plan, element: &Expr) -> Option<[Expr; 2]> {
    if let Plan::Unnest { arrays, .. } = plan
        && let Some((_, array)) = arrays.iter().find(|(id, _)| element.as_column() == Some(*id))
    {
        let (Function::Array(ArrayFunction::GenerateSeries), [start, _, step]) = array.as_call()?
        else {
            return None;
        };
        return Some([start.clone(), step.clone()]);
    }
    plan.list_children().into_iter().find_map(|child| find_series(child, element))
}

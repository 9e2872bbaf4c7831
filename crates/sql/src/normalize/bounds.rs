//! Passes constant bounds through join conditions: `a.t < x AND b.t <= a.t + c` implies `b.t < x + c`.

use cutwise_algebra::{JoinKind, Plan, RangeCondition};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{DataType, Interval, Value};

use super::differences::{Constraints, get_max_magnitude, is_timestamp};
use crate::predicate::{apply_filters, references_only};
use crate::properties::get_column_set;

/// Adds to the inputs of each join the filters that its condition implies.
pub fn derive_bounds(plan: Plan) -> Plan {
    derive_below(plan, Vec::new())
}

/// An enclosing join discards the rows of `plan` that fail one of `bounds`.
fn derive_below(plan: Plan, bounds: Vec<Expr>) -> Plan {
    let mut join = match plan {
        Plan::Join(join) if join.kind != JoinKind::Full => join,
        Plan::Filter { input, predicate } => return derive_below(*input, bounds).filter(predicate),
        _ => return plan.map_children(derive_bounds),
    };
    let mut constraints = Constraints::default();
    constraints.add_join_condition(&join);
    let values = constraints.list_values();
    let left_columns = get_column_set(&join.left);
    for bound in &bounds {
        if join.kind == JoinKind::Inner || references_only(bound, &left_columns) {
            constraints.add_predicate(bound);
        }
    }
    let side_constraints = [&join.left, &join.right].map(|side| {
        let mut own = Constraints::default();
        own.add_plan(side);
        constraints.add_constraints(&own);
        own
    });
    let is_filtered = [matches!(join.kind, JoinKind::Inner | JoinKind::Semi), true];
    let sides = itertools::izip!([&mut join.left, &mut join.right], side_constraints, is_filtered);
    for (side, own_constraints, is_filtered) in sides {
        let (columns, mut bounds) = (get_column_set(side), Vec::new());
        for is_upper in [false, true].into_iter().filter(|_| is_filtered) {
            let [implied, known] =
                [&constraints, &own_constraints].map(|set| set.find_distances(is_upper));
            let build_new_bound = |value: &Expr| {
                let distance = *implied.get(&Some(value))?;
                let is_new = columns.contains(&find_bounded_column(value)?)
                    && known.get(&Some(value)).is_none_or(|&known| distance < known);
                build_bound(value, is_upper, distance).filter(|_| is_new)
            };
            bounds.extend(values.iter().filter_map(build_new_bound));
        }
        *side = apply_filters(derive_below(std::mem::take(side), bounds.clone()), bounds);
    }
    Plan::Join(join)
}

/// Gives a join that bounds a difference of timestamps, as in `b.t - a.t < c`, the conditions
/// such as `b.t <= a.t + c` that a search of sorted rows can evaluate.
pub fn derive_range_conditions(mut plan: Plan) -> Plan {
    let Plan::Join(join) = &mut plan else { return plan };
    let Some(residual) = join.residual.take() else { return plan };
    let columns = [&join.left, &join.right].map(get_column_set);
    let mut conjuncts = residual.clone().split_conjuncts();
    conjuncts.retain(|conjunct| {
        RangeCondition::match_conjunct(conjunct, &|id| columns[1].contains(&id)).is_none()
    });
    let constraints = Constraints::from_predicate(&Expr::join_conjuncts(conjuncts));
    let values = constraints.list_values();
    let [left_times, right_times] = columns.each_ref().map(|columns| {
        (values.iter()).filter(|value| {
            is_timestamp(value) && !value.can_fail() && references_only(value, columns)
        })
    });
    let mut ranges = Vec::new();
    for (left, right) in itertools::iproduct!(left_times, right_times) {
        let bounds = [
            (
                Function::GreaterOrEqual,
                constraints.find_max_difference(left, right).map(|max| -max),
            ),
            (Function::LessOrEqual, constraints.find_max_difference(right, left)),
        ];
        ranges.extend(bounds.into_iter().filter_map(|(comparison, offset)| {
            let offset = Interval { months: 0, days: 0, microseconds: offset?.try_into().ok()? };
            let terms =
                vec![left.clone(), Expr::literal(Value::Interval(offset), DataType::Interval)];
            let bound = Expr::call(Function::Add, terms, left.get_type().clone());
            Some(Expr::predicate(comparison, vec![right.clone(), bound]))
        }));
    }
    join.residual = Some(Expr::join_conjuncts(ranges.into_iter().chain([residual])));
    plan
}

/// Returns the column whose zone maps a bound on `value` can use.
fn find_bounded_column(value: &Expr) -> Option<ColumnId> {
    match value.as_call() {
        Some((Function::Cast, [source])) if source.get_type().is_datetime() => source.as_column(),
        _ => value.as_column(),
    }
}

fn build_bound(value: &Expr, is_upper: bool, distance: i128) -> Option<Expr> {
    let (comparison, bound) = if is_upper {
        (Function::LessOrEqual, distance)
    } else {
        (Function::GreaterOrEqual, -distance)
    };
    (bound.abs() <= get_max_magnitude(value.get_type())?.into()).then(|| {
        let bound = Expr::literal(Value::Integer(bound as i64), value.get_type().clone());
        Expr::predicate(comparison, vec![value.clone(), bound])
    })
}

//! Completes the calls of a window whose frames are unbounded, such as running totals and row numbers.
//! The other holders aggregate their rows beyond a node's halo, and that *carry* is merged into its results.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, FrameBound, JoinKind, WindowCall, WindowFunction,
    has_distinguishable_equal_values, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{DataType, Value};

use super::window::Halo;
use super::{KeyedRows, aggregate_rows, compare, create_key_join, list_columns, select_rows};
use crate::alternative::PlanAlternative;

/// Returns the aggregate of the rows that `call` reads without bound before the current row, and the
/// same after it. Returns `None` if such rows cannot be summarized.
pub(super) fn list_carried_calls(call: &WindowCall) -> Option<[Option<AggregateCall>; 2]> {
    use WindowFunction::{Aggregate, Lag, Lead, Rank, RowNumber};
    let is_unbounded =
        [&call.frame.start, &call.frame.end].map(|bound| *bound == FrameBound::Unbounded);
    match &call.function {
        Lag | Lead => Some([None, None]),
        RowNumber | Rank => Some([Some(AggregateCall::count_rows()), None]),
        _ if is_unbounded == [false; 2] => Some([None, None]),
        Aggregate(aggregate) if can_merge(aggregate) && aggregate.data_type == call.data_type => {
            Some(is_unbounded.map(|is_unbounded| is_unbounded.then(|| (**aggregate).clone())))
        }
        _ => None,
    }
}

fn can_merge(call: &AggregateCall) -> bool {
    use DataType::{BigInt, Double, ExactFloat, Numeric, Real};
    call.is_mergeable()
        && !call.is_distinct
        && match call.function.is_idempotent() {
            true => {
                matches!(call.data_type, Real | Double)
                    || !has_distinguishable_equal_values(call.arguments[0].get_type())
            }
            false => matches!(call.data_type, BigInt | Numeric(None) | ExactFloat),
        }
}

/// Merges into `results` the carries of `calls`, which read all earlier rows, or with `is_later` all later ones.
pub(super) fn add_carries(
    rows: &KeyedRows,
    halo: &Halo,
    is_later: bool,
    calls: &[(ColumnId, AggregateCall)],
    results: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    let (planner, keys, side) = (rows.planner, &halo.keys[..], usize::from(is_later));
    let mut edge_keys = list_columns(&halo.ranges);
    edge_keys.remove(keys.len() + 1 - side);
    // Two holders may have the same edge.
    let edges = aggregate_rows(planner, &halo.ranges, &edge_keys, Vec::new());
    let edge = list_columns(&edges).pop()?;
    let is_beyond =
        compare(&halo.time, if is_later { Function::Greater } else { Function::Less }, &edge);
    let join = create_key_join(JoinKind::Inner, keys, &edges, Some(is_beyond));
    let distant_rows =
        select_rows(planner, &join, &halo.select_rows(planner, JoinKind::Anti), &edges, 0.5);
    let partial_calls = calls.iter().map(|(_, call)| call.clone()).collect();
    let partials = aggregate_rows(planner, &distant_rows, &[keys, &[edge]].concat(), partial_calls);
    let columns = list_columns(&partials);
    let partials =
        rows.send_rows(&partials, &columns[keys.iter().position(|key| *key == rows.key)?], rows)?;

    // Every other holder receives each partial, and keeps those for its own edge.
    let own_edges =
        aggregate_rows(planner, &halo.shared_rows, keys, vec![halo.edge_calls[side].clone()]);
    let (edge_keys, values) = columns.split_at(keys.len() + 1);
    let semijoin = create_key_join(JoinKind::Semi, edge_keys, &own_edges, None);
    let partials = select_rows(planner, &semijoin, &partials, &own_edges, 1.0);
    let merges = calls.iter().zip(values).map(|((_, call), value)| {
        AggregateCall::new(
            call.function.get_merge_function(),
            vec![value.clone()],
            call.data_type.clone(),
        )
    });
    let carries = aggregate_rows(planner, &partials, &edge_keys[..keys.len()], merges.collect());
    let join = create_key_join(JoinKind::Left, keys, &carries, None);
    let mut outputs = pass_fields(results.profile.list_fields());
    for ((id, call), carry) in calls.iter().zip(&list_columns(&carries)[keys.len()..]) {
        let (_, result) = outputs.iter_mut().find(|output| output.0 == *id)?;
        *result = merge_values(call.function, result, carry);
    }
    let merged =
        planner.apply_project(&select_rows(planner, &join, results, &carries, 1.0), outputs);
    let (profile, lineage) = (results.profile.clone(), results.lineage);
    Some(Rc::new(PlanAlternative { profile, lineage, ..Rc::unwrap_or_clone(merged) }))
}

/// Merges two results of `function`, of which either may be NULL.
fn merge_values(function: AggregateFunction, value: &Expr, carry: &Expr) -> Expr {
    let data_type = value.get_type();
    let apply =
        |function| Expr::call(function, vec![value.clone(), carry.clone()], data_type.clone());
    let is_null = |expr: &Expr| Expr::predicate(Function::IsNull, vec![expr.clone()]);
    let mut branches = vec![is_null(carry), value.clone(), is_null(value), carry.clone()];
    if matches!(data_type, DataType::Real | DataType::Double) {
        // An extremum is a negative zero only if all its zeros are, as is a sum.
        let zero = Expr::literal(Value::Float(0.0), data_type.clone());
        let are_zeros = [value, carry].map(|operand| compare(operand, Function::Equal, &zero));
        branches.extend([Expr::join_conjuncts(are_zeros), apply(Function::Add)]);
    }
    branches.push(apply(match function {
        AggregateFunction::Min => Function::Least,
        AggregateFunction::Max => Function::Greatest,
        _ => Function::Add,
    }));
    Expr::call(Function::Case, branches, data_type.clone())
}

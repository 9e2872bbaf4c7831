//! Computes window functions without moving their input, if all rows of a partition or of a peer group
//! have the same result. Each node sends a summary of its rows, and the *totals* return to them.

use std::rc::Rc;

use cutwise_algebra::{
    AggregateCall, AggregateFunction, FrameBound, FrameUnit, JoinKey, JoinKind, Plan, SortKey,
    Window, WindowCall, WindowFunction, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::DataType;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::joins::measure::{CallList, coalesce_count};
use crate::planner::Planner;
use crate::strategies::aggregate::list_key_fields;
use crate::strategies::join_placement::create_join;
use crate::strategies::window::keep_first_rows;

type Columns = Vec<(ColumnId, Expr)>;

pub fn join_with_totals(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    window: &Window,
) -> PlanAlternatives {
    if !planner.options.eager_aggregation || input.is_partitioned_by(&window.partition_by) {
        return Vec::new();
    }
    let rows = &planner.share_rows(input);
    let name_key = |key: &Expr| (planner.allocate_field(key.get_type().clone()).id, key.clone());
    let mut keys: Columns = window.partition_by.iter().map(name_key).collect();
    let totals = if let Some(calls) = window.list_partition_aggregates() {
        Some(planner.aggregate_partially(rows, keys.clone(), calls))
    } else if window.calls.iter().all(|(_, call)| reads_first_row(call)) {
        let values = window.calls.iter().map(|(id, call)| (*id, call.arguments[0].clone()));
        let columns = keys.iter().cloned().chain(values).collect();
        Some(planner.apply_project(&gather_first_rows(planner, rows, window), columns))
    } else {
        keys.extend(window.order_by.iter().map(|key| name_key(&key.expr)));
        total_peer_groups(planner, rows, window, &keys)
    };
    let create_key = |(id, left): (ColumnId, Expr)| JoinKey {
        right: Expr::column(id, left.get_type().clone()),
        left,
        nulls_equal: true,
    };
    let join = create_join(JoinKind::Inner, keys.into_iter().map(create_key).collect(), None);
    let result = planner.derive_alternative(Plan::Window(Box::new(window.clone())), rows);
    let join_totals = |totals| {
        let joined = planner.apply_join(&join, rows, &totals);
        let output =
            Rc::unwrap_or_clone(planner.select_fields(&joined, result.profile.list_fields()));
        let (profile, lineage) = (result.profile.clone(), result.lineage);
        planner.estimator.apply_feedback(PlanAlternative { profile, lineage, ..output })
    };
    // Rows from several nodes meet, and merge, on one node before they are broadcast.
    totals
        .iter()
        .flat_map(|totals| planner.broadcast_rows(totals, &rows.nodes))
        .map(join_totals)
        .collect()
}

/// Evaluates `window` on one row for each peer group, on the coordinator. `keys` are its partition
/// keys and then its sort keys. Returns `None` if a call can tell peers apart.
fn total_peer_groups(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    window: &Window,
    keys: &Columns,
) -> Option<Rc<PlanAlternative>> {
    let fields = list_key_fields(keys);
    let (partition_fields, order_fields) = fields.split_at(window.partition_by.len());
    let (sort_key, sort_field) =
        (&window.order_by.first().filter(|key| !key.expr.is_constant())?.expr, &order_fields[0]);
    let (mut partials, mut calls) = (CallList::new(planner), Vec::new());
    let mut results = pass_fields(fields.clone());
    for (id, mut call) in window.calls.clone() {
        let total = planner.allocate_field(call.data_type.clone());
        let mut result = total.to_expr();
        let aggregate = match &call.function {
            WindowFunction::DenseRank => None,
            WindowFunction::Rank => Some(AggregateCall::count_rows()),
            WindowFunction::Aggregate(aggregate)
                if aggregate.is_mergeable() && call.frame.unit != FrameUnit::Rows =>
            {
                Some((**aggregate).clone())
            }
            _ => return None,
        };
        if !matches!(call.function, WindowFunction::Aggregate(_)) {
            call = WindowCall::rank_rows(call.function);
        }
        if let Some(aggregate) = aggregate {
            let (function, partial) = (aggregate.function, partials.add_call(aggregate));
            if call.function == WindowFunction::Rank {
                let earlier_count =
                    Expr::call(Function::Subtract, vec![result, partial.clone()], DataType::BigInt);
                result = Expr::call(
                    Function::Add,
                    vec![earlier_count, Expr::bigint(1)],
                    DataType::BigInt,
                );
            } else if function == AggregateFunction::Count {
                result = coalesce_count(result, 0);
            }
            let merge = AggregateCall::new(
                function.get_merge_function(),
                vec![partial],
                call.data_type.clone(),
            );
            call.function = WindowFunction::Aggregate(Box::new(merge));
        }
        for bound in [&mut call.frame.start, &mut call.frame.end] {
            if let FrameBound::KeyValue(value) = bound {
                *value = value.clone().transform(&mut |expr| {
                    if expr == *sort_key { sort_field.to_expr() } else { expr }
                });
                if !value.references_only(&|id| id == sort_field.id) {
                    return None;
                }
            }
        }
        calls.push((total.id, call));
        results.push((id, result));
    }
    let order_by = window.order_by.iter().zip(order_fields);
    let window = Window {
        partition_by: partition_fields.iter().map(|field| field.to_expr()).collect(),
        order_by: order_by.map(|(key, field)| SortKey { expr: field.to_expr(), ..*key }).collect(),
        calls,
        ..Window::default()
    };
    let groups = planner.aggregate_partially(rows, keys.clone(), partials.calls);
    let groups = planner.gather_rows(&groups, planner.context.coordinator);
    Some(
        planner.apply_project(
            &planner.apply_operator(Plan::Window(Box::new(window)), &groups),
            results,
        ),
    )
}

/// Whether `call` returns its argument's value in the first row of the partition.
fn reads_first_row(call: &WindowCall) -> bool {
    call.function == WindowFunction::FirstValue
        && call.frame.start == FrameBound::Unbounded
        && matches!(call.frame.end, FrameBound::CurrentRow | FrameBound::Unbounded)
}

/// Returns the first row of each partition of `window`, on the coordinator.
fn gather_first_rows(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    window: &Window,
) -> Rc<PlanAlternative> {
    let call = WindowCall::rank_rows(WindowFunction::RowNumber);
    let ranking = Window {
        partition_by: window.partition_by.clone(),
        order_by: [&window.order_by[..], &window.tie_breakers].concat(),
        calls: vec![(planner.allocate_field(call.data_type.clone()).id, call)],
        ..Window::default()
    };
    let local_rows = keep_first_rows(planner, rows, &ranking, 0, 1);
    let gathered = planner.gather_rows(&local_rows, planner.context.coordinator);
    keep_first_rows(planner, &gathered, &ranking, 0, 1)
}

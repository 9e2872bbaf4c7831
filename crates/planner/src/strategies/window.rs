//! Places window functions, and keeps only the first rows of each partition before they move.

use std::rc::Rc;

use cutwise_algebra::{FrameBound, JoinKey, JoinKind, Plan, Window, WindowCall, WindowFunction};
use cutwise_expression::{Expr, Function};
use cutwise_types::Result;

use crate::candidate::{Candidate, Candidates};
use crate::planner::Planner;
use crate::strategies::duplicates::plan_limited_copies;
use crate::strategies::join_placement::create_join;

/// Plans `window` followed by a filter on `predicate`.
pub fn plan_window(planner: &Planner, window: &Window, predicate: &Expr) -> Result<Candidates> {
    let mut inputs = planner.distribute_plan(&window.input)?;
    if let Some((limit @ 1.., call_index)) = window.find_rank_limit(predicate)
        && window.calls[call_index].1.function == WindowFunction::RowNumber
    {
        inputs.extend(plan_limited_copies(planner, &window.input, limit as u64, None)?);
    }
    let window = Window { input: Plan::default(), ..window.clone() };
    // A row's rank on its node is at most its true rank.
    if let Some((limit, call_index)) = window.find_rank_limit(predicate) {
        for input in
            inputs.iter_mut().filter(|input| !input.is_partitioned_by(&window.partition_by))
        {
            *input = keep_first_rows(planner, input, &window, call_index, limit);
        }
    }
    let keys = window.partition_by.clone();
    let mut results =
        planner.apply_to_partitions(&Plan::Window(Box::new(window.clone())), &inputs, &keys);
    results.extend(inputs.iter().flat_map(|input| join_with_totals(planner, input, &window)));
    Ok(results
        .iter()
        .map(|result| filter_ranks(planner, result, &window, predicate.clone()))
        .collect())
}

/// Computes calls that have one value for each partition without moving `input`: each node sends a
/// summary of its rows, and each partition's totals return to its rows.
fn join_with_totals(planner: &Planner, input: &Rc<Candidate>, window: &Window) -> Candidates {
    let calls = window.list_partition_aggregates();
    if !planner.options.eager_aggregation
        || input.is_partitioned_by(&window.partition_by)
        || calls.is_none() && !window.calls.iter().all(|(_, call)| reads_first_row(call))
    {
        return Vec::new();
    }
    let rows = &planner.share_rows(input);
    let (mut group_by, mut keys) = (Vec::new(), Vec::new());
    for key in &window.partition_by {
        let field = planner.allocate_field(key.get_type().clone());
        group_by.push((field.id, key.clone()));
        keys.push(JoinKey { left: key.clone(), right: field.to_expr(), nulls_equal: true });
    }
    let join = create_join(JoinKind::Inner, keys, None);
    let result = planner.derive_candidate(Plan::Window(Box::new(window.clone())), rows);
    let totals = match calls {
        Some(calls) => planner.aggregate_partially(rows, group_by, calls),
        None => {
            let values = window.calls.iter().map(|(id, call)| (*id, call.arguments[0].clone()));
            group_by.extend(values);
            planner.apply_project(&gather_first_rows(planner, rows, window), group_by)
        }
    };
    // Rows from several nodes meet, and merge, on one node before they are broadcast.
    let totals = planner.broadcast_rows(&totals, &rows.nodes);
    let join_totals = |totals| {
        let joined = planner.apply_join(&join, rows, totals);
        let output =
            Rc::unwrap_or_clone(planner.select_fields(&joined, result.profile.list_fields()));
        let (profile, lineage) = (result.profile.clone(), result.lineage);
        planner.estimator.apply_feedback(Candidate { profile, lineage, ..output })
    };
    totals.iter().map(join_totals).collect()
}

/// Whether `call` returns its argument's value in the first row of the partition.
fn reads_first_row(call: &WindowCall) -> bool {
    call.function == WindowFunction::FirstValue
        && call.frame.start == FrameBound::Unbounded
        && matches!(call.frame.end, FrameBound::CurrentRow | FrameBound::Unbounded)
}

/// Returns the first row of each partition of `window`, on the coordinator.
fn gather_first_rows(planner: &Planner, rows: &Rc<Candidate>, window: &Window) -> Rc<Candidate> {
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

fn keep_first_rows(
    planner: &Planner,
    input: &Rc<Candidate>,
    window: &Window,
    call_index: usize,
    limit: i64,
) -> Rc<Candidate> {
    let (id, call) = window.calls[call_index].clone();
    let is_kept = Expr::predicate(
        Function::LessOrEqual,
        vec![Expr::column(id, call.data_type.clone()), Expr::bigint(limit)],
    );
    let ranking = Window { calls: vec![(id, call)], ..window.clone() };
    let ranked = planner.apply_operator(Plan::Window(Box::new(ranking.clone())), input);
    planner.select_fields(
        &filter_ranks(planner, &ranked, &ranking, is_kept),
        input.profile.list_fields(),
    )
}

/// Filters the output of `window`. A limit on the rank keeps that many rows of each partition.
fn filter_ranks(
    planner: &Planner,
    ranked: &Rc<Candidate>,
    window: &Window,
    predicate: Expr,
) -> Rc<Candidate> {
    let Some((limit, _)) = window.find_rank_limit(&predicate) else {
        return planner.apply_filter(ranked, predicate);
    };
    let mut profile = ranked.profile.clone();
    let key_count = profile.count_keys(&window.partition_by);
    let is_final = ranked.is_partitioned_by(&window.partition_by);
    let partition_count =
        if is_final { key_count.total } else { key_count.local * profile.node_count };
    profile.row_count = profile.row_count.min(partition_count * limit.max(1) as f64);
    profile.known_row_count = 0.0;
    profile.limit_distinct_counts();
    let mut conjuncts = predicate.clone().split_conjuncts();
    conjuncts.retain(|conjunct| window.find_rank_limit(conjunct).is_none());
    profile.apply_filter(&Expr::join_conjuncts(conjuncts));
    let kept = planner.derive_candidate(Plan::default().filter(predicate), ranked);
    planner.estimator.apply_feedback(Candidate { profile, ..kept })
}

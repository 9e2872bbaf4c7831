//! Places window functions, and keeps only the first rows of each partition before they move.

use std::rc::Rc;

use cutwise_algebra::{Plan, Window, WindowFunction};
use cutwise_expression::{Expr, Function};
use cutwise_types::Result;

use crate::candidate::{Candidate, Candidates};
use crate::planner::Planner;
use crate::strategies::duplicates::plan_limited_copies;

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
    let results = planner.apply_to_partitions(&Plan::Window(Box::new(window)), &inputs, &keys);
    Ok(results.iter().map(|result| planner.apply_filter(result, predicate.clone())).collect())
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
    let ranked = planner.apply_operator(
        Plan::Window(Box::new(Window { calls: vec![(id, call)], ..window.clone() })),
        input,
    );
    let mut profile = ranked.profile.clone();
    let partition_count: f64 = window
        .partition_by
        .iter()
        .map(|key| profile.estimate_expr(key).local_distinct_count)
        .product();
    profile.sample_rows(
        (partition_count * profile.node_count * limit.max(1) as f64 / profile.row_count).min(1.0),
    );
    let kept = planner.derive_candidate(Plan::default().filter(is_kept), &ranked);
    planner.select_fields(&Rc::new(Candidate { profile, ..kept }), input.profile.list_fields())
}

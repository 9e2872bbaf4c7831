//! Places window functions, and keeps only the first rows of each partition before they move.

use std::rc::Rc;

use cutwise_algebra::{Plan, Ranking, Window, WindowFunction};
use cutwise_expression::{Expr, Function};
use cutwise_types::Result;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::planner::Planner;
use crate::strategies::as_of::limit_matches;
use crate::strategies::duplicates::plan_limited_copies;
use crate::strategies::overlaps::apply_window_in_place;
use crate::strategies::window_totals::join_with_totals;

/// Plans `window` followed by a filter on `predicate`.
pub fn plan_window(
    planner: &Planner,
    window: &Window,
    predicate: &Expr,
) -> Result<PlanAlternatives> {
    let mut inputs = planner.distribute_plan(&window.input)?;
    if let Some((limit @ 1.., call_index)) = window.find_rank_limit(predicate)
        && window.calls[call_index].1.function == WindowFunction::RowNumber
    {
        inputs.extend(plan_limited_copies(planner, &window.input, limit as u64, None)?);
    }
    let ranking = Ranking::from_window(window, predicate);
    inputs.iter_mut().for_each(|input| *input = limit_matches(planner, input, ranking.as_ref()));
    let window = Window { input: Plan::default(), ..window.clone() };
    // Partitions within a time bucket have small halos, so ranking them beforehand saves nothing.
    let has_buckets = window.partition_by.iter().any(|key| key.get_type().is_datetime());
    let full_inputs = has_buckets.then(|| inputs.clone());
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
    for input in full_inputs.as_ref().unwrap_or(&inputs) {
        results.extend(apply_window_in_place(planner, &window, input));
    }
    results.extend(inputs.iter().flat_map(|input| join_with_totals(planner, input, &window)));
    Ok(results
        .iter()
        .map(|result| filter_ranks(planner, result, &window, predicate.clone()))
        .collect())
}

pub fn keep_first_rows(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    window: &Window,
    call_index: usize,
    limit: i64,
) -> Rc<PlanAlternative> {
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
    ranked: &Rc<PlanAlternative>,
    window: &Window,
    predicate: Expr,
) -> Rc<PlanAlternative> {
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
    let kept = planner.derive_alternative(Plan::default().filter(predicate), ranked);
    planner.estimator.apply_feedback(PlanAlternative { profile, ..kept })
}

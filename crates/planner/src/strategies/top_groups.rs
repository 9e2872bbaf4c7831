//! Finds the `k` groups with the greatest sum without sending every group.
//!
//! This follows TPUT (Cao and Wang), with an extra round that makes it valid for negative values:
//! 1. Merge each node's `k` greatest partial sums, and take the `k` greatest results as seeds.
//! 2. Merge all partials of the seeds. The least total is the threshold `t`.
//! 3. With `n` nodes, merge the partials above `t / 2n`. A group with `c` of them, of sum `s`, has a
//!    total of at most `s + (n - c) * t / 2n`, and is dropped if that is below `t`.
//! 4. Merge all partials of the remaining groups.
//!
//! Without `k` seeds of positive total, the threshold is NULL and no group is dropped.

use std::rc::Rc;

use cutwise_algebra::{AggregateCall, AggregateFunction, JoinKey, JoinKind, Plan, SortKey};
use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, Result};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::joins::block_search::{PartialAggregate, plan_partial_aggregate};
use crate::joins::measure::{CallList, combine_exactly, create_positive_test};
use crate::output::simplify::find_definition;
use crate::planner::Planner;
use crate::strategies::join_placement::create_join;
use crate::strategies::key_filter::prepare_semijoin;

fn multiply(left: Expr, right: Expr) -> Expr {
    combine_exactly(Function::Multiply, left, right)
}

fn create_null_test(expr: &Expr) -> Expr {
    Expr::predicate(Function::IsNull, vec![expr.clone()])
}

/// Lists plans for a subset of `plan` that has every row that may be among the first `limit` by
/// `key`. Returns none unless `key` is an exact sum or count in descending order.
pub fn plan_top_groups(
    planner: &Planner,
    plan: &Plan,
    key: &SortKey,
    limit: u64,
) -> Result<PlanAlternatives> {
    let Some(id) = key.expr.as_column().filter(|_| key.is_descending) else {
        return Ok(Vec::new());
    };
    match plan {
        Plan::Project { input, columns } => {
            let expr = key.expr.clone().substitute_columns(&|id| find_definition(columns, id));
            let inputs = plan_top_groups(planner, input, &SortKey { expr, ..*key }, limit)?;
            Ok(inputs.iter().map(|input| planner.apply_project(input, columns.clone())).collect())
        }
        Plan::Aggregate(aggregate)
            if aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) =>
        {
            let is_exact_sum = |call: &AggregateCall| {
                matches!(call.function, AggregateFunction::Count | AggregateFunction::Sum)
                    && matches!(call.data_type, DataType::BigInt | DataType::Numeric(_))
            };
            if aggregate.group_by.is_empty()
                || !aggregate.calls.iter().any(|call| call.0 == id && is_exact_sum(&call.1))
            {
                return Ok(Vec::new());
            }
            let partials = plan_partial_aggregate(
                planner,
                &aggregate.input,
                &aggregate.group_by,
                &aggregate.calls,
            )?;
            let plan_rounds = |PartialAggregate { alternative, results }: PartialAggregate| {
                let column =
                    find_definition(&results, id)?.get_columns().into_iter().exactly_one().ok()?;
                let value = alternative.profile.find_column(column)?.field.to_expr();
                let groups = (alternative.nodes.len() > 1).then(|| {
                    run_threshold_rounds(planner, &planner.share_rows(&alternative), &value, limit)
                })?;
                Some(planner.apply_project(&groups, results))
            };
            Ok(partials.into_iter().filter_map(plan_rounds).collect())
        }
        _ => Ok(Vec::new()),
    }
}

fn run_threshold_rounds(
    planner: &Planner,
    partials: &Rc<PlanAlternative>,
    value: &Expr,
    limit: u64,
) -> Rc<PlanAlternative> {
    let threshold =
        planner.create_shared_value(&compute_threshold(planner, partials, value, limit));
    merge_selected_groups(
        planner,
        partials,
        &find_heavy_groups(planner, partials, value, &threshold, limit),
    )
}

/// Returns one row with one column, on the coordinator.
fn compute_threshold(
    planner: &Planner,
    partials: &Rc<PlanAlternative>,
    value: &Expr,
    limit: u64,
) -> Rc<PlanAlternative> {
    let order = vec![SortKey { expr: value.clone(), is_descending: true, nulls_first: false }];
    let keep_greatest = |input: &Rc<PlanAlternative>| {
        planner.apply_operator(Plan::default().sort(order.clone(), 0, Some(limit)), input)
    };
    let seeds = keep_greatest(&merge_subset(planner, partials, keep_greatest(partials)));
    let mut calls = CallList::new(planner);
    let least = calls.add_call(AggregateCall::new(
        AggregateFunction::Min,
        vec![value.clone()],
        value.get_type().clone(),
    ));
    let count = calls.add_call(AggregateCall::new(
        AggregateFunction::Count,
        vec![value.clone()],
        DataType::BigInt,
    ));
    let summary = planner.aggregate_partially(
        &merge_selected_groups(planner, partials, &seeds),
        Vec::new(),
        calls.calls,
    );
    let has_all_seeds = Expr::predicate(Function::Equal, vec![count, Expr::bigint(limit as i64)]);
    let is_valid = Expr::join_conjuncts([has_all_seeds, create_positive_test(least.clone())]);
    let field = planner.allocate_field(value.get_type().clone());
    let threshold = Expr::call(
        Function::Case,
        vec![is_valid, least, Expr::null(field.data_type.clone())],
        field.data_type,
    );
    planner.apply_project(&summary, vec![(field.id, threshold)])
}

/// Returns the keys of the groups that may reach the threshold or be NULL, and other columns.
fn find_heavy_groups(
    planner: &Planner,
    partials: &Rc<PlanAlternative>,
    value: &Expr,
    threshold_row: &Rc<PlanAlternative>,
    group_count: u64,
) -> Rc<PlanAlternative> {
    let threshold = threshold_row.profile.columns[0].field.to_expr();
    let node_count = partials.nodes.len() as i64;
    // By Zipf's law, `2k` totals exceed `t / 2`, and `2kn` partials exceed `t / 2n`. If the sums are
    // less skewed, a plan on the measured sizes replaces this one.
    let large_count = 2.0 * group_count as f64;
    let heavy_share = (large_count * node_count as f64 / partials.profile.row_count).min(1.0);
    // Keeps the rows with `2n * sum >= limit`.
    let filter_by_sum = |input: &Rc<PlanAlternative>, sum: &Expr, limit: Expr| {
        let scaled_sum = multiply(Expr::bigint(2 * node_count), sum.clone());
        let reaches_limit = Expr::predicate(Function::GreaterOrEqual, vec![scaled_sum, limit]);
        let residual = Expr::join_disjuncts([
            create_null_test(&threshold),
            create_null_test(sum),
            reaches_limit,
        ]);
        let join = create_join(JoinKind::Semi, Vec::new(), Some(residual));
        planner.apply_join(&join, input, &planner.broadcast_rows(threshold_row, &input.nodes)[0])
    };
    let mut heavy = Rc::unwrap_or_clone(filter_by_sum(partials, value, threshold.clone()));
    // The same keys are assumed to be heavy on every node.
    heavy
        .profile
        .columns
        .iter_mut()
        .for_each(|column| column.estimate.distinct_count *= heavy_share);
    heavy.profile.sample_rows(heavy_share);
    let mut calls = CallList::new(planner);
    let sum = calls.add_call(AggregateCall::new(
        AggregateFunction::Sum,
        vec![value.clone()],
        DataType::Numeric(None),
    ));
    let count = calls.add_call(AggregateCall::new(
        AggregateFunction::Count,
        vec![value.clone()],
        DataType::BigInt,
    ));
    let keys = partials
        .list_merge_keys()
        .into_iter()
        .filter_map(|key| Some((key.as_column()?, key)))
        .collect();
    let sums = planner.gather_rows(
        &planner.aggregate_partially(&Rc::new(heavy), keys, calls.calls),
        planner.context.coordinator,
    );
    let limit = multiply(
        combine_exactly(Function::Add, Expr::bigint(node_count), count),
        threshold.clone(),
    );
    let bounded = Rc::unwrap_or_clone(filter_by_sum(&sums, &sum, limit));
    let mut profile = bounded.profile.clone();
    profile.sample_rows((large_count / profile.row_count).min(1.0));
    Rc::new(PlanAlternative { profile, ..bounded })
}

/// `selection` is on the coordinator, and has the key columns of `partials`.
fn merge_selected_groups(
    planner: &Planner,
    partials: &Rc<PlanAlternative>,
    selection: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    let create_key = |key: Expr| JoinKey { left: key.clone(), right: key, nulls_equal: true };
    let keys = partials.list_merge_keys().into_iter().map(create_key).collect();
    let (semijoin, selected_keys) = prepare_semijoin(planner, keys, selection);
    merge_subset(
        planner,
        partials,
        planner.apply_join(
            &semijoin,
            partials,
            &planner.broadcast_rows(&selected_keys, &partials.nodes)[0],
        ),
    )
}

fn merge_subset(
    planner: &Planner,
    partials: &PlanAlternative,
    subset: Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    planner.gather_rows(&planner.inherit_combine(subset, partials), planner.context.coordinator)
}

//! Finishes aggregates, and splits holistic ones into a mergeable histogram and a second stage.

use std::rc::Rc;

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Agreement, Combine, JoinKey, JoinKind, Plan,
    may_vary, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, Result};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::joins::block::is_join_tree;
use crate::joins::block_search::{PartialAggregate, plan_partial_aggregate, plan_row_set};
use crate::joins::measure::coalesce_count;
use crate::output::simplify::build_merge;
use crate::planner::Planner;
use crate::strategies::duplicates::aggregate_weighted_rows;
use crate::strategies::group_join::defer_unmatched_groups;
use crate::strategies::overlaps::select_among_holders;
use crate::strategies::percentile::narrow_percentiles;

type NamedCall = (ColumnId, AggregateCall);

/// Two aggregates and a projection, of which the first aggregate computes a histogram.
pub struct HistogramStages {
    pub inner_keys: Vec<(ColumnId, Expr)>,
    pub inner_calls: Vec<NamedCall>,
    pub outer_keys: Vec<(ColumnId, Expr)>,
    pub outer_calls: Vec<NamedCall>,
    pub results: Vec<(ColumnId, Expr)>,
}

fn takes_multiplicity(call: &AggregateCall) -> bool {
    use AggregateFunction::{Mode, PercentileCont, PercentileDisc};
    matches!(call.function, PercentileCont | PercentileDisc | Mode)
}

/// Returns the value whose histogram determines the holistic `call`, if there is one. The call
/// ignores NULLs, so the value is NULL where its filter fails.
fn find_histogram_value(call: &AggregateCall) -> Option<Expr> {
    let value = match call.function {
        _ if takes_multiplicity(call) && call.multiplicity.is_none() => {
            &call.order_by.first()?.expr
        }
        AggregateFunction::Count | AggregateFunction::Sum => {
            call.arguments.iter().exactly_one().ok()?
        }
        _ => return None,
    };
    let Some(filter) = &call.filter else { return Some(value.clone()) };
    let data_type = value.get_type().clone();
    Some(Expr::call(
        Function::Case,
        vec![filter.clone(), value.clone(), Expr::null(data_type.clone())],
        data_type,
    ))
}

pub fn list_key_fields(group_by: &[(ColumnId, Expr)]) -> Vec<Field> {
    group_by.iter().map(|(id, key)| Field::new(*id, key.get_type().clone())).collect()
}

pub fn plan_aggregate(planner: &Planner, aggregate: &Aggregate) -> Result<PlanAlternatives> {
    let mut alternatives = Vec::new();
    if planner.has_search_budget()
        && let Some(plan) = defer_unmatched_groups(planner, aggregate)
    {
        alternatives = planner.distribute_plan(&plan)?;
    }
    alternatives.extend(plan_calls(planner, aggregate)?);
    if let Some(rewritten) = aggregate_weighted_rows(planner, aggregate) {
        alternatives.extend(planner.distribute_plan(&rewritten)?);
    }
    Ok(alternatives)
}

fn plan_calls(planner: &Planner, aggregate: &Aggregate) -> Result<PlanAlternatives> {
    let (mergeable, holistic): (Vec<_>, Vec<_>) =
        aggregate.calls.iter().cloned().partition(|(_, call)| call.is_mergeable());
    if holistic.is_empty() {
        let partials =
            plan_partial_aggregate(planner, &aggregate.input, &aggregate.group_by, &mergeable)?;
        return Ok(partials.iter().flat_map(|partial| merge_groups(planner, partial)).collect());
    }
    let values: Option<Vec<_>> =
        holistic.iter().map(|(_, call)| find_histogram_value(call)).collect();
    let Some(values) = values else { return aggregate_whole_groups(planner, aggregate) };
    if let Ok(value) = values.iter().all_equal_value() {
        return plan_holistic_calls(planner, aggregate, value, holistic, mergeable);
    }
    if may_vary(&aggregate.input, Agreement::IdenticalRows) {
        let rows = planner.distribute_plan(&aggregate.input)?.swap_remove(0);
        return planner.distribute_over_rows(&rows, |input| {
            input.aggregate(aggregate.group_by.clone(), aggregate.calls.clone())
        });
    }
    let mut alternatives = Vec::new();
    if planner.has_search_budget()
        && holistic.iter().all(|(_, call)| call.is_distinct)
        && !matches!(aggregate.input, Plan::Reference { .. })
    {
        let stages = build_histogram_stages(
            planner,
            aggregate,
            &values,
            holistic.clone(),
            mergeable.clone(),
        );
        alternatives = plan_joint_histogram(planner, &aggregate.input, stages)?;
    }
    let mut mergeable = Some(mergeable);
    let stages = values.iter().unique().map(|value| {
        let calls =
            holistic.iter().zip(&values).filter(|pair| pair.1 == value).map(|pair| pair.0.clone());
        let calls = calls.chain(mergeable.take().unwrap_or_default()).collect();
        aggregate.input.clone().aggregate(aggregate.group_by.clone(), calls)
    });
    let keys = list_key_fields(&aggregate.group_by);
    let joined = stages
        .reduce(|left, right| join_groups(planner, JoinKind::Inner, left, right, &keys))
        .unwrap_or_default();
    let results = aggregate.calls.iter().map(|(id, call)| Field::new(*id, call.data_type.clone()));
    let joined = joined.select_fields(keys.iter().cloned().chain(results).collect());
    alternatives.extend(planner.distribute_plan(&joined)?);
    Ok(alternatives)
}

/// Evaluates `input` once for several `DISTINCT` calls. Each node keeps its distinct combinations of
/// their values, from which each call takes its own.
fn plan_joint_histogram(
    planner: &Planner,
    input: &Plan,
    stages: HistogramStages,
) -> Result<PlanAlternatives> {
    let partials = plan_partial_aggregate(planner, input, &stages.inner_keys, &stages.inner_calls)?;
    // Duplicates on other nodes matter only to the results of mergeable calls.
    let value = match stages.inner_calls.is_empty() {
        true => partials[0].alternative.clone(),
        false => planner.prune_alternatives(merge_groups(planner, &partials[0])).swap_remove(0),
    };
    planner.distribute_over_rows(&value, |input| {
        input.aggregate(stages.outer_keys, stages.outer_calls).project(stages.results)
    })
}

/// Lists the ways to merge the partial rows of each group, and compute the results.
pub fn merge_groups(planner: &Planner, partial: &PartialAggregate) -> PlanAlternatives {
    let finish = |merged: Rc<PlanAlternative>| {
        let lineage = merged.lineage.wrapping_add(compute_hash("merged"));
        let merged = PlanAlternative {
            lineage,
            combine: Combine::Concatenate,
            ..Rc::unwrap_or_clone(merged)
        };
        planner.apply_project(&planner.estimator.apply_feedback(merged), partial.results.clone())
    };
    planner
        .colocate_rows(&partial.alternative, &partial.alternative.list_merge_keys())
        .into_iter()
        .map(finish)
        .collect()
}

/// Plans `aggregate`, whose `holistic` calls all depend on the histogram of `value`.
fn plan_holistic_calls(
    planner: &Planner,
    aggregate: &Aggregate,
    value: &Expr,
    holistic: Vec<NamedCall>,
    mergeable: Vec<NamedCall>,
) -> Result<PlanAlternatives> {
    let build_stages = |value: &Expr| {
        build_histogram_stages(
            planner,
            aggregate,
            &vec![value.clone(); holistic.len()],
            holistic.clone(),
            mergeable.clone(),
        )
    };
    let stages = build_stages(value);
    let histogram = aggregate.input.clone().aggregate(stages.inner_keys, stages.inner_calls);
    let mut alternatives = planner.distribute_plan(
        &histogram.aggregate(stages.outer_keys, stages.outer_calls).project(stages.results),
    )?;
    if !holistic.iter().all(|(_, call)| takes_multiplicity(call)) {
        return Ok(alternatives);
    }
    let input = planner.distribute_plan(&aggregate.input)?.swap_remove(0);
    let keys = aggregate.group_by.iter().map(|(_, key)| key.clone()).collect_vec();
    // A histogram only adds work for the groups whose rows need not move.
    let operator = Plan::default().aggregate(aggregate.group_by.clone(), aggregate.calls.clone());
    alternatives.extend(planner.apply_to_partitions(
        &operator,
        std::slice::from_ref(&input),
        &keys,
    ));
    let calls = || holistic.iter().map(|(_, call)| call);
    if let Some((rows, clamped)) = narrow_percentiles(planner, &input, &keys, value, None, calls())
    {
        let stages = build_stages(&clamped.to_expr());
        let alternative = planner.aggregate_partially(
            &rows,
            stages.inner_keys.clone(),
            stages.inner_calls.clone(),
        );
        let results = pass_fields(alternative.profile.list_fields());
        alternatives.retain(|_| !planner.policy.forces_multi_round_strategies());
        alternatives.extend(finish_histogram(
            planner,
            &PartialAggregate { alternative, results },
            &stages,
        ));
    }
    alternatives.extend(select_among_holders(planner, aggregate, &input, value, build_stages));
    // A join may have far more rows than its partial histograms.
    if planner.has_search_budget() && is_join_tree(&aggregate.input, false) {
        let stages = build_stages(value);
        let partials = plan_partial_aggregate(
            planner,
            &aggregate.input,
            &stages.inner_keys,
            &stages.inner_calls,
        )?;
        let fragmented = partials.into_iter().find(|partial| partial.alternative.nodes.len() > 1);
        if let Some(partial) =
            fragmented.and_then(|partial| narrow_histogram(planner, partial, calls()))
        {
            alternatives.extend(finish_histogram(planner, &partial, &stages));
        }
    }
    Ok(alternatives)
}

/// Merges those values, the last key of `partial`, that no percentile of `calls` depends on.
fn narrow_histogram<'a>(
    planner: &Planner,
    partial: PartialAggregate,
    calls: impl Iterator<Item = &'a AggregateCall>,
) -> Option<PartialAggregate> {
    let Combine::Merge { key_count, functions } = &partial.alternative.combine else { return None };
    let mut keys = partial.alternative.list_merge_keys();
    let (value, (_, multiplicity)) = (keys.pop()?, &partial.results[*key_count]);
    let (rows, clamped) = narrow_percentiles(
        planner,
        &partial.alternative,
        &keys,
        &value,
        Some(multiplicity),
        calls,
    )?;
    let (mut group_by, merges) = build_merge(partial.alternative.profile.list_fields(), functions);
    group_by.last_mut()?.1 = clamped.to_expr();
    Some(PartialAggregate {
        alternative: planner.aggregate_partially(&rows, group_by, merges),
        ..partial
    })
}

fn finish_histogram(
    planner: &Planner,
    partial: &PartialAggregate,
    stages: &HistogramStages,
) -> PlanAlternatives {
    let keys = stages.outer_keys.iter().map(|(_, key)| key.clone()).collect_vec();
    let operator = Plan::default().aggregate(stages.outer_keys.clone(), stages.outer_calls.clone());
    let groups = planner.apply_to_partitions(&operator, &merge_groups(planner, partial), &keys);
    groups.iter().map(|groups| planner.apply_project(groups, stages.results.clone())).collect()
}

/// Moves all rows of each group to one node.
fn aggregate_whole_groups(planner: &Planner, aggregate: &Aggregate) -> Result<PlanAlternatives> {
    let Aggregate { input, group_by, calls, .. } = aggregate;
    let inputs = if calls.iter().all(|(_, call)| call.is_distinct || call.function.is_idempotent())
    {
        plan_row_set(planner, input)?
    } else {
        planner.distribute_plan(input)?
    };
    let keys = group_by.iter().map(|(_, key)| key.clone()).collect_vec();
    Ok(planner.apply_to_partitions(
        &Plan::default().aggregate(group_by.clone(), calls.clone()),
        &inputs,
        &keys,
    ))
}

/// Groups by the keys and `values` first, and then computes each of `holistic` from its value.
fn build_histogram_stages(
    planner: &Planner,
    aggregate: &Aggregate,
    values: &[Expr],
    mut holistic: Vec<NamedCall>,
    mergeable: Vec<NamedCall>,
) -> HistogramStages {
    let name_value =
        |value: &Expr| (planner.allocate_field(value.get_type().clone()).id, value.clone());
    let value_keys = values.iter().unique().map(name_value).collect_vec();
    let multiplicity = planner.allocate_field(DataType::BigInt);
    let mut inner_calls = Vec::new();
    if holistic.iter().any(|(_, call)| takes_multiplicity(call)) {
        inner_calls.push((multiplicity.id, AggregateCall::count_rows()));
    }
    let outer_keys = pass_fields(list_key_fields(&aggregate.group_by));
    let mut results = outer_keys.clone();
    for ((id, call), value) in holistic.iter_mut().zip(values) {
        let (value_id, _) =
            value_keys.iter().find(|key| key.1 == *value).expect("each value is a key");
        let value_field = Field::new(*value_id, value.get_type().clone());
        (call.filter, call.is_distinct) = (None, value_keys.len() > 1);
        if takes_multiplicity(call) {
            call.order_by[0].expr = value_field.to_expr();
            call.multiplicity = Some(multiplicity.to_expr());
        } else {
            (call.arguments, call.order_by) = (vec![value_field.to_expr()], Vec::new());
        }
        results.push((*id, Expr::column(*id, call.data_type.clone())));
    }
    let mut outer_calls = holistic;
    for (id, call) in mergeable {
        let [partial, total] = [(); 2].map(|()| planner.allocate_field(call.data_type.clone()));
        let merge = AggregateCall::new(
            call.function.get_merge_function(),
            vec![partial.to_expr()],
            partial.data_type,
        );
        let is_count = call.function == AggregateFunction::Count;
        results.push((
            id,
            if is_count { coalesce_count(total.to_expr(), 0) } else { total.to_expr() },
        ));
        inner_calls.push((partial.id, call));
        outer_calls.push((total.id, merge));
    }
    let inner_keys = aggregate.group_by.iter().cloned().chain(value_keys).collect();
    results.sort_by_key(|(id, _)| aggregate.calls.iter().position(|call| call.0 == *id));
    HistogramStages { inner_keys, inner_calls, outer_keys, outer_calls, results }
}

/// Joins two aggregates that start with the same `keys`.
pub fn join_groups(
    planner: &Planner,
    kind: JoinKind,
    left: Plan,
    right: Plan,
    keys: &[Field],
) -> Plan {
    let mut columns = pass_fields(right.get_fields());
    let rename_key = |((id, _), key): (&mut (ColumnId, Expr), &Field)| {
        let renamed = planner.allocate_field(key.data_type.clone());
        *id = renamed.id;
        JoinKey { left: key.to_expr(), right: renamed.to_expr(), nulls_equal: true }
    };
    let join_keys = columns.iter_mut().zip(keys).map(rename_key).collect();
    left.join(kind, right.project(columns), join_keys, None)
}

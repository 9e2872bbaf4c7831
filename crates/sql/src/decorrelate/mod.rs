//! Turns a join whose right side references columns of its left side into ordinary joins.
//!
//! The strategies, cheapest result first: move the operators at the top of the right side above the
//! join; pull its correlated predicates up into the join condition; or evaluate it once for each
//! distinct value of the referenced columns.

mod domain;
mod pull_up;
mod unknown_tests;

use cutwise_algebra::{Aggregate, AggregateFunction, JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_runtime::check_cancellation;
use cutwise_types::{Error, Result};

use crate::plan_factory::PlanFactory;
use crate::predicate::{apply_filters, build_coalesce, build_conjunction, references_only};
use crate::properties::{
    check_call_depth, check_depth, get_column_set, has_exactly_one_row, plan_references,
};
use crate::substitution::{Definitions, extract_substituted};
use unknown_tests::UnknownTest;

/// Replaces the dependent joins of `plan`, innermost first. A join may output additional columns.
///
/// The consumer discards the rows that fail one of `filters`, so no subquery is evaluated for those.
pub fn decorrelate_plan(
    factory: &mut PlanFactory,
    plan: Plan,
    mut filters: Vec<Expr>,
) -> Result<Plan> {
    check_cancellation()?;
    let columns = get_column_set(&plan);
    filters.retain(|filter| references_only(filter, &columns));
    let list_conjuncts = |predicate: Option<&Expr>| {
        predicate.cloned().map(Expr::split_conjuncts).unwrap_or_default()
    };
    let mut input_filters = match &plan {
        Plan::Filter { predicate, .. } => {
            vec![[list_conjuncts(Some(predicate)), filters.clone()].concat()]
        }
        Plan::Project { columns, .. } => vec![extract_substituted(factory, &mut filters, columns)],
        Plan::Aggregate(aggregate) if !aggregate.group_by.is_empty() => {
            vec![extract_substituted(factory, &mut filters, &aggregate.group_by)]
        }
        Plan::Unnest { .. } => vec![filters.clone()],
        Plan::Let { .. } => vec![Vec::new(), filters.clone()],
        Plan::Join(join) if join.kind == JoinKind::Inner => {
            filters.splice(0..0, list_conjuncts(join.residual.as_ref()));
            vec![filters.clone(); 2]
        }
        Plan::Join(join) if join.kind != JoinKind::Full => vec![filters.clone()],
        _ => Vec::new(),
    }
    .into_iter();
    let plan = plan.try_map_children(|child| {
        decorrelate_plan(factory, child, input_filters.next().unwrap_or_default())
    })?;
    match plan {
        Plan::Join(join) if join.keys.is_empty() => {
            let conditions = list_conjuncts(join.residual.as_ref());
            check_depth(lower_join(
                factory, join.kind, join.left, join.right, conditions, &filters,
            )?)
        }
        _ => Ok(plan),
    }
}

fn lower_join(
    factory: &mut PlanFactory,
    kind: JoinKind,
    left: Plan,
    right: Plan,
    mut conditions: Vec<Expr>,
    filters: &[Expr],
) -> Result<Plan> {
    if let JoinKind::Mark(mark) = kind
        && let Some(test) = UnknownTest::match_conditions(&conditions, [&left, &right])
    {
        return test.lower_mark_join(factory, mark, [left, right], filters);
    }
    let always_matches = conditions.is_empty() && has_exactly_one_row(&right);
    let kind = match kind {
        JoinKind::Left | JoinKind::Single if always_matches => JoinKind::Inner,
        _ => kind,
    };
    let outer_columns = get_column_set(&left);
    if !plan_references(&right, &outer_columns) {
        return Ok(left.join(kind, right, Vec::new(), build_conjunction(conditions)));
    }
    let (is_inner, is_existential) = (kind == JoinKind::Inner, !kind.outputs_right_columns());
    match right {
        _ if kind == JoinKind::Full => {
            Err(Error::unsupported("a subquery or LATERAL reference across a FULL JOIN"))
        }
        Plan::Filter { input, predicate } => {
            conditions.splice(0..0, predicate.split_conjuncts());
            lower_join(factory, kind, left, *input, conditions, filters)
        }
        Plan::Project { input, columns } if is_inner => {
            let join = lower_join(factory, kind, left, *input, Vec::new(), filters)?;
            let passed_columns = get_column_set(&join);
            let computed = columns.into_iter().filter(|(id, _)| !passed_columns.contains(id));
            Ok(apply_filters(join.append_columns(computed.collect()), conditions))
        }
        Plan::Project { input, columns } if is_existential => {
            let (definitions, condition) =
                (Definitions::new(&columns), Expr::join_conjuncts(conditions));
            let extent = definitions.measure_result(&condition);
            check_call_depth(extent.depth)?;
            factory.record_copy(extent.node_count)?;
            let condition = definitions.substitute_columns(condition);
            lower_join(factory, kind, left, *input, condition.split_conjuncts(), filters)
        }
        Plan::Sort { input, offset: 0, limit: None | Some(1..), .. }
            if is_existential && conditions.is_empty() =>
        {
            lower_join(factory, kind, left, *input, conditions, filters)
        }
        Plan::Unnest { input, arrays, ordinality } if is_inner => {
            let input = Box::new(lower_join(factory, kind, left, *input, Vec::new(), filters)?);
            Ok(apply_filters(Plan::Unnest { input, arrays, ordinality }, conditions))
        }
        Plan::Aggregate(mut aggregate) if is_inner && aggregate.group_by.is_empty() => {
            let counts = replace_counts(factory, &mut aggregate);
            let right = Plan::Aggregate(aggregate);
            let join = match pull_up::pull_through_root(factory, right.clone(), &outer_columns) {
                Some((groups, keys)) => {
                    left.join(JoinKind::Left, groups, Vec::new(), build_conjunction(keys))
                }
                None => domain::join_groups(factory, left, right, filters)?,
            };
            Ok(apply_filters(join.append_columns(counts), conditions))
        }
        _ => match pull_up::pull_predicates(factory, right.clone(), &outer_columns) {
            Some((right, mut predicates)) => {
                predicates.extend(conditions);
                Ok(left.join(kind, right, Vec::new(), build_conjunction(predicates)))
            }
            None => domain::join_rows(factory, kind, left, right, conditions, filters),
        },
    }
}

/// Prepares an ungrouped aggregate for grouping and an outer join, after which a missing group has
/// NULL counts. Gives each count a new id, and returns the columns that restore the zeros.
fn replace_counts(factory: &mut PlanFactory, aggregate: &mut Aggregate) -> Vec<(ColumnId, Expr)> {
    let counts =
        aggregate.calls.iter_mut().filter(|(_, call)| call.function == AggregateFunction::Count);
    counts
        .map(|(id, call)| {
            let count = factory.columns.allocate_field(call.data_type.clone());
            (std::mem::replace(id, count.id), build_coalesce(count.to_expr(), Expr::bigint(0)))
        })
        .collect()
}

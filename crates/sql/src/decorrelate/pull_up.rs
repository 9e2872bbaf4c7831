//! Pulls correlated predicates to the top of a subquery, where they become its join condition.
//!
//! A predicate passes an aggregate, a window or a limit only if it equates an inner and an outer
//! expression. The inner one then becomes a group or partition key.

use cutwise_algebra::{JoinKind, Plan, pass_fields};
use cutwise_expression::{ColumnId, Expr, Function};

use crate::plan_factory::{PlanFactory, Ranking};
use crate::predicate::{
    ColumnSet, apply_filters, build_conjunction, match_join_key, references_any, references_only,
    take_join_conditions,
};
use crate::properties::{operator_references, plan_references};

/// A plan without outer references, and the predicates that must filter its rows.
type Pulled = (Plan, Vec<Expr>);

/// Returns `None` if some reference to `outer` cannot be pulled up.
pub fn pull_predicates(factory: &mut PlanFactory, plan: Plan, outer: &ColumnSet) -> Option<Pulled> {
    match plan {
        _ if !plan_references(&plan, outer) => Some((plan, Vec::new())),
        Plan::Aggregate(aggregate) if aggregate.group_by.is_empty() => None,
        _ => pull_through_root(factory, plan, outer),
    }
}

/// As `pull_predicates`, but an ungrouped aggregate at the root loses its row for an empty input.
pub fn pull_through_root(
    factory: &mut PlanFactory,
    plan: Plan,
    outer: &ColumnSet,
) -> Option<Pulled> {
    let is_correlated = |conjunct: &mut Expr| references_any(conjunct, outer);
    match plan {
        Plan::Filter { input, predicate } => {
            let (input, mut predicates) = pull_predicates(factory, *input, outer)?;
            let mut conjuncts = predicate.split_conjuncts();
            predicates.extend(conjuncts.extract_if(.., is_correlated));
            Some((apply_filters(input, conjuncts), predicates))
        }
        Plan::Join(mut join) if join.kind == JoinKind::Inner => {
            let mut conjuncts = take_join_conditions(&mut join);
            let (left, mut predicates) = pull_predicates(factory, join.left, outer)?;
            let (right, right_predicates) = pull_predicates(factory, join.right, outer)?;
            predicates.extend(right_predicates);
            predicates.extend(conjuncts.extract_if(.., is_correlated));
            Some((
                left.join(join.kind, right, Vec::new(), build_conjunction(conjuncts)),
                predicates,
            ))
        }
        _ if operator_references(&plan, outer) => None,
        Plan::Join(join) if join.kind != JoinKind::Full && !plan_references(&join.right, outer) => {
            let (left, predicates) = pull_predicates(factory, join.left, outer)?;
            Some((left.join(join.kind, join.right, join.keys, join.residual), predicates))
        }
        Plan::Project { input, mut columns } => {
            let (input, predicates) = pull_predicates(factory, *input, outer)?;
            let mut missing: ColumnSet = predicates.iter().flat_map(Expr::get_columns).collect();
            missing.retain(|id| columns.iter().all(|column| column.0 != *id));
            let fields = input.get_fields().into_iter();
            columns.extend(pass_fields(fields.filter(|field| missing.contains(&field.id))));
            Some((input.project(columns), predicates))
        }
        Plan::Unnest { input, arrays, ordinality } => {
            let (input, predicates) = pull_predicates(factory, *input, outer)?;
            Some((Plan::Unnest { input: Box::new(input), arrays, ordinality }, predicates))
        }
        Plan::Aggregate(mut aggregate) => {
            let (input, mut predicates) = pull_predicates(factory, aggregate.input, outer)?;
            aggregate.group_by.extend(extract_keys(factory, &mut predicates, outer)?);
            // Without group keys, the aggregate would count rows that the predicates reject.
            let is_grouped = !aggregate.group_by.is_empty();
            is_grouped.then_some((input.aggregate(aggregate.group_by, aggregate.calls), predicates))
        }
        Plan::Window(mut window) => {
            let (input, mut predicates) = pull_predicates(factory, window.input, outer)?;
            let keys = extract_keys(factory, &mut predicates, outer)?;
            window.partition_by.extend(keys.iter().map(|(_, expr)| expr.clone()));
            window.input = input.append_columns(keys);
            Some((Plan::Window(window), predicates))
        }
        Plan::Sort { input, keys: order_by, offset, limit } => {
            let (input, mut predicates) = pull_predicates(factory, *input, outer)?;
            let keys = extract_keys(factory, &mut predicates, outer)?;
            let partition_by = keys.iter().map(|(_, expr)| expr.clone()).collect();
            let ranking = Ranking::number_rows(partition_by, order_by);
            let rows = factory.limit_partitions(input.append_columns(keys), ranking, offset, limit);
            Some((rows, predicates))
        }
        _ => None,
    }
}

/// Replaces the inner side of each equality with a new column, and returns those columns.
fn extract_keys(
    factory: &mut PlanFactory,
    predicates: &mut [Expr],
    outer: &ColumnSet,
) -> Option<Vec<(ColumnId, Expr)>> {
    let mut keys = Vec::new();
    for predicate in predicates.iter_mut().filter(|predicate| !references_only(predicate, outer)) {
        let key = match_join_key(predicate, outer)?;
        let field = factory.columns.allocate_field(key.right.get_type().clone());
        let function = if key.nulls_equal { Function::IsNotDistinctFrom } else { Function::Equal };
        *predicate = Expr::predicate(function, vec![key.left, field.to_expr()]);
        keys.push((field.id, key.right));
    }
    Some(keys)
}

//! Pulls correlated predicates to the top of a subquery, where they become its join condition.
//!
//! A predicate passes an aggregate, a window or a limit only if it equates an inner and an outer
//! expression. The inner one then becomes a group or partition key. A bound on the sort key of a limit,
//! or on the argument of `min` or `max`, passes as an as-of join.

use cutwise_algebra::{
    Aggregate, AggregateFunction, JoinKind, Plan, RangeCondition, SortKey,
    has_distinguishable_equal_values, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Function};

use crate::as_of::select_nearest_rows;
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
            let first_row = convert_extremum(&aggregate);
            let (input, mut predicates) = pull_predicates(factory, aggregate.input, outer)?;
            let Some(keys) = extract_keys(factory, &mut predicates, outer) else {
                return pull_through_root(factory, first_row?, outer);
            };
            aggregate.group_by.extend(keys);
            // Without group keys, the aggregate would count rows that the predicates reject.
            let is_grouped = !aggregate.group_by.is_empty();
            is_grouped.then_some((input.aggregate(aggregate.group_by, aggregate.calls), predicates))
        }
        Plan::Window(mut window) => {
            let (input, mut predicates) = pull_predicates(factory, window.input, outer)?;
            let keys = extract_keys(factory, &mut predicates, outer)?;
            window
                .partition_by
                .extend(keys.iter().map(|(_, expr)| hide_partition_key(expr.clone())));
            window.input = input.append_columns(keys);
            Some((Plan::Window(window), predicates))
        }
        Plan::Sort { input, keys, offset, limit } => {
            let pulled = pull_predicates(factory, *input, outer)?;
            pull_through_limit(factory, pulled, keys, offset, limit, outer)
        }
        _ => None,
    }
}

fn pull_through_limit(
    factory: &mut PlanFactory,
    (input, mut predicates): Pulled,
    order_by: Vec<SortKey>,
    offset: u64,
    limit: Option<u64>,
    outer: &ColumnSet,
) -> Option<Pulled> {
    let originals = predicates.clone();
    let bounds = originals.iter().filter_map(|predicate| {
        let (bound, key) = (
            RangeCondition::match_conjunct(predicate, &|id| !outer.contains(&id))?,
            order_by.first()?,
        );
        (bound.rejects_nulls()
            && !bound.value.can_fail()
            && is_defined_as(&input, &key.expr, bound.value))
        .then_some(bound)
    });
    let bounds = Vec::from_iter(bounds);
    predicates.retain(|predicate| bounds.iter().all(|bound| bound.conjunct != predicate));
    let keys = extract_keys(factory, &mut predicates, outer)?;
    // Without a key, the window would move all rows to one node.
    if !bounds.is_empty()
        && keys.is_empty()
        && input.list_scans().iter().any(|scan| scan.homes.len() > 1)
    {
        return None;
    }
    predicates.extend(bounds.iter().map(|bound| bound.conjunct.clone()));
    let partition_by = keys.iter().map(|(_, expr)| expr.clone()).collect();
    // A bound removes NULLs, which may sort first.
    let is_not_null =
        bounds.first().map(|bound| Expr::predicate(Function::IsNotNull, vec![bound.value.clone()]));
    let input = apply_filters(input, Vec::from_iter(is_not_null)).append_columns(keys);
    // The other bounds remove only the last rows, which changes no row's position.
    let start_bounds =
        bounds.iter().filter(|bound| bound.is_upper_bound == order_by[0].is_descending);
    let rows = match Vec::from_iter(start_bounds)[..] {
        [] => factory.limit_partitions(
            input,
            Ranking::number_rows(partition_by, order_by),
            offset,
            limit,
        ),
        [bound] if offset == 0 => {
            let row_count = i32::try_from(limit?).ok()?.into();
            let (rows, is_nearest) =
                select_nearest_rows(factory, input, partition_by, bound, &order_by[1..], row_count);
            predicates.push(is_nearest);
            rows
        }
        _ => return None,
    };
    Some((rows, predicates))
}

/// Returns an equal key that no filter on the column of `key` passes. A filter that distinguishes
/// equal values would split a partition that stands for the rows of one outer row.
fn hide_partition_key(key: Expr) -> Expr {
    let data_type = key.get_type().clone();
    if key.as_column().is_none() || !has_distinguishable_equal_values(&data_type) {
        return key;
    }
    Expr::call(Function::Greatest, vec![key.clone(), key], data_type)
}

/// Whether `expr`, over the output of `plan`, is `definition` or is projected from it.
fn is_defined_as(plan: &Plan, expr: &Expr, definition: &Expr) -> bool {
    match plan {
        _ if expr == definition => true,
        Plan::Project { input, columns } => {
            let column = columns.iter().find(|(id, _)| expr.as_column() == Some(*id));
            column.is_some_and(|(_, source)| is_defined_as(input, source, definition))
        }
        _ => false,
    }
}

/// Returns an ungrouped `min` or `max` as the first row in its order, which an empty input lacks.
fn convert_extremum(aggregate: &Aggregate) -> Option<Plan> {
    let ([], [(id, call)]) = (&aggregate.group_by[..], &aggregate.calls[..]) else { return None };
    (call.function.is_idempotent() && call.filter.is_none()).then(|| {
        let (expr, is_descending) =
            (call.arguments[0].clone(), call.function == AggregateFunction::Max);
        let key = SortKey { expr: expr.clone(), is_descending, nulls_first: false };
        aggregate.input.clone().sort(vec![key], 0, Some(1)).project(vec![(*id, expr)])
    })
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

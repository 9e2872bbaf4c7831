//! Limits the input of an ordered `array_agg` of which only the first elements are read.
//!
//! `(array_agg(x ORDER BY y))[1]` is PostgreSQL's idiom for the `x` of the least `y`. As the first rows
//! of each partition, it needs only one row of each group from each node.

use std::collections::BTreeMap;

use cutwise_algebra::{
    Aggregate, AggregateCall, AggregateFunction, Agreement, JoinKind, Plan, may_vary,
};
use cutwise_expression::{ArrayFunction, ColumnId, Expr, Function};
use cutwise_types::Result;

use crate::plan_factory::{PlanFactory, Ranking};
use crate::predicate::build_null_safe_keys;

/// The number of leading elements that are read of each array column.
type PrefixLengths = BTreeMap<ColumnId, u64>;

const WHOLE_ARRAY: u64 = u64::MAX;

/// Preserves the output columns and their order.
pub fn limit_array_inputs(factory: &mut PlanFactory, plan: Plan) -> Result<Plan> {
    let has_array_call = |operator: &Plan| matches!(operator, Plan::Aggregate(aggregate) if aggregate.calls.iter().any(|(_, call)| can_limit(call)));
    if !plan.contains_operator(&has_array_call) {
        return Ok(plan);
    }
    let mut lengths = PrefixLengths::new();
    let mut whole_columns = plan.get_column_ids();
    plan.visit_operators(&mut |operator| {
        operator.list_expressions().into_iter().for_each(|expr| record_reads(expr, &mut lengths));
        let positional_inputs = match operator {
            Plan::Let { value, .. } => vec![&**value],
            Plan::UnionAll { .. } | Plan::Recursive(_) => operator.list_children(),
            _ => Vec::new(),
        };
        whole_columns.extend(positional_inputs.into_iter().flat_map(Plan::get_column_ids));
    });
    lengths.extend(whole_columns.into_iter().map(|id| (id, WHOLE_ARRAY)));
    rewrite_plan(factory, plan, &lengths)
}

fn can_limit(call: &AggregateCall) -> bool {
    call.function == AggregateFunction::ArrayAgg && !call.is_distinct && !call.order_by.is_empty()
}

fn record_reads(expr: &Expr, lengths: &mut PrefixLengths) {
    let (id, length) = match (expr, expr.as_call()) {
        (Expr::Column(field), _) => (field.id, WHOLE_ARRAY),
        (_, Some((Function::Array(ArrayFunction::Subscript), [Expr::Column(field), index])))
            if let Some(index @ 1..) = index.as_literal().and_then(|index| index.as_integer()) =>
        {
            (field.id, index as u64)
        }
        _ => {
            return expr
                .get_arguments()
                .iter()
                .for_each(|argument| record_reads(argument, lengths));
        }
    };
    let entry = lengths.entry(id).or_default();
    *entry = length.max(*entry);
}

fn rewrite_plan(factory: &mut PlanFactory, plan: Plan, lengths: &PrefixLengths) -> Result<Plan> {
    let plan = plan.try_map_children(|child| rewrite_plan(factory, child, lengths))?;
    let fields = plan.get_fields();
    let Plan::Aggregate(aggregate) = plan else { return Ok(plan) };
    Ok(split_aggregate(factory, *aggregate, lengths)?.select_fields(fields))
}

/// Computes the calls that read the same first rows in an aggregate of their own.
fn split_aggregate(
    factory: &mut PlanFactory,
    mut aggregate: Aggregate,
    lengths: &PrefixLengths,
) -> Result<Plan> {
    let get_length = |(id, call): &(ColumnId, AggregateCall)| {
        lengths.get(id).copied().filter(|&length| length != WHOLE_ARRAY && can_limit(call))
    };
    let Some((_, first)) = aggregate.calls.iter().find(|call| get_length(call).is_some()).cloned()
    else {
        return Ok(Plan::Aggregate(Box::new(aggregate)));
    };
    let (calls, other_calls): (Vec<_>, Vec<_>) =
        aggregate.calls.iter().cloned().partition(|call| {
            get_length(call).is_some()
                && (&call.1.order_by, &call.1.filter) == (&first.order_by, &first.filter)
        });
    let needs_all_rows = !other_calls.is_empty() || first.filter.is_some();
    if needs_all_rows && may_vary(&aggregate.input, Agreement::IdenticalRows) {
        return Ok(Plan::Aggregate(Box::new(aggregate)));
    }
    let keys = aggregate.group_by.iter().map(|(_, key)| key.clone()).collect();
    let ranking = Ranking::number_rows(keys, first.order_by);
    let limit = calls.iter().filter_map(get_length).max();
    let build_prefixes = |factory: &mut PlanFactory, input| {
        let rows = first.filter.into_iter().fold(input, Plan::filter);
        let rows = factory.limit_partitions(rows, ranking, 0, limit);
        rows.aggregate(aggregate.group_by.clone(), calls.clone())
    };
    if !needs_all_rows {
        return Ok(build_prefixes(factory, aggregate.input));
    }
    let prefixes = factory.build_over_copy(&aggregate.input, build_prefixes)?;
    let key_count = aggregate.group_by.len();
    aggregate.calls = other_calls;
    let groups = split_aggregate(factory, aggregate, lengths)?;
    let prefix_fields = prefixes.get_fields();
    let keys = build_null_safe_keys(&groups.get_fields()[..key_count], &prefix_fields);
    let arrays = calls
        .iter()
        .zip(&prefix_fields[key_count..])
        .map(|((id, _), field)| (*id, field.to_expr()));
    Ok(groups.join(JoinKind::Left, prefixes, keys, None).append_columns(arrays.collect()))
}

//! Local rewrites of the chosen plan, which make it smaller to send or faster to run.

use cutwise_algebra::{Aggregate, AggregateCall, JoinKind, Plan, pass_fields};
use cutwise_expression::{ColumnId, Expr, Field};

/// The children of `plan` must be simplified.
pub fn simplify_operator(mut plan: Plan) -> Plan {
    if matches!(plan, Plan::Project { .. } | Plan::Aggregate(_)) {
        plan = inline_projection(plan);
    }
    match plan {
        Plan::Project { input, columns } if columns == pass_fields(input.get_fields()) => *input,
        Plan::Aggregate(aggregate) => push_below_union(*aggregate),
        Plan::Filter { input, predicate } if excludes_groups(&input) && !predicate.can_fail() => {
            filter_groups_first(*input, predicate)
        }
        other => other,
    }
}

/// Whether `plan` is an aggregate without a few groups that other nodes share, or a union with one.
fn excludes_groups(plan: &Plan) -> bool {
    match plan {
        Plan::Join(join) => join.kind == JoinKind::Anti && matches!(join.left, Plan::Aggregate(_)),
        Plan::UnionAll { inputs, .. } => inputs.iter().any(excludes_groups),
        Plan::Project { input, columns } => {
            columns.iter().all(|(_, expr)| expr.as_column().is_some()) && excludes_groups(input)
        }
        _ => false,
    }
}

/// Moves a filter on `predicate` below the anti joins that [`excludes_groups`] finds.
fn filter_groups_first(plan: Plan, predicate: Expr) -> Plan {
    let rename = |columns: &[(ColumnId, Expr)]| {
        predicate.clone().substitute_columns(&|id| find_definition(columns, id))
    };
    match plan {
        plan if !excludes_groups(&plan) => plan.filter(predicate),
        Plan::Join(mut join) => {
            join.left = join.left.filter(predicate);
            Plan::Join(join)
        }
        Plan::Project { input, columns } => {
            filter_groups_first(*input, rename(&columns)).project(columns)
        }
        Plan::UnionAll { inputs, fields } => {
            let filter_input = |input: Plan| {
                let predicate = rename(&pair_fields(&fields, &input));
                filter_groups_first(input, predicate)
            };
            Plan::UnionAll { inputs: inputs.into_iter().map(filter_input).collect(), fields }
        }
        plan => plan.filter(predicate),
    }
}

/// Defines each of the `fields` of a union by the column of its `input`.
fn pair_fields(fields: &[Field], input: &Plan) -> Vec<(ColumnId, Expr)> {
    fields
        .iter()
        .zip(input.get_fields())
        .map(|(field, source)| (field.id, source.to_expr()))
        .collect()
}

pub fn find_definition(columns: &[(ColumnId, Expr)], id: ColumnId) -> Option<Expr> {
    columns.iter().find(|column| column.0 == id).map(|column| column.1.clone())
}

/// Merges a `Project` input into `plan`, unless that would evaluate an expression twice.
fn inline_projection(mut plan: Plan) -> Plan {
    let [Plan::Project { columns, .. }] = plan.list_children()[..] else { return plan };
    let mut references = Vec::new();
    for expr in plan.list_expressions() {
        expr.visit(&mut |expr| references.extend(expr.as_column()));
    }
    let is_repeated =
        |id: &ColumnId| references.iter().filter(|&reference| reference == id).count() > 1;
    if columns.iter().any(|(id, expr)| expr.as_call().is_some() && is_repeated(id)) {
        return plan;
    }
    let columns = columns.clone();
    plan =
        plan.map_expressions(|expr| expr.substitute_columns(&|id| find_definition(&columns, id)));
    plan.map_children(|child| if let Plan::Project { input, .. } = child { *input } else { child })
}

/// Aggregates each input of a `UnionAll`, so that an aggregate over a scan stays one fused operator.
fn push_below_union(aggregate: Aggregate) -> Plan {
    let (inputs, fields) = match aggregate.input {
        Plan::UnionAll { inputs, fields }
            if aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) =>
        {
            (inputs, fields)
        }
        _ => return Plan::Aggregate(Box::new(aggregate)),
    };
    let Aggregate { group_by, calls, is_optional, .. } = aggregate;
    let create_aggregate = |input, group_by, calls| {
        Plan::Aggregate(Box::new(Aggregate { input, group_by, calls, is_optional }))
    };
    let aggregate_input = |input: Plan| {
        let renames = pair_fields(&fields, &input);
        let renamed = simplify_operator(input.project(renames));
        simplify_operator(create_aggregate(renamed, group_by.clone(), calls.clone()))
    };
    let aggregate_on_nodes = |input: Plan| match input {
        Plan::At { nodes, input } => Plan::At { nodes, input: Box::new(aggregate_input(*input)) },
        other => aggregate_input(other),
    };
    let partial_fields = Plan::default().aggregate(group_by.clone(), calls.clone()).get_fields();
    let functions: Vec<_> =
        calls.iter().map(|(_, call)| call.function.get_merge_function()).collect();
    let (keys, merges) = build_merge(partial_fields.clone(), &functions);
    let inputs = inputs.into_iter().map(aggregate_on_nodes).collect();
    create_aggregate(Plan::UnionAll { inputs, fields: partial_fields }, keys, merges)
}

type MergeColumns = (Vec<(ColumnId, Expr)>, Vec<(ColumnId, AggregateCall)>);

/// Returns the keys and calls that merge the last of `fields` by `functions`, keeping their ids.
pub fn build_merge(
    mut fields: Vec<Field>,
    functions: &[cutwise_algebra::AggregateFunction],
) -> MergeColumns {
    let values = fields.split_off(fields.len() - functions.len());
    let calls = values.into_iter().zip(functions).map(|(field, &function)| {
        (field.id, AggregateCall::new(function, vec![field.to_expr()], field.data_type))
    });
    (pass_fields(fields), calls.collect())
}

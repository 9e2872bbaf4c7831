//! Local rewrites: constant folding, NULL tests of columns that are never NULL, empty inputs, and
//! redundant sorts.

use cutwise_algebra::{Aggregate, AggregateFunction, Join, JoinKind, Plan, SortKey};
use cutwise_expression::{Expr, Function};
use cutwise_runtime::check_cancellation;
use cutwise_types::Result;

use super::constant_errors::ConstantErrors;
use crate::predicate::{ColumnSet, simplify_predicate};
use crate::properties::{
    NotNullColumns, find_non_null_columns, get_column_set, has_no_rows, is_never_null,
};
use crate::row_order::concatenate_keys;

/// Preserves the output columns and their order.
pub fn simplify_plan(
    plan: Plan,
    not_null: &NotNullColumns,
    errors: ConstantErrors,
) -> Result<Plan> {
    let plan = plan.try_map_children(|child| simplify_plan(child, not_null, errors))?;
    check_cancellation()?;
    let mut plan = remove_null_tests(plan, not_null);
    for expr in plan.list_expressions_mut() {
        errors.fold_expression(expr)?;
    }
    let fields = plan.get_fields();
    let simplified = match plan {
        Plan::Scan(ref scan) if scan.homes.is_empty() => None,
        Plan::Join(join) => simplify_join(*join),
        Plan::UnionAll { mut inputs, fields } => {
            inputs.retain(|input| !has_no_rows(input));
            (!inputs.is_empty()).then_some(Plan::UnionAll { inputs, fields })
        }
        Plan::Aggregate(aggregate) => simplify_aggregate(*aggregate),
        Plan::Let { .. } | Plan::Marginals(_) => Some(plan),
        _ if plan.list_children().first().is_some_and(|input| has_no_rows(input)) => None,
        Plan::Filter { input, predicate } => match simplify_predicate(predicate) {
            predicate @ Expr::Literal { .. } => predicate.is_true().then_some(*input),
            predicate => {
                let predicate = move_null_tests_to_key(predicate, &input, not_null);
                Some(input.filter(predicate))
            }
        },
        Plan::Sort { limit: Some(0), .. } => None,
        Plan::Sort { input, keys, offset, limit } => {
            Some(simplify_sort(*input, keys, offset, limit))
        }
        _ => Some(plan),
    };
    Ok(match simplified {
        Some(plan) => plan.select_fields(fields),
        None => Plan::empty(fields),
    })
}

/// If `input` is a left join, makes each test for its NULL-extended rows a test of its key, which
/// `push_filters` recognizes as an anti join.
fn move_null_tests_to_key(predicate: Expr, input: &Plan, not_null: &NotNullColumns) -> Expr {
    let Plan::Join(join) = input else { return predicate };
    let key = join.keys.iter().find(|key| !key.nulls_equal && key.right.as_column().is_some());
    let Some(key) = key.filter(|_| join.kind == JoinKind::Left) else { return predicate };
    let columns = find_non_null_columns(&join.right, not_null);
    predicate.transform(&mut |expr| match expr.as_call() {
        Some((Function::IsNull, [Expr::Column(field)])) if columns.contains(&field.id) => {
            Expr::predicate(Function::IsNull, vec![key.right.clone()])
        }
        _ => expr,
    })
}

fn simplify_sort(input: Plan, mut keys: Vec<SortKey>, offset: u64, limit: Option<u64>) -> Plan {
    keys.retain(|key| key.expr.as_literal().is_none());
    let keys = concatenate_keys(keys, Vec::new());
    match input {
        _ if keys.is_empty() && offset == 0 && limit.is_none() => input,
        Plan::Sort { input, keys: inner_keys, offset: inner_offset, limit: inner_limit }
            if inner_keys.starts_with(&keys) =>
        {
            let remaining = inner_limit.map(|inner_limit| inner_limit.saturating_sub(offset));
            let limit = limit.into_iter().chain(remaining).min();
            input.sort(inner_keys, offset.saturating_add(inner_offset), limit)
        }
        Plan::Project { input, columns } if keys.is_empty() => {
            simplify_sort(*input, keys, offset, limit).project(columns)
        }
        Plan::Let { id, value, body } => {
            Plan::Let { id, value, body: Box::new(simplify_sort(*body, keys, offset, limit)) }
        }
        Plan::UnionAll { .. } if let Some(limit) = limit => limit_union_inputs(
            input,
            &keys,
            limit.saturating_add(offset),
        )
        .sort(keys, offset, Some(limit)),
        _ => input.sort(keys, offset, limit),
    }
}

/// Reads only `limit` rows of each input of `union` whose rows all tie on `keys`.
fn limit_union_inputs(union: Plan, keys: &[SortKey], limit: u64) -> Plan {
    let key_columns: ColumnSet = keys.iter().flat_map(|key| key.expr.get_columns()).collect();
    let ids = union.get_column_ids();
    union.map_children(|input| {
        let is_tied = matches!(&input, Plan::Project { columns, .. }
            if ids.iter().zip(columns).all(|(id, column)| !key_columns.contains(id) || column.1.is_constant()));
        if is_tied { simplify_sort(input, Vec::new(), 0, Some(limit)) } else { input }
    })
}

/// Returns `None` if there are no output rows, as does `simplify_join`.
fn simplify_aggregate(Aggregate { input, group_by, calls, .. }: Aggregate) -> Option<Plan> {
    if has_no_rows(&input) && !group_by.is_empty() {
        return None;
    }
    let (mut distinct_calls, mut duplicates) = (Vec::new(), Vec::new());
    for (id, call) in calls {
        match distinct_calls.iter().find(|(_, other)| *other == call) {
            Some((other_id, _)) => duplicates.push((id, Expr::column(*other_id, call.data_type))),
            None => distinct_calls.push((id, call)),
        }
    }
    Some(input.aggregate(group_by, distinct_calls).append_columns(duplicates))
}

fn simplify_join(mut join: Join) -> Option<Plan> {
    join.residual = join.residual.filter(|residual| !residual.is_true());
    if join.kind == JoinKind::Full && has_no_rows(&join.left) {
        std::mem::swap(&mut join.left, &mut join.right);
    }
    if has_no_rows(&join.left) {
        return None;
    }
    if has_no_rows(&join.right) {
        let fields = join.right.get_fields().into_iter();
        return Some(join.left.append_columns(match join.kind {
            JoinKind::Inner | JoinKind::Semi => return None,
            JoinKind::Anti => Vec::new(),
            JoinKind::Mark(id) => vec![(id, Expr::boolean(false))],
            _ => fields.map(|field| (field.id, Expr::null(field.data_type))).collect(),
        }));
    }
    let is_cross = join.kind == JoinKind::Inner && join.keys.is_empty() && join.residual.is_none();
    Some(match join.kind {
        _ if is_cross && join.left == Plan::unit() => join.right,
        _ if is_cross && join.right == Plan::unit() => join.left,
        JoinKind::Semi | JoinKind::Anti => push_semi_join(join),
        _ => Plan::Join(Box::new(join)),
    })
}

/// Moves a semi or anti join to the input that it filters, so that it does not separate an
/// aggregate from the joins that the planner factors. The output columns keep their order.
fn push_semi_join(mut join: Join) -> Plan {
    let Plan::Join(mut lower) = join.left else { return Plan::Join(Box::new(join)) };
    let exprs = join.keys.iter().map(|key| &key.left).chain(&join.residual);
    let columns =
        &exprs.flat_map(Expr::get_columns).collect::<ColumnSet>() - &get_column_set(&join.right);
    let has_columns =
        |side: &Plan| !join.keys.is_empty() && columns.is_subset(&get_column_set(side));
    if matches!(lower.kind, JoinKind::Inner | JoinKind::Left) && has_columns(&lower.left) {
        lower.left = push_semi_join(Join { left: lower.left, ..join });
    } else if lower.kind == JoinKind::Inner && has_columns(&lower.right) {
        lower.right = push_semi_join(Join { left: lower.right, ..join });
    } else {
        join.left = Plan::Join(lower);
        return Plan::Join(Box::new(join));
    }
    Plan::Join(lower)
}

fn has_null_test(plan: &Plan) -> bool {
    let mut has_test = match plan {
        Plan::Join(join) => join.keys.iter().any(|key| key.nulls_equal),
        Plan::Aggregate(aggregate) => aggregate.calls.iter().any(|(_, call)| {
            call.function == AggregateFunction::Count && !call.arguments.is_empty()
        }),
        _ => false,
    };
    for expr in plan.list_expressions() {
        expr.visit(&mut |expr| {
            has_test |= matches!(expr.as_call(), Some((Function::IsNull | Function::IsNotNull, _)));
        });
    }
    has_test
}

fn remove_null_tests(mut plan: Plan, not_null: &NotNullColumns) -> Plan {
    if !has_null_test(&plan) {
        return plan;
    }
    let inputs = plan.list_children().into_iter();
    let columns: ColumnSet =
        inputs.flat_map(|input| find_non_null_columns(input, not_null)).collect();
    let is_non_null = |expr: &Expr| is_never_null(expr, &columns) && !expr.can_fail();
    match &mut plan {
        Plan::Join(join) => {
            for key in &mut join.keys {
                key.nulls_equal &= !is_non_null(&key.left) && !is_non_null(&key.right);
            }
        }
        Plan::Aggregate(aggregate) => {
            for (_, call) in &mut aggregate.calls {
                if call.function == AggregateFunction::Count && !call.is_distinct {
                    call.arguments.retain(|argument| !is_non_null(argument));
                }
            }
        }
        _ => {}
    }
    plan.map_expressions(|expr| {
        expr.transform(&mut |expr| match expr.as_call() {
            Some((test @ (Function::IsNull | Function::IsNotNull), [argument]))
                if is_non_null(argument) =>
            {
                Expr::boolean(test == Function::IsNotNull)
            }
            _ => expr,
        })
    })
}

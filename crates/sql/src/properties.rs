//! Conservative properties of plans, on which the validity of rewrites depends.

use std::collections::BTreeSet;

use cutwise_algebra::{JoinKind, Plan, ScanColumn};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_runtime::check_cancellation;
use cutwise_types::{Result, TableId};

use crate::parser::create_limit_error;
use crate::predicate::{ColumnSet, count_nodes, references_any};
use crate::substitution::measure_extent;

const MAX_PLAN_DEPTH: usize = 400;
/// One level of syntax binds to a few calls, and rewrites substitute expressions into others.
pub const MAX_EXPRESSION_DEPTH: usize = 1_000;

/// The stored columns that are declared `NOT NULL`.
pub type NotNullColumns = BTreeSet<(TableId, usize)>;

pub fn get_column_set(plan: &Plan) -> ColumnSet {
    plan.get_column_ids().into_iter().collect()
}

/// Whether the root operator's own expressions reference one of `columns`.
pub fn operator_references(plan: &Plan, columns: &ColumnSet) -> bool {
    plan.list_expressions().iter().any(|expr| references_any(expr, columns))
}

pub fn plan_references(plan: &Plan, columns: &ColumnSet) -> bool {
    plan.contains_operator(&|operator| operator_references(operator, columns))
}

pub fn list_referenced_columns(plan: &Plan) -> ColumnSet {
    let mut columns = ColumnSet::new();
    plan.visit_operators(&mut |operator| {
        columns.extend(operator.list_expressions().into_iter().flat_map(Expr::get_columns));
    });
    columns
}

/// Whether `plan` references a column of an enclosing query.
pub fn is_correlated(plan: &Plan) -> bool {
    !list_outer_columns(plan).is_empty()
}

pub fn list_outer_columns(plan: &Plan) -> ColumnSet {
    let mut defined_columns = ColumnSet::new();
    plan.visit_operators(&mut |operator| defined_columns.extend(operator.get_column_ids()));
    &list_referenced_columns(plan) - &defined_columns
}

pub fn has_exactly_one_row(plan: &Plan) -> bool {
    match plan {
        Plan::Values { rows, .. } => rows.len() == 1,
        Plan::Aggregate(aggregate) => aggregate.group_by.is_empty(),
        Plan::Project { input, .. } => has_exactly_one_row(input),
        Plan::Join(join) => {
            has_exactly_one_row(&join.left)
                && match join.kind {
                    JoinKind::Single | JoinKind::Mark(_) => true,
                    JoinKind::Inner => {
                        join.keys.is_empty()
                            && join.residual.is_none()
                            && has_exactly_one_row(&join.right)
                    }
                    _ => false,
                }
        }
        _ => false,
    }
}

pub fn has_no_rows(plan: &Plan) -> bool {
    matches!(plan, Plan::Values { rows, .. } if rows.is_empty())
}

/// Counts operators, expression nodes and constant values.
pub fn measure_size(plan: &Plan) -> usize {
    let mut size = 0;
    plan.visit_operators(&mut |operator| {
        size += 1 + operator.list_expressions().into_iter().map(count_nodes).sum::<usize>();
        match operator {
            Plan::Values { fields, rows } => size += fields.len() * rows.len(),
            Plan::Scan(scan) => size += scan.columns.len(),
            _ => {}
        }
    });
    size
}

/// Every loop that deepens a plan calls this, so it is also where such a loop is cancelled.
pub fn check_depth(plan: Plan) -> Result<Plan> {
    check_cancellation()?;
    if measure_depth(&plan) > MAX_PLAN_DEPTH {
        return Err(create_limit_error("nested plan operators", MAX_PLAN_DEPTH));
    }
    Ok(plan)
}

/// Bounds the recursion of every later pass over the expressions of `plan`, on any node.
pub fn check_expression_depth(plan: Plan) -> Result<Plan> {
    let mut depth = 0;
    plan.visit_operators(&mut |operator| {
        for expr in operator.list_expressions() {
            depth = depth.max(measure_extent(expr, &|_| None).depth);
        }
    });
    check_call_depth(depth).map(|()| plan)
}

pub fn check_call_depth(depth: usize) -> Result<()> {
    if depth > MAX_EXPRESSION_DEPTH {
        return Err(create_limit_error("nested calls in one expression", MAX_EXPRESSION_DEPTH));
    }
    Ok(())
}

fn measure_depth(plan: &Plan) -> usize {
    1 + plan.list_children().into_iter().map(measure_depth).max().unwrap_or(0)
}

pub fn is_never_null(expr: &Expr, non_null_columns: &ColumnSet) -> bool {
    let is_non_null = |argument| is_never_null(argument, non_null_columns);
    match expr {
        Expr::Column(field) => non_null_columns.contains(&field.id),
        Expr::Literal { value, .. } => !value.is_null(),
        Expr::Call { function, arguments, .. } => match function {
            Function::Coalesce => arguments.iter().any(is_non_null),
            // The time of day of an infinite timestamp is NULL.
            Function::Cast if *expr.get_type() == cutwise_types::DataType::Time => false,
            Function::Cast | Function::Add | Function::Subtract | Function::Multiply => {
                arguments.iter().all(is_non_null)
            }
            _ => function.is_comparison() && arguments.iter().all(is_non_null),
        },
    }
}

/// Returns output columns of `plan` that are never NULL.
pub fn find_non_null_columns(plan: &Plan, declared: &NotNullColumns) -> ColumnSet {
    let find_computed = |input: &Plan, columns: &[(ColumnId, Expr)]| {
        let non_null = find_non_null_columns(input, declared);
        columns
            .iter()
            .filter(|(_, expr)| is_never_null(expr, &non_null))
            .map(|(id, _)| *id)
            .collect()
    };
    match plan {
        Plan::Scan(scan) => {
            let columns = scan.columns.iter().filter(|(column, _)| match column {
                ScanColumn::Stored(index) => declared.contains(&(scan.table, *index)),
                ScanColumn::HomeName | ScanColumn::RowId => true,
            });
            columns.map(|(_, field)| field.id).collect()
        }
        Plan::Filter { input, predicate } => {
            let mut columns = &predicate.get_columns() & &get_column_set(input);
            columns.retain(|&column| predicate.rejects_nulls(&|id| id == column));
            &columns | &find_non_null_columns(input, declared)
        }
        Plan::Project { input, columns } => find_computed(input, columns),
        Plan::Aggregate(aggregate) => find_computed(&aggregate.input, &aggregate.group_by),
        Plan::Join(join) if join.kind != JoinKind::Full => {
            let mut columns = find_non_null_columns(&join.left, declared);
            if join.kind == JoinKind::Inner {
                columns.extend(find_non_null_columns(&join.right, declared));
            }
            columns
        }
        Plan::Sort { input, .. } | Plan::Unnest { input, .. } => {
            find_non_null_columns(input, declared)
        }
        Plan::Window(window) => find_non_null_columns(&window.input, declared),
        _ => ColumnSet::new(),
    }
}

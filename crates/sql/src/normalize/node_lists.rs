//! Turns a join of `cutwise_node` with a constant relation, such as `cutwise.nodes`, into a
//! predicate that prunes fragments.

use cutwise_algebra::{Agreement, JoinKind, Plan, ScanColumn, may_vary};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{DataType, Value};
use itertools::Itertools;

use crate::BindContext;
use crate::properties::is_correlated;

/// Returns the values of `column` over the rows of `plan`, if they are known without reading a
/// fragment and could be a list of node names.
pub fn evaluate_node_list(
    plan: &Plan,
    column: &Expr,
    context: &dyn BindContext,
) -> Option<Vec<Value>> {
    if *column.get_type() != DataType::Text || !is_constant_relation(plan) {
        return None;
    }
    let plan = plan.clone().project(vec![(ColumnId(u32::MAX), column.clone())]);
    // An error is left to execution, which may not evaluate the plan at all.
    let names = context.evaluate_constant_plan(&plan).ok()?;
    (names.row_count <= context.get_nodes().len()).then(|| names.columns[0].iter().collect())
}

pub fn is_constant_relation(plan: &Plan) -> bool {
    use Plan::{Marginals, Recursive, Reference, Scan, Unnest};
    // `Unnest` can generate too many rows to evaluate twice.
    let is_variable = |operator: &Plan| {
        matches!(operator, Scan(_) | Reference { .. } | Recursive(_) | Marginals(_) | Unnest { .. })
    };
    !plan.contains_operator(&is_variable) && !is_correlated(plan)
}

/// Adds the predicate that each such join implies. The join remains.
pub fn filter_joined_homes(plan: Plan, context: &dyn BindContext) -> Plan {
    plan.rewrite_bottom_up(&mut |plan| {
        let Plan::Join(mut join) = plan else { return plan };
        for key in join.keys.clone().iter().filter(|key| !key.nulls_equal) {
            if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
                filter_homes((&mut join.left, &key.left), (&join.right, &key.right), context);
            }
            if join.kind != JoinKind::Full {
                filter_homes((&mut join.right, &key.right), (&join.left, &key.left), context);
            }
        }
        Plan::Join(join)
    })
}

fn filter_homes(
    (plan, key): (&mut Plan, &Expr),
    (list, name): (&Plan, &Expr),
    context: &dyn BindContext,
) {
    let mut columns = plan.list_scans().into_iter().flat_map(|scan| &scan.columns);
    if columns
        .any(|(column, field)| *column == ScanColumn::HomeName && key.as_column() == Some(field.id))
        && !may_vary(list, Agreement::EqualRows)
        && let Some(names) = evaluate_node_list(list, name, context)
    {
        let names = names.iter().filter_map(Value::as_text).map(Expr::text);
        let operands = [key.clone()].into_iter().chain(names).collect_vec();
        *plan = std::mem::take(plan).filter(match operands.len() {
            1 => Expr::boolean(false),
            _ => Expr::predicate(Function::InList, operands),
        });
    }
}

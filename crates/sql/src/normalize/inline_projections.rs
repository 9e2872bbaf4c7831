//! Replaces computed columns with their definitions, so that joins and aggregates see stored
//! columns through views, CTEs and derived tables.

use std::collections::BTreeMap;

use cutwise_algebra::{JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr};

use crate::predicate::count_nodes;

/// Larger definitions stay in a `Project`, which prevents exponential growth.
const MAX_INLINED_NODES: usize = 100;

type Definitions = BTreeMap<ColumnId, Expr>;

/// Preserves the output columns and their order.
pub fn inline_projections(plan: Plan) -> Plan {
    if let Plan::Project { input, columns } = plan {
        let (input, definitions) = remove_projections(*input);
        return substitute_definitions(input.project(columns), &definitions);
    }
    let fields = plan.get_fields();
    let (plan, mut definitions) = remove_projections(plan);
    if definitions.is_empty() {
        return plan.select_fields(fields);
    }
    let columns = fields
        .into_iter()
        .map(|field| (field.id, definitions.remove(&field.id).unwrap_or(Expr::Column(field))));
    plan.project(columns.collect())
}

fn substitute_definitions(plan: Plan, definitions: &Definitions) -> Plan {
    if definitions.is_empty() {
        return plan;
    }
    plan.map_expressions(|expr| expr.substitute_columns(&|id| definitions.get(&id).cloned()))
}

/// Each output column of `plan` is either output by the returned plan or defined over its columns.
fn remove_projections(plan: Plan) -> (Plan, Definitions) {
    let mut definitions = Definitions::new();
    let plan = match plan {
        Plan::UnionAll { .. } | Plan::Recursive(_) | Plan::Marginals(_) => {
            plan.map_children(inline_projections)
        }
        Plan::Let { id, value, mut body } => {
            (*body, definitions) = remove_projections(*body);
            Plan::Let { id, value: Box::new(inline_projections(*value)), body }
        }
        _ => {
            let mut is_null_extended = match &plan {
                Plan::Join(join) => [
                    join.kind == JoinKind::Full,
                    matches!(join.kind, JoinKind::Left | JoinKind::Full | JoinKind::Single),
                ],
                _ => [false; 2],
            }
            .into_iter();
            plan.map_children(|child| {
                let (mut child, mut child_definitions) = remove_projections(child);
                if is_null_extended.next() == Some(true) {
                    let retained =
                        child_definitions.extract_if(.., |_, expr| !expr.is_strict_in(&|_| true));
                    child = child.append_columns(retained.collect());
                }
                definitions.extend(child_definitions);
                child
            })
        }
    };
    match substitute_definitions(plan, &definitions) {
        Plan::Project { input, mut columns } => {
            columns.retain(|(id, expr)| expr.as_column() != Some(*id));
            let large = columns.extract_if(.., |(_, expr)| count_nodes(expr) > MAX_INLINED_NODES);
            let input = input.append_columns(large.collect());
            (input, columns.into_iter().collect())
        }
        plan @ Plan::Aggregate(_) => (plan, Definitions::new()),
        plan => (plan, definitions),
    }
}

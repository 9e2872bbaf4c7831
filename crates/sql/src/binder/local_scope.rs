//! Local scope may remove rows of a restricted view, but must not add any.

use std::collections::BTreeSet;

use cutwise_algebra::{JoinKind, Plan};
use cutwise_types::{Error, Result, SqlState, TableId};
use sqlparser::ast;

/// Fails if `plan`, the view `name`, can have further rows because `narrowed_tables` have fewer.
pub(super) fn check_local_scope(
    name: &ast::ObjectName,
    plan: &Plan,
    narrowed_tables: &BTreeSet<TableId>,
) -> Result<()> {
    let is_narrowed = |operator: &Plan| matches!(operator, Plan::Scan(scan) if narrowed_tables.contains(&scan.table));
    let may_lack_rows = |operator: &Plan| {
        is_narrowed(operator) || matches!(operator, Plan::Reference { .. } | Plan::Marginals(_))
    };
    let may_add_rows = |operator: &Plan| {
        find_complete_input(operator).is_some_and(|input| input.contains_operator(&may_lack_rows))
    };
    if plan.list_scans().iter().any(|scan| narrowed_tables.contains(&scan.table))
        && plan.contains_operator(&may_add_rows)
    {
        let message = format!(
            "permission denied for view {name} under local scope, which could reveal rows that it \
             omits; set cutwise.scope = 'global'"
        );
        return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
    }
    Ok(())
}

/// Returns the part of `operator` whose absent rows can give it other rows, and not just fewer.
fn find_complete_input(operator: &Plan) -> Option<&Plan> {
    match operator {
        Plan::Join(join) => match join.kind {
            JoinKind::Inner | JoinKind::Semi => None,
            JoinKind::Full => Some(operator),
            _ => Some(&join.right),
        },
        Plan::Aggregate(aggregate) if aggregate.calls.is_empty() => None,
        Plan::Sort { offset: 0, limit: None, .. } => None,
        Plan::Aggregate(_) | Plan::Sort { .. } | Plan::Window(_) | Plan::Marginals(_) => {
            Some(operator)
        }
        _ => None,
    }
}

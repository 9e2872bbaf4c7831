//! Drops unused columns below the operators whose input may cross links. A join block does so itself.

use std::collections::BTreeSet;

use cutwise_algebra::{JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr};

/// Preserves the output columns.
pub fn narrow_inputs(plan: Plan) -> Plan {
    let required = plan.get_column_ids().into_iter().collect();
    narrow_below(plan, &required)
}

/// The result has at least the `required` columns of `plan`.
fn narrow_below(plan: Plan, required: &BTreeSet<ColumnId>) -> Plan {
    let moves_input = match &plan {
        // Their columns correspond by position.
        Plan::UnionAll { .. } | Plan::Let { .. } | Plan::Recursive(_) => {
            return plan.map_children(narrow_inputs);
        }
        Plan::Join(join) => join.kind == JoinKind::Full,
        Plan::Aggregate(aggregate) => aggregate.calls.iter().any(|(_, call)| !call.is_mergeable()),
        _ => matches!(plan, Plan::Sort { .. } | Plan::Window(_)),
    };
    let mut columns: BTreeSet<_> =
        plan.list_expressions().into_iter().flat_map(Expr::get_columns).collect();
    if !matches!(plan, Plan::Project { .. } | Plan::Aggregate(_)) {
        columns.extend(required);
    }
    plan.map_children(|child| {
        let child = narrow_below(child, &columns);
        let mut fields = child.get_fields();
        fields.retain(|field| !moves_input || columns.contains(&field.id));
        child.select_fields(fields)
    })
}

//! Removes the columns that nothing reads, and the operators that only compute such columns.

use cutwise_algebra::{Join, JoinKind, Plan};
use cutwise_expression::{Expr, Field};

use crate::predicate::ColumnSet;
use crate::properties::{get_column_set, has_exactly_one_row};

/// The result outputs at least the columns of `plan` that are in `required`.
pub fn prune_columns(mut plan: Plan, required: &ColumnSet) -> Plan {
    let build_mask = |fields: &[Field]| -> Vec<bool> {
        fields.iter().map(|field| required.contains(&field.id)).collect()
    };
    match plan {
        Plan::Scan(ref mut scan) => scan.columns.retain(|(_, field)| required.contains(&field.id)),
        Plan::Values { ref mut fields, ref mut rows } => {
            let mask = build_mask(fields);
            retain_masked(fields, &mask);
            rows.iter_mut().for_each(|row| retain_masked(row, &mask));
        }
        Plan::Project { input, mut columns } => {
            columns.retain(|(id, _)| required.contains(id));
            if columns.iter().all(|(id, expr)| expr.as_column() == Some(*id)) {
                return prune_columns(*input, required);
            }
            plan = input.project(columns);
        }
        Plan::Aggregate(ref mut aggregate) => {
            aggregate.calls.retain(|(id, _)| required.contains(id));
            if aggregate.calls.is_empty() && aggregate.group_by.is_empty() {
                return Plan::unit();
            }
        }
        Plan::Window(ref mut window) => {
            window.calls.retain(|(id, _)| required.contains(id));
            if window.calls.is_empty() {
                return prune_columns(std::mem::take(&mut window.input), required);
            }
        }
        Plan::Join(join) if is_join_unused(&join, required) => {
            return prune_columns(join.left, required);
        }
        Plan::UnionAll { ref mut fields, .. } => {
            let mask = build_mask(fields);
            retain_masked(fields, &mask);
            return plan.map_children(|input| {
                let mut fields = input.get_fields();
                retain_masked(&mut fields, &mask);
                prune_to_fields(input, fields)
            });
        }
        Plan::Recursive(_) => return plan.map_children(prune_below_root),
        Plan::Let { id, value, body } => {
            let body = prune_columns(*body, required);
            let is_reference = |operator: &Plan| matches!(operator, Plan::Reference { id: target, .. } if *target == id);
            if !body.contains_operator(&is_reference) {
                return body;
            }
            return Plan::Let {
                id,
                value: Box::new(prune_below_root(*value)),
                body: Box::new(body),
            };
        }
        _ => {}
    }
    let mut input_columns: ColumnSet =
        plan.list_expressions().into_iter().flat_map(Expr::get_columns).collect();
    if !matches!(plan, Plan::Project { .. } | Plan::Aggregate(_)) {
        input_columns.extend(required);
    }
    plan.map_children(|child| prune_columns(child, &input_columns))
}

fn prune_below_root(plan: Plan) -> Plan {
    let fields = plan.get_fields();
    prune_to_fields(plan, fields)
}

fn prune_to_fields(plan: Plan, fields: Vec<Field>) -> Plan {
    prune_columns(plan, &fields.iter().map(|field| field.id).collect()).select_fields(fields)
}

fn retain_masked<T>(items: &mut Vec<T>, mask: &[bool]) {
    let mut mask = mask.iter();
    items.retain(|_| mask.next() == Some(&true));
}

/// Whether `join` outputs each left row once and adds no required column.
fn is_join_unused(join: &Join, required: &ColumnSet) -> bool {
    let preserves_rows = match join.kind {
        JoinKind::Mark(id) => return !required.contains(&id),
        JoinKind::Single => true,
        JoinKind::Inner => {
            join.keys.is_empty() && join.residual.is_none() && has_exactly_one_row(&join.right)
        }
        JoinKind::Left => matches!(&join.right, Plan::Aggregate(aggregate)
        if aggregate.group_by.iter().all(|(id, _)| {
            join.keys.iter().any(|key| key.right.as_column() == Some(*id))
        })),
        _ => false,
    };
    preserves_rows && get_column_set(&join.right).is_disjoint(required)
}

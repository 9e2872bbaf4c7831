//! Removes the columns that nothing reads, and the operators that only compute such columns.

use std::collections::BTreeMap;

use cutwise_algebra::{Join, JoinKind, Plan, Recursive, RelationId};
use cutwise_expression::{Expr, Field};

use crate::predicate::ColumnSet;
use crate::properties::{get_column_set, has_exactly_one_row};

/// The result outputs at least the columns of `plan` that are in `required`.
pub fn prune_columns(plan: Plan, required: &ColumnSet) -> Plan {
    Pruner::default().prune_plan(plan, required, false)
}

#[derive(Default)]
struct Pruner {
    /// For each relation, whether some reference that was visited reads each of its columns.
    read_masks: BTreeMap<RelationId, Vec<bool>>,
}

impl Pruner {
    /// With `is_set`, the consumer ignores duplicate rows.
    fn prune_plan(&mut self, mut plan: Plan, required: &ColumnSet, is_set: bool) -> Plan {
        let build_mask = |fields: &[Field]| -> Vec<bool> {
            fields.iter().map(|field| required.contains(&field.id)).collect()
        };
        match plan {
            Plan::Scan(ref mut scan) => {
                scan.columns.retain(|(_, field)| required.contains(&field.id))
            }
            Plan::Values { ref mut fields, ref mut rows } => {
                let mask = build_mask(fields);
                retain_masked(fields, &mask);
                rows.iter_mut().for_each(|row| retain_masked(row, &mask));
            }
            Plan::Project { input, mut columns } => {
                columns.retain(|(id, _)| required.contains(id));
                if columns.iter().all(|(id, expr)| expr.as_column() == Some(*id)) {
                    return self.prune_plan(*input, required, is_set);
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
                    return self.prune_plan(std::mem::take(&mut window.input), required, is_set);
                }
            }
            Plan::Unnest { ref mut ordinality, .. } => {
                ordinality.take_if(|id| !required.contains(id));
            }
            Plan::Join(join) if is_join_unused(&join, required, is_set) => {
                return self.prune_plan(join.left, required, is_set);
            }
            Plan::UnionAll { ref mut fields, .. } => {
                let mask = build_mask(fields);
                retain_masked(fields, &mask);
                return plan.map_children(|input| self.prune_to_mask(input, &mask));
            }
            Plan::Marginals(_) => {
                return plan.map_children(|child| {
                    let mask = vec![true; child.get_fields().len()];
                    self.prune_to_mask(child, &mask)
                });
            }
            Plan::Reference { id, ref fields } => {
                let mask = self.read_masks.entry(id).or_insert_with(|| build_mask(fields));
                merge_mask(mask, &build_mask(fields));
            }
            Plan::Recursive(recursive) => {
                let mask = build_mask(&recursive.fields);
                return self.prune_recursive(*recursive, mask);
            }
            Plan::Let { id, value, body } => {
                let body = self.prune_plan(*body, required, is_set);
                let Some(mask) = self.read_masks.remove(&id) else { return body };
                return Plan::Let {
                    id,
                    value: Box::new(self.prune_to_mask(*value, &mask)),
                    body: Box::new(prune_references(body, id, &mask)),
                };
            }
            _ => {}
        }
        let mut input_columns: ColumnSet =
            plan.list_expressions().into_iter().flat_map(Expr::get_columns).collect();
        if !matches!(plan, Plan::Project { .. } | Plan::Aggregate(_)) {
            input_columns.extend(required);
        }
        let mut are_sets = list_set_inputs(&plan, is_set).into_iter();
        plan.map_children(|child| {
            self.prune_plan(child, &input_columns, are_sets.next() == Some(true))
        })
    }

    /// The result outputs exactly the columns of `plan` that `mask` selects.
    fn prune_to_mask(&mut self, plan: Plan, mask: &[bool]) -> Plan {
        let mut fields = plan.get_fields();
        retain_masked(&mut fields, mask);
        self.prune_plan(plan, &fields.iter().map(|field| field.id).collect(), false)
            .select_fields(fields)
    }

    /// Keeps the columns that `mask` selects, and those from which the step computes them.
    fn prune_recursive(&mut self, recursive: Recursive, mut mask: Vec<bool>) -> Plan {
        let Recursive { id, mut fields, base, step, is_distinct } = recursive;
        // The loop below would take exponential time on nested recursions.
        if is_distinct || step.contains_operator(&|operator| matches!(operator, Plan::Recursive(_)))
        {
            mask.fill(true);
        }
        let step = loop {
            let (pruned, previous_mask) = (self.prune_to_mask(step.clone(), &mask), mask.clone());
            merge_mask(&mut mask, &self.read_masks.remove(&id).unwrap_or_default());
            if mask == previous_mask {
                break prune_references(pruned, id, &mask);
            }
        };
        retain_masked(&mut fields, &mask);
        let base = self.prune_to_mask(base, &mask);
        Plan::Recursive(Box::new(Recursive { id, fields, base, step, is_distinct }))
    }
}

/// Returns whether the duplicates in each input of `plan` are irrelevant, given `is_set` for its output.
fn list_set_inputs(plan: &Plan, is_set: bool) -> Vec<bool> {
    match plan {
        Plan::Filter { .. } | Plan::Project { .. } => vec![is_set],
        Plan::Aggregate(aggregate) => {
            vec![
                aggregate
                    .calls
                    .iter()
                    .all(|(_, call)| call.is_distinct || call.function.is_idempotent()),
            ]
        }
        Plan::Join(join) if join.kind != JoinKind::Single => {
            vec![is_set, is_set || !join.kind.outputs_right_columns()]
        }
        _ => Vec::new(),
    }
}

fn prune_references(plan: Plan, relation: RelationId, mask: &[bool]) -> Plan {
    plan.rewrite_bottom_up(&mut |mut operator| {
        if let Plan::Reference { id, fields } = &mut operator
            && *id == relation
        {
            retain_masked(fields, mask);
        }
        operator
    })
}

fn merge_mask(mask: &mut [bool], other: &[bool]) {
    mask.iter_mut().zip(other).for_each(|(is_selected, is_added)| *is_selected |= is_added);
}

fn retain_masked<T>(items: &mut Vec<T>, mask: &[bool]) {
    let mut mask = mask.iter();
    items.retain(|_| mask.next() == Some(&true));
}

/// Whether `join` outputs each left row once, or with `is_set` at least once, and adds no required column.
fn is_join_unused(join: &Join, required: &ColumnSet, is_set: bool) -> bool {
    let preserves_rows = match join.kind {
        JoinKind::Mark(id) => return !required.contains(&id),
        JoinKind::Single => true,
        JoinKind::Inner => {
            join.keys.is_empty() && join.residual.is_none() && has_exactly_one_row(&join.right)
        }
        JoinKind::Left if is_set => true,
        JoinKind::Left => matches!(&join.right, Plan::Aggregate(aggregate)
        if aggregate.group_by.iter().all(|(id, _)| {
            join.keys.iter().any(|key| key.right.as_column() == Some(*id))
        })),
        _ => false,
    };
    preserves_rows && get_column_set(&join.right).is_disjoint(required)
}

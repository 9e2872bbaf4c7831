//! Prunes the scans of a relation by the filters that must stay outside it, such as fallible ones.
//!
//! Such a filter is evaluated only on the names of homes, never on a row. Its scan gets a list of
//! the excluded names, which cannot fail.

use cutwise_algebra::{JoinKind, Plan, RelationId, Scan, ScanColumn, rename_columns};
use cutwise_expression::{Expr, Function};
use itertools::Itertools;

use super::prune_homes::filter_homes;
use crate::BindContext;
use crate::plan_factory::PlanFactory;
use crate::predicate::{ColumnSet, apply_filters, build_not, references_only};
use crate::properties::get_column_set;
use crate::substitution::extract_substituted;

/// Requires that the filters of `plan` were pushed down, and adds some that are not.
pub fn filter_relation_homes(
    plan: Plan,
    factory: &mut PlanFactory,
    context: &dyn BindContext,
) -> Plan {
    if !plan.contains_operator(&|operator| matches!(operator, Plan::Let { .. })) {
        return plan;
    }
    HomeFilter { factory, context, references: Vec::new() }.filter_scans(plan, Vec::new())
}

struct HomeFilter<'a> {
    factory: &'a mut PlanFactory,
    context: &'a dyn BindContext,
    /// Each visited reference whose `Let` is still open, with the predicates on its columns.
    references: Vec<(RelationId, Plan, Vec<Expr>)>,
}

impl HomeFilter<'_> {
    /// The consumer of `plan` discards the rows that do not satisfy all `predicates`.
    fn filter_scans(&mut self, plan: Plan, mut predicates: Vec<Expr>) -> Plan {
        if !predicates.is_empty() {
            retain_predicates(&mut predicates, &get_column_set(&plan));
        }
        match plan {
            Plan::Scan(ref scan) => {
                let filter = self.build_exclusion(scan, &predicates);
                return apply_filters(plan, Vec::from_iter(filter));
            }
            Plan::Reference { id, .. } => {
                self.references.push((id, plan.clone(), predicates));
                return plan;
            }
            Plan::Let { id, value, body } => {
                let body = Box::new(self.filter_scans(*body, predicates));
                let references =
                    self.references.extract_if(.., |entry| entry.0 == id).collect_vec();
                let predicates = match &references[..] {
                    [(_, reference, predicates)] => {
                        rename_by_position(predicates, &reference.get_column_ids(), &value)
                    }
                    _ => Vec::new(),
                };
                return Plan::Let {
                    id,
                    value: Box::new(self.filter_scans(*value, predicates)),
                    body,
                };
            }
            Plan::UnionAll { .. } => {
                let column_ids = plan.get_column_ids();
                return plan.map_children(|input| {
                    let predicates = rename_by_position(&predicates, &column_ids, &input);
                    self.filter_scans(input, predicates)
                });
            }
            Plan::Join(mut join) if join.kind != JoinKind::Full => {
                if join.kind != JoinKind::Inner {
                    retain_predicates(&mut predicates, &get_column_set(&join.left));
                }
                // Equal texts are identical, so a predicate on one key holds for the other.
                let mut transferred = Vec::new();
                for key in join.keys.iter().filter(|key| key.left.get_type().is_text()) {
                    let Some((left, right)) = key.left.as_column().zip(key.right.as_column())
                    else {
                        continue;
                    };
                    for predicate in predicates.iter().filter(|expr| expr.get_columns().len() == 1)
                    {
                        let mut predicate = predicate.clone();
                        rename_columns(&mut predicate, &[(left, right), (right, left)].into());
                        transferred.push(predicate);
                    }
                }
                // Any other join would output further rows for the left rows that lose their match.
                if !matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
                    transferred.clear();
                }
                let predicates = predicates.into_iter().chain(transferred).unique().collect_vec();
                join.left = self.filter_scans(std::mem::take(&mut join.left), predicates.clone());
                join.right = self.filter_scans(std::mem::take(&mut join.right), predicates);
                return Plan::Join(join);
            }
            Plan::Filter { ref input, ref predicate } => {
                if let Plan::Reference { .. } = **input {
                    predicates.extend(predicate.clone().split_conjuncts());
                }
            }
            Plan::Project { ref columns, .. } => {
                predicates = extract_substituted(self.factory, &mut predicates, columns);
            }
            Plan::Aggregate(ref aggregate) => {
                predicates =
                    extract_substituted(self.factory, &mut predicates, &aggregate.group_by);
            }
            Plan::Window(ref window) => {
                let keys = window.partition_by.iter().filter(|key| key.get_type().is_text());
                retain_predicates(&mut predicates, &keys.filter_map(Expr::as_column).collect());
            }
            Plan::Sort { offset: 0, limit: None, .. } | Plan::Unnest { .. } => {}
            _ => predicates.clear(),
        }
        plan.map_children(|input| self.filter_scans(input, predicates.clone()))
    }

    /// Returns a predicate that excludes the homes whose names violate one of `predicates`.
    fn build_exclusion(&self, scan: &Scan, predicates: &[Expr]) -> Option<Expr> {
        let (_, field) = scan.columns.iter().find(|column| column.0 == ScanColumn::HomeName)?;
        let mut homes = scan.homes.clone();
        for predicate in predicates {
            // A predicate that fails for some home is left to execution.
            if references_only(predicate, &ColumnSet::from([field.id])) {
                homes = filter_homes(&homes, predicate, field, self.context).unwrap_or(homes);
            }
        }
        let excluded_homes = scan.homes.difference(&homes);
        let names = excluded_homes.iter().map(|home| Expr::text(self.context.get_node_name(home)));
        let arguments = [field.to_expr()].into_iter().chain(names).collect();
        (!excluded_homes.is_empty())
            .then(|| build_not(Expr::predicate(Function::InList, arguments)))
    }
}

fn retain_predicates(predicates: &mut Vec<Expr>, columns: &ColumnSet) {
    predicates.retain(|predicate| !predicate.is_constant() && references_only(predicate, columns));
}

/// Returns `predicates` over the columns of `target` that have the positions of `column_ids`.
fn rename_by_position(
    predicates: &[Expr],
    column_ids: &[cutwise_expression::ColumnId],
    target: &Plan,
) -> Vec<Expr> {
    let new_ids = column_ids.iter().copied().zip(target.get_column_ids()).collect();
    let mut predicates = predicates.to_vec();
    predicates.iter_mut().for_each(|predicate| rename_columns(predicate, &new_ids));
    predicates
}

//! Transitive predicates: `a.x = b.y AND a.x < 5` implies `b.y < 5`.

use cutwise_algebra::{JoinKind, Plan, distinguishes_equal_values};
use cutwise_expression::{ColumnId, Expr, Function, PatternFunction};

use crate::predicate::{references_only, replace_subexpressions};
use crate::properties::get_column_set;

/// Returns predicates that hold for `target` wherever it equals `source`, which is an expression
/// over the rows of `plan` that satisfy `predicates`. None of them removes a part of a group or
/// partition of `target_plan`.
pub fn transfer_constraints(
    plan: &Plan,
    predicates: &[Expr],
    source: &Expr,
    target_plan: &Plan,
    target: &Expr,
) -> Vec<Expr> {
    let mut collector = Collector { target, constraints: Vec::new() };
    let has_groups = |operator: &Plan| matches!(operator, Plan::Aggregate(_) | Plan::Window(_));
    let may_split_groups =
        distinguishes_equal_values(target) && target_plan.contains_operator(&has_groups);
    if !target.can_fail() && !may_split_groups {
        let subjects = vec![source.clone()];
        predicates.iter().for_each(|predicate| collector.collect_predicate(predicate, &subjects));
        collector.collect_plan(plan, subjects);
    }
    collector.constraints
}

struct Collector<'a> {
    target: &'a Expr,
    constraints: Vec<Expr>,
}

impl Collector<'_> {
    fn collect_predicate(&mut self, predicate: &Expr, subjects: &[Expr]) {
        if let Some((Function::And, conjuncts)) = predicate.as_call() {
            conjuncts.iter().for_each(|conjunct| self.collect_predicate(conjunct, subjects));
        } else if is_constraint(predicate, subjects) {
            let mut constraint = predicate.clone();
            replace_subexpressions(&mut constraint, &|expr| {
                subjects.contains(expr).then(|| self.target.clone())
            });
            self.constraints.push(constraint);
        }
    }

    /// Each of `subjects` equals the target in the rows of `plan` that reach the join.
    fn collect_plan(&mut self, plan: &Plan, mut subjects: Vec<Expr>) {
        let columns = get_column_set(plan);
        subjects.retain(|subject| !subject.is_constant() && references_only(subject, &columns));
        let list_definitions = |columns: &[(ColumnId, Expr)]| {
            let is_subject = |id| subjects.iter().any(|subject| subject.as_column() == Some(id));
            columns.iter().filter(|(id, _)| is_subject(*id)).map(|(_, expr)| expr.clone()).collect()
        };
        match plan {
            _ if subjects.is_empty() => {}
            Plan::Filter { input, predicate } => {
                self.collect_predicate(predicate, &subjects);
                self.collect_plan(input, subjects);
            }
            Plan::Project { input, columns } => self.collect_plan(input, list_definitions(columns)),
            Plan::Aggregate(aggregate) => {
                self.collect_plan(&aggregate.input, list_definitions(&aggregate.group_by));
            }
            Plan::Join(join) if join.kind == JoinKind::Inner => {
                for key in &join.keys {
                    if subjects.contains(&key.left) {
                        subjects.push(key.right.clone());
                    } else if subjects.contains(&key.right) {
                        subjects.push(key.left.clone());
                    }
                }
                self.collect_plan(&join.left, subjects.clone());
                self.collect_plan(&join.right, subjects);
            }
            Plan::Join(join) if join.kind != JoinKind::Full => {
                self.collect_plan(&join.left, subjects)
            }
            Plan::Sort { input, .. } => self.collect_plan(input, subjects),
            Plan::Window(window) => self.collect_plan(&window.input, subjects),
            _ => {}
        }
    }
}

/// Whether `predicate` only compares subjects with constants, so that equal values agree on it.
fn is_constraint(predicate: &Expr, subjects: &[Expr]) -> bool {
    let Some((function, arguments)) = predicate.as_call() else { return false };
    if matches!(function, Function::And | Function::Or | Function::Not) {
        return arguments.iter().all(|operand| is_constraint(operand, subjects));
    }
    (function.is_comparison()
        || matches!(function, Function::InList | Function::Pattern(PatternFunction::Like)))
        && arguments
            .iter()
            .all(|operand| operand.as_literal().is_some() || subjects.contains(operand))
        && !predicate.can_fail()
}

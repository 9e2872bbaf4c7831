//! Keeps fallible expressions away from the rows that a subquery omits.
//!
//! A condition moves into a subquery, and takes the definitions of its columns with it. An *optimization barrier*
//! makes the subquery a relation of its own, which no fallible expression enters.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_algebra::{Join, Plan};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::Result;

use crate::plan_factory::{PlanFactory, bind_relation};
use crate::predicate::ColumnSet;
use crate::properties::{get_column_set, is_correlated};

/// Whether the root of `expr` parses text, or divides by a value that is not constant.
pub fn requires_valid_values(expr: &Expr) -> bool {
    match expr.as_call() {
        Some((Function::Divide | Function::Modulo, [_, divisor])) => !divisor.is_constant(),
        Some((_, [text, ..])) => {
            text.get_type().is_text() && !text.is_constant() && expr.can_fail()
        }
        _ => false,
    }
}

/// What the conditions above an operator read of its columns.
#[derive(Clone)]
struct Conditions {
    is_fallible: fn(&Expr) -> bool,
    tested_columns: ColumnSet,
    /// The columns of each fallible call in a condition, or in the definition of a tested column.
    fallible_calls: BTreeSet<ColumnSet>,
}

impl Conditions {
    fn new(is_fallible: fn(&Expr) -> bool, tested_columns: ColumnSet) -> Self {
        Self { is_fallible, tested_columns, fallible_calls: BTreeSet::new() }
    }

    fn add_expression(&mut self, expr: &Expr) {
        self.tested_columns.extend(expr.get_columns());
        expr.visit(&mut |part| {
            if (self.is_fallible)(part) && !part.is_constant() {
                self.fallible_calls.insert(part.get_columns());
            }
        });
    }

    fn add_operator(&mut self, operator: &Plan) {
        operator.list_expressions().into_iter().for_each(|expr| self.add_expression(expr));
    }

    /// Returns the part that can move from the output of `operator` to its `input`.
    fn translate_to_input(&self, operator: &Plan, input: &Plan) -> Self {
        let input_exprs: Vec<Expr> = input.get_fields().into_iter().map(Expr::Column).collect();
        let definitions: BTreeMap<ColumnId, &Expr> = match operator {
            Plan::Project { columns, .. } => columns.iter().map(|(id, expr)| (*id, expr)).collect(),
            Plan::Aggregate(aggregate) => {
                aggregate.group_by.iter().map(|(id, key)| (*id, key)).collect()
            }
            Plan::UnionAll { fields, .. } => {
                fields.iter().map(|field| field.id).zip(&input_exprs).collect()
            }
            _ => BTreeMap::new(),
        };
        let list_sources = |id: &ColumnId| match definitions.get(id) {
            Some(definition) => definition.get_columns(),
            None => ColumnSet::from([*id]),
        };
        let mut result = Self::new(self.is_fallible, self.tested_columns.clone());
        for definition in self.tested_columns.iter().filter_map(|id| definitions.get(id)) {
            result.add_expression(definition);
        }
        for columns in &self.fallible_calls {
            result.fallible_calls.insert(columns.iter().flat_map(list_sources).collect());
        }
        let input_columns = get_column_set(input);
        result.tested_columns.retain(|id| input_columns.contains(id));
        result.fallible_calls.retain(|call| !call.is_empty() && call.is_subset(&input_columns));
        result
    }

    /// As [`Self::translate_to_input`] for the left input, with the expressions of the correlated right one.
    fn translate_correlation(&self, operator: &Plan, join: &Join) -> Self {
        let mut conditions = self.clone();
        join.right.visit_operators(&mut |operator| conditions.add_operator(operator));
        conditions.translate_to_input(operator, &join.left)
    }

    /// Whether a fallible call can move to rows that `plan` omits. `is_filtered` says whether the
    /// conditions have passed a filter, which may be unable to follow them.
    fn can_reach_omitted_rows(&self, plan: &Plan, is_filtered: bool) -> bool {
        let omits_rows = match plan {
            _ if self.tested_columns.is_empty() => return false,
            Plan::Sort { offset, limit, .. } if *offset > 0 || limit.is_some() => return false,
            Plan::Join(_) if !self.fallible_calls.is_empty() => return true,
            Plan::Join(join)
                if is_correlated(&join.right)
                    && !self.tested_columns.is_disjoint(&get_column_set(&join.right)) =>
            {
                if self
                    .translate_correlation(plan, join)
                    .can_reach_omitted_rows(&join.left, is_filtered)
                {
                    return true;
                }
                false
            }
            Plan::Unnest { .. } => true,
            Plan::Aggregate(_) | Plan::Window(_) => is_filtered,
            _ => false,
        };
        let is_filtered = is_filtered || matches!(plan, Plan::Filter { .. });
        plan.list_children().into_iter().any(|input| {
            let conditions = self.translate_to_input(plan, input);
            omits_rows && !conditions.fallible_calls.is_empty()
                || conditions.can_reach_omitted_rows(input, is_filtered)
        })
    }
}

impl PlanFactory {
    pub(super) fn add_barrier(&mut self, mut plan: Plan) -> Result<Plan> {
        let relation = self.extract_relation(&mut plan)?;
        Ok(bind_relation(Some(relation), plan))
    }

    /// Puts a barrier on each operator of `plan` that `is_subquery`, if a condition above it could evaluate a call
    /// that `is_fallible` on a row that it omits.
    pub(super) fn add_subquery_barriers(
        &mut self,
        plan: Plan,
        is_subquery: &dyn Fn(&Plan) -> bool,
        is_fallible: fn(&Expr) -> bool,
        confirm_barrier: &dyn Fn() -> bool,
    ) -> Result<Plan> {
        let mut has_fallible_call = false;
        plan.visit_operators(&mut |operator| {
            for expr in operator.list_expressions() {
                expr.visit(&mut |part| has_fallible_call = has_fallible_call || is_fallible(part));
            }
        });
        if !has_fallible_call {
            return Ok(plan);
        }
        self.add_barriers_below(
            Conditions::new(is_fallible, ColumnSet::new()),
            plan,
            is_subquery,
            confirm_barrier,
        )
    }

    /// Puts a barrier on an operand of `INTERSECT` or `EXCEPT`, whose columns all become join keys, if it needs it.
    pub(super) fn add_set_operand_barrier(
        &mut self,
        plan: Plan,
        confirm_barrier: &dyn Fn() -> bool,
    ) -> Result<Plan> {
        let conditions = Conditions::new(requires_valid_values, get_column_set(&plan));
        if conditions.can_reach_omitted_rows(&plan, false) && confirm_barrier() {
            self.add_barrier(plan)
        } else {
            Ok(plan)
        }
    }

    fn add_barriers_below(
        &mut self,
        mut conditions: Conditions,
        mut plan: Plan,
        is_subquery: &dyn Fn(&Plan) -> bool,
        confirm_barrier: &dyn Fn() -> bool,
    ) -> Result<Plan> {
        cutwise_runtime::check_cancellation()?;
        if let Plan::Marginals(_) = plan {
            return Ok(plan);
        }
        let needs_barrier = is_subquery(&plan)
            && conditions.can_reach_omitted_rows(&plan, false)
            && confirm_barrier();
        if needs_barrier {
            conditions = Conditions::new(conditions.is_fallible, ColumnSet::new());
        }
        if let Plan::Filter { .. } | Plan::Join(_) = plan {
            conditions.add_operator(&plan);
        }
        let inputs = plan.list_children().into_iter();
        let mut input_conditions: Vec<_> =
            inputs.map(|input| conditions.translate_to_input(&plan, input)).collect();
        if let Plan::Join(join) = &plan
            && is_correlated(&join.right)
        {
            input_conditions[0] = conditions.translate_correlation(&plan, join);
        }
        for (input, conditions) in plan.list_children_mut().into_iter().zip(input_conditions) {
            *input = self.add_barriers_below(
                conditions,
                std::mem::take(input),
                is_subquery,
                confirm_barrier,
            )?;
        }
        if needs_barrier { self.add_barrier(plan) } else { Ok(plan) }
    }
}

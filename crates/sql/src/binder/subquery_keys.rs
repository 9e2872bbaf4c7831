//! Matches the occurrences of a group key that contains a subquery.
//!
//! A subquery gets new columns each time that it is bound, so a later occurrence takes the columns
//! of the first. As in PostgreSQL 15, a whole select item, key or argument of `GROUPING` always matches.
//! An occurrence inside another expression is computed again if the columns that it reads are grouped.

use std::collections::HashMap;

use cutwise_algebra::{ColumnAllocator, Plan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Result;
use sqlparser::ast;

use super::Binder;
use super::scope::Level;
use crate::plan_factory::PlanFactory;
use crate::predicate::{ColumnSet, build_conjunction};

/// Exceeds the id of every column of a statement.
const FIRST_CANONICAL_ID: ColumnId = ColumnId(1 << 31);

pub struct SubqueryKey {
    expr: Expr,
    /// Computes `expr`, with ids that do not depend on where it was bound.
    canonical_plan: Plan,
    is_select_item: bool,
}

impl Binder<'_> {
    /// Binds a key of any clause, or an argument of `GROUPING`.
    pub(super) fn bind_key(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        let first_index = self.get_level().subqueries.len();
        let expr = self.bind_expr(syntax)?;
        if let Some(key) = self.get_level().constant_keys.get(&expr) {
            return Ok(key.clone());
        }
        self.match_subquery_key(expr, first_index, false)
    }

    /// Returns an earlier occurrence of `expr`, whose subqueries start at `first_index`, or else
    /// `expr`. Two select items never match each other.
    pub(super) fn match_subquery_key(
        &mut self,
        expr: Expr,
        first_index: usize,
        is_select_item: bool,
    ) -> Result<Expr> {
        let level = self.get_level();
        if level.subquery_keys.is_none() || level.subqueries.len() <= first_index {
            return Ok(expr);
        }
        let columns = self.list_input_columns([&expr]);
        let canonical_plan = self.build_canonical_plan(&expr, first_index)?;
        let level = self.get_level();
        let keys = level.subquery_keys.get_or_insert_default();
        match keys.iter_mut().find(|key| key.canonical_plan == canonical_plan) {
            Some(key) if key.is_select_item && is_select_item => {}
            Some(key) => {
                key.is_select_item |= is_select_item;
                (level.subqueries)
                    .extract_if(first_index.., |subquery| subquery.defines_any(&columns))
                    .for_each(drop);
                return Ok(key.expr.clone());
            }
            None => keys.push(SubqueryKey { expr: expr.clone(), canonical_plan, is_select_item }),
        }
        Ok(expr)
    }

    /// Replaces the occurrences of `keys` that read `ungrouped_columns`, in `outputs` and in the
    /// level's pending operators.
    pub(super) fn match_nested_subquery_keys(
        &mut self,
        keys: &[Expr],
        ungrouped_columns: &ColumnSet,
        outputs: &mut [&mut Expr],
    ) -> Result<()> {
        let mut canonical_keys = Vec::new();
        for key in keys {
            let columns = key.get_columns();
            if self.get_level().subqueries.iter().any(|subquery| subquery.defines_any(&columns)) {
                canonical_keys.push((key, self.build_canonical_plan(key, 0)?));
            }
        }
        if canonical_keys.is_empty() {
            return Ok(());
        }
        let exprs = list_grouped_expressions(outputs, self.get_level());
        let mut pending_exprs = Vec::from_iter(exprs.into_iter().map(|expr| expr.clone()));
        let mut occurrences = HashMap::new();
        while let Some(expr) = pending_exprs.pop() {
            let mut matching_key = None;
            for (key, canonical_plan) in &canonical_keys {
                if have_equal_calls(key, &expr)
                    && !self.list_input_columns([&expr]).is_disjoint(ungrouped_columns)
                    && self.build_canonical_plan(&expr, 0)? == *canonical_plan
                {
                    matching_key = Some((*key).clone());
                }
            }
            match matching_key {
                Some(key) => drop(occurrences.insert(expr, key)),
                None => pending_exprs.extend_from_slice(expr.get_arguments()),
            }
        }
        let unused_columns =
            &self.list_input_columns(occurrences.keys()) - &self.list_input_columns(keys);
        let level = self.get_level();
        level.subqueries.retain(|subquery| !subquery.defines_any(&unused_columns));
        let mut pending_exprs = list_grouped_expressions(outputs, level);
        while let Some(expr) = pending_exprs.pop() {
            if let Some(key) = occurrences.get(expr) {
                expr.clone_from(key);
            } else if let Expr::Call { arguments, .. } = expr {
                pending_exprs.extend(arguments);
            }
        }
        Ok(())
    }

    /// Returns a plan that computes `expr`, whose subqueries start at `first_index`. Its ids do not
    /// depend on where `expr` was bound.
    fn build_canonical_plan(&mut self, expr: &Expr, first_index: usize) -> Result<Plan> {
        // This excludes the subqueries in the arguments of aggregate and window functions.
        let columns = self.list_input_columns([expr]);
        let level = self.get_level();
        let subqueries = level.subqueries[first_index..].iter();
        let subqueries = subqueries.filter(|subquery| subquery.defines_any(&columns));
        let mut inputs = Vec::from_iter(subqueries.map(|subquery| {
            let residual = build_conjunction(subquery.conditions.clone());
            Plan::unit().join(subquery.kind, subquery.plan.clone(), Vec::new(), residual)
        }));
        inputs.push(Plan::unit().project(vec![(ColumnId(u32::MAX), expr.clone())]));
        let mut factory = PlanFactory::default();
        factory.columns = ColumnAllocator::start_at(FIRST_CANONICAL_ID);
        factory.relation_count = FIRST_CANONICAL_ID.0;
        let plan = self.add_shared_subqueries(Plan::UnionAll { inputs, fields: Vec::new() });
        Ok(factory.renew_ids(&plan)?.0)
    }
}

/// Lists the expressions that `level` itself may evaluate after grouping.
fn list_grouped_expressions<'e>(
    outputs: &'e mut [&mut Expr],
    level: &'e mut Level,
) -> Vec<&'e mut Expr> {
    (outputs.iter_mut().map(|output| &mut **output))
        .chain(level.windows.iter_mut().flat_map(Plan::list_expressions_mut))
        .chain(level.arrays.iter_mut().map(|(_, array)| array))
        .chain(level.subqueries.iter_mut().flat_map(|subquery| &mut subquery.conditions))
        .collect()
}

/// Whether `left` and `right` differ at most in the ids of their columns.
fn have_equal_calls(left: &Expr, right: &Expr) -> bool {
    match (left, right) {
        (Expr::Column(left), Expr::Column(right)) => left.data_type == right.data_type,
        (Expr::Call { function, arguments, .. }, Expr::Call { .. }) => {
            right.as_call().is_some_and(|(other_function, other_arguments)| {
                (*function, arguments.len()) == (other_function, other_arguments.len())
                    && std::iter::zip(arguments, other_arguments)
                        .all(|(left, right)| have_equal_calls(left, right))
            })
        }
        _ => left == right,
    }
}

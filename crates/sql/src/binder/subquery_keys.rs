//! Matches the occurrences of a group key that contains a subquery.
//!
//! A subquery gets new columns each time that it is bound, so a later occurrence takes the columns
//! of the first. As in PostgreSQL 15, only a whole select item, key or argument of `GROUPING` matches.

use cutwise_algebra::{ColumnAllocator, Plan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::Result;
use sqlparser::ast;

use super::Binder;
use crate::plan_factory::PlanFactory;
use crate::predicate::build_conjunction;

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
        // This excludes the subqueries in the arguments of aggregate and window functions.
        let columns = self.list_input_columns([&expr]);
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
        let (canonical_plan, _) = factory.renew_ids(&plan)?;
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
}

//! `WITH RECURSIVE`.
//!
//! Each iteration reads only the rows of the previous one. That reaches the fixpoint only if the
//! recursive term is linear and monotonic in them, so PostgreSQL's restrictions apply.

use cutwise_algebra::{Plan, Recursive};
use cutwise_expression::Field;
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::cte::{Cte, CteKind, count_references, rename_columns};
use super::query::{BoundQuery, Ordering};
use super::set_operation::{find_common_types, is_distinct};
use super::{Binder, reject_features};
use crate::parser::fold_identifier;
use crate::row_order::needs_ranked_rows;

/// What binding a definition again counts toward the limit on copied plan nodes.
const REBINDING_NODE_COUNT: usize = 2000;

pub fn create_recursion_error(name: &str, location: &str) -> Error {
    let message = format!("recursive reference to query \"{name}\" must not appear {location}");
    Error::new(SqlState::INVALID_RECURSION, message)
}

/// Indexes into the visible CTEs.
pub type WorkingTables = Vec<usize>;

impl Binder<'_> {
    /// Binds each definition after those that it references. Their names start at `first_index`.
    pub(super) fn bind_recursive_ctes(
        &mut self,
        definitions: &[ast::Cte],
        first_index: usize,
    ) -> Result<()> {
        let mut is_started = vec![false; definitions.len()];
        for root in 0..definitions.len() {
            let mut stack = Vec::from_iter((!is_started[root]).then_some(root));
            while let Some(&index) = stack.last() {
                is_started[index] = true;
                let cte_count = self.ctes.len();
                let result = self.bind_recursive_cte(&definitions[index]);
                let is_sibling = |target: &mut usize| *target >= first_index;
                match self.forward_reference.take_if(is_sibling).map(|target| target - first_index)
                {
                    Some(target) if target != index => {
                        reject_features(&[(is_started[target], "mutual recursion between CTEs")])?;
                        self.factory.record_copy(REBINDING_NODE_COUNT)?;
                        self.ctes.truncate(cte_count);
                        stack.push(target);
                    }
                    _ => {
                        self.add_cte(&definitions[index], result?)?;
                        stack.pop();
                    }
                }
            }
        }
        Ok(())
    }

    fn bind_recursive_cte(&mut self, syntax: &ast::Cte) -> Result<BoundQuery> {
        let has_clauses = |query: &ast::Query| {
            query.order_by.is_some()
                || query.limit_clause.is_some()
                || query.fetch.is_some()
                || !query.locks.is_empty()
        };
        let mut query = &syntax.query;
        while let (ast::SetExpr::Query(inner), None) = (&*query.body, &query.with)
            && !has_clauses(query)
        {
            query = inner;
        }
        let name = fold_identifier(&syntax.alias.name);
        if has_clauses(query) || matches!(*query.body, ast::SetExpr::Query(_)) {
            let result = self.bind_query(query);
            let is_recursive =
                self.forward_reference.is_some_and(|index| self.ctes[index].name == name);
            reject_features(&[(
                is_recursive,
                "a clause such as ORDER BY or LIMIT on a recursive UNION",
            )])?;
            return result;
        }
        let ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right } =
            &*query.body
        else {
            return self.bind_query(query);
        };
        let is_distinct = is_distinct(set_quantifier)?;
        self.bind_with_ctes(query.with.as_ref(), |binder| {
            let base = binder.bind_query_body(left, Ordering::default())?;
            let id = binder.factory.allocate_relation();
            let fields = binder.factory.copy_fields(&base.plan.get_fields());
            binder.track_recursive_vectors(&base.plan, &fields);
            let column_names = rename_columns(base.names.clone(), &syntax.alias)?;
            let outer_tables = binder.list_unread_working_tables();
            let bind_step = |binder: &mut Self, plan| -> Result<BoundQuery> {
                for &index in &outer_tables {
                    binder.ctes[index].kind = CteKind::WorkingTable(None);
                }
                let (name, column_names) = (name.clone(), column_names.clone());
                binder.ctes.push(Cte {
                    name,
                    column_names,
                    plan,
                    kind: CteKind::WorkingTable(None),
                });
                let step = binder.bind_with_ctes(None, |binder| {
                    binder.bind_query_body(right, Ordering::default())
                })?;
                binder.ctes.pop();
                Ok(step)
            };
            let step = bind_step(binder, Plan::Reference { id, fields: fields.clone() })?;
            if count_references(&step.plan, id) == 0 {
                return binder.combine_queries(base, &ast::SetOperator::Union, is_distinct, step);
            }
            let base = BoundQuery::new(base.plan, base.names);
            let types: Vec<DataType> = fields.iter().map(|field| field.data_type.clone()).collect();
            check_recursive_types(
                &name,
                &base.plan.get_fields(),
                &find_common_types("UNION", &base, &step)?,
            )?;
            let names = base.names.clone();
            let (base, step) =
                (binder.coerce_query(base, &types)?, binder.coerce_query(step, &types)?);
            binder.check_recursive_vectors(&step, &fields)?;
            let mut recursive = Recursive { id, fields, base, step, is_distinct };
            if !needs_ranked_rows(&recursive) {
                return Ok(BoundQuery::new(Plan::Recursive(Box::new(recursive)), names));
            }
            // An operator gets the order of its input when it is bound.
            binder.factory.record_copy(REBINDING_NODE_COUNT)?;
            let working_table = binder.factory.rank_base_rows(&mut recursive);
            binder.track_recursive_vectors(&recursive.base, &working_table.get_fields());
            let step = bind_step(binder, working_table)?;
            recursive.step = binder.coerce_query(step, &types)?;
            Ok(BoundQuery::new(binder.factory.rank_step_rows(recursive), names))
        })
    }

    /// Lists the working tables that have no reference yet.
    pub(super) fn list_unread_working_tables(&self) -> WorkingTables {
        let is_unread =
            |&index: &usize| matches!(self.ctes[index].kind, CteKind::WorkingTable(None));
        (0..self.ctes.len()).filter(is_unread).collect()
    }

    /// Returns the name of one of `tables` that is now referenced from at most `max_level_count`
    /// levels.
    pub(super) fn find_read_working_table(
        &self,
        tables: &WorkingTables,
        max_level_count: usize,
    ) -> Option<String> {
        let is_read = |cte: &&Cte| matches!(cte.kind, CteKind::WorkingTable(Some(count)) if count <= max_level_count);
        tables.iter().map(|&index| &self.ctes[index]).find(is_read).map(|cte| cte.name.clone())
    }

    /// Also returns the name of a working table that `bind` referenced.
    pub(super) fn track_recursion<T>(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Option<String>)> {
        let tables = self.list_unread_working_tables();
        Ok((bind(self)?, self.find_read_working_table(&tables, usize::MAX)))
    }
}

pub fn reject_recursion(working_table: &Option<String>, location: &str) -> Result<()> {
    working_table.as_ref().map_or(Ok(()), |name| Err(create_recursion_error(name, location)))
}

fn check_recursive_types(
    name: &str,
    base_fields: &[Field],
    overall_types: &[DataType],
) -> Result<()> {
    for (index, (Field { data_type: base, .. }, overall)) in
        base_fields.iter().zip(overall_types).enumerate()
    {
        if base != overall {
            let message = format!(
                "recursive query \"{name}\" column {} has type {base} in non-recursive term but \
                 type {overall} overall",
                index + 1
            );
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
    }
    Ok(())
}

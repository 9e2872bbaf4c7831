//! Common table expressions.
//!
//! A CTE is copied to each use, so that predicates and aggregates can move into it. One that is
//! recursive or `MATERIALIZED`, or whose copies might differ, is evaluated once.

use std::collections::BTreeMap;

use cutwise_algebra::{Agreement, Plan, RelationId, may_vary};
use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{Error, Result, SqlState};
use itertools::Itertools;
use sqlparser::ast;

use super::Binder;
use super::optimization_barrier::requires_valid_values;
use super::query::BoundQuery;
use super::recursion::create_recursion_error;
use super::scope::Relation;
use crate::parser::fold_identifier;
use crate::predicate::ColumnSet;
use crate::properties::{get_column_set, is_correlated};

/// No identifier contains this character.
const UNNAMED_CTE: &str = "\0";

#[derive(Default)]
pub struct Cte {
    pub name: String,
    pub column_names: Vec<String>,
    /// What each use copies: the definition, or a `Reference` to it.
    pub plan: Plan,
    pub kind: CteKind,
}

#[derive(Default)]
pub enum CteKind {
    /// A name that `WITH RECURSIVE` makes visible before its definition is bound.
    #[default]
    Unbound,
    /// With its copies, unless the CTE is `NOT MATERIALIZED`.
    Copied(Option<Copies>),
    /// The definition, which is evaluated once.
    Shared(RelationId, Plan),
    /// As `Shared`, but not even a single use is replaced with the definition, so no expression of
    /// the query is evaluated on a row that the definition discards.
    Materialized(RelationId, Plan),
    /// The rows of the previous iteration, with the level count at their only reference.
    WorkingTable(Option<usize>),
}

#[derive(Default)]
pub struct Copies {
    use_count: usize,
    /// The columns of each copy, by the least of them. A copy of another CTE can contain a copy too.
    columns: BTreeMap<ColumnId, ColumnSet>,
}

impl Copies {
    fn add_copy(&mut self, columns: ColumnSet) {
        self.columns.extend(columns.first().copied().map(|id| (id, columns)));
    }

    /// Adds the copies inside a plan that was copied with `new_ids`.
    fn add_nested_copies(&mut self, new_ids: &BTreeMap<ColumnId, ColumnId>) {
        let nested = self.columns.values().filter_map(|columns| {
            columns.iter().map(|id| new_ids.get(id).copied()).collect::<Option<ColumnSet>>()
        });
        for columns in nested.collect_vec() {
            self.add_copy(columns);
        }
    }

    /// Whether `operator` is the lowest one that outputs all columns of a copy.
    fn has_root(&self, operator: &Plan) -> bool {
        let columns = get_column_set(operator);
        columns.iter().filter_map(|id| self.columns.get(id)).any(|copy| {
            let mut inputs = operator.list_children().into_iter();
            copy.is_subset(&columns) && !inputs.any(|input| copy.is_subset(&get_column_set(input)))
        })
    }
}

impl Binder<'_> {
    pub(super) fn bind_with_ctes(
        &mut self,
        with: Option<&ast::With>,
        bind_body: impl FnOnce(&mut Self) -> Result<BoundQuery>,
    ) -> Result<BoundQuery> {
        let first_index = self.declare_ctes(with)?;
        let mut query = bind_body(self)?;
        query.plan = self.close_ctes(first_index, query.plan)?;
        Ok(query)
    }

    /// Returns the index of the first new CTE.
    pub(super) fn declare_ctes(&mut self, with: Option<&ast::With>) -> Result<usize> {
        let first_index = self.ctes.len();
        let Some(with) = with else { return Ok(first_index) };
        let names = with.cte_tables.iter().map(|syntax| fold_identifier(&syntax.alias.name));
        if let Some(name) = names.clone().duplicates().next() {
            let message = format!("WITH query name \"{name}\" specified more than once");
            return Err(Error::new(SqlState::DUPLICATE_ALIAS, message));
        }
        if with.recursive {
            self.ctes.extend(names.map(|name| Cte { name, ..Cte::default() }));
            self.bind_recursive_ctes(&with.cte_tables, first_index)?;
        } else {
            for syntax in &with.cte_tables {
                let query = self.bind_query(&syntax.query)?;
                self.add_cte(syntax, query)?;
            }
        }
        Ok(first_index)
    }

    pub(super) fn add_cte(&mut self, syntax: &ast::Cte, query: BoundQuery) -> Result<()> {
        let ast::Cte { alias, materialized, .. } = syntax;
        let BoundQuery { mut plan, names, .. } = query;
        self.track_vectors(&plan);
        let is_expensive = |operator: &Plan| {
            matches!(operator, Plan::Recursive(_) | Plan::Marginals(_) | Plan::Window(_))
        };
        let mut kind = CteKind::Copied(materialized.is_none().then(Copies::default));
        if *materialized == Some(ast::CteAsMaterialized::Materialized) {
            let (id, value) = self.factory.extract_relation(&mut plan)?;
            kind = CteKind::Materialized(id, value);
        } else if may_vary(&plan, Agreement::IdenticalRows)
            || plan.contains_operator(&is_expensive) && !is_correlated(&plan)
        {
            let (id, value) = self.factory.extract_relation(&mut plan)?;
            kind = CteKind::Shared(id, value);
        }
        let (name, column_names) = (fold_identifier(&alias.name), rename_columns(names, alias)?);
        self.ctes.push(Cte { name, column_names, plan, kind });
        Ok(())
    }

    /// Makes the uncorrelated subquery `plan` a reference to an unnamed CTE, if its rows may vary.
    pub(super) fn share_subquery(&mut self, plan: &mut Plan) -> Result<()> {
        if let Some((id, value)) = self.factory.share_if_varying(plan, Agreement::EqualRows)? {
            let (name, kind) = (UNNAMED_CTE.into(), CteKind::Shared(id, value));
            self.ctes.push(Cte { name, kind, ..Cte::default() });
        }
        Ok(())
    }

    /// Adds a copy of each unnamed CTE that `plan` reads.
    pub(super) fn add_shared_subqueries(&self, mut plan: Plan) -> Plan {
        for cte in self.ctes.iter().rev().filter(|cte| cte.name == UNNAMED_CTE) {
            if let CteKind::Shared(id, value) = &cte.kind
                && count_references(&plan, *id) > 0
            {
                plan = Plan::Let { id: *id, value: Box::new(value.clone()), body: Box::new(plan) };
            }
        }
        plan
    }

    /// Ends the scope of the CTEs from `first_index` on, and adds those that `plan` shares.
    pub(super) fn close_ctes(&mut self, first_index: usize, mut plan: Plan) -> Result<Plan> {
        for cte in self.ctes.split_off(first_index).into_iter().rev() {
            let (id, mut value, max_inlined_count) = match cte.kind {
                CteKind::Shared(id, value) => (id, value, 1),
                CteKind::Materialized(id, value) => (id, value, 0),
                // PostgreSQL materializes a CTE with several uses.
                CteKind::Copied(Some(copies)) if copies.use_count > 1 => {
                    let is_copy = |operator: &Plan| copies.has_root(operator);
                    let confirm_barrier = || self.context.confirm_barrier(self.is_in_view);
                    plan = self.factory.add_subquery_barriers(
                        plan,
                        &is_copy,
                        requires_valid_values,
                        &confirm_barrier,
                    )?;
                    continue;
                }
                _ => continue,
            };
            plan = super::check_depth(if count_references(&plan, id) > max_inlined_count {
                Plan::Let { id, value: Box::new(value), body: Box::new(plan) }
            } else {
                plan.rewrite_bottom_up(&mut |operator| {
                    if !is_reference(&operator, id) {
                        return operator;
                    }
                    let columns = value.get_fields().into_iter().map(Expr::Column);
                    let columns = operator.get_column_ids().into_iter().zip(columns);
                    std::mem::take(&mut value).project(columns.collect())
                })
            })?;
        }
        Ok(plan)
    }

    pub(super) fn bind_cte_reference(&mut self, name: &str) -> Result<Option<Relation>> {
        let Some(index) = self.ctes.iter().rposition(|cte| cte.name == name) else {
            return Ok(None);
        };
        let cte = &mut self.ctes[index];
        match &mut cte.kind {
            CteKind::Unbound => {
                self.forward_reference = Some(index);
                return Err(create_recursion_error(name, "outside the second operand of a UNION"));
            }
            CteKind::WorkingTable(Some(_)) => {
                return Err(create_recursion_error(name, "more than once"));
            }
            CteKind::WorkingTable(level_count) => *level_count = Some(self.levels.len()),
            _ => {}
        }
        let (copy, new_ids) = self.factory.copy_plan_with_ids(&cte.plan)?;
        if let CteKind::Copied(Some(copies)) = &mut cte.kind {
            copies.use_count += 1;
            copies.add_copy(get_column_set(&copy));
        }
        for (other_index, other) in self.ctes.iter_mut().enumerate() {
            if other_index != index
                && let CteKind::Copied(Some(copies)) = &mut other.kind
            {
                copies.add_nested_copies(&new_ids);
            }
        }
        Ok(Some(Relation::new(copy, Some(name), &self.ctes[index].column_names)))
    }
}

fn is_reference(plan: &Plan, relation: RelationId) -> bool {
    matches!(plan, Plan::Reference { id, .. } if *id == relation)
}

pub fn count_references(plan: &Plan, relation: RelationId) -> usize {
    let mut count = 0;
    plan.visit_operators(&mut |operator| count += usize::from(is_reference(operator, relation)));
    count
}

pub fn rename_columns(names: Vec<String>, alias: &ast::TableAlias) -> Result<Vec<String>> {
    let placeholders = names.into_iter().map(|name| (name, Expr::boolean(false)));
    let mut scope = super::scope::Scope::new(None, placeholders);
    scope.apply_alias(alias)?;
    Ok(scope.columns.iter().map(|column| column.name.to_string()).collect())
}

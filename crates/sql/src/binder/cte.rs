//! Common table expressions.
//!
//! A CTE is copied to each use, so that predicates and aggregates can move into it. One that is
//! recursive, or whose copies might break ties differently, is evaluated once.

use cutwise_algebra::{Plan, Recursive, RelationId};
use cutwise_expression::Expr;
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::query::{BoundQuery, Ordering};
use super::scope::Relation;
use super::set_operation::{find_common_types, is_distinct};
use super::{Binder, reject_features};
use crate::parser::fold_identifier;
use crate::properties::{depends_on_row_order, is_correlated};

pub struct Cte {
    name: String,
    column_names: Vec<String>,
    /// What each use copies: the definition, or a `Reference` to it.
    plan: Plan,
    /// The definition, if it is evaluated once.
    shared: Option<(RelationId, Plan)>,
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
        for syntax in &with.cte_tables {
            let name = fold_identifier(&syntax.alias.name);
            if self.ctes[first_index..].iter().any(|cte| cte.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(Error::new(SqlState::DUPLICATE_ALIAS, message));
            }
            let BoundQuery { mut plan, names, .. } = if with.recursive {
                self.bind_recursive_cte(syntax)?
            } else {
                self.bind_query(&syntax.query)?
            };
            let is_expensive =
                |operator: &Plan| matches!(operator, Plan::Recursive(_) | Plan::Marginals(_));
            let mut shared = None;
            if (depends_on_row_order(&plan) || plan.contains_operator(&is_expensive))
                && !is_correlated(&plan)
            {
                let id = self.factory.allocate_relation();
                let reference = Plan::Reference { id, fields: plan.get_fields() };
                shared = Some((id, std::mem::replace(&mut plan, reference)));
            }
            self.ctes.push(Cte {
                name,
                column_names: rename_columns(names, &syntax.alias)?,
                plan,
                shared,
            });
        }
        Ok(first_index)
    }

    /// Ends the scope of the CTEs from `first_index` on, and adds those that `plan` shares.
    pub(super) fn close_ctes(&mut self, first_index: usize, mut plan: Plan) -> Result<Plan> {
        for (id, mut value) in self.ctes.drain(first_index..).rev().filter_map(|cte| cte.shared) {
            plan = super::check_depth(if count_references(&plan, id) > 1 {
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
        let Some(cte) = self.ctes.iter().rfind(|cte| cte.name == name) else { return Ok(None) };
        Ok(Some(Relation::new(self.factory.copy_plan(&cte.plan)?, Some(name), &cte.column_names)))
    }

    fn bind_recursive_cte(&mut self, syntax: &ast::Cte) -> Result<BoundQuery> {
        let query = &syntax.query;
        let ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right } =
            &*query.body
        else {
            return self.bind_query(query);
        };
        let has_ordering =
            query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some();
        reject_features(&[(has_ordering, "ORDER BY or LIMIT on a UNION in WITH RECURSIVE")])?;
        let name = fold_identifier(&syntax.alias.name);
        let is_distinct = is_distinct(set_quantifier)?;
        self.bind_with_ctes(query.with.as_ref(), |binder| {
            let base = binder.bind_query_body(left, Ordering::default())?;
            let id = binder.factory.allocate_relation();
            let mut fields = binder.factory.copy_fields(&base.plan.get_fields());
            fields.iter_mut().for_each(|field| field.data_type = field.data_type.strip_modifiers());
            binder.ctes.push(Cte {
                name: name.clone(),
                column_names: rename_columns(base.names.clone(), &syntax.alias)?,
                plan: Plan::Reference { id, fields: fields.clone() },
                shared: None,
            });
            let step = binder.bind_query_body(right, Ordering::default())?;
            binder.ctes.pop();
            if count_references(&step.plan, id) == 0 {
                return binder.combine_queries(base, &ast::SetOperator::Union, is_distinct, step);
            }
            let base = BoundQuery::new(base.plan, base.names);
            let types: Vec<DataType> = fields.iter().map(|field| field.data_type.clone()).collect();
            check_recursive_types(&name, &types, &find_common_types("UNION", &base, &step)?)?;
            let names = base.names.clone();
            let (base, step) =
                (binder.coerce_query(base, &types)?, binder.coerce_query(step, &types)?);
            let recursive = Recursive { id, fields, base, step, is_distinct };
            Ok(BoundQuery::new(Plan::Recursive(Box::new(recursive)), names))
        })
    }
}

fn check_recursive_types(
    name: &str,
    base_types: &[DataType],
    overall_types: &[DataType],
) -> Result<()> {
    for (index, (base, overall)) in base_types.iter().zip(overall_types).enumerate() {
        if *base != overall.strip_modifiers() {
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

fn is_reference(plan: &Plan, relation: RelationId) -> bool {
    matches!(plan, Plan::Reference { id, .. } if *id == relation)
}

fn count_references(plan: &Plan, relation: RelationId) -> usize {
    let mut count = 0;
    plan.visit_operators(&mut |operator| count += usize::from(is_reference(operator, relation)));
    count
}

fn rename_columns(names: Vec<String>, alias: &ast::TableAlias) -> Result<Vec<String>> {
    let placeholders = names.into_iter().map(|name| (name, Expr::boolean(false)));
    let mut scope = super::scope::Scope::new(None, placeholders);
    scope.apply_alias(alias)?;
    Ok(scope.columns.iter().map(|column| column.name.to_string()).collect())
}

//! Queries: `ORDER BY`, `LIMIT` and `VALUES`.

use cutwise_algebra::{Agreement, Plan, SortKey, WindowFunction, may_vary};
use cutwise_expression::{Coercion, Expr, Field, evaluate_constant};
use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::query_clauses::QueryClauses;
use super::scope::{Clause, Relation, Scope};
use super::select::OutputItem;
use super::{Binder, check_depth, create_syntax_error};
use crate::OutputColumn;
use crate::plan_factory::Ranking;
use crate::properties::is_correlated;

pub struct BoundQuery {
    pub plan: Plan,
    pub names: Vec<String>,
    /// Whether each column is a string literal or NULL, whose type a set operation or an `INSERT`
    /// still decides. Such a column has type `TEXT` in `plan`.
    pub is_untyped: Vec<bool>,
    /// For each column that is a parameter, its index.
    pub parameter_indexes: Vec<Option<usize>>,
}

impl BoundQuery {
    pub fn new(plan: Plan, names: Vec<String>) -> Self {
        let count = names.len();
        Self { plan, names, is_untyped: vec![false; count], parameter_indexes: vec![None; count] }
    }

    pub fn get_columns(&self) -> Vec<OutputColumn> {
        let columns = self.names.iter().cloned().zip(self.plan.get_fields());
        columns.map(|(name, field)| OutputColumn { name, data_type: field.data_type }).collect()
    }
}

/// The clauses that follow a query's body.
#[derive(Clone, Copy, Default)]
pub struct Ordering<'a> {
    pub keys: &'a [ast::OrderByExpr],
    offset: u64,
    limit: Option<u64>,
    includes_ties: bool,
    /// Whether the only limit of a subquery is `OFFSET 0`, which works as `MATERIALIZED` does.
    is_barrier: bool,
}

impl<'a> Ordering<'a> {
    fn from_keys(query: &QueryClauses<'a>) -> Result<Self> {
        let keys = match query.order_by.map(|order_by| &order_by.kind) {
            None => &[][..],
            Some(ast::OrderByKind::Expressions(keys)) => keys,
            Some(ast::OrderByKind::All(_)) => return Err(Error::unsupported("ORDER BY ALL")),
        };
        Ok(Self { keys, ..Self::default() })
    }
}

impl Binder<'_> {
    pub(super) fn bind_query(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.descend(|binder| {
            let clauses = QueryClauses::from_query(query)?;
            let first_cte_index = binder.ctes.len();
            for with in &clauses.withs {
                binder.declare_ctes(Some(with))?;
            }
            // The body sets the type of a parameter before `OFFSET` and `LIMIT` do.
            let ordering = match binder.is_describing() {
                true => Ordering::from_keys(&clauses)?,
                false => binder.bind_ordering(&clauses)?,
            };
            let mut bound = binder.bind_query_body(clauses.body, ordering)?;
            binder.track_vectors(&bound.plan);
            if binder.is_describing() {
                binder.bind_ordering(&clauses)?;
            }
            if ordering.is_barrier
                && (!is_correlated(&bound.plan) || may_vary(&bound.plan, Agreement::IdenticalRows))
            {
                bound.plan = binder.factory.add_barrier(bound.plan)?;
            }
            bound.plan = check_depth(binder.close_ctes(first_cte_index, bound.plan)?)?;
            Ok(bound)
        })
    }

    pub(super) fn bind_query_body(
        &mut self,
        body: &ast::SetExpr,
        ordering: Ordering,
    ) -> Result<BoundQuery> {
        let query = match body {
            ast::SetExpr::Select(select) => return self.bind_select(select, ordering),
            ast::SetExpr::Query(query) => self.bind_query(query)?,
            ast::SetExpr::SetOperation { .. } => {
                self.descend(|binder| binder.bind_set_operations(body))?
            }
            ast::SetExpr::Values(values) => self.bind_values(values)?,
            ast::SetExpr::Table(table) => {
                let parts = table.schema_name.iter().chain(&table.table_name);
                let name = itertools::join(parts.map(crate::parser::quote_identifier), ".");
                self.bind_query_text(&format!("SELECT * FROM {name}"))?
            }
            _ => {
                return Err(Error::unsupported("a data-modifying statement in WITH or a subquery"));
            }
        };
        if ordering.keys.is_empty() && ordering.offset == 0 && ordering.limit.is_none() {
            return Ok(query);
        }
        let Relation { plan, scope } = Relation::new(query.plan, None, query.names);
        let items =
            scope.expand_wildcard(None).into_iter().map(OutputItem::from).collect::<Vec<_>>();
        self.enter_row_level(scope, "the ORDER BY of a set operation", |binder| {
            let keys = binder.bind_output_sort_keys(ordering.keys, &items)?;
            let plan = binder.apply_ordering(plan, keys, ordering);
            Ok(binder.project_items(plan, items))
        })
    }

    fn bind_ordering<'a>(&mut self, query: &QueryClauses<'a>) -> Result<Ordering<'a>> {
        let mut ordering = Ordering::from_keys(query)?;
        ordering.offset = self.bind_row_count(query.offset, "OFFSET")?.unwrap_or(0);
        ordering.limit = self.bind_row_count(query.limit, "LIMIT")?;
        if let Some(fetch) = &query.fetch {
            if fetch.percent
                || ordering.limit.is_some()
                || fetch.with_ties && ordering.keys.is_empty()
            {
                return Err(create_syntax_error(format!("{fetch} is not allowed here")));
            }
            ordering.includes_ties = fetch.with_ties;
            ordering.limit = match &fetch.quantity {
                Some(count) => self.bind_row_count(Some(count), "LIMIT")?,
                None => Some(1),
            };
        }
        ordering.is_barrier = !self.levels.is_empty()
            && (ordering.offset, ordering.limit) == (0, None)
            && query.offset.is_some();
        Ok(ordering)
    }

    fn bind_row_count(
        &mut self,
        count: Option<&ast::Expr>,
        clause: &'static str,
    ) -> Result<Option<u64>> {
        let Some(count) = count else { return Ok(None) };
        let count = self.bind_constant(count, &DataType::BigInt, clause)?.as_integer();
        count.map(u64::try_from).transpose().map_err(|_| {
            let state =
                if clause == "LIMIT" { SqlState::INVALID_LIMIT } else { SqlState::INVALID_OFFSET };
            Error::new(state, format!("{clause} must not be negative"))
        })
    }

    pub(super) fn apply_ordering(
        &mut self,
        mut plan: Plan,
        keys: Vec<SortKey>,
        ordering: Ordering,
    ) -> Plan {
        let Ordering { offset, limit, includes_ties, .. } = ordering;
        if keys.is_empty() && offset == 0 && limit.is_none() {
            return plan;
        }
        let all_keys = self.factory.extend_order(&mut plan, keys.clone());
        if !includes_ties {
            return plan.sort(all_keys, offset, limit);
        }
        let ranking =
            Ranking { function: WindowFunction::Rank, partition_by: Vec::new(), order_by: keys };
        let max_rank = limit.map(|limit| if limit == 0 { 0 } else { offset + limit });
        self.factory.limit_partitions(plan, ranking, 0, max_rank).sort(all_keys, offset, None)
    }

    pub(super) fn bind_sort_keys(&mut self, keys: &[ast::OrderByExpr]) -> Result<Vec<SortKey>> {
        keys.iter().map(|key| build_sort_key(self.bind_expr(&key.expr)?, &key.options)).collect()
    }

    fn bind_values(&mut self, values: &ast::Values) -> Result<BoundQuery> {
        let column_count = count_values_columns(values)?;
        self.enter_level(Scope::default(), Clause::Scalar("VALUES"), |binder| {
            let mut rows = vec![Vec::new(); values.rows.len()];
            for index in 0..column_count {
                let column: Vec<_> = values.rows.iter().map(|row| &row.content[index]).collect();
                let (exprs, _) = binder.bind_to_common_type("VALUES", &column)?;
                rows.iter_mut().zip(exprs).for_each(|(row, expr)| row.push(expr));
            }
            let names = (1..=column_count).map(|number| format!("column{number}")).collect();
            Ok(BoundQuery::new(binder.build_values(rows)?, names))
        })
    }

    /// `rows` is not empty, and its expressions have the same types in each row.
    pub(super) fn build_values(&mut self, rows: Vec<Vec<Expr>>) -> Result<Plan> {
        if rows.iter().flatten().all(Expr::is_constant) {
            let types = rows[0].iter().map(|expr| expr.get_type().clone());
            let fields =
                types.map(|data_type| self.factory.columns.allocate_field(data_type)).collect();
            let mut evaluate = |expr| match expr {
                Expr::Literal { value, .. } => Ok(value),
                _ => {
                    let value = evaluate_constant(&expr)?;
                    self.computed_values.grow(value.estimate_bytes())?;
                    Ok(value)
                }
            };
            let rows = rows.into_iter().map(|row| row.into_iter().map(&mut evaluate).collect());
            return Ok(Plan::Values { fields, rows: rows.collect::<Result<_>>()? });
        }
        let mut inputs = Vec::new();
        for row in rows {
            inputs.push(
                self.attach_subqueries(Plan::unit(), &row)?.project(self.factory.assign_ids(row)),
            );
        }
        Ok(if inputs.len() == 1 { inputs.remove(0) } else { self.factory.build_union(inputs) })
    }

    /// Returns column `index` of `query`, parsed as `data_type` if it is untyped.
    pub(super) fn resolve_query_column(
        &mut self,
        query: &BoundQuery,
        index: usize,
        field: &Field,
        data_type: &DataType,
    ) -> Expr {
        if !query.is_untyped[index] {
            return field.to_expr();
        }
        self.infer_type_by_index(query.parameter_indexes[index], data_type);
        self.resolver.cast_literal_text(field.to_expr(), data_type.strip_modifiers())
    }

    /// Converts the columns of `query` implicitly to `types`.
    pub(super) fn coerce_query(&mut self, query: BoundQuery, types: &[DataType]) -> Result<Plan> {
        let fields = query.plan.get_fields();
        if fields.iter().map(|field| &field.data_type).eq(types) {
            return Ok(query.plan);
        }
        let exprs = fields.iter().zip(types).enumerate().map(|(index, (field, data_type))| {
            if query.is_untyped[index]
                && let Plan::Project { columns, .. } = &query.plan
                && columns[index].1.is_constant()
                && let Some(name) = self.parse_name_literal(&columns[index].1, data_type)?
            {
                self.infer_type_by_index(query.parameter_indexes[index], data_type);
                return Ok(name);
            }
            let column = self.resolve_query_column(&query, index, field, data_type);
            self.resolver.coerce(column, data_type, Coercion::Implicit)
        });
        let exprs = exprs.collect::<Result<Vec<_>>>()?;
        Ok(query.plan.project(self.factory.assign_ids(exprs)))
    }
}

pub fn count_values_columns(values: &ast::Values) -> Result<usize> {
    let column_count = values.rows[0].content.len();
    if values.rows.iter().any(|row| row.content.len() != column_count) {
        return Err(create_syntax_error("VALUES lists must all be the same length"));
    }
    Ok(column_count)
}

pub fn build_sort_key(expr: Expr, options: &ast::OrderByOptions) -> Result<SortKey> {
    let is_descending = match options.sort {
        None | Some(ast::OrderBySort::Asc) => false,
        Some(ast::OrderBySort::Desc) => true,
        Some(ast::OrderBySort::Using(_)) => return Err(Error::unsupported("ORDER BY USING")),
    };
    Ok(SortKey { expr, is_descending, nulls_first: options.nulls_first.unwrap_or(is_descending) })
}

//! `SELECT`. Its clauses are first all bound over the `FROM` columns, and then turned into
//! operators in SQL's order of evaluation.

use cutwise_algebra::{Plan, SortKey};
use cutwise_expression::{Expr, Operand};
use cutwise_types::{Error, Result, SqlState};
use sqlparser::ast;

use super::expression::strip_parentheses;
use super::naming::{derive_column_name, get_unqualified_name};
use super::query::{BoundQuery, Ordering, build_sort_key};
use super::scope::{Clause, Relation, ScopeColumn};
use super::{Binder, check_depth, create_syntax_error, reject_features};
use crate::parser::{MAX_NESTING_DEPTH, create_limit_error, fold_identifier};
use crate::plan_factory::Ranking;

/// PostgreSQL's limit.
pub const MAX_COLUMN_COUNT: usize = 1664;

pub struct OutputItem<'a> {
    pub name: String,
    pub expr: Expr,
    is_untyped: bool,
    /// Only for an item with a subquery, which gets new columns each time that it is bound.
    syntax: Option<&'a ast::Expr>,
}

impl From<ScopeColumn> for OutputItem<'_> {
    fn from(column: ScopeColumn) -> Self {
        Self { name: column.name.to_string(), expr: column.expr, is_untyped: false, syntax: None }
    }
}

/// The clauses that are evaluated after grouping.
struct Output<'a> {
    items: Vec<OutputItem<'a>>,
    having: Option<Expr>,
    sort_keys: Vec<SortKey>,
    distinct_keys: Vec<Expr>,
}

impl Output<'_> {
    fn list_expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        (self.items.iter_mut().map(|item| &mut item.expr))
            .chain(&mut self.having)
            .chain(self.sort_keys.iter_mut().map(|key| &mut key.expr))
            .chain(&mut self.distinct_keys)
    }
}

impl Binder<'_> {
    pub(super) fn bind_select(
        &mut self,
        select: &ast::Select,
        ordering: Ordering,
    ) -> Result<BoundQuery> {
        reject_foreign_clauses(select)?;
        let Relation { plan, scope } = self.bind_from(None, &select.from)?;
        self.enter_level(scope, Clause::Output, |binder| {
            binder.get_level().named_windows.clone_from(&select.named_window);
            let mut plan = binder.bind_where(plan, select.selection.as_ref())?;
            let mut output = binder.bind_output(select, ordering.keys)?;
            let grouping = binder.bind_group_by(&select.group_by, &output.items)?;
            let level = binder.get_level();
            let has_aggregates = !level.aggregates.is_empty() || !level.grouping_calls.is_empty();
            if grouping.is_some() || output.having.is_some() || has_aggregates {
                plan = binder.apply_grouping(
                    plan,
                    grouping.unwrap_or_default(),
                    output.list_expressions().collect(),
                )?;
            }
            if let Some(predicate) = output.having.take() {
                plan = binder.apply_predicate(plan, predicate)?;
            }
            plan = binder.apply_pending_functions(plan)?;
            plan = binder.attach_subqueries(plan, output.list_expressions().map(|expr| &*expr))?;
            match select.distinct {
                Some(ast::Distinct::Distinct) => plan = binder.apply_distinct(plan, &mut output)?,
                Some(ast::Distinct::On(_)) => plan = binder.apply_distinct_on(plan, &output)?,
                _ => {}
            }
            plan = binder.apply_ordering(plan, output.sort_keys, ordering);
            Ok(binder.project_items(plan, output.items))
        })
    }

    pub(super) fn bind_where(&mut self, plan: Plan, predicate: Option<&ast::Expr>) -> Result<Plan> {
        let Some(predicate) = predicate else { return Ok(plan) };
        let predicate =
            self.enter_clause(Clause::Scalar("WHERE"), |binder| binder.bind_boolean(predicate))?;
        let plan = self.apply_predicate(plan, predicate)?;
        // Simplification removed the references to any that remain.
        self.get_level().subqueries.clear();
        Ok(plan)
    }

    fn bind_output<'a>(
        &mut self,
        select: &'a ast::Select,
        order_by: &[ast::OrderByExpr],
    ) -> Result<Output<'a>> {
        let items = self.bind_select_list(&select.projection)?;
        let having = self.enter_clause(Clause::Grouped("HAVING"), |binder| {
            select.having.as_ref().map(|predicate| binder.bind_boolean(predicate)).transpose()
        })?;
        let sort_keys = self.bind_output_sort_keys(order_by, &items)?;
        let mut distinct_keys = Vec::new();
        if let Some(ast::Distinct::On(keys)) = &select.distinct {
            for key in keys {
                distinct_keys.push(self.bind_output_reference(key, &items, "DISTINCT ON")?);
            }
        }
        Ok(Output { items, having, sort_keys, distinct_keys })
    }

    pub(super) fn bind_select_list<'a>(
        &mut self,
        list: &'a [ast::SelectItem],
    ) -> Result<Vec<OutputItem<'a>>> {
        use ast::SelectItem::*;
        let mut items = Vec::new();
        for item in list {
            match item {
                UnnamedExpr(expr) => items.push(self.bind_item(expr, derive_column_name(expr))?),
                ExprWithAlias { expr, alias } => {
                    items.push(self.bind_item(expr, fold_identifier(alias))?)
                }
                Wildcard(_) if self.get_level().scope.columns.is_empty() => {
                    return Err(create_syntax_error(
                        "SELECT * with no tables specified is not valid",
                    ));
                }
                Wildcard(_) => {
                    items.extend(
                        self.get_level().scope.expand_wildcard(None).into_iter().map(Into::into),
                    );
                }
                QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    let name = get_unqualified_name(name)?;
                    let columns = self.find_relation_scope(&name)?.expand_wildcard(Some(&name));
                    items.extend(columns.into_iter().map(Into::into));
                }
                _ => return Err(Error::unsupported(format_args!("the select item {item}"))),
            }
            if items.len() > MAX_COLUMN_COUNT {
                return Err(create_limit_error("result columns", MAX_COLUMN_COUNT));
            }
        }
        Ok(items)
    }

    fn bind_item<'a>(&mut self, expr: &'a ast::Expr, name: String) -> Result<OutputItem<'a>> {
        let subquery_count = self.get_level().subqueries.len();
        let operand = self.bind_operand(expr)?;
        Ok(OutputItem {
            name,
            syntax: (self.get_level().subqueries.len() > subquery_count).then_some(expr),
            is_untyped: matches!(operand, Operand::Unknown(_)),
            expr: operand.into_expr(),
        })
    }

    pub(super) fn bind_output_sort_keys(
        &mut self,
        keys: &[ast::OrderByExpr],
        items: &[OutputItem],
    ) -> Result<Vec<SortKey>> {
        (keys.iter())
            .map(|key| {
                build_sort_key(
                    self.bind_output_reference(&key.expr, items, "ORDER BY")?,
                    &key.options,
                )
            })
            .collect()
    }

    /// Binds the position or the name of one of `items`, or else an expression over the input.
    pub(super) fn bind_output_reference(
        &mut self,
        syntax: &ast::Expr,
        items: &[OutputItem],
        clause: &str,
    ) -> Result<Expr> {
        match strip_parentheses(syntax) {
            ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
                let position = literal.to_string().parse::<usize>();
                let position = position.map_err(|_| {
                    create_syntax_error(format!("non-integer constant in {clause}"))
                })?;
                let item = items.get(position.wrapping_sub(1)).ok_or_else(|| {
                    let message = format!("{clause} position {position} is not in select list");
                    Error::new(SqlState::INVALID_COLUMN_REFERENCE, message)
                })?;
                Ok(item.expr.clone())
            }
            ast::Expr::Identifier(identifier) => {
                let name = fold_identifier(identifier);
                let mut matches = items.iter().filter(|item| item.name == name);
                let Some(first) = matches.next() else { return self.bind_expr(syntax) };
                if matches.any(|other| other.expr != first.expr) {
                    let message = format!("{clause} \"{name}\" is ambiguous");
                    return Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message));
                }
                Ok(first.expr.clone())
            }
            _ => match items.iter().find(|item| item.syntax == Some(syntax)) {
                Some(item) => Ok(item.expr.clone()),
                None => self.bind_expr(syntax),
            },
        }
    }

    /// Adds the operators that compute window functions and then set-returning functions.
    fn apply_pending_functions(&mut self, mut plan: Plan) -> Result<Plan> {
        let mut operators = std::mem::take(&mut self.get_level().windows);
        let arrays = std::mem::take(&mut self.get_level().arrays);
        if !arrays.is_empty() {
            operators.push(Plan::Unnest { input: Box::default(), arrays, ordinality: None });
        }
        for mut operator in operators {
            let input = self.attach_subqueries(plan, operator.list_expressions())?;
            *operator.list_children_mut()[0] = input;
            plan = check_depth(operator)?;
        }
        Ok(plan)
    }

    fn apply_distinct(&mut self, plan: Plan, output: &mut Output) -> Result<Plan> {
        let exprs = output.items.iter().map(|item| item.expr.clone());
        let keys = self.factory.assign_ids(itertools::Itertools::unique(exprs));
        if keys.is_empty() {
            return Err(create_syntax_error("SELECT DISTINCT requires at least one column"));
        }
        for expr in output.list_expressions() {
            let (id, _) = keys.iter().find(|(_, key)| key == expr).ok_or_else(|| {
                let message =
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                Error::new(SqlState::INVALID_COLUMN_REFERENCE, message)
            })?;
            *expr = Expr::column(*id, expr.get_type().clone());
        }
        Ok(plan.aggregate(keys, Vec::new()))
    }

    fn apply_distinct_on(&mut self, plan: Plan, output: &Output) -> Result<Plan> {
        let Output { sort_keys, distinct_keys, .. } = output;
        let prefix_length =
            sort_keys.iter().take_while(|key| distinct_keys.contains(&key.expr)).count();
        let (prefix, order_by) = sort_keys.split_at(prefix_length);
        let is_in_prefix = |expr: &Expr| prefix.iter().any(|key| key.expr == *expr);
        if !order_by.is_empty() && !distinct_keys.iter().all(is_in_prefix) {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let ranking = Ranking::number_rows(distinct_keys.clone(), order_by.into());
        Ok(self.factory.limit_partitions(plan, ranking, 0, Some(1)))
    }

    pub(super) fn project_items(&mut self, plan: Plan, items: Vec<OutputItem>) -> BoundQuery {
        let (names, exprs, is_untyped): (_, Vec<Expr>, _) =
            items.into_iter().map(|item| (item.name, item.expr, item.is_untyped)).collect();
        BoundQuery { plan: plan.project(self.factory.assign_ids(exprs)), names, is_untyped }
    }
}

fn reject_foreign_clauses(select: &ast::Select) -> Result<()> {
    if select.named_window.len() > MAX_NESTING_DEPTH {
        return Err(create_limit_error("named windows", MAX_NESTING_DEPTH));
    }
    reject_features(&[
        (select.into.is_some(), "SELECT INTO"),
        (select.top.is_some(), "TOP"),
        (select.qualify.is_some(), "QUALIFY"),
        (select.prewhere.is_some(), "PREWHERE"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.cluster_by.is_empty(), "CLUSTER BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!select.sort_by.is_empty(), "SORT BY"),
    ])
}

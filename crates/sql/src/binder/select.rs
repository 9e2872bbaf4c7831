//! `SELECT`. Its clauses are first all bound over the `FROM` columns, and then turned into
//! operators in SQL's order of evaluation.

use std::collections::BTreeMap;

use cutwise_algebra::{
    Plan, SortKey, distinguishes_equal_values, has_distinguishable_equal_values,
};
use cutwise_expression::{Expr, Operand};
use cutwise_types::{Error, Result, SqlState};
use sqlparser::ast;

use super::expression::strip_parentheses;
use super::grouping::has_grouping_sets;
use super::literal::match_parameter;
use super::naming::{derive_column_name, get_unqualified_name};
use super::query::{BoundQuery, Ordering, build_sort_key};
use super::recursion::reject_recursion;
use super::scope::{Clause, Relation, ScopeColumn};
use super::view_barrier::propagate_columns;
use super::{Binder, check_depth, create_syntax_error, reject_features};
use crate::parser::{MAX_NESTING_DEPTH, create_limit_error, fold_identifier};
use crate::plan_factory::Ranking;
use crate::predicate::{ColumnSet, references_any, references_only};
use crate::properties::get_column_set;
use crate::row_order::{OrderDemand, concatenate_keys};

/// PostgreSQL's limit.
pub const MAX_COLUMN_COUNT: usize = 1664;

#[derive(Clone)]
pub struct OutputItem<'a> {
    pub name: String,
    pub expr: Expr,
    is_untyped: bool,
    parameter_index: Option<usize>,
    /// Only for an item with a subquery, which gets new columns each time that it is bound.
    syntax: Option<&'a ast::Expr>,
}

impl From<ScopeColumn> for OutputItem<'_> {
    fn from(column: ScopeColumn) -> Self {
        Self {
            name: column.name.to_string(),
            expr: column.expr,
            is_untyped: false,
            parameter_index: None,
            syntax: None,
        }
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
    fn list_keys(&self) -> impl Iterator<Item = &Expr> {
        self.sort_keys.iter().map(|key| &key.expr).chain(&self.distinct_keys)
    }

    fn list_expressions(&mut self) -> impl Iterator<Item = &mut Expr> {
        (self.items.iter_mut().map(|item| &mut item.expr))
            .chain(&mut self.having)
            .chain(self.sort_keys.iter_mut().map(|key| &mut key.expr))
            .chain(&mut self.distinct_keys)
    }

    /// Marks the partition keys of `windows` inside computed outputs, if equal keys can be
    /// distinguished. An outer filter on such an output then cannot remove a part of a partition.
    fn mark_partition_keys(&mut self, input: &Plan, windows: &[Plan]) {
        let (mut keys, mut unmarked_columns) = (BTreeMap::new(), ColumnSet::new());
        for operator in windows {
            let Plan::Window(window) = operator else { continue };
            unmarked_columns.extend(get_column_set(operator));
            unmarked_columns.extend(window.partition_by.iter().filter_map(Expr::as_column));
            let exprs = window.partition_by.iter();
            let exprs = exprs.filter(|key| has_distinguishable_equal_values(key.get_type()));
            keys.extend(
                exprs.filter_map(|key| Some((key.as_column()?, key.clone().mark_fallible()))),
            );
        }
        if keys.is_empty() {
            return;
        }
        // The definition of a column of `input` or of a subquery may later replace that column.
        let (mut computed_columns, is_derived) =
            (ColumnSet::new(), |expr: &Expr, columns: &ColumnSet| {
                distinguishes_equal_values(expr) || references_any(expr, columns)
            });
        propagate_columns(input, &is_derived, &mut computed_columns);
        unmarked_columns.extend(&get_column_set(input) - &computed_columns);
        for expr in self.list_expressions() {
            if expr.as_call().is_some() {
                *expr = expr.clone().substitute_columns(&|id| keys.get(&id).cloned());
            }
            if !references_only(expr, &unmarked_columns) {
                *expr = expr.clone().mark_fallible();
            }
        }
    }
}

impl Binder<'_> {
    pub(super) fn bind_select(
        &mut self,
        select: &ast::Select,
        ordering: Ordering,
    ) -> Result<BoundQuery> {
        reject_foreign_clauses(select)?;
        let working_tables = self.list_unread_working_tables();
        let Relation { plan, scope } = self.bind_from(None, &select.from)?;
        let working_table = self.find_read_working_table(&working_tables, self.levels.len());
        self.enter_level(scope, Clause::Output, |binder| {
            binder.get_level().named_windows.clone_from(&select.named_window);
            let has_group_by = matches!(&select.group_by,
                ast::GroupByExpr::Expressions(elements, _) if !elements.is_empty());
            binder.get_level().subquery_keys = has_group_by.then(Vec::new);
            let (mut plan, grouping, mut output) =
                binder.bind_clauses(plan, select, ordering.keys)?;
            binder.check_named_windows(&select.named_window)?;
            let level = binder.get_level();
            let has_aggregates = !level.aggregates.is_empty() || !level.grouping_calls.is_empty();
            if has_aggregates {
                reject_recursion(&working_table, "in a query with aggregate functions")?;
            }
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
            output.mark_partition_keys(&plan, &binder.get_level().windows);
            plan = binder.apply_windows(plan)?;
            let is_distinct = select.distinct == Some(ast::Distinct::Distinct);
            plan = binder.apply_output(plan, &mut output, is_distinct)?;
            plan = binder.apply_ordering(plan, output.sort_keys, ordering);
            Ok(binder.project_items(plan, output.items))
        })
    }

    /// The first use of a parameter sets its type, so a description follows PostgreSQL's order of clauses.
    fn bind_clauses<'a>(
        &mut self,
        plan: Plan,
        select: &'a ast::Select,
        order_by: &[ast::OrderByExpr],
    ) -> Result<(Plan, Option<super::grouping::Grouping>, Output<'a>)> {
        if self.is_describing() {
            let items = self.bind_select_list(&select.projection)?;
            let subqueries = std::mem::take(&mut self.get_level().subqueries);
            let plan = self.bind_where(plan, select.selection.as_ref())?;
            self.get_level().subqueries = subqueries;
            let output = self.bind_output(select, items, order_by)?;
            let grouping = self.bind_group_by(&select.group_by, &mut output.items.clone())?;
            return Ok((plan, grouping, output));
        }
        let plan = self.bind_where(plan, select.selection.as_ref())?;
        self.get_level().written_operands = has_grouping_sets(&select.group_by).then(Vec::new);
        let mut items = self.bind_select_list(&select.projection)?;
        let grouping = self.bind_group_by(&select.group_by, &mut items)?;
        Ok((plan, grouping, self.bind_output(select, items, order_by)?))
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
        select: &ast::Select,
        items: Vec<OutputItem<'a>>,
        order_by: &[ast::OrderByExpr],
    ) -> Result<Output<'a>> {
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
            parameter_index: match_parameter(expr),
            expr: self.match_subquery_key(operand.into_expr(), subquery_count, true)?,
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
        match find_output_item(syntax, items, clause)? {
            Some(index) => Ok(items[index].expr.clone()),
            None => self.bind_key(syntax),
        }
    }

    /// Gives `operator` the input `plan`, joined with the subqueries that the operator needs.
    fn apply_operator(&mut self, plan: Plan, mut operator: Plan) -> Result<Plan> {
        let input = self.attach_subqueries(plan, operator.list_expressions())?;
        *operator.list_children_mut()[0] = input;
        check_depth(operator)
    }

    /// As in PostgreSQL, a window without keys comes last, and reads the order of the previous one.
    fn apply_windows(&mut self, mut plan: Plan) -> Result<Plan> {
        let mut windows = std::mem::take(&mut self.get_level().windows);
        windows.sort_by_key(|operator| {
            matches!(operator, Plan::Window(window)
                if window.partition_by.is_empty() && window.order_by.is_empty())
        });
        let input_keys = self.factory.expose_window_tie_breakers(&mut plan, &windows);
        for window in windows {
            plan = self.apply_operator(plan, window)?;
            if let Plan::Window(window) = &mut plan {
                self.factory.order_window_peers(window, &input_keys);
            }
        }
        Ok(plan)
    }

    /// Adds the set-returning functions, the remaining subqueries and `DISTINCT`. As in PostgreSQL,
    /// a sorted query whose keys need no set-returning function expands its rows last.
    fn apply_output(
        &mut self,
        mut plan: Plan,
        output: &mut Output,
        is_distinct: bool,
    ) -> Result<Plan> {
        let arrays = std::mem::take(&mut self.get_level().arrays);
        if !arrays.is_empty() {
            let key_columns = self.list_input_columns(output.list_keys());
            if !is_distinct
                && !output.sort_keys.is_empty()
                && arrays.iter().all(|(id, _)| !key_columns.contains(id))
            {
                plan = self.apply_distinct_on(plan, output)?;
            }
            plan = self.apply_operator(
                plan,
                Plan::Unnest { input: Box::default(), arrays, ordinality: None },
            )?;
        }
        plan = self.attach_subqueries(plan, output.list_expressions().map(|expr| &*expr))?;
        if is_distinct {
            self.apply_distinct(plan, output)
        } else {
            self.apply_distinct_on(plan, output)
        }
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

    /// Consumes the `distinct_keys` of `output`.
    fn apply_distinct_on(&mut self, plan: Plan, output: &mut Output) -> Result<Plan> {
        if output.distinct_keys.is_empty() {
            return Ok(plan);
        }
        let mut plan = self.attach_subqueries(plan, output.list_keys())?;
        let Output { sort_keys, distinct_keys, .. } = output;
        let prefix_length =
            sort_keys.iter().take_while(|key| distinct_keys.contains(&key.expr)).count();
        let (prefix, order_by) = sort_keys.split_at(prefix_length);
        let is_in_prefix = |expr: &Expr| prefix.iter().any(|key| key.expr == *expr);
        if !order_by.is_empty() && !distinct_keys.iter().all(is_in_prefix) {
            let message = "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        let mut input_keys = self.factory.expose_order(&mut plan, OrderDemand::TieBreakers);
        input_keys.retain(|key| !distinct_keys.contains(&key.expr));
        let order_by = concatenate_keys(order_by.into(), input_keys);
        let ranking = Ranking::number_rows(std::mem::take(distinct_keys), order_by);
        Ok(self.factory.limit_partitions(plan, ranking, 0, Some(1)))
    }

    pub(super) fn project_items(&mut self, plan: Plan, items: Vec<OutputItem>) -> BoundQuery {
        let (names, exprs, is_untyped, parameter_indexes): (_, Vec<Expr>, _, _) = items
            .into_iter()
            .map(|item| (item.name, item.expr, item.is_untyped, item.parameter_index))
            .collect();
        BoundQuery {
            plan: plan.project(self.factory.assign_ids(exprs)),
            names,
            is_untyped,
            parameter_indexes,
        }
    }
}

/// Returns the index of the item that `syntax` names by position or name, or repeats.
pub fn find_output_item(
    syntax: &ast::Expr,
    items: &[OutputItem],
    clause: &str,
) -> Result<Option<usize>> {
    match strip_parentheses(syntax) {
        ast::Expr::Value(literal) if !matches!(literal.value, ast::Value::Placeholder(_)) => {
            let position = literal.to_string().parse::<usize>();
            let position = position
                .map_err(|_| create_syntax_error(format!("non-integer constant in {clause}")))?;
            if !(1..=items.len()).contains(&position) {
                let message = format!("{clause} position {position} is not in select list");
                return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
            }
            Ok(Some(position - 1))
        }
        ast::Expr::Identifier(identifier) => {
            let name = fold_identifier(identifier);
            let Some(index) = items.iter().position(|item| item.name == name) else {
                return Ok(None);
            };
            if items.iter().any(|other| other.name == name && other.expr != items[index].expr) {
                let message = format!("{clause} \"{name}\" is ambiguous");
                return Err(Error::new(SqlState::AMBIGUOUS_COLUMN, message));
            }
            Ok(Some(index))
        }
        _ => Ok(items.iter().position(|item| item.syntax == Some(syntax))),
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

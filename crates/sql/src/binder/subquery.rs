//! Subqueries in expressions. Each becomes a join that adds columns to the enclosing query's rows.

use cutwise_algebra::{AggregateCall, AggregateFunction, Agreement, JoinKind, Plan, may_vary};
use cutwise_expression::{ColumnId, Expr, Field, Function};
use cutwise_types::{DataType, Error, Result, SqlState, Value};
use sqlparser::ast;

use super::comparison::Row;
use super::recursion::reject_recursion;
use super::{Binder, create_syntax_error};
use crate::predicate::{
    ColumnSet, apply_filters, build_coalesce, build_is_null, build_is_true, count_nodes, negate_if,
    references_any, simplify_predicate,
};
use crate::properties::{
    find_non_null_columns, is_correlated, is_never_null, list_outer_columns, plan_references,
};
use crate::row_order::{OrderDemand, join_in_order};

pub struct Subquery {
    pub kind: JoinKind,
    pub plan: Plan,
    pub conditions: Vec<Expr>,
    /// Whether the root of `plan` evaluates a comparison that the enclosing query wrote.
    pub has_test_at_root: bool,
}

impl Subquery {
    fn get_output_fields(&self) -> Vec<Field> {
        match self.kind {
            JoinKind::Mark(id) => vec![Field::new(id, DataType::Boolean)],
            _ => self.plan.get_fields(),
        }
    }

    fn get_output_columns(&self) -> ColumnSet {
        self.get_output_fields().iter().map(|field| field.id).collect()
    }

    pub fn defines_any(&self, columns: &ColumnSet) -> bool {
        !self.get_output_columns().is_disjoint(columns)
    }

    fn list_read_columns(&self) -> ColumnSet {
        let mut columns = list_outer_columns(&self.plan);
        columns.extend(self.conditions.iter().flat_map(Expr::get_columns));
        columns
    }
}

impl Binder<'_> {
    /// Joins `plan` with the pending subqueries whose columns `exprs` need. Keeps its order.
    pub(super) fn attach_subqueries<'e>(
        &mut self,
        plan: Plan,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Plan> {
        if self.get_level().subqueries.is_empty() {
            return Ok(plan);
        }
        self.attach_defining_subqueries(
            plan,
            exprs.into_iter().flat_map(Expr::get_columns).collect(),
        )
    }

    fn attach_defining_subqueries(&mut self, mut plan: Plan, columns: ColumnSet) -> Result<Plan> {
        let is_needed = |subquery: &Subquery| !subquery.get_output_columns().is_disjoint(&columns);
        while let Some(index) = self.get_level().subqueries.iter().position(is_needed) {
            let subquery = self.get_level().subqueries.remove(index);
            let mut left = self.attach_defining_subqueries(plan, subquery.list_read_columns())?;
            let Subquery { kind, plan: right, conditions, .. } = subquery;
            let keys = self.factory.expose_order(&mut left, OrderDemand::Partial);
            plan = join_in_order(kind, [left, right], conditions, keys)?;
        }
        Ok(plan)
    }

    /// Returns the columns that `exprs` read, also through the level's pending subqueries.
    pub(super) fn list_input_columns<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> ColumnSet {
        let mut columns: ColumnSet = exprs.into_iter().flat_map(Expr::get_columns).collect();
        for subquery in self.get_level().subqueries.iter().rev() {
            if !subquery.get_output_columns().is_disjoint(&columns) {
                columns.extend(subquery.list_read_columns());
            }
        }
        columns
    }

    /// Returns a column of each pending subquery that does not depend on `columns`.
    pub(super) fn list_independent_subqueries(&mut self, mut columns: ColumnSet) -> Vec<Expr> {
        let mut independent = Vec::new();
        for subquery in &self.get_level().subqueries {
            if plan_references(&subquery.plan, &columns)
                || subquery.conditions.iter().any(|expr| references_any(expr, &columns))
            {
                columns.extend(subquery.get_output_columns());
            } else {
                independent.extend(subquery.get_output_fields().pop().map(Expr::Column));
            }
        }
        independent
    }

    /// Applies the conjuncts without subqueries first, which shrinks the subqueries' domains.
    pub(super) fn apply_predicate(&mut self, plan: Plan, predicate: Expr) -> Result<Plan> {
        let predicate = self.convert_counts_to_existence(predicate);
        let subqueries = self.get_level().subqueries.iter();
        let pending_columns = subqueries.flat_map(Subquery::get_output_columns).collect();
        let conjuncts = simplify_predicate(predicate).split_conjuncts().into_iter();
        let (dependent, independent): (Vec<Expr>, _) =
            conjuncts.partition(|conjunct| references_any(conjunct, &pending_columns));
        let plan = self.attach_subqueries(apply_filters(plan, independent), &dependent)?;
        Ok(apply_filters(plan, dependent))
    }

    /// Turns `(SELECT count(*) ...) > 0` and its variants into `EXISTS`, which needs only distinct keys.
    fn convert_counts_to_existence(&mut self, predicate: Expr) -> Expr {
        let mut references = Vec::new();
        let conditions =
            self.get_level().subqueries.iter().flat_map(|subquery| &subquery.conditions);
        for reader in conditions.chain([&predicate]) {
            reader.visit(&mut |expr| references.extend(expr.as_column()));
        }
        predicate.transform(&mut |expr| {
            let Some((id, is_negated)) = match_positive_test(&expr) else { return expr };
            let mut subqueries = self.get_level().subqueries.iter().enumerate();
            let source = subqueries
                .find_map(|(index, subquery)| Some((index, find_counted_rows(subquery, id)?)));
            let Some((index, rows)) =
                source.filter(|_| references.iter().filter(|&&other| other == id).count() == 1)
            else {
                return expr;
            };
            self.get_level().subqueries.remove(index);
            negate_if(is_negated, self.add_mark_join(rows, Expr::boolean(true)))
        })
    }

    fn add_single_join(&mut self, plan: Plan) -> Vec<Expr> {
        let columns = plan.get_fields().into_iter().map(Expr::Column).collect();
        let subquery = Subquery {
            kind: JoinKind::Single,
            plan,
            conditions: Vec::new(),
            has_test_at_root: false,
        };
        self.get_level().subqueries.push(subquery);
        columns
    }

    /// Returns whether some row of `plan` satisfies `condition`.
    fn add_mark_join(&mut self, plan: Plan, condition: Expr) -> Expr {
        let mark = self.factory.columns.allocate_field(DataType::Boolean);
        let conditions = simplify_predicate(condition).split_conjuncts();
        let subquery =
            Subquery { kind: JoinKind::Mark(mark.id), plan, conditions, has_test_at_root: false };
        self.get_level().subqueries.push(subquery);
        Expr::Column(mark)
    }

    fn add_aggregate_join<const N: usize>(
        &mut self,
        mut plan: Plan,
        calls: [AggregateCall; N],
    ) -> [Expr; N] {
        let mut calls = calls.map(|call| (self.factory.columns.allocate_id(), call));
        self.factory.order_aggregate_calls(&mut plan, &mut calls);
        let columns = self.add_single_join(plan.aggregate(Vec::new(), calls.into()));
        columns.try_into().expect("an ungrouped aggregate outputs one column for each call")
    }

    fn bind_subquery(&mut self, query: &ast::Query) -> Result<Plan> {
        let (query, working_table) = self.track_recursion(|binder| binder.bind_query(query))?;
        reject_recursion(&working_table, "within a subquery")?;
        Ok(query.plan)
    }

    pub(super) fn bind_row_subquery(&mut self, query: &ast::Query) -> Result<Vec<Expr>> {
        let plan = self.bind_subquery(query)?;
        Ok(self.add_single_join(plan))
    }

    fn bind_one_column_query(&mut self, query: &ast::Query) -> Result<(Plan, Expr)> {
        let plan = self.bind_subquery(query)?;
        match &plan.get_fields()[..] {
            [field] => Ok((plan, field.to_expr())),
            _ => Err(create_syntax_error("subquery must return only one column")),
        }
    }

    pub(super) fn bind_scalar_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let (plan, column) = self.bind_one_column_query(query)?;
        self.add_single_join(plan);
        Ok(column)
    }

    /// Binds `ARRAY(query)`.
    pub(super) fn bind_array_subquery(&mut self, query: &ast::Query) -> Result<Expr> {
        let (plan, column) = self.bind_one_column_query(query)?;
        if let Some(names) = self.fold_node_list(&plan) {
            return Ok(names);
        }
        let data_type = super::aggregate::get_array_type(column.get_type())?;
        let declared_type = column.get_type().to_array();
        let call = AggregateCall::new(AggregateFunction::ArrayAgg, vec![column], data_type.clone());
        let [array] = self.add_aggregate_join(plan, [call]);
        let array = build_coalesce(array, Expr::literal(Value::Array([].into()), data_type));
        Ok(array.cast_to(declared_type))
    }

    pub(super) fn bind_exists(&mut self, query: &ast::Query) -> Result<Expr> {
        let plan = self.bind_subquery(query)?;
        Ok(self.add_mark_join(strip_for_existence(plan), Expr::boolean(true)))
    }

    /// Binds `left operator ANY (query)`, or `ALL`, which is `NOT (NOT (...) ANY ...)`.
    ///
    /// `ANY` is true if the test is true for some row, else NULL if it is NULL for some row. Those
    /// are two two-valued facts, so the first remains an equijoin, and a `WHERE` clause that does
    /// not distinguish NULL from false never computes the second.
    pub(super) fn bind_quantified_subquery(
        &mut self,
        left: &ast::Expr,
        operator: &str,
        is_all: bool,
        query: &ast::Query,
    ) -> Result<Expr> {
        // As in PostgreSQL, the subquery is the first to give a type to a parameter.
        let mut plan = self.bind_subquery(query)?;
        let left = self.bind_row(left)?;
        if let [(_, value)] = &left[..]
            && matches!((operator, is_all), ("=", false) | ("<>", true))
            && value.get_type() == Some(&DataType::Text)
            && let Some(names) = self.fold_node_list(&plan)
        {
            let value = self.copy_operand(value)?;
            return self.resolver.resolve_quantified(operator, is_all, value, names.into());
        }
        let test = self.build_row_test(&left, operator, is_all, &plan)?;
        let [has_true, has_null] = if is_correlated(&plan) && may_vary(&plan, Agreement::EqualRows)
        {
            self.find_tests_in_one_pass(plan, test)?
        } else {
            self.share_subquery(&mut plan)?;
            let copy = self.factory.copy_plan(&plan)?;
            let copy_test = self.build_row_test(&left, operator, is_all, &copy)?;
            [self.find_true_test(plan, test), self.find_null_test(copy, copy_test)]
        };
        let unknown = Expr::predicate(Function::And, vec![has_null, Expr::null(DataType::Boolean)]);
        Ok(negate_if(is_all, Expr::predicate(Function::Or, vec![has_true, unknown])))
    }

    fn build_row_test(
        &mut self,
        left: &Row,
        operator: &str,
        is_negated: bool,
        plan: &Plan,
    ) -> Result<Expr> {
        let right = plan.get_fields().iter().map(|field| (None, field.to_expr().into())).collect();
        let test = self.compare_rows(left, operator, &right)?;
        if *test.get_type() != DataType::Boolean {
            let message = format!("operator {operator} must return type boolean");
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message));
        }
        Ok(match test.as_call().and_then(|(function, _)| function.negate_comparison()) {
            Some(negation) if is_negated => Expr::predicate(negation, test.get_arguments().into()),
            _ => negate_if(is_negated, test),
        })
    }

    /// Returns whether `test` is true for some row and whether it is NULL for some row, from one
    /// evaluation of `plan`.
    fn find_tests_in_one_pass(&mut self, plan: Plan, test: Expr) -> Result<[Expr; 2]> {
        self.factory.record_copy(count_nodes(&test))?;
        let calls = [test.clone(), build_is_null(test)]
            .map(|test| AggregateCall::new(AggregateFunction::Max, vec![test], DataType::Boolean));
        let columns = self.add_aggregate_join(plan, calls);
        let subquery = self.get_level().subqueries.last_mut().expect("a join was just added");
        subquery.has_test_at_root = true;
        Ok(columns.map(build_is_true))
    }

    /// Returns whether `test` is true for some row. An inequality needs only the extreme values.
    fn find_true_test(&mut self, plan: Plan, test: Expr) -> Expr {
        let comparison = match_uncorrelated_comparison(&plan, &test);
        let Some((function, value, column)) = comparison.filter(|test| test.0 != Function::Equal)
        else {
            return self.add_mark_join(plan, test);
        };
        let calls = [AggregateFunction::Min, AggregateFunction::Max].map(|extreme| {
            AggregateCall::new(extreme, vec![column.clone()], column.get_type().clone())
        });
        let [minimum_test, maximum_test] = (self.add_aggregate_join(plan, calls))
            .map(|extreme| Expr::predicate(function, vec![value.clone(), extreme]));
        build_is_true(match function {
            Function::Greater | Function::GreaterOrEqual => minimum_test,
            Function::Less | Function::LessOrEqual => maximum_test,
            _ => Expr::join_disjuncts([minimum_test, maximum_test]),
        })
    }

    /// Returns whether `test` is NULL for some row. One comparison needs only two counts.
    fn find_null_test(&mut self, plan: Plan, test: Expr) -> Expr {
        let Some((_, value, column)) = match_uncorrelated_comparison(&plan, &test) else {
            return self.add_mark_join(plan, build_is_null(test));
        };
        let is_nullable = !is_never_null(column, &find_non_null_columns(&plan, &self.not_null));
        let count_values =
            AggregateCall::new(AggregateFunction::Count, vec![column.clone()], DataType::BigInt);
        let [row_count, value_count] =
            self.add_aggregate_join(plan, [AggregateCall::count_rows(), count_values]);
        let has_more_rows =
            |count| Expr::predicate(Function::Greater, vec![row_count.clone(), count]);
        let has_null_value =
            Expr::join_conjuncts([build_is_null(value.clone()), has_more_rows(Expr::bigint(0))]);
        let has_null_row = is_nullable.then(|| has_more_rows(value_count));
        Expr::join_disjuncts([has_null_value].into_iter().chain(has_null_row))
    }
}

/// Matches a comparison that only tells whether a count is positive. Returns the count's column, and
/// whether the comparison is true for zero.
fn match_positive_test(expr: &Expr) -> Option<(ColumnId, bool)> {
    use Function::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let (comparison, count, bound) = match expr.as_call()? {
        (function, [Expr::Column(count), bound]) => (function, count, bound),
        (function, [bound, Expr::Column(count)]) => (function.commute_comparison()?, count, bound),
        _ => return None,
    };
    match (comparison, bound.as_literal()?.as_integer()?) {
        (Greater | NotEqual, 0) | (GreaterOrEqual, 1) => Some((count.id, false)),
        (Equal | LessOrEqual, 0) | (Less, 1) => Some((count.id, true)),
        _ => None,
    }
}

/// Returns the rows that `subquery` counts, if its only column `id` is such a count.
fn find_counted_rows(subquery: &Subquery, id: ColumnId) -> Option<Plan> {
    let (JoinKind::Single, Plan::Project { input, columns }) = (subquery.kind, &subquery.plan)
    else {
        return None;
    };
    let Plan::Aggregate(aggregate) = &**input else { return None };
    let ([column], [(call_id, call)], []) =
        (&columns[..], &aggregate.calls[..], &aggregate.group_by[..])
    else {
        return None;
    };
    let is_count = call.function == AggregateFunction::Count
        && (column.0, column.1.as_column()) == (id, Some(*call_id));
    let null_tests = call
        .arguments
        .iter()
        .map(|value| Expr::predicate(Function::IsNotNull, vec![value.clone()]));
    is_count.then(|| {
        apply_filters(
            aggregate.input.clone(),
            call.filter.iter().cloned().chain(null_tests).collect(),
        )
    })
}

/// Returns the comparison, the outer operand and the operand over `plan`.
fn match_uncorrelated_comparison<'a>(
    plan: &Plan,
    test: &'a Expr,
) -> Option<(Function, &'a Expr, &'a Expr)> {
    let (function, [value, column]) = test.as_call()? else { return None };
    (function.is_comparison() && !is_correlated(plan)).then_some((function, value, column))
}

/// Removes the root operators that do not affect whether `plan` has a row.
fn strip_for_existence(plan: Plan) -> Plan {
    match plan {
        Plan::Project { input, .. }
        | Plan::Sort { input, offset: 0, limit: None | Some(1..), .. } => {
            strip_for_existence(*input)
        }
        Plan::Aggregate(aggregate) if !aggregate.group_by.is_empty() => {
            strip_for_existence(aggregate.input)
        }
        _ => plan,
    }
}

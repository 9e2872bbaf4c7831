//! The array columns of `pg_index`, whose first subscript is 0.
//!
//! An array value has no lower bound, so the binder tracks which columns hold such a *vector*.

use std::collections::BTreeMap;

use cutwise_algebra::{AggregateCall, Plan, WindowCall, WindowFunction};
use cutwise_expression::{ArrayFunction, ColumnId, Expr, Field, Function};
use cutwise_types::{Error, Result, Value};

use super::literal::build_integer;
use super::{Binder, reject_features};

/// The first subscript of the arrays that an expression returns.
#[derive(Clone, Copy, PartialEq)]
pub enum LowerBound {
    /// Every value is NULL.
    Absent,
    Zero,
    One,
    /// It may differ between rows.
    Mixed,
}

/// A column without an entry has [`LowerBound::One`].
pub type LowerBounds = BTreeMap<ColumnId, LowerBound>;

fn merge_bounds(bounds: impl IntoIterator<Item = LowerBound>) -> LowerBound {
    let bounds = bounds.into_iter().filter(|&bound| bound != LowerBound::Absent);
    let merged = bounds.reduce(|left, right| if left == right { left } else { LowerBound::Mixed });
    merged.unwrap_or(LowerBound::Absent)
}

fn is_array(expr: &Expr) -> bool {
    expr.get_type().get_element_type().is_some()
}

fn is_nonempty_array(expr: &Expr) -> bool {
    match expr.as_call() {
        Some((Function::Cast, [array])) => is_nonempty_array(array),
        Some((Function::Array(ArrayFunction::Construct), [_, ..])) => true,
        _ => matches!(expr.as_literal(), Some(Value::Array(elements)) if !elements.is_empty()),
    }
}

fn find_lower_bound(expr: &Expr, bounds: &LowerBounds) -> LowerBound {
    use ArrayFunction::{Append, Concatenate, Prepend, Remove, Replace};
    let find_bound = |argument| find_lower_bound(argument, bounds);
    match expr.as_call() {
        None if expr.as_literal() == Some(&Value::Null) => LowerBound::Absent,
        None => expr.as_column().and_then(|id| bounds.get(&id).copied()).unwrap_or(LowerBound::One),
        _ if !is_array(expr) => LowerBound::One,
        // The result has the bound of `right` if `left` is NULL or empty.
        Some((Function::Array(Concatenate), [left, right])) => match find_bound(left) {
            bound if bound == LowerBound::Zero || is_nonempty_array(left) => bound,
            bound => merge_bounds([bound, find_bound(right)]),
        },
        Some((Function::Array(Append), [array, _]) | (Function::Array(Prepend), [_, array])) => {
            match find_bound(array) {
                LowerBound::Absent => LowerBound::One,
                bound => bound,
            }
        }
        Some((Function::Cast | Function::Array(Remove | Replace), [array, ..])) => {
            find_bound(array)
        }
        Some((
            Function::Case
            | Function::Coalesce
            | Function::Greatest
            | Function::Least
            | Function::CheckSingleValue,
            arguments,
        )) => find_common_bound(arguments, bounds),
        _ => LowerBound::One,
    }
}

/// Returns the bound of a call that returns one of the arrays among its `arguments`, if there are any.
fn find_common_bound<'e>(
    arguments: impl IntoIterator<Item = &'e Expr>,
    bounds: &LowerBounds,
) -> LowerBound {
    let mut arrays = arguments.into_iter().filter(|argument| is_array(argument)).peekable();
    match arrays.peek() {
        None => LowerBound::One,
        Some(_) => merge_bounds(arrays.map(|array| find_lower_bound(array, bounds))),
    }
}

fn record_bound(bounds: &mut LowerBounds, id: ColumnId, bound: LowerBound) {
    if bound != LowerBound::One {
        bounds.insert(id, bound);
    }
}

fn track_aggregate_calls(calls: &[(ColumnId, AggregateCall)], bounds: &mut LowerBounds) {
    use cutwise_algebra::AggregateFunction::{Max, Min, Mode, PercentileDisc};
    for (id, call) in calls {
        let bound = match call.function {
            Min | Max => find_common_bound(&call.arguments, bounds),
            Mode | PercentileDisc => {
                find_common_bound(call.order_by.iter().map(|key| &key.expr), bounds)
            }
            _ => LowerBound::One,
        };
        record_bound(bounds, *id, bound);
    }
}

fn track_window_calls(calls: &[(ColumnId, WindowCall)], bounds: &mut LowerBounds) {
    for (id, call) in calls {
        let bound = match &call.function {
            _ if call.data_type.get_element_type().is_none() => LowerBound::One,
            WindowFunction::Aggregate(aggregate) => find_common_bound(&aggregate.arguments, bounds),
            _ => find_common_bound(&call.arguments, bounds),
        };
        record_bound(bounds, *id, bound);
    }
}

fn track_definitions(definitions: &[(ColumnId, Expr)], bounds: &mut LowerBounds) {
    for (id, expr) in definitions {
        let bound = find_lower_bound(expr, bounds);
        record_bound(bounds, *id, bound);
    }
}

fn list_bounds(fields: &[Field], bounds: &LowerBounds) -> Vec<LowerBound> {
    fields.iter().map(|field| find_lower_bound(&field.to_expr(), bounds)).collect()
}

/// A reference and a recursion get their bounds when they are bound, and copies keep them.
fn track_plan(plan: &Plan, bounds: &mut LowerBounds) {
    plan.list_children().into_iter().for_each(|input| track_plan(input, bounds));
    match plan {
        Plan::Project { columns, .. } => track_definitions(columns, bounds),
        Plan::Aggregate(aggregate) => {
            track_definitions(&aggregate.group_by, bounds);
            track_aggregate_calls(&aggregate.calls, bounds);
        }
        Plan::Window(window) => track_window_calls(&window.calls, bounds),
        Plan::UnionAll { inputs, fields } => {
            let inputs =
                Vec::from_iter(inputs.iter().map(|input| list_bounds(&input.get_fields(), bounds)));
            for (index, field) in fields.iter().enumerate() {
                let bound = merge_bounds(inputs.iter().map(|input| input[index]));
                record_bound(bounds, field.id, bound);
            }
        }
        _ => {}
    }
}

impl Binder<'_> {
    /// Records that the array columns of `plan` are vectors.
    pub(super) fn declare_vectors(&mut self, plan: &Plan) {
        let arrays = plan.get_fields().into_iter().filter(|field| is_array(&field.to_expr()));
        self.factory.lower_bounds.extend(arrays.map(|field| (field.id, LowerBound::Zero)));
    }

    /// Records the columns to which `plan` passes a vector.
    pub(super) fn track_vectors(&mut self, plan: &Plan) {
        if !self.factory.lower_bounds.is_empty() {
            track_plan(plan, &mut self.factory.lower_bounds);
        }
    }

    /// Runs `bind` on a written row, whose column ids are unrelated to those of the statement's plan.
    /// `sources` has the expression over that plan for each column that may be a vector.
    pub(super) fn enter_row_bounds<'e, T>(
        &mut self,
        sources: impl IntoIterator<Item = (ColumnId, &'e Expr)>,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let plan_bounds = std::mem::take(&mut self.factory.lower_bounds);
        for (id, source) in sources {
            record_bound(
                &mut self.factory.lower_bounds,
                id,
                find_lower_bound(source, &plan_bounds),
            );
        }
        let result = bind(self);
        self.factory.lower_bounds = plan_bounds;
        result
    }

    /// Gives the `fields` of a recursion the bounds of its `base`.
    pub(super) fn track_recursive_vectors(&mut self, base: &Plan, fields: &[Field]) {
        self.track_vectors(base);
        let bounds = &mut self.factory.lower_bounds;
        for (field, bound) in fields.iter().zip(list_bounds(&base.get_fields(), bounds)) {
            if bound != LowerBound::Absent {
                record_bound(bounds, field.id, bound);
            }
        }
    }

    /// Fails if `step`, which was bound with the bounds of `fields`, returns arrays with others.
    pub(super) fn check_recursive_vectors(&mut self, step: &Plan, fields: &[Field]) -> Result<()> {
        self.track_vectors(step);
        let bounds = &self.factory.lower_bounds;
        let is_changed =
            std::iter::zip(list_bounds(fields, bounds), list_bounds(&step.get_fields(), bounds))
                .any(|(expected, actual)| merge_bounds([expected, actual]) != expected);
        reject_features(&[(
            is_changed,
            "a recursion that mixes a column of pg_index with another array",
        )])
    }

    /// `pg_dump` parses `indkey` in PostgreSQL's format, as numbers with spaces. Other clients are
    /// promised an array, and select no `tableoid`.
    pub(super) fn format_dumped_vectors(
        &mut self,
        plan: Plan,
        columns: &mut [crate::OutputColumn],
    ) -> Result<Plan> {
        let is_dump =
            columns.iter().any(|column| column.name == super::table::FIRST_HIDDEN_COLUMN_NAME);
        if !is_dump || self.factory.lower_bounds.is_empty() {
            return Ok(plan);
        }
        self.track_vectors(&plan);
        let mut outputs = Vec::new();
        for (field, column) in plan.get_fields().iter().zip(columns) {
            let mut value = field.to_expr();
            if find_lower_bound(&value, &self.factory.lower_bounds) == LowerBound::Zero {
                value =
                    self.resolver.resolve_call("array_to_string", vec![value, Expr::text(" ")])?;
                column.data_type = value.get_type().clone();
            }
            outputs.push(value);
        }
        Ok(plan.project(self.factory.assign_ids(outputs)))
    }

    /// Fails if `value` may be a vector, because a stored array starts at 1.
    pub(super) fn reject_stored_vector(&self, value: &Expr) -> Result<()> {
        let bound = find_lower_bound(value, &self.factory.lower_bounds);
        reject_features(&[(
            is_array(value) && matches!(bound, LowerBound::Zero | LowerBound::Mixed),
            "storing an array of pg_index other than as a slice, such as indkey[:],",
        )])
    }

    /// Fails if `array` is a vector only in some rows.
    fn is_vector(&mut self, array: &Expr) -> Result<bool> {
        let bounds = &mut self.factory.lower_bounds;
        if bounds.is_empty() {
            return Ok(false);
        }
        for level in &self.levels {
            track_aggregate_calls(&level.aggregates, bounds);
            level.windows.iter().for_each(|window| track_plan(window, bounds));
        }
        match find_lower_bound(array, bounds) {
            LowerBound::Mixed => Err(Error::unsupported(
                "a subscript of an array that mixes a column of pg_index with another array",
            )),
            bound => Ok(bound == LowerBound::Zero),
        }
    }

    /// Returns the position from 1 of the element of `array` that has `subscript`.
    pub(super) fn convert_to_position(&mut self, array: &Expr, subscript: Expr) -> Result<Expr> {
        self.shift_if_vector(array, "+", subscript)
    }

    /// The inverse of [`Self::convert_to_position`], for the array that is the first argument of `call`.
    pub(super) fn convert_to_subscript(&mut self, call: &Expr, position: Expr) -> Result<Expr> {
        match call.get_arguments() {
            [array, ..] => self.shift_if_vector(array, "-", position),
            [] => Ok(position),
        }
    }

    /// Corrects `call` of the function `name`, if it returns subscripts of a vector.
    pub(super) fn adjust_vector_call(&mut self, name: &str, call: Expr) -> Result<Expr> {
        match (name, call.get_arguments()) {
            ("array_lower" | "array_upper" | "array_position", [_, _]) => {
                self.convert_to_subscript(&call, call.clone())
            }
            ("array_position" | "array_positions", [array, ..]) if self.is_vector(array)? => Err(
                Error::unsupported(format_args!("this form of {name} for a column of pg_index")),
            ),
            _ => Ok(call),
        }
    }

    fn shift_if_vector(&mut self, array: &Expr, operator: &str, index: Expr) -> Result<Expr> {
        if !self.is_vector(array)? {
            return Ok(index);
        }
        self.resolver.resolve_call(operator, vec![index, build_integer(1)])
    }
}

//! The array columns of `pg_index`, whose first subscript is 0.
//!
//! An array value has no lower bound, so the binder tracks which columns hold such a *vector*.

use cutwise_algebra::Plan;
use cutwise_expression::{ArrayFunction, Expr, Function};
use cutwise_types::{Error, Result};

use super::Binder;
use super::literal::build_integer;
use super::view_barrier::propagate_columns;
use crate::predicate::ColumnSet;

fn is_vector(expr: &Expr, vector_columns: &ColumnSet) -> bool {
    use ArrayFunction::{Append, Concatenate, Prepend, Remove, Replace};
    let is_vector = |argument| is_vector(argument, vector_columns);
    match expr.as_call() {
        _ if expr.get_type().get_element_type().is_none() => false,
        Some((
            Function::Cast | Function::Array(Append | Concatenate | Remove | Replace),
            [array, ..],
        ))
        | Some((Function::Array(Prepend), [_, array])) => is_vector(array),
        Some((Function::Case | Function::Coalesce, arguments)) => arguments.iter().any(is_vector),
        _ => expr.as_column().is_some_and(|id| vector_columns.contains(&id)),
    }
}

impl Binder<'_> {
    /// Records the columns to which `plan` passes a vector.
    pub(super) fn track_vectors(&mut self, plan: &Plan) {
        if !self.vector_columns.is_empty() {
            propagate_columns(plan, &is_vector, &mut self.vector_columns);
        }
    }

    pub(super) fn track_copied_vectors(&mut self, cte_index: usize, copy: &Plan) {
        let original_ids = self.ctes[cte_index].plan.get_column_ids();
        for (original_id, id) in original_ids.into_iter().zip(copy.get_column_ids()) {
            if self.vector_columns.contains(&original_id) {
                self.vector_columns.insert(id);
            }
        }
    }

    /// Returns the position from 1 of the element of `array` that has `subscript`.
    pub(super) fn convert_to_position(&self, array: &Expr, subscript: Expr) -> Result<Expr> {
        self.shift_if_vector(array, "+", subscript)
    }

    /// The inverse of [`Self::convert_to_position`], for the array that is the first argument of `call`.
    pub(super) fn convert_to_subscript(&self, call: &Expr, position: Expr) -> Result<Expr> {
        match call.get_arguments() {
            [array, ..] => self.shift_if_vector(array, "-", position),
            [] => Ok(position),
        }
    }

    /// Corrects `call` of the function `name`, if it returns subscripts of a vector.
    pub(super) fn adjust_vector_call(&self, name: &str, call: Expr) -> Result<Expr> {
        let arguments = call.get_arguments();
        match (name, arguments.len()) {
            _ if !arguments.first().is_some_and(|array| is_vector(array, &self.vector_columns)) => {
                Ok(call)
            }
            ("array_lower" | "array_upper" | "array_position", 2) => {
                self.convert_to_subscript(&call, call.clone())
            }
            ("array_position" | "array_positions", _) => Err(Error::unsupported(format_args!(
                "this form of {name} for a column of pg_index"
            ))),
            _ => Ok(call),
        }
    }

    fn shift_if_vector(&self, array: &Expr, operator: &str, index: Expr) -> Result<Expr> {
        if !is_vector(array, &self.vector_columns) {
            return Ok(index);
        }
        self.resolver.resolve_call(operator, vec![index, build_integer(1)])
    }
}

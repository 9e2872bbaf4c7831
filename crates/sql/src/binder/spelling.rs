//! Keeps apart the expressions that PostgreSQL does not match to a group key, although they bind to
//! the same tree: `mod(x, 3)` and `x % 3`, or `x = 1` and the comparison inside `nullif(x, 1)`.
//!
//! That matters only with several grouping sets, in which a key can be NULL while its columns are
//! not. A *marker* is `CASE WHEN 'spelling' IS NULL THEN NULL ELSE expr END`, which equals `expr`.
//! Grouping removes the markers.

use std::collections::HashSet;

use cutwise_expression::{
    ArrayFunction, DatetimeFunction, Expr, Function, TextFunction, ZonedFunction, fold_constants,
};
use cutwise_types::{DataType, Result};
use sqlparser::ast::{self, BinaryOperator};

use super::Binder;
use super::comparison::list_row_elements;
use super::function::Call;
use super::naming::derive_column_name;
use crate::predicate::build_is_null;

/// Starts the spelling in a marker. No text value contains this character.
const MARKER_PREFIX: char = '\0';

pub fn add_marker(expr: Expr, spelling: &str) -> Expr {
    let data_type = expr.get_type().clone();
    let condition = build_is_null(Expr::text(&format!("{MARKER_PREFIX}{spelling}")));
    Expr::call(Function::Case, vec![condition, Expr::null(data_type.clone()), expr], data_type)
}

fn is_marker(expr: &Expr) -> bool {
    let Some((Function::Case, [condition, _, _])) = expr.as_call() else { return false };
    let Some((Function::IsNull, [spelling])) = condition.as_call() else { return false };
    let spelling = spelling.as_literal().and_then(|value| value.as_text());
    spelling.is_some_and(|text| text.starts_with(MARKER_PREFIX))
}

pub fn remove_root_markers(expr: &mut Expr) {
    while is_marker(expr)
        && let Expr::Call { arguments, .. } = expr
    {
        *expr = arguments.swap_remove(2);
    }
}

pub fn remove_markers(expr: &mut Expr) {
    remove_root_markers(expr);
    if let Expr::Call { arguments, .. } = expr {
        arguments.iter_mut().for_each(remove_markers);
    }
}

pub fn are_equal_without_markers(left: &Expr, right: &Expr) -> bool {
    let [left, right] = [left, right].map(|mut expr| {
        while is_marker(expr) {
            expr = &expr.get_arguments()[2];
        }
        expr
    });
    match (left.as_call(), right.as_call()) {
        (Some((function, arguments)), Some((other_function, other_arguments))) => {
            (function, left.get_type(), arguments.len())
                == (other_function, right.get_type(), other_arguments.len())
                && std::iter::zip(arguments, other_arguments)
                    .all(|(argument, other)| are_equal_without_markers(argument, other))
        }
        _ => left == right,
    }
}

impl Binder<'_> {
    /// Runs `bind` for `syntax`, and marks the calls that it adds if the level has grouping sets.
    pub(super) fn record_spelling(
        &mut self,
        syntax: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Expr>,
    ) -> Result<Expr> {
        let operands = self.levels.last().and_then(|level| level.written_operands.as_ref());
        let Some(first_index) = operands.map(Vec::len) else { return bind(self) };
        let mut expr = bind(self)?;
        let stack = self.get_level().written_operands.get_or_insert_default();
        let operands = stack.drain(first_index..).collect();
        mark_added_calls(&mut expr, &operands, get_spelling(syntax).as_deref(), false);
        if expr.as_literal().is_some() && is_session_value(syntax) || is_stable_constant(&expr) {
            expr = add_marker(expr, &derive_column_name(syntax));
        }
        stack.push(expr.clone());
        Ok(expr)
    }
}

/// Whether `syntax`, which binds to a literal, is a call such as `now()` or `current_date`.
fn is_session_value(syntax: &ast::Expr) -> bool {
    match syntax {
        ast::Expr::Function(function) => {
            Call::parse(function).is_ok_and(|call| call.arguments.is_empty())
        }
        _ => matches!(syntax, ast::Expr::Identifier(_)),
    }
}

/// Whether `expr` is a constant for PostgreSQL's parser too, which matches no such one to a key.
pub fn is_written_constant(expr: &Expr) -> bool {
    expr.is_constant() && !has_marker(expr)
}

fn has_marker(expr: &Expr) -> bool {
    is_marker(expr) || expr.get_arguments().iter().any(has_marker)
}

/// Whether `expr` applies a function to constants that is not immutable, and so not folded, in PostgreSQL.
fn is_stable_constant(expr: &Expr) -> bool {
    use Function::{Array, Datetime, Text, Zoned};
    let Some((function, _)) = expr.as_call() else { return false };
    matches!(
        function,
        Text(TextFunction::Concat | TextFunction::ConcatWithSeparator | TextFunction::Format)
            | Array(ArrayFunction::ToString)
            | Datetime(DatetimeFunction::ToChar | DatetimeFunction::FromText)
            | Zoned(ZonedFunction::ToChar | ZonedFunction::FromText)
    ) && expr.is_constant()
}

/// Returns the literal to which PostgreSQL simplifies `expr` before it looks for keys, as for
/// `coalesce(1, x)`.
pub fn simplify_to_literal(expr: &Expr) -> Option<Expr> {
    let mut has_session_value = false;
    expr.visit(&mut |part| has_session_value |= is_marker(part) && part.is_constant());
    let mut plain = (!has_session_value).then(|| expr.clone())?;
    remove_markers(&mut plain);
    fold_constants(plain).ok().filter(|folded| folded.as_literal().is_some())
}

/// Whether PostgreSQL simplifies two conditions to the same one, as `NOT x = 1` and `x <> 1`.
pub fn are_equal_when_simplified(left: &Expr, right: &Expr) -> bool {
    let is_connective = |expr: &Expr| {
        matches!(expr.as_call(), Some((Function::Not | Function::And | Function::Or, _)))
    };
    let simplify = |expr: &Expr| {
        let is_plain_condition = *expr.get_type() == DataType::Boolean && !has_marker(expr);
        is_plain_condition.then(|| fold_constants(expr.clone()).ok())?
    };
    (is_connective(left) || is_connective(right))
        && simplify(left)
            .is_some_and(|left| left.as_call().is_some() && Some(left) == simplify(right))
}

/// Returns `None` if PostgreSQL represents `syntax` by the same operators as the bound expression.
fn get_spelling(syntax: &ast::Expr) -> Option<String> {
    use BinaryOperator::{Gt, GtEq, Lt, LtEq, Overlaps};
    use ast::Expr::*;
    match syntax {
        Function(_) | Ceil { .. } | Floor { .. } | Position { .. } | Substring { .. } => {
            Some(derive_column_name(syntax))
        }
        Overlay { .. } | Trim { .. } | AtTimeZone { .. } => Some(derive_column_name(syntax)),
        BinaryOp { left, op: Lt | LtEq | Gt | GtEq, .. } if list_row_elements(left).len() > 1 => {
            Some("row comparison".into())
        }
        BinaryOp { op: Overlaps, .. }
        | Case { operand: Some(_), .. }
        | IsTrue(_)
        | IsNotTrue(_)
        | IsFalse(_)
        | IsNotFalse(_)
        | IsUnknown(_)
        | IsNotUnknown(_)
        | IsDistinctFrom(..)
        | Between { negated: true, .. }
        | In { negated: true, .. }
        | Like { negated: true, .. }
        | ILike { negated: true, .. }
        | SimilarTo { negated: true, .. } => Some(format!("{:?}", std::mem::discriminant(syntax))),
        _ => None,
    }
}

/// Marks the calls of `expr` above its written `operands`.
fn mark_added_calls(
    expr: &mut Expr,
    operands: &HashSet<Expr>,
    spelling: Option<&str>,
    is_operator_argument: bool,
) {
    if expr.is_constant() || operands.contains(expr) {
        return;
    }
    let Expr::Call { function, arguments, .. } = expr else { return };
    let own_spelling = match function {
        // PostgreSQL adds the same casts, but its operators accept mixed dates and timestamps.
        Function::Cast | Function::Zoned(ZonedFunction::Cast) => {
            (is_operator_argument && arguments[0].get_type().is_datetime()).then_some("operand")
        }
        _ => spelling,
    };
    let is_operator = function.is_comparison()
        || matches!(
            function,
            Function::Add | Function::Subtract | Function::InList | Function::IsNotDistinctFrom
        );
    for argument in arguments {
        mark_added_calls(argument, operands, spelling, is_operator);
    }
    if let Some(spelling) = own_spelling {
        *expr = add_marker(std::mem::replace(expr, Expr::boolean(false)), spelling);
    }
}

//! Keeps apart the expressions that PostgreSQL does not match to a group key, although they bind to
//! the same tree: `mod(x, 3)` and `x % 3`, or `x = 1` and the comparison inside `nullif(x, 1)`.
//!
//! That matters only with several grouping sets, in which a key can be NULL while its columns are
//! not. A *marker* is `CASE WHEN 'spelling' IS NULL THEN NULL ELSE expr END`, which equals `expr`.
//! Grouping removes the markers.

use std::collections::HashSet;

use cutwise_expression::{
    ArrayFunction, DatetimeFunction, Expr, Function, TextFunction, ZonedFunction,
};
use cutwise_types::Result;
use sqlparser::ast::{self, BinaryOperator};

use super::Binder;
use super::comparison::list_row_elements;
use super::expression::strip_parentheses;
use super::function::Call;
use super::key_rewrites::build_negated_form;
use super::naming::derive_column_name;
use crate::predicate::build_is_null;

/// Starts the spelling in a marker. No text value contains this character.
const MARKER_PREFIX: char = '\0';
/// The spelling of forms like `NOT IN`, to which PostgreSQL later rewrites a `NOT` of the plain form.
pub const NEGATED_SPELLING: &str = "negated form";
pub const ROW_NULL_TEST_SPELLING: &str = "row NULL test";
pub const TRUTH_TEST_SPELLINGS: [&str; 3] = ["IS TRUE", "IS FALSE", "IS UNKNOWN"];

pub fn add_marker(expr: Expr, spelling: &str) -> Expr {
    let data_type = expr.get_type().clone();
    let condition = build_is_null(Expr::text(&format!("{MARKER_PREFIX}{spelling}")));
    Expr::call(Function::Case, vec![condition, Expr::null(data_type.clone()), expr], data_type)
}

/// Returns the spelling and the operand of a marker.
pub fn split_marker(expr: &Expr) -> Option<(&str, &Expr)> {
    let (Function::Case, [condition, _, operand]) = expr.as_call()? else { return None };
    let (Function::IsNull, [spelling]) = condition.as_call()? else { return None };
    Some((spelling.as_literal()?.as_text()?.strip_prefix(MARKER_PREFIX)?, operand))
}

fn is_marker(expr: &Expr) -> bool {
    split_marker(expr).is_some()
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
        match convert_to_null_test(syntax, &operands) {
            Some(test) => expr = test,
            None => mark_added_calls(&mut expr, &operands, get_spelling(syntax).as_deref(), false),
        }
        if let ast::Expr::IsNotTrue(_) | ast::Expr::IsNotFalse(_) | ast::Expr::IsNotUnknown(_) =
            syntax
            && let Some((_, negation)) = split_marker(&expr)
            && let Some((Function::Not, [test])) = negation.as_call()
        {
            expr = build_negated_form(test.clone());
        }
        if let ast::Expr::IsNull(row) | ast::Expr::IsNotNull(row) = syntax
            && list_row_elements(row).len() > 1
        {
            expr = add_marker(expr, ROW_NULL_TEST_SPELLING);
        }
        if expr.as_literal().is_some() && is_session_value(syntax) || is_stable_constant(&expr) {
            expr = add_marker(expr, &derive_column_name(syntax));
        }
        stack.push(expr.clone());
        Ok(expr)
    }
}

/// PostgreSQL's parser reads `x IS DISTINCT FROM NULL` as `x IS NOT NULL`.
fn convert_to_null_test(syntax: &ast::Expr, operands: &HashSet<Expr>) -> Option<Expr> {
    let (test, sides) = match syntax {
        ast::Expr::IsDistinctFrom(left, right) => (Function::IsNotNull, [left, right]),
        ast::Expr::IsNotDistinctFrom(left, right) => (Function::IsNull, [left, right]),
        _ => return None,
    };
    let has_null = sides.into_iter().any(|side| {
        matches!(strip_parentheses(side), ast::Expr::Value(literal) if literal.value == ast::Value::Null)
    });
    (has_null && operands.len() == 1)
        .then(|| Expr::predicate(test, operands.iter().cloned().collect()))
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
pub fn is_stable_constant(expr: &Expr) -> bool {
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
        BinaryOp { op: Overlaps, .. } | Case { operand: Some(_), .. } => {
            Some(format!("{:?}", std::mem::discriminant(syntax)))
        }
        IsTrue(_) | IsNotTrue(_) => Some(TRUTH_TEST_SPELLINGS[0].into()),
        IsFalse(_) | IsNotFalse(_) => Some(TRUTH_TEST_SPELLINGS[1].into()),
        IsUnknown(_) | IsNotUnknown(_) => Some(TRUTH_TEST_SPELLINGS[2].into()),
        IsDistinctFrom(..)
        | Between { negated: true, .. }
        | In { negated: true, .. }
        | Like { negated: true, .. }
        | ILike { negated: true, .. }
        | SimilarTo { negated: true, .. } => Some(NEGATED_SPELLING.into()),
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

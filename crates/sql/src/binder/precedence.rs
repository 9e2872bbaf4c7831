//! Refuses the operator chains that sqlparser groups differently than PostgreSQL does.

use cutwise_types::Result;
use sqlparser::ast::{self, BinaryOperator};

use super::reject_features;

pub fn check_precedence(
    left: &ast::Expr,
    operator: &BinaryOperator,
    right: &ast::Expr,
) -> Result<()> {
    // For PostgreSQL, `a ~ b || c` is `(a ~ b) || c`.
    let is_grouped_rightward = has_default_precedence(operator)
        && matches!(right, ast::Expr::BinaryOp { op, .. } if has_default_precedence(op));
    reject_features(&[
        (is_grouped_rightward, "a chain of operators such as a ~ b || c without parentheses"),
        (
            has_misparsed_prefix(left, operator, right),
            "a prefix operator in arithmetic without parentheses",
        ),
    ])
}

fn has_default_precedence(operator: &BinaryOperator) -> bool {
    use BinaryOperator::*;
    !matches!(operator, Plus | Minus | Multiply | Divide | Modulo | PGExp)
        && !matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or)
}

/// Whether sqlparser grouped a prefix operator differently than PostgreSQL does, for which
/// `@ a - b` is `@ (a - b)` and `a ^ -b ^ c` is `(a ^ -b) ^ c`.
fn has_misparsed_prefix(
    mut left: &ast::Expr,
    operator: &BinaryOperator,
    right: &ast::Expr,
) -> bool {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, PGExp, Plus};
    use ast::Expr::{BinaryOp, UnaryOp};
    while let BinaryOp { right: last, .. }
    | UnaryOp { op: ast::UnaryOperator::Minus | ast::UnaryOperator::Plus, expr: last } = left
    {
        left = last;
    }
    matches!((left, operator), (UnaryOp { .. }, Plus | Minus | Multiply | Divide | Modulo | PGExp))
        || matches!((operator, right), (PGExp, UnaryOp { expr, .. }) if matches!(**expr, BinaryOp { .. }))
}

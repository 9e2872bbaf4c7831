//! Decides whether an error in a constant expression fails the statement before it reads a row.
//!
//! As in PostgreSQL, it does if the statement spells out the expression. One that becomes constant
//! only when a column's definition is inlined fails only if a row reaches it.

use cutwise_algebra::Plan;
use cutwise_expression::{Expr, fold_constants};
use cutwise_types::Result;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConstantErrors {
    Raised,
    Deferred,
}

impl ConstantErrors {
    /// Folds the expressions of `plan`, in which nothing is inlined yet. An error is not raised
    /// here, because an inlined condition may still make its expression unreachable.
    pub fn fold_written_constants(plan: Plan) -> (Plan, Self) {
        let mut errors = Self::Deferred;
        let plan = plan.rewrite_bottom_up(&mut |operator| {
            operator.map_expressions(|expr| {
                fold_constants(expr.clone()).inspect_err(|_| errors = Self::Raised).unwrap_or(expr)
            })
        });
        (plan, errors)
    }

    pub fn fold_expression(self, expr: &mut Expr) -> Result<()> {
        match fold_constants(expr.clone()) {
            Ok(folded) => *expr = folded,
            Err(_) if self == Self::Deferred => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

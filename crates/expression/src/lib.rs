//! Scalar expressions with PostgreSQL semantics.

mod expr;
mod function;

pub use expr::{ColumnId, Expr, Field};
pub use function::Function;

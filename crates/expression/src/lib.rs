//! Scalar expressions with PostgreSQL semantics.

mod analysis;
mod coerce;
mod display;
mod enclosure;
mod evaluate;
mod expr;
mod fold;
mod function;
mod memoize;
mod range_bucket;
mod resolve;
mod resources;
mod scalar;
mod signature;
mod splitting;
mod text_buffer;
mod text_chain;
mod vector;
mod zoned;

pub use coerce::{
    Coercion, MAX_VARCHAR_LENGTH, Operand, Resolver, can_coerce, find_common_type,
    is_identity_cast, is_wrapping_cast,
};
pub use enclosure::has_enclosable_operands;
pub use evaluate::{evaluate, evaluate_all, evaluate_constant, evaluate_predicate};
pub use expr::{ColumnId, Expr, Field};
pub use fold::fold_constants;
pub use function::{
    ArrayFunction, DatetimeFunction, ElementTest, Finalizer, Function, MathFunction,
    PatternFunction, TextFunction, ZonedFunction,
};
pub use resolve::{Signature, resolve_quantified_signature, resolve_signature};
pub use signature::list_function_names;
pub use splitting::split_failed_batch;
pub use text_chain::evaluate_text_chain;

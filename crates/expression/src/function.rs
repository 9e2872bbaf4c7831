//! Scalar operators and functions.

use serde::{Deserialize, Serialize};

/// An operator or function. Its arguments have been coerced to one of its signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// Takes two or more arguments, as does `Or`.
    And,
    Or,
    Not,
    IsNull,
    IsNotNull,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    IsNotDistinctFrom,
    /// The first argument is tested against the others.
    InList,
    /// Converts the argument to the call's type, by the rules of an explicit cast.
    Cast,
    /// The arguments are pairs of a condition and a result, followed by the `ELSE` result.
    Case,
    Coalesce,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
}

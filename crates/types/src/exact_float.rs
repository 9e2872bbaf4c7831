//! Floating-point sums and products without rounding.

use dashu_int::IBig;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExactFloat {
    /// The value `mantissa * 2^exponent`. Invariant: `mantissa` is odd, or both fields are zero.
    Finite {
        mantissa: IBig,
        exponent: i32,
    },
    Infinite {
        is_negative: bool,
    },
    NotANumber,
}

//! Arbitrary-precision decimals.

use dashu_int::IBig;
use serde::{Deserialize, Serialize};

/// The value `mantissa / 10^scale`. As in PostgreSQL, `scale` is the number of digits displayed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub mantissa: IBig,
    pub scale: u16,
}

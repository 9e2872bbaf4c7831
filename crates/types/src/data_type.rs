//! SQL data types.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DataType {
    Boolean,
    SmallInt,
    Integer,
    BigInt,
    /// The precision and scale, if declared. Results of arithmetic declare none.
    Numeric(Option<(u16, u16)>),
    Real,
    Double,
    Text,
    /// The maximum number of characters, if declared.
    Varchar(Option<u32>),
    Date,
    Timestamp,
    TimestampTz,
    Interval,
    /// A one-dimensional array.
    Array(Box<DataType>),
    /// An unrounded sum of products of floating-point numbers. Only the planner creates it.
    ExactFloat,
}

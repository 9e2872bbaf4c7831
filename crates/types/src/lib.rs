//! SQL values, columns, identifiers and errors.

mod batch;
mod column;
mod data_type;
mod error;
mod exact_float;
mod identifiers;
mod numeric;
mod schema;
mod value;

pub use batch::Batch;
pub use column::{Column, ColumnData};
pub use data_type::DataType;
pub use error::{Error, Result, SqlState};
pub use exact_float::ExactFloat;
pub use identifiers::{NodeId, NodeSet, TableId};
pub use numeric::Numeric;
pub use schema::{ColumnSchema, ForeignKey, Retention, TableSchema};
pub use value::{Interval, Value};

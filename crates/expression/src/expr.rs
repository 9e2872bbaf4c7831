//! The typed expression tree.

use cutwise_types::{DataType, Value};
use serde::{Deserialize, Serialize};

use crate::Function;

/// Names a column within one plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub id: ColumnId,
    pub data_type: DataType,
}

/// A deterministic expression without subqueries, parameters or implicit casts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(Field),
    Literal { value: Value, data_type: DataType },
    Call { function: Function, arguments: Vec<Expr>, data_type: DataType },
}

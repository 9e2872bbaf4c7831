//! Window functions.

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::DataType;
use serde::{Deserialize, Serialize};

use crate::{AggregateCall, Plan, SortKey};

/// Outputs the input columns, then `calls`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Window {
    pub input: Plan,
    pub partition_by: Vec<Expr>,
    pub order_by: Vec<SortKey>,
    pub calls: Vec<(ColumnId, WindowCall)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    /// Empty for `WindowFunction::Aggregate`, whose call has the arguments.
    pub arguments: Vec<Expr>,
    pub frame: WindowFrame,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    /// The arguments are the value, the offset and the default, as for `Lead`.
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Box<AggregateCall>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowFrame {
    pub unit: FrameUnit,
    pub start: FrameBound,
    pub end: FrameBound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    Unbounded,
    CurrentRow,
    /// For `Rows` and `Groups`: negative for `PRECEDING`.
    Offset(i64),
    /// For `Range`: the sort key's value at the bound, computed from the current row.
    KeyValue(Expr),
}

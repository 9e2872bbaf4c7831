//! Aggregate functions.
//!
//! A partial aggregate is an ordinary value: `Count` and `Sum` merge by `Sum`, and `Min` and `Max`
//! by themselves. The binder expresses `avg`, variances and Boolean aggregates through those four.

use cutwise_expression::Expr;
use cutwise_types::DataType;
use serde::{Deserialize, Serialize};

use crate::SortKey;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregateCall {
    pub function: AggregateFunction,
    pub arguments: Vec<Expr>,
    pub is_distinct: bool,
    pub filter: Option<Expr>,
    /// The `ORDER BY` or `WITHIN GROUP` clause.
    pub order_by: Vec<SortKey>,
    /// How many rows each input row stands for. Only for `Mode` and the percentiles.
    pub multiplicity: Option<Expr>,
    pub data_type: DataType,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    /// Counts rows, or the rows whose argument is not NULL, as `BIGINT` or `NUMERIC`.
    Count,
    /// The exact sum, or NULL if no argument is non-NULL. Integers and integral numerics sum to
    /// `BIGINT` (range-checked once, at the end) or `NUMERIC`; floats and `ExactFloat` sum to
    /// `ExactFloat`; intervals sum to an interval.
    Sum,
    Min,
    Max,
    ArrayAgg,
    /// The arguments are the value and the separator.
    StringAgg,
    /// The argument is a constant fraction or array of fractions; `order_by` has the value.
    PercentileCont,
    PercentileDisc,
    Mode,
}

impl AggregateFunction {
    /// Whether duplicate rows leave the result unchanged.
    pub fn is_idempotent(self) -> bool {
        matches!(self, Self::Min | Self::Max)
    }

    pub fn is_order_sensitive(self) -> bool {
        matches!(self, Self::ArrayAgg | Self::StringAgg)
    }

    /// Returns the function that combines partial results of a mergeable call.
    pub fn get_merge_function(self) -> Self {
        if self == Self::Count { Self::Sum } else { self }
    }
}

impl AggregateCall {
    /// Whether the results over the parts of a group determine the result over the group.
    pub fn is_mergeable(&self) -> bool {
        use AggregateFunction::{Count, Sum};
        self.function.is_idempotent() || matches!(self.function, Count | Sum) && !self.is_distinct
    }
}

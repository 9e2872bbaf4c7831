//! The relational plan that is bound, optimized, distributed and executed.

mod aggregate;
mod builder;
mod columns;
mod display;
mod distribution;
mod exchange;
mod marginals;
mod plan;
mod range_condition;
mod ranking;
mod representation;
mod statistics;
mod time_order;
mod traversal;
mod value_sketch;
mod variation;
mod window;

pub use aggregate::{AggregateCall, AggregateFunction};
pub use builder::pass_fields;
pub use columns::{ColumnAllocator, rename_columns};
pub use distribution::{FrequentValues, Histogram, convert_to_float};
pub use exchange::{
    Combine, DistributedPlan, Exchange, ExchangeKind, KeyRanges, KeySource, Lookup, RouteIndex,
    Shuffle, SizeLimit,
};
pub use marginals::{FactorChanges, FactorFilter, FactorSource, InferenceArguments, Marginals};
pub use plan::{
    Aggregate, Join, JoinKey, JoinKind, Plan, Recursive, RelationId, Scan, ScanColumn, SortKey,
};
pub use range_condition::RangeCondition;
pub use ranking::Ranking;
pub use representation::{build_representation_key, has_distinguishable_equal_values};
pub use statistics::{
    ColumnSize, ColumnStatistics, HolderStatistics, MAX_LISTED_HOLDERS, MAX_PRIVATE_HOLDER_COUNT,
    ScanSize, Statistics, TableStatistics,
};
pub use time_order::find_time_column;
pub use value_sketch::ValueSketch;
pub use variation::{Agreement, distinguishes_equal_values, may_vary, may_vary_in_representatives};
pub use window::{FrameBound, FrameUnit, Window, WindowCall, WindowFrame, WindowFunction};

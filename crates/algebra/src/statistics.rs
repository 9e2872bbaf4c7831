//! What the planner knows about the data. Statistics affect cost only, never an answer.

use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr};
use cutwise_types::{NodeId, TableId, TableSchema, Value};
use serde::{Deserialize, Serialize};

use crate::{FrequentValues, Histogram, KeySource, ValueSketch};

/// A key with more holders is *widespread*: messages between each pair cost more than a tree.
pub const MAX_LISTED_HOLDERS: usize = 16;
/// This many holders of a value on average are one holder, within the error of the distinct counts.
pub const MAX_PRIVATE_HOLDER_COUNT: f64 = 1.2;

pub trait Statistics {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>>;

    /// Describes a `ToHolders` exchange from `source` to `target`, or a `ToOwner` exchange if they
    /// are equal. Returns `None` until their holder index is built.
    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics>;

    /// Returns the share of the build of an index, or of the fill of slices, that a query is charged.
    fn get_setup_share(&self) -> f64;

    /// Returns the share of their requesters' keys that the lookup slices `name` probably cover.
    fn get_filled_share(&self, name: u64) -> f64;

    /// Returns the mean size of a key of `source` in the encoded set of one node's keys, if a holder
    /// index has measured it.
    fn get_key_bytes(&self, _source: &KeySource) -> Option<f64> {
        None
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableStatistics {
    pub row_count: u64,
    /// Every home that has rows, largest first.
    pub fragment_row_counts: Vec<(NodeId, u64)>,
    pub columns: Vec<ColumnStatistics>,
}

impl TableStatistics {
    /// Whether the values of `column` have nearly as many holders as they would if rows were placed
    /// at random. Values with one row each give no evidence.
    pub fn is_scattered(&self, column: &ColumnStatistics) -> bool {
        let fragment_count = self.fragment_row_counts.len().max(1) as f64;
        let distinct_count = column.distinct_count.max(1) as f64;
        let rows_per_key = self.row_count as f64 / distinct_count;
        let random_count = fragment_count * (1.0 - (1.0 - 1.0 / fragment_count).powf(rows_per_key));
        let holder_count = column.fragment_distinct_sum as f64 / distinct_count;
        holder_count > random_count.midpoint(1.0).max(MAX_PRIVATE_HOLDER_COUNT)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// The estimated number of distinct values in the whole table.
    pub distinct_count: u64,
    /// The sum over fragments of the estimated number of distinct values in each.
    pub fragment_distinct_sum: u64,
    pub null_count: u64,
    /// Only of numbers and times, so that no stored text is copied to other nodes.
    pub range: Option<(Value, Value)>,
    /// Whether the values are integers, and the ranges of different fragments overlap little.
    pub is_clustered: bool,
    /// The mean size of an encoded value.
    pub encoded_bytes: f32,
    /// A low estimate of the probability that two rows have the same non-NULL value.
    pub collision_probability: f32,
    pub histogram: Histogram,
    pub frequent_values: FrequentValues,
    pub sketch: ValueSketch,
}

impl KeySource {
    /// Returns `None` unless `schema` has `columns`, of which there is at least one.
    pub fn from_columns(schema: &TableSchema, columns: &[usize]) -> Option<Self> {
        let define_key = |&index: &usize| {
            Some(Expr::column(ColumnId(index as u32), schema.columns.get(index)?.data_type.clone()))
        };
        let keys = columns.iter().map(define_key).collect::<Option<Vec<_>>>()?;
        (!keys.is_empty()).then_some(Self { table: schema.id, keys })
    }
}

/// What the sizing pass measured of one filtered scan, on all its homes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ScanSize {
    pub row_count: f64,
    /// The most stored rows that one sampled row stands for. At 1, `row_count` is exact.
    pub max_row_weight: f64,
    /// The homes that have rows.
    pub node_count: u32,
    /// The rows of the few largest homes, largest first.
    pub largest_homes: Vec<(NodeId, f32)>,
    /// One for each requested column. `None` if a home could not afford to read it.
    pub columns: Vec<Option<ColumnSize>>,
}

impl ScanSize {
    pub fn get_standard_error(&self) -> f64 {
        (self.row_count * (self.max_row_weight - 1.0)).sqrt()
    }

    /// The estimate decides only within one standard error, or what is too rare for the sample.
    pub fn correct_estimate(&self, estimated_row_count: f64) -> f64 {
        let error = self.get_standard_error();
        estimated_row_count
            .min(self.row_count + error + self.max_row_weight - 1.0)
            .max(self.row_count - error)
            .max(1.0)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ColumnSize {
    pub distinct_count: f64,
    /// As in [`ColumnStatistics`], as is `collision_probability`.
    pub fragment_distinct_sum: f64,
    pub collision_probability: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderStatistics {
    /// The sum over nodes of their distinct source keys.
    pub key_count: u64,
    /// The number of (key, sender, other receiver) triples, without widespread keys.
    pub transfer_count: u64,
    /// The number of (sender, other receiver) pairs, each of which costs one routed message.
    pub pair_count: u64,
    /// The most hops between the nodes of such a pair.
    pub max_hop_count: u32,
    /// The sum over nodes of their keys with so many holders that their rows travel up and down a
    /// tree. Only keys that both `source` and `target` have are counted.
    pub widespread_key_count: u64,
}

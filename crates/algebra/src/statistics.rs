//! What the planner knows about the data. Statistics affect cost only, never an answer.

use std::sync::Arc;

use cutwise_types::{Column, NodeId, TableId, Value, mix_bits};
use serde::{Deserialize, Serialize};

use crate::KeySource;

pub trait Statistics {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>>;

    /// Describes a `ToHolders` exchange from `source` to `target`, or a `ToOwner` exchange if they
    /// are equal. Returns `None` until their holder index is built.
    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics>;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TableStatistics {
    pub row_count: u64,
    /// Every home that has rows, largest first.
    pub fragment_row_counts: Vec<(NodeId, u64)>,
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// The estimated number of distinct values in the whole table.
    pub distinct_count: u64,
    /// The sum over fragments of the estimated number of distinct values in each.
    pub fragment_distinct_sum: u64,
    pub null_count: u64,
    pub range: Option<(Value, Value)>,
    /// The mean size of an encoded value.
    pub encoded_bytes: f32,
    /// All sampled columns of a table have the same rows.
    pub sample: Option<Arc<ColumnSample>>,
}

/// One column of a uniform sample of a table's rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnSample {
    pub values: Arc<Column>,
    /// The indexes of `values` in ascending order, with ties in random order.
    pub sorted_rows: Vec<u16>,
    /// A low estimate of the probability that two rows have the same non-NULL value.
    pub collision_probability: f64,
}

impl ColumnSample {
    pub fn new(column: Arc<Column>) -> Self {
        let values = column.to_values();
        let get_value = |row: &u16| &values[usize::from(*row)];
        let mut sorted_rows: Vec<u16> = (0..=u16::MAX).take(values.len()).collect();
        sorted_rows.sort_by_key(|&row| mix_bits(row.into()));
        sorted_rows.sort_by(|left, right| get_value(left).compare(get_value(right)));
        let pair_count = (sorted_rows.chunk_by(|left, right| get_value(left) == get_value(right)))
            .filter(|run| !get_value(&run[0]).is_null())
            .map(|run| run.len() * (run.len() - 1) / 2)
            .sum::<usize>() as f64;
        let all_pair_count = (values.len().pow(2) / 2).max(1) as f64;
        let collision_probability =
            (pair_count - 2.0 * pair_count.sqrt()).max(0.0) / all_pair_count;
        Self { values: column, sorted_rows, collision_probability }
    }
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

//! What the planner knows about the data. Statistics affect cost only, never an answer.

use std::sync::Arc;

use cutwise_types::{NodeId, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::KeySource;

pub trait Statistics {
    fn get_table(&self, table: TableId) -> Option<Arc<TableStatistics>>;

    /// Describes a `ToHolders` exchange from `source` to `target`, or a `ToOwner` exchange if they
    /// are equal. Returns `None` until their holder index is built.
    fn get_holders(&self, source: &KeySource, target: &KeySource) -> Option<HolderStatistics>;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableStatistics {
    pub row_count: u64,
    pub nonempty_fragment_count: u32,
    /// Up to eight homes with their row counts, largest first.
    pub largest_fragments: Vec<(NodeId, u64)>,
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnStatistics {
    /// The estimated number of distinct values in the whole table.
    pub distinct_count: u64,
    /// The sum over fragments of the estimated number of distinct values in each.
    pub fragment_distinct_sum: u64,
    pub null_count: u64,
    pub range: Option<(Value, Value)>,
    /// The mean size of an encoded value.
    pub encoded_bytes: f32,
    pub majority: Option<Majority>,
}

/// The value that over half of a column's non-NULL rows have, by a sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Majority {
    /// From `hash_rows`.
    pub value_hash: u64,
    pub row_count: u64,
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

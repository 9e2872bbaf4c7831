//! Synchronous relational operators over the rows of one node.
#![allow(unused_variables)]

mod context;
mod memory;
mod relation;

pub use context::{LocalContext, NodeResources};
use cutwise_algebra::{Combine, Plan, TableStatistics};
use cutwise_expression::Field;
use cutwise_segment::TableSnapshot;
use cutwise_types::{Batch, NodeId, Result};
pub use memory::{MemoryBudget, Reservation};
pub use relation::Relation;

pub struct PartialCache;

impl PartialCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self
    }
}

/// Runs a subtree without `Exchange`, `Lookup` or `Marginals`, whose root is active on the rank.
pub fn execute_local(plan: &Plan, context: &LocalContext) -> Result<Relation> {
    todo!()
}

/// Runs only the root operator of `plan` (`Filter`, `Project`, `Join`, `Aggregate`, `Window`,
/// `Sort`, `UnionAll`, `Unnest` or a leaf) on the results of its children, in their order.
pub fn apply_operator(
    plan: &Plan,
    inputs: Vec<Relation>,
    context: &LocalContext,
) -> Result<Relation> {
    todo!()
}

/// Reduces the `batches` that meet on a node during an exchange. All have the columns `fields`.
pub fn combine_batches(
    combine: &Combine,
    fields: &[Field],
    batches: &[Batch],
    context: &LocalContext,
) -> Result<Batch> {
    todo!()
}

/// A set of rows under `IS NOT DISTINCT FROM`.
pub struct RowSet;

impl RowSet {
    pub fn new(column_count: usize, memory: &MemoryBudget) -> Self {
        todo!()
    }

    /// Adds the rows of `batch`, and returns those that were absent, once each.
    pub fn insert_rows(&mut self, batch: &Batch) -> Result<Batch> {
        todo!()
    }
}

/// The statistics of one table on a set of homes. The default describes no home.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct FragmentSummary {}

impl FragmentSummary {
    pub fn merge(&mut self, other: &Self) {
        todo!()
    }

    pub fn finish(&self) -> TableStatistics {
        todo!()
    }
}

pub fn summarize_fragment(
    home: NodeId,
    column_count: usize,
    snapshot: &TableSnapshot,
) -> FragmentSummary {
    todo!()
}

//! The rows that can change the answer of a query, so that its fences delay no other insertion.
//!
//! An answer is the same with and without a row that fails the filters of all its scans. The snapshot
//! may therefore be said to include that row. See journal/narrow-fences.md.

use std::cmp::Ordering;
use std::mem::discriminant;

use cutwise_encoding::decode_batch;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{Batch, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::fragment::entry::{RowsReference, TableChange};

/// Accepts at least the rows that a query reads. The default accepts every row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadFilter {
    /// A row is accepted if it satisfies one of its table's conjunctions, or its table is not listed.
    pub tables: Vec<(TableId, Vec<Conjunction>)>,
}

pub type Conjunction = Vec<Comparison>;

/// Compares a stored column with a value of its type. It is false for NULL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Comparison {
    column_index: usize,
    /// Has the bit of each accepted ordering of the column's value relative to `value`.
    ordering_mask: u8,
    value: Value,
}

/// The changes of an entry, decoded once for all fences.
pub(crate) struct ChangedRows {
    /// `None` stands for rows whose values are not in the entry: deleted ones, and those of segments.
    tables: Vec<(TableId, Option<Vec<Batch>>)>,
}

fn get_ordering_bit(ordering: Ordering) -> u8 {
    1 << (ordering as i8 + 1)
}

impl Comparison {
    pub fn new(
        column_index: usize,
        accepts_ordering: impl Fn(Ordering) -> bool,
        value: Value,
    ) -> Self {
        let orderings = [Ordering::Less, Ordering::Equal, Ordering::Greater].into_iter();
        let accepted = orderings.filter(|&ordering| accepts_ordering(ordering));
        Self { column_index, ordering_mask: accepted.map(get_ordering_bit).sum(), value }
    }

    fn may_accept_row(&self, batch: &Batch, row: usize) -> bool {
        // The writer may not know of the column yet.
        let Some(column) = batch.columns.get(self.column_index) else { return true };
        let value = column.get_value(row);
        !value.is_null()
            && (discriminant(&value) != discriminant(&self.value)
                || self.ordering_mask & get_ordering_bit(value.compare(&self.value)) != 0)
    }
}

impl ReadFilter {
    /// Whether `rows` may change the answer of a query that reads `read_tables` through this filter.
    pub(crate) fn may_accept_rows(&self, read_tables: &[TableId], rows: &ChangedRows) -> bool {
        let mut changes = rows.tables.iter().filter(|(table, _)| read_tables.contains(table));
        changes.any(|(table, batches)| {
            let condition = self.tables.iter().find(|(other, _)| other == table);
            condition.zip(batches.as_ref()).is_none_or(|((_, conjunctions), batches)| {
                batches.iter().any(|batch| may_accept_batch(conjunctions, batch))
            })
        })
    }
}

fn may_accept_batch(conjunctions: &[Conjunction], batch: &Batch) -> bool {
    let skipped_count = usize::from(is_fault_planted(PlantedFault::NarrowFence));
    conjunctions.iter().skip(skipped_count).any(|conjunction| {
        (0..batch.row_count)
            .any(|row| conjunction.iter().all(|comparison| comparison.may_accept_row(batch, row)))
    })
}

impl ChangedRows {
    pub fn from_changes(changes: &[TableChange]) -> Self {
        let decode_rows = |rows: &RowsReference| match rows {
            RowsReference::Inline(bytes) => decode_batch(bytes).ok(),
            RowsReference::Segment { .. } | RowsReference::SparseSegment { .. } => None,
        };
        let changes = changes.iter().map(|change| {
            let batches = || change.inserted.iter().map(decode_rows).collect();
            (change.table, change.deleted.is_empty().then(batches).flatten())
        });
        Self { tables: changes.collect() }
    }
}

//! The rows that can change the answer of a query, so that its fences delay no other insertion.
//!
//! An answer is the same with and without a row that fails the filters of all its scans. The snapshot
//! may therefore be said to include that row. See journal/design/narrow-fences.md.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::mem::discriminant;

use cutwise_encoding::decode_batch;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_types::{Batch, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::fragment::entry::{RowsReference, TableChange};

/// A union of filters replaces more conjunctions of a table by their common bounds.
const MAX_UNITED_CONJUNCTION_COUNT: usize = 3;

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
    /// Returns a short filter that accepts each row that one of `filters` accepts in its tables.
    pub fn unite_filters(filters: &[(&Self, &[TableId])]) -> Self {
        let tables = BTreeSet::from_iter(filters.iter().flat_map(|(_, tables)| *tables));
        let unite_conditions = |table: &TableId| {
            let mut conjunctions: Vec<Conjunction> = Vec::new();
            for (filter, _) in filters.iter().filter(|(_, tables)| tables.contains(table)) {
                let (_, own) = filter.tables.iter().find(|(other, _)| other == table)?;
                conjunctions.extend(own.iter().cloned());
            }
            if conjunctions.len() > MAX_UNITED_CONJUNCTION_COUNT {
                conjunctions = vec![compute_common_bounds(&conjunctions)];
            }
            Some((*table, conjunctions))
        };
        Self { tables: tables.into_iter().filter_map(unite_conditions).collect() }
    }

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

/// Returns the lower and upper bounds of columns that each of `conjunctions` implies.
fn compute_common_bounds(conjunctions: &[Conjunction]) -> Conjunction {
    let columns = BTreeSet::from_iter(conjunctions[0].iter().map(|first| first.column_index));
    let find_common_bound = |column_index, rejected: Ordering| {
        let is_bound = |comparison: &&Comparison| {
            comparison.column_index == column_index
                && comparison.ordering_mask & get_ordering_bit(rejected) == 0
        };
        let mut widest = &conjunctions[0].iter().find(is_bound)?.value;
        for conjunction in conjunctions {
            let value = &conjunction.iter().find(is_bound)?.value;
            if discriminant(value) != discriminant(widest) {
                return None;
            }
            widest = if value.compare(widest) == rejected { value } else { widest };
        }
        Some(Comparison::new(column_index, |ordering| ordering != rejected, widest.clone()))
    };
    let bounds = columns.into_iter().flat_map(|column_index| {
        [Ordering::Less, Ordering::Greater]
            .map(|rejected| find_common_bound(column_index, rejected))
    });
    bounds.flatten().collect()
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_union_accepts_each_row_that_one_of_its_filters_accepts() {
        let (tables, mut rejected_count) = ([TableId(1)], 0);
        for seed in 0..300 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let filters = [(); 5].map(|()| {
                let conjunction = [0, 0, 0, 1].map(|column_index| Comparison {
                    column_index,
                    ordering_mask: random.random_range(1..7),
                    value: Value::Integer(random.random_range(1..5)),
                });
                ReadFilter { tables: vec![(tables[0], vec![conjunction.into()])] }
            });
            let union =
                ReadFilter::unite_filters(&filters.each_ref().map(|filter| (filter, &tables[..])));
            for number in 0..36 {
                let batch = Batch::from_rows(2, &[[number / 6, number % 6].map(Value::Integer)]);
                let rows = ChangedRows { tables: vec![(tables[0], Some(vec![batch]))] };
                if !union.may_accept_rows(&tables, &rows) {
                    assert!(
                        !filters.iter().any(|filter| filter.may_accept_rows(&tables, &rows)),
                        "seed {seed}"
                    );
                    rejected_count += 1;
                }
            }
        }
        assert!(rejected_count > 300, "only {rejected_count} rows were rejected");
    }
}

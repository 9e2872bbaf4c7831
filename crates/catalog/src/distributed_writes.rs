//! The outcomes of transactions that write to several homes.
//!
//! Such a write is a prepared transaction with a number. It is committed if `Commit` has recorded that
//! number, and aborted if the transaction has ended in any other way. No outcome is ever forgotten, so a
//! copy of any age can look up its intents. A commit extends a range, and only an abort adds one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cutwise_types::{Error, NodeSet, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::CatalogSnapshot;
use crate::transactions::create_aborted_error;

/// More writes than this are not among the changes that a recovery discards.
const NUMBER_MARGIN: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistributedWrite {
    pub number: u64,
    /// No other distributed write to one of these is prepared, so queries find gaps between them.
    pub tables: BTreeSet<TableId>,
    /// The homes with rows in tables that it creates. A removal does not count those, and must wait.
    pub(crate) new_table_homes: NodeSet,
    /// Whether the write is repeated after a conflict. The homes then postpone their own deletions.
    pub has_priority: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteNumbers {
    pub next_number: u64,
    /// Ascending, and not adjacent.
    pub committed_ranges: Arc<Vec<Range<u64>>>,
}

impl WriteNumbers {
    pub(crate) fn record_commit(&mut self, number: u64) {
        let ranges = Arc::make_mut(&mut self.committed_ranges);
        let first_index = ranges.partition_point(|range| range.end < number);
        let end_index = ranges.partition_point(|range| range.start <= number + 1);
        let merged =
            ranges[first_index..end_index].iter().fold(number..number + 1, |all, range| {
                all.start.min(range.start)..all.end.max(range.end)
            });
        ranges.splice(first_index..end_index, [merged]);
    }

    /// Keeps the number of a lost write, which counts as aborted, from being assigned again.
    pub(crate) fn skip_lost_numbers(&mut self) {
        self.next_number += NUMBER_MARGIN;
    }
}

impl CatalogSnapshot {
    /// Iterates over the undecided writes, each with the id of its transaction.
    pub fn iterate_distributed_writes(&self) -> impl Iterator<Item = (u64, &DistributedWrite)> {
        let transactions = self.prepared_transactions.iter();
        transactions.filter_map(|(&id, prepared)| Some((id, prepared.distributed_write.as_ref()?)))
    }

    pub(crate) fn distribute_transaction(
        &mut self,
        id: u64,
        tables: &BTreeSet<TableId>,
        new_table_homes: &NodeSet,
        has_priority: bool,
    ) -> Result<()> {
        let mut others = self.iterate_distributed_writes().filter(|&(other_id, _)| other_id != id);
        let shared_table = others.find_map(|(_, other)| other.tables.intersection(tables).next());
        if let Some(table) = shared_table.and_then(|&table| self.get_table_by_id(table)) {
            let message =
                format!("another write to several homes of \"{}\" is committing", table.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        drop(others);
        let prepared = self.prepared_transactions.get_mut(&id).ok_or_else(create_aborted_error)?;
        prepared.distributed_write.get_or_insert_with(|| {
            let number = self.write_numbers.next_number;
            self.write_numbers.next_number += 1;
            DistributedWrite {
                number,
                tables: tables.clone(),
                new_table_homes: new_table_homes.clone(),
                has_priority,
            }
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commits_in_any_order_leave_one_range_between_two_aborts() {
        let mut numbers = WriteNumbers::default();
        [5, 0, 2, 1, 7, 4].into_iter().for_each(|number| numbers.record_commit(number));
        assert_eq!(*numbers.committed_ranges, [0..3, 4..6, 7..8]);
    }
}

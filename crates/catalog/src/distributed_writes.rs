//! The outcomes of transactions that write to several homes.
//!
//! Such a write is a prepared transaction with a number. It is committed if `Commit` has recorded that
//! number, and aborted if the transaction has ended in any other way. No outcome is ever forgotten, so a
//! copy of any age can look up its intents. A commit extends a range, and only an abort adds one.

use std::collections::BTreeSet;
use std::ops::Range;

use cutwise_types::{Error, NodeSet, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::transactions::create_aborted_error;
use crate::{CatalogSnapshot, NumberRanges};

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
    pub committed: NumberRanges,
}

impl WriteNumbers {
    /// Keeps the number of a lost write from being assigned again. Returns the skipped numbers.
    pub(crate) fn skip_lost_numbers(&mut self) -> Range<u64> {
        self.next_number += NUMBER_MARGIN;
        self.next_number - NUMBER_MARGIN..self.next_number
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

    pub(crate) fn record_commit(&mut self, number: u64) {
        self.write_numbers.committed.insert_range(number..number + 1);
        self.lost_commits.remove_numbers(&NumberRanges::from_iter([number]));
    }

    pub(crate) fn record_refill(&mut self, table: TableId, base_version: u64) -> Result<()> {
        let Some(schema) = self.get_table_by_id(table) else { return Ok(()) };
        if self.refill_versions.get(&table).is_some_and(|&version| version > base_version) {
            let message =
                format!("a concurrent transaction replaced the rows of \"{}\"", schema.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        self.refill_versions.insert(table, self.version + 1);
        Ok(())
    }
}

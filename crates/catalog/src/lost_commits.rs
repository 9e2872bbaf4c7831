//! Writes whose commits may be among the changes that the voters have lost.
//!
//! The outcome of such a write to several homes is *unknown*: no voter aborts it, and its homes refuse
//! reads of its tables. A node whose earlier snapshot has the outcome reports it. Otherwise only an
//! operator ends the write, and a later report that contradicts that makes answers warn.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_types::{NodeId, NodeSet, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::{CatalogChange, CatalogSnapshot, NumberRanges, TransactionStep};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostCommits {
    /// Those of the writes that were undecided at a loss, and those that lost changes may have assigned.
    pub unknown_numbers: NumberRanges,
    /// For each of those that is known to belong to a write, the homes that may have prepared it.
    pub waiting_homes: BTreeMap<u64, NodeSet>,
    /// The homes that may have aborted their part of a committed write, or the reverse.
    pub incomplete_homes: NodeSet,
    /// The replicated tables that may lack writes.
    pub incomplete_tables: BTreeSet<TableId>,
}

/// Outcomes that a node has learned before the voters lost them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeReport {
    committed_numbers: NumberRanges,
    aborted_numbers: NumberRanges,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostCommitChange {
    /// Does what [`CatalogChange::SkipLostChanges`] does, and marks the skipped write numbers as unknown.
    /// Without `may_lack_commits`, the skip is only a precaution, and undecided writes end as usual.
    SkipChanges {
        flooded: Option<Arc<CatalogSnapshot>>,
        may_lack_commits: bool,
    },
    /// The fragment of `home` has an intent with the unknown `number`.
    AddWaitingHome {
        number: u64,
        home: NodeId,
    },
    ReportOutcomes(OutcomeReport),
    /// Ends the warnings of `homes` and `tables`, and aborts the writes that one of `homes` waits for.
    Acknowledge {
        homes: NodeSet,
        tables: BTreeSet<TableId>,
    },
}

impl From<LostCommitChange> for CatalogChange {
    fn from(change: LostCommitChange) -> Self {
        Self::LostCommits(change)
    }
}

impl LostCommits {
    pub fn list_waiting_homes(&self) -> NodeSet {
        self.waiting_homes.values().flat_map(NodeSet::iter).collect()
    }

    pub(crate) fn remove_numbers(&mut self, numbers: &NumberRanges) {
        self.unknown_numbers = self.unknown_numbers.difference(numbers);
        self.waiting_homes.retain(|&number, _| !numbers.contains(number));
    }
}

impl CatalogSnapshot {
    /// Whether the prepared transaction `id` is a write whose outcome the voters may have lost.
    pub fn is_outcome_unknown(&self, id: u64) -> bool {
        self.iterate_distributed_writes().any(|(other_id, write)| {
            other_id == id && self.lost_commits.unknown_numbers.contains(write.number)
        })
    }

    fn list_open_numbers(&self) -> NumberRanges {
        let numbers = self.iterate_distributed_writes().map(|(_, write)| write.number);
        self.lost_commits.unknown_numbers.union(&numbers.collect())
    }

    fn list_aborted_numbers(&self) -> NumberRanges {
        let numbers = NumberRanges::from_iter(std::iter::once(0..self.write_numbers.next_number));
        numbers.difference(&self.write_numbers.committed).difference(&self.list_open_numbers())
    }

    /// Returns the outcomes that `earlier` has and this snapshot lacks, if there are any.
    pub(crate) fn find_lost_outcomes(&self, earlier: &Self) -> Option<OutcomeReport> {
        let committed = &earlier.write_numbers.committed;
        let report = OutcomeReport {
            committed_numbers: committed.difference(&self.write_numbers.committed),
            aborted_numbers: earlier
                .list_aborted_numbers()
                .difference(&self.list_aborted_numbers()),
        };
        (report != OutcomeReport::default()).then_some(report)
    }

    /// Whether a write of `report` has the opposite outcome here.
    pub(crate) fn contradicts_report(&self, report: &OutcomeReport) -> bool {
        !(report.committed_numbers.intersection(&self.list_aborted_numbers()).is_empty()
            && report.aborted_numbers.intersection(&self.write_numbers.committed).is_empty())
    }

    pub(crate) fn apply_lost_commit_change(&mut self, change: &LostCommitChange) -> Result<()> {
        match change {
            LostCommitChange::SkipChanges { flooded, may_lack_commits } => {
                if let Some(numbers) = self.skip_lost_changes(flooded.as_deref()) {
                    self.lost_commits.unknown_numbers.insert_range(numbers);
                    if *may_lack_commits {
                        self.suspend_undecided_writes();
                        self.lost_commits.incomplete_tables.extend(self.replicated.tables.keys());
                    }
                }
            }
            &LostCommitChange::AddWaitingHome { number, home } => {
                if self.lost_commits.unknown_numbers.contains(number) {
                    self.lost_commits.waiting_homes.entry(number).or_default().insert(home);
                }
            }
            LostCommitChange::ReportOutcomes(report) => {
                if self.contradicts_report(report) {
                    self.lost_commits.incomplete_homes = self.list_started_nodes();
                }
                self.abort_writes(&report.aborted_numbers);
                self.commit_writes(&report.committed_numbers)?;
            }
            LostCommitChange::Acknowledge { homes, tables } => {
                let LostCommits { waiting_homes, incomplete_homes, incomplete_tables, .. } =
                    &mut self.lost_commits;
                let is_acknowledged =
                    |_: &u64, all: &mut NodeSet| !all.intersection(homes).is_empty();
                let writes = BTreeMap::from_iter(waiting_homes.extract_if(.., is_acknowledged));
                incomplete_homes.extend(writes.values().flat_map(NodeSet::iter));
                *incomplete_homes = incomplete_homes.difference(homes);
                incomplete_tables.retain(|table| !tables.contains(table));
                self.abort_writes(&writes.into_keys().collect());
            }
        }
        Ok(())
    }

    fn suspend_undecided_writes(&mut self) {
        let mut transactions = std::mem::take(&mut self.prepared_transactions);
        for prepared in transactions.values_mut() {
            let Some(write) = &mut prepared.distributed_write else { continue };
            let tables = write.tables.iter().filter_map(|&id| self.get_table_by_id(id));
            let mut homes = tables.fold(write.new_table_homes.clone(), |all, table| {
                all.union(&self.list_homes(table))
            });
            homes.insert(prepared.coordinator);
            // Changes of other rows would otherwise wait for it in vain.
            write.has_priority = false;
            self.lost_commits.unknown_numbers.insert_range(write.number..write.number + 1);
            self.lost_commits.waiting_homes.insert(write.number, homes);
        }
        self.prepared_transactions = transactions;
    }

    fn abort_writes(&mut self, numbers: &NumberRanges) {
        self.prepared_transactions.retain(|_, prepared| {
            prepared.distributed_write.as_ref().is_none_or(|write| !numbers.contains(write.number))
        });
        self.lost_commits.remove_numbers(numbers);
    }

    fn commit_writes(&mut self, numbers: &NumberRanges) -> Result<()> {
        let numbers = numbers.intersection(&self.list_open_numbers());
        let writes = self.iterate_distributed_writes();
        let ids = writes.filter(|(_, write)| numbers.contains(write.number)).map(|(id, _)| id);
        for id in Vec::from_iter(ids) {
            self.apply_transaction_step(id, &TransactionStep::Commit)?;
        }
        self.write_numbers.committed = self.write_numbers.committed.union(&numbers);
        self.lost_commits.remove_numbers(&numbers);
        Ok(())
    }
}

//! The DDL of SQL transactions, which commits in one step or is prepared first.
//!
//! A prepared transaction has reserved the ids of its tables and locked some names. It can commit
//! at any time, because the catalog refuses every change that would prevent that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cutwise_runtime::encode_message;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{AccessChange, CatalogChange, CatalogSnapshot, DistributedWrite, NameLocks, View};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaTransaction {
    /// The fingerprint of each name that `changes` rely on, before the first of them.
    pub expected_relations: BTreeMap<String, u64>,
    /// None of them is a `Batch`.
    pub changes: Vec<CatalogChange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparedTransaction {
    transaction: SchemaTransaction,
    /// The node of the transaction's session.
    pub coordinator: NodeId,
    pub(crate) locks: NameLocks,
    /// The ids of the tables that it creates, in order.
    pub table_ids: Range<TableId>,
    /// Once set, the transaction commits if and only if the coordinator's fragment of this unnamed
    /// table gets a row. That row is in the log entry of the transaction's other rows.
    pub marker_table: Option<TableId>,
    /// Set if the rows are on other homes than the coordinator, and depend on this transaction's outcome.
    #[serde(deserialize_with = "crate::file::decode_since_version_6")]
    pub distributed_write: Option<DistributedWrite>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStep {
    /// Commits a transaction that was not prepared.
    Apply(SchemaTransaction),
    Prepare {
        transaction: SchemaTransaction,
        coordinator: NodeId,
        locks: NameLocks,
    },
    /// Reserves the marker table, and so leaves the outcome to the coordinator's log.
    Delegate,
    Commit,
    /// Has no effect unless `is_delegated` agrees with the transaction's state, nor if the voters may
    /// have lost its outcome.
    Abort {
        is_delegated: bool,
    },
    /// Makes a prepared transaction a [`DistributedWrite`]. Fails with 40001 while another has one of `tables`.
    Distribute {
        tables: BTreeSet<TableId>,
        new_table_homes: NodeSet,
        has_priority: bool,
    },
}

impl TransactionStep {
    pub fn apply_to(self, id: u64) -> CatalogChange {
        CatalogChange::TransactionStep { id, step: self }
    }
}

impl SchemaTransaction {
    /// Makes the transaction fail unless `name` keeps the definition, or the absence, that it has
    /// in the committed `catalog`. The first call for a name counts.
    pub fn expect_relation(&mut self, catalog: &CatalogSnapshot, name: &str) {
        let entry = self.expected_relations.entry(name.to_owned());
        entry.or_insert_with(|| catalog.compute_relation_fingerprint(name));
    }
}

impl PreparedTransaction {
    pub(crate) fn get_changes(&self) -> &[CatalogChange] {
        &self.transaction.changes
    }

    pub(crate) fn list_reserved_table_ids(&self) -> impl Iterator<Item = TableId> {
        (self.table_ids.start.0..self.table_ids.end.0).map(TableId).chain(self.marker_table)
    }
}

pub(crate) fn create_conflict_error(name: &str) -> Error {
    let message = format!("relation \"{name}\" was changed by a concurrent transaction");
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}

pub(crate) fn create_aborted_error() -> Error {
    let message = "the transaction was rolled back while its node was unreachable";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}

impl CatalogSnapshot {
    /// Fails with 40001 if the transaction `id`, which has not committed, is no longer prepared.
    pub fn get_prepared_transaction(&self, id: u64) -> Result<&PreparedTransaction> {
        self.prepared_transactions.get(&id).ok_or_else(create_aborted_error)
    }

    /// Returns this version as `transaction` sees it, with its new tables numbered from `first_id`.
    pub fn preview_transaction(
        &self,
        transaction: &SchemaTransaction,
        first_id: TableId,
    ) -> Result<Self> {
        let mut next = Self { next_table_id: first_id, ..self.clone() };
        next.apply_conditionally(transaction, &CatalogChange::Batch(transaction.changes.clone()))?;
        next.check_administrator_remains(self).map(|()| next)
    }

    /// As [`Self::apply_change`], but keeps the version and ignores the prepared transactions.
    pub fn preview_change(&self, change: &CatalogChange) -> Result<Self> {
        let mut next = self.clone();
        next.apply_in_place(change)?;
        next.check_administrator_remains(self).map(|()| next)
    }

    pub(crate) fn apply_transaction_step(&mut self, id: u64, step: &TransactionStep) -> Result<()> {
        match step {
            TransactionStep::Apply(transaction) => {
                self.commit_transaction(id, transaction, &BTreeSet::new())?
            }
            TransactionStep::Prepare { transaction, coordinator, locks } => {
                self.prepare_transaction(id, transaction.clone(), *coordinator, locks.clone())?
            }
            TransactionStep::Delegate => {
                let marker_table = self.reserve_table_ids(1).start;
                let prepared = self.prepared_transactions.get_mut(&id);
                prepared.ok_or_else(create_aborted_error)?.marker_table.get_or_insert(marker_table);
            }
            TransactionStep::Commit => {
                let prepared = self.prepared_transactions.remove(&id);
                let prepared = prepared.ok_or_else(create_aborted_error)?;
                // A removal does not count the rows of tables that have no name yet.
                let writes = prepared.distributed_write.iter();
                let homes = writes.flat_map(|write| write.new_table_homes.iter());
                if let Some(home) = homes.chain([prepared.coordinator]).find(|&home| {
                    self.leaving_nodes.contains(home) || !self.topology.contains(home)
                }) {
                    let name = self.topology.get_name(home);
                    let message = format!("node {name} is being removed from the cluster");
                    return Err(Error::new(SqlState::UNAVAILABLE, message));
                }
                let next_id = std::mem::replace(&mut self.next_table_id, prepared.table_ids.start);
                self.commit_transaction(
                    id,
                    &prepared.transaction,
                    &prepared.locks.redefined_names,
                )?;
                self.next_table_id = next_id;
                if let Some(write) = prepared.distributed_write {
                    self.record_commit(write.number);
                }
            }
            TransactionStep::Distribute { tables, new_table_homes, has_priority } => {
                self.distribute_transaction(id, tables, new_table_homes, *has_priority)?
            }
            TransactionStep::Abort { .. } if self.is_outcome_unknown(id) => {}
            TransactionStep::Abort { is_delegated } => {
                self.prepared_transactions.retain(|&other_id, prepared| {
                    other_id != id || prepared.marker_table.is_some() != *is_delegated
                })
            }
        }
        Ok(())
    }

    /// Fails with 40001 unless all prepared transactions can commit, each pair in either order.
    pub(crate) fn check_prepared_transactions(&self) -> Result<()> {
        let mut entries = Vec::from_iter(&self.prepared_transactions);
        for _ in 0..entries.len().min(2) {
            let mut next = self.clone();
            for &(&id, prepared) in &entries {
                let result = next.apply_transaction_step(id, &TransactionStep::Commit);
                if let Err(error) = result.and_then(|()| next.check_administrator_remains(self)) {
                    let name = self.topology.get_name(prepared.coordinator);
                    let message =
                        format!("a transaction that node {name} is committing would fail: {error}");
                    return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
                }
            }
            entries.reverse();
        }
        Ok(())
    }

    fn prepare_transaction(
        &mut self,
        id: u64,
        mut transaction: SchemaTransaction,
        coordinator: NodeId,
        locks: NameLocks,
    ) -> Result<()> {
        use AccessChange::{CheckAdministrator, CheckVerifier};
        let end_id = self.preview_transaction(&transaction, self.next_table_id)?.next_table_id;
        let table_ids = self.reserve_table_ids(end_id.0 - self.next_table_id.0);
        // The role was checked just now. Keeping its checks would delay its demotion.
        transaction.changes.retain(|change| {
            !matches!(
                change,
                CatalogChange::Access(CheckAdministrator { .. } | CheckVerifier { .. })
            )
        });
        let prepared = PreparedTransaction {
            transaction,
            coordinator,
            locks,
            table_ids,
            marker_table: None,
            distributed_write: None,
        };
        self.prepared_transactions.insert(id, prepared);
        Ok(())
    }

    fn commit_transaction(
        &mut self,
        id: u64,
        transaction: &SchemaTransaction,
        locked_names: &BTreeSet<String>,
    ) -> Result<()> {
        let previous = self.clone();
        let change = CatalogChange::Transaction { id, changes: transaction.changes.clone() };
        self.apply_conditionally(transaction, &change)?;
        transaction.expected_relations.keys().try_for_each(|name| {
            self.track_dropped_name(name, &previous, locked_names.contains(name))
        })
    }

    /// Applies `change`, which consists of the changes of `transaction`, if its expectations hold.
    fn apply_conditionally(
        &mut self,
        transaction: &SchemaTransaction,
        change: &CatalogChange,
    ) -> Result<()> {
        let expected = &transaction.expected_relations;
        for (name, &fingerprint) in expected {
            if self.compute_relation_fingerprint(name) != fingerprint {
                return Err(create_conflict_error(name));
            }
        }
        let other_views = self.views.keys().filter(|name| !expected.contains_key(*name));
        let other_views = Vec::from_iter(other_views.cloned());
        self.apply_in_place(change)?;
        // `CASCADE` must not reach a view that was created after the statement.
        let dropped_view = other_views.iter().find(|name| !self.views.contains_key(*name));
        dropped_view.map_or(Ok(()), |name| Err(create_conflict_error(name)))
    }

    fn reserve_table_ids(&mut self, count: u32) -> Range<TableId> {
        let first_id = self.next_table_id;
        self.next_table_id.0 += count;
        first_id..self.next_table_id
    }

    /// Logged transactions contain these values, so the hashed bytes are part of the format.
    fn compute_relation_fingerprint(&self, name: &str) -> u64 {
        let view = self.views.get(name).map(View::without_format_mark);
        xxh3_64(&encode_message(&(self.tables.get(name), view)))
    }
}

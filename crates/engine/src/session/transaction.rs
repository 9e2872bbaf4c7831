//! Transaction blocks, savepoints and the statements that change settings.
//!
//! A transaction buffers all of its changes, so rolling back only discards memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_cluster::CommitRegistration;
use cutwise_query::RowSummary;
use cutwise_sql::{IsolationLevel, TransactionModes};
use cutwise_storage::BulkLoad;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState, TableId, TableSchema};
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedRwLockReadGuard;

use crate::activity::SharedReservation;
use crate::routing::RemoteSessions;
use crate::session::settings::{
    DEFAULT_READ_ONLY, MAX_QUERY_TIME, READ_ONLY, Settings, find_definition, format_boolean,
    list_definitions,
};
use crate::snapshots::TransactionSnapshot;
use crate::writes::commit::StagedWrite;
use crate::writes::table_locks::RetryLocks;
use crate::writes::write_set::WriteSet;
use crate::{ResultSet, Session, StatementResult};

const MAX_SAVEPOINT_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStatus {
    /// Outside a transaction block. The statements of one request form an implicit transaction.
    #[default]
    Idle,
    Active,
    /// A statement of the block failed, so it can only roll back.
    Failed,
}

#[derive(Default)]
pub struct Transaction {
    pub status: TransactionStatus,
    /// The value of `now()`, set by the first statement.
    pub start_time: Option<i64>,
    pub writes: WriteSet,
    /// The memory of `writes`.
    pub reservation: Option<SharedReservation>,
    pub routed: RemoteSessions,
    /// Set once the catalog may have numbered the transaction as a write to several homes.
    pub registration: Option<CommitRegistration>,
    /// This node's part of such a write, from its staging until it is prepared.
    pub staged_writes: Vec<StagedWrite>,
    pub bulk_loads: BTreeMap<TableId, BulkLoad>,
    pub retry_locks: Option<RetryLocks>,
    /// The earlier attempts of a single-statement transaction that is retried after a conflict.
    pub conflict_count: u32,
    /// Suspend row expiry in the fragments that the transaction may replace.
    pub expiry_guards: BTreeMap<TableId, OwnedRwLockReadGuard<()>>,
    /// Whether a DDL statement has run, even one that had no effect or was rolled back.
    pub has_run_ddl: bool,
    /// The rows of each fragment that a write has read, or any statement after DDL. `None` if two reads
    /// differed. A rollback to a savepoint keeps it, because the client may have the rows.
    pub read_fragments: BTreeMap<(TableId, NodeId), Option<RowSummary>>,
    /// The revision of each replicated table at the first such read.
    pub read_revisions: BTreeMap<TableId, u64>,
    /// The started nodes at the first of those reads, for each table. It omitted any other home.
    pub started_nodes: BTreeMap<TableId, NodeSet>,
    /// Expects the definitions that those tables and their views had at that read. It has no changes.
    pub read_definitions: cutwise_catalog::SchemaTransaction,
    /// Set once the commit has prepared the transaction in the catalog.
    pub prepared_id: Option<u64>,
    /// The commit fails with 40001 unless the table still has this definition.
    pub expected_definition: Option<Arc<TableSchema>>,
    /// Whether `ON CONFLICT` relied on the absence of keys that another writer may insert.
    pub has_upsert: bool,
    /// The keyed tables whose inserted rows a client could repeat on another home.
    pub repeatable_tables: BTreeSet<TableId>,
    pub settings: SettingChanges,
    pub savepoints: Vec<Savepoint>,
    /// The savepoint of the latest `ROLLBACK TO`, until the client protocol has closed its portals.
    pub restored_savepoint_id: Option<u64>,
    /// Whether a statement has run for which PostgreSQL takes a snapshot.
    pub has_snapshot: bool,
    pub is_repeatable_read: bool,
    /// Under `REPEATABLE READ`, set by the first statement that reads a table or names a restore point.
    pub snapshot: Option<Arc<TransactionSnapshot>>,
}

/// `None` where the transaction changed nothing.
#[derive(Clone, Default)]
pub struct SettingChanges {
    /// Includes `SET LOCAL`.
    pub current: Option<Settings>,
    pub after_commit: Option<Settings>,
}

pub struct Savepoint {
    pub id: u64,
    name: String,
    writes: WriteSet,
    settings: SettingChanges,
    _reservation: SharedReservation,
}

impl Session {
    pub fn get_transaction_status(&self) -> TransactionStatus {
        self.transaction.status
    }

    /// Records an error: rolls back an implicit transaction, or marks a block as failed.
    pub fn fail_transaction(&mut self) {
        match self.transaction.status {
            TransactionStatus::Idle => self.roll_back_transaction(),
            _ => self.transaction.status = TransactionStatus::Failed,
        }
    }

    pub fn check_transaction_status(&self) -> Result<()> {
        if self.transaction.status != TransactionStatus::Failed {
            return Ok(());
        }
        let message =
            "current transaction is aborted, commands ignored until end of transaction block";
        Err(Error::new(SqlState::IN_FAILED_TRANSACTION, message))
    }

    fn roll_back_transaction(&mut self) {
        self.transaction = Transaction::default();
        self.roll_back_cursors(0);
    }

    /// Commits, unless a transaction block is open. Logs no error, because the caller may retry.
    pub(crate) async fn attempt_implicit_commit(&mut self) -> Result<()> {
        if self.transaction.status == TransactionStatus::Idle {
            let temporary_tables = self
                .detach_temporary_tables()
                .await
                .inspect_err(|_| self.roll_back_transaction())?;
            if self.transaction.writes.tables.is_empty() {
                self.release_retry_locks().await.inspect_err(|_| self.roll_back_transaction())?;
            }
            self.commit_routed_writes().await.inspect_err(|_| self.roll_back_transaction())?;
            let propagation =
                self.commit_transaction().await.inspect_err(|_| self.roll_back_transaction())?;
            self.commit_cursors();
            if let Some(tables) = temporary_tables {
                self.temporary_tables = tables;
            }
            propagation?;
        }
        Ok(())
    }

    pub(crate) fn begin_block(&mut self, modes: TransactionModes) -> Result<StatementResult> {
        if self.transaction.status == TransactionStatus::Active {
            self.notices.push("there is already a transaction in progress".into());
        }
        self.set_transaction_modes(modes, false)?;
        self.transaction.status = TransactionStatus::Active;
        Ok(StatementResult::from_tag("BEGIN"))
    }

    /// Leaves a transaction to commit in the implicit state.
    pub(crate) fn end_block(&mut self, is_commit: bool) -> StatementResult {
        let status = std::mem::take(&mut self.transaction.status);
        if status == TransactionStatus::Idle {
            self.notices.push("there is no transaction in progress".into());
        }
        if is_commit && status != TransactionStatus::Failed {
            return StatementResult::from_tag("COMMIT");
        }
        self.roll_back_transaction();
        StatementResult::from_tag("ROLLBACK")
    }

    pub(crate) fn require_block(&self, command_name: &str) -> Result<()> {
        if self.transaction.status != TransactionStatus::Idle {
            return Ok(());
        }
        let message = format!("{command_name} can only be used in transaction blocks");
        Err(Error::new(SqlState::NO_ACTIVE_TRANSACTION, message))
    }

    pub(crate) fn create_savepoint(&mut self, name: String) -> Result<StatementResult> {
        self.require_block("SAVEPOINT")?;
        if self.transaction.savepoints.len() == MAX_SAVEPOINT_COUNT {
            let message =
                format!("a transaction may have at most {MAX_SAVEPOINT_COUNT} open savepoints");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        self.latest_savepoint_id += 1;
        self.add_savepoint(self.latest_savepoint_id, name)?;
        Ok(StatementResult::from_tag("SAVEPOINT"))
    }

    fn add_savepoint(&mut self, id: u64, name: String) -> Result<()> {
        let (writes, settings) =
            (self.transaction.writes.clone(), self.transaction.settings.clone());
        let _reservation = self.get_memory().reserve(writes.estimate_clone_bytes())?;
        self.transaction.savepoints.push(Savepoint { id, name, writes, settings, _reservation });
        Ok(())
    }

    pub(crate) fn release_savepoint(&mut self, name: &str) -> Result<StatementResult> {
        let index = self.find_savepoint(name)?;
        // As in PostgreSQL, a change of the access mode ends with its subtransaction.
        let settings = self.transaction.savepoints[index].settings.current.as_ref();
        let is_read_only = settings.unwrap_or(&self.committed_settings).has_value(READ_ONLY, "on");
        self.transaction.savepoints.truncate(index);
        self.store_access_mode(is_read_only)?;
        Ok(StatementResult::from_tag("RELEASE"))
    }

    pub(crate) fn restore_savepoint(&mut self, name: &str) -> Result<StatementResult> {
        let index = self.find_savepoint(name)?;
        let transaction = &mut self.transaction;
        transaction.savepoints.truncate(index + 1);
        transaction.writes = transaction.savepoints[index].writes.clone();
        transaction.settings = transaction.savepoints[index].settings.clone();
        transaction.status = TransactionStatus::Active;
        let id = transaction.savepoints[index].id;
        transaction.restored_savepoint_id = Some(id);
        transaction.routed.record_rollback(id);
        self.roll_back_cursors(id);
        Ok(StatementResult::from_tag("ROLLBACK"))
    }

    /// In a remote session, undoes the changes since the savepoint `rollback_id`, and then keeps
    /// exactly the savepoints `ids`. One that is new here has seen no change since its creation.
    pub(crate) fn mirror_savepoints(
        &mut self,
        rollback_id: Option<u64>,
        ids: &[u64],
    ) -> Result<()> {
        let mut savepoints = self.transaction.savepoints.iter();
        if let Some(savepoint) =
            rollback_id.and_then(|id| savepoints.find(|savepoint| savepoint.id >= id))
        {
            self.restore_savepoint(&savepoint.name.clone())?;
        }
        self.check_transaction_status()?;
        self.transaction.savepoints.retain(|savepoint| ids.contains(&savepoint.id));
        let new_ids = &ids[self.transaction.savepoints.len()..];
        new_ids.iter().try_for_each(|&id| self.add_savepoint(id, id.to_string()))
    }

    pub fn get_latest_savepoint_id(&self) -> u64 {
        self.latest_savepoint_id
    }

    /// Returns the id of the savepoint that was restored since the last call, if any.
    pub fn take_restored_savepoint_id(&mut self) -> Option<u64> {
        self.transaction.restored_savepoint_id.take()
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.transaction.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(
            || {
                Error::new(
                    SqlState::INVALID_SAVEPOINT,
                    format!("savepoint \"{name}\" does not exist"),
                )
            },
        )
    }

    pub(crate) fn set_transaction_modes(
        &mut self,
        modes: TransactionModes,
        is_session: bool,
    ) -> Result<StatementResult> {
        let is_at_start = !self.transaction.has_snapshot && self.transaction.savepoints.is_empty();
        match modes.isolation_level {
            Some(IsolationLevel::RepeatableRead)
                if !is_session
                    && is_at_start
                    && modes.is_read_only.unwrap_or(self.is_read_only()) =>
            {
                self.begin_repeatable_read()?
            }
            Some(IsolationLevel::RepeatableRead)
                if !is_session && self.transaction.is_repeatable_read => {}
            Some(IsolationLevel::RepeatableRead) => {
                return Err(Error::unsupported(
                    "isolation level REPEATABLE READ, other than at the start of a read-only transaction,",
                ));
            }
            Some(IsolationLevel::Serializable) => {
                return Err(Error::unsupported("isolation level SERIALIZABLE"));
            }
            Some(IsolationLevel::ReadCommitted)
                if !is_session && self.transaction.is_repeatable_read =>
            {
                if !is_at_start {
                    let message = "the isolation level must be set before any query or savepoint";
                    return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
                }
                self.transaction.is_repeatable_read = false;
                self.store_access_mode(true)?;
            }
            Some(IsolationLevel::ReadCommitted) | None => {}
        }
        if let Some(is_read_only) = modes.is_read_only {
            let name = if is_session { DEFAULT_READ_ONLY } else { READ_ONLY };
            self.change_setting(name, Some(format_boolean(is_read_only)), false)?;
        }
        Ok(StatementResult::from_tag("SET"))
    }

    pub(crate) fn begin_repeatable_read(&mut self) -> Result<()> {
        self.transaction.is_repeatable_read = true;
        self.store_access_mode(true)
    }

    pub(crate) fn get_settings(&self) -> &Settings {
        self.transaction.settings.current.as_ref().unwrap_or(&self.committed_settings)
    }

    /// A `value` of `None` restores the value that the session started with.
    pub(crate) fn change_setting(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Result<StatementResult> {
        let is_assigned = value.is_some();
        if is_assigned {
            crate::access::authorization::check_session_setting(name)?;
        }
        let value = value.unwrap_or(self.initial_settings.get_value(name)?);
        let mut changed = Settings::default();
        changed.set_value(name, value)?;
        if name == MAX_QUERY_TIME {
            self.authorize_settings(&changed)?;
        }
        if is_assigned && name == crate::session::settings::PRIORITY {
            self.authorize_priority(&changed)?;
        }
        if name == READ_ONLY {
            self.change_access_mode(changed.has_value(name, "on"))?;
            return Ok(StatementResult::from_tag("SET"));
        }
        let is_read_only = self.is_read_only();
        let apply = |settings: &mut Option<Settings>| {
            settings.get_or_insert_with(|| self.committed_settings.clone()).set_value(name, value)
        };
        apply(&mut self.transaction.settings.current)?;
        if !is_local {
            apply(&mut self.transaction.settings.after_commit)?;
        }
        self.store_access_mode(is_read_only)?;
        Ok(StatementResult::from_tag("SET"))
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.get_settings().has_value(READ_ONLY, "on")
    }

    fn change_access_mode(&mut self, is_read_only: bool) -> Result<()> {
        let message = match &self.transaction {
            _ if is_read_only || !self.is_read_only() => None,
            Transaction { is_repeatable_read: true, .. } => {
                Some("a REPEATABLE READ transaction must stay read-only")
            }
            Transaction { savepoints, .. } if !savepoints.is_empty() => {
                Some("cannot set transaction read-write mode inside a read-only transaction")
            }
            Transaction { has_snapshot, .. } => {
                has_snapshot.then_some("transaction read-write mode must be set before any query")
            }
        };
        match message {
            Some(message) => Err(Error::new(SqlState::ACTIVE_TRANSACTION, message)),
            None => self.store_access_mode(is_read_only),
        }
    }

    /// Sets the transaction's access mode, which then no longer follows the session's default.
    fn store_access_mode(&mut self, is_read_only: bool) -> Result<()> {
        let current = &mut self.transaction.settings.current;
        let current = current.get_or_insert_with(|| self.committed_settings.clone());
        current.set_repeatable_read(self.transaction.is_repeatable_read);
        current.set_value(READ_ONLY, format_boolean(is_read_only))
    }

    pub(crate) fn reset_settings(&mut self, name: Option<&str>) -> Result<StatementResult> {
        if let Some(name) = name {
            self.change_setting(name, None, false)?;
        } else {
            let is_read_only = self.is_read_only();
            let initial = Some(self.initial_settings.clone());
            self.transaction.settings =
                SettingChanges { current: initial.clone(), after_commit: initial };
            self.store_access_mode(is_read_only)?;
        }
        Ok(StatementResult::from_tag("RESET"))
    }

    pub(crate) fn show_settings(&self, name: Option<&str>) -> Result<StatementResult> {
        let get_value = |name| self.get_settings().get_value(name).unwrap_or_default().to_owned();
        let rows = match name {
            Some(name) => {
                ResultSet::from_text_rows([find_definition(name)?.name], [[get_value(name)]])
            }
            None => ResultSet::from_text_rows(
                ["name", "setting", "description"],
                list_definitions().map(|setting| {
                    [setting.name.into(), get_value(setting.name), setting.description.into()]
                }),
            ),
        };
        Ok(StatementResult { tag: "SHOW".into(), rows: Some(rows) })
    }
}

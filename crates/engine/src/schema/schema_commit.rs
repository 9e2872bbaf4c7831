//! Commits a transaction with DDL. Its schema changes and rows have one commit point.
//!
//! | The transaction | Steps | Commit point |
//! | --- | --- | --- |
//! | Writes no rows and redefines no name | `Apply` | That change |
//! | Writes no table that exists | `Prepare`, the rows, `Commit` | `Commit`, which names the tables |
//! | Writes a table that exists | `Prepare`, `Delegate`, the rows, `Commit` | The log entry of the rows |
//! | Writes new tables on other nodes | Those of [a distributed write](crate::distributed_commit) | `Commit` |
//!
//! A transaction that redefines a name confirms its locks and validates after `Prepare`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{
    CatalogChange, CatalogSnapshot, NameLocks, SchemaTransaction, TransactionStep,
};
use cutwise_cluster::CommitRegistration;
use cutwise_types::{Error, Result, SqlState};
use tokio::time::{Instant, sleep, timeout_at};

use crate::Session;
use crate::replicated::list_written_names;
use crate::routing::create_mixed_ddl_error;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::schema::redefinitions::Redefinitions;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::writes::commit::Progress;

/// Of the transactions that wait for one write, the oldest proposes first. Otherwise the one nearest to
/// the catalog's leader would win every time. The backoff shrinks by the waiting time over the divisor.
const MAX_BACKOFF: Duration = Duration::from_millis(100);
const BACKOFF_DIVISOR: u32 = 20;

impl Session {
    pub(crate) async fn commit_schema_changes(&mut self, progress: &mut Progress) -> Result<()> {
        self.check_read_definitions()?;
        let writes = &mut self.transaction.writes;
        writes.ddl.changes.extend(writes.list_refills());
        let mut registration = CommitRegistration::new(&self.node);
        let id = registration.id;
        progress.schema_transaction_id = Some(id);
        let buffered_writes = self.transaction.writes.tables.clone();
        let is_distributed = self.is_distributed();
        let staged_writes = match is_distributed {
            true if !self.list_written_tables().is_empty() => return Err(create_mixed_ddl_error()),
            true => self.stage_on_homes().await.map(|()| Vec::new())?,
            false => self.stage_writes().await?,
        };
        self.replay_ddl()?;
        self.check_new_references()?;
        let writes = &self.transaction.writes;
        let redefinitions =
            Redefinitions::find(&self.get_base_catalog(), &self.get_catalog(), &self.transaction);
        let has_rows = !writes.tables.is_empty();
        if redefinitions.names.is_empty() && !has_rows && !is_distributed {
            progress.is_in_flight = true;
            let build_change = |ddl| TransactionStep::Apply(ddl).apply_to(id);
            let catalog = self.propose_after_conflicts(build_change).await?;
            self.record_schema_commit(progress);
            return self.propagate_transaction(id, catalog.version).await;
        }

        let is_delegated = writes.tables.keys().any(|&table| table < FIRST_PROVISIONAL_TABLE_ID);
        let locks = self.choose_locks(&redefinitions.names, is_delegated);
        self.wait_for_name_users(&redefinitions.names).await?;
        if has_rows {
            // A transaction whose rows must be refused takes no lock.
            drop(self.node.begin_write().await?);
        }
        let coordinator = self.node.get_id();
        let distribution = is_distributed.then(|| self.build_distribution(BTreeSet::new(), false));
        let build_change = |transaction| {
            let step = TransactionStep::Prepare { transaction, coordinator, locks: locks.clone() };
            match distribution.clone() {
                Some(next) => CatalogChange::Batch(vec![step.apply_to(id), next.apply_to(id)]),
                None => step.apply_to(id),
            }
        };
        let mut catalog = self.propose_after_conflicts(build_change).await?;
        self.transaction.prepared_id = Some(id);
        if !redefinitions.names.is_empty() {
            // The validation of a key reads the rows that staging took out of the write set.
            let tables = std::mem::replace(&mut self.transaction.writes.tables, buffered_writes);
            Box::pin(self.validate_redefinitions(&redefinitions, catalog.version)).await?;
            self.transaction.writes.tables = tables;
        }
        if is_delegated {
            registration.lacks_entry = true;
            catalog = self.node.catalog.propose(TransactionStep::Delegate.apply_to(id)).await?;
        }
        if is_distributed {
            self.prepare_on_homes(id).await?;
        } else if has_rows {
            let prepared = Some(catalog.get_prepared_transaction(id)?);
            self.append_writes(staged_writes, prepared, Some(&mut registration), progress).await?;
        }
        if is_delegated {
            self.record_schema_commit(progress);
        }
        progress.is_in_flight = true;
        let catalog = self.node.catalog.propose(TransactionStep::Commit.apply_to(id)).await?;
        self.record_schema_commit(progress);
        self.propagate_transaction(id, catalog.version).await
    }

    fn record_schema_commit(&self, progress: &mut Progress) {
        if !std::mem::replace(&mut progress.is_committed, true) {
            let changes = &self.transaction.writes.ddl.changes;
            changes.iter().for_each(|change| self.log_access_change(change));
        }
    }

    /// The rows of a delegated transaction are visible before its DDL. Until then, a node that has
    /// read them must not use a definition that it changes, or report a new name as unknown.
    fn choose_locks(&self, redefined_names: &BTreeSet<String>, is_delegated: bool) -> NameLocks {
        let mut locks =
            NameLocks { redefined_names: redefined_names.clone(), ..NameLocks::default() };
        let (base, writes) = (self.get_base_catalog(), &self.transaction.writes);
        let changed = self.get_catalog();
        for name in writes.ddl.expected_relations.keys().filter(|_| is_delegated) {
            let table = base.get_table(name);
            if table != changed.get_table(name) || base.views.get(name) != changed.views.get(name) {
                locks.new_names.insert(name.clone());
            } else if table.is_some_and(|table| writes.tables.contains_key(&table.id)) {
                locks.local_names.insert(name.clone());
            }
        }
        locks.new_names.extend(list_written_names(&writes.ddl).filter(|_| is_delegated));
        locks
    }

    /// Proposes the first step of the transaction, and again whenever a prepared transaction
    /// that prevented it has ended.
    pub(crate) async fn propose_after_conflicts(
        &mut self,
        build_change: impl Fn(SchemaTransaction) -> CatalogChange,
    ) -> Result<Arc<CatalogSnapshot>> {
        let start_time = Instant::now();
        let deadline = start_time + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let build_change = |ddl: &SchemaTransaction| build_change(ddl.clone());
        loop {
            let change = build_change(&self.transaction.writes.ddl);
            let error = match self.node.catalog.propose(change).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => error,
                result => return result,
            };
            let catalog = self.node.catalog.refresh().await?;
            self.replay_ddl()?;
            // The end of no prepared transaction would undo a committed refill.
            catalog
                .preview_change(&CatalogChange::Batch(self.transaction.writes.list_refills()))?;
            if catalog.apply_change(&build_change(&self.transaction.writes.ddl)).is_err() {
                let blockers = &catalog.prepared_transactions;
                if blockers.is_empty() {
                    return Err(error);
                }
                let mut snapshots = self.node.catalog.watch_snapshot();
                let release = snapshots.wait_for(|next| {
                    blockers.keys().any(|id| !next.prepared_transactions.contains_key(id))
                });
                let has_distributed_write = catalog.iterate_distributed_writes().next().is_some();
                let _ = timeout_at(deadline, release).await;
                if has_distributed_write {
                    sleep(MAX_BACKOFF.saturating_sub(start_time.elapsed() / BACKOFF_DIVISOR)).await;
                }
            }
            if Instant::now() >= deadline {
                return Err(Error { state: SqlState::UNAVAILABLE, ..error });
            }
        }
    }
}

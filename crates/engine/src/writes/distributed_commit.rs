//! Commits a transaction with writes on several homes. crates/storage/README.md specifies the protocol.
//!
//! | Step | Where | A failure |
//! | --- | --- | --- |
//! | Stage | Each home replicates its large changes | Leaves nothing |
//! | `Distribute` | The catalog numbers the write. For a single statement, that runs beside the staging | Leaves nothing |
//! | Prepare | Each home logs an intent | Makes this node, or else a voter, abort the transaction |
//! | `Commit` | The catalog: the commit point | Is followed by an abort, unless the commit came first |

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, NameLocks, SchemaTransaction, TransactionStep};
use cutwise_cluster::CommitRegistration;
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_sql::{ModifiedHomes, OnConflict, Statement};
use cutwise_types::{Error, NodeSet, Result, SqlState, TableId, TableSchema};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join};
use tokio::time::{sleep, timeout};

use crate::routing::Operation;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::temporary_tables::FIRST_TEMPORARY_TABLE_ID;
use crate::writes::commit::Progress;
use crate::{Node, Session};

/// Queries wait for a prepared write, so the homes get only this long beyond the longest fence.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a change of rows on one home waits for a write that has priority.
const MAX_PRIORITY_WAIT: Duration = Duration::from_secs(3);
/// Lets the commits finish that began before their home knew of a priority. A snapshot would omit them.
/// Their duration depends on the links' latency, so each further conflict selects the next delay.
/// The last one leaves half of [`MAX_PRIORITY_WAIT`] for the write itself.
const PRIORITY_DELAYS_MS: [u64; 4] = [100, 400, 1000, 1500];

/// A number excludes the other writes to its tables, so one whose homes stage for longer gives it back.
const MAX_EARLY_NUMBER_TIME: Duration = Duration::from_secs(3);

/// The `Distribute` of a single statement, which runs beside its staging. Dropping it abandons the number.
pub(crate) struct EarlyNumbering {
    registration: CommitRegistration,
    proposal: Shared<BoxFuture<'static, Result<()>>>,
}

impl EarlyNumbering {
    /// Runs the proposal of `numbering`, and abandons it after [`MAX_EARLY_NUMBER_TIME`].
    pub async fn hold_briefly(numbering: &mut Option<Self>) -> Infallible {
        if let Some(Self { proposal, .. }) = numbering {
            let _ =
                timeout(MAX_EARLY_NUMBER_TIME, proposal.clone().then(|_| pending::<()>())).await;
            *numbering = None;
        }
        pending().await
    }
}

impl Session {
    /// Whether the transaction's commit needs the catalog's decision for rows on other nodes.
    pub(crate) fn is_distributed(&self) -> bool {
        let writes = &self.transaction.writes;
        let has_own_changes = writes.catalog.is_some() || !self.list_own_tables().is_empty();
        let is_refill = writes.ddl.changes.is_empty() && !writes.list_refills().is_empty();
        self.transaction.registration.is_some()
            || is_refill
            || writes.routed_tables.len() + usize::from(has_own_changes) > 1
    }

    fn list_own_tables(&self) -> Vec<TableId> {
        self.transaction
            .writes
            .tables
            .range(..FIRST_TEMPORARY_TABLE_ID)
            .map(|(&id, _)| id)
            .collect()
    }

    /// Returns the tables that the transaction has written to, and has not created.
    pub(crate) fn list_written_tables(&self) -> BTreeSet<TableId> {
        let routed_tables = self.transaction.writes.routed_tables.values().flatten().copied();
        routed_tables
            .chain(self.list_own_tables())
            .filter(|&id| id < FIRST_PROVISIONAL_TABLE_ID)
            .collect()
    }

    /// Commits a transaction without DDL.
    pub(crate) async fn commit_distributed_writes(
        &mut self,
        progress: &mut Progress,
    ) -> Result<()> {
        self.stage_on_homes().await?;
        let id = match &self.transaction.registration {
            Some(registration) => registration.id,
            None => self.number_write(self.list_written_tables(), false).await?,
        };
        self.prepare_on_homes(id).await?;
        progress.is_in_flight = true;
        self.node.catalog.propose(TransactionStep::Commit.apply_to(id)).await.map(drop)
    }

    /// Before a statement is repeated after a conflict, excludes the other distributed writes to
    /// `tables`, and asks their homes to postpone deletions.
    pub(crate) async fn claim_priority(&mut self, tables: BTreeSet<TableId>) -> Result<()> {
        self.release_retry_locks().await?;
        if self.transaction.registration.is_none() {
            self.number_write(tables, true).await?;
            let index = self.transaction.conflict_count.saturating_sub(1) as usize;
            let delay_ms = PRIORITY_DELAYS_MS[index.min(PRIORITY_DELAYS_MS.len() - 1)];
            sleep(Duration::from_millis(delay_ms)).await;
        }
        Ok(())
    }

    /// Lets a write with priority go first, if `statement` could conflict with it. A repeated
    /// statement must do so now, because it commits under its retry locks.
    pub(crate) async fn yield_before_statement(&mut self, statement: &Statement, is_retry: bool) {
        let table = match statement {
            Statement::Update(change) | Statement::Delete(change)
                if change.homes == ModifiedHomes::One(self.node.get_id()) =>
            {
                change.table.id
            }
            Statement::Insert(insert)
                if is_retry && matches!(insert.on_conflict, Some(OnConflict::DoUpdate { .. })) =>
            {
                insert.table.id
            }
            _ => return,
        };
        wait_for_priority(&self.node, |id| id == table).await
    }

    /// Lets a write with priority go first, if this node's commit would delete rows of its tables.
    pub(crate) async fn yield_before_commit(&mut self) {
        if self.transaction.retry_locks.is_none() {
            let tables = &self.transaction.writes.tables;
            let has_deletions =
                |id| tables.get(&id).is_some_and(|writes| !writes.get_deleted_rows().is_empty());
            wait_for_priority(&self.node, has_deletions).await
        }
    }

    /// Prepares the transaction in the catalog, and returns its id.
    async fn number_write(&mut self, tables: BTreeSet<TableId>, has_priority: bool) -> Result<u64> {
        let id = self.transaction.registration.insert(CommitRegistration::new(&self.node)).id;
        let change = self.build_numbering(id, tables, has_priority);
        self.propose_after_conflicts(|_| change.clone()).await?;
        self.transaction.prepared_id = Some(id);
        Ok(id)
    }

    fn build_numbering(
        &self,
        id: u64,
        tables: BTreeSet<TableId>,
        has_priority: bool,
    ) -> CatalogChange {
        let changes = self.transaction.writes.list_refills();
        let transaction = SchemaTransaction { changes, ..SchemaTransaction::default() };
        build_numbering(&self.node, id, transaction, self.build_distribution(tables, has_priority))
    }

    /// Proposes the number of a single statement that writes `tables`, unless that is likely to fail.
    pub(crate) fn begin_early_numbering(
        &self,
        tables: &[Arc<TableSchema>],
    ) -> Option<EarlyNumbering> {
        let (catalog, tables) =
            (self.node.catalog.clone(), BTreeSet::from_iter(tables.iter().map(|table| table.id)));
        let snapshot = catalog.get_snapshot();
        if self.transaction.registration.is_some()
            || !catalog.reaches_majority()
            || snapshot
                .iterate_distributed_writes()
                .any(|(_, write)| !write.tables.is_disjoint(&tables))
        {
            return None;
        }
        let registration = CommitRegistration::new(&self.node);
        let change = self.build_numbering(registration.id, tables, false);
        let proposal = async move { catalog.propose(change).await.map(drop) };
        Some(EarlyNumbering { registration, proposal: proposal.boxed().shared() })
    }

    /// After a conflict, the commit waits for its number as usual.
    pub(crate) async fn finish_early_numbering(&mut self, numbering: EarlyNumbering) -> Result<()> {
        match numbering.proposal.await {
            Ok(()) => {
                self.transaction.prepared_id = Some(numbering.registration.id);
                self.transaction.registration = Some(numbering.registration);
                Ok(())
            }
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => Ok(()),
            Err(error) => Err(self.classify_commit_error(error, &Progress::default())),
        }
    }

    pub(crate) fn build_distribution(
        &self,
        tables: BTreeSet<TableId>,
        has_priority: bool,
    ) -> TransactionStep {
        // A removal counts the rows of the other tables, and so waits for the outcome by itself.
        let new_homes = (self.transaction.writes.routed_tables.iter())
            .filter(|(_, tables)| tables.iter().any(|&id| id >= FIRST_PROVISIONAL_TABLE_ID));
        let new_table_homes: NodeSet = new_homes.map(|(&home, _)| home).collect();
        TransactionStep::Distribute { tables, new_table_homes, has_priority }
    }

    pub(crate) async fn stage_on_homes(&mut self) -> Result<()> {
        if self.transaction.routed.is_staged {
            return Ok(());
        }
        let steps = self.forward_to_written_homes(Operation::Stage)?;
        try_join(steps, self.stage_home_writes()).await.map(drop)
    }

    /// Does the slow part of this node's commit, while no query waits for it.
    pub(crate) async fn stage_home_writes(&mut self) -> Result<()> {
        let tables = self.list_own_tables();
        if !tables.is_empty() {
            self.transaction.staged_writes = self.stage_writes().await?;
            self.announce_inserts();
            self.wait_for_table_locks(&tables).await?;
            self.node.wait_for_pending_writes().await?;
        }
        Ok(())
    }

    /// Returns once each home has acknowledged its intent. The catalog has prepared the transaction `id`.
    pub(crate) async fn prepare_on_homes(&mut self, id: u64) -> Result<()> {
        // The catalog is current now, and the transaction may be older than the revocation of its role.
        self.check_login()?;
        let time_limit = PREPARE_TIMEOUT + self.node.store.get_max_lease();
        let steps = self.forward_to_written_homes(Operation::Prepare { transaction_id: id })?;
        let steps = async {
            let result = steps.await.map(drop);
            if is_fault_planted(PlantedFault::IgnoredVote) { Ok(()) } else { result }
        };
        let preparation = timeout(time_limit, try_join(steps, self.prepare_home_writes(id))).await;
        preparation.map_or_else(
            |_| {
                let message = format!("a home did not prepare its rows within {time_limit:.1?}");
                Err(Error::new(SqlState::UNAVAILABLE, message))
            },
            |result| result.map(drop),
        )
    }

    /// Logs this node's staged writes as an intent of the transaction `id`.
    pub(crate) async fn prepare_home_writes(&mut self, id: u64) -> Result<()> {
        let staged_writes = std::mem::take(&mut self.transaction.staged_writes);
        if staged_writes.len() != self.list_own_tables().len() {
            return Err(Error::internal(
                "a write to several homes was prepared before its staging",
            ));
        }
        if staged_writes.is_empty() {
            return Ok(());
        }
        let catalog = self.node.catalog.get_snapshot();
        let prepared = catalog.get_prepared_transaction(id)?;
        self.transaction.prepared_id = Some(id);
        self.append_writes(staged_writes, Some(prepared), None, &mut Progress::default()).await
    }
}

/// Waits for a write with priority on a table that `is_changed` accepts. Only its success depends on that.
async fn wait_for_priority(node: &Node, is_changed: impl Fn(TableId) -> bool) {
    let catalog = node.catalog.get_snapshot();
    let blocker = catalog
        .iterate_distributed_writes()
        .find(|(_, write)| write.has_priority && write.tables.iter().copied().any(&is_changed))
        .map(|(id, _)| id);
    // Without a majority the entry stays in this node's catalog for the whole partition.
    if let Some(id) = blocker
        && node.catalog.reaches_majority()
    {
        let mut snapshots = node.catalog.watch_snapshot();
        let end = snapshots.wait_for(|catalog| !catalog.prepared_transactions.contains_key(&id));
        let _ = timeout(MAX_PRIORITY_WAIT, end).await;
    }
}

/// Returns the change that prepares `transaction` under `id`, with `node` as its coordinator, and numbers it.
pub(crate) fn build_numbering(
    node: &Node,
    id: u64,
    transaction: SchemaTransaction,
    distribution: TransactionStep,
) -> CatalogChange {
    let (coordinator, locks) = (node.get_id(), NameLocks::default());
    let preparation = TransactionStep::Prepare { transaction, coordinator, locks };
    CatalogChange::Batch(vec![preparation.apply_to(id), distribution.apply_to(id)])
}

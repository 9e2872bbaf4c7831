//! Locks with which a statement that is retried after a conflict excludes the writers that could
//! conflict with it again, and no others. They also order the replacements of a fragment.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_sql::Statement;
use cutwise_types::{Error, Result, SqlState, TableId};
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::writes::write_set::{TableWrites, WriteSet};
use crate::{Node, Session};

/// How long a retry that queries other nodes may block the writers of its table.
const MAX_LOCKED_QUERY_TIME: Duration = Duration::from_secs(3);

/// Locks are taken in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LockKey {
    /// The right to delete or update rows of the table.
    Deletion(TableId),
    /// The right to add primary keys to the table.
    Insertion(TableId),
    /// Held by a replacement of the fragment from when it is counted until it is in the log.
    Replacement(TableId),
    /// Shared by the open replacements of the fragment. Row expiry never waits for it.
    Expiry(TableId),
}

#[derive(Default)]
pub(crate) struct TableLocks {
    locks: Mutex<BTreeMap<LockKey, Weak<RwLock<()>>>>,
    /// Since the start of the node, which no open transaction outlasts.
    replacement_counts: Mutex<BTreeMap<TableId, u64>>,
}

/// Held by a single-statement transaction that is retried after a conflict.
pub struct RetryLocks {
    guards: BTreeMap<LockKey, OwnedRwLockWriteGuard<()>>,
    /// The tables that were read with their unconfirmed entries.
    pub read_tables: BTreeSet<TableId>,
}

/// Withdraws its replacements from the counts if it is dropped before they are in the log.
pub(crate) struct ReplacementClaim<'a> {
    locks: &'a TableLocks,
    tables: Vec<TableId>,
}

impl ReplacementClaim<'_> {
    pub fn confirm_append(mut self) {
        self.tables.clear();
    }
}

impl Drop for ReplacementClaim<'_> {
    fn drop(&mut self) {
        for &table in &self.tables {
            *self.locks.replacement_counts.lock().entry(table).or_default() -= 1;
        }
    }
}

fn list_replacements(writes: &WriteSet) -> impl Iterator<Item = &Arc<TableWrites>> {
    writes
        .tables
        .values()
        .filter(|writes| writes.replacement_count.is_some() && writes.has_insertions)
}

impl TableLocks {
    pub async fn lock_for_retry(&self, statement: &Statement) -> RetryLocks {
        let keys: BTreeSet<_> = match statement {
            Statement::Update(change) | Statement::Delete(change) => {
                [LockKey::Deletion(change.table.id)].into()
            }
            Statement::Truncate(changes) => {
                changes.iter().map(|change| LockKey::Deletion(change.table.id)).collect()
            }
            Statement::Insert(insert) if insert.on_conflict.is_some() => {
                [LockKey::Deletion(insert.table.id), LockKey::Insertion(insert.table.id)].into()
            }
            _ => BTreeSet::new(),
        };
        let mut guards = BTreeMap::new();
        for key in keys {
            guards.insert(key, self.get_lock(key).write_owned().await);
        }
        RetryLocks { guards, read_tables: BTreeSet::new() }
    }

    /// Waits for the retries that `writes` could conflict with. Hold the result until the entry is appended.
    pub async fn lock_for_commit(
        &self,
        writes: &WriteSet,
        held: Option<&RetryLocks>,
    ) -> Vec<OwnedRwLockReadGuard<()>> {
        let mut keys = BTreeSet::new();
        for (&table, writes) in &writes.tables {
            keys.extend(
                (!writes.get_deleted_rows().is_empty()).then_some(LockKey::Deletion(table)),
            );
            keys.extend(
                (!writes.schema.primary_key.is_empty()).then_some(LockKey::Insertion(table)),
            );
        }
        keys.extend(list_replacements(writes).map(|writes| LockKey::Replacement(writes.schema.id)));
        keys.retain(|key| held.is_none_or(|held| !held.guards.contains_key(key)));
        let mut guards = Vec::new();
        for key in keys {
            guards.push(self.get_lock(key).read_owned().await);
        }
        guards
    }

    /// Counts the replacements of `writes`, or fails with 40001 if another transaction has replaced
    /// one of their fragments since. Call it under the write lock and those of `lock_for_commit`.
    pub fn claim_replacements(&self, writes: &WriteSet) -> Result<ReplacementClaim<'_>> {
        // Two replacements of an empty fragment delete no common row, so the store accepts both.
        let mut counts = self.replacement_counts.lock();
        for writes in list_replacements(writes) {
            if writes.replacement_count != Some(*counts.entry(writes.schema.id).or_default()) {
                let message = format!(
                    "a concurrent transaction replaced the rows of \"{}\"",
                    writes.schema.name
                );
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        let tables = Vec::from_iter(list_replacements(writes).map(|writes| writes.schema.id));
        tables.iter().for_each(|&table| *counts.entry(table).or_default() += 1);
        Ok(ReplacementClaim { locks: self, tables })
    }

    /// Each of the counted replacements of `table` is in the log.
    pub async fn count_replacements(&self, table: TableId) -> u64 {
        let _guard = self.get_lock(LockKey::Replacement(table)).write_owned().await;
        self.replacement_counts.lock().get(&table).copied().unwrap_or_default()
    }

    /// Keeps row expiry from deleting rows of `table`, which would fail a replacement of them.
    pub async fn suspend_expiry(&self, table: TableId) -> OwnedRwLockReadGuard<()> {
        self.get_lock(LockKey::Expiry(table)).read_owned().await
    }

    /// Hold the result during the commit of an expiry.
    pub fn try_lock_for_expiry(&self, table: TableId) -> Result<OwnedRwLockWriteGuard<()>> {
        self.get_lock(LockKey::Expiry(table)).try_write_owned().map_err(|_| {
            Error::new(
                SqlState::UNAVAILABLE,
                "an open transaction deletes all rows of the fragment, or rows of several homes",
            )
        })
    }

    fn get_lock(&self, key: LockKey) -> Arc<RwLock<()>> {
        let mut locks = self.locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

impl Node {
    /// Waits until every entry of the own log is confirmed, and so is in all later snapshots.
    pub(crate) async fn wait_for_pending_writes(&self) -> Result<()> {
        let empty_write = self.begin_write().await?.append().await?;
        empty_write.wait_for_acknowledgement().await.map_err(|_| {
            let message =
                format!("no replica has confirmed an earlier write to node {}", self.get_name());
            Error::new(SqlState::UNAVAILABLE, message)
        })
    }

    /// Awaits `query`, which reads confirmed rows of several nodes. Releases `locks` if it is slow.
    pub(crate) async fn run_locked_query<T>(
        &self,
        locks: &mut Option<RetryLocks>,
        query: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut query = pin!(query);
        if locks.as_ref().is_some_and(|locks| !locks.guards.is_empty()) {
            self.wait_for_pending_writes().await?;
            if let Ok(result) = tokio::time::timeout(MAX_LOCKED_QUERY_TIME, &mut query).await {
                return result;
            }
        }
        *locks = None;
        query.await
    }
}

impl Session {
    /// Releases the locks of a retry that logs no entry after the unconfirmed rows that it has read,
    /// and waits for their confirmation.
    pub(crate) async fn release_retry_locks(&mut self) -> Result<()> {
        let has_read =
            self.transaction.retry_locks.take().is_some_and(|locks| !locks.read_tables.is_empty());
        if has_read { self.node.wait_for_pending_writes().await } else { Ok(()) }
    }

    /// Returns `error` of a retry, once any unconfirmed rows that may have caused it are confirmed.
    pub(crate) async fn confirm_retry_error(&mut self, error: Error) -> Error {
        // The classes of cardinality violations, data exceptions and constraint violations.
        if matches!(error.state.0, [b'2', b'1'..=b'3', ..]) {
            return self.release_retry_locks().await.err().unwrap_or(error);
        }
        self.transaction.retry_locks = None;
        error
    }
}

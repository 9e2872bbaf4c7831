//! Locks with which a statement that is retried after a conflict excludes the writers that could
//! conflict with it again, and no others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use cutwise_sql::Statement;
use cutwise_types::TableId;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::write_set::WriteSet;

/// Locks are taken in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LockKey {
    /// The right to delete or update rows of the table.
    Deletion(TableId),
    /// The right to add primary keys to the table.
    Insertion(TableId),
}

#[derive(Default)]
pub(crate) struct TableLocks(Mutex<BTreeMap<LockKey, Weak<RwLock<()>>>>);

/// Held by a single-statement transaction that is retried after a conflict.
pub struct RetryLocks {
    guards: BTreeMap<LockKey, OwnedRwLockWriteGuard<()>>,
    /// The tables that were read with their unconfirmed entries.
    pub read_tables: BTreeSet<TableId>,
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
        keys.retain(|key| held.is_none_or(|held| !held.guards.contains_key(key)));
        let mut guards = Vec::new();
        for key in keys {
            guards.push(self.get_lock(key).read_owned().await);
        }
        guards
    }

    fn get_lock(&self, key: LockKey) -> Arc<RwLock<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

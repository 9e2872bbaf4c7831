//! Makes statements wait for the names that a prepared transaction has locked.

use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};
use tokio::time::timeout;

use crate::Session;
use crate::settings::UNAVAILABLE_TIMEOUT;

/// Another transaction's lock on `name`.
pub struct NameLock {
    name: String,
    transaction_id: u64,
    coordinator: NodeId,
}

impl Session {
    pub(crate) fn find_name_lock(&self, catalog: &CatalogSnapshot, name: &str) -> Option<NameLock> {
        let (&transaction_id, prepared) =
            catalog.prepared_transactions.iter().find(|&(&id, prepared)| {
                Some(id) != self.transaction.prepared_id
                    && prepared.locks_name(name, Some(self.node.get_id()))
            })?;
        Some(NameLock { name: name.to_owned(), transaction_id, coordinator: prepared.coordinator })
    }

    /// Returns a lock on one of `tables` in the committed `catalog`.
    pub(crate) fn find_table_lock(
        &self,
        catalog: &CatalogSnapshot,
        tables: &[TableId],
    ) -> Option<NameLock> {
        if catalog.prepared_transactions.is_empty() {
            return None;
        }
        tables
            .iter()
            .find_map(|&id| self.find_name_lock(catalog, &catalog.get_table_by_id(id)?.name))
    }

    pub(crate) async fn wait_for_table_locks(&mut self, tables: &[TableId]) -> Result<()> {
        while let Some(lock) = self.find_table_lock(&self.node.catalog.get_snapshot(), tables) {
            self.wait_for_name_lock(lock).await?;
        }
        Ok(())
    }

    /// A transaction that holds locks itself fails with 40001, so that no two wait for each other.
    pub(crate) async fn wait_for_name_lock(&mut self, lock: NameLock) -> Result<()> {
        let message = format!(
            "relation \"{}\" is locked until the outcome of a schema change on node {} is known",
            lock.name,
            self.node.mesh.get_topology().get_name(lock.coordinator)
        );
        let had_retry_locks = self.transaction.retry_locks.take().is_some();
        if self.transaction.prepared_id.is_none() {
            let mut snapshots = self.node.catalog.watch_snapshot();
            let release = snapshots.wait_for(|catalog| {
                !catalog.prepared_transactions.contains_key(&lock.transaction_id)
            });
            if timeout(self.get_settings().get_duration(UNAVAILABLE_TIMEOUT), release)
                .await
                .is_err()
            {
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
            if !had_retry_locks {
                return Ok(());
            }
        }
        Err(Error::new(SqlState::SERIALIZATION_FAILURE, message))
    }
}

//! Makes statements wait for the names that a prepared transaction has locked.

use std::collections::BTreeSet;

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::Privilege;
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};
use tokio::time::timeout;

use crate::Session;
use crate::session::settings::UNAVAILABLE_TIMEOUT;

/// Another transaction's lock on `name`.
pub struct NameLock {
    /// `relation` or `role`.
    kind: &'static str,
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
        let (name, coordinator) = (name.to_owned(), prepared.coordinator);
        Some(NameLock { kind: "relation", name, transaction_id, coordinator })
    }

    /// Returns a lock that delays a statement for which the binder has looked up `names`. One that
    /// uses no relation waits for no role, so that `ALTER CLUSTER` can end an undecided transaction.
    pub(crate) fn find_statement_lock(&self, names: &BTreeSet<String>) -> Option<NameLock> {
        let catalog = &self.binding.catalog;
        if catalog.prepared_transactions.is_empty() {
            return None;
        }
        names.iter().find_map(|name| self.find_name_lock(catalog, name)).or_else(|| {
            names.iter().find(|name| catalog.has_relation(name))?;
            self.find_role_lock(&self.get_base_catalog(), names)
        })
    }

    /// Returns a lock if the rows of a transaction may be visible before its change of the session's
    /// role, or of that role's privileges on `names`.
    pub(crate) fn find_role_lock(
        &self,
        catalog: &CatalogSnapshot,
        names: &BTreeSet<String>,
    ) -> Option<NameLock> {
        let role = &*self.login.as_ref()?.user;
        let transaction_ids = catalog.list_delegated_changes(|old, new| {
            let changes_privileges = |name: &String| {
                Privilege::ALL.map(Privilege::get_name).iter().any(|privilege| {
                    old.has_privilege(role, name, privilege)
                        != new.has_privilege(role, name, privilege)
                })
            };
            old.roles.get(role) != new.roles.get(role) || names.iter().any(changes_privileges)
        });
        let transaction_id = *transaction_ids.first()?;
        let coordinator = catalog.prepared_transactions[&transaction_id].coordinator;
        Some(NameLock { kind: "role", name: role.to_owned(), transaction_id, coordinator })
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
            "{} \"{}\" is locked until the outcome of a schema change on node {} is known",
            lock.kind,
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

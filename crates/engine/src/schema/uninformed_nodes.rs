//! Propagates a committed change that does not wait for every node, and names the nodes that lack it.

use std::time::Duration;

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot};
use cutwise_cluster::{describe_kept_table, release_dropped_tables};
use cutwise_query::format_node_names;
use cutwise_types::{NodeSet, Result};
use tokio::time::timeout;

use crate::Session;
use crate::access::role_leases::wait_for_lease_expiry;
use crate::writes::commit::Progress;

const ACCESS: &str = "roles and privileges";

/// How long the release of dropped tables may delay the error of an interrupted commit.
const INTERRUPTED_DROP_TIMEOUT: Duration = Duration::from_secs(1);

impl Session {
    /// Frees the tables that a failed commit has dropped nevertheless. That must precede its error,
    /// after which the client may know of the `DROP`.
    pub(crate) async fn finish_interrupted_drop(&self, progress: &Progress) {
        let mut changes = self.transaction.writes.ddl.changes.iter();
        let drops_table = changes.any(|change| matches!(change, CatalogChange::DropTable { .. }));
        let may_have_dropped = drops_table && (progress.is_in_flight || progress.is_committed);
        let Some(id) = progress.schema_transaction_id.filter(|_| may_have_dropped) else { return };
        let release_tables = async {
            let mut snapshots = self.node.catalog.watch_snapshot();
            let catalog = snapshots.wait_for(|catalog| !catalog.list_dropped_tables(id).is_empty());
            let version = catalog.await.ok()?.version;
            release_dropped_tables(&self.node, id, version).await.ok()
        };
        let _ = timeout(INTERRUPTED_DROP_TIMEOUT, release_tables).await;
    }

    /// Returns when every reachable node has `version`, which includes the transaction
    /// `transaction_id`, and tells the client of the other nodes.
    pub(crate) async fn propagate_transaction(
        &mut self,
        transaction_id: u64,
        version: u64,
    ) -> Result<()> {
        let informed_nodes = release_dropped_tables(&self.node, transaction_id, version).await?;
        let catalog = self.node.catalog.get_snapshot();
        let kept_tables = catalog.list_dropped_tables(transaction_id);
        self.notices.extend(kept_tables.iter().map(|table| describe_kept_table(&catalog, table)));
        self.handle_uninformed_nodes(&catalog, &informed_nodes).await;
        Ok(())
    }

    /// Also waits until those nodes cannot let a revoked role change rows.
    pub(crate) async fn handle_uninformed_nodes(
        &mut self,
        catalog: &CatalogSnapshot,
        informed_nodes: &NodeSet,
    ) {
        let (base, changes) = (self.get_base_catalog(), &self.transaction.writes.ddl.changes);
        // An unstarted or lost node can accept logins, too.
        let nodes = catalog.topology.list_nodes().difference(informed_nodes);
        let mut subjects = Vec::from_iter(
            changes.iter().filter_map(|change| describe_outdated_state(change, &base)),
        );
        subjects.sort_unstable();
        subjects.dedup();
        if !subjects.is_empty() && !nodes.is_empty() {
            self.warnings.push(format!(
                "nodes that have not confirmed the change ({}) keep the old {} until they reconnect",
                format_node_names(&catalog.topology, &nodes),
                subjects.join(", ")
            ));
            if subjects.contains(&ACCESS) {
                wait_for_lease_expiry().await;
            }
        }
    }
}

/// Returns what a node with the catalog `base` would still use or allow, in spite of `change`.
fn describe_outdated_state(change: &CatalogChange, base: &CatalogSnapshot) -> Option<&'static str> {
    use {AccessChange::*, CatalogChange::*};
    match change {
        AlterRole { name, .. }
        | DropRole { name, .. }
        | Access(
            SetMembership { role: name, is_member: false, .. }
            | SetSetting { role: name, .. }
            | ResetSetting { role: name, .. },
        ) => base.roles.contains_key(name).then_some(ACCESS),
        Access(SetPrivileges { grantee, is_granted: false, .. }) => {
            grantee.as_ref().is_none_or(|name| base.roles.contains_key(name)).then_some(ACCESS)
        }
        AddColumn { table_name: name, .. } | DropTable { name, .. } => {
            base.get_table(name).filter(|table| !table.is_replicated()).map(|_| "definitions")
        }
        _ => None,
    }
}

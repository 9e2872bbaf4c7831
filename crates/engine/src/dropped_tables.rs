//! Frees the fragments of dropped tables, except those that may hold writes acknowledged after the
//! `DROP` returned. Those stay readable under a new name until a user drops that too.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot};
use cutwise_execution::format_node_names;
use cutwise_types::{NodeSet, Result, TableSchema};
use tokio::time::{Instant, sleep};

use crate::catalog_barrier::run_catalog_barrier;
use crate::{Node, Session};

/// How long a `DROP` waits for unconfirmed homes. A home that has just died is sealed in this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Session {
    /// Returns when every reachable node has `version`, which includes the transaction
    /// `transaction_id`. A fragment is released only here, before the client gets its reply, so
    /// every write in it is concurrent with the `DROP` or precedes it.
    pub(crate) async fn propagate_transaction(
        &mut self,
        transaction_id: u64,
        version: u64,
    ) -> Result<()> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        loop {
            let report = run_catalog_barrier(&self.node, version).await;
            let mut catalog = self.node.catalog.get_snapshot();
            let confirmed_homes = report.list_confirmed_homes(&catalog);
            let mut changes = Vec::new();
            for table in catalog.list_dropped_tables(transaction_id) {
                let homes = catalog.list_homes(table).intersection(&confirmed_homes);
                if !homes.is_empty() {
                    changes.push(CatalogChange::ReleaseFragments { table_id: table.id, homes });
                }
            }
            let nodes = report.list_informed_nodes(&catalog);
            if catalog.can_release_names(version, &nodes) {
                changes.push(CatalogChange::ReleaseNames { version, nodes: nodes.clone() });
            }
            if !changes.is_empty() {
                catalog = self.node.catalog.propose(CatalogChange::Batch(changes)).await?;
                run_catalog_barrier(&self.node, catalog.version).await;
            }
            let kept_tables = catalog.list_dropped_tables(transaction_id);
            if kept_tables.is_empty() || Instant::now() >= deadline {
                let notices = kept_tables.iter().map(|table| describe_kept_table(&catalog, table));
                self.notices.extend(notices);
                self.warn_of_kept_access(&catalog, &nodes);
                return Ok(());
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// A change of access does not wait for a node that is cut off, so that it protects the others.
    fn warn_of_kept_access(&mut self, catalog: &CatalogSnapshot, informed_nodes: &NodeSet) {
        use {AccessChange::*, CatalogChange::*};
        let restricts_access =
            self.transaction.writes.ddl.changes.iter().any(|change| match change {
                AlterRole { name, .. }
                | DropRole { name, .. }
                | Access(SetMembership { role: name, is_member: false, .. }) => {
                    self.get_base_catalog().roles.contains_key(name)
                }
                change => matches!(change, Access(SetPrivileges { is_granted: false, .. })),
            });
        let nodes = catalog.list_started_nodes().difference(&catalog.recovery.lost_nodes);
        let nodes = nodes.difference(informed_nodes);
        if restricts_access && !nodes.is_empty() {
            self.warnings.push(format!(
                "nodes that have not confirmed the change ({}) keep the old roles and privileges \
                 until they reconnect",
                format_node_names(&catalog.topology, &nodes)
            ));
        }
    }
}

fn describe_kept_table(catalog: &CatalogSnapshot, table: &TableSchema) -> String {
    let homes = catalog.list_homes(table);
    let names: Vec<&str> = homes.iter().map(|home| catalog.topology.get_name(home)).collect();
    format!(
        "nodes that may still write to the dropped table ({}) keep their rows in table \"{}\"; \
         drop that table after they have reconnected",
        names.join(", "),
        table.name
    )
}

/// Releases this node's empty fragments of dropped tables, and reports the others.
pub async fn inspect_dropped_fragments(node: Node) {
    let mut snapshots = node.catalog.watch_snapshot();
    let mut inspected_tables = BTreeSet::new();
    loop {
        let list_pending_tables = |catalog: &CatalogSnapshot| -> Vec<_> {
            let ids = catalog.dropped_tables.keys().filter(|id| !inspected_tables.contains(*id));
            ids.filter_map(|&id| catalog.get_table_by_id(id).cloned())
                .filter(|table| catalog.list_homes(table).contains(node.get_id()))
                .collect()
        };
        if snapshots.wait_for(|catalog| !list_pending_tables(catalog).is_empty()).await.is_err() {
            return;
        }
        // The session that dropped a table normally releases all its fragments in one change.
        sleep(CONFIRMATION_TIMEOUT).await;
        for table in list_pending_tables(&node.catalog.get_snapshot()) {
            match inspect_fragment(&node, &table).await {
                Ok(()) => drop(inspected_tables.insert(table.id)),
                Err(error) => tracing::debug!(table = table.name, %error, "cannot inspect a table"),
            }
        }
    }
}

async fn inspect_fragment(node: &Node, table: &TableSchema) -> Result<()> {
    // A write that takes the lock later sees that the table is dropped.
    let row_count = node.store.begin_write().await?.get_snapshot(table.id).await?.count_live_rows();
    if row_count > 0 {
        tracing::warn!(
            table = table.name,
            row_count,
            "a dropped table may hold rows acknowledged after its DROP; copy those, then drop it"
        );
        return Ok(());
    }
    let homes = NodeSet::single(node.get_id());
    let change = CatalogChange::ReleaseFragments { table_id: table.id, homes };
    node.catalog.propose(change).await.map(drop)
}

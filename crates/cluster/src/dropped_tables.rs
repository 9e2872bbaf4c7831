//! Frees the fragments of dropped tables, except those that may hold writes acknowledged after the
//! `DROP` returned, or that a disk may complete after a forced recovery. Those stay readable under a
//! new name until a user drops that too.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_types::{NodeSet, Result, TableSchema};
use tokio::time::{Instant, sleep, timeout};

use crate::Member;
use crate::catalog_barrier::run_catalog_barrier;

/// How long a `DROP` waits for unconfirmed homes. A home that has just died is sealed in this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_NAME_RELEASE_DELAY: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Lists the homes of `table` for which no lost disk may have further rows. Such a disk keeps no rows of
/// a released fragment.
fn list_complete_homes(catalog: &CatalogSnapshot, table: &TableSchema) -> NodeSet {
    if catalog.recovery.diverged_tables.contains_key(&table.id) {
        return catalog.list_homes(table);
    }
    catalog.list_homes(table).difference(&catalog.list_incomplete_homes())
}

/// Returns the nodes that have confirmed `version`. A fragment with rows is released only here, while
/// no client has been told that the `DROP` succeeded. Every write in it is therefore concurrent with
/// the `DROP` or precedes it.
pub async fn release_dropped_tables(
    node: &Member,
    transaction_id: u64,
    version: u64,
) -> Result<NodeSet> {
    let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
    loop {
        let report = run_catalog_barrier(node, version).await;
        let mut catalog = node.catalog.get_snapshot();
        let confirmed_homes = report.list_confirmed_homes(&catalog);
        let mut changes = Vec::new();
        for table in catalog.list_dropped_tables(transaction_id) {
            let homes = list_complete_homes(&catalog, table).intersection(&confirmed_homes);
            if !homes.is_empty() {
                changes.push(CatalogChange::ReleaseFragments { table_id: table.id, homes });
            }
        }
        let nodes = report.list_informed_nodes(&catalog);
        if catalog.can_release_names(version, &nodes) {
            changes.push(CatalogChange::ReleaseNames { version, nodes: nodes.clone() });
        }
        if !changes.is_empty() {
            catalog = node.catalog.propose(CatalogChange::Batch(changes)).await?;
            run_catalog_barrier(node, catalog.version).await;
        }
        let mut tables = catalog.list_dropped_tables(transaction_id).into_iter();
        if tables.all(|table| list_complete_homes(&catalog, table).is_empty())
            || Instant::now() >= deadline
        {
            return Ok(nodes);
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Frees the names of dropped relations once the nodes that missed their `DROP` have learned of it.
pub(crate) async fn release_dropped_names(node: Member) {
    let mut snapshots = node.catalog.watch_snapshot();
    let is_user =
        |catalog: &CatalogSnapshot| catalog.list_dropped_name_users().contains(node.get_id());
    while snapshots.wait_for(|catalog| is_user(catalog)).await.is_ok() {
        let mut delay = CONFIRMATION_TIMEOUT;
        while timeout(delay, snapshots.wait_for(|catalog| !is_user(catalog))).await.is_err() {
            delay = MAX_NAME_RELEASE_DELAY.min(2 * delay);
            let (catalog, links) = (node.catalog.get_snapshot(), node.mesh.get_link_state());
            // One barrier confirms all of them.
            let users = catalog.list_dropped_name_users().intersection(links.get_reachable_nodes());
            if users.first() != Some(node.get_id()) {
                continue;
            }
            let (version, report) =
                (catalog.version, run_catalog_barrier(&node, catalog.version).await);
            let nodes = report.list_informed_nodes(&node.catalog.get_snapshot());
            if catalog.can_release_names(version, &nodes)
                && let Err(error) =
                    node.catalog.propose(CatalogChange::ReleaseNames { version, nodes }).await
            {
                tracing::debug!(%error, "cannot release the names of dropped relations yet");
            }
        }
    }
}

/// Returns the notice for a dropped `table` that still has fragments.
pub fn describe_kept_table(catalog: &CatalogSnapshot, table: &TableSchema) -> String {
    let homes = catalog.list_homes(table);
    let names: Vec<&str> = homes.iter().map(|home| catalog.topology.get_name(home)).collect();
    if list_complete_homes(catalog, table) != homes {
        return format!(
            "the fragments of {} stay in table \"{}\", because a lost disk may have further rows; \
             drop that table after the loss has ended or was acknowledged; see `cutwise status`",
            names.join(", "),
            table.name
        );
    }
    format!(
        "nodes that may still write to the dropped table ({}) keep their rows in table \"{}\"; \
         drop that table after they have reconnected",
        names.join(", "),
        table.name
    )
}

/// Releases this node's empty fragments of dropped tables, and reports the others.
pub(crate) async fn inspect_dropped_fragments(node: Member) {
    let mut snapshots = node.catalog.watch_snapshot();
    let mut inspected_tables = BTreeSet::new();
    loop {
        let list_pending_tables = |catalog: &CatalogSnapshot| -> Vec<_> {
            let ids = catalog.dropped_tables.keys().filter(|id| !inspected_tables.contains(*id));
            ids.filter_map(|&id| catalog.get_table_by_id(id).cloned())
                .filter(|table| list_complete_homes(catalog, table).contains(node.get_id()))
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

async fn inspect_fragment(node: &Member, table: &TableSchema) -> Result<()> {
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

/// Makes this node store the tables again that it has freed for a `DROP` which a recovery discarded.
pub(crate) async fn restore_freed_tables(node: Member) {
    let mut snapshots = node.catalog.watch_snapshot();
    let mut readability = node.store.watch_readable();
    loop {
        let version = snapshots.borrow_and_update().version;
        node.store.wait_for_configuration(version).await;
        if !node.store.has_freed_tables() {
            // A recovering home may receive a freed table from a replica.
            tokio::select! {
                biased;
                Ok(()) = snapshots.changed() => continue,
                Ok(()) = readability.changed() => continue,
                else => return,
            }
        }
        let restoration = async {
            let catalog = node.catalog.refresh().await?;
            node.store.wait_for_configuration(catalog.version).await;
            let record_loss = async {
                let change = catalog.plan_permanent_loss(node.get_id())?;
                run_catalog_barrier(&node, node.catalog.propose(change).await?.version).await;
                Ok(())
            };
            node.store.restore_freed_tables(record_loss).await
        };
        if let Err(error) = restoration.await {
            tracing::debug!(%error, "cannot restore a freed table yet");
            sleep(RETRY_INTERVAL).await;
        }
    }
}

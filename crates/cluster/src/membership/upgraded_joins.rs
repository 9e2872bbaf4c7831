//! Verifies the unstarted nodes of a catalog before format version 5.
//!
//! Such a node may have served its seeded rows. Queries therefore include it until its replicas
//! show that it has never run.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, has_unverified_joins};
use cutwise_runtime::run_blocking;
use cutwise_storage::Disk;
use cutwise_types::{NodeId, Result};
use tokio::time::sleep;

use crate::Member;

/// Exists until the verification ends. The catalog's file gets the current format before that.
const FILE_NAME: &str = "unverified-joins";
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns whether [`verify_upgraded_joins`] must run. It must precede the start of the catalog.
pub async fn detect_unverified_joins(disk: Arc<dyn Disk>) -> Result<bool> {
    let is_upgrade = has_unverified_joins(&disk).await?;
    run_blocking(move || match is_upgrade {
        true => disk.replace_essential_file(FILE_NAME, b"").map(|()| true),
        false => Ok(disk.list_files()?.iter().any(|name| name == FILE_NAME)),
    })
    .await
}

pub(crate) async fn verify_upgraded_joins(node: Member) {
    node.catalog.wait_until_synchronized().await;
    let unverified_nodes = &node.join_state.unverified_nodes;
    while !unverified_nodes.lock().is_empty() {
        let homes = unverified_nodes.lock().clone();
        for home in homes.iter() {
            match verify_join(&node, home).await {
                Ok(()) => _ = unverified_nodes.lock().remove(home),
                Err(error) => tracing::debug!(%error, "cannot verify an unstarted node yet"),
            }
        }
        sleep(RETRY_INTERVAL).await;
    }
    let disk = node.store.get_disk();
    if let Err(error) = run_blocking(move || disk.remove_file(FILE_NAME)).await {
        tracing::warn!(%error, "cannot remove the file {FILE_NAME}");
    }
}

/// Marks `home` as started if it has written to its log.
async fn verify_join(node: &Member, home: NodeId) -> Result<()> {
    let catalog = node.catalog.get_snapshot();
    let (unstarted_nodes, lost_nodes) = (&catalog.unstarted_nodes, &catalog.recovery.lost_nodes);
    if !unstarted_nodes.contains(home) || lost_nodes.contains(home) {
        return Ok(());
    }
    let absent_nodes = (unstarted_nodes.union(lost_nodes))
        .difference(node.mesh.get_link_state().get_reachable_nodes());
    let copies = node.store.find_surviving_copies(home, &absent_nodes, catalog.version).await?;
    if copies.position.incarnation > 0 {
        node.catalog.propose(CatalogChange::MarkStarted { node: home }).await?;
    }
    Ok(())
}

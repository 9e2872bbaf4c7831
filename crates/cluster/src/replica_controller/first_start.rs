//! Records in the catalog which homes have run, so that one that loses every copy does not start as new.

use std::time::Duration;

use cutwise_catalog::RecoveryChange;
use tokio::sync::watch;
use tokio::time::sleep;

use super::RETRY_INTERVAL;
use crate::Member;
use crate::membership::mark_unstarted_nodes;

/// The homes that become readable within this time share one change of the catalog.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);

/// Records the readable and the unstarted homes while this node is the first reachable voter.
pub(super) async fn record_initialized_homes(node: &Member) {
    loop {
        sleep(RECORD_INTERVAL).await;
        let (catalog, link_state) = (node.catalog.get_snapshot(), node.mesh.get_link_state());
        let reachable_nodes = link_state.get_reachable_nodes();
        let homes = (reachable_nodes.difference(link_state.get_unreadable_nodes()))
            .difference(&catalog.recovery.initialized_homes);
        if catalog.voters.intersection(reachable_nodes).first() != Some(node.get_id()) {
            continue;
        }
        if let Err(error) = mark_unstarted_nodes(node, &catalog).await {
            tracing::debug!(%error, "cannot record the unstarted nodes");
        }
        if homes.is_empty() {
            continue;
        }
        let change = RecoveryChange::AddInitializedHomes(homes).apply_to(node.get_id());
        if let Err(error) = node.catalog.propose(change).await {
            tracing::debug!(%error, "cannot record the initialized homes");
        }
    }
}

/// If this node has no record, and is joining or has no log entry, sets `is_confirmed` once its catalog is current.
pub(super) async fn confirm_first_start(node: &Member, is_confirmed: &watch::Sender<bool>) {
    let needs_confirmation = || {
        let (catalog, id) = (node.catalog.get_snapshot(), node.get_id());
        (catalog.is_joining(id) || node.store.get_own_status().position == Default::default())
            && !catalog.recovery.initialized_homes.contains(id)
    };
    while needs_confirmation() {
        if node.catalog.refresh().await.is_ok() {
            is_confirmed.send_replace(true);
            return;
        }
        sleep(RETRY_INTERVAL / 5).await;
    }
}

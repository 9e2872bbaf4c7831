//! Publishes a full or failing disk in the catalog, so that every node can report it.

use std::time::Duration;

use cutwise_catalog::RecoveryChange;
use cutwise_runtime::align_interval;
use tokio::time::sleep;

use crate::Member;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn publish_disk_state(node: &Member) {
    loop {
        sleep(align_interval(POLL_INTERVAL)).await;
        let is_unwritable = node.store.check_disk().is_err();
        let change = RecoveryChange::SetUnwritable(is_unwritable).apply_to(node.get_id());
        if node.catalog.get_snapshot().recovery.unwritable_nodes.contains(node.get_id())
            != is_unwritable
            && let Err(error) = node.catalog.propose(change).await
        {
            tracing::debug!(%error, "cannot publish the state of the disk");
        }
    }
}

//! Decides whether this node's catalog has every node that takes writes.
//!
//! A join waits for every node except those that are lost or unstarted. A node that was off may have
//! been declared lost, so its stored catalog proves nothing until the voters have confirmed it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_types::{Error, NodeId, Result, SqlState};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use super::send_request;
use super::service::Request;
use crate::Member;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl Member {
    /// Whether no node can have joined without this one.
    pub fn knows_all_nodes(&self) -> bool {
        // The flag is read first, so that the snapshot is at least as recent as the refresh.
        let has_refreshed_catalog = self.has_refreshed_catalog.load(Ordering::Acquire);
        let (catalog, id) = (self.catalog.get_snapshot(), self.get_id());
        has_refreshed_catalog
            && catalog.list_started_nodes().contains(id)
            && !catalog.recovery.lost_nodes.contains(id)
    }

    /// Repeats [`Self::fetch_node_list`] for up to `timeout` while this node has never reached the
    /// voters, because its links may still be connecting.
    pub async fn wait_for_node_list(&self, timeout: Duration) -> bool {
        let start_time = Instant::now();
        loop {
            let has_refreshed_catalog = self.has_refreshed_catalog.load(Ordering::Acquire);
            if self.fetch_node_list().await {
                return true;
            }
            if has_refreshed_catalog || start_time.elapsed() >= timeout {
                return false;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns a catalog version that has every table with rows on this node.
    pub fn confirm_own_tables(&self) -> Result<u64> {
        if self.knows_all_nodes() || *self.store.watch_readable().borrow() {
            return Ok(self.catalog.get_snapshot().version);
        }
        let message = format!("the disk of node {} may be older than its rows", self.get_name());
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }

    /// Takes a catalog that has every table with rows on `other`, and returns whether it did.
    pub async fn fetch_table_list(&self, other: NodeId) -> bool {
        self.adopt_catalog(other, Request::ConfirmOwnTables).await
    }

    /// Takes the catalog version with which `other` answers `request`, and returns whether it did.
    async fn adopt_catalog(&self, other: NodeId, request: Request) -> bool {
        let timeout = self.store.get_max_lease();
        match send_request(self, other, request, timeout).await {
            Ok(version) => self.catalog.wait_for_version(version).await.is_ok(),
            Err(_) => false,
        }
    }

    /// Takes the catalog of a reachable node that knows all nodes, and returns whether there is one.
    /// The result holds for one statement, because that node may not know that this one is lost.
    async fn fetch_node_list(&self) -> bool {
        let nodes = self.mesh.get_link_state().get_reachable_nodes().clone();
        let replies = FuturesUnordered::from_iter(
            nodes.iter().map(|other| self.adopt_catalog(other, Request::ConfirmNodeList)),
        );
        replies.any(std::future::ready).await
    }
}

/// Returns a catalog version that has every node that takes writes.
pub(super) fn confirm_node_list(node: &Member) -> Result<u64> {
    if node.knows_all_nodes() {
        return Ok(node.catalog.get_snapshot().version);
    }
    let message = format!("node {} may have missed the join of a node", node.get_name());
    Err(Error::new(SqlState::UNAVAILABLE, message))
}

/// Refreshes the catalog once, so that a later partition leaves this node with a confirmed one.
pub(crate) async fn refresh_initial_catalog(node: Member) {
    node.catalog.wait_until_synchronized().await;
    while node.catalog.refresh_after_start().await.is_err() {
        sleep(RETRY_INTERVAL).await;
    }
    node.has_refreshed_catalog.store(true, Ordering::Release);
}

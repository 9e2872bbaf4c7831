//! A node's part in a topology change that another node coordinates.

use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_storage::WriteGuard;
use cutwise_transport::Service;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use super::joining::list_coordinators;
use super::node_list::confirm_node_list;
use crate::Member;

pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// It is sent with the coordinator's catalog version, which the receiver waits for.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Succeeds if one of `candidates` has every entry and row that the receiver has by now.
    CheckReplicas { candidates: Vec<NodeId> },
    /// Succeeds if the receiver has no rows, including those of writes that hold its write lock.
    CheckEmpty,
    /// Succeeds once the receiver has stored the catalog version.
    ConfirmCatalog,
    /// Returns the receiver's wall clock.
    ReadClock,
    /// Succeeds once the receiver uses the catalog version, even if its disk fails.
    ReceiveCatalog,
    /// Returns the receiver's catalog version if no node can have joined without the receiver.
    ConfirmNodeList,
    /// Returns the state of the steady clock that limits row expiry, if it has been set.
    ReadSteadyClock,
    /// Returns whether a process of the receiver's `neighbour` answers a connection.
    ContactNeighbour { neighbour: NodeId },
    /// Returns the receiver's catalog version if that has every table with rows on the receiver.
    ConfirmOwnTables,
}

impl Member {
    /// Fails if this process serves no table, because its node was removed or has a later process.
    pub fn check_membership(&self) -> Result<()> {
        let cause = if self.mesh.is_replaced() {
            "has been replaced, and this is its earlier process"
        } else if self.mesh.is_removed() {
            "was removed from the cluster"
        } else {
            return Ok(());
        };
        Err(Error::new(SqlState::UNAVAILABLE, format!("node {} {cause}", self.get_name())))
    }

    /// Takes the write lock of the own fragment. Fails while the node is joining or leaving.
    pub async fn begin_write(&self) -> Result<WriteGuard> {
        let id = self.get_id();
        loop {
            // The catalog is current only once the store is writable, so the lock comes first.
            let guard = self.store.begin_write().await;
            let catalog = self.catalog.get_snapshot();
            if catalog.leaving_nodes.contains(id) || self.mesh.is_removed() {
                let message = format!("node {} is being removed from the cluster", self.get_name());
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
            self.check_membership()?;
            if guard.is_err() || !catalog.is_joining(id) {
                return guard;
            }
            drop(guard);
            let mut snapshots = self.catalog.watch_snapshot();
            let joined = snapshots.wait_for(|catalog| !catalog.is_joining(id));
            if timeout(JOIN_TIMEOUT, joined).await.is_err() {
                let mut message =
                    format!("new node {} is not yet known to every other node", self.get_name());
                if let Err(error) = list_coordinators(self, &catalog, &NodeSet::single(id)) {
                    message = format!("{message}: {error}");
                }
                return Err(Error::new(SqlState::UNAVAILABLE, message));
            }
        }
    }
}

pub(crate) async fn serve_membership_requests(node: Member) {
    let mut messages = node.mesh.subscribe(Service::OPERATIONS);
    while let Some(message) = messages.recv().await {
        let Some(address) = message.reply_address else { continue };
        let receiver = node.clone();
        node.spawn_task(async move {
            let result = handle_request(&receiver, &message.payload).await;
            let reply = result.unwrap_or_else(|error| encode_message(&Result::<()>::Err(error)));
            receiver.mesh.reply(address, reply);
        });
    }
}

async fn handle_request(node: &Member, payload: &[u8]) -> Result<Bytes> {
    let (catalog_version, request) = decode_message(payload)?;
    node.catalog.wait_for_version(catalog_version).await?;
    Ok(match request {
        Request::ConfirmCatalog => encode_message(&wait_for_storage(node, catalog_version).await),
        Request::CheckReplicas { candidates } => {
            node.store.wait_for_configuration(catalog_version).await;
            encode_message(&wait_for_full_replica(node, &candidates).await)
        }
        Request::CheckEmpty => encode_message(&check_empty_fragments(node).await),
        Request::ReceiveCatalog => encode_message(&Result::<()>::Ok(())),
        Request::ContactNeighbour { neighbour } => {
            encode_message(&Result::<bool>::Ok(node.mesh.is_neighbour_running(neighbour).await))
        }
        Request::ConfirmOwnTables => encode_message(&node.confirm_own_tables()),
        Request::ConfirmNodeList => encode_message(&confirm_node_list(node)),
        Request::ReadSteadyClock => encode_message(&Result::<_>::Ok(node.steady_time.get_state())),
        Request::ReadClock => encode_message(&Result::<i64>::Ok((node.wall_clock)())),
    })
}

async fn wait_for_storage(node: &Member, catalog_version: u64) -> Result<()> {
    let mut stored_versions = node.catalog.watch_stored_version();
    let storage = stored_versions.wait_for(|&version| version >= catalog_version);
    timeout(JOIN_TIMEOUT, storage).await.ok().and_then(Result::ok).map(drop).ok_or_else(|| {
        let message = format!("catalog version {catalog_version} is not durable");
        Error::new(SqlState::UNAVAILABLE, message)
    })
}

async fn wait_for_full_replica(node: &Member, candidates: &[NodeId]) -> Result<()> {
    let deadline = Instant::now() + REPLICA_TIMEOUT;
    let position = node.store.get_handover_status().last_position;
    while Instant::now() < deadline {
        let has_full_copy = node.store.get_own_status().replicas.iter().any(|replica| {
            candidates.contains(&replica.node)
                && replica.is_connected
                && replica.position >= position
                && replica.missing_row_count == 0
        });
        if has_full_copy && *node.store.watch_readable().borrow() {
            return Ok(());
        }
        sleep(REPLICA_POLL_INTERVAL).await;
    }
    let message =
        "it would keep no complete replica; remove the links to its replicas one at a time";
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}

async fn check_empty_fragments(node: &Member) -> Result<()> {
    node.store.check_former_copies().await?;
    let mut guard = node.store.begin_write().await?;
    let mut descriptions = Vec::new();
    for (name, table) in &node.catalog.get_snapshot().tables {
        let row_count = guard.get_snapshot(table.id).await?.count_live_rows();
        descriptions.extend((row_count > 0).then(|| format!("{row_count} in \"{name}\"")));
    }
    if descriptions.is_empty() {
        return Ok(());
    }
    let message = format!("removing it discards its rows ({})", descriptions.join(", "));
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}

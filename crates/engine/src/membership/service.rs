//! A node's part in a topology change that another node coordinates.

use std::time::Duration;

use cutwise_catalog::CatalogChange;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_storage::WriteGuard;
use cutwise_transport::Service;
use cutwise_types::{Error, NodeId, Result, SqlState};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a leaving node waits for its removal before it cancels it.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(15);

/// It is sent with the coordinator's catalog version, which the receiver waits for.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Succeeds if one of `candidates` has a full copy of the receiver's fragments.
    CheckReplicas { candidates: Vec<NodeId> },
    /// Succeeds if the receiver has no rows. It then accepts none while its removal is possible.
    Leave { topology_version: u64 },
    /// Succeeds once the receiver has stored the catalog version.
    ConfirmCatalog,
}

impl Node {
    /// The catalog is current only once the store is writable, so the lock comes first.
    async fn lock_after_joining(&self) -> Result<WriteGuard> {
        let guard = self.store.begin_write().await?;
        if !self.catalog.get_snapshot().is_joining(self.get_id()) {
            return Ok(guard);
        }
        drop(guard);
        let mut snapshots = self.catalog.watch_snapshot();
        let joined = snapshots.wait_for(|catalog| !catalog.is_joining(self.get_id()));
        if timeout(JOIN_TIMEOUT, joined).await.is_err() {
            let message =
                format!("new node {} is not yet known to every other node", self.get_name());
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
        self.store.begin_write().await
    }

    /// Takes the write lock of the own fragment. Fails instead of waiting if the node is leaving.
    pub(crate) async fn begin_write(&self) -> Result<WriteGuard> {
        let mut is_leaving = self.is_leaving.subscribe();
        tokio::select! {
            biased;
            guard = self.lock_after_joining() => guard,
            _ = is_leaving.wait_for(|&is_leaving| is_leaving) => {
                let message = format!("node {} is being removed from the cluster", self.get_name());
                Err(Error::new(SqlState::UNAVAILABLE, message))
            }
        }
    }
}

pub(crate) async fn serve_membership_requests(node: Node) {
    let mut messages = node.mesh.subscribe(Service::OPERATIONS);
    while let Some(message) = messages.recv().await {
        let Some(address) = message.reply_address else { continue };
        let receiver = node.clone();
        node.spawn_task(async move {
            let result = handle_request(&receiver, &message.payload).await;
            receiver.mesh.reply(address, encode_message(&result));
        });
    }
}

async fn handle_request(node: &Node, payload: &[u8]) -> Result<()> {
    let (catalog_version, request) = decode_message(payload)?;
    node.catalog.wait_for_version(catalog_version).await?;
    match request {
        Request::ConfirmCatalog => {
            let mut stored_versions = node.catalog.watch_stored_version();
            let storage = stored_versions.wait_for(|&version| version >= catalog_version);
            timeout(JOIN_TIMEOUT, storage).await.ok().and_then(Result::ok).map(drop).ok_or_else(
                || {
                    let message = format!("catalog version {catalog_version} is not durable");
                    Error::new(SqlState::UNAVAILABLE, message)
                },
            )
        }
        Request::CheckReplicas { candidates } => wait_for_full_replica(node, &candidates).await,
        Request::Leave { topology_version } => {
            node.store.check_former_copies().await?;
            let guard = lock_empty_fragments(node).await?;
            node.spawn_task(block_writes_until_settled(node.clone(), guard, topology_version));
            Ok(())
        }
    }
}

async fn wait_for_full_replica(node: &Node, candidates: &[NodeId]) -> Result<()> {
    let deadline = Instant::now() + REPLICA_TIMEOUT;
    while Instant::now() < deadline {
        let has_full_copy = node.store.get_own_status().replicas.iter().any(|replica| {
            candidates.contains(&replica.node)
                && replica.is_connected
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

async fn lock_empty_fragments(node: &Node) -> Result<WriteGuard> {
    let mut guard = node.begin_write().await?;
    let mut descriptions = Vec::new();
    for (name, table) in &node.catalog.get_snapshot().tables {
        let row_count = guard.get_snapshot(table.id).await?.count_live_rows();
        descriptions.extend((row_count > 0).then(|| format!("{row_count} in \"{name}\"")));
    }
    if descriptions.is_empty() {
        return Ok(guard);
    }
    let message = format!("removing it discards its rows ({})", descriptions.join(", "));
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}

/// Holds the write lock until a later topology that includes this node rules out its removal. If
/// the coordinator gives up, this node commits the unchanged topology as that later version.
async fn block_writes_until_settled(
    node: Node,
    _guard: WriteGuard,
    expected_topology_version: u64,
) {
    node.is_leaving.send_replace(true);
    let mut snapshots = node.catalog.watch_snapshot();
    loop {
        let cancellation = snapshots.wait_for(|snapshot| {
            snapshot.topology_version > expected_topology_version
                && snapshot.topology.contains(node.get_id())
        });
        if timeout(REMOVAL_TIMEOUT, cancellation).await.is_ok() {
            node.is_leaving.send_replace(false);
            return;
        }
        let topology = node.catalog.get_snapshot().topology.clone();
        let _ = node
            .catalog
            .propose(CatalogChange::SetTopology { expected_topology_version, topology })
            .await;
    }
}

//! Waits until every reachable node has a catalog version.
//!
//! Writes use the local catalog. Without the barrier, a client could replace a table through one
//! node and then insert into the dropped table through another that the flood has not reached.
//!
//! This is the echo algorithm: a node forwards the first request of a barrier to its other
//! neighbours and replies when they have, and it replies to any later request at once.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::NodeId;
use futures::future::join_all;

use crate::Node;

/// Only bounds the wait for a lost reply, because a call ends early when its link goes down.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const REMEMBERED_BARRIER_COUNT: usize = 256;

/// The node that began a barrier, and the catalog version.
type Barrier = (NodeId, u64);

pub async fn run_catalog_barrier(node: &Node, version: u64) {
    forward_barrier(node, (node.get_id(), version), node.get_id()).await;
}

pub async fn serve_catalog_barriers(node: Node) {
    let mut requests = node.mesh.subscribe(Service::ENGINE);
    let mut seen_barriers = VecDeque::new();
    while let Some(request) = requests.recv().await {
        let (Ok(barrier @ (origin, version)), Some(address)) =
            (decode_message::<Barrier>(&request.payload), request.reply_address)
        else {
            continue;
        };
        let is_first = origin != node.get_id() && !seen_barriers.contains(&barrier);
        if is_first {
            seen_barriers.push_front(barrier);
            seen_barriers.truncate(REMEMBERED_BARRIER_COUNT);
        }
        let handler = node.clone();
        node.spawn_task(async move {
            if is_first {
                let _ = tokio::join!(
                    forward_barrier(&handler, barrier, request.source),
                    handler.catalog.wait_for_version(version)
                );
            }
            handler.mesh.reply(address, Bytes::new());
        });
    }
}

async fn forward_barrier(node: &Node, barrier: Barrier, sender: NodeId) {
    let (topology, timeout) =
        (node.mesh.get_topology(), REPLY_TIMEOUT + node.store.get_max_lease());
    let neighbours = topology.get_neighbours(node.get_id()).iter().copied();
    let calls = neighbours
        .filter(|&neighbour| neighbour != sender && node.mesh.is_neighbour_up(neighbour))
        .map(|neighbour| {
            node.mesh.call(
                neighbour,
                Service::ENGINE,
                Class::Control,
                encode_message(&barrier),
                timeout,
            )
        });
    join_all(calls).await;
}

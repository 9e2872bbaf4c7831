//! Tells a node of a topology change that none of its links can carry to it.
//!
//! Both ends of a link that stays down open a short connection to each other. If the caller has the
//! newer topology, it delivers that, so a node learns of a link that was added while it was cut off.
//! If the caller has been removed or replaced, it learns only that.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{Stopwatch, align_interval};
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::cluster_evidence::VoterReport;
use crate::handshake::{GREETING_BYTES, MAGIC, PROBE_VERSION};
use crate::process_registry::ProcessReport;
use crate::tcp::is_revocation_error;
use crate::{Class, ClusterIdentity, Connection, MAX_MESSAGE_BYTES, Mesh, Service};

pub(crate) const PROBE_MAGIC: [u8; 4] = *b"CUTP";
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const REPLY_TIMEOUT: Duration = Duration::from_secs(4);
const GREETING_TIMEOUT: Duration = Duration::from_secs(2);
/// Applies to each chunk of an update, because the catalog can have any size.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
const CHUNK_BYTES: usize = 16 << 10;

/// `process_registry` has further replies.
const REPLY_NO_UPDATE: u8 = 0;
const REPLY_SEND_UPDATE: u8 = 1;
const REPLY_REMOVED: u8 = 2;

/// Describes the mesh's topology to nodes that have an older one.
#[derive(Clone)]
pub struct TopologyUpdate {
    pub version: u64,
    /// A node that reaches a majority of these gets its changes over its links, and accepts no probe's.
    pub voters: NodeSet,
    /// Returns the message for the [`Service::CATALOG`] of such a node.
    pub encode_message: Arc<dyn Fn() -> Bytes + Send + Sync>,
}

impl Mesh {
    /// Enables probes. Call it after each [`set_topology`](Self::set_topology).
    pub fn set_topology_update(&self, update: TopologyUpdate) {
        *self.shared.topology_update.lock() = Some(update);
    }

    /// Whether this node knows that it was removed from the topology.
    pub fn is_removed(&self) -> bool {
        self.shared.is_removed.load(Ordering::Relaxed)
            || !self.get_link_state().get_topology().contains(self.get_node())
    }

    /// Whether a process of `neighbour` answers a new connection. It may do so without getting a
    /// link, as with another protocol version or a revoked key.
    pub async fn is_neighbour_running(&self, neighbour: NodeId) -> bool {
        let read_greeting = async {
            match self.shared.connector.connect(neighbour).await {
                Ok(mut connection) => connection.stream.read_u8().await.is_ok(),
                Err(error) => is_revocation_error(&error),
            }
        };
        timeout(GREETING_TIMEOUT, read_greeting).await.unwrap_or(false)
    }

    fn list_down_neighbours(&self) -> NodeSet {
        let router = self.shared.router.lock();
        router.links.iter().filter(|(_, link)| !link.is_up()).map(|(&node, _)| node).collect()
    }
}

pub(crate) async fn probe_down_links(mesh: Mesh) {
    while !mesh.shared.is_removed.load(Ordering::Relaxed) && !mesh.is_replaced() {
        let (earlier_neighbours, stopwatch) = (mesh.list_down_neighbours(), Stopwatch::start());
        sleep(align_interval(PROBE_INTERVAL)).await;
        let Some(update) = mesh.shared.topology_update.lock().clone() else { continue };
        // A process that was paused may have been replaced, and then no neighbour dials it.
        let neighbours = match stopwatch.get_max_elapsed_time() > 2 * PROBE_INTERVAL {
            true => mesh.shared.router.lock().links.keys().copied().collect(),
            false => mesh.list_down_neighbours().intersection(&earlier_neighbours),
        };
        // The dialler of the link reports why it is down.
        join_all(neighbours.iter().map(|neighbour| send_probe(&mesh, neighbour, &update))).await;
    }
}

async fn send_probe(mesh: &Mesh, neighbour: NodeId, update: &TopologyUpdate) -> io::Result<()> {
    let exchange = async {
        let mut stream = mesh.shared.connector.connect(neighbour).await?.stream;
        let header = [PROBE_VERSION, mesh.get_node().0, neighbour.0].map(u16::to_le_bytes);
        let (version, identity) = (update.version.to_le_bytes(), mesh.get_identity().to_bytes());
        let process = mesh.shared.processes.create_report();
        let reports = [process.to_bytes(), mesh.create_voter_report().to_bytes()].concat();
        let request = [&PROBE_MAGIC, header.as_flattened(), &version, &identity, &reports].concat();
        stream.write_all(&request).await?;
        stream.flush().await?;
        // A node that knows the link greets before it reads.
        let mut reply = stream.read_u8().await?;
        if reply == MAGIC[0] {
            stream.read_exact(&mut [0; GREETING_BYTES - 1]).await?;
            reply = stream.read_u8().await?;
        }
        io::Result::Ok((stream, process, reply))
    };
    let (mut stream, process, reply) = timeout(REPLY_TIMEOUT, exchange).await??;
    if reply == REPLY_REMOVED && !mesh.shared.is_removed.swap(true, Ordering::Relaxed) {
        tracing::warn!("this node was removed from the cluster, and serves no table");
        // A neighbour that was removed too could otherwise confirm writes on this node.
        mesh.close_all_sessions("this node was removed");
    }
    mesh.handle_process_reply(process, reply);
    if reply != REPLY_SEND_UPDATE {
        return Ok(());
    }
    let payload = (update.encode_message)();
    let length = (payload.len() as u32).to_le_bytes();
    for chunk in [&length[..]].into_iter().chain(payload.chunks(CHUNK_BYTES)) {
        timeout(TRANSFER_TIMEOUT, stream.write_all(chunk)).await??;
    }
    timeout(TRANSFER_TIMEOUT, stream.flush()).await??;
    // The neighbour closes the connection when it has everything.
    timeout(TRANSFER_TIMEOUT, stream.read(&mut [0])).await?.map(drop)
}

/// Answers a caller that has sent [`PROBE_MAGIC`].
pub(crate) async fn answer_probe(mesh: &Mesh, connection: Connection) -> io::Result<()> {
    let Connection { peer, mut stream } = connection;
    let exchange = async {
        if stream.read_u16_le().await? != PROBE_VERSION {
            return Ok(None);
        }
        // A node that is added again keeps its name, and so its certificate, but not its index.
        let (caller, target) = (stream.read_u16_le().await?, stream.read_u16_le().await?);
        let version = stream.read_u64_le().await?;
        let identity = ClusterIdentity::read_from(&mut stream).await?;
        let process = ProcessReport::read_from(&mut stream).await?;
        let voters = VoterReport::read_from(&mut stream).await?;
        let is_accepted =
            target == mesh.get_node().0 && mesh.merge_peer_identity(peer, identity, voters).is_ok();
        let reply = match is_accepted {
            true => (mesh.shared.processes.find_refusal(peer, process))
                .unwrap_or_else(|| choose_reply(mesh, peer, NodeId(caller), version)),
            false => REPLY_NO_UPDATE,
        };
        stream.write_u8(reply).await?;
        stream.flush().await?;
        match reply {
            REPLY_SEND_UPDATE => stream.read_u32_le().await.map(Some),
            _ => Ok(None),
        }
    };
    let Some(byte_count) = timeout(TRANSFER_TIMEOUT, exchange).await?? else { return Ok(()) };
    let mut payload = vec![0; MAX_MESSAGE_BYTES.min(byte_count as usize)];
    for chunk in payload.chunks_mut(CHUNK_BYTES) {
        timeout(TRANSFER_TIMEOUT, stream.read_exact(chunk)).await??;
    }
    mesh.send(mesh.get_node(), Service::CATALOG, Class::Write, payload.into())
        .map_err(io::Error::other)
}

/// `peer` has the name in the caller's certificate, and `caller` is the index that it claims.
fn choose_reply(mesh: &Mesh, peer: NodeId, caller: NodeId, version: u64) -> u8 {
    let topology = mesh.get_topology();
    let is_removed =
        |node: NodeId| node.index() < topology.get_index_count() && !topology.contains(node);
    let is_needed = mesh.shared.topology_update.lock().as_ref().is_some_and(|own| {
        let reachable_voters = own.voters.intersection(mesh.get_link_state().get_reachable_nodes());
        own.version < version && 2 * reachable_voters.len() <= own.voters.len()
    });
    if is_removed(caller) && topology.get_name(caller) == topology.get_name(peer) {
        REPLY_REMOVED
    } else if is_needed && !is_removed(peer) {
        REPLY_SEND_UPDATE
    } else {
        REPLY_NO_UPDATE
    }
}

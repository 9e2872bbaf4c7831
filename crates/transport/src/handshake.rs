//! Establishes sessions. The end with the lower index dials. Both ends send a greeting, then a report of
//! their process and of the voters that they reach, and then whether the other's process has been replaced.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_types::NodeId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster_evidence::VoterReport;
use crate::mesh::Shared;
use crate::process_registry::ProcessReport;
use crate::topology_probe::{PROBE_MAGIC, answer_probe};
use crate::{ClusterIdentity, Connection, Mesh};

pub(crate) const MAGIC: [u8; 4] = *b"CUTW";
pub(crate) const GREETING_BYTES: usize =
    MAGIC.len() + 5 * size_of::<u16>() + size_of::<u64>() + ClusterIdentity::ENCODED_BYTES;
/// Nodes with different versions refuse each other.
pub const PROTOCOL_VERSION: u16 = 20;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a caller that is no neighbour may take to begin its probe.
const PROBE_START_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const PROBE_VERSION: u16 = PROTOCOL_VERSION;
const MIN_DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(10);
const MAX_REDIAL_DELAY: Duration = Duration::from_millis(250);
/// A neighbour that starts or restarts within this time causes no warning.
const DIAL_WARNING_DELAY: Duration = Duration::from_secs(10);
/// The distinct errors that are logged during one outage of a link.
const MAX_LOGGED_ERROR_COUNT: usize = 16;

pub(crate) struct EstablishedConnection {
    pub connection: Connection,
    /// The sequence number of this node's last advertisement that the peer has.
    pub observed_sequence: u64,
    /// Whether the ends see different ports, so that the TCP connection may end before the peer.
    pub is_proxied: bool,
}

/// Dials `peer` until a handshake succeeds.
pub(crate) async fn dial_peer(
    shared: Arc<Shared>,
    peer: NodeId,
    hop_time: Duration,
) -> EstablishedConnection {
    let start_time = Instant::now();
    let mut logged_errors = BTreeSet::new();
    loop {
        let attempt = async {
            let mut connection = shared.connector.connect(peer).await?;
            let greeting_uptime = send_greeting(&shared, &mut connection).await?;
            let magic = connection.stream.read_u32_le().await?.to_le_bytes();
            read_greeting(&shared, connection, magic, greeting_uptime).await
        };
        // A short timeout bounds the kernel's backoff for a connection request that got no answer.
        let error = match timeout(MIN_DIAL_TIMEOUT + 8 * hop_time, attempt).await {
            Ok(Ok(established)) => return established,
            Ok(Err(error)) => error,
            Err(elapsed) => elapsed.into(),
        };
        let is_rejected = error.kind() == io::ErrorKind::InvalidData;
        if (is_rejected || start_time.elapsed() >= DIAL_WARNING_DELAY)
            && logged_errors.len() < MAX_LOGGED_ERROR_COUNT
            && logged_errors.insert(error.to_string())
        {
            let neighbour = shared.router.lock().get_node_name(peer);
            let event = if is_rejected { "link handshake failed" } else { "cannot connect a link" };
            tracing::warn!(neighbour, %error, "{event}");
        }
        sleep((start_time.elapsed() / 2).clamp(MIN_REDIAL_DELAY, MAX_REDIAL_DELAY)).await;
    }
}

/// Completes the handshake of an accepted connection, or answers its probe.
pub(crate) async fn greet_peer(
    shared: Arc<Shared>,
    mut connection: Connection,
) -> Option<EstablishedConnection> {
    let handshake = async {
        let greeting = timeout(HANDSHAKE_TIMEOUT, send_greeting(&shared, &mut connection)).await?;
        let magic_timeout = if greeting.is_ok() { HANDSHAKE_TIMEOUT } else { PROBE_START_TIMEOUT };
        let magic = timeout(magic_timeout, connection.stream.read_u32_le()).await??.to_le_bytes();
        if magic == PROBE_MAGIC {
            return answer_probe(&Mesh { shared }, connection).await.map(|()| None);
        }
        let (peer, greeting_uptime) = (connection.peer, greeting?);
        let exchange = read_greeting(&shared, connection, magic, greeting_uptime);
        let result = timeout(HANDSHAKE_TIMEOUT, exchange).await?;
        log_refusal(&shared, peer, result.as_ref().err());
        result.map(Some)
    };
    handshake.await.inspect_err(|error| tracing::debug!(%error, "link handshake failed")).ok()?
}

/// Logs each reason for refusing the caller `peer` once, although it redials several times a second.
fn log_refusal(shared: &Shared, peer: NodeId, error: Option<&io::Error>) {
    let Some(error) = error else { return drop(shared.logged_refusals.lock().remove(&peer)) };
    if error.kind() == io::ErrorKind::InvalidData
        && shared.logged_refusals.lock().insert(peer, error.to_string()) != Some(error.to_string())
    {
        let neighbour = shared.router.lock().get_node_name(peer);
        tracing::warn!(neighbour, %error, "link handshake failed");
    }
}

fn refuse_peer<T>(message: String) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

fn check_own_process(shared: &Shared) -> io::Result<()> {
    if shared.is_removed.load(Ordering::Relaxed) {
        return refuse_peer("this node was removed from the cluster".to_owned());
    }
    if shared.is_replaced.load(Ordering::Relaxed) {
        return refuse_peer("a later process has run as this node".to_owned());
    }
    Ok(())
}

/// Returns the uptime of this process before the greeting.
async fn send_greeting(shared: &Shared, connection: &mut Connection) -> io::Result<Duration> {
    check_own_process(shared)?;
    let uptime = shared.processes.get_uptime();
    let (node, peer, stream) = (shared.node.0, connection.peer.0, &mut connection.stream);
    let sequence = {
        let router = shared.router.lock();
        if !router.links.contains_key(&connection.peer) {
            return refuse_peer(format!(
                "node {} is not a neighbour",
                router.get_node_name(connection.peer)
            ));
        }
        router.database.get_sequence(connection.peer)
    };
    let header = [PROTOCOL_VERSION, node, peer].map(u16::to_le_bytes);
    let identity = shared.identity.borrow().to_bytes();
    let ports = stream.get_ports().map(u16::to_le_bytes);
    let greeting =
        [&MAGIC, header.as_flattened(), &sequence.to_le_bytes(), &identity, ports.as_flattened()]
            .concat();
    stream.write_all(&greeting).await?;
    stream.flush().await.map(|()| uptime)
}

/// Reads the rest of a greeting that began with `magic`, and completes the handshake.
async fn read_greeting(
    shared: &Arc<Shared>,
    mut connection: Connection,
    magic: [u8; 4],
    greeting_uptime: Duration,
) -> io::Result<EstablishedConnection> {
    let (node, peer, stream) = (shared.node.0, connection.peer.0, &mut connection.stream);
    if magic != MAGIC {
        return refuse_peer("the peer does not speak the link protocol".to_owned());
    }
    let version = stream.read_u16_le().await?;
    if version != PROTOCOL_VERSION {
        return refuse_peer(format!(
            "the peer has link protocol version {version}, expected {PROTOCOL_VERSION}; run the \
             same release of cutwise on all nodes"
        ));
    }
    let indexes = (stream.read_u16_le().await?, stream.read_u16_le().await?);
    if indexes != (peer, node) {
        return refuse_peer(format!(
            "the peer's topology gives the ends of this link the indexes {indexes:?}, expected \
             ({peer}, {node}); topology files must list the nodes in the same order"
        ));
    }
    let observed_sequence = stream.read_u64_le().await?;
    let identity = ClusterIdentity::read_from(stream).await?;
    let (remote_port, local_port) = (stream.read_u16_le().await?, stream.read_u16_le().await?);
    let is_proxied = [local_port, remote_port] != stream.get_ports();
    compare_processes(shared, &mut connection, identity, greeting_uptime).await?;
    Ok(EstablishedConnection { connection, observed_sequence, is_proxied })
}

/// Fails if this node cannot share the peer's `identity`, or if either end is a process that a later
/// one has replaced. The peer's report follows this node's greeting, so `greeting_uptime` bounds its age.
async fn compare_processes(
    shared: &Arc<Shared>,
    connection: &mut Connection,
    identity: ClusterIdentity,
    greeting_uptime: Duration,
) -> io::Result<()> {
    let (processes, stream) = (&shared.processes, &mut connection.stream);
    let (mesh, own_report) = (Mesh { shared: shared.clone() }, processes.create_report());
    stream
        .write_all(&[own_report.to_bytes(), mesh.create_voter_report().to_bytes()].concat())
        .await?;
    stream.flush().await?;
    let report = ProcessReport::read_from(stream).await?;
    mesh.merge_peer_identity(connection.peer, identity, VoterReport::read_from(stream).await?)
        .or_else(|error| refuse_peer(error.message))?;
    let refusal = processes.find_refusal(connection.peer, report);
    stream.write_u8(refusal.unwrap_or_default()).await?;
    stream.flush().await?;
    mesh.handle_process_reply(own_report, stream.read_u8().await?);
    check_own_process(shared)?;
    // The later process may have completed its handshake meanwhile.
    if refusal.or_else(|| processes.find_refusal(connection.peer, report)).is_some() {
        return refuse_peer(
            "the peer is an earlier process of a node that has been replaced; stop it".to_owned(),
        );
    }
    processes.record_process(connection.peer, report, greeting_uptime);
    Ok(())
}

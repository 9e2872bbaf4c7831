//! What the tasks of all copies on a node share: the mesh, the configuration and the shutdown token.

use std::sync::Arc;
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_topology::Topology;
use cutwise_transport::{Class, Mesh, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::fragment::Fragment;
use crate::monitor::Monitor;
use crate::protocol::{CandidateReport, Request};
use crate::space::DiskSpace;
use crate::{StoreConfiguration, compute_max_lease};

/// The timeout of a call that has a small request and reply and waits for nothing.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// Assumed for a peer that is not a neighbour.
const DEFAULT_BYTES_PER_SECOND: f64 = 250_000.0;
/// Background traffic on a busy link is this much slower at most.
const BACKGROUND_SLOWDOWN: u32 = 50;

pub(crate) struct Context {
    pub node: NodeId,
    pub mesh: Mesh,
    pub disk: Arc<dyn Disk>,
    pub space: DiskSpace,
    /// Held during a merge of segments, so that the copies do not all decode theirs at once.
    pub merge_lock: tokio::sync::Mutex<()>,
    pub shutdown: CancellationToken,
    pub start_time: Instant,
    /// Differs between the processes of a node.
    pub nonce: u64,
    /// Notified when a copy needs a new [`StoreConfiguration::quorum_read`].
    pub quorum_read_request: Notify,
    pub diverged_copy_notification: Notify,
    /// The homes whose disks a copy on this node has shown to be old, until the catalog records that.
    pub rolled_back_homes: Monitor<NodeSet>,
    configuration: Mutex<Arc<StoreConfiguration>>,
    /// The longest lease, and the topology that it was computed for.
    max_lease: Mutex<(Arc<Topology>, Duration)>,
}

/// Returns an error with SQLSTATE 57P03, after which a retry can succeed.
pub(crate) fn create_refusal(message: impl Into<String>) -> Error {
    Error::new(SqlState::UNAVAILABLE, message)
}

impl Context {
    pub fn new(
        mesh: Mesh,
        disk: Arc<dyn Disk>,
        configuration: StoreConfiguration,
        nonce: u64,
        shutdown: CancellationToken,
    ) -> Self {
        let topology = mesh.get_topology();
        let max_lease = compute_max_lease(&topology);
        Self {
            node: mesh.get_node(),
            mesh,
            disk,
            space: DiskSpace::default(),
            merge_lock: Default::default(),
            shutdown,
            start_time: Instant::now(),
            nonce,
            quorum_read_request: Notify::new(),
            diverged_copy_notification: Notify::new(),
            rolled_back_homes: Monitor::new(NodeSet::new()),
            configuration: Mutex::new(Arc::new(configuration)),
            max_lease: Mutex::new((topology, max_lease)),
        }
    }

    pub fn get_configuration(&self) -> Arc<StoreConfiguration> {
        self.configuration.lock().clone()
    }

    /// Ignores a version older than the current one.
    pub fn set_configuration(&self, configuration: StoreConfiguration) {
        let mut current = self.configuration.lock();
        if configuration.version >= current.version {
            *current = Arc::new(configuration);
        }
    }

    pub fn get_max_lease(&self) -> Duration {
        let topology = self.mesh.get_topology();
        let mut cached = self.max_lease.lock();
        if !Arc::ptr_eq(&cached.0, &topology) {
            *cached = (topology.clone(), compute_max_lease(&topology));
        }
        cached.1
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        cutwise_runtime::spawn_task(&self.shutdown, task);
    }

    /// Returns the confirming candidates of `fragment`, followed by the others in the catalog.
    /// Leaves out the lost ones.
    pub fn list_known_candidates(&self, home: NodeId, fragment: &Fragment) -> Vec<NodeId> {
        let configuration = self.get_configuration();
        let confirming = configuration.get_confirming_candidates(home, fragment);
        let configured = configuration.get_candidates(home).iter();
        let added = configured.filter(|candidate| !confirming.contains(candidate));
        confirming.iter().chain(added).copied().filter(|&node| !self.is_lost(node)).collect()
    }

    /// Whether an operator has removed `node`, or has declared it lost and it has not returned.
    pub fn is_lost(&self, node: NodeId) -> bool {
        !self.mesh.get_topology().contains(node)
            || self.get_configuration().lost_nodes.contains(node) && !self.is_reachable(node)
    }

    /// Returns no node for a `node` that this node's topology lacks.
    pub fn list_neighbours(&self, node: NodeId) -> Vec<NodeId> {
        let topology = self.mesh.get_topology();
        if topology.contains(node) { topology.get_neighbours(node).to_vec() } else { Vec::new() }
    }

    pub fn format_names(&self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        let topology = self.mesh.get_topology();
        let get_name = |node: NodeId| match node.index() < topology.get_index_count() {
            true => topology.get_name(node).to_owned(),
            false => format!("#{}", node.0),
        };
        nodes.into_iter().map(get_name).collect::<Vec<_>>().join(", ")
    }

    pub fn is_reachable(&self, peer: NodeId) -> bool {
        self.mesh.is_reachable(peer)
    }

    /// Returns the time since the direct link last received anything from `neighbour`.
    pub fn get_link_silence(&self, neighbour: NodeId) -> Option<Duration> {
        let links = self.mesh.list_link_statistics();
        links.iter().find(|link| link.neighbour == neighbour)?.time_since_contact
    }

    pub async fn wait_until_reachable(&self, peer: NodeId) {
        let mut link_state = self.mesh.watch_link_state();
        while !self.is_reachable(peer) {
            if link_state.changed().await.is_err() {
                std::future::pending::<()>().await;
            }
        }
    }

    pub fn estimate_transfer_time(&self, peer: NodeId, byte_count: usize) -> Duration {
        let topology = self.mesh.get_topology();
        let link = topology.find_link(self.node, peer);
        // A relayed message may take any link of either end.
        let find_slowest_rate = || {
            let ends = [self.node, peer].into_iter().filter(|&end| topology.contains(end));
            let pairs = ends.flat_map(|end| {
                topology.get_neighbours(end).iter().map(move |&other| (end, other))
            });
            let links = pairs.filter_map(|(end, other)| topology.find_link(end, other));
            links.map(|link| link.get_bytes_per_second()).fold(DEFAULT_BYTES_PER_SECOND, f64::min)
        };
        let rate = link.map_or_else(find_slowest_rate, |link| link.get_bytes_per_second());
        Duration::from_secs_f64(byte_count as f64 / rate)
    }

    /// A call over the direct link fails when the link does, so only a relayed call needs a short
    /// timeout to detect a lost frame.
    pub fn get_download_timeout(&self, peer: NodeId, byte_count: usize) -> Duration {
        let slowdown = if self.mesh.is_neighbour_up(peer) { BACKGROUND_SLOWDOWN } else { 5 };
        CALL_TIMEOUT + self.estimate_transfer_time(peer, byte_count) * slowdown
    }

    /// Sends a request about the fragment of `home`, and decodes the reply as a `Result<T>`.
    pub async fn call_peer<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        home: NodeId,
        request: Request,
        class: Class,
        timeout: Duration,
    ) -> Result<T> {
        let payload = encode_message(&(home, request));
        let timeout = timeout + self.estimate_transfer_time(peer, payload.len()) * 3;
        decode_message(&self.mesh.call(peer, Service::STORAGE, class, payload, timeout).await?)?
    }

    /// Returns the state of the copy of this node's fragment on `peer`.
    pub async fn inspect_peer(&self, peer: NodeId, timeout: Duration) -> Result<CandidateReport> {
        let request = Request::Inspect { fence: None };
        self.call_peer(peer, self.node, request, Class::Control, timeout).await
    }
}

/// An exponentially growing delay between retries.
pub(crate) struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    const FIRST_DELAY: Duration = Duration::from_millis(20);

    pub fn new(max_delay: Duration) -> Self {
        Self { delay: Self::FIRST_DELAY, max_delay }
    }

    pub fn reset_delay(&mut self) {
        self.delay = Self::FIRST_DELAY;
    }

    pub async fn wait_for_retry(&mut self) {
        tokio::time::sleep(self.delay).await;
        self.delay = self.max_delay.min(self.delay * 2);
    }
}

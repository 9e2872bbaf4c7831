//! The handle through which a node's components use the links.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::MemoryBudget;
use cutwise_topology::Topology;
use cutwise_types::{Error, NodeId, Result, SqlState};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster_evidence::{ClusterEvidence, record_first_majority};
use crate::delivery::PendingCall;
use crate::driver::Driver;
use crate::frame::Envelope;
use crate::link::Link;
use crate::process_registry::ProcessRegistry;
use crate::router::{OutgoingMessage, Router};
use crate::topology_probe::{TopologyUpdate, probe_down_links};
use crate::{
    Class, ClusterIdentity, Connector, LinkState, LinkStatistics, MeshEvent, ReplyAddress, Service,
    Subscription,
};

pub struct MeshConfig {
    pub node: NodeId,
    pub identity: ClusterIdentity,
    pub topology: Arc<Topology>,
    pub connector: Arc<dyn Connector>,
    /// Adds each link's `latency_ms`, for links that have no delay of their own.
    pub emulates_latency: bool,
    /// The initial value of the flag that [`Mesh::set_unreadable`] sets.
    pub is_unreadable: bool,
    /// Must differ between runs of a node, so that a reply to an earlier run is not accepted.
    pub seed: u64,
    /// Is charged for queued, incomplete and unread messages.
    pub memory: MemoryBudget,
}

impl MeshConfig {
    /// Returns where this run starts to number its calls and messages. It takes six bytes as a
    /// variable-length integer.
    pub(crate) fn derive_first_identifier(&self) -> u64 {
        xxh3_64(&self.seed.to_le_bytes()) >> 23
    }
}

pub(crate) struct Shared {
    pub node: NodeId,
    pub connector: Arc<dyn Connector>,
    pub identity: watch::Sender<ClusterIdentity>,
    pub cluster_evidence: Mutex<ClusterEvidence>,
    /// The last logged reason for refusing each caller, until it is accepted.
    pub logged_refusals: Mutex<BTreeMap<NodeId, String>>,
    pub router: Mutex<Router>,
    pub driver_waker: Arc<AtomicWaker>,
    pub topology_update: Mutex<Option<TopologyUpdate>>,
    /// Set when a former neighbour reports this node's removal. No link opens afterwards.
    pub is_removed: AtomicBool,
    /// Set when a later process is known to have run as this node. No link opens afterwards.
    pub is_replaced: AtomicBool,
    pub processes: ProcessRegistry,
    link_state: watch::Receiver<Arc<LinkState>>,
    next_call_id: AtomicU64,
}

/// Sends messages to any node. Unless it is [`Class::Reliable`], a message is delivered at most once, and
/// those of one class and flow to a neighbour arrive in order while the link's session lasts.
#[derive(Clone)]
pub struct Mesh {
    pub(crate) shared: Arc<Shared>,
}

/// Removes a call from the table when its future completes or is dropped.
struct CallGuard<'a> {
    shared: &'a Shared,
    call_id: u64,
}

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        self.shared.router.lock().delivery.calls.remove(&self.call_id);
    }
}

impl Mesh {
    /// Starts connecting to the neighbours. The links close when `shutdown` is cancelled.
    pub fn start(config: MeshConfig, shutdown: CancellationToken) -> Self {
        config.connector.set_topology(&config.topology);
        let router = Router::new(&config, Instant::now());
        let shared = Arc::new(Shared {
            node: config.node,
            identity: watch::Sender::new(config.identity),
            cluster_evidence: Mutex::default(),
            logged_refusals: Mutex::default(),
            link_state: router.database.watch_state(),
            router: Mutex::new(router),
            driver_waker: Arc::default(),
            topology_update: Mutex::default(),
            is_removed: AtomicBool::new(false),
            is_replaced: AtomicBool::new(false),
            processes: ProcessRegistry::new(config.seed),
            next_call_id: AtomicU64::new(config.derive_first_identifier()),
            connector: config.connector,
        });
        cutwise_runtime::spawn_task(&shutdown, Driver::new(shared.clone()).run());
        let mesh = Self { shared };
        cutwise_runtime::spawn_task(&shutdown, probe_down_links(mesh.clone()));
        cutwise_runtime::spawn_task(&shutdown, record_first_majority(mesh.clone()));
        mesh
    }

    pub fn get_node(&self) -> NodeId {
        self.shared.node
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.shared.router.lock().get_topology().clone()
    }

    /// Closes the links that `topology` lacks and opens those that it adds.
    pub fn set_topology(&self, topology: Arc<Topology>) {
        self.shared.connector.set_topology(&topology);
        self.update_router(|router, now| router.set_topology(topology, now));
    }

    pub(crate) fn close_all_sessions(&self, cause: &str) {
        let neighbours = self.get_topology().get_neighbours(self.get_node()).to_vec();
        self.update_router(|router, now| {
            neighbours.iter().for_each(|&node| router.close_session(node, cause, now))
        });
    }

    /// Queues a message. Fails with 57P03 if it is unreliable and has no live path, with 53000 or 53200 if the first
    /// link's queue or the memory budget is full, and with 54000 above
    /// [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES).
    pub fn send(
        &self,
        destination: NodeId,
        service: Service,
        class: Class,
        payload: Bytes,
    ) -> Result<()> {
        let envelope = Envelope::Message(service);
        self.send_message(OutgoingMessage {
            destination,
            envelope,
            class,
            payload,
            is_multipath: false,
        })
    }

    /// As [`send`](Self::send), but a query's frames may also take detours to a neighbour. Its messages
    /// to that neighbour can then arrive out of order.
    pub fn send_multipath(
        &self,
        destination: NodeId,
        service: Service,
        class: Class,
        payload: Bytes,
    ) -> Result<()> {
        let envelope = Envelope::Message(service);
        self.send_message(OutgoingMessage {
            destination,
            envelope,
            class,
            payload,
            is_multipath: true,
        })
    }

    /// Sends a request and waits for its [`reply`](Self::reply). Fails with 57P03 after `timeout`,
    /// or earlier if the first link fails or `destination` becomes unreachable. After a failure the
    /// request may or may not have been delivered.
    pub async fn call(
        &self,
        destination: NodeId,
        service: Service,
        class: Class,
        payload: Bytes,
        timeout: Duration,
    ) -> Result<Bytes> {
        let call_id = self.shared.next_call_id.fetch_add(1, Ordering::Relaxed);
        let envelope = Envelope::Request { service, call_id };
        let message =
            OutgoingMessage { destination, envelope, class, payload, is_multipath: false };
        let (reply, receiver) = oneshot::channel();
        let _guard = CallGuard { shared: &self.shared, call_id };
        let link_state = self.get_link_state();
        self.update_router(|router, now| -> Result<()> {
            let first_hop = router.send_message(message, now)?;
            let routing_state = (first_hop != destination).then_some(link_state);
            router
                .delivery
                .calls
                .insert(call_id, PendingCall { destination, first_hop, routing_state, reply });
            Ok(())
        })?;
        match tokio::time::timeout(timeout, receiver).await {
            Ok(Ok(payload)) => Ok(payload),
            Ok(Err(_)) => Err(self.describe_failure("lost the path to", destination)),
            Err(_) => {
                Err(self
                    .describe_failure(&format!("no reply within {timeout:?} from"), destination))
            }
        }
    }

    /// Answers a call. A reply that cannot be sent is dropped.
    pub fn reply(&self, address: ReplyAddress, payload: Bytes) {
        let ReplyAddress { caller: destination, call_id, class } = address;
        let envelope = Envelope::Reply { call_id };
        let message =
            OutgoingMessage { destination, envelope, class, payload, is_multipath: false };
        if let Err(error) = self.send_message(message) {
            tracing::debug!(%error, "dropped a reply");
        }
    }

    /// Returns the messages of `service`, including those that arrived earlier.
    ///
    /// # Panics
    /// If `service` already has a subscriber.
    pub fn subscribe(&self, service: Service) -> Subscription {
        self.shared.router.lock().delivery.subscribe_service(service)
    }

    /// Returns every later event. Any number of subscribers is allowed; each must keep reading.
    pub fn subscribe_events(&self) -> mpsc::UnboundedReceiver<MeshEvent> {
        self.shared.router.lock().delivery.subscribe_events()
    }

    /// Ends `flow` for good. This node, and the relays that have its frames, drop its queued and
    /// later frames, whichever node sent them, and report no loss.
    pub fn cancel_flow(&self, flow: u64) {
        self.update_router(|router, now| router.cancel_flow(flow, None, now));
    }

    /// Returns the bytes of `flow` that this node has sent, with all headers, or queued, by
    /// neighbour.
    pub fn get_flow_bytes(&self, flow: u64) -> Vec<(NodeId, u64)> {
        let router = self.shared.router.lock();
        let links = router.links.iter();
        links
            .filter_map(|(&neighbour, link)| {
                Some((neighbour, link.scheduler.get_flow_bytes(flow)?))
            })
            .collect()
    }

    pub fn get_link_state(&self) -> Arc<LinkState> {
        self.shared.link_state.borrow().clone()
    }

    /// The receiver is notified when [`LinkState::get_version`] changes.
    pub fn watch_link_state(&self) -> watch::Receiver<Arc<LinkState>> {
        self.shared.router.lock().database.watch_state()
    }

    /// Computes no paths if `node` is a live neighbour.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.is_neighbour_up(node) || self.get_link_state().get_reachable_nodes().contains(node)
    }

    /// Whether this node has a session with `neighbour`.
    pub fn is_neighbour_up(&self, neighbour: NodeId) -> bool {
        self.shared.router.lock().links.get(&neighbour).is_some_and(Link::is_up)
    }

    /// Floods whether this node's own fragments are not readable yet.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.update_router(|router, now| router.set_unreadable(is_unreadable, now));
    }

    /// Turns pacing and emulated latency off or on. They start on.
    pub fn set_shaping(&self, is_enabled: bool) {
        self.update_router(|router, _| router.set_shaping(is_enabled));
    }

    /// Returns a new account that shares the node's memory limit.
    pub fn open_memory_account(&self) -> MemoryBudget {
        self.shared.router.lock().memory.open_account()
    }

    /// Returns the memory of queued, incomplete and unread messages.
    pub fn get_message_bytes(&self) -> usize {
        self.shared.router.lock().memory.get_used_bytes()
    }

    pub fn list_link_statistics(&self) -> Vec<LinkStatistics> {
        let now = Instant::now();
        self.shared.router.lock().links.values().map(|link| link.get_statistics(now)).collect()
    }

    fn send_message(&self, message: OutgoingMessage) -> Result<()> {
        self.update_router(|router, now| router.send_message(message, now)).map(drop)
    }

    pub(crate) fn update_router<T>(&self, update: impl FnOnce(&mut Router, Instant) -> T) -> T {
        let output = update(&mut self.shared.router.lock(), Instant::now());
        self.shared.driver_waker.wake();
        output
    }

    fn describe_failure(&self, cause: &str, destination: NodeId) -> Error {
        let name = self.shared.router.lock().get_node_name(destination);
        Error::new(SqlState::UNAVAILABLE, format!("{cause} node {name}"))
    }
}

//! The handle through which a node's components use the links.
#![allow(unused_variables)]
use std::sync::Arc;
use std::time::Duration;
use bytes::Bytes;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, Result};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use crate::*;

pub struct MeshConfig {
    pub node: NodeId,
    pub topology: Arc<Topology>,
    pub connector: Arc<dyn Connector>,
    /// Adds each link's `latency_ms`, for links that have no delay of their own.
    pub emulates_latency: bool,
    /// The initial value of the flag that [`Mesh::set_unreadable`] sets.
    pub is_unreadable: bool,
    /// Must differ between runs of a node, so that a reply to an earlier run is not accepted.
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeshEvent {
    LinkUp { neighbor: NodeId },
    /// Frames to and from `neighbor` may be lost. A reset is `LinkDown` followed by `LinkUp`.
    LinkDown { neighbor: NodeId },
    /// This node, as a source or a relay, dropped or may have lost frames of `flow`.
    FlowLost { flow: u64 },
}

/// The counters of the link to one neighbour since this node started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatistics {
    pub neighbor: NodeId,
    pub is_up: bool,
    /// Every byte that the shaper charged, including frame, TLS and TCP/IP headers.
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_frames: u64,
    pub forwarded_frames: u64,
    pub queued_bytes: u64,
    pub session_count: u64,
    /// `None` if nothing was ever received.
    pub time_since_contact: Option<Duration>,
}

pub struct Subscription {}
impl Subscription {
    /// Returns the next message, or `None` after shutdown. Cancellation safe.
    pub async fn recv(&mut self) -> Option<Message> { todo!() }
}

#[derive(Clone)]
pub struct Mesh {}

impl Mesh {
    pub fn start(config: MeshConfig, shutdown: CancellationToken) -> Self { todo!() }
    pub fn get_node(&self) -> NodeId { todo!() }
    pub fn get_topology(&self) -> Arc<Topology> { todo!() }
    pub fn set_topology(&self, topology: Arc<Topology>) { todo!() }
    /// Queues a message. Fails with 57P03 without a route, 53000 on a full queue, 54000 above the size limit.
    pub fn send(&self, destination: NodeId, service: Service, class: Class, payload: Bytes) -> Result<()> { todo!() }
    /// Like `send`, but returns when the message has left this node's queue.
    pub async fn send_and_wait(&self, destination: NodeId, service: Service, class: Class, payload: Bytes) -> Result<()> { todo!() }
    /// Sends a request and waits for `reply`. Fails with 57P03 after `timeout`.
    pub async fn call(&self, destination: NodeId, service: Service, class: Class, payload: Bytes, timeout: Duration) -> Result<Bytes> { todo!() }
    /// Answers a call. A reply that cannot be sent is dropped.
    pub fn reply(&self, address: ReplyAddress, payload: Bytes) { todo!() }
    /// Returns the messages of `service`, including those that arrived earlier. Call it once per service.
    pub fn subscribe(&self, service: Service) -> Subscription { todo!() }
    /// Returns every later event. Any number of subscribers is allowed.
    pub fn subscribe_events(&self) -> mpsc::UnboundedReceiver<MeshEvent> { todo!() }
    /// Drops this node's queued frames of `flow`.
    pub fn cancel_flow(&self, flow: u64) { todo!() }
    /// Returns the bytes of `flow` that this node has sent or queued, by neighbour.
    pub fn get_flow_bytes(&self, flow: u64) -> Vec<(NodeId, u64)> { todo!() }
    pub fn get_link_state(&self) -> Arc<LinkState> { todo!() }
    pub fn watch_link_state(&self) -> watch::Receiver<Arc<LinkState>> { todo!() }
    /// Whether the direct link to `neighbor` is up.
    pub fn is_neighbor_up(&self, neighbor: NodeId) -> bool { todo!() }
    /// Floods whether this node's own fragments are not readable yet.
    pub fn set_unreadable(&self, is_unreadable: bool) { todo!() }
    /// Turns pacing and emulated latency off or on. They start on.
    pub fn set_shaping(&self, is_enabled: bool) { todo!() }
    pub fn list_link_statistics(&self) -> Vec<LinkStatistics> { todo!() }
}

//! The state machine of one node's links. It performs no I/O and takes the time as a parameter.
//!
//! This file forwards frames; `sessions` keeps the link state current, `detours` avoids busy links,
//! `bypass` avoids failed ones, and `cancellation` drops the frames of cancelled flows.

mod bypass;
mod cancellation;
mod detours;
mod sessions;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_topology::Topology;
use cutwise_types::{Error, NodeId, Result, SqlState, mix_bits};
use tokio::time::Instant;

pub(crate) use self::bypass::BypassCache;
use self::bypass::ParkedFrame;
use self::cancellation::CancelledFlow;
use self::detours::DetourCache;
pub use self::detours::MIN_DETOUR_BACKLOG_BYTES;
use crate::delivery::Delivery;
use crate::failure_detector::{FailureDetector, has_long_run_queue};
use crate::flooding::LinkStateDatabase;
use crate::frame::{Envelope, Frame, MAX_FRAME_PAYLOAD_BYTES, Part, RouteHeader};
use crate::link::Link;
use crate::reassembly::{Reassembler, Reassembly};
use crate::scheduler::MAX_QUEUED_BYTES;
use crate::{Class, MAX_MESSAGE_BYTES, MeshConfig, Message, ProcessId, ReplyAddress};

/// The hops that a frame may take beyond the node count, for detours during failures.
const SPARE_HOP_COUNT: usize = 96;

pub(crate) struct OutgoingMessage {
    pub destination: NodeId,
    pub envelope: Envelope,
    pub class: Class,
    pub payload: Bytes,
    /// Whether frames of a query may avoid the direct link to a neighbour.
    pub is_multipath: bool,
}

pub(crate) struct Router {
    node: NodeId,
    /// One entry for each topology neighbour.
    pub links: BTreeMap<NodeId, Link>,
    pub database: LinkStateDatabase,
    pub delivery: Delivery,
    pub detector: FailureDetector,
    reassembler: Reassembler,
    cancelled_flows: BTreeMap<u64, CancelledFlow>,
    detour_cache: DetourCache,
    parked_frames: Vec<ParkedFrame>,
    /// Invariant: covers the payloads of `parked_frames`.
    parked_memory: Reservation,
    process_id: ProcessId,
    pub memory: MemoryBudget,
    emulates_latency: bool,
    is_shaped: bool,
    is_unreadable: bool,
    next_message_id: u32,
    /// The source and identifier of the last message of which a forwarded frame was dropped.
    last_dropped_message: Option<(NodeId, u32)>,
    tick_count: u64,
}

impl Router {
    pub fn new(config: &MeshConfig, now: Instant) -> Self {
        let mut router = Self {
            node: config.node,
            links: BTreeMap::new(),
            database: LinkStateDatabase::new(config.node, config.topology.clone()),
            delivery: Delivery::new(config.memory.clone()),
            detector: FailureDetector::new(match config.connector.uses_system_clock() {
                true => has_long_run_queue,
                false => || false,
            }),
            reassembler: Reassembler::new(&config.memory),
            cancelled_flows: BTreeMap::new(),
            detour_cache: DetourCache::default(),
            parked_frames: Vec::new(),
            parked_memory: config.memory.create_reservation(),
            process_id: ProcessId((mix_bits(config.seed) as u32).to_le_bytes()),
            memory: config.memory.clone(),
            emulates_latency: config.emulates_latency,
            is_shaped: true,
            is_unreadable: config.is_unreadable,
            next_message_id: config.derive_first_identifier() as u32,
            last_dropped_message: None,
            tick_count: 0,
        };
        router.set_topology(config.topology.clone(), now);
        router
    }

    pub fn get_topology(&self) -> &Arc<Topology> {
        self.database.get_state().get_topology()
    }

    pub fn get_node_name(&self, node: NodeId) -> String {
        self.get_topology().get_name(node).to_owned()
    }

    /// Queues or delivers a message from this node, and returns its first hop.
    pub fn send_message(&mut self, message: OutgoingMessage, now: Instant) -> Result<NodeId> {
        let OutgoingMessage { destination, envelope, class, payload, is_multipath } = message;
        if self.delivery.is_closed() {
            return Err(Error::new(SqlState::UNAVAILABLE, "the node is shutting down"));
        }
        if payload.len() > MAX_MESSAGE_BYTES {
            let length = payload.len();
            let message =
                format!("a message of {length} bytes exceeds the limit of {MAX_MESSAGE_BYTES}");
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        if self.is_cancelled(class) {
            return Ok(self.node);
        }
        if destination == self.node {
            self.deliver_envelope(self.node, envelope, class, payload);
            return Ok(self.node);
        }
        let part = if payload.len() <= MAX_FRAME_PAYLOAD_BYTES {
            Part::Whole(envelope)
        } else {
            self.next_message_id = self.next_message_id.wrapping_add(1);
            Part::First { message_id: self.next_message_id, envelope }
        };
        let (route, mut frame) =
            (self.create_route(destination), Frame { route: None, class, part, payload });
        let first_hop = match self.choose_next_hop(destination, class, true) {
            Err(_) if class.is_reliable() => {
                self.park_frame(frame, route, now);
                return Ok(self.node);
            }
            first_hop => first_hop?,
        };
        frame.route = (first_hop != destination).then_some(route);
        if class.get_scheduled_flow().is_some() && (is_multipath || frame.route.is_some()) {
            self.enqueue_with_detours(frame, route, first_hop, now)?;
        } else {
            self.get_link(first_hop).enqueue_frame(frame, now)?;
        }
        Ok(first_hop)
    }

    fn create_route(&self, destination: NodeId) -> RouteHeader {
        let hop_limit = self.get_topology().get_node_count() + SPARE_HOP_COUNT;
        let hop_limit = u16::try_from(hop_limit).unwrap_or(u16::MAX);
        RouteHeader { source: self.node, destination, hop_limit, detour: Default::default() }
    }

    /// A source uses its direct link to the destination even if a detour is faster, because the
    /// planner chose that link. A reliable frame waits there for a bypass if the link is down.
    fn choose_next_hop(
        &self,
        destination: NodeId,
        class: Class,
        is_source: bool,
    ) -> Result<NodeId> {
        let is_up = |neighbour: &NodeId| self.links.get(neighbour).is_some_and(Link::is_up);
        let direct_hop = Some(destination).filter(is_up);
        if is_source && class.is_reliable() && self.links.contains_key(&destination) {
            return Ok(destination);
        }
        let next_hop = direct_hop.filter(|_| is_source).or_else(|| {
            self.database.get_state().get_first_hop(destination).filter(is_up).or(direct_hop)
        });
        let Some(next_hop) = next_hop else {
            let message = format!("no live path leads to node {}", self.get_node_name(destination));
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        };
        if self.links[&next_hop].scheduler.is_full(class) {
            let name = self.get_node_name(next_hop);
            let message =
                format!("the link to node {name} has over {MAX_QUEUED_BYTES} queued bytes");
            return Err(Error::new(SqlState::OVERLOADED, message));
        }
        Ok(next_hop)
    }

    fn get_link(&mut self, neighbour: NodeId) -> &mut Link {
        self.links.get_mut(&neighbour).expect("the node is a neighbour")
    }

    /// Handles a frame from `neighbour`. After an error the caller must close the session.
    pub fn handle_frame(&mut self, neighbour: NodeId, frame: Frame, now: Instant) -> Result<()> {
        let link = self.get_link(neighbour);
        if frame.class.is_reliable()
            && link.sent_frames.record_received_frame()
            && link.scheduler.is_empty()
            && link.is_up()
        {
            self.send_link_state(neighbour, None, Bytes::new(), now);
        }
        if self.is_cancelled(frame.class) {
            self.reject_cancelled_frame(neighbour, &frame, now);
            return Ok(());
        }
        if let Some(route) = frame.route.filter(|route| route.destination != self.node) {
            self.forward_frame(route, frame, now);
            return Ok(());
        }
        let (source, class) = (frame.route.map_or(neighbour, |route| route.source), frame.class);
        match self.reassembler.add_frame(source, frame, now) {
            Reassembly::Complete(Envelope::LinkState(heartbeat), payload) => {
                if let Some(heartbeat) = heartbeat {
                    let state = self.database.get_state();
                    let load = state
                        .get_load(self.node, neighbour)
                        .max(state.get_load(neighbour, self.node));
                    let link = self.get_link(neighbour);
                    link.delay.handle_heartbeat(
                        heartbeat,
                        link.parameters.latency,
                        load >= 0.5,
                        now,
                    );
                }
                self.handle_advertisements(neighbour, &payload, now)?;
            }
            Reassembly::Complete(Envelope::Cancellation { flow }, _) => {
                self.cancel_flow(flow, Some(neighbour), now);
            }
            Reassembly::Complete(Envelope::Feedback(feedback), _) => {
                self.get_link(neighbour).handle_feedback(feedback, now);
            }
            Reassembly::Complete(envelope, payload) => {
                self.deliver_envelope(source, envelope, class, payload);
            }
            Reassembly::Incomplete => {}
            Reassembly::Overflow => self.delivery.report_loss(class),
        }
        Ok(())
    }

    fn forward_frame(&mut self, route: RouteHeader, mut frame: Frame, now: Instant) {
        let (class, part) = (frame.class, frame.part);
        let Some(hop_limit) = route.hop_limit.checked_sub(1) else {
            return self.report_dropped_frame(route.source, class, part);
        };
        let Some((next_hop, detour)) = self.continue_route(class, route, now) else {
            if class.is_reliable() {
                self.park_frame(frame, RouteHeader { hop_limit, ..route }, now);
            }
            return;
        };
        frame.route = Some(RouteHeader { hop_limit, detour, ..route });
        let link = self.get_link(next_hop);
        match link.enqueue_frame(frame, now) {
            Ok(()) => link.record_forwarded_frame(),
            Err(_) => self.report_dropped_frame(route.source, class, part),
        }
    }

    /// Reports a run of frames of one message once.
    fn report_dropped_frame(&mut self, source: NodeId, class: Class, part: Part) {
        if let Part::First { message_id, .. } | Part::Next { message_id, .. } = part
            && self.last_dropped_message.replace((source, message_id)) == Some((source, message_id))
        {
            return;
        }
        self.delivery.report_loss(class);
    }

    fn deliver_envelope(
        &mut self,
        source: NodeId,
        envelope: Envelope,
        class: Class,
        payload: Bytes,
    ) {
        let (service, reply_address) = match envelope {
            Envelope::Message(service) => (service, None),
            Envelope::Request { service, call_id } => {
                (service, Some(ReplyAddress { caller: source, call_id, class }))
            }
            Envelope::Reply { call_id } => {
                return self.delivery.deliver_reply(source, call_id, payload);
            }
            Envelope::LinkState(_) | Envelope::Cancellation { .. } | Envelope::Feedback(_) => {
                return;
            }
        };
        self.delivery.deliver_message(service, Message { source, class, payload, reply_address });
    }

    pub fn set_shaping(&mut self, is_shaped: bool) {
        self.is_shaped = is_shaped;
        for link in self.links.values_mut() {
            link.configure_shaper(is_shaped, self.emulates_latency);
        }
    }

    /// Ends every subscription and call, and drops the queued frames.
    pub fn close(&mut self) {
        self.delivery.close();
        self.links.clear();
        self.parked_frames.clear();
        self.parked_memory = self.memory.create_reservation();
    }
}

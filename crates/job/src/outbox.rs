//! Sends a rank's messages over the mesh, and stamps each with its logical arrival time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cutwise_collective::{Message, Outbox};
use cutwise_topology::Topology;
use cutwise_transport::MIN_DETOUR_BACKLOG_BYTES;
use cutwise_types::NodeId;
use parking_lot::Mutex;

use crate::dispatch::convert_send_error;
use crate::registry::RankEnd;
use crate::reports::report_failure;
use crate::wire::{Body, Envelope, Header};
use crate::{JobId, JobNode};

/// The unit of logical time.
pub(crate) const TICK_SECONDS: f64 = 1e-4;
/// The channel of pin reports and the release, which writes wait for.
pub(crate) const PIN_CHANNEL: usize = 0;
/// The envelope and frame header of a message.
const MESSAGE_OVERHEAD_BYTES: usize = 30;
/// A digest saves too little of a shorter payload.
const MIN_CACHED_PAYLOAD_BYTES: usize = 256;
/// A rank's first bytes to a node are not cached, so that small queries neither hash nor keep any.
const UNCACHED_BYTES: usize = 4 << 10;

pub(crate) struct MeshOutbox {
    node: Arc<JobNode>,
    job: JobId,
    header: Header,
    topology: Arc<Topology>,
    /// For each neighbour, and under `None` for all routed messages, the logical interval in which
    /// the link was last busy.
    busy_intervals: Mutex<BTreeMap<Option<NodeId>, (f64, f64)>>,
    /// By host, the bytes of the payloads that were long enough to cache.
    sent_bytes: Mutex<BTreeMap<NodeId, usize>>,
    has_failed: AtomicBool,
}

impl MeshOutbox {
    pub fn new(node: Arc<JobNode>, job: JobId, header: Header, topology: Arc<Topology>) -> Self {
        Self {
            node,
            job,
            header,
            topology,
            busy_intervals: Mutex::default(),
            sent_bytes: Mutex::default(),
            has_failed: false.into(),
        }
    }

    pub fn send_start(&self, child: NodeId, logical_time: u32) {
        let logical_time =
            self.compute_arrival_time(child, logical_time, self.header.control_tree.len(), false);
        let process_id =
            self.node.mesh.get_link_state().get_process_id(self.header.get_host(child));
        let body = Body::Start { header: self.header.clone(), logical_time, process_id };
        self.send_body(child, true, body);
    }

    pub fn send_abort(&self, child: NodeId, end: RankEnd) {
        let RankEnd { may_unfence, may_resume, .. } = end;
        self.has_failed.store(true, Relaxed);
        self.send_body(child, true, Body::Abort { may_unfence, may_resume });
    }

    fn create_data_body(&self, destination: NodeId, mut message: Message) -> Body {
        let (host, byte_count) = (self.header.get_host(destination), message.payload.len());
        if !self.header.caches_messages
            || byte_count < MIN_CACHED_PAYLOAD_BYTES
            || host == self.node.id
        {
            return Body::Data(message);
        }
        let sent_bytes = *self
            .sent_bytes
            .lock()
            .entry(host)
            .and_modify(|sum| *sum += byte_count)
            .or_insert(byte_count);
        if sent_bytes <= UNCACHED_BYTES {
            return Body::Data(message);
        }
        let (digest, was_sent) = self.node.messages.record_sent_payload(&message.payload, host);
        // The receiver may have the payload from an earlier host, or for its own rank. If both
        // caches lack it, the job fails, so the next one must not guess again.
        let is_moved =
            self.header.has_new_hosts() && (message.source, destination) != (self.node.id, host);
        if !was_sent && !is_moved {
            return Body::CacheableData(message);
        }
        message.payload = digest.to_vec().into();
        Body::UnchangedData(message)
    }

    fn send_body(&self, destination: NodeId, is_control: bool, body: Body) {
        let (host, class) = (self.header.get_host(destination), self.job.get_class(is_control));
        if let Err(error) = (Envelope { destination, body }).send(&self.node.mesh, host, class)
            && !self.has_failed.swap(true, Relaxed)
        {
            report_failure(&self.node, self.job, convert_send_error(error));
        }
    }

    /// Adds the path's latency, the transmission time, and the wait behind this rank's earlier
    /// messages. A routed path is taken to consist of links like this node's first, and
    /// a backlog that may take detours to leave on all its links.
    fn compute_arrival_time(
        &self,
        destination: NodeId,
        send_time: u32,
        byte_count: usize,
        is_multipath: bool,
    ) -> u32 {
        let (source, host) = (self.node.id, self.header.get_host(destination));
        let direct_link = self.topology.find_link(source, host);
        let find_first_link =
            || self.topology.find_link(source, *self.topology.get_neighbours(source).first()?);
        let Some(link) = direct_link.or_else(find_first_link).filter(|_| host != source) else {
            return send_time;
        };
        let hop_count = match direct_link {
            Some(_) => 1,
            None => self.node.mesh.get_link_state().get_hop_count(host).unwrap_or(1),
        };
        let send_seconds = f64::from(send_time) * TICK_SECONDS;
        let transmission_seconds =
            (byte_count + MESSAGE_OVERHEAD_BYTES) as f64 / link.get_bytes_per_second();
        let mut busy_intervals = self.busy_intervals.lock();
        let (start, end) = busy_intervals.entry(direct_link.map(|_| host)).or_default();
        // Concurrent stages send out of logical order; an earlier message waits for no later one.
        if !(*start..=*end).contains(&send_seconds) {
            (*start, *end) = (send_seconds, send_seconds);
        }
        let path_count = match is_multipath || direct_link.is_none() {
            true => self.topology.get_neighbours(source).len() as f64,
            false => 1.0,
        };
        let detour_start =
            send_seconds + MIN_DETOUR_BACKLOG_BYTES as f64 / link.get_bytes_per_second();
        let direct_seconds = (detour_start - *end).clamp(0.0, transmission_seconds);
        *end += direct_seconds + (transmission_seconds - direct_seconds) / path_count;
        ((*end + link.latency.as_secs_f64() * f64::from(hop_count)) / TICK_SECONDS).round() as u32
    }
}

impl Outbox for MeshOutbox {
    fn send_message(&self, destination: NodeId, message: Message) {
        let is_control =
            message.channel.starts_with(PIN_CHANNEL) || message.channel.is_control_channel();
        let mut body = self.create_data_body(destination, message);
        if let Body::Data(message) | Body::CacheableData(message) | Body::UnchangedData(message) =
            &mut body
        {
            message.logical_time = self.compute_arrival_time(
                destination,
                message.logical_time,
                message.payload.len(),
                message.is_multipath,
            );
        }
        self.send_body(destination, is_control, body);
    }
}

//! Joins the frames of a message at its destination.
//!
//! Frames of a routed message arrive out of order when its path changes, and those of a reliable
//! one may arrive twice.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{MemoryBudget, Reservation};
use cutwise_types::NodeId;
use tokio::time::Instant;

use crate::frame::{Envelope, Frame, MAX_FRAME_PAYLOAD_BYTES, Part};
use crate::{Class, MAX_MESSAGE_BYTES};

/// An incomplete message is dropped when no frame of it has arrived for this long.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the incomplete messages of all classes but queries, which the memory budget bounds.
const MAX_BUFFERED_BYTES: usize = 4 * MAX_MESSAGE_BYTES;
/// The memory charged for a frame: its payload and its entry in the message.
const FRAME_BYTES: usize = MAX_FRAME_PAYLOAD_BYTES + 64;

struct PartialMessage {
    class: Class,
    is_routed: bool,
    envelope: Option<Envelope>,
    last_index: Option<u32>,
    payloads: BTreeMap<u32, Bytes>,
    update_time: Instant,
}

pub(crate) enum Reassembly {
    Complete(Envelope, Bytes),
    Incomplete,
    /// The frame was dropped because the buffer is full.
    Overflow,
}

pub(crate) struct Reassembler {
    messages: BTreeMap<(NodeId, u32), PartialMessage>,
    /// When each reliable message was completed, so that a second copy of a frame starts no other.
    completion_times: BTreeMap<(NodeId, u32), Instant>,
    query_memory: Reservation,
    other_memory: Reservation,
}

impl Reassembler {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self {
            messages: BTreeMap::new(),
            completion_times: BTreeMap::new(),
            query_memory: memory.create_reservation(),
            other_memory: memory.create_reservation(),
        }
    }

    pub fn add_frame(&mut self, source: NodeId, frame: Frame, now: Instant) -> Reassembly {
        let (message_id, index, envelope, is_last) = match frame.part {
            Part::Whole(envelope) => return Reassembly::Complete(envelope, frame.payload),
            Part::First { message_id, envelope } => (message_id, 0, Some(envelope), false),
            Part::Next { message_id, index, is_last } => (message_id, index, None, is_last),
        };
        let key = (source, message_id);
        if self.completion_times.contains_key(&key) {
            return Reassembly::Incomplete;
        }
        let class = self.messages.get(&key).map_or(frame.class, |message| message.class);
        if !self.reserve_frame(class) {
            self.remove_message(key);
            return Reassembly::Overflow;
        }
        let message = self.messages.entry(key).or_insert_with(|| PartialMessage {
            class,
            is_routed: frame.route.is_some(),
            envelope: None,
            last_index: None,
            payloads: BTreeMap::new(),
            update_time: now,
        });
        message.update_time = now;
        message.envelope = message.envelope.or(envelope);
        message.last_index = message.last_index.or(is_last.then_some(index));
        if message.payloads.insert(index, frame.payload).is_some() {
            self.get_reservation(class).shrink(FRAME_BYTES);
            return Reassembly::Incomplete;
        }

        let has_every_frame = message.last_index == Some(message.payloads.len() as u32 - 1);
        let Some(envelope) = message.envelope.filter(|_| has_every_frame) else {
            return Reassembly::Incomplete;
        };
        let payloads: Vec<&[u8]> = message.payloads.values().map(Bytes::as_ref).collect();
        let payload = Bytes::from(payloads.concat());
        self.remove_message(key);
        self.completion_times.extend(class.is_reliable().then_some((key, now)));
        Reassembly::Complete(envelope, payload)
    }

    /// Drops the unreliable messages that `neighbour` was sending directly.
    pub fn drop_direct_messages(&mut self, neighbour: NodeId) {
        self.drop_messages(|source, message| {
            source == neighbour && !message.is_routed && !message.class.is_reliable()
        });
    }

    pub fn drop_expired_messages(&mut self, now: Instant) -> Vec<Class> {
        self.completion_times.retain(|_, time| *time + REASSEMBLY_TIMEOUT > now);
        self.drop_messages(|_, message| message.update_time + REASSEMBLY_TIMEOUT <= now)
    }

    pub fn drop_flow(&mut self, flow: u64) {
        self.drop_messages(|_, message| message.class.get_scheduled_flow() == Some(flow));
    }

    fn drop_messages(&mut self, matches: impl Fn(NodeId, &PartialMessage) -> bool) -> Vec<Class> {
        let selected = self.messages.iter().filter(|(key, message)| matches(key.0, message));
        let keys: Vec<_> = selected.map(|(&key, _)| key).collect();
        keys.into_iter().filter_map(|key| self.remove_message(key)).collect()
    }

    fn remove_message(&mut self, key: (NodeId, u32)) -> Option<Class> {
        let message = self.messages.remove(&key)?;
        self.get_reservation(message.class).shrink(message.payloads.len() * FRAME_BYTES);
        Some(message.class)
    }

    fn reserve_frame(&mut self, class: Class) -> bool {
        let reservation = self.get_reservation(class);
        (class.get_scheduled_flow().is_some() || reservation.get_byte_count() < MAX_BUFFERED_BYTES)
            && class.reserve_memory(reservation, FRAME_BYTES).is_ok()
    }

    fn get_reservation(&mut self, class: Class) -> &mut Reservation {
        match class.get_scheduled_flow() {
            Some(_) => &mut self.query_memory,
            None => &mut self.other_memory,
        }
    }
}

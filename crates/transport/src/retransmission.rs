//! Keeps each reliable frame that a link has sent until the neighbour acknowledges it.
//!
//! A session is an ordered stream, so frames need no numbers: an acknowledgement is the count of
//! frames since the previous one, in the header of any frame that travels the other way.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cutwise_runtime::{MemoryBudget, Reservation};
use tokio::time::Instant;

use crate::frame::Frame;

/// After this many frames, an acknowledgement does not wait for other traffic or a heartbeat.
const MAX_UNACKNOWLEDGED_COUNT: u32 = 16;
/// How long a relay is assumed to hold a frame at most.
const TRANSIT_RETENTION: Duration = Duration::from_secs(150);

pub(crate) struct RetransmissionBuffer {
    /// Oldest first. An entry is `None` once its frame has been taken for another path.
    sent_frames: VecDeque<Option<Frame>>,
    /// Invariant: covers the payloads of `sent_frames`.
    memory: Reservation,
    /// The received frames that this node has not acknowledged.
    received_count: u32,
    /// When each flow last gave the neighbour a frame to forward.
    transit_flows: BTreeMap<u64, Instant>,
}

impl RetransmissionBuffer {
    pub fn new(memory: &MemoryBudget) -> Self {
        Self {
            sent_frames: VecDeque::new(),
            memory: memory.create_reservation(),
            received_count: 0,
            transit_flows: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.sent_frames.is_empty()
    }

    /// `transit_flow` is the flow of `frame`, unless the neighbour is its destination.
    pub fn record_sent_frame(&mut self, frame: &Frame, transit_flow: Option<u64>, now: Instant) {
        self.transit_flows.extend(transit_flow.map(|flow| (flow, now)));
        self.memory.grow_unconditionally(frame.payload.len());
        self.sent_frames.push_back(Some(frame.clone()));
    }

    pub fn handle_acknowledgement(&mut self, frame_count: usize) {
        let frames = self.sent_frames.drain(..frame_count.min(self.sent_frames.len())).flatten();
        self.memory.shrink(frames.map(|frame| frame.payload.len()).sum());
    }

    /// Returns whether an acknowledgement is due.
    pub fn record_received_frame(&mut self) -> bool {
        self.received_count = self.received_count.saturating_add(1);
        self.received_count >= MAX_UNACKNOWLEDGED_COUNT
    }

    pub fn take_acknowledgement(&mut self) -> u32 {
        std::mem::take(&mut self.received_count)
    }

    /// Takes the newest frames that together have at least `byte_count` bytes, oldest first.
    pub fn take_frames(&mut self, byte_count: usize) -> Vec<Frame> {
        let (mut frames, mut taken_bytes) = (Vec::new(), 0);
        for entry in self.sent_frames.iter_mut().rev() {
            if taken_bytes >= byte_count {
                break;
            }
            taken_bytes += entry.as_ref().map_or(0, |frame| frame.payload.len());
            frames.extend(entry.take());
        }
        self.memory.shrink(taken_bytes);
        frames.reverse();
        frames
    }

    /// Restarts the counts of both directions. The frames must have been taken.
    pub fn reset_session(&mut self) {
        assert!(self.sent_frames.drain(..).all(|entry| entry.is_none()), "a frame would be lost");
        self.received_count = 0;
    }

    pub fn has_transit_flows(&self) -> bool {
        !self.transit_flows.is_empty()
    }

    /// Returns the flows that may have lost frames if the neighbour's process has ended.
    pub fn take_transit_flows(&mut self) -> impl Iterator<Item = u64> + use<> {
        std::mem::take(&mut self.transit_flows).into_keys()
    }

    pub fn cancel_flow(&mut self, flow: u64) {
        self.transit_flows.remove(&flow);
    }

    pub fn expire_flows(&mut self, now: Instant) {
        self.transit_flows.retain(|_, send_time| *send_time + TRANSIT_RETENTION > now);
    }
}

//! Holds a link's reliable frames back while it delivers nothing.

use tokio::time::Instant;

use super::Link;
use crate::frame::Frame;
use crate::rate_estimator::FULL_RATE_PERCENT;
use crate::stall_detector::StallDetector;
use crate::{Class, Stream};

/// Whether a link delivers frames, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    Working,
    /// TCP's acknowledgement is overdue.
    Stalled,
    /// One end advertises that the other's heartbeat is overdue.
    Silent,
    Down,
}

impl Link {
    /// Whether reliable frames use the link.
    pub fn is_usable(&self) -> bool {
        !self.is_bypassed
    }

    pub fn has_held_frames(&self) -> bool {
        !self.held_frames.is_empty()
    }

    /// Returns the bytes that a further frame of `class` waits behind in its own flow.
    pub fn get_backlog(&self, class: Class) -> usize {
        class.get_scheduled_flow().map_or(0, |flow| {
            self.scheduler.get_flow_backlog(flow) + self.held_frames.get_flow_backlog(flow)
        })
    }

    pub fn handle_acknowledgement(&mut self, frame_count: usize) {
        self.sent_frames.handle_acknowledgement(frame_count);
        if self.sent_frames.is_empty() {
            self.stall_detector = StallDetector::default();
        }
    }

    /// Reads the send queue if that is due. Returns when to call this again.
    pub fn poll_stall_detector(&mut self, stream: &dyn Stream, now: Instant) -> Option<Instant> {
        if self.stall_detector.get_deadline()? <= now {
            let queue = stream.read_send_queue();
            let slowdown = u32::from(FULL_RATE_PERCENT / self.rate.get_percent().max(1));
            let round_trip = queue.min_round_trip.max(2 * self.parameters.latency)
                + slowdown * self.shaper.get_segment_time();
            self.stall_detector.record_reading(queue.byte_count, round_trip, now);
        }
        self.stall_detector.get_deadline()
    }

    pub fn assess_condition(&self, is_silent: bool) -> Condition {
        match self.stall_detector.get_stalled_bytes() {
            _ if !self.is_up() => Condition::Down,
            _ if is_silent => Condition::Silent,
            Some(_) => Condition::Stalled,
            None => Condition::Working,
        }
    }

    /// Holds the frames that may be stuck if the link `is_avoidable`, and otherwise releases the held
    /// ones. Returns whether it has released any.
    pub fn set_condition(
        &mut self,
        condition: Condition,
        is_avoidable: bool,
        now: Instant,
    ) -> bool {
        let is_worse = condition > std::mem::replace(&mut self.condition, condition);
        self.is_bypassed = is_avoidable;
        let mut frames = Vec::new();
        if !is_avoidable {
            frames = self.held_frames.take_reliable_frames();
        } else if is_worse {
            // The neighbour's kernel has the frames before the stalled bytes.
            let stalled_bytes = self.stall_detector.get_stalled_bytes();
            let byte_count = stalled_bytes
                .filter(|_| condition == Condition::Stalled)
                .map_or(usize::MAX, |byte_count| byte_count + self.shaper.get_packet_bytes());
            frames = self.sent_frames.take_frames(byte_count);
            frames.extend(self.scheduler.take_reliable_frames());
            frames.extend(self.held_frames.take_reliable_frames());
        }
        let has_released_frames = !is_avoidable && !frames.is_empty();
        frames.into_iter().for_each(|frame| self.requeue_frame(frame, now));
        has_released_frames
    }

    /// Queues a reliable frame that has left another queue of this node.
    pub fn requeue_frame(&mut self, frame: Frame, now: Instant) {
        match self.is_bypassed {
            true => self.held_frames.push_moved_frame(frame, now),
            false => self.enqueue_without_bypass(frame, now),
        }
    }

    pub fn enqueue_without_bypass(&mut self, frame: Frame, now: Instant) {
        self.advance_shaper(now);
        self.scheduler.push_moved_frame(frame, now);
    }

    pub fn pop_held_frame(&mut self, now: Instant) -> Option<Frame> {
        let mut popped_frame = None;
        self.held_frames
            .send_next_frame(now, |frame| popped_frame.insert(frame.clone()).payload.len());
        popped_frame
    }

    /// Drops the frames of `flow` that have not been sent.
    pub fn cancel_flow(&mut self, flow: u64) {
        self.scheduler.cancel_flow(flow);
        self.held_frames.cancel_flow(flow);
        self.sent_frames.cancel_flow(flow);
    }

    pub fn expire_flows(&mut self, now: Instant) {
        self.scheduler.expire_flows(now);
        self.held_frames.expire_flows(now);
        self.sent_frames.expire_flows(now);
    }
}

//! What a link learns from its neighbour because the kernel cannot tell.
//!
//! Behind a TCP proxy, the kernel counts bytes as delivered when the proxy has them. Each end then
//! sends *receipts* for the bytes that it has read.
//!
//! The kernel keeps its minimum round trip for 5 minutes, so a path that has become longer looks
//! like a slow one. A link that seems slow therefore runs a *probe* of four alternating frames. Each
//! end pauses after its first, which empties both directions, and the last two time the round trip.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::frame::MAX_FRAME_PAYLOAD_BYTES;

/// Less than the smallest send window.
const BYTES_PER_RECEIPT: u64 = 2 * MAX_FRAME_PAYLOAD_BYTES as u64;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Shorter than the silence after which the neighbour suspects this node.
const MAX_PAUSE: Duration = Duration::from_millis(800);

/// Bypasses the scheduler and the send window, which may be waiting for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Feedback {
    /// The bytes that the sender has read in this session.
    Receipt(u64),
    PauseRequest,
    PauseReply,
    Ping,
    Pong,
}

/// The state of one session.
#[derive(Default)]
pub(crate) struct PathMonitor {
    is_proxied: bool,
    written_bytes: u64,
    confirmed_bytes: u64,
    read_bytes: u64,
    reported_bytes: u64,
    outbox: VecDeque<Feedback>,
    last_probe_time: Option<Instant>,
    own_pause_deadline: Option<Instant>,
    requested_pause_deadline: Option<Instant>,
    /// Set while a ping crosses an empty path.
    ping_time: Option<Instant>,
}

impl PathMonitor {
    pub fn new(is_proxied: bool) -> Self {
        Self { is_proxied, ..Self::default() }
    }

    pub fn record_write(&mut self, byte_count: usize) {
        self.written_bytes += byte_count as u64;
    }

    pub fn record_read(&mut self, byte_count: usize) {
        self.read_bytes += byte_count as u64;
    }

    /// Returns `None` on a direct connection, which has no receipts.
    pub fn count_unconfirmed_bytes(&self) -> Option<usize> {
        self.is_proxied.then(|| self.written_bytes.saturating_sub(self.confirmed_bytes) as usize)
    }

    /// Starts a probe, unless one started recently.
    pub fn request_probe(&mut self, now: Instant) {
        if self.last_probe_time.is_none_or(|time| time + MIN_PROBE_INTERVAL <= now) {
            (self.last_probe_time, self.own_pause_deadline) = (Some(now), Some(now + MAX_PAUSE));
            self.queue_feedback(Feedback::PauseRequest);
        }
    }

    /// Returns the round trip if `feedback` completes its measurement.
    pub fn handle_feedback(&mut self, feedback: Feedback, now: Instant) -> Option<Duration> {
        match feedback {
            Feedback::Receipt(byte_count) => self.confirmed_bytes = byte_count,
            Feedback::PauseRequest => {
                self.requested_pause_deadline = Some(now + MAX_PAUSE);
                self.queue_feedback(Feedback::PauseReply);
            }
            Feedback::PauseReply => {
                let is_path_empty = self.own_pause_deadline.take() > Some(now);
                self.ping_time = is_path_empty.then_some(now);
                self.queue_feedback(Feedback::Ping);
            }
            Feedback::Ping => {
                self.requested_pause_deadline = None;
                self.queue_feedback(Feedback::Pong);
            }
            Feedback::Pong => return self.ping_time.take().map(|time| now - time),
        }
        None
    }

    fn queue_feedback(&mut self, feedback: Feedback) {
        if !self.outbox.contains(&feedback) {
            self.outbox.push_back(feedback);
        }
    }

    pub fn pop_feedback(&mut self) -> Option<Feedback> {
        if self.is_proxied && self.read_bytes >= self.reported_bytes + BYTES_PER_RECEIPT {
            self.reported_bytes = self.read_bytes;
            return Some(Feedback::Receipt(self.read_bytes));
        }
        self.outbox.pop_front()
    }

    /// Whether the link may send only feedback.
    pub fn is_paused(&self, now: Instant) -> bool {
        self.own_pause_deadline.max(self.requested_pause_deadline) > Some(now)
    }
}

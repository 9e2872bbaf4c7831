//! Bounds the bytes that have left the scheduler and have not reached the neighbour.
//!
//! The socket and the routers on the way are first in, first out. Pacing keeps them empty only if
//! the link is as fast as configured. The window keeps them short on any link, so the scheduler's
//! priorities still apply. journal/design/slow-links.md compares the alternatives.

use std::time::Duration;

use crate::connector::SendQueue;
use crate::shaper::TCP_SEGMENT_BYTES;

/// The queueing delay that the window allows beyond the round trip. It absorbs jitter.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// TCP acknowledges every second segment, and repairs a loss quickly only if later segments arrive.
const MIN_WINDOW_BYTES: usize = 3 * TCP_SEGMENT_BYTES;

#[derive(Default)]
pub(crate) struct SendWindow {
    /// The last reading, plus the bytes written since. Its byte count is thus an upper bound.
    queue: SendQueue,
    /// Zero until a probe finds the window too small.
    probed_round_trip: Duration,
}

impl SendWindow {
    pub fn record_write(&mut self, byte_count: usize) {
        self.queue.byte_count = self.queue.byte_count.saturating_add(byte_count);
    }

    pub fn record_queue(&mut self, queue: SendQueue) {
        self.queue = queue;
    }

    /// Returns whether `round_trip` is clearly longer than assumed so far.
    pub fn record_round_trip(&mut self, round_trip: Duration, latency: Duration) -> bool {
        let assumed_round_trip = self.get_round_trip(latency);
        self.probed_round_trip = round_trip;
        round_trip > assumed_round_trip + MAX_QUEUE_DELAY / 2
    }

    pub fn limit_round_trip(&mut self, max_round_trip: Duration) {
        self.probed_round_trip = self.probed_round_trip.min(max_round_trip);
    }

    fn get_round_trip(&self, latency: Duration) -> Duration {
        self.queue.min_round_trip.max(self.probed_round_trip).max(2 * latency)
    }

    pub fn get_size(&self, bytes_per_second: f64, latency: Duration) -> usize {
        let delay = self.get_round_trip(latency) + MAX_QUEUE_DELAY;
        ((bytes_per_second * delay.as_secs_f64()) as usize).max(MIN_WINDOW_BYTES)
    }

    pub fn get_used_bytes(&self) -> usize {
        self.queue.byte_count
    }
}

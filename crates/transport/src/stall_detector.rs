//! Notices within a few round trips that a link delivers nothing, and sends no packet for it.
//!
//! TCP acknowledges every segment anyway. A link is *stalled* if two readings of the socket's send
//! queue show that no byte has left it. That is often only a lost packet, so it affects no node but
//! this one. The silence of a proxied link or of a paused neighbour is left to the heartbeats.

use std::time::Duration;

use tokio::time::Instant;

/// Covers a delayed TCP acknowledgement, and one retransmission on a short link.
const MIN_READING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct StallDetector {
    /// `None` while no reliable frame can be in the send queue.
    reading_time: Option<Instant>,
    /// The previous reading, if it was not zero, plus the bytes written since.
    queued_bytes: Option<usize>,
    is_stalled: bool,
}

impl StallDetector {
    pub fn record_write(&mut self, byte_count: usize, is_awaited: bool, now: Instant) {
        self.queued_bytes = self.queued_bytes.map(|queued_bytes| queued_bytes + byte_count);
        if is_awaited {
            self.reading_time.get_or_insert(now + MIN_READING_INTERVAL);
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.reading_time
    }

    /// `round_trip` is that of a full segment.
    pub fn record_reading(&mut self, queued_bytes: usize, round_trip: Duration, now: Instant) {
        let is_pending = queued_bytes > 0;
        self.is_stalled = self.queued_bytes.is_some_and(|previous| queued_bytes >= previous);
        self.queued_bytes = is_pending.then_some(queued_bytes);
        let interval = MIN_READING_INTERVAL.max(MIN_READING_INTERVAL / 2 + 2 * round_trip);
        self.reading_time = is_pending.then_some(now + interval);
    }

    /// Returns the bytes that are stuck, if the link is stalled.
    pub fn get_stalled_bytes(&self) -> Option<usize> {
        self.queued_bytes.filter(|_| self.is_stalled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_needs_two_readings_without_progress() {
        let (mut detector, now) = (StallDetector::default(), Instant::now());
        let steps = [(500, 500), (300, 799), (0, 799), (100, 899), (0, 400), (0, 0), (50, 50)];
        let stalls = steps.map(|(written_bytes, queued_bytes)| {
            detector.record_write(written_bytes, true, now);
            detector.record_reading(queued_bytes, Duration::ZERO, now);
            detector.get_stalled_bytes()
        });
        assert_eq!(stalls, [None, None, Some(799), Some(899), None, None, None]);
    }
}

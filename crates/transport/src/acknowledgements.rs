//! Predicts the TCP acknowledgements that travel in packets of their own.
//!
//! Linux acknowledges every second full segment, and a short one as soon as it is read. On a
//! connection that has lately answered its input, it waits up to 40 ms for data to carry the
//! acknowledgement. journal/design/link-timing.md compares this model with the kernel's counters.

use std::time::Duration;

use tokio::time::Instant;

use crate::frame::MAX_FRAME_PAYLOAD_BYTES;

const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
const BYTES_PER_ACKNOWLEDGEMENT: usize = 2 * MAX_FRAME_PAYLOAD_BYTES;

/// Each method returns the number of acknowledgement packets since the last call.
#[derive(Default)]
pub(crate) struct AcknowledgementModel {
    unacknowledged_bytes: usize,
    /// When the last input is acknowledged at the latest.
    deadline: Option<Instant>,
    is_interactive: bool,
}

impl AcknowledgementModel {
    pub fn record_input(&mut self, byte_count: usize, now: Instant) -> usize {
        let overdue_count = self.expire_delay(now);
        self.deadline = Some(now + ACKNOWLEDGEMENT_DELAY);
        self.unacknowledged_bytes += byte_count;
        let is_immediate = !self.is_interactive && byte_count < MAX_FRAME_PAYLOAD_BYTES;
        let count =
            (self.unacknowledged_bytes / BYTES_PER_ACKNOWLEDGEMENT).max(is_immediate.into());
        if count > 0 {
            self.unacknowledged_bytes = 0;
        }
        overdue_count + count
    }

    pub fn record_output(&mut self, now: Instant) -> usize {
        let overdue_count = self.expire_delay(now);
        self.is_interactive |= self.deadline.is_some();
        self.unacknowledged_bytes = 0;
        overdue_count
    }

    fn expire_delay(&mut self, now: Instant) -> usize {
        let is_overdue = self.deadline.take_if(|deadline| *deadline <= now).is_some()
            && std::mem::take(&mut self.unacknowledged_bytes) > 0;
        self.is_interactive &= !is_overdue;
        is_overdue.into()
    }
}

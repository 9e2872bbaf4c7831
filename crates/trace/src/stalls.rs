//! Notices when this process did not run: a pause, swapping, or an overloaded machine.
//!
//! To its peers, a stalled node looks like a slow link. Only its own timers tell the two apart.

use std::collections::VecDeque;
use std::time::Duration;

use cutwise_runtime::trace::{Microseconds, Recorder};
use cutwise_runtime::{POLL_RESOLUTION, align_interval};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

/// Every stall that is longer than these two together is noticed. A timer costs a wake-up.
const PROBE_INTERVAL: Duration = POLL_RESOLUTION;
const MIN_LATENESS: Duration = Duration::from_millis(20);
const MAX_STALL_COUNT: usize = 256;
/// A message that a stall has delayed is read within this time of the stall's end.
pub(crate) const RESUMPTION_TIME: Microseconds = 5_000;
const MAX_REPORTED_STALL_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stall {
    /// The deadline of the late timer. The stall began at most `PROBE_INTERVAL` earlier.
    pub start_time: Microseconds,
    pub end_time: Microseconds,
}

impl Stall {
    /// Returns how much of an unexplained delay from `start_time` to `end_time` the stall explains.
    pub fn compute_overlap(
        &self,
        start_time: Microseconds,
        end_time: Microseconds,
    ) -> Microseconds {
        let earliest_start = self.start_time - PROBE_INTERVAL.as_micros() as Microseconds;
        (self.end_time.min(end_time) - earliest_start.max(start_time)).max(0)
    }

    pub fn delays_arrival(&self, arrival_time: Microseconds) -> bool {
        (arrival_time - self.end_time).abs() <= RESUMPTION_TIME
    }
}

/// The deadline and the expiry of each late timer.
#[derive(Default)]
pub(crate) struct StallLog(Mutex<VecDeque<(Instant, Instant)>>);

impl StallLog {
    pub async fn record_stalls(&self) {
        loop {
            let deadline = Instant::now() + align_interval(PROBE_INTERVAL);
            sleep_until(deadline).await;
            if deadline.elapsed() >= MIN_LATENESS {
                let mut stalls = self.0.lock();
                if stalls.len() == MAX_STALL_COUNT {
                    stalls.pop_front();
                }
                stalls.push_back((deadline, Instant::now()));
            }
        }
    }

    /// Returns the longest stalls that may have delayed the start of the rank of `recorder`, its
    /// work until `end_time`, or its last message.
    pub fn list_stalls(&self, recorder: &Recorder, end_time: Microseconds) -> Vec<Stall> {
        let convert_stall = |&(start, end): &(Instant, Instant)| Stall {
            start_time: recorder.convert_time(start),
            end_time: recorder.convert_time(end),
        };
        let mut stalls = Vec::from_iter(self.0.lock().iter().map(convert_stall));
        stalls.retain(|stall| {
            stall.compute_overlap(-RESUMPTION_TIME, end_time + RESUMPTION_TIME) > 0
        });
        stalls.sort_by_key(|stall| stall.start_time - stall.end_time);
        stalls.truncate(MAX_REPORTED_STALL_COUNT);
        stalls
    }
}

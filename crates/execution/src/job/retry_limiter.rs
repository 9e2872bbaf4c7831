//! Limits how many aborted queries run again at once in the whole mesh.
//!
//! A fault aborts every query in flight. If all of them restarted together, each would take longer
//! than the time to the next fault, and the backlog would only grow. A query that competes with this
//! node's has a rank here, so the node counts the running retries without any message.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_RETRY_COUNT: usize = 4;
/// A retry counts only this long, so that long queries cannot block short ones.
const COUNTED_DURATION: Duration = Duration::from_secs(3);
/// Far above the time in which a header reaches every node, so that few coordinators start a retry
/// without seeing each other's.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct RetryLimiter {
    start_times: Mutex<Vec<Weak<Instant>>>,
}

impl RetryLimiter {
    /// Counts a retry until the result is dropped.
    pub(super) fn record_retry(&self) -> Arc<Instant> {
        let start_time = Arc::new(Instant::now());
        self.count_retries();
        self.start_times.lock().push(Arc::downgrade(&start_time));
        start_time
    }

    /// `draw_fraction` returns random numbers from 0 to 1.
    pub async fn wait_for_capacity(&self, draw_fraction: impl Fn() -> f64) {
        loop {
            tokio::time::sleep(MAX_POLL_INTERVAL.mul_f64(draw_fraction())).await;
            if self.count_retries() < MAX_RETRY_COUNT {
                return;
            }
        }
    }

    /// Also removes the retries that no longer count.
    fn count_retries(&self) -> usize {
        let mut start_times = self.start_times.lock();
        start_times
            .retain(|time| time.upgrade().is_some_and(|time| time.elapsed() < COUNTED_DURATION));
        start_times.len()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn capacity_returns_when_a_retry_ends_or_has_run_for_long() {
        let limiter = RetryLimiter::default();
        let has_capacity =
            async || timeout(MAX_POLL_INTERVAL, limiter.wait_for_capacity(|| 0.5)).await.is_ok();
        let mut retries = Vec::from_iter((0..MAX_RETRY_COUNT).map(|_| limiter.record_retry()));
        assert!(!has_capacity().await);
        retries.pop();
        assert!(has_capacity().await);
        retries.push(limiter.record_retry());
        assert!(!has_capacity().await);
        tokio::time::sleep(COUNTED_DURATION).await;
        assert!(has_capacity().await);
    }
}

//! Lets the periodic tasks of a node share their wake-ups.
//!
//! A wake-up costs more than most of these tasks do. Tokio also wakes up twice for a deadline that is
//! no multiple of 64 ms since its start. See journal/design/node-cpu.md.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Aligned deadlines are multiples of this.
pub const POLL_RESOLUTION: Duration = Duration::from_millis(256);
/// Tokio rounds a deadline up to a millisecond, so one that is slightly late would miss its multiple.
const ROUNDING_MARGIN: Duration = Duration::from_micros(500);

thread_local! {
    static ORIGIN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Call this just after the runtime of this thread was built. A simulation does not, because its nodes
/// share a thread and should not poll at the same instants.
pub fn start_aligning_intervals() {
    ORIGIN.set(Instant::now().checked_sub(ROUNDING_MARGIN));
}

/// Returns `interval`, changed by at most half of [`POLL_RESOLUTION`] to end with those of other tasks.
pub fn align_interval(interval: Duration) -> Duration {
    let Some(origin) = ORIGIN.get().filter(|_| interval >= POLL_RESOLUTION) else {
        return interval;
    };
    let latest = interval + POLL_RESOLUTION / 2;
    let excess = (origin.elapsed() + latest).as_nanos() % POLL_RESOLUTION.as_nanos();
    latest - Duration::from_nanos(excess as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn aligned_intervals_end_at_the_nearest_multiple() {
        let interval = Duration::from_secs(1);
        assert_eq!(align_interval(interval), interval);
        let start_time = Instant::now();
        start_aligning_intervals();
        for _ in 0..30 {
            let aligned = align_interval(interval);
            assert!(aligned.abs_diff(interval) <= POLL_RESOLUTION / 2, "{aligned:?}");
            let end_time = start_time.elapsed() + aligned + ROUNDING_MARGIN;
            assert_eq!(end_time.as_nanos() % POLL_RESOLUTION.as_nanos(), 0);
            tokio::time::sleep(Duration::from_millis(37)).await;
        }
    }
}

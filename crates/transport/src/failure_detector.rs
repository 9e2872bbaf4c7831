//! Decides how long a neighbour may stay silent.
//!
//! Silence is counted in this node's own ticks, not in elapsed time. A pause of this process is
//! one tick, so pending input is read before a neighbour is judged. Late timers show that the
//! machine is overloaded; neighbours may share it, so the timeout grows with the lateness.

use std::time::Duration;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Gives a timeout between 1.5 s and 2 s.
const MIN_SILENT_TICKS: u32 = 4;
const MAX_EXTRA_TICKS: u32 = 16;
/// The timeout grows by this multiple of the recent timer lateness.
const LATENESS_FACTOR: u32 = 5;
const MAX_LATENESS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// The maximum lateness of recent timers, which decays by a quarter on each tick.
    lateness: Duration,
}

impl FailureDetector {
    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness = self.lateness.max(lateness).min(MAX_LATENESS);
    }

    pub fn decay_lateness(&mut self) {
        self.lateness = self.lateness * 3 / 4;
    }

    /// Returns the ticks without input after which a link with the delay `hop_time` is down.
    pub fn get_silent_tick_limit(&self, hop_time: Duration) -> u32 {
        let count_ticks = |time: Duration| time.div_duration_f64(TICK_INTERVAL) as u32;
        let overload_ticks = count_ticks(self.lateness * LATENESS_FACTOR).min(MAX_EXTRA_TICKS);
        count_ticks(2 * hop_time).saturating_add(MIN_SILENT_TICKS + overload_ticks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_timeout_grows_under_overload_and_recovers() {
        let hop_time = Duration::from_millis(10);
        let mut detector = FailureDetector::default();
        detector.record_lateness(Duration::from_millis(50));
        assert_eq!(detector.get_silent_tick_limit(hop_time), 4);
        detector.record_lateness(Duration::from_secs(60));
        assert_eq!(detector.get_silent_tick_limit(hop_time), 20);
        (0..12).for_each(|_| detector.decay_lateness());
        assert_eq!(detector.get_silent_tick_limit(hop_time), 4);
        assert_eq!(detector.get_silent_tick_limit(Duration::from_secs(1)), 8);
    }
}

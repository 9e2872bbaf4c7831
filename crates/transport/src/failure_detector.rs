//! Decides how long a neighbour may stay silent.
//!
//! Silence is counted in this node's own ticks, not in elapsed time. A pause of this process is
//! one tick, so pending input is read before a neighbour is judged. Late timers show that the
//! machine is overloaded; neighbours may share it, so the timeout grows with the lateness. A node
//! can run on time while its neighbour starves, so a long run queue also postpones the verdict.

use std::time::Duration;

pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Gives a timeout between 1.5 s and 2 s.
const MIN_SILENT_TICKS: u32 = 4;
/// Covers the longest gap between heartbeats, 600 ms, and one retransmission.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_millis(850);
const MAX_EXTRA_TICKS: u32 = 16;
/// The timeout grows by this multiple of the recent timer lateness.
const LATENESS_FACTOR: u32 = 5;
const MAX_LATENESS: Duration = Duration::from_secs(2);
const OVERLOADED_THREADS_PER_CORE: usize = 8;

/// Whether the kernel has far more runnable threads than cores. False except on Linux.
pub(crate) fn has_long_run_queue() -> bool {
    let read_file = |path| std::fs::read_to_string(path).unwrap_or_default();
    // Unlike `available_parallelism`, this counts the cores that the run queue refers to.
    let core_count = read_file("/proc/stat").matches("\ncpu").count();
    let load = read_file("/proc/loadavg");
    let thread_count = load.split([' ', '/']).nth(3).and_then(|field| field.parse().ok());
    thread_count > Some(OVERLOADED_THREADS_PER_CORE * core_count.max(1))
}

pub(crate) struct FailureDetector {
    is_machine_overloaded: fn() -> bool,
    /// The maximum lateness of recent timers, which decays by a quarter on each tick.
    lateness: Duration,
}

impl FailureDetector {
    pub fn new(is_machine_overloaded: fn() -> bool) -> Self {
        Self { is_machine_overloaded, lateness: Duration::ZERO }
    }

    pub fn is_link_down(&self, silent_tick_count: u32, hop_time: Duration) -> bool {
        silent_tick_count >= self.get_silent_tick_limit(hop_time)
            && (silent_tick_count >= MIN_SILENT_TICKS + MAX_EXTRA_TICKS
                || !(self.is_machine_overloaded)())
    }

    /// Whether `silence` is long enough for queries to avoid the neighbour.
    pub fn is_heartbeat_overdue(&self, silence: Duration, hop_time: Duration) -> bool {
        silence > SUSPICION_TIMEOUT + 2 * hop_time + self.lateness * LATENESS_FACTOR
    }

    pub fn is_machine_overloaded(&self) -> bool {
        (self.is_machine_overloaded)()
    }

    pub fn record_lateness(&mut self, lateness: Duration) {
        self.lateness = self.lateness.max(lateness).min(MAX_LATENESS);
    }

    pub fn decay_lateness(&mut self) {
        self.lateness = self.lateness * 3 / 4;
    }

    /// Returns the ticks without input after which a link with the delay `hop_time` is down.
    fn get_silent_tick_limit(&self, hop_time: Duration) -> u32 {
        let count_ticks = |time: Duration| time.div_duration_f64(TICK_INTERVAL) as u32;
        let overload_ticks = count_ticks(self.lateness * LATENESS_FACTOR).min(MAX_EXTRA_TICKS);
        count_ticks(2 * hop_time).saturating_add(MIN_SILENT_TICKS + overload_ticks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_queue_postpones_the_verdict_for_a_bounded_time() {
        for (detector, expected) in
            [(FailureDetector::new(|| false), 4), (FailureDetector::new(|| true), 20)]
        {
            assert_eq!(
                (0..99).find(|&count| detector.is_link_down(count, Duration::ZERO)),
                Some(expected)
            );
        }
    }

    #[test]
    fn the_timeout_grows_under_overload_and_recovers() {
        let hop_time = Duration::from_millis(10);
        let mut detector = FailureDetector::new(|| false);
        detector.record_lateness(Duration::from_millis(50));
        assert_eq!(detector.get_silent_tick_limit(hop_time), 4);
        detector.record_lateness(Duration::from_secs(60));
        assert_eq!(detector.get_silent_tick_limit(hop_time), 20);
        (0..12).for_each(|_| detector.decay_lateness());
        assert_eq!(detector.get_silent_tick_limit(hop_time), 4);
        assert_eq!(detector.get_silent_tick_limit(Duration::from_secs(1)), 8);
    }
}

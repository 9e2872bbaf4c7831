//! Elapsed time that includes a suspension of the machine.
//!
//! On Linux, `Instant` reads `CLOCK_MONOTONIC`, which stops during a suspension. Code that is
//! correct only if little time has passed on other machines must also read `CLOCK_BOOTTIME`.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep};

use crate::blocking::runs_inline;

#[cfg(target_os = "linux")]
const BOOT_CLOCK: ClockId = ClockId::Boottime;
/// On macOS this clock counts suspensions, and `Instant` reads another.
#[cfg(not(target_os = "linux"))]
const BOOT_CLOCK: ClockId = ClockId::Monotonic;

#[derive(Clone, Copy, Debug)]
pub struct Stopwatch {
    start_time: Instant,
    /// `None` in a simulation, which must not depend on a real clock.
    start_uptime: Option<Duration>,
}

impl Stopwatch {
    pub fn start() -> Self {
        Self { start_time: Instant::now(), start_uptime: (!runs_inline()).then(read_uptime) }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        let uptime_increase = self.start_uptime.map(|start| read_uptime().saturating_sub(start));
        self.start_time.elapsed().max(uptime_increase.unwrap_or_default())
    }
}

/// Like [`sleep`], but a pause of this process counts for at most 5 s.
pub async fn sleep_excluding_pauses(mut duration: Duration) {
    const STEP: Duration = Duration::from_secs(5);
    while !duration.is_zero() {
        sleep(duration.min(STEP)).await;
        duration = duration.saturating_sub(STEP);
    }
}

/// Returns the output of `work` and the CPU time that this thread spent on it. In a simulation that
/// time is zero.
pub fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = read_thread_cpu_time();
    (work(), read_thread_cpu_time().saturating_sub(start_time))
}

/// Returns zero in a simulation.
pub fn read_thread_cpu_time() -> Duration {
    if runs_inline() {
        return Duration::ZERO;
    }
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

fn read_uptime() -> Duration {
    Duration::try_from(clock_gettime(BOOT_CLOCK)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Tokio's paused clock stops as the monotonic clock of a suspended machine does.
    #[tokio::test(start_paused = true)]
    async fn time_passes_while_the_monotonic_clock_is_stopped() {
        let (stopwatch, suspension) = (Stopwatch::start(), Duration::from_millis(5));
        std::thread::sleep(suspension);
        assert_eq!(stopwatch.start_time.elapsed(), Duration::ZERO);
        assert!(stopwatch.get_elapsed_time() >= suspension);
    }
}

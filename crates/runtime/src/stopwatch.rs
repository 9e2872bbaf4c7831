//! Elapsed time that includes a suspension of the machine.
//!
//! On Linux, `Instant` reads `CLOCK_MONOTONIC`, which stops during a suspension. Code that is
//! correct only if little time has passed on other machines must also read `CLOCK_BOOTTIME`. A
//! hypervisor may stop that too, and then set only the wall clock of the resumed guest.

use std::time::{Duration, SystemTime};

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
    /// Also `None` in a simulation.
    start_wall_time: Option<SystemTime>,
}

impl Stopwatch {
    pub fn start() -> Self {
        let start_uptime = (!runs_inline()).then(read_uptime);
        let start_wall_time = start_uptime.map(|_| SystemTime::now());
        Self { start_time: Instant::now(), start_uptime, start_wall_time }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        let uptime_increase = self.start_uptime.map(|start| read_uptime().saturating_sub(start));
        self.start_time.elapsed().max(uptime_increase.unwrap_or_default())
    }

    /// As [`Self::get_elapsed_time`], but also counts a step of the wall clock. The result may be
    /// arbitrarily too high, so it can end an own lease, but not the wait for another node's.
    pub fn get_max_elapsed_time(&self) -> Duration {
        let wall_time_increase = self.start_wall_time.and_then(|start| start.elapsed().ok());
        self.get_elapsed_time().max(wall_time_increase.unwrap_or_default())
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

    #[test]
    fn only_the_upper_bound_counts_a_step_of_the_wall_clock() {
        let (stopwatch, step) = (Stopwatch::start(), Duration::from_secs(86_400));
        let stepped_ahead =
            Stopwatch { start_wall_time: Some(SystemTime::now() - step), ..stopwatch };
        assert!(stepped_ahead.get_max_elapsed_time() >= step);
        assert!(stepped_ahead.get_elapsed_time() < step);
        let stepped_back =
            Stopwatch { start_wall_time: Some(SystemTime::now() + step), ..stopwatch };
        assert!(stopwatch.get_elapsed_time() <= stepped_back.get_max_elapsed_time());
    }

    /// The clocks of a simulation stop as those of a guest do whose hypervisor sets none of them.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a lease outlasts the pause")]
    async fn known_bug_no_time_passes_while_all_clocks_are_stopped() {
        crate::run_inline_on_this_thread();
        let (stopwatch, pause) = (Stopwatch::start(), Duration::from_millis(5));
        std::thread::sleep(pause);
        assert!(stopwatch.get_max_elapsed_time() >= pause, "a lease outlasts the pause");
    }
}

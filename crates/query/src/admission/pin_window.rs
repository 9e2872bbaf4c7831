//! Bounds the jobs that hold fences at once, by the time that their pins take.
//!
//! A write waits for the fences on its node, so it takes as long as pins do. Pins slow down when the
//! links or the threads that forward them are saturated. A node has a rank of nearly every job, so it
//! measures that for all coordinators without a message. As in TCP Vegas, the window grows while the
//! time stays near that of an idle mesh, and shrinks when it does not.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_runtime::Share;
use cutwise_types::{NodeId, mix_bits};
use tokio::time::Instant;

/// The window has room for this many jobs a second at the time of an idle mesh, within `MIN_LIMITS`.
const MIN_JOBS_PER_SECOND: f64 = 40.0;
const MIN_LIMITS: (f64, f64) = (4.0, 32.0);
/// Applies again once the window has not been full for `RESET_INTERVAL`.
const INITIAL_LIMIT: f64 = 128.0;
const RESET_INTERVAL: Duration = Duration::from_secs(3);
/// Pins beside so few others show the time of an idle mesh.
const MAX_IDLE_COUNT: usize = 8;
/// Pins may take longer than on an idle mesh by the greatest of these. On lossy links, the
/// deviation of that time decides.
const MIN_QUEUEING_SECONDS: f64 = 0.05;
const QUEUEING_SHARE: f64 = 1.0 / 3.0;
const QUEUEING_DEVIATION_COUNT: f64 = 4.0;
/// A full window whose pins take this many times their target shrinks without delay.
const OVERLOAD_RATIO: f64 = 3.0;
/// The weight of a new measurement.
const SMOOTHING_FACTOR: f64 = 0.125;
/// A coordinator competes for the window this long after its latest job.
const COORDINATOR_RETENTION: Duration = Duration::from_secs(2);

pub(super) struct PinWindow {
    limit: f64,
    /// The jobs between their start and their release.
    job_counts: BTreeMap<Share, usize>,
    /// The average pin times of an idle mesh and of all jobs.
    seconds: Option<(f64, f64)>,
    /// The mean absolute deviation of the idle time.
    deviation_seconds: f64,
    decrease_time: Instant,
    full_time: Instant,
    coordinator_times: BTreeMap<NodeId, Instant>,
    random_state: u64,
}

impl PinWindow {
    pub fn new(seed: u64) -> Self {
        Self {
            limit: INITIAL_LIMIT,
            job_counts: BTreeMap::new(),
            seconds: None,
            deviation_seconds: 0.0,
            decrease_time: Instant::now(),
            full_time: Instant::now(),
            coordinator_times: BTreeMap::new(),
            random_state: mix_bits(seed),
        }
    }

    pub fn count_jobs(&self) -> usize {
        self.job_counts.values().sum()
    }

    pub fn add_job(&mut self, share: Share, coordinator: NodeId) {
        *self.job_counts.entry(share).or_default() += 1;
        self.coordinator_times.insert(coordinator, Instant::now());
    }

    pub fn remove_job(&mut self, share: Share) {
        self.job_counts.entry(share).and_modify(|count| *count -= 1);
        self.job_counts.retain(|_, count| *count > 0);
    }

    /// `job_count` is the greater of the counts at the start and at the end of the pins.
    pub fn record_pin_time(&mut self, time: Duration, job_count: usize) {
        let seconds = time.as_secs_f64();
        let (idle_seconds, average) = self.seconds.get_or_insert((seconds, seconds));
        *average += SMOOTHING_FACTOR * (seconds - *average);
        if job_count <= MAX_IDLE_COUNT {
            let deviation = (seconds - *idle_seconds).abs().min(*idle_seconds);
            self.deviation_seconds += SMOOTHING_FACTOR * (deviation - self.deviation_seconds);
            *idle_seconds += SMOOTHING_FACTOR * (seconds - *idle_seconds);
        }
        let queueing_seconds = MIN_QUEUEING_SECONDS
            .max(QUEUEING_SHARE * *idle_seconds)
            .max(QUEUEING_DEVIATION_COUNT * self.deviation_seconds);
        let target = *idle_seconds + queueing_seconds;
        let floor = (MIN_JOBS_PER_SECOND * *idle_seconds).clamp(MIN_LIMITS.0, MIN_LIMITS.1);
        self.limit = self.limit.max(floor);
        // By Little's law, this many jobs would take the target time.
        let ideal_limit = job_count as f64 * target / average.max(1e-6);
        if *average <= target {
            self.limit = self.limit.max(ideal_limit.min(self.limit + 1.0));
        } else if job_count > MAX_IDLE_COUNT {
            // Otherwise a burst or a fault may be the cause. It delays all pins in flight, and must
            // count only once.
            let is_overloaded =
                *average > OVERLOAD_RATIO * target && 2.0 * job_count as f64 >= self.limit;
            let min_limit = match is_overloaded {
                true => 0.0,
                false if self.decrease_time.elapsed() >= time => self.limit / 2.0,
                false => return,
            };
            self.limit = ideal_limit.clamp(min_limit, self.limit).max(floor);
            self.decrease_time = Instant::now();
        }
    }

    /// Under heavy overload every lease expires, so that no pins finish.
    pub fn record_aborted_pins(&mut self, time: Duration, job_count: usize) {
        let is_slow = self.seconds.is_some_and(|(_, average)| time.as_secs_f64() > average);
        if is_slow && job_count > MAX_IDLE_COUNT && 2.0 * job_count as f64 >= self.limit {
            self.record_pin_time(time, job_count);
        }
    }

    /// Returns how many jobs of `share` may start. A share below its weighted part of the window
    /// may exceed the window.
    pub fn count_free_slots(&mut self, share: Share) -> usize {
        if self.full_time.elapsed() >= RESET_INTERVAL
            && self.decrease_time.elapsed() >= RESET_INTERVAL
        {
            self.limit = self.limit.max(INITIAL_LIMIT);
        }
        let other_shares = self.job_counts.keys().filter(|&&other| other != share);
        let total_weight =
            share.get_weight() + other_shares.map(|other| other.get_weight()).sum::<u64>();
        let part = (self.limit * share.get_weight() as f64 / total_weight as f64).ceil() as usize;
        let free_count = part
            .saturating_sub(self.job_counts.get(&share).copied().unwrap_or(0))
            .max((self.limit as usize).saturating_sub(self.count_jobs()));
        if free_count == 0 {
            self.full_time = Instant::now();
        }
        free_count
    }

    /// Every coordinator sees a slot become free at about the same time, so each takes a random part.
    pub fn draw_own_slots(&mut self, share: Share) -> usize {
        self.coordinator_times.retain(|_, time| time.elapsed() < COORDINATOR_RETENTION);
        let coordinator_count = self.coordinator_times.len().max(1);
        self.random_state = self.random_state.wrapping_add(1);
        let rounding = mix_bits(self.random_state) as usize % coordinator_count;
        (self.count_free_slots(share) + rounding) / coordinator_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full on a mesh with that idle time and time for each job. Returns the last pin time.
    async fn saturate_window(window: &mut PinWindow, idle_seconds: f64, job_seconds: f64) -> f64 {
        let mut seconds = 0.0;
        for _ in 0..40 {
            let job_count = window.count_free_slots(Share::SYSTEM);
            (0..job_count).for_each(|_| window.add_job(Share::SYSTEM, NodeId(0)));
            assert_eq!(window.count_free_slots(Share::SYSTEM), 0);
            seconds = idle_seconds.max(job_seconds * job_count as f64);
            tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
            for _ in 0..job_count {
                window.record_pin_time(Duration::from_secs_f64(seconds), job_count);
                window.remove_job(Share::SYSTEM);
            }
        }
        seconds
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_fills_the_mesh_and_keeps_pins_near_their_idle_time() {
        let mut window = PinWindow::new(0);
        window.record_pin_time(Duration::from_millis(150), 1);
        for (idle_seconds, job_seconds) in [(0.15, 0.012), (0.15, 0.0005), (0.9, 0.002)] {
            let seconds = saturate_window(&mut window, idle_seconds, job_seconds).await;
            assert!(seconds <= 1.5 * idle_seconds, "{seconds} s");
            assert!(window.limit * job_seconds >= 0.9 * idle_seconds, "{} jobs", window.limit);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn random_delays_do_not_shrink_the_window() {
        let mut window = PinWindow::new(0);
        // A lost packet delays most pins on a large mesh, whatever the load.
        let draw_time = |index| Duration::from_millis(400 + mix_bits(index) % 4 * 250);
        (0..40).for_each(|index| window.record_pin_time(draw_time(index), 1));
        for index in 40..400 {
            tokio::time::sleep(Duration::from_millis(20)).await;
            window.record_pin_time(draw_time(index) + Duration::from_millis(300), 100);
        }
        assert!(window.limit >= 100.0, "{} jobs", window.limit);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_window_has_room_for_another_share() {
        let mut window = PinWindow::new(0);
        (0..128).for_each(|_| window.add_job(Share(1), NodeId(0)));
        assert_eq!([1, 2].map(|share| window.count_free_slots(Share(share))), [0, 64]);
    }
}

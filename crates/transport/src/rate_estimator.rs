//! Measures the share of its configured rate that one direction of a link delivers.
//!
//! While frames are waiting, the shaper either transmits at the configured rate or stalls on a full
//! send window. The share is the transmission time over the sum of both. Time in which this process
//! did not run belongs to neither, so an overloaded machine does not look like a slow link.

use std::time::Duration;

use tokio::time::Instant;

pub(crate) const FULL_RATE_PERCENT: u8 = 100;
/// The busy time of one sample.
const SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// A smaller relative change is not advertised.
const MIN_CHANGE: f64 = 0.06;
/// Plans avoid a slow link, so it may get no more samples. Its estimate doubles at this interval.
const ESTIMATE_LIFETIME: Duration = Duration::from_secs(300);

pub(crate) struct RateEstimator {
    percent: u8,
    previous_sample_percent: u8,
    last_sample_time: Instant,
    /// The bytes sent since no frame was waiting.
    burst_bytes: usize,
    transmission_time: Duration,
    stall_time: Duration,
}

impl RateEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            percent: FULL_RATE_PERCENT,
            previous_sample_percent: FULL_RATE_PERCENT,
            last_sample_time: now,
            burst_bytes: 0,
            transmission_time: Duration::ZERO,
            stall_time: Duration::ZERO,
        }
    }

    pub fn get_percent(&self) -> u8 {
        self.percent
    }

    /// Returns a share of the configured rate.
    pub fn get_last_sample(&self) -> f64 {
        f64::from(self.previous_sample_percent) / f64::from(FULL_RATE_PERCENT)
    }

    pub fn is_last_sample_low(&self) -> bool {
        self.get_last_sample() <= 1.0 - MIN_CHANGE
    }

    /// The first `window_bytes` of a burst leave at the configured rate on any link, and are ignored.
    pub fn record_frame(&mut self, byte_count: usize, duration: Duration, window_bytes: usize) {
        self.burst_bytes = self.burst_bytes.saturating_add(byte_count);
        if self.burst_bytes > window_bytes {
            self.transmission_time += duration;
        }
    }

    pub fn record_stall(&mut self, duration: Duration) {
        self.burst_bytes = usize::MAX;
        self.stall_time += duration;
    }

    pub fn end_burst(&mut self) {
        self.burst_bytes = 0;
    }

    pub fn update_estimate(&mut self, now: Instant) {
        let busy_time = self.transmission_time + self.stall_time;
        if busy_time >= SAMPLE_DURATION {
            let share = self.transmission_time.div_duration_f64(busy_time);
            let sample = (share * f64::from(FULL_RATE_PERCENT)).round().max(1.0) as u8;
            // One low sample may be a single outage.
            let percent = std::mem::replace(&mut self.previous_sample_percent, sample).max(sample);
            let is_near = |other: u8| {
                f64::from(percent.abs_diff(other)) < MIN_CHANGE * f64::from(percent.max(other))
            };
            let stable_percent =
                [FULL_RATE_PERCENT, self.percent].into_iter().find(|&p| is_near(p));
            self.percent = stable_percent.unwrap_or(percent);
        } else if self.last_sample_time + ESTIMATE_LIFETIME <= now {
            self.percent = (2 * self.percent).min(FULL_RATE_PERCENT);
            self.previous_sample_percent = self.percent;
        } else {
            return;
        }
        (self.transmission_time, self.stall_time) = Default::default();
        self.last_sample_time = now;
    }
}

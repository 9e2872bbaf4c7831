//! Measures how much longer than configured a link and its two processes take to pass a message.
//!
//! Each heartbeat has its sender's time, and returns the time of the last one received, advanced by
//! how long the sender has held it. The round trip thus includes the time for which the other process
//! did not read, and no two clocks are compared. RFC 9616 does the same. See journal/design/link-quality.md.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The weight of a new sample. At two heartbeats a second, an estimate follows within about 4 s.
const SAMPLE_WEIGHT: f64 = 0.125;
/// One outage must not look like a long path.
const MAX_SAMPLE_SECONDS: f64 = 1.0;
/// A full send window adds 30 ms, which must not change any route.
const MIN_ADVERTISED_SECONDS: f64 = 0.064;
/// An advertised delay doubles or halves when the estimate differs from it by this factor.
const HYSTERESIS_FACTOR: f64 = 1.7;
/// A sample this far above the least of the recent ones has met a stall.
const MIN_STALL_SECONDS: f64 = 0.05;
const RECENT_SAMPLE_COUNT: usize = 16;
/// The shares of such samples at which a link starts and stops to count as intermittent.
const INTERMITTENT_SHARES: (f64, f64) = (0.5, 0.2);
/// Halves the count of failures in a minute.
const FAILURE_DECAY_PER_TICK: f64 = 0.9942;
/// A link with this many recent failures has at least the smallest advertised delay.
const FLAPPING_COUNT: f64 = 2.5;

/// Wrapping milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    timestamp: [u8; 2],
    echo: Option<[u8; 2]>,
}

/// What a node advertises about a link whose delay is not as configured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LinkDelay {
    /// In each direction.
    pub extra_milliseconds: u16,
    /// Whether most messages wait for a stalled process or path.
    pub is_intermittent: bool,
}

pub(crate) struct DelayEstimator {
    epoch: Instant,
    /// The timestamp that has not been returned yet, and when it arrived.
    received_timestamp: Option<(u16, Instant)>,
    recent_samples: VecDeque<f64>,
    extra_seconds: f64,
    stall_share: f64,
    failure_count: f64,
    advertised_delay: LinkDelay,
}

impl DelayEstimator {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            received_timestamp: None,
            recent_samples: VecDeque::new(),
            extra_seconds: 0.0,
            stall_share: 0.0,
            failure_count: 0.0,
            advertised_delay: LinkDelay::default(),
        }
    }

    pub fn create_heartbeat(&mut self, now: Instant) -> Heartbeat {
        let echo = self.received_timestamp.take().map(|(timestamp, arrival_time)| {
            timestamp.wrapping_add((now - arrival_time).as_millis() as u16).to_le_bytes()
        });
        Heartbeat { timestamp: self.get_timestamp(now).to_le_bytes(), echo }
    }

    /// `latency` is the one-way delay that the link should have. If the link `is_busy`, its queues vary
    /// the delay, and the rate estimator measures it instead.
    pub fn handle_heartbeat(
        &mut self,
        heartbeat: Heartbeat,
        latency: Duration,
        is_busy: bool,
        now: Instant,
    ) {
        self.received_timestamp = Some((u16::from_le_bytes(heartbeat.timestamp), now));
        let Some(echo) = heartbeat.echo.map(u16::from_le_bytes) else { return };
        // Rounding, or a faster clock at the other end, can make a short round trip negative.
        let round_trip_ms = self.get_timestamp(now).wrapping_sub(echo) as i16;
        let sample = f64::from(round_trip_ms) / 2000.0 - latency.as_secs_f64();
        let sample = sample.clamp(0.0, MAX_SAMPLE_SECONDS);
        self.recent_samples.truncate(RECENT_SAMPLE_COUNT - 1);
        self.recent_samples.push_front(sample);
        let is_stall = self.recent_samples.iter().any(|other| sample > other + MIN_STALL_SECONDS);
        self.extra_seconds += SAMPLE_WEIGHT * (sample - self.extra_seconds);
        if !(is_busy && is_stall) {
            self.stall_share += SAMPLE_WEIGHT * (f64::from(u8::from(is_stall)) - self.stall_share);
        }
    }

    pub fn record_failure(&mut self) {
        self.received_timestamp = None;
        self.failure_count = (self.failure_count + 1.0).min(4.0 * FLAPPING_COUNT);
    }

    pub fn handle_tick(&mut self) {
        self.failure_count *= FAILURE_DECAY_PER_TICK;
        let flap_seconds = MIN_ADVERTISED_SECONDS * (self.failure_count / FLAPPING_COUNT).min(1.0);
        let estimate = self.extra_seconds.max(flap_seconds);
        let delay = &mut self.advertised_delay;
        let mut seconds = f64::from(delay.extra_milliseconds) / 1000.0;
        if seconds == 0.0 && estimate >= MIN_ADVERTISED_SECONDS {
            seconds = MIN_ADVERTISED_SECONDS;
        } else if estimate > seconds * HYSTERESIS_FACTOR {
            seconds *= 2.0;
        } else if estimate < seconds / HYSTERESIS_FACTOR {
            seconds = if seconds > MIN_ADVERTISED_SECONDS { seconds / 2.0 } else { 0.0 };
        }
        delay.extra_milliseconds = (seconds * 1000.0).round() as u16;
        let (start_share, stop_share) = INTERMITTENT_SHARES;
        delay.is_intermittent =
            self.stall_share > if delay.is_intermittent { stop_share } else { start_share };
    }

    /// Returns `None` if the link is as configured.
    pub fn get_delay(&self) -> Option<LinkDelay> {
        Some(self.advertised_delay).filter(|delay| *delay != LinkDelay::default())
    }

    fn get_timestamp(&self, now: Instant) -> u16 {
        (now - self.epoch).as_millis() as u16
    }
}

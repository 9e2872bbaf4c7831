//! The sending state and the counters of the link to one neighbour.

mod holding;

use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::MemoryBudget;
use cutwise_types::{NodeId, NodeSet, Result};
use tokio::time::Instant;

pub(crate) use self::holding::Condition;
use crate::acknowledgements::AcknowledgementModel;
use crate::delay_estimator::DelayEstimator;
use crate::failure_detector::TICK_INTERVAL;
use crate::flooding::FloodLimiter;
use crate::frame::{Envelope, Frame, FrameEncoder, MAX_FRAME_PAYLOAD_BYTES, Part};
use crate::link_state::MAX_LOAD_LEVEL;
use crate::path_monitor::{Feedback, PathMonitor};
use crate::rate_estimator::{FULL_RATE_PERCENT, RateEstimator};
use crate::retransmission::RetransmissionBuffer;
use crate::router::BypassCache;
use crate::scheduler::Scheduler;
use crate::send_window::SendWindow;
use crate::shaper::{Shaper, ShaperSettings, TLS_RECORD_BYTES};
use crate::stall_detector::StallDetector;
use crate::{Class, ProcessId, Stream};

/// The interval over which utilization is averaged.
const LOAD_WINDOW: Duration = Duration::from_secs(2);
/// The share of a link that load reports may use.
const LOAD_REPORT_SHARE: f64 = 0.01;

/// The counters of the link to one neighbour since this node started.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatistics {
    pub neighbour: NodeId,
    pub is_up: bool,
    /// Every byte that the shaper charged, including all headers and TCP acknowledgements.
    pub sent_bytes: u64,
    /// Includes frame headers, but not TLS and TCP/IP headers.
    pub received_bytes: u64,
    pub sent_frames: u64,
    pub forwarded_frames: u64,
    pub queued_bytes: u64,
    pub session_count: u64,
    /// The measured rate towards the neighbour, as a share of the configured rate.
    pub rate_percent: u8,
    /// `None` if nothing was ever received.
    pub time_since_contact: Option<Duration>,
}

/// The rate and delay of a link, as the topology states them.
#[derive(Clone, Copy)]
pub(crate) struct LinkParameters {
    pub bytes_per_second: f64,
    pub latency: Duration,
}

impl LinkParameters {
    pub fn new(link: &cutwise_topology::Link) -> Self {
        Self { bytes_per_second: link.get_bytes_per_second(), latency: link.latency }
    }

    /// Returns the time for a full frame to cross the link.
    pub fn get_hop_time(&self) -> Duration {
        self.latency
            + Duration::from_secs_f64(MAX_FRAME_PAYLOAD_BYTES as f64 / self.bytes_per_second)
    }
}

pub(crate) struct Link {
    pub parameters: LinkParameters,
    pub scheduler: Scheduler,
    pub sent_frames: RetransmissionBuffer,
    /// The reliable frames that wait for a bypass. Invariant: empty unless `is_bypassed`.
    pub held_frames: Scheduler,
    is_bypassed: bool,
    pub condition: Condition,
    pub bypasses: BypassCache,
    stall_detector: StallDetector,
    /// The neighbour's, when the link state last changed.
    pub process_id: ProcessId,
    shaper: Shaper,
    window: SendWindow,
    path: PathMonitor,
    /// When the send queue was last read, if it filled the window then.
    last_stall_time: Option<Instant>,
    pub rate: RateEstimator,
    pub delay: DelayEstimator,
    encoder: FrameEncoder,
    acknowledgements: AcknowledgementModel,
    /// The nodes whose latest advertisement has not been sent to the neighbour.
    pub unsent_advertisements: NodeSet,
    pub flood_limiter: FloodLimiter,
    pub load_level: u8,
    pub silent_tick_count: u32,
    /// Whether this node advertises the current silence. `None` until that has been decided.
    pub is_silence_reported: Option<bool>,
    statistics: LinkStatistics,
    last_contact: Option<Instant>,
    load_window_start: Instant,
    load_window_bytes: usize,
}

impl Link {
    pub fn new(
        node: NodeId,
        neighbour: NodeId,
        parameters: LinkParameters,
        memory: &MemoryBudget,
        now: Instant,
    ) -> Self {
        Self {
            parameters,
            scheduler: Scheduler::new(memory),
            sent_frames: RetransmissionBuffer::new(memory),
            held_frames: Scheduler::new(memory),
            is_bypassed: true,
            condition: Condition::Down,
            bypasses: BypassCache::default(),
            stall_detector: StallDetector::default(),
            process_id: ProcessId::default(),
            shaper: Shaper::new(ShaperSettings::UNSHAPED, now),
            window: SendWindow::default(),
            path: PathMonitor::default(),
            last_stall_time: None,
            rate: RateEstimator::new(now),
            delay: DelayEstimator::new(now),
            encoder: FrameEncoder::default(),
            acknowledgements: AcknowledgementModel::default(),
            unsent_advertisements: NodeSet::new(),
            flood_limiter: FloodLimiter::new(node, now),
            load_level: 0,
            silent_tick_count: 0,
            is_silence_reported: None,
            statistics: LinkStatistics {
                neighbour,
                is_up: false,
                sent_bytes: 0,
                received_bytes: 0,
                sent_frames: 0,
                forwarded_frames: 0,
                queued_bytes: 0,
                session_count: 0,
                rate_percent: FULL_RATE_PERCENT,
                time_since_contact: None,
            },
            last_contact: None,
            load_window_start: now,
            load_window_bytes: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.statistics.is_up
    }

    pub fn configure_shaper(&mut self, is_shaped: bool, emulates_latency: bool) {
        let LinkParameters { bytes_per_second, latency } = self.parameters;
        let emulated_latency = emulates_latency.then_some(latency);
        self.shaper.settings = match is_shaped {
            true => ShaperSettings { bytes_per_second, emulated_latency },
            false => ShaperSettings::UNSHAPED,
        };
        self.update_available_bytes();
    }

    fn get_window_size(&self) -> usize {
        let share = f64::from(self.rate.get_percent()) / f64::from(FULL_RATE_PERCENT);
        self.window.get_size(share * self.shaper.settings.bytes_per_second, self.parameters.latency)
    }

    fn update_available_bytes(&mut self) {
        self.shaper.available_bytes =
            self.get_window_size().saturating_sub(self.window.get_used_bytes());
    }

    fn end_stall(&mut self, now: Instant) {
        if let Some(last_stall_time) = self.last_stall_time.take() {
            // A poll that comes late is this process's delay and not the link's.
            let max_stall = (now - last_stall_time).min(2 * self.shaper.get_segment_time());
            self.rate.record_stall(self.shaper.discard_unused_time(now).min(max_stall));
        }
    }

    /// Reads the send queue if the window may be full. The kernel signals no acknowledgement, so a
    /// stalled link polls.
    fn refresh_window(&mut self, stream: &dyn Stream, now: Instant) {
        self.end_stall(now);
        if self.shaper.available_bytes == 0 {
            let mut queue = stream.read_send_queue();
            queue.byte_count = self.path.count_unconfirmed_bytes().unwrap_or(queue.byte_count);
            self.window.record_queue(queue);
            self.update_available_bytes();
            let is_stalled = self.shaper.available_bytes == 0 && !self.scheduler.is_empty();
            self.last_stall_time = is_stalled.then_some(now);
        }
    }

    pub fn update_rate(&mut self, now: Instant) {
        self.rate.update_estimate(now);
        if self.rate.is_last_sample_low() && !self.scheduler.is_empty() {
            self.path.request_probe(now);
        }
    }

    pub fn handle_feedback(&mut self, feedback: Feedback, now: Instant) {
        let Some(round_trip) = self.path.handle_feedback(feedback, now) else { return };
        let sampled_rate = self.rate.get_last_sample() * self.shaper.settings.bytes_per_second;
        let was_window_limiting =
            (self.get_window_size() as f64) < 1.5 * sampled_rate * round_trip.as_secs_f64();
        if !was_window_limiting {
            self.window.limit_round_trip(round_trip);
        } else if self.window.record_round_trip(round_trip, self.parameters.latency) {
            // The samples measured the window, and not the link.
            self.rate = RateEstimator::new(now);
        }
    }

    pub fn open_session(&mut self, is_proxied: bool, now: Instant) {
        self.path = PathMonitor::new(is_proxied);
        self.statistics.is_up = true;
        self.statistics.session_count += 1;
        self.encoder = FrameEncoder::default();
        self.sent_frames.reset_session();
        self.record_input(0, now);
        self.set_condition(Condition::Working, false, now);
    }

    /// Holds the reliable frames that the neighbour has not acknowledged, and drops all others.
    pub fn close_session(&mut self, now: Instant) {
        self.statistics.is_up = false;
        self.set_condition(Condition::Down, true, now);
        self.stall_detector = StallDetector::default();
        self.load_level = 0;
        self.delay.record_failure();
        self.shaper.clear_packets();
        (self.window, self.last_stall_time) = Default::default();
        self.rate = RateEstimator::new(now);
        self.update_available_bytes();
        self.scheduler.clear_queues();
    }

    pub fn record_input(&mut self, byte_count: usize, now: Instant) {
        self.statistics.received_bytes += byte_count as u64;
        self.path.record_read(byte_count);
        self.silent_tick_count = 0;
        self.last_contact = Some(now);
        let count = self.acknowledgements.record_input(byte_count, now);
        if count > 0 {
            self.advance_shaper(now);
            self.charge_acknowledgements(count);
        }
    }

    fn charge_acknowledgements(&mut self, count: usize) {
        self.statistics.sent_bytes += self.shaper.charge_acknowledgements(count) as u64;
    }

    pub fn record_forwarded_frame(&mut self) {
        self.statistics.forwarded_frames += 1;
    }

    /// Returns the time since the last input of a live link.
    pub fn get_silence(&self, now: Instant) -> Option<Duration> {
        self.last_contact.filter(|_| self.is_up()).map(|time| now - time)
    }

    /// Counts a tick and returns the ticks since the last input.
    pub fn count_silent_tick(&mut self) -> u32 {
        self.silent_tick_count += 1;
        self.silent_tick_count
    }

    pub fn enqueue_frame(&mut self, frame: Frame, now: Instant) -> Result<()> {
        if self.is_bypassed && frame.class.is_reliable() {
            return self.held_frames.push_frame(frame, now);
        }
        self.advance_shaper(now);
        self.scheduler.push_frame(frame, now)
    }

    fn advance_shaper(&mut self, now: Instant) {
        self.schedule_frames(now);
        if self.scheduler.is_empty() {
            self.shaper.skip_idle_time(now);
            self.rate.end_burst();
        }
    }

    /// Moves the frames whose transmission has started by `now` from the scheduler to the shaper.
    fn schedule_frames(&mut self, now: Instant) {
        while !self.scheduler.is_empty() && self.shaper.is_ready(now) {
            let window_bytes = self.get_window_size();
            self.scheduler.send_next_frame(now, |frame| {
                if let Some(flow) = frame.class.get_reliable_flow() {
                    let neighbour = self.statistics.neighbour;
                    let is_transit =
                        frame.route.is_some_and(|route| route.destination != neighbour);
                    self.sent_frames.record_sent_frame(frame, is_transit.then_some(flow), now);
                }
                let bytes =
                    self.encoder.encode_frame(frame, self.sent_frames.take_acknowledgement());
                let charged_bytes = self.shaper.schedule_frame(bytes, now);
                self.statistics.sent_bytes += charged_bytes as u64;
                self.statistics.sent_frames += 1;
                let duration = self.shaper.settings.get_transmission_time(charged_bytes);
                self.rate.record_frame(charged_bytes, duration, window_bytes);
                if frame.class != Class::Background {
                    self.load_window_bytes += charged_bytes;
                }
                charged_bytes
            });
        }
    }

    /// Returns the next bytes to write to the socket, if any are due.
    pub fn poll_packet(&mut self, stream: &dyn Stream, now: Instant) -> Option<Vec<u8>> {
        let packet = match self.path.pop_feedback() {
            Some(feedback) => self.encode_feedback(feedback),
            None if self.path.is_paused(now) => {
                self.end_stall(now);
                self.last_stall_time = (!self.scheduler.is_empty()).then_some(now);
                return None;
            }
            None => {
                self.refresh_window(stream, now);
                self.schedule_frames(now);
                self.shaper.pop_packet(now)?
            }
        };
        self.path.record_write(packet.len());
        self.stall_detector.record_write(packet.len(), !self.sent_frames.is_empty(), now);
        self.window.record_write(packet.len() + TLS_RECORD_BYTES);
        self.update_available_bytes();
        let count = self.acknowledgements.record_output(now);
        self.charge_acknowledgements(count);
        Some(packet)
    }

    fn encode_feedback(&mut self, feedback: Feedback) -> Vec<u8> {
        let part = Part::Whole(Envelope::Feedback(feedback));
        let frame = Frame { route: None, class: Class::Control, part, payload: Bytes::new() };
        let packet = self.encoder.encode_frame(&frame, 0);
        self.statistics.sent_bytes += self.shaper.charge_write(packet.len()) as u64;
        packet
    }

    /// Returns when to call [`poll_packet`](Self::poll_packet) again after it returned `None`.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        if self.path.is_paused(now) {
            return Some(now + self.shaper.get_segment_time());
        }
        let Some(last_stall_time) = self.last_stall_time else {
            return self.shaper.get_deadline(!self.scheduler.is_empty());
        };
        let poll_time = last_stall_time + self.shaper.get_segment_time();
        self.shaper.get_deadline(false).into_iter().chain([poll_time]).min()
    }

    /// Returns the bytes of load reports that one tick may send.
    pub fn get_load_report_budget(&self) -> usize {
        (self.parameters.bytes_per_second * TICK_INTERVAL.as_secs_f64() * LOAD_REPORT_SHARE)
            as usize
    }

    /// Updates `load_level` at the end of a window. It moves only by a whole level or to zero, so a
    /// steady load near a boundary causes no reports.
    pub fn update_load_level(&mut self, now: Instant) {
        let elapsed = now - self.load_window_start;
        if elapsed < LOAD_WINDOW {
            return;
        }
        let capacity_bytes = self.shaper.settings.bytes_per_second * elapsed.as_secs_f64();
        let utilization = (self.load_window_bytes as f64 / capacity_bytes).min(1.0);
        let level = utilization * f64::from(MAX_LOAD_LEVEL);
        if level < 0.5 || (level - f64::from(self.load_level)).abs() >= 0.9 {
            self.load_level = level.round() as u8;
        }
        (self.load_window_start, self.load_window_bytes) = (now, 0);
    }

    pub fn get_statistics(&self, now: Instant) -> LinkStatistics {
        LinkStatistics {
            queued_bytes: (self.scheduler.get_queued_bytes() + self.held_frames.get_queued_bytes())
                as u64,
            rate_percent: self.rate.get_percent(),
            time_since_contact: self.last_contact.map(|time| now - time),
            ..self.statistics.clone()
        }
    }
}

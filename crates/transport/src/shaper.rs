//! Pacing and latency emulation for one direction of one link.
//!
//! The shaper keeps the time at which the link finishes its current frame. Without emulation, a
//! packet is written when its transmission starts. With emulation, it is written when its last bit
//! would arrive. Frames are then scheduled retroactively, before each enqueue and each write, which
//! gives the same schedule as a timer at the start of each frame without that wake-up.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The header, content type and authentication tag of a TLS 1.3 record.
pub(crate) const TLS_RECORD_BYTES: usize = 22;
/// The Ethernet, IPv4 and TCP headers, with the timestamp option.
const SEGMENT_HEADER_BYTES: usize = 66;
pub(crate) const TCP_SEGMENT_BYTES: usize = 1448;
const SEGMENT_PAYLOAD_BYTES: usize = TCP_SEGMENT_BYTES - TLS_RECORD_BYTES;
/// Queued frames of up to this size fill a segment together. Headers would add a third to each.
const SMALL_FRAME_BYTES: usize = 256;
/// The largest TLS record.
const MAX_PACKET_BYTES: usize = 16 << 10;
/// How far a frame's write may move so that it shares a packet with its predecessors.
const COALESCING_WINDOW: Duration = Duration::from_millis(1);
/// The link time that is made up for after a late wake-up. It bounds the burst after a pause.
const MAX_CATCH_UP: Duration = Duration::from_millis(25);
/// The bytes beyond the bandwidth-delay product that may wait for the socket.
const MAX_BACKLOG_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ShaperSettings {
    pub bytes_per_second: f64,
    /// `None` if the network has its own transmission and propagation delays.
    pub emulated_latency: Option<Duration>,
}

impl ShaperSettings {
    pub const UNSHAPED: Self = Self { bytes_per_second: 1e12, emulated_latency: None };

    pub fn get_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second)
    }
}

/// Encoded frames for one write to the socket.
struct Packet {
    bytes: Vec<u8>,
    first_frame_time: Instant,
    write_time: Instant,
    /// Whether the link has been busy since the first frame.
    is_contiguous: bool,
}

pub(crate) struct Shaper {
    pub settings: ShaperSettings,
    /// When the link finishes the last scheduled frame.
    idle_time: Instant,
    packets: VecDeque<Packet>,
    packet_bytes: usize,
    /// The unused part of the send window.
    pub available_bytes: usize,
}

/// Returns the bytes on the wire for one write of `length` bytes.
fn add_overhead(length: usize) -> usize {
    let record_bytes = length + TLS_RECORD_BYTES;
    record_bytes + record_bytes.div_ceil(TCP_SEGMENT_BYTES) * SEGMENT_HEADER_BYTES
}

impl Shaper {
    pub fn new(settings: ShaperSettings, now: Instant) -> Self {
        Self {
            settings,
            idle_time: now,
            packets: VecDeque::new(),
            packet_bytes: 0,
            available_bytes: usize::MAX,
        }
    }

    /// Records that no frame was waiting until `now`, so that idle time earns no burst.
    pub fn skip_idle_time(&mut self, now: Instant) {
        if let Some(packet) = self.packets.back_mut() {
            packet.is_contiguous &= self.idle_time >= now;
        }
        self.idle_time = self.idle_time.max(now);
    }

    /// Whether the transmission of the next frame has started by `now`.
    pub fn is_ready(&self, now: Instant) -> bool {
        let lookahead =
            self.settings.emulated_latency.map_or(COALESCING_WINDOW, |_| Duration::ZERO);
        let can_fill_segment = self.settings.emulated_latency.is_none()
            && self.packets.len() == 1
            && self.packets[0].write_time <= now
            && self.packet_bytes + SMALL_FRAME_BYTES <= SEGMENT_PAYLOAD_BYTES;
        (self.idle_time <= now + lookahead || can_fill_segment) && !self.is_backlogged()
    }

    /// Returns the bytes of the frames that are scheduled and not yet written.
    pub fn get_packet_bytes(&self) -> usize {
        self.packet_bytes
    }

    fn is_backlogged(&self) -> bool {
        let latency = self.settings.emulated_latency.unwrap_or_default();
        let in_flight_bytes = (self.settings.bytes_per_second * latency.as_secs_f64()) as usize;
        self.packet_bytes.saturating_sub(in_flight_bytes)
            >= self.available_bytes.min(MAX_BACKLOG_BYTES)
    }

    /// Gives up the unused link time that is too old to be made up for, and returns it.
    pub fn discard_unused_time(&mut self, now: Instant) -> Duration {
        let max_lag = MAX_CATCH_UP + self.settings.emulated_latency.unwrap_or_default();
        let unused_time = now - (self.idle_time + max_lag);
        self.idle_time += unused_time;
        unused_time
    }

    /// Returns the transmission time of a full TCP segment, or the coalescing window if longer.
    pub fn get_segment_time(&self) -> Duration {
        self.settings.get_transmission_time(TCP_SEGMENT_BYTES).max(COALESCING_WINDOW)
    }

    /// Schedules an encoded frame after the previous one and returns the bytes charged for it.
    pub fn schedule_frame(&mut self, frame: Vec<u8>, now: Instant) -> usize {
        self.discard_unused_time(now);
        self.packet_bytes += frame.len();
        let charged_bytes = self.extend_last_packet(&frame).unwrap_or_else(|| {
            let charged_bytes = add_overhead(frame.len());
            let write_time = self.get_write_time(charged_bytes);
            self.packets.push_back(Packet {
                bytes: frame,
                first_frame_time: write_time,
                write_time,
                is_contiguous: true,
            });
            charged_bytes
        });
        self.occupy_link(charged_bytes)
    }

    /// Occupies the link for `count` TCP acknowledgements, and returns the bytes charged for them.
    pub fn charge_acknowledgements(&mut self, count: usize) -> usize {
        self.occupy_link(count * SEGMENT_HEADER_BYTES)
    }

    /// Occupies the link for a write that bypasses the shaper, and returns the bytes charged for it.
    pub fn charge_write(&mut self, length: usize) -> usize {
        self.occupy_link(add_overhead(length))
    }

    fn occupy_link(&mut self, charged_bytes: usize) -> usize {
        self.idle_time += self.settings.get_transmission_time(charged_bytes);
        charged_bytes
    }

    fn extend_last_packet(&mut self, frame: &[u8]) -> Option<usize> {
        let length = self.packets.back()?.bytes.len();
        let charged_bytes = add_overhead(length + frame.len()) - add_overhead(length);
        let write_time = self.get_write_time(charged_bytes);
        let packet = self.packets.back_mut()?;
        let fills_segment = packet.is_contiguous
            && frame.len() <= SMALL_FRAME_BYTES
            && length + frame.len() <= SEGMENT_PAYLOAD_BYTES;
        if length + frame.len() > MAX_PACKET_BYTES
            || (write_time > packet.first_frame_time + COALESCING_WINDOW && !fills_segment)
        {
            return None;
        }
        packet.bytes.extend_from_slice(frame);
        // An emulated link never delivers early; a real link applies its own delays.
        if self.settings.emulated_latency.is_some() {
            packet.write_time = write_time;
        }
        Some(charged_bytes)
    }

    fn get_write_time(&self, charged_bytes: usize) -> Instant {
        let transmission_time = self.settings.get_transmission_time(charged_bytes);
        let delay = self.settings.emulated_latency.map(|latency| latency + transmission_time);
        self.idle_time + delay.unwrap_or_default()
    }

    /// Removes the next packet if its write is due.
    pub fn pop_packet(&mut self, now: Instant) -> Option<Vec<u8>> {
        let packet = self.packets.pop_front_if(|packet| packet.write_time <= now)?;
        self.packet_bytes -= packet.bytes.len();
        Some(packet.bytes)
    }

    /// Returns when the shaper next needs attention.
    pub fn get_deadline(&self, has_queued_frames: bool) -> Option<Instant> {
        let Some(packet) = self.packets.front() else {
            return has_queued_frames.then_some(self.idle_time);
        };
        if !has_queued_frames || self.is_backlogged() {
            return Some(packet.write_time);
        }
        // On a link with a long latency, a waiting sender must resume before the link goes idle.
        Some(packet.write_time.min(self.idle_time + self.get_segment_time()))
    }

    pub fn clear_packets(&mut self) {
        self.packets.clear();
        self.packet_bytes = 0;
    }
}

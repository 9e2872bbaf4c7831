//! The wire format of frames.
//!
//! A frame is a two-byte little-endian length, a tag byte, the optional fields that the tag announces, its
//! [`Part`] and a payload. The header of a whole message to a neighbour takes six bytes with the length.
//! A flow identifier is sent only when it differs from the previous one of the session.

use bytes::Bytes;
pub use cutwise_topology::MAX_FRAME_PAYLOAD_BYTES;
use cutwise_types::{Error, NodeId, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::delay_estimator::Heartbeat;
use crate::path_monitor::Feedback;
use crate::source_route::SourceRoute;
use crate::{Class, Service};

const MAX_HEADER_BYTES: usize = 64;
const LENGTH_BYTES: usize = 2;
/// The tag has the class in its low bits, and then one bit for each optional field.
const HAS_FLOW: u8 = 1 << 3;
const HAS_ROUTE: u8 = 1 << 4;
const HAS_ACKNOWLEDGEMENT: u8 = 1 << 5;

/// The addresses of a frame that is forwarded hop by hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RouteHeader {
    pub source: NodeId,
    pub destination: NodeId,
    /// Bounds the forwarding loops that occur while nodes disagree on link state.
    pub hop_limit: u16,
    /// Empty unless the frame is on a detour.
    pub detour: SourceRoute,
}

/// Says who consumes a message at its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Envelope {
    Message(Service),
    Request {
        service: Service,
        call_id: u64,
    },
    Reply {
        call_id: u64,
    },
    /// A list of advertisements, which may be empty.
    LinkState(Option<Heartbeat>),
    /// Passes [`Mesh::cancel_flow`](crate::Mesh::cancel_flow) to a neighbour.
    Cancellation {
        flow: u64,
    },
    Feedback(Feedback),
}

/// The position of a frame in its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Part {
    Whole(Envelope),
    First { message_id: u32, envelope: Envelope },
    Next { message_id: u32, index: u32, is_last: bool },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    /// `None` if the frame starts and ends at the two ends of its link.
    pub route: Option<RouteHeader>,
    pub class: Class,
    pub part: Part,
    /// In a queue this may exceed the frame limit; see [`Frame::split_front`].
    pub payload: Bytes,
}

impl Frame {
    /// Removes and returns one full frame from the front, unless the payload fits one frame.
    pub fn split_front(&mut self) -> Option<Self> {
        if self.payload.len() <= MAX_FRAME_PAYLOAD_BYTES {
            return None;
        }
        let (part, message_id, index) = match self.part {
            Part::First { message_id, .. } => (self.part, message_id, 0),
            Part::Next { message_id, index, .. } => {
                (Part::Next { message_id, index, is_last: false }, message_id, index)
            }
            Part::Whole(_) => unreachable!("a message above the frame limit has an identifier"),
        };
        self.part = Part::Next { message_id, index: index + 1, is_last: true };
        let payload = self.payload.split_to(MAX_FRAME_PAYLOAD_BYTES);
        Some(Self { route: self.route, class: self.class, part, payload })
    }
}

/// Encodes the frames of one direction of one session.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    previous_flow: u64,
}

impl FrameEncoder {
    /// The frame also acknowledges `acknowledged_count` reliable frames of the other direction.
    pub fn encode_frame(&mut self, frame: &Frame, acknowledged_count: u32) -> Vec<u8> {
        let (class_code, flow) = match frame.class {
            Class::Control => (0, None),
            Class::Write => (1, None),
            Class::Background => (2, None),
            Class::Query { flow } => (3, Some(flow)),
            Class::Reliable { flow, is_control } => (4 + u8::from(is_control), Some(flow)),
        };
        let flow = flow.filter(|&flow| std::mem::replace(&mut self.previous_flow, flow) != flow);
        let mut bytes = Vec::with_capacity(LENGTH_BYTES + MAX_HEADER_BYTES + frame.payload.len());
        bytes.extend([0, 0, class_code]);
        append_field(&mut bytes, HAS_FLOW, flow.map(u64::to_le_bytes));
        append_field(&mut bytes, HAS_ROUTE, frame.route);
        let acknowledgement = (acknowledged_count > 0).then_some(acknowledged_count);
        append_field(&mut bytes, HAS_ACKNOWLEDGEMENT, acknowledgement);
        append_field(&mut bytes, 0, Some(frame.part));
        bytes.extend_from_slice(&frame.payload);
        let length = (bytes.len() - LENGTH_BYTES) as u16;
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes
    }
}

/// Appends `value`, if there is one, to a frame, and sets `flag` in the frame's tag.
fn append_field(bytes: &mut Vec<u8>, flag: u8, value: Option<impl Serialize>) {
    if let Some(value) = value {
        bytes[LENGTH_BYTES] |= flag;
        let mut buffer = [0; MAX_HEADER_BYTES];
        bytes.extend_from_slice(postcard::to_slice(&value, &mut buffer).expect("a field fits"));
    }
}

fn take_field<T: DeserializeOwned>(body: &mut &[u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(body)
        .map_err(|error| Error::corrupted(format!("invalid frame header: {error}")))?;
    *body = rest;
    Ok(value)
}

/// Decodes the frames of one direction of one session from chunks of any size.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    previous_flow: u64,
    acknowledged_count: usize,
    /// The bytes of an incomplete frame.
    remainder: Vec<u8>,
}

impl FrameDecoder {
    pub fn decode_chunk(&mut self, chunk: &[u8]) -> Result<Vec<Frame>> {
        let mut joined = std::mem::take(&mut self.remainder);
        let mut input = chunk;
        if !joined.is_empty() {
            joined.extend_from_slice(chunk);
            input = &joined;
        }
        let mut frames = Vec::new();
        while let Some((length, rest)) = input.split_first_chunk::<LENGTH_BYTES>() {
            let length = usize::from(u16::from_le_bytes(*length));
            if length > MAX_HEADER_BYTES + MAX_FRAME_PAYLOAD_BYTES {
                return Err(Error::corrupted(format!("frame length {length} exceeds the limit")));
            }
            let Some((body, rest)) = rest.split_at_checked(length) else { break };
            frames.push(self.decode_body(body)?);
            input = rest;
        }
        self.remainder = input.to_vec();
        Ok(frames)
    }

    /// Returns how many reliable frames the frames since the last call have acknowledged.
    pub fn take_acknowledged_count(&mut self) -> usize {
        std::mem::take(&mut self.acknowledged_count)
    }

    fn decode_body(&mut self, mut payload: &[u8]) -> Result<Frame> {
        let tag: u8 = take_field(&mut payload)?;
        if tag & HAS_FLOW != 0 {
            self.previous_flow = u64::from_le_bytes(take_field(&mut payload)?);
        }
        let route = (tag & HAS_ROUTE != 0).then(|| take_field(&mut payload)).transpose()?;
        if tag & HAS_ACKNOWLEDGEMENT != 0 {
            self.acknowledged_count += take_field::<u32>(&mut payload)? as usize;
        }
        let part = take_field(&mut payload)?;
        if payload.len() > MAX_FRAME_PAYLOAD_BYTES {
            let length = payload.len();
            return Err(Error::corrupted(format!("payload length {length} exceeds the limit")));
        }
        let class = match tag & !(HAS_FLOW | HAS_ROUTE | HAS_ACKNOWLEDGEMENT) {
            0 => Class::Control,
            1 => Class::Write,
            2 => Class::Background,
            3 => Class::Query { flow: self.previous_flow },
            code @ (4 | 5) => Class::Reliable { flow: self.previous_flow, is_control: code == 5 },
            _ => return Err(Error::corrupted(format!("invalid frame tag {tag:#x}"))),
        };
        Ok(Frame { route, class, part, payload: Bytes::copy_from_slice(payload) })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    pub(crate) fn generate_frame(random: &mut ChaCha8Rng) -> Frame {
        let mut generate_node = || NodeId([0, 1, 2, u16::MAX][random.random_range(0..4)]);
        let (source, destination) = (generate_node(), generate_node());
        let hop_limit = [0, u16::MAX][random.random_range(0..2)];
        let detour = SourceRoute([0, u128::MAX][random.random_range(0..2)]);
        let route = RouteHeader { source, destination, hop_limit, detour };
        let flow = [0, 7, random.random(), u64::MAX][random.random_range(0..4)];
        let classes = [
            Class::Control,
            Class::Write,
            Class::Background,
            Class::Query { flow },
            Class::Reliable { flow, is_control: random.random() },
        ];
        let (service, call_id) = (Service(random.random()), random.random());
        let envelope = [
            Envelope::Message(service),
            Envelope::Request { service, call_id },
            Envelope::Reply { call_id },
            Envelope::LinkState(None),
            Envelope::Cancellation { flow },
            Envelope::Feedback(Feedback::Receipt(flow)),
        ][random.random_range(0..6)];
        let message_id = u32::MAX - random.random_range(0..3);
        let index = [0, 1, 2, u32::MAX][random.random_range(0..4)];
        let parts = [
            Part::Whole(envelope),
            Part::First { message_id, envelope },
            Part::Next { message_id, index, is_last: random.random() },
        ];
        let length = [0, 9, 40, MAX_FRAME_PAYLOAD_BYTES][random.random_range(0..4)];
        Frame {
            route: random.random_bool(0.5).then_some(route),
            class: classes[random.random_range(0..5)],
            part: parts[random.random_range(0..3)],
            payload: (0..length).map(|_| random.random_range(0..3u8)).collect(),
        }
    }

    fn generate_stream(random: &mut ChaCha8Rng) -> (Vec<Frame>, Vec<u8>) {
        let frames: Vec<Frame> = (0..8).map(|_| generate_frame(random)).collect();
        let mut encoder = FrameEncoder::default();
        let stream = (0..)
            .zip(&frames)
            .flat_map(|(index, frame)| encoder.encode_frame(frame, index << 28))
            .collect();
        (frames, stream)
    }

    #[test]
    fn frames_round_trip_in_chunks_of_any_size() {
        for seed in 0..500 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (expected, stream) = generate_stream(&mut random);
            let mut decoder = FrameDecoder::default();
            let chunks = stream.chunks(1 << random.random_range(0..13));
            let decoded: Vec<Frame> =
                chunks.flat_map(|chunk| decoder.decode_chunk(chunk).unwrap()).collect();
            assert_eq!(decoded, expected, "seed {seed}");
            assert_eq!(decoder.take_acknowledged_count(), 28 << 28);
        }
    }

    #[test]
    fn corrupted_streams_never_panic_or_buffer_more_than_one_frame() {
        let mut error_count = 0;
        for seed in 0..5000 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (_, mut stream) = generate_stream(&mut random);
            for _ in 0..random.random_range(1..200) {
                let index = random.random_range(0..stream.len());
                stream[index] = random.random();
            }
            let mut decoder = FrameDecoder::default();
            error_count += usize::from(decoder.decode_chunk(&stream).is_err());
            let limit = LENGTH_BYTES + MAX_HEADER_BYTES + MAX_FRAME_PAYLOAD_BYTES;
            assert!(decoder.remainder.len() < limit, "seed {seed}");
        }
        assert!(error_count > 1000, "only {error_count} streams were rejected");
    }

    #[test]
    fn a_repeated_flow_to_a_neighbour_costs_six_header_bytes() {
        let part = Part::Whole(Envelope::Message(Service::COLLECTIVE));
        let class = Class::Query { flow: u64::MAX };
        let frame = Frame { route: None, class, part, payload: Bytes::new() };
        let mut encoder = FrameEncoder::default();
        encoder.encode_frame(&frame, 0);
        assert_eq!(encoder.encode_frame(&frame, 0).len(), 6);
    }
}

//! The wire format of frames.
//!
//! A frame is a two-byte little-endian length, a postcard-encoded header and a payload. The header
//! of a whole message to a neighbour takes seven bytes with the length. A flow identifier is sent only when it
//! differs from that of the previous query frame of the session.

use bytes::Bytes;
pub use cutwise_topology::MAX_FRAME_PAYLOAD_BYTES;
use cutwise_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::path_monitor::Feedback;
use crate::source_route::SourceRoute;
use crate::{Class, Service};

const MAX_HEADER_BYTES: usize = 64;
const LENGTH_BYTES: usize = 2;
const FLOW_SEQUENCE_BITS: u32 = 48;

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
    /// A list of advertisements, or a heartbeat if the payload is empty.
    LinkState,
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

#[derive(Serialize, Deserialize)]
enum WireClass {
    Control,
    Write,
    Background,
    PreviousFlow,
    Flow { coordinator: u16, sequence: u64 },
}

type WireHeader = (Option<RouteHeader>, WireClass, Part);

/// Encodes the frames of one direction of one session.
#[derive(Default)]
pub(crate) struct FrameEncoder {
    previous_flow: u64,
}

impl FrameEncoder {
    pub fn encode_frame(&mut self, frame: &Frame) -> Vec<u8> {
        let header: WireHeader = (frame.route, self.compress_class(frame.class), frame.part);
        let mut buffer = [0; MAX_HEADER_BYTES];
        let header = postcard::to_slice(&header, &mut buffer).expect("a header fits its buffer");
        let length = (header.len() + frame.payload.len()) as u16;
        [&length.to_le_bytes()[..], header, &frame.payload].concat()
    }

    fn compress_class(&mut self, class: Class) -> WireClass {
        match class {
            Class::Control => WireClass::Control,
            Class::Write => WireClass::Write,
            Class::Background => WireClass::Background,
            Class::Query { flow } if flow == self.previous_flow => WireClass::PreviousFlow,
            Class::Query { flow } => {
                self.previous_flow = flow;
                let sequence = flow & ((1 << FLOW_SEQUENCE_BITS) - 1);
                WireClass::Flow { coordinator: (flow >> FLOW_SEQUENCE_BITS) as u16, sequence }
            }
        }
    }
}

/// Decodes the frames of one direction of one session from chunks of any size.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    previous_flow: u64,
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

    fn decode_body(&mut self, body: &[u8]) -> Result<Frame> {
        let ((route, class, part), payload) = postcard::take_from_bytes::<WireHeader>(body)
            .map_err(|error| Error::corrupted(format!("invalid frame header: {error}")))?;
        if payload.len() > MAX_FRAME_PAYLOAD_BYTES {
            let length = payload.len();
            return Err(Error::corrupted(format!("payload length {length} exceeds the limit")));
        }
        let class = match class {
            WireClass::Control => Class::Control,
            WireClass::Write => Class::Write,
            WireClass::Background => Class::Background,
            WireClass::PreviousFlow => Class::Query { flow: self.previous_flow },
            WireClass::Flow { coordinator, sequence } => {
                self.previous_flow = u64::from(coordinator) << FLOW_SEQUENCE_BITS | sequence;
                Class::Query { flow: self.previous_flow }
            }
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
        let classes = [Class::Control, Class::Write, Class::Background, Class::Query { flow }];
        let (service, call_id) = (Service(random.random()), random.random());
        let envelope = [
            Envelope::Message(service),
            Envelope::Request { service, call_id },
            Envelope::Reply { call_id },
            Envelope::LinkState,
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
            class: classes[random.random_range(0..4)],
            part: parts[random.random_range(0..3)],
            payload: (0..length).map(|_| random.random_range(0..3u8)).collect(),
        }
    }

    fn generate_stream(random: &mut ChaCha8Rng) -> (Vec<Frame>, Vec<u8>) {
        let frames: Vec<Frame> = (0..8).map(|_| generate_frame(random)).collect();
        let mut encoder = FrameEncoder::default();
        let stream = frames.iter().flat_map(|frame| encoder.encode_frame(frame)).collect();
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
    fn a_repeated_flow_to_a_neighbour_costs_seven_header_bytes() {
        let part = Part::Whole(Envelope::Message(Service::COLLECTIVE));
        let class = Class::Query { flow: u64::MAX };
        let frame = Frame { route: None, class, part, payload: Bytes::new() };
        let mut encoder = FrameEncoder::default();
        encoder.encode_frame(&frame);
        assert_eq!(encoder.encode_frame(&frame).len(), 7);
    }
}

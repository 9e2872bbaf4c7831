//! Messages, their services and their scheduling classes.

use bytes::Bytes;
use cutwise_runtime::{Reservation, Share};
use cutwise_types::{NodeId, Result};
use serde::{Deserialize, Serialize};

/// The largest payload of one message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Selects the subscriber that receives a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Service(pub u8);

impl Service {
    pub const CATALOG: Self = Self(0);
    pub const CONSENSUS: Self = Self(1);
    pub const STORAGE: Self = Self(2);
    pub const COLLECTIVE: Self = Self(3);
    pub const JOB: Self = Self(4);
    pub const METADATA: Self = Self(5);
    pub const ENGINE: Self = Self(6);
    pub const OPERATIONS: Self = Self(7);
    pub const ACTIVITY: Self = Self(8);
    pub const ROUTED_WRITES: Self = Self(9);
    pub const ERASURE: Self = Self(10);
    pub const TRACE: Self = Self(11);
    pub const RECENT_WRITERS: Self = Self(12);
    pub const MODELS: Self = Self(13);
    pub const DELEGATION: Self = Self(14);
    pub const REPLICATED_TABLES: Self = Self(20);
}

/// A query flow from this number on is in [`Share::BACKGROUND`]. Unlike a message of
/// [`Class::Background`], it can be cancelled.
pub const FIRST_BACKGROUND_FLOW: u64 = u64::MAX << 42;

/// Flows that differ only in this many low bits are attempts of one query. An attempt is scheduled as
/// if it had sent the bytes of the cancelled ones, so that repeated failures starve no other query.
pub const FLOW_SEQUENCE_BITS: u32 = 26;

/// A query flow below this number is in [`Share::SYSTEM`].
pub const FIRST_SHARED_FLOW: u64 = 1 << 42;
/// The other flows have their share in the highest of their [`FLOW_SEQUENCE_BITS`], from this bit on.
pub const FLOW_SHARE_SHIFT: u32 = FLOW_SEQUENCE_BITS - u8::BITS;

pub fn get_flow_share(flow: u64) -> Share {
    match flow {
        ..FIRST_SHARED_FLOW => Share::SYSTEM,
        FIRST_BACKGROUND_FLOW.. => Share::BACKGROUND,
        _ => Share((flow >> FLOW_SHARE_SHIFT) as u8),
    }
}

/// The scheduling class of a message, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// Small messages only: this class can starve writes and queries.
    Control,
    Write,
    /// Within their share, flows that have sent few bytes on a link go first, and among those the
    /// lowest `flow`.
    Query {
        flow: u64,
    },
    /// Is scheduled as `Query`, or right after `Control` if it `is_control`. It arrives at least once,
    /// in any order, unless its flow is cancelled, its destination's process ends, or some node emits
    /// [`MeshEvent::FlowLost`](crate::MeshEvent::FlowLost). Cancellation spares control messages.
    /// One flow must not have messages of both this class and `Query`.
    Reliable {
        flow: u64,
        is_control: bool,
    },
    /// Uses idle capacity, and a minimum share of a busy link.
    Background,
}

impl Class {
    /// Returns the flow whose queue the message waits in.
    pub(crate) fn get_scheduled_flow(self) -> Option<u64> {
        match self {
            Self::Query { flow } | Self::Reliable { flow, is_control: false } => Some(flow),
            _ => None,
        }
    }

    pub(crate) fn get_reliable_flow(self) -> Option<u64> {
        if let Self::Reliable { flow, .. } = self { Some(flow) } else { None }
    }

    pub(crate) fn is_reliable(self) -> bool {
        self.get_reliable_flow().is_some()
    }

    /// Adds `byte_count` bytes of this class to `reservation`. Only queries fail at the memory limit,
    /// so that they cannot stop writes or link state.
    pub(crate) fn reserve_memory(
        self,
        reservation: &mut Reservation,
        byte_count: usize,
    ) -> Result<()> {
        match self.get_scheduled_flow() {
            Some(_) => return reservation.grow(byte_count),
            None => reservation.grow_unconditionally(byte_count),
        }
        Ok(())
    }
}

/// A received message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub source: NodeId,
    pub class: Class,
    pub payload: Bytes,
    /// Present if the source used [`Mesh::call`](crate::Mesh::call) and waits for a reply.
    pub reply_address: Option<ReplyAddress>,
}

/// Identifies a pending call for [`Mesh::reply`](crate::Mesh::reply).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyAddress {
    pub(crate) caller: NodeId,
    pub(crate) call_id: u64,
    /// The class of the reply. It starts as the class of the request.
    pub class: Class,
}

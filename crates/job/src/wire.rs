//! The messages of a job. The link handshake carries their format version.

use bytes::Bytes;
use cutwise_collective::Message;
use cutwise_transport::ProcessId;
use cutwise_types::{NodeId, NodeSet, TableId};
use serde::{Deserialize, Serialize};

use crate::CostClass;
use crate::mesh_view::ReplicaHosts;
use crate::pin_schedule::PinSchedule;

/// Travels in the flow of its job, and may arrive more than once.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub destination: NodeId,
    pub body: Body,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Body {
    Start {
        header: Header,
        logical_time: u32,
        /// Only this process may run the rank. A copy of the message can reach a later one, and two
        /// runs of a rank must never mix.
        process_id: ProcessId,
    },
    Data(Message),
    /// `may_unfence` if every rank has pinned, or the coordinator can no longer accept the pins.
    Abort {
        may_unfence: bool,
    },
    /// As `Data`, and the receiver keeps the payload.
    CacheableData(Message),
    /// The payload is the digest of an earlier `CacheableData`.
    UnchangedData(Message),
    /// Returns an `UnchangedData` whose digest is unknown. The envelope keeps its destination.
    MissingData(Message),
}

/// What a rank needs in order to pin. The program follows as a broadcast.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub catalog_version: u64,
    pub topology_version: u64,
    pub control_tree: Bytes,
    pub hosts: ReplicaHosts,
    /// The ranks that pin `tables`. The other members of the tree only relay.
    pub homes: NodeSet,
    pub tables: Vec<TableId>,
    /// `None` if the ranks need not fence.
    pub pin_schedule: Option<PinSchedule>,
    /// A rank that has not finished by then stops, which bounds the life of an orphan.
    pub timeout_seconds: u32,
    /// Whether the job is the first attempt of a query, which admission control counts.
    pub is_new_query: bool,
    /// Whether a rank sends a digest in place of a payload that the receiver has.
    pub caches_messages: bool,
    /// Whether each rank reports a summary of its pinned rows.
    pub summarizes_rows: bool,
    pub cost: CostClass,
}

impl Header {
    /// Returns the node on which `rank` runs.
    pub fn get_host(&self, rank: NodeId) -> NodeId {
        self.hosts.iter().find(|(home, _)| *home == rank).map_or(rank, |(_, host)| *host)
    }
}

/// What every rank of a job runs. Only the node's `ProgramRunner` interprets it.
pub struct Program {
    pub kind: ProgramKind,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum ProgramKind {
    Query,
    Refresh,
    Sizing,
}

//! The messages of a job. The link handshake carries their format version.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_collective::Message;
use cutwise_runtime::encode_message;
use cutwise_storage::ReadFilter;
use cutwise_transport::{Class, Mesh, ProcessId, Service};
use cutwise_types::{NodeId, NodeSet, Result, TableId};
use serde::{Deserialize, Serialize};

use crate::group::Member;
use crate::mesh_view::{ReplicaHosts, find_host};
use crate::pin_schedule::PinSchedule;
use crate::retained::{Announcement, Generation};
use crate::snapshots::SnapshotAccess;
use crate::{CostClass, JobId};

/// Travels in the flow of its job, and may arrive more than once.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub destination: NodeId,
    pub body: Body,
}

impl Envelope {
    pub fn send(&self, mesh: &Mesh, host: NodeId, class: Class) -> Result<()> {
        let send = match &self.body {
            Body::Data(message) | Body::CacheableData(message) if message.is_multipath => {
                Mesh::send_multipath
            }
            _ => Mesh::send,
        };
        let bytes = encode_message(self);
        let channel = || match &self.body {
            Body::Data(message) => Some(&message.channel),
            _ => None,
        };
        tracing::trace!(channel = ?channel(), byte_count = bytes.len(), "sending");
        send(mesh, host, Service::COLLECTIVE, class, bytes)
    }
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
        /// Whether a later generation may need the rank's running computations.
        may_resume: bool,
    },
    /// The job runs for long, so the subtree retains its pins. Has an effect on a finished rank too.
    Retain {
        announcement: Announcement,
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
    pub pin_source: PinSource,
    pub snapshot_access: SnapshotAccess,
    /// `None` if the ranks need not fence.
    pub pin_schedule: Option<PinSchedule>,
    /// The fences delay no insertion that this rejects.
    pub read_filter: Arc<ReadFilter>,
    /// A rank that has not finished by then stops, which bounds the life of an orphan.
    pub timeout_seconds: u32,
    /// Whether a rank sends a digest in place of a payload that the receiver has.
    pub caches_messages: bool,
    /// Whether each rank reports a summary of its pinned rows.
    pub summarizes_rows: bool,
    pub cost: CostClass,
    /// `None` unless the job is the carrier of a group.
    pub members: Option<Vec<Member>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PinSource {
    New,
    /// As `New`, and later generations may use the pins.
    NewRetained,
    Retained(Generation),
}

impl Header {
    /// Returns `None` if no job can resume `job`, which has this header.
    pub fn get_generation(&self, job: JobId) -> Option<Generation> {
        match self.pin_source {
            PinSource::New => None,
            PinSource::NewRetained => {
                Some(Generation { snapshot: job, number: 0, repetition_count: 0 })
            }
            PinSource::Retained(generation) => Some(generation),
        }
    }

    /// Whether the job resumes one that had other hosts.
    pub fn has_new_hosts(&self) -> bool {
        matches!(self.pin_source, PinSource::Retained(Generation { repetition_count: 0, .. }))
    }

    pub fn is_resumption(&self) -> bool {
        matches!(self.pin_source, PinSource::Retained(_))
    }

    /// Returns the node on which `rank` runs.
    pub fn get_host(&self, rank: NodeId) -> NodeId {
        find_host(&self.hosts, rank)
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
    /// The job only pins.
    Empty,
}

//! Why a job ended without a result.

use cutwise_types::{Error, NodeId, TableId};
use serde::{Deserialize, Serialize};

pub type JobResult<T> = Result<T, Failure>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    Error(Error),
    Fault(Fault),
    Stale(Stale),
    /// The exchange or lookup with this `SizeLimit::fingerprint` has exceeded its limit.
    Oversize {
        fingerprint: u32,
    },
    /// The coordinator has found a faster plan on measured sizes.
    Superseded,
}

/// A node or a link did not do its part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// A link, a node or a message was lost.
    Disconnected,
    /// The rank's host cannot pin this home's fragments.
    Unreadable(NodeId),
    /// No host can pin some fragment. The error names it.
    Unavailable(Error),
    /// The pins took so long that a fence may have expired before the last one.
    LeaseExpired,
    /// A host no longer has the pin of the snapshot that the job resumes.
    SnapshotLost,
}

/// The coordinator relied on something that is out of date.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stale {
    /// A rank has this catalog version, which is newer than the coordinator's.
    Catalog(u64),
    /// A rank and its neighbours lack the earlier program that this one was compressed against.
    Dictionary,
    /// The table has far more rows than the planner assumed.
    Statistics(TableId),
    /// A rank has replaced the epoch that the program names for the index with this position.
    Epoch { index_position: usize },
    /// The index with this position in the program has too many pending keys.
    PendingKeys { index_position: usize },
}

impl Failure {
    pub const DISCONNECTED: Self = Self::Fault(Fault::Disconnected);
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Stale> for Failure {
    fn from(stale: Stale) -> Self {
        Self::Stale(stale)
    }
}

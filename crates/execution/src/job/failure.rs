//! Why a job ended without a result.

use cutwise_types::{Error, NodeId, TableId};
use serde::{Deserialize, Serialize};

pub(crate) type JobResult<T> = Result<T, Failure>;

/// Every failure but `Error` leads to another attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Failure {
    Error(Error),
    /// A link, a node or a message was lost.
    Disconnected,
    /// The rank's host cannot pin this home's fragments.
    Unreadable(NodeId),
    /// A rank has this catalog version, which is newer than the coordinator's.
    StaleCatalog(u64),
    /// The pins took so long that a fence may have expired before the last one.
    LeaseExpired,
    /// A rank and its neighbours lack the earlier program that this one was compressed against.
    UnknownDictionary,
    /// The table has far more rows than the planner assumed.
    StaleStatistics(TableId),
    /// The exchange with this position in the plan's preorder is far larger than predicted.
    Oversize {
        exchange_index: usize,
        size: ExchangeSize,
    },
    /// A rank has replaced the epoch that the program names for the index with this position.
    StaleEpoch {
        index_position: usize,
    },
    /// The holder index with this position in the program needs a new epoch.
    TooManyPendingKeys {
        index_position: usize,
    },
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

/// The true input of an exchange on a set of senders.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExchangeSize {
    pub row_count: u64,
    pub byte_count: u64,
    /// The most bytes that one link carried, or would have carried, after merging.
    pub max_link_bytes: u64,
}

impl ExchangeSize {
    pub fn add(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.byte_count += other.byte_count;
        self.max_link_bytes = self.max_link_bytes.max(other.max_link_bytes);
    }
}

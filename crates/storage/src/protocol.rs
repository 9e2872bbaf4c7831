//! The requests between the copies of a fragment. Each is sent with the fragment's home.

use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_types::{NodeId, SnapshotId, TableId};
use serde::{Deserialize, Serialize};

use crate::Position;
use crate::fragment::packed_ids::SetHash;
use crate::local::fences::FenceId;
use crate::local::fetcher::RowRequest;
use crate::local::id_sets::SetKey;
use crate::local::log_format::Condition;
use crate::local::state::Transfer;

/// The incarnation of the home, and the number of a session within it.
pub(crate) type SessionId = (u64, u64);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// From a recovering home, so that no entry of its earlier process arrives afterwards.
    /// Returns a [`CandidateReport`].
    CloseSession,
    /// From a reconciled home. Returns a [`CandidateReport`].
    OpenSession {
        session: SessionId,
        /// The fragment has never been readable, so no fence on it can have been forgotten.
        is_first: bool,
        /// The other candidate could not rule out a seal, so the catalog's voters must.
        needs_quorum_read: bool,
    },
    /// From the home. Returns an [`AppendReply`] once the entries are durable and unfenced.
    Append(AppendRequest),
    /// From the home. Returns at once.
    Ping,
    /// From the home: download a segment that an entry will name. Returns whether it is complete.
    Stage { id: SegmentId },
    /// From the home or another candidate, with its fence number and the lease if it fences.
    /// Returns a [`CandidateReport`].
    Inspect { fence: Option<(u64, Duration)> },
    /// Has no reply.
    ReleaseFence(FenceId),
    /// Returns the [`Transfer`] from `position`, unless the copy is behind `minimum`.
    Pull { position: Position, minimum: Position },
    /// From the other candidate: pull its entries up to this one. Returns once they are durable.
    CatchUp(Position),
    /// Returns a part image.
    ReadRows(RowRequest),
    /// Returns a segment chunk.
    ReadSegment { id: SegmentId, offset: usize },
    /// From the home: download a set of row ids that a transfer will name. Returns whether it is complete.
    StageIdSet(SetKey),
    /// Returns the hashes of the chunks of a set of row ids.
    ListIdChunks(SetHash),
    /// Returns the chunks at `indexes`.
    ReadIdChunks { hash: SetHash, indexes: Vec<usize> },
    /// From a candidate that is not reconciled: asks the home for a session. Has no reply.
    SolicitSession,
    /// Returns a [`CopyReport`](crate::survey::CopyReport), also if the receiver has no copy.
    Describe,
    /// Returns the [`Lineage`](crate::fragment::lineage::Lineage) of a reconciled home, or of a copy
    /// that is not behind `minimum`.
    DescribeLineage { minimum: Position },
    /// From the home to its witness. Returns once the report is durable.
    RecordWatermark(WatermarkReport),
    /// From a candidate. Succeeds if the home grants a read lease.
    RenewReadLease { catalog_version: u64 },
    /// Returns the ranges of row ids that the parts of a table span, also if the receiver has no copy.
    ListStoredIds(TableId),
    /// Returns the manifest of a retained version, as a [`Transfer`].
    ReadVersion(SnapshotId),
    /// Returns the restore points of which the copy has stored every row.
    ListVersions,
}

impl Request {
    /// Whether the reply is a chunk, which has background priority. The request has that of a write:
    /// otherwise it waits behind the chunks that its node sends to the same neighbour.
    pub fn is_download(&self) -> bool {
        matches!(self, Self::ReadSegment { .. } | Self::ReadIdChunks { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WatermarkReport {
    /// The last confirmed entry.
    pub position: Position,
    /// The last entry that each candidate has synced.
    pub acknowledged_positions: Vec<(NodeId, Position)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AppendRequest {
    pub session: SessionId,
    /// The position that `transfer` follows.
    pub previous: Position,
    pub transfer: Transfer,
    /// Whether the home has synced all entries of `transfer`.
    pub is_synced: bool,
    /// The last entry in the home's file. Unlike `is_synced`, it counts no pending configuration.
    pub durable_position: Option<Position>,
    /// See [`Vicinity`](crate::local::log_format::Vicinity).
    pub is_unwitnessed: bool,
    /// The segments of the unconfirmed entries. A candidate that lacks one refuses the request.
    pub required_segments: Vec<SegmentId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CandidateReport {
    pub position: Position,
    pub is_reconciled: bool,
    pub is_synced: bool,
    /// The last entry that is known to be durable on the home.
    pub home_synced_position: Position,
    pub condition: Condition,
    pub catalog_version: u64,
    /// Whether the copy has freed a table that its catalog has, so that it would ignore entries.
    pub needs_manifest: bool,
    pub has_seal: bool,
    /// Whether the home is continuing without the candidate that has asked for the report.
    pub is_requester_revoked: bool,
    /// The version of the current seal, if the copy was reconciled when that seal became durable.
    pub seal_version: Option<u64>,
    /// No query has read a later entry on this node. Valid only if the copy is reconciled.
    pub max_read_position: Position,
    pub watermark: Position,
    pub fence: Option<FenceId>,
    /// The time until every fence that the candidate holds or may have forgotten expires.
    pub remaining_lease: Duration,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AppendReply {
    /// The time until the fences that the candidate may have forgotten expire.
    pub untracked_lease: Duration,
    pub missing_row_count: u64,
    pub is_disk_full: bool,
}

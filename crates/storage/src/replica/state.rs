//! The state machine of a copy on another node than its home. This module performs no I/O.
//!
//! A copy starts unreconciled. The first transfer of a session ends at the home's last sendable entry,
//! so it reconciles the copy for the rest of the process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cutwise_runtime::Stopwatch;
use cutwise_segment::SegmentId;
use cutwise_types::Result;
use tokio::time::Instant;

use crate::Position;
use crate::context::create_refusal;
use crate::local::segment_files::HeldSegment;
use crate::local::state::{CopyState, Role};
use crate::protocol::{AppendRequest, SessionId, WatermarkReport};

/// Staged segments are kept for this long after the home last asked for any. One upload can take hours.
const STAGING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Default)]
enum ReplicaPhase {
    #[default]
    Unreconciled,
    Reconciled {
        /// When the home last sent entries or a probe.
        contact_time: Instant,
        /// No query has read a later entry on this node.
        max_read_position: Position,
    },
}

#[derive(Default)]
pub(crate) struct ReplicaState {
    phase: ReplicaPhase,
    session: Option<SessionId>,
    /// The last entry that is known to be durable on the home.
    pub home_synced_position: Position,
    /// Runs since the request of the last read lease that the home granted.
    pub read_lease: Option<Stopwatch>,
    pub staged: BTreeMap<SegmentId, StagedSegment>,
    stage_request_count: u64,
    stage_request_time: Option<Instant>,
}

#[derive(Clone)]
pub(crate) struct StagedSegment {
    /// `None` while the download is in progress.
    pub download: Option<Result<HeldSegment>>,
    /// Identifies the home's last request for the segment.
    pub request_number: u64,
}

impl ReplicaState {
    /// Returns `None` until the copy is reconciled.
    pub fn get_contact_time(&self) -> Option<Instant> {
        match self.phase {
            ReplicaPhase::Unreconciled => None,
            ReplicaPhase::Reconciled { contact_time, .. } => Some(contact_time),
        }
    }

    /// Returns `None` until the copy is reconciled.
    pub fn get_max_read_position(&self) -> Option<Position> {
        match self.phase {
            ReplicaPhase::Unreconciled => None,
            ReplicaPhase::Reconciled { max_read_position, .. } => Some(max_read_position),
        }
    }
}

/// These methods panic on the home. The dispatch of requests checks the role.
impl CopyState {
    pub fn get_replica(&self) -> &ReplicaState {
        let Role::Replica(replica) = &self.role else { unreachable!("the copy is the home's") };
        replica
    }

    fn get_replica_mut(&mut self) -> &mut ReplicaState {
        let Role::Replica(replica) = &mut self.role else { unreachable!("the copy is the home's") };
        replica
    }

    /// Ends the current session, and starts `session` if there is one.
    pub fn handle_session_change(&mut self, session: Option<SessionId>) {
        self.get_replica_mut().session = session;
    }

    /// Fails unless `request` is the next one of the current session.
    pub fn check_session(&self, request: &AppendRequest) -> Result<()> {
        if self.get_replica().session != Some(request.session)
            || self.fragment.position != request.previous
        {
            return Err(create_refusal("the replication session has ended"));
        }
        Ok(())
    }

    /// Whether `request` is of the current session, and follows one that this copy has not applied.
    pub fn lacks_predecessor(&self, request: &AppendRequest) -> bool {
        self.get_replica().session == Some(request.session)
            && self.fragment.position < request.previous
    }

    pub fn handle_append(&mut self, request: AppendRequest) -> Result<()> {
        self.check_session(&request)?;
        let AppendRequest { transfer, is_synced, durable_position, is_unwitnessed, .. } = request;
        let committed_ids = transfer.list_segment_ids();
        self.apply_transfer(transfer)?;
        self.log.mark_reconciled();
        self.log.set_unwitnessed(is_unwitnessed);
        if let Some(position) = durable_position {
            self.log.condition.home_position = position;
        }
        let position = self.fragment.position;
        let replica = self.get_replica_mut();
        if is_synced {
            replica.home_synced_position = position;
        }
        replica.staged.retain(|id, _| !committed_ids.contains(id));
        // An earlier process may have served any entry that the home has sent.
        let max_read_position = replica.get_max_read_position().unwrap_or(position);
        replica.phase =
            ReplicaPhase::Reconciled { contact_time: Instant::now(), max_read_position };
        Ok(())
    }

    pub fn handle_watermark_report(&mut self, report: WatermarkReport) {
        self.log.raise_watermark(report.position);
        for (node, position) in report.acknowledged_positions {
            let known = self.log.vicinity.acknowledged_positions.entry(node).or_default();
            if position > *known {
                *known = position;
                self.log.request_write();
            }
        }
    }

    pub fn handle_read(&mut self, position: Position) {
        if let ReplicaPhase::Reconciled { max_read_position, .. } =
            &mut self.get_replica_mut().phase
        {
            *max_read_position = position.max(*max_read_position);
        }
    }

    pub fn handle_read_lease(&mut self, stopwatch: Stopwatch) {
        self.get_replica_mut().read_lease = Some(stopwatch);
    }

    /// Returns whether the download of the segment must start.
    pub fn handle_stage_request(&mut self, id: SegmentId) -> bool {
        let replica = self.get_replica_mut();
        replica.stage_request_count += 1;
        replica.stage_request_time = Some(Instant::now());
        let previous = replica.staged.remove(&id);
        let is_new = previous.is_none();
        let staged = StagedSegment {
            download: previous.and_then(|staged| staged.download),
            request_number: replica.stage_request_count,
        };
        replica.staged.insert(id, staged);
        is_new
    }

    pub fn handle_stage_result(&mut self, id: SegmentId, result: Result<HeldSegment>) {
        self.get_replica_mut().staged.entry(id).and_modify(|staged| staged.download = Some(result));
    }

    /// The home has been told that the download failed, so its next request starts another.
    pub fn handle_reported_stage_failure(&mut self, id: SegmentId) {
        self.get_replica_mut().staged.remove(&id);
    }

    /// Releases the segments that the fragment has, and all others after [`STAGING_TIMEOUT`].
    pub fn handle_staging_poll(&mut self) {
        let stored_ids = BTreeSet::from_iter(self.fragment.list_segment_ids());
        let replica = self.get_replica_mut();
        replica.staged.retain(|id, _| !stored_ids.contains(id));
        if replica.stage_request_time.take_if(|time| time.elapsed() >= STAGING_TIMEOUT).is_some() {
            replica.staged.clear();
            self.log.request_checkpoint();
        }
    }

    /// Releases the segment, unless the home has asked for it again after `request_number`.
    pub fn handle_abandoned_segment(&mut self, id: SegmentId, request_number: u64) {
        let staged = &mut self.get_replica_mut().staged;
        if staged.get(&id).is_some_and(|staged| staged.request_number == request_number) {
            staged.remove(&id);
            self.log.request_checkpoint();
        }
    }
}

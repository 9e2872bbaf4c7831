//! The calls of the job protocol.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_runtime::{Digest, encode_message};
use cutwise_transport::{Class, Request, Service};
use cutwise_types::{NodeId, Position, SnapshotId, TableId};
use serde::{Deserialize, Serialize};

use crate::retained::retain_version;
use crate::snapshots::SnapshotAccess;
use crate::{Failure, JobId, JobNode};

#[derive(Serialize, Deserialize)]
pub(crate) enum JobRequest {
    /// Sent to the coordinator of `jobs`. The reply is `()`.
    ReportFailure { jobs: Vec<JobId>, failure: Failure },
    /// The reply is whether the receiver can pin `tables` of `home`.
    ProbeFragment { home: NodeId, tables: Vec<TableId>, snapshot: Option<SnapshotId> },
    /// The reply has a `RankState` for each rank.
    ProbeRanks(Vec<(JobId, NodeId)>),
    /// Makes the receiver pin its copy of the fragment of `rank` at `position`. The reply is `()`.
    RetainVersion { snapshot: JobId, rank: NodeId, position: Position, tables: Vec<TableId> },
    /// The reply is `()`.
    RetainResults { snapshot: JobId, rank: NodeId, results: Vec<(Digest, Bytes)> },
    /// The reply is that of `RetainedRanks::count_competing_rows`.
    ProbeRetainedPin { snapshot: JobId, rank: NodeId },
    /// The reply is `Option<Bytes>`.
    FetchDictionary(Digest),
    /// The reply is whether the receiver has retained `tables` of `home` at `position` under `id`.
    RetainSnapshot { id: SnapshotId, home: NodeId, position: Position, tables: Vec<TableId> },
    /// Has no reply.
    RenewSnapshot(SnapshotId),
}

impl Request for JobRequest {
    const SERVICE: Service = Service::JOB;

    fn get_class(&self) -> Class {
        match self {
            Self::FetchDictionary(_) => Class::Write,
            Self::RetainResults { .. } => Class::Background,
            _ => Class::Control,
        }
    }
}

pub(crate) async fn handle_request(node: Arc<JobNode>, request: JobRequest) -> Bytes {
    match request {
        JobRequest::ReportFailure { jobs, failure } => {
            node.registry.fail_coordinated_jobs(&jobs, &failure);
            Bytes::new()
        }
        JobRequest::ProbeFragment { home, tables, snapshot } => {
            let access = snapshot.map_or(SnapshotAccess::Current, SnapshotAccess::Read);
            encode_message(&node.pin_rows(access, home, &tables, None).await.is_ok())
        }
        JobRequest::RetainSnapshot { id, home, position, tables } => {
            let result = node.store.retain_snapshot_at(id, home, position, &tables).await;
            encode_message(&result.is_ok())
        }
        JobRequest::RenewSnapshot(id) => {
            node.store.renew_snapshot(id);
            Bytes::new()
        }
        JobRequest::ProbeRanks(ranks) => encode_message(&node.registry.get_rank_states(&ranks)),
        JobRequest::RetainVersion { snapshot, rank, position, tables } => {
            retain_version(&node, (snapshot, rank), position, &tables).await;
            Bytes::new()
        }
        JobRequest::RetainResults { snapshot, rank, results } => {
            node.retained_ranks.open_rank(snapshot, rank).add_results(results);
            Bytes::new()
        }
        JobRequest::ProbeRetainedPin { snapshot, rank } => {
            encode_message(&node.retained_ranks.count_competing_rows(snapshot, rank))
        }
        JobRequest::FetchDictionary(digest) => {
            encode_message(&node.programs.find_dictionary(digest))
        }
    }
}

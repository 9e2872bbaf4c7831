//! Runs the attempts of one query or refresh, and carries out the decisions of `decide_retry`.

use std::sync::Arc;

use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{NodeSet, Result, SnapshotId, TableId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::coordinator::{JobAttempt, run_job};
use crate::resumption::RetainedSnapshot;
use crate::retry::{FailedAttempt, RetryState, decide_retry};
use crate::snapshots::SnapshotAccess;
use crate::starvation::Refusals;
use crate::{
    CostClass, Failure, Fault, Feedback, Job, JobId, JobNode, JobOutput, JobResult, Priority,
    ReplicaHosts, RetryLimits, Stale,
};

pub struct Retrier<F = ()> {
    feedback: F,
    node: Arc<JobNode>,
    priority: Priority,
    limits: RetryLimits,
    state: RetryState,
    creation_time: Instant,
    /// The next three fields describe the current attempt.
    start_time: Instant,
    link_state_version: u64,
    has_started_job: bool,
    latest_job: Option<JobId>,
    /// That of the latest job.
    cost: CostClass,
    /// That of the latest job, while another may resume it.
    snapshot: Arc<Mutex<Option<RetainedSnapshot>>>,
    /// Whether the current attempt resumes `snapshot`.
    is_resuming: bool,
    refusals: Refusals,
}

impl<F: Feedback> Retrier<F> {
    pub fn new(node: Arc<JobNode>, priority: Priority, limits: RetryLimits, feedback: F) -> Self {
        let state = RetryState::default();
        let (start_time, link_state_version, has_started_job) = (Instant::now(), 0, false);
        Self {
            feedback,
            node,
            priority,
            limits,
            state,
            creation_time: start_time,
            start_time,
            link_state_version,
            has_started_job,
            latest_job: None,
            cost: CostClass::default(),
            snapshot: Arc::default(),
            is_resuming: false,
            refusals: Refusals::default(),
        }
    }

    /// Makes every job read the retained snapshot `id`, if there is one, instead of the current rows.
    pub fn with_snapshot(mut self, id: Option<SnapshotId>) -> Self {
        self.set_snapshot_access(id.map_or(SnapshotAccess::Current, SnapshotAccess::Read));
        self
    }

    pub(crate) fn set_snapshot_access(&mut self, access: SnapshotAccess) {
        self.state.snapshot_access = access;
    }

    pub fn get_feedback(&self) -> &F {
        &self.feedback
    }

    /// Returns how many jobs a fault has ended.
    pub fn count_aborted_jobs(&self) -> usize {
        self.state.abort_count
    }

    /// Returns how many of those ended without a change of any link or node.
    pub fn count_unexplained_aborts(&self) -> usize {
        self.state.unexplained_abort_count
    }

    /// Starts an attempt. Returns the hosts of those `homes` that must be read from a replica, and
    /// the homes that cannot be read at all.
    pub async fn choose_hosts(
        &mut self,
        catalog: &CatalogSnapshot,
        homes: &NodeSet,
        tables: &[TableId],
    ) -> (ReplicaHosts, NodeSet) {
        self.start_attempt();
        tables.clone_into(&mut self.refusals.tables);
        let (hosts, unavailable_homes) =
            self.state.choose_hosts(&self.node, catalog, homes, tables).await;
        // A home that is busy with writes to several homes also fails its probe.
        if unavailable_homes.iter().any(|home| self.node.mesh.is_reachable(home)) {
            self.refusals.record_refusal(&self.node.starved_reads);
        }
        let times =
            unavailable_homes.iter().map(|home| self.node.find_silence_start(catalog, home));
        if let Some(time) = times.flatten().min().filter(|&time| time < self.start_time) {
            self.state.unavailable_since.get_or_insert(time.max(self.creation_time));
        }
        (hosts, unavailable_homes)
    }

    /// Starts an attempt that resumes the latest job on its snapshot, and returns its hosts. The
    /// next job must have that one's tree, homes and tables. Returns `None` if that is impossible.
    pub async fn choose_resuming_hosts(
        &mut self,
        catalog: &CatalogSnapshot,
    ) -> Option<ReplicaHosts> {
        let snapshot = self.snapshot.lock().clone()?;
        self.start_attempt();
        let hosts = snapshot.choose_hosts(&self.node, catalog).await;
        self.is_resuming = hosts.is_some();
        hosts
    }

    fn start_attempt(&mut self) {
        (self.start_time, self.is_resuming) = (Instant::now(), false);
        self.link_state_version = self.node.mesh.get_link_state().get_version();
    }

    /// Dropping the future aborts `job` on every rank.
    pub fn run_job<'a>(
        &mut self,
        job: Job<'a>,
    ) -> impl Future<Output = JobResult<JobOutput>> + use<'a, F> {
        (self.has_started_job, self.cost) = (true, job.cost);
        let id = *self.latest_job.insert(self.node.job_ids.generate_id(self.priority));
        if !self.is_resuming {
            self.snapshot = Arc::default();
        }
        let pins_first = self.state.has_lease_expired && !self.is_resuming;
        let (snapshot, snapshot_access) = (self.snapshot.clone(), self.state.snapshot_access);
        let attempt = JobAttempt { id, pins_first, snapshot, snapshot_access };
        let node = self.node.clone();
        async move { run_job(&node, job, attempt).await }
    }

    /// Returns the flow of the latest [`Self::run_job`], which names its trace.
    pub fn get_latest_flow(&self) -> Option<u64> {
        self.latest_job.map(JobId::to_flow)
    }

    /// Returns a retrier with the same priority, for a job that is not the attempt's own.
    pub fn fork(&self) -> Retrier {
        Retrier::new(self.node.clone(), self.priority, self.limits, ())
            .with_snapshot(self.state.snapshot_access.get_read_id())
    }

    /// Waits until the next attempt may start, or returns the final error. Returns the statistics
    /// or the index that the caller must refresh first.
    pub async fn prepare_retry(&mut self, mut failure: Failure) -> Result<Option<Stale>> {
        let node = &self.node;
        if matches!(failure, Failure::Fault(Fault::Unreadable(_))) {
            self.refusals.record_refusal(&node.starved_reads);
        }
        if !matches!(failure, Failure::Fault(Fault::Disconnected | Fault::Unavailable(_))) {
            self.snapshot = Arc::default();
        }
        loop {
            tracing::debug!(priority = ?self.priority, ?failure, "an attempt failed");
            let attempt = FailedAttempt {
                failure,
                start_time: self.start_time,
                end_time: Instant::now(),
                has_started_job: std::mem::take(&mut self.has_started_job),
                has_mesh_changed: node.mesh.get_link_state().get_version()
                    != self.link_state_version,
            };
            let retry = decide_retry(&mut self.state, &mut self.feedback, self.limits, attempt)?;
            if !retry.delay.is_zero() {
                tokio::time::sleep(retry.delay).await;
            }
            // A job that resumes another repeats little work.
            if retry.is_queued && !self.cost.is_cheap() && self.snapshot.lock().is_none() {
                node.retries.wait_for_slot(self.priority).await;
            }
            match retry.refresh {
                Some(Stale::Dictionary) => node.programs.clear_shapes(),
                Some(Stale::Catalog(version)) => {
                    if node.catalog.wait_for_version(version).await.is_err() {
                        failure = Failure::DISCONNECTED;
                        continue;
                    }
                }
                refresh => return Ok(refresh),
            }
            return Ok(None);
        }
    }
}

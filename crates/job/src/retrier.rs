//! Runs the attempts of one query or refresh, and carries out the decisions of `decide_retry`.

use std::sync::Arc;

use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{NodeSet, Result, TableId};
use tokio::time::Instant;

use crate::coordinator::run_job;
use crate::retry::{FailedAttempt, RetryState, decide_retry};
use crate::{
    CostClass, Failure, Feedback, Job, JobId, JobNode, JobOutput, JobResult, Priority,
    ReplicaHosts, RetryLimits, Stale,
};

/// A job of this cost hardly delays the others, so it does not wait behind them for a retry slot.
const MAX_UNQUEUED_SECONDS: f64 = 0.1;

pub struct Retrier<F = ()> {
    feedback: F,
    node: Arc<JobNode>,
    priority: Priority,
    limits: RetryLimits,
    state: RetryState,
    /// The next three fields describe the current attempt.
    start_time: Instant,
    link_state_version: u64,
    has_started_job: bool,
    latest_job: Option<JobId>,
    /// That of the latest job.
    cost: CostClass,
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
            start_time,
            link_state_version,
            has_started_job,
            latest_job: None,
            cost: CostClass::default(),
        }
    }

    pub fn get_feedback(&self) -> &F {
        &self.feedback
    }

    /// Returns how many jobs a fault has ended.
    pub fn count_aborted_jobs(&self) -> usize {
        self.state.abort_count
    }

    /// Starts an attempt. Returns the hosts of those `homes` that must be read from a replica, and
    /// the homes that cannot be read at all.
    pub async fn choose_hosts(
        &mut self,
        catalog: &CatalogSnapshot,
        homes: &NodeSet,
        tables: &[TableId],
    ) -> (ReplicaHosts, NodeSet) {
        self.start_time = Instant::now();
        self.link_state_version = self.node.mesh.get_link_state().get_version();
        self.state.choose_hosts(&self.node, catalog, homes, tables).await
    }

    /// Dropping the future aborts `job` on every rank.
    pub fn run_job<'a>(
        &mut self,
        job: Job<'a>,
    ) -> impl Future<Output = JobResult<JobOutput>> + use<'a, F> {
        (self.has_started_job, self.cost) = (true, job.cost);
        let id = *self.latest_job.insert(self.node.job_ids.generate_id(self.priority));
        let (node, pins_first) = (self.node.clone(), self.state.has_lease_expired);
        async move { run_job(&node, job, id, pins_first).await }
    }

    /// Returns the flow of the latest [`Self::run_job`], which names its trace.
    pub fn get_latest_flow(&self) -> Option<u64> {
        self.latest_job.map(JobId::to_flow)
    }

    /// Returns a retrier with the same priority, for a job that is not the attempt's own.
    pub fn fork(&self) -> Retrier {
        Retrier::new(self.node.clone(), self.priority, self.limits, ())
    }

    /// Waits until the next attempt may start, or returns the final error. Returns the statistics
    /// or the index that the caller must refresh first.
    pub async fn prepare_retry(&mut self, mut failure: Failure) -> Result<Option<Stale>> {
        let node = &self.node;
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
            if retry.is_queued && self.cost > CostClass::from_seconds(MAX_UNQUEUED_SECONDS) {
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

//! The execution component of a node.

use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, SnapshotContents};
use cutwise_execution::RankExecutor;
use cutwise_inference::InferenceCache;
use cutwise_job::{JobNode, SnapshotLease, SnapshotRequest};
use cutwise_metadata::prepare_all_metadata;
use cutwise_runtime::Share;
use cutwise_trace::QueryTrace;
use cutwise_types::{Batch, Error, NodeSet, Result, TableId};
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::feedback::ShapeFeedback;
use crate::log::QueryLog;
use crate::plan_cache::PlanCache;
use crate::setup::BackgroundSetups;
use crate::sharing::{SharedRuns, run_shared_query};
use crate::{
    Admission, ExecutorConfig, Mode, QueryMetrics, QueryOrigin, QueryOutput, QueryRecord,
    QueryRequest, QueryRun, RetainedOutput, RetainedOutputs, RowsByHome,
};

/// Coordinates this node's queries and runs its ranks of all jobs. Clones share one executor.
#[derive(Clone)]
pub struct Executor {
    pub(crate) state: Arc<ExecutorState>,
}

/// The state that all queries on a node share.
pub(crate) struct ExecutorState {
    pub node: Arc<JobNode>,
    pub ranks: Arc<RankExecutor>,
    pub admission: Arc<Admission>,
    pub query_log: QueryLog,
    pub shape_feedback: ShapeFeedback,
    pub plan_cache: PlanCache,
    pub background_setups: BackgroundSetups,
    pub shared_runs: SharedRuns,
}

impl Executor {
    pub fn start(
        config: ExecutorConfig,
        admission: Arc<Admission>,
        inference_cache: Arc<InferenceCache>,
        shutdown: CancellationToken,
    ) -> Self {
        let node = JobNode::new(config, admission.clone(), shutdown);
        let state = Arc::new(ExecutorState {
            ranks: RankExecutor::start(&node, inference_cache),
            admission,
            query_log: QueryLog::new(node.traces.clone()),
            shape_feedback: ShapeFeedback::default(),
            plan_cache: PlanCache::default(),
            background_setups: BackgroundSetups::default(),
            shared_runs: SharedRuns::default(),
            node,
        });
        state.node.spawn_task(crate::preparation::maintain_slices(state.clone()));
        Self { state }
    }

    /// Plans and runs a query, retrying after faults. Dropping the future cancels it on every node,
    /// unless an identical statement shares its run.
    pub fn run_query(&self, request: QueryRequest) -> BoxFuture<'_, Result<QueryOutput>> {
        Box::pin(run_shared_query(&self.state, request))
    }

    /// Returns the lines of `EXPLAIN`, or of `EXPLAIN ANALYZE` if `is_analyzed`.
    pub fn explain_query(
        &self,
        mut request: QueryRequest,
        is_analyzed: bool,
    ) -> BoxFuture<'_, Result<Vec<String>>> {
        request.options.caches_plans = false;
        let mode = if is_analyzed { Mode::ExplainAnalyze } else { Mode::Explain };
        Box::pin(async move {
            QueryRun::new(&self.state, &request, mode).explain(&self.state, mode).await
        })
    }

    /// Takes a snapshot for later queries, with the priority of one that is submitted at `submission_time`.
    pub fn create_snapshot<'a>(
        &'a self,
        request: SnapshotRequest<'a>,
        submission_time: i64,
        share: Share,
    ) -> BoxFuture<'a, Result<(SnapshotContents, SnapshotLease)>> {
        let node = &self.state.node;
        Box::pin(
            node.create_snapshot(request, node.job_ids.assign_priority(submission_time, share)),
        )
    }

    /// Returns those of `homes` that no reachable node can pin.
    pub async fn probe_homes(&self, catalog: &CatalogSnapshot, homes: &NodeSet) -> NodeSet {
        self.state.node.probe_homes(catalog, homes).await
    }

    /// Gathers every table's statistics and builds the missing holder indexes, for the whole cluster.
    pub async fn prepare_metadata(&self) -> Result<()> {
        prepare_all_metadata(&self.state.ranks.metadata).await
    }

    /// Removes this node's statistics and holder indexes of `tables`, or of all tables.
    pub async fn erase_metadata(&self, tables: Option<&[TableId]>) -> Result<()> {
        self.state.ranks.metadata.erase_entries(tables).await
    }

    /// Returns the rows that this node keeps for the homes of writes.
    pub fn get_retained_outputs(&self) -> &RetainedOutputs {
        &self.state.ranks.retained_outputs
    }

    /// Lets the homes of `rows` read them.
    pub fn retain_rows(&self, rows: RowsByHome) -> RetainedOutput {
        self.get_retained_outputs().retain_rows(&self.state.node, rows)
    }

    pub fn watch_starved_reads(&self) -> tokio::sync::broadcast::Receiver<crate::StarvedRead> {
        self.state.node.starved_reads.subscribe()
    }

    /// Tells the holder indexes, in the background, of `rows` that this node inserts into `table`.
    pub fn register_rows(&self, table: TableId, rows: &Batch) {
        self.state.ranks.metadata.register_rows(table, rows);
    }

    /// Returns the last 100 queries that this node coordinated, newest first.
    pub fn list_queries(&self) -> Vec<QueryRecord> {
        self.state.query_log.list_records()
    }

    /// Returns the trace of a finished query, whose gathering the links serve like a query that was
    /// submitted at `submission_time`. Returns `None` if `record` lacks a duration or a recorder.
    pub async fn gather_trace(
        &self,
        record: &QueryRecord,
        submission_time: i64,
    ) -> Option<Arc<QueryTrace>> {
        let (recorder, flow) = (record.recorder.as_ref()?, self.create_flow(submission_time));
        Some(recorder.gather_trace(&self.state.node.traces, record.duration?, Some(flow)).await)
    }

    /// Logs the error that the client of a statement gets, whether or not the statement ran a query.
    pub fn record_failure(&self, origin: &QueryOrigin, error: &Error) {
        self.state.query_log.record_failure(origin, error);
    }

    /// Returns a new flow, which links serve like a query that was submitted at `submission_time`.
    pub fn create_flow(&self, submission_time: i64) -> u64 {
        let ids = &self.state.node.job_ids;
        ids.generate_id(ids.assign_priority(submission_time, Share::SYSTEM)).to_flow()
    }

    pub fn get_query_metrics(&self) -> QueryMetrics {
        self.state.query_log.metrics.clone()
    }

    /// Returns the memory of the compiled factor models that this node caches.
    pub fn get_model_cache_bytes(&self) -> usize {
        self.state.ranks.inference_cache.get_used_bytes()
    }

    /// Returns the number of ranks, of any coordinator's jobs, that are running on this node.
    pub fn count_running_ranks(&self) -> usize {
        self.state.admission.count_ranks()
    }

    /// Returns the memory of cached programs, messages, stage outputs and slices.
    pub fn get_content_cache_bytes(&self) -> usize {
        self.state.node.cache.get_used_bytes()
    }

    pub fn get_holder_index_bytes(&self) -> usize {
        self.state.ranks.metadata.get_index_bytes()
    }

    pub fn count_suspended_ranks(&self) -> usize {
        self.state.node.count_suspended_ranks()
    }

    /// Returns how many of this node's queries have shared a snapshot with other statements.
    pub fn count_grouped_jobs(&self) -> u64 {
        self.state.node.count_grouped_jobs()
    }

    pub fn count_delegated_pipelines(&self) -> u64 {
        self.state.ranks.count_delegated_pipelines()
    }

    pub fn count_fences(&self) -> usize {
        self.state.node.count_fences()
    }
}

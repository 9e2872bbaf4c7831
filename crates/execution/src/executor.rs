//! The execution component of a node.

use std::sync::Arc;

use cutwise_collective::Communicator;
use cutwise_inference::InferenceCache;
use cutwise_job::{JobNode, JobResult, Program, ProgramKind, ProgramRunner, Rank};
use cutwise_metadata::{Metadata, RefreshProgram, prepare_all_subjects};
use cutwise_runtime::decode_message;
use cutwise_types::{Batch, Error, Result, TableId};
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::exchange::SizeLog;
use crate::query::{
    BackgroundSetups, Mode, QueryLog, QueryProgram, QueryRun, ShapeCosts, ShapeFeedback,
    SizingProgram, WarmedShapes, start_background_setup,
};
use crate::stage::Backlog;
use crate::{ExecutorConfig, QueryMetrics, QueryOrigin, QueryOutput, QueryRecord, QueryRequest};

/// Coordinates this node's queries and runs its ranks of all jobs. Clones share one executor.
#[derive(Clone)]
pub struct Executor {
    state: Arc<ExecutorState>,
}

/// The state that all queries on a node share.
pub(crate) struct ExecutorState {
    pub node: Arc<JobNode>,
    pub metadata: Arc<Metadata>,
    pub backlog: Backlog,
    pub inference_cache: Arc<InferenceCache>,
    pub query_log: QueryLog,
    pub shape_costs: ShapeCosts,
    pub shape_feedback: ShapeFeedback,
    pub size_log: SizeLog,
    pub background_setups: BackgroundSetups,
    pub warmed_shapes: WarmedShapes,
}

impl ProgramRunner for ExecutorState {
    fn run_program<'a>(
        &'a self,
        program: Program,
        rank: &'a Rank,
        channel: &'a Communicator,
    ) -> BoxFuture<'a, JobResult<()>> {
        match program.kind {
            ProgramKind::Query => Box::pin(async move {
                QueryProgram::decode(program.bytes).await?.run(self, rank, channel).await
            }),
            ProgramKind::Sizing => Box::pin(async move {
                decode_message::<SizingProgram>(&program.bytes)?.run(self, rank, channel).await
            }),
            ProgramKind::Refresh => Box::pin(async move {
                let program: RefreshProgram = decode_message(&program.bytes)?;
                program.run(&self.metadata, rank, channel).await
            }),
        }
    }
}

impl Executor {
    pub fn start(
        config: ExecutorConfig,
        inference_cache: Arc<InferenceCache>,
        shutdown: CancellationToken,
    ) -> Self {
        let node = JobNode::new(config, shutdown);
        let state = Arc::new(ExecutorState {
            metadata: Metadata::start(node.clone()),
            backlog: Backlog::default(),
            inference_cache,
            query_log: QueryLog::default(),
            shape_costs: ShapeCosts::default(),
            shape_feedback: ShapeFeedback::default(),
            size_log: SizeLog::default(),
            background_setups: BackgroundSetups::default(),
            warmed_shapes: WarmedShapes::default(),
            node,
        });
        state.node.start_services(Arc::<ExecutorState>::downgrade(&state));
        Self { state }
    }

    /// Plans and runs a query, retrying after faults. Dropping the future cancels it on every node.
    pub async fn run_query(&self, request: QueryRequest) -> Result<QueryOutput> {
        let output = QueryRun::new(&self.state, &request, Mode::Run).run(Mode::Run).await?;
        start_background_setup(&self.state, request, &output.planned);
        Ok(output)
    }

    /// Returns the lines of `EXPLAIN`, or of `EXPLAIN ANALYZE` if `is_analyzed`.
    pub async fn explain_query(
        &self,
        request: QueryRequest,
        is_analyzed: bool,
    ) -> Result<Vec<String>> {
        let mode = if is_analyzed { Mode::ExplainAnalyze } else { Mode::Explain };
        QueryRun::new(&self.state, &request, mode).explain(mode).await
    }

    /// Gathers every table's statistics and builds the missing holder indexes, for the whole cluster.
    pub async fn prepare_metadata(&self) -> Result<()> {
        prepare_all_subjects(&self.state.metadata).await
    }

    /// Tells the holder indexes, in the background, of `rows` that this node inserts into `table`.
    pub fn register_rows(&self, table: TableId, rows: &Batch) {
        self.state.metadata.register_rows(table, rows);
    }

    /// Returns the last 100 queries that this node coordinated, newest first.
    pub fn list_queries(&self) -> Vec<QueryRecord> {
        self.state.query_log.list_records()
    }

    /// Logs the error that the client of a statement gets, whether or not the statement ran a query.
    pub fn record_failure(&self, origin: &QueryOrigin, error: &Error) {
        self.state.query_log.record_failure(origin, error);
    }

    /// Returns a new flow, which links serve like a query that was submitted at `submission_time`.
    pub fn create_flow(&self, submission_time: i64) -> u64 {
        let ids = &self.state.node.job_ids;
        ids.generate_id(ids.assign_priority(submission_time)).to_flow()
    }

    pub fn get_query_metrics(&self) -> QueryMetrics {
        self.state.query_log.metrics.clone()
    }

    /// Returns the memory of the compiled factor models that this node caches.
    pub fn get_model_cache_bytes(&self) -> usize {
        self.state.inference_cache.get_used_bytes()
    }

    /// Returns the number of ranks, of any coordinator's jobs, that are running on this node.
    pub fn count_running_ranks(&self) -> usize {
        self.state.node.count_running_ranks()
    }

    /// Returns the memory of cached programs, messages, stage outputs and slices.
    pub fn get_content_cache_bytes(&self) -> usize {
        self.state.node.cache.get_used_bytes()
    }

    pub fn get_holder_index_bytes(&self) -> usize {
        self.state.metadata.get_index_bytes()
    }

    pub fn count_fences(&self) -> usize {
        self.state.node.count_fences()
    }
}

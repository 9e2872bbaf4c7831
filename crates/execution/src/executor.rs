//! The execution component of a node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cutwise_catalog::Catalog;
use cutwise_inference::InferenceCache;
use cutwise_operators::NodeResources;
use cutwise_storage::Store;
use cutwise_transport::Mesh;
use cutwise_types::{NodeId, Result, mix_bits};
use tokio_util::sync::CancellationToken;

use crate::exchange::SliceCache;
use crate::job::{self, JobIdGenerator, ProgramCache, Registry, RetryQueue};
use crate::mesh_view::MeshViewCache;
use crate::metadata::{self, Metadata};
use crate::query::{Mode, QueryLog, QueryRun, WarmedShapes};
use crate::{Admission, QueryMetrics, QueryOutput, QueryRecord, QueryRequest, requests};

pub struct ExecutorConfig {
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    pub resources: NodeResources,
    pub admission: Arc<Admission>,
    /// Must differ between runs of a node, so that job identifiers are not reused.
    pub seed: u64,
}

/// Coordinates this node's queries and runs its ranks of all jobs. Clones share one executor.
#[derive(Clone)]
pub struct Executor {
    node: Arc<NodeState>,
}

/// The state that all jobs on a node share.
pub(crate) struct NodeState {
    pub id: NodeId,
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    pub resources: NodeResources,
    pub admission: Arc<Admission>,
    pub registry: Registry,
    pub job_ids: JobIdGenerator,
    pub retries: RetryQueue,
    pub programs: ProgramCache,
    pub metadata: Metadata,
    pub slices: SliceCache,
    pub mesh_views: MeshViewCache,
    pub inference_cache: Arc<InferenceCache>,
    pub query_log: QueryLog,
    pub warmed_shapes: WarmedShapes,
    random_state: AtomicU64,
    shutdown: CancellationToken,
}

impl NodeState {
    pub fn draw_random(&self) -> u64 {
        mix_bits(self.random_state.fetch_add(1, Relaxed))
    }

    /// Runs `task` until it ends or the node shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        cutwise_runtime::spawn_task(&self.shutdown, task);
    }
}

impl Executor {
    pub fn start(config: ExecutorConfig, shutdown: CancellationToken) -> Self {
        let id = config.mesh.get_node();
        let inference_cache = InferenceCache::new(config.resources.memory.clone());
        let node = Arc::new(NodeState {
            id,
            mesh: config.mesh,
            catalog: config.catalog,
            store: config.store,
            resources: config.resources,
            admission: config.admission,
            registry: Registry::default(),
            job_ids: JobIdGenerator::new(id, mix_bits(config.seed)),
            retries: RetryQueue::default(),
            programs: ProgramCache::default(),
            metadata: Metadata::default(),
            slices: SliceCache::default(),
            mesh_views: MeshViewCache::default(),
            inference_cache,
            query_log: QueryLog::default(),
            warmed_shapes: WarmedShapes::default(),
            random_state: AtomicU64::new(mix_bits(mix_bits(config.seed) ^ u64::from(id.0))),
            shutdown,
        });
        node.spawn_task(job::dispatch_messages(node.clone()));
        node.spawn_task(requests::serve_requests(node.clone()));
        node.spawn_task(metadata::monitor_changes(node.clone()));
        Self { node }
    }

    /// Plans and runs a query, retrying after faults. Dropping the future cancels it on every node.
    pub async fn run_query(&self, request: QueryRequest) -> Result<QueryOutput> {
        QueryRun::new(&self.node, request).run(Mode::Run).await
    }

    /// Returns the lines of `EXPLAIN`, or of `EXPLAIN ANALYZE` if `is_analyzed`.
    pub async fn explain_query(
        &self,
        request: QueryRequest,
        is_analyzed: bool,
    ) -> Result<Vec<String>> {
        QueryRun::new(&self.node, request)
            .explain(if is_analyzed { Mode::ExplainAnalyze } else { Mode::Explain })
            .await
    }

    /// Gathers every table's statistics and builds the holder index of every `REFERENCES` clause,
    /// for the whole cluster. Otherwise the first query that needs one waits for it.
    pub async fn prepare_metadata(&self) -> Result<()> {
        metadata::prepare_declared_subjects(&self.node).await
    }

    /// Returns the last 100 queries that this node coordinated, newest first.
    pub fn list_queries(&self) -> Vec<QueryRecord> {
        self.node.query_log.list_records()
    }

    pub fn get_query_metrics(&self) -> QueryMetrics {
        self.node.query_log.metrics.clone()
    }

    /// Returns the memory of the compiled factor models that this node caches.
    pub fn get_model_cache_bytes(&self) -> usize {
        self.node.inference_cache.get_used_bytes()
    }

    /// Returns the number of ranks, of any coordinator's jobs, that are running on this node.
    pub fn count_running_ranks(&self) -> usize {
        self.node.registry.count_running_ranks()
    }
}

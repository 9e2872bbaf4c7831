//! The state that all jobs on a node share.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use cutwise_catalog::Catalog;
use cutwise_collective::Communicator;
use cutwise_operators::NodeResources;
use cutwise_runtime::ContentCache;
use cutwise_storage::Store;
use cutwise_trace::TraceStore;
use cutwise_transport::Mesh;
use cutwise_types::{NodeId, mix_bits};
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use crate::dispatch::dispatch_messages;
use crate::group::Groups;
use crate::liveness::end_orphaned_ranks;
use crate::message_cache::MessageCache;
use crate::pin_schedule::PinTime;
use crate::program_cache::ProgramCache;
use crate::registry::Registry;
use crate::reports::UnsentReports;
use crate::requests::handle_request;
use crate::retained::RetainedRanks;
use crate::retry_queue::RetryQueue;
use crate::silences::{Silences, record_silences};
use crate::{JobIdGenerator, JobResult, LoadRecorder, MeshViewCache, Program, Rank, TreeCache};

pub struct JobNodeConfig {
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    pub replicated: Arc<cutwise_replicated::ReplicatedStore>,
    pub resources: NodeResources,
    /// Must differ between runs of a node, so that job identifiers are not reused.
    pub seed: u64,
}

/// Gives a job's program its meaning.
pub trait ProgramRunner: Send + Sync {
    /// Runs on every rank, after it has pinned. The future is dropped if the job fails.
    fn run_program<'a>(
        &'a self,
        program: Program,
        rank: &'a Rank,
        channel: &'a Communicator,
    ) -> BoxFuture<'a, JobResult<()>>;
}

pub struct JobNode {
    pub id: NodeId,
    pub mesh: Mesh,
    pub catalog: Catalog,
    pub store: Store,
    pub replicated: Arc<cutwise_replicated::ReplicatedStore>,
    pub resources: NodeResources,
    pub cache: Arc<ContentCache>,
    pub job_ids: JobIdGenerator,
    pub traces: Arc<TraceStore>,
    pub mesh_views: MeshViewCache,
    pub trees: TreeCache,
    pub starved_reads: crate::StarvedReads,
    pub shutdown: CancellationToken,
    pub(crate) load: Arc<dyn LoadRecorder>,
    pub(crate) groups: Groups,
    pub(crate) messages: MessageCache,
    pub(crate) registry: Registry,
    pub(crate) retained_ranks: RetainedRanks,
    pub(crate) unsent_reports: UnsentReports,
    pub(crate) silences: Silences,
    pub(crate) pin_time: PinTime,
    pub(crate) retries: RetryQueue,
    pub(crate) programs: ProgramCache,
    /// Each fence that a rank has taken holds a clone.
    pub(crate) fence_token: Arc<()>,
    /// Weak, because the runner owns this node.
    pub(crate) runner: OnceLock<Weak<dyn ProgramRunner>>,
    random_state: AtomicU64,
}

impl JobNode {
    pub fn new(
        config: JobNodeConfig,
        load: Arc<dyn LoadRecorder>,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        let id = config.mesh.get_node();
        let cache = ContentCache::new(&config.resources.memory);
        Arc::new(Self {
            id,
            traces: TraceStore::start(config.mesh.clone(), shutdown.clone()),
            mesh: config.mesh,
            catalog: config.catalog,
            store: config.store,
            replicated: config.replicated,
            resources: config.resources,
            load,
            groups: Groups::default(),
            messages: MessageCache(cache.clone()),
            job_ids: JobIdGenerator::new(id, mix_bits(config.seed)),
            mesh_views: MeshViewCache::default(),
            trees: TreeCache::default(),
            starved_reads: Default::default(),
            registry: Registry::default(),
            retained_ranks: RetainedRanks::default(),
            unsent_reports: UnsentReports::default(),
            silences: Silences::default(),
            pin_time: PinTime::default(),
            retries: RetryQueue::default(),
            programs: ProgramCache::new(cache.clone()),
            cache,
            fence_token: Arc::default(),
            runner: OnceLock::new(),
            random_state: AtomicU64::new(mix_bits(mix_bits(config.seed) ^ u64::from(id.0))),
            shutdown,
        })
    }

    /// Starts to take part in jobs. Call it once.
    pub fn start_services(self: &Arc<Self>, runner: Weak<dyn ProgramRunner>) {
        self.runner.get_or_init(|| runner);
        self.spawn_task(dispatch_messages(self.clone()));
        self.spawn_task(record_silences(self.clone()));
        self.spawn_task(end_orphaned_ranks(self.clone()));
        let node = self.clone();
        self.mesh
            .serve_requests(&self.shutdown, move |request| handle_request(node.clone(), request));
    }

    pub fn draw_random(&self) -> u64 {
        mix_bits(self.random_state.fetch_add(1, Relaxed))
    }

    /// Runs `task` until it ends or the node shuts down.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        cutwise_runtime::spawn_task(&self.shutdown, task);
    }

    /// Returns the number of interrupted ranks whose computations continue for a later generation.
    pub fn count_suspended_ranks(&self) -> usize {
        self.retained_ranks.count_suspended_ranks()
    }

    /// Returns the number of fences that running and aborted ranks hold.
    pub fn count_fences(&self) -> usize {
        Arc::strong_count(&self.fence_token) - 1
    }
}

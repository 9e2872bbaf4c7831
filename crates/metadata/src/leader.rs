//! Asking the leader for metadata, and coordinating refresh jobs as the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{Failure, Job, JobResult, Program, ProgramKind, Retrier, RetryLimits, Stale};
use cutwise_runtime::{catch_panic, encode_message};
use cutwise_topology::{Graph, Tree};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::refresh::Method;
use crate::requests::MetadataRequest;
use crate::{Content, Metadata, MetadataId, MetadataKey, Publication, RefreshProgram, Version};

/// The leader answers at least this often, so that a caller notices a new leader.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const JOB_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_LIMITS: RetryLimits =
    RetryLimits { unavailable_timeout: Duration::ZERO, max_attempt_count: 20 };
const MAX_STATISTICS_JOB_COUNT: usize = 8;
const EXTRA_TREE_COUNT: usize = 7;
/// A filter's two round trips take as long as sending this many keys for each hop of depth.
const DIRECT_KEYS_PER_HOP: u64 = 600;
/// A fold sends each changed key over every link of its tree. It is abandoned for a build if that
/// sends fewer bytes over its busiest link, and the fold more than `MIN_FOLD_LIMIT_BYTES`.
const BUILT_KEYS_PER_BYTE: u64 = 4;
const MIN_FOLD_LIMIT_BYTES: usize = 120_000;

#[derive(Serialize, Deserialize)]
pub struct RefreshRequest {
    pub metadata_key: MetadataKey,
    /// The result must be newer than this version.
    pub stale: Option<Version>,
    pub priority: RefreshPriority,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefreshPriority {
    /// A statement waits for the result.
    Awaited,
    /// A first build uses only the capacity that queries leave. The refresh is skipped while a home is
    /// unavailable: if both sides of a partition moved to new epochs, its end would need a build.
    Background,
}

type RefreshOutcome = watch::Receiver<Option<Result<Version>>>;

pub(crate) struct RunningRefreshes {
    outcomes: Mutex<BTreeMap<MetadataId, RefreshOutcome>>,
    statistics_slots: Semaphore,
}

impl RunningRefreshes {
    pub async fn wait_until_idle(&self, metadata_id: MetadataId) {
        let find_outcome = || self.outcomes.lock().get(&metadata_id).cloned();
        while let Some(mut outcome) = find_outcome()
            && outcome.wait_for(Option::is_some).await.is_ok()
        {}
    }

    pub fn list_ids(&self) -> Vec<MetadataId> {
        self.outcomes.lock().keys().copied().collect()
    }
}

/// What a refresh job does.
#[derive(Clone, Copy, Debug)]
enum Task {
    Compute,
    Fold { base: Version },
    FillDirectory { chunk_count: usize },
}

impl Default for RunningRefreshes {
    fn default() -> Self {
        Self {
            outcomes: Mutex::default(),
            statistics_slots: Semaphore::new(MAX_STATISTICS_JOB_COUNT),
        }
    }
}

impl Metadata {
    /// Returns the reachable node nearest to the topology's centre. It coordinates the jobs that
    /// refresh metadata. If nodes disagree on it, work is repeated and no answer changes.
    pub fn find_leader(&self) -> NodeId {
        let catalog = self.node.catalog.get_snapshot();
        let mut order = self.leader_order.lock();
        if order.1.is_empty() || order.0 != catalog.topology_version {
            let graph = Graph::new(&catalog.topology);
            let centre = graph.find_centre(graph.get_nodes()).unwrap_or(self.node.id);
            let mut nodes: Vec<NodeId> = graph.get_nodes().iter().collect();
            nodes.sort_by_key(|node| graph.get_hop_counts(centre)[node.index()]);
            *order = (catalog.topology_version, nodes);
        }
        let link_state = self.node.mesh.get_link_state();
        let mut nodes = order.1.iter().copied();
        nodes.find(|&node| link_state.get_reachable_nodes().contains(node)).unwrap_or(self.node.id)
    }
}

/// Makes this node's version of `metadata_key` newer than `stale`, or any version if that is `None`.
/// Fails with 57P03 if the leader is lost.
pub async fn obtain_publication(
    metadata: &Arc<Metadata>,
    metadata_key: &MetadataKey,
    stale: Option<Version>,
    priority: RefreshPriority,
) -> Result<()> {
    let node = &metadata.node;
    let get_version = || metadata.get_version(metadata_key);
    metadata.persistence.wait_until_restored().await;
    if get_version().is_none() {
        adopt_publication(metadata, metadata_key, None).await;
    }
    let request = MetadataRequest::Refresh(RefreshRequest {
        metadata_key: metadata_key.clone(),
        stale,
        priority,
    });
    let is_missing = || get_version().is_none_or(|version| Some(version) == stale);
    let timeout = POLL_INTERVAL + node.store.get_max_lease();
    let poll_leader = || async {
        let leader = metadata.find_leader();
        let mut link_states = node.mesh.watch_link_state();
        let reply: Option<Result<Version>> = tokio::select! {
            biased;
            reply = node.mesh.send_request(leader, &request, timeout) => reply?,
            Ok(_) = link_states.wait_for(|state| !state.get_reachable_nodes().contains(leader)) => None,
        };
        // The job itself brings the publication, unless this node took no part in it.
        let fetch = MetadataRequest::FetchPublication(metadata_key.compute_id());
        if reply.transpose()?.is_some()
            && let Some(publication) = node.mesh.send_request(leader, &fetch, timeout).await?
            && is_missing()
        {
            metadata.store_publication(metadata_key, publication, None);
        }
        Ok::<_, Error>(())
    };
    let wait_until_stored = || async {
        let mut publications = metadata.publications.subscribe();
        while is_missing() && publications.changed().await.is_ok() {}
    };
    while is_missing() {
        tokio::select! {
            biased;
            () = wait_until_stored() => {}
            result = poll_leader() => result?,
        }
    }
    Ok(())
}

/// Takes a neighbour's version of `metadata_key` if it is newer than `stale` and than this node's. A node
/// misses versions while it is down or cut off.
async fn adopt_publication(
    metadata: &Metadata,
    metadata_key: &MetadataKey,
    stale: Option<Version>,
) -> Option<Publication> {
    let publication: Publication = metadata
        .node
        .mesh
        .fetch_from_neighbours(MetadataRequest::FetchPublication(metadata_key.compute_id()))
        .await?;
    (Some(publication.version) > stale.max(metadata.get_version(metadata_key))).then(|| {
        metadata.store_publication(metadata_key, publication.clone(), None);
        publication
    })
}

/// Returns the requested version, or `None` while it is being computed.
pub async fn refresh_as_leader(
    metadata: &Arc<Metadata>,
    request: RefreshRequest,
) -> Option<Result<Version>> {
    let current = metadata.get_publication(&request.metadata_key);
    if let Some(current) = current.filter(|current| Some(current.version) > request.stale) {
        return Some(Ok(current.version));
    }
    let id = request.metadata_key.compute_id();
    let start_refresh = || {
        let (sender, receiver) = watch::channel(None);
        let leader = metadata.clone();
        metadata.node.spawn_task(async move {
            let result = catch_panic(refresh_metadata(&leader, &request)).await.flatten();
            leader.refreshes.outcomes.lock().remove(&id);
            sender.send_replace(Some(result.map(|publication| publication.version)));
        });
        receiver
    };
    let mut outcome =
        metadata.refreshes.outcomes.lock().entry(id).or_insert_with(start_refresh).clone();
    let finished = tokio::time::timeout(POLL_INTERVAL, outcome.wait_for(Option::is_some)).await;
    finished.ok()?.ok()?.clone()
}

async fn refresh_metadata(
    metadata: &Arc<Metadata>,
    request: &RefreshRequest,
) -> Result<Publication> {
    let (metadata_key, stale) = (&request.metadata_key, request.stale);
    if let Some(publication) = adopt_publication(metadata, metadata_key, stale).await {
        return Ok(publication);
    }
    let generation = stale.map_or(0, |stale| stale.generation + 1);
    // The requester's epoch can come from the small side of a partition.
    let mut next_base = metadata.get_version(metadata_key).filter(|&own| Some(own) != stale);
    let mut base = stale;
    let node = &metadata.node;
    let is_index = matches!(metadata_key, MetadataKey::Index(_));
    let _slot =
        if is_index { None } else { Some(metadata.refreshes.statistics_slots.acquire().await) };
    // Queries depend on an index that exists. Their plans without it could starve its new build.
    let priority = match request.priority {
        RefreshPriority::Background if is_index && stale.is_none() => {
            node.job_ids.get_background_priority()
        }
        _ => node.job_ids.get_refresh_priority(),
    };
    let mut retrier = Retrier::new(node.clone(), priority, RETRY_LIMITS, ());
    loop {
        let version = Version { generation, tag: node.draw_random().to_le_bytes() };
        let task = base.map_or(Task::Compute, |base| Task::Fold { base });
        let result = run_refresh_job(metadata, request, version, task, &mut retrier).await;
        let failure = match result.map(|()| metadata.get_publication(metadata_key)) {
            Ok(Some(publication)) => return Ok(publication),
            Ok(None) => Failure::DISCONNECTED,
            Err(failure) => failure,
        };
        match retrier.prepare_retry(failure).await {
            Ok(Some(Stale::PendingKeys { .. })) => base = next_base.take(),
            Ok(_) => {}
            Err(error) if stale.is_none() && is_oversize(metadata_key, &error) => {
                let publication = Publication { version, content: Content::OversizeIndex };
                metadata.store_publication(metadata_key, publication.clone(), None);
                return Ok(publication);
            }
            Err(error) => return Err(error),
        }
    }
}

/// A timeout may be due to load, so it rules out only a domain: queries can still build pairs.
fn is_oversize(metadata_key: &MetadataKey, error: &Error) -> bool {
    let MetadataKey::Index(definition) = metadata_key else { return false };
    error.state == SqlState::OUT_OF_MEMORY
        || (error.state == SqlState::LIMIT_EXCEEDED && definition.is_domain())
}

/// Fills this node's empty directory of the epoch `version`, in one attempt.
pub(crate) async fn run_directory_job(
    metadata: &Arc<Metadata>,
    metadata_key: &MetadataKey,
    version: Version,
    chunk_count: usize,
) -> JobResult<()> {
    let (node, task) = (&metadata.node, Task::FillDirectory { chunk_count });
    let request = RefreshRequest {
        metadata_key: metadata_key.clone(),
        stale: None,
        priority: RefreshPriority::Background,
    };
    let priority = node.job_ids.get_background_priority();
    let mut retrier = Retrier::new(node.clone(), priority, RETRY_LIMITS, ());
    run_refresh_job(metadata, &request, version, task, &mut retrier).await
}

/// Runs on every reachable node. A home that cannot be read is left out, and so lacks the version.
async fn run_refresh_job(
    metadata: &Arc<Metadata>,
    request: &RefreshRequest,
    version: Version,
    task: Task,
    retrier: &mut Retrier,
) -> JobResult<()> {
    let node = &metadata.node;
    let (metadata_key, catalog) = (&request.metadata_key, node.catalog.get_snapshot());
    let tables = metadata_key.list_tables();
    let homes = list_homes(&catalog, metadata_key)?;
    let (hosts, unavailable_homes) = retrier.choose_hosts(&catalog, &homes, &tables).await;
    if request.priority == RefreshPriority::Background && !unavailable_homes.is_empty() {
        let message = format!("{} homes are unavailable for a refresh", unavailable_homes.len());
        return Err(Error::new(SqlState::UNAVAILABLE, message).into());
    }
    let link_state = node.choose_link_state(&catalog);
    let graph =
        node.mesh_views.get_view(&catalog, &link_state, &hosts).build_loaded_graph(&link_state);
    let needs_extra_trees =
        matches!(task, Task::Compute) && matches!(metadata_key, MetadataKey::Index(_));
    let extra_roots =
        if needs_extra_trees { choose_extra_roots(&graph, node.id) } else { Vec::new() };
    let build_tree = |root| graph.build_shallow_tree(root, graph.get_nodes(), node.draw_random());
    let trees: Option<Vec<Tree>> =
        [node.id].into_iter().chain(extra_roots).map(build_tree).collect();
    let trees = trees.ok_or(Failure::DISCONNECTED)?;
    let method = match task {
        Task::FillDirectory { chunk_count } => Method::FillDirectory { chunk_count },
        Task::Fold { base } => {
            let summary = metadata.find_summary(metadata_key).unwrap_or_default();
            let directory = metadata.directories.find_directory(metadata_key.compute_id(), base);
            // After a build, the directory would have to be filled again.
            let fill_bytes = directory.as_ref().map_or(0, |_| summary.encoded_bytes);
            let build_bytes = (summary.count_keys() / BUILT_KEYS_PER_BYTE + fill_bytes) as usize;
            Method::Fold {
                base,
                max_bytes: MIN_FOLD_LIMIT_BYTES.max(build_bytes),
                directory_state: directory
                    .map(|directory| directory.get_state())
                    .unwrap_or_default(),
            }
        }
        Task::Compute => Method::Build {
            extra_trees: trees[1..]
                .iter()
                .map(|tree| Ok(tree.encode(&catalog.topology)?.into()))
                .collect::<Result<_>>()?,
            direct_key_count: DIRECT_KEYS_PER_HOP
                * graph.get_eccentricity(node.id, graph.get_nodes()) as u64,
        },
    };
    let id = metadata_key.compute_id().0;
    let program = RefreshProgram { metadata_key: metadata_key.clone(), version, method };
    let job = Job {
        catalog: &catalog,
        control_tree: &trees[0],
        hosts,
        homes: homes.difference(&unavailable_homes),
        tables: tables.iter().map(|&table| (table, u64::MAX)).collect(),
        view_names: &[],
        is_fenced: false,
        is_new_query: false,
        caches_messages: true,
        summarizes_rows: false,
        cost: Default::default(),
        program: Program { kind: ProgramKind::Refresh, bytes: encode_message(&program) },
        shape: u32::from_le_bytes([id[0], id[1], id[2], id[3]]),
        overlay: None,
        timeout: JOB_TIMEOUT,
        waits_for_completion: false,
    };
    let start_time = Instant::now();
    let result = retrier.run_job(job).await.map(drop);
    let size =
        metadata.find_summary(metadata_key).map(|index| (index.entry_count, index.encoded_bytes));
    tracing::debug!(?tables, ?task, ?size, duration = ?start_time.elapsed(), ?result, "a refresh ended");
    result
}

/// Returns well-connected nodes near the centre, whose links share the bytes of a build.
fn choose_extra_roots(graph: &Graph, leader: NodeId) -> Vec<NodeId> {
    let hop_counts = graph.get_hop_counts(leader);
    let mut nodes: Vec<NodeId> = graph.get_nodes().iter().filter(|&node| node != leader).collect();
    nodes.sort_by_key(|&node| {
        (std::cmp::Reverse(graph.get_outgoing_edges(node).len()), hop_counts[node.index()])
    });
    nodes.truncate(EXTRA_TREE_COUNT);
    nodes
}

fn list_homes(catalog: &CatalogSnapshot, metadata_key: &MetadataKey) -> Result<NodeSet> {
    metadata_key.list_tables().into_iter().try_fold(NodeSet::new(), |homes, table| {
        let schema = catalog.get_table_by_id(table).ok_or_else(|| {
            Error::new(
                SqlState::UNAVAILABLE,
                format!("table {} is not in the leader's catalog", table.0),
            )
        })?;
        Ok(homes.union(&catalog.list_homes(schema)))
    })
}

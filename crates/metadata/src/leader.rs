//! Requests for metadata to the leader, which runs one refresh at a time for each metadata key.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::catch_panic;
use cutwise_topology::Graph;
use cutwise_types::{Error, NodeId, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, watch};

use crate::refresh_jobs::RefreshJobs;
use crate::requests::MetadataRequest;
use crate::{Metadata, MetadataId, MetadataKey, Publication, Version};

/// The leader answers at least this often, so that a caller notices a new leader.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_STATISTICS_JOB_COUNT: usize = 8;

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
    outcomes: Mutex<BTreeMap<MetadataId, (RefreshPriority, RefreshOutcome)>>,
    statistics_slots: Semaphore,
}

impl RunningRefreshes {
    pub async fn wait_until_idle(&self, metadata_id: MetadataId) {
        let find_outcome = || Some(self.outcomes.lock().get(&metadata_id)?.1.clone());
        while let Some(mut outcome) = find_outcome()
            && outcome.wait_for(Option::is_some).await.is_ok()
        {}
    }

    pub fn list_ids(&self) -> Vec<MetadataId> {
        self.outcomes.lock().keys().copied().collect()
    }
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
/// Waits until a partial index is complete. Fails with 57P03 if the leader is lost.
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
    let is_missing = || !metadata.is_published(metadata_key) || get_version() == stale;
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
    if let Some(current) = current.filter(|current| {
        Some(current.version) > request.stale && current.content.get_progress().is_none()
    }) {
        return Some(Ok(current.version));
    }
    let (id, priority) = (request.metadata_key.compute_id(), request.priority);
    let start_refresh = || {
        let (sender, receiver) = watch::channel(None);
        let leader = metadata.clone();
        metadata.node.spawn_task(async move {
            let result = catch_panic(refresh_metadata(&leader, &request)).await.flatten();
            leader.refreshes.outcomes.lock().remove(&id);
            sender.send_replace(Some(result.map(|publication| publication.version)));
        });
        (priority, receiver)
    };
    let (running_priority, mut outcome) =
        metadata.refreshes.outcomes.lock().entry(id).or_insert_with(start_refresh).clone();
    let finished = tokio::time::timeout(POLL_INTERVAL, outcome.wait_for(Option::is_some)).await;
    // A background refresh is skipped where an awaited one runs, so that requester asks again.
    let may_succeed =
        (running_priority, priority) == (RefreshPriority::Background, RefreshPriority::Awaited);
    finished.ok()?.ok()?.clone().filter(|result| result.is_ok() || !may_succeed)
}

async fn refresh_metadata(
    metadata: &Arc<Metadata>,
    request: &RefreshRequest,
) -> Result<Publication> {
    let adopted = adopt_publication(metadata, &request.metadata_key, request.stale).await;
    if let Some(publication) = adopted.filter(|adopted| adopted.content.get_progress().is_none()) {
        return Ok(publication);
    }
    let _slot = match request.metadata_key {
        MetadataKey::Table(_) => Some(metadata.refreshes.statistics_slots.acquire().await),
        MetadataKey::Index(_) => None,
    };
    RefreshJobs { metadata, request }.run_until_complete().await
}

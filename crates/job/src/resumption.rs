//! The coordinator's record of a retained snapshot, and the hosts of its next generation.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_topology::Tree;
use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet};
use futures::future::join_all;
use tokio::time::Instant;

use crate::mesh_view::find_host;
use crate::requests::JobRequest;
use crate::retained::Generation;
use crate::{JobNode, ReplicaHosts};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Further failures without a lost host may be due to the plan or its trees, so those are made anew.
const MAX_REPETITION_COUNT: u8 = 3;

/// When a later job continues a job on the same snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Resumption {
    Never,
    AfterFault,
    /// For tests. The pins are retained at once, and the job fails when it has its answer. The next
    /// generation moves a random half of the ranks.
    Forced,
}

/// A generation whose pins were accepted and announced.
#[derive(Clone)]
pub(crate) struct RetainedSnapshot {
    pub generation: Generation,
    pub announcement_count: u32,
    /// When the first generation started.
    pub start_time: Instant,
    pub topology_version: u64,
    pub control_tree: Tree,
    pub homes: NodeSet,
    pub hosts: ReplicaHosts,
    /// These ranks move if they can, although their hosts run.
    pub evicted_ranks: NodeSet,
    /// Names the processes that hosted the ranks.
    pub link_state: Arc<LinkState>,
}

impl RetainedSnapshot {
    /// Moves the rank of each lost host to a copy that has its pin. Returns `None` if one has no
    /// such copy in reach, or if the same hosts keep failing.
    pub async fn choose_hosts(
        &self,
        node: &JobNode,
        catalog: &CatalogSnapshot,
    ) -> Option<ReplicaHosts> {
        if catalog.topology_version != self.topology_version {
            return None;
        }
        let link_state = node.choose_link_state(catalog);
        let find_live_host = |rank: NodeId| {
            Some(find_host(&self.hosts, rank)).filter(|&host| {
                link_state.is_reachable(host)
                    && link_state.get_process_id(host) == self.link_state.get_process_id(host)
            })
        };
        let choose_host = async |rank: NodeId| {
            if self.homes.contains(rank) {
                let live_host = find_live_host(rank);
                return self
                    .find_copy(node, catalog, &link_state, rank, live_host)
                    .await
                    .or(live_host);
            }
            // A relay has no state, so any node can stand in.
            std::iter::successors(Some(rank), |&rank| self.control_tree.get_parent(rank))
                .find_map(find_live_host)
        };
        let mut lost_ranks = Vec::from_iter(self.control_tree.list_members().iter());
        lost_ranks
            .retain(|&rank| find_live_host(rank).is_none() || self.evicted_ranks.contains(rank));
        let new_hosts = join_all(lost_ranks.iter().map(|&rank| choose_host(rank))).await;
        let mut hosts = self.hosts.clone();
        hosts.retain(|(rank, _)| !lost_ranks.contains(rank));
        for (rank, host) in lost_ranks.into_iter().zip(new_hosts) {
            hosts.extend(Some((rank, host?)).filter(|(rank, host)| rank != host));
        }
        let is_stuck =
            hosts == self.hosts && self.generation.repetition_count >= MAX_REPETITION_COUNT;
        (!is_stuck).then_some(hosts)
    }

    /// Returns the reachable node with a pin of `rank` that has the least other work in the job.
    async fn find_copy(
        &self,
        node: &JobNode,
        catalog: &CatalogSnapshot,
        link_state: &LinkState,
        rank: NodeId,
        excluded_host: Option<NodeId>,
    ) -> Option<NodeId> {
        let request = &JobRequest::ProbeRetainedPin { snapshot: self.generation.snapshot, rank };
        let probe_host = |host: NodeId| async move {
            let reply = node.mesh.send_request::<Option<u64>, _>(host, request, PROBE_TIMEOUT);
            Some((reply.await.ok()??, host))
        };
        let hosts = catalog.get_candidates(rank).iter().copied().chain([rank]);
        let probes = Vec::from_iter(
            hosts
                .filter(|&host| link_state.is_reachable(host) && Some(host) != excluded_host)
                .map(probe_host),
        );
        join_all(probes).await.into_iter().flatten().min().map(|(_, host)| host)
    }
}

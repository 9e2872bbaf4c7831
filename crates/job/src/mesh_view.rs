//! This node's current picture of the mesh, for planning.

use std::sync::{Arc, OnceLock};

use cutwise_catalog::CatalogSnapshot;
use cutwise_topology::{Graph, Outages, SlowLinks, Tree};
use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;

use crate::JobNode;

/// Pairs of a home and the replica candidate that runs its rank.
pub type ReplicaHosts = Vec<(NodeId, NodeId)>;

/// Returns the node on which `rank` runs.
pub(crate) fn find_host(hosts: &[(NodeId, NodeId)], rank: NodeId) -> NodeId {
    hosts.iter().find(|(home, _)| *home == rank).map_or(rank, |(_, host)| *host)
}

pub struct MeshView {
    /// The live links, and a virtual link from each unreachable hosted home to its host.
    pub graph: Graph,
    /// Differs between the views of one node.
    pub id: u64,
    key: ViewKey,
    central_tree: OnceLock<Option<Tree>>,
}

#[derive(PartialEq)]
struct ViewKey {
    link_state_version: u64,
    topology_version: u64,
    virtual_links: ReplicaHosts,
    slow_links: SlowLinks,
}

/// Keeps the last views, whose graphs cache distances.
#[derive(Default)]
pub struct MeshViewCache {
    views: Mutex<Vec<Arc<MeshView>>>,
}

impl MeshViewCache {
    pub fn get_view(
        &self,
        catalog: &CatalogSnapshot,
        link_state: &LinkState,
        hosts: &[(NodeId, NodeId)],
    ) -> Arc<MeshView> {
        let reachable_nodes = link_state.get_reachable_nodes();
        // A reachable home that is not readable still relays, so it keeps its links.
        let virtual_links = hosts.iter().filter(|(home, _)| !reachable_nodes.contains(*home));
        let key = ViewKey {
            link_state_version: link_state.get_version(),
            topology_version: catalog.topology_version,
            virtual_links: virtual_links.copied().collect(),
            slow_links: link_state.list_slow_links(),
        };
        let mut views = self.views.lock();
        if let Some(view) = views.iter().find(|view| view.key == key) {
            return view.clone();
        }
        let outages =
            Outages { replica_hosts: key.virtual_links.clone(), ..link_state.list_outages() };
        let graph = Graph::with_slow_links(&catalog.topology, &outages, &key.slow_links);
        let id = views.first().map_or(0, |newest| newest.id + 1);
        let view = Arc::new(MeshView { graph, id, key, central_tree: OnceLock::new() });
        views.truncate(1);
        views.insert(0, view.clone());
        view
    }
}

impl MeshView {
    /// Returns the graph with the current link loads.
    pub fn build_loaded_graph(&self, link_state: &LinkState) -> Graph {
        let mut graph = self.graph.clone();
        for edge in self.graph.get_edges().iter().filter(|edge| !edge.is_virtual()) {
            let load = link_state.get_load(edge.source, edge.target);
            if load > 0.0 {
                graph.set_load(edge.source, edge.target, load);
            }
        }
        graph
    }

    /// Returns a spanning tree of little depth, if `members` are all the nodes of the graph. Its root is
    /// the `centre` of the first call, if that is a member.
    pub fn find_central_tree(&self, members: &NodeSet, centre: NodeId) -> Option<&Tree> {
        if members != self.graph.get_nodes() {
            return None;
        }
        let build_tree = || {
            let root =
                if members.contains(centre) { centre } else { self.graph.find_centre(members)? };
            self.graph.build_shallow_tree(root, members, 0)
        };
        self.central_tree.get_or_init(build_tree).as_ref()
    }
}

impl JobNode {
    /// Returns the link state that a new job should use. It leaves out the suspected nodes if their
    /// replicas can stand in and no other node depends on them.
    pub fn choose_link_state(&self, catalog: &CatalogSnapshot) -> Arc<LinkState> {
        let link_state = self.mesh.get_link_state();
        let suspects = link_state.get_suspected_nodes();
        let is_sufficient = |bypass: &&Arc<LinkState>| {
            let nodes = bypass.get_reachable_nodes();
            let mut candidates = suspects.iter().flat_map(|home| catalog.get_candidates(home));
            link_state.get_reachable_nodes().is_subset(&nodes.union(suspects))
                && candidates.all(|&candidate| nodes.contains(candidate))
        };
        link_state.get_bypass().filter(is_sufficient).unwrap_or(&link_state).clone()
    }
}

//! This node's current picture of the mesh, for planning.

use std::sync::{Arc, OnceLock};

use cutwise_catalog::CatalogSnapshot;
use cutwise_topology::{Graph, Outages, Tree};
use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;

use crate::executor::NodeState;

/// Pairs of a home and the replica candidate that runs its rank.
pub(crate) type ReplicaHosts = Vec<(NodeId, NodeId)>;

pub(crate) struct MeshView {
    /// The live links, and a virtual link from each unreachable hosted home to its host.
    pub graph: Graph,
    key: ViewKey,
    central_tree: OnceLock<Option<Tree>>,
}

#[derive(PartialEq)]
struct ViewKey {
    link_state_version: u64,
    topology_version: u64,
    virtual_links: ReplicaHosts,
}

/// Keeps the last views, whose graphs cache distances.
#[derive(Default)]
pub(crate) struct MeshViewCache {
    views: Mutex<Vec<Arc<MeshView>>>,
    /// A topology version and its nodes, nearest to the centre first.
    leader_order: Mutex<(u64, Vec<NodeId>)>,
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
        };
        let mut views = self.views.lock();
        if let Some(view) = views.iter().find(|view| view.key == key) {
            return view.clone();
        }
        let outages =
            Outages { replica_hosts: key.virtual_links.clone(), ..link_state.list_outages() };
        let graph = Graph::with_outages(&catalog.topology, &outages);
        let view = Arc::new(MeshView { graph, key, central_tree: OnceLock::new() });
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

    /// Returns a spanning tree of least depth, if `members` are all the nodes of the graph.
    pub fn find_central_tree(&self, members: &NodeSet) -> Option<&Tree> {
        if members != self.graph.get_nodes() {
            return None;
        }
        let build_tree =
            || self.graph.build_shallow_tree(self.graph.find_centre(members)?, members, 0);
        self.central_tree.get_or_init(build_tree).as_ref()
    }
}

impl NodeState {
    /// Returns the reachable node nearest to the topology's centre. It coordinates the jobs that
    /// refresh metadata. If nodes disagree on it, work is repeated and no answer changes.
    pub fn find_leader(&self) -> NodeId {
        let catalog = self.catalog.get_snapshot();
        let mut order = self.mesh_views.leader_order.lock();
        if order.1.is_empty() || order.0 != catalog.topology_version {
            let graph = Graph::new(&catalog.topology);
            let centre = graph.find_centre(graph.get_nodes()).unwrap_or(self.id);
            let mut nodes: Vec<NodeId> = graph.get_nodes().iter().collect();
            nodes.sort_by_key(|node| graph.get_hop_counts(centre)[node.index()]);
            *order = (catalog.topology_version, nodes);
        }
        let link_state = self.mesh.get_link_state();
        let mut nodes = order.1.iter().copied();
        nodes.find(|&node| link_state.get_reachable_nodes().contains(node)).unwrap_or(self.id)
    }
}

//! The trees that carry the keys of a build.

use cutwise_topology::{Graph, Tree};
use cutwise_types::NodeId;

const EXTRA_TREE_COUNT: usize = 7;

/// Returns the control tree, and trees whose roots are well-connected nodes near the centre, so that
/// the links of all those share the bytes. Returns `None` if `graph` is disconnected.
pub fn choose_build_trees(graph: &Graph, leader: NodeId, seed: u64) -> Option<Vec<Tree>> {
    let hop_counts = graph.get_hop_counts(leader);
    let mut nodes: Vec<NodeId> = graph.get_nodes().iter().filter(|&node| node != leader).collect();
    nodes.sort_by_key(|&node| {
        (std::cmp::Reverse(graph.get_outgoing_edges(node).len()), hop_counts[node.index()])
    });
    let roots = [leader].into_iter().chain(nodes.into_iter().take(EXTRA_TREE_COUNT));
    let build_tree =
        |root: NodeId| graph.build_shallow_tree(root, graph.get_nodes(), seed ^ u64::from(root.0));
    roots.map(build_tree).collect()
}

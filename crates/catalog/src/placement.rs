//! Chooses replica candidates.
//!
//! Every node repeats these choices, so they use integer arithmetic only, and changing them changes
//! the catalog's format.

use std::collections::VecDeque;

use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet};
use petgraph::unionfind::UnionFind;

pub const MAX_CANDIDATE_COUNT: usize = 2;

/// The biconnected components of a topology. Two neighbours of a node stay connected without it if
/// and only if their links to it are in the same component.
struct BiconnectedComponents {
    depths: Vec<usize>,
    /// Sets of spanning tree links. A link has the index of its deeper end.
    tree_links: UnionFind<usize>,
}

impl BiconnectedComponents {
    /// Merges the links of each fundamental cycle of a breadth-first tree.
    fn new(topology: &Topology) -> Self {
        let index_count = topology.get_index_count();
        let (mut parents, mut depths) = (vec![usize::MAX; index_count], vec![0; index_count]);
        let mut queue = VecDeque::from_iter(topology.list_nodes().first());
        let mut visited: NodeSet = queue.iter().copied().collect();
        while let Some(node) = queue.pop_front() {
            for &child in topology.get_neighbours(node).iter().filter(|&&next| visited.insert(next))
            {
                parents[child.index()] = node.index();
                depths[child.index()] = depths[node.index()] + 1;
                queue.push_back(child);
            }
        }
        let mut tree_links = UnionFind::new(index_count);
        for link in topology.get_links() {
            let mut ends = [link.source.index(), link.target.index()];
            let mut first_link = None;
            while ends[0] != ends[1] {
                ends.sort_by_key(|&end| depths[end]);
                tree_links.union(*first_link.get_or_insert(ends[1]), ends[1]);
                ends[1] = parents[ends[1]];
            }
        }
        Self { depths, tree_links }
    }

    fn get_component(&self, first: NodeId, second: NodeId) -> usize {
        let deeper_end =
            std::cmp::max_by_key(first.index(), second.index(), |&end| self.depths[end]);
        self.tree_links.find(deeper_end)
    }
}

/// Gives a candidate list to each node that has none, and clears the lists of removed nodes.
///
/// A failed home's fragment is read from all its candidates together, so two that stay connected
/// without the home are preferred. Then the nodes that hold the fewest replicas are preferred.
pub(crate) fn assign_missing_candidates(
    topology: &Topology,
    retired_nodes: &NodeSet,
    candidates: &mut Vec<Vec<NodeId>>,
) {
    candidates.resize(topology.get_index_count(), Vec::new());
    let mut loads = vec![0usize; candidates.len()];
    let add_loads = |loads: &mut [usize], list: &[NodeId]| {
        list.iter().for_each(|node| loads[node.index()] += 1);
    };
    for (index, list) in candidates.iter_mut().enumerate() {
        if !topology.contains(NodeId(index as u16)) {
            list.clear();
        }
        add_loads(&mut loads, list);
    }
    let components = BiconnectedComponents::new(topology);
    let mut homes: Vec<NodeId> =
        topology.list_nodes().iter().filter(|home| candidates[home.index()].is_empty()).collect();
    // Homes with few options choose first.
    homes.sort_by_key(|&home| topology.get_neighbours(home).len());
    for home in homes {
        let mut options = topology.get_neighbours(home).to_vec();
        options.retain(|&node| !retired_nodes.contains(node));
        options.sort_by_key(|&node| (loads[node.index()], topology.get_neighbours(node).len()));
        let connected_pair = options.iter().enumerate().find_map(|(index, &first)| {
            let component = components.get_component(home, first);
            let mut others = options[index + 1..].iter();
            Some(vec![
                first,
                *others.find(|&&other| components.get_component(home, other) == component)?,
            ])
        });
        options.truncate(MAX_CANDIDATE_COUNT);
        candidates[home.index()] = connected_pair.unwrap_or(options);
        add_loads(&mut loads, &candidates[home.index()]);
    }
}

//! Shallow Steiner trees, for control traffic and small messages.

use cutwise_types::{NodeId, NodeSet};

use crate::cost::{CostModel, LoadedTree};
use crate::search::{compute_jitter, grow_tree};
use crate::{Demand, Direction, Graph, Tree};

/// The message size for which a shallow tree is fastest.
const SMALL_MESSAGE_BYTES: f64 = 250.0;

/// Two paths are tied if their delays differ by less than this share of the last edge's delay.
const TIE_TOLERANCE: f32 = 0.05;
/// A repaired tree takes a new link only if that saves this many times the link's delay.
const NEW_LINK_PRICE: f32 = 3.0;

impl Graph {
    /// Returns a shallow tree that connects `terminals` to `root`, or `None` if one is unreachable.
    pub fn build_shallow_tree(&self, root: NodeId, terminals: &NodeSet, seed: u64) -> Option<Tree> {
        let demand = create_small_demand(root, terminals);
        let model = CostModel::new(self, &demand);
        Some(model.build_tree(&grow_shallow_tree(&model, seed)?))
    }

    /// Returns a tree of this graph that connects `terminals` to the root of `tree`, and keeps its links
    /// unless that is a long detour. Returns `None` if the root or a terminal is unreachable.
    pub fn repair_tree(&self, tree: &Tree, terminals: &NodeSet) -> Option<Tree> {
        if !self.get_nodes().contains(tree.root) {
            return None;
        }
        let demand = create_small_demand(tree.root, terminals);
        let model = CostModel::new(self, &demand);
        let search = grow_tree(self, tree.root, terminals, |index| {
            let edge = &self.get_edges()[index];
            let is_kept = tree.get_parent(edge.target) == Some(edge.source);
            (model.delays[index], if is_kept { 0.0 } else { NEW_LINK_PRICE * model.delays[index] })
        });
        Some(model.build_tree(&model.load_tree(&search.edge_indexes)?))
    }
}

fn create_small_demand(root: NodeId, terminals: &NodeSet) -> Demand<'_> {
    Demand {
        root,
        terminals,
        direction: Direction::ToRoot,
        terminal_bytes: SMALL_MESSAGE_BYTES,
        total_bytes: SMALL_MESSAGE_BYTES,
        terminal_shares: &[],
    }
}

/// Returns a pruned shortest-path tree. Among tied parents, a node takes the one whose link of the
/// root has the least traffic so far, and `seed` breaks the remaining ties.
pub(crate) fn grow_shallow_tree(model: &CostModel, seed: u64) -> Option<LoadedTree> {
    let CostModel { graph, demand, delays, seconds_per_byte, .. } = model;
    let edges = graph.get_edges();
    let mut search = grow_tree(graph, demand.root, demand.terminals, |index| (delays[index], 0.0));
    // For each attached node, the edge of the root that leads to it.
    let mut root_edges = vec![None; graph.get_index_count()];
    let mut root_edge_loads = vec![0.0; edges.len()];
    for parent_edge in &mut search.edge_indexes {
        let node = edges[*parent_edge].target;
        let rank_parent = |outgoing: &crate::Edge| {
            let (parent, index) = (outgoing.target, outgoing.reverse_index as usize);
            let root_edge = if parent == demand.root { index } else { root_edges[parent.index()]? };
            let distance = search.distances[parent.index()] + delays[index] * (1.0 - TIE_TOLERANCE);
            (distance <= search.distances[node.index()]).then(|| {
                let load = f64::to_bits(root_edge_loads[root_edge]);
                (load, compute_jitter(seed, index).to_bits(), index, root_edge)
            })
        };
        let (_, _, index, root_edge) =
            graph.get_outgoing_edges(node).iter().filter_map(rank_parent).min()?;
        *parent_edge = index;
        root_edges[node.index()] = Some(root_edge);
        if demand.terminals.contains(node) {
            root_edge_loads[root_edge] += seconds_per_byte[root_edge];
        }
    }
    model.load_tree(&search.edge_indexes)
}

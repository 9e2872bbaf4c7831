//! The one graph search that builds every tree: a blend of Dijkstra's and Prim's algorithms.
//!
//! An edge has a *length*, which every node behind it inherits, and a *price*, which is paid once.
//! Lengths alone give a shortest-path tree, and prices alone a minimum spanning tree.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cutwise_types::{NodeId, NodeSet};

use crate::Graph;

/// The parent edge of the root and of nodes that the search did not reach.
pub(crate) const NO_EDGE: u32 = u32::MAX;

pub(crate) struct SearchTree {
    /// For each node, the index of the edge from its parent.
    pub parent_edges: Vec<u32>,
    /// For each node, the sum of the lengths on its path, or infinity.
    pub distances: Vec<f32>,
    /// The reached nodes. A parent precedes its children.
    pub order: Vec<NodeId>,
}

/// Orders by a nonnegative `key`, whose bit pattern is monotonic, and then by node.
pub(crate) fn create_heap_entry(key: f32, node: NodeId) -> Reverse<u64> {
    Reverse(u64::from(key.to_bits()) << 16 | u64::from(node.0))
}

/// Grows a tree from `root` until it has every reachable node of `terminals`. Each step attaches
/// the node with the least sum of its distance and the price of its parent edge.
pub(crate) fn grow_tree(
    graph: &Graph,
    root: NodeId,
    terminals: &NodeSet,
    lengths: &[f32],
    prices: Option<&[f32]>,
) -> SearchTree {
    let (edges, index_count) = (graph.get_edges(), graph.get_index_count());
    let mut tree = SearchTree {
        parent_edges: vec![NO_EDGE; index_count],
        distances: vec![f32::INFINITY; index_count],
        order: Vec::with_capacity(index_count),
    };
    let mut best_offers = vec![(f32::INFINITY, NO_EDGE); index_count];
    let mut missing_count = terminals.len();
    let mut heap = BinaryHeap::from([create_heap_entry(0.0, root)]);
    while let Some(Reverse(entry)) = heap.pop() {
        let node = NodeId(entry as u16);
        if tree.distances[node.index()].is_finite() {
            continue;
        }
        // No later offer is below the negative key of an attached node.
        let (_, parent_edge) = std::mem::replace(&mut best_offers[node.index()], (-1.0, NO_EDGE));
        let distance = edges.get(parent_edge as usize).map_or(0.0, |edge| {
            tree.distances[edge.source.index()] + lengths[parent_edge as usize]
        });
        tree.parent_edges[node.index()] = parent_edge;
        tree.distances[node.index()] = distance;
        tree.order.push(node);
        missing_count -= usize::from(terminals.contains(node));
        if missing_count == 0 {
            break;
        }
        for index in graph.get_edge_range(node) {
            let target = edges[index].target;
            let key = distance + lengths[index] + prices.map_or(0.0, |prices| prices[index]);
            if key < best_offers[target.index()].0 {
                best_offers[target.index()] = (key, index as u32);
                heap.push(create_heap_entry(key, target));
            }
        }
    }
    tree
}

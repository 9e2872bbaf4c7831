//! The graph search that grows trees: a blend of Dijkstra's and Prim's algorithms.
//!
//! An edge has a *length*, which every node behind it inherits, and a *price*, which is paid once.
//! Lengths alone give a shortest-path tree, and prices alone a minimum spanning tree.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use cutwise_types::{NodeId, NodeSet};

use crate::Graph;

pub(crate) struct SearchTree {
    /// The index of the edge from each node's parent. A parent precedes its children.
    pub edge_indexes: Vec<usize>,
    /// For each node, the sum of the lengths on its path, or infinity.
    pub distances: Vec<f32>,
}

/// Grows a tree from `root` until it has every reachable node of `terminals`. Each step attaches
/// the node with the least sum of its distance and the price of its parent edge.
pub(crate) fn grow_tree(
    graph: &Graph,
    root: NodeId,
    terminals: &NodeSet,
    get_length_and_price: impl Fn(usize) -> (f32, f32),
) -> SearchTree {
    let (edges, index_count) = (graph.get_edges(), graph.get_index_count());
    let mut distances = vec![f32::INFINITY; index_count];
    let mut edge_indexes = Vec::with_capacity(index_count);
    // For each node, the least key so far, with its distance and parent edge.
    let mut candidates = vec![(f32::INFINITY, 0.0, None); index_count];
    let mut missing_count = terminals.len();
    let mut heap = BinaryHeap::from([create_heap_entry(0.0, root)]);
    while let Some(Reverse(entry)) = heap.pop() {
        let node = NodeId(entry as u16);
        if distances[node.index()].is_finite() {
            continue;
        }
        let (_, distance, parent_edge) = candidates[node.index()];
        distances[node.index()] = distance;
        edge_indexes.extend(parent_edge);
        missing_count -= usize::from(terminals.contains(node));
        if missing_count == 0 {
            break;
        }
        for index in graph.get_edge_range(node) {
            let target = edges[index].target;
            if distances[target.index()].is_finite() {
                continue;
            }
            let (length, price) = get_length_and_price(index);
            let key = distance + length + price;
            if key < candidates[target.index()].0 {
                candidates[target.index()] = (key, distance + length, Some(index));
                heap.push(create_heap_entry(key, target));
            }
        }
    }
    SearchTree { edge_indexes, distances }
}

/// Orders by a nonnegative `key`, whose bit pattern is monotonic, and then by node.
fn create_heap_entry(key: f32, node: NodeId) -> Reverse<u64> {
    Reverse(u64::from(key.to_bits()) << 16 | u64::from(node.0))
}

/// Returns a number in `[0, 1)` that breaks ties between edges.
pub(crate) fn compute_jitter(seed: u64, edge_index: usize) -> f32 {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&(edge_index as u64).to_le_bytes(), seed);
    (hash >> 40) as f32 / (1 << 24) as f32
}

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

/// Grows many trees of shortest paths on one graph, by Dial's algorithm. No edge is shorter than a bucket
/// is wide, so the nodes of one bucket need no order.
pub(crate) struct BucketSearch<'a> {
    graph: &'a Graph,
    targets: Vec<NodeId>,
    /// For each node, the least distance so far in the high half, and its parent edge in the low half.
    candidates: Vec<u64>,
    /// A ring. Each entry has a node and the distance with which it was added.
    buckets: Vec<Vec<(NodeId, u32)>>,
    edge_indexes: Vec<u32>,
}

impl<'a> BucketSearch<'a> {
    pub const MIN_LENGTH: u32 = 256;
    const BUCKET_COUNT: usize = 1024;

    pub fn new(graph: &'a Graph) -> Self {
        Self {
            graph,
            targets: graph.get_edges().iter().map(|edge| edge.target).collect(),
            candidates: vec![0; graph.get_index_count()],
            buckets: vec![Vec::new(); Self::BUCKET_COUNT],
            edge_indexes: Vec::new(),
        }
    }

    /// Returns the parent edge of each reachable node, parents first. `lengths` are from one to a thousand
    /// times `MIN_LENGTH`.
    pub fn grow_tree(&mut self, root: NodeId, lengths: &[u32]) -> &[u32] {
        let Self { graph, targets, candidates, buckets, edge_indexes } = self;
        candidates.fill(u64::MAX);
        edge_indexes.clear();
        candidates[root.index()] = 0;
        buckets[0].push((root, 0));
        let (mut queued_count, mut index) = (1, 0);
        while queued_count > 0 {
            let mut bucket = std::mem::take(&mut buckets[index]);
            queued_count -= bucket.len();
            for (node, distance) in bucket.drain(..) {
                let candidate = candidates[node.index()];
                if (candidate >> 32) as u32 != distance {
                    continue;
                }
                edge_indexes.extend((node != root).then_some(candidate as u32));
                for edge_index in graph.get_edge_range(node) {
                    let target = targets[edge_index];
                    let distance = distance.saturating_add(lengths[edge_index]);
                    if distance < (candidates[target.index()] >> 32) as u32 {
                        candidates[target.index()] = u64::from(distance) << 32 | edge_index as u64;
                        let index = (distance / Self::MIN_LENGTH) as usize % Self::BUCKET_COUNT;
                        buckets[index].push((target, distance));
                        queued_count += 1;
                    }
                }
            }
            buckets[index] = bucket;
            index = (index + 1) % Self::BUCKET_COUNT;
        }
        edge_indexes
    }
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

//! Two trees that share no link direction except on bridges, from an ear decomposition.
//!
//! An *ear* is a path of new nodes between two attached nodes. One tree enters it from each end, so
//! the two use opposite directions of its links. Short ears near the root come first, which keeps
//! the trees shallow. Repricing alone finds deeper pairs and sometimes leaves a shared edge, which
//! cancels the whole gain of a merging demand.

use std::collections::VecDeque;

use crate::Graph;
use crate::cost::{CostModel, LoadedTree};
use crate::search::{compute_jitter, grow_tree};

pub(crate) fn build_disjoint_pair(model: &CostModel, seed: u64) -> Option<Vec<LoadedTree>> {
    let (graph, root) = (model.graph, model.demand.root);
    let edges = graph.get_edges();
    let get_length = |index| (model.delays[index] * (1.0 + 0.1 * compute_jitter(seed, index)), 0.0);
    // For each attached node, its depth in each tree.
    let mut depths = vec![None; graph.get_index_count()];
    depths[root.index()] = Some([0, 0]);
    let mut trees = [Vec::new(), Vec::new()];
    let mut visits = vec![(usize::MAX, 0); graph.get_index_count()];
    for first_edge in grow_tree(graph, root, graph.get_nodes(), get_length).edge_indexes {
        if depths[edges[first_edge].target.index()].is_some() {
            continue;
        }
        // A bridge is an ear that returns over its own link.
        let ear = find_ear(graph, first_edge, &depths, &mut visits)
            .unwrap_or_else(|| vec![first_edge, edges[first_edge].reverse_index as usize]);
        let start_depths = depths[edges[first_edge].source.index()]?;
        let end_depths = depths[edges[*ear.last()?].target.index()]?;
        let forward = (0..2).min_by_key(|&tree| start_depths[tree].max(end_depths[1 - tree]))?;
        for (offset, pair) in ear.windows(2).enumerate() {
            trees[forward].push(pair[0]);
            let mut node_depths = [0; 2];
            node_depths[forward] = start_depths[forward] + offset + 1;
            node_depths[1 - forward] = end_depths[1 - forward] + ear.len() - offset - 1;
            depths[edges[pair[0]].target.index()] = Some(node_depths);
        }
        let reversed = ear[1..].iter().rev().map(|&index| edges[index].reverse_index as usize);
        trees[1 - forward].extend(reversed);
    }
    trees.iter().map(|edge_indexes| model.load_tree(edge_indexes)).collect()
}

/// Returns the edges of the shortest ear that starts with `first_edge`, or `None` for a bridge.
/// `visits` holds, for each node, the `first_edge` of its last visit and the edge that reached it.
fn find_ear(
    graph: &Graph,
    first_edge: usize,
    depths: &[Option<[usize; 2]>],
    visits: &mut [(usize, usize)],
) -> Option<Vec<usize>> {
    let edges = graph.get_edges();
    visits[edges[first_edge].target.index()] = (first_edge, first_edge);
    let mut queue = VecDeque::from([edges[first_edge].target]);
    while let Some(node) = queue.pop_front() {
        for index in graph.get_edge_range(node) {
            let next = edges[index].target;
            if edges[index].reverse_index as usize == first_edge {
                continue;
            } else if depths[next.index()].is_some() {
                let get_previous = |&index: &usize| {
                    (index != first_edge).then(|| visits[edges[index].source.index()].1)
                };
                let mut ear: Vec<_> = std::iter::successors(Some(index), get_previous).collect();
                ear.reverse();
                return Some(ear);
            } else if visits[next.index()].0 != first_edge {
                visits[next.index()] = (first_edge, index);
                queue.push_back(next);
            }
        }
    }
    None
}

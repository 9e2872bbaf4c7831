//! Paths between two nodes that together fill their minimum cut, by successive shortest paths.

use std::collections::VecDeque;

use cutwise_types::NodeId;

use crate::cost::{CostModel, LoadedTree};
use crate::cut::FLOW_TOLERANCE;

/// The cost factor of the flow that exceeds an edge's preferred share of its capacity.
const EXCESS_COST_FACTOR: i64 = 20;

/// Returns the paths of each flow of least total delay, in order of increasing rate, with each
/// path's rate. The last flow is a maximum flow unless that needs over `max_path_count` paths.
///
/// A `preferred_share` below 1 spreads the flow over more links wherever the cuts allow.
pub(crate) fn list_flows(
    model: &CostModel,
    terminal: NodeId,
    max_path_count: usize,
    preferred_share: f64,
) -> Vec<(Vec<LoadedTree>, Vec<f64>)> {
    let capacities: Vec<_> = model.seconds_per_byte.iter().map(|seconds| seconds.recip()).collect();
    let mut residuals = capacities.clone();
    let mut flows = Vec::new();
    while flows.len() < max_path_count {
        // An edge's cost is convex in its net flow. Negative flow, which is flow in the opposite
        // direction, is cancelled first, and that refunds its cost.
        let find_segment = |index: usize| {
            let reverse_index = model.graph.get_edges()[index].reverse_index as usize;
            let flow = capacities[index] - residuals[index];
            let segments = [
                (-preferred_share * capacities[reverse_index] - flow, -EXCESS_COST_FACTOR),
                (-flow, -1),
                (preferred_share * capacities[index] - flow, 1),
                (residuals[index], EXCESS_COST_FACTOR),
            ];
            segments.into_iter().find(|&(limit, _)| limit > FLOW_TOLERANCE)
        };
        let get_cost = |index| Some(find_segment(index)?.1 * compute_link_cost(model, index));
        let Some(path) = find_cheapest_path(model, terminal, get_cost) else { break };
        let get_limit = |&index: &usize| find_segment(index).map_or(0.0, |(limit, _)| limit);
        let rate = path.iter().map(get_limit).fold(f64::INFINITY, f64::min);
        model.graph.augment_flow(&path, rate, &mut residuals);
        let rates =
            capacities.iter().zip(&residuals).map(|(capacity, residual)| capacity - residual);
        flows.push(decompose_flow(model, terminal, rates.collect(), max_path_count));
    }
    flows
}

fn decompose_flow(
    model: &CostModel,
    terminal: NodeId,
    mut rates: Vec<f64>,
    max_path_count: usize,
) -> (Vec<LoadedTree>, Vec<f64>) {
    let take_path = || {
        let get_cost =
            |index: usize| (rates[index] > FLOW_TOLERANCE).then(|| compute_link_cost(model, index));
        let path = find_cheapest_path(model, terminal, get_cost)?;
        let rate = path.iter().map(|&index| rates[index]).fold(f64::INFINITY, f64::min);
        path.iter().for_each(|&index| rates[index] -= rate);
        Some((model.load_tree(&path)?, rate))
    };
    std::iter::from_fn(take_path).take(max_path_count).unzip()
}

/// Returns a positive integer that is equal in both directions, so no residual cycle is negative.
fn compute_link_cost(model: &CostModel, edge_index: usize) -> i64 {
    let reverse_index = model.graph.get_edges()[edge_index].reverse_index as usize;
    ((model.delays[edge_index] + model.delays[reverse_index]) * 1e6) as i64 + 1
}

/// Returns the edges from the root to `terminal`, by the queue form of the Bellman-Ford algorithm.
fn find_cheapest_path(
    model: &CostModel,
    terminal: NodeId,
    get_cost: impl Fn(usize) -> Option<i64>,
) -> Option<Vec<usize>> {
    let (graph, root) = (model.graph, model.demand.root);
    let edges = graph.get_edges();
    let mut labels = vec![(i64::MAX, None); graph.get_index_count()];
    labels[root.index()].0 = 0;
    let mut queue = VecDeque::from([(root, 0)]);
    // Without negative cycles this bound is never reached. Rounding must not cause an endless loop.
    let mut remaining_step_count = labels.len() * edges.len();
    while let Some((node, distance)) = queue.pop_front() {
        remaining_step_count = remaining_step_count.checked_sub(1)?;
        if distance > labels[node.index()].0 {
            continue;
        }
        for index in graph.get_edge_range(node) {
            let next = edges[index].target;
            if let Some(cost) = get_cost(index)
                && distance + cost < labels[next.index()].0
            {
                labels[next.index()] = (distance + cost, Some(index));
                queue.push_back((next, distance + cost));
            }
        }
    }
    let get_previous = |&index: &usize| labels[edges[index].source.index()].1;
    let last_edge = labels[terminal.index()].1?;
    let mut path: Vec<_> = std::iter::successors(Some(last_edge), get_previous).collect();
    path.reverse();
    Some(path)
}

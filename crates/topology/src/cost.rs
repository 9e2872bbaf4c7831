//! The cost model of one collective operation.
//!
//! A pipelined tree takes the busy time of its busiest link, which includes the bytes of the
//! route's other trees, plus the delay of one frame along its longest path.

use cutwise_types::{NodeId, NodeSet};

use crate::{Graph, Route, Tree};

/// The largest payload of a frame, which a hop forwards whole. With its headers, a frame fits one
/// TCP segment on Ethernet.
pub const MAX_FRAME_PAYLOAD_BYTES: usize = 1380;

/// The sum of the weights of a route with several trees.
pub(crate) const TOTAL_WEIGHT: f64 = 120.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    ToRoot,
    FromRoot,
}

/// The data of one collective operation.
#[derive(Clone, Copy, Debug)]
pub struct Demand<'a> {
    pub root: NodeId,
    pub terminals: &'a NodeSet,
    pub direction: Direction,
    /// The bytes that one terminal sends or receives.
    pub terminal_bytes: f64,
    /// The bytes of all terminals after merging. A link with `k` terminals behind it carries
    /// `min(k * terminal_bytes, total_bytes)`. So this equals `terminal_bytes` for a broadcast or a
    /// complete merge, and `terminals.len() * terminal_bytes` for a concatenation.
    pub total_bytes: f64,
    /// The relative sizes of the terminals' messages, whose mean is `terminal_bytes`. Empty if equal.
    pub terminal_shares: &'a [(NodeId, f64)],
}

impl Demand<'_> {
    pub(crate) fn get_link_bytes(&self, terminal_count: usize) -> f64 {
        (terminal_count as f64 * self.terminal_bytes).min(self.total_bytes)
    }

    /// Returns the bytes that each node sends or receives.
    fn list_node_bytes(&self, index_count: usize) -> Vec<f64> {
        let is_remote = |node| node != self.root && self.terminals.contains(node);
        let shares = self.terminal_shares.iter().filter(|entry| is_remote(entry.0));
        let total_share: f64 = shares.clone().map(|entry| entry.1).sum();
        if total_share <= 0.0 {
            return vec![self.terminal_bytes; index_count];
        }
        let sent_bytes = self.terminal_bytes * self.count_remote_terminals() as f64;
        let mut node_bytes = vec![1.0; index_count];
        shares
            .for_each(|(node, share)| node_bytes[node.index()] = sent_bytes * share / total_share);
        node_bytes
    }

    pub(crate) fn count_remote_terminals(&self) -> usize {
        self.terminals.len() - usize::from(self.terminals.contains(self.root))
    }

    /// Returns the edge that carries the data between the endpoints of a parent-to-child edge.
    pub(crate) fn orient_edge(&self, graph: &Graph, edge_index: usize) -> usize {
        match self.direction {
            Direction::FromRoot => edge_index,
            Direction::ToRoot => graph.get_edges()[edge_index].reverse_index as usize,
        }
    }
}

/// The predicted cost of one pipelined pass over a route.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RouteCost {
    /// The time until the last byte arrives, under the graph's loads.
    pub seconds: f64,
    /// The most physical links between the root and a terminal.
    pub depth: usize,
    /// The sender and receiver of the link that is busy for longest.
    pub busiest_link: Option<(NodeId, NodeId)>,
    pub busiest_link_bytes: f64,
    pub busiest_link_seconds: f64,
}

/// A tree with the traffic that the whole demand would put on it.
#[derive(Clone)]
pub(crate) struct LoadedTree {
    /// The index of each parent-to-child edge, with its bytes.
    pub edges: Vec<(usize, f64)>,
    pub delay_seconds: f64,
    depth: usize,
}

/// A demand on a graph. Its vectors are indexed by parent-to-child edge, whatever the direction.
pub(crate) struct CostModel<'a> {
    pub graph: &'a Graph,
    pub demand: &'a Demand<'a>,
    pub seconds_per_byte: Vec<f64>,
    /// The time for one frame to cross each edge.
    pub delays: Vec<f32>,
    /// Indexed by node.
    node_bytes: Vec<f64>,
}

impl<'a> CostModel<'a> {
    pub fn new(graph: &'a Graph, demand: &'a Demand<'a>) -> Self {
        let edges = graph.get_edges();
        let seconds_per_byte: Vec<_> = (0..edges.len())
            .map(|index| graph.get_available_rate(demand.orient_edge(graph, index)).recip())
            .collect();
        let frame_bytes = demand.terminal_bytes.clamp(1.0, MAX_FRAME_PAYLOAD_BYTES as f64);
        let delays = (edges.iter().zip(&seconds_per_byte))
            .map(|(edge, seconds)| (edge.latency_seconds + frame_bytes * seconds) as f32)
            .collect();
        let node_bytes = demand.list_node_bytes(graph.get_index_count());
        Self { graph, demand, seconds_per_byte, delays, node_bytes }
    }

    /// Removes the branches without terminals from a tree, given as edges in which a parent
    /// precedes its children. Returns `None` if the tree lacks a terminal.
    pub fn load_tree(&self, edge_indexes: &[usize]) -> Option<LoadedTree> {
        let (all_edges, terminals) = (self.graph.get_edges(), self.demand.terminals);
        // For each subtree: its terminal count, its depth, its delay and its bytes.
        let mut subtrees = vec![(0u16, 0u16, 0f32, 0f64); self.graph.get_index_count()];
        let mut edges = Vec::new();
        for &index in edge_indexes.iter().rev() {
            let edge = &all_edges[index];
            let (mut terminal_count, depth, delay, mut bytes) = subtrees[edge.target.index()];
            if terminals.contains(edge.target) {
                terminal_count += 1;
                bytes += self.node_bytes[edge.target.index()];
            }
            if terminal_count > 0 {
                edges.push((index, bytes.min(self.demand.total_bytes)));
                let parent = &mut subtrees[edge.source.index()];
                parent.0 += terminal_count;
                parent.1 = parent.1.max(depth + u16::from(!edge.is_virtual()));
                parent.2 = parent.2.max(delay + self.delays[index]);
                parent.3 += bytes;
            }
        }
        let (terminal_count, depth, delay, _) = subtrees[self.demand.root.index()];
        (usize::from(terminal_count) == self.demand.count_remote_terminals()).then(|| LoadedTree {
            edges,
            delay_seconds: delay.into(),
            depth: depth.into(),
        })
    }

    /// Returns how long each edge is busy when each tree carries its share of the demand.
    pub fn compute_busy_seconds(&self, trees: &[LoadedTree], shares: &[f64]) -> Vec<f64> {
        let mut busy_seconds = vec![0.0; self.delays.len()];
        for (tree, share) in trees.iter().zip(shares) {
            for &(index, bytes) in &tree.edges {
                busy_seconds[index] += share * bytes * self.seconds_per_byte[index];
            }
        }
        busy_seconds
    }

    pub fn compute_cost(&self, trees: &[LoadedTree], shares: &[f64]) -> RouteCost {
        let busy_seconds = self.compute_busy_seconds(trees, shares);
        let mut cost = RouteCost::default();
        for (tree, _) in trees.iter().zip(shares).filter(|(_, share)| **share > 0.0) {
            let Some(index) = tree.find_busiest_edge(&busy_seconds) else { continue };
            cost.seconds = cost.seconds.max(busy_seconds[index] + tree.delay_seconds);
            cost.depth = cost.depth.max(tree.depth);
            let edge = &self.graph.get_edges()[self.demand.orient_edge(self.graph, index)];
            if busy_seconds[index] > cost.busiest_link_seconds && !edge.is_virtual() {
                cost.busiest_link = Some((edge.source, edge.target));
                cost.busiest_link_seconds = busy_seconds[index];
                cost.busiest_link_bytes = busy_seconds[index] / self.seconds_per_byte[index];
            }
        }
        cost
    }

    pub fn build_tree(&self, loaded: &LoadedTree) -> Tree {
        let mut parents = vec![None; self.graph.get_index_count()];
        for edge in loaded.edges.iter().map(|&(index, _)| &self.graph.get_edges()[index]) {
            parents[edge.target.index()] = Some(edge.source);
        }
        Tree { root: self.demand.root, parents }
    }

    pub fn build_route(&self, trees: &[LoadedTree], shares: &[f64]) -> Route {
        let weights = shares.iter().map(|share| (share * TOTAL_WEIGHT).round() as u8);
        let mut trees: Vec<_> = (trees.iter().zip(weights).filter(|&(_, weight)| weight > 0))
            .map(|(tree, weight)| (self.build_tree(tree), weight))
            .collect();
        if let [(_, weight)] = trees.as_mut_slice() {
            *weight = 1;
        }
        Route { trees }
    }
}

impl LoadedTree {
    pub fn find_busiest_edge(&self, busy_seconds: &[f64]) -> Option<usize> {
        let indexes = self.edges.iter().map(|&(index, _)| index);
        indexes.max_by(|&left, &right| busy_seconds[left].total_cmp(&busy_seconds[right]))
    }
}

impl Graph {
    /// Returns the cost of `demand` on `route`, or `None` if a tree does not reach a terminal over
    /// the links of this graph.
    pub fn predict_cost(&self, demand: &Demand, route: &Route) -> Option<RouteCost> {
        let model = CostModel::new(self, demand);
        let (trees, shares) = load_route(&model, route)?;
        Some(model.compute_cost(&trees, &shares))
    }

    /// Returns the bytes that `demand` on `route` sends over each edge.
    pub fn predict_edge_bytes(&self, demand: &Demand, route: &Route) -> Option<Vec<f64>> {
        let (trees, shares) = load_route(&CostModel::new(self, demand), route)?;
        let mut edge_bytes = vec![0.0; self.get_edges().len()];
        for (tree, share) in trees.iter().zip(shares) {
            for &(index, bytes) in &tree.edges {
                edge_bytes[demand.orient_edge(self, index)] += share * bytes;
            }
        }
        Some(edge_bytes)
    }
}

fn load_route(model: &CostModel, route: &Route) -> Option<(Vec<LoadedTree>, Vec<f64>)> {
    let total_weight: f64 = route.trees.iter().map(|&(_, weight)| f64::from(weight)).sum();
    let load = |(tree, weight): &(Tree, u8)| {
        let loaded = model.load_tree(&list_tree_edges(model.graph, tree))?;
        Some((loaded, f64::from(*weight) / total_weight))
    };
    route.trees.iter().map(load).collect()
}

/// Lists the edges of `tree` that `graph` connects to its root, parents first.
fn list_tree_edges(graph: &Graph, tree: &Tree) -> Vec<usize> {
    let (mut edge_indexes, mut stack) = (Vec::new(), vec![tree.root]);
    while let Some(node) = stack.pop() {
        for index in graph.get_edge_range(node) {
            let child = graph.get_edges()[index].target;
            if child != tree.root && tree.get_parent(child) == Some(node) {
                edge_indexes.push(index);
                stack.push(child);
            }
        }
    }
    edge_indexes
}

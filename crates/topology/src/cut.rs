//! Minimum cuts, by shortest augmenting paths (Edmonds and Karp), and bridges.

use std::collections::VecDeque;

use cutwise_types::{NodeId, NodeSet};

use crate::graph::VIRTUAL_BYTES_PER_SECOND;
use crate::{Graph, Topology};

/// A residual capacity below this many bytes per second is rounding error.
pub(crate) const FLOW_TOLERANCE: f64 = 0.05;
const MAX_DESCRIBED_LINK_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct Cut {
    /// The idle capacity in one direction. Infinite if no physical links separate the two sides,
    /// and zero if no path connects them.
    pub bytes_per_second: f64,
    /// The endpoints of each link, the one on the side of the sources first.
    pub links: Vec<(NodeId, NodeId)>,
}

impl Cut {
    /// Returns text such as `2-link cut s001-s002, s003-s004 (capacity 500000 bytes/s)`.
    pub fn format_description(&self, topology: &Topology) -> String {
        let mut names: Vec<_> = (self.links.iter().take(MAX_DESCRIBED_LINK_COUNT))
            .map(|&(near, far)| format!("{}-{}", topology.get_name(near), topology.get_name(far)))
            .collect();
        if names.len() < self.links.len() {
            names.push("...".into());
        }
        let (link_count, capacity) = (self.links.len(), self.bytes_per_second);
        format!("{link_count}-link cut {} (capacity {capacity:.0} bytes/s)", names.join(", "))
    }
}

impl Graph {
    /// Returns the cut of least idle capacity that separates `sources` from `targets`. A node in
    /// both sets counts as a target, because its data need not move.
    pub fn find_min_cut(&self, sources: &NodeSet, targets: &NodeSet) -> Cut {
        let sources = sources.difference(targets);
        let unbounded_cut = Cut { bytes_per_second: f64::INFINITY, links: Vec::new() };
        if sources.is_empty() || targets.is_empty() {
            return unbounded_cut;
        }
        // Links are symmetric, and a search from the smaller set ends sooner.
        if targets.len() < sources.len() {
            let mut cut = self.find_min_cut(targets, &sources);
            cut.links.iter_mut().for_each(|link| *link = (link.1, link.0));
            return cut;
        }
        let edges = self.get_edges();
        let mut residuals: Vec<_> = edges.iter().map(|edge| edge.bytes_per_second).collect();
        let source_side = loop {
            match self.find_augmenting_path(&sources, targets, &residuals) {
                Ok(path) => {
                    let rate =
                        path.iter().map(|&index| residuals[index]).fold(f64::INFINITY, f64::min);
                    self.augment_flow(&path, rate, &mut residuals);
                }
                Err(reached) => break reached,
            }
        };
        let crossing_edges = (source_side.iter().flat_map(|node| self.get_outgoing_edges(node)))
            .filter(|edge| !source_side.contains(edge.target));
        let bytes_per_second = crossing_edges.clone().map(|edge| edge.bytes_per_second).sum();
        if bytes_per_second >= VIRTUAL_BYTES_PER_SECOND {
            return unbounded_cut;
        }
        let links = crossing_edges.map(|edge| (edge.source, edge.target)).collect();
        Cut { bytes_per_second, links }
    }

    /// Returns the cut of least idle capacity between `node` and those of `others` that are on
    /// another machine. A home and its replica host share one, but only the data of that pair can
    /// use their free link.
    pub fn find_cut_around(&self, node: NodeId, others: &NodeSet) -> Cut {
        let hop_counts = self.get_hop_counts(node);
        let remote_nodes = others.iter().filter(|other| hop_counts[other.index()] > 0).collect();
        self.find_min_cut(&remote_nodes, &NodeSet::single(node))
    }

    /// Returns the links whose removal would disconnect their endpoints.
    pub fn list_bridges(&self) -> Vec<(NodeId, NodeId)> {
        let pairs = self.get_edges().iter().map(|edge| (edge.source, edge.target));
        let is_bridge = |&(source, target): &(NodeId, NodeId)| {
            self.find_min_cut(&NodeSet::single(source), &NodeSet::single(target)).links.len() == 1
        };
        pairs.filter(|(source, target)| source < target).filter(is_bridge).collect()
    }

    pub(crate) fn augment_flow(&self, path: &[usize], rate: f64, residuals: &mut [f64]) {
        for &index in path {
            residuals[index] -= rate;
            residuals[self.get_edges()[index].reverse_index as usize] += rate;
        }
    }

    /// Returns the edge indexes of a path with residual capacity or, if none exists, the nodes
    /// that `sources` can reach.
    fn find_augmenting_path(
        &self,
        sources: &NodeSet,
        targets: &NodeSet,
        residuals: &[f64],
    ) -> Result<Vec<usize>, NodeSet> {
        let edges = self.get_edges();
        let mut parent_edges = vec![None; self.get_index_count()];
        let mut reached = sources.clone();
        let mut queue: VecDeque<_> = sources.iter().collect();
        while let Some(node) = queue.pop_front() {
            for index in self.get_edge_range(node) {
                let next = edges[index].target;
                if residuals[index] < FLOW_TOLERANCE || !reached.insert(next) {
                    continue;
                }
                if targets.contains(next) {
                    let get_previous = |&index: &usize| parent_edges[edges[index].source.index()];
                    return Ok(std::iter::successors(Some(index), get_previous).collect());
                }
                parent_edges[next.index()] = Some(index);
                queue.push_back(next);
            }
        }
        Err(reached)
    }
}

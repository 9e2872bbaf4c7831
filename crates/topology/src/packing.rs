//! Tree packing.

use cutwise_types::{NodeId, NodeSet, Result};

use crate::{Graph, Route, Topology, Tree};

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
}

impl Graph {
    /// Returns a shallow tree that connects `terminals` to `root`, or `None` if one is unreachable.
    pub fn build_shallow_tree(
        &self,
        _root: NodeId,
        _terminals: &NodeSet,
        _seed: u64,
    ) -> Option<Tree> {
        todo!()
    }

    /// Returns the fastest route found for `demand`, or `None` if a terminal is unreachable.
    pub fn pack_trees(&self, _demand: &Demand, _seed: u64) -> Option<(Route, RouteCost)> {
        todo!()
    }

    /// Returns the cost of `demand` on `route`, or `None` if the route uses a missing link.
    pub fn predict_cost(&self, _demand: &Demand, _route: &Route) -> Option<RouteCost> {
        todo!()
    }

    /// Estimates the seconds of the route that `pack_trees` would return, without building it.
    /// The result is infinite if a terminal is unreachable.
    pub fn estimate_seconds(&self, _demand: &Demand) -> f64 {
        todo!()
    }
}

impl Tree {
    pub fn encode(&self, _topology: &Topology) -> Result<Vec<u8>> {
        todo!()
    }

    pub fn decode(_bytes: &[u8], _topology: &Topology) -> Result<Self> {
        todo!()
    }
}

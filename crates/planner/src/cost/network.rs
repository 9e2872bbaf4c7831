//! Distances and cuts between the node sets of one query, from which the search prices exchanges
//! without building trees.

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use cutwise_topology::{Demand, Direction, Graph, MAX_FRAME_PAYLOAD_BYTES, Partitions};
use cutwise_types::{NodeId, NodeSet};

use crate::cost::bisection::Bisection;
use crate::cost::gather::GatherCuts;

const FRAME_BYTES: f64 = MAX_FRAME_PAYLOAD_BYTES as f64;

pub struct Network<'a> {
    pub(super) graph: &'a Graph,
    pub round_seconds: f64,
    /// The harmonic mean of the link rates, in bytes per second.
    pub link_rate: f64,
    spans: RefCell<Vec<(NodeId, Rc<NodeSet>, Span)>>,
    centres: RefCell<Vec<(Rc<NodeSet>, Option<NodeId>)>>,
    pub(super) hubs: RefCell<Vec<(Rc<NodeSet>, NodeId)>>,
    pub(super) gather_cuts: RefCell<Vec<(NodeId, Rc<NodeSet>, GatherCuts)>>,
    pub(super) partitions: RefCell<Vec<(Rc<NodeSet>, Rc<Partitions>)>>,
    pub(super) bisection: OnceCell<Bisection>,
}

/// The paths between a root and a set of terminals.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    /// To the farthest terminal.
    pub latency_seconds: f64,
    pub hop_count: f64,
    pub farthest_terminal: NodeId,
}

/// The predicted traffic of an exchange or a lookup.
#[derive(Clone, Debug)]
pub struct Transfer {
    /// `None` for a shuffle, and if messages are routed individually.
    pub collective: Option<Collective>,
    /// The bytes of all messages, after merging.
    pub total_bytes: f64,
    /// The share of `total_bytes` that rests on no guessed selectivity.
    pub known_share: f64,
    pub latency_seconds: f64,
    /// The busy time of the busiest link.
    pub busy_seconds: f64,
    /// The share of `busy_seconds` that the transfer adds to the query. It is below 1 if another
    /// transfer crosses the same cut in the other direction meanwhile.
    pub time_share: f64,
    /// Further bytes that the statistics could not have shown, and that cause no new plan.
    pub slack_bytes: f64,
}

impl Transfer {
    /// Raises the busy time to `seconds`, which rest on a guess and so must not cause a refusal.
    pub fn raise_guessed_time(&mut self, seconds: f64) {
        if seconds > self.busy_seconds {
            self.known_share *= self.busy_seconds / seconds;
            self.busy_seconds = seconds;
        }
    }
}

/// A pass over a route.
#[derive(Clone, Debug)]
pub struct Collective {
    pub root: NodeId,
    pub terminals: Rc<NodeSet>,
    pub direction: Direction,
    /// The mean over the terminals.
    pub terminal_bytes: f64,
    /// Empty if the terminals' messages are equally large.
    pub terminal_shares: Rc<[(NodeId, f64)]>,
    pub total_bytes: f64,
}

impl Collective {
    pub fn to_demand(&self) -> Demand<'_> {
        Demand {
            root: self.root,
            terminals: &self.terminals,
            direction: self.direction,
            terminal_bytes: self.terminal_bytes,
            total_bytes: self.total_bytes,
            terminal_shares: &self.terminal_shares,
        }
    }
}

impl<'a> Network<'a> {
    pub fn new(graph: &'a Graph) -> Self {
        let edges = graph.get_edges();
        let byte_seconds: f64 = edges.iter().map(|edge| 1.0 / edge.bytes_per_second).sum();
        Self {
            graph,
            round_seconds: graph.get_round_seconds(),
            link_rate: if edges.is_empty() { f64::MAX } else { edges.len() as f64 / byte_seconds },
            spans: RefCell::default(),
            centres: RefCell::default(),
            hubs: RefCell::default(),
            gather_cuts: RefCell::default(),
            partitions: RefCell::default(),
            bisection: OnceCell::new(),
        }
    }

    /// Returns the bytes that a link carries in one round.
    pub fn get_round_bytes(&self) -> f64 {
        self.link_rate * self.round_seconds
    }

    /// Returns the time for which each hop stores a message of `byte_count` bytes before it forwards it.
    pub fn get_frame_seconds(&self, byte_count: f64) -> f64 {
        byte_count.min(FRAME_BYTES) / self.link_rate
    }

    pub fn get_span(&self, root: NodeId, terminals: &Rc<NodeSet>) -> Span {
        let mut spans = self.spans.borrow_mut();
        if let Some((.., span)) =
            spans.iter().find(|entry| entry.0 == root && entry.1 == *terminals)
        {
            return *span;
        }
        let latencies = self.graph.get_latencies(root);
        let hop_counts = self.graph.get_hop_counts(root);
        let get_distance =
            |node: &NodeId| (latencies[node.index()].to_bits(), hop_counts[node.index()]);
        let farthest_terminal = terminals.iter().max_by_key(get_distance).unwrap_or(root);
        let span = Span {
            latency_seconds: latencies[farthest_terminal.index()].into(),
            hop_count: hop_counts[farthest_terminal.index()].into(),
            farthest_terminal,
        };
        spans.push((root, terminals.clone(), span));
        span
    }

    pub fn find_centre(&self, nodes: &Rc<NodeSet>) -> Option<NodeId> {
        let mut centres = self.centres.borrow_mut();
        if let Some((_, centre)) = centres.iter().find(|entry| entry.0 == *nodes) {
            return *centre;
        }
        let centre = self.graph.find_centre(nodes);
        centres.push((nodes.clone(), centre));
        centre
    }

    /// Prices `collective` by two cuts: around all terminals, and around the farthest one, which is
    /// assumed to have the largest message, of `largest_bytes`.
    pub fn estimate_collective(
        &self,
        collective: Collective,
        largest_bytes: f64,
        known_share: f64,
    ) -> Transfer {
        let Collective { root, total_bytes, .. } = collective;
        let span = self.get_span(root, &collective.terminals);
        let get_rate = |terminals: &NodeSet| {
            // One frame takes one path.
            if total_bytes <= FRAME_BYTES {
                self.link_rate
            } else {
                self.graph.get_cut_capacity(root, terminals)
            }
        };
        let total_rate = get_rate(&collective.terminals);
        let terminal_rate = get_rate(&NodeSet::single(span.farthest_terminal));
        // Among many terminals, one is likely to be behind a bridge.
        let terminal_rate = if collective.terminals.len() > 8 {
            terminal_rate.min(1.5 * self.link_rate)
        } else {
            terminal_rate
        };
        let frame_seconds = self.get_frame_seconds(largest_bytes);
        Transfer {
            collective: Some(collective),
            total_bytes,
            known_share,
            latency_seconds: span.latency_seconds + span.hop_count * frame_seconds,
            busy_seconds: (total_bytes / total_rate).max(largest_bytes / terminal_rate),
            time_share: 1.0,
            slack_bytes: 0.0,
        }
    }

    /// Prices the delay to other queries from `link_bytes`, a sum over links. They meet that traffic
    /// on a few links each.
    pub fn price_mesh_bytes(&self, link_bytes: f64) -> f64 {
        4.0 * link_bytes / self.graph.get_edges().len().max(1) as f64 / self.link_rate
    }

    /// Estimates the share of individually routed traffic that crosses the busiest link, if one node
    /// sends or receives `endpoint_share` of it. Long paths concentrate on hub links, whereas paths
    /// between neighbours do not.
    pub fn estimate_busiest_share(&self, mean_hop_count: f64, endpoint_share: f64) -> f64 {
        let edge_count = self.graph.get_edges().len().max(1) as f64;
        let concentration = (2.0 + 2.0 * mean_hop_count).min(20.0);
        // Detours fill about half of a node's links.
        let path_count = (edge_count / self.graph.get_nodes().len() as f64 / 2.0).max(1.0);
        (mean_hop_count / edge_count * concentration).min(0.25).max(endpoint_share / path_count)
    }
}

//! Prices a gather by the cuts between its senders and its sink, and chooses the sink of a long one.
//! See journal/design/concurrent-transfers.md.

use std::cmp::Reverse;
use std::rc::Rc;

use cutwise_topology::UNREACHABLE;
use cutwise_types::{NodeId, NodeSet};
use itertools::Itertools;

use crate::cost::network::{Collective, Network, Transfer};

/// A hub is in this share of the nodes that are nearest to the coordinator.
const NEARBY_NODE_DIVISOR: usize = 10;
/// So many of those, with the most links, are compared by their cuts.
const CANDIDATE_COUNT: usize = 3;
/// The centre is used if it receives this many times faster than any of them.
const MIN_CENTRE_GAIN: f64 = 1.3;
/// A gather that one link carries in fewer rounds is priced by the links of its root alone.
const MIN_PRICED_ROUNDS: f64 = 40.0;
/// If one sender has a greater share of the bytes, the number of senders behind a cut says little.
const MAX_LARGEST_SHARE: f64 = 0.125;

pub(super) type GatherCuts = [GatherCut; 3];

#[derive(Clone, Copy)]
pub(super) struct GatherCut {
    /// At least so many senders are behind the cut.
    sender_count: f64,
    bytes_per_second: f64,
}

impl Network<'_> {
    /// Returns a node near `coordinator` that receives the rows of `senders` about as fast as their `centre`
    /// does, or else that centre.
    pub fn choose_hub(&self, coordinator: NodeId, centre: NodeId, senders: &Rc<NodeSet>) -> NodeId {
        let mut hubs = self.hubs.borrow_mut();
        if let Some((_, hub)) = hubs.iter().find(|entry| entry.0 == *senders) {
            return *hub;
        }
        let (graph, hop_counts) = (self.graph, self.graph.get_hop_counts(coordinator));
        let nearby_count = graph.get_nodes().len().div_ceil(NEARBY_NODE_DIVISOR);
        let candidates = (graph.get_nodes().iter())
            .filter(|node| hop_counts[node.index()] != UNREACHABLE)
            .k_smallest_by_key(nearby_count, |&node| (hop_counts[node.index()], node))
            .sorted_by_key(|&node| Reverse(graph.get_outgoing_edges(node).len()))
            .take(CANDIDATE_COUNT)
            .map(|node| (self.estimate_gather_rate(node, senders), node));
        let centre_rate = self.estimate_gather_rate(centre, senders) / MIN_CENTRE_GAIN;
        let (_, hub) = candidates
            .fold((centre_rate, centre), |best, other| if other.0 > best.0 { other } else { best });
        hubs.push((senders.clone(), hub));
        hub
    }

    /// Returns the bytes per second at which `sink` receives equal messages of all `senders`.
    fn estimate_gather_rate(&self, sink: NodeId, senders: &Rc<NodeSet>) -> f64 {
        let cuts = self.list_gather_cuts(sink, senders).into_iter();
        cuts.map(|cut| cut.bytes_per_second / cut.sender_count).fold(f64::INFINITY, f64::min)
    }

    /// Lengthens a `transfer` to its root if a cut between many of its terminals and that root is narrower
    /// than the root's own links. `largest_bytes` is the largest message.
    pub fn charge_distant_cuts(&self, transfer: &mut Transfer, largest_bytes: f64) {
        let Some(collective) = &transfer.collective else { return };
        let Collective { root, ref terminals, terminal_bytes, total_bytes, .. } = *collective;
        let is_even = largest_bytes < MAX_LARGEST_SHARE * terminal_bytes * terminals.len() as f64;
        if !is_even || total_bytes < MIN_PRICED_ROUNDS * self.get_round_bytes() {
            return;
        }
        let compute_seconds = |cut: GatherCut| {
            (cut.sender_count * terminal_bytes).min(total_bytes) / cut.bytes_per_second
        };
        let cuts = self.list_gather_cuts(root, terminals).into_iter();
        transfer.raise_guessed_time(cuts.map(compute_seconds).fold(0.0, f64::max));
    }

    /// Lists the cuts between `sink` and all `senders`, their farther half, and those beyond the bisection.
    fn list_gather_cuts(&self, sink: NodeId, senders: &Rc<NodeSet>) -> GatherCuts {
        let mut cache = self.gather_cuts.borrow_mut();
        if let Some((.., cuts)) = cache.iter().find(|entry| entry.0 == sink && entry.1 == *senders)
        {
            return *cuts;
        }
        let hop_counts = self.graph.get_hop_counts(sink);
        let others = senders.iter().filter(|&node| node != sink);
        let others = others.sorted_by_key(|node| Reverse(hop_counts[node.index()])).collect_vec();
        let side = &self.get_bisection().side;
        let sender_sets: [NodeSet; 3] = [
            others.iter().copied().collect(),
            others[..others.len().div_ceil(2)].iter().copied().collect(),
            senders.iter().filter(|&node| side.contains(node) != side.contains(sink)).collect(),
        ];
        let cuts = sender_sets.map(|senders| GatherCut {
            sender_count: senders.len() as f64,
            bytes_per_second: self.graph.get_cut_capacity(sink, &senders),
        });
        cache.push((sink, senders.clone(), cuts));
        cuts
    }
}

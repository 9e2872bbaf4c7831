//! Prices a shuffle by cuts and distances, without computing its trees.

use std::rc::Rc;

use cutwise_topology::{MAX_FRAME_PAYLOAD_BYTES, Partitions};
use cutwise_types::{NodeId, NodeSet};
use itertools::Itertools;

use crate::cost::bisection::Bisection;
use crate::cost::network::{Network, Transfer};

/// Up to this many senders or receivers are priced by their own cuts.
const MAX_CUT_COUNT: usize = 4;
/// The links that any other node typically fills.
const NODE_LINK_COUNT: f64 = 1.5;
/// The busiest link of balanced trees carries this many times the mean of shortest paths.
const LOAD_IMBALANCE: f64 = 2.2;
/// Balanced trees are this much deeper than those of shortest paths.
const DEPTH_RATIO: f64 = 1.4;
/// The headers of a step's message, its frame, TLS and TCP.
const STEP_OVERHEAD_BYTES: f64 = 120.0;
/// Senders deal the rows of very frequent keys to all waves, which bounds the stalls.
const MAX_STALL_RATIO: f64 = 2.0;
const MAX_WAVE_COUNT: f64 = 512.0;
const TYPICAL_WAVE_COUNT: f64 = 32.0;
/// The least share of the busy time that spreading the keys must save.
const MIN_SPREADING_GAIN: f64 = 0.2;

#[derive(Clone, Copy)]
pub struct ShuffleSize {
    /// The sum over the senders.
    pub sent_bytes: f64,
    /// No link carries more.
    pub merged_bytes: f64,
    pub known_share: f64,
    /// The share of the bytes on the busiest sender.
    pub sender_share: f64,
    /// The share of the bytes in the largest key range.
    pub greatest_share: f64,
    /// See [`Shuffle::spreads_keys`](cutwise_algebra::Shuffle::spreads_keys).
    pub spreads_keys: bool,
}

impl ShuffleSize {
    /// Returns the size of `row_count` rows with `key_count` keys if those are spread over the waves, unless
    /// the further bytes take longer than the stalls of `sender_count` senders.
    pub fn spread_keys(self, row_count: f64, key_count: f64, sender_count: usize) -> Option<Self> {
        let entry_count = row_count.min(key_count * TYPICAL_WAVE_COUNT);
        let growth = entry_count * TYPICAL_WAVE_COUNT.log2() / 8.0 / self.sent_bytes;
        let stall_ratio = self.estimate_stall_ratio(TYPICAL_WAVE_COUNT, sender_count);
        let sent_bytes = (1.0 + growth) * self.sent_bytes;
        (stall_ratio > growth + MIN_SPREADING_GAIN).then_some(Self {
            sent_bytes,
            merged_bytes: sent_bytes,
            known_share: self.known_share / (1.0 + growth),
            spreads_keys: true,
            ..self
        })
    }

    /// The rows of a key travel in one wave, so few keys make the steps unequal. Returns the time that this
    /// adds, relative to the busy time. Few senders deal their frequent keys to all waves.
    fn estimate_stall_ratio(&self, wave_count: f64, sender_count: usize) -> f64 {
        let ratio = (4.0 * self.greatest_share * wave_count).sqrt().min(MAX_STALL_RATIO);
        if self.spreads_keys || sender_count <= MAX_CUT_COUNT { 0.0 } else { ratio }
    }
}

impl Network<'_> {
    pub fn choose_partitions(&self, candidates: &Rc<NodeSet>) -> Rc<Partitions> {
        let mut cache = self.partitions.borrow_mut();
        if let Some((_, partitions)) = cache.iter().find(|entry| entry.0 == *candidates) {
            return partitions.clone();
        }
        let partitions = Rc::new(Partitions::choose_evenly(self.graph, candidates));
        cache.push((candidates.clone(), partitions.clone()));
        partitions
    }

    pub fn estimate_shuffle(
        &self,
        senders: &Rc<NodeSet>,
        partitions: &Partitions,
        size: ShuffleSize,
    ) -> Transfer {
        let receivers = &partitions.receivers;
        let estimate_seconds = |share: f64, node: Option<NodeId>, others: &NodeSet| {
            let rate = node.map(|node| self.graph.get_cut_capacity(node, others));
            share * size.sent_bytes / rate.unwrap_or(NODE_LINK_COUNT * self.link_rate)
        };
        let list_ends = |nodes: &NodeSet| match nodes.len() <= MAX_CUT_COUNT {
            true => nodes.iter().map(Some).collect_vec(),
            false => vec![None],
        };
        let sender_seconds = list_ends(senders).into_iter().map(|node| {
            let own_share = node.map_or(0.0, |node| partitions.get_share(node));
            estimate_seconds(size.sender_share * (1.0 - own_share), node, receivers)
        });
        let receiver_seconds = list_ends(receivers).into_iter().map(|node| {
            let share =
                node.map_or(1.0 / receivers.len() as f64, |node| partitions.get_share(node));
            let is_sender = node.is_some_and(|node| senders.contains(node));
            let remote_share = 1.0 - f64::from(is_sender) / senders.len() as f64;
            estimate_seconds(share.max(size.greatest_share) * remote_share, node, senders)
        });
        let mut busy_seconds = sender_seconds.chain(receiver_seconds).fold(0.0, f64::max);
        if senders.len().min(receivers.len()) > MAX_CUT_COUNT {
            busy_seconds = busy_seconds.max(size.sent_bytes * self.estimate_all_to_all());
        }
        let busy_seconds = busy_seconds.min(size.merged_bytes / self.link_rate);
        let (latency_seconds, hop_count) = self.measure_shuffle_path(senders, receivers);
        let wave_count = self.choose_wave_count(busy_seconds, hop_count);
        let step_seconds = STEP_OVERHEAD_BYTES / self.link_rate + busy_seconds / wave_count;
        let stall_seconds = size.estimate_stall_ratio(wave_count, senders.len()) * busy_seconds;
        Transfer {
            collective: None,
            total_bytes: size.sent_bytes,
            known_share: size.known_share,
            latency_seconds: latency_seconds + hop_count * step_seconds + stall_seconds,
            busy_seconds,
            time_share: 1.0,
            slack_bytes: 0.0,
        }
    }

    /// Returns the latency and the hop count of the longest path of a shuffle.
    pub fn measure_shuffle_path(&self, senders: &Rc<NodeSet>, receivers: &NodeSet) -> (f64, f64) {
        let first_sender = senders.first().unwrap_or(NodeId(0));
        let farthest_receiver =
            self.get_span(first_sender, &Rc::new(receivers.clone())).farthest_terminal;
        let span = self.get_span(farthest_receiver, senders);
        (DEPTH_RATIO * span.latency_seconds, DEPTH_RATIO * span.hop_count)
    }

    /// Returns the latency of a typical link. The mean would let a few long links slow every step.
    pub fn find_least_step_seconds(&self) -> f64 {
        let latencies = self.graph.get_edges().iter().map(|edge| edge.latency_seconds);
        let latencies =
            latencies.filter(|&seconds| seconds > 0.0).sorted_by(f64::total_cmp).collect_vec();
        latencies
            .get(latencies.len() / 2)
            .map_or(self.round_seconds, |median| median.min(self.round_seconds))
    }

    /// Minimizes the headers of the steps plus the time that one step adds at each hop.
    pub fn choose_wave_count(&self, busy_seconds: f64, hop_count: f64) -> f64 {
        let link_bytes = busy_seconds * self.link_rate;
        let best_count = (hop_count * link_bytes / STEP_OVERHEAD_BYTES / 2.0).sqrt();
        // A step takes at least a round, in which a link carries about a frame.
        let max_count = link_bytes / MAX_FRAME_PAYLOAD_BYTES as f64;
        best_count.min(max_count).clamp(1.0, MAX_WAVE_COUNT).round()
    }

    /// Returns the busiest link's time for each byte that all nodes send to all: by the mean distance,
    /// or by the cut between the nodes at two ends of the mesh.
    fn estimate_all_to_all(&self) -> f64 {
        let Bisection { mean_hop_count, bytes_per_second, .. } = self.get_bisection();
        let total_rate = self.graph.get_edges().len() as f64 * self.link_rate;
        (LOAD_IMBALANCE * mean_hop_count / total_rate).max(0.25 / bytes_per_second)
    }
}

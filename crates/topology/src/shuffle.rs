//! The trees of an exchange from many senders to many receivers.
//!
//! They are too many to send with a plan, so every rank computes them from the same [`ShuffleDemand`].
//! That uses only arithmetic that IEEE 754 rounds exactly. See journal/design/shuffle.md.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use cutwise_types::{NodeId, NodeSet, mix_bits};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::search::{BucketSearch, compute_jitter};
use crate::{Edge, Graph, LinkSlowdown, MAX_FRAME_PAYLOAD_BYTES, Outages, Topology, Tree};

/// Bounds the number of trees times the number of nodes, and so the CPU time, to about 20 ms.
const MAX_VISITED_NODE_COUNT: usize = 420_000;
/// On a larger mesh, fewer receivers would make their own links the bottleneck.
const MIN_RECEIVER_LIMIT: usize = 256;
/// Few receivers get about this many partitions together, so that each uses all links of its cut.
const MIN_PARTITION_COUNT: usize = 48;
/// Trees are grown again until this many were grown, because each of a few trees matters more.
const MIN_GROWN_TREE_COUNT: usize = 256;
/// The busiest link counts as this many further hops.
const CONGESTION_WEIGHT: f32 = 16.0;
const MIN_LOAD: f32 = 0.125;
/// A slower link counts as only this many times as slow as the fastest.
const MAX_DELAY_RATIO: f32 = 48.0;
const MAX_CACHED_COUNT: usize = 8;

/// The latest results, newest first, by the hash of their arguments.
static CACHE: Mutex<Vec<(u128, Arc<ShuffleTrees>)>> = Mutex::new(Vec::new());

/// Divides the keys into equal partitions, and names the receiver of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partitions {
    pub receivers: NodeSet,
    /// The number of partitions of each receiver, in ascending order. Empty if each has one.
    counts: Vec<u8>,
}

impl Partitions {
    /// Prefers the `candidates` with the fastest links.
    pub fn choose_evenly(graph: &Graph, candidates: &NodeSet) -> Self {
        let get_capacity = |node| -> f64 {
            let edges = graph.get_outgoing_edges(node).iter().filter(|edge| !edge.is_virtual());
            edges.map(|edge| edge.bytes_per_second).sum()
        };
        let mut shares = Vec::from_iter(candidates.iter().map(|node| (node, get_capacity(node))));
        let max_count = (MAX_VISITED_NODE_COUNT / graph.get_index_count()).max(MIN_RECEIVER_LIMIT);
        if shares.len() < MIN_PARTITION_COUNT {
            return Self::choose_by_weight(&shares);
        }
        shares.sort_by_key(|&(node, capacity)| (!capacity.to_bits(), mix_bits(node.0.into())));
        let receivers = shares.iter().take(max_count).map(|share| share.0).collect();
        Self { receivers, counts: Vec::new() }
    }

    /// Gives each receiver of `weights`, which are ascending by node, about its share of the keys.
    pub fn choose_by_weight(weights: &[(NodeId, f64)]) -> Self {
        let total_weight: f64 = weights.iter().map(|entry| entry.1).sum();
        let total_count = MIN_PARTITION_COUNT.max(4 * weights.len()) as f64;
        let count_partitions =
            |entry: &(NodeId, f64)| ((total_count * entry.1 / total_weight).round() as u8).max(1);
        Self {
            receivers: weights.iter().map(|entry| entry.0).collect(),
            counts: weights.iter().map(count_partitions).collect(),
        }
    }

    /// Returns the share of the partitions that `node` receives.
    pub fn get_share(&self, node: NodeId) -> f64 {
        let receivers = self.list_receivers();
        receivers.iter().filter(|&&receiver| receiver == node).count() as f64
            / receivers.len() as f64
    }

    /// Returns the receiver of each partition.
    pub fn list_receivers(&self) -> Vec<NodeId> {
        let counts = self.counts.iter().copied().chain(std::iter::repeat(1));
        let repeat = |(node, count): (NodeId, u8)| std::iter::repeat_n(node, count.into());
        self.receivers.iter().zip(counts).flat_map(repeat).collect()
    }
}

/// How a [`Graph`] differs from its topology, apart from its loads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GraphChanges {
    outages: Outages,
    /// The source, the target, the rate in percent, and the extra latency in milliseconds.
    slow_links: Vec<(NodeId, NodeId, u8, u16)>,
}

impl GraphChanges {
    pub fn new(topology: &Topology, graph: &Graph) -> Self {
        let mut changes = Self::default();
        let outages = &mut changes.outages;
        outages.dead_nodes = topology.list_nodes().difference(graph.get_nodes());
        for edge in graph.get_edges().iter().filter(|edge| edge.is_virtual()) {
            let (home, host) = (edge.source, edge.target);
            // If both ends have only this link, either may count as the home.
            let is_listed = outages.replica_hosts.contains(&(host, home));
            if graph.get_outgoing_edges(home).len() == 1 && !is_listed {
                outages.replica_hosts.push((home, host));
            }
        }
        let mut unlinked_nodes = outages.dead_nodes.clone();
        unlinked_nodes.extend(outages.replica_hosts.iter().map(|pair| pair.0));
        for link in topology.get_links() {
            if unlinked_nodes.contains(link.source) || unlinked_nodes.contains(link.target) {
                continue;
            }
            for (source, target) in [(link.source, link.target), (link.target, link.source)] {
                let Some(index) = graph.find_edge_index(source, target) else {
                    outages.dead_links.push((source, target));
                    break;
                };
                let edge = &graph.get_edges()[index];
                let percent = (100.0 * edge.bytes_per_second / link.get_bytes_per_second()).round();
                let delay = (1e3 * (edge.latency_seconds - link.latency.as_secs_f64())).round();
                if percent < 100.0 || delay > 0.0 {
                    changes.slow_links.push((source, target, percent as u8, delay as u16));
                }
            }
        }
        changes
    }

    fn build_graph(&self, topology: &Topology) -> Graph {
        let slow_links = self.slow_links.iter().map(|&(source, target, percent, delay)| {
            let slowdown = LinkSlowdown {
                rate_share: f64::from(percent.max(1)) / 100.0,
                extra_latency: Duration::from_millis(delay.into()),
            };
            ((source, target), slowdown)
        });
        Graph::with_slow_links(topology, &self.outages, &slow_links.collect())
    }
}

/// Each of `senders` has equally many bytes for each of `partitions`.
#[derive(Clone, Copy, Hash)]
pub struct ShuffleDemand<'a> {
    pub changes: &'a GraphChanges,
    pub senders: &'a NodeSet,
    pub partitions: &'a Partitions,
}

pub struct ShuffleTrees {
    pub graph: Graph,
    /// For each partition, the tree from all senders to its receiver.
    pub trees: Vec<Tree>,
    pub members: NodeSet,
    /// How long the busiest link takes for each byte of all senders together.
    pub seconds_per_byte: f64,
    /// The greatest latency from a sender to a receiver.
    pub latency_seconds: f64,
    pub hop_count: usize,
    /// Of all that a rank's messages depend on.
    pub digest: u64,
}

impl ShuffleDemand<'_> {
    fn compute_key(&self, topology: &Topology) -> u128 {
        let mut hasher = Xxh3Default::new();
        (self, topology.get_links(), topology.get_index_count()).hash(&mut hasher);
        hasher.digest128()
    }

    fn find_cached_trees(&self, topology: &Topology) -> Option<Arc<ShuffleTrees>> {
        let (key, mut cache) = (self.compute_key(topology), CACHE.lock());
        let index = cache.iter().position(|entry| entry.0 == key)?;
        cache[..=index].rotate_right(1);
        Some(cache[0].1.clone())
    }

    /// Returns `None` if a sender does not reach a receiver. Takes about 20 ms on 640 nodes, unless cached.
    pub fn compute_trees(&self, topology: &Topology) -> Option<Arc<ShuffleTrees>> {
        // The exchanges of a join usually need the same trees at the same time.
        static COMPUTATION: Mutex<()> = Mutex::new(());
        if let Some(trees) = self.find_cached_trees(topology) {
            return Some(trees);
        }
        let _computation = COMPUTATION.lock();
        if let Some(trees) = self.find_cached_trees(topology) {
            return Some(trees);
        }
        let trees = Arc::new(self.balance_trees(self.changes.build_graph(topology))?);
        let mut cache = CACHE.lock();
        cache.truncate(MAX_CACHED_COUNT - 1);
        cache.insert(0, (self.compute_key(topology), trees.clone()));
        Some(trees)
    }

    /// Returns each node's bytes for one partition, in any unit. If one of two receivers is the only sender,
    /// the other is assumed to send as many bytes back in a shuffle of its own. Both shuffles then compute the
    /// same trees, which share no busy link.
    fn list_sender_weights(&self, graph: &Graph) -> Vec<i32> {
        let (mut weights, receivers) =
            (vec![0; graph.get_index_count()], &self.partitions.receivers);
        if self.senders.len() == 1 && receivers.len() == 2 && self.senders.is_subset(receivers) {
            self.partitions.list_receivers().iter().for_each(|node| weights[node.index()] += 1);
        } else {
            self.senders.iter().for_each(|node| weights[node.index()] = 1);
        }
        weights
    }

    /// Grows each tree on lengths that rise with the 16th power of the other trees' load.
    fn balance_trees(&self, graph: Graph) -> Option<ShuffleTrees> {
        let (edges, receivers) = (graph.get_edges(), self.partitions.list_receivers());
        // The vectors are indexed by the edge from a parent to its child, and describe its reverse.
        let reverse_edges = || edges.iter().map(|edge| &edges[edge.reverse_index as usize]);
        let byte_seconds =
            Vec::from_iter(reverse_edges().map(|edge| edge.bytes_per_second.recip() as f32));
        let delays = Vec::from_iter(reverse_edges().enumerate().map(|(index, edge)| {
            let seconds =
                edge.latency_seconds + MAX_FRAME_PAYLOAD_BYTES as f64 / edge.bytes_per_second;
            seconds as f32 * (1.0 + 0.01 * compute_jitter(0, index))
        }));
        let delays = scale_delays(&delays, edges);
        let (mut search, mut lengths) = (BucketSearch::new(&graph), vec![0; edges.len()]);
        let (mut pair_counts, weights) =
            (vec![0i32; edges.len()], self.list_sender_weights(&graph));
        let compute_max_load = |pair_counts: &[i32]| {
            let loads = pair_counts.iter().zip(&byte_seconds);
            // The bits of nonnegative numbers have their order, and an integer maximum is vectorized.
            let bits = loads.map(|(&count, seconds)| (count as f32 * seconds).to_bits() as i32);
            f32::from_bits(bits.max().unwrap_or(0) as u32).max(f32::MIN_POSITIVE)
        };
        let mut loaded_trees: Vec<Vec<(u32, i32)>> = vec![Vec::new(); receivers.len()];
        let mut order = Vec::from_iter(0..receivers.len());
        order.sort_by_key(|&index| mix_bits(index as u64));
        for _ in 0..MIN_GROWN_TREE_COUNT.div_ceil(receivers.len().max(1)) {
            for &partition in &order {
                for (index, count) in std::mem::take(&mut loaded_trees[partition]) {
                    pair_counts[index as usize] -= count;
                }
                let scale = compute_max_load(&pair_counts).recip();
                let loads = pair_counts.iter().zip(&byte_seconds);
                for (length, ((&count, seconds), delay)) in
                    lengths.iter_mut().zip(loads.zip(&delays))
                {
                    // Smaller powers would be subnormal numbers, which are slow.
                    let load = (count as f32 * seconds * scale).max(MIN_LOAD);
                    let congestion = (0..4).fold(load, |power, _| power * power);
                    *length = round_to_integer(delay * (1.0 + CONGESTION_WEIGHT * congestion));
                }
                let edge_indexes = search.grow_tree(receivers[partition], &lengths);
                let tree = load_tree(&graph, receivers[partition], edge_indexes, &weights)?;
                tree.iter().for_each(|&(index, count)| pair_counts[index as usize] += count);
                loaded_trees[partition] = tree;
            }
        }
        let sent_weight: i32 = self.senders.iter().map(|node| weights[node.index()]).sum();
        let mut result = ShuffleTrees {
            trees: Vec::new(),
            members: self.partitions.receivers.clone(),
            seconds_per_byte: f64::from(compute_max_load(&pair_counts))
                / (receivers.len() * sent_weight as usize).max(1) as f64,
            latency_seconds: 0.0,
            hop_count: 0,
            digest: 0,
            graph: graph.clone(),
        };
        let mut hasher = Xxh3Default::new();
        edges
            .iter()
            .for_each(|edge| (edge.target, edge.latency_seconds.to_bits()).hash(&mut hasher));
        for (root, mut loaded_tree) in receivers.into_iter().zip(loaded_trees) {
            if self.senders.len() == 1 && self.senders.contains(root) {
                loaded_tree.clear();
            }
            let mut parents = vec![None; graph.get_index_count()];
            let mut distances = vec![(0.0, 0); graph.get_index_count()];
            for edge in loaded_tree.iter().rev().map(|&(index, _)| &edges[index as usize]) {
                let (seconds, hop_count) = distances[edge.source.index()];
                distances[edge.target.index()] = (seconds + edge.latency_seconds, hop_count + 1);
                result.latency_seconds = result.latency_seconds.max(seconds + edge.latency_seconds);
                result.hop_count = result.hop_count.max(hop_count + 1);
                parents[edge.target.index()] = Some(edge.source);
                result.members.insert(edge.target);
            }
            let indexes = loaded_tree.iter().map(|&(index, _)| mix_bits(index.into()));
            (root, indexes.fold(0, u64::wrapping_add)).hash(&mut hasher);
            result.trees.push(Tree { root, parents });
        }
        result.digest = hasher.digest();
        Some(result)
    }
}

/// Returns the `edge_indexes` that have senders behind them, with the sum of their `weights`, children first.
fn load_tree(
    graph: &Graph,
    root: NodeId,
    edge_indexes: &[u32],
    weights: &[i32],
) -> Option<Vec<(u32, i32)>> {
    let (mut sums, mut tree) = (weights.to_vec(), Vec::with_capacity(edge_indexes.len()));
    for &index in edge_indexes.iter().rev() {
        let edge = &graph.get_edges()[index as usize];
        let sum = sums[edge.target.index()];
        sums[edge.source.index()] += sum;
        tree.extend((sum > 0).then_some((index, sum)));
    }
    (sums[root.index()] == weights.iter().sum::<i32>()).then_some(tree)
}

/// Converts the `delays` of `edges` to lengths that a [`BucketSearch`] accepts under any congestion.
fn scale_delays(delays: &[f32], edges: &[Edge]) -> Vec<f32> {
    let physical_delays = delays.iter().zip(edges).filter(|(_, edge)| !edge.is_virtual());
    let least_delay = physical_delays.map(|(&delay, _)| delay).fold(f32::MAX, f32::min);
    let scale = |&delay: &f32| {
        (delay / least_delay).clamp(1.0, MAX_DELAY_RATIO) * BucketSearch::MIN_LENGTH as f32
    };
    delays.iter().map(scale).collect()
}

/// Unlike a cast, this is vectorized. `value` is from 0 to 2^23.
fn round_to_integer(value: f32) -> u32 {
    const OFFSET: f32 = (1 << 23) as f32;
    (value + OFFSET).to_bits() - OFFSET.to_bits()
}

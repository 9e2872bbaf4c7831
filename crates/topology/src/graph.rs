//! The effective graph that the planner sees: live links, failed-over homes and link loads.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cutwise_types::{NodeId, NodeSet};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Topology;
use crate::search::grow_tree;

/// The hop count to a node that no path reaches.
pub const UNREACHABLE: u16 = u16::MAX;

/// The capacity of a virtual link. It is finite so that flow arithmetic needs no special case.
pub(crate) const VIRTUAL_BYTES_PER_SECOND: f64 = 1e14;

/// The share of a saturated link that the scheduler still gives to one more query.
const MIN_AVAILABLE_SHARE: f64 = 0.2;

const MAX_CACHED_CUT_COUNT: usize = 1024;

/// What a [`Graph`] leaves out of its topology.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outages {
    pub dead_nodes: NodeSet,
    /// The endpoints of each dead link, in either order.
    pub dead_links: Vec<(NodeId, NodeId)>,
    /// Pairs of a home and the node that runs its rank. The home loses all its links, whether
    /// or not it is in `dead_nodes`, and gains a free virtual link to that node.
    pub replica_hosts: Vec<(NodeId, NodeId)>,
}

/// By source and target.
pub type SlowLinks = BTreeMap<(NodeId, NodeId), LinkSlowdown>;

/// How one direction of a link differs from its configuration.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkSlowdown {
    /// The share of the configured rate that it delivers, above 0.
    pub rate_share: f64,
    pub extra_latency: Duration,
}

impl Default for LinkSlowdown {
    fn default() -> Self {
        Self { rate_share: 1.0, extra_latency: Duration::ZERO }
    }
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub source: NodeId,
    pub target: NodeId,
    pub bytes_per_second: f64,
    pub latency_seconds: f64,
    /// The index of the opposite direction.
    pub(crate) reverse_index: u32,
}

impl Edge {
    pub fn is_virtual(&self) -> bool {
        self.bytes_per_second >= VIRTUAL_BYTES_PER_SECOND
    }
}

/// The part of a [`Graph`] that does not depend on load, shared by its clones.
#[derive(Debug)]
struct Structure {
    nodes: NodeSet,
    /// Ascending by source and target.
    edges: Vec<Edge>,
    /// The edges of node `i` are `edge_offsets[i]..edge_offsets[i + 1]`.
    edge_offsets: Vec<usize>,
    hop_counts: Vec<OnceLock<Box<[u16]>>>,
    latencies: Vec<OnceLock<Box<[f32]>>>,
    cut_capacities: Mutex<BTreeMap<(NodeId, NodeSet), f64>>,
}

/// A directed view of the live mesh. Clones are cheap and share their distance caches.
#[derive(Clone, Debug)]
pub struct Graph {
    structure: Arc<Structure>,
    /// The utilization of each edge. Empty until a load is set.
    loads: Vec<f32>,
}

impl Graph {
    /// Returns the graph in which every node and link is up and idle.
    pub fn new(topology: &Topology) -> Self {
        Self::with_outages(topology, &Outages::default())
    }

    pub fn with_outages(topology: &Topology, outages: &Outages) -> Self {
        Self::with_slow_links(topology, outages, &SlowLinks::new())
    }

    pub fn with_slow_links(topology: &Topology, outages: &Outages, slow_links: &SlowLinks) -> Self {
        let homes: NodeSet = outages.replica_hosts.iter().map(|&(home, _)| home).collect();
        let mut nodes = topology.list_nodes().difference(&outages.dead_nodes.union(&homes));
        let mut edges = Vec::with_capacity(2 * topology.get_links().len());
        let mut add_edge = |source, target, bytes_per_second, latency_seconds| {
            edges.push(Edge { source, target, bytes_per_second, latency_seconds, reverse_index: 0 })
        };
        for link in topology.get_links() {
            let directions = [(link.source, link.target), (link.target, link.source)];
            let is_live = directions
                .iter()
                .all(|pair| nodes.contains(pair.0) && !outages.dead_links.contains(pair));
            let rate = link.get_bytes_per_second().min(VIRTUAL_BYTES_PER_SECOND / 2.0);
            for (source, target) in directions.into_iter().filter(|_| is_live) {
                let slowdown = slow_links.get(&(source, target)).copied().unwrap_or_default();
                let latency = link.latency + slowdown.extra_latency;
                add_edge(source, target, rate * slowdown.rate_share, latency.as_secs_f64());
            }
        }
        for &(home, host) in &outages.replica_hosts {
            if topology.contains(home) && nodes.contains(host) && !homes.contains(host) {
                nodes.insert(home);
                add_edge(home, host, VIRTUAL_BYTES_PER_SECOND, 0.0);
                add_edge(host, home, VIRTUAL_BYTES_PER_SECOND, 0.0);
            }
        }
        let structure = Structure::new(nodes, edges, topology.get_index_count());
        Self { structure: Arc::new(structure), loads: Vec::new() }
    }

    /// Returns the number of node indexes, including those of dead and removed nodes.
    pub fn get_index_count(&self) -> usize {
        self.structure.hop_counts.len()
    }

    /// Returns the live nodes and the homes that are attached to them.
    pub fn get_nodes(&self) -> &NodeSet {
        &self.structure.nodes
    }

    /// Returns every edge. Per-edge vectors use the indexes of this slice.
    pub fn get_edges(&self) -> &[Edge] {
        &self.structure.edges
    }

    pub fn get_outgoing_edges(&self, node: NodeId) -> &[Edge] {
        &self.get_edges()[self.get_edge_range(node)]
    }

    pub(crate) fn get_edge_range(&self, node: NodeId) -> Range<usize> {
        let offsets = &self.structure.edge_offsets;
        offsets.get(node.index() + 1).map_or(0..0, |&end| offsets[node.index()]..end)
    }

    pub fn find_edge_index(&self, source: NodeId, target: NodeId) -> Option<usize> {
        let edges = self.get_outgoing_edges(source);
        let offset = edges.binary_search_by_key(&target, |edge| edge.target).ok()?;
        Some(self.get_edge_range(source).start + offset)
    }

    /// Sets the share, from 0 to 1, of the direction's capacity that other traffic uses. A link
    /// that is not in the graph is ignored.
    pub fn set_load(&mut self, source: NodeId, target: NodeId, utilization: f64) {
        if let Some(index) = self.find_edge_index(source, target) {
            self.loads.resize(self.structure.edges.len(), 0.0);
            self.loads[index] = utilization.clamp(0.0, 1.0) as f32;
        }
    }

    pub fn without_loads(&self) -> Self {
        Self { structure: self.structure.clone(), loads: Vec::new() }
    }

    /// Returns the rate that a new transfer can expect on an edge under its load.
    pub fn get_available_rate(&self, edge_index: usize) -> f64 {
        let load = f64::from(self.loads.get(edge_index).copied().unwrap_or(0.0));
        self.get_edges()[edge_index].bytes_per_second * (1.0 - load * (1.0 - MIN_AVAILABLE_SHARE))
    }

    /// Returns the idle bytes per second of [`Self::find_cut_around`], cached.
    pub fn get_cut_capacity(&self, node: NodeId, others: &NodeSet) -> f64 {
        let mut cache = self.structure.cut_capacities.lock();
        if cache.len() >= MAX_CACHED_CUT_COUNT {
            cache.clear();
        }
        let compute = || self.find_cut_around(node, others).bytes_per_second;
        *cache.entry((node, others.clone())).or_insert_with(compute)
    }

    /// Returns the fewest physical links from `source` to each node, or [`UNREACHABLE`].
    pub fn get_hop_counts(&self, source: NodeId) -> &[u16] {
        self.structure.hop_counts[source.index()].get_or_init(|| self.compute_hop_counts(source))
    }

    pub fn get_hop_count(&self, source: NodeId, target: NodeId) -> Option<usize> {
        let hop_count = *self.get_hop_counts(source).get(target.index())?;
        (hop_count != UNREACHABLE).then_some(hop_count.into())
    }

    /// Returns the least one-way latency in seconds from `source` to each node, or infinity.
    pub fn get_latencies(&self, source: NodeId) -> &[f32] {
        self.structure.latencies[source.index()].get_or_init(|| {
            let get_length = |index: usize| (self.get_edges()[index].latency_seconds as f32, 0.0);
            grow_tree(self, source, self.get_nodes(), get_length).distances.into()
        })
    }

    /// Returns the nodes that a path connects to `source`, which is one of them.
    pub fn list_reachable(&self, source: NodeId) -> NodeSet {
        let hop_counts = self.get_hop_counts(source);
        self.get_nodes().iter().filter(|node| hop_counts[node.index()] != UNREACHABLE).collect()
    }

    /// Returns the hop count from `source` to the farthest reachable node of `targets`.
    pub fn get_eccentricity(&self, source: NodeId, targets: &NodeSet) -> usize {
        targets.iter().filter_map(|target| self.get_hop_count(source, target)).max().unwrap_or(0)
    }

    /// Returns the largest hop count between two connected nodes.
    pub fn compute_diameter(&self) -> usize {
        let nodes = self.get_nodes();
        nodes.iter().map(|node| self.get_eccentricity(node, nodes)).max().unwrap_or(0)
    }

    /// Returns a node, not necessarily of `targets`, with the fewest hops to its farthest target.
    /// Returns `None` if `targets` is empty or not connected.
    ///
    /// The distances to a few targets bound every node's eccentricity from below. The node with
    /// the least bound is a centre if its bound is exact; otherwise its farthest target is added.
    pub fn find_centre(&self, targets: &NodeSet) -> Option<NodeId> {
        let mut bounds = self.get_hop_counts(targets.first()?).to_vec();
        if targets.iter().any(|target| bounds[target.index()] == UNREACHABLE) {
            return None;
        }
        loop {
            let candidate = self.get_nodes().iter().min_by_key(|&node| {
                (bounds[node.index()], std::cmp::Reverse(self.get_edge_range(node).len()))
            })?;
            let hop_counts = self.get_hop_counts(candidate);
            let farthest = targets.iter().max_by_key(|target| hop_counts[target.index()])?;
            if hop_counts[farthest.index()] == bounds[candidate.index()] {
                return Some(candidate);
            }
            for (bound, &hop_count) in bounds.iter_mut().zip(self.get_hop_counts(farthest)) {
                *bound = hop_count.max(*bound);
            }
        }
    }

    fn compute_hop_counts(&self, source: NodeId) -> Box<[u16]> {
        let mut hop_counts = vec![UNREACHABLE; self.get_index_count()];
        hop_counts[source.index()] = 0;
        let mut queue = VecDeque::from([source]);
        // A virtual link always ends in a leaf, so its zero length does not affect the order.
        while let Some(node) = queue.pop_front() {
            for edge in self.get_outgoing_edges(node) {
                if hop_counts[edge.target.index()] == UNREACHABLE {
                    let length = u16::from(!edge.is_virtual());
                    hop_counts[edge.target.index()] = hop_counts[node.index()] + length;
                    queue.push_back(edge.target);
                }
            }
        }
        hop_counts.into()
    }
}

impl Structure {
    fn new(nodes: NodeSet, mut edges: Vec<Edge>, index_count: usize) -> Self {
        edges.sort_by_key(|edge| (edge.source, edge.target));
        for index in 0..edges.len() {
            let reverse = (edges[index].target, edges[index].source);
            edges[index].reverse_index =
                edges.partition_point(|edge| (edge.source, edge.target) < reverse) as u32;
        }
        let edge_offsets = (0..=index_count)
            .map(|index| edges.partition_point(|edge| edge.source.index() < index))
            .collect();
        Self {
            cut_capacities: Mutex::default(),
            nodes,
            edges,
            edge_offsets,
            hop_counts: vec![OnceLock::new(); index_count],
            latencies: vec![OnceLock::new(); index_count],
        }
    }
}

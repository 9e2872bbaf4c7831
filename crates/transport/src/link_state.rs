//! One node's view of which links and nodes are up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cutwise_topology::{LinkSlowdown, Outages, SlowLinks, Topology};
use cutwise_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::delay_estimator::LinkDelay;
use crate::link::LinkParameters;
use crate::rate_estimator::FULL_RATE_PERCENT;

/// The load level of a saturated link.
pub(crate) const MAX_LOAD_LEVEL: u8 = 4;
/// The delay of a silent link: about the time until it is declared down.
const SILENCE_DELAY: Duration = Duration::from_secs(1);
/// The share of its rate that an intermittent link is planned with.
const INTERMITTENT_RATE_SHARE: f64 = 0.125;

/// Differs between the runs of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId(pub(crate) [u8; 4]);

/// What a node says about itself. It lists only exceptions, so a healthy node's takes ten bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NodeStatus {
    pub process_id: ProcessId,
    pub is_unreadable: bool,
    pub down_neighbours: NodeSet,
    /// The neighbours whose heartbeat is overdue, although their link is still up.
    pub silent_neighbours: NodeSet,
    /// The nonzero load levels of the node's outgoing links.
    pub load_levels: Vec<(NodeId, u8)>,
    /// The measured rates of the outgoing links that are slower than configured.
    pub rate_percents: Vec<(NodeId, u8)>,
    /// The live links that take longer than configured.
    pub delays: Vec<(NodeId, LinkDelay)>,
}

/// An immutable snapshot. Its paths are computed on first use.
#[derive(Clone)]
pub struct LinkState {
    node: NodeId,
    version: u64,
    topology: Arc<Topology>,
    hops: Arc<Hops>,
    /// The nodes whose status is known. The links of other nodes count as down.
    known_nodes: NodeSet,
    /// Indexed by node.
    process_ids: Arc<Vec<ProcessId>>,
    unreadable_nodes: NodeSet,
    down_neighbours: Arc<BTreeMap<NodeId, NodeSet>>,
    load_levels: Arc<BTreeMap<NodeId, Vec<(NodeId, u8)>>>,
    rate_percents: Arc<BTreeMap<NodeId, Vec<(NodeId, u8)>>>,
    delays: Arc<BTreeMap<NodeId, Vec<(NodeId, LinkDelay)>>>,
    silent_neighbours: Arc<BTreeMap<NodeId, NodeSet>>,
    suspected_nodes: NodeSet,
    /// `hops` with the extra delays.
    measured_hops: Arc<OnceLock<Arc<Hops>>>,
    paths: Arc<OnceLock<ShortestPaths>>,
    bypass: Arc<OnceLock<Arc<LinkState>>>,
}

/// Each node's neighbours, with the nanoseconds that a full frame takes to reach them.
type Hops = [Vec<(NodeId, u64)>];

struct ShortestPaths {
    reachable_nodes: NodeSet,
    /// The first hop and the hop count, indexed by destination.
    routes: Vec<Option<(NodeId, u16)>>,
    /// The nanoseconds of a full frame on each of those routes.
    times: Vec<u64>,
}

impl LinkState {
    pub(crate) fn new(node: NodeId, topology: Arc<Topology>) -> Self {
        Self {
            node,
            version: 0,
            hops: list_hops(&topology),
            topology,
            known_nodes: NodeSet::new(),
            process_ids: Arc::default(),
            unreadable_nodes: NodeSet::new(),
            down_neighbours: Arc::default(),
            load_levels: Arc::default(),
            rate_percents: Arc::default(),
            delays: Arc::default(),
            silent_neighbours: Arc::default(),
            suspected_nodes: NodeSet::new(),
            measured_hops: Arc::default(),
            paths: Arc::default(),
            bypass: Arc::default(),
        }
    }

    /// Increases when a link, a delay, a node's state or the topology changes, but not a load or rate.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Whether the link exists and works in both directions. The answer can be stale if neither
    /// end is reachable.
    pub fn is_link_up(&self, first: NodeId, second: NodeId) -> bool {
        self.is_reported_up(first, second) && self.topology.find_link(first, second).is_some()
    }

    /// Whether one end advertises that it hears nothing from the other.
    pub(crate) fn is_link_silent(&self, first: NodeId, second: NodeId) -> bool {
        let is_reported = |node, neighbour| {
            self.silent_neighbours.get(&node).is_some_and(|nodes| nodes.contains(neighbour))
        };
        is_reported(first, second) || is_reported(second, first)
    }

    /// Names the latest known run of `node`.
    pub fn get_process_id(&self, node: NodeId) -> ProcessId {
        self.process_ids.get(node.index()).copied().unwrap_or_default()
    }

    /// The nodes connected to this node by live links, itself included.
    pub fn get_reachable_nodes(&self) -> &NodeSet {
        &self.get_paths().reachable_nodes
    }

    /// Computes no paths if `node` is a live neighbour.
    pub fn is_reachable(&self, node: NodeId) -> bool {
        self.is_link_up(self.node, node) || self.get_reachable_nodes().contains(node)
    }

    /// The nodes whose own fragments are not readable yet.
    pub fn get_unreadable_nodes(&self) -> &NodeSet {
        &self.unreadable_nodes
    }

    /// The other nodes that two neighbours, or their only one, find silent. One silent link alone is
    /// mostly a lost packet.
    pub fn get_suspected_nodes(&self) -> &NodeSet {
        &self.suspected_nodes
    }

    /// Returns the state in which the suspected nodes are down, if there are any. Its version differs
    /// from that of every other state.
    pub fn get_bypass(&self) -> Option<&Arc<Self>> {
        let build_bypass = || {
            let mut bypass = self.clone();
            for node in std::mem::take(&mut bypass.suspected_nodes).iter() {
                let neighbours = self.topology.get_neighbours(node).iter().copied().collect();
                set_unless_default(&mut bypass.down_neighbours, node, &neighbours);
            }
            bypass.discard_paths();
            Arc::new(Self { version: !self.version, ..bypass })
        };
        (!self.suspected_nodes.is_empty()).then(|| self.bypass.get_or_init(build_bypass))
    }

    /// Returns the unreachable nodes and the dead links between reachable nodes.
    pub fn list_outages(&self) -> Outages {
        let reachable = self.get_reachable_nodes();
        let pairs = self
            .down_neighbours
            .iter()
            .flat_map(|(&node, down)| down.iter().map(move |other| (node, other)));
        Outages {
            dead_nodes: self.topology.list_nodes().difference(reachable),
            dead_links: pairs
                .filter(|pair| reachable.contains(pair.0) && reachable.contains(pair.1))
                .collect(),
            replica_hosts: Vec::new(),
        }
    }

    /// The coarse utilization, 0 to 1, of the link from `source` to `target`, without background
    /// traffic. It lags by a few seconds.
    pub fn get_load(&self, source: NodeId, target: NodeId) -> f64 {
        let mut levels = self.load_levels.get(&source).into_iter().flatten();
        let level = levels.find(|(neighbour, _)| *neighbour == target).map_or(0, |entry| entry.1);
        f64::from(level.min(MAX_LOAD_LEVEL)) / f64::from(MAX_LOAD_LEVEL)
    }

    /// The link directions that were measured to be slower than configured.
    pub fn list_slow_links(&self) -> SlowLinks {
        let mut slow_links = SlowLinks::new();
        for (source, target) in self.list_delayed_directions() {
            let is_intermittent = self.is_link_intermittent(source, target);
            let slowdown = LinkSlowdown {
                rate_share: if is_intermittent { INTERMITTENT_RATE_SHARE } else { 1.0 },
                extra_latency: self.get_extra_delay(source, target),
            };
            slow_links.insert((source, target), slowdown);
        }
        for (&source, percents) in self.rate_percents.iter() {
            for &(target, percent) in percents {
                let share = f64::from(percent.max(1)) / f64::from(FULL_RATE_PERCENT);
                let slowdown = slow_links.entry((source, target)).or_default();
                slowdown.rate_share = slowdown.rate_share.min(share);
            }
        }
        slow_links
    }

    /// Returns how much longer than configured a message takes on a link, in either direction.
    pub fn get_extra_delay(&self, first: NodeId, second: NodeId) -> Duration {
        if self.is_link_silent(first, second) {
            return SILENCE_DELAY;
        }
        let milliseconds = self.find_delays(first, second).map(|delay| delay.extra_milliseconds);
        Duration::from_millis(milliseconds.max().unwrap_or(0).into())
    }

    /// Whether most messages on a link wait for a stalled process or path.
    pub fn is_link_intermittent(&self, first: NodeId, second: NodeId) -> bool {
        self.find_delays(first, second).any(|delay| delay.is_intermittent)
    }

    /// Yields what the two ends advertise about a link.
    fn find_delays(&self, first: NodeId, second: NodeId) -> impl Iterator<Item = LinkDelay> {
        [(first, second), (second, first)].into_iter().filter_map(|(node, neighbour)| {
            Some(self.delays.get(&node)?.iter().find(|entry| entry.0 == neighbour)?.1)
        })
    }

    fn list_delayed_directions(&self) -> BTreeSet<(NodeId, NodeId)> {
        let delayed_links = (self.delays.iter())
            .flat_map(|(&node, delays)| delays.iter().map(move |entry| (node, entry.0)));
        let silent_links = (self.silent_neighbours.iter())
            .flat_map(|(&node, neighbours)| neighbours.iter().map(move |other| (node, other)));
        let links = delayed_links.chain(silent_links);
        links.flat_map(|(first, second)| [(first, second), (second, first)]).collect()
    }

    /// The hops of the fastest live path, or `None` if `node` is unreachable.
    pub fn get_hop_count(&self, node: NodeId) -> Option<u16> {
        self.get_route(node).map(|(_, hop_count)| hop_count)
    }

    pub fn get_first_hop(&self, destination: NodeId) -> Option<NodeId> {
        let detour = self.get_bypass().and_then(|bypass| bypass.get_route(destination));
        detour.or_else(|| self.get_route(destination)).map(|(first_hop, _)| first_hop)
    }

    /// Whether every link of every fastest path to `destination` in `earlier` is still up. A request
    /// and its reply may each take any of those paths.
    pub(crate) fn keeps_paths(&self, earlier: &Self, destination: NodeId) -> bool {
        let times = &earlier.get_paths().times;
        let (mut frontier, mut visited) = (vec![destination], NodeSet::single(destination));
        while let Some(node) = frontier.pop() {
            for &(previous, hop_time) in earlier.get_hops().get(node.index()).into_iter().flatten()
            {
                if earlier.is_reported_up(previous, node)
                    && times[previous.index()].checked_add(hop_time) == Some(times[node.index()])
                {
                    if !self.is_link_up(previous, node) {
                        return false;
                    }
                    frontier.extend(visited.insert(previous).then_some(previous));
                }
            }
        }
        true
    }

    pub(crate) fn get_known_nodes(&self) -> &NodeSet {
        &self.known_nodes
    }

    pub(crate) fn get_status(&self, node: NodeId) -> NodeStatus {
        NodeStatus {
            process_id: self.get_process_id(node),
            is_unreadable: self.unreadable_nodes.contains(node),
            down_neighbours: self.down_neighbours.get(&node).cloned().unwrap_or_default(),
            silent_neighbours: self.silent_neighbours.get(&node).cloned().unwrap_or_default(),
            load_levels: self.load_levels.get(&node).cloned().unwrap_or_default(),
            delays: self.delays.get(&node).cloned().unwrap_or_default(),
            rate_percents: self.rate_percents.get(&node).cloned().unwrap_or_default(),
        }
    }

    /// Returns the previous status, if there was one.
    pub(crate) fn set_status(&mut self, node: NodeId, status: &NodeStatus) -> Option<NodeStatus> {
        let previous = self.get_status(node);
        let is_new = self.known_nodes.insert(node);
        if is_new || status.down_neighbours != previous.down_neighbours {
            set_unless_default(&mut self.down_neighbours, node, &status.down_neighbours);
            self.discard_paths();
        }
        if status.process_id != previous.process_id {
            let process_ids = Arc::make_mut(&mut self.process_ids);
            process_ids.resize(process_ids.len().max(node.index() + 1), ProcessId::default());
            process_ids[node.index()] = status.process_id;
            self.version += 1;
        }
        self.version += u64::from(match status.is_unreadable {
            true => self.unreadable_nodes.insert(node),
            false => self.unreadable_nodes.remove(node),
        });
        if status.load_levels != previous.load_levels {
            set_unless_default(&mut self.load_levels, node, &status.load_levels);
        }
        if status.rate_percents != previous.rate_percents {
            set_unless_default(&mut self.rate_percents, node, &status.rate_percents);
        }
        if status.silent_neighbours != previous.silent_neighbours
            || status.delays != previous.delays
        {
            set_unless_default(&mut self.silent_neighbours, node, &status.silent_neighbours);
            set_unless_default(&mut self.delays, node, &status.delays);
            self.discard_paths();
        }
        self.update_suspected_nodes();
        (!is_new).then_some(previous)
    }

    fn update_suspected_nodes(&mut self) {
        let is_suspected = |&node: &NodeId| {
            let neighbours = self.hops.get(node.index()).map_or(&[][..], Vec::as_slice);
            let is_listed = |reports: &BTreeMap<NodeId, NodeSet>, neighbour| {
                reports.get(&neighbour).is_some_and(|nodes| nodes.contains(node))
            };
            // The last report of a dead neighbour stays in the database.
            let live_neighbours = neighbours.iter().filter(|hop| self.is_reported_up(hop.0, node));
            let (silent, others): (Vec<&_>, Vec<&_>) =
                live_neighbours.partition(|hop| is_listed(&self.silent_neighbours, hop.0));
            node != self.node && (silent.len() >= 2 || (silent.len() == 1 && others.is_empty()))
        };
        let silent_nodes = self.silent_neighbours.values().flat_map(NodeSet::iter);
        let suspected_nodes: NodeSet = silent_nodes.filter(is_suspected).collect();
        if suspected_nodes != self.suspected_nodes {
            (self.suspected_nodes, self.bypass) = (suspected_nodes, Arc::default());
            self.version += 1;
        }
    }

    pub(crate) fn set_topology(&mut self, topology: Arc<Topology>) {
        self.hops = list_hops(&topology);
        self.topology = topology;
        self.discard_paths();
        self.update_suspected_nodes();
    }

    fn discard_paths(&mut self) {
        self.version += 1;
        (self.measured_hops, self.paths, self.bypass) = Default::default();
    }

    /// Yields each link of `node` that is up and not silent: the index and the name of its neighbour, and the nanoseconds of
    /// a full frame.
    pub(crate) fn iterate_live_hops(
        &self,
        node: NodeId,
    ) -> impl Iterator<Item = (usize, NodeId, u64)> {
        let hops = self.get_hops()[node.index()].iter().enumerate();
        hops.map(|(port, &(neighbour, hop_time))| (port, neighbour, hop_time)).filter(move |hop| {
            self.is_reported_up(node, hop.1) && !self.is_link_silent(node, hop.1)
        })
    }

    fn is_reported_up(&self, first: NodeId, second: NodeId) -> bool {
        let reports_up = |node, neighbour| {
            self.known_nodes.contains(node)
                && !self.down_neighbours.get(&node).is_some_and(|down| down.contains(neighbour))
        };
        reports_up(first, second) && reports_up(second, first)
    }

    fn get_route(&self, destination: NodeId) -> Option<(NodeId, u16)> {
        *self.get_paths().routes.get(destination.index())?
    }

    fn get_hops(&self) -> &Hops {
        if self.delays.is_empty() && self.silent_neighbours.is_empty() {
            return &self.hops;
        }
        self.measured_hops.get_or_init(|| {
            let mut hops = self.hops.to_vec();
            for (source, target) in self.list_delayed_directions() {
                let node_hops = hops.get_mut(source.index()).into_iter().flatten();
                for (_, hop_time) in node_hops.filter(|(neighbour, _)| *neighbour == target) {
                    *hop_time += self.get_extra_delay(source, target).as_nanos() as u64;
                }
            }
            hops.into()
        })
    }

    fn get_paths(&self) -> &ShortestPaths {
        self.paths.get_or_init(|| self.compute_paths())
    }

    /// Runs Dijkstra's algorithm on the live links, weighted by the time of a full frame.
    fn compute_paths(&self) -> ShortestPaths {
        let mut routes = vec![None; self.topology.get_index_count()];
        let mut times = vec![u64::MAX; routes.len()];
        let mut reachable_nodes = NodeSet::single(self.node);
        let mut frontier = BinaryHeap::from([Reverse((0u64, self.node, self.node, 0))]);
        while let Some(Reverse((time, node, first_hop, hop_count))) = frontier.pop() {
            let Some(route @ None) = routes.get_mut(node.index()) else { continue };
            *route = Some((first_hop, hop_count));
            times[node.index()] = time;
            reachable_nodes.insert(node);
            for &(neighbour, hop_time) in &self.get_hops()[node.index()] {
                let time = time.saturating_add(hop_time);
                if time <= times[neighbour.index()] && self.is_reported_up(node, neighbour) {
                    times[neighbour.index()] = time;
                    let first_hop = if hop_count == 0 { neighbour } else { first_hop };
                    frontier.push(Reverse((time, neighbour, first_hop, hop_count + 1)));
                }
            }
        }
        ShortestPaths { reachable_nodes, routes, times }
    }
}

fn list_hops(topology: &Topology) -> Arc<Hops> {
    let list_node_hops = |index: usize| -> Vec<(NodeId, u64)> {
        list_neighbours(topology, NodeId(index as u16))
            .map(|(neighbour, parameters)| (neighbour, parameters.get_hop_time().as_nanos() as u64))
            .collect()
    };
    (0..topology.get_index_count()).map(list_node_hops).collect()
}

pub(crate) fn list_neighbours(
    topology: &Topology,
    node: NodeId,
) -> impl Iterator<Item = (NodeId, LinkParameters)> {
    topology.get_neighbours(node).iter().filter_map(move |&neighbour| {
        Some((neighbour, LinkParameters::new(topology.find_link(node, neighbour)?)))
    })
}

fn set_unless_default<T: Clone + Default + PartialEq>(
    map: &mut Arc<BTreeMap<NodeId, T>>,
    node: NodeId,
    value: &T,
) {
    if *value != T::default() {
        Arc::make_mut(map).insert(node, value.clone());
    } else if map.contains_key(&node) {
        Arc::make_mut(map).remove(&node);
    }
}

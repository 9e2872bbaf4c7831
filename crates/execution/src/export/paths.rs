//! Chooses the sender and the path of an export's next block. Performs no I/O.
//!
//! Each link has a window of requested bytes. The next block is that of the host with the most
//! remaining bytes among those that have a path of open windows. So all links of the narrowest cut stay
//! busy, a host behind a slow link starts early, and the paths follow the links that are up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use cutwise_topology::Topology;
use cutwise_types::{NodeId, NodeSet};

/// Covers a request and its block on a path of 30 hops. A fault loses at most this much transfer time.
const WINDOW_SECONDS: f64 = 2.0;
const MAX_WINDOW_BYTES: f64 = (2 << 20) as f64;
/// On a slow link, the next block is then on its way while one arrives.
const MIN_WINDOW_BLOCK_COUNT: usize = 2;
/// Bounds the memory of the blocks in transit, on any node.
const MAX_REQUESTED_BYTES: usize = 16 << 20;
/// A relay forwards a block in messages of this size.
pub(super) const PIECE_BYTES: usize = 6 * cutwise_transport::MAX_FRAME_PAYLOAD_BYTES - 150;

/// The nodes from the coordinator to a sender's host.
pub(super) type Path = Vec<NodeId>;

pub(super) struct PathScheduler<'a> {
    topology: &'a Topology,
    root: NodeId,
    /// The nodes that run their own rank, and so can forward a block.
    pub relays: NodeSet,
    /// By the receiving and the sending end of a link, its requested blocks and their bytes.
    link_loads: BTreeMap<(NodeId, NodeId), (usize, usize)>,
    requested_bytes: usize,
}

impl<'a> PathScheduler<'a> {
    pub fn new(topology: &'a Topology, root: NodeId, relays: NodeSet) -> Self {
        Self { topology, root, relays, link_loads: BTreeMap::new(), requested_bytes: 0 }
    }

    /// `hosts` has the host and the remaining bytes of each sender. Returns `None` only while some
    /// block is in transit, or if no bytes remain.
    pub fn choose_sender(
        &self,
        hosts: impl Iterator<Item = (NodeId, NodeId, usize)>,
        is_link_up: impl Fn(NodeId, NodeId) -> bool,
    ) -> Option<(NodeId, Path)> {
        if self.requested_bytes >= MAX_REQUESTED_BYTES {
            return None;
        }
        let predecessors = self.find_open_paths(is_link_up);
        let rank_sender = |(sender, host, byte_count): (NodeId, NodeId, usize)| {
            let has_path = host == self.root || predecessors[host.index()].is_some();
            (byte_count > 0).then_some((has_path, byte_count, sender, host))
        };
        let (has_path, _, sender, host) = hosts.filter_map(rank_sender).max()?;
        if !has_path {
            // The mesh routes the block through nodes outside the job.
            return (self.requested_bytes == 0).then(|| (sender, vec![self.root, host]));
        }
        let mut path =
            Vec::from_iter(std::iter::successors(Some(host), |node| predecessors[node.index()]));
        path.reverse();
        Some((sender, path))
    }

    /// Returns each node's predecessor on its fastest path of open windows, by Dijkstra's algorithm.
    fn find_open_paths(&self, is_link_up: impl Fn(NodeId, NodeId) -> bool) -> Vec<Option<NodeId>> {
        let node_count = self.topology.get_index_count();
        let (mut predecessors, mut times) = (vec![None; node_count], vec![u64::MAX; node_count]);
        let mut queue = BinaryHeap::from([Reverse((0, self.root))]);
        times[self.root.index()] = 0;
        while let Some(Reverse((microseconds, node))) = queue.pop() {
            if microseconds > times[node.index()] {
                continue;
            }
            // The mesh routes a message through a node that is no relay, such as a restarted one, if
            // that is the only shortest path between two relays.
            let can_forward = |source: NodeId| {
                self.relays.contains(node)
                    || predecessors[node.index()].is_some_and(|target| {
                        let mut others = self.topology.get_neighbours(source).iter();
                        self.relays.contains(target)
                            && !others.any(|&other| {
                                other != node
                                    && is_link_up(source, other)
                                    && (other == target || is_link_up(other, target))
                            })
                    })
            };
            let mut neighbours = self.topology.get_neighbours(node).to_vec();
            neighbours.retain(|&neighbour| can_forward(neighbour));
            for neighbour in neighbours {
                let Some(link) = self.topology.find_link(node, neighbour) else { continue };
                let rate = link.get_bytes_per_second();
                let (block_count, byte_count) =
                    self.link_loads.get(&(node, neighbour)).copied().unwrap_or_default();
                let is_open = block_count < MIN_WINDOW_BLOCK_COUNT
                    || (byte_count as f64) < MAX_WINDOW_BYTES.min(WINDOW_SECONDS * rate);
                let seconds = link.latency.as_secs_f64() + (byte_count + PIECE_BYTES) as f64 / rate;
                let time = microseconds + 1 + (1e6 * seconds) as u64;
                if time < times[neighbour.index()] && is_open && is_link_up(node, neighbour) {
                    (times[neighbour.index()], predecessors[neighbour.index()]) =
                        (time, Some(node));
                    queue.push(Reverse((time, neighbour)));
                }
            }
        }
        predecessors
    }

    /// Returns the ranks that a block on `path` is sent to, last first.
    pub fn list_waypoints(&self, path: &Path) -> Vec<NodeId> {
        let nodes = path[..(path.len() - 1).max(1)].iter().copied();
        nodes.filter(|&node| self.relays.contains(node)).collect()
    }

    pub fn record_request(&mut self, path: &Path, byte_count: usize) {
        self.requested_bytes += byte_count;
        for link in path.windows(2) {
            let load = self.link_loads.entry((link[0], link[1])).or_default();
            *load = (load.0 + 1, load.1 + byte_count);
        }
    }

    pub fn record_arrival(&mut self, path: &Path, byte_count: usize) {
        self.requested_bytes -= byte_count;
        for link in path.windows(2) {
            let load = self.link_loads.entry((link[0], link[1])).or_default();
            *load = (load.0 - 1, load.1 - byte_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the waypoints of the blocks of node 3, each of which fills its windows.
    fn list_waypoints(links: &[(usize, usize)], relays: &[u16]) -> Vec<Vec<u16>> {
        let topology = Topology::from_pairs(5, links).unwrap();
        let relays = relays.iter().copied().map(NodeId).collect();
        let mut paths = PathScheduler::new(&topology, NodeId(0), relays);
        let request_block = || {
            let is_link_up = |first, second| topology.find_link(first, second).is_some();
            let (_, path) =
                paths.choose_sender([(NodeId(3), NodeId(3), 1)].into_iter(), is_link_up)?;
            (0..MIN_WINDOW_BLOCK_COUNT).for_each(|_| paths.record_request(&path, 2 << 20));
            Some(paths.list_waypoints(&path).iter().map(|node| node.0).collect())
        };
        std::iter::from_fn(request_block).collect()
    }

    #[test]
    fn blocks_use_every_link_of_the_cut_also_through_a_node_without_a_rank() {
        let links = [(0, 1), (1, 3), (0, 2), (2, 4), (4, 3)];
        assert_eq!(list_waypoints(&links, &[0, 1, 2, 3, 4]), [vec![0, 1], vec![0, 2, 4]]);
        assert_eq!(list_waypoints(&links, &[0, 1, 3, 4]), [vec![0, 1], vec![0, 4]]);
        assert_eq!(list_waypoints(&links, &[0, 3]), [vec![0]]);
    }
}

//! The configured mesh: its nodes and links, as stored in the catalog.

use std::time::Duration;

use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use serde::{Deserialize, Serialize};

/// The most node indexes of a topology, removed nodes included.
pub const MAX_NODE_COUNT: usize = 16_384;

/// A full-duplex link. Invariant: `source < target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub source: NodeId,
    pub target: NodeId,
    /// The rate of each direction.
    pub bandwidth_bps: u64,
    /// The one-way delay.
    pub latency: Duration,
}

impl Link {
    pub fn get_bytes_per_second(&self) -> f64 {
        self.bandwidth_bps as f64 / 8.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Node {
    pub name: String,
    pub address: Option<String>,
    pub is_removed: bool,
}

/// The serialized part of a [`Topology`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredTopology {
    pub nodes: Vec<Node>,
    /// Ascending by endpoints, with at most one link for each pair.
    pub links: Vec<Link>,
}

/// A validated, connected mesh. A removed node keeps its index and has no links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "StoredTopology", into = "StoredTopology")]
pub struct Topology {
    pub(crate) stored: StoredTopology,
    /// Indexed by node; each list is ascending.
    neighbours: Vec<Vec<NodeId>>,
    /// The nodes that are not removed, ascending by name.
    nodes_by_name: Vec<NodeId>,
}

impl Topology {
    /// Returns the number of node indexes, including those of removed nodes.
    pub fn get_index_count(&self) -> usize {
        self.stored.nodes.len()
    }

    /// Returns the number of nodes that are not removed.
    pub fn get_node_count(&self) -> usize {
        self.nodes_by_name.len()
    }

    /// Returns the nodes that are not removed.
    pub fn list_nodes(&self) -> NodeSet {
        self.nodes_by_name.iter().copied().collect()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.stored.nodes.get(node.index()).is_some_and(|node| !node.is_removed)
    }

    /// Returns the node whose id in `topology.json` is `name`, unless it was removed.
    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        let index = self.nodes_by_name.binary_search_by_key(&name, |&node| self.get_name(node));
        index.ok().map(|index| self.nodes_by_name[index])
    }

    /// As [`Self::find_node`], but also finds a removed node.
    pub fn find_last_index(&self, name: &str) -> Option<NodeId> {
        let index = self.stored.nodes.iter().rposition(|node| node.name == name)?;
        self.find_node(name).or(Some(NodeId(index as u16)))
    }

    /// Returns the id of `node` in `topology.json`, or `"?"` for an index of a newer topology.
    pub fn get_name(&self, node: NodeId) -> &str {
        self.stored.nodes.get(node.index()).map_or("?", |node| &node.name)
    }

    /// Returns the `host:port` on which `node` accepts its neighbours' connections.
    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        self.stored.nodes.get(node.index())?.address.as_deref()
    }

    pub fn set_address(&mut self, node: NodeId, address: String) {
        self.stored.nodes[node.index()].address = Some(address);
    }

    /// Returns the neighbours of `node` in ascending order.
    pub fn get_neighbours(&self, node: NodeId) -> &[NodeId] {
        self.neighbours.get(node.index()).map_or(&[], Vec::as_slice)
    }

    pub fn get_links(&self) -> &[Link] {
        &self.stored.links
    }

    /// Returns the link between two nodes, which may be given in either order.
    pub fn find_link(&self, first: NodeId, second: NodeId) -> Option<&Link> {
        let endpoints = (first.min(second), first.max(second));
        let links = &self.stored.links;
        let index = links.binary_search_by_key(&endpoints, |link| (link.source, link.target));
        index.ok().map(|index| &links[index])
    }

    fn check_connected(&self) -> Result<()> {
        let nodes = self.list_nodes();
        let start = nodes.first().ok_or_else(|| create_error("the topology has no nodes"))?;
        let mut reached = NodeSet::single(start);
        let mut stack = vec![start];
        while let Some(node) = stack.pop() {
            stack.extend(self.get_neighbours(node).iter().filter(|&&next| reached.insert(next)));
        }
        let unreached = nodes.difference(&reached);
        let Some(example) = unreached.first() else { return Ok(()) };
        Err(create_error(format!(
            "the topology is disconnected: node {:?} is not connected to node {:?} \
             ({} of {} nodes are unreachable from it)",
            self.get_name(example),
            self.get_name(start),
            unreached.len(),
            nodes.len(),
        )))
    }
}

impl TryFrom<StoredTopology> for Topology {
    type Error = Error;

    fn try_from(stored: StoredTopology) -> Result<Self> {
        let index_count = stored.nodes.len();
        let is_present =
            |node: NodeId| stored.nodes.get(node.index()).is_some_and(|node| !node.is_removed);
        let is_valid = |link: &Link| {
            link.source < link.target
                && link.bandwidth_bps > 0
                && is_present(link.source)
                && is_present(link.target)
        };
        let is_sorted = (stored.links)
            .is_sorted_by(|left, right| (left.source, left.target) < (right.source, right.target));
        if index_count > MAX_NODE_COUNT || !is_sorted || !stored.links.iter().all(is_valid) {
            return Err(Error::corrupted("a serialized topology has an invalid node or link list"));
        }
        let mut neighbours = vec![Vec::new(); index_count];
        for link in &stored.links {
            neighbours[link.source.index()].push(link.target);
            neighbours[link.target.index()].push(link.source);
        }
        let mut nodes_by_name: Vec<_> =
            (0..index_count as u16).map(NodeId).filter(|&node| is_present(node)).collect();
        nodes_by_name.sort_by_key(|node| &stored.nodes[node.index()].name);
        let topology = Self { stored, neighbours, nodes_by_name };
        topology.check_connected()?;
        Ok(topology)
    }
}

impl From<Topology> for StoredTopology {
    fn from(topology: Topology) -> Self {
        topology.stored
    }
}

pub(crate) fn create_error(message: impl Into<String>) -> Error {
    Error::new(SqlState::CONFIGURATION_ERROR, message)
}

//! The `topology.json` format and its validation.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use cutwise_types::{NodeId, Result};
use serde::{Deserialize, Serialize};
use serde_json::Number;

use crate::topology::{Link, MAX_NODE_COUNT, Node, StoredTopology, Topology, create_error};

/// The link rate of the reference deployment.
pub const REFERENCE_BANDWIDTH_BPS: u64 = 2_000_000;
/// The link latency of the reference deployment.
pub const REFERENCE_LATENCY: Duration = Duration::from_millis(5);

const MAX_NAME_LENGTH: usize = 63;
const MAX_LATENCY_MS: f64 = 60_000.0;

/// The content of `topology.json`, before validation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopologyFile {
    /// Set in the topology that a running cluster shows. A node joins that cluster, and founds none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_id: Option<String>,
    pub nodes: Vec<NodeEntry>,
    #[serde(default)]
    pub links: Vec<LinkEntry>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub id: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Holds the index of a node that left a running cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkEntry {
    pub source: String,
    pub target: String,
    pub bandwidth_bps: Number,
    pub latency_ms: f64,
}

impl TopologyFile {
    /// Names the nodes `s000`, `s001`, ... and joins each pair of indexes with an equal link.
    pub fn from_pairs(
        node_count: usize,
        pairs: &[(usize, usize)],
        bandwidth_bps: u64,
        latency: Duration,
    ) -> Self {
        let format_name = |index: usize| format!("s{index:03}");
        let create_node =
            |index| NodeEntry { id: format_name(index), address: None, is_removed: false };
        let create_link = |&(source, target)| LinkEntry {
            source: format_name(source),
            target: format_name(target),
            bandwidth_bps: bandwidth_bps.into(),
            latency_ms: convert_to_milliseconds(latency),
        };
        Self {
            cluster_id: None,
            nodes: (0..node_count).map(create_node).collect(),
            links: pairs.iter().map(create_link).collect(),
        }
    }

    pub fn parse_json(text: &str) -> Result<Self> {
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .map_err(|error| create_error(format!("invalid topology JSON: {error}")))
    }

    /// Reads and validates `topology.json`. An error starts with `path`.
    pub fn read_file(path: &Path) -> Result<(Self, Topology)> {
        let text = std::fs::read_to_string(path).map_err(|error| create_error(error.to_string()));
        text.and_then(|text| Self::parse_json(&text))
            .and_then(|file| file.build_topology().map(|topology| (file, topology)))
            .map_err(|error| create_error(format!("{}: {error}", path.display())))
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every key is a string") + "\n"
    }

    /// Validates the file. Node indexes follow the order of `nodes`.
    pub fn build_topology(&self) -> Result<Topology> {
        self.build_successor(Vec::new())
    }

    /// Keeps the index of each node of `nodes` that the file still lists, and removes the others.
    fn build_successor(&self, mut nodes: Vec<Node>) -> Result<Topology> {
        let is_first_topology = nodes.is_empty();
        let mut previous_indexes = BTreeMap::new();
        for (index, node) in nodes.iter_mut().enumerate().filter(|(_, node)| !node.is_removed) {
            previous_indexes.insert(node.name.clone(), index);
            node.is_removed = true;
        }
        let mut nodes_by_name = BTreeMap::new();
        for entry in &self.nodes {
            entry.validate()?;
            let node =
                Node { name: entry.id.clone(), address: entry.address.clone(), is_removed: false };
            if entry.is_removed {
                nodes.extend(is_first_topology.then_some(Node { is_removed: true, ..node }));
                continue;
            }
            let index = previous_indexes.get(&entry.id).copied().unwrap_or(nodes.len());
            if index >= MAX_NODE_COUNT {
                let message = format!("the topology exceeds the limit of {MAX_NODE_COUNT} nodes");
                return Err(create_error(message));
            }
            match nodes.get_mut(index) {
                Some(previous) => *previous = node,
                None => nodes.push(node),
            }
            if nodes_by_name.insert(entry.id.as_str(), NodeId(index as u16)).is_some() {
                return Err(create_error(format!("duplicate node id {:?}", entry.id)));
            }
        }
        let mut links = BTreeMap::new();
        for entry in &self.links {
            let link = entry.resolve(&nodes_by_name)?;
            // Parallel links act as one bonded link, which delivers in order.
            let merge = |parallel: &mut Link| {
                parallel.bandwidth_bps = parallel.bandwidth_bps.saturating_add(link.bandwidth_bps);
                parallel.latency = parallel.latency.max(link.latency);
            };
            links.entry((link.source, link.target)).and_modify(merge).or_insert(link);
        }
        StoredTopology { nodes, links: links.into_values().collect() }.try_into()
    }
}

impl NodeEntry {
    /// An id becomes a directory name, a command argument and an item of a comma-separated list.
    fn validate(&self) -> Result<()> {
        let Self { id, address, .. } = self;
        let is_allowed = |character: char| character.is_alphanumeric() || "_-.".contains(character);
        let has_valid_length = (1..=MAX_NAME_LENGTH).contains(&id.len());
        if !has_valid_length || id.starts_with(['.', '-']) || !id.chars().all(is_allowed) {
            return Err(create_error(format!(
                "invalid node id {id:?}: an id has 1 to {MAX_NAME_LENGTH} bytes of letters, digits, \
                 '_', '-' or '.', and does not start with '.' or '-'"
            )));
        }
        let Some(address) = address else { return Ok(()) };
        match address.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(()),
            _ => Err(create_error(format!(
                "node {id:?} has the invalid address {address:?}: expected host:port"
            ))),
        }
    }
}

impl LinkEntry {
    fn resolve(&self, nodes_by_name: &BTreeMap<&str, NodeId>) -> Result<Link> {
        let Self { source, target, bandwidth_bps, latency_ms } = self;
        let reject = |cause: String| create_error(format!("link {source:?} - {target:?} {cause}"));
        let find_node = |name: &str| {
            let node = nodes_by_name.get(name).copied();
            node.ok_or_else(|| reject(format!("names the unknown node {name:?}")))
        };
        let (source, target) = (find_node(source)?, find_node(target)?);
        if source == target {
            return Err(reject("is a self link: it connects a node to itself".into()));
        }
        let Some(rate) = bandwidth_bps.as_f64().filter(|&rate| rate >= 1.0) else {
            return Err(reject(format!("has bandwidth_bps {bandwidth_bps}: it must be positive")));
        };
        if !(0.0..=MAX_LATENCY_MS).contains(latency_ms) {
            return Err(reject(format!(
                "has latency_ms {latency_ms}: it must be between 0 and {MAX_LATENCY_MS}"
            )));
        }
        Ok(Link {
            source: source.min(target),
            target: source.max(target),
            bandwidth_bps: rate as u64,
            latency: Duration::from_nanos((latency_ms * 1e6).round() as u64),
        })
    }
}

impl Topology {
    /// Parses and validates the content of `topology.json`.
    pub fn parse_json(text: &str) -> Result<Self> {
        TopologyFile::parse_json(text)?.build_topology()
    }

    /// Reads `topology.json`. An error starts with `path`.
    pub fn read_file(path: &Path) -> Result<Self> {
        TopologyFile::read_file(path).map(|(_, topology)| topology)
    }

    /// Joins each pair of node indexes with a link of the reference deployment.
    pub fn from_pairs(node_count: usize, pairs: &[(usize, usize)]) -> Result<Self> {
        TopologyFile::from_pairs(node_count, pairs, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY)
            .build_topology()
    }

    /// Returns the topology that `file` describes, with the node indexes of `self`. New nodes get
    /// new indexes, and the indexes of nodes that `file` omits stay unused.
    pub fn apply_file(&self, file: &TopologyFile) -> Result<Self> {
        file.build_successor(self.stored.nodes.clone())
    }

    /// Returns the file form, which lists removed nodes too, so that it preserves indexes.
    pub fn to_file(&self) -> TopologyFile {
        let nodes = self.stored.nodes.iter().cloned().map(|node| NodeEntry {
            id: node.name,
            address: node.address,
            is_removed: node.is_removed,
        });
        let links = self.get_links().iter().map(|link| LinkEntry {
            source: self.get_name(link.source).into(),
            target: self.get_name(link.target).into(),
            bandwidth_bps: link.bandwidth_bps.into(),
            latency_ms: convert_to_milliseconds(link.latency),
        });
        TopologyFile { cluster_id: None, nodes: nodes.collect(), links: links.collect() }
    }

    pub fn to_json(&self) -> String {
        self.to_file().to_json()
    }
}

fn convert_to_milliseconds(duration: Duration) -> f64 {
    duration.as_nanos() as f64 / 1e6
}

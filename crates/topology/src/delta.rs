//! The difference between two topologies, whose size does not grow with the mesh.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use cutwise_types::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};

use crate::topology::{Node, StoredTopology};
use crate::{Link, Topology};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopologyDelta {
    /// The changed and the added nodes, ascending.
    nodes: Vec<(NodeId, Node)>,
    /// The changed and the added links.
    links: Vec<Link>,
    removed_links: Vec<(NodeId, NodeId)>,
}

impl Topology {
    /// `next` must have every node index of this topology.
    pub fn compute_delta(&self, next: &Self) -> TopologyDelta {
        let nodes = (0..).map(NodeId).zip(&next.stored.nodes);
        let nodes = nodes.filter(|&(id, node)| self.stored.nodes.get(id.index()) != Some(node));
        let is_new = |link: &&Link| self.find_link(link.source, link.target) != Some(link);
        let endpoints = self.get_links().iter().map(|link| (link.source, link.target));
        TopologyDelta {
            nodes: nodes.map(|(id, node)| (id, node.clone())).collect(),
            links: next.get_links().iter().filter(is_new).copied().collect(),
            removed_links: endpoints
                .filter(|&(source, target)| next.find_link(source, target).is_none())
                .collect(),
        }
    }

    pub fn apply_delta(&self, delta: &TopologyDelta) -> Result<Self> {
        let mut nodes = self.stored.nodes.clone();
        for (id, node) in &delta.nodes {
            match id.index().cmp(&nodes.len()) {
                Ordering::Less => nodes[id.index()] = node.clone(),
                Ordering::Equal => nodes.push(node.clone()),
                Ordering::Greater => {
                    return Err(Error::corrupted("a topology delta skips a node index"));
                }
            }
        }
        let links = self.get_links().iter().chain(&delta.links);
        let mut links = BTreeMap::from_iter(links.map(|link| ((link.source, link.target), *link)));
        for endpoints in &delta.removed_links {
            links.remove(endpoints);
        }
        StoredTopology { nodes, links: links.into_values().collect() }.try_into()
    }
}

//! Rooted trees over the nodes of a mesh.

use cutwise_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tree {
    pub root: NodeId,
    /// Indexed by node. `None` for the root and for nodes outside the tree.
    pub parents: Vec<Option<NodeId>>,
}

impl Tree {
    pub fn get_parent(&self, node: NodeId) -> Option<NodeId> {
        self.parents.get(node.index()).copied().flatten()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        node == self.root || self.get_parent(node).is_some()
    }

    /// Returns the children of `node` in ascending order.
    pub fn list_children(&self, node: NodeId) -> Vec<NodeId> {
        self.iterate_indexes().filter(|&child| self.get_parent(child) == Some(node)).collect()
    }

    /// Returns the hops from `node` to the root.
    pub fn count_hops(&self, node: NodeId) -> usize {
        std::iter::successors(self.get_parent(node), |&node| self.get_parent(node)).count()
    }

    /// Returns `node` and its descendants.
    pub fn list_subtree(&self, node: NodeId) -> NodeSet {
        let is_below = |&other: &NodeId| {
            std::iter::successors(Some(other), |&other| self.get_parent(other))
                .any(|other| other == node)
        };
        self.iterate_indexes().filter(is_below).collect()
    }

    pub fn compute_height(&self) -> usize {
        self.list_members().iter().map(|node| self.count_hops(node)).max().unwrap_or(0)
    }

    pub fn list_members(&self) -> NodeSet {
        self.iterate_indexes().filter(|&node| self.contains(node)).chain([self.root]).collect()
    }

    fn iterate_indexes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.parents.len() as u16).map(NodeId)
    }
}

/// Packed trees with one root. Each spans all terminals and carries a share of the data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Route {
    /// Each tree with its weight. A tree's share is its weight over the sum of the weights.
    pub trees: Vec<(Tree, u8)>,
}

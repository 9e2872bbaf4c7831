//! Finds the time that the reported bytes of a `Reduce` take on the busiest link of its route.

use std::collections::BTreeMap;

use cutwise_topology::{Route, Topology};
use cutwise_types::NodeId;

#[derive(Default)]
pub(super) struct LinkLoads {
    /// By tree and child: the bytes of the senders at or below that child, before they are divided among the trees.
    subtree_bytes: BTreeMap<(usize, NodeId), u64>,
    /// By child and parent.
    link_bytes: BTreeMap<(NodeId, NodeId), f64>,
    pub max_seconds: f64,
}

impl LinkLoads {
    /// Adds `byte_count` bytes from `sender`. Relays merge rows, so no subtree sends over `merged_bytes`.
    pub fn add_sender(
        &mut self,
        topology: &Topology,
        route: &Route,
        sender: NodeId,
        byte_count: u64,
        merged_bytes: u64,
    ) {
        let total_weight: f64 = route.trees.iter().map(|(_, weight)| f64::from(*weight)).sum();
        for (index, (tree, weight)) in route.trees.iter().enumerate() {
            let mut child = sender;
            while let Some(parent) = tree.get_parent(child) {
                let total = self.subtree_bytes.entry((index, child)).or_default();
                let added_bytes = byte_count.min(merged_bytes.saturating_sub(*total));
                *total += added_bytes;
                let link_bytes = self.link_bytes.entry((child, parent)).or_default();
                *link_bytes += added_bytes as f64 * f64::from(*weight) / total_weight;
                // A rank that runs on a replica has tree edges that are no links.
                if let Some(link) = topology.find_link(child, parent) {
                    self.max_seconds =
                        self.max_seconds.max(*link_bytes / link.get_bytes_per_second());
                }
                child = parent;
            }
        }
    }
}

//! Lets the transfers between pinned tables avoid the links that concurrent ones of the same plan fill.

use std::collections::BTreeMap;

use cutwise_topology::{Direction, Graph, Route};
use cutwise_types::NodeId;

use crate::cost::network::Collective;

/// The bytes on each direction of a link.
#[derive(Default)]
pub struct PlannedLoads(BTreeMap<(NodeId, NodeId), f64>);

fn find_only_sender(collective: &Collective) -> Option<NodeId> {
    let Collective { terminals, direction, .. } = collective;
    terminals.first().filter(|_| terminals.len() == 1 && *direction == Direction::ToRoot)
}

impl PlannedLoads {
    pub fn add_transfer(&mut self, collective: &Collective, route: &Route) {
        let Some(sender) = find_only_sender(collective) else { return };
        let total_weight: f64 = route.trees.iter().map(|(_, weight)| f64::from(*weight)).sum();
        for (tree, weight) in &route.trees {
            let mut node = sender;
            while let Some(parent) = tree.get_parent(node) {
                *self.0.entry((node, parent)).or_default() +=
                    collective.total_bytes * f64::from(*weight) / total_weight;
                node = parent;
            }
        }
    }

    /// Returns `graph` with the rates that remain for `collective`, which by itself takes `busy_seconds`.
    /// Returns `None` if no rate changes.
    pub fn load_graph(
        &self,
        graph: &Graph,
        collective: &Collective,
        busy_seconds: f64,
    ) -> Option<Graph> {
        find_only_sender(collective).filter(|_| !self.0.is_empty())?;
        let mut graph = graph.clone();
        for (&(source, target), byte_count) in &self.0 {
            let index = graph.find_edge_index(source, target)?;
            let rate = graph.get_edges()[index].bytes_per_second;
            let other_load = 1.0 - graph.get_available_rate(index) / rate;
            graph.set_load(source, target, other_load + byte_count / rate / busy_seconds);
        }
        Some(graph)
    }
}

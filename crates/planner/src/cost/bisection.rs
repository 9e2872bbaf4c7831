//! Finds the narrowest cut between the thirds of the nodes at two ends of the mesh.

use std::rc::Rc;

use cutwise_types::{NodeId, NodeSet};
use itertools::Itertools;

use crate::cost::network::Network;

pub(super) struct Bisection {
    /// The nodes on one side of the cut.
    pub side: NodeSet,
    pub bytes_per_second: f64,
    /// Between any two nodes.
    pub mean_hop_count: f64,
}

impl Network<'_> {
    pub(super) fn get_bisection(&self) -> &Bisection {
        self.bisection.get_or_init(|| self.find_bisection())
    }

    fn find_bisection(&self) -> Bisection {
        let graph = self.graph;
        let count_links = |&node: &NodeId| graph.get_outgoing_edges(node).len();
        let centre = graph.get_nodes().iter().max_by_key(count_links).unwrap_or(NodeId(0));
        let nodes = Rc::new(graph.list_reachable(centre));
        let first_end = self.get_span(centre, &nodes).farthest_terminal;
        let ends = [first_end, self.get_span(first_end, &nodes).farthest_terminal];
        let [centre_hops, first_hops, second_hops] =
            [centre, ends[0], ends[1]].map(|node| graph.get_hop_counts(node));
        let sum_hops = |node: NodeId| {
            f64::from(centre_hops[node.index()]).midpoint(first_hops[node.index()].into())
        };
        let mean_hop_count = nodes.iter().map(sum_hops).sum::<f64>() / nodes.len() as f64;
        let mut order = nodes.iter().collect_vec();
        order.sort_by_key(|node| {
            i32::from(first_hops[node.index()]) - i32::from(second_hops[node.index()])
        });
        let [mut side, last_third] = [
            order.chunks(order.len().div_ceil(3)).next(),
            order.rchunks(order.len().div_ceil(3)).next(),
        ]
        .map(|third| third.unwrap_or_default().iter().copied().collect::<NodeSet>());
        let cut = graph.find_min_cut(&side, &last_third);
        let mut stack = side.iter().collect_vec();
        while let Some(node) = stack.pop() {
            let neighbours = graph.get_outgoing_edges(node).iter().map(|edge| edge.target);
            stack.extend(
                neighbours.filter(|&next| !cut.links.contains(&(node, next)) && side.insert(next)),
            );
        }
        Bisection { side, bytes_per_second: cut.bytes_per_second, mean_hop_count }
    }
}

//! How long messages take between the nodes that the topology links.

use cutwise_types::NodeId;

use crate::{Graph, Topology};

/// This share of the links may be slower, because few of those are on a query's critical path.
const IGNORED_LINK_DIVISOR: usize = 100;
/// Two neighbours are distant if their delay exceeds this many times the median, and the time from the
/// centre to its farthest node divided by this.
const MIN_DELAY_RATIO: f32 = 3.0;

impl Graph {
    /// Whether slow links and detours around dead ones make a few rounds between all neighbours in
    /// `topology` cost about as much as a round trip to `centre`.
    pub fn has_distant_neighbours(&self, topology: &Topology, centre: NodeId) -> bool {
        let nodes = self.get_nodes();
        let links = topology.get_links().iter();
        let links = links.filter(|link| nodes.contains(link.source) && nodes.contains(link.target));
        let mut delays =
            Vec::from_iter(links.map(
                |link| match self.find_edge_index(link.source, link.target) {
                    Some(index) => self.get_edges()[index].latency_seconds as f32,
                    None => self.get_latencies(link.source)[link.target.index()],
                },
            ));
        if delays.is_empty() || !nodes.contains(centre) {
            return false;
        }
        delays.sort_by(f32::total_cmp);
        let delay = delays[delays.len() - 1 - delays.len() / IGNORED_LINK_DIVISOR];
        let latencies = self.get_latencies(centre).iter().copied();
        let radius = latencies.filter(|latency| latency.is_finite()).fold(0.0, f32::max);
        delay > MIN_DELAY_RATIO * delays[delays.len() / 2] && MIN_DELAY_RATIO * delay >= radius
    }
}

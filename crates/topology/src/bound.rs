//! Lower bounds on the cost of a query, which do not depend on the routes that a plan chooses.

use cutwise_types::{NodeId, NodeSet};

use crate::Graph;

/// The bytes that a link of the reference deployment carries in one round.
const BYTES_PER_ROUND: f64 = 1250.0;

/// A bound in rounds. It assumes that every required node must be contacted after the query is
/// submitted, and ignores CPU time, framing and other traffic.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LowerBound {
    /// Twice the hops to the farthest required node.
    pub hop_rounds: f64,
    /// The bytes that must cross the cut, over the cut's bytes per round.
    pub cut_rounds: f64,
}

impl LowerBound {
    pub fn get_rounds(&self) -> f64 {
        self.hop_rounds.max(self.cut_rounds)
    }
}

impl Graph {
    /// Returns the length of a round: the mean latency of the physical links or, if they have no
    /// latency, their mean time to send 1,250 bytes.
    pub fn get_round_seconds(&self) -> f64 {
        let edges = self.get_edges().iter().filter(|edge| !edge.is_virtual());
        let edge_count = edges.clone().count() as f64;
        let total_latency: f64 = edges.clone().map(|edge| edge.latency_seconds).sum();
        if edge_count == 0.0 {
            crate::REFERENCE_LATENCY.as_secs_f64()
        } else if total_latency > 0.0 {
            total_latency / edge_count
        } else {
            edges.map(|edge| BYTES_PER_ROUND / edge.bytes_per_second).sum::<f64>() / edge_count
        }
    }

    /// Bounds a query at `coordinator` that must contact `required_nodes` and receive `cut_bytes`
    /// from them in total.
    pub fn compute_lower_bound(
        &self,
        coordinator: NodeId,
        required_nodes: &NodeSet,
        cut_bytes: f64,
    ) -> LowerBound {
        let cut = self.find_cut_around(coordinator, required_nodes);
        let bytes_per_round = cut.bytes_per_second * self.get_round_seconds();
        LowerBound {
            hop_rounds: 2.0 * self.get_eccentricity(coordinator, required_nodes) as f64,
            cut_rounds: if cut_bytes > 0.0 { cut_bytes / bytes_per_round } else { 0.0 },
        }
    }
}

//! Tests of the topology crate through its public interface.

mod burst;
mod file;
mod generate;
mod graph;
mod packing;

use cutwise_topology::{Demand, Direction, Graph, Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn create_set(indexes: impl IntoIterator<Item = u16>) -> NodeSet {
    indexes.into_iter().map(NodeId).collect()
}

fn generate_graph(kind: TopologyKind, node_count: usize, seed: u64) -> Graph {
    Graph::new(&Topology::generate(kind, node_count, seed).unwrap())
}

/// Returns a demand whose messages merge completely on the way to `root`.
fn create_merge(root: NodeId, terminals: &NodeSet, bytes: f64) -> Demand<'_> {
    Demand {
        terminal_shares: &[],
        root,
        terminals,
        direction: Direction::ToRoot,
        terminal_bytes: bytes,
        total_bytes: bytes,
    }
}

/// Draws a topology of any kind whose links differ in rate and latency.
fn draw_topology(seed: u64, max_node_count: usize) -> (Topology, ChaCha8Rng) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let kind = TopologyKind::ALL[seed as usize % TopologyKind::ALL.len()];
    let mut file =
        Topology::generate(kind, rng.random_range(2..=max_node_count), seed).unwrap().to_file();
    for link in &mut file.links {
        link.bandwidth_bps =
            [9600, 500_000, 2_000_000, 1_000_000_000][rng.random_range(0..4)].into();
        link.latency_ms = [0.0, 1.0, 5.0, 300.0][rng.random_range(0..4)];
    }
    (file.build_topology().unwrap(), rng)
}

//! Seeded generators of topologies.

use std::str::FromStr;
use std::time::Duration;

use cutwise_types::{Error, Result};
use rand::seq::index::sample;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::generate_mesh;
use crate::topology::create_error;
use crate::{REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, Topology, TopologyFile};

pub const MAX_GENERATED_NODE_COUNT: usize = 10_000;
/// A clique of this size has half a million links.
const MAX_CLIQUE_NODE_COUNT: usize = 1000;
const CUT_LINK_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TopologyKind {
    Line,
    Ring,
    /// A square lattice whose last row may be incomplete.
    Grid,
    /// A random recursive tree.
    Tree,
    Clique,
    /// The irregular mesh of the reference deployment.
    Mesh,
    /// Two irregular meshes, of the lower and the upper half of the indexes, joined by three links.
    TwoMeshes,
}

impl TopologyKind {
    pub const ALL: [Self; 7] =
        [Self::Line, Self::Ring, Self::Grid, Self::Tree, Self::Clique, Self::Mesh, Self::TwoMeshes];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Line => "line",
            Self::Ring => "ring",
            Self::Grid => "grid",
            Self::Tree => "tree",
            Self::Clique => "clique",
            Self::Mesh => "mesh",
            Self::TwoMeshes => "two-meshes",
        }
    }
}

impl FromStr for TopologyKind {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let kind = Self::ALL.into_iter().find(|kind| kind.get_name().eq_ignore_ascii_case(name));
        kind.ok_or_else(|| {
            let names = Self::ALL.map(Self::get_name).join(", ");
            create_error(format!("unknown topology kind {name:?}: expected one of {names}"))
        })
    }
}

impl Topology {
    /// Generates a topology with the links of the reference deployment.
    pub fn generate(kind: TopologyKind, node_count: usize, seed: u64) -> Result<Self> {
        Self::generate_with_links(
            kind,
            node_count,
            seed,
            REFERENCE_BANDWIDTH_BPS,
            REFERENCE_LATENCY,
        )
    }

    pub fn generate_with_links(
        kind: TopologyKind,
        node_count: usize,
        seed: u64,
        bandwidth_bps: u64,
        latency: Duration,
    ) -> Result<Self> {
        let max_node_count = match kind {
            TopologyKind::Clique => MAX_CLIQUE_NODE_COUNT,
            _ => MAX_GENERATED_NODE_COUNT,
        };
        if !(2..=max_node_count).contains(&node_count) {
            return Err(create_error(format!(
                "the node count must be between 2 and {max_node_count}, not {node_count}"
            )));
        }
        let mut pairs = generate_pairs(kind, node_count, &mut ChaCha8Rng::seed_from_u64(seed));
        pairs.sort_unstable();
        pairs.dedup();
        TopologyFile::from_pairs(node_count, &pairs, bandwidth_bps, latency).build_topology()
    }
}

/// Each pair is ascending.
fn generate_pairs(kind: TopologyKind, count: usize, rng: &mut ChaCha8Rng) -> Vec<(usize, usize)> {
    let line = (1..count).map(|node| (node - 1, node));
    match kind {
        TopologyKind::Line => line.collect(),
        TopologyKind::Ring => line.chain([(0, count - 1)]).collect(),
        TopologyKind::Grid => {
            let width = (count - 1).isqrt() + 1;
            let columns = (width..count).map(|node| (node - width, node));
            line.filter(|(_, node)| node % width != 0).chain(columns).collect()
        }
        TopologyKind::Tree => (1..count).map(|node| (rng.random_range(0..node), node)).collect(),
        TopologyKind::Clique => {
            (1..count).flat_map(|node| (0..node).map(move |other| (other, node))).collect()
        }
        TopologyKind::Mesh => generate_mesh(count, rng),
        TopologyKind::TwoMeshes => {
            let half = count / 2;
            let mut pairs = generate_mesh(half, rng);
            let upper_pairs = generate_mesh(count - half, rng);
            pairs.extend(upper_pairs.iter().map(|(first, second)| (first + half, second + half)));
            let link_count = CUT_LINK_COUNT.min(half);
            let ends = sample(rng, half, link_count).into_iter().zip(sample(rng, half, link_count));
            pairs.extend(ends.map(|(lower, upper)| (lower, upper + half)));
            pairs
        }
    }
}

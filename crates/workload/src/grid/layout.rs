//! The facts that all nodes' generators share: sizes, districts, table homes and identifiers.

use std::num::NonZeroU16;

use anyhow::{Result, ensure};
use cutwise_topology::{Graph, Topology, Tree};
use cutwise_types::NodeId;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::readings::mix_bits;

pub const FEEDERS_PER_NODE: usize = 8;
const MAX_DISTRICT_NODE_COUNT: usize = 16;
const MIN_READING_COUNT: u64 = 100;
const MAX_READING_COUNT: u64 = 1_000_000_000;
/// Meters are bought in lots with nearly consecutive serial numbers.
const METERS_PER_LOT: usize = 128;
const LOTS_PER_NODE: usize = 8192;
const MIN_METER_COUNT: u64 = 9;
/// Half of a node's serial numbers remain for unregistered and newly installed meters.
const MAX_METER_COUNT: usize = METERS_PER_LOT * LOTS_PER_NODE / 2;
const REGION_NAMES: [&str; 8] =
    ["north", "south", "east", "west", "coast", "valley", "highland", "central"];

/// The sizes of the `readings` fragments. Every other table grows with them.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    /// The rows of the smallest fragment: 2 million in the reference deployment.
    pub min_reading_count: u64,
    /// The rows of the largest fragment: 60 million in the reference deployment.
    pub max_reading_count: u64,
    /// The readings of one meter. `None` derives it from `min_reading_count`.
    pub interval_count: Option<NonZeroU16>,
    /// The further rows of `faults`, and of `failure_model`, on each node.
    pub extra_row_count: u32,
}

/// Names an independent sequence of random numbers.
#[derive(Clone, Copy)]
pub enum RandomStream {
    Layout,
    Fragments,
    FailureModel,
    Registry,
    Invoices,
    WorkOrders,
    Writes,
    Queries,
    ArchivedFaults,
}

pub struct Layout {
    pub topology: Topology,
    pub graph: Graph,
    pub seed: u64,
    /// The direction of supply, which the failure model follows.
    pub supply_tree: Tree,
    /// The readings of a meter over the whole history.
    pub interval_count: usize,
    pub section_count: usize,
    pub extra_row_count: usize,
    /// The nodes with most of the clients. The first has the fewest links.
    pub control_centres: Vec<NodeId>,
    /// The home of the small reference tables.
    pub head_office: NodeId,
    pub registry_home: NodeId,
    pub billing_home: NodeId,
    pub maintenance_home: NodeId,
    meter_counts: Vec<usize>,
    districts: Vec<usize>,
    pub district_count: usize,
    pub total_meter_count: usize,
}

impl Layout {
    pub fn new(topology: Topology, scale: Scale, seed: u64) -> Result<Self> {
        let Scale { min_reading_count, max_reading_count, interval_count, extra_row_count } = scale;
        ensure!(
            (MIN_READING_COUNT..=max_reading_count).contains(&min_reading_count)
                && max_reading_count <= MAX_READING_COUNT,
            "the smallest ({min_reading_count}) and largest ({max_reading_count}) reading count of \
             a node must be ascending and between {MIN_READING_COUNT} and {MAX_READING_COUNT}"
        );
        let mut rng = create_rng(seed, RandomStream::Layout, 0);
        let graph = Graph::new(&topology);
        let all_nodes = topology.list_nodes();
        let centre = graph.find_centre(&all_nodes).expect("a topology is connected");
        let supply_tree =
            graph.build_shallow_tree(centre, &all_nodes, seed).expect("a topology is connected");
        let districts = assign_districts(&supply_tree);

        // 2 million readings are 1,300 meters read hourly; both factors shrink with the scale.
        let default_count = (1536.0 * (min_reading_count as f64 / 2e6).sqrt()).round() as usize;
        let interval_count = interval_count.map_or(default_count, |count| count.get().into());
        ensure!(
            interval_count as u64 * MIN_METER_COUNT <= min_reading_count,
            "{interval_count} readings for each of at least {MIN_METER_COUNT} meters exceed the \
             smallest reading count ({min_reading_count})"
        );
        let mut nodes = Vec::from_iter(all_nodes.iter());
        let mut meter_counts: Vec<_> = (0..nodes.len())
            .map(|rank| draw_reading_count(scale, rank, &mut rng).div_ceil(interval_count))
            .collect();
        ensure!(
            meter_counts[0] <= MAX_METER_COUNT,
            "{max_reading_count} readings on a node need over {MAX_METER_COUNT} meters: raise the \
             smallest reading count ({min_reading_count})"
        );
        meter_counts.shuffle(&mut rng);

        nodes.shuffle(&mut rng);
        nodes.sort_by_key(|&node| topology.get_neighbours(node).len());
        let get_by_rank = |rank: usize| nodes[rank % nodes.len()];
        let get_by_percentile = |percentile: usize| nodes[nodes.len() * percentile / 100];
        let sections_per_feeder = (min_reading_count as usize / interval_count / 48).clamp(3, 1000);
        Ok(Self {
            control_centres: [0, 60, 80, 90].map(get_by_percentile).to_vec(),
            head_office: get_by_percentile(80),
            registry_home: get_by_rank(1),
            billing_home: get_by_rank(2),
            maintenance_home: get_by_rank((nodes.len() / 10).max(3)),
            section_count: sections_per_feeder * FEEDERS_PER_NODE,
            extra_row_count: extra_row_count as usize,
            district_count: districts.iter().max().map_or(0, |last| last + 1),
            total_meter_count: meter_counts.iter().sum(),
            topology,
            graph,
            seed,
            supply_tree,
            interval_count,
            meter_counts,
            districts,
        })
    }

    pub(super) fn create_rng(&self, stream: RandomStream, node: NodeId) -> ChaCha8Rng {
        create_rng(self.seed, stream, node.0)
    }

    pub fn create_query_rng(&self) -> ChaCha8Rng {
        create_rng(self.seed, RandomStream::Queries, 0)
    }

    /// Returns random bits that every node derives equally from `key`.
    pub fn hash_key(&self, key: i64) -> u64 {
        mix_bits(mix_bits(self.seed) ^ key as u64)
    }

    pub fn get_node_count(&self) -> usize {
        self.meter_counts.len()
    }

    pub fn list_nodes(&self) -> Vec<NodeId> {
        self.graph.get_nodes().iter().collect()
    }

    pub fn draw_node(&self, rng: &mut ChaCha8Rng) -> NodeId {
        NodeId(rng.random_range(0..self.get_node_count() as u16))
    }

    pub fn get_meter_count(&self, node: NodeId) -> usize {
        self.meter_counts[node.index()]
    }

    pub fn get_district(&self, node: NodeId) -> usize {
        self.districts[node.index()]
    }

    pub fn get_region_names(&self) -> &'static [&'static str] {
        &REGION_NAMES[..REGION_NAMES.len().min(self.district_count)]
    }

    pub fn get_region(&self, node: NodeId) -> usize {
        self.get_district(node) * self.get_region_names().len() / self.district_count
    }

    /// Returns a sparse serial number. The lots of all nodes are interleaved.
    pub fn get_meter_id(&self, node: NodeId, meter_index: usize) -> i64 {
        let lot = (node.index() * LOTS_PER_NODE + meter_index / METERS_PER_LOT) as i64;
        // Multiplication by an odd number permutes the integers modulo a power of two.
        let scattered_lot = lot * 0x4F1_BBCD % (1 << 27);
        let serial = scattered_lot * 1000 + (meter_index % METERS_PER_LOT) as i64 * 7;
        100_000_000_000 + serial + (self.hash_key(serial) % 7) as i64
    }

    pub fn get_feeder_id(&self, node: NodeId, index: usize) -> i32 {
        (node.index() * FEEDERS_PER_NODE + index % FEEDERS_PER_NODE) as i32
    }

    pub fn get_section_id(&self, node: NodeId, section_index: usize) -> i64 {
        (node.index() as i64 + 1) * 100_000 + section_index as i64 * 10
    }

    pub fn draw_section_id(&self, node: NodeId, rng: &mut ChaCha8Rng) -> i64 {
        self.get_section_id(node, rng.random_range(0..self.section_count))
    }

    pub fn draw_customer_id(&self, rng: &mut ChaCha8Rng) -> i64 {
        let index = rng.random_range(0..self.total_meter_count as i64 * 4 / 5);
        5_000_000 + index * 4 + (self.hash_key(index) % 4) as i64
    }

    /// Names the nodes that benchmarks and fault tests need to know.
    pub fn describe_sites(&self) -> serde_json::Value {
        let get_name = |node: NodeId| self.topology.get_name(node);
        let nodes = self.graph.get_nodes().iter();
        let relays = nodes.clone().filter(|node| !self.control_centres.contains(node));
        let get_degree = |node: NodeId| self.topology.get_neighbours(node).len();
        let has_no_spur = |node: &NodeId| {
            self.topology.get_neighbours(*node).iter().all(|&other| get_degree(other) > 1)
        };
        serde_json::json!({
            "control_centres": Vec::from_iter(self.control_centres.iter().copied().map(get_name)),
            "head_office": get_name(self.head_office),
            "registry_home": get_name(self.registry_home),
            "billing_home": get_name(self.billing_home),
            "maintenance_home": get_name(self.maintenance_home),
            "largest_fragment": nodes.max_by_key(|&node| self.get_meter_count(node)).map(get_name),
            "hub": relays.filter(has_no_spur).max_by_key(|&node| get_degree(node)).map(get_name),
        })
    }
}

fn create_rng(seed: u64, stream: RandomStream, node_index: u16) -> ChaCha8Rng {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream((stream as u64) << 16 | u64::from(node_index));
    rng
}

/// Sizes follow a power law from the largest fragment down to a floor near the smallest.
fn draw_reading_count(scale: Scale, rank: usize, rng: &mut ChaCha8Rng) -> usize {
    let largest = scale.max_reading_count as f64;
    let floor = scale.min_reading_count as f64 * rng.random_range(1.03..1.25);
    // Square roots are exactly rounded on every platform; `powf` is not.
    let divisor = ((rank + 1).pow(3) as f64).sqrt().sqrt();
    (largest / divisor).max(floor).min(largest) as usize
}

/// Splits the depth-first order of `tree` into equal ranges, so that a district is compact.
fn assign_districts(tree: &Tree) -> Vec<usize> {
    let mut districts = vec![0; tree.parents.len()];
    let district_size = (districts.len() / 16).clamp(1, MAX_DISTRICT_NODE_COUNT);
    let (mut stack, mut visited_count) = (vec![tree.root], 0);
    while let Some(node) = stack.pop() {
        districts[node.index()] = visited_count / district_size;
        visited_count += 1;
        stack.extend(tree.list_children(node));
    }
    districts
}

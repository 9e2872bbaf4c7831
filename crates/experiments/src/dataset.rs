//! Seeded tables of two integer columns.

use std::collections::BTreeMap;

use cutwise_topology::Topology;
use cutwise_types::NodeId;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub type Row = [i64; 2];
/// The rows of each home.
pub type Table = BTreeMap<NodeId, Vec<Row>>;

/// The rows of a large pinned table, whose keys are drawn from `0..LARGE_KEY_UNIVERSE`.
const LARGE_KEY_COUNT: usize = 2_000_000;
const LARGE_KEY_UNIVERSE: i64 = 1 << 32;
/// The probability that a local key belongs to a neighbour.
const SHARED_KEY_PROBABILITY: f64 = 0.03;

/// The entropy in bytes of the key set of [`Generator::generate_large_table`].
pub fn compute_key_set_entropy() -> f64 {
    let key_count = LARGE_KEY_COUNT as f64;
    key_count * (LARGE_KEY_UNIVERSE as f64 / key_count * std::f64::consts::E).log2() / 8.0
}

pub struct Generator<'a> {
    topology: &'a Topology,
    random: ChaCha8Rng,
}

impl<'a> Generator<'a> {
    pub fn new(topology: &'a Topology, seed: u64) -> Self {
        Self { topology, random: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn choose_node(&mut self) -> NodeId {
        NodeId(self.random.random_range(0..self.topology.get_node_count() as u16))
    }

    /// Each node owns a range of `key_count` keys, and has about as many rows, within a factor of
    /// four. Both columns have its keys or, rarely, a neighbour's.
    pub fn generate_local_table(&mut self, key_count: i64) -> Table {
        let nodes = self.topology.list_nodes();
        let generate_fragment = |home| {
            let row_count = key_count as f64 * 4f64.powf(self.random.random_range(-1.0..1.0));
            (
                home,
                (0..row_count as usize)
                    .map(|_| [(); 2].map(|()| self.draw_local_key(home, key_count)))
                    .collect(),
            )
        };
        nodes.iter().map(generate_fragment).collect()
    }

    fn draw_local_key(&mut self, home: NodeId, key_count: i64) -> i64 {
        let neighbour = self.topology.get_neighbours(home).choose(&mut self.random);
        let owner =
            neighbour.filter(|_| self.random.random_bool(SHARED_KEY_PROBABILITY)).unwrap_or(&home);
        i64::from(owner.0) * key_count + self.random.random_range(0..key_count)
    }

    /// Gives `home`, or each node, `row_count` rows whose columns are uniform below `bounds`.
    pub fn generate_uniform_table(
        &mut self,
        home: Option<NodeId>,
        row_count: usize,
        bounds: Row,
    ) -> Table {
        let homes = home.map_or(self.topology.list_nodes(), cutwise_types::NodeSet::single);
        let mut generate_row = |_| bounds.map(|bound| self.random.random_range(0..bound));
        homes.iter().map(|home| (home, (0..row_count).map(&mut generate_row).collect())).collect()
    }

    /// Gives each node `row_count` rows whose first column follows Zipf's law below `bound`.
    pub fn generate_skewed_table(&mut self, row_count: usize, bound: i64) -> Table {
        let mut table = self.generate_uniform_table(None, row_count, [bound, 1]);
        for row in table.values_mut().flatten() {
            row[0] = (bound as f64).powf(row[0] as f64 / bound as f64) as i64;
        }
        table
    }

    pub fn generate_large_table(&mut self, home: NodeId, second_bound: i64) -> Table {
        self.generate_uniform_table(Some(home), LARGE_KEY_COUNT, [LARGE_KEY_UNIVERSE, second_bound])
    }
}

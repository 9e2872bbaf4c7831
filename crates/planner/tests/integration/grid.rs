//! Tables that exist only as statistics, and a full-size grid made of them.

use cutwise_algebra::{ColumnStatistics, TableStatistics};
use cutwise_topology::TopologyKind;
use cutwise_types::{NodeId, NodeSet, Value};
use itertools::Itertools;

use crate::fixture::Fixture;

/// The name of a `BIGINT` column whose values are `0..n`, that `n`, and the mean holders of a value.
pub type ColumnModel<'a> = (&'a str, u64, f64);

/// The holders of a key that a few neighbours share.
pub const LOCAL: f64 = 1.03;
/// The holders of a value that is independent of the node.
pub const EVERYWHERE: f64 = 1e9;

impl Fixture {
    /// Without a `home`, the rows are spread evenly over all nodes.
    pub fn model_table(
        &mut self,
        name: &str,
        home: Option<u16>,
        row_count: u64,
        columns: &[ColumnModel],
    ) {
        let homes = home.map_or(self.topology.list_nodes(), |home| NodeSet::single(NodeId(home)));
        let model_column = |&(_, value_count, holder_count): &ColumnModel| ColumnStatistics {
            histogram: Default::default(),
            frequent_values: Default::default(),
            sketch: Default::default(),
            is_clustered: false,
            distinct_count: value_count.min(row_count),
            fragment_distinct_sum: ((value_count as f64 * holder_count.min(homes.len() as f64))
                as u64)
                .min(row_count),
            null_count: 0,
            range: Some((Value::Integer(0), Value::Integer(value_count as i64 - 1))),
            encoded_bytes: (value_count as f32).log2() / 8.0,
            collision_probability: 0.0,
        };
        let statistics = TableStatistics {
            row_count,
            fragment_row_counts: homes
                .iter()
                .map(|home| (home, row_count / homes.len() as u64))
                .collect(),
            columns: columns.iter().map(model_column).collect(),
        };
        let definitions = columns.iter().map(|(name, ..)| format!("{name} BIGINT")).join(", ");
        self.create_table(&format!("{name} ({definitions})"), Some(homes), Some(statistics));
    }
}

pub fn create_grid() -> Fixture {
    let mut grid = Fixture::new(TopologyKind::Mesh, 640, 1);
    let (meter, feeder, section) =
        (("meter", 1_000_000, LOCAL), ("feeder", 5_120, LOCAL), ("section", 200_000, LOCAL));
    let (substation, region, customer) =
        (("substation", 640, LOCAL), ("region", 12, 1.0), ("customer", 800_000, 1.0));
    let (hour, energy) = (("hour", 2_000, EVERYWHERE), ("energy", 1_000_000, EVERYWHERE));
    grid.model_table("regions", Some(100), 12, &[region, ("name", 12, 1.0)]);
    grid.model_table("substations", Some(200), 640, &[substation, region]);
    grid.model_table("feeders", None, 5_120, &[feeder, substation]);
    grid.model_table("meters", None, 1_030_000, &[meter, feeder]);
    grid.model_table(
        "readings",
        None,
        2_000_000_000,
        &[meter, hour, energy, ("signature", 1 << 60, 1.0)],
    );
    grid.model_table(
        "links",
        None,
        220_000,
        &[("source", 190_000, LOCAL), ("target", 190_000, LOCAL)],
    );
    grid.model_table("faults", None, 400_000, &[section, hour, ("minutes", 500, EVERYWHERE)]);
    grid.model_table("registry", Some(300), 1_000_000, &[meter, customer, ("model", 20, 1.0)]);
    grid.model_table("invoices", Some(400), 20_000_000, &[customer, ("amount", 100_000, 1.0)]);
    let serial_number = ("serial_number", 1 << 32, 1.0);
    grid.model_table("deliveries", Some(300), 1_000_000, &[serial_number]);
    grid.model_table("recalls", Some(400), 1_000_000, &[serial_number]);
    grid
}

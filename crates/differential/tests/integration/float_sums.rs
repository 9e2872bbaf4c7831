//! Floating-point aggregates equal an exact rational value rounded once, wherever the rows are.

use cutwise_differential::{Cluster, ClusterShape, Database};
use cutwise_topology::TopologyKind;
use cutwise_types::NodeId;
use itertools::{Itertools, iproduct};
use num_rational::BigRational;
use num_traits::ToPrimitive;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const KEY_COUNT: u32 = 5;
const PLACEMENT_COUNT: u64 = 100;

type Row = (u32, f64);

/// Large values cancel within each key, so a rounded running sum loses the small ones.
fn generate_rows(random: &mut ChaCha8Rng, count: u32) -> Vec<Row> {
    let rows = (0..count).flat_map(|index| {
        let mut draw_value =
            |exponents| random.random_range(-1.0..1.0) * 2f64.powi(random.random_range(exponents));
        let (large, small) = (draw_value(20..300), draw_value(-30..10));
        [large, small, -large].map(|value| (index % KEY_COUNT, value))
    });
    rows.collect()
}

fn convert_to_rational(value: f64) -> BigRational {
    BigRational::from_float(value).unwrap()
}

/// Returns queries with their exact results, in row-major order.
fn build_queries(loads: &[Row], rates: &[Row]) -> [(&'static str, Vec<BigRational>); 3] {
    let list_values = |rows: &[Row], key| {
        rows.iter().filter(|row| row.0 == key).map(|row| convert_to_rational(row.1)).collect_vec()
    };
    let sums = (0..KEY_COUNT).map(|key| list_values(loads, key).iter().sum()).collect_vec();
    let total: BigRational = sums.iter().sum();
    let products =
        (0..KEY_COUNT).flat_map(|key| iproduct!(list_values(loads, key), list_values(rates, key)));
    [
        (
            "SELECT avg(value), sum(value) FROM loads",
            vec![&total / convert_to_rational(loads.len() as f64), total],
        ),
        ("SELECT sum(value) FROM loads GROUP BY key ORDER BY key", sums),
        (
            "SELECT sum(loads.value * rates.value) FROM loads JOIN rates USING (key)",
            vec![products.map(|(load, rate)| load * rate).sum()],
        ),
    ]
}

fn place_rows(
    cluster: &mut Cluster,
    node_count: u16,
    table: &str,
    rows: &[Row],
    random: &mut ChaCha8Rng,
) {
    cluster
        .run_statement(NodeId(0), &format!("CREATE TABLE {table} (key integer, value float8)"))
        .unwrap();
    let mut fragments = vec![Vec::new(); node_count.into()];
    for (key, value) in rows {
        fragments[random.random_range(0..usize::from(node_count))]
            .push(format!("({key}, '{value:e}')"));
    }
    for (node, fragment) in (0..).zip(&mut fragments).filter(|(_, fragment)| !fragment.is_empty()) {
        fragment.shuffle(random);
        cluster
            .run_statement(
                NodeId(node),
                &format!("INSERT INTO {table} VALUES {}", fragment.join(", ")),
            )
            .unwrap();
    }
}

#[test]
fn float_sums_are_bit_identical_over_placements_and_topologies() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (loads, rates) = (generate_rows(random, 40), generate_rows(random, 10));
    let queries = build_queries(&loads, &rates);
    assert_ne!(Some(loads.iter().map(|row| row.1).sum()), queries[0].1[1].to_f64());
    for (seed, kind) in (0..PLACEMENT_COUNT).zip(TopologyKind::ALL.into_iter().cycle()) {
        let shape = ClusterShape {
            kind,
            node_count: random.random_range(6..13),
            seed,
            forces_spilling: seed % 2 == 1,
        };
        let mut cluster = Cluster::start(shape);
        place_rows(&mut cluster, shape.node_count, "loads", &loads, random);
        place_rows(&mut cluster, shape.node_count, "rates", &rates, random);
        for (sql, exact_values) in &queries {
            let node = NodeId(random.random_range(0..shape.node_count));
            let answer = cluster
                .run_statement(node, &format!("SET cutwise.perturbation_seed = {seed}; {sql}"))
                .unwrap();
            let actual = answer
                .rows
                .iter()
                .flatten()
                .flatten()
                .map(|text| text.parse::<f64>().unwrap().to_bits());
            let expected = exact_values.iter().map(|value| value.to_f64().unwrap().to_bits());
            assert_eq!(actual.collect_vec(), expected.collect_vec(), "cluster {shape}: {sql}");
        }
    }
}

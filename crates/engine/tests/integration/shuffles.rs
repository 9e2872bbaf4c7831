//! Forces shuffles of awkward keys, and compares their results with those of a single node.

use std::time::Duration;

use cutwise_algebra::{Combine, ExchangeKind, Plan, Shuffle};
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

const NODE_COUNT: u16 = 9;
const COLUMNS: &str = "(k BIGINT, n NUMERIC, name TEXT, t TIMESTAMPTZ, v INTEGER)";
/// A tenth of the keys `k` are 7, and as many NULL. `n` has equal values of different scales.
const ROW: &str = "
    CASE i % 10 WHEN 0 THEN NULL WHEN 1 THEN 7 ELSE (i * i % 1511 - 700) * 1000003 END,
    round(i * 31 % 401, (i % 3)::integer),
    'meter_' || nullif(i * 17 % 997, 5),
    TIMESTAMPTZ '2026-03-20' + nullif(i * i % 20011, 9) * INTERVAL '1 minute',
    i % 101";
const EXTREME_ROWS: &str = "VALUES (9223372036854775807, 0, '', 'infinity', 1),
    (-9223372036854775808, 0, '', '-infinity', 1), (-1431655765, 0, '', NULL, 1), (-1431655764, 0, '', NULL, 1)";

type IsRequired = fn(&Shuffle) -> bool;

const IS_ANY: IsRequired = |_| true;
const IS_MERGED: IsRequired = |shuffle| matches!(shuffle.combine, Combine::Merge { .. });
const HAS_COPIES: IsRequired = |shuffle| shuffle.ranges.offsets[0] < shuffle.ranges.offsets[1];

const QUERIES: [(&str, IsRequired); 10] = [
    ("SELECT count(*), sum(s * s) FROM (SELECT sum(v) AS s FROM a GROUP BY k) g", IS_MERGED),
    ("SELECT count(*), sum(s * s) FROM (SELECT sum(v) AS s FROM a GROUP BY n, name) g", IS_MERGED),
    (
        "SELECT sum(r * scale(n)) FROM (SELECT n, rank() OVER (PARTITION BY n ORDER BY v) AS r FROM a) w",
        IS_ANY,
    ),
    (
        "SELECT count(*), count(a.v), sum(a.k % 11 * b.v) FROM a FULL JOIN b ON a.k = b.k AND a.v < b.v",
        IS_ANY,
    ),
    (
        "SELECT count(*), sum(scale(a.n) * b.v) FROM a JOIN b ON a.n = b.n AND a.v + b.v < 90",
        IS_ANY,
    ),
    (
        "SELECT count(*) FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.v = b.v AND a.name < b.name",
        |shuffle| shuffle.keys.len() == 2,
    ),
    (
        "SELECT count(*), count(b.v), sum(a.v * b.v) FROM a LEFT JOIN b
         ON b.t BETWEEN a.t - INTERVAL '3 minutes' AND a.t + INTERVAL '7 minutes' AND a.v <> b.v + 1",
        HAS_COPIES,
    ),
    (
        "SELECT count(*) FROM a JOIN b ON b.t >= a.t + INTERVAL '1 day' AND b.t < a.t + INTERVAL '1 day 5 minutes'
         AND a.v < b.v",
        HAS_COPIES,
    ),
    (
        "SELECT count(*) FROM a WHERE NOT EXISTS
         (SELECT FROM b WHERE b.v > a.v - 2 AND b.v < a.v + 1 AND b.name < a.name AND b.n > a.n + 390)",
        HAS_COPIES,
    ),
    (
        "SELECT count(*), sum(p.v % 7 * q.v) FROM p JOIN q ON p.name = q.name AND p.v < q.v",
        |shuffle| shuffle.partitions.receivers.len() == 2,
    ),
];

/// The rows are on the first `node_count` nodes.
async fn start_cluster(topology: Topology, node_count: u16) -> TestCluster {
    let [first_home, second_home] = [3, 6].map(|node| format!("s{:03}", node % node_count));
    let schema = format!(
        "CREATE TABLE a {COLUMNS}; CREATE TABLE b {COLUMNS};
         CREATE TABLE p {COLUMNS} WITH (nodes = '{first_home}'); CREATE TABLE q {COLUMNS} WITH (nodes = '{second_home}');"
    );
    let cluster = TestCluster::start(topology, &schema, 1).await.unwrap();
    for node in 0..NODE_COUNT {
        // One node has most rows of `a`, and so too many of the frequent keys for one wave.
        let row_count = if node == 4 { 3000 } else { 150 };
        for (table, home, offset, row_count) in
            [("a", node, 0, row_count), ("b", node, 5000, 100), ("p", 3, 0, 90), ("q", 6, 7, 70)]
        {
            let first = 10_000 * i64::from(node) + offset;
            let insert = format!(
                "INSERT INTO {table} SELECT {ROW} FROM generate_series({first}::bigint, {first} + {row_count}) AS i;
                 INSERT INTO {table} {EXTREME_ROWS}"
            );
            cluster.run_sql(NodeId(home % node_count), &insert).await.unwrap();
        }
    }
    cluster
}

/// Runs `query` with the first plan that has a shuffle of several waves that `is_required`.
async fn run_with_shuffle(
    cluster: &TestCluster,
    settings: &str,
    (query, is_required): (&str, IsRequired),
) -> Vec<String> {
    let (mut session, node) =
        (cluster.open_session(NodeId(0)), cluster.get_node(NodeId(0)).unwrap());
    session.run_sql(&format!("{settings}; SET cutwise.holder_index = off")).await.unwrap();
    let is_required = |plan: &Plan| {
        matches!(plan, Plan::Exchange(exchange) if matches!(&exchange.kind,
            ExchangeKind::Shuffle(shuffle) if shuffle.wave_count > 1 && is_required(shuffle)))
    };
    let has_shuffle = || {
        let planned = node.executor.list_queries().remove(0).planned.unwrap();
        planned.plan.root.contains_operator(&is_required)
    };
    for seed in 0..300 {
        let explain = format!("SET cutwise.perturbation_seed = {seed}; EXPLAIN {query}");
        session.run_sql(&explain).await.unwrap();
        if has_shuffle() {
            let rows = session.run_sql(query).await.unwrap().format_rows();
            if has_shuffle() {
                return rows;
            }
        }
    }
    let plan = session.run_sql(&format!("EXPLAIN {query}")).await.unwrap().format_rows();
    panic!("no plan has the shuffle, for example: {plan:#?}");
}

#[tokio::test(start_paused = true)]
async fn shuffles_match_a_single_node_also_when_they_spill_or_a_rank_runs_on_a_replica() {
    const TIME_ZONE: &str = "SET TIME ZONE 'Europe/Oslo'";
    let oracle = start_cluster(Topology::from_pairs(2, &[(0, 1)]).unwrap(), 1).await;
    let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT.into(), 1).unwrap();
    let cluster = start_cluster(topology, NODE_COUNT).await;
    for (is_spilled, is_node_stopped) in [("off", false), ("on", false), ("off", true)] {
        if is_node_stopped {
            cluster.crash_node(NodeId(4));
            sleep(Duration::from_secs(5)).await;
        }
        let settings = format!("{TIME_ZONE}; SET cutwise.force_streaming = {is_spilled}");
        for case in QUERIES {
            let expected = oracle.run_sql(NodeId(0), &format!("{TIME_ZONE}; {}", case.0)).await;
            let actual = run_with_shuffle(&cluster, &settings, case).await;
            assert_eq!(actual, expected.unwrap().format_rows(), "{settings}; {}", case.0);
        }
    }
}

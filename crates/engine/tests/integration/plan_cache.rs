//! A cached plan gives the answer of a new one, for other literals and on another mesh.

use std::time::Duration;

use cutwise_engine::{Session, TestCluster};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::harness::run_statement;

pub const NODE_COUNT: u16 = 9;
const SCHEMA: &str = "
    CREATE TABLE meters (meter_id BIGINT PRIMARY KEY, tariff BIGINT);
    CREATE TABLE tariffs (tariff BIGINT PRIMARY KEY, name TEXT) WITH (nodes = 's004');
    CREATE TABLE readings (meter_id BIGINT REFERENCES meters, read_at TIMESTAMP, level BIGINT)";
/// `$1` and `$2` become small integers, which may equal each other and the planner's own literals.
const SHAPES: [&str; 12] = [
    "SELECT count(*), sum(level) FROM readings WHERE level >= $1 AND level < $2 + 4",
    "SELECT count(*) FROM readings WHERE read_at >= TIMESTAMP '2026-01-01 0$1:00' AND level IN ($1, $2)",
    "SELECT tariff, sum(level) FILTER (WHERE read_at < TIMESTAMP '2026-01-01 0$2:30')
     FROM readings JOIN meters USING (meter_id) WHERE level <> $1 GROUP BY 1 ORDER BY 1",
    "SELECT name, count(*) FROM readings JOIN meters USING (meter_id) JOIN tariffs USING (tariff)
     WHERE name <> 'tariff $1' AND level > $2 GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM meters m LEFT JOIN readings r ON r.meter_id = m.meter_id AND r.level = $1
     WHERE r.level > $2 OR r.level IS NULL OR m.tariff = $2",
    "SELECT count(*) FROM (SELECT rank() OVER (PARTITION BY meter_id ORDER BY level) AS position
     FROM readings WHERE level >= $1) ranked WHERE position <= $2",
    "SELECT meter_id, count(*) FROM readings WHERE level <= $1 GROUP BY 1 HAVING count(*) > $2
     ORDER BY 2 DESC, 1 LIMIT $1",
    "SELECT (SELECT count(*) FROM readings WHERE level = $1), (SELECT count(*) FROM readings WHERE level = $2)",
    "SELECT level > $1, count(DISTINCT meter_id) FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM readings a JOIN readings b ON a.meter_id = b.meter_id AND a.level = b.level + $1
     WHERE a.level > $1 AND b.level < $2",
    "SELECT meter_id, level FROM readings ORDER BY level > $1, level < $2, meter_id, level LIMIT 5",
    "SELECT count(*) FROM meters WHERE meter_id IN (SELECT meter_id FROM readings WHERE meter_id = $1 OR level = $2)",
];

pub async fn start_filled_cluster() -> TestCluster {
    let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT.into(), 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for node in 0..NODE_COUNT {
        let text = format!(
            "INSERT INTO meters SELECT 3 * {node} + i, i FROM generate_series(0, 2) i;
             INSERT INTO readings SELECT 3 * {node} + i % 4, TIMESTAMP '2026-01-01' + i * INTERVAL '1 hour',
               (i * i + {node}) % 7 FROM generate_series(0, 9) i"
        );
        cluster.run_sql(NodeId(node), &text).await.unwrap();
    }
    let text = "INSERT INTO tariffs SELECT i, 'tariff ' || i FROM generate_series(0, 2) i";
    cluster.run_sql(NodeId(4), text).await.unwrap();
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    cluster
}

/// Returns the rows, and whether the plan was cached.
async fn run_query(cluster: &TestCluster, session: &mut Session, text: &str) -> (String, bool) {
    let rows = run_statement(session, text).await;
    assert!(rows.starts_with('['), "{text}: {rows}");
    let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
    let explanation = records[0].planned.as_ref().unwrap().explanation.as_ref().unwrap();
    (rows, explanation.lines.last().unwrap().starts_with("Reused"))
}

#[tokio::test(start_paused = true)]
async fn cached_plans_give_the_answers_of_new_ones_for_other_literals_and_after_a_crash() {
    let cluster = start_filled_cluster().await;
    let [mut cached, mut uncached] = [0; 2].map(|_| cluster.open_session(NodeId(0)));
    run_statement(&mut uncached, "SET cutwise.plan_cache = off").await;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (round_count, crashed_node) in [(10, Some(5)), (1, Some(4)), (1, None)] {
        let mut hit_count = 0;
        for shape in SHAPES.iter().cycle().take(round_count * SHAPES.len()) {
            let [first, second] = [0; 2].map(|_| random.random_range(0..6).to_string());
            let text = shape.replace("$1", &first).replace("$2", &second);
            let (rows, is_cached) = run_query(&cluster, &mut cached, &text).await;
            assert_eq!(run_query(&cluster, &mut uncached, &text).await, (rows, false), "{text}");
            hit_count += usize::from(is_cached);
        }
        assert!(4 * hit_count >= round_count * SHAPES.len(), "{hit_count} plans were cached");
        if let Some(node) = crashed_node {
            if cluster.get_node(NodeId(5)).is_none() {
                cluster.start_node(NodeId(5)).await.unwrap();
                sleep(Duration::from_secs(20)).await;
            }
            cluster.crash_node(NodeId(node));
            sleep(Duration::from_secs(5)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn literal_that_moves_into_a_union_is_not_replaced_with_an_equal_parameter() {
    let cluster = start_filled_cluster().await;
    let [mut cached, mut uncached] = [0; 2].map(|_| cluster.open_session(NodeId(0)));
    run_statement(&mut uncached, "SET cutwise.plan_cache = off").await;
    for (bound, is_cached) in [(3, false), (2, false), (4, true), (3, true)] {
        let text = format!(
            "SELECT count(*) FILTER (WHERE level > 3) FROM (SELECT level FROM readings
             WHERE level > {bound} OR meter_id >= 0 UNION ALL SELECT level FROM readings) merged"
        );
        let (expected, _) = run_query(&cluster, &mut uncached, &text).await;
        assert_eq!(run_query(&cluster, &mut cached, &text).await, (expected, is_cached), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn another_role_or_setting_or_definition_gets_its_own_plan() {
    let cluster = start_filled_cluster().await;
    let (node, text) =
        (cluster.get_node(NodeId(0)).unwrap(), "SELECT count(*) FROM meters WHERE tariff < 2");
    let mut session = cluster.open_session(NodeId(0));
    run_statement(&mut session, "CREATE ROLE viewer PASSWORD 'password of viewer' READONLY").await;
    run_statement(&mut session, text).await;
    for (role, preparation, expected) in [
        ("operator", "SELECT 1", ("[18]", true)),
        ("viewer", "SELECT 1", ("[18]", false)),
        ("operator", "SET cutwise.lookup = off", ("[18]", false)),
        ("operator", "SET cutwise.scope = 'local'", ("[2]", false)),
        ("operator", "ALTER TABLE meters ADD COLUMN model TEXT", ("[18]", false)),
    ] {
        let mut session = node.open_session(role);
        run_statement(&mut session, preparation).await;
        let (rows, is_cached) = run_query(&cluster, &mut session, text).await;
        assert_eq!((&*rows, is_cached), expected, "{preparation}");
    }
}

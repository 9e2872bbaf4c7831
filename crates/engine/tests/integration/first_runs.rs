//! What a query finds prepared on its first run, and what it leaves to the background.

use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{ExchangeKind, Plan};
use cutwise_engine::TestCluster;
use cutwise_query::QueryRecord;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::build_ring;

const NODE_COUNT: u16 = 8;
const COORDINATOR: NodeId = NodeId(3);
const REGISTRY_HOME: NodeId = NodeId(6);
/// No two columns have one name, and nothing is declared.
const SCHEMA: &str = "
    CREATE TABLE meters (id INTEGER, model INTEGER);
    CREATE TABLE readings (meter BIGINT, hour INTEGER, energy BIGINT);
    CREATE TABLE alarms (device BIGINT, raised INTEGER);
    CREATE TABLE registry (serial BIGINT, class INTEGER) WITH (nodes = 's006');";
const JOIN: &str = "SELECT count(*) FROM readings JOIN meters ON meter = id";

async fn start_cluster() -> TestCluster {
    start_ring(NODE_COUNT).await
}

/// Divides 24,000 meters with unclustered keys among the nodes. Each has two readings and an alarm.
async fn start_ring(node_count: u16) -> TestCluster {
    let topology = Topology::generate(TopologyKind::Ring, node_count.into(), 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for node in 0..node_count {
        let (first, end) = (24_000 / node_count * node, 24_000 / node_count * (node + 1));
        let keys = format!(
            "(SELECT i * i * 7919 % 2147483647 AS key
              FROM generate_series({first}::bigint, {end} - 1) AS i) AS keys"
        );
        let inserts = format!(
            "INSERT INTO meters SELECT key, key % 5 FROM {keys};
             INSERT INTO readings SELECT key, hour, key % 97 FROM {keys}, generate_series(0, 1) AS hour;
             INSERT INTO alarms SELECT key, 1 FROM {keys}"
        );
        cluster.run_sql(NodeId(node), &inserts).await.unwrap();
        let insert = format!("INSERT INTO registry SELECT key, key % 3 FROM {keys}");
        cluster.run_sql(REGISTRY_HOME, &insert).await.unwrap();
    }
    sleep(Duration::from_secs(40)).await;
    cluster
}

async fn check_query(cluster: &TestCluster, query: &str, expected: u32) -> QueryRecord {
    let rows = cluster.run_sql(COORDINATOR, query).await.unwrap().format_rows();
    assert_eq!(rows, [expected.to_string()], "{query}");
    cluster.get_node(COORDINATOR).unwrap().executor.list_queries().remove(0)
}

/// Whether the plan uses a holder index or lookup slices that needed no setup.
fn is_prepared(record: QueryRecord) -> bool {
    let planned = Arc::unwrap_or_clone(record.planned.unwrap());
    let needs_setup = |plan: &Plan| match plan {
        Plan::Exchange(exchange) => {
            matches!(exchange.kind, ExchangeKind::ToHolders { .. } | ExchangeKind::ToOwner { .. })
        }
        _ => matches!(plan, Plan::Lookup(_)),
    };
    planned.prediction.setup_seconds == 0.0 && planned.plan.root.contains_operator(&needs_setup)
}

#[tokio::test(start_paused = true)]
async fn any_columns_of_an_undeclared_domain_are_indexed_before_their_first_query() {
    let cluster = start_cluster().await;
    for query in [
        "SELECT count(*) FROM alarms JOIN meters ON device = id",
        "SELECT count(*) FROM alarms JOIN readings ON device = meter AND raised = hour",
        "SELECT count(DISTINCT meter) FROM readings",
    ] {
        assert!(is_prepared(check_query(&cluster, query, 24_000).await), "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn domain_follows_new_and_dropped_tables_also_on_a_node_that_was_down() {
    let cluster = start_cluster().await;
    cluster.run_sql(COORDINATOR, "CREATE TABLE repairs (unit BIGINT)").await.unwrap();
    for node in (0..NODE_COUNT).map(NodeId) {
        let insert = "SET cutwise.scope = 'local'; INSERT INTO repairs SELECT id FROM meters";
        cluster.run_sql(node, insert).await.unwrap();
    }
    cluster.crash_node(COORDINATOR);
    sleep(Duration::from_secs(60)).await;
    cluster.start_node(COORDINATOR).await.unwrap();
    let query = "SELECT count(*) FROM repairs JOIN meters ON unit = id";
    for statement in ["SELECT 1", "DROP TABLE alarms"] {
        cluster.run_sql(NodeId(0), statement).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        assert!(is_prepared(check_query(&cluster, query, 24_000).await), "{statement}");
    }
}

#[tokio::test(start_paused = true)]
async fn setup_that_one_query_cannot_repay_runs_after_it() {
    let cluster = start_cluster().await;
    for (query, expected) in [
        (
            "SELECT count(*) FROM readings JOIN meters ON coalesce(meter, 0) = coalesce(id, 0)",
            48_000,
        ),
        ("SELECT count(class) FROM readings JOIN registry ON meter = serial", 48_000),
    ] {
        let record = check_query(&cluster, query, expected).await;
        assert_eq!(record.planned.unwrap().prediction.setup_seconds, 0.0, "{query}");
        sleep(Duration::from_secs(5)).await;
        assert!(is_prepared(check_query(&cluster, query, expected).await), "{query}");
    }
}

/// Each query meets a key of node 0 that its neighbour, or the farthest node, has just gained.
#[tokio::test(start_paused = true)]
async fn new_shared_key_costs_a_further_round_trip_only_if_its_holders_are_distant() {
    const ROUND_TRIP_HOP_COUNT: f64 = 20.0;
    let cluster = start_ring(20).await;
    let quiet_rounds = check_query(&cluster, JOIN, 48_000).await.measurements.rounds;
    let mut extra_round_trips = Vec::new();
    for (count, node) in (1u32..).zip([1, 1, 1, 10, 10, 10]) {
        let insert = format!("INSERT INTO readings VALUES ({count} * {count} * 7919, 0, 0)");
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
        let rounds = check_query(&cluster, JOIN, 48_000 + count).await.measurements.rounds;
        extra_round_trips.push((rounds - quiet_rounds) / ROUND_TRIP_HOP_COUNT);
    }
    assert!(extra_round_trips[2] < 0.5 && extra_round_trips[5] < 1.5, "{extra_round_trips:?}");
}

/// In the first case the holders are distant. In the second, not all nodes take part.
#[tokio::test(start_paused = true)]
async fn registered_key_costs_no_further_rounds() {
    let homes = "('s008', 's009', 's010', 's011', 's012', 's013')";
    let regional_join =
        format!("{JOIN} WHERE readings.cutwise_node IN {homes} AND meters.cutwise_node IN {homes}");
    for (query, row_count, writer) in [(JOIN, 48_000, 0), (&regional_join, 14_400, 11)] {
        let (cluster, mut round_counts) = (start_ring(20).await, Vec::new());
        // The first key makes an epoch that has a registry.
        for (count, milliseconds) in (1u32..).zip([15_000, 400, 400, 400]) {
            let key = (12_000 + u64::from(count)).pow(2) * 7919 % 2_147_483_647;
            let insert = format!("INSERT INTO readings VALUES ({key}, 0, 0)");
            cluster.run_sql(NodeId(writer), &insert).await.unwrap();
            sleep(Duration::from_millis(milliseconds)).await;
            let record = check_query(&cluster, query, row_count + count).await;
            round_counts.push(record.measurements.rounds);
            assert!(is_prepared(record), "{query}");
        }
        let is_constant = round_counts.iter().all(|&count| count < round_counts[0] + 1.0);
        assert!(is_constant, "{query}: {round_counts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn join_on_clustered_keys_is_not_refused_for_the_bytes_of_its_build() {
    let schema = "CREATE TABLE faults (id BIGINT); CREATE TABLE acks (id BIGINT)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    for node in 0..4 {
        let keys = format!("SELECT {node} * 1000000000::bigint + generate_series(1, 300000)");
        let inserts = format!("INSERT INTO faults {keys}; INSERT INTO acks {keys}");
        cluster.run_sql(NodeId(node), &inserts).await.unwrap();
    }
    let query =
        "SET cutwise.max_query_time = '500ms'; SELECT count(*) FROM faults JOIN acks USING (id)";
    check_query(&cluster, query, 1_200_000).await;
}

#[tokio::test(start_paused = true)]
async fn analyze_covers_200_tables() {
    let schema: String =
        (0..200).map(|index| format!("CREATE TABLE t{index} (id INTEGER, name TEXT);")).collect();
    let cluster = TestCluster::start(build_ring(), &schema, 1).await.unwrap();
    for index in 0..200 {
        let insert = format!(
            "INSERT INTO t{index} SELECT i, md5(i::text) FROM generate_series(1, 300) AS i"
        );
        cluster.run_sql(NodeId(index % 4), &insert).await.unwrap();
    }
    cluster.run_sql(COORDINATOR, "ANALYZE").await.unwrap();
    check_query(&cluster, "SELECT count(*) FROM t0 JOIN t199 USING (name)", 300).await;
}

/// The samples of all tables together take the links longer than the timeout of one refresh.
#[tokio::test(start_paused = true)]
async fn analyze_covers_many_tables_whose_samples_do_not_compress() {
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    for index in 0..30 {
        let definition = format!("CREATE TABLE t{index} (token TEXT, checksum TEXT)");
        cluster.run_sql(NodeId(0), &definition).await.unwrap();
    }
    for index in 0..30 {
        let insert = format!(
            "INSERT INTO t{index} SELECT md5(i || 'a{index}'), md5(i || 'b{index}') \
             FROM generate_series(1, 1000) AS i"
        );
        cluster.run_sql(NodeId(index % 4), &insert).await.unwrap();
    }
    for node in [0, 3] {
        cluster.run_sql(NodeId(node), "ANALYZE").await.unwrap();
    }
    let result = cluster.run_sql(NodeId(3), "SELECT count(*) FROM t0").await.unwrap();
    assert_eq!(result.format_rows(), ["1000"]);
}

#[tokio::test(start_paused = true)]
async fn null_in_another_column_of_the_domain_makes_no_partner() {
    let cluster = start_cluster().await;
    cluster.run_sql(NodeId(1), "INSERT INTO readings VALUES (NULL, 0, 0)").await.unwrap();
    cluster.run_sql(NodeId(5), "INSERT INTO alarms VALUES (NULL, 0)").await.unwrap();
    sleep(Duration::from_secs(15)).await;
    let query = "SELECT count(*) FROM (SELECT DISTINCT meter FROM readings) AS meters";
    assert!(is_prepared(check_query(&cluster, query, 24_001).await));
}

#[tokio::test(start_paused = true)]
async fn new_holder_of_null_or_of_a_widespread_key_costs_no_round_trip() {
    let cluster = start_ring(20).await;
    for node in (0..20).filter(|&node| node != 12).map(NodeId) {
        cluster.run_sql(node, "INSERT INTO readings VALUES (-1, 0, 0)").await.unwrap();
    }
    sleep(Duration::from_secs(15)).await;
    let quiet_rounds = check_query(&cluster, JOIN, 48_000).await.measurements.rounds;
    for (node, key) in [(12, "-1"), (1, "NULL"), (11, "NULL")] {
        let insert = format!("INSERT INTO readings VALUES ({key}, 0, 0)");
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
        let rounds = check_query(&cluster, JOIN, 48_000).await.measurements.rounds;
        assert!(rounds < quiet_rounds + 10.0, "{key}: {rounds} rounds, {quiet_rounds} before");
    }
}

#[tokio::test(start_paused = true)]
async fn column_that_becomes_widespread_does_not_spoil_its_domain() {
    let cluster = start_ring(20).await;
    let insert = "SET cutwise.scope = 'local'; DELETE FROM alarms;
        INSERT INTO alarms SELECT i * i * 7919 % 2147483647, 1 FROM generate_series(0::bigint, 1199) AS i";
    for node in (0..20).map(NodeId) {
        cluster.run_sql(node, insert).await.unwrap();
    }
    let query = "SELECT count(*) FROM readings JOIN meters ON meter = id WHERE energy + model >= 0";
    let mut byte_counts = Vec::new();
    for seconds in [15, 120] {
        sleep(Duration::from_secs(seconds)).await;
        let record = check_query(&cluster, query, 48_000).await;
        byte_counts.push(record.planned.as_ref().unwrap().prediction.busiest_link_bytes);
        assert!(is_prepared(record), "after {seconds} s");
    }
    assert!(byte_counts[0] < 20_000.0 && byte_counts[1] < 2000.0, "{byte_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn slices_of_a_referenced_table_are_prepared_and_follow_its_changes() {
    let cluster = start_cluster().await;
    let query = "SELECT count(*) FROM readings JOIN registry ON meter = serial WHERE class < 3";
    let record = check_query(&cluster, query, 48_000).await;
    assert!(record.measurements.rounds < 20.0 && is_prepared(record));
    let changes =
        "UPDATE registry SET class = 3 WHERE serial = 7919; INSERT INTO registry VALUES (-1, 0)";
    cluster.run_sql(REGISTRY_HOME, changes).await.unwrap();
    cluster.run_sql(NodeId(0), "INSERT INTO readings VALUES (-1, 0, 0)").await.unwrap();
    assert!(is_prepared(check_query(&cluster, query, 47_999).await));
    cluster.run_sql(COORDINATOR, "ALTER TABLE registry ADD COLUMN note TEXT").await.unwrap();
    check_query(&cluster, &format!("{query} AND note IS NULL"), 47_999).await;
}

/// Each aisle and each slot is on all nodes.
#[tokio::test(start_paused = true)]
async fn undeclared_composite_key_is_indexed_for_any_order_of_its_columns() {
    let schema = "CREATE TABLE bays (aisle INTEGER, slot INTEGER, kind INTEGER);
        CREATE TABLE events (slot INTEGER, aisle INTEGER, kind INTEGER)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    for node in 0..4 {
        let keys = format!(
            "generate_series(0, 119) AS a, generate_series(0, 149) AS s WHERE (a * s / 7 + a + s) % 4 = {node}"
        );
        let inserts = format!(
            "INSERT INTO bays SELECT a, s, s % 5 FROM {keys};
             INSERT INTO events SELECT s, a, s % 5 FROM generate_series(1, 2), {keys}"
        );
        cluster.run_sql(NodeId(node), &inserts).await.unwrap();
    }
    sleep(Duration::from_secs(40)).await;
    for keys in ["aisle, slot", "slot, aisle", "slot, kind, aisle"] {
        let query = format!("SELECT count(*) FROM bays JOIN events USING ({keys})");
        assert!(is_prepared(check_query(&cluster, &query, 36_000).await), "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn nearly_equal_or_disjoint_key_sets_move_few_of_their_keys() {
    let schema = "CREATE TABLE stock (id BIGINT) WITH (nodes = 's000');
        CREATE TABLE ledger (id BIGINT) WITH (nodes = 's002');
        CREATE TABLE recalls (id BIGINT) WITH (nodes = 's002')";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    for (table, node, first) in [("stock", 0, 0), ("ledger", 2, 20), ("recalls", 2, 59_950)] {
        let insert = format!(
            "INSERT INTO {table} SELECT i::numeric * i * i * i * 1000000007 % 4611686018427387847
             FROM generate_series({first}::bigint, {first} + 59999) AS i UNION ALL SELECT NULL"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
    }
    cluster.run_sql(COORDINATOR, "ANALYZE").await.unwrap();
    // One whole set takes about 150 rounds.
    for (test, table, expected) in
        [("NOT EXISTS", "ledger", 21), ("EXISTS", "ledger", 59_980), ("EXISTS", "recalls", 50)]
    {
        let query = format!(
            "SELECT count(*) FROM stock WHERE {test} (SELECT FROM {table} WHERE id = stock.id)"
        );
        let rounds = check_query(&cluster, &query, expected).await.measurements.rounds;
        assert!(rounds < 75.0, "{query}: {rounds} rounds");
    }
}

/// A round trip takes 20 rounds. By way of the leader, the check of the holders takes up to 20 more.
#[tokio::test(start_paused = true)]
async fn valid_guesses_need_no_detour_through_the_leader() {
    let cluster = start_ring(20).await;
    cluster.run_sql(NodeId(0), "INSERT INTO readings VALUES (-1, 0, 0)").await.unwrap();
    sleep(Duration::from_secs(15)).await;
    for node in (0..20).map(NodeId) {
        // The query starts while the registration of this private key is under way.
        let insert = format!("INSERT INTO readings VALUES (-2 - {}, 0, 0)", node.0);
        cluster.run_sql(node, &insert).await.unwrap();
        assert_eq!(cluster.run_sql(node, JOIN).await.unwrap().format_rows(), ["48000"]);
        let record = cluster.get_node(node).unwrap().executor.list_queries().remove(0);
        let rounds = record.measurements.rounds;
        assert!(is_prepared(record) && rounds < 27.0, "{rounds} rounds from {node:?}");
    }
}

//! Joins beside new keys whose rows are outside the time window, or whose holders are far apart.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

const NODE_COUNT: u16 = 16;
const METERS_PER_NODE: u32 = 1500;
const METER_COUNT: u32 = NODE_COUNT as u32 * METERS_PER_NODE;
const COORDINATOR: NodeId = NodeId(3);
const JOIN: &str = "SELECT count(*) FROM readings JOIN meters ON meter = id";

/// Each meter has one reading, at the start of 2020.
async fn start_cluster() -> TestCluster {
    let topology = Topology::generate(TopologyKind::Ring, NODE_COUNT.into(), 1).unwrap();
    let schema = "CREATE TABLE meters (id BIGINT);
        CREATE TABLE readings (meter BIGINT, read_at TIMESTAMP, billed_on DATE)";
    let cluster = TestCluster::start(topology, schema, 1).await.unwrap();
    for node in 0..NODE_COUNT {
        let first = u32::from(node) * METERS_PER_NODE;
        let keys = format!(
            "i * i * 7919 % 2147483647 FROM generate_series({first}::bigint, {first} + {METERS_PER_NODE} - 1) AS i"
        );
        let inserts = format!(
            "INSERT INTO meters SELECT {keys};
             INSERT INTO readings (read_at, billed_on, meter) SELECT '2020-01-01', '2020-01-01', {keys}"
        );
        cluster.run_sql(NodeId(node), &inserts).await.unwrap();
    }
    sleep(Duration::from_secs(40)).await;
    cluster
}

/// Stores a reading of node 0's meter `number` on the farthest node.
async fn insert_reading(cluster: &TestCluster, number: u32, time: &str) {
    let insert =
        format!("INSERT INTO readings VALUES ({number}::bigint * {number} * 7919, {time}, {time})");
    cluster.run_sql(NodeId(NODE_COUNT / 2), &insert).await.unwrap();
}

/// Returns the query's rounds, and whether its plan ran twice.
async fn check_count(cluster: &TestCluster, query: &str, expected: u32) -> (f64, bool) {
    let rows = cluster.run_sql(COORDINATOR, query).await.unwrap().format_rows();
    assert_eq!(rows, [expected.to_string()], "{query}");
    let executor = cluster.get_node(COORDINATOR).unwrap().executor;
    let record = executor.list_queries().remove(0);
    let trace = executor.gather_trace(&record, 0).await.unwrap();
    (record.measurements.rounds, trace.get_last_attempt().unwrap().is_second_run)
}

#[tokio::test(start_paused = true)]
async fn new_keys_after_the_time_window_cost_no_round() {
    let cluster = start_cluster().await;
    let query = format!("{JOIN} WHERE read_at < '2021-01-01'");
    let (quiet_rounds, _) = check_count(&cluster, &query, METER_COUNT).await;
    for number in 1..6 {
        insert_reading(&cluster, number, "now()").await;
        let (rounds, is_second_run) = check_count(&cluster, &query, METER_COUNT).await;
        assert!(!is_second_run && rounds < quiet_rounds + 0.5, "{rounds}, {quiet_rounds}");
        sleep(Duration::from_secs(4)).await;
    }
}

/// Each window ends before the previous one, so that no query expects a late row.
#[tokio::test(start_paused = true)]
async fn a_new_key_inside_any_window_is_joined() {
    let cluster = start_cluster().await;
    let other_window = "SELECT meter FROM readings WHERE read_at < '2019-01-01'";
    let cases = [
        ("'2020-09-01'", "read_at <= '2020-09-01' AND read_at >= '2020-09-01'"),
        ("'2020-08-01'", "billed_on = '2020-08-01'"),
        ("'2020-07-01'", "'2020-07-02' > billed_on AND read_at > '2020-06-30 23:59:59.999999'"),
        ("'2020-06-01'", "read_at = '2019-01-01' OR read_at = '2020-06-01'"),
        ("NULL", "read_at < '2019-01-01' OR read_at IS NULL"),
        ("'2020-05-01'", &*format!("read_at = '2020-05-01' AND meter NOT IN ({other_window})")),
        ("'2030-01-01'", &*format!("read_at > '2029-01-01' AND id NOT IN ({other_window})")),
        ("'-infinity'", "read_at < '2018-01-01'"),
    ]
    .map(|(time, predicate)| (time, format!("{JOIN} WHERE {predicate}")));
    for (number, (time, query)) in (1..).zip(cases) {
        insert_reading(&cluster, number, time).await;
        let query = format!("SET cutwise.eager_setup = on; {query}");
        check_count(&cluster, &query, 1).await;
        sleep(Duration::from_secs(12)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_row_makes_only_one_query_run_twice() {
    let cluster = start_cluster().await;
    insert_reading(&cluster, 1, "now()").await;
    sleep(Duration::from_secs(15)).await;
    let (query, mut second_runs) = (format!("{JOIN} WHERE read_at < '2021-01-01'"), Vec::new());
    for count in 1..4 {
        insert_reading(&cluster, 1 + count, "'2020-06-01'").await;
        sleep(Duration::from_millis(400)).await;
        second_runs.push(check_count(&cluster, &query, METER_COUNT + count).await.1);
    }
    assert_eq!(second_runs, [true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn beside_a_dead_link_the_directory_finds_distant_holders() {
    let cluster = start_cluster().await;
    cluster.network.set_blocked(NodeId(12), NodeId(13), true);
    cluster.network.set_blocked(NodeId(13), NodeId(12), true);
    sleep(Duration::from_secs(80)).await;
    insert_reading(&cluster, 1, "now()").await;
    sleep(Duration::from_secs(15)).await;
    for count in 2..6 {
        insert_reading(&cluster, count, "now()").await;
        let (_, is_second_run) = check_count(&cluster, JOIN, METER_COUNT + count).await;
        assert!(!is_second_run, "query {count}");
    }
}

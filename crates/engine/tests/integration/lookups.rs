//! Lookups in a table behind a bridge.

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

const HOME: NodeId = NodeId(3);
const SCHEMA: &str = "
    CREATE TABLE registry (part BIGINT, class BIGINT) WITH (nodes = 's003');
    CREATE TABLE uses (part BIGINT, price BIGINT, day BIGINT);";

/// Each node of a triangle has 20,000 parts of the registry.
async fn start_loaded_cluster() -> TestCluster {
    let topology = Topology::from_pairs(4, &[(0, 1), (1, 2), (0, 2), (2, 3)]).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for node in 0..3 {
        let rows = format!(
            "(SELECT i, 300 * i + i * i % 10007 % 300 AS part
              FROM generate_series({node}::bigint, 59999, 3) AS i) AS parts"
        );
        let uses = format!(
            "INSERT INTO uses SELECT part, i * i * i * 7919 % 1000000000039, i % 4 FROM {rows}"
        );
        cluster.run_sql(NodeId(node), &uses).await.unwrap();
        let registry = format!("INSERT INTO registry SELECT part, i * i % 10009 % 200 FROM {rows}");
        cluster.run_sql(HOME, &registry).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    sleep(Duration::from_secs(40)).await;
    cluster
}

/// Asserts that the join uses a lookup and has the rows of one without. Returns its duration and the
/// bytes that reached the home.
async fn check_join(cluster: &TestCluster, condition: &str) -> (Duration, u64) {
    let run_query = async |setting| {
        let query = format!(
            "SET cutwise.{setting}; SELECT class, sum(price) FROM uses JOIN registry USING (part)
             WHERE {condition} GROUP BY 1 ORDER BY 1"
        );
        cluster.run_sql(NodeId(0), &query).await.unwrap().format_rows()
    };
    let count_bytes =
        || cluster.get_node(HOME).unwrap().mesh.list_link_statistics()[0].received_bytes;
    let (start_time, start_bytes) = (Instant::now(), count_bytes());
    let rows = run_query("eager_setup = on").await;
    let cost = (start_time.elapsed(), count_bytes() - start_bytes);
    let record = cluster.get_node(NodeId(0)).unwrap().executor.list_queries().remove(0);
    let plan = &record.planned.unwrap().plan.root;
    assert!(plan.contains_operator(&|operator| matches!(operator, Plan::Lookup(_))), "{plan}");
    assert_eq!(rows, run_query("lookup = off").await);
    cost
}

#[tokio::test(start_paused = true)]
async fn the_replica_serves_the_nodes_on_its_side_of_the_bridge() {
    let cluster = start_loaded_cluster().await;
    for class in [7, 8] {
        let (_, byte_count) = check_join(&cluster, "true").await;
        // The keys take over 60 kB.
        assert!(byte_count < 6000, "{byte_count}");
        let update = format!("UPDATE registry SET class = {class} WHERE part % 7 = 0");
        cluster.run_sql(HOME, &update).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn rows_return_while_one_node_still_sends_its_keys() {
    let cluster = start_loaded_cluster().await;
    let select_days = |days| format!("uses.cutwise_node = 's000' AND day IN ({days})");
    let (duration, byte_count) = check_join(&cluster, &select_days("0, 1, 2")).await;
    // The rows take two thirds of the keys' bytes, and a round trip takes 20 ms.
    let key_seconds = byte_count as f64 / 250e3;
    assert!(duration.as_secs_f64() < 1.4 * key_seconds + 0.035, "{duration:?}, {byte_count} bytes");
    for (class, days) in [(7, "1, 2, 3"), (8, "0, 3")] {
        let update = format!("UPDATE registry SET class = {class} WHERE part < 50000");
        cluster.run_sql(HOME, &update).await.unwrap();
        check_join(&cluster, &select_days(days)).await;
    }
}

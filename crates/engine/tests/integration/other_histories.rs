//! Caches on a running node, after the rest of the cluster has continued from backups.

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

const NODE_COUNT: u16 = 10;
const HOME: NodeId = NodeId(5);
const COORDINATOR: NodeId = NodeId(0);
const SCHEMA: &str = "
    CREATE TABLE sales (item BIGINT, amount BIGINT) WITH (nodes = 's000,s003');
    CREATE TABLE prices (item BIGINT, price NUMERIC) WITH (nodes = 's005');";

async fn restore_other_nodes(cluster: &TestCluster, images: &[DiskImage]) {
    let nodes = (1..NODE_COUNT).map(NodeId);
    for node in nodes.clone() {
        cluster.crash_node(node);
        cluster.get_disk(node).restore_image(images[node.index()].clone());
    }
    for node in nodes {
        cluster.start_node(node).await.unwrap();
    }
    cluster.wait_until_ready().await;
}

/// Runs the join under several plans, until one of them has a `Lookup`.
async fn check_lookup(cluster: &TestCluster, expected: &[&str]) {
    for seed in 0..100 {
        let query = format!(
            "SET cutwise.perturbation_seed = {seed};
             SELECT price * amount FROM sales JOIN prices USING (item) ORDER BY item"
        );
        assert_eq!(cluster.run_sql(COORDINATOR, &query).await.unwrap().format_rows(), expected);
        let record = cluster.get_node(COORDINATOR).unwrap().executor.list_queries().remove(0);
        let is_lookup = |plan: &Plan| matches!(plan, Plan::Lookup(_));
        if record.planned.unwrap().plan.root.contains_operator(&is_lookup) {
            return;
        }
    }
    panic!("no plan had a lookup");
}

/// Each pair of histories ends with the same greatest row id and the same row count.
#[tokio::test(start_paused = true)]
async fn lookup_slice_from_another_history_changes_no_answer() {
    let histories: [[(&str, &[&str]); 2]; 2] = [
        [
            ("UPDATE prices SET price = 7.0 WHERE item = 1", &["7.0", "2", "3"]),
            ("UPDATE prices SET price = 7.00 WHERE item = 1", &["7.00", "2", "3"]),
        ],
        [
            ("DELETE FROM prices WHERE item = 1", &["2", "3"]),
            ("DELETE FROM prices WHERE item = 2", &["1", "3"]),
        ],
    ];
    let topology = Topology::generate(TopologyKind::Ring, NODE_COUNT.into(), 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    let insert = "INSERT INTO prices SELECT i, i FROM generate_series(1, 5000) AS i";
    cluster.run_sql(HOME, insert).await.unwrap();
    cluster.run_sql(COORDINATOR, "INSERT INTO sales VALUES (1, 1), (2, 1), (3, 1)").await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let images =
        Vec::from_iter((0..NODE_COUNT).map(|node| cluster.get_disk(NodeId(node)).take_image()));
    for (statement, expected) in histories.as_flattened() {
        restore_other_nodes(&cluster, &images).await;
        cluster.run_sql(HOME, statement).await.unwrap();
        check_lookup(&cluster, expected).await;
    }
}

//! Catalogs and statistics that take longer to cross a link than any fixed timeout.

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::check_script;
use crate::stale_catalogs::{SECOND, format_change, start_grid_with_leaf};

const SLOW_BYTES_PER_SECOND: f64 = 10_000.0;

#[tokio::test(start_paused = true)]
async fn probe_delivers_a_catalog_that_takes_minutes() {
    let cluster = start_grid_with_leaf("CREATE TABLE events (id INTEGER)").await;
    let view = format!("CREATE VIEW large AS SELECT '{}' AS text", "x".repeat(900_000));
    cluster.run_sql(NodeId(0), &view).await.unwrap();
    sleep(60 * SECOND).await;
    check_script(&cluster, "9: INSERT INTO events VALUES (9) => INSERT 0 1").await;
    cluster.crash_node(NodeId(8));
    sleep(10 * SECOND).await;
    cluster.network.limit_rate(NodeId(7), NodeId(9), SLOW_BYTES_PER_SECOND);
    cluster.run_sql(NodeId(0), &format_change(&[(7, 9)], &[])).await.unwrap();
    sleep(150 * SECOND).await;
    check_script(&cluster, "0: SELECT sum(id) FROM events => [9]").await;
}

#[tokio::test(start_paused = true)]
async fn empty_node_fetches_the_statistics_of_many_tables_once() {
    let topology = Topology::from_pairs(3, &[(0, 1), (1, 2)]).unwrap();
    let names = Vec::from_iter((0..120).map(|index| format!("t{index}")));
    let columns = Vec::from_iter((0..100).map(|index| format!("c{index} TEXT"))).join(", ");
    let schema =
        names.iter().map(|name| format!("CREATE TABLE {name} ({columns}) WITH (nodes = 's000');"));
    let cluster = TestCluster::start(topology, &String::from_iter(schema), 1).await.unwrap();
    for name in &names {
        let values = Vec::from_iter((0..100).map(|index| format!("md5('{name} {index}' || i)")));
        let insert = format!(
            "INSERT INTO {name} SELECT {} FROM generate_series(1, 3) AS i",
            values.join(", ")
        );
        cluster.run_sql(NodeId(0), &insert).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    sleep(30 * SECOND).await;
    cluster.replace_machine(NodeId(2));
    cluster.network.limit_rate(NodeId(1), NodeId(2), SLOW_BYTES_PER_SECOND);
    let count_sent_bytes = || -> u64 {
        let links = cluster.get_node(NodeId(1)).unwrap().mesh.list_link_statistics();
        links.iter().map(|link| link.sent_bytes).sum()
    };
    let initial_bytes = count_sent_bytes();
    cluster.start_joining_node(NodeId(2)).await.unwrap();
    sleep(180 * SECOND).await;
    let fetched_bytes = count_sent_bytes() - initial_bytes;
    sleep(60 * SECOND).await;
    let idle_bytes = count_sent_bytes() - initial_bytes - fetched_bytes;
    // The heartbeats of two links take 90 kB a minute.
    assert!(idle_bytes < 150_000, "{idle_bytes} bytes followed the first {fetched_bytes}");
    let transfer_seconds = (fetched_bytes - 3 * idle_bytes) as f64 / SLOW_BYTES_PER_SECOND;
    assert!(transfer_seconds > 20.0, "the statistics took only {transfer_seconds} s");
}

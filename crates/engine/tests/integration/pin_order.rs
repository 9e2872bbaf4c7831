//! How long the fences of a query delay the writes of other nodes.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

const SCHEMA: &str = "CREATE TABLE readings (id INTEGER)";
const COUNT: &str = "SELECT count(*) FROM readings";

async fn measure_write(cluster: &TestCluster, node: NodeId, id: u64) -> Duration {
    let start_time = Instant::now();
    cluster.run_sql(node, &format!("INSERT INTO readings VALUES ({id})")).await.unwrap();
    start_time.elapsed()
}

/// Starts a ring of six nodes, and node 6 behind a link of 600 ms from node 3.
async fn start_with_satellite() -> TestCluster {
    let pairs = Vec::from_iter((0..6).map(|node| (node, (node + 1) % 6)).chain([(3, 6)]));
    let mut file = Topology::from_pairs(7, &pairs).unwrap().to_file();
    let satellite = file
        .links
        .iter_mut()
        .find(|link| [&link.source, &link.target].contains(&&"s006".to_owned()));
    satellite.unwrap().latency_ms = 600.0;
    let cluster = TestCluster::start(file.build_topology().unwrap(), SCHEMA, 1).await.unwrap();
    measure_write(&cluster, NodeId(6), 0).await;
    sleep(Duration::from_secs(20)).await;
    cluster.run_sql(NodeId(0), COUNT).await.unwrap();
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_satellite_link_delays_no_write_elsewhere_and_a_query_only_once() {
    let cluster = start_with_satellite().await;
    let run_query = async {
        let start_time = Instant::now();
        cluster.run_sql(NodeId(0), COUNT).await.unwrap();
        start_time.elapsed()
    };
    let run_writes = async {
        let mut max_time = Duration::ZERO;
        for id in 0..60 {
            max_time = max_time.max(measure_write(&cluster, NodeId(1), id).await);
            sleep(Duration::from_millis(10)).await;
        }
        max_time
    };
    let (query_time, max_write_time) = tokio::join!(run_query, run_writes);
    assert!(max_write_time < Duration::from_millis(100), "{max_write_time:?}");
    assert!(query_time < Duration::from_millis(1400), "{query_time:?}");
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_with_an_early_pin_keeps_the_order_of_writes() {
    let cluster = start_with_satellite().await;
    // The first write is acknowledged 1.2 s after its start, so the offsets straddle both pins.
    for (id, offset_ms) in (1..).zip((0..2000).step_by(100)) {
        let run_writes = async {
            sleep(Duration::from_millis(offset_ms)).await;
            measure_write(&cluster, NodeId(6), id).await;
            measure_write(&cluster, NodeId(1), id).await;
        };
        let run_query = async {
            sleep(Duration::from_millis(1000)).await;
            let query = format!("SELECT cutwise_node FROM readings WHERE id = {id}");
            cluster.run_sql(NodeId(0), &query).await.unwrap().format_rows()
        };
        assert_ne!(tokio::join!(run_writes, run_query).1, ["s001"], "at {offset_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn the_longest_lease_covers_backup_links() {
    // Nodes 3 and 4 each have a fast link to node 0 and a satellite link to another node.
    let pairs = [(0, 1), (1, 2), (2, 0), (0, 3), (0, 4), (1, 3), (2, 4)];
    let mut file = Topology::from_pairs(5, &pairs).unwrap().to_file();
    for link in &mut file.links {
        let mut ends = [link.source.as_str(), link.target.as_str()];
        ends.sort_unstable();
        if matches!(ends, ["s001", "s003"] | ["s002", "s004"]) {
            link.latency_ms = 600.0;
        }
    }
    let cluster = TestCluster::start(file.build_topology().unwrap(), SCHEMA, 1).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    (3..5).for_each(|node| cluster.network.set_blocked(NodeId(0), NodeId(node), true));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.run_sql(NodeId(3), COUNT).await.unwrap().format_rows(), ["0"]);
}

#[tokio::test(start_paused = true)]
async fn the_fences_of_a_dead_coordinator_end_within_a_short_lease() {
    let topology = Topology::generate(TopologyKind::Grid, 25, 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    cluster.run_sql(NodeId(0), COUNT).await.unwrap();
    let coordinator = cluster.get_node(NodeId(0)).unwrap();
    let mut session = coordinator.open_session(TestCluster::USER);
    let writer = cluster.get_node(NodeId(12)).unwrap();
    let wait_for_fence = async {
        while writer.executor.count_fences() == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        cluster.network.isolate_node(NodeId(0));
        cluster.crash_node(NodeId(0));
    };
    tokio::select! {
        biased;
        _ = session.run_sql(COUNT) => panic!("the query took no fence"),
        () = wait_for_fence => {}
    }
    let write_time = measure_write(&cluster, NodeId(12), 1).await;
    assert!((1000..1500).contains(&write_time.as_millis()), "{write_time:?}");
}

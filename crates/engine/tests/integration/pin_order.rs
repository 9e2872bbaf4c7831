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

/// Returns the time of a query on `coordinator`, and the longest time of a concurrent write on node 1.
async fn measure_query_beside_writes(cluster: &TestCluster, coordinator: NodeId) -> [Duration; 2] {
    let run_query = async {
        let start_time = Instant::now();
        cluster.run_sql(coordinator, COUNT).await.unwrap();
        start_time.elapsed()
    };
    let run_writes = async {
        let mut max_time = Duration::ZERO;
        for id in 0..60 {
            max_time = max_time.max(measure_write(cluster, NodeId(1), id).await);
            sleep(Duration::from_millis(10)).await;
        }
        max_time
    };
    tokio::join!(run_query, run_writes).into()
}

#[tokio::test(start_paused = true)]
async fn a_satellite_link_delays_no_write_elsewhere_and_a_query_only_once() {
    let cluster = start_with_satellite().await;
    for coordinator in [NodeId(0), NodeId(6)] {
        cluster.run_sql(coordinator, COUNT).await.unwrap();
        sleep(Duration::from_secs(2)).await;
        let [query_time, max_write_time] = measure_query_beside_writes(&cluster, coordinator).await;
        assert!(max_write_time < Duration::from_millis(100), "{coordinator:?}: {max_write_time:?}");
        assert!(query_time < Duration::from_millis(1400), "{coordinator:?}: {query_time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_delays_exactly_the_insertions_that_pass_the_filters_of_its_query() {
    let mut file = Topology::from_pairs(4, &[(0, 1), (0, 2), (2, 3)]).unwrap().to_file();
    file.links[2].latency_ms = 55.0;
    let schema =
        "CREATE TABLE events (old INTEGER, id BIGINT, at TIMESTAMP, cause TEXT, kw NUMERIC(6, 2))";
    let cluster = TestCluster::start(file.build_topology().unwrap(), schema, 1).await.unwrap();
    cluster.run_sql(NodeId(0), "ALTER TABLE events DROP COLUMN old").await.unwrap();
    sleep(Duration::from_secs(10)).await;
    let insert = "INSERT INTO events VALUES (5, '2020-06-01', 'wind', 1.5), (7, NULL, NULL, NULL)";
    for (source, is_delayed) in [
        ("events", true),
        ("events WHERE id = 5", true),
        ("events WHERE id = 6", false),
        ("events WHERE id <> 5 AND 7 > id", false),
        ("events WHERE id <> 5 AND 7 >= id", true),
        ("events WHERE id IN (4, 6, 8)", false),
        ("events WHERE id NOT IN (4, 6, 8)", true),
        ("events WHERE id < 5.5", true),
        ("events WHERE id = 6 OR cause LIKE 'w%'", true),
        ("events WHERE id = 6 AND cause LIKE 'w%'", false),
        ("events WHERE id = 7 AND cause = 'wind'", false),
        ("events WHERE id = 7 AND cause IS NULL", true),
        ("events WHERE (cause = 'ice') IS NOT TRUE", true),
        ("events WHERE kw > 1.5", false),
        ("events WHERE kw > 1", true),
        ("events WHERE at >= DATE '2020-01-01' AND at < DATE '2020-06-01'", false),
        ("events WHERE at BETWEEN '2020-01-01' AND '2020-06-01'", true),
        ("events WHERE at > now() - INTERVAL '1 hour'", false),
        ("events WHERE at::date = '2020-06-01'", true),
        ("events a JOIN events b USING (cause) WHERE a.id = 4 AND b.id = 6", false),
        ("events a JOIN events b USING (cause) WHERE a.id = 4", true),
        ("(SELECT id FROM events ORDER BY id LIMIT 1) AS first WHERE id = 6", true),
        (
            "(SELECT id, rank() OVER (ORDER BY id) FROM events) AS ranked WHERE id = 6 AND rank = 1",
            true,
        ),
    ] {
        let query = format!("SELECT count(*) FROM {source}");
        // The first run may gather statistics.
        cluster.run_sql(NodeId(0), &query).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let run_query = cluster.run_sql(NodeId(0), &query);
        let run_write = async {
            sleep(Duration::from_millis(5)).await;
            let start_time = Instant::now();
            cluster.run_sql(NodeId(0), insert).await.unwrap();
            start_time.elapsed()
        };
        let (result, write_time) = tokio::join!(run_query, run_write);
        result.unwrap();
        assert_eq!(write_time > Duration::from_millis(90), is_delayed, "{source}: {write_time:?}");
    }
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

//! A long query keeps its snapshot and its finished transfers when it loses a node.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

const COORDINATOR: NodeId = NodeId(0);
const NODE_COUNT: u16 = 9;
const SCHEMA: &str = "CREATE TABLE readings (id INTEGER, payload TEXT)";

/// Starts a grid of 3 by 3 nodes, whose rows take seconds to reach its corner.
async fn start_cluster() -> TestCluster {
    let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT.into(), 1).unwrap();
    let mut file = topology.to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = 200_000.into());
    let cluster = TestCluster::start(file.build_topology().unwrap(), SCHEMA, 1).await.unwrap();
    for node in (0..NODE_COUNT).map(NodeId) {
        let payload = format!("md5(i || 'a{0}') || md5(i || 'b{0}')", node.0);
        let text =
            format!("INSERT INTO readings SELECT i, {payload} FROM generate_series(1, 4000) i");
        cluster.run_sql(node, &text).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    cluster
}

struct Outcome {
    rows: Vec<String>,
    duration: Duration,
    attempt_count: u32,
}

async fn run_query(cluster: &TestCluster, cache_mode: &str) -> Outcome {
    let text = format!(
        "SET cutwise.content_cache = {cache_mode}; \
         SELECT count(*), sum(id), md5(string_agg(payload, '' ORDER BY payload)) FROM readings"
    );
    let start_time = Instant::now();
    let rows = cluster.run_sql(COORDINATOR, &text).await.unwrap().format_rows();
    let queries = cluster.get_node(COORDINATOR).unwrap().executor.list_queries();
    let attempt_count = queries[0].measurements.attempt_count;
    Outcome { rows, duration: start_time.elapsed(), attempt_count }
}

async fn change_rows(cluster: &TestCluster, node: NodeId) {
    let text = "SET cutwise.scope = 'local'; DELETE FROM readings WHERE id % 7 = 0; \
                INSERT INTO readings VALUES (5, 'late')";
    cluster.run_sql(node, text).await.unwrap();
}

fn cut_power(cluster: &TestCluster, node: NodeId) {
    cluster.network.isolate_node(node);
    cluster.crash_node(node);
}

/// Returns the cluster and the outcome of the query without a fault.
async fn measure_calm_query() -> (TestCluster, Outcome) {
    let cluster = start_cluster().await;
    run_query(&cluster, "off").await;
    let calm = run_query(&cluster, "off").await;
    assert!(calm.duration > Duration::from_secs(20), "{:?}", calm.duration);
    (cluster, calm)
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_the_snapshot_and_repeats_no_transfer() {
    // Node 2 relays for others, and node 8 only sends.
    for victim in [2, 8].map(NodeId) {
        let (cluster, calm) = measure_calm_query().await;
        let inject_fault = async {
            // The replicas apply the change before they are asked for the older version.
            sleep(Duration::from_millis(200)).await;
            change_rows(&cluster, victim).await;
            sleep(calm.duration.mul_f64(0.7)).await;
            cut_power(&cluster, victim);
        };
        let (actual, ()) = tokio::join!(run_query(&cluster, "on"), inject_fault);
        assert_eq!((actual.rows, actual.attempt_count), (calm.rows, 2), "{victim:?}");
        assert!(actual.duration < calm.duration.mul_f64(1.2), "{victim:?}: {:?}", actual.duration);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rank_moves_again_if_its_replica_is_lost_too() {
    // One of these candidates of node 8 hosts its rank.
    for candidate in [5, 7] {
        let (cluster, calm) = measure_calm_query().await;
        let inject_faults = async {
            for victim in [8, candidate].map(NodeId) {
                sleep(Duration::from_secs(6)).await;
                change_rows(&cluster, victim).await;
                cluster.crash_node(victim);
                sleep(Duration::from_secs(1)).await;
                cluster.start_node(victim).await.unwrap();
            }
        };
        let (actual, ()) = tokio::join!(run_query(&cluster, "on"), inject_faults);
        assert_eq!(actual.rows, calm.rows);
        assert!(actual.duration < calm.duration.mul_f64(1.3), "{:?}", actual.duration);
    }
}

#[tokio::test(start_paused = true)]
async fn a_query_takes_a_new_snapshot_if_every_pin_of_a_fragment_is_lost() {
    let (cluster, calm) = measure_calm_query().await;
    let inject_fault = async {
        sleep(Duration::from_secs(3)).await;
        change_rows(&cluster, NodeId(8)).await;
        let copies = [5, 7, 8].map(NodeId);
        copies.iter().for_each(|&node| cluster.crash_node(node));
        for node in copies {
            cluster.start_node(node).await.unwrap();
        }
    };
    let (actual, ()) = tokio::join!(run_query(&cluster, "on"), inject_fault);
    assert_ne!(actual.rows, calm.rows);
    assert_eq!(actual.rows, run_query(&cluster, "on").await.rows);
}

#[tokio::test(start_paused = true)]
async fn a_moved_rank_sends_its_payloads_once_both_caches_have_lacked_one() {
    let (cluster, calm) = measure_calm_query().await;
    let evict_payloads = async {
        sleep(Duration::from_secs(3)).await;
        cut_power(&cluster, NodeId(2));
        loop {
            for node in (0..NODE_COUNT).filter_map(|index| cluster.get_node(NodeId(index))) {
                let memory = &node.resources.memory;
                drop(memory.reserve(memory.get_limit_bytes()));
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    let actual = tokio::select! {
        biased;
        actual = run_query(&cluster, "on") => actual,
        never = evict_payloads => never,
    };
    // The second attempt sends digests that no node can resolve.
    assert_eq!((actual.rows, actual.attempt_count), (calm.rows, 3));
}

#[tokio::test(start_paused = true)]
async fn no_rank_keeps_computing_after_the_loss_of_its_coordinator() {
    for victim in [NodeId(2), COORDINATOR] {
        let cluster = start_cluster().await;
        let detect_suspension = async {
            sleep(Duration::from_secs(3)).await;
            cut_power(&cluster, victim);
            for _ in 0..5000 {
                let mut nodes = (0..NODE_COUNT).filter_map(|index| cluster.get_node(NodeId(index)));
                if nodes.any(|node| node.executor.count_suspended_ranks() > 0) {
                    return true;
                }
                sleep(Duration::from_millis(1)).await;
            }
            false
        };
        let text = "SELECT md5(string_agg(payload, '' ORDER BY payload)) FROM readings";
        let query = async {
            drop(cluster.run_sql(COORDINATOR, text).await);
            std::future::pending().await
        };
        let is_suspended = tokio::select! {
            biased;
            is_suspended = detect_suspension => is_suspended,
            never = query => never,
        };
        assert_eq!(is_suspended, victim != COORDINATOR, "{victim:?}");
    }
}

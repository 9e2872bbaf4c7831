//! The index of a model whose names need several slices, during faults and writes.

use std::ops::Range;
use std::time::Duration;

use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};
use tokio::time::sleep;

const NODES: [NodeId; 4] = [NodeId(0), NodeId(1), NodeId(2), NodeId(3)];
/// Each has four private names.
const ROWS_PER_NODE: u32 = 30_000;
/// It has no rows. Its memory limits a slice to 65,536 names.
const SMALL_NODE: NodeId = NodeId(4);
const BANDWIDTH_BPS: u64 = 16_000;

async fn start_cluster() -> TestCluster {
    let mut file =
        Topology::from_pairs(5, &[(0, 1), (1, 2), (2, 3), (3, 0), (3, 4)]).unwrap().to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = BANDWIDTH_BPS.into());
    let topology: Topology = file.build_topology().unwrap();
    let schema =
        "CREATE TABLE risk (factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8)";
    let configure = |config: &mut NodeConfig| {
        config.memory_limit_bytes = if config.node == SMALL_NODE { 16 << 20 } else { 64 << 20 };
    };
    let cluster = TestCluster::start_with(topology, schema, 1, configure).await.unwrap();
    set_shaping(&cluster, false);
    for node in NODES {
        for start in (0..ROWS_PER_NODE).step_by(5000) {
            let start = u32::from(node.0) * ROWS_PER_NODE + start;
            insert_private_names(&cluster, node, start..start + 5000).await;
        }
        insert_shared_names(&cluster, node, 0..20).await;
    }
    sleep(Duration::from_secs(2)).await;
    set_shaping(&cluster, true);
    cluster
}

fn set_shaping(cluster: &TestCluster, is_shaped: bool) {
    for node in NODES.into_iter().chain([SMALL_NODE]) {
        cluster.get_node(node).unwrap().mesh.set_shaping(is_shaped);
    }
}

async fn insert_private_names(cluster: &TestCluster, node: NodeId, rows: Range<u32>) {
    let names = ["a", "b", "c", "d"].map(|salt| format!("left(md5('{salt}' || i), 12)")).join(", ");
    let statement = format!(
        "INSERT INTO risk SELECT i, ARRAY[{names}], '{{0, 0, 0, 0}}', 1
         FROM generate_series({}, {}) AS i",
        rows.start,
        rows.end - 1
    );
    cluster.run_sql(node, &statement).await.unwrap();
}

/// Gives state 1 of each variable three times the weight of state 0.
async fn insert_shared_names(cluster: &TestCluster, node: NodeId, numbers: Range<u32>) {
    let statement = format!(
        "INSERT INTO risk SELECT -1 - 4 * i - {}, ARRAY[md5(i::text)], ARRAY[state], 1 + 2 * state
         FROM generate_series({}, {}) AS i, generate_series(0, 1) AS state",
        node.0,
        numbers.start,
        numbers.end - 1
    );
    cluster.run_sql(node, &statement).await.unwrap();
}

/// Returns how much of the index is built, in percent, or `None` if the answer is right. It is wrong
/// unless the index has all four holders of each of the first `shared_count` variables.
async fn query_marginals(cluster: &TestCluster, shared_count: u32) -> Option<u32> {
    let query = format!(
        "SET cutwise.max_query_time = '15s';
         SELECT count(*) FROM marginals('risk',
           (SELECT array_agg(md5(i::text)) FROM generate_series(0, {shared_count} - 1) AS i))
         WHERE state = 0 AND probability = 1 / 82::float8"
    );
    match cluster.run_sql(NODES[1], &query).await {
        Ok(result) => {
            assert_eq!(result.format_rows(), [shared_count.to_string()]);
            None
        }
        Err(error) => {
            assert_eq!(error.state, SqlState::LIMIT_EXCEEDED, "{error}");
            let progress = error.message.strip_prefix("the holder index is ");
            let (percent, _) =
                progress.and_then(|text| text.split_once('%')).expect(&error.message);
            Some(percent.parse().unwrap())
        }
    }
}

async fn wait_for_progress(cluster: &TestCluster, min_percent: u32) -> u32 {
    loop {
        let percent = query_marginals(cluster, 1).await.expect("the build ended too soon");
        if percent >= min_percent {
            return percent;
        }
        sleep(Duration::from_secs(1)).await;
    }
}

async fn wait_for_answer(cluster: &TestCluster, shared_count: u32, min_percent: u32) {
    while let Some(percent) = query_marginals(cluster, shared_count).await {
        assert!(percent >= min_percent, "the build went back from {min_percent}% to {percent}%");
        sleep(Duration::from_secs(1)).await;
    }
}

fn count_sent_bytes(cluster: &TestCluster) -> u64 {
    let nodes = NODES.into_iter().filter_map(|node| cluster.get_node(node));
    nodes.flat_map(|node| node.mesh.list_link_statistics()).map(|link| link.sent_bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn build_resumes_after_restarts_and_covers_the_names_written_meanwhile() {
    let cluster = start_cluster().await;
    let mut percent = 0;
    for (index, crashed_nodes) in (2..).zip([&NODES[..], &NODES[..1], &NODES[2..3]]) {
        let previous_percent = percent;
        percent = wait_for_progress(&cluster, previous_percent + 1).await;
        for node in NODES {
            insert_shared_names(&cluster, node, 10 * index..10 * index + 10).await;
        }
        crashed_nodes.iter().for_each(|&node| cluster.crash_node(node));
        sleep(Duration::from_secs(5)).await;
        for &node in crashed_nodes {
            cluster.start_node(node).await.unwrap();
        }
        cluster.wait_until_ready().await;
        assert!(wait_for_progress(&cluster, 0).await >= percent);
    }
    wait_for_answer(&cluster, 50, percent).await;

    // These are too many for a fold.
    set_shaping(&cluster, false);
    sleep(Duration::from_secs(60)).await;
    insert_private_names(&cluster, NODES[3], 4 * ROWS_PER_NODE..4 * ROWS_PER_NODE + 2500).await;
    for node in NODES {
        insert_shared_names(&cluster, node, 50..60).await;
    }
    let start_bytes = count_sent_bytes(&cluster);
    assert_eq!(query_marginals(&cluster, 60).await, None);
    let byte_count = count_sent_bytes(&cluster) - start_bytes;
    assert!(byte_count < u64::from(4 * 4 * ROWS_PER_NODE) / 2, "{byte_count} bytes");
}

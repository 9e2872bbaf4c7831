//! Results in temporary files, and exports that outlast faults and the time limit.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, SqlState};
use tokio::time::{Instant, sleep};

use crate::harness::check_script;

const COORDINATOR: NodeId = NodeId(0);
const NODE_COUNT: u16 = 9;
const SCHEMA: &str = "CREATE TABLE readings (id INTEGER, payload TEXT)";
const EXPORT: &str = "SET cutwise.force_export = on; SELECT * FROM readings ORDER BY payload";
const PROGRESS: &str = "SELECT received_rows, expected_rows, received_bytes, attempt_count \
                        FROM cutwise.queries WHERE expected_rows > 0 ORDER BY id DESC";

/// Starts a grid of 3 by 3 nodes, whose rows take two minutes to reach its corner. With this little
/// memory, each node has several blocks.
async fn start_cluster() -> TestCluster {
    let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT.into(), 1).unwrap();
    let mut file = topology.to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = 100_000.into());
    let topology = file.build_topology().unwrap();
    let limit_memory =
        |config: &mut cutwise_engine::NodeConfig| config.memory_limit_bytes = 12 << 20;
    let cluster = TestCluster::start_with(topology, SCHEMA, 1, limit_memory).await.unwrap();
    for node in (0..NODE_COUNT).map(NodeId) {
        let payload = format!("md5(i || 'a{0}') || md5(i || 'b{0}')", node.0);
        for start in [0, 4000, 8000] {
            let series = format!("generate_series({start}, {start} + 3999) i");
            let text = format!("INSERT INTO readings SELECT i, {payload} FROM {series}");
            cluster.run_sql(node, &text).await.unwrap();
        }
    }
    sleep(Duration::from_secs(120)).await;
    cluster
}

async fn read_rows(cluster: &TestCluster, node: NodeId, text: &str) -> Vec<String> {
    cluster.run_sql(node, text).await.unwrap().format_rows()
}

/// Returns the columns of `PROGRESS` for each export, newest first.
async fn list_progress(cluster: &TestCluster) -> Vec<Vec<u64>> {
    let rows = read_rows(cluster, COORDINATOR, PROGRESS).await;
    rows.iter().map(|row| row.split('|').map(|field| field.parse().unwrap()).collect()).collect()
}

/// Returns the answer to `EXPORT`, from a local query on each node.
async fn list_expected_rows(cluster: &TestCluster) -> Vec<String> {
    let mut rows = Vec::new();
    for node in (0..NODE_COUNT).map(NodeId) {
        rows.extend(read_rows(cluster, node, "SET cutwise.scope = 'local'; TABLE readings").await);
    }
    rows.sort_by(|left, right| left[left.len() - 64..].cmp(&right[right.len() - 64..]));
    rows
}

#[tokio::test(start_paused = true)]
async fn an_export_outlasts_the_time_limit_and_repeats_little_after_faults() {
    let cluster = start_cluster().await;
    let expected = list_expected_rows(&cluster).await;
    for prefix in ["", "SET cutwise.max_query_time = '1min'; SET cutwise.force_export = on;"] {
        let text = format!("{prefix} SELECT * FROM readings");
        let error = cluster.run_sql(COORDINATOR, &text).await.unwrap_err();
        assert_eq!(error.state, SqlState::LIMIT_EXCEEDED, "{text}");
    }
    let start_time = Instant::now();
    let observe_progress = async {
        sleep(Duration::from_secs(70)).await;
        let progress = list_progress(&cluster).await.remove(0);
        assert!((30_000..80_000).contains(&progress[0]) && progress[1] == 96_000, "{progress:?}");
    };
    let export = || read_rows(&cluster, COORDINATOR, EXPORT);
    assert!(tokio::join!(export(), observe_progress).0 == expected);
    let (calm_time, calm_bytes) = (start_time.elapsed(), list_progress(&cluster).await[0][2]);
    // The two links of the coordinator carry 25 kB a second.
    let ratio = calm_time.as_secs_f64() / (calm_bytes as f64 / 25e3);
    assert!(calm_time > Duration::from_secs(130) && ratio < 1.3, "{calm_time:?}, {ratio}");

    let inject_faults = async {
        // The last set has every pin of node 8, so the export takes a new snapshot.
        for victims in [&[4][..], &[1], &[5, 7, 8]] {
            sleep(calm_time / 4).await;
            victims.iter().for_each(|&node| cluster.crash_node(NodeId(node)));
            sleep(Duration::from_secs(2)).await;
            for &node in victims {
                cluster.start_node(NodeId(node)).await.unwrap();
            }
        }
    };
    let start_time = Instant::now();
    let (actual, ()) = tokio::join!(export(), inject_faults);
    assert!(actual == expected);
    let progress = list_progress(&cluster).await.remove(0);
    assert!(progress[3] >= 4 && progress[2] < calm_bytes * 13 / 10, "{progress:?}, {calm_bytes}");
    assert!(start_time.elapsed() < calm_time.mul_f64(1.6), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_spooled_result_fails_before_its_first_row_and_serves_a_cursor() {
    let script = "
        1: INSERT INTO counters SELECT i FROM generate_series(1, 4) i => INSERT 0 4
        2: INSERT INTO counters SELECT i FROM generate_series(5, 9) i => INSERT 0 5
        0: SET cutwise.force_export = on; SET cutwise.force_streaming = on => SET
        0: COPY (SELECT 1 / (9 - id) FROM counters ORDER BY id) TO STDOUT => 22012 division by zero
        0: SELECT id / 5, count(*) FROM counters GROUP BY 1 ORDER BY 1 => [0|4, 1|5]
        0: DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM counters ORDER BY id => DECLARE CURSOR
        0: FETCH 3 ids => [1, 2, 3]
        0: FETCH BACKWARD ALL ids => [2, 1]
        0: FETCH ABSOLUTE -3 ids => [7]
        0: FETCH ALL ids => [8, 9]
        0: FETCH BACKWARD 2 ids => [9, 8]
        0: FETCH ABSOLUTE 20 ids => []";
    crate::harness::check_on_new_cluster(script).await;
}

#[tokio::test(start_paused = true)]
async fn a_cursor_crosses_blocks_in_both_directions() {
    let cluster = start_cluster().await;
    let script = "
        0: SET cutwise.force_export = on => SET
        0: DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM readings ORDER BY id => DECLARE CURSOR
        0: MOVE 107998 ids => MOVE 107998
        0: FETCH ALL ids => [11999, 11999]";
    check_script(&cluster, script).await;
    let text = "DECLARE ids CURSOR WITH HOLD FOR SELECT id FROM readings ORDER BY id; \
                MOVE ALL ids; FETCH BACKWARD ALL ids";
    let expected = Vec::from_iter((0..108_000).rev().map(|index| (index / 9).to_string()));
    assert!(read_rows(&cluster, COORDINATOR, text).await == expected);
}

#[tokio::test(start_paused = true)]
async fn identical_statements_share_an_export_and_its_progress() {
    let cluster = start_cluster().await;
    let (settings, text) = EXPORT.split_once("; ").unwrap();
    let mut sessions = [(); 3].map(|()| cluster.open_session(COORDINATOR));
    for session in &mut sessions {
        session.run_sql(settings).await.unwrap();
    }
    let exports = sessions.iter_mut().map(|session| session.run_sql(text));
    let observe_progress = async {
        sleep(Duration::from_secs(70)).await;
        list_progress(&cluster).await
    };
    let (results, progress) =
        tokio::join!(futures::future::try_join_all(exports), observe_progress);
    // The first statement has started its job before the others arrive.
    assert!(progress.len() == 3 && progress[0] == progress[1], "{progress:?}");
    let metrics = cluster.get_node(COORDINATOR).unwrap().executor.get_query_metrics();
    assert!(metrics.shared_count.get() > 0);
    let expected = list_expected_rows(&cluster).await;
    assert!(results.unwrap().iter().all(|result| result.format_rows() == expected));
}

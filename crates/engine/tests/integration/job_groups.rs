//! Different statements that wait at one node share their pins, and nothing else. The clock is paused.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_types::NodeId;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::run_statement;
use crate::plan_cache::{NODE_COUNT, start_filled_cluster};

const QUERY_COUNT: usize = 12;

/// Every value of `number` gives another statement, whose answer is `[88]`.
fn format_join(number: usize) -> String {
    format!(
        "SELECT count(*) FROM readings JOIN meters USING (meter_id) WHERE level > -1 - {number}"
    )
}

fn count_grouped_jobs(cluster: &TestCluster) -> u64 {
    cluster.get_node(NodeId(0)).unwrap().executor.count_grouped_jobs()
}

fn count_frames(cluster: &TestCluster) -> u64 {
    let nodes = (0..NODE_COUNT).filter_map(|node| cluster.get_node(NodeId(node)));
    nodes.flat_map(|node| node.mesh.list_link_statistics()).map(|link| link.sent_frames).sum()
}

/// Returns the result and the latency.
async fn time_statement(cluster: &TestCluster, settings: &str, text: &str) -> (String, Duration) {
    let mut session = cluster.open_session(NodeId(0));
    run_statement(&mut session, &format!("SET cutwise.eager_setup = on; {settings}")).await;
    let start_time = Instant::now();
    (run_statement(&mut session, text).await, start_time.elapsed())
}

/// Returns the greatest latency.
async fn run_joins(cluster: &TestCluster, count: usize, settings: &str) -> Duration {
    let run_join = async |number| {
        let (rows, latency) = time_statement(cluster, settings, &format_join(number)).await;
        assert_eq!(rows, "[88]");
        latency
    };
    join_all((0..count).map(run_join)).await.into_iter().max().unwrap()
}

async fn start_prepared_cluster() -> TestCluster {
    let cluster = start_filled_cluster().await;
    run_joins(&cluster, 1, "SELECT 1").await;
    sleep(Duration::from_secs(5)).await;
    cluster
}

async fn assert_ranks_end(cluster: &TestCluster) {
    sleep(Duration::from_millis(300)).await;
    for node in (0..NODE_COUNT).filter_map(|node| cluster.get_node(NodeId(node))) {
        assert_eq!((node.executor.count_running_ranks(), node.executor.count_fences()), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_takes_fewer_frames_and_a_lone_query_does_not_wait() {
    let cluster = start_prepared_cluster().await;
    let mut measurements = Vec::new();
    for settings in ["SET cutwise.job_groups = off", "SET cutwise.job_groups = on"] {
        let lone_latency = run_joins(&cluster, 1, settings).await;
        sleep(Duration::from_secs(1)).await;
        let initial_count = count_frames(&cluster);
        run_joins(&cluster, QUERY_COUNT, settings).await;
        assert_ranks_end(&cluster).await;
        measurements.push((lone_latency, count_frames(&cluster) - initial_count));
    }
    assert_eq!(count_grouped_jobs(&cluster), QUERY_COUNT as u64 - 1);
    assert!(measurements[1].0 <= measurements[0].0 + Duration::from_millis(2), "{measurements:?}");
    assert!(3 * measurements[1].1 < 2 * measurements[0].1, "{measurements:?}");
}

#[tokio::test(start_paused = true)]
async fn queries_with_different_settings_or_roles_are_in_different_groups() {
    let cluster = start_prepared_cluster().await;
    let text = "CREATE ROLE viewer PASSWORD 'password of viewer' READONLY";
    cluster.run_sql(NodeId(0), text).await.unwrap();
    let node = cluster.get_node(NodeId(0)).unwrap();
    for (role, preparation, expected_count) in [
        ("operator", "SELECT 1", 2),
        ("viewer", "SELECT 1", 0),
        ("operator", "SET cutwise.lookup = off", 0),
    ] {
        let mut sessions = ["operator", "operator", role].map(|role| node.open_session(role));
        run_statement(&mut sessions[2], preparation).await;
        sleep(Duration::from_secs(1)).await;
        let initial_count = count_grouped_jobs(&cluster);
        let runs = sessions.iter_mut().enumerate().map(async |(number, session)| {
            run_statement(
                session,
                &format!("SELECT count(*) FROM meters WHERE tariff > -1 - {number}"),
            )
            .await
        });
        assert_eq!(join_all(runs).await, ["[27]"; 3]);
        assert_eq!(count_grouped_jobs(&cluster) - initial_count, expected_count, "{preparation}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_or_a_cancellation_at_any_time_ends_only_its_own_query() {
    let cluster = start_prepared_cluster().await;
    let expected_latency = run_joins(&cluster, QUERY_COUNT, "SELECT 1").await;
    for milliseconds in (0..80).step_by(4) {
        sleep(Duration::from_secs(1)).await;
        let initial_count = count_grouped_jobs(&cluster);
        let texts =
            [format_join(100), format_join(101), format_join(102) + " AND 1 / (level - 3) < 5"];
        let (_, _, (error, _), latency) = tokio::join!(
            biased;
            time_statement(&cluster, "SELECT 1", &texts[0]),
            timeout(Duration::from_millis(milliseconds), time_statement(&cluster, "SELECT 1", &texts[1])),
            time_statement(&cluster, "SELECT 1", &texts[2]),
            run_joins(&cluster, QUERY_COUNT - 3, "SELECT 1"),
        );
        assert!(error.starts_with("22012"), "{error}");
        assert!(latency <= expected_latency * 5 / 4, "{milliseconds}: {latency:?}");
        assert!(count_grouped_jobs(&cluster) - initial_count >= QUERY_COUNT as u64 - 2);
        assert_ranks_end(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_member_is_answered_after_a_crash_at_any_time() {
    for milliseconds in [2, 12, 25, 40] {
        let cluster = start_prepared_cluster().await;
        tokio::join!(run_joins(&cluster, QUERY_COUNT, "SELECT 1"), async {
            sleep(Duration::from_millis(milliseconds)).await;
            cluster.crash_node(NodeId(4));
        });
        sleep(Duration::from_secs(10)).await;
        assert_ranks_end(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_transfer_does_not_delay_the_other_members() {
    let cluster = start_prepared_cluster().await;
    let text = "INSERT INTO readings (level) SELECT i::bigint * i * i * i % 100000000000031 FROM generate_series(1, 40000) i";
    cluster.run_sql(NodeId(NODE_COUNT - 1), text).await.unwrap();
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    run_joins(&cluster, 1, "SELECT 1").await;
    sleep(Duration::from_secs(5)).await;
    let text = "SELECT level, level * 7919 % 1000003 FROM readings";
    let (_, (_, long_latency), latency) = tokio::join!(
        biased;
        run_joins(&cluster, 1, "SELECT 1"),
        time_statement(&cluster, "SELECT 1", text),
        async {
            let run_count = async |number| {
                let text = format!("SELECT count(*) FROM meters WHERE tariff > -1 - {number}");
                time_statement(&cluster, "SELECT 1", &text).await.1
            };
            join_all((0..3).map(run_count)).await.into_iter().max().unwrap()
        },
    );
    assert_eq!(count_grouped_jobs(&cluster), 4);
    assert!(3 * latency < long_latency, "{latency:?} and {long_latency:?}");
}

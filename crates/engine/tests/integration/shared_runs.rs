//! Identical statements that wait at one node run once. The clock is paused.

use std::time::Duration;

use cutwise_engine::{Session, TestCluster};
use cutwise_types::NodeId;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::harness::{check_script, run_statement, start_cluster};

const QUERY: &str = "SELECT count(*) FROM counters";

fn count_shared_statements(cluster: &TestCluster) -> u64 {
    cluster.get_node(NodeId(0)).unwrap().executor.get_query_metrics().shared_count.get()
}

async fn start_filled_cluster() -> TestCluster {
    let cluster = start_cluster().await;
    let script = "2: INSERT INTO counters VALUES (1, 1) => INSERT 0 1\n0: ANALYZE => ANALYZE";
    check_script(&cluster, script).await;
    cluster
}

/// The first statement starts its job at once, so the others wait together.
async fn run_together(sessions: &mut [Session], queries: &[&str]) -> Vec<String> {
    let runs = sessions.iter_mut().zip(queries).map(|(session, text)| run_statement(session, text));
    join_all(runs).await
}

#[tokio::test(start_paused = true)]
async fn fifty_simultaneous_statements_take_two_runs_and_the_first_does_not_wait() {
    let cluster = start_filled_cluster().await;
    let mut sessions = Vec::from_iter((0..50).map(|_| cluster.open_session(NodeId(0))));
    let start_time = Instant::now();
    run_statement(&mut sessions[0], QUERY).await;
    let (lone_duration, start_time) = (start_time.elapsed(), Instant::now());
    let runs = sessions.iter_mut().enumerate().map(async |(index, session)| {
        run_statement(session, &format!("SET application_name = 'screen {index}'")).await;
        assert_eq!(run_statement(session, QUERY).await, "[1]");
        start_time.elapsed()
    });
    let durations = join_all(runs).await;
    assert_eq!(count_shared_statements(&cluster), 48);
    assert!(durations[0] <= lone_duration * 5 / 4 && durations[49] <= lone_duration * 5 / 2);
    let records = cluster.get_node(NodeId(0)).unwrap().executor.list_queries();
    assert!(records[..50].iter().all(|record| record.outcome == Some(Ok(1))));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_seen_duplicates_runs_each_panel_of_a_burst_once() {
    let cluster = start_filled_cluster().await;
    let run_panel = async |index: u64| {
        sleep(Duration::from_millis(2 * index)).await;
        let (text, start_time) = (format!("{QUERY} WHERE id > -{}", index % 10), Instant::now());
        assert_eq!(run_statement(&mut cluster.open_session(NodeId(0)), &text).await, "[1]");
        start_time.elapsed()
    };
    let lone_duration = run_panel(0).await;
    join_all((0..40).map(run_panel)).await;
    sleep(Duration::from_secs(5)).await;
    let initial_count = count_shared_statements(&cluster);
    join_all((0..40).map(run_panel)).await;
    // Only the first statement of the burst is alone.
    assert_eq!(count_shared_statements(&cluster) - initial_count, 29);
    sleep(Duration::from_secs(5)).await;
    assert!(run_panel(0).await <= lone_duration + Duration::from_millis(2));
}

#[tokio::test(start_paused = true)]
async fn a_difference_between_sessions_prevents_sharing() {
    let cluster = start_filled_cluster().await;
    let roles = "CREATE ROLE viewer PASSWORD 'password of viewer' READONLY";
    assert_eq!(run_statement(&mut cluster.open_session(NodeId(0)), roles).await, "CREATE ROLE");
    let node = cluster.get_node(NodeId(0)).unwrap();
    for (role, preparation, expected, shared_count) in [
        ("operator", "SELECT 1", "[1]", 1),
        ("viewer", "SELECT 1", "[1]", 0),
        ("operator", "SET cutwise.lookup = off", "[1]", 0),
        ("operator", "BEGIN", "[1]", 0),
        ("operator", "BEGIN; INSERT INTO counters VALUES (2, 2)", "[2]", 0),
        ("operator", "CREATE TEMPORARY TABLE counters (id INTEGER)", "[0]", 0),
    ] {
        let mut sessions = ["operator", "operator", role].map(|role| node.open_session(role));
        run_statement(&mut sessions[2], preparation).await;
        sleep(Duration::from_secs(1)).await;
        let initial_count = count_shared_statements(&cluster);
        assert_eq!(run_together(&mut sessions, &[QUERY; 3]).await, ["[1]", "[1]", expected]);
        assert_eq!(
            count_shared_statements(&cluster) - initial_count,
            shared_count,
            "{preparation}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn each_statement_has_its_own_now() {
    let cluster = start_filled_cluster().await;
    let run_query = async |index| {
        sleep(Duration::from_millis(index)).await;
        run_statement(&mut cluster.open_session(NodeId(0)), "SELECT now() FROM counters").await
    };
    let results = join_all((0..4).map(run_query)).await;
    assert!(results.is_sorted_by(|earlier, later| earlier < later), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cancellation_ends_only_its_statement_and_the_last_one_ends_the_run() {
    let cluster = start_filled_cluster().await;
    for (cancelled_count, milliseconds) in [(2, 5), (2, 35), (3, 35)] {
        let mut sessions = [(); 3].map(|()| cluster.open_session(NodeId(0)));
        let handles = sessions.each_ref().map(Session::get_cancel_handle);
        let cancel = async {
            sleep(Duration::from_millis(milliseconds)).await;
            handles[1..cancelled_count].iter().for_each(|handle| handle.cancel_statement());
        };
        let (results, ()) = tokio::join!(run_together(&mut sessions, &[QUERY; 3]), cancel);
        for (index, result) in results.iter().enumerate() {
            let expected = if (1..cancelled_count).contains(&index) { "57014" } else { "[1]" };
            assert!(result.starts_with(expected), "{results:?}");
        }
        sleep(Duration::from_millis(50)).await;
        assert_eq!(cluster.get_node(NodeId(0)).unwrap().executor.count_running_ranks(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn every_statement_gets_the_notice_of_a_replica_read() {
    let cluster = start_filled_cluster().await;
    cluster.crash_node(NodeId(2));
    sleep(Duration::from_secs(10)).await;
    let mut sessions = [(); 4].map(|()| cluster.open_session(NodeId(0)));
    assert_eq!(run_together(&mut sessions, &[QUERY; 4]).await, ["[1]"; 4]);
    assert!(count_shared_statements(&cluster) >= 2);
    assert!(sessions.iter_mut().all(|session| session.take_notices()[0].contains("s002")));
}

#[tokio::test(start_paused = true)]
async fn a_later_statement_waits_its_whole_timeout_for_a_fragment() {
    let cluster = start_filled_cluster().await;
    [1, 2, 3].into_iter().for_each(|node| cluster.crash_node(NodeId(node)));
    sleep(Duration::from_secs(10)).await;
    let run_query = async |index: u64| {
        sleep(Duration::from_millis(30 * index)).await;
        let start_time = Instant::now();
        let result = run_statement(&mut cluster.open_session(NodeId(0)), QUERY).await;
        assert!(result.starts_with("57P03"), "{result}");
        assert!((9_900..11_000).contains(&start_time.elapsed().as_millis()), "{index}");
    };
    join_all((0..400).map(run_query)).await;
}

//! The trace of a query names what delayed it.

use std::time::Duration;

use cutwise_engine::{Session, TestCluster};
use cutwise_storage::Disk;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::run_statement;

const COORDINATOR: NodeId = NodeId(0);
const SCHEMA: &str = "CREATE TABLE readings (id INTEGER, value INTEGER)";
const SUM: &str = "SELECT sum(value) FROM readings";
const SLOWEST: &str =
    "SELECT slowest_node, slowest_peer, slowest_cause FROM cutwise.trace_summary()";

/// A ring of six nodes, in which node 3 is three hops from the coordinator.
fn build_topology() -> Topology {
    Topology::from_pairs(6, &[(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 0)]).unwrap()
}

async fn insert_rows(cluster: &TestCluster, node: NodeId, row_count: usize) {
    let text = format!(
        "INSERT INTO readings SELECT i, i * 7 % 1000 FROM generate_series(1, {row_count}) AS s (i)"
    );
    cluster.run_sql(node, &text).await.unwrap();
}

/// Each node gets ten rows, and a first query gathers the statistics.
async fn load_cluster(cluster: TestCluster) -> (TestCluster, Session) {
    for node in (0..6).map(NodeId) {
        insert_rows(&cluster, node, 10).await;
    }
    let mut session = cluster.open_session(COORDINATOR);
    session.run_sql(&format!("SET cutwise.content_cache = off; {SUM}")).await.unwrap();
    (cluster, session)
}

async fn start_cluster() -> (TestCluster, Session) {
    load_cluster(TestCluster::start(build_topology(), SCHEMA, 1).await.unwrap()).await
}

/// CPU time and disk time exist only on a real clock.
async fn start_threaded_cluster() -> (TestCluster, Session) {
    load_cluster(TestCluster::start_threaded(build_topology(), SCHEMA, 1, |_| {}).await.unwrap())
        .await
}

async fn fetch_rows(session: &mut Session, text: &str) -> Vec<String> {
    session.run_sql(text).await.unwrap().format_rows()
}

async fn fetch_row(session: &mut Session, text: &str) -> String {
    fetch_rows(session, text).await.join("\n")
}

#[tokio::test(start_paused = true)]
async fn phases_and_the_critical_path_of_an_ordinary_query_follow_the_links() {
    let (cluster, mut session) = start_cluster().await;
    // No time may depend on a wall clock.
    cluster.shift_wall_clock(NodeId(2), 3_600_000_000);
    session.run_sql(SUM).await.unwrap();
    for (check, expected) in [
        ("SELECT node_count, missing_node_count, attempt_count FROM cutwise.trace_summary()", "6|0|1"),
        ("SELECT sum(row_count), count(parent) FROM cutwise.trace_nodes()", "60|5"),
        (
            "SELECT round((computing_share + sending_share + disk_share + core_wait_share + memory_wait_share
                + stall_share + pin_wait_share + job_wait_share + peer_wait_share)::numeric, 6)
            FROM cutwise.trace_summary()",
            "1.000000",
        ),
        (
            "SELECT bool_and(child.arrived_ms - parent.arrived_ms BETWEEN 5 AND 8)
            FROM cutwise.trace_nodes() child JOIN cutwise.trace_nodes() parent ON child.parent = parent.node",
            "t",
        ),
        ("SELECT last_node, half_ms < all_ms FROM cutwise.trace_phases() WHERE phase = 'arrived'", "s003|t"),
        ("SELECT count(*), count(*) FILTER (WHERE peer = 's003') FROM cutwise.trace_path() WHERE activity = 'link'", "6|1"),
        (
            "SELECT abs((SELECT sum(duration_ms) FROM cutwise.trace_path()) - duration_ms + job_start_ms) < 1
            FROM cutwise.trace_summary()",
            "t",
        ),
    ] {
        assert_eq!(fetch_row(&mut session, check).await, expected, "{check}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_node_is_named_wherever_it_is_in_the_tree() {
    let (cluster, mut session) = start_cluster().await;
    // The stall begins before the job arrives, or while the node waits for its children.
    for (node, start_milliseconds) in [(1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (1, 9), (5, 9)] {
        sleep(Duration::from_millis(2130)).await;
        let switch = cluster.get_pause_switch(NodeId(node));
        let stall_node = async {
            sleep(Duration::from_millis(start_milliseconds)).await;
            switch.set_paused(true);
            sleep(Duration::from_millis(300)).await;
            switch.set_paused(false);
        };
        let text = format!("EXPLAIN ANALYZE {SUM}");
        let plan = tokio::join!(biased; stall_node, fetch_row(&mut session, &text)).1;
        assert!(plan.contains(&format!("\nSlowest node: s00{node}, ")), "{plan}");
        assert_eq!(
            fetch_row(&mut session, SLOWEST).await,
            format!("s00{node}|NULL|stall"),
            "{plan}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_path_of_a_query_in_a_group_includes_the_pins_of_the_group() {
    let (cluster, _) = start_cluster().await;
    cluster.network.add_delay(NodeId(5), NodeId(4), Duration::from_millis(100));
    let trace_query = async |number: usize| {
        let mut session = cluster.open_session(COORDINATOR);
        // The coordinator's own rows decide this, so it waits only for the pins.
        let text = format!("SELECT EXISTS (SELECT 1 FROM readings WHERE value > -{number})");
        session.run_sql(&text).await.unwrap();
        fetch_row(&mut session, SLOWEST).await
    };
    let causes = futures::future::join_all((1..6).map(trace_query)).await;
    assert_ne!(cluster.get_node(COORDINATOR).unwrap().executor.count_grouped_jobs(), 0);
    assert_eq!(causes, ["s004|s005|link"; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_link_with_a_long_delay_or_a_low_rate_is_named() {
    let (cluster, mut session) = start_cluster().await;
    cluster.network.add_delay(NodeId(5), NodeId(4), Duration::from_millis(100));
    session.run_sql(SUM).await.unwrap();
    assert_eq!(fetch_row(&mut session, SLOWEST).await, "s004|s005|link");

    let (cluster, mut session) = start_cluster().await;
    cluster.network.limit_rate(NodeId(1), COORDINATOR, 20_000.0);
    insert_rows(&cluster, NodeId(2), 4000).await;
    session.run_sql("SELECT md5(id::text) FROM readings GROUP BY 1").await.unwrap();
    assert_eq!(fetch_row(&mut session, SLOWEST).await, "s001|s000|link");
}

#[tokio::test]
async fn a_large_fragment_is_named() {
    let (cluster, mut session) = start_threaded_cluster().await;
    cluster.get_node(NodeId(4)).unwrap().mesh.set_shaping(false);
    insert_rows(&cluster, NodeId(4), 20_000).await;
    session.run_sql("SELECT max(md5(repeat(id::text, 2000))) FROM readings").await.unwrap();
    let description =
        fetch_row(&mut session, "SELECT slowest_description FROM cutwise.trace_summary()").await;
    assert!(description.starts_with("s004, "), "{description}");
    let busiest = "SELECT node, row_count FROM cutwise.trace_nodes() ORDER BY cpu_ms DESC LIMIT 1";
    assert_eq!(fetch_row(&mut session, busiest).await, "s004|20010");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_slow_disk_is_named() {
    let (cluster, mut session) = start_threaded_cluster().await;
    let disk = cluster.get_disk(NodeId(2));
    insert_rows(&cluster, NodeId(2), 30_000).await;
    let count_reads = "SELECT disk_ms > 0 FROM cutwise.trace_nodes() WHERE node = 's002'";
    disk.set_read_delay(Duration::from_millis(300));
    // The rows move from memory into a segment in the background.
    for bound in 0.. {
        session.run_sql(&format!("{SUM} WHERE value % 7 > {}", bound % 5)).await.unwrap();
        if fetch_row(&mut session, count_reads).await == "t" {
            break;
        }
        assert!(bound < 100, "no query read one of {:?}", disk.list_files());
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(fetch_row(&mut session, SLOWEST).await, "s002|NULL|disk");
}

#[tokio::test(start_paused = true)]
async fn a_retried_query_keeps_its_trace_with_the_failed_node() {
    let (cluster, mut session) = start_cluster().await;
    cluster.network.isolate_node(NodeId(3));
    session.run_sql(SUM).await.unwrap();
    let id = fetch_row(&mut session, "SELECT max(id) FROM cutwise.queries").await;
    sleep(Duration::from_secs(5)).await;
    // The trace was gathered unasked, so it outlasts the other nodes and the newer queries.
    for _ in 0..110 {
        session.run_sql(SUM).await.unwrap();
    }
    (1..6).for_each(|node| cluster.crash_node(NodeId(node)));
    let steps =
        fetch_row(&mut session, &format!("SELECT description FROM cutwise.trace_steps({id})"))
            .await;
    assert!(steps.contains("(node s003)") && steps.ends_with("finished"), "{steps}");
    let summary =
        format!("SELECT node_count, slowest_node, slowest_cause FROM cutwise.trace_summary({id})");
    assert_eq!(fetch_row(&mut session, &summary).await, "6|s003|failure");
}

#[tokio::test(start_paused = true)]
async fn a_query_that_timed_out_names_the_stalled_node() {
    let (cluster, mut session) = start_cluster().await;
    let switch = cluster.get_pause_switch(NodeId(2));
    switch.set_paused(true);
    session.run_sql("SET statement_timeout = 300").await.unwrap();
    assert_eq!(session.run_sql(SUM).await.unwrap_err().state.as_str(), "57014");
    switch.set_paused(false);
    session.run_sql("RESET statement_timeout").await.unwrap();
    assert!(fetch_row(&mut session, SLOWEST).await.starts_with("s002|"));
}

#[tokio::test(start_paused = true)]
async fn gathering_survives_a_failed_link_and_counts_a_failed_node() {
    let (cluster, mut session) = start_cluster().await;
    let count_nodes = "SELECT node_count, missing_node_count FROM cutwise.trace_summary()";
    session.run_sql(SUM).await.unwrap();
    let reset_link = async {
        sleep(Duration::from_millis(8)).await;
        cluster.network.reset_link(NodeId(1), NodeId(2));
    };
    assert_eq!(tokio::join!(biased; fetch_row(&mut session, count_nodes), reset_link).0, "6|0");

    sleep(Duration::from_secs(5)).await;
    session.run_sql(SUM).await.unwrap();
    cluster.crash_node(NodeId(3));
    assert_eq!(fetch_row(&mut session, count_nodes).await, "5|1");
}

#[tokio::test(start_paused = true)]
async fn the_failed_queries_of_all_coordinators_share_one_budget() {
    let (cluster, _) = start_cluster().await;
    for node in (0..30).map(|index| NodeId(index % 6)) {
        cluster.run_sql(node, "SELECT 1 / (min(value) - 7) FROM readings").await.unwrap_err();
        sleep(Duration::from_millis(100)).await;
    }
    let records =
        (0..6).flat_map(|node| cluster.get_node(NodeId(node)).unwrap().executor.list_queries());
    let trace_count = records.filter_map(|record| record.recorder?.get_trace()).count();
    assert!((8..=12).contains(&trace_count), "{trace_count}");
}

#[tokio::test(start_paused = true)]
async fn a_role_sees_only_the_traces_of_plans_that_it_may_see() {
    let (cluster, mut session) = start_cluster().await;
    let setup = "CREATE ROLE analyst PASSWORD 'example'; CREATE ROLE viewer PASSWORD 'example';
        CREATE VIEW low AS SELECT * FROM readings WHERE id < 3;
        GRANT SELECT ON readings TO analyst; GRANT SELECT ON low TO viewer";
    session.run_sql(setup).await.unwrap();
    let node = cluster.get_node(COORDINATOR).unwrap();
    let [mut analyst, mut viewer] = ["analyst", "viewer"].map(|role| node.open_session(role));
    let count_nodes = "SELECT count(*) FROM cutwise.trace_nodes";
    assert!(run_statement(&mut analyst, &format!("{count_nodes}()")).await.starts_with("42704"));
    analyst.run_sql(SUM).await.unwrap();
    assert_eq!(fetch_row(&mut analyst, &format!("{count_nodes}()")).await, "6");
    let id = fetch_row(&mut session, "SELECT max(id) FROM cutwise.queries").await;
    assert_eq!(fetch_row(&mut session, &format!("{count_nodes}({id})")).await, "6");
    viewer.run_sql("SELECT sum(value) FROM low").await.unwrap();
    for (arguments, expected) in
        [("", "42501"), (&id, "42501"), ("9999", "42704"), ("1, 2", "42883")]
    {
        let outcome = run_statement(&mut viewer, &format!("{count_nodes}({arguments})")).await;
        assert!(outcome.starts_with(expected), "{arguments}: {outcome}");
    }
}

//! Plans of band joins between fragmented tables.

use cutwise_engine::TestCluster;
use cutwise_types::NodeId;

use crate::harness::{build_ring, check_script};

/// Each node has 20,000 consecutive `slot`s of each table. A repair directly follows its fault.
async fn start_cluster() -> TestCluster {
    let schema = "CREATE TABLE faults (slot BIGINT, instant BIGINT, cost BIGINT);
        CREATE TABLE repairs (slot BIGINT, instant BIGINT, visit_slot BIGINT);
        CREATE TABLE visits (slot BIGINT, cost BIGINT)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    for node in 0..4 {
        let source =
            format!("FROM generate_series({node} * 20000::bigint, {node} * 20000 + 19999) i");
        let insert = format!(
            "INSERT INTO faults SELECT i, i * 7919 % 1000003, i * i * 31 % 1000003 {source};
             INSERT INTO repairs SELECT i, i * 7919 % 1000003 + 1, i * 7907 % 80000 {source};
             INSERT INTO visits SELECT i, i * i % 1000003 {source}"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn band_join_is_divided_among_the_nodes() {
    let script = "0: SET statement_timeout = '300ms' => SET
        0: SELECT count(*) FROM faults f, visits v WHERE f.cost < v.cost AND v.slot = f.slot => [39824]
        0: SELECT count(*) FROM faults f, visits v WHERE f.cost < v.cost AND v.slot BETWEEN f.slot AND f.slot + 1 => [79641]";
    check_script(&start_cluster().await, script).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the last plan still estimates")]
async fn known_bug_replanning_does_not_correct_a_band_on_correlated_times() {
    let query = "EXPLAIN ANALYZE SELECT count(*) FROM faults f
        JOIN repairs r ON f.slot = r.slot AND r.instant BETWEEN f.instant AND f.instant + 7
        JOIN visits v ON v.slot = r.visit_slot WHERE v.cost < f.cost";
    let lines = start_cluster().await.run_sql(NodeId(0), query).await.unwrap().format_rows();
    let join =
        lines.iter().find(|line| line.contains("Join Inner") && line.contains("instant")).unwrap();
    assert!(join.contains("actual rows=80000"), "{join}");
    let suffix = join.split_once("estimated rows=").unwrap().1;
    let row_count: u64 = suffix.split([' ', ')']).next().unwrap().parse().unwrap();
    assert!(row_count >= 8000, "the last plan still estimates {row_count} of 80000 rows");
}

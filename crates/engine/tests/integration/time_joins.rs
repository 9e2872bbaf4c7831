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

/// Returns the answer to `query`, and the operators of its plan.
async fn run_and_explain(cluster: &TestCluster, query: &str) -> (String, String) {
    let lines =
        cluster.run_sql(NodeId(0), &format!("EXPLAIN {query}")).await.unwrap().format_rows();
    (cluster.run_sql(NodeId(0), query).await.unwrap().format_rows().concat(), lines.join("\n"))
}

#[tokio::test(start_paused = true)]
async fn joins_on_dates_and_on_periods_are_divided_among_the_nodes() {
    let schema = "CREATE TABLE outages (first_day DATE, last_day DATE, cost BIGINT);
        CREATE TABLE claims (day DATE, cost BIGINT)";
    let cluster = TestCluster::start(build_ring(), schema, 1).await.unwrap();
    for node in 0..4 {
        let insert = format!(
            "WITH days AS (SELECT i, DATE '2000-01-01' + (4 * i + {node})::integer AS day FROM generate_series(0::bigint, 19999) i)
             INSERT INTO outages SELECT day, day + {node}, i * i % 1000003 FROM days;
             INSERT INTO claims SELECT DATE '2000-01-01' + (4 * i + {node})::integer, i * i * 31 % 1000003 FROM generate_series(0::bigint, 19999) i"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    for (condition, operator, expected) in [
        ("c.day BETWEEN o.first_day AND o.first_day + 1", "in ranges", "159999"),
        ("c.day BETWEEN o.first_day AND o.last_day", "rangebucket", "199996"),
    ] {
        let query = format!(
            "SELECT count(*) FROM outages o JOIN claims c ON {condition} WHERE o.cost + c.cost >= 0"
        );
        let (answer, plan) = run_and_explain(&cluster, &query).await;
        assert!(plan.contains(operator), "{plan}");
        assert_eq!(answer, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn as_of_join_moves_only_the_nearest_rows_of_each_node() {
    let cluster = start_cluster().await;
    let schema = "CREATE TABLE probes AS SELECT i % 5 AS cost, 20000 * i + 7 AS instant FROM generate_series(1::bigint, 40) i;
        CREATE TABLE history (cost BIGINT, instant BIGINT)";
    cluster.run_sql(NodeId(0), schema).await.unwrap();
    for node in 0..4 {
        let insert = format!(
            "INSERT INTO history SELECT i % 5, (4 * i + {node}) * 11 + i * i % 11 FROM generate_series(0::bigint, 19999) i"
        );
        cluster.run_sql(NodeId(node), &insert).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    let query = "SELECT sum((SELECT h.instant + h.cost FROM history h WHERE h.cost = p.cost AND h.instant <= p.instant
        ORDER BY h.instant DESC LIMIT 1)) FROM probes p";
    let (answer, plan) = run_and_explain(&cluster, query).await;
    assert_eq!(plan.matches("Window partition").count(), 2, "{plan}");
    let history = (0..80_000i64).map(|row| (row / 4 % 5, row * 11 + (row / 4).pow(2) % 11));
    let find_nearest = |probe: i64| {
        let matches =
            history.clone().filter(|row| row.0 == probe % 5 && row.1 <= 20_000 * probe + 7);
        matches.map(|row| row.1 + row.0).max().unwrap()
    };
    assert_eq!(answer, (1..=40).map(find_nearest).sum::<i64>().to_string());
}

#[tokio::test(start_paused = true)]
async fn replanning_corrects_a_band_on_correlated_times() {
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

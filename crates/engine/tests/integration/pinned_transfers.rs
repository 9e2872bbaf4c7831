//! Transfers between pinned tables that send only what the receiver cannot know.

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, SqlState};

const PATH: &str = "FROM t0 JOIN t1 ON t1.a = t0.b JOIN t2 ON t2.a = t1.b JOIN t3 ON t3.a = t2.b";

/// Each table has two rows of each of 30,000 sparse keys, and a row of NULLs.
async fn start_cluster() -> TestCluster {
    let define_table = |index| {
        format!("CREATE TABLE t{index} (a BIGINT, b BIGINT, v BIGINT) WITH (nodes = 's00{index}');")
    };
    let topology = Topology::generate(TopologyKind::Line, 4, 1).unwrap();
    let schema: String = (0..4).map(define_table).collect();
    let cluster = TestCluster::start(topology, &schema, 1).await.unwrap();
    for index in 0..4 {
        let insert = format!(
            "INSERT INTO t{index} SELECT k * 99991 + k * k % 99991, k * 99991 + k * k % 99991, v
             FROM generate_series(1::bigint, 30000) AS k, generate_series(1, 2) AS v;
             INSERT INTO t{index} VALUES (NULL, NULL, NULL)"
        );
        cluster.run_sql(NodeId(index), &insert).await.unwrap();
    }
    cluster.run_sql(NodeId(0), "ANALYZE").await.unwrap();
    cluster
}

/// Returns the rows and the plan of `query`.
async fn run_query(cluster: &TestCluster, query: &str) -> (Vec<String>, String) {
    let mut session = cluster.open_session(NodeId(0));
    session.run_sql("SET cutwise.lookup = off; SET cutwise.duplex_join = off").await.unwrap();
    let plan = session.run_sql(&format!("EXPLAIN {query}")).await.unwrap().format_rows();
    (session.run_sql(query).await.unwrap().format_rows(), plan.join("\n"))
}

#[tokio::test(start_paused = true)]
async fn keys_of_a_path_travel_before_their_counts() {
    let (rows, plan) = run_query(&start_cluster().await, &format!("SELECT count(*) {PATH}")).await;
    assert_eq!(rows, ["480000"]);
    assert!(plan.contains("RowNumber"), "{plan}");
}

#[tokio::test(start_paused = true)]
async fn sum_of_products_checks_its_operands_instead_of_sending_their_extremes() {
    let cluster = start_cluster().await;
    let query = format!("SELECT sum(t0.v * t3.v) {PATH}");
    let (rows, plan) = run_query(&cluster, &query).await;
    assert_eq!(rows, ["1080000"]);
    assert!(!plan.contains("Min("), "{plan}");

    // The statistics do not know these values. Only the second has a match.
    cluster.run_sql(NodeId(3), "INSERT INTO t3 VALUES (1, 1, 1::bigint << 62)").await.unwrap();
    assert_eq!(run_query(&cluster, &query).await.0, ["1080000"]);
    cluster.run_sql(NodeId(3), "UPDATE t3 SET a = 99992 WHERE a = 1").await.unwrap();
    assert_eq!(
        cluster.run_sql(NodeId(0), &query).await.err().unwrap().state,
        SqlState::OUT_OF_RANGE
    );
}

//! Memory that must not grow with the rows or with the number of earlier statements.

use cutwise_engine::{NodeConfig, TestCluster};
use cutwise_types::{NodeId, SqlState};

use crate::harness::{build_ring, check_script};

async fn start_cluster(schema: &str) -> TestCluster {
    let configure = |config: &mut NodeConfig| config.memory_limit_bytes = 8 << 20;
    TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn deletion_does_not_collect_its_row_ids() {
    let cluster = start_cluster("CREATE TABLE events (id INT) WITH (nodes = 's000')").await;
    for step in [
        "0: TRUNCATE events => TRUNCATE TABLE",
        "0: BEGIN; DELETE FROM events; COMMIT => COMMIT",
        "1: DELETE FROM events WHERE id > 0 AND cutwise_node = 's000' => DELETE 1000000",
    ] {
        for _ in 0..20 {
            let insert = "INSERT INTO events SELECT generate_series(1, 50000)";
            cluster.run_sql(NodeId(0), insert).await.unwrap();
        }
        check_script(&cluster, &format!("{step}\n2: SELECT count(*) FROM events => [0]")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn descriptions_of_prepared_statements_count_against_the_limit() {
    let columns = Vec::from_iter((0..1000).map(|index| format!("column_{index:050} INT")));
    let cluster = start_cluster(&format!("CREATE TABLE wide ({})", columns.join(", "))).await;
    let mut session = cluster.open_session(NodeId(0));
    for index in 0..150 {
        if let Err(error) = session.run_sql(&format!("PREPARE p{index} AS TABLE wide")).await {
            return assert_eq!(error.state, SqlState::OUT_OF_MEMORY);
        }
    }
    panic!("the names of the columns alone exceed the memory limit");
}

#[tokio::test(start_paused = true)]
async fn query_log_keeps_no_plan_with_large_constants() {
    let cluster = start_cluster("CREATE TABLE notes (body TEXT)").await;
    for (length, keeps_plan) in [(1000, true), (400_000, false)] {
        let query = format!("SELECT count(*) FROM notes WHERE body = '{}'", "x".repeat(length));
        cluster.run_sql(NodeId(0), &query).await.unwrap();
        let record = cluster.get_node(NodeId(0)).unwrap().executor.list_queries().remove(0);
        assert_eq!(record.planned.is_some(), keeps_plan);
    }
}

//! Listing and stopping the sessions of any node.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_types::{NodeId, SqlState};
use tokio::time::sleep;

use crate::harness::{
    build_ring, check_on_new_cluster, check_script, run_statement, start_cluster,
};

#[tokio::test(start_paused = true)]
async fn every_node_lists_each_statement_with_its_own_text_and_error() {
    check_on_new_cluster(
        "2: SELECT count(*) FROM counters; SELECT 'é password' FROM regions /* end */ => []
         1: SELECT * FROM counters FOR UPDATE => 0A000
         3: SELEC 1 => 42601
         3: CREATE ROLE viewer PASSWORD 'secret => 42601
         0: SELECT node, query FROM cutwise.cluster_queries WHERE sqlstate IS NULL ORDER BY id => [s002|SELECT count(*) FROM counters, s002|SELECT 'é password' FROM regions]
         0: SELECT node, sqlstate, query FROM cutwise.cluster_queries WHERE error !~ 'secret' ORDER BY node, id => [s001|0A000|SELECT * FROM counters FOR UPDATE, s003|42601|SELEC 1, s003|42601|CREATE ROLE viewer PASSWORD <redacted>]
         2: BEGIN => BEGIN
         0: SELECT node, state, pid = pg_backend_pid() FROM pg_stat_activity ORDER BY 1 => [s000|active|t, s001|idle|f, s002|idle in transaction|f, s003|idle|f]",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn query_is_cancelled_from_another_node_during_an_outage() {
    let cluster = start_cluster().await;
    [0, 1].map(NodeId).into_iter().for_each(|node| cluster.crash_node(node));
    let (mut victim, mut operator) =
        (cluster.open_session(NodeId(2)), cluster.open_session(NodeId(3)));
    let cancellation = async {
        sleep(Duration::from_secs(3)).await;
        let text =
            "SELECT node, pg_cancel_backend(pid) FROM cutwise.cluster_queries WHERE is_running";
        run_statement(&mut operator, text).await
    };
    let (outcome, signalled) =
        tokio::join!(run_statement(&mut victim, "SELECT count(*) FROM counters"), cancellation);
    assert_eq!(outcome, "57014 canceling statement due to user request");
    assert_eq!(signalled, "[s002|t]");
    assert!(operator.take_notices()[0].contains("s000, s001, which did not answer"));
    assert_eq!(run_statement(&mut victim, "SELECT 1").await, "[1]");
}

#[tokio::test(start_paused = true)]
async fn only_an_administrator_sees_and_terminates_the_session_of_another_role() {
    check_on_new_cluster(
        "0: CREATE ROLE viewer PASSWORD 'example' => CREATE ROLE
         2: BEGIN; INSERT INTO counters VALUES (1, 1) => INSERT 0 1
         1@viewer: SELECT query FROM pg_stat_activity WHERE node = 's002' => [<insufficient privilege>]
         1@viewer: SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE node = 's002' => 42501 another role
         0: SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction' => [t]
         2: COMMIT => 57P01 administrator command
         0: SELECT count(*) FROM counters => [0]
         0: SELECT pg_cancel_backend(1), pg_cancel_backend(NULL), pg_cancel_backend(2147483647) => [f|NULL|f]
         0: SELECT 1 WHERE pg_cancel_backend(1) => 0A000 select list",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn idle_cursors_and_transactions_give_up_their_memory_to_running_statements() {
    const ROWS: &str = "SELECT id, id FROM generate_series(1, 100000) AS id";
    for text in [format!("DECLARE held CURSOR FOR {ROWS}"), format!("INSERT INTO pairs {ROWS}")] {
        let schema = "CREATE TABLE pairs (first INTEGER, second INTEGER)";
        let configure =
            |config: &mut cutwise_engine::NodeConfig| config.memory_limit_bytes = 32 << 20;
        let cluster = TestCluster::start_with(build_ring(), schema, 1, configure).await.unwrap();
        let mut small_session = cluster.open_session(NodeId(0));
        small_session.run_sql("BEGIN; INSERT INTO pairs VALUES (0, 0)").await.unwrap();
        let mut sessions = Vec::new();
        for _ in 0..24 {
            let mut session = cluster.open_session(NodeId(0));
            session.run_sql(&format!("BEGIN; {text}")).await.unwrap();
            sessions.push(session);
            sleep(Duration::from_secs(2)).await;
        }
        let mut errors = Vec::new();
        for mut session in sessions {
            errors.extend(session.run_sql("ROLLBACK").await.err());
        }
        assert!((1..24).contains(&errors.len()), "{errors:?}");
        assert!(errors.iter().all(|error| error.state == SqlState::OUT_OF_MEMORY), "{errors:?}");
        small_session.run_sql("COMMIT").await.unwrap();
        check_script(&cluster, "1: SELECT count(*) FROM pairs => [1]").await;
    }
}

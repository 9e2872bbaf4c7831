//! Changes to roles, as open sessions see them.

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};

#[tokio::test(start_paused = true)]
async fn dropped_role_cannot_read_on_its_open_session() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let cluster = TestCluster::start(topology, "CREATE TABLE meters (id BIGINT)", 1).await.unwrap();
    cluster
        .run_sql(NodeId(0), "CREATE ROLE analyst READONLY PASSWORD 'long-enough-secret'")
        .await
        .unwrap();
    let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("analyst");
    session.run_sql("SELECT * FROM meters").await.unwrap();
    cluster.run_sql(NodeId(0), "DROP ROLE analyst").await.unwrap();
    let error = session.run_sql("SELECT * FROM meters").await.err().unwrap();
    assert_eq!(error.state, SqlState::INSUFFICIENT_PRIVILEGE);
}

#[tokio::test(start_paused = true)]
async fn uncommitted_password_change_does_not_override_a_reset() {
    let cluster = crate::harness::start_cluster().await;
    cluster.run_sql(NodeId(0), "CREATE ROLE analyst PASSWORD 'leaked'").await.unwrap();
    let mut session = cluster.get_node(NodeId(1)).unwrap().open_session("analyst");
    let commands =
        session.parse_commands("ALTER ROLE analyst PASSWORD 'kept'".into()).await.unwrap();
    assert!(session.execute_command(&commands[0], &[], false).await.is_ok());
    cluster.run_sql(NodeId(0), "ALTER ROLE analyst PASSWORD 'reset'").await.unwrap();
    let error = session.finish_pipeline().await.unwrap_err();
    assert_eq!(error.state, SqlState::INSUFFICIENT_PRIVILEGE);
}

#[tokio::test(start_paused = true)]
async fn statement_without_its_usual_effect_sends_a_notice() {
    let cluster = crate::harness::start_cluster().await;
    for (role, text, expected) in [
        (
            "operator",
            "CREATE ROLE analyst READONLY PASSWORD 'first'; REVOKE ALL ON regions FROM analyst",
            "keeps SELECT",
        ),
        ("analyst", "ANALYZE", "skipping ANALYZE"),
    ] {
        let mut session = cluster.get_node(NodeId(0)).unwrap().open_session(role);
        session.run_sql(text).await.unwrap();
        assert!(session.take_notices().concat().contains(expected), "{text}");
    }
}

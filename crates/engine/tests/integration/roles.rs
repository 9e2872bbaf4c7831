//! Changes to roles, as open sessions see them.

use cutwise_engine::TestCluster;
use cutwise_topology::Topology;
use cutwise_types::{NodeId, SqlState};

#[tokio::test(start_paused = true)]
async fn dropped_role_cannot_read_on_its_open_session() {
    let topology = Topology::from_pairs(2, &[(0, 1)]).unwrap();
    let cluster = TestCluster::start(topology, "CREATE TABLE meters (id BIGINT)", 1).await.unwrap();
    cluster.run_sql(NodeId(0), "CREATE ROLE analyst PASSWORD 'long-enough-secret'").await.unwrap();
    let mut session = cluster.get_node(NodeId(0)).unwrap().open_session("analyst");
    session.run_sql("SELECT * FROM meters").await.unwrap();
    cluster.run_sql(NodeId(0), "DROP ROLE analyst").await.unwrap();
    let error = session.run_sql("SELECT * FROM meters").await.err().unwrap();
    assert_eq!(error.state, SqlState::INSUFFICIENT_PRIVILEGE);
}

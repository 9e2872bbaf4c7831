//! A copy of a fragment computes a rank's pipeline on the rows that the rank has pinned.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

const COORDINATOR: NodeId = NodeId(0);
const NODE_COUNT: u16 = 9;
const SCHEMA: &str = "CREATE TABLE readings (meter INTEGER, energy BIGINT)";
const SUM: &str = "SELECT count(*), sum(energy) FROM readings";
const FORCE: &str = "SET cutwise.delegation = 'all'";

async fn start_cluster() -> TestCluster {
    let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT.into(), 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for node in (0..NODE_COUNT).map(NodeId) {
        let text = format!(
            "INSERT INTO readings SELECT i % 50 + 45 * {}, i FROM generate_series(1, 1000) i",
            node.0
        );
        cluster.run_sql(node, &text).await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    cluster
}

fn count_delegations(cluster: &TestCluster) -> u64 {
    let nodes = (0..NODE_COUNT).filter_map(|index| cluster.get_node(NodeId(index)));
    nodes.map(|node| node.executor.count_delegated_pipelines()).sum()
}

async fn query_rows(cluster: &TestCluster, text: &str) -> Vec<String> {
    cluster.run_sql(COORDINATOR, text).await.unwrap().format_rows()
}

#[tokio::test(start_paused = true)]
async fn copies_give_the_answers_of_their_homes() {
    let cluster = start_cluster().await;
    for query in [
        SUM,
        "SELECT cutwise_node, max(meter) FROM readings GROUP BY 1 ORDER BY 1",
        "SELECT meter, energy FROM readings ORDER BY energy DESC, meter LIMIT 20",
        "SELECT sum(a.energy - b.energy) FROM readings a JOIN readings b USING (meter) WHERE a.energy > b.energy",
    ] {
        let count = count_delegations(&cluster);
        let expected = query_rows(&cluster, query).await;
        assert_eq!(count_delegations(&cluster), count, "{query}");
        assert_eq!(query_rows(&cluster, &format!("{FORCE}; {query}")).await, expected, "{query}");
        assert!(count_delegations(&cluster) >= count + u64::from(NODE_COUNT), "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_reads_the_pinned_position_after_later_writes() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(COORDINATOR);
    let begin = format!("{FORCE}; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {SUM}");
    session.run_sql(&begin).await.unwrap();
    // The row counts stay the same.
    query_rows(&cluster, "UPDATE readings SET energy = 0 WHERE energy < 100").await;
    let count = count_delegations(&cluster);
    assert_eq!(session.run_sql(SUM).await.unwrap().format_rows(), ["9000|4504500"]);
    assert_eq!(count_delegations(&cluster), count + u64::from(NODE_COUNT));
}

#[tokio::test(start_paused = true)]
async fn no_copy_computes_on_own_writes_or_a_replicated_table() {
    let cluster = start_cluster().await;
    let mut session = cluster.open_session(COORDINATOR);
    let change = "UPDATE readings SET energy = energy + 1 WHERE cutwise_node = 's000'";
    let rows = session.run_sql(&format!("{FORCE}; BEGIN; {change}; {SUM}")).await.unwrap();
    assert_eq!(rows.format_rows(), ["9000|4505500"]);
    session.run_sql("ROLLBACK").await.unwrap();

    query_rows(
        &cluster,
        "CREATE TABLE prices (meter INTEGER, price INTEGER) WITH (distribution = 'replicated')",
    )
    .await;
    query_rows(&cluster, "INSERT INTO prices SELECT i, 2 FROM generate_series(0, 999) i").await;
    let join = "SELECT sum(energy * price) FROM readings JOIN prices USING (meter)";
    assert_eq!(query_rows(&cluster, &format!("{FORCE}; {join}")).await, ["9009000"]);
}

#[tokio::test(start_paused = true)]
async fn a_rank_reports_the_error_that_a_copy_has_met() {
    let cluster = start_cluster().await;
    let text = format!("{FORCE}; SELECT sum(1 / (energy - 500)) FROM readings");
    assert!(
        cluster.run_sql(COORDINATOR, &text).await.unwrap_err().message.contains("division by zero")
    );
}

#[tokio::test(start_paused = true)]
async fn a_rank_computes_its_output_if_the_copy_is_lost() {
    let cluster = start_cluster().await;
    // Node 8 takes no part in the job, except as a copy.
    let query = format!("{FORCE}; {SUM} WHERE cutwise_node IN ('s005', 's007')");
    for milliseconds in (0..60).step_by(5) {
        let crash_copy = async {
            sleep(Duration::from_millis(milliseconds)).await;
            cluster.crash_node(NodeId(8));
        };
        let (rows, ()) = tokio::join!(query_rows(&cluster, &query), crash_copy);
        assert_eq!(rows, ["2000|1001000"]);
        cluster.start_node(NodeId(8)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
    }
}

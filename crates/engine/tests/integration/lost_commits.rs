//! Writes whose commits a forced recovery discards.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::{check_script, run_statement};
use crate::healing::{SECOND, retry_statement};
use crate::stale_catalogs::partition_nodes;

const SCHEMA: &str = "CREATE TABLE counters (id INTEGER, total INTEGER)";
const SURVIVORS: &str = "SELECT min(total), max(total) FROM counters WHERE cutwise_node = 's001'";
const TOTALS: &str = "SELECT count(*), min(total), max(total) FROM counters";
const FORCE: &str = "1: ALTER CLUSTER DECLARE LOST 's003,s004' FORCE => ALTER CLUSTER";

async fn start_cluster() -> TestCluster {
    let pairs = Vec::from_iter((0..6).map(|index| (index, (index + 1) % 6)).chain([(0, 3)]));
    let cluster =
        TestCluster::start(Topology::from_pairs(6, &pairs).unwrap(), SCHEMA, 1).await.unwrap();
    let script = "0: CREATE TABLE rates (id INTEGER) WITH (distribution = 'replicated') => CREATE TABLE
        0: INSERT INTO counters (cutwise_node, id, total) SELECT 's00' || id, id, 0 FROM generate_series(1, 4) id => INSERT 0 4";
    check_script(&cluster, script).await;
    sleep(10 * SECOND).await;
    cluster
}

/// Stops all nodes but s001 and s002, replaces s000 and s005, and forces a recovery without the others.
async fn lose_majority(cluster: &TestCluster) {
    let cluster_id = cluster.get_node(NodeId(1)).unwrap().mesh.get_identity().get_id();
    [0, 3, 4, 5].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    sleep(SECOND).await;
    for (source, target) in (0..36).map(|index| (NodeId(index / 6), NodeId(index % 6))) {
        cluster.network.set_blocked(source, target, false);
    }
    for node in [0, 5].map(NodeId) {
        cluster.get_disk(node).restore_image(DiskImage::default());
        cluster.set_cluster_id(node, cluster_id);
        cluster.start_node(node).await.unwrap();
    }
    sleep(20 * SECOND).await;
    check_script(cluster, FORCE).await;
    sleep(20 * SECOND).await;
}

/// Returns a cluster in which s001 and s002 have prepared the acknowledged `statement`, and only the
/// stopped nodes s003 and s004 know of its commit.
async fn lose_commit(statement: &str) -> TestCluster {
    for delay_ms in (0..400).step_by(5) {
        let cluster = start_cluster().await;
        let mut session = cluster.open_session(NodeId(3));
        let mut write = Box::pin(session.run_sql(statement));
        assert!(timeout(Duration::from_millis(delay_ms), &mut write).await.is_err());
        partition_nodes(&cluster, &[1, 2]);
        if write.await.is_ok() {
            let catalog = cluster.get_node(NodeId(1)).unwrap().catalog.get_snapshot();
            assert_eq!(catalog.iterate_distributed_writes().count(), 1);
            sleep(5 * SECOND).await;
            lose_majority(&cluster).await;
            return cluster;
        }
    }
    panic!("no partition has left the write committed");
}

async fn return_nodes(cluster: &TestCluster, indexes: &[u16]) {
    for &index in indexes {
        cluster.start_node(NodeId(index)).await.unwrap();
    }
    sleep(60 * SECOND).await;
}

/// Returns the rows of `query`, and whether its answer warns of lost writes.
async fn read_with_warning(cluster: &TestCluster, node: u16, query: &str) -> (String, bool) {
    let mut session = cluster.open_session(NodeId(node));
    let rows = run_statement(&mut session, query).await;
    (rows, session.take_warnings().concat().contains("may lack acknowledged writes"))
}

/// Runs the command that `cutwise.advice` gives with a text that matches `pattern`.
async fn follow_advice(cluster: &TestCluster, pattern: &str) {
    let query = format!("SELECT command FROM cutwise.advice WHERE advice LIKE '%{pattern}%'");
    let command = retry_statement(cluster, NodeId(1), &query).await.remove(0);
    let names = command.strip_prefix("cutwise recover --acknowledge-loss ").unwrap();
    retry_statement(cluster, NodeId(1), &format!("ALTER CLUSTER ACKNOWLEDGE LOSS '{names}'")).await;
}

#[tokio::test(start_paused = true)]
async fn write_is_refused_until_a_returning_node_reports_its_commit() {
    let cluster = lose_commit("UPDATE counters SET total = 1").await;
    check_script(&cluster, &format!("1: {SURVIVORS} => 57P03 lost in a recovery")).await;
    check_script(&cluster, "1: INSERT INTO counters VALUES (9, 1) => INSERT 0 1").await;
    // The report outlasts a crash after the node has stored the new catalog.
    cluster.start_node(NodeId(4)).await.unwrap();
    cluster.start_node(NodeId(3)).await.unwrap();
    sleep(SECOND / 20).await;
    return_nodes(&cluster, &[3, 4]).await;
    assert_eq!(read_with_warning(&cluster, 2, SURVIVORS).await, ("[1|1]".into(), false));
    let query = format!("{TOTALS} WHERE cutwise_node BETWEEN 's001' AND 's004'");
    assert_eq!(read_with_warning(&cluster, 4, &query).await.0, "[5|1|1]");
}

#[tokio::test(start_paused = true)]
async fn created_table_returns_with_the_rows_of_all_homes() {
    let source = "SELECT 's00' || id AS cutwise_node, id FROM generate_series(1, 4) id";
    let cluster = lose_commit(&format!("CREATE TABLE copy AS {source}")).await;
    return_nodes(&cluster, &[3, 4]).await;
    let query = "1: SELECT count(*) FROM copy WHERE cutwise_node BETWEEN 's001' AND 's004' => [4]";
    check_script(&cluster, query).await;
}

#[tokio::test(start_paused = true)]
async fn answers_warn_if_a_write_that_an_operator_aborted_turns_out_committed() {
    let cluster = lose_commit("UPDATE counters SET total = 1").await;
    check_script(&cluster, "1: ALTER CLUSTER ACKNOWLEDGE LOSS 's002' => ALTER CLUSTER").await;
    assert_eq!(read_with_warning(&cluster, 1, SURVIVORS).await, ("[0|0]".into(), true));
    follow_advice(&cluster, "may be missing").await;
    assert_eq!(read_with_warning(&cluster, 1, SURVIVORS).await, ("[0|0]".into(), false));
    return_nodes(&cluster, &[3, 4]).await;
    assert_eq!(read_with_warning(&cluster, 1, SURVIVORS).await, ("[0|0]".into(), true));
    let query = SURVIVORS.replace("s001", "s004");
    assert_eq!(read_with_warning(&cluster, 4, &query).await, ("[1|1]".into(), true));
}

/// The surviving voters never learn the write's number. Its homes stop before they learn the commit.
#[tokio::test(start_paused = true)]
async fn homes_that_return_with_intents_of_a_discarded_write_wait_for_an_operator() {
    let cluster = start_cluster().await;
    partition_nodes(&cluster, &[1, 2]);
    sleep(20 * SECOND).await;
    let predicate = "cutwise_node IN ('s003', 's004')";
    let statement = format!("UPDATE counters SET total = 1 WHERE {predicate}");
    let has_intent = |index| {
        let intents = cluster.get_node(NodeId(index)).unwrap().store.list_intents();
        intents.iter().any(|&(home, _)| home == NodeId(index))
    };
    tokio::select! {
        _ = cluster.run_sql(NodeId(0), &statement) => panic!("the write has ended"),
        () = async { while !has_intent(3) || !has_intent(4) { sleep(SECOND / 1000).await } } => {}
    }
    lose_majority(&cluster).await;
    return_nodes(&cluster, &[3, 4]).await;
    let query = format!("{TOTALS} WHERE {predicate}");
    check_script(&cluster, &format!("3: {query} => 57P03 lost in a recovery")).await;
    follow_advice(&cluster, "abort the write").await;
    assert_eq!(read_with_warning(&cluster, 3, &query).await.0, "[2|0|0]");
}

#[tokio::test(start_paused = true)]
async fn answers_warn_of_a_replicated_table_until_its_loss_is_acknowledged() {
    let cluster = start_cluster().await;
    partition_nodes(&cluster, &[1, 2]);
    retry_statement(&cluster, NodeId(3), "INSERT INTO rates VALUES (1)").await;
    lose_majority(&cluster).await;
    for query in
        ["TABLE rates", "SELECT rates.id FROM rates, counters WHERE counters.cutwise_node = 's002'"]
    {
        assert_eq!(read_with_warning(&cluster, 1, query).await, ("[]".into(), true), "{query}");
    }
    follow_advice(&cluster, "replicated").await;
    assert_eq!(read_with_warning(&cluster, 1, "TABLE rates").await, ("[]".into(), false));
}

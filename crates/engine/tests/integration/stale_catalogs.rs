//! Statements on nodes that have missed or forgotten a change of the catalog.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_topology::{REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, Topology, TopologyFile};
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::check_script;

pub const SECOND: Duration = Duration::from_secs(1);
const SCHEMA: &str = "CREATE TABLE events (id INTEGER)";

/// Returns the links of a grid of 3 by 3 nodes, with the leaf 9 on node 8.
pub fn list_grid_links() -> Vec<(usize, usize)> {
    let rows = (0..9).filter(|index| index % 3 < 2).map(|index| (index, index + 1));
    rows.chain((0..6).map(|index| (index, index + 3))).chain([(8, 9)]).collect()
}

pub async fn start_grid_with_leaf(schema: &str) -> TestCluster {
    let topology = Topology::from_pairs(10, &list_grid_links()).unwrap();
    TestCluster::start(topology, schema, 1).await.unwrap()
}

/// Returns the statement that adds `added_links` to the grid and removes `removed_nodes` from it.
pub fn format_change(added_links: &[(usize, usize)], removed_nodes: &[usize]) -> String {
    let mut links = [&list_grid_links(), added_links].concat();
    links.retain(|link| !removed_nodes.contains(&link.0) && !removed_nodes.contains(&link.1));
    let mut file = TopologyFile::from_pairs(11, &links, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY);
    file.nodes.retain(|node| {
        file.links.iter().any(|link| [&link.source, &link.target].contains(&&node.id))
    });
    format!("ALTER CLUSTER SET TOPOLOGY '{}'", file.build_topology().unwrap().to_json())
}

pub fn partition_nodes(cluster: &TestCluster, side: &[u16]) {
    for &inner in side {
        for outer in (0..11).filter(|index| !side.contains(index)) {
            cluster.network.set_blocked(NodeId(inner), NodeId(outer), true);
            cluster.network.set_blocked(NodeId(outer), NodeId(inner), true);
        }
    }
}

/// The coordinator and the voters pause at each step of the removal while the leaving node restarts.
#[tokio::test(start_paused = true)]
async fn write_after_a_restart_and_the_removal_of_its_node_never_both_succeed() {
    let (mut removal_count, leaf) = (0, NodeId(9));
    for delay_ms in (0..500).step_by(15) {
        let cluster = start_grid_with_leaf(SCHEMA).await;
        sleep(3 * SECOND).await;
        let old_image = cluster.get_disk(leaf).take_image();
        let set_paused = |is_paused| {
            for node in cluster.genesis.voters.iter().chain([NodeId(0)]) {
                cluster.get_pause_switch(node).set_paused(is_paused);
            }
        };
        let write = async {
            sleep(Duration::from_millis(delay_ms)).await;
            set_paused(true);
            cluster.crash_node(leaf);
            cluster.get_disk(leaf).restore_image(old_image);
            cluster.start_node(leaf).await.unwrap();
            let result = cluster.run_sql(leaf, "INSERT INTO events VALUES (1)").await;
            set_paused(false);
            result
        };
        let statement = format_change(&[], &[9]);
        let removal = cluster.run_sql(NodeId(0), &statement);
        let (write, removal) =
            tokio::join!(write, cluster.get_pause_switch(NodeId(0)).control_future(removal));
        assert!(write.is_err() || removal.is_err(), "a write was lost at {delay_ms} ms");
        removal_count += usize::from(removal.is_ok());
    }
    assert!(removal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn node_takes_writes_again_after_the_coordinator_of_its_removal_fails() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    let mut snapshots = cluster.get_node(NodeId(9)).unwrap().catalog.watch_snapshot();
    let statement = format_change(&[], &[9]);
    tokio::select! {
        _ = cluster.run_sql(NodeId(0), &statement) => panic!("the removal has finished"),
        _ = snapshots.wait_for(|catalog| catalog.leaving_nodes.contains(NodeId(9))) => {}
    }
    check_script(&cluster, "9: INSERT INTO events VALUES (1) => 57P03 being removed").await;
    sleep(20 * SECOND).await;
    check_script(&cluster, "9: INSERT INTO events VALUES (1) => INSERT 0 1").await;
}

#[tokio::test(start_paused = true)]
async fn node_with_an_old_disk_does_not_answer_without_a_newer_node() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "0: INSERT INTO events VALUES (0) => INSERT 0 1").await;
    let old_image = cluster.get_disk(NodeId(0)).take_image();
    cluster.run_sql(NodeId(0), &format_change(&[(7, 10)], &[])).await.unwrap();
    cluster.start_joining_node(NodeId(10)).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(&cluster, "1: SELECT count(*) FROM events => [1]").await;
    cluster.run_sql(NodeId(10), "INSERT INTO events VALUES (10)").await.unwrap();

    cluster.crash_node(NodeId(0));
    cluster.get_disk(NodeId(0)).restore_image(old_image);
    partition_nodes(&cluster, &[0]);
    cluster.start_node(NodeId(0)).await.unwrap();
    let script = "
        0: SELECT count(*) FROM events WHERE cutwise_node LIKE 's01%' => 57P03
        0: SELECT count(*) FROM events WHERE cutwise_node > 's009' AND id > 0 => 57P03
        0: SELECT count(*) FROM events WHERE upper(cutwise_node) = 'S010' => 57P03
        0: SELECT count(*) FROM events WHERE cutwise_node LIKE 's0_0' => 57P03";
    check_script(&cluster, script).await;

    // Under the old catalog, this statement is confined to the fragment of node 0.
    let deletion = cluster.run_sql(NodeId(0), "DELETE FROM events WHERE cutwise_node LIKE 's0_0'");
    let (deletion, ()) = tokio::join!(deletion, async { cluster.network.heal_all() });
    assert_eq!(deletion.unwrap().tag, "DELETE 2");
    let script = "
        0: SELECT count(*) FROM events WHERE cutwise_node LIKE 's0_0' => [0]
        0: SELECT count(*) FROM events WHERE cutwise_node LIKE 's02%' => [0]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn rows_acknowledged_after_a_drop_are_kept_and_reported() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "0: INSERT INTO events VALUES (0) => INSERT 0 1").await;
    partition_nodes(&cluster, &[8, 9]);
    let mut session = cluster.open_session(NodeId(0));
    for statement in ["DROP TABLE events", "DROP TABLE events_dropped_1"] {
        session.run_sql(statement).await.unwrap();
        let notices = session.take_notices().concat();
        assert!(notices.contains("s009") && notices.contains("events_dropped_1"), "{notices}");
        check_script(&cluster, "9: INSERT INTO events VALUES (9) => INSERT 0 1").await;
    }
    assert!(cluster.get_node(NodeId(0)).unwrap().store.get_own_status().tables.is_empty());

    cluster.network.heal_all();
    sleep(15 * SECOND).await;
    let script = "
        0: SELECT table_name, nodes FROM cutwise.tables WHERE nodes IS NOT NULL => [events_dropped_1|s009]
        9: INSERT INTO events_dropped_1 VALUES (1) => 40001 dropped
        0: CREATE TABLE events (id INTEGER) => CREATE TABLE
        9: INSERT INTO events SELECT * FROM events_dropped_1 => INSERT 0 2
        0: DROP TABLE events_dropped_1 => DROP TABLE
        9: SELECT table_name FROM cutwise.tables => [events]
        0: SELECT id FROM events => [9, 9]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn insert_that_waits_for_a_sealed_node_does_not_go_to_a_dropped_table() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "2: INSERT INTO events VALUES (1) => INSERT 0 1").await;
    partition_nodes(&cluster, &[2]);
    let script = "
        0: DROP TABLE events => DROP TABLE
        0: CREATE TABLE events (id INTEGER) => 57P03 s002
        0: SELECT table_name FROM cutwise.tables => []";
    check_script(&cluster, script).await;
    let insert = check_script(&cluster, "2: INSERT INTO events VALUES (2) => 42P01");
    tokio::join!(insert, async { cluster.network.heal_all() });
    check_script(&cluster, "0: CREATE TABLE events (id INTEGER); TABLE events => []").await;
}

#[tokio::test(start_paused = true)]
async fn insert_that_a_sealed_node_logs_as_it_resumes_is_not_acknowledged_into_a_dropped_table() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "2: INSERT INTO events VALUES (1) => INSERT 0 1").await;
    // The insert is bound before the pause, and waits for the write lock.
    let guard = cluster.get_node(NodeId(2)).unwrap().store.begin_write().await.unwrap();
    let insert = check_script(&cluster, "2: INSERT INTO events VALUES (2) => 40003 was dropped");
    let mut insert = std::pin::pin!(insert);
    tokio::time::timeout(SECOND / 100, &mut insert).await.unwrap_err();
    drop_table_during_pause(&cluster).await;
    drop(guard);
    tokio::join!(insert, async { cluster.get_pause_switch(NodeId(2)).set_paused(false) });
}

async fn drop_table_during_pause(cluster: &TestCluster) {
    cluster.get_pause_switch(NodeId(2)).set_paused(true);
    sleep(10 * SECOND).await;
    let script = "0: DROP TABLE events => DROP TABLE";
    check_script(cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn first_statement_of_a_resumed_node_uses_the_current_definition() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    drop_table_during_pause(&cluster).await;
    let script = "2: INSERT INTO events VALUES (2) => 42P01
                  0: CREATE TABLE events (id INTEGER) => CREATE TABLE
                  2: INSERT INTO events VALUES (3) => INSERT 0 1
                  0: SELECT id FROM events => [3]";
    let insert = check_script(&cluster, script);
    tokio::join!(insert, async { cluster.get_pause_switch(NodeId(2)).set_paused(false) });
}

//! Tables whose definitions were only on the disks of lost voters.

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::check_script;
use crate::healing::{SECOND, retry_statement, start_cluster};

const LOST_NODE: NodeId = NodeId(0);
const FORCE: &str = "2: ALTER CLUSTER DECLARE LOST 's000' FORCE => ALTER CLUSTER";

/// Runs `script` on a clique without its last node. Afterwards only the disk of [`LOST_NODE`], which
/// is off, has its effects.
async fn lose_changes(node_count: u16, script: &str) -> TestCluster {
    lose_effects(node_count, async |cluster| check_script(cluster, script).await).await
}

async fn lose_effects(node_count: u16, run_changes: impl AsyncFnOnce(&TestCluster)) -> TestCluster {
    let topology = Topology::generate(TopologyKind::Clique, node_count.into(), 1).unwrap();
    let cluster = start_cluster(topology).await;
    cluster.crash_node(NodeId(node_count - 1));
    run_changes(&cluster).await;
    (0..node_count).for_each(|index| cluster.crash_node(NodeId(index)));
    for node in (1..node_count - 1).map(NodeId) {
        cluster.get_disk(node).restore_image(DiskImage::default());
    }
    for node in (1..node_count).map(NodeId).rev() {
        cluster.start_node(node).await.unwrap();
        let cluster_id = cluster.get_node(node).unwrap().mesh.get_identity().get_id();
        cluster.set_cluster_id(NodeId(node.0 - 1), cluster_id);
    }
    sleep(30 * SECOND).await;
    cluster
}

async fn return_lost_node(cluster: &TestCluster) {
    cluster.start_node(LOST_NODE).await.unwrap();
    sleep(60 * SECOND).await;
}

/// Returns the names and the rows of the tables that `cutwise.nodes` reports as diverged from `table`.
async fn read_kept_tables(cluster: &TestCluster, table: &str) -> (Vec<String>, Vec<String>) {
    let lists = retry_statement(cluster, NodeId(2), "SELECT diverged_tables FROM cutwise.nodes");
    let prefix = format!("{table}_diverged");
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    for name in lists.await.join(",").split(',').filter(|name| name.starts_with(&prefix)) {
        rows.extend(retry_statement(cluster, NodeId(2), &format!("TABLE {name}")).await);
        names.push(name.to_owned());
    }
    rows.sort();
    (names, rows)
}

#[tokio::test(start_paused = true)]
async fn returning_voter_keeps_the_rows_of_a_table_that_a_forced_recovery_discarded() {
    let script = "0: CREATE TABLE notes (id INTEGER) => CREATE TABLE
                  0: INSERT INTO notes VALUES (1) => INSERT 0 1
                  1: INSERT INTO notes VALUES (2) => INSERT 0 1";
    // The node crashes at several moments of its return.
    for run_time_ms in [0, 20, 40, 80, 200, 1000] {
        let cluster = lose_changes(3, script).await;
        check_script(&cluster, FORCE).await;
        check_script(&cluster, "2: CREATE TABLE notes (text TEXT) => CREATE TABLE").await;
        cluster.start_node(LOST_NODE).await.unwrap();
        sleep(SECOND / 1000 * run_time_ms).await;
        return_lost_node(&cluster).await;
        let (names, rows) = read_kept_tables(&cluster, "notes").await;
        assert_eq!(rows, ["1", "2"], "with a crash after {run_time_ms} ms");
        check_script(&cluster, "0: TABLE notes => []").await;
        retry_statement(&cluster, NodeId(2), &format!("DROP TABLE {}", names.join(", "))).await;
        return_lost_node(&cluster).await;
        assert_eq!(read_kept_tables(&cluster, "notes").await, Default::default());
    }
}

#[tokio::test(start_paused = true)]
async fn voters_need_force_if_the_absent_and_empty_ones_are_a_majority() {
    let script = "0: CREATE TABLE notes (id INTEGER) WITH (nodes = 's000') => CREATE TABLE
                  0: INSERT INTO notes VALUES (1) => INSERT 0 1";
    let cluster = lose_changes(4, script).await;
    let script = "3: CREATE TABLE later (id TEXT) WITH (nodes = 's000') => 57P03
                  2: ALTER CLUSTER DECLARE LOST 's000' => 2BP01 committed catalog changes
                  3: CREATE TABLE later (id TEXT) WITH (nodes = 's000') => 57P03";
    check_script(&cluster, script).await;
    check_script(&cluster, FORCE).await;
    retry_statement(&cluster, NodeId(3), "CREATE TABLE later (id TEXT) WITH (nodes = 's000')")
        .await;
    return_lost_node(&cluster).await;
    assert_eq!(read_kept_tables(&cluster, "notes").await.1, ["1"]);
    check_script(&cluster, "0: TABLE later => []").await;
}

#[tokio::test(start_paused = true)]
async fn values_of_a_discarded_column_appear_in_no_later_one() {
    let script = "0: ALTER TABLE events ADD COLUMN discarded INTEGER => ALTER TABLE
                  0: INSERT INTO events VALUES (7, 8) => INSERT 0 1";
    let cluster = lose_changes(3, script).await;
    check_script(&cluster, FORCE).await;
    let addition = "ALTER TABLE events ADD COLUMN IF NOT EXISTS later INTEGER";
    let _ = cluster.run_sql(NodeId(2), addition).await;
    return_lost_node(&cluster).await;
    retry_statement(&cluster, NodeId(2), addition).await;
    check_script(&cluster, "2: SELECT later FROM events WHERE id = 7 => [NULL]").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "0: TABLE event_ids")]
async fn known_bug_forced_recovery_discards_a_view_that_only_a_lost_voter_knows() {
    let script = "0: CREATE VIEW event_ids AS SELECT DISTINCT id FROM events => CREATE VIEW";
    let cluster = lose_changes(3, script).await;
    check_script(&cluster, FORCE).await;
    return_lost_node(&cluster).await;
    check_script(&cluster, "0: TABLE event_ids => [1]").await;
}

async fn has_loss_warning(cluster: &TestCluster, node: NodeId, query: &str) -> bool {
    let mut session = cluster.open_session(node);
    session.run_sql(query).await.unwrap();
    session.take_warnings().concat().contains("s000 may lack acknowledged writes")
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the row has left its table")]
async fn known_bug_rows_leave_their_table_when_a_node_returns_after_a_discarded_drop() {
    let drop_table = async |cluster: &TestCluster| {
        sleep(30 * SECOND).await;
        check_script(cluster, "0: DROP TABLE events => DROP TABLE").await;
        sleep(30 * SECOND).await;
    };
    let cluster = lose_effects(3, drop_table).await;
    check_script(&cluster, FORCE).await;
    let query = "SELECT id FROM events WHERE cutwise_node = 's000'";
    assert_eq!(retry_statement(&cluster, NodeId(2), query).await, ["1"]);
    return_lost_node(&cluster).await;
    let rows = retry_statement(&cluster, NodeId(2), query).await;
    assert_eq!(rows, ["1"], "the row has left its table");
}

#[tokio::test(start_paused = true)]
async fn copies_that_applied_a_discarded_drop_store_the_table_again() {
    // After the delay, the home's log has advanced, and its replicas catch up from a manifest.
    for (delay, expected) in [(0, ("1", "")), (30, ("", "1"))] {
        let drop_table = async |cluster: &TestCluster| {
            sleep(delay * SECOND).await;
            check_script(cluster, "0: DROP TABLE events => DROP TABLE").await;
            sleep(30 * SECOND).await;
            let store = cluster.get_node(LOST_NODE).unwrap().store.clone();
            let rows = store.get_local_snapshot(LOST_NODE, cluster.genesis.tables["events"].id);
            assert_eq!(rows.unwrap().count_live_rows(), 0);
        };
        let cluster = lose_effects(3, drop_table).await;
        check_script(&cluster, FORCE).await;
        let query = "SELECT id FROM events WHERE cutwise_node = 's000'";
        assert_eq!(retry_statement(&cluster, NodeId(2), query).await, ["1"]);
        return_lost_node(&cluster).await;
        let rows = cluster.run_sql(LOST_NODE, query).await.unwrap().format_rows();
        let diverged_rows = read_kept_tables(&cluster, "events").await.1;
        assert_eq!((&*rows.join(","), &*diverged_rows.join(",")), expected);

        for node in [LOST_NODE, NodeId(2)] {
            assert_eq!(has_loss_warning(&cluster, node, query).await, rows.is_empty());
        }
        if rows.is_empty() {
            return_lost_node(&cluster).await;
            assert!(has_loss_warning(&cluster, LOST_NODE, query).await);
            retry_statement(&cluster, NodeId(2), "ALTER CLUSTER ACKNOWLEDGE LOSS 's000'").await;
            assert!(!has_loss_warning(&cluster, LOST_NODE, query).await);
        }

        // Each home then restores its rows from the other one.
        cluster.crash_node(NodeId(1));
        sleep(30 * SECOND).await;
        let script = "0: INSERT INTO events VALUES (7) => INSERT 0 1
                      2: INSERT INTO events VALUES (8) => INSERT 0 1";
        check_script(&cluster, script).await;
        cluster.start_node(NodeId(1)).await.unwrap();
        for node in [NodeId(2), LOST_NODE] {
            cluster.crash_node(node);
            cluster.get_disk(node).restore_image(DiskImage::default());
            cluster.start_node(node).await.unwrap();
            sleep(60 * SECOND).await;
            let script = "1: SELECT id FROM events WHERE id > 6 ORDER BY id => [7, 8]";
            check_script(&cluster, script).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_column_index_is_reused_after_a_majority_of_the_voters_was_replaced() {
    let script = "0: ALTER TABLE events ADD COLUMN discarded INTEGER => ALTER TABLE";
    let cluster = lose_changes(3, script).await;
    (1..3).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.get_disk(LOST_NODE).restore_image(DiskImage::default());
    for node in (0..3).map(NodeId) {
        cluster.start_node(node).await.unwrap();
    }
    sleep(10 * SECOND).await;
    retry_statement(&cluster, NodeId(2), "ALTER TABLE events ADD COLUMN later INTEGER").await;
    let catalog = cluster.get_node(NodeId(2)).unwrap().catalog.get_snapshot();
    assert_ne!(catalog.tables["events"].columns[1].name, "later");
}

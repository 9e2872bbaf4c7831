//! Tables whose definitions were only on the disks of lost voters.

use std::time::Duration;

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
    lose_changes_after(node_count, script, Duration::ZERO).await
}

/// Waits for `delay` before and after `script`.
async fn lose_changes_after(node_count: u16, script: &str, delay: Duration) -> TestCluster {
    let topology = Topology::generate(TopologyKind::Clique, node_count.into(), 1).unwrap();
    let cluster = start_cluster(topology).await;
    cluster.crash_node(NodeId(node_count - 1));
    sleep(delay).await;
    check_script(&cluster, script).await;
    sleep(delay).await;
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

/// Returns the names and the rows of the tables that `cutwise.nodes` reports as diverged from `notes`.
async fn read_kept_tables(cluster: &TestCluster) -> (Vec<String>, Vec<String>) {
    let lists = retry_statement(cluster, NodeId(2), "SELECT diverged_tables FROM cutwise.nodes");
    let (mut names, mut rows) = (Vec::new(), Vec::new());
    for name in lists.await.join(",").split(',').filter(|name| name.starts_with("notes_diverged")) {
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
        let (names, rows) = read_kept_tables(&cluster).await;
        assert_eq!(rows, ["1", "2"], "with a crash after {run_time_ms} ms");
        check_script(&cluster, "0: TABLE notes => []").await;
        retry_statement(&cluster, NodeId(2), &format!("DROP TABLE {}", names.join(", "))).await;
        return_lost_node(&cluster).await;
        assert_eq!(read_kept_tables(&cluster).await, Default::default());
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
    assert_eq!(read_kept_tables(&cluster).await.1, ["1"]);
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

/// Returns a cluster that has `events` again, although [`LOST_NODE`] has freed its fragment.
async fn discard_drop() -> TestCluster {
    let script = "0: DROP TABLE events => DROP TABLE";
    let cluster = lose_changes_after(3, script, 30 * SECOND).await;
    check_script(&cluster, FORCE).await;
    return_lost_node(&cluster).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn node_acknowledges_no_write_to_a_table_whose_drop_was_discarded() {
    let script = "0: INSERT INTO events VALUES (3) => 42P01 that a recovery discarded";
    check_script(&discard_drop().await, script).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "was dropped")]
async fn known_bug_fragment_of_a_table_whose_drop_was_discarded_stays_refused() {
    let script = "0: SELECT count(*) >= 0 FROM events WHERE cutwise_node = 's000' => [t]";
    check_script(&discard_drop().await, script).await;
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

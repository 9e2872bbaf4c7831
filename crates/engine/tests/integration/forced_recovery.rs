//! Recoveries after which acknowledged writes may be missing.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::check_script;
use crate::healing::*;

/// The candidates of `CENTRE`.
pub const FIRST: NodeId = NodeId(1);
pub const SECOND_CANDIDATE: NodeId = NodeId(3);
const READER: NodeId = NodeId(7);
const LOG_NAME: &str = "fragment-4.log";
const FORCE: &str = "7: ALTER CLUSTER DECLARE LOST 's001,s004' FORCE => ALTER CLUSTER";

pub async fn start_grid() -> TestCluster {
    let cluster = start_cluster(build_grid(&[])).await;
    assert_eq!(cluster.genesis.get_candidates(CENTRE), [FIRST, SECOND_CANDIDATE]);
    sleep(5 * SECOND).await;
    cluster
}

/// Stops `CENTRE` and `FIRST`, which alone have the last three rows.
async fn crash_both_copies(cluster: &TestCluster) {
    set_partition(cluster, &[CENTRE, FIRST]);
    for _ in 0..3 {
        cluster.run_sql(CENTRE, "INSERT INTO events VALUES (2)").await.unwrap();
    }
    cluster.crash_node(CENTRE);
    cluster.crash_node(FIRST);
    cluster.network.heal_all();
    sleep(5 * SECOND).await;
}

async fn start_forced_cluster() -> TestCluster {
    let cluster = start_grid().await;
    crash_both_copies(&cluster).await;
    check_script(&cluster, FORCE).await;
    cluster
}

async fn return_node(cluster: &TestCluster, node: NodeId) {
    cluster.start_node(node).await.unwrap();
    sleep(30 * SECOND).await;
}

async fn replace_node(cluster: &TestCluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.get_disk(node).restore_image(DiskImage::default());
    return_node(cluster, node).await;
}

/// Returns the row count, and whether the answer warns about `CENTRE`.
async fn count_rows(cluster: &TestCluster, node: NodeId, query: &str) -> (usize, bool) {
    let mut session = cluster.open_session(node);
    let rows = session.run_sql(query).await.unwrap().format_rows();
    (rows[0].parse().unwrap(), session.take_warnings().concat().contains("s004"))
}

/// Returns the rows of each table with diverged rows.
async fn read_diverged_tables(cluster: &TestCluster) -> Vec<Vec<String>> {
    let query = "SELECT table_name FROM cutwise.tables WHERE table_name LIKE 'events_diverged_%'";
    let mut tables = Vec::new();
    for name in retry_statement(cluster, READER, query).await {
        let query = format!("SELECT id, count(*) FROM {name} GROUP BY id ORDER BY id");
        tables.push(retry_statement(cluster, READER, &query).await);
    }
    tables
}

#[tokio::test(start_paused = true)]
async fn home_that_lost_data_needs_force_to_continue_without_a_candidate() {
    for damage in ["erasure", "corruption", "rollback"] {
        let cluster = start_grid().await;
        let (disk, old_image) = (cluster.get_disk(CENTRE), cluster.get_disk(CENTRE).take_image());
        for _ in 0..2 {
            cluster.run_sql(CENTRE, INSERT).await.unwrap();
        }
        sleep(5 * SECOND).await;
        let log_bytes = disk.read_file(LOG_NAME).unwrap().unwrap().len();
        crash_both_copies(&cluster).await;
        match damage {
            "erasure" => disk.restore_image(DiskImage::default()),
            "corruption" => disk.corrupt_file(LOG_NAME, log_bytes),
            _ => disk.restore_image(old_image),
        }
        // The second process finds a log that is as long as the surviving candidate's.
        for _ in 0..2 {
            return_node(&cluster, CENTRE).await;
            let script = "7: ALTER CLUSTER DECLARE LOST 's001' => 2BP01 node s004 may lose";
            check_script(&cluster, script).await;
        }
        return_node(&cluster, FIRST).await;
        assert_eq!(count_rows(&cluster, READER, COUNT).await, (15, false), "{damage}");
    }
}

#[tokio::test(start_paused = true)]
async fn candidate_keeps_the_rows_that_a_running_home_was_forced_to_give_up() {
    let cluster = start_grid().await;
    crash_both_copies(&cluster).await;
    replace_node(&cluster, CENTRE).await;
    follow_refusal(&cluster, "FORCE").await.unwrap();
    retry_statement(&cluster, CENTRE, INSERT).await;
    return_node(&cluster, FIRST).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["2|3"]]);
    assert_eq!(count_rows(&cluster, READER, COUNT).await, (11, true));
}

#[tokio::test(start_paused = true)]
async fn loss_of_a_home_and_a_candidate_needs_force_and_answers_warn_of_it() {
    let cluster = start_grid().await;
    crash_both_copies(&cluster).await;
    let script = "
        7: ALTER CLUSTER DECLARE LOST 's001,s004' => 2BP01 without the disks of s004, s001
        7: SELECT count(*) FROM cutwise.nodes WHERE is_lost => [0]
        7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => 22023 s004";
    check_script(&cluster, script).await;
    check_script(&cluster, FORCE).await;
    assert_eq!(count_rows(&cluster, READER, COUNT).await, (10, true));
    let pruned_query = format!("{COUNT} WHERE cutwise_node <> 's004'");
    assert_eq!(count_rows(&cluster, READER, &pruned_query).await, (9, false));
    let script = "
        7: ALTER CLUSTER DECLARE LOST 's001,s004' => ALTER CLUSTER
        7: SELECT may_lack_writes FROM cutwise.nodes WHERE node = 's004' => [t]
        7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => ALTER CLUSTER";
    check_script(&cluster, script).await;
    assert_eq!(count_rows(&cluster, READER, COUNT).await, (10, false));
}

#[tokio::test(start_paused = true)]
async fn either_returning_disk_restores_the_rows_and_ends_the_warning() {
    for (intact_node, replaced_node) in [(FIRST, CENTRE), (CENTRE, FIRST)] {
        let cluster = start_forced_cluster().await;
        return_node(&cluster, intact_node).await;
        assert_eq!(count_rows(&cluster, READER, COUNT).await, (13, false));
        replace_node(&cluster, replaced_node).await;
        check_service(&cluster, 13).await;
        assert!(read_diverged_tables(&cluster).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn empty_home_adopts_the_copy_of_a_candidate_that_returns_with_it() {
    let cluster = start_forced_cluster().await;
    sleep(30 * SECOND).await;
    cluster.start_node(FIRST).await.unwrap();
    replace_node(&cluster, CENTRE).await;
    assert_eq!(count_rows(&cluster, READER, COUNT).await, (13, false));
}

#[tokio::test(start_paused = true)]
async fn disks_that_return_after_the_home_has_continued_keep_their_rows_in_tables() {
    let cluster = start_forced_cluster().await;
    let image = cluster.get_disk(CENTRE).take_image();
    replace_node(&cluster, CENTRE).await;
    retry_statement(&cluster, CENTRE, "DELETE FROM events WHERE cutwise_node = current_node()")
        .await;
    return_node(&cluster, FIRST).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["2|3"]]);
    sleep(150 * SECOND).await;
    replace_node(&cluster, FIRST).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["2|3"]]);

    cluster.crash_node(CENTRE);
    cluster.get_disk(CENTRE).restore_image(image);
    return_node(&cluster, CENTRE).await;
    // The second disk has the same rows, so it gives no further table, and keeps no file.
    assert_eq!(read_diverged_tables(&cluster).await, [["2|3"]]);
    assert_eq!(cluster.get_node(CENTRE).unwrap().store.list_diverged_copies().await.unwrap(), []);
    let local_query = format!("SET cutwise.scope = 'local'; {COUNT}");
    assert_eq!(count_rows(&cluster, CENTRE, &local_query).await, (0, true));
    let script = "7: SELECT node FROM cutwise.nodes WHERE diverged_tables LIKE 'events%' => [s004]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn former_candidate_does_not_stand_in_for_lost_replicas_without_force() {
    let (cluster, home) = (start_grid().await, NodeId(0));
    cluster.crash_node(SECOND_CANDIDATE);
    for _ in 0..30 {
        retry_statement(&cluster, home, INSERT).await;
        sleep(SECOND).await;
    }
    run_blackout(&cluster, &[home, FIRST]).await;
    cluster.start_node(SECOND_CANDIDATE).await.unwrap();
    let error = follow_refusal(&cluster, "").await.unwrap_err();
    assert!(error.message.contains("node s000 would lose at least"), "{error}");
    follow_refusal(&cluster, "FORCE").await.unwrap();
    return_node(&cluster, FIRST).await;
    check_service(&cluster, 40).await;
}

#[tokio::test(start_paused = true)]
async fn recovery_during_a_partition_needs_force_and_no_drop_frees_the_later_writes() {
    let cluster = start_grid().await;
    set_partition(&cluster, &[CENTRE, FIRST]);
    let error = follow_refusal_on(&cluster, READER, "").await.unwrap_err();
    assert!(error.message.contains("node s004 may lose acknowledged writes"), "{error}");
    check_script(&cluster, FORCE).await;
    check_script(&cluster, "7: DROP TABLE events => DROP TABLE").await;
    let insert = "INSERT INTO events SELECT 2 FROM generate_series(1, 100000)";
    cluster.run_sql(CENTRE, insert).await.unwrap();
    cluster.crash_node(CENTRE);
    cluster.network.heal_all();
    sleep(30 * SECOND).await;
    let script = "7: SELECT count(*) FROM events_dropped_1 WHERE id = 2 => [100000]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn home_refuses_after_its_disk_and_that_of_a_candidate_are_both_replaced() {
    // The blocked links fail before they heal, which discards the reports to the witnesses.
    for added_partition_time in [Duration::ZERO, 3 * SECOND] {
        check_both_disks_replaced(&[CENTRE, FIRST], added_partition_time, "may have lost").await;
    }
    check_both_disks_replaced(&[SECOND_CANDIDATE], Duration::ZERO, "has lost").await;
}

async fn check_both_disks_replaced(
    side: &[NodeId],
    added_partition_time: Duration,
    expected_message: &str,
) {
    let cluster = start_grid().await;
    set_partition(&cluster, side);
    let insert = "INSERT INTO events SELECT 3 FROM generate_series(1, 100000)";
    cluster.run_sql(CENTRE, insert).await.unwrap();
    sleep(added_partition_time).await;
    crash_both_copies(&cluster).await;
    let image = cluster.get_disk(FIRST).take_image();
    replace_node(&cluster, FIRST).await;
    replace_node(&cluster, CENTRE).await;
    let script =
        format!("4: {INSERT} => 57P03 {expected_message} acknowledged\n7: {COUNT} => 57P03 s004");
    check_script(&cluster, &script).await;

    cluster.get_disk(CENTRE).replace_file("accept-data-loss", &[]).unwrap();
    retry_statement(&cluster, CENTRE, INSERT).await;
    cluster.crash_node(FIRST);
    cluster.get_disk(FIRST).restore_image(image);
    return_node(&cluster, FIRST).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["2|3", "3|100000"]]);
}

#[tokio::test(start_paused = true)]
async fn candidate_with_a_full_disk_does_not_count_as_a_copy_of_a_sealed_fragment() {
    for full_node in [FIRST, SECOND_CANDIDATE] {
        let cluster = start_grid().await;
        let disk = cluster.get_disk(full_node);
        disk.set_capacity(Some(disk.count_bytes() as u64 + (100 << 10)));
        sleep(10 * SECOND).await;
        let insert = "INSERT INTO events SELECT i::bigint * i % 1000000007 \
                      FROM generate_series(1, 200000) AS series (i)";
        cluster.run_sql(CENTRE, insert).await.unwrap();
        sleep(5 * SECOND).await;
        cluster.crash_node(CENTRE);
        assert_eq!(count_complete_copies(&cluster, CENTRE), 1);
        sleep(40 * SECOND).await;
        assert_eq!(count_complete_copies(&cluster, CENTRE), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn empty_leaf_waits_for_the_witnesses_behind_a_neighbour_that_is_replaced_later() {
    let cluster = start_grid().await;
    cluster.crash_node(LEAF_NEIGHBOUR);
    replace_node(&cluster, LEAF).await;
    set_partition(&cluster, &[LEAF, LEAF_NEIGHBOUR]);
    cluster.get_disk(LEAF_NEIGHBOUR).restore_image(DiskImage::default());
    cluster.start_node(LEAF_NEIGHBOUR).await.unwrap();
    sleep(3 * SECOND).await;
    cluster.network.heal_all();
    sleep(30 * SECOND).await;
    check_script(&cluster, &format!("9: {INSERT} => 57P03 has lost acknowledged writes")).await;
}

#[tokio::test(start_paused = true)]
async fn either_witness_alone_detects_that_a_leaf_and_its_neighbour_are_empty() {
    let topology = build_grid(&[]);
    for &witness in topology.get_neighbours(LEAF_NEIGHBOUR).iter().filter(|&&node| node != LEAF) {
        let cluster = start_grid().await;
        for node in [witness, LEAF, LEAF_NEIGHBOUR] {
            cluster.crash_node(node);
        }
        replace_node(&cluster, LEAF_NEIGHBOUR).await;
        replace_node(&cluster, LEAF).await;
        check_script(&cluster, &format!("9: {INSERT} => 57P03 lost acknowledged writes")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_only_complete_copy_needs_force() {
    let cluster = start_grid().await;
    let insert = "INSERT INTO events SELECT i::bigint * i % 1000000007 \
                  FROM generate_series(1, 600000) AS series (i)";
    cluster.run_sql(LEAF, insert).await.unwrap();
    cluster.crash_node(LEAF_NEIGHBOUR);
    cluster.get_disk(LEAF_NEIGHBOUR).restore_image(DiskImage::default());
    cluster.start_node(LEAF_NEIGHBOUR).await.unwrap();
    retry_statement(&cluster, LEAF, INSERT).await;
    cluster.crash_node(LEAF);
    let error = follow_refusal(&cluster, "").await.unwrap_err();
    assert!(error.message.contains("no running node has all rows of node s009"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn empty_home_that_has_dropped_a_candidate_refuses_without_a_witness() {
    let (cluster, home) = (start_grid().await, NodeId(0));
    cluster.crash_node(FIRST);
    cluster.crash_node(CENTRE);
    sleep(10 * SECOND).await;
    cluster.crash_node(home);
    cluster.crash_node(SECOND_CANDIDATE);
    replace_node(&cluster, NodeId(6)).await;
    replace_node(&cluster, SECOND_CANDIDATE).await;
    replace_node(&cluster, home).await;
    check_script(&cluster, &format!("0: {INSERT} => 57P03 lost acknowledged writes")).await;
}

#[tokio::test(start_paused = true)]
async fn empty_leaf_without_a_witness_does_not_start_as_a_new_node() {
    let witnesses = [NodeId(5), NodeId(7)];
    for erased_nodes in [vec![LEAF, LEAF_NEIGHBOUR], [[LEAF, LEAF_NEIGHBOUR], witnesses].concat()] {
        let cluster = start_grid().await;
        set_partition(&cluster, &erased_nodes);
        let images = erased_nodes.iter().map(|&node| (node, DiskImage::default()));
        restart_on_images(&cluster, images.collect()).await;
        check_script(&cluster, &format!("9: {INSERT} => 57P03 catalog voters")).await;
        cluster.network.heal_all();
        sleep(30 * SECOND).await;
        check_script(&cluster, &format!("9: {INSERT} => 57P03 lost acknowledged writes")).await;
    }
}

fn take_images(cluster: &TestCluster, nodes: &[NodeId]) -> Vec<(NodeId, DiskImage)> {
    nodes.iter().map(|&node| (node, cluster.get_disk(node).take_image())).collect()
}

/// Stops all the nodes before it starts any.
async fn restart_on_images(cluster: &TestCluster, images: Vec<(NodeId, DiskImage)>) {
    images.iter().for_each(|&(node, _)| cluster.crash_node(node));
    for (node, image) in images {
        cluster.get_disk(node).restore_image(image);
        cluster.start_node(node).await.unwrap();
        sleep(SECOND).await;
    }
    sleep(30 * SECOND).await;
}

/// Rolls back both disks of a write of `LEAF`, directly after its acknowledgement.
async fn check_rollback_is_detected(is_cut_off: bool) {
    let cluster = start_grid().await;
    if is_cut_off {
        set_partition(&cluster, &[LEAF, LEAF_NEIGHBOUR]);
    }
    cluster.run_sql(LEAF, INSERT).await.unwrap();
    let images = take_images(&cluster, &[LEAF, LEAF_NEIGHBOUR]);
    cluster.run_sql(LEAF, INSERT).await.unwrap();
    cluster.crash_node(LEAF_NEIGHBOUR);
    sleep(5 * SECOND).await;
    cluster.network.heal_all();
    restart_on_images(&cluster, images).await;
    let error = cluster.run_sql(LEAF, INSERT).await.expect_err("the rollback is undetected");
    assert!(error.message.contains("has lost acknowledged writes"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn witness_knows_of_each_acknowledged_write_of_a_leaf() {
    check_rollback_is_detected(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rollback is undetected")]
async fn known_bug_rollback_of_both_disks_hides_a_write_of_a_cut_off_pair() {
    check_rollback_is_detected(true).await;
}

#[tokio::test(start_paused = true)]
async fn witness_knows_of_a_write_that_a_silently_failed_candidate_has_missed() {
    let cluster = start_grid().await;
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    sleep(SECOND).await;
    let images = take_images(&cluster, &[CENTRE, FIRST]);
    set_partition(&cluster, &[SECOND_CANDIDATE]);
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    cluster.crash_node(CENTRE);
    cluster.crash_node(FIRST);
    sleep(5 * SECOND).await;
    cluster.network.heal_all();
    restart_on_images(&cluster, images).await;
    check_script(&cluster, &format!("4: {INSERT} => 57P03 has lost acknowledged writes")).await;
}

/// In a ring, the only witness of the write is the other neighbour of the lost candidate.
#[tokio::test(start_paused = true)]
async fn home_on_an_old_disk_polls_the_witness_behind_a_lost_candidate() {
    let pairs = Vec::from_iter((0..6).map(|index| (index, (index + 1) % 6)));
    let cluster = start_cluster(Topology::from_pairs(6, &pairs).unwrap()).await;
    let home = NodeId(0);
    let &[first, second] = cluster.genesis.get_candidates(home) else { panic!("no candidates") };
    sleep(10 * SECOND).await;
    let image = cluster.get_disk(home).take_image();
    set_partition(&cluster, &[second]);
    cluster.run_sql(home, INSERT).await.unwrap();
    cluster.crash_node(home);
    cluster.crash_node(first);
    cluster.network.heal_all();
    cluster.get_disk(home).restore_snapshot(image);
    return_node(&cluster, home).await;
    let script = format!(
        "3: ALTER CLUSTER DECLARE LOST '{}' => ALTER CLUSTER
         3: {COUNT} => 57P03 s000
         0: {INSERT} => 57P03 has lost acknowledged writes",
        cluster.genesis.topology.get_name(first)
    );
    check_script(&cluster, &script).await;
    return_node(&cluster, first).await;
    assert_eq!(retry_statement(&cluster, NodeId(3), COUNT).await, ["7"]);
}

#[tokio::test(start_paused = true)]
async fn survivors_that_together_have_all_rows_need_no_force() {
    let cluster = start_grid().await;
    for first in [1, 2] {
        let insert = format!(
            "INSERT INTO events SELECT i::bigint * i % 1000000007 \
             FROM generate_series({first}, 200000) AS series (i)"
        );
        cluster.run_sql(CENTRE, &insert).await.unwrap();
    }
    sleep(20 * SECOND).await;
    cluster.crash_node(CENTRE);
    for (index, node) in [FIRST, SECOND_CANDIDATE].into_iter().enumerate() {
        let mut names = cluster.get_disk(node).list_files().unwrap();
        names.retain(|name| name.starts_with("fragment-4-"));
        cluster.get_disk(node).remove_file(&names[index]).unwrap();
        cluster.start_node(node).await.unwrap();
    }
    sleep(2 * SECOND).await;
    check_script(&cluster, "7: ALTER CLUSTER DECLARE LOST 's004' => ALTER CLUSTER").await;
    assert_eq!(count_rows(&cluster, READER, COUNT).await, (400_009, false));
}

/// After a blackout `LEAF` stays off, and its replica runs on a disk that lacks the last write.
async fn check_old_replica_needs_force(cluster: TestCluster, erased_nodes: &[NodeId]) {
    cluster.run_sql(LEAF, INSERT).await.unwrap();
    let mut images = take_images(&cluster, &[LEAF_NEIGHBOUR]);
    images.extend(erased_nodes.iter().map(|&node| (node, DiskImage::default())));
    cluster.run_sql(LEAF, INSERT).await.unwrap();
    run_blackout(&cluster, &[LEAF, LEAF_NEIGHBOUR]).await;
    cluster.network.heal_all();
    restart_on_images(&cluster, images).await;
    check_script(&cluster, "7: ALTER CLUSTER DECLARE LOST 's009' => 2BP01 node s009").await;
}

#[tokio::test(start_paused = true)]
async fn old_disk_of_the_only_replica_of_a_lost_leaf_needs_force() {
    check_old_replica_needs_force(start_grid().await, &[]).await;
    check_old_replica_needs_force(start_grid().await, &[NodeId(5), NodeId(7)]).await;
}

#[tokio::test(start_paused = true)]
async fn leaf_that_is_lost_with_all_its_witnesses_needs_force_only_beside_a_copied_replica() {
    for is_copied in [false, true] {
        // The witnesses of `LEAF` are the nodes 0 and 2.
        let cluster = start_cluster(build_grid(&[(0, 8), (2, 8)])).await;
        let images = take_images(&cluster, &[LEAF_NEIGHBOUR]);
        cluster.run_sql(LEAF, INSERT).await.unwrap();
        let lost_nodes = [LEAF, NodeId(0), NodeId(2)];
        run_blackout(&cluster, &lost_nodes).await;
        if is_copied {
            restart_on_images(&cluster, images).await;
        }
        sleep(10 * SECOND).await;
        let outcome = if is_copied { "2BP01 node s009" } else { "ALTER CLUSTER" };
        let script = format!("7: ALTER CLUSTER DECLARE LOST 's000,s002,s009' => {outcome}");
        check_script(&cluster, &script).await;
        if !is_copied {
            assert_eq!(retry_statement(&cluster, READER, COUNT).await, ["11"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn copied_replica_of_a_cut_off_pair_needs_force() {
    let cluster = start_grid().await;
    set_partition(&cluster, &[LEAF, LEAF_NEIGHBOUR]);
    check_old_replica_needs_force(cluster, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn acceptance_file_that_precedes_a_loss_does_not_accept_it() {
    let cluster = start_grid().await;
    cluster.get_disk(LEAF).replace_file("accept-data-loss", &[]).unwrap();
    let images = take_images(&cluster, &[LEAF, LEAF_NEIGHBOUR]);
    cluster.run_sql(LEAF, INSERT).await.unwrap();
    sleep(10 * SECOND).await;
    let unused_file = cluster.get_disk(LEAF).read_file("accept-data-loss");
    restart_on_images(&cluster, images).await;
    check_script(&cluster, &format!("9: {INSERT} => 57P03 has lost acknowledged writes")).await;
    assert_eq!(unused_file, Ok(None));

    cluster.crash_node(LEAF);
    cluster.get_disk(LEAF).replace_file("accept-data-loss", &[]).unwrap();
    cluster.start_node(LEAF).await.unwrap();
    retry_statement(&cluster, LEAF, INSERT).await;
}

/// `CENTRE` continues on an empty disk without `lost_write`, which `FIRST` has. Returns its old disk.
async fn lose_write(cluster: &TestCluster, lost_write: &str) -> DiskImage {
    sleep(20 * SECOND).await;
    set_partition(cluster, &[CENTRE, FIRST]);
    cluster.run_sql(CENTRE, &format!("SET cutwise.scope = 'local'; {lost_write}")).await.unwrap();
    cluster.crash_node(CENTRE);
    cluster.crash_node(FIRST);
    sleep(5 * SECOND).await;
    cluster.network.heal_all();
    check_script(cluster, FORCE).await;
    let image = cluster.get_disk(CENTRE).take_image();
    replace_node(cluster, CENTRE).await;
    retry_statement(cluster, CENTRE, INSERT).await;
    image
}

/// Returns the row count and the sum of the ids of each table whose name matches `pattern`.
async fn summarize_tables(cluster: &TestCluster, pattern: &str) -> Vec<String> {
    let query = format!("SELECT table_name FROM cutwise.tables WHERE table_name LIKE '{pattern}'");
    let mut summaries = Vec::new();
    for name in retry_statement(cluster, READER, &query).await {
        let query = format!("SELECT count(*), sum(id) FROM {name}");
        summaries.extend(retry_statement(cluster, READER, &query).await);
    }
    summaries.sort();
    summaries
}

#[tokio::test(start_paused = true)]
async fn returning_disk_reports_the_rows_of_its_lost_deletions_and_updates() {
    for returning_node in [FIRST, CENTRE] {
        let cluster = start_grid().await;
        retry_statement(&cluster, CENTRE, "INSERT INTO events VALUES (10), (20), (40), (80)").await;
        let lost_write = "DELETE FROM events WHERE id IN (10, 40); \
                          UPDATE events SET id = 21 WHERE id = 20";
        let image = lose_write(&cluster, lost_write).await;
        let deletion = "DELETE FROM events WHERE id = 40 AND cutwise_node = current_node()";
        retry_statement(&cluster, CENTRE, deletion).await;
        match returning_node {
            CENTRE => restart_on_images(&cluster, vec![(CENTRE, image)]).await,
            _ => return_node(&cluster, FIRST).await,
        }
        assert_eq!(summarize_tables(&cluster, "events_deleted_%").await, ["2|30"]);
        assert_eq!(read_diverged_tables(&cluster).await, [["21|1"]]);
        let script =
            "7: SELECT node FROM cutwise.nodes WHERE diverged_tables LIKE '%_deleted_%' => [s004]";
        check_script(&cluster, script).await;
        assert_eq!(list_diverged_files(&cluster, returning_node, ""), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_deletions_of_many_rows_are_reported() {
    for (condition, expected) in [("id % 2 = 0", "50000|2500050000"), ("true", "100001|5000050001")]
    {
        let cluster = start_grid().await;
        let insert = "INSERT INTO events SELECT generate_series(1, 100000)";
        retry_statement(&cluster, CENTRE, insert).await;
        lose_write(&cluster, &format!("DELETE FROM events WHERE {condition}")).await;
        return_node(&cluster, FIRST).await;
        assert_eq!(summarize_tables(&cluster, "events_d%").await, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_is_refused_while_a_returning_disk_may_have_rows_of_its_table() {
    let cluster = start_grid().await;
    lose_write(&cluster, "INSERT INTO events VALUES (5)").await;
    let rebuild = "7: ALTER TABLE events RENAME TO old; CREATE TABLE events AS SELECT id FROM old; \
                   DROP TABLE old";
    check_script(&cluster, &format!("{rebuild} => 2BP01 --acknowledge-loss s004")).await;
    return_node(&cluster, FIRST).await;
    let script = format!(
        "7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => ALTER CLUSTER\n{rebuild} => DROP TABLE"
    );
    check_script(&cluster, &script).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["5|1"]]);
}

#[tokio::test(start_paused = true)]
async fn removal_is_refused_while_a_returning_disk_may_have_rows_of_its_node() {
    let cluster = start_grid().await;
    lose_write(&cluster, "INSERT INTO events VALUES (5)").await;
    let removal = crate::stale_catalogs::format_change(&[], &[CENTRE.index()]);
    check_script(&cluster, "4: DELETE FROM events WHERE cutwise_node = 's004' => DELETE 2").await;
    let error = cluster.run_sql(READER, &removal).await.expect_err("the node was removed");
    assert!(error.message.contains("--acknowledge-loss s004"), "{error}");
    return_node(&cluster, FIRST).await;
    check_script(&cluster, "7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => ALTER CLUSTER").await;
    retry_statement(&cluster, READER, &removal).await;
    assert_eq!(read_diverged_tables(&cluster).await, [["5|1"]]);
    let query = "SELECT count(*) FROM cutwise.advice WHERE advice LIKE '%events_diverged%'";
    assert_eq!(retry_statement(&cluster, READER, query).await, ["1"]);
}

fn list_diverged_files(cluster: &TestCluster, node: NodeId, suffix: &str) -> Vec<String> {
    let mut names = cluster.get_disk(node).list_files().unwrap();
    names.retain(|name| name.starts_with("diverged-") && name.ends_with(suffix));
    names
}

/// `FIRST` has saved a segment and one further row as diverged, and has stopped before their import.
async fn start_cluster_with_diverged_files() -> TestCluster {
    let cluster = start_grid().await;
    let lost_write = "INSERT INTO events SELECT 3 FROM generate_series(1, 100000); COMMIT; \
                      INSERT INTO events VALUES (5)";
    lose_write(&cluster, lost_write).await;
    cluster.start_node(FIRST).await.unwrap();
    while list_diverged_files(&cluster, FIRST, ".log").is_empty() {
        sleep(SECOND / 1000).await;
    }
    cluster.crash_node(FIRST);
    cluster
}

#[tokio::test(start_paused = true)]
async fn damaged_files_of_a_diverged_copy_withhold_only_their_own_rows() {
    let cluster = start_cluster_with_diverged_files().await;
    let disk = cluster.get_disk(FIRST);
    // The copy itself is gone, so that it cannot be saved again.
    disk.remove_file(LOG_NAME).unwrap();
    let segment_name = &list_diverged_files(&cluster, FIRST, ".segment")[0];
    disk.corrupt_file(segment_name, 3);
    disk.corrupt_file(&list_diverged_files(&cluster, FIRST, ".log")[0], 30);
    return_node(&cluster, FIRST).await;
    assert_eq!(summarize_tables(&cluster, "events_d%").await, ["1|5"]);
    disk.corrupt_file(segment_name, 3);
    sleep(30 * SECOND).await;
    assert_eq!(summarize_tables(&cluster, "events_d%").await, ["100000|300000", "1|5"]);
    assert_eq!(list_diverged_files(&cluster, FIRST, ""), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn import_that_is_repeated_after_schema_changes_keeps_the_rows_once() {
    let cluster = start_cluster_with_diverged_files().await;
    let images = take_images(&cluster, &[FIRST]);
    let log_name = &list_diverged_files(&cluster, FIRST, ".log")[0];
    cluster.get_disk(FIRST).set_read_failure(Some(log_name));
    return_node(&cluster, FIRST).await;
    for change in ["ADD a INT", "ADD b INT", "ADD c INT", "DROP a", "DROP b"] {
        retry_statement(&cluster, READER, &format!("ALTER TABLE events {change}")).await;
    }
    cluster.get_disk(FIRST).set_read_failure(None);
    sleep(30 * SECOND).await;
    assert_eq!(summarize_tables(&cluster, "%_diverged_%").await, ["100001|300005"]);
    for change in ["RENAME c TO d", "RENAME TO alarms"] {
        retry_statement(&cluster, READER, &format!("ALTER TABLE events {change}")).await;
    }
    restart_on_images(&cluster, images).await;
    assert_eq!(summarize_tables(&cluster, "%_diverged_%").await, ["100001|300005"]);
}

#[tokio::test(start_paused = true)]
async fn diverged_rows_are_not_offered_again_after_the_drop_of_another_table() {
    let cluster = start_grid().await;
    retry_statement(&cluster, READER, "CREATE TABLE notes (id INTEGER)").await;
    let lost_write =
        "INSERT INTO notes VALUES (7); DELETE FROM events; INSERT INTO events VALUES (5)";
    lose_write(&cluster, lost_write).await;
    cluster.start_node(FIRST).await.unwrap();
    sleep(10 * SECOND).await;
    check_script(&cluster, "7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => ALTER CLUSTER").await;
    assert_eq!(summarize_tables(&cluster, "events_d%").await, ["1|1", "1|5"]);
    let query = "SELECT table_name FROM cutwise.tables WHERE table_name <> 'events'";
    let names = retry_statement(&cluster, READER, query).await;
    retry_statement(&cluster, READER, &format!("DROP TABLE {}", names.join(", "))).await;
    sleep(150 * SECOND).await;
    assert_eq!(retry_statement(&cluster, READER, query).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn returning_disk_keeps_its_rows_of_a_table_that_was_copied_and_then_dropped() {
    let cluster = start_grid().await;
    lose_write(&cluster, "INSERT INTO events VALUES (5)").await;
    let script = "7: CREATE TABLE copied AS SELECT id FROM events WHERE id = 5 => SELECT 0
                  4: SET cutwise.scope = 'local'; TRUNCATE events => TRUNCATE TABLE
                  7: DROP TABLE events => DROP TABLE";
    check_script(&cluster, script).await;
    sleep(30 * SECOND).await;
    return_node(&cluster, FIRST).await;
    check_script(&cluster, "7: ALTER CLUSTER ACKNOWLEDGE LOSS 's004' => ALTER CLUSTER").await;
    sleep(30 * SECOND).await;
    let query = "SELECT table_name FROM cutwise.tables WHERE table_name LIKE 'events%'";
    let names = retry_statement(&cluster, READER, query).await;
    assert_eq!(names.len(), 1, "{names:?}");
    check_script(&cluster, &format!("7: TABLE {} => [5]", names[0])).await;
}

//! Restarts beside a node that stays off, without a command of an operator.

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::forced_recovery::{FIRST, SECOND_CANDIDATE, start_grid};
use crate::harness::check_script;
use crate::healing::*;

const CENTRE_COUNT: &str = "SELECT count(*) FROM events WHERE cutwise_node = 's004'";

/// `CENTRE` and `FIRST` write alone for `seconds`, and then stop. Returns the disk of `node` from
/// before their last write.
async fn write_as_pair(cluster: &TestCluster, seconds: u32, node: NodeId) -> DiskImage {
    set_partition(cluster, &[CENTRE, FIRST]);
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    sleep(seconds * SECOND).await;
    let image = cluster.get_disk(node).take_image();
    cluster.run_sql(CENTRE, "INSERT INTO events VALUES (2)").await.unwrap();
    cluster.crash_node(CENTRE);
    cluster.crash_node(FIRST);
    cluster.network.heal_all();
    image
}

async fn check_refusal_until_return(
    cluster: &TestCluster,
    node: NodeId,
    partner: NodeId,
    row_count: usize,
) {
    // The second process reads the logs that the first one has written again.
    for _ in 0..2 {
        cluster.crash_node(node);
        cluster.start_node(node).await.unwrap();
        sleep(40 * SECOND).await;
        check_script(cluster, &format!("7: {CENTRE_COUNT} => 57P03 cutwise recover")).await;
    }
    cluster.start_node(partner).await.unwrap();
    check_service(cluster, row_count).await;
}

async fn count_centre_rows(cluster: &TestCluster) -> (String, bool) {
    let mut session = cluster.open_session(NodeId(7));
    let rows = session.run_sql(CENTRE_COUNT).await.unwrap().format_rows();
    (rows.concat(), session.take_warnings().concat().contains("s004"))
}

#[tokio::test(start_paused = true)]
async fn blackout_ends_without_a_command_whichever_node_stays_off() {
    // Without `LEAF_NEIGHBOUR`, the others are not connected.
    for absent in (0..10).map(NodeId).filter(|&node| node != LEAF_NEIGHBOUR) {
        let cluster = start_grid().await;
        let start_time = Instant::now();
        run_blackout(&cluster, &[absent]).await;
        let count = check_service(&cluster, 10).await;
        assert!(start_time.elapsed() < 12 * SECOND, "{absent:?}: {:?}", start_time.elapsed());
        cluster.start_node(absent).await.unwrap();
        check_service(&cluster, count).await;
        let query = "0: SELECT count(*) FROM cutwise.nodes WHERE is_lost OR is_sealed => [0]";
        check_script(&cluster, query).await;
    }
}

#[tokio::test(start_paused = true)]
async fn home_continues_without_its_only_candidate() {
    let cluster = start_grid().await;
    cluster.crash_node(SECOND_CANDIDATE);
    sleep(10 * SECOND).await;
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    cluster.crash_node(CENTRE);
    cluster.crash_node(FIRST);
    for node in [SECOND_CANDIDATE, CENTRE] {
        cluster.start_node(node).await.unwrap();
    }
    sleep(5 * SECOND).await;
    check_service(&cluster, 11).await;
}

#[tokio::test(start_paused = true)]
async fn either_node_of_a_pair_keeps_the_writes_of_its_last_seconds() {
    for node in [CENTRE, FIRST] {
        let cluster = start_grid().await;
        write_as_pair(&cluster, 1, node).await;
        cluster.start_node(node).await.unwrap();
        check_service(&cluster, 12).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copied_or_unwitnessed_log_waits_for_the_other_node_of_the_pair() {
    for (node, partner) in [(CENTRE, FIRST), (FIRST, CENTRE)] {
        for is_snapshot in [false, true] {
            let cluster = start_grid().await;
            let image = write_as_pair(&cluster, if is_snapshot { 8 } else { 1 }, node).await;
            match is_snapshot {
                true => cluster.get_disk(node).restore_snapshot(image),
                false => cluster.get_disk(node).restore_image(image),
            }
            check_refusal_until_return(&cluster, node, partner, 12).await;
        }
    }
}

/// The other candidate has the witnessed write, so the rolled-back node may only seem to lag.
#[tokio::test(start_paused = true)]
async fn witness_reveals_a_snapshot_that_precedes_a_write_of_all_three_copies() {
    for (node, partner) in [(CENTRE, FIRST), (FIRST, CENTRE)] {
        let cluster = start_grid().await;
        let image = cluster.get_disk(node).take_image();
        cluster.run_sql(CENTRE, INSERT).await.unwrap();
        sleep(5 * SECOND).await;
        write_as_pair(&cluster, 1, node).await;
        cluster.get_disk(node).restore_snapshot(image);
        check_refusal_until_return(&cluster, node, partner, 13).await;
    }
}

/// No node can tell this from a power loss before the last write.
#[tokio::test(start_paused = true)]
async fn undetected_snapshot_of_a_home_ends_in_diverged_rows_and_a_warning() {
    let cluster = start_grid().await;
    let image = write_as_pair(&cluster, 1, CENTRE).await;
    cluster.get_disk(CENTRE).restore_snapshot(image);
    cluster.start_node(CENTRE).await.unwrap();
    retry_statement(&cluster, CENTRE, INSERT).await;
    assert_eq!(count_centre_rows(&cluster).await, ("3".to_owned(), false));
    cluster.start_node(FIRST).await.unwrap();
    sleep(30 * SECOND).await;
    assert_eq!(count_centre_rows(&cluster).await, ("3".to_owned(), true));
    let query = "SELECT table_name FROM cutwise.tables WHERE table_name LIKE 'events_diverged_%'";
    let table = retry_statement(&cluster, CENTRE, query).await.concat();
    check_script(&cluster, &format!("7: SELECT id FROM {table} => [2]")).await;
}

#[tokio::test(start_paused = true)]
async fn undetected_snapshot_of_a_candidate_omits_rows_until_the_home_returns() {
    let cluster = start_grid().await;
    let image = write_as_pair(&cluster, 1, FIRST).await;
    cluster.get_disk(FIRST).restore_snapshot(image);
    cluster.start_node(FIRST).await.unwrap();
    check_service(&cluster, 11).await;
    cluster.start_node(CENTRE).await.unwrap();
    sleep(30 * SECOND).await;
    assert_eq!(count_centre_rows(&cluster).await, ("3".to_owned(), false));
}

#[tokio::test(start_paused = true)]
async fn copied_home_whose_candidates_are_lost_is_read_with_a_warning() {
    let cluster = start_grid().await;
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    sleep(SECOND).await;
    // The witness gets its next report after 4 s, so only the candidates know of the next write.
    let image = cluster.get_disk(CENTRE).take_image();
    cluster.run_sql(CENTRE, INSERT).await.unwrap();
    for node in [CENTRE, FIRST, SECOND_CANDIDATE] {
        cluster.crash_node(node);
    }
    cluster.get_disk(CENTRE).restore_image(image);
    cluster.start_node(CENTRE).await.unwrap();
    sleep(10 * SECOND).await;
    // Node s000 is cut off by the two.
    cluster.crash_node(NodeId(0));
    let script = "
        7: ALTER CLUSTER DECLARE LOST 's000,s001,s003' => 2BP01 node s004 may lose
        7: ALTER CLUSTER DECLARE LOST 's000,s001,s003' FORCE => ALTER CLUSTER";
    check_script(&cluster, script).await;
    retry_statement(&cluster, CENTRE, INSERT).await;
    assert_eq!(count_centre_rows(&cluster).await, ("3".to_owned(), true));
}

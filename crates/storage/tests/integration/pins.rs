use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_storage::{Comparison, Pin, ReadFilter};
use cutwise_types::{NodeId, Result, SqlState, TableId, Value};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::cluster::*;

/// Appends a key and gives its acknowledgement time to arrive.
async fn spawn_insert(cluster: &Cluster, table: TableId, key: i64) -> JoinHandle<Result<()>> {
    let write = cluster.append_keys(table, key..key + 1).await.unwrap();
    let acknowledgement = tokio::spawn(write.wait_for_acknowledgement());
    sleep_milliseconds(200).await;
    acknowledgement
}

/// The next entry is then sent without a ping.
async fn activate_session(cluster: &Cluster) {
    let write = cluster.append_keys(TableId(3), 0..1).await.unwrap();
    write.wait_for_acknowledgement().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn fence_delays_only_the_writes_that_its_pin_leaves_out() {
    let cluster = Cluster::start(3).await;
    let earlier_pin = cluster.pin_home(HOME).await.unwrap();
    assert!(spawn_insert(&cluster, OTHER_TABLE, 0).await.is_finished());
    let write = spawn_insert(&cluster, TABLE, 0).await;
    assert!(!write.is_finished());

    let later_pin = cluster.pin_home(HOME).await.unwrap();
    assert_eq!(read_keys(&later_pin.snapshots[&TABLE]), [0]);
    earlier_pin.fence.release();
    sleep_milliseconds(1).await;
    assert!(write.is_finished());
}

/// Returns a pin whose query reads only the keys below 10.
async fn pin_low_keys(cluster: &Cluster, reader: NodeId) -> Pin {
    let pin = cluster.pin_home(reader).await.unwrap();
    let comparison = Comparison::new(0, Ordering::is_lt, Value::Integer(10));
    pin.fence.narrow(&Arc::new(ReadFilter { tables: vec![(TABLE, vec![vec![comparison]])] }));
    pin
}

#[tokio::test(start_paused = true)]
async fn narrow_fence_delays_the_first_row_that_its_query_reads_and_all_later_ones() {
    let cluster = Cluster::start(3).await;
    let pin = pin_low_keys(&cluster, HOME).await;
    for (table, key) in [(TABLE, 10), (OTHER_TABLE, 0), (TABLE, 11)] {
        assert!(spawn_insert(&cluster, table, key).await.is_finished());
    }
    let writes = [spawn_insert(&cluster, TABLE, 9).await, spawn_insert(&cluster, TABLE, 12).await];
    assert!(!writes.iter().any(JoinHandle::is_finished));
    pin.fence.release();
    sleep_milliseconds(1).await;
    assert!(writes.iter().all(JoinHandle::is_finished));
}

#[tokio::test(start_paused = true)]
async fn narrow_fence_delays_deletions_segments_and_batches_with_one_read_row() {
    for (keys, is_deletion) in [(20..21, true), (100..50_000, false), (9..15, false)] {
        let cluster = Cluster::start_seeded(3, 20..21).await;
        let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
        match is_deletion {
            true => guard.delete_rows(&create_schema(TABLE), [0]),
            false => guard.insert_rows(&create_schema(TABLE), create_batch(keys)),
        }
        let write = guard.append().await.unwrap();
        let (start_time, _pin) = (Instant::now(), pin_low_keys(&cluster, HOME).await);
        write.wait_for_acknowledgement().await.unwrap();
        assert!(start_time.elapsed() >= LEASE);
    }
}

#[tokio::test(start_paused = true)]
async fn narrow_fence_shortens_no_other_fence() {
    let cluster = Cluster::start(3).await;
    let _pins = [pin_low_keys(&cluster, HOME).await, cluster.pin_home(HOME).await.unwrap()];
    assert!(!spawn_insert(&cluster, TABLE, 10).await.is_finished());
}

#[tokio::test(start_paused = true)]
async fn fence_of_a_dead_coordinator_expires() {
    for reader in [HOME, SECOND] {
        let cluster = Cluster::start(3).await;
        let start_time = Instant::now();
        let _pin = cluster.pin_home(reader).await.unwrap();
        cluster.insert_keys(0..1).await.unwrap();
        assert!((LEASE..LEASE * 11 / 10).contains(&start_time.elapsed()));
    }
}

#[tokio::test(start_paused = true)]
async fn pin_on_a_candidate_fences_a_live_home_through_both_candidates() {
    for reader in [FIRST, SECOND] {
        let cluster = Cluster::start(3).await;
        let pin = cluster.pin_home(reader).await.unwrap();
        let write = spawn_insert(&cluster, TABLE, 0).await;
        cluster.network.reset_link(HOME, FIRST);
        sleep_milliseconds(800).await;
        assert!(!write.is_finished());
        pin.fence.release();
        sleep_milliseconds(50).await;
        assert!(write.is_finished());
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_node_acknowledges_nothing_until_its_forgotten_fences_expire() {
    for node in [HOME, FIRST] {
        let mut cluster = Cluster::start(2).await;
        let start_time = Instant::now();
        let _pin = cluster.pin_home(node).await.unwrap();
        cluster.crash_node(node).await;
        cluster.start_node(node).await;
        cluster.insert_keys(0..1).await.unwrap();
        assert!(start_time.elapsed() >= LEASE);
    }
}

#[tokio::test(start_paused = true)]
async fn both_candidates_have_a_write_one_round_trip_after_its_acknowledgement() {
    let cluster = Cluster::start(3).await;
    cluster.insert_keys(0..5).await.unwrap();
    sleep_milliseconds(12).await;
    for candidate in [FIRST, SECOND] {
        assert_eq!(cluster.get_status(candidate).position, cluster.get_status(HOME).position);
    }
}

#[tokio::test(start_paused = true)]
async fn lagging_candidate_fetches_the_tail_from_the_other() {
    let mut cluster = Cluster::start(3).await;
    cluster.network.set_blocked(HOME, SECOND, true);
    cluster.insert_keys(0..5).await.unwrap();
    assert!(cluster.get_status(SECOND).position < cluster.get_status(FIRST).position);
    cluster.crash_node(HOME).await;
    cluster.assert_keys(SECOND, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn candidates_refuse_unless_all_have_reconciled_since_they_started() {
    let mut cluster = Cluster::start(3).await;
    let old_image = cluster.get_disk(FIRST).take_image();
    cluster.insert_keys(0..1).await.unwrap();
    cluster.crash_node(HOME).await;
    cluster.restart_with_image(FIRST, old_image).await;
    assert_state(cluster.read_home(FIRST).await, SqlState::UNAVAILABLE);
    assert_state(cluster.read_home(SECOND).await, SqlState::UNAVAILABLE);
    cluster.crash_node(FIRST).await;
    assert_state(cluster.read_home(SECOND).await, SqlState::UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn home_sees_an_unconfirmed_write_that_was_read_on_a_candidate() {
    let cluster = Cluster::start(2).await;
    activate_session(&cluster).await;
    cluster.network.set_blocked(FIRST, HOME, true);
    cluster.append_keys(TABLE, 0..1).await.unwrap();
    sleep_milliseconds(20).await;
    cluster.assert_keys(FIRST, [0]).await;
    let heal_later = async {
        sleep_milliseconds(100).await;
        cluster.network.heal_all();
    };
    tokio::join!(cluster.assert_keys(HOME, [0]), heal_later);
}

#[tokio::test(start_paused = true)]
async fn write_that_was_read_on_a_candidate_survives_its_loss_on_the_home() {
    let mut cluster = Cluster::start(3).await;
    activate_session(&cluster).await;
    cluster.append_keys(TABLE, 0..1).await.unwrap();
    sleep_milliseconds(8).await;
    assert!(cluster.get_status(HOME).tables.iter().all(|status| status.table != TABLE));
    cluster.crash_node(HOME).await;
    cluster.assert_keys(FIRST, [0]).await;
    cluster.get_disk(HOME).restore_image(Default::default());
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn write_is_not_readable_before_it_is_on_two_disks() {
    let cluster = Cluster::start(2).await;
    cluster.get_disk(HOME).set_sync_failure(true);
    assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
    sleep_milliseconds(1000).await;
    cluster.assert_keys(HOME, []).await;
    cluster.assert_keys(FIRST, []).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_home_refuses_only_the_tables_of_a_write_that_may_have_been_read() {
    let cluster = Cluster::start(2).await;
    activate_session(&cluster).await;
    cluster.network.set_blocked(FIRST, HOME, true);
    cluster.append_keys(TABLE, 0..1).await.unwrap();
    sleep_milliseconds(20).await;
    // This entry is never sent, because the reply to the first is outstanding.
    cluster.append_keys(OTHER_TABLE, 0..1).await.unwrap();
    sleep_milliseconds(10_000).await;
    cluster.assert_keys(FIRST, [0]).await;
    assert_state(cluster.read_home(HOME).await, SqlState::UNAVAILABLE);
    let pin = cluster.get_store(HOME).pin(HOME, &[OTHER_TABLE], None).await.unwrap();
    assert!(pin.snapshots[&OTHER_TABLE].parts.is_empty());

    cluster.network.heal_all();
    let pin = cluster.get_store(HOME).pin_own_tables(&[TABLE], 5 * LEASE).await.unwrap();
    assert_eq!(read_keys(&pin.snapshots[&TABLE]), [0]);
}

#[tokio::test(start_paused = true)]
async fn home_answers_without_a_write_that_its_only_candidate_cannot_store() {
    let cluster = Cluster::start(2).await;
    cluster.get_disk(FIRST).set_full(true);
    assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
    assert_state(cluster.read_home(FIRST).await, SqlState::UNAVAILABLE);
    cluster.assert_keys(HOME, []).await;
}

#[tokio::test(start_paused = true)]
async fn write_that_the_home_could_not_sync_is_on_both_candidates_once_it_is_read() {
    let mut cluster = Cluster::start(3).await;
    cluster.network.set_blocked(HOME, SECOND, true);
    cluster.get_disk(HOME).set_sync_failure(true);
    assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
    sleep_milliseconds(50).await;
    cluster.assert_keys(HOME, []).await;
    cluster.crash_node(HOME).await;
    assert!(cluster.get_status(SECOND).position < cluster.get_status(FIRST).position);
    cluster.assert_keys(FIRST, [0]).await;

    cluster.network.heal_all();
    cluster.restart_with_image(FIRST, Default::default()).await;
    cluster.get_disk(HOME).set_sync_failure(false);
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn candidate_answers_although_the_other_has_had_a_failing_disk() {
    let mut cluster = Cluster::start(3).await;
    cluster.get_disk(SECOND).set_sync_failure(true);
    cluster.insert_keys(0..1).await.unwrap();
    sleep_milliseconds(5000).await;
    cluster.crash_node(HOME).await;
    cluster.assert_keys(FIRST, [0]).await;
}

use cutwise_storage::Disk;
use cutwise_types::SqlState;
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn acknowledged_writes_survive_a_power_loss_of_every_node() {
    let mut cluster = Cluster::start(3).await;
    for start in (0..30_000).step_by(100) {
        cluster.insert_keys(start..start + 100).await.unwrap();
    }
    cluster.delete_keys(5..7000).await.unwrap();
    assert!(cluster.get_status(HOME).tables[0].part_count <= 12);
    for node in [HOME, FIRST, SECOND] {
        cluster.crash_node(node).await;
    }
    cluster.start_stopped_nodes().await;
    for node in [HOME, FIRST, SECOND] {
        cluster.assert_keys(node, (0..5).chain(7000..30_000)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_round_trips() {
    let cluster = Cluster::start(3).await;
    let start_time = Instant::now();
    try_join_all((0..100).map(|key| cluster.insert_keys(key..key + 1))).await.unwrap();
    assert!(start_time.elapsed().as_millis() < 100, "{:?}", start_time.elapsed());
    cluster.assert_keys(HOME, 0..100).await;
}

#[tokio::test(start_paused = true)]
async fn write_does_not_wait_for_the_reply_to_an_earlier_one() {
    let cluster = Cluster::start(3).await;
    let measure_write = async |key: i64| {
        sleep_milliseconds(3 * key as u64).await;
        let start_time = Instant::now();
        cluster.insert_keys(key..key + 1).await.map(|()| start_time.elapsed())
    };
    let times = try_join_all((0..40).map(measure_write)).await.unwrap();
    // The first writes wait for a ping. The round trip takes 10 ms.
    assert!(times[10..].iter().all(|time| time.as_millis() <= 14), "{times:?}");
    for node in [HOME, FIRST, SECOND] {
        cluster.assert_keys(node, 0..40).await;
    }
}

#[tokio::test(start_paused = true)]
async fn link_reset_among_pipelined_appends_loses_and_repeats_no_entry() {
    for reset_milliseconds in 10..40 {
        let cluster = Cluster::start(2).await;
        let writes = try_join_all((0..20).map(async |key| {
            sleep_milliseconds(2 * key as u64).await;
            cluster.insert_keys(key..key + 1).await
        }));
        let reset_link = async {
            sleep_milliseconds(reset_milliseconds).await;
            cluster.network.reset_link(HOME, FIRST);
        };
        tokio::join!(writes, reset_link).0.unwrap();
        cluster.assert_keys(FIRST, 0..20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn duplicate_key_fails_the_whole_multi_table_write() {
    let cluster = Cluster::start(2).await;
    let unconfirmed = cluster.append_keys(OTHER_TABLE, 7..8).await.unwrap();
    let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
    guard.insert_rows(&create_schema(TABLE), create_batch(0..3));
    guard.insert_rows(&create_schema(OTHER_TABLE), create_batch(5..9));
    let error = guard.append().await.err().unwrap();
    assert_eq!(error.state, SqlState::UNIQUE_VIOLATION);
    let error = error.resolve_detail(|_| true);
    assert!(error.message.contains("(id)=(7)"), "{error}");
    unconfirmed.wait_for_acknowledgement().await.unwrap();
    cluster.assert_keys(HOME, []).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_key_can_be_inserted_again_but_its_row_cannot_be_deleted_twice() {
    let cluster = Cluster::start_seeded(2, 0..3).await;
    for expected_state in [None, Some(SqlState::SERIALIZATION_FAILURE)] {
        let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
        guard.delete_rows(&create_schema(TABLE), [1]);
        guard.insert_rows(&create_schema(TABLE), create_batch(1..2));
        assert_eq!(guard.append().await.err().map(|error| error.state), expected_state);
    }
}

#[tokio::test(start_paused = true)]
async fn write_uses_the_second_candidate_before_a_silent_crash_is_detected() {
    let cluster = Cluster::start(3).await;
    cluster.network.isolate_node(FIRST);
    let start_time = Instant::now();
    cluster.insert_keys(0..1).await.unwrap();
    assert!(start_time.elapsed().as_millis() < 120, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn write_without_a_replica_is_unknown_if_sent_and_refused_otherwise() {
    let cluster = Cluster::start(2).await;
    cluster.network.isolate_node(FIRST);
    assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
    assert_state(cluster.insert_keys(1..2).await, SqlState::UNAVAILABLE);
    cluster.assert_keys(HOME, []).await;
    cluster.network.heal_all();
    sleep_milliseconds(10_000).await;
    cluster.assert_keys(HOME, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn empty_write_waits_for_the_entries_that_it_read() {
    let cluster = Cluster::start(2).await;
    cluster.network.isolate_node(FIRST);
    cluster.append_keys(TABLE, 0..1).await.unwrap();
    let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
    assert_eq!(read_keys(&guard.get_snapshot(TABLE).await.unwrap()), [0]);
    let empty_write = guard.append().await.unwrap();
    assert_state(empty_write.wait_for_acknowledgement().await, SqlState::OUTCOME_UNKNOWN);
}

#[tokio::test(start_paused = true)]
async fn failed_sync_or_full_disk_is_never_acknowledged_and_is_repaired() {
    for (node, is_full) in [(HOME, false), (HOME, true), (FIRST, false), (FIRST, true)] {
        let mut cluster = Cluster::start(2).await;
        cluster.get_disk(node).set_full(is_full);
        cluster.get_disk(node).set_sync_failure(!is_full);
        assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
        let error = cluster.insert_keys(1..2).await.unwrap_err();
        assert_eq!(error.state == SqlState::DISK_FULL, is_full, "{error}");
        cluster.read_home(HOME).await.unwrap();

        cluster.get_disk(node).set_full(false);
        cluster.get_disk(node).set_sync_failure(false);
        cluster.insert_keys(2..3).await.unwrap();
        cluster.crash_node(node).await;
        cluster
            .restart_with_image(if node == HOME { FIRST } else { HOME }, Default::default())
            .await;
        cluster.start_stopped_nodes().await;
        cluster.assert_keys(HOME, [0, 2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn space_of_deleted_rows_and_dropped_tables_is_reclaimed() {
    let mut cluster = Cluster::start_seeded(2, 0..50_000).await;
    cluster.delete_keys(0..40_000).await.unwrap();
    sleep_milliseconds(100).await;
    assert!(cluster.get_disk(FIRST).count_bytes() < 120_000);
    cluster.assert_keys(FIRST, 40_000..50_000).await;

    cluster.change_configuration(&[], |configuration| configuration.tables.clear()).await;
    let names = cluster.get_disk(FIRST).list_files().unwrap();
    assert_eq!(names, ["fragment-0.log", "fragment-1.log"]);
    assert_state(cluster.read_home(HOME).await, SqlState::UNDEFINED_TABLE);
}

#[tokio::test(start_paused = true)]
async fn key_of_an_unconfirmed_row_is_not_reported_as_a_duplicate() {
    let cluster = Cluster::start(2).await;
    cluster.network.set_blocked(HOME, FIRST, true);
    let _unconfirmed = cluster.append_keys(TABLE, 7..8).await.unwrap();
    assert_state(cluster.insert_keys(7..8).await, SqlState::UNAVAILABLE);
    cluster.assert_keys(HOME, []).await;
    cluster.network.heal_all();
    sleep_milliseconds(5000).await;
    assert_state(cluster.insert_keys(7..8).await, SqlState::UNIQUE_VIOLATION);
}

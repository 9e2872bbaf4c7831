use std::ops::Range;
use std::time::Duration;

use cutwise_storage::{Disk, StagedRows};
use cutwise_types::{Result, SqlState};
use tokio::time::Instant;

use crate::cluster::*;

const LINK_BYTES_PER_SECOND: f64 = 250_000.0;

async fn stage_keys(cluster: &Cluster, keys: Range<i64>) -> Result<StagedRows> {
    let mut load = cluster.get_store(HOME).begin_bulk_load(create_schema(TABLE)).await?;
    for start in keys.clone().step_by(4000) {
        load.add_batch(create_batch(start..keys.end.min(start + 4000))).await?;
    }
    load.finish().await
}

async fn commit_rows(cluster: &Cluster, rows: StagedRows, deleted_row_ids: &[u64]) -> Result<()> {
    let mut guard = cluster.get_store(HOME).begin_write().await?;
    guard.delete_rows(&create_schema(TABLE), deleted_row_ids.iter().copied());
    guard.insert_staged_rows(rows);
    guard.append().await?.wait_for_acknowledgement().await
}

#[tokio::test(start_paused = true)]
async fn bulk_load_fills_the_link_without_delaying_small_writes() {
    let mut cluster = Cluster::start(2).await;
    let load = async {
        let start_time = Instant::now();
        commit_rows(&cluster, stage_keys(&cluster, 0..200_000).await.unwrap(), &[]).await.unwrap();
        start_time.elapsed()
    };
    let small_writes = async {
        let mut max_latency = Duration::ZERO;
        for key in -20..0 {
            sleep_milliseconds(200).await;
            let start_time = Instant::now();
            cluster.insert_keys(key..key + 1).await.unwrap();
            max_latency = max_latency.max(start_time.elapsed());
        }
        max_latency
    };
    let (load_time, max_latency) = tokio::join!(load, small_writes);

    let stored_bytes = cluster.get_status(FIRST).tables[0].stored_bytes as f64;
    let utilization = stored_bytes / load_time.as_secs_f64() / LINK_BYTES_PER_SECOND;
    println!("utilization {utilization:.3}, slowest small write {max_latency:?}");
    assert!(utilization > 0.8 && max_latency < Duration::from_millis(50));
    cluster.crash_node(HOME).await;
    cluster.assert_keys(FIRST, -20..200_000).await;
}

#[tokio::test(start_paused = true)]
async fn candidate_that_lost_its_staged_segments_fetches_them_before_it_confirms() {
    let mut cluster = Cluster::start(2).await;
    let rows = stage_keys(&cluster, 0..100_000).await.unwrap();
    cluster.crash_node(FIRST).await;
    cluster.start_node(FIRST).await;
    commit_rows(&cluster, rows, &[]).await.unwrap();
    cluster.crash_node(HOME).await;
    cluster.assert_keys(FIRST, 0..100_000).await;
}

#[tokio::test(start_paused = true)]
async fn candidate_keeps_the_first_segments_of_a_long_upload() {
    let mut cluster = Cluster::start(2).await;
    cluster.network.limit_rate(HOME, FIRST, LINK_BYTES_PER_SECOND / 8.0);
    let start_time = Instant::now();
    let rows = stage_keys(&cluster, 0..3_600_000).await.unwrap();
    assert!(start_time.elapsed() > Duration::from_secs(900), "{:?}", start_time.elapsed());
    let commit_time = Instant::now();
    commit_rows(&cluster, rows, &[]).await.unwrap();
    cluster.crash_node(HOME).await;
    let pin = cluster.pin_home(FIRST).await.unwrap();
    assert_eq!(pin.snapshots[&TABLE].count_live_rows(), 3_600_000);
    assert!(commit_time.elapsed() < Duration::from_secs(10), "{:?}", commit_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn candidate_confirms_no_entry_whose_segment_it_has_freed_since_the_upload() {
    let mut cluster = Cluster::start(2).await;
    let equal_rows = cluster.append_keys(OTHER_TABLE, 0..50_000).await.unwrap();
    equal_rows.wait_for_acknowledgement().await.unwrap();
    let first_rows = stage_keys(&cluster, 0..50_000).await.unwrap();
    let second_rows = stage_keys(&cluster, 50_000..500_000).await.unwrap();
    cluster.crash_node(FIRST).await;
    cluster.start_node(FIRST).await;

    let mut guard = cluster.get_store(HOME).begin_write().await.unwrap();
    guard.insert_staged_rows(first_rows);
    guard.insert_staged_rows(second_rows);
    let write = guard.append().await.unwrap();
    sleep_milliseconds(5000).await;
    cluster
        .change_configuration(&[], |configuration| {
            configuration.tables.remove(&OTHER_TABLE);
        })
        .await;
    write.wait_for_acknowledgement().await.unwrap();
    cluster.crash_node(HOME).await;
    cluster.assert_keys(FIRST, 0..500_000).await;
}

#[tokio::test(start_paused = true)]
async fn staged_keys_conflict_with_earlier_and_concurrent_rows_unless_those_are_deleted() {
    let cluster = Cluster::start_seeded(2, 0..1).await;
    let rows = stage_keys(&cluster, 0..20_000).await.unwrap();
    assert_state(commit_rows(&cluster, rows, &[]).await, SqlState::UNIQUE_VIOLATION);

    let rows = stage_keys(&cluster, 1..20_001).await.unwrap();
    cluster.insert_keys(20_000..20_001).await.unwrap();
    assert_state(commit_rows(&cluster, rows, &[]).await, SqlState::UNIQUE_VIOLATION);
    sleep_milliseconds(610_000).await;
    assert!(cluster.get_disk(HOME).count_bytes() + cluster.get_disk(FIRST).count_bytes() < 20_000);

    commit_rows(&cluster, stage_keys(&cluster, 0..20_000).await.unwrap(), &[0]).await.unwrap();
    cluster.assert_keys(HOME, 0..20_001).await;
}

#[tokio::test(start_paused = true)]
async fn candidate_releases_the_segments_of_an_abandoned_load_within_seconds() {
    for does_home_restart in [false, true] {
        let mut cluster = Cluster::start(2).await;
        let kept_rows = stage_keys(&cluster, 0..20_000).await.unwrap();
        let kept_bytes = cluster.get_disk(FIRST).count_bytes();
        let abandoned_rows = stage_keys(&cluster, 20_000..40_000).await.unwrap();
        if does_home_restart {
            cluster.crash_node(HOME).await;
            cluster.start_node(HOME).await;
        }
        drop(abandoned_rows);
        sleep_milliseconds(5000).await;
        let expected_bytes = if does_home_restart { 0 } else { kept_bytes };
        assert!(cluster.get_disk(FIRST).count_bytes().abs_diff(expected_bytes) < 2000);
        drop(kept_rows);
    }
}

/// Stages rows that only `FIRST` has, and stops that node.
async fn stage_on_crashing_candidate(cluster: &mut Cluster) -> StagedRows {
    cluster.crash_node(SECOND).await;
    let rows = stage_keys(cluster, 0..500_000).await.unwrap();
    cluster.start_node(SECOND).await;
    sleep_milliseconds(5000).await;
    cluster.crash_node(FIRST).await;
    rows
}

#[tokio::test(start_paused = true)]
async fn crash_of_the_candidate_that_has_the_staged_rows_fails_no_write() {
    for is_gathered in [true, false] {
        let mut cluster = Cluster::start(3).await;
        let rows = stage_on_crashing_candidate(&mut cluster).await;
        let load = async {
            if is_gathered {
                cluster.get_store(HOME).gather_staged_rows(&[&rows]).await.unwrap();
            }
            commit_rows(&cluster, rows, &[]).await.unwrap();
        };
        let small_write = async {
            sleep_milliseconds(1000).await;
            let start_time = Instant::now();
            cluster.insert_keys(-1..0).await.unwrap();
            start_time.elapsed()
        };
        let ((), latency) = tokio::join!(load, small_write);
        assert_eq!(latency < Duration::from_millis(100), is_gathered, "{latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn table_without_a_reachable_source_does_not_stop_the_fetch_of_a_larger_one() {
    let mut cluster = Cluster::start_seeded(3, 0..30_000).await;
    cluster.network.limit_rate(HOME, SECOND, 10_000.0);
    let write = cluster.append_keys(OTHER_TABLE, 0..20_000).await.unwrap();
    write.wait_for_acknowledgement().await.unwrap();
    cluster.crash_node(HOME).await;
    let disk = cluster.get_disk(FIRST);
    let names = disk.list_files().unwrap().into_iter().filter(|name| name.ends_with(".segment"));
    disk.damage_sector(
        &names.min_by_key(|name| disk.read_file(name).unwrap().unwrap().len()).unwrap(),
    );
    cluster.network.limit_rate(HOME, SECOND, LINK_BYTES_PER_SECOND);
    cluster.get_disk(HOME).restore_image(Default::default());
    cluster.start_node(HOME).await;
    sleep_milliseconds(10_000).await;
    cluster.assert_keys(HOME, 0..30_000).await;
    assert_eq!(cluster.get_status(HOME).tables[1].missing_row_count, 20_000);
}

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use cutwise_storage::{Disk, DiskImage, FileSystemDisk};
use cutwise_types::SqlState;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn restarted_home_neither_answers_nor_writes_before_it_has_polled_all_candidates() {
    let mut cluster = Cluster::start(3).await;
    let old_image = cluster.get_disk(HOME).take_image();
    cluster.insert_keys(0..1).await.unwrap();
    cluster.crash_node(FIRST).await;
    cluster.restart_with_image(HOME, old_image).await;
    assert_state(cluster.read_home(HOME).await, SqlState::UNAVAILABLE);
    assert_state(cluster.insert_keys(1..2).await, SqlState::UNAVAILABLE);

    cluster.start_node(FIRST).await;
    cluster.assert_keys(HOME, [0]).await;
    assert_eq!(cluster.get_status(HOME).position.incarnation, 2);
}

#[tokio::test(start_paused = true)]
async fn node_with_an_old_disk_fetches_only_what_it_lacks() {
    for node in [HOME, FIRST] {
        let mut cluster = Cluster::start_seeded(2, 0..200_000).await;
        cluster.insert_keys(200_000..200_500).await.unwrap();
        let old_image = cluster.get_disk(node).take_image();
        for start in (200_500..230_000).step_by(500) {
            cluster.insert_keys(start..start + 500).await.unwrap();
        }
        cluster.delete_keys(0..10).await.unwrap();
        cluster.restart_with_image(node, old_image).await;
        sleep_milliseconds(2000).await;
        cluster.assert_keys(node, 10..230_000).await;
        assert!(cluster.count_received_bytes(node) < 500_000);
    }
}

#[tokio::test(start_paused = true)]
async fn corruption_of_any_file_is_repaired() {
    for node in [HOME, FIRST] {
        let mut cluster = Cluster::start_seeded(2, 0..5000).await;
        cluster.insert_keys(5000..5010).await.unwrap();
        let names = cluster.get_disk(node).list_files().unwrap();
        for (name, offset) in names.iter().flat_map(|name| [(name, 2), (name, 40), (name, 150)]) {
            cluster.crash_node(node).await;
            cluster.get_disk(node).corrupt_file(name, offset);
            cluster.start_node(node).await;
            cluster.assert_keys(node, 0..5010).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restored_disk_with_an_abandoned_tail_does_not_resurrect_it() {
    let mut cluster = Cluster::start(2).await;
    cluster.insert_keys(0..1).await.unwrap();
    let old_image = cluster.get_disk(HOME).take_image();
    cluster.network.isolate_node(FIRST);
    for key in 100..110 {
        cluster.append_keys(TABLE, key..key + 1).await.unwrap();
    }
    sleep_milliseconds(10).await;
    let divergent_image = cluster.get_disk(HOME).take_image();
    cluster.crash_node(HOME).await;
    cluster.network.reset_link(HOME, FIRST);
    cluster.network.heal_all();
    cluster.get_disk(HOME).restore_image(old_image);
    cluster.start_node(HOME).await;
    cluster.insert_keys(1..2).await.unwrap();

    cluster.restart_with_image(HOME, divergent_image).await;
    cluster.assert_keys(HOME, 0..2).await;
}

#[tokio::test(start_paused = true)]
async fn fragment_is_readable_on_its_candidates_while_the_home_rebuilds() {
    let mut cluster = Cluster::start_seeded(3, 0..200_000).await;
    cluster.restart_with_image(HOME, DiskImage::default()).await;
    assert_state(cluster.read_home(HOME).await, SqlState::UNAVAILABLE);
    assert!(cluster.get_mesh(FIRST).get_link_state().get_unreadable_nodes().contains(HOME));
    cluster.assert_keys(FIRST, 0..200_000).await;

    cluster.get_store(HOME).watch_readable().wait_for(|&is_readable| is_readable).await.unwrap();
    cluster.assert_keys(HOME, 0..200_000).await;
}

#[tokio::test(start_paused = true)]
async fn only_candidate_confirms_writes_while_it_rebuilds() {
    let mut cluster = Cluster::start_seeded(2, 0..200_000).await;
    cluster.restart_with_image(FIRST, DiskImage::default()).await;
    cluster.insert_keys(200_000..200_001).await.unwrap();
    cluster.delete_keys(0..1).await.unwrap();
    assert_state(cluster.read_home(FIRST).await, SqlState::UNAVAILABLE);
    sleep_milliseconds(10_000).await;
    cluster.assert_keys(FIRST, 1..200_001).await;
}

#[tokio::test(start_paused = true)]
async fn seeded_rows_of_the_home_replace_different_or_absent_ones() {
    for end in 1..5 {
        let mut cluster = Cluster::new(3);
        cluster.seed_copy(HOME, 0..end);
        cluster.seed_copy(FIRST, 10..10 + end);
        cluster.start_stopped_nodes().await;
        for node in [HOME, FIRST, SECOND] {
            cluster.assert_keys(node, 0..end).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn entry_whose_sync_failed_is_written_again_after_a_restart() {
    let mut cluster = Cluster::start(2).await;
    cluster.get_disk(HOME).set_sync_failure(true);
    assert_state(cluster.insert_keys(0..1).await, SqlState::OUTCOME_UNKNOWN);
    // The image keeps the page cache, as `kill -9` does.
    let cached_image = cluster.get_disk(HOME).take_image();
    cluster.get_disk(HOME).set_sync_failure(false);
    // Beside a candidate that has stayed reconciled, the home would discard the entry.
    cluster.crash_node(HOME).await;
    cluster.restart_with_image(FIRST, cluster.get_disk(FIRST).take_image()).await;
    cluster.get_disk(HOME).restore_image(cached_image);
    cluster.start_node(HOME).await;
    cluster.insert_keys(1..2).await.unwrap();

    cluster.crash_node(HOME).await;
    cluster.restart_with_image(FIRST, DiskImage::default()).await;
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, 0..2).await;
}

#[tokio::test(start_paused = true)]
async fn entry_that_reached_no_candidate_is_discarded_at_a_restart() {
    let mut cluster = Cluster::start(2).await;
    cluster.insert_keys(0..1).await.unwrap();
    cluster.get_disk(HOME).set_sync_failure(true);
    assert_state(cluster.insert_keys(1..2).await, SqlState::OUTCOME_UNKNOWN);
    let cached_image = cluster.get_disk(HOME).take_image();
    cluster.get_disk(HOME).set_sync_failure(false);
    cluster.restart_with_image(HOME, cached_image).await;
    cluster.insert_keys(2..3).await.unwrap();

    cluster.crash_node(HOME).await;
    cluster.restart_with_image(FIRST, DiskImage::default()).await;
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, [0, 2]).await;
}

fn find_segment_name(disk: &dyn Disk) -> String {
    disk.list_files().unwrap().into_iter().find(|name| name.ends_with(".segment")).unwrap()
}

#[tokio::test(start_paused = true)]
async fn block_that_changes_after_its_first_read_is_an_error_and_is_fetched_again() {
    let mut cluster = Cluster::start_seeded(2, 0..5000).await;
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileSystemDisk::open(directory.path()).unwrap());
    cluster.crash_node(HOME).await;
    cluster.home_disk = Some(disk.clone());
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, 0..5000).await;

    let path = directory.path().join(find_segment_name(&*disk));
    std::fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(b"damage", 10_000)
        .unwrap();
    let pin = cluster.pin_home(HOME).await.unwrap();
    let error = pin.snapshots[&TABLE].parts[0].read(&[0, 1], 0..5000).unwrap_err();
    assert!(error.message.contains("checksum mismatch"), "{error}");
    cluster.assert_keys(HOME, 0..5000).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_segment_of_an_unread_replica_is_repaired_without_a_restart() {
    let cluster = Cluster::start_seeded(2, 0..5000).await;
    let disk = cluster.get_disk(FIRST);
    let name = find_segment_name(disk);
    let expected = disk.read_file(&name);
    disk.corrupt_file(&name, 10_000);
    sleep_milliseconds(3_610_000).await;
    assert!(disk.read_file(&name) == expected);
}

#[tokio::test(start_paused = true)]
async fn transient_read_error_discards_no_segment() {
    let mut cluster = Cluster::start_seeded(2, 0..5000).await;
    let name = find_segment_name(cluster.get_disk(HOME));
    cluster.crash_node(FIRST).await;
    cluster.get_disk(HOME).set_read_failure(Some(&name));
    sleep_milliseconds(3_610_000).await;
    cluster.assert_keys(HOME, 0..5000).await;

    cluster.crash_node(HOME).await;
    assert_state(cluster.start_process(HOME).await, SqlState::IO_ERROR);
    assert_eq!(find_segment_name(cluster.get_disk(HOME)), name);
}

#[tokio::test(start_paused = true)]
async fn start_keeps_files_whose_names_resemble_a_segment() {
    let mut cluster = Cluster::start_seeded(2, 0..5000).await;
    let name = format!("{}.backup", find_segment_name(cluster.get_disk(HOME)));
    cluster.get_disk(HOME).replace_file(&name, b"text").unwrap();
    cluster.crash_node(HOME).await;
    cluster.start_node(HOME).await;
    assert_eq!(cluster.get_disk(HOME).read_file(&name).unwrap().unwrap(), "text");
}

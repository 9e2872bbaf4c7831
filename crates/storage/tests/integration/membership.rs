use std::sync::Arc;

use cutwise_storage::{DiskImage, SealState, StoreConfiguration};
use cutwise_types::{NodeId, SqlState};

use crate::cluster::*;

pub fn set_candidates(candidates: &[NodeId]) -> impl FnOnce(&mut StoreConfiguration) {
    |configuration| Arc::make_mut(&mut configuration.candidates)[HOME.index()] = candidates.to_vec()
}

pub async fn seal_home(cluster: &mut Cluster) {
    let version = cluster.configuration.version + 1;
    let mut seal = SealState { version: Some(version), ..SealState::default() };
    cluster.change_configuration(&[], |next| next.seals = [(HOME, seal)].into()).await;
    let position = cluster.get_store(FIRST).find_final_position(HOME, version).await;
    seal.position = Some(position.unwrap());
    cluster.change_configuration(&[], |next| next.seals = [(HOME, seal)].into()).await;
}

#[tokio::test(start_paused = true)]
async fn home_restarts_without_a_retired_candidate() {
    let mut cluster = Cluster::start_seeded(4, 0..5000).await;
    cluster.crash_node(FIRST).await;
    cluster.change_configuration(&[], set_candidates(&[SECOND, THIRD])).await;
    cluster.crash_node(HOME).await;
    cluster.assert_keys(THIRD, 0..5000).await;
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, 0..5000).await;
}

#[tokio::test(start_paused = true)]
async fn new_list_takes_no_write_until_an_old_candidate_has_the_change() {
    let mut cluster = Cluster::start(4).await;
    cluster.network.isolate_node(FIRST);
    cluster.network.isolate_node(SECOND);
    cluster.change_configuration(&[FIRST, SECOND], set_candidates(&[THIRD])).await;
    assert_state(cluster.insert_keys(0..1).await, SqlState::UNAVAILABLE);
    cluster.network.reconnect_node(SECOND);
    sleep_milliseconds(5000).await;
    cluster.insert_keys(0..1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn replaced_candidate_with_a_stale_catalog_does_not_answer() {
    let mut cluster = Cluster::start(4).await;
    cluster.network.isolate_node(FIRST);
    sleep_milliseconds(5000).await;
    cluster.change_configuration(&[FIRST], set_candidates(&[THIRD, SECOND])).await;
    cluster.insert_keys(0..1).await.unwrap();
    cluster.crash_node(HOME).await;
    cluster.network.heal_all();
    sleep_milliseconds(5000).await;
    let error = cluster.read_home(FIRST).await.unwrap_err();
    assert!(error.message.contains("is not a replica candidate"), "{error}");
    cluster.assert_keys(SECOND, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn former_candidates_free_their_rows_and_still_lead_an_old_home_to_the_new_list() {
    let mut cluster = Cluster::start_seeded(4, 0..5000).await;
    let (old_image, old_lists) =
        (cluster.get_disk(HOME).take_image(), cluster.configuration.candidates.clone());
    cluster.change_configuration(&[], set_candidates(&[THIRD])).await;
    cluster.insert_keys(5000..5001).await.unwrap();
    sleep_milliseconds(130_000).await;
    assert!(cluster.get_disk(FIRST).count_bytes() < 1000);

    cluster.configuration.candidates = old_lists;
    cluster.restart_with_image(HOME, old_image).await;
    cluster.assert_keys(HOME, 0..5001).await;
}

#[tokio::test(start_paused = true)]
async fn sealed_fragment_is_readable_on_any_matching_copy_after_restarts() {
    let mut cluster = Cluster::start(3).await;
    cluster.insert_keys(0..3).await.unwrap();
    cluster.crash_node(HOME).await;
    seal_home(&mut cluster).await;
    cluster.crash_node(SECOND).await;
    cluster.restart_with_image(FIRST, DiskImage::default()).await;
    assert_state(cluster.read_home(FIRST).await, SqlState::UNAVAILABLE);

    cluster.start_node(SECOND).await;
    cluster.assert_keys(SECOND, 0..3).await;
    sleep_milliseconds(5000).await;
    cluster.crash_node(SECOND).await;
    cluster.assert_keys(FIRST, 0..3).await;
}

#[tokio::test(start_paused = true)]
async fn sealed_home_writes_again_only_when_no_candidate_serves_the_seal() {
    let mut cluster = Cluster::start(3).await;
    seal_home(&mut cluster).await;
    assert_state(cluster.insert_keys(0..1).await, SqlState::UNAVAILABLE);
    cluster.change_configuration(&[SECOND], |next| next.seals.clear()).await;
    assert_state(cluster.insert_keys(0..1).await, SqlState::UNAVAILABLE);
    cluster.change_configuration(&[], |_| {}).await;
    cluster.insert_keys(0..1).await.unwrap();
    cluster.assert_keys(SECOND, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn pin_of_a_sealed_copy_fences_the_home_after_the_seal_is_lifted() {
    let mut cluster = Cluster::start(3).await;
    seal_home(&mut cluster).await;
    let start_time = tokio::time::Instant::now();
    let _pin = cluster.pin_home(SECOND).await.unwrap();
    cluster.change_configuration(&[], |next| next.seals.clear()).await;
    cluster.insert_keys(0..1).await.unwrap();
    assert!(start_time.elapsed() >= LEASE);
}

#[tokio::test(start_paused = true)]
async fn begun_seal_is_finished_after_restarts_unless_a_disk_is_older_than_the_seal() {
    let mut cluster = Cluster::start(3).await;
    let old_image = cluster.get_disk(FIRST).take_image();
    cluster.insert_keys(0..3).await.unwrap();
    let expected = cluster.get_status(HOME).position;
    cluster.crash_node(HOME).await;
    let seal = SealState { version: Some(2), ..SealState::default() };
    cluster.change_configuration(&[], |next| next.seals = [(HOME, seal)].into()).await;
    let sealed_image = cluster.get_disk(FIRST).take_image();
    cluster.crash_node(SECOND).await;
    cluster.restart_with_image(FIRST, old_image).await;
    cluster.start_node(SECOND).await;
    assert_state(
        cluster.get_store(FIRST).find_final_position(HOME, 2).await,
        SqlState::UNAVAILABLE,
    );
    cluster.restart_with_image(FIRST, sealed_image).await;
    assert_eq!(cluster.get_store(FIRST).find_final_position(HOME, 2).await, Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn candidate_that_lost_a_seal_confirms_nothing_while_the_other_serves_it() {
    let mut cluster = Cluster::start(3).await;
    let unsealed = cluster.configuration.clone();
    let seal = SealState {
        version: Some(2),
        position: Some(cluster.get_status(HOME).position),
        ..SealState::default()
    };
    cluster.change_configuration(&[HOME], |next| next.seals = [(HOME, seal)].into()).await;
    cluster.network.isolate_node(SECOND);
    (cluster.configuration, cluster.has_quorum) = (unsealed, false);
    cluster.restart_with_image(FIRST, DiskImage::default()).await;
    sleep_milliseconds(10_000).await;
    assert_state(cluster.insert_keys(0..1).await, SqlState::UNAVAILABLE);
    cluster.assert_keys(SECOND, []).await;
}

#[tokio::test(start_paused = true)]
async fn restarted_candidate_confirms_once_the_other_or_a_quorum_rules_out_a_seal() {
    for has_quorum in [false, true] {
        let mut cluster = Cluster::start(3).await;
        cluster.has_quorum = has_quorum;
        if has_quorum {
            cluster.crash_node(SECOND).await;
        }
        cluster.restart_with_image(FIRST, DiskImage::default()).await;
        cluster.insert_keys(0..1).await.unwrap();
    }
}

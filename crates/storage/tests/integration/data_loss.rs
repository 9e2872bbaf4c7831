//! Faults beyond the promise: every copy of a write is lost.

use cutwise_storage::{Disk, DiskImage};
use cutwise_types::NodeId;

use crate::cluster::*;
use crate::membership::{seal_home, set_candidates};

async fn erase_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    for &node in nodes {
        cluster.crash_node(node).await;
        cluster.get_disk(node).restore_image(DiskImage::default());
    }
    cluster.start_stopped_nodes().await;
}

async fn assert_loss_is_reported(cluster: &Cluster) {
    for result in [cluster.read_home(HOME).await.map(drop), cluster.insert_keys(9..10).await] {
        let error = result.unwrap_err();
        assert!(error.message.contains("node s000 has lost acknowledged writes"), "{error}");
    }
    assert!(cluster.read_home(FIRST).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn witness_detects_the_loss_of_all_copies_until_an_operator_accepts_it() {
    let mut cluster = Cluster::start_seeded(4, 0..10).await;
    sleep_milliseconds(65_000).await;
    cluster.crash_node(THIRD).await;
    erase_disks(&mut cluster, &[HOME, FIRST, SECOND]).await;
    assert_loss_is_reported(&cluster).await;

    cluster.get_disk(HOME).replace_file("accept-data-loss", &[]).unwrap();
    cluster.insert_keys(20..21).await.unwrap();
    assert_eq!(cluster.get_disk(HOME).read_file("accept-data-loss"), Ok(None));
    cluster.crash_node(HOME).await;
    cluster.start_node(HOME).await;
    cluster.assert_keys(HOME, [20]).await;
}

#[tokio::test(start_paused = true)]
async fn former_candidate_detects_the_loss_until_a_newer_disk_is_restored() {
    let mut cluster = Cluster::start(3).await;
    cluster.insert_keys(0..1).await.unwrap();
    cluster.change_configuration(&[], set_candidates(&[FIRST])).await;
    let image = cluster.get_disk(FIRST).take_image();
    erase_disks(&mut cluster, &[HOME, FIRST]).await;
    assert_loss_is_reported(&cluster).await;
    cluster.restart_with_image(FIRST, image).await;
    cluster.assert_keys(HOME, [0]).await;
}

#[tokio::test(start_paused = true)]
async fn lifted_seal_detects_the_loss_of_all_copies() {
    let mut cluster = Cluster::start(2).await;
    cluster.insert_keys(0..1).await.unwrap();
    seal_home(&mut cluster).await;
    erase_disks(&mut cluster, &[HOME, FIRST]).await;
    cluster.change_configuration(&[], |next| next.seals.clear()).await;
    assert_loss_is_reported(&cluster).await;
}

//! Rows that are in the log, but whose values no copy has.

use cutwise_storage::{Disk, DiskImage};
use cutwise_types::{NodeId, SqlState};

use crate::cluster::*;

/// Leaves `nodes` stopped.
async fn corrupt_segments(cluster: &mut Cluster, nodes: &[NodeId]) {
    sleep_milliseconds(1000).await;
    for &node in nodes {
        cluster.crash_node(node).await;
        let disk = cluster.get_disk(node);
        for name in disk.list_files().unwrap().iter().filter(|name| name.ends_with(".segment")) {
            disk.corrupt_file(name, 2);
        }
    }
}

async fn accept_loss(cluster: &Cluster) {
    sleep_milliseconds(15_000).await;
    cluster.get_disk(HOME).replace_file("accept-data-loss", &[]).unwrap();
    sleep_milliseconds(15_000).await;
    assert_eq!(cluster.get_disk(HOME).read_file("accept-data-loss"), Ok(None));
}

#[tokio::test(start_paused = true)]
async fn accepted_loss_removes_only_the_rows_that_no_copy_has() {
    for has_empty_home in [false, true] {
        let mut cluster = Cluster::start_seeded(3, 0..5000).await;
        cluster.insert_keys(5000..5010).await.unwrap();
        corrupt_segments(&mut cluster, &[HOME, FIRST, SECOND]).await;
        if has_empty_home {
            cluster.get_disk(HOME).restore_image(DiskImage::default());
        }
        // A file that precedes the report accepts nothing.
        cluster.get_disk(HOME).replace_file("accept-data-loss", &[]).unwrap();
        cluster.start_stopped_nodes().await;
        sleep_milliseconds(60_000).await;
        assert_state(cluster.read_home(HOME).await, SqlState::UNAVAILABLE);

        accept_loss(&cluster).await;
        cluster.insert_keys(0..1).await.unwrap();
        for node in [HOME, FIRST, SECOND] {
            cluster.crash_node(node).await;
            cluster.start_node(node).await;
            cluster.assert_keys(node, (0..1).chain(5000..5010)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_on_an_unreachable_candidate_are_not_lost() {
    let mut cluster = Cluster::start_seeded(3, 0..200_000).await;
    corrupt_segments(&mut cluster, &[HOME, FIRST]).await;
    cluster.start_stopped_nodes().await;
    assert!(cluster.get_status(HOME).is_reconciled);
    cluster.network.isolate_node(SECOND);
    accept_loss(&cluster).await;
    assert_state(cluster.read_home(HOME).await, SqlState::UNAVAILABLE);
    cluster.network.heal_all();
    sleep_milliseconds(30_000).await;
    cluster.assert_keys(HOME, 0..200_000).await;
}

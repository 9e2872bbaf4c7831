//! Changes of a candidate list while a new copy is incomplete.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::sleep;

use crate::harness::check_script;

const HOME: NodeId = NodeId(4);

async fn wait_for_candidates(cluster: &TestCluster, is_expected: impl Fn(&[NodeId]) -> bool) {
    while !is_expected(&cluster.get_node(HOME).unwrap().store.get_own_status().candidates) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Returns a 3x3 grid whose centre has one incomplete candidate, and the stopped former candidates.
/// The second of them has all rows.
async fn drop_last_complete_candidate() -> (TestCluster, [NodeId; 2]) {
    let mut file = Topology::generate(TopologyKind::Grid, 9, 1).unwrap().to_file();
    file.links.iter_mut().for_each(|link| link.bandwidth_bps = 500_000.into());
    let schema = "CREATE TABLE large (value BIGINT)";
    let cluster = TestCluster::start(file.build_topology().unwrap(), schema, 1).await.unwrap();
    let [first, second] = cluster.genesis.get_candidates(HOME).try_into().unwrap();
    cluster.crash_node(first);
    let load = "INSERT INTO large SELECT i::bigint * i * 104729 % 1000000007 * 7919 * i % 999999999989 \
                FROM generate_series(1, 150000) AS series (i)";
    cluster.run_sql(HOME, load).await.unwrap();
    wait_for_candidates(&cluster, |list| list.len() == 2 && !list.contains(&first)).await;
    cluster.crash_node(second);
    wait_for_candidates(&cluster, |list| !list.contains(&second)).await;
    let status = cluster.get_node(HOME).unwrap().store.get_own_status();
    assert!(status.replicas[0].missing_row_count > 0, "the new copy is already complete");
    (cluster, [first, second])
}

#[tokio::test(start_paused = true)]
async fn rows_return_from_a_former_candidate_after_the_home_loses_its_disk() {
    for does_home_return in [true, false] {
        let (cluster, former_candidates) = drop_last_complete_candidate().await;
        cluster.crash_node(HOME);
        if does_home_return {
            cluster.get_disk(HOME).restore_image(DiskImage::default());
            cluster.start_node(HOME).await.unwrap();
        }
        sleep(Duration::from_secs(33)).await;
        for node in former_candidates {
            cluster.start_node(node).await.unwrap();
        }
        sleep(Duration::from_secs(45)).await;
        check_script(&cluster, "8: SELECT count(value) FROM large => [150000]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn former_candidate_may_leave_only_when_its_replacement_is_complete() {
    let (cluster, [_, former_candidate]) = drop_last_complete_candidate().await;
    let replacement = cluster.get_node(HOME).unwrap().store.get_own_status().candidates[0];
    cluster.crash_node(HOME);
    cluster.crash_node(replacement);
    cluster.start_node(former_candidate).await.unwrap();
    let node = cluster.get_node(former_candidate).unwrap();
    for other in cluster.genesis.topology.list_nodes().iter().filter(|&other| other != HOME) {
        if cluster.get_node(other).is_none() {
            cluster.start_node(other).await.unwrap();
        }
    }
    sleep(Duration::from_secs(2)).await;
    let error = node.store.check_former_copies().await.unwrap_err();
    assert!(error.message.contains("holds rows of node s004"), "{error}");

    cluster.start_node(HOME).await.unwrap();
    sleep(Duration::from_secs(40)).await;
    assert_eq!(node.store.check_former_copies().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn candidates_finish_the_seal_of_a_home_that_died_after_revoking_their_reads() {
    for do_candidates_restart in [false, true] {
        let topology = Topology::generate(TopologyKind::Grid, 25, 1).unwrap();
        let schema = "CREATE TABLE events (id INTEGER)";
        let (cluster, home) = (TestCluster::start(topology, schema, 1).await.unwrap(), NodeId(12));
        cluster.run_sql(home, "INSERT INTO events VALUES (1)").await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let candidates = cluster.genesis.get_candidates(home);
        candidates.iter().for_each(|&node| cluster.network.isolate_node(node));
        let mut snapshots = cluster.get_node(home).unwrap().catalog.watch_snapshot();
        let revocation = snapshots.wait_for(|catalog| catalog.are_reads_revoked(home));
        drop(tokio::time::timeout(Duration::from_secs(60), revocation).await.unwrap());
        cluster.crash_node(home);
        cluster.network.heal_all();
        for &node in candidates.iter().filter(|_| do_candidates_restart) {
            cluster.start_node(node).await.unwrap();
        }
        check_script(&cluster, "0: TABLE events => [1]").await;
    }
}

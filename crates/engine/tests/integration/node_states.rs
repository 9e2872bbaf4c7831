//! Joins, replacements and removals beside nodes that are off or cut off.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::Topology;
use cutwise_types::NodeId;
use tokio::time::{sleep, timeout};

use crate::harness::check_script;
use crate::membership::{RING, apply_links, start_ring};

const SECOND: Duration = Duration::from_secs(1);

pub fn extend_ring(links: &[(usize, usize)]) -> Vec<(usize, usize)> {
    [&RING[..], links].concat()
}

pub async fn start_extended_ring(node_count: usize, links: &[(usize, usize)]) -> TestCluster {
    let topology = Topology::from_pairs(node_count, &extend_ring(links)).unwrap();
    TestCluster::start(topology, "CREATE TABLE events (id TEXT)", 1).await.unwrap()
}

pub fn block_link(cluster: &TestCluster, first: u16, second: u16) {
    cluster.network.set_blocked(NodeId(first), NodeId(second), true);
    cluster.network.set_blocked(NodeId(second), NodeId(first), true);
}

async fn accepts_clients(cluster: &TestCluster, index: u16) -> bool {
    let catalog = cluster.get_node(NodeId(index)).unwrap().catalog.clone();
    timeout(30 * SECOND, catalog.wait_until_synchronized()).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn added_nodes_accept_no_client_before_they_reach_the_cluster() {
    let cluster = start_ring().await;
    apply_links(&cluster, &extend_ring(&[(2, 6), (6, 7)]), "").await.unwrap();
    block_link(&cluster, 2, 6);
    for _start in 0..2 {
        for index in [6, 7] {
            cluster.start_joining_node(NodeId(index)).await.unwrap();
        }
        assert!(!accepts_clients(&cluster, 7).await);
    }
    cluster.network.heal_all();
    cluster.wait_until_ready().await;
    let script = "7: INSERT INTO events VALUES ('a') => INSERT 0 1
                  0: SELECT id FROM events => [a]";
    check_script(&cluster, script).await;
}

/// Adds five nodes to three, and starts them while their only neighbour is off for `outage`.
async fn check_join_of_a_majority(has_cluster_id: bool, outage: Duration) {
    let links = [(0, 1), (1, 2), (0, 2), (2, 3), (3, 4), (4, 5), (5, 6), (6, 7), (3, 7)];
    let topology = Topology::from_pairs(3, &links[..3]).unwrap();
    let cluster = TestCluster::start(topology, "CREATE TABLE events (id TEXT)", 1).await.unwrap();
    apply_links(&cluster, &links, "").await.unwrap();
    cluster.crash_node(NodeId(2));
    let topology = cluster.get_node(NodeId(0)).unwrap().mesh.get_topology();
    for node in (3..8).map(NodeId) {
        match has_cluster_id {
            true => cluster.start_joining_node(node).await.unwrap(),
            false => cluster.start_new_node(node, topology.clone()).await.unwrap(),
        }
    }
    sleep(outage).await;
    cluster.start_node(NodeId(2)).await.unwrap();
    timeout(45 * SECOND, cluster.wait_until_ready()).await.expect("the added nodes join");
    let script = "5: INSERT INTO events VALUES ('a') => INSERT 0 1
                  0: SELECT id FROM events => [a]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_of_added_nodes_founds_no_second_cluster() {
    check_join_of_a_majority(true, 10 * SECOND).await;
    check_join_of_a_majority(true, 60 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn added_nodes_without_a_cluster_id_wait_for_a_restarting_neighbour() {
    check_join_of_a_majority(false, 10 * SECOND).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the added nodes join")]
async fn known_bug_added_nodes_without_a_cluster_id_found_a_cluster_during_a_long_outage() {
    check_join_of_a_majority(false, 60 * SECOND).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_founders_accept_no_client_before_they_reach_the_cluster() {
    let cluster = start_ring().await;
    block_link(&cluster, 1, 2);
    block_link(&cluster, 3, 4);
    for node in [NodeId(2), NodeId(3)] {
        cluster.crash_node(node);
        cluster.get_disk(node).restore_image(DiskImage::default());
    }
    for node in [NodeId(2), NodeId(3)] {
        cluster.start_node(node).await.unwrap();
    }
    assert!(!accepts_clients(&cluster, 2).await);
    cluster.network.heal_all();
    assert!(accepts_clients(&cluster, 2).await);
}

#[tokio::test(start_paused = true)]
async fn a_dead_leaf_blocks_no_unrelated_change() {
    let cluster = start_extended_ring(7, &[(1, 6)]).await;
    cluster.run_sql(NodeId(6), "INSERT INTO events VALUES ('a')").await.unwrap();
    cluster.crash_node(NodeId(6));
    sleep(30 * SECOND).await;
    apply_links(&cluster, &extend_ring(&[(1, 6), (1, 3)]), "").await.unwrap();
    check_script(&cluster, "0: SELECT id FROM events => [a]").await;
}

#[tokio::test(start_paused = true)]
async fn queries_leave_out_an_unstarted_node_after_a_forced_change() {
    let cluster = start_ring().await;
    cluster.crash_node(NodeId(3));
    sleep(8 * SECOND).await;
    apply_links(&cluster, &extend_ring(&[(0, 6), (1, 6)]), "FORCE").await.unwrap();
    sleep(25 * SECOND).await;
    check_script(&cluster, "0: SELECT count(*) FROM events => [0]").await;
}

#[tokio::test(start_paused = true)]
async fn an_unstarted_node_blocks_neither_another_join_nor_its_own_removal() {
    let cluster = start_ring().await;
    apply_links(&cluster, &extend_ring(&[(0, 6), (3, 7), (4, 7)]), "").await.unwrap();
    cluster.start_joining_node(NodeId(6)).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(&cluster, "6: INSERT INTO events VALUES ('a') => INSERT 0 1").await;
    apply_links(&cluster, &extend_ring(&[(0, 6), (3, 7)]), "").await.unwrap();
    apply_links(&cluster, &extend_ring(&[(0, 6)]), "").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_unstarted_node_can_be_declared_lost_and_joins_later() {
    let cluster = start_ring().await;
    apply_links(&cluster, &extend_ring(&[(0, 6)]), "").await.unwrap();
    (0..6).for_each(|index| cluster.crash_node(NodeId(index)));
    for index in [0, 1, 2, 4, 5] {
        cluster.start_node(NodeId(index)).await.unwrap();
    }
    sleep(5 * SECOND).await;
    let script = "0: SELECT command FROM cutwise.advice => [cutwise recover --lost s003,s006]
                  0: ALTER CLUSTER DECLARE LOST 's003,s006' => ALTER CLUSTER
                  0: SELECT count(*) FROM events => [0]";
    check_script(&cluster, script).await;
    cluster.start_joining_node(NodeId(6)).await.unwrap();
    cluster.wait_until_ready().await;
    let script = "6: INSERT INTO events VALUES ('a') => INSERT 0 1
                  1: SELECT id FROM events => [a]";
    check_script(&cluster, script).await;
    sleep(SECOND).await;
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
    assert!(!catalog.recovery.lost_nodes.contains(NodeId(6)));
}

#[tokio::test(start_paused = true)]
async fn force_admits_no_node_that_a_cut_off_node_would_leave_out() {
    let cluster = start_ring().await;
    cluster.network.isolate_node(NodeId(3));
    sleep(10 * SECOND).await;
    let links = extend_ring(&[(0, 6)]);
    apply_links(&cluster, &links, "").await.unwrap();
    cluster.start_joining_node(NodeId(6)).await.unwrap();
    sleep(5 * SECOND).await;
    apply_links(&cluster, &links, "FORCE").await.unwrap();
    check_script(&cluster, "6: INSERT INTO events VALUES ('a') => 57P03 may only be cut off").await;
}

#[tokio::test(start_paused = true)]
async fn force_removes_no_nodes_that_may_still_take_writes() {
    let cluster = start_extended_ring(8, &[(3, 6), (6, 7)]).await;
    sleep(5 * SECOND).await;
    block_link(&cluster, 3, 6);
    sleep(10 * SECOND).await;
    let error = apply_links(&cluster, &RING, "FORCE").await.unwrap_err();
    assert!(error.message.contains("may only be cut off"), "{error}");
    check_script(&cluster, "7: INSERT INTO events VALUES ('a') => INSERT 0 1").await;
    cluster.network.heal_all();
    check_script(&cluster, "0: SELECT id FROM events => [a]").await;

    (6..8).for_each(|index| cluster.crash_node(NodeId(index)));
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's006,s007' FORCE").await.unwrap();
    apply_links(&cluster, &RING, "FORCE").await.unwrap();
    check_script(&cluster, "0: SELECT count(*) FROM events => [0]").await;
}

#[tokio::test(start_paused = true)]
async fn a_resumed_node_learns_of_a_dropped_role_before_a_login() {
    let cluster = start_ring().await;
    cluster.run_sql(NodeId(0), "CREATE ROLE analyst PASSWORD 'a passphrase'").await.unwrap();
    let catalog = cluster.get_node(NodeId(3)).unwrap().catalog.clone();
    catalog.refresh_after_interruption().await;
    cluster.get_pause_switch(NodeId(3)).set_paused(true);
    sleep(3 * SECOND).await;
    cluster.run_sql(NodeId(0), "DROP ROLE analyst").await.unwrap();
    cluster.get_pause_switch(NodeId(3)).set_paused(false);
    assert!(catalog.get_snapshot().roles.contains_key("analyst"));
    catalog.refresh_after_interruption().await;
    assert!(!catalog.get_snapshot().roles.contains_key("analyst"));

    cluster.network.isolate_node(NodeId(3));
    sleep(5 * SECOND).await;
    let login = timeout(SECOND / 10, catalog.refresh_after_interruption());
    login.await.expect("a cut-off node delays no login");
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_can_vote_once_they_report_so() {
    let cluster = start_ring().await;
    for index in [1, 2] {
        cluster.start_node(NodeId(index)).await.unwrap();
        let node = cluster.get_node(NodeId(index)).unwrap();
        let mut link_states = node.mesh.watch_link_state();
        drop(link_states.wait_for(|state| state.get_reachable_nodes().len() > 3).await);
        assert!(node.catalog.is_recovering_vote());
        while node.catalog.is_recovering_vote() {
            sleep(SECOND / 1000).await;
        }
    }
    (4..6).for_each(|index| cluster.crash_node(NodeId(index)));
    check_script(&cluster, "0: CREATE TABLE notes (id INTEGER) => CREATE TABLE").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the dropped role can log in")]
async fn known_bug_cut_off_node_keeps_a_dropped_role() {
    let cluster = start_ring().await;
    cluster.run_sql(NodeId(0), "CREATE ROLE analyst PASSWORD 'a passphrase'").await.unwrap();
    cluster.network.isolate_node(NodeId(3));
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "DROP ROLE analyst").await.unwrap();
    let catalog = cluster.get_node(NodeId(3)).unwrap().catalog.clone();
    catalog.refresh_after_interruption().await;
    assert!(!catalog.get_snapshot().roles.contains_key("analyst"), "the dropped role can log in");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "SELECT id FROM events => [a]")]
async fn known_bug_running_nodes_that_are_declared_lost_take_unread_writes() {
    let cluster = start_extended_ring(8, &[(3, 6), (6, 7)]).await;
    sleep(5 * SECOND).await;
    block_link(&cluster, 3, 6);
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's006,s007' FORCE").await.unwrap();
    cluster.run_sql(NodeId(7), "INSERT INTO events VALUES ('a')").await.unwrap();
    check_script(&cluster, "0: SELECT id FROM events => [a]").await;
}

#[tokio::test(start_paused = true)]
async fn a_running_node_without_links_cannot_be_declared_lost() {
    let cluster = start_ring().await;
    sleep(5 * SECOND).await;
    for neighbour in [NodeId(2), NodeId(4)] {
        cluster.network.set_blocked(neighbour, NodeId(3), true);
    }
    sleep(10 * SECOND).await;
    let script = "0: ALTER CLUSTER DECLARE LOST 's003' => 22023 s003 is running
                  0: ALTER CLUSTER DECLARE LOST 's003' FORCE => 22023 s003 is running";
    check_script(&cluster, script).await;
    cluster.crash_node(NodeId(3));
    check_script(&cluster, "0: ALTER CLUSTER DECLARE LOST 's003' => ALTER CLUSTER").await;
}

#[tokio::test(start_paused = true)]
async fn writes_of_running_nodes_that_were_declared_lost_return_with_them() {
    let cluster = start_extended_ring(8, &[(3, 6), (6, 7)]).await;
    check_script(&cluster, "6: INSERT INTO events VALUES ('deleted') => INSERT 0 1").await;
    sleep(5 * SECOND).await;
    block_link(&cluster, 3, 6);
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's006,s007' FORCE").await.unwrap();
    sleep(60 * SECOND).await;
    let script = "6: DELETE FROM events WHERE cutwise_node = 's006' => DELETE 1
                  6: INSERT INTO events VALUES ('a') => INSERT 0 1
                  7: INSERT INTO events VALUES ('b') => INSERT 0 1
                  0: SELECT node FROM cutwise.nodes WHERE may_lack_writes => [s006, s007]";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    sleep(40 * SECOND).await;
    let script = "0: SELECT id FROM events ORDER BY id => [a, b]
                  0: SELECT node FROM cutwise.nodes WHERE may_lack_writes => []";
    check_script(&cluster, script).await;
}

//! Outages of several voters, and nodes that no link of their topology reaches.

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet};
use tokio::time::{Instant, sleep};

use crate::harness::{check_script, run_statement};
use crate::stale_catalogs::{SECOND, format_change, partition_nodes, start_grid_with_leaf};

const SCHEMA: &str = "CREATE TABLE events (id INTEGER)";

/// Repeats `text` on node `index` until it returns `expected`, for at most 60 s.
async fn wait_for_result(cluster: &TestCluster, index: u16, text: &str, expected: &str) {
    let start_time = Instant::now();
    loop {
        let actual = run_statement(&mut cluster.open_session(NodeId(index)), text).await;
        assert!(start_time.elapsed() < 60 * SECOND, "{text} on node {index}: {actual}");
        if !actual.starts_with("57P03") {
            return assert_eq!(actual, expected, "{text} on node {index}");
        }
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn queries_and_ddl_return_after_two_voters_die_and_all_others_restart() {
    for interval in [0, 8].map(|seconds| seconds * SECOND) {
        let cluster = start_grid_with_leaf(SCHEMA).await;
        let dead_nodes = NodeSet::from_iter([3, 5].map(NodeId));
        assert!(dead_nodes.is_subset(&cluster.genesis.voters));
        for node in dead_nodes.iter() {
            cluster.run_sql(node, "INSERT INTO events VALUES (1)").await.unwrap();
        }
        cluster.crash_node(NodeId(3));
        sleep(interval).await;
        cluster.crash_node(NodeId(5));
        sleep(10 * SECOND).await;
        let survivors = cluster.genesis.topology.list_nodes().difference(&dead_nodes);
        survivors.iter().for_each(|node| cluster.crash_node(node));
        for node in survivors.iter() {
            cluster.start_node(node).await.unwrap();
        }
        wait_for_result(&cluster, 0, "SELECT count(*) FROM events", "[2]").await;

        let mut topology = Topology::clone(&cluster.genesis.topology);
        topology.set_address(NodeId(3), "replacement.invalid:7000".to_owned());
        let statement = format!("ALTER CLUSTER SET TOPOLOGY '{}'", topology.to_json());
        cluster.run_sql(NodeId(0), &statement).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn new_link_joins_a_leaf_whose_neighbour_died() {
    // The leaf has the higher index of a link to node 7, and the lower one of a link to a new node.
    for added_links in [&[(7, 9)][..], &[(7, 10), (9, 10)]] {
        let cluster = start_grid_with_leaf(SCHEMA).await;
        check_script(&cluster, "9: INSERT INTO events VALUES (9) => INSERT 0 1").await;
        check_script(&cluster, "8: INSERT INTO events VALUES (8) => INSERT 0 1").await;
        cluster.crash_node(NodeId(8));
        sleep(10 * SECOND).await;
        cluster.run_sql(NodeId(0), &format_change(added_links, &[])).await.unwrap();
        if added_links.len() > 1 {
            cluster.start_joining_node(NodeId(10)).await.unwrap();
        }
        wait_for_result(&cluster, 0, "SELECT sum(id) FROM events", "[17]").await;
    }
}

#[tokio::test(start_paused = true)]
async fn leaf_takes_writes_after_the_forced_removal_of_its_only_neighbour() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    check_script(&cluster, "9: INSERT INTO events VALUES (9) => INSERT 0 1").await;
    cluster.crash_node(NodeId(8));
    cluster.run_sql(NodeId(0), &format_change(&[(7, 9)], &[])).await.unwrap();
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's008' FORCE").await.unwrap();
    cluster.run_sql(NodeId(0), &(format_change(&[(7, 9)], &[8]) + " FORCE")).await.unwrap();
    wait_for_result(&cluster, 9, "INSERT INTO events VALUES (1)", "INSERT 0 1").await;
    check_script(&cluster, "0: SELECT sum(id) FROM events => [10]").await;
}

#[tokio::test(start_paused = true)]
async fn empty_disk_rejoins_although_every_link_of_its_topology_file_was_replaced() {
    let line = Topology::generate(TopologyKind::Line, 4, 1).unwrap();
    let cluster = TestCluster::start(line, SCHEMA, 1).await.unwrap();
    check_script(&cluster, "0: INSERT INTO events VALUES (1) => INSERT 0 1").await;
    let links = [(0, 1), (1, 2), (2, 3), (0, 3)];
    for pairs in [&links[..], &links[1..]] {
        let json = Topology::from_pairs(4, pairs).unwrap().to_json();
        cluster.run_sql(NodeId(2), &format!("ALTER CLUSTER SET TOPOLOGY '{json}'")).await.unwrap();
        sleep(25 * SECOND).await;
    }
    cluster.crash_node(NodeId(0));
    cluster.get_disk(NodeId(0)).restore_image(DiskImage::default());
    cluster.start_node(NodeId(0)).await.unwrap();
    wait_for_result(&cluster, 0, "SELECT count(*) FROM events", "[1]").await;
}

#[tokio::test(start_paused = true)]
async fn removed_candidate_of_a_sealed_home_returns_no_stale_row() {
    let cluster =
        start_grid_with_leaf("CREATE TABLE limits (value INT) WITH (nodes = 's000')").await;
    check_script(&cluster, "0: INSERT INTO limits VALUES (1) => INSERT 0 1").await;
    cluster.crash_node(NodeId(0));
    sleep(10 * SECOND).await;
    check_script(&cluster, "1: SELECT value FROM limits => [1]").await;
    partition_nodes(&cluster, &[1]);
    sleep(5 * SECOND).await;
    cluster.run_sql(NodeId(4), "ALTER CLUSTER DECLARE LOST 's001'").await.unwrap();
    cluster.run_sql(NodeId(4), &(format_change(&[], &[1]) + " FORCE")).await.unwrap();
    cluster.start_node(NodeId(0)).await.unwrap();
    wait_for_result(&cluster, 0, "UPDATE limits SET value = 2", "UPDATE 1").await;
    check_script(&cluster, "1: SELECT value FROM limits => 57P03").await;
    cluster.network.heal_all();
    sleep(10 * SECOND).await;
    check_script(&cluster, "1: SELECT value FROM limits => 57P03 was removed").await;
}

#[tokio::test(start_paused = true)]
async fn removed_nodes_that_reach_each_other_stop_serving_when_the_partition_ends() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    sleep(3 * SECOND).await;
    partition_nodes(&cluster, &[8, 9]);
    sleep(5 * SECOND).await;
    cluster.run_sql(NodeId(4), "ALTER CLUSTER DECLARE LOST 's008,s009' FORCE").await.unwrap();
    cluster.run_sql(NodeId(4), &(format_change(&[], &[8, 9]) + " FORCE")).await.unwrap();
    cluster.network.heal_all();
    sleep(10 * SECOND).await;
    let script = "
        8: SELECT count(*) FROM events WHERE cutwise_node = 's008' => 57P03 was removed
        8: INSERT INTO events VALUES (1) => 57P03 was removed
        9: INSERT INTO events VALUES (1) => 57P03";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_is_added_next_to_a_dead_node_gets_a_replica_when_that_returns() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    cluster.crash_node(NodeId(2));
    sleep(25 * SECOND).await;
    cluster.run_sql(NodeId(0), &format_change(&[(2, 10)], &[])).await.unwrap();
    cluster.start_node(NodeId(2)).await.unwrap();
    cluster.start_joining_node(NodeId(10)).await.unwrap();
    sleep(5 * SECOND).await;
    wait_for_result(&cluster, 10, "INSERT INTO events VALUES (1)", "INSERT 0 1").await;
}

/// The kept replica may fail just after the check of an unforced change, which gives the same state.
#[tokio::test(start_paused = true)]
async fn write_survives_the_removal_of_the_link_to_its_only_replica() {
    let cluster = start_grid_with_leaf(SCHEMA).await;
    cluster.run_sql(NodeId(4), &format_change(&[(7, 9)], &[])).await.unwrap();
    sleep(40 * SECOND).await;
    cluster.get_pause_switch(NodeId(8)).set_paused(true);
    check_script(&cluster, "9: INSERT INTO events VALUES (9) => INSERT 0 1").await;
    cluster.crash_node(NodeId(8));
    cluster.run_sql(NodeId(4), &(format_change(&[], &[]) + " FORCE")).await.unwrap();
    sleep(60 * SECOND).await;
    cluster.crash_node(NodeId(9));
    cluster.get_disk(NodeId(9)).restore_image(DiskImage::default());
    for index in [8, 9] {
        cluster.start_node(NodeId(index)).await.unwrap();
    }
    wait_for_result(&cluster, 0, "TABLE events", "[9]").await;
}

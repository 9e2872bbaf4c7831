//! Blackouts, and the loss of several nodes around one fragment.

use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet, Result, SqlState};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::harness::check_script;

pub const SECOND: Duration = Duration::from_secs(1);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
pub const CENTRE: NodeId = NodeId(4);
pub const LEAF: NodeId = NodeId(9);
pub const LEAF_NEIGHBOUR: NodeId = NodeId(8);
pub const INSERT: &str = "INSERT INTO events VALUES (1)";
pub const COUNT: &str = "SELECT count(*) FROM events";

/// Each node has one row, which has just been acknowledged.
pub async fn start_cluster(topology: Topology) -> TestCluster {
    let cluster =
        TestCluster::start(topology, "CREATE TABLE events (id INTEGER)", 1).await.unwrap();
    sleep(5 * SECOND).await;
    let nodes = cluster.genesis.topology.list_nodes();
    join_all(nodes.iter().map(|node| retry_statement(&cluster, node, INSERT))).await;
    cluster
}

/// A 3x3 grid, with `LEAF` attached to a corner.
pub fn build_grid(extra_pairs: &[(usize, usize)]) -> Topology {
    let rows = (0..9).filter(|index| index % 3 < 2).map(|index| (index, index + 1));
    let pairs: Vec<_> =
        rows.chain((0..6).map(|index| (index, index + 3))).chain([(8, 9)]).collect();
    Topology::from_pairs(10, &[&pairs, extra_pairs].concat()).unwrap()
}

fn build_clique(node_count: usize) -> Topology {
    Topology::generate(TopologyKind::Clique, node_count, 1).unwrap()
}

pub async fn retry_statement(cluster: &TestCluster, node: NodeId, text: &str) -> Vec<String> {
    let start_time = Instant::now();
    loop {
        match cluster.run_sql(node, text).await {
            Ok(result) => {
                return if result.rows.is_some() { result.format_rows() } else { Vec::new() };
            }
            Err(error) => assert!(start_time.elapsed() < RECOVERY_TIMEOUT, "{node:?}: {error}"),
        }
        sleep(SECOND / 2).await;
    }
}

fn list_running_nodes(cluster: &TestCluster) -> NodeSet {
    let nodes = cluster.genesis.topology.list_nodes();
    nodes.iter().filter(|&node| cluster.get_node(node).is_some()).collect()
}

/// Requires a write on every running node and then an answer, and returns the new row count.
pub async fn check_service(cluster: &TestCluster, previous_count: usize) -> usize {
    let (nodes, start_time) = (list_running_nodes(cluster), Instant::now());
    join_all(nodes.iter().map(|node| retry_statement(cluster, node, INSERT))).await;
    let expected = previous_count + nodes.len();
    assert_eq!(
        retry_statement(cluster, nodes.first().unwrap(), COUNT).await,
        [expected.to_string()]
    );
    assert!(start_time.elapsed() < RECOVERY_TIMEOUT);
    println!("full service after {:?}", start_time.elapsed());
    expected
}

pub async fn run_blackout(cluster: &TestCluster, dead_nodes: &[NodeId]) {
    let nodes = list_running_nodes(cluster);
    for node in nodes.iter() {
        cluster.crash_node(node);
        cluster.get_disk(node).lose_unsynced_writes();
    }
    for node in nodes.iter().filter(|node| !dead_nodes.contains(node)) {
        cluster.start_node(node).await.unwrap();
    }
}

/// Runs the command that the refusal of a query names.
pub async fn follow_refusal(cluster: &TestCluster, option: &str) -> Result<()> {
    follow_refusal_on(cluster, list_running_nodes(cluster).first().unwrap(), option).await
}

pub async fn follow_refusal_on(cluster: &TestCluster, node: NodeId, option: &str) -> Result<()> {
    let message = cluster.run_sql(node, COUNT).await.unwrap_err().message;
    let (_, arguments) = message.split_once("`cutwise recover --lost ").expect(&message);
    let names = arguments.split_once('`').unwrap().0;
    cluster.run_sql(node, &format!("ALTER CLUSTER DECLARE LOST '{names}' {option}")).await.map(drop)
}

pub fn count_complete_copies(cluster: &TestCluster, home: NodeId) -> usize {
    let nodes = list_running_nodes(cluster);
    let copies = nodes.iter().flat_map(|node| cluster.get_node(node).unwrap().store.list_copies());
    let tables = copies.filter(|copy| copy.home == home).flat_map(|copy| copy.tables);
    tables.filter(|table| table.row_count > 0 && table.missing_row_count == 0).count()
}

pub fn set_partition(cluster: &TestCluster, side: &[NodeId]) {
    cluster.network.heal_all();
    for other in cluster.genesis.topology.list_nodes().iter().filter(|node| !side.contains(node)) {
        for &node in side {
            cluster.network.set_blocked(node, other, true);
            cluster.network.set_blocked(other, node, true);
        }
    }
}

async fn can_read_replica(cluster: &TestCluster, reader: NodeId, home: NodeId) -> bool {
    cluster.get_node(reader).unwrap().store.pin(home, &[], None).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn node_may_be_declared_lost_while_the_others_continue_without_it() {
    let cases = [(build_grid(&[]), CENTRE), (build_grid(&[]), LEAF), (build_clique(4), NodeId(1))];
    for (index, (topology, dead_node)) in cases.into_iter().enumerate() {
        let cluster = start_cluster(topology).await;
        run_blackout(&cluster, &[dead_node]).await;
        sleep(3 * SECOND).await;
        let name = cluster.genesis.topology.get_name(dead_node);
        check_script(&cluster, &format!("0: ALTER CLUSTER DECLARE LOST '{name}' => ALTER CLUSTER"))
            .await;
        let count = check_service(&cluster, cluster.genesis.topology.get_node_count()).await;
        sleep(5 * SECOND).await;
        run_blackout(&cluster, &[]).await;
        let count = check_service(&cluster, count).await;

        if index % 2 == 0 {
            cluster.get_disk(dead_node).restore_image(DiskImage::default());
        }
        cluster.start_node(dead_node).await.unwrap();
        check_service(&cluster, count).await;
        check_script(
            &cluster,
            "0: SELECT count(*) FROM cutwise.nodes WHERE is_lost OR is_sealed => [0]",
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn restart_of_a_neighbour_just_after_a_death_needs_no_command() {
    let cluster = start_cluster(build_grid(&[])).await;
    cluster.crash_node(CENTRE);
    sleep(2 * SECOND).await;
    cluster.start_node(cluster.genesis.get_candidates(CENTRE)[0]).await.unwrap();
    sleep(5 * SECOND).await;
    check_service(&cluster, 10).await;
}

#[tokio::test(start_paused = true)]
async fn named_command_ends_a_blackout_after_which_both_candidates_stay_off() {
    let cluster = start_cluster(build_grid(&[(0, 4), (2, 4), (4, 6), (4, 8)])).await;
    run_blackout(&cluster, &find_independent_candidates(&cluster).1).await;
    follow_refusal(&cluster, "").await.unwrap();
    check_service(&cluster, 10).await;
}

/// Returns a home with a third neighbour, and its candidates, which hold no replica of each other.
fn find_independent_candidates(cluster: &TestCluster) -> (NodeId, [NodeId; 2]) {
    let catalog = &cluster.genesis;
    let find_pair = |home| {
        let pair: [NodeId; 2] = catalog.get_candidates(home).try_into().ok()?;
        let is_independent = |&node: &NodeId| {
            node != LEAF_NEIGHBOUR
                && !catalog.get_candidates(node).iter().any(|other| pair.contains(other))
        };
        (catalog.topology.get_neighbours(home).len() > 2 && pair.iter().all(is_independent))
            .then_some((home, pair))
    };
    catalog.topology.list_nodes().iter().find_map(find_pair).unwrap()
}

#[tokio::test(start_paused = true)]
async fn fragment_without_a_surviving_copy_needs_force_and_returns_with_its_disks() {
    let cluster = start_cluster(build_grid(&[])).await;
    run_blackout(&cluster, &[LEAF, LEAF_NEIGHBOUR]).await;
    sleep(5 * SECOND).await;
    let script = "
        0: ALTER CLUSTER DECLARE LOST 's001' => 22023 s001 is running
        0: ALTER CLUSTER DECLARE LOST 's099' => 42704 s099
        0: ALTER CLUSTER DECLARE LOST 's009' => 57P03 node s008 has a replica of node s009
        0: ALTER CLUSTER DECLARE LOST 's008, s009' => 2BP01 no copy of the rows of node s009";
    check_script(&cluster, script).await;
    follow_refusal(&cluster, "FORCE").await.unwrap();
    let count = check_service(&cluster, 9).await;
    for node in [LEAF, LEAF_NEIGHBOUR] {
        cluster.start_node(node).await.unwrap();
    }
    check_service(&cluster, count + 1).await;
}

#[tokio::test(start_paused = true)]
async fn home_replaces_two_candidates_that_die_together() {
    let cluster = start_cluster(build_grid(&[(0, 4), (2, 4), (4, 6), (4, 8)])).await;
    let (home, candidates) = find_independent_candidates(&cluster);
    candidates.iter().for_each(|&node| cluster.crash_node(node));
    for _ in 0..15 {
        assert_eq!(cluster.run_sql(home, COUNT).await.unwrap().format_rows(), ["10"]);
        sleep(SECOND).await;
    }
    check_service(&cluster, 10).await;
    assert!(count_complete_copies(&cluster, home) >= 2);
}

#[tokio::test(start_paused = true)]
async fn replaced_candidates_behind_a_partition_serve_neither_queries_nor_an_old_disk_of_the_home()
{
    let (cluster, home) = (start_cluster(build_clique(7)).await, NodeId(6));
    let candidates = cluster.genesis.get_candidates(home);
    let old_image = cluster.get_disk(home).take_image();
    set_partition(&cluster, candidates);
    sleep(4 * SECOND).await;
    assert!(can_read_replica(&cluster, candidates[0], home).await);
    retry_statement(&cluster, home, INSERT).await;
    assert!(!can_read_replica(&cluster, candidates[0], home).await);

    cluster.crash_node(home);
    cluster.get_disk(home).restore_image(old_image);
    set_partition(&cluster, &[candidates, &[home]].concat());
    cluster.start_node(home).await.unwrap();
    sleep(20 * SECOND).await;
    check_script(&cluster, &format!("6: {INSERT} => 57P03")).await;
    cluster.network.heal_all();
    check_service(&cluster, 8).await;
}

#[tokio::test(start_paused = true)]
async fn home_returns_to_one_unreachable_candidate_once_its_read_lease_has_expired() {
    let (cluster, home) = (start_cluster(build_clique(7)).await, NodeId(6));
    let candidate = cluster.genesis.get_candidates(home)[0];
    cluster.crash_node(home);
    sleep(30 * SECOND).await;
    cluster.network.isolate_node(candidate);
    cluster.start_node(home).await.unwrap();
    assert!(can_read_replica(&cluster, candidate, home).await);
    retry_statement(&cluster, home, INSERT).await;
    assert!(!can_read_replica(&cluster, candidate, home).await);
    cluster.crash_node(candidate);
    check_service(&cluster, 8).await;
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_dead_node_outlive_both_of_its_candidates() {
    let (cluster, home) = (start_cluster(build_clique(8)).await, NodeId(7));
    for &node in [home].iter().chain(cluster.genesis.get_candidates(home)) {
        cluster.crash_node(node);
        sleep(30 * SECOND).await;
        assert_eq!(count_complete_copies(&cluster, home), 2);
    }
    check_service(&cluster, 8).await;
}

#[tokio::test(start_paused = true)]
async fn rows_of_a_dead_leaf_outlive_its_only_neighbour() {
    let cluster = start_cluster(build_grid(&[])).await;
    cluster.crash_node(LEAF);
    sleep(30 * SECOND).await;
    assert_eq!(count_complete_copies(&cluster, LEAF), 2);
    cluster.crash_node(LEAF_NEIGHBOUR);
    let error = follow_refusal(&cluster, "").await.unwrap_err();
    assert_eq!(error.state, SqlState::DEPENDENT_OBJECTS);
    follow_refusal(&cluster, "FORCE").await.unwrap();
    check_service(&cluster, 10).await;
    sleep(5 * SECOND).await;
    assert_eq!(count_complete_copies(&cluster, LEAF), 2);
}

#[tokio::test(start_paused = true)]
async fn refusal_of_one_fragment_names_the_same_command_as_the_status() {
    let cluster = start_cluster(build_grid(&[])).await;
    // Each of the two is a witness of the other.
    run_blackout(&cluster, &[NodeId(0), CENTRE]).await;
    let script = format!(
        "5: {COUNT} WHERE cutwise_node = 's000' => 57P03 `cutwise recover --lost s000,s004`
         5: SELECT command FROM cutwise.advice => [cutwise recover --lost s000,s004]"
    );
    check_script(&cluster, &script).await;
    follow_refusal_on(&cluster, NodeId(5), "").await.unwrap();
    assert_eq!(retry_statement(&cluster, NodeId(5), COUNT).await, ["10"]);
}

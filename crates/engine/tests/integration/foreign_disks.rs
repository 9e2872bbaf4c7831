//! Starts nodes on the data directories of other installations.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::compatibility::{install_data_directory, start_pair};
use crate::harness::{build_ring, check_script};
use crate::membership::apply_links;

const NODE: NodeId = NodeId(1);
const LOAD_SCRIPT: &str = "
    0: CREATE TABLE kept (id INTEGER) => CREATE TABLE
    0: INSERT INTO kept VALUES (1) => INSERT 0 1
    1: INSERT INTO kept VALUES (2) => INSERT 0 1";
const READ_SCRIPT: &str = "0: SELECT id FROM kept ORDER BY 1 => [1, 2]";

/// Returns a disk whose catalog version and log positions exceed those after [`LOAD_SCRIPT`].
async fn create_foreign_disk(topology: Topology) -> DiskImage {
    let cluster = TestCluster::start(topology, "", 2).await.unwrap();
    let json = cluster.genesis.topology.to_json();
    cluster.run_sql(NODE, &format!("ALTER CLUSTER SET TOPOLOGY '{json}'")).await.unwrap();
    for index in 0..10 {
        let text = format!("CREATE TABLE t{index} (id INTEGER); INSERT INTO t0 VALUES (9)");
        cluster.run_sql(NODE, &text).await.unwrap();
    }
    cluster.get_disk(NODE).take_image()
}

fn replace_disk(cluster: &TestCluster, node: NodeId, image: DiskImage) {
    cluster.crash_node(node);
    cluster.get_disk(node).restore_image(image);
}

/// Checks that [`NODE`] gets no link with its disk, and regains its rows with an empty one.
async fn check_rejection(cluster: &TestCluster) {
    cluster.start_node(NODE).await.unwrap();
    sleep(Duration::from_secs(8)).await;
    assert!(!cluster.get_node(NodeId(0)).unwrap().mesh.is_reachable(NODE));
    check_script(cluster, READ_SCRIPT).await;
    replace_disk(cluster, NODE, DiskImage::default());
    cluster.start_node(NODE).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(cluster, READ_SCRIPT).await;
}

#[tokio::test(start_paused = true)]
async fn disk_of_an_installation_with_the_same_credentials_gets_no_link() {
    let image = create_foreign_disk(build_ring()).await;
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    replace_disk(&cluster, NODE, image);
    check_rejection(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn probe_delivers_no_foreign_catalog_to_an_isolated_node() {
    let links = [(0, 2), (2, 3), (3, 0), (1, 3)];
    let image = create_foreign_disk(Topology::from_pairs(4, &links).unwrap()).await;
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    for neighbour in [0, 2] {
        cluster.network.set_blocked(NodeId(3), NodeId(neighbour), true);
    }
    replace_disk(&cluster, NODE, image);
    cluster.start_node(NODE).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    let catalog = cluster.get_node(NodeId(3)).unwrap().catalog.get_snapshot();
    assert_eq!(Vec::from_iter(catalog.tables.keys()), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn disk_that_an_earlier_version_wrote_for_another_installation_gets_no_link() {
    for version in ["0.1.0", "d0c88f3"] {
        let cluster = start_pair().await;
        check_script(&cluster, LOAD_SCRIPT).await;
        install_data_directory(&cluster, version, NODE);
        check_rejection(&cluster).await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_installation_does_not_adopt_an_unconfirmed_disk() {
    let cluster = start_pair().await;
    replace_disk(&cluster, NodeId(0), DiskImage::default());
    install_data_directory(&cluster, "d0c88f3", NODE);
    for node in [NodeId(0), NODE] {
        cluster.start_node(node).await.unwrap();
    }
    sleep(Duration::from_secs(20)).await;
    assert!(cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot().tables.is_empty());
    assert_eq!(cluster.get_disk(NODE).read_file("catalog-identity").unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn disk_of_another_authority_is_refused_until_it_is_adopted() {
    let (fingerprint, adopted_id) = (Arc::new(AtomicU64::new(1)), Arc::new(Mutex::new(None)));
    let options = (fingerprint.clone(), adopted_id.clone());
    let start = TestCluster::start_with(build_ring(), "", 1, move |config| {
        config.authority_fingerprint = options.0.load(Ordering::Relaxed);
        config.adopted_cluster_id = *options.1.lock();
    });
    let cluster = start.await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    let id = cluster.get_node(NODE).unwrap().mesh.get_identity().get_id().unwrap();

    fingerprint.store(2, Ordering::Relaxed);
    let message = cluster.start_node(NODE).await.unwrap_err().message;
    assert!(message.contains("belongs to another installation"), "{message}");
    assert!(message.ends_with(&format!("--adopt-data-dir {id}")), "{message}");

    for option in [Some(id), None] {
        *adopted_id.lock() = option;
        cluster.start_node(NODE).await.unwrap();
        cluster.wait_until_ready().await;
        check_script(&cluster, READ_SCRIPT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn disk_with_another_cluster_id_cannot_be_adopted() {
    let image = create_foreign_disk(build_ring()).await;
    let adopted_id = Arc::new(Mutex::new(None));
    let option = adopted_id.clone();
    let start = TestCluster::start_with(build_ring(), "", 1, move |config| {
        config.adopted_cluster_id = *option.lock();
    });
    let cluster = start.await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    *adopted_id.lock() = cluster.get_node(NODE).unwrap().mesh.get_identity().get_id();
    replace_disk(&cluster, NODE, image);
    let message = cluster.start_node(NODE).await.unwrap_err().message;
    assert!(message.contains("belongs to another installation"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn replaced_node_does_not_join_the_installation_of_a_foreign_neighbour() {
    let image = create_foreign_disk(build_ring()).await;
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    replace_disk(&cluster, NODE, image);
    replace_disk(&cluster, NodeId(2), DiskImage::default());
    cluster.network.isolate_node(NodeId(3));
    cluster.start_node(NODE).await.unwrap();
    cluster.start_joining_node(NodeId(2)).await.unwrap();
    sleep(Duration::from_secs(8)).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(8)).await;
    let catalog = cluster.get_node(NodeId(2)).unwrap().catalog.get_snapshot();
    assert_eq!(Vec::from_iter(catalog.tables.keys()), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn replaced_node_without_a_cluster_id_does_not_join_a_foreign_neighbour() {
    let image = create_foreign_disk(build_ring()).await;
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    check_script(&cluster, LOAD_SCRIPT).await;
    replace_disk(&cluster, NODE, image);
    replace_disk(&cluster, NodeId(2), DiskImage::default());
    cluster.network.isolate_node(NodeId(3));
    for node in [NODE, NodeId(2)] {
        cluster.start_node(node).await.unwrap();
    }
    sleep(Duration::from_secs(8)).await;
    cluster.network.heal_all();
    sleep(Duration::from_secs(8)).await;
    let catalog = cluster.get_node(NodeId(2)).unwrap().catalog.get_snapshot();
    assert_eq!(Vec::from_iter(catalog.tables.keys()), ["kept"]);
}

/// Stops all nodes, empties the disks of those that satisfy `is_emptied`, and starts all.
async fn restart_with_empty_disks(cluster: &TestCluster, is_emptied: impl Fn(&NodeId) -> bool) {
    let nodes = cluster.genesis.topology.list_nodes();
    nodes.iter().for_each(|node| cluster.crash_node(node));
    for node in nodes.iter() {
        if is_emptied(&node) {
            replace_disk(cluster, node, DiskImage::default());
        }
        cluster.start_node(node).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn empty_nodes_neither_adopt_nor_replace_the_cluster_of_a_remaining_disk() {
    for is_reinstallation in [true, false] {
        let topology = Topology::generate(TopologyKind::Ring, 8, 1).unwrap();
        let cluster = TestCluster::start(topology, "", 1).await.unwrap();
        check_script(&cluster, LOAD_SCRIPT).await;
        let get_cluster_id = |node| cluster.get_node(node).unwrap().mesh.get_identity().get_id();
        restart_with_empty_disks(&cluster, |&node| node != NODE).await;
        sleep(Duration::from_secs(90)).await;
        let empty_nodes = (0..8).map(NodeId).filter(|&node| node != NODE);
        assert_eq!(empty_nodes.clone().find_map(get_cluster_id), None);
        if is_reinstallation {
            replace_disk(&cluster, NODE, DiskImage::default());
            cluster.start_node(NODE).await.unwrap();
        } else {
            for node in empty_nodes {
                cluster.set_cluster_id(node, get_cluster_id(NODE));
                cluster.start_node(node).await.unwrap();
            }
        }
        sleep(Duration::from_secs(10)).await;
        assert!(get_cluster_id(NodeId(5)).is_some());
        let catalog = cluster.get_node(NodeId(5)).unwrap().catalog.get_snapshot();
        assert_eq!(catalog.tables.is_empty(), is_reinstallation);
    }
}

#[tokio::test(start_paused = true)]
async fn one_empty_disk_needs_no_cluster_id_after_a_blackout() {
    let star = [(0, 1), (0, 2), (0, 3), (0, 4)];
    for links in [&star[..1], &star[..2], &star] {
        let topology = Topology::from_pairs(links.len() + 1, links).unwrap();
        let cluster = TestCluster::start(topology, "", 1).await.unwrap();
        check_script(&cluster, LOAD_SCRIPT).await;
        restart_with_empty_disks(&cluster, |&node| node == NodeId(0)).await;
        sleep(Duration::from_secs(15)).await;
        check_script(&cluster, READ_SCRIPT).await;
    }
}

#[tokio::test(start_paused = true)]
async fn empty_disk_needs_no_cluster_id_after_one_of_three_voters_has_retired() {
    for links in [&[(0, 1), (1, 2)][..], &[(0, 1), (0, 2)], &[(0, 1), (0, 2), (1, 2)]] {
        let topology = Topology::from_pairs(3, links).unwrap();
        let cluster = TestCluster::start(topology, "", 1).await.unwrap();
        check_script(&cluster, LOAD_SCRIPT).await;
        cluster.crash_node(NodeId(2));
        sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.get_node(NodeId(1)).unwrap().catalog.get_snapshot().voters.len(), 2);
        restart_with_empty_disks(&cluster, |&node| node == NodeId(0)).await;
        sleep(Duration::from_secs(15)).await;
        check_script(&cluster, READ_SCRIPT).await;
    }
}

const PAIR_SCHEMA: &str = "CREATE TABLE initial (id INTEGER)";

async fn start_pair_with_schema(schema: &str, seed: u64) -> TestCluster {
    TestCluster::start(Topology::from_pairs(2, &[(0, 1)]).unwrap(), schema, seed).await.unwrap()
}

/// Starts `empty_node` of a pair beside a directory that was installed with `foreign_schema`, and then
/// beside the right one.
async fn check_pair_beside_foreign_directory(empty_node: NodeId, foreign_schema: &str) {
    let other_node = NodeId(1 - empty_node.0);
    let installation = start_pair_with_schema(foreign_schema, 2).await;
    check_script(&installation, "0: CREATE TABLE other (id INTEGER) => CREATE TABLE").await;
    let cluster = start_pair_with_schema(PAIR_SCHEMA, 1).await;
    check_script(&cluster, LOAD_SCRIPT).await;
    let own_image = cluster.get_disk(other_node).take_image();
    replace_disk(&cluster, other_node, installation.get_disk(other_node).take_image());
    restart_with_empty_disks(&cluster, |&node| node == empty_node).await;
    sleep(Duration::from_secs(40)).await;
    let id = cluster.get_node(empty_node).unwrap().mesh.get_identity().get_id();
    assert_eq!(id, None, "the empty node has joined the other installation");
    replace_disk(&cluster, other_node, own_image);
    cluster.start_node(other_node).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    check_script(&cluster, READ_SCRIPT).await;
}

#[tokio::test(start_paused = true)]
async fn empty_node_of_a_pair_does_not_join_a_directory_of_another_schema() {
    for empty_node in [NodeId(0), NODE] {
        for foreign_schema in ["", "CREATE TABLE unrelated (id INTEGER)"] {
            check_pair_beside_foreign_directory(empty_node, foreign_schema).await;
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the empty node has joined the other installation")]
async fn known_bug_empty_node_of_a_pair_joins_an_installation_with_the_same_files() {
    check_pair_beside_foreign_directory(NODE, PAIR_SCHEMA).await;
}

#[tokio::test(start_paused = true)]
async fn pair_that_dropped_its_initial_table_needs_no_cluster_id_after_a_blackout() {
    let cluster = start_pair_with_schema(PAIR_SCHEMA, 1).await;
    check_script(&cluster, LOAD_SCRIPT).await;
    check_script(&cluster, "0: DROP TABLE initial => DROP TABLE").await;
    restart_with_empty_disks(&cluster, |&node| node == NODE).await;
    sleep(Duration::from_secs(15)).await;
    check_script(&cluster, READ_SCRIPT).await;
}

#[tokio::test(start_paused = true)]
async fn pair_with_an_edited_schema_file_needs_the_cluster_id_on_either_node() {
    for configured_node in [NodeId(0), NODE] {
        let original = start_pair_with_schema("", 2).await;
        check_script(&original, LOAD_SCRIPT).await;
        let cluster = start_pair_with_schema(PAIR_SCHEMA, 1).await;
        replace_disk(&cluster, NODE, original.get_disk(NODE).take_image());
        let id = original.get_node(NODE).unwrap().mesh.get_identity().get_id();
        cluster.set_cluster_id(configured_node, id);
        restart_with_empty_disks(&cluster, |&node| node != NODE).await;
        sleep(Duration::from_secs(15)).await;
        check_script(&cluster, READ_SCRIPT).await;
    }
}

/// Returns whether the isolated node 3 keeps its tables, once node 1 has connected to it from `image`
/// with the identity of `cluster`.
async fn keeps_own_catalog(cluster: &TestCluster, image: DiskImage) -> bool {
    check_script(cluster, LOAD_SCRIPT).await;
    cluster.crash_node(NodeId(0));
    cluster.crash_node(NodeId(2));
    let identity = cluster.get_disk(NODE).read_file("catalog-identity").unwrap().unwrap();
    replace_disk(cluster, NODE, image);
    cluster.get_disk(NODE).replace_file("catalog-identity", &identity).unwrap();
    cluster.start_node(NODE).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    cluster.get_node(NodeId(3)).unwrap().catalog.get_snapshot().tables.contains_key("kept")
}

#[tokio::test(start_paused = true)]
async fn isolated_node_refuses_an_unrelated_catalog_that_has_its_cluster_id() {
    let links = [(0, 2), (2, 3), (3, 0), (1, 3)];
    let image = create_foreign_disk(Topology::from_pairs(4, &links).unwrap()).await;
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    assert!(keeps_own_catalog(&cluster, image).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the isolated node has the forged catalog")]
async fn known_bug_isolated_node_accepts_a_forged_successor_of_its_catalog() {
    let forger = TestCluster::start(build_ring(), "", 2).await.unwrap();
    for index in 0..10 {
        forger.run_sql(NODE, &format!("CREATE TABLE t{index} (id INTEGER)")).await.unwrap();
    }
    apply_links(&forger, &[(0, 1), (1, 2), (2, 3), (3, 0), (1, 3)], "").await.unwrap();
    let cluster = TestCluster::start(build_ring(), "", 1).await.unwrap();
    let is_kept = keeps_own_catalog(&cluster, forger.get_disk(NODE).take_image()).await;
    assert!(is_kept, "the isolated node has the forged catalog");
}

//! Replacements and removals that follow each other, and the processes that they leave behind.

use std::sync::Arc;

use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage, FragmentSeeder};
use cutwise_topology::Topology;
use cutwise_types::{Batch, NodeId, Value};
use tokio::time::sleep;

use crate::harness::{check_script, run_statement};
use crate::healing::{SECOND, retry_statement};
use crate::membership::{RING, apply_links, start_ring};

const SELECT: &str = "SELECT id FROM events ORDER BY id";

async fn insert_row(cluster: &TestCluster, node: NodeId, id: &str) {
    retry_statement(cluster, node, &format!("INSERT INTO events VALUES ('{id}')")).await;
}

async fn start_on_empty_disk(cluster: &TestCluster, node: NodeId) {
    cluster.crash_node(node);
    cluster.get_disk(node).restore_image(DiskImage::default());
    cluster.start_node(node).await.unwrap();
}

/// The ring with a link between the two candidates of node 1.
async fn start_ring_with_chord(node_count: usize) -> TestCluster {
    let ring = (0..node_count).map(|index| (index, (index + 1) % node_count));
    let topology = Topology::from_pairs(node_count, &Vec::from_iter(ring.chain([(0, 2)]))).unwrap();
    TestCluster::start(topology, "CREATE TABLE events (id TEXT)", 1).await.unwrap()
}

/// Replaces the paused `node`, which writes one row on each machine, and resumes the old process.
async fn check_resumed_process(node: NodeId, restarts_neighbours: bool) {
    let cluster = start_ring().await;
    insert_row(&cluster, node, "a").await;
    let pause_switch = cluster.get_pause_switch(node);
    pause_switch.set_paused(true);
    sleep(6 * SECOND).await;
    let (old_process, _guard) = cluster.replace_machine(node).unwrap();
    cluster.start_node(node).await.unwrap();
    insert_row(&cluster, node, "b").await;
    if restarts_neighbours {
        cluster.crash_node(node);
        for &neighbour in cluster.genesis.topology.get_neighbours(node) {
            cluster.start_node(neighbour).await.unwrap();
        }
    }
    pause_switch.set_paused(false);
    if restarts_neighbours {
        // Only the logs of its candidates tell it.
        sleep(SECOND).await;
    }
    let mut session = old_process.open_session(TestCluster::USER);
    let local_query = "SELECT id FROM events WHERE cutwise_node = current_node()";
    for text in [local_query, "INSERT INTO events VALUES ('c')"] {
        let outcome = run_statement(&mut session, text).await;
        assert!(outcome.contains("this is its earlier process"), "{text}: {outcome}");
    }
    if restarts_neighbours {
        cluster.start_node(node).await.unwrap();
    }
    assert_eq!(retry_statement(&cluster, NodeId(2), SELECT).await, ["a", "b"]);
    insert_row(&cluster, node, "d").await;
    sleep(10 * SECOND).await;
    assert_eq!(retry_statement(&cluster, NodeId(2), SELECT).await, ["a", "b", "d"]);
}

#[tokio::test(start_paused = true)]
async fn resumed_process_of_a_replaced_node_serves_nothing() {
    // Node 0 dials all its links, and node 5 none.
    for node in [NodeId(0), NodeId(5)] {
        check_resumed_process(node, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_process_serves_nothing_although_no_neighbour_remembers_its_successor() {
    check_resumed_process(NodeId(0), true).await;
}

#[tokio::test(start_paused = true)]
async fn replica_lacks_every_row_until_its_new_disk_has_replied() {
    let cluster = start_ring().await;
    insert_row(&cluster, NodeId(1), "a").await;
    let query = "1: SELECT missing_row_count FROM cutwise.replicas WHERE node = 's002'";
    check_script(&cluster, &format!("{query} => [0]")).await;
    cluster.crash_node(NodeId(2));
    sleep(SECOND).await;
    check_script(&cluster, &format!("{query} => [1]")).await;
    start_on_empty_disk(&cluster, NodeId(2)).await;
    sleep(10 * SECOND).await;
    check_script(&cluster, &format!("{query} => [0]")).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_node_reports_the_rows_that_it_lacks_of_a_dead_node() {
    let cluster = start_ring_with_chord(6).await;
    let load = "INSERT INTO events SELECT md5(i::text) FROM generate_series(1, 30000) i";
    cluster.run_sql(NodeId(1), load).await.unwrap();
    sleep(20 * SECOND).await;
    cluster.crash_node(NodeId(1));
    sleep(30 * SECOND).await;
    for node in [NodeId(0), NodeId(2)] {
        start_on_empty_disk(&cluster, node).await;
        cluster.wait_until_ready().await;
        let store = cluster.get_node(node).unwrap().store;
        assert!(matches!(store.list_unreported_replicas()[..], [(NodeId(1), 1..)]));
        while store.list_unreported_replicas() != [(NodeId(1), 0)] {
            sleep(SECOND / 10).await;
        }
    }
    check_script(&cluster, "4: SELECT count(id) FROM events => [30000]").await;
}

#[tokio::test(start_paused = true)]
async fn queries_read_the_seeded_rows_of_an_added_node_while_another_node_is_off() {
    const NEW_NODE: NodeId = NodeId(6);
    let cluster = start_ring().await;
    apply_links(&cluster, &[&RING[..], &[(0, 6)]].concat(), "").await.unwrap();
    let disk: Arc<dyn Disk> = cluster.get_disk(NEW_NODE);
    let mut seeder = FragmentSeeder::new(NEW_NODE, vec![disk]);
    let rows = Batch::from_rows(1, &[[Value::Text("a".into())]]);
    seeder.add_table(&cluster.genesis.tables["events"], [Ok(rows)]).unwrap();
    seeder.finish().unwrap();
    cluster.crash_node(NodeId(3));
    sleep(10 * SECOND).await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    let script = "6: SELECT id FROM events => [a]
                  0: SELECT id FROM events => [a]
                  0: DELETE FROM events WHERE cutwise_node = 's006' => 57P03 not yet known";
    check_script(&cluster, script).await;
}

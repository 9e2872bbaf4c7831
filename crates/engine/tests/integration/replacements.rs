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
const WITHOUT_NODE_3: [(usize, usize); 4] = [(0, 1), (1, 2), (4, 5), (5, 0)];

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
    for node in [NodeId(0), NodeId(5)] {
        check_resumed_process(node, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn resumed_process_is_refused_although_its_start_is_close_to_that_of_its_successor() {
    for (index, has_unconfirmed_write) in [(5, false), (5, true), (0, false), (0, true)] {
        let (cluster, node) = (start_ring().await, NodeId(index));
        insert_row(&cluster, node, "a").await;
        cluster.network.isolate_node(node);
        if has_unconfirmed_write {
            let write = cluster.run_sql(node, "INSERT INTO events VALUES ('unconfirmed')");
            tokio::time::timeout(SECOND / 10, write).await.unwrap_err();
        }
        let pause_switch = cluster.get_pause_switch(node);
        pause_switch.set_paused(true);
        let neighbours = cluster.genesis.topology.get_neighbours(node);
        neighbours.iter().for_each(|&neighbour| cluster.network.reset_link(node, neighbour));
        cluster.network.heal_all();
        let (old_process, _guard) = cluster.replace_machine(node).unwrap();
        cluster.start_node(node).await.unwrap();
        insert_row(&cluster, node, "b").await;
        sleep(60 * SECOND).await;
        for &neighbour in neighbours {
            cluster.start_node(neighbour).await.unwrap();
            sleep(5 * SECOND).await;
        }
        pause_switch.set_paused(false);
        let query = "SELECT id FROM events WHERE cutwise_node = current_node()";
        let outcome = run_statement(&mut old_process.open_session(TestCluster::USER), query).await;
        assert!(outcome.contains("this is its earlier process"), "{node:?}: {outcome}");
        insert_row(&cluster, node, "c").await;
        assert_eq!(retry_statement(&cluster, NodeId(2), SELECT).await, ["a", "b", "c"]);
    }
}

#[tokio::test(start_paused = true)]
async fn removal_leaves_each_acknowledged_write_on_a_remaining_replica() {
    const HOME: NodeId = NodeId(3);
    let without_node_2 = [(0, 1), (3, 4), (4, 5), (5, 0)];
    // The write begins before, during or after the checks of the change.
    for write_delay_ms in (0..1000).step_by(50) {
        let cluster = start_ring().await;
        sleep(5 * SECOND).await;
        // The other replica, node 4, stores nothing, which its home learns from the first write.
        cluster.get_disk(NodeId(4)).set_sync_failure(true);
        let write = async {
            sleep(SECOND / 1000 * write_delay_ms).await;
            cluster.run_sql(HOME, "INSERT INTO events VALUES ('a')").await.is_ok()
        };
        let (is_acknowledged, removal) =
            tokio::join!(write, apply_links(&cluster, &without_node_2, ""));
        assert!(!is_acknowledged || removal.is_err(), "with a delay of {write_delay_ms} ms");
    }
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
        let store = cluster.get_node(node).unwrap().store.clone();
        assert!(matches!(store.list_unreported_replicas()[..], [(NodeId(1), 1..)]));
        while store.list_unreported_replicas() != [(NodeId(1), 0)] {
            sleep(SECOND / 10).await;
        }
    }
    check_script(&cluster, "4: SELECT count(id) FROM events => [30000]").await;
}

#[tokio::test(start_paused = true)]
async fn queries_wait_for_the_seeded_rows_of_an_added_node_while_another_node_is_off() {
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
    let script = "6: SELECT id FROM events => 57P03 seeded rows
                  0: SELECT id FROM events => 57P03 seeded rows
                  0: DELETE FROM events WHERE cutwise_node = 's006' => 57P03 seeded rows
                  0: ALTER CLUSTER DECLARE LOST 's003' => ALTER CLUSTER
                  6: SELECT id FROM events => [a]
                  0: SELECT id FROM events => [a]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_last_copies_of_an_earlier_lost_node_needs_force() {
    let cluster = start_ring_with_chord(8).await;
    insert_row(&cluster, NodeId(1), "a").await;
    cluster.crash_node(NodeId(1));
    sleep(8 * SECOND).await;
    cluster.run_sql(NodeId(5), "ALTER CLUSTER DECLARE LOST 's001'").await.unwrap();
    sleep(25 * SECOND).await;
    for node in [NodeId(0), NodeId(2)] {
        cluster.crash_node(node);
        sleep(9 * SECOND).await;
    }
    let script = "5: ALTER CLUSTER DECLARE LOST 's000,s002' => 2BP01 the rows of node s001
                  5: ALTER CLUSTER DECLARE LOST 's000,s002' FORCE => ALTER CLUSTER
                  5: SELECT may_lack_writes FROM cutwise.nodes WHERE node = 's001' => [t]
                  5: SELECT count(*) FROM events => [0]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn used_directory_of_another_node_is_refused() {
    let cluster = start_ring().await;
    sleep(5 * SECOND).await;
    cluster.crash_node(NodeId(0));
    cluster.get_disk(NodeId(0)).restore_image(cluster.get_disk(NodeId(3)).take_image());
    let error = cluster.start_node(NodeId(0)).await.unwrap_err();
    assert!(error.message.contains("belongs to node s003"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn force_removes_no_cut_off_node_that_may_still_answer() {
    let cluster = start_ring().await;
    insert_row(&cluster, NodeId(3), "a").await;
    sleep(5 * SECOND).await;
    cluster.network.isolate_node(NodeId(3));
    sleep(10 * SECOND).await;
    let error = apply_links(&cluster, &WITHOUT_NODE_3, "FORCE").await.unwrap_err();
    assert!(error.message.contains("may only be cut off"), "{error}");
    let script = "0: SELECT id FROM events => [a]
                  3: SELECT id FROM events WHERE cutwise_node = 's003' => [a]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_is_cut_off_during_its_forced_removal_serves_no_discarded_row() {
    let mut removal_count = 0;
    for delay_ms in (0..200).step_by(10) {
        let cluster = start_ring().await;
        insert_row(&cluster, NodeId(3), "a").await;
        sleep(5 * SECOND).await;
        let partition = async {
            sleep(SECOND / 1000 * delay_ms).await;
            cluster.network.isolate_node(NodeId(3));
        };
        if tokio::join!(partition, apply_links(&cluster, &WITHOUT_NODE_3, "FORCE")).1.is_ok() {
            let script = "3: SELECT id FROM events WHERE cutwise_node = 's003' => 57P03 removed";
            check_script(&cluster, script).await;
            removal_count += 1;
        }
    }
    assert!((1..20).contains(&removal_count), "{removal_count} removals succeeded");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "=> 57P03")]
async fn known_bug_cut_off_node_that_is_declared_lost_answers_after_its_removal() {
    let cluster = start_ring().await;
    insert_row(&cluster, NodeId(3), "a").await;
    sleep(5 * SECOND).await;
    cluster.network.isolate_node(NodeId(3));
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's003'").await.unwrap();
    apply_links(&cluster, &WITHOUT_NODE_3, "FORCE").await.unwrap();
    check_script(&cluster, "3: SELECT id FROM events WHERE cutwise_node = 's003' => 57P03").await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old process returns [a]")]
async fn known_bug_cut_off_process_answers_after_its_replacement() {
    let (cluster, node) = (start_ring().await, NodeId(5));
    insert_row(&cluster, node, "a").await;
    let pause_switch = cluster.get_pause_switch(node);
    pause_switch.set_paused(true);
    let (old_process, _guard) = cluster.replace_machine(node).unwrap();
    cluster.start_node(node).await.unwrap();
    insert_row(&cluster, node, "b").await;
    cluster.network.isolate_node(node);
    pause_switch.set_paused(false);
    let query = "SELECT id FROM events WHERE cutwise_node = current_node()";
    let outcome = run_statement(&mut old_process.open_session(TestCluster::USER), query).await;
    assert!(outcome.starts_with("57P03"), "the old process returns {outcome}");
}

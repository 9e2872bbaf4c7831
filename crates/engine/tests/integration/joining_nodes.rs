//! Nodes that a join does not wait for: those that are unstarted, and those that are lost.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, SeedRecord, SeededFragment};
use cutwise_engine::TestCluster;
use cutwise_storage::{Disk, DiskImage, FragmentSeeder};
use cutwise_types::{Batch, NodeId, Value};
use tokio::time::{sleep, timeout};

use crate::harness::check_script;
use crate::membership::{RING, apply_links, start_ring};
use crate::node_states::{block_link, extend_ring, start_extended_ring};
use crate::stale_catalogs::{SECOND, partition_nodes};

const NEW_NODE: NodeId = NodeId(6);
/// Node 7 is a replica candidate of node 6.
const NEW_PAIR: [(usize, usize); 3] = [(0, 6), (6, 7), (1, 7)];
const BRANCH: [(usize, usize); 2] = [(3, 6), (6, 7)];

/// Adds `links` to the ring, and seeds [`NEW_NODE`] with the row `a`.
async fn add_seeded_node(links: &[(usize, usize)]) -> TestCluster {
    add_seeded_copies(links, &[NEW_NODE], &[[Value::Text("a".into())]]).await
}

/// Adds `links` to the ring, and seeds the copies of [`NEW_NODE`] on `holders` with `rows`.
async fn add_seeded_copies(
    links: &[(usize, usize)],
    holders: &[NodeId],
    rows: &[[Value; 1]],
) -> TestCluster {
    let cluster = start_ring().await;
    apply_links(&cluster, &extend_ring(links), "").await.unwrap();
    let disks = holders.iter().map(|&node| cluster.get_disk(node) as Arc<dyn Disk>);
    let mut seeder = FragmentSeeder::new(NEW_NODE, disks.collect());
    let rows = Batch::from_rows(1, rows);
    seeder.add_table(&cluster.genesis.tables["events"], [Ok(rows)]).unwrap();
    seeder.finish().unwrap();
    cluster
}

/// Returns a ring with [`BRANCH`], whose leaf has the row `a`.
async fn start_ring_with_branch() -> TestCluster {
    let cluster = start_extended_ring(8, &BRANCH).await;
    check_script(&cluster, "7: INSERT INTO events VALUES ('a') => INSERT 0 1").await;
    sleep(5 * SECOND).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_running_unstarted_node_is_removed_only_by_force() {
    let cluster = add_seeded_node(&NEW_PAIR).await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
    assert!(catalog.unstarted_nodes.contains(NEW_NODE));
    let error = apply_links(&cluster, &RING, "").await.unwrap_err();
    assert!(error.message.contains("s006") && error.message.contains("FORCE"), "{error}");
    apply_links(&cluster, &RING, "FORCE").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_seeded_rows_of_a_joining_node_block_its_removal() {
    let cluster = add_seeded_node(&[(0, 6)]).await;
    cluster.crash_node(NodeId(3));
    sleep(10 * SECOND).await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    check_script(&cluster, "6: SELECT id FROM events => 57P03 seeded rows").await;
    let error = apply_links(&cluster, &RING, "").await.unwrap_err();
    assert!(error.message.contains("discards its rows"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn an_unstarted_node_serves_no_rows_that_other_nodes_omit() {
    let cluster = add_seeded_node(&[(0, 6)]).await;
    partition_nodes(&cluster, &[0, 6]);
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    let script = "6: SELECT id FROM events WHERE cutwise_node = 's006' => 57P03 serves no table
                  6: SELECT id FROM events WHERE cutwise_node >= 's006' => 57P03 serves no table
                  6: SELECT count(*) FROM cutwise.nodes => [7]";
    check_script(&cluster, script).await;
    let heal = async {
        sleep(SECOND).await;
        cluster.network.heal_all();
    };
    tokio::join!(check_script(&cluster, "6: SELECT id FROM events => [a]"), heal);
}

#[tokio::test(start_paused = true)]
async fn a_join_waits_for_a_cut_off_node_that_is_still_joining() {
    let cluster = add_seeded_node(&[(0, 6), (1, 7)]).await;
    cluster.crash_node(NodeId(3));
    sleep(10 * SECOND).await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    cluster.network.isolate_node(NEW_NODE);
    cluster.start_node(NodeId(3)).await.unwrap();
    cluster.start_joining_node(NodeId(7)).await.unwrap();
    sleep(10 * SECOND).await;
    check_script(&cluster, "7: INSERT INTO events VALUES ('b') => 57P03 s006").await;
}

async fn restart_lost_nodes_cut_off_after_a_join() -> TestCluster {
    let cluster = start_ring_with_branch().await;
    (6..8).for_each(|index| cluster.crash_node(NodeId(index)));
    sleep(10 * SECOND).await;
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's006,s007' FORCE").await.unwrap();
    apply_links(&cluster, &extend_ring(&[&BRANCH[..], &[(0, 8)]].concat()), "").await.unwrap();
    cluster.start_joining_node(NodeId(8)).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(&cluster, "8: INSERT INTO events VALUES ('b') => INSERT 0 1").await;
    block_link(&cluster, 3, 6);
    for index in [6, 7] {
        cluster.start_node(NodeId(index)).await.unwrap();
    }
    sleep(10 * SECOND).await;
    cluster
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "actual: [a]")]
async fn known_bug_join_with_the_node_list_omits_a_node_that_joined_meanwhile() {
    let script = "7: SELECT id FROM events JOIN cutwise.nodes ON node = cutwise_node WHERE node >= 's007' => 57P03";
    check_script(&restart_lost_nodes_cut_off_after_a_join().await, script).await;
}

#[tokio::test(start_paused = true)]
async fn returned_lost_nodes_do_not_answer_without_a_node_that_joined_meanwhile() {
    let cluster = restart_lost_nodes_cut_off_after_a_join().await;
    let script = "
        7: SELECT id FROM events WHERE cutwise_node >= 's007' => 57P03 list of nodes
        7: SELECT id FROM events WHERE cutwise_node = 's007' OR cutwise_node > 's007' => 57P03 list of nodes
        7: DELETE FROM events WHERE right(cutwise_node, 1) IN ('7', '8') => 57P03 list of nodes";
    check_script(&cluster, script).await;
    cluster.network.heal_all();
    cluster.wait_until_ready().await;
    let script = "7: SELECT id FROM events WHERE cutwise_node >= 's007' ORDER BY id => [a, b]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn a_cut_off_part_answers_on_its_fragments_after_restarts() {
    let cluster = start_ring_with_branch().await;
    block_link(&cluster, 3, 6);
    let range_script = "7: SELECT id FROM events WHERE cutwise_node >= 's007' => [a]";
    sleep(10 * SECOND).await;
    check_script(&cluster, range_script).await;
    // Node 6 has stayed up, so no node has joined without it.
    cluster.start_node(NodeId(7)).await.unwrap();
    sleep(10 * SECOND).await;
    check_script(&cluster, range_script).await;

    cluster.start_node(NodeId(6)).await.unwrap();
    sleep(10 * SECOND).await;
    let script = "
        7: INSERT INTO events VALUES ('b') => INSERT 0 1
        7: DELETE FROM events WHERE 's007' = cutwise_node AND id = 'a' => DELETE 1
        7: SELECT id FROM events WHERE cutwise_node IN ('s006', 's007') AND cutwise_node > 's006' => [b]
        7: SELECT id FROM events WHERE cutwise_node IN (SELECT node FROM cutwise.nodes WHERE node > 's006') => [b]
        7: SET cutwise.scope = 'local' => SET
        7: SELECT id FROM events => [b]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn an_added_node_starts_without_its_lost_candidate() {
    for is_declared_first in [false, true] {
        let cluster = start_ring().await;
        apply_links(&cluster, &extend_ring(&NEW_PAIR), "").await.unwrap();
        if !is_declared_first {
            cluster.start_joining_node(NEW_NODE).await.unwrap();
            sleep(10 * SECOND).await;
        }
        check_script(&cluster, "0: ALTER CLUSTER DECLARE LOST 's007' => ALTER CLUSTER").await;
        if is_declared_first {
            cluster.start_joining_node(NEW_NODE).await.unwrap();
        }
        sleep(15 * SECOND).await;
        check_script(&cluster, "6: INSERT INTO events VALUES ('a') => INSERT 0 1").await;
        cluster.start_joining_node(NodeId(7)).await.unwrap();
        timeout(45 * SECOND, cluster.wait_until_ready()).await.expect("node 7 joins");
        let script = "7: INSERT INTO events VALUES ('b') => INSERT 0 1
                      2: SELECT id FROM events ORDER BY id => [a, b]";
        check_script(&cluster, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_query_reads_seeded_rows_that_a_cut_off_node_would_omit() {
    let cluster = add_seeded_node(&[(0, 6)]).await;
    sleep(5 * SECOND).await;
    cluster.network.isolate_node(NodeId(5));
    sleep(10 * SECOND).await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(10 * SECOND).await;
    let script = "0: SELECT id FROM events WHERE cutwise_node >= 's005' => 57P03 seeded rows
                  6: SELECT id FROM events WHERE cutwise_node = 's006' => 57P03 seeded rows
                  5: SELECT id FROM events WHERE cutwise_node >= 's005' => []";
    check_script(&cluster, script).await;
    cluster.crash_node(NEW_NODE);
    check_script(&cluster, "0: SELECT id FROM events => 57P03 seeded rows").await;
    cluster.network.heal_all();
    sleep(10 * SECOND).await;
    check_script(&cluster, "5: SELECT id FROM events WHERE cutwise_node >= 's005' => [a]").await;
}

#[tokio::test(start_paused = true)]
async fn queries_leave_out_a_joining_node_that_has_no_mark_and_has_never_run() {
    let cluster = add_seeded_node(&[(0, 6)]).await;
    // This gives the state of a catalog before format version 3.
    let change = CatalogChange::SetRetired { node: NEW_NODE, is_retired: true };
    let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.propose(change).await.unwrap();
    assert!(catalog.is_joining(NEW_NODE) && catalog.unstarted_nodes.is_empty());
    check_script(&cluster, "0: SELECT id FROM events => []").await;
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(5 * SECOND).await;
    check_script(&cluster, "3: SELECT id FROM events => [a]").await;
}

#[tokio::test(start_paused = true)]
async fn an_unstarted_node_refuses_ddl_that_left_out_its_seeded_rows() {
    for ddl in [
        "ALTER TABLE events ADD PRIMARY KEY (id)",
        "DROP TABLE events; CREATE TABLE events (id TEXT)",
    ] {
        let cluster = add_seeded_node(&NEW_PAIR).await;
        cluster.start_joining_node(NEW_NODE).await.unwrap();
        sleep(5 * SECOND).await;
        cluster.crash_node(NEW_NODE);
        let (node_name, table) = ("s006".to_owned(), cluster.genesis.tables["events"].clone());
        let fragments =
            vec![SeededFragment { home: NEW_NODE, home_name: node_name.clone(), table }];
        SeedRecord { node_name, fragments }.write_file(&*cluster.get_disk(NEW_NODE)).unwrap();
        cluster.run_sql(NodeId(0), ddl).await.unwrap();
        for node in [NEW_NODE, NodeId(7)] {
            cluster.start_joining_node(node).await.unwrap();
        }
        sleep(10 * SECOND).await;
        let catalog = cluster.get_node(NEW_NODE).unwrap().catalog.clone();
        let error = timeout(SECOND, catalog.wait_for_seed_error()).await.expect(ddl);
        assert!(error.message.contains("another position or definition"), "{error}");
        let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
        assert!(catalog.unstarted_nodes.contains(NEW_NODE));
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_do_not_leave_out_an_absent_node_that_has_been_readable() {
    let cluster = add_seeded_node(&[(0, 6)]).await;
    sleep(5 * SECOND).await;
    // No change commits, which leaves the state that an earlier release had during a join.
    (1..6).for_each(|index| cluster.crash_node(NodeId(index)));
    cluster.start_joining_node(NEW_NODE).await.unwrap();
    sleep(30 * SECOND).await;
    let status = cluster.get_node(NEW_NODE).unwrap().store.get_own_status();
    assert!(status.position.incarnation > 0);
    cluster.crash_node(NEW_NODE);
    restart_as_upgraded(&cluster).await;
    for _ in 0..3 {
        let result = cluster.run_sql(NodeId(3), "SELECT id FROM events").await;
        assert!(result.ok().is_none_or(|result| result.format_rows() == ["a"]));
        sleep(10 * SECOND).await;
    }
}

/// Restarts the ring as if it had read catalogs of an earlier release.
async fn restart_as_upgraded(cluster: &TestCluster) {
    for node in (0..6).map(NodeId) {
        cluster.get_disk(node).replace_file("unverified-joins", b"").unwrap();
        cluster.start_node(node).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn upgraded_nodes_leave_out_a_node_that_has_never_run() {
    let cluster = add_seeded_node(&NEW_PAIR).await;
    restart_as_upgraded(&cluster).await;
    sleep(5 * SECOND).await;
    check_script(&cluster, "3: SELECT id FROM events => []").await;
    assert_eq!(cluster.get_disk(NodeId(3)).read_file("unverified-joins").unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn seeded_rows_of_a_replica_join_only_if_they_satisfy_an_added_key() {
    let text = |text: &str| Value::Text(text.into());
    for (second_id, expected) in [(text("a"), "[]"), (Value::Null, "[]"), (text("b"), "[a, b]")] {
        let (links, holders) = ([(6, 7), (0, 7), (1, 7), (2, 7)], [NodeId(7)]);
        let cluster = add_seeded_copies(&links, &holders, &[[text("a")], [second_id]]).await;
        cluster.start_joining_node(NodeId(7)).await.unwrap();
        sleep(15 * SECOND).await;
        check_script(&cluster, "0: ALTER TABLE events ADD PRIMARY KEY (id) => ALTER TABLE").await;
        cluster.start_joining_node(NEW_NODE).await.unwrap();
        sleep(15 * SECOND).await;
        let query = format!("0: SELECT id FROM events ORDER BY id => {expected}");
        check_script(&cluster, &query).await;
        if expected == "[]" {
            check_script(&cluster, "6: TABLE events => 57P03 violate its primary key").await;
        }
        // A restarted voter does not start the absent node either.
        cluster.crash_node(NEW_NODE);
        sleep(10 * SECOND).await;
        cluster.start_node(NodeId(0)).await.unwrap();
        sleep(15 * SECOND).await;
        check_script(&cluster, &query).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_modification_skips_the_seeded_rows_of_a_node_that_has_not_joined() {
    let script = "0: DELETE FROM events WHERE cutwise_node = 's006' => 57P03
                  0: DELETE FROM events WHERE cutwise_node = 's006' AND id IN (SELECT id FROM events WHERE cutwise_node = 's006') => 57P03
                  0: DELETE FROM events a USING events b WHERE a.cutwise_node = b.cutwise_node AND b.cutwise_node = 's006' => 57P03
                  0: DELETE FROM events a USING events b WHERE a.cutwise_node LIKE '%6' AND b.cutwise_node = lower('S006') => 57P03
                  0: DELETE FROM events WHERE cutwise_node = 's000' AND id = 's006' AND false => DELETE 0
                  0: UPDATE events SET id = 'b' WHERE cutwise_node LIKE '%6' => 57P03";
    let own_script = "6: DELETE FROM events WHERE cutwise_node = current_node() => 57P03
                      6: SET cutwise.scope = 'local' => SET
                      6: TRUNCATE events => 57P03";
    // The node is first off, then unstarted, and then joining.
    let cluster = add_seeded_node(&NEW_PAIR).await;
    check_script(&cluster, script).await;
    cluster.crash_node(NodeId(3));
    for node in [NEW_NODE, NodeId(7)] {
        cluster.start_joining_node(node).await.unwrap();
        sleep(10 * SECOND).await;
        check_script(&cluster, &format!("{script}\n{own_script}")).await;
    }
    cluster.start_node(NodeId(3)).await.unwrap();
    cluster.wait_until_ready().await;
    check_script(&cluster, "0: DELETE FROM events WHERE cutwise_node = 's006' => DELETE 1").await;
}

#[tokio::test(start_paused = true)]
async fn added_node_joins_beside_an_erased_replica() {
    for is_erased_first in [false, true] {
        let cluster = start_ring().await;
        let erase_replica = async || {
            cluster.crash_node(NodeId(0));
            cluster.get_disk(NodeId(0)).restore_image(DiskImage::default());
            cluster.start_node(NodeId(0)).await.unwrap();
            sleep(20 * SECOND).await;
        };
        if is_erased_first {
            erase_replica().await;
        }
        // The node gets two neighbours and one candidate, as it does beside a retired neighbour.
        for links in [&[(0, 6)][..], &[(0, 6), (3, 6)]] {
            apply_links(&cluster, &extend_ring(links), "").await.unwrap();
        }
        let catalog = cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot();
        assert_eq!(catalog.get_candidates(NEW_NODE), [NodeId(0)]);
        if !is_erased_first {
            erase_replica().await;
        }
        cluster.start_joining_node(NEW_NODE).await.unwrap();
        sleep(30 * SECOND).await;
        let script = "6: INSERT INTO events VALUES ('a') => INSERT 0 1
                      1: SELECT id FROM events => [a]";
        check_script(&cluster, script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn added_node_joins_after_a_crash_at_its_first_entry_beside_an_erased_replica() {
    for delay_ms in [0, 2, 4, 12] {
        let cluster = start_ring().await;
        apply_links(&cluster, &extend_ring(&[(0, 6), (3, 6)]), "").await.unwrap();
        cluster.start_joining_node(NEW_NODE).await.unwrap();
        let replica = cluster.get_node(NodeId(3)).unwrap();
        while replica.store.list_copies().iter().all(|copy| copy.home != NEW_NODE) {
            sleep(SECOND / 1000).await;
        }
        sleep(delay_ms * SECOND / 1000).await;
        let nodes = [NodeId(0), NEW_NODE];
        nodes.into_iter().for_each(|node| cluster.crash_node(node));
        cluster.get_disk(NodeId(0)).restore_image(DiskImage::default());
        for node in nodes {
            cluster.start_node(node).await.unwrap();
        }
        sleep(30 * SECOND).await;
        let script = "6: INSERT INTO events VALUES ('a') => INSERT 0 1
                      1: SELECT id FROM events => [a]";
        check_script(&cluster, script).await;
    }
}

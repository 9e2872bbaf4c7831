//! Nodes that stay down, and their return.

use std::time::Duration;

use cutwise_catalog::CatalogChange;
use cutwise_engine::TestCluster;
use cutwise_storage::DiskImage;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::NodeId;
use tokio::time::{Instant, sleep};

use crate::harness::check_script;

const SCHEMA: &str =
    "CREATE TABLE small (id INTEGER PRIMARY KEY); CREATE TABLE large (value BIGINT)";

async fn start_clique(node_count: usize) -> TestCluster {
    let topology = Topology::generate(TopologyKind::Clique, node_count, 1).unwrap();
    let cluster = TestCluster::start(topology, SCHEMA, 1).await.unwrap();
    for index in 0..node_count {
        check_script(
            &cluster,
            &format!("{index}: INSERT INTO small VALUES ({index}) => INSERT 0 1"),
        )
        .await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn cluster_outlives_the_gradual_loss_of_most_voters_and_takes_them_back_with_empty_disks() {
    let cluster = start_clique(9).await;
    let nodes = cluster.genesis.topology.list_nodes();
    let dead_nodes = [0, 2, 4].map(|index| cluster.genesis.voters.iter().nth(index).unwrap());
    let survivors = nodes.difference(&dead_nodes.into_iter().collect());
    for node in dead_nodes {
        cluster.crash_node(node);
        sleep(Duration::from_secs(30)).await;
    }
    survivors.iter().for_each(|node| cluster.crash_node(node));
    for node in survivors.iter() {
        cluster.start_node(node).await.unwrap();
    }
    let coordinator = survivors.first().unwrap();
    check_script(&cluster, &format!("{}: SELECT sum(id) FROM small => [36]", coordinator.0)).await;
    for node in survivors.iter() {
        let candidates = cluster.get_node(node).unwrap().store.get_own_status().candidates;
        assert_eq!(
            candidates.iter().filter(|&&candidate| survivors.contains(candidate)).count(),
            2
        );
    }

    for node in dead_nodes {
        cluster.get_disk(node).restore_image(DiskImage::default());
        cluster.start_node(node).await.unwrap();
    }
    for NodeId(index) in dead_nodes {
        check_script(&cluster, &format!("{index}: INSERT INTO small VALUES (100) => INSERT 0 1"))
            .await;
    }
    check_script(&cluster, "0: SELECT sum(id) FROM small => [336]").await;
    let catalog = cluster.get_node(coordinator).unwrap().catalog.refresh().await.unwrap();
    assert!(catalog.seals.is_empty() && catalog.retired_nodes.is_empty());
}

#[tokio::test(start_paused = true)]
async fn home_accepts_writes_and_others_answer_while_it_rebuilds() {
    let cluster = start_clique(3).await;
    let load = "INSERT INTO large SELECT i::bigint * i * 104729 % 1000000007 * 7919 * i % 999999999989 \
                FROM generate_series(1, 400000) AS series (i)";
    cluster.run_sql(NodeId(0), load).await.unwrap();
    cluster.crash_node(NodeId(0));
    cluster.get_disk(NodeId(0)).restore_image(DiskImage::default());
    cluster.start_node(NodeId(0)).await.unwrap();
    let script = "
        0: INSERT INTO small VALUES (0) => 23505
        0: INSERT INTO large VALUES (1) => INSERT 0 1
        1: SELECT count(*) FROM large => [400001]";
    check_script(&cluster, script).await;

    let answer_time = Instant::now();
    cluster.wait_until_ready().await;
    assert!(answer_time.elapsed() > Duration::from_secs(1), "the rebuild had already ended");
}

#[tokio::test(start_paused = true)]
async fn seal_is_finished_after_its_candidates_lose_power_as_it_begins() {
    for (dead_node, restart_count) in [(0, 1), (0, 2), (3, 1), (4, 2)] {
        let (cluster, dead_node) = (start_clique(5).await, NodeId(dead_node));
        let candidates = cluster.genesis.get_candidates(dead_node);
        let nodes = Vec::from_iter(candidates.iter().filter_map(|&node| cluster.get_node(node)));
        cluster.crash_node(dead_node);
        // A restarted home would otherwise wait for the dead node as one of its own candidates.
        for node in &nodes {
            let (home, expected) = (node.get_id(), node.store.get_own_status().candidates);
            let candidates = expected.iter().copied().filter(|&other| other != dead_node).collect();
            node.catalog
                .propose(CatalogChange::SetCandidates { home, expected, candidates })
                .await
                .unwrap();
        }
        for node in &nodes {
            let mut snapshots = node.catalog.watch_snapshot();
            snapshots.wait_for(|catalog| catalog.seals.contains_key(&dead_node)).await.unwrap();
        }
        sleep(Duration::from_millis(1)).await;
        assert_eq!(nodes[0].catalog.get_snapshot().seals[&dead_node].position, None);
        for &node in &candidates[..restart_count] {
            cluster.crash_node(node);
            cluster.get_disk(node).lose_unsynced_writes();
            cluster.start_node(node).await.unwrap();
        }
        check_script(&cluster, &format!("{}: SELECT sum(id) FROM small => [10]", candidates[0].0))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_of_three_nodes_restart_after_the_third_is_sealed() {
    let cluster = start_clique(3).await;
    cluster.crash_node(NodeId(2));
    sleep(Duration::from_secs(6)).await;
    for node in [0, 1].map(NodeId) {
        cluster.start_node(node).await.unwrap();
    }
    let script = "
        0: SELECT sum(id) FROM small => [3]
        1: CREATE TABLE other (id INTEGER) => CREATE TABLE";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn isolated_home_refuses_the_table_of_a_write_that_the_other_side_has_read() {
    let cluster = start_clique(3).await;
    // A write that directly follows another is sent without a ping.
    check_script(&cluster, "0: INSERT INTO small VALUES (-1), (1) => INSERT 0 2").await;
    for node in [1, 2].map(NodeId) {
        cluster.network.set_blocked(node, NodeId(0), true);
    }
    let script = "
        0: INSERT INTO small VALUES (100) => 40003
        1: SELECT sum(id) FROM small => [103]
        0: SET cutwise.scope = 'local' => SET
        0: SELECT sum(id) FROM small => 57P03 small
        0: SELECT count(*) FROM large => [0]";
    check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_query_is_bound_again_only_for_the_views_that_it_reads() {
    let topology =
        Topology::from_pairs(6, &[(0, 1), (0, 2), (1, 2), (2, 3), (1, 3), (3, 4), (4, 5)]);
    let cluster = TestCluster::start(topology.unwrap(), SCHEMA, 1).await.unwrap();
    let define_view = async |name: &str, offset: usize| {
        let text =
            format!("CREATE OR REPLACE VIEW {name} AS SELECT count(*) + {offset} AS n FROM small");
        cluster.run_sql(NodeId(1), &text).await.unwrap();
    };
    // SQL refuses to replace a view while a node is cut off.
    let replace_view = async |name: &str, offset: usize| {
        let catalog = cluster.get_node(NodeId(1)).unwrap().catalog.clone();
        let mut view = catalog.get_snapshot().views[name].clone();
        view.query_sql = format!("SELECT count(*) + {offset} AS n FROM small");
        catalog.propose(CatalogChange::CreateView { view, or_replace: true }).await.unwrap();
    };
    define_view("used", 1).await;
    define_view("unused", 0).await;
    sleep(Duration::from_secs(1)).await;
    cluster.network.isolate_node(NodeId(4));
    let change_views = async {
        for offset in 0..30 {
            replace_view("unused", offset).await;
            sleep(Duration::from_millis(200)).await;
        }
        cluster.network.reconnect_node(NodeId(4));
    };
    // A statement in a transaction is not retried.
    let script = "0: BEGIN => BEGIN\n0: SELECT n FROM used => [1]";
    tokio::join!(check_script(&cluster, script), change_views);

    cluster.network.isolate_node(NodeId(4));
    let change_view = async {
        sleep(Duration::from_secs(3)).await;
        replace_view("used", 2).await;
        cluster.network.reconnect_node(NodeId(4));
    };
    tokio::join!(check_script(&cluster, "0: SELECT n FROM used => [2]"), change_view);
}

/// The coordinator may have the rank's pin and rows, and may not know yet that the rank has stopped.
#[tokio::test(start_paused = true)]
async fn rank_that_loses_its_parent_fences_until_the_coordinator_knows() {
    let [coordinator, parent, writer, slow_node] = [0, 1, 2, 6].map(NodeId);
    // The lease is at least 1 s, and the write starts 100 ms after the query.
    for (is_coordinator_reachable, expected_ms) in [(true, 0..300), (false, 900..1500)] {
        let ring = (0..6).map(|node| (node, (node + 1) % 6));
        let topology = Topology::from_pairs(7, &Vec::from_iter(ring.chain([(0, 6)]))).unwrap();
        let cluster =
            TestCluster::start(topology, "CREATE TABLE small (n INTEGER)", 1).await.unwrap();
        check_script(&cluster, "0: SELECT count(*) FROM small => [0]").await;
        sleep(Duration::from_secs(5)).await;
        cluster.get_pause_switch(slow_node).set_paused(true);
        let write = async {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(cluster.get_node(writer).unwrap().executor.count_fences(), 1);
            cluster.get_pause_switch(coordinator).set_paused(!is_coordinator_reachable);
            cluster.crash_node(parent);
            let start_time = Instant::now();
            check_script(&cluster, "2: INSERT INTO small VALUES (10) => INSERT 0 1").await;
            start_time.elapsed()
        };
        let query = cluster.run_sql(coordinator, "SELECT count(*) FROM small");
        let latency = tokio::select! {
            biased;
            latency = write => latency,
            _ = query => panic!("the query ended without the slow node"),
        };
        assert!(expected_ms.contains(&latency.as_millis()), "{latency:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_coordinator_does_not_count_toward_the_time_limit() {
    let cluster = start_clique(4).await;
    for milliseconds in [0, 4, 8, 12] {
        let switch = cluster.get_pause_switch(NodeId(0));
        let query = cluster.run_sql(NodeId(0), "SELECT count(*) FROM small");
        let pause = async {
            sleep(Duration::from_millis(milliseconds)).await;
            switch.set_paused(true);
            sleep(Duration::from_secs(140)).await;
            switch.set_paused(false);
        };
        let (result, ()) = tokio::join!(switch.clone().control_future(query), pause);
        assert_eq!(result.unwrap().format_rows(), ["4"]);
        sleep(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_advises_no_filter_that_would_empty_a_table() {
    let cluster = crate::harness::start_cluster().await;
    [0, 1, 2].into_iter().for_each(|index| cluster.crash_node(NodeId(index)));
    let script = "
        3: SELECT count(*) FROM counters => 57P03 WHERE has_current_copy
        3: SELECT count(*) FROM counters, regions => 57P03 no other fragment of \"regions\", so retry
        3: SELECT id FROM counters WHERE cutwise_node = 's001' => 57P03 no other fragment of \"counters\"";
    crate::harness::check_script(&cluster, script).await;
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_fragment_counts_from_the_start_of_its_silence() {
    let cluster = start_clique(6).await;
    sleep(Duration::from_secs(30)).await;
    let (home, catalog) = (NodeId(5), cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot());
    let lost_nodes = [home, catalog.get_candidates(home)[0]];
    let coordinator = (0..).map(NodeId).find(|node| !lost_nodes.contains(node)).unwrap();
    lost_nodes.into_iter().for_each(|node| cluster.network.isolate_node(node));
    let start_time = Instant::now();
    let error = cluster.run_sql(coordinator, "SELECT sum(id) FROM small").await.unwrap_err();
    let seconds = start_time.elapsed().as_secs_f64();
    assert!(error.message.contains("reachable for 10s"), "{error}");
    assert!((10.0..11.0).contains(&seconds), "{seconds} s");
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_fragment_includes_the_detection_of_an_unsuspected_loss() {
    let topology = Topology::generate(TopologyKind::Line, 8, 1).unwrap();
    let cluster = TestCluster::start(topology, "CREATE TABLE small (id INTEGER)", 1).await.unwrap();
    cluster.run_sql(NodeId(7), "INSERT INTO small VALUES (1)").await.unwrap();
    sleep(Duration::from_secs(30)).await;
    // Only node 5 notices, and it has no link to node 7.
    [6, 7].into_iter().for_each(|index| cluster.network.isolate_node(NodeId(index)));
    let start_time = Instant::now();
    let error = cluster.run_sql(NodeId(0), "SELECT sum(id) FROM small").await.unwrap_err();
    let seconds = start_time.elapsed().as_secs_f64();
    assert!(error.message.contains("reachable for 10s"), "{error}");
    assert!((10.0..11.0).contains(&seconds), "{seconds} s");
}

#[tokio::test(start_paused = true)]
async fn analyze_does_not_share_the_refusal_of_a_background_refresh() {
    // A refresh probes the remaining copy before it is refused, which takes long on these links.
    let mut file = Topology::generate(TopologyKind::Ring, 8, 1).unwrap().to_file();
    file.links.iter_mut().for_each(|link| link.latency_ms = 100.0);
    let cluster = TestCluster::start(file.build_topology().unwrap(), SCHEMA, 1).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    let (home, catalog) = (NodeId(7), cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot());
    let lost_nodes = [home, catalog.get_candidates(home)[0]];
    let coordinator = (0..).map(NodeId).find(|node| !lost_nodes.contains(node)).unwrap();
    lost_nodes.into_iter().for_each(|node| cluster.network.isolate_node(node));
    sleep(Duration::from_secs(30)).await;
    // Some of these statements meet the background refresh of their new table.
    for index in 0..12 {
        let load = format!("CREATE TABLE t{index} (id INTEGER); INSERT INTO t{index} VALUES (1)");
        cluster.run_sql(coordinator, &load).await.unwrap();
        sleep(Duration::from_millis(12_000 + 430 * index)).await;
        cluster.run_sql(coordinator, "ANALYZE").await.unwrap();
        cluster.run_sql(coordinator, &format!("DROP TABLE t{index}")).await.unwrap();
    }
}

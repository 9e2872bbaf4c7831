//! Restarts, replacements and topology changes on a running cluster.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_engine::{StatementResult, TestCluster};
use cutwise_storage::MemoryDisk;
use cutwise_topology::{REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, Topology, TopologyFile};
use cutwise_types::{NodeId, Result, SqlState};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
pub const RING: [(usize, usize); 6] = [(0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 0)];
pub const WITHOUT_NODE_3: [(usize, usize); 5] = [(0, 1), (1, 2), (2, 4), (4, 5), (5, 0)];

pub async fn start_ring() -> TestCluster {
    let topology = Topology::from_pairs(6, &RING).unwrap();
    TestCluster::start(topology, "CREATE TABLE events (id TEXT)", 1).await.unwrap()
}

/// Applies the topology that has the links `pairs` and only their nodes.
pub async fn apply_links(
    cluster: &TestCluster,
    pairs: &[(usize, usize)],
    option: &str,
) -> Result<StatementResult> {
    let mut file = TopologyFile::from_pairs(9, pairs, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY);
    file.nodes.retain(|node| {
        file.links.iter().any(|link| [&link.source, &link.target].contains(&&node.id))
    });
    let json = file.build_topology()?.to_json();
    cluster.run_sql(NodeId(0), &format!("ALTER CLUSTER SET TOPOLOGY '{json}' {option}")).await
}

#[derive(Default)]
struct History {
    /// Includes the writes that are in flight or have an unknown outcome.
    possible: BTreeSet<String>,
    acknowledged: BTreeSet<String>,
    answer_count: usize,
    refusal_count: usize,
}

async fn check_query(cluster: &TestCluster, node: NodeId, history: &Mutex<History>) -> Result<()> {
    let acknowledged = history.lock().acknowledged.clone();
    let rows = cluster.run_sql(node, "SELECT id FROM events").await?.format_rows();
    let ids = BTreeSet::from_iter(rows.iter().cloned());
    assert_eq!(ids.len(), rows.len(), "a row was returned twice");
    assert_eq!(acknowledged.difference(&ids).next(), None, "an acknowledged row is missing");
    assert_eq!(ids.difference(&history.lock().possible).next(), None, "a refused row is visible");
    Ok(())
}

/// Writes and queries on `node` whenever it runs. Never returns.
async fn generate_load(cluster: &TestCluster, node: NodeId, history: &Mutex<History>) {
    for sequence in 0.. {
        sleep(SECOND / 4).await;
        let Some(running) = cluster.get_node(node) else { continue };
        running.catalog.wait_until_synchronized().await;
        let id = format!("{}-{sequence}", node.0);
        history.lock().possible.insert(id.clone());
        let statement = format!("INSERT INTO events VALUES ('{id}')");
        let work = async {
            match cluster.run_sql(node, &statement).await {
                Ok(_) => history.lock().acknowledged.insert(id),
                Err(error) => {
                    error.state == SqlState::UNAVAILABLE && history.lock().possible.remove(&id)
                }
            };
            match check_query(cluster, node, history).await {
                Ok(()) => history.lock().answer_count += 1,
                Err(_) => history.lock().refusal_count += 1,
            }
        };
        tokio::select! {
            biased;
            () = running.shutdown.cancelled() => {}
            () = work => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn maintenance_under_load_loses_no_write_and_gives_no_wrong_answer() {
    let (cluster, history) = (start_ring().await, Mutex::default());
    let maintenance = async {
        for (node, is_replaced) in
            (0..6).map(|index| (NodeId(index), false)).chain([(NodeId(4), true)])
        {
            sleep(SECOND).await;
            cluster.crash_node(node);
            if is_replaced {
                cluster.get_disk(node).restore_image(MemoryDisk::new().take_image());
            }
            sleep(SECOND).await;
            cluster.start_node(node).await.unwrap();
            cluster.wait_until_ready().await;
        }
        apply_links(&cluster, &WITHOUT_NODE_3, "").await.unwrap();
        cluster.crash_node(NodeId(3));
        let with_node_6 = [&WITHOUT_NODE_3[..], &[(0, 6), (1, 6)]].concat();
        apply_links(&cluster, &with_node_6, "").await.unwrap();
        cluster.start_joining_node(NodeId(6)).await.unwrap();
        cluster.wait_until_ready().await;
        apply_links(&cluster, &with_node_6[1..], "").await.unwrap();
        sleep(15 * SECOND).await;
    };
    let load =
        join_all([0, 1, 2, 4, 5, 6].map(|index| generate_load(&cluster, NodeId(index), &history)));
    tokio::select! {
        biased;
        () = maintenance => {}
        _ = load => {}
    }
    // The rows of node 1 are now read from the replicas that replaced its first ones.
    cluster.crash_node(NodeId(1));
    check_query(&cluster, NodeId(6), &history).await.unwrap();
    let history = history.lock();
    assert!(history.acknowledged.iter().any(|id| id.starts_with("6-")));
    assert!(history.answer_count > 200, "{} answers", history.answer_count);
    assert_eq!(history.refusal_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_rows_is_removed_only_by_force() {
    let cluster = start_ring().await;
    cluster.run_sql(NodeId(3), "INSERT INTO events VALUES ('a'), ('b')").await.unwrap();
    let error = apply_links(&cluster, &WITHOUT_NODE_3, "").await.unwrap_err();
    assert!(
        error.message.contains("s003: removing it discards its rows (2 in \"events\")"),
        "{error}"
    );
    cluster.run_sql(NodeId(3), "INSERT INTO events VALUES ('c')").await.unwrap();

    cluster.crash_node(NodeId(3));
    let error = apply_links(&cluster, &WITHOUT_NODE_3, "").await.unwrap_err();
    assert_eq!(error.state, SqlState::UNAVAILABLE);
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's003'").await.unwrap();
    apply_links(&cluster, &WITHOUT_NODE_3, "FORCE").await.unwrap();
    let result = cluster.run_sql(NodeId(2), "SELECT count(*) FROM events").await;
    assert_eq!(result.unwrap().format_rows(), ["0"]);
}

#[tokio::test(start_paused = true)]
async fn a_write_and_the_removal_of_its_node_never_both_succeed() {
    for delay_ms in (0..200).step_by(10) {
        let cluster = start_ring().await;
        sleep(10 * SECOND).await;
        let write = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.run_sql(NodeId(3), "INSERT INTO events VALUES ('a')").await
        };
        let (write, removal) = tokio::join!(write, apply_links(&cluster, &WITHOUT_NODE_3, ""));
        assert_ne!(write.is_ok(), removal.is_ok(), "{delay_ms} ms: {write:?} {removal:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_takes_writes_again_after_its_removal_was_refused() {
    let cluster = TestCluster::start(
        Topology::from_pairs(7, &[&RING[..], &[(0, 6)]].concat()).unwrap(),
        "CREATE TABLE events (id TEXT)",
        1,
    )
    .await
    .unwrap();
    cluster.run_sql(NodeId(6), "INSERT INTO events VALUES ('a')").await.unwrap();
    let error = apply_links(&cluster, &WITHOUT_NODE_3, "").await.unwrap_err();
    assert!(error.message.contains("s006: removing it"), "{error}");
    sleep(20 * SECOND).await;
    cluster.run_sql(NodeId(3), "INSERT INTO events VALUES ('b')").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_change_must_keep_a_path_to_every_node() {
    let cluster = start_ring().await;
    let error = apply_links(&cluster, &[&WITHOUT_NODE_3[..], &[(0, 3)]].concat(), "FORCE")
        .await
        .unwrap_err();
    assert!(error.message.contains("only new links would lead to node s003"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_new_node_takes_no_write_while_another_node_may_not_know_of_it() {
    let cluster = start_ring().await;
    // Each is a candidate of the other, so neither can be sealed.
    cluster.network.isolate_node(NodeId(3));
    cluster.network.isolate_node(NodeId(4));
    sleep(10 * SECOND).await;
    apply_links(&cluster, &[&RING[..], &[(0, 6)]].concat(), "").await.unwrap();
    cluster.start_joining_node(NodeId(6)).await.unwrap();
    cluster.get_node(NodeId(6)).unwrap().catalog.wait_until_synchronized().await;
    let insert = "INSERT INTO events VALUES ('a')";
    let error = cluster.run_sql(NodeId(6), insert).await.unwrap_err();
    assert!(error.message.contains("not yet known to every other node"), "{error}");

    // An outage that is long enough for a seal does not end the check either.
    cluster.crash_node(NodeId(6));
    sleep(10 * SECOND).await;
    cluster.start_node(NodeId(6)).await.unwrap();
    let error = cluster.run_sql(NodeId(6), insert).await.unwrap_err();
    assert!(error.message.contains("not yet known to every other node"), "{error}");

    cluster.network.heal_all();
    cluster.run_sql(NodeId(6), insert).await.unwrap();
    let result = cluster.run_sql(NodeId(3), "SELECT id FROM events").await.unwrap();
    assert_eq!(result.format_rows(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_node_waits_for_a_sealed_node_unless_that_is_declared_lost() {
    let cluster = start_ring().await;
    cluster.network.isolate_node(NodeId(3));
    sleep(10 * SECOND).await;
    assert!(
        cluster.get_node(NodeId(0)).unwrap().catalog.get_snapshot().seals.contains_key(&NodeId(3))
    );
    let links = [&RING[..], &[(0, 6)]].concat();
    apply_links(&cluster, &links, "").await.unwrap();
    cluster.start_joining_node(NodeId(6)).await.unwrap();
    cluster.get_node(NodeId(6)).unwrap().catalog.wait_until_synchronized().await;
    let insert = "INSERT INTO events VALUES ('a')";
    let error = cluster.run_sql(NodeId(6), insert).await.unwrap_err();
    assert!(error.message.contains("not yet known to every other node"), "{error}");

    cluster.crash_node(NodeId(3));
    cluster.run_sql(NodeId(0), "ALTER CLUSTER DECLARE LOST 's003'").await.unwrap();
    cluster.run_sql(NodeId(6), insert).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn adding_a_node_refuses_no_query_in_either_order() {
    let links = [&RING[..], &[(0, 6), (3, 6)]].concat();
    for starts_first in [false, true] {
        let cluster = start_ring().await;
        let history = Mutex::default();
        let add_node = async {
            let topology = Arc::new(Topology::from_pairs(7, &links).unwrap());
            for is_start in [starts_first, !starts_first] {
                match is_start {
                    true => cluster.start_new_node(NodeId(6), topology.clone()).await.unwrap(),
                    false => drop(apply_links(&cluster, &links, "").await.unwrap()),
                }
                sleep(12 * SECOND).await;
                cluster.run_sql(NodeId(1), "ANALYZE").await.unwrap();
            }
            let _ = tokio::time::timeout(2 * SECOND, generate_load(&cluster, NodeId(6), &history))
                .await;
        };
        let load = join_all([0, 4].map(|index| generate_load(&cluster, NodeId(index), &history)));
        tokio::select! { biased; _ = load => {}, () = add_node => {} }
        let history = history.lock();
        assert!(history.acknowledged.contains("6-0"));
        assert_eq!(history.refusal_count, 0, "starts_first is {starts_first}");
    }
}

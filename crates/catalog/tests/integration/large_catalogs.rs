//! Large changes and catalogs on links of 2 Mbit/s must not keep queries from the links.

use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::View;
use cutwise_disk::Disk;
use cutwise_transport::{Class, Service};
use tokio::time::{Instant, sleep, timeout};

use crate::replication::Cluster;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
/// On the paused clock, a query's message waits at most this long on any link.
const MAX_QUERY_DELAY: Duration = Duration::from_secs(3);

fn create_view(name: &str, byte_count: usize) -> CatalogChange {
    let (name, query_sql) = (name.to_owned(), "x".repeat(byte_count));
    let view = View { name, environment: None, query_sql, dependencies: Vec::new() };
    CatalogChange::CreateView { view, or_replace: false }
}

/// Runs `work`, and checks meanwhile that every link keeps delivering the messages of queries.
async fn check_query_delays<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let probes = cluster.meshes.iter().map(|(&node, mesh)| async move {
        let mut messages = mesh.subscribe(Service::JOB);
        for flow in 0.. {
            for &neighbour in mesh.get_topology().get_neighbours(node) {
                let payload = Bytes::from_static(b"query");
                let class = Class::Query { flow };
                if cluster.meshes[&neighbour].send(node, Service::JOB, class, payload).is_ok() {
                    let arrival = timeout(MAX_QUERY_DELAY, messages.recv()).await;
                    assert!(arrival.is_ok(), "the link from {neighbour:?} to {node:?} is blocked");
                }
            }
            sleep(SECOND / 4).await;
        }
    });
    tokio::select! {
        biased;
        output = work => output,
        _ = futures::future::join_all(probes) => unreachable!(),
    }
}

async fn wait_for_replication(cluster: &Cluster, version: u64) {
    let deadline = Instant::now() + 120 * SECOND;
    while cluster.running.values().any(|(catalog, _)| catalog.get_snapshot().version < version) {
        assert!(Instant::now() < deadline, "a node lacks version {version}");
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_change_commits_while_queries_continue() {
    for (kind, node_count) in [(TopologyKind::Ring, 8), (TopologyKind::Line, 16)] {
        let cluster = Cluster::start(kind, node_count).await;
        cluster.propose(create_table("before")).await.unwrap();
        let work = async {
            let snapshot = cluster.propose(create_view("large", 1_000_000)).await.unwrap();
            wait_for_replication(&cluster, snapshot.version).await;
            sleep(30 * SECOND).await;
            cluster.propose(create_table("after")).await.unwrap();
        };
        check_query_delays(&cluster, work).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_above_the_limit_is_refused_at_once() {
    let cluster = Cluster::start(TopologyKind::Ring, 3).await;
    let before = cluster.propose(create_table("before")).await.unwrap();
    let start_time = Instant::now();
    let error = cluster.propose(create_view("large", 3_500_000)).await.unwrap_err();
    assert_eq!((error.state, start_time.elapsed()), (SqlState::LIMIT_EXCEEDED, Duration::ZERO));
    assert_eq!(cluster.check_agreement().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_voter_recovers_a_large_catalog_while_queries_continue() {
    for (kind, node_count, view_count, keeps_disk) in [
        (TopologyKind::Ring, 8, 45, true),
        (TopologyKind::Line, 3, 280, false),
        (TopologyKind::Grid, 640, 45, true),
    ] {
        let mut cluster = Cluster::start(kind, node_count).await;
        for index in 0..view_count {
            cluster.propose(create_view(&format!("v{index}"), 10_000)).await.unwrap();
        }
        let voter = cluster.genesis.voters.first().unwrap();
        cluster.running.remove(&voter);
        if !keeps_disk {
            cluster.disks.remove(&voter);
        }
        sleep(6 * SECOND).await;
        let version = cluster.propose(create_table("missed")).await.unwrap().version;
        cluster.start_node(voter).await;
        let work = async {
            wait_for_replication(&cluster, version).await;
            sleep(30 * SECOND).await;
        };
        check_query_delays(&cluster, work).await;
        cluster.propose(create_table("latest_table")).await.unwrap();
        sleep(5 * SECOND).await;
        let log = cluster.disks[&voter].read_file("catalog-consensus").unwrap().unwrap();
        assert!(
            String::from_utf8_lossy(&log).contains("latest_table"),
            "the voter has not resumed"
        );
    }
}

//! Random outages of single nodes and links that leave every fragment readable.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use cutwise_engine::TestCluster;
use cutwise_topology::{Graph, Outages};
use cutwise_types::{NodeId, NodeSet};
use futures::future::try_join_all;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

const OUTAGE_SECONDS: [f64; 4] = [0.25, 1.0, 3.0, 6.0];
/// No outage starts near a node until it has been back for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
/// Nodes at this distance hold no copies of the same fragment.
const MIN_HOP_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum OutageKind {
    Kill,
    EmptyDisk,
    Pause,
    Isolation,
}

/// Tries to start one outage in each of `second_count` seconds, and returns how many it started.
pub async fn inject_outages(cluster: &TestCluster, second_count: u64, seed: u64) -> Result<usize> {
    let unavailable_nodes = &RefCell::new(NodeSet::new());
    let outages = (0..second_count).map(|second| async move {
        use OutageKind::{EmptyDisk, Isolation, Kill, Pause};
        let random = &mut ChaCha8Rng::seed_from_u64(seed << 16 | second);
        sleep(Duration::from_secs(second)).await;
        let Some(node) = choose_node(cluster, &unavailable_nodes.borrow(), random) else {
            return anyhow::Ok(0);
        };
        unavailable_nodes.borrow_mut().insert(node);
        let kinds = [Kill, Kill, Kill, Kill, EmptyDisk, EmptyDisk, Pause, Pause, Isolation];
        let (kind, seconds) =
            kinds.choose(random).zip(OUTAGE_SECONDS.choose(random)).expect("both have elements");
        run_outage(cluster, node, *kind, Duration::from_secs_f64(*seconds)).await?;
        sleep(RECOVERY_TIME).await;
        unavailable_nodes.borrow_mut().remove(node);
        Ok(1)
    });
    Ok(try_join_all(outages).await?.into_iter().sum())
}

/// Silences one link for a second in every two. Both of its ends have two other links.
pub async fn flap_links(cluster: &TestCluster, seed: u64) -> Infallible {
    let (topology, random) = (&cluster.genesis.topology, &mut ChaCha8Rng::seed_from_u64(seed));
    let links = topology.get_links().iter().map(|link| [link.source, link.target]);
    let links = links.filter(|ends| ends.iter().all(|&end| topology.get_neighbours(end).len() > 2));
    loop {
        let ends = links.clone().choose(random);
        for is_blocked in [true, false] {
            for [first, second] in ends.into_iter().flat_map(|ends| [ends, [ends[1], ends[0]]]) {
                cluster.network.set_blocked(first, second, is_blocked);
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}

fn choose_node(
    cluster: &TestCluster,
    unavailable_nodes: &NodeSet,
    random: &mut impl Rng,
) -> Option<NodeId> {
    let topology = &cluster.genesis.topology;
    let graph = Graph::new(topology);
    let is_eligible = |&node: &NodeId| {
        let dead_nodes = unavailable_nodes.union(&NodeSet::single(node));
        let rest = Graph::with_outages(topology, &Outages { dead_nodes, ..Outages::default() });
        unavailable_nodes
            .iter()
            .all(|other| graph.get_hop_count(node, other) >= Some(MIN_HOP_COUNT))
            && rest.list_reachable(topology.get_neighbours(node)[0]) == *rest.get_nodes()
    };
    graph.get_nodes().iter().filter(is_eligible).choose(random)
}

async fn run_outage(
    cluster: &TestCluster,
    node: NodeId,
    kind: OutageKind,
    duration: Duration,
) -> Result<()> {
    tracing::info!(?node, ?kind, ?duration, "starting an outage");
    match kind {
        OutageKind::Kill | OutageKind::EmptyDisk => {
            cluster.crash_node(node);
            if kind == OutageKind::EmptyDisk {
                cluster.get_disk(node).restore_image(Default::default());
            }
            sleep(duration).await;
            cluster.start_node(node).await?;
        }
        OutageKind::Pause => {
            cluster.get_pause_switch(node).set_paused(true);
            sleep(duration).await;
            cluster.get_pause_switch(node).set_paused(false);
        }
        OutageKind::Isolation => {
            cluster.network.isolate_node(node);
            sleep(duration).await;
            cluster.network.reconnect_node(node);
        }
    }
    Ok(())
}

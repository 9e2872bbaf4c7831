//! Decides when nodes without a catalog may found a new cluster.
//!
//! They may instead be added or replaced nodes of an existing one, whose files lack its id. That is
//! ruled out if they reach every node. Otherwise they first give the missing nodes time to connect.

use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_transport::{Class, ClusterIdentity, Service};
use tokio::time::{Instant, sleep, timeout};

use crate::history::{History, Update};

const FOUNDING_DELAY: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_DELAY: Duration = Duration::from_secs(5);

fn is_new_node(history: &History) -> bool {
    !history.is_established() && history.mesh.get_identity() == ClusterIdentity::Unknown
}

/// Returns true once this node may take part in founding a cluster, or false once it belongs to one.
pub(crate) async fn decide_on_founding(history: &History) -> bool {
    let (mut link_states, mut identities) =
        (history.mesh.watch_link_state(), history.mesh.watch_identity());
    while is_new_node(history) {
        let nodes = history.get_snapshot().topology.list_nodes();
        if !history.reaches_majority() {
            history.delay_founding();
        }
        if nodes.is_subset(link_states.borrow_and_update().get_reachable_nodes())
            || history.founding_delay_start.lock().elapsed() >= FOUNDING_DELAY
        {
            return true;
        }
        tokio::select! {
            biased;
            Ok(()) = link_states.changed() => {}
            Ok(()) = identities.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
    }
    false
}

/// Keeps the voters from founding a cluster while a neighbour belongs to one that this node cannot join.
pub(crate) async fn report_unproven_clusters(history: Arc<History>) {
    let (mesh, start_time, mut logged_cluster) = (&history.mesh, Instant::now(), None);
    while timeout(POLL_INTERVAL, history.wait_until_established()).await.is_err() {
        let Some((neighbour, id)) = mesh.find_unproven_cluster() else { continue };
        let (snapshot, payload) =
            (history.get_snapshot(), encode_message(&Update::UnprovenCluster));
        for voter in snapshot.voters.iter() {
            let _ = mesh.send(voter, Service::CATALOG, Class::Control, payload.clone());
        }
        if start_time.elapsed() >= WARNING_DELAY && logged_cluster.replace(id) != Some(id) {
            let name = snapshot.topology.get_name(neighbour);
            tracing::warn!(
                "neighbour {name} belongs to cluster {id}, but reaches too few of its catalog \
                 voters, so this node neither joins that cluster nor founds a new one; to join it, \
                 start more of its nodes or add \"cluster_id\": \"{id}\" to this node's topology \
                 file; to install a new cluster, empty the data directory of {name}"
            );
        }
    }
}

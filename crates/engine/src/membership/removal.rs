//! Stops the writes of nodes before their removal.
//!
//! The write block is in the catalog, so it outlasts a restart and the loss of a disk. Only a change
//! of the topology ends it, and that change either is the removal or makes the removal fail.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_types::{Error, NodeSet, Result, SqlState};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::service::Request;
use super::{REQUEST_TIMEOUT, send_request, suggest_force};
use crate::Node;
use crate::catalog_barrier::run_catalog_barrier;

/// How long a leaving node waits for its removal before it cancels it.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(15);

/// Succeeds if `nodes` have no rows and can get none while the topology is that of `previous`.
pub(super) async fn prepare_removal(
    node: &Node,
    previous: &CatalogSnapshot,
    nodes: &NodeSet,
) -> Result<()> {
    let expected_topology_version = previous.topology_version;
    let change = CatalogChange::BeginRemoval { expected_topology_version, nodes: nodes.clone() };
    let version = node.catalog.propose(change).await?.version;
    let report = run_catalog_barrier(node, version).await;
    let confirmed_homes = &report.list_confirmed_homes(&node.catalog.get_snapshot());
    let check_home = |home| async move {
        let result = if confirmed_homes.contains(home) {
            send_request::<()>(node, home, Request::CheckEmpty, REQUEST_TIMEOUT).await
        } else {
            let message = format!("it or its replicas have not stored catalog version {version}");
            Err(Error::new(SqlState::UNAVAILABLE, message))
        };
        let name = previous.topology.get_name(home);
        result.map_err(|error| suggest_force(error.add_context(format_args!("node {name}"))))
    };
    let result = try_join_all(nodes.iter().map(check_home)).await;
    if result.is_err() {
        cancel_removal(node, previous).await;
    }
    result.map(drop)
}

/// Commits the unchanged topology of `catalog` as its successor.
async fn cancel_removal(node: &Node, catalog: &CatalogSnapshot) {
    let change = CatalogChange::SetTopology {
        expected_topology_version: catalog.topology_version,
        topology: catalog.topology.clone(),
    };
    if let Err(error) = node.catalog.propose(change).await {
        tracing::debug!(%error, "cannot cancel a removal");
    }
}

/// Lets this node take writes again if the coordinator of its removal has failed.
pub(crate) async fn cancel_abandoned_removals(node: Node) {
    let mut snapshots = node.catalog.watch_snapshot();
    let is_leaving = |catalog: &CatalogSnapshot| catalog.leaving_nodes.contains(node.get_id());
    while let Ok(catalog) =
        snapshots.wait_for(|catalog| is_leaving(catalog)).await.map(|catalog| catalog.clone())
    {
        let change = snapshots.wait_for(|next| next.topology_version > catalog.topology_version);
        if timeout(REMOVAL_TIMEOUT, change).await.is_err() {
            cancel_removal(&node, &catalog).await;
        }
    }
}

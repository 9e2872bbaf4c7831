//! Stops the writes of nodes before their removal.
//!
//! The write block is in the catalog, so it outlasts a restart and the loss of a disk. Only a change
//! of the topology ends it, and that change either is the removal or makes the removal fail.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RecoveryChange};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use futures::future::try_join_all;
use tokio::time::timeout;

use super::node_state::{NodeState, classify_node, describe_unreachable_nodes};
use super::service::Request;
use super::{REQUEST_TIMEOUT, send_request, suggest_force};
use crate::Member;
use crate::abandoned_transactions::wait_for_lost_transactions;
use crate::catalog_barrier::run_catalog_barrier;

/// How long a leaving node waits for its removal before it cancels it.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(15);

/// Succeeds if `nodes` can neither acknowledge a write while the topology is that of `previous`, nor
/// answer a query after its change. That change must be in one batch with the returned guards.
pub(super) async fn prepare_forced_removal(
    node: &Member,
    previous: &CatalogSnapshot,
    nodes: &NodeSet,
) -> Result<Vec<CatalogChange>> {
    let list_active_nodes = |catalog: &CatalogSnapshot| -> NodeSet {
        let may_answer = |&home: &NodeId| {
            matches!(classify_node(catalog, home), NodeState::Active | NodeState::Sealed)
        };
        nodes.iter().filter(may_answer).collect()
    };
    let silent_nodes =
        list_active_nodes(previous).difference(node.mesh.get_link_state().get_reachable_nodes());
    if !silent_nodes.is_empty() {
        let cause = describe_unreachable_nodes(previous, &silent_nodes);
        let message = format!("removed nodes could still take writes or answer queries: {cause}");
        return Err(Error::new(SqlState::UNAVAILABLE, message));
    }
    // A node cannot be leaving while it has a prepared transaction, so its seal blocks it instead.
    let coordinators = wait_for_lost_transactions(node, nodes).await;
    let catalog = begin_removal(node, previous, &nodes.difference(&coordinators)).await?;
    let guards = Vec::from_iter(coordinators.iter().map(|home| {
        let seal_version = previous.seals.get(&home).map_or(0, |seal| seal.version);
        let handover_version = catalog.get_handover_version(home);
        RecoveryChange::ExpectSeal { seal_version, handover_version }.apply_to(home)
    }));
    let active_nodes = list_active_nodes(&catalog);
    let inform = |home| send_request::<()>(node, home, Request::ReceiveCatalog, REQUEST_TIMEOUT);
    let result = try_join_all(active_nodes.iter().map(inform)).await;
    if result.is_err() {
        cancel_removal(node, previous).await;
    }
    result.map(|_| guards)
}

impl Member {
    /// Fails if `catalog` has this node as leaving, because the removal may have been committed since.
    /// A statement skips this check once the voters have confirmed its catalog.
    pub fn check_not_leaving(&self, catalog: &CatalogSnapshot) -> Result<()> {
        if !catalog.leaving_nodes.contains(self.get_id()) {
            return Ok(());
        }
        let message = format!("node {} may have been removed from the cluster", self.get_name());
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }
}

async fn begin_removal(
    node: &Member,
    previous: &CatalogSnapshot,
    nodes: &NodeSet,
) -> Result<Arc<CatalogSnapshot>> {
    let expected_topology_version = previous.topology_version;
    let change = CatalogChange::BeginRemoval { expected_topology_version, nodes: nodes.clone() };
    node.catalog.propose(change).await
}

/// Succeeds if `nodes` have no rows and are the only replica of no write, and if that lasts while the
/// topology is that of `previous`.
pub(super) async fn prepare_removal(
    node: &Member,
    previous: &CatalogSnapshot,
    nodes: &NodeSet,
) -> Result<()> {
    let catalog = &begin_removal(node, previous, nodes).await?;
    let version = catalog.version;
    let report = run_catalog_barrier(node, version).await;
    let confirmed_homes = &report.list_confirmed_homes(&node.catalog.get_snapshot());
    let check_home = |home| async move {
        // An unstarted node has served no row, but one that runs may be about to serve seeded rows.
        let is_unstarted = classify_node(catalog, home) == NodeState::Unstarted;
        let result = if is_unstarted && !node.mesh.is_reachable(home) {
            Ok(())
        } else if catalog.list_incomplete_homes().contains(home) {
            let message = format!(
                "a lost disk may have acknowledged rows of it; start the lost nodes with their data \
                 directories, or if those are gone, run `cutwise recover --acknowledge-loss {}`",
                catalog.topology.get_name(home)
            );
            Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
        } else if confirmed_homes.contains(home) {
            send_request::<()>(node, home, Request::CheckEmpty, REQUEST_TIMEOUT).await
        } else {
            let message = format!("it or its replicas have not stored catalog version {version}");
            Err(Error::new(SqlState::UNAVAILABLE, message))
        };
        result.map_err(|error| describe_risk(previous, home, error))
    };
    let result = match try_join_all(nodes.iter().map(check_home)).await {
        Ok(_) => check_remaining_replicas(node, nodes).await,
        Err(error) => Err(error),
    };
    if result.is_err() {
        cancel_removal(node, previous).await;
    }
    result
}

/// A home that knows of the removal sends the leaving `nodes` no further entry. This checks that it
/// has another replica of the earlier ones.
async fn check_remaining_replicas(node: &Member, nodes: &NodeSet) -> Result<()> {
    let catalog = &node.catalog.get_snapshot();
    let loses_replica = |&home: &NodeId| {
        catalog.get_candidates(home).iter().any(|&candidate| nodes.contains(candidate))
    };
    let check_home = |home| async move {
        let mut candidates = catalog.get_candidates(home).to_vec();
        candidates.retain(|&candidate| !nodes.contains(candidate));
        let request = Request::CheckReplicas { candidates };
        let result = send_request::<()>(node, home, request, REQUEST_TIMEOUT).await;
        result.map_err(|error| describe_risk(catalog, home, error))
    };
    let homes = catalog.list_started_nodes().difference(nodes);
    let checks: Vec<_> = homes.iter().filter(loses_replica).map(check_home).collect();
    try_join_all(checks).await.map(drop)
}

fn describe_risk(catalog: &CatalogSnapshot, home: NodeId, error: Error) -> Error {
    suggest_force(error.add_context(format_args!("node {}", catalog.topology.get_name(home))))
}

/// Commits the unchanged topology of `catalog` as its successor.
async fn cancel_removal(node: &Member, catalog: &CatalogSnapshot) {
    let change = CatalogChange::SetTopology {
        expected_topology_version: catalog.topology_version,
        topology: catalog.topology.clone(),
    };
    if let Err(error) = node.catalog.propose(change).await {
        tracing::debug!(%error, "cannot cancel a removal");
    }
}

/// Lets this node take writes again if the coordinator of its removal has failed.
pub(crate) async fn cancel_abandoned_removals(node: Member) {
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

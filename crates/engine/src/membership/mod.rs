//! Changes the topology of a running cluster without losing rows.

mod removal;
mod service;

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_topology::{Graph, Outages, Topology};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use futures::future::try_join_all;
use serde::de::DeserializeOwned;

pub(crate) use self::removal::cancel_abandoned_removals;
use self::removal::prepare_removal;
use self::service::Request;
pub(crate) use self::service::serve_membership_requests;
use crate::catalog_barrier::run_catalog_barrier;
use crate::{Node, ResultSet, Session, StatementResult, TransactionStatus};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

impl Session {
    pub(crate) fn show_topology(&self) -> StatementResult {
        let rows =
            ResultSet::from_text_rows(["topology"], [[self.get_catalog().topology.to_json()]]);
        StatementResult { tag: "SHOW".into(), rows: Some(rows) }
    }

    /// If `is_forced`, a risk of data loss is a notice instead of an error.
    pub(crate) async fn set_topology(
        &mut self,
        json: String,
        is_forced: bool,
    ) -> Result<StatementResult> {
        if self.transaction.status != TransactionStatus::Idle || !self.transaction.writes.is_empty()
        {
            return Err(Error::unsupported("ALTER CLUSTER in a transaction"));
        }
        let node = &self.node;
        let previous = node.catalog.refresh().await?;
        let current = previous.topology.clone();
        let parse = move || current.apply_file(&Topology::parse_json(&json)?.to_file());
        let topology = Arc::new(run_compute(parse).await?);
        check_transition(node.get_id(), &previous.topology, &topology)?;
        let checks = list_safety_checks(&previous, &topology);
        let removed_nodes = previous.topology.list_nodes().difference(&topology.list_nodes());
        let change = CatalogChange::SetTopology {
            expected_topology_version: previous.topology_version,
            topology,
        };
        previous.apply_change(&change)?;

        for (target, request) in checks {
            if let Err(error) = send_request::<()>(node, target, request, REQUEST_TIMEOUT).await {
                let risk =
                    error.add_context(format_args!("node {}", previous.topology.get_name(target)));
                if !is_forced {
                    return Err(suggest_force(risk));
                }
                self.notices.push(format!("overridden by FORCE: {risk}"));
            }
        }
        // Leaving nodes stop their writes only after every other check has passed.
        if !is_forced && !removed_nodes.is_empty() {
            prepare_removal(node, &previous, &removed_nodes).await?;
        }
        let next = node.catalog.propose(change).await?;
        // Afterwards no reachable node leaves a new node out of its queries.
        run_catalog_barrier(node, next.version).await;
        if is_forced {
            self.admit_joining_nodes(&next).await?;
        }
        Ok(StatementResult::from_tag("ALTER CLUSTER"))
    }

    /// Lets the joining nodes take writes although an unreachable node does not know of them.
    async fn admit_joining_nodes(&mut self, catalog: &CatalogSnapshot) -> Result<()> {
        let (joining_nodes, others): (Vec<_>, Vec<_>) =
            catalog.topology.list_nodes().iter().partition(|&node| catalog.is_joining(node));
        let Some(&unreachable) = others.iter().find(|&&node| !self.node.mesh.is_reachable(node))
        else {
            return Ok(());
        };
        for node in joining_nodes {
            let started = self.node.catalog.propose(CatalogChange::MarkStarted { node }).await?;
            run_catalog_barrier(&self.node, started.version).await;
            self.node
                .catalog
                .propose(CatalogChange::SetRetired { node, is_retired: false })
                .await?;
            self.notices.push(format!(
                "overridden by FORCE: if the unreachable node {} is running, its queries leave out node {}",
                catalog.topology.get_name(unreachable),
                catalog.topology.get_name(node)
            ));
        }
        Ok(())
    }
}

fn suggest_force(risk: Error) -> Error {
    Error::new(risk.state, format!("{risk}; FORCE overrides this check"))
}

/// The change itself reaches the nodes over the links that both topologies have.
fn check_transition(coordinator: NodeId, previous: &Topology, next: &Topology) -> Result<()> {
    if !next.contains(coordinator) {
        let message =
            format!("connect to another node to remove node {}", previous.get_name(coordinator));
        return Err(Error::new(SqlState::INVALID_PARAMETER, message));
    }
    let links = previous.get_links().iter().map(|link| (link.source, link.target));
    let removed = Outages {
        dead_nodes: previous.list_nodes().difference(&next.list_nodes()),
        dead_links: links
            .filter(|&(source, target)| next.find_link(source, target).is_none())
            .collect(),
        ..Outages::default()
    };
    let common = Graph::with_outages(previous, &removed);
    let Some(isolated) = common.get_nodes().difference(&common.list_reachable(coordinator)).first()
    else {
        return Ok(());
    };
    let name = previous.get_name(isolated);
    let message = format!(
        "only new links would lead to node {name}; add them first, then remove the old ones"
    );
    Err(Error::new(SqlState::INVALID_PARAMETER, message))
}

/// Returns a request for each home that loses a replica, and then for each node that leaves.
fn list_safety_checks(previous: &CatalogSnapshot, next: &Topology) -> Vec<(NodeId, Request)> {
    let (mut checks, mut departures) = (Vec::new(), Vec::new());
    for home in previous.topology.list_nodes().iter() {
        let mut candidates = previous.get_candidates(home).to_vec();
        candidates.retain(|&candidate| next.find_link(home, candidate).is_some());
        if !next.contains(home) {
            departures.push((home, Request::CheckEmpty));
        } else if candidates != previous.get_candidates(home) {
            checks.push((home, Request::CheckReplicas { candidates }));
        }
    }
    checks.append(&mut departures);
    checks
}

/// Ends the joining state of `new_node` once every other node knows of it. That includes the sealed
/// nodes, which may be answering queries behind a partition.
pub(crate) async fn finish_joining(
    node: &Node,
    catalog: &CatalogSnapshot,
    new_node: NodeId,
) -> Result<()> {
    let nodes = catalog.topology.list_nodes();
    let homes = nodes.difference(&NodeSet::single(new_node));
    if let Some(home) = homes.iter().find(|&home| !node.mesh.is_reachable(home)) {
        let message = format!("node {} is unreachable", catalog.topology.get_name(home));
        return Err(Error::new(SqlState::UNAVAILABLE, message));
    }
    if catalog.unstarted_nodes.contains(new_node) {
        node.store.pin(new_node, &[], None).await?;
        node.catalog.propose(CatalogChange::MarkStarted { node: new_node }).await?;
    }
    // A reply is lost if its sender has no route to this node yet, so the timeout is short.
    let timeout = node.store.get_max_lease();
    try_join_all(
        homes.iter().map(|home| send_request::<()>(node, home, Request::ConfirmCatalog, timeout)),
    )
    .await?;
    let change = CatalogChange::SetRetired { node: new_node, is_retired: false };
    node.catalog.propose(change).await.map(drop)
}

pub(crate) async fn read_wall_clock(node: &Node, peer: NodeId) -> Result<i64> {
    send_request(node, peer, Request::ReadClock, node.store.get_max_lease()).await
}

async fn send_request<T: DeserializeOwned>(
    node: &Node,
    target: NodeId,
    request: Request,
    timeout: Duration,
) -> Result<T> {
    let payload = encode_message(&(node.catalog.get_snapshot().version, request));
    let reply = node.mesh.call(target, Service::OPERATIONS, Class::Write, payload, timeout);
    decode_message(&reply.await?)?
}

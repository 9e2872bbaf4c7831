//! Changes the topology of a running cluster without losing rows.

mod joining;
mod node_list;
mod node_state;
mod removal;
mod running_nodes;
mod service;
mod upgraded_joins;

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_runtime::{decode_message, encode_message, run_compute};
use cutwise_topology::{Graph, Outages, Topology};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use serde::de::DeserializeOwned;

use self::joining::list_coordinators;
pub(crate) use self::joining::{
    JoinState, finish_joining, mark_unstarted_nodes, plan_lost_joining_nodes,
};
pub(crate) use self::node_list::refresh_initial_catalog;
use self::node_state::{NodeState, classify_node};
pub(crate) use self::removal::cancel_abandoned_removals;
use self::removal::{prepare_forced_removal, prepare_removal};
pub(crate) use self::running_nodes::check_not_running;
use self::service::Request;
pub(crate) use self::service::serve_membership_requests;
pub use self::upgraded_joins::detect_unverified_joins;
pub(crate) use self::upgraded_joins::verify_upgraded_joins;
use crate::catalog_barrier::run_catalog_barrier;
use crate::clocks::ClockState;
use crate::{ClusterChange, Member};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);

impl ClusterChange {
    /// If `is_forced`, a risk of data loss is a notice instead of an error.
    pub async fn set_topology(
        &mut self,
        node: &Member,
        json: String,
        is_forced: bool,
    ) -> Result<()> {
        let previous = node.catalog.refresh().await?;
        let current = previous.topology.clone();
        let parse = move || current.apply_file(&Topology::parse_json(&json)?.to_file());
        let topology = Arc::new(run_compute(parse).await?);
        check_transition(node.get_id(), &previous.topology, &topology)?;
        let checks = list_safety_checks(&previous, &topology);
        let removed_nodes = previous.topology.list_nodes().difference(&topology.list_nodes());
        let mut change = previous.plan_topology_change(topology)?;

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
        match is_forced {
            _ if removed_nodes.is_empty() => {}
            true => {
                let guards = prepare_forced_removal(node, &previous, &removed_nodes).await?;
                // Only a topology outside a batch is exempt from the size limit of a change.
                if !guards.is_empty() {
                    change = CatalogChange::Batch([guards, vec![change]].concat());
                }
            }
            false => prepare_removal(node, &previous, &removed_nodes).await?,
        }
        let next = self.propose_change(node, change).await?;
        // Afterwards no reachable node leaves a new node out of its queries.
        run_catalog_barrier(node, next.version).await;
        let joining_nodes = next.topology.list_nodes();
        let joining_nodes =
            NodeSet::from_iter(joining_nodes.iter().filter(|&id| next.is_joining(id)));
        if !joining_nodes.is_empty()
            && let Err(error) = list_coordinators(node, &next, &joining_nodes)
        {
            self.notices.push(format!("added nodes take no writes yet: {error}"));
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
        // `prepare_removal` checks it. It has no write that a replica must keep.
        if classify_node(previous, home) == NodeState::Unstarted {
            continue;
        }
        // The copies of a sealed home need not be on its neighbours.
        let keeps_copy = |&candidate: &NodeId| match previous.topology.find_link(home, candidate) {
            None if previous.seals.contains_key(&home) => next.contains(candidate),
            _ => next.find_link(home, candidate).is_some(),
        };
        let mut candidates = previous.get_candidates(home).to_vec();
        candidates.retain(keeps_copy);
        if !next.contains(home) {
            departures.push((home, Request::CheckEmpty));
        } else if candidates != previous.get_candidates(home) {
            checks.push((home, Request::CheckReplicas { candidates }));
        }
    }
    checks.append(&mut departures);
    checks
}

pub async fn read_wall_clock(node: &Member, peer: NodeId) -> Result<i64> {
    send_request(node, peer, Request::ReadClock, node.store.get_max_lease()).await
}

pub(crate) async fn read_steady_clock(node: &Member, peer: NodeId) -> Result<Option<ClockState>> {
    send_request(node, peer, Request::ReadSteadyClock, node.store.get_max_lease()).await
}

async fn send_request<T: DeserializeOwned>(
    node: &Member,
    target: NodeId,
    request: Request,
    timeout: Duration,
) -> Result<T> {
    let payload = encode_message(&(node.catalog.get_snapshot().version, request));
    let reply = node.mesh.call(target, Service::OPERATIONS, Class::Write, payload, timeout);
    decode_message(&reply.await?)?
}

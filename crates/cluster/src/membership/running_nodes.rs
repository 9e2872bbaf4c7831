//! Looks for proof that a node runs, before an operator declares that it is switched off.

use cutwise_types::{Error, NodeSet, Result, SqlState};
use futures::future::join_all;

use super::service::Request;
use super::{REQUEST_TIMEOUT, send_request};
use crate::Member;

/// Fails if one of `nodes` is reachable, or answers a connection of a reachable neighbour.
pub(crate) async fn check_not_running(node: &Member, nodes: &NodeSet) -> Result<()> {
    let topology = node.mesh.get_topology();
    let mut contacts = Vec::new();
    for neighbour in nodes.iter().filter(|&id| !node.mesh.is_reachable(id)) {
        for &caller in topology.get_neighbours(neighbour) {
            let request = Request::ContactNeighbour { neighbour };
            let reply = send_request::<bool>(node, caller, request, REQUEST_TIMEOUT);
            contacts.push(async move { reply.await.ok()?.then_some(neighbour) });
        }
    }
    let answering_node = join_all(contacts).await.into_iter().flatten().next();
    let (running_node, cause) =
        match (nodes.iter().find(|&id| node.mesh.is_reachable(id)), answering_node) {
            (Some(id), _) => (id, ""),
            (None, Some(id)) => {
                (id, "; it answers connections, and its neighbours log why it has no link")
            }
            (None, None) => return Ok(()),
        };
    let name = topology.get_name(running_node);
    let message = format!("node {name} is running, so it cannot be declared lost{cause}");
    Err(Error::new(SqlState::INVALID_PARAMETER, message))
}

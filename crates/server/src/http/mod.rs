//! Serves metrics, health checks and the dashboard. No request changes state.

mod access;
mod cluster_metrics;
mod dashboard;
mod listener;
mod message;
mod metrics;

use cutwise_engine::Node;
use http::StatusCode;

use self::access::{Peer, authenticate_request};
pub use self::listener::serve_http;
use self::message::{Request, Response};
use crate::LoginLimiter;

async fn handle_request(
    node: &Node,
    limiter: &LoginLimiter,
    peer: Peer,
    request: &Request,
) -> Response {
    let role = match authenticate_request(node, limiter, peer, request).await {
        Ok(role) => role,
        Err(refusal) => return refusal,
    };
    if !["GET", "HEAD"].contains(&&*request.method) {
        return Response::from_status(StatusCode::NOT_IMPLEMENTED, "use GET or HEAD");
    }
    match &*request.path {
        "/metrics" => match request.query.split('&').find_map(|pair| pair.strip_prefix("scope=")) {
            None | Some("node") => metrics::render_metrics(node),
            Some("cluster") => cluster_metrics::render_cluster_metrics(node).await,
            Some(_) => {
                Response::from_status(StatusCode::BAD_REQUEST, "scope must be node or cluster")
            }
        },
        "/health/live" => Response::from_status(StatusCode::OK, "ok"),
        "/health/ready" => check_readiness(node),
        path if let Some(role) = role
            && let Some(response) = dashboard::find_resource(node, &role, path).await =>
        {
            response
        }
        _ => Response::from_status(StatusCode::NOT_FOUND, "not found"),
    }
}

fn check_readiness(node: &Node) -> Response {
    if let Err(error) = node.store.check_disk().and_then(|()| node.store.check_space()) {
        // This path needs no password, so the body names no file.
        let cause = match error.state {
            cutwise_types::SqlState::DISK_FULL => "the disk of the node or of its replicas is full",
            _ => "the disk cannot be written",
        };
        return Response::from_status(StatusCode::SERVICE_UNAVAILABLE, cause);
    }
    let replicas = node.store.get_own_status().replicas;
    let catalog = node.catalog.get_snapshot();
    let cause = if node.check_membership().is_err() {
        "the node was removed, or has a later process"
    } else if catalog.leaving_nodes.contains(node.get_id()) {
        "the node is being removed, so writes are refused"
    } else if catalog.is_joining(node.get_id()) {
        "the node is not yet known to every other node, so writes are refused"
    } else if !*node.store.watch_readable().borrow() {
        "the node has not caught up with its replicas"
    } else if !replicas.is_empty() && !replicas.iter().any(|replica| replica.is_connected) {
        "no replica is reachable, so writes are refused"
    } else if node.catalog.is_recovering_vote() {
        "the node has not caught up with the other catalog voters"
    } else {
        return Response::from_status(StatusCode::OK, "ok");
    };
    Response::from_status(StatusCode::SERVICE_UNAVAILABLE, cause)
}

//! Admits local monitoring, and requests that carry a role's password over loopback or TLS.

use std::net::IpAddr;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use cutwise_engine::{Node, verify_password};
use cutwise_runtime::run_blocking;
use cutwise_types::SqlState;
use http::{StatusCode, uri::Authority};

use super::message::{Request, Response};
use crate::login_limiter::{LoginFailure, LoginLimiter};

/// Shorter than the timeout of a connection.
const MAX_FAILURE_DELAY: Duration = Duration::from_secs(10);
/// These show only counters. The dashboard shows the text of queries, which may contain data.
const MONITORING_PATHS: [&str; 3] = ["/metrics", "/health/live", "/health/ready"];

#[derive(Clone, Copy)]
pub struct Peer {
    pub address: IpAddr,
    pub uses_tls: bool,
}

/// Returns the request's role, or `None` for local monitoring.
pub async fn authenticate_request(
    node: &Node,
    limiter: &LoginLimiter,
    peer: Peer,
    request: &Request,
) -> Result<Option<String>, Response> {
    let is_local = peer.address.to_canonical().is_loopback()
        && request.host.as_deref().is_none_or(is_loopback_host);
    if is_local && MONITORING_PATHS.contains(&&*request.path) {
        return Ok(None);
    }
    if !is_local && !peer.uses_tls {
        let message = "beyond loopback, use https:// and the name and password of a role";
        return Err(Response::from_status(StatusCode::FORBIDDEN, message));
    }
    if let Some((user, password)) = request.authorization.as_deref().and_then(parse_credentials) {
        // After a restart from an old disk, the catalog may have a password that was changed since.
        node.catalog.wait_until_synchronized().await;
        node.catalog.refresh_after_interruption().await;
        let confirmation = match MONITORING_PATHS.contains(&&*request.path) {
            true => Ok(()),
            false => node.confirm_read_access(&user).await,
        };
        let verifier = node.get_verifier(&user);
        let is_valid = run_blocking(move || verify_password(&verifier, &password)).await;
        match limiter.check_login(peer.address, &user, is_valid) {
            Ok(()) => {
                return confirmation.map(|()| Some(user)).map_err(|error| {
                    Response::from_status(StatusCode::SERVICE_UNAVAILABLE, &error.message)
                });
            }
            Err(LoginFailure { error, delay }) if error.state == SqlState::INVALID_PASSWORD => {
                tokio::time::sleep(delay.min(MAX_FAILURE_DELAY)).await;
            }
            Err(LoginFailure { error, .. }) => {
                return Err(Response::from_status(StatusCode::TOO_MANY_REQUESTS, &error.message));
            }
        }
    }
    Err(Response::from_status(StatusCode::UNAUTHORIZED, "missing or wrong credentials"))
}

/// Returns the user and password of the Basic scheme.
fn parse_credentials(authorization: &str) -> Option<(String, String)> {
    let (scheme, encoded) = authorization.split_once(' ')?;
    let decoded = String::from_utf8(BASE64_STANDARD.decode(encoded.trim()).ok()?).ok()?;
    let (user, password) = decoded.split_once(':')?;
    scheme.eq_ignore_ascii_case("basic").then(|| (user.to_owned(), password.to_owned()))
}

/// A web page can make a local browser connect to loopback under the page's own host name (DNS
/// rebinding), so the peer's address alone does not prove that a request is local.
fn is_loopback_host(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host().trim_matches(['[', ']']);
    name == "localhost" || name.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use cutwise_engine::TestCluster;
    use cutwise_topology::Topology;
    use cutwise_types::NodeId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_local_monitoring_needs_no_password() {
        let cluster =
            TestCluster::start(Topology::from_pairs(2, &[(0, 1)]).unwrap(), "", 1).await.unwrap();
        cluster.run_sql(NodeId(0), "CREATE ROLE viewer PASSWORD 'secret'").await.unwrap();
        let node = cluster.get_node(NodeId(0)).unwrap();
        for (address, host, path, uses_tls, credentials, expected) in [
            ("127.0.0.1", "127.0.0.1:80", "/metrics", false, None, None),
            ("::1", "[::1]:80", "/metrics", false, None, None),
            ("::ffff:127.0.0.1", "localhost", "/metrics", false, None, None),
            ("127.0.0.1", "localhost", "/", false, None, Some(401)),
            ("127.0.0.1", "localhost", "/", false, Some(("viewer", "secret")), None),
            ("127.0.0.1", "rebound.example", "/metrics", false, None, Some(403)),
            ("192.0.2.1", "localhost", "/metrics", false, Some(("viewer", "secret")), Some(403)),
            ("192.0.2.1", "localhost", "/metrics", true, None, Some(401)),
            ("192.0.2.1", "node.example", "/metrics", true, Some(("viewer", "wrong")), Some(401)),
            ("192.0.2.1", "node.example", "/metrics", true, Some(("nobody", "secret")), Some(401)),
            ("192.0.2.1", "node.example", "/metrics", true, Some(("viewer", "secret")), None),
        ] {
            let authorization = credentials.map(|(user, password)| {
                format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{password}")))
            });
            let request = Request {
                host: Some(host.to_owned()),
                path: path.to_owned(),
                authorization,
                ..Request::default()
            };
            let peer = Peer { address: address.parse().unwrap(), uses_tls };
            let result =
                authenticate_request(&node, &LoginLimiter::default(), peer, &request).await;
            let status = result.err().map(|refusal| refusal.status.as_u16());
            assert_eq!(status, expected, "{address} {host} {credentials:?}");
        }
    }
}

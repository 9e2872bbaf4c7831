//! Delivers steps to a remote session over links that may fail.

use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::protocol::{KEEPALIVE_INTERVAL, Request, SessionMessage, Step, StepReply};
use crate::Node;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A small call may take this long, and `TIMEOUT_PER_HOP` more for each hop.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT_PER_HOP: Duration = Duration::from_millis(100);
/// Probes queue behind a large step or reply, so only this long a silence means that they are lost.
const MAX_SILENCE: Duration = Duration::from_secs(600);

/// Dropping the channel closes its remote session.
pub struct Channel {
    node: Node,
    pub home: NodeId,
    session_id: u64,
    /// A step and its probes share a flow, so that they arrive in order.
    class: Class,
    /// Whether the home may have received the latest step, whose outcome is not known yet.
    pub is_in_doubt: bool,
    _keepalive: DropGuard,
}

/// Limits how long calls are repeated after they start to fail.
struct Outage {
    timeout: Duration,
    start_time: Option<Instant>,
}

impl Outage {
    /// Returns when the call that failed with `error` should be repeated.
    async fn wait_for_retry(&mut self, error: Error) -> Result<()> {
        let duration = self.start_time.get_or_insert_with(Instant::now).elapsed();
        if error.state != SqlState::UNAVAILABLE || duration >= self.timeout {
            return Err(error);
        }
        sleep(RETRY_DELAY).await;
        Ok(())
    }
}

async fn send_small_call(
    node: &Node,
    home: NodeId,
    class: Class,
    request: &Request,
) -> Result<Bytes> {
    let hop_count = node.mesh.get_link_state().get_hop_count(home).unwrap_or(0);
    let timeout = MIN_CALL_TIMEOUT + TIMEOUT_PER_HOP * hop_count.into();
    node.mesh.call(home, Service::ROUTED_WRITES, class, encode_message(request), timeout).await
}

impl Channel {
    /// Waits up to `timeout` for an unreachable `home`, as does [`Self::send_step`].
    pub async fn open(
        node: Node,
        home: NodeId,
        role_name: &str,
        timeout: Duration,
    ) -> Result<Self> {
        let request = Request::Open { role_name: role_name.into() };
        let mut outage = Outage { timeout, start_time: Some(Instant::now()) };
        let session_id = loop {
            match send_small_call(&node, home, Class::Write, &request).await {
                Ok(reply) => break decode_message(&reply)?,
                Err(error) => outage.wait_for_retry(error).await?,
            }
        };
        let closure = CancellationToken::new();
        node.spawn_task(keep_session_alive(node.clone(), home, session_id, closure.clone()));
        let class = node.create_query_class();
        Ok(Self {
            node,
            home,
            session_id,
            class,
            is_in_doubt: false,
            _keepalive: closure.drop_guard(),
        })
    }

    pub async fn send_step(&mut self, step: Step, timeout: Duration) -> Result<StepReply> {
        let create_request = |message| Request::Session { session_id: self.session_id, message };
        let probe = create_request(SessionMessage::Probe(step.sequence_number));
        let payload = encode_message(&create_request(SessionMessage::Step(Box::new(step))));
        let mut outage = Outage { timeout, start_time: None };
        self.is_in_doubt = false;
        loop {
            let (mesh, was_in_doubt) = (&self.node.mesh, self.is_in_doubt);
            if !mesh.is_reachable(self.home) {
                outage
                    .wait_for_retry(Error::new(SqlState::UNAVAILABLE, "the node is unreachable"))
                    .await?;
                continue;
            }
            self.is_in_doubt = true;
            let call = mesh.call(
                self.home,
                Service::ROUTED_WRITES,
                self.class,
                payload.clone(),
                Duration::MAX,
            );
            let result = tokio::select! {
                biased;
                result = call => result,
                error = self.wait_for_loss(&probe, &mut outage) => Err(error),
            };
            match result {
                Ok(reply) => {
                    let reply = decode_message(&reply)?;
                    self.is_in_doubt = was_in_doubt && matches!(reply, StepReply::UnknownSession);
                    return Ok(reply);
                }
                Err(error) => {
                    // Any other error means that the request was not queued.
                    self.is_in_doubt = was_in_doubt || error.state == SqlState::UNAVAILABLE;
                    outage.wait_for_retry(error).await?;
                }
            }
            self.class = self.node.create_query_class();
        }
    }

    /// Completes when the step or its reply is lost.
    async fn wait_for_loss(&self, probe: &Request, outage: &mut Outage) -> Error {
        let mut contact_time = Instant::now();
        while contact_time.elapsed() < MAX_SILENCE {
            sleep(PROBE_INTERVAL).await;
            let reply = send_small_call(&self.node, self.home, self.class, probe).await;
            match reply.and_then(|reply| decode_message(&reply)) {
                Ok(true) => (contact_time, outage.start_time) = (Instant::now(), None),
                Ok(false) => break,
                Err(_) => {}
            }
        }
        Error::new(SqlState::UNAVAILABLE, "the request or its reply was lost")
    }
}

async fn keep_session_alive(node: Node, home: NodeId, session_id: u64, closure: CancellationToken) {
    let send_message = |message| {
        let payload = encode_message(&Request::Session { session_id, message });
        // After a loss, the session's timeout applies.
        let _ = node.mesh.send(home, Service::ROUTED_WRITES, Class::Write, payload);
    };
    while closure.run_until_cancelled(sleep(KEEPALIVE_INTERVAL)).await.is_some() {
        send_message(SessionMessage::KeepAlive);
    }
    send_message(SessionMessage::Close);
}

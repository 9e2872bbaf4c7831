//! Delivers steps to a remote session over links that may fail.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::multicast::{Multicast, MulticastContent};
use super::protocol::{KEEPALIVE_INTERVAL, Request, SessionMessage, Step, StepReply};
use crate::Node;

const RETRY_DELAY: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBES_PER_INTERVAL: usize = 128;
/// A small call may take this long, and `TIMEOUT_PER_HOP` more for each hop.
const MIN_CALL_TIMEOUT: Duration = Duration::from_secs(3);
const TIMEOUT_PER_HOP: Duration = Duration::from_millis(100);
/// Probes queue behind a large step or reply, so only this long a silence means that they are lost.
const MAX_SILENCE: Duration = Duration::from_secs(600);

/// Dropping all channels of a group closes their remote sessions.
pub struct Channel {
    node: Node,
    pub home: NodeId,
    group_id: u64,
    state: Mutex<ChannelState>,
    _keepalive: Arc<DropGuard>,
}

#[derive(Default)]
struct ChannelState {
    /// The home's own id of the session, once an `Open` has returned it.
    session_id: Option<u64>,
    sequence_number: u64,
    /// The earliest savepoint that was restored since the home last confirmed a step.
    rollback_id: Option<u64>,
    /// Whether the home may have received the latest step, whose outcome is not known yet.
    is_in_doubt: bool,
}

/// How long a step waits for an unreachable home, and how often it tests for the loss of a message.
#[derive(Clone, Copy)]
pub struct StepTiming {
    pub timeout: Duration,
    probe_interval: Duration,
}

impl StepTiming {
    /// The probes of all `home_count` concurrent steps share the links of one node.
    pub fn new(timeout: Duration, home_count: usize) -> Self {
        let factor = home_count.div_ceil(MAX_PROBES_PER_INTERVAL).max(1);
        Self { timeout, probe_interval: PROBE_INTERVAL * factor as u32 }
    }
}

/// Limits how long calls are repeated after they start to fail.
pub struct Outage {
    timeout: Duration,
    start_time: Option<Instant>,
}

impl Outage {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, start_time: None }
    }

    /// Returns when the call that failed with `error` should be repeated.
    pub async fn wait_for_retry(&mut self, error: Error) -> Result<()> {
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
    /// Returns a channel to each of `homes`. A multicast or [`Self::bind_session`] must open its session.
    pub fn create_group(node: &Node, homes: &NodeSet) -> Vec<Arc<Self>> {
        if homes.is_empty() {
            return Vec::new();
        }
        let (group_id, closure) = (node.catalog.generate_id(), CancellationToken::new());
        node.spawn_task(keep_sessions_alive(
            node.clone(),
            homes.clone(),
            group_id,
            closure.clone(),
        ));
        let keepalive = Arc::new(closure.drop_guard());
        let create_channel = |home| {
            let (node, _keepalive) = (node.clone(), keepalive.clone());
            Arc::new(Self { node, home, group_id, state: Mutex::default(), _keepalive })
        };
        homes.iter().map(create_channel).collect()
    }

    /// Opens the session, or finds the one that a multicast has opened. Waits up to `timeout` for an
    /// unreachable home, as does [`Self::send_step`].
    pub async fn bind_session(&self, role_name: &str, timeout: Duration) -> Result<()> {
        let request = Request::Open { role_name: role_name.into(), group_id: self.group_id };
        let mut outage = Outage { timeout, start_time: Some(Instant::now()) };
        let session_id = loop {
            match send_small_call(&self.node, self.home, Class::Write, &request).await {
                Ok(reply) => break decode_message(&reply)?,
                Err(error) => outage.wait_for_retry(error).await?,
            }
        };
        self.state.lock().session_id = Some(session_id);
        Ok(())
    }

    pub fn get_session_id(&self) -> u64 {
        self.state.lock().session_id.unwrap_or(self.group_id)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.state.lock().is_in_doubt
    }

    /// Makes the next step undo the changes since the savepoint.
    pub fn record_rollback(&self, savepoint_id: u64) {
        let rollback_id = &mut self.state.lock().rollback_id;
        *rollback_id = Some(rollback_id.map_or(savepoint_id, |id| id.min(savepoint_id)));
    }

    /// Returns the `sequence_number` and `rollback_id` of the next step. One step runs at a time.
    pub fn begin_step(&self) -> (u64, Option<u64>) {
        let mut state = self.state.lock();
        (state.sequence_number, state.is_in_doubt) = (state.sequence_number + 1, false);
        (state.sequence_number, state.rollback_id)
    }

    /// Records that the latest step has succeeded.
    pub fn confirm_step(&self) {
        self.state.lock().rollback_id = None;
    }

    /// Sets the `sequence_number` and `rollback_id` of `step`.
    pub async fn send_step(&self, mut step: Step, timing: StepTiming) -> Result<StepReply> {
        (step.sequence_number, step.rollback_id) = self.begin_step();
        self.deliver_step(step, timing).await
    }

    /// Sends the latest step until the home replies.
    pub async fn deliver_step(&self, step: Step, timing: StepTiming) -> Result<StepReply> {
        let session_id = self.get_session_id();
        let create_request = |message| Request::Session { session_id, message };
        let probe = create_request(SessionMessage::Probe(step.sequence_number));
        let payload = encode_message(&create_request(SessionMessage::Step(Box::new(step))));
        let (mesh, mut outage) = (&self.node.mesh, Outage::new(timing.timeout));
        loop {
            if !mesh.is_reachable(self.home) {
                outage
                    .wait_for_retry(Error::new(SqlState::UNAVAILABLE, "the node is unreachable"))
                    .await?;
                continue;
            }
            let was_in_doubt = std::mem::replace(&mut self.state.lock().is_in_doubt, true);
            // A step and its probes share a flow, so that they arrive in order.
            let class = self.node.create_query_class();
            let call =
                mesh.call(self.home, Service::ROUTED_WRITES, class, payload.clone(), Duration::MAX);
            let result = tokio::select! {
                biased;
                result = call => result,
                error = self.wait_for_loss(&probe, class, timing, &mut outage) => Err(error),
            };
            match result {
                Ok(reply) => {
                    let reply = decode_message(&reply)?;
                    self.state.lock().is_in_doubt =
                        was_in_doubt && matches!(reply, StepReply::UnknownSession);
                    if let StepReply::Finished(Ok(_)) = reply {
                        self.confirm_step();
                    }
                    return Ok(reply);
                }
                Err(error) => {
                    // Any other error means that the request was not queued.
                    self.state.lock().is_in_doubt =
                        was_in_doubt || error.state == SqlState::UNAVAILABLE;
                    outage.wait_for_retry(error).await?;
                }
            }
        }
    }

    /// Completes when the step or its reply is lost.
    async fn wait_for_loss(
        &self,
        probe: &Request,
        class: Class,
        timing: StepTiming,
        outage: &mut Outage,
    ) -> Error {
        let mut contact_time = Instant::now();
        while contact_time.elapsed() < MAX_SILENCE {
            sleep(timing.probe_interval).await;
            let reply = send_small_call(&self.node, self.home, class, probe).await;
            match reply.and_then(|reply| decode_message(&reply)) {
                Ok(true) => (contact_time, outage.start_time) = (Instant::now(), None),
                Ok(false) => break,
                Err(_) => {}
            }
        }
        Error::new(SqlState::UNAVAILABLE, "the request or its reply was lost")
    }
}

async fn keep_sessions_alive(
    node: Node,
    homes: NodeSet,
    group_id: u64,
    closure: CancellationToken,
) {
    let send_message =
        |content| Multicast::new(group_id, homes.clone(), content).send_message(&node);
    while closure.run_until_cancelled(sleep(KEEPALIVE_INTERVAL)).await.is_some() {
        send_message(MulticastContent::KeepAlive);
    }
    send_message(MulticastContent::Close);
}

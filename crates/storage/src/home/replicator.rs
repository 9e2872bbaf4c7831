//! Sends the home's entries to one candidate.
//!
//! One request is in flight at a time and carries every entry appended meanwhile. The preferred
//! candidate gets each entry at once. The other gets a batch every few seconds, which saves its
//! syncs, and at once when the preferred one is late, which hides a crash before it is detected.
//!
//! An entry that is sent over a silently failed link makes its tables unreadable on this home for
//! the rest of a partition. So an idle session exchanges a ping first, during the home's sync.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_transport::Class;
use cutwise_types::{NodeId, Result};
use tokio::time::Instant;

use super::{Peer, inspect_candidates};
use crate::Position;
use crate::bulk::stage_segments;
use crate::context::{Backoff, CALL_TIMEOUT, Context};
use crate::local::state::{CopyState, Transfer};
use crate::local::{LocalCopy, Readiness};
use crate::protocol::{AppendReply, CandidateReport, Request, SessionId};

/// An entry that stays unconfirmed for this long goes to every candidate.
const HEDGE_DELAY: Duration = Duration::from_millis(75);
const MAX_LAG_TIME: Duration = Duration::from_secs(4);
const MAX_LAG_BYTES: usize = 8 << 10;
/// A session needs no ping for this long after a reply.
const MAX_IDLE_TIME: Duration = Duration::from_millis(20);
/// Writes that wait for fences cannot spare a round trip. For this long after such a wait, a ping is
/// sent only if the link has been silent for [`MAX_LINK_SILENCE`].
const FENCED_PERIOD: Duration = Duration::from_secs(5);
const MAX_LINK_SILENCE: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

struct Replicator<'a> {
    context: &'a Context,
    copy: &'a LocalCopy,
    node: NodeId,
    backoff: Backoff,
    has_sent_entries: bool,
}

struct Session {
    id: SessionId,
    /// The last entry that the candidate has.
    position: Position,
    staged_ids: BTreeSet<SegmentId>,
    reply_time: Instant,
    /// The entries up to this one need no ping.
    ping_position: Position,
    /// Since when the candidate has lacked entries or rows.
    lag_start_time: Option<Instant>,
}

enum Step {
    Ping,
    Stage(SegmentId),
    Append { transfer: Transfer, last_position: Position },
}

/// Returns `node` when it is no longer a peer.
pub(super) async fn run_replicator(context: &Context, copy: &LocalCopy, node: NodeId) -> NodeId {
    let backoff = Backoff::new(MAX_RETRY_DELAY);
    let replicator = Replicator { context, copy, node, backoff, has_sent_entries: false };
    tokio::select! {
        biased;
        () = copy.wait_until(|state| state.home.find_peer(node).is_none().into()) => node,
        never = replicator.run_sessions() => match never {},
    }
}

impl Replicator<'_> {
    async fn run_sessions(mut self) -> Infallible {
        loop {
            self.context.wait_until_reachable(self.node).await;
            let Err(error) = self.run_session().await;
            tracing::debug!(%error, node = ?self.node, "a replication session ended");
            self.update_peer(|peer| {
                peer.is_connected = false;
                peer.last_error = Some(error);
            });
            self.backoff.wait_for_retry().await;
        }
    }

    async fn run_session(&mut self) -> Result<Infallible> {
        let mut session = self.open_session().await?;
        loop {
            match self.copy.wait_until(|state| self.plan_step(state, &mut session)).await {
                Step::Ping => self.exchange_ping(&mut session).await?,
                Step::Stage(id) => self.stage_segment(&mut session, id).await?,
                Step::Append { transfer, last_position } => {
                    self.append_entries(&mut session, transfer, last_position).await?;
                }
            }
        }
    }

    /// The reply acknowledges nothing, because it does not wait for syncs and fences.
    async fn open_session(&self) -> Result<Session> {
        let (id, is_first) = {
            let mut state = self.copy.lock_state();
            state.home.session_count += 1;
            let is_first = state.fragment.position.incarnation == 0 && !self.has_sent_entries;
            ((state.get_last_position().incarnation, state.home.session_count), is_first)
        };
        let request_session = |needs_quorum_read| {
            let request = Request::OpenSession { session: id, is_first, needs_quorum_read };
            self.context.call_peer(self.node, self.copy.home, request, Class::Write, CALL_TIMEOUT)
        };
        let mut report: CandidateReport = request_session(false).await?;
        // A restarted candidate may have lost a seal under which the other one is being read.
        if !report.is_reconciled && !is_first && !self.are_other_candidates_unsealed().await {
            report = request_session(true).await?;
        }
        self.update_peer(|peer| {
            (peer.is_connected, peer.last_error, peer.needs_probe) = (true, None, true);
        });
        Ok(Session {
            id,
            position: report.position,
            staged_ids: BTreeSet::new(),
            reply_time: Instant::now(),
            ping_position: Position::default(),
            lag_start_time: None,
        })
    }

    async fn are_other_candidates_unsealed(&self) -> bool {
        let reports = inspect_candidates(self.context, self.copy, Some(self.node)).await;
        reports.is_ok_and(|reports| reports.iter().all(|report| !report.has_seal))
    }

    fn plan_step(&self, state: &mut CopyState, session: &mut Session) -> Readiness<Step> {
        let send_time = self.choose_send_time(state, session);
        let is_due = send_time.is_some_and(|time| time <= Instant::now());
        if let Some(last) = state.pending.back()
            && last.send_stopwatch.is_none()
            && last.position > session.ping_position
            && (is_due || self.is_urgent(state, session))
        {
            session.ping_position = last.position;
            if self.needs_ping(state, session) {
                return Readiness::Ready(Step::Ping);
            }
        }
        match send_time {
            None => return Readiness::Pending,
            Some(time) if time > Instant::now() => return Readiness::PendingUntil(time),
            Some(_) => {}
        }
        // The reply confirms the pending entries, so the candidate must have their segments.
        if let Some(id) = list_pending_segments(state).find(|id| !session.staged_ids.contains(id)) {
            return Readiness::Ready(Step::Stage(id));
        }
        if let Some(peer) = state.home.find_peer(self.node) {
            peer.needs_probe = false;
        }
        state.mark_sent_entries();
        let transfer = state.create_transfer(session.position);
        Readiness::Ready(Step::Append { transfer, last_position: state.get_sendable_position() })
    }

    fn needs_ping(&self, state: &CopyState, session: &Session) -> bool {
        let is_fenced =
            state.home.fence_wait_time.is_some_and(|time| time.elapsed() < FENCED_PERIOD);
        let is_link_silent =
            || self.context.get_link_silence(self.node).is_none_or(|time| time > MAX_LINK_SILENCE);
        session.reply_time.elapsed() > MAX_IDLE_TIME && (!is_fenced || is_link_silent())
    }

    async fn exchange_ping(&self, session: &mut Session) -> Result<()> {
        let home = self.copy.home;
        self.context
            .call_peer::<()>(self.node, home, Request::Ping, Class::Control, CALL_TIMEOUT)
            .await?;
        session.reply_time = Instant::now();
        Ok(())
    }

    fn choose_send_time(&self, state: &CopyState, session: &mut Session) -> Option<Instant> {
        let now = Instant::now();
        let peer = state.home.peers.iter().find(|peer| peer.node == self.node)?;
        let lacks_entries = session.position != state.get_sendable_position();
        if peer.needs_probe || lacks_entries && self.is_urgent(state, session) {
            return Some(now);
        }
        if !lacks_entries && peer.missing_row_count == 0 {
            return None;
        }
        let batch_time = *session.lag_start_time.get_or_insert(now) + MAX_LAG_TIME;
        let acknowledged = state.home.peers.iter().map(|peer| peer.acknowledged).max()?;
        let waiting = state.pending.iter().find(|pending| pending.position > acknowledged);
        let hedge_time = waiting.and_then(|pending| Some(pending.sync_time? + HEDGE_DELAY));
        Some(hedge_time.map_or(batch_time, |time| time.min(batch_time)))
    }

    fn is_urgent(&self, state: &CopyState, session: &Session) -> bool {
        let is_preferable = |peer: &&Peer| {
            peer.is_connected
                && peer.forgotten_expiry.is_none_or(|expiry| expiry <= Instant::now())
                && self.context.mesh.is_neighbour_up(peer.node)
        };
        state.home.peers.iter().find(is_preferable).is_none_or(|peer| peer.node == self.node)
            || state.has_pending_configuration()
            || list_pending_segments(state).next().is_some()
            || state.count_lag_bytes(session.position).is_none_or(|bytes| bytes > MAX_LAG_BYTES)
    }

    /// Stops waiting when another candidate confirms the entry that names the segment.
    async fn stage_segment(&self, session: &mut Session, id: SegmentId) -> Result<()> {
        let is_confirmed =
            |state: &mut CopyState| list_pending_segments(state).all(|other| other != id).into();
        let ids = [id];
        tokio::select! {
            biased;
            () = self.copy.wait_until(is_confirmed) => self.update_peer(|peer| peer.needs_probe = true),
            result = stage_segments(self.context, self.node, &ids) => {
                result?;
                session.staged_ids.insert(id);
            }
        }
        Ok(())
    }

    async fn append_entries(
        &mut self,
        session: &mut Session,
        transfer: Transfer,
        last_position: Position,
    ) -> Result<()> {
        self.has_sent_entries = true;
        let request = Request::Append { session: session.id, previous: session.position, transfer };
        let timeout = self.context.get_max_lease() + CALL_TIMEOUT;
        let reply: AppendReply = self
            .context
            .call_peer(self.node, self.copy.home, request, Class::Write, timeout)
            .await?;
        self.backoff.reset_delay();
        (session.position, session.lag_start_time) = (last_position, None);
        session.reply_time = Instant::now();
        session.staged_ids.clear();

        let expiry =
            (!reply.forgotten_lease.is_zero()).then(|| Instant::now() + reply.forgotten_lease);
        self.copy.update_state(|state| {
            state.home.max_forgotten_expiry = state.home.max_forgotten_expiry.max(expiry);
            if let Some(peer) = state.home.find_peer(self.node) {
                peer.acknowledged = last_position;
                peer.forgotten_expiry = expiry;
                peer.missing_row_count = reply.missing_row_count;
            }
            state.advance_confirmation();
        });
        Ok(())
    }

    fn update_peer(&self, update: impl FnOnce(&mut Peer)) {
        self.copy.update_state(|state| state.home.find_peer(self.node).map(update));
    }
}

fn list_pending_segments(state: &CopyState) -> impl Iterator<Item = SegmentId> {
    state.pending.iter().flat_map(|pending| pending.entry.list_segment_ids())
}

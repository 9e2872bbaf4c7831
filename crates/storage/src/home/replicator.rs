//! Sends the home's entries to one candidate.
//!
//! A few small requests may be in flight. Beyond that, the next carries every entry appended meanwhile.
//! Each candidate gets each entry at once, and the first reply confirms it. That hides a crash before it is
//! detected, and puts an acknowledged entry on a third disk within about a round trip.
//! On an idle home, a new entry first waits for a [ping](super::pings).

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::Duration;

use cutwise_segment::SegmentId;
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Result};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::time::Instant;

use super::inspect_candidates;
use super::pings::exchange_ping;
use crate::Position;
use crate::bulk::request_staging;
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::divergence::request_lineage;
use crate::fragment::entry::TableChange;
use crate::local::LocalCopy;
use crate::local::id_sets::{SetKey, request_set_download};
use crate::local::state::{CopyState, UNKNOWN_POSITION};
use crate::monitor::Readiness;
use crate::protocol::{AppendReply, AppendRequest, CandidateReport, Request, SessionId};

/// How often a candidate that is fetching rows is polled, and one with a full disk is updated.
const POLL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// More requests in flight would only take link time from the entries. See journal/design/pipelined-appends.md.
const MAX_IN_FLIGHT_COUNT: usize = 16;
const MAX_IN_FLIGHT_BYTES: usize = 32 << 10;

struct Replicator<'a> {
    context: &'a Context,
    copy: &'a LocalCopy,
    node: NodeId,
    backoff: Backoff,
    has_sent_entries: bool,
    /// The segments that any session has staged since the last confirmation.
    downloaded_ids: BTreeSet<SegmentId>,
}

struct Session {
    id: SessionId,
    /// The last entry that the candidate has, or will have after the requests in flight.
    position: Position,
    /// Oldest first.
    in_flight: VecDeque<SentAppend>,
    needs_manifest: bool,
    staged_ids: BTreeSet<SegmentId>,
    reply_time: Instant,
    /// The entries up to this one need no ping.
    ping_position: Position,
}

struct SentAppend {
    last_position: Position,
    /// `None` if no request may follow before the reply.
    entry_bytes: Option<usize>,
}

enum Step {
    Ping,
    Stage(SegmentId),
    Append,
    End,
}

/// Returns `node` when it is no longer a peer.
pub(super) async fn run_replicator(context: &Context, copy: &LocalCopy, node: NodeId) -> NodeId {
    let backoff = Backoff::new(MAX_RETRY_DELAY);
    let replicator = Replicator {
        context,
        copy,
        node,
        backoff,
        has_sent_entries: false,
        downloaded_ids: BTreeSet::new(),
    };
    tokio::select! {
        biased;
        () = copy.wait_until(|state| state.get_home().find_peer(node).is_none().into()) => node,
        never = replicator.run_sessions() => match never {},
    }
}

impl Replicator<'_> {
    async fn run_sessions(mut self) -> Infallible {
        loop {
            self.copy.wait_until::<()>(|_| (!self.is_leaving()).into()).await;
            self.context.wait_until_reachable(self.node).await;
            let Err(error) = self.run_session().await;
            tracing::debug!(%error, node = ?self.node, "a replication session ended");
            self.copy.update_state(|state| state.handle_session_end(self.node, error));
            self.backoff.wait_for_retry().await;
        }
    }

    async fn run_session(&mut self) -> Result<Infallible> {
        let mut session = self.open_session().await?;
        let (context, home, node) = (self.context, self.copy.home, self.node);
        let mut replies = FuturesOrdered::new();
        loop {
            let step = tokio::select! {
                biased;
                Some(reply) = replies.next() => {
                    self.handle_reply(&mut session, reply?);
                    continue;
                }
                step = self.copy.wait_until(|state| self.plan_step(state, &mut session)) => step,
            };
            match step {
                Step::Ping => exchange_ping(self.context, self.copy, self.node).await?,
                Step::Stage(id) => self.stage_segment(&mut session, id).await?,
                Step::Append => {
                    let Some(request) = self.prepare_append(&mut session).await? else { continue };
                    let timeout = context.get_max_lease() + CALL_TIMEOUT;
                    replies.push_back(context.call_peer(
                        node,
                        home,
                        request,
                        Class::Write,
                        timeout,
                    ));
                }
                Step::End => return Err(create_refusal("the candidate is being removed")),
            }
        }
    }

    /// A candidate that is being removed gets no further entry, so that it confirms none.
    fn is_leaving(&self) -> bool {
        let leaving_nodes = &self.context.get_configuration().leaving_nodes;
        leaving_nodes.contains(self.node) && !leaving_nodes.contains(self.copy.home)
    }

    /// The reply acknowledges nothing, because it does not wait for syncs and fences.
    async fn open_session(&self) -> Result<Session> {
        let id = self.copy.update_state(CopyState::allocate_session_id);
        let is_first =
            self.copy.read_state().fragment.position.incarnation == 0 && !self.has_sent_entries;
        let request_session = |needs_quorum_read| {
            let request = Request::OpenSession { session: id, is_first, needs_quorum_read };
            self.context.call_peer(self.node, self.copy.home, request, Class::Write, CALL_TIMEOUT)
        };
        let mut report: CandidateReport = request_session(false).await?;
        // A restarted candidate may have lost a seal under which the other one is being read.
        if !report.is_reconciled && !is_first && !self.are_other_candidates_unsealed().await {
            report = request_session(true).await?;
        }
        self.check_for_later_process(report.position).await?;
        self.copy.update_state(|state| state.handle_session_start(self.node));
        Ok(Session {
            id,
            position: report.position,
            in_flight: VecDeque::new(),
            needs_manifest: report.needs_manifest,
            staged_ids: BTreeSet::new(),
            reply_time: Instant::now(),
            ping_position: Position::default(),
        })
    }

    /// Fails if another process has continued this one's incarnation up to `position` on the candidate.
    /// The links exclude such a process, unless the neighbour has restarted since it met that one.
    async fn check_for_later_process(&self, position: Position) -> Result<()> {
        let own_lineage = {
            let state = self.copy.read_state();
            if !state.is_reconciled()
                || position.incarnation <= state.get_last_position().incarnation
            {
                return Ok(());
            }
            state.fragment.describe_lineage()
        };
        let lineage = request_lineage(self.context, self.node, self.copy.home, position).await?;
        if !lineage.descends_from(&own_lineage) {
            return Ok(());
        }
        self.context.mesh.mark_replaced();
        Err(create_refusal("a later process has continued the log of this node"))
    }

    async fn are_other_candidates_unsealed(&self) -> bool {
        let mut others =
            self.context.list_known_candidates(self.copy.home, &self.copy.read_state().fragment);
        others.retain(|&node| node != self.node);
        let reports = inspect_candidates(self.context, others).await;
        reports.is_ok_and(|reports| reports.iter().all(|report| !report.has_seal))
    }

    fn plan_step(&self, state: &CopyState, session: &mut Session) -> Readiness<Step> {
        if !session.in_flight.is_empty() {
            let may_send = !self.is_leaving() && self.may_extend_pipeline(state, session);
            return may_send.then_some(Step::Append).into();
        }
        if self.is_leaving() {
            return Readiness::Ready(Step::End);
        }
        let send_time = self.choose_send_time(state, session);
        let is_due = send_time.is_some_and(|time| time <= Instant::now());
        if let Some(last) = state.pending.back()
            && last.send_stopwatch.is_none()
            && last.position > session.ping_position
        {
            session.ping_position = last.position;
            if !state.get_home().pings.has_recent_reply(Instant::now()) {
                return Readiness::Ready(Step::Ping);
            }
        }
        match send_time {
            None => Readiness::Pending,
            Some(time) if !is_due => Readiness::PendingUntil(time),
            Some(_) => Readiness::Ready(
                session.find_unstaged_segment(state).map_or(Step::Append, Step::Stage),
            ),
        }
    }

    /// Whether the next entries may be sent before the replies in flight. They must change only
    /// tables that a dead link would leave in doubt anyway.
    fn may_extend_pipeline(&self, state: &CopyState, session: &Session) -> bool {
        let home = state.get_home();
        let byte_count: Option<usize> = session.in_flight.iter().map(|sent| sent.entry_bytes).sum();
        let sent_entries =
            state.pending.iter().take_while(|pending| pending.send_stopwatch.is_some());
        let is_in_doubt = |change: &TableChange| {
            sent_entries.clone().any(|sent| sent.entry.changes_any_table(&[change.table]))
        };
        let unsent_entries =
            state.list_sendable_entries().filter(|pending| pending.send_stopwatch.is_none());
        session.in_flight.len() < MAX_IN_FLIGHT_COUNT
            && byte_count.is_some_and(|byte_count| byte_count < MAX_IN_FLIGHT_BYTES)
            && session.position < state.get_sendable_position()
            && home.find_peer(self.node).is_some_and(|peer| !peer.is_disk_full)
            && state.pending.iter().all(|pending| pending.entry.is_inline_write())
            && unsent_entries.flat_map(|pending| pending.entry.get_table_changes()).all(is_in_doubt)
    }

    fn choose_send_time(&self, state: &CopyState, session: &Session) -> Option<Instant> {
        let peer = state.get_home().find_peer(self.node)?;
        let lacks_entries = session.position != state.get_sendable_position();
        if peer.needs_probe || lacks_entries && !state.get_home().is_bypassed(peer) {
            Some(Instant::now())
        } else if peer.is_disk_full && !lacks_entries {
            Some(session.reply_time + MAX_RETRY_DELAY)
        } else {
            (lacks_entries || peer.missing_row_count > Some(0))
                .then(|| session.reply_time + POLL_INTERVAL)
        }
    }

    /// Stops waiting when another candidate confirms the entry that names the segment.
    async fn stage_segment(&mut self, session: &mut Session, id: SegmentId) -> Result<()> {
        let is_confirmed =
            |state: &CopyState| list_pending_segments(state).all(|other| other != id).into();
        let download = async {
            while !request_staging(self.context, self.node, id).await? {
                self.copy.update_state(CopyState::handle_download_progress);
            }
            Ok::<_, Error>(())
        };
        tokio::select! {
            biased;
            () = self.copy.wait_until(is_confirmed) => {
                self.copy.update_state(|state| state.handle_probe_request(self.node));
            }
            result = download => {
                result?;
                session.staged_ids.insert(id);
                // Sessions that keep failing after the download must not extend a timeout for ever.
                if self.downloaded_ids.insert(id) {
                    self.copy.update_state(CopyState::handle_download_progress);
                }
            }
        }
        Ok(())
    }

    /// Succeeds if the candidate soon has the sets. Otherwise it cannot confirm writes for a while, so
    /// the session ends at once, and the error is returned when the downloads have finished.
    async fn stage_id_sets(&self, keys: Vec<SetKey>) -> Result<()> {
        let mut result = Ok(());
        for key in keys {
            while !request_set_download(self.context, self.node, key).await? {
                let error = create_refusal("the candidate is downloading row ids");
                self.copy
                    .update_state(|state| state.handle_download_report(self.node, error.clone()));
                result = Err(error);
            }
        }
        result
    }

    /// Returns `None` if the step must be planned again.
    async fn prepare_append(&mut self, session: &mut Session) -> Result<Option<Request>> {
        let position = if session.needs_manifest { UNKNOWN_POSITION } else { session.position };
        let start = self.copy.update_state(|state| {
            // A bulk load may have been appended since the step was planned.
            let is_staged = session.find_unstaged_segment(state).is_none();
            (is_staged && !self.is_leaving())
                .then(|| state.handle_append_start(self.node, position))
        });
        let Some((transfer, last_position)) = start else { return Ok(None) };
        let entry_bytes = transfer.count_inline_bytes();
        self.has_sent_entries = true;
        let mut required_segments = Vec::from_iter(list_pending_segments(&self.copy.read_state()));
        required_segments.retain(|id| session.staged_ids.contains(id));
        let is_synced =
            self.copy.read_state().list_sendable_entries().all(|pending| pending.is_synced);
        let durable_position = self.copy.read_state().find_durable_position();
        let is_unwitnessed = self.copy.read_state().log.vicinity.is_unwitnessed;
        let transfer = transfer.pack_sets(&self.copy.id_sets).await?;
        self.stage_id_sets(transfer.list_set_keys()).await?;
        let request = Request::Append(AppendRequest {
            session: session.id,
            previous: session.position,
            transfer,
            is_synced,
            durable_position,
            is_unwitnessed,
            required_segments,
        });
        session.in_flight.push_back(SentAppend { last_position, entry_bytes });
        (session.position, session.needs_manifest) = (last_position, false);
        Ok(Some(request))
    }

    fn handle_reply(&mut self, session: &mut Session, reply: AppendReply) {
        let sent = session.in_flight.pop_front().expect("each reply has a request");
        self.backoff.reset_delay();
        session.reply_time = Instant::now();
        session.staged_ids.clear();
        self.downloaded_ids.clear();
        self.copy
            .update_state(|state| state.handle_append_reply(self.node, sent.last_position, reply));
    }
}

impl Session {
    /// A reply confirms the pending entries, so the candidate must have their segments.
    fn find_unstaged_segment(&self, state: &CopyState) -> Option<SegmentId> {
        list_pending_segments(state).find(|id| !self.staged_ids.contains(id))
    }
}

fn list_pending_segments(state: &CopyState) -> impl Iterator<Item = SegmentId> {
    state.pending.iter().flat_map(|pending| pending.entry.list_segment_ids())
}

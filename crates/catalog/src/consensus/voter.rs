//! Runs Raft while the catalog names this node as a voter, and answers requests to it.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Message, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result};
use futures::future::join_all;
use futures::{StreamExt, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{SnapshotResponse, StreamAppendError, VoteResponse};
use openraft::{Config, EmptyNode, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::client::{ConsensusClient, LeaderReply};
use super::leaderless_read::LogReport;
use super::min_terms::MinTerms;
use super::network::{
    AppendReply, Request, VOTER_CALL_TIMEOUT, VoterNetwork, call_voter, compute_voter_round_trip,
};
use super::recovery::{LostNodes, StoredState, recover_state};
use super::state_machine::StateMachine;
use super::store::{RaftLog, Vote, VoterState, VoterStore};
use super::{Outcome, Proposal, ProposalId, Raft};
use crate::file::CatalogFile;
use crate::history::History;
use crate::transfer::TransferServer;
use crate::{CatalogChange, CatalogSnapshot, LostCommitChange};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
const SUPERVISION_INTERVAL: Duration = Duration::from_secs(1);
const ENTRIES_PER_SNAPSHOT: u64 = 32;
const MAX_ENTRIES_PER_REQUEST: u64 = 8;
const MAX_CONCURRENT_REQUESTS: usize = 4096;
/// The candidate of a vote that only raises the term. Voters pass votes on, and the library does not
/// step down for a higher vote that names its own node.
const ABSENT_NODE: u16 = u16::MAX;

struct Voter {
    history: Arc<History>,
    client: Arc<ConsensusClient>,
    file: CatalogFile,
    min_terms: MinTerms,
    transfers: TransferServer,
    /// The nodes that an operator has declared lost since the last recovery began.
    lost_nodes: Mutex<LostNodes>,
    /// The proposals that record a loss of changes, until they are committed. Any other might abort
    /// a write that those changes have committed, so a leader appends these first.
    repairs: Mutex<Vec<Proposal>>,
    /// `None` until recovery has finished.
    raft: Mutex<Option<(Raft, VoterStore)>>,
}

/// Stops Raft's tasks when the future that runs them is dropped.
struct RaftGuard<'a>(&'a Voter);

impl Drop for RaftGuard<'_> {
    fn drop(&mut self) {
        self.0.history.is_voting.store(false, Ordering::Relaxed);
        if let Some((raft, _)) = self.0.raft.lock().take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move { raft.shutdown().await });
        }
    }
}

/// Runs on every node until it is dropped.
pub(crate) async fn run_consensus(
    history: Arc<History>,
    client: Arc<ConsensusClient>,
    file: CatalogFile,
    min_terms: MinTerms,
) {
    let voter = Voter {
        transfers: TransferServer::new(history.mesh.clone()),
        history,
        client,
        file,
        min_terms,
        lost_nodes: Mutex::default(),
        repairs: Mutex::default(),
        raft: Mutex::new(None),
    };
    futures::future::join(voter.serve_requests(), voter.supervise_raft()).await;
}

/// Each voter has a different fixed election timeout, so that elections need no randomness.
/// A follower waits for it twice: as the lease of the leader, and then as the timeout.
fn build_raft_config(snapshot: &CatalogSnapshot, node: NodeId) -> Config {
    let heartbeat_interval = MIN_HEARTBEAT_INTERVAL + 2 * compute_voter_round_trip(snapshot, node);
    let heartbeat_ms = heartbeat_interval.as_millis() as u64;
    let rank = snapshot.voters.iter().take_while(|&voter| voter < node).count() as u64;
    let election_timeout_ms = 2 * heartbeat_ms + rank * heartbeat_ms / 4;
    Config {
        heartbeat_interval: heartbeat_ms,
        election_timeout_min: election_timeout_ms,
        election_timeout_max: election_timeout_ms + 1,
        install_snapshot_timeout: VOTER_CALL_TIMEOUT.as_millis() as u64,
        max_payload_entries: MAX_ENTRIES_PER_REQUEST,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(ENTRIES_PER_SNAPSHOT),
        max_in_snapshot_log_to_keep: MAX_ENTRIES_PER_REQUEST,
        enable_pre_vote: Some(true),
        // Recovery restores committed entries, but may leave out uncommitted ones.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Config::default()
    }
}

fn encode_reply<T: Serialize, E>(result: Result<T, E>) -> Option<Bytes> {
    result.ok().as_ref().map(encode_message)
}

fn convert_error(error: impl std::fmt::Display) -> Error {
    Error::internal(error.to_string())
}

/// Returns the outcome of the proposal `id` if `log` has it, and its entry is not replaced.
async fn wait_for_outcome(raft: &Raft, log: &RaftLog, id: ProposalId) -> Option<Outcome> {
    let index = log.find_proposal(id)?;
    raft.wait(None).applied_index_at_least(Some(index), "a repeated proposal").await.ok()?;
    raft.with_state_machine(move |machine| Box::pin(ready(machine.state.find_outcome(id))))
        .await
        .ok()?
}

impl Voter {
    async fn supervise_raft(&self) {
        let node = self.history.mesh.get_node();
        loop {
            self.history.wait_for_snapshot(|snapshot| snapshot.voters.contains(node)).await;
            let removal =
                self.history.wait_for_snapshot(|snapshot| !snapshot.voters.contains(node));
            tokio::select! {
                biased;
                _ = removal => {}
                // The future is large, and most nodes never run it.
                Err(error) = Box::pin(self.run_raft()) => {
                    tracing::warn!(%error, "the catalog voter failed and will restart");
                }
            }
            sleep(SUPERVISION_INTERVAL).await;
        }
    }

    /// Returns only with an error, such as a failed write.
    async fn run_raft(&self) -> Result<()> {
        let (history, mesh) = (&self.history, &self.history.mesh);
        *self.lost_nodes.lock() = LostNodes::default();
        let (state, mut repairs) =
            recover_state(history, &self.file, &self.min_terms, &self.lost_nodes).await?;
        if let Some(change) = repairs.skip {
            self.announce_repair(change.into()).await;
        }
        let is_new_cluster = state.vote.is_none();
        self.file.write_value(|| &state).await?;
        let store = VoterStore::new(state, self.file.clone());
        let state_machine = StateMachine::new(store.clone(), history.clone());
        let config = Arc::new(build_raft_config(&history.get_snapshot(), mesh.get_node()));
        let raft = Raft::new(
            mesh.get_node().0,
            config,
            VoterNetwork(mesh.clone(), store.clone()),
            store.clone(),
            state_machine,
        );
        let raft = raft.await.map_err(convert_error)?;
        if is_new_cluster && history.get_snapshot().voters.first() == Some(mesh.get_node()) {
            raft.trigger().elect(true).await.map_err(convert_error)?;
        }
        *self.raft.lock() = Some((raft.clone(), store.clone()));
        let _guard = RaftGuard(self);
        history.is_voting.store(true, Ordering::Relaxed);
        let mut spread_version = 0;
        loop {
            let voters = history.get_snapshot().voters.clone();
            raft.metrics().borrow_watched().running_state.clone().map_err(convert_error)?;
            let fingerprint = history.get_snapshot().genesis_fingerprint;
            if store.state.lock().log.has_other_genesis(fingerprint) {
                return Err(Error::internal("the cluster has another initial topology or schema"));
            }
            let commit = |repair| async { self.client.commit_proposal(repair).await.is_ok() };
            if self.commit_repairs(commit).await
                && let Some(change) = repairs.column_reservation.clone()
                && self.client.commit_change(change).await.is_ok()
            {
                repairs.column_reservation = None;
            }
            let update = async {
                self.update_membership(&raft).await?;
                self.spread_voters(&raft, &voters, &mut spread_version).await
            };
            if raft.is_leader()
                && let Ok(Err(error)) = timeout(VOTER_CALL_TIMEOUT, update).await
            {
                tracing::debug!(%error, "cannot change the catalog voters yet");
            }
            let change = history.wait_for_snapshot(|snapshot| snapshot.voters != voters);
            let _ = timeout(SUPERVISION_INTERVAL, change).await;
        }
    }

    /// Precedes this voter's first vote, and so each majority that lacks the lost changes.
    async fn announce_repair(&self, change: CatalogChange) {
        let (mesh, voters) = (&self.history.mesh, self.history.list_reachable_voters());
        let repair = Proposal { id: self.client.create_proposal_id(), change };
        self.repairs.lock().push(repair.clone());
        let request = Request::AddRepair(repair);
        let others = voters.iter().filter(|&voter| voter != mesh.get_node());
        join_all(others.map(|voter| call_voter::<bool>(mesh, voter, &request, VOTER_CALL_TIMEOUT)))
            .await;
    }

    /// Returns whether `commit` has succeeded for each repair.
    async fn commit_repairs<F: Future<Output = bool>>(
        &self,
        commit: impl Fn(Proposal) -> F,
    ) -> bool {
        let repairs = self.repairs.lock().clone();
        for repair in repairs {
            let id = repair.id;
            if !commit(repair).await {
                return false;
            }
            self.repairs.lock().retain(|other| other.id != id);
        }
        true
    }

    fn list_voters(&self) -> BTreeSet<u16> {
        self.history.get_snapshot().voters.iter().map(|voter| voter.0).collect()
    }

    /// Makes Raft's membership equal to the catalog's voters.
    async fn update_membership(&self, raft: &Raft) -> Result<()> {
        let voters = self.list_voters();
        let current = raft.metrics().borrow_watched().membership_config.clone();
        if current.membership().get_joint_config()[..] == [voters.clone()] {
            return Ok(());
        }
        let members = current.membership().nodes().map(|(&node, _)| node).collect();
        for &voter in voters.difference(&members) {
            raft.add_learner(voter, EmptyNode {}, true).await.map_err(convert_error)?;
        }
        raft.change_membership(voters, false).await.map(drop).map_err(convert_error)
    }

    /// Moves one vote if the voters can be spread wider. Raft's membership is `voters`, so it lags by
    /// one vote at most. `spread_version` is the last topology version that needed no move.
    async fn spread_voters(
        &self,
        raft: &Raft,
        voters: &NodeSet,
        spread_version: &mut u64,
    ) -> Result<()> {
        let (snapshot, change) = (self.history.get_snapshot(), CatalogChange::SpreadVoters);
        let are_reachable =
            |voters: &NodeSet| voters.iter().all(|voter| self.history.mesh.is_reachable(voter));
        if snapshot.topology_version == *spread_version
            || !snapshot.has_extended_voters
            || snapshot.voters != *voters
            || !are_reachable(voters)
        {
            return Ok(());
        }
        let next = snapshot.apply_change(&change)?;
        if next.version == snapshot.version {
            *spread_version = snapshot.topology_version;
        } else if are_reachable(&next.voters) {
            let proposal = Proposal { id: self.client.create_proposal_id(), change };
            raft.client_write(proposal).await.map_err(convert_error)?;
        }
        Ok(())
    }

    async fn serve_requests(&self) {
        let mut messages = self.history.mesh.subscribe(Service::CONSENSUS);
        let mut requests = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(()) = requests.next() => {}
                Some(message) = messages.recv(), if requests.len() < MAX_CONCURRENT_REQUESTS => {
                    requests.push(Box::pin(self.handle_message(message)));
                }
                else => return,
            }
        }
    }

    async fn handle_message(&self, message: Message) {
        let Some(address) = message.reply_address else { return };
        let Some(payload) = self.transfers.receive_request(&message) else { return };
        let Ok(request) = decode_message(&payload) else { return };
        if let Ok(reply) = timeout(VOTER_CALL_TIMEOUT, self.handle_request(request)).await {
            self.transfers.send_reply(message.source, address, reply.unwrap_or_default());
        }
    }

    /// Returns the higher vote that makes the sender of `vote` step down, if its term is refused.
    ///
    /// Called after Raft has handled the request. A recovering voter that raises the minimum term
    /// later than this therefore reads the request's effect.
    async fn find_refusing_vote(&self, vote: Vote) -> Option<Vote> {
        let min_term = self.min_terms.get_term(NodeId(vote.leader_id.node_id)).await;
        (vote.leader_id.term < min_term).then(|| Vote::new(min_term, ABSENT_NODE))
    }

    /// Returns `None` to decline the request.
    async fn handle_request(&self, request: Request) -> Option<Bytes> {
        let (raft, store) = self.raft.lock().clone().unzip();
        match request {
            Request::AppendEntries(_, fingerprint)
            | Request::Vote(_, fingerprint)
            | Request::PreVote(_, fingerprint)
                if store.as_ref()?.state.lock().log.has_other_genesis(fingerprint) =>
            {
                None
            }
            // A former voter answers too, because Raft's membership may still name it.
            Request::ReadState { includes_log, min_terms } => encode_reply(
                StoredState::read(&self.file, &self.min_terms, &min_terms, includes_log).await,
            ),
            Request::AppendEntries(request, _) => {
                let vote = request.vote;
                let result = raft?.append_entries(request).await.ok()?;
                Some(encode_message::<AppendReply>(&match self.find_refusing_vote(vote).await {
                    Some(higher_vote) => Err(StreamAppendError::HigherVote(higher_vote)),
                    None => result.map_err(Into::into),
                }))
            }
            Request::Vote(request, _) => {
                let vote = request.vote;
                let response = raft?.vote(request).await.ok()?;
                let refusal = self.find_refusing_vote(vote).await;
                Some(encode_message(
                    &refusal.map_or(response, |vote| VoteResponse::new(vote, None, false)),
                ))
            }
            Request::DeclareLost { nodes, is_forced } => {
                let is_accepted = is_forced
                    || raft.is_some()
                    || self.file.read_value::<VoterState>().await.ok()?.is_some();
                let mut lost_nodes = self.lost_nodes.lock();
                lost_nodes.declared.extend(nodes.iter().filter(|_| is_accepted));
                lost_nodes.forced.extend(nodes.iter().filter(|_| is_forced));
                Some(encode_message(&is_accepted))
            }
            Request::AddRepair(repair) => {
                self.repairs.lock().push(repair);
                Some(encode_message(&true))
            }
            Request::InspectLog { node } => {
                let log = store?.state.lock().log.clone();
                Some(encode_message(&LogReport::new(
                    &log,
                    self.history.get_snapshot().version,
                    node,
                )))
            }
            Request::PreVote(request, _) => encode_reply(raft?.pre_vote(request).await),
            Request::InstallSnapshot { vote, state } => {
                let response =
                    raft?.install_full_snapshot(vote, state.into_snapshot()).await.ok()?;
                let refusal = self.find_refusing_vote(vote).await;
                Some(encode_message(&refusal.map_or(response, SnapshotResponse::new)))
            }
            Request::Propose(_) | Request::ReadVersion if !raft.as_ref()?.is_leader() => Some(
                encode_message(&LeaderReply::Redirect(raft?.current_leader().await.map(NodeId))),
            ),
            Request::Propose(proposal) => {
                // A leader's log has every committed change, unless several voters lost their disks.
                let flooded = self.history.get_snapshot();
                let log = store?.state.lock().log.clone();
                // Another entry for a retry would be replicated as well.
                if let Some(outcome) = wait_for_outcome(raft.as_ref()?, &log, proposal.id).await {
                    return Some(encode_message(&LeaderReply::Done(outcome)));
                }
                if log.replay_catalogs().last()?.version < flooded.version {
                    let (flooded, may_lack_commits) = (Some(flooded), true);
                    let change = LostCommitChange::SkipChanges { flooded, may_lack_commits }.into();
                    let adoption = Proposal { id: self.client.create_proposal_id(), change };
                    raft.as_ref()?.client_write(adoption).await.ok()?;
                }
                let raft = &raft?;
                let commit = |repair| async move { raft.client_write(repair).await.is_ok() };
                self.commit_repairs(commit).await.then_some(())?;
                let outcome = raft.client_write(proposal).await.map(|response| response.data);
                Some(encode_message(&outcome.map_or(LeaderReply::Interrupted, LeaderReply::Done)))
            }
            Request::ReadVersion => {
                let confirmation = raft?.ensure_linearizable(ReadPolicy::ReadIndex).await;
                let outcome = confirmation.map(|_| Ok(self.history.get_snapshot().version));
                Some(encode_message(&outcome.map_or(LeaderReply::Interrupted, LeaderReply::Done)))
            }
        }
    }
}

//! Brings a starting voter up to date before it votes.
//!
//! Raft assumes that a voter remembers its vote and log, but a node cannot tell whether its disk
//! was replaced by an older copy. So every starting voter reads the stored state of enough other
//! voters to meet each majority that it was part of, and adopts the highest vote and the most
//! recent log. Voters answer from their disks while they recover themselves, which lets a whole
//! cluster restart. This is safe while one voter at a time loses state.
//!
//! A voter that did not answer may still be counting a forgotten vote or acknowledgement toward a
//! majority. So the voters that did answer refuse every term that it can have reached, before they
//! report their states. It must then win a new election.
//!
//! A bare majority of an odd number of voters is one too few for that. It recovers only after an
//! operator has declared all the others lost, and then relies on its own disks as Raft does.
//!
//! If the silent voters and those with empty disks are a majority, only the silent ones may have a
//! committed change. The others then wait for them, or for a forced declaration.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_types::{NodeId, NodeSet, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::min_terms::{MinTerms, TermsByVoter, merge_terms};
use super::network::{Request, VOTER_CALL_TIMEOUT, call_voter};
use super::store::{LogId, RaftLog, Vote, VoterState};
use crate::file::CatalogFile;
use crate::genesis::GENESIS_VERSION;
use crate::history::History;
use crate::{CatalogChange, LostCommitChange};

const FIRST_CALL_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// An unreachable voter is never this many terms ahead: it gains one term in an election timeout
/// at most, and only while a majority grants its pre-votes and receives none of its vote requests.
const TERM_MARGIN: u64 = 1 << 30;
/// A voter that starts within this time of the others causes no warning.
const WARNING_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LostNodes {
    pub declared: NodeSet,
    /// Those whose declaration accepts the loss of committed changes.
    pub forced: NodeSet,
}

/// The changes that a voter proposes if it may lack committed ones.
#[derive(Default)]
pub(super) struct Repairs {
    pub skip: Option<LostCommitChange>,
    pub column_reservation: Option<CatalogChange>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredState {
    vote: Option<Vote>,
    /// The end of the stored log, also if `log` is left out.
    last_log_id: Option<LogId>,
    log: Option<RaftLog>,
    min_terms: TermsByVoter,
}

impl StoredState {
    /// Raises the minimum terms to `requested_terms` first.
    pub async fn read(
        file: &CatalogFile,
        min_terms: &MinTerms,
        requested_terms: &TermsByVoter,
        includes_log: bool,
    ) -> Result<Self> {
        let min_terms = min_terms.raise_terms(requested_terms).await?;
        let stored: Option<VoterState> = file.read_value().await?;
        let (vote, log) = stored.map_or((None, None), |state| (state.vote, Some(state.log)));
        let last_log_id = log.as_ref().and_then(RaftLog::get_last_id);
        Ok(Self { vote, last_log_id, log: log.filter(|_| includes_log), min_terms })
    }

    fn merge_state(&mut self, other: Self) {
        merge_terms(&mut self.min_terms, &other.min_terms);
        if other.vote > self.vote {
            self.vote = other.vote;
        }
        if other.log.is_some() && other.last_log_id > self.last_log_id {
            (self.last_log_id, self.log) = (other.last_log_id, other.log);
        }
    }

    fn refuse_current_terms(&mut self, voters: &NodeSet) {
        let own_term = self.vote.map_or(0, |vote| vote.leader_id.term);
        let term = self.min_terms.values().copied().fold(own_term, u64::max) + TERM_MARGIN;
        self.min_terms.extend(voters.iter().map(|voter| (voter, term)));
    }

    /// Raft's membership follows the catalog's with a delay, so a majority of either can count.
    fn list_voter_sets(&self, history: &History) -> Vec<NodeSet> {
        let logged = self.log.iter().flat_map(RaftLog::list_voter_sets);
        logged.chain([history.get_snapshot().voters.clone()]).collect()
    }

    fn list_other_voters(&self, history: &History) -> NodeSet {
        let sets = self.list_voter_sets(history);
        sets.iter()
            .flat_map(NodeSet::iter)
            .filter(|&voter| voter != history.mesh.get_node())
            .collect()
    }

    /// Merges the states of the reachable voters, and returns the voters whose states are included,
    /// each with the end of its log. A log can be large, so only the most recent one is transferred.
    async fn poll_voters(
        &mut self,
        history: &History,
        timeout: Duration,
    ) -> BTreeMap<NodeId, Option<LogId>> {
        let mesh = &history.mesh;
        let voters = self
            .list_other_voters(history)
            .intersection(mesh.get_link_state().get_reachable_nodes());
        let min_terms = self.min_terms.clone();
        let request = Request::ReadState { includes_log: false, min_terms: min_terms.clone() };
        let calls = voters.iter().map(|voter| call_voter::<Self>(mesh, voter, &request, timeout));
        let mut last_log_ids = BTreeMap::new();
        for (voter, reply) in voters.iter().zip(join_all(calls).await) {
            if let Ok(Some(state)) = reply {
                last_log_ids.insert(voter, state.last_log_id);
                self.merge_state(state);
            }
        }
        let request = Request::ReadState { includes_log: true, min_terms };
        let mut sources = Vec::from_iter(last_log_ids.clone());
        sources.sort_by_key(|&(voter, id)| (Reverse(id), !mesh.is_neighbour_up(voter)));
        for (voter, last_log_id) in sources {
            if last_log_id > self.last_log_id
                && let Ok(Some(state)) =
                    call_voter::<Self>(mesh, voter, &request, VOTER_CALL_TIMEOUT).await
            {
                last_log_ids.insert(voter, state.last_log_id);
                self.merge_state(state);
            }
        }
        last_log_ids.retain(|_, last_log_id| *last_log_id <= self.last_log_id);
        last_log_ids
    }
}

/// Whether the cluster may have committed a change. The voters of a new one all have empty disks.
fn may_have_changes(history: &History) -> bool {
    history.get_snapshot().version > GENESIS_VERSION
        || history.mesh.get_identity().is_confirmed() && !history.is_established()
}

/// Returns a state that includes every earlier vote and acknowledgement of this voter that can
/// still be part of a majority, and the changes to propose if it may nevertheless lack committed ones.
pub(super) async fn recover_state(
    history: &History,
    file: &CatalogFile,
    min_terms: &MinTerms,
    lost_nodes: &Mutex<LostNodes>,
) -> Result<(VoterState, Repairs)> {
    let start_time = Instant::now();
    let mut state = StoredState::read(file, min_terms, &TermsByVoter::new(), true).await?;
    // The voters that have answered, or whose terms the next request refuses.
    let mut covered_voters = NodeSet::new();
    let (node, has_own_log, mut has_warned) = (history.mesh.get_node(), state.log.is_some(), false);
    let repairs = loop {
        // While nodes start, a reply is lost if its sender has no route to this node yet.
        let timeout = VOTER_CALL_TIMEOUT.min(FIRST_CALL_TIMEOUT + start_time.elapsed());
        let has_changes = may_have_changes(history);
        let last_log_ids = state.poll_voters(history, timeout).await;
        // The replies may precede the founding of the cluster.
        if has_changes != may_have_changes(history) {
            continue;
        }
        let responders: NodeSet = last_log_ids.keys().copied().collect();
        let mut log_holders: NodeSet =
            responders.iter().filter(|voter| last_log_ids[voter].is_some()).collect();
        log_holders.extend(has_own_log.then_some(node));
        let has_too_few_logs = |voters: &NodeSet| {
            has_changes && 2 * voters.intersection(&log_holders).len() < voters.len()
        };
        covered_voters.extend(responders.iter());
        let has_half =
            |voters: &NodeSet| 2 * voters.intersection(&responders).len() >= voters.len();
        let list_silent_voters =
            |voters: &NodeSet| voters.difference(&responders).difference(&NodeSet::single(node));
        let meets_every_majority = |voters: &NodeSet| {
            let silent_voters = list_silent_voters(voters);
            has_half(voters)
                || (2 * silent_voters.len() < voters.len()
                    && silent_voters.is_subset(&lost_nodes.lock().declared))
        };
        let voter_sets = state.list_voter_sets(history);
        let needs_force = voter_sets.iter().any(|voters| {
            has_too_few_logs(voters)
                && !list_silent_voters(voters).is_subset(&lost_nodes.lock().forced)
        });
        let has_enough_replies = voter_sets.iter().all(meets_every_majority);
        if has_enough_replies && needs_force && start_time.elapsed() >= WARNING_DELAY && !has_warned
        {
            has_warned = true;
            tracing::warn!(
                "too many catalog voters have empty disks, so committed changes may be only on the \
                 unreachable ones; start those, or declare them lost with `cutwise recover --force`"
            );
        }
        if has_enough_replies && !needs_force {
            let silent_voters = state.list_other_voters(history).difference(&covered_voters);
            if silent_voters.is_empty() {
                let mut repairs = Repairs::default();
                let may_lack_commits = voter_sets.iter().any(has_too_few_logs);
                if may_lack_commits || !voter_sets.iter().all(has_half) {
                    repairs.skip =
                        Some(LostCommitChange::SkipChanges { flooded: None, may_lack_commits });
                }
                repairs.column_reservation = may_lack_commits
                    .then(|| history.get_snapshot().plan_column_reservation().apply_to(node));
                break repairs;
            }
            if start_time.elapsed() >= FIRST_CALL_TIMEOUT {
                state.refuse_current_terms(&silent_voters);
                covered_voters.extend(silent_voters.iter());
                continue;
            }
        }
        sleep((start_time.elapsed() / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
    };
    min_terms.raise_terms(&state.min_terms).await?;
    let catalog = history.get_snapshot();
    let log = state.log.filter(|log| !log.has_other_genesis(catalog.genesis_fingerprint));
    let log = log.unwrap_or_else(|| RaftLog::new(catalog));
    Ok((VoterState { vote: state.vote, log }, repairs))
}

//! Finds the leader from any node, and retries requests across elections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cutwise_runtime::encode_message;
use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::network::{Request, call_voter, compute_transfer_time, compute_voter_round_trip};
use super::{Outcome, Proposal, ProposalId};
use crate::CatalogChange;
use crate::history::History;
use crate::transfer::CHUNK_BYTES;

/// Each timeout is extended by a multiple of the round trip to the voters.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Every link has to carry a change, and queries wait for nodes that lack it.
const MAX_CHANGE_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum LeaderReply {
    Done(Outcome),
    /// The voter is not the leader and did nothing. It names the leader if it knows one.
    Redirect(Option<NodeId>),
    /// The voter lost its leadership. A proposal may still be committed.
    Interrupted,
}

pub(crate) struct ConsensusClient {
    history: Arc<History>,
    seed: u64,
    proposal_count: AtomicU64,
    last_leader: Mutex<Option<NodeId>>,
}

impl ConsensusClient {
    pub fn new(history: Arc<History>, seed: u64) -> Self {
        Self { history, seed, proposal_count: AtomicU64::new(0), last_leader: Mutex::new(None) }
    }

    /// Returns a number that differs from those of other calls, nodes and runs.
    pub fn generate_id(&self) -> u64 {
        xxh3_64(&encode_message(&self.create_proposal_id()))
    }

    pub(super) fn create_proposal_id(&self) -> ProposalId {
        let sequence = self.proposal_count.fetch_add(1, Ordering::Relaxed);
        ProposalId { node: self.history.mesh.get_node(), seed: self.seed, sequence }
    }

    pub async fn commit_change(&self, change: CatalogChange) -> Outcome {
        let byte_count = encode_message(&change).len();
        if byte_count > MAX_CHANGE_BYTES
            && !matches!(
                change,
                CatalogChange::SetTopology { .. } | CatalogChange::ChangeTopology { .. }
            )
        {
            let message = format!(
                "the definitions of this transaction take {byte_count} bytes, and the limit is \
                 {MAX_CHANGE_BYTES}; use several transactions, or keep long lists of values in a table"
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        let timeout = PROPOSAL_TIMEOUT + self.estimate_replication_time(&change);
        let is_large = byte_count > CHUNK_BYTES;
        if is_large {
            // This finds the leader, so that no other voter receives the change only to redirect it.
            let _ = self.read_version().await;
        }
        let request = Request::Propose(Proposal { id: self.create_proposal_id(), change });
        self.call_leader(request, timeout, is_large).await
    }

    /// Commits a small `proposal` that several nodes may send. It is applied once.
    pub(super) async fn commit_proposal(&self, proposal: Proposal) -> Outcome {
        self.call_leader(Request::Propose(proposal), PROPOSAL_TIMEOUT, false).await
    }

    /// Returns a generous time for the copies of `change` that the voters need, or that the flood
    /// sends from link to link.
    pub fn estimate_replication_time(&self, change: &CatalogChange) -> Duration {
        let snapshot = self.history.get_snapshot();
        let copy_count = 2 * (snapshot.voters.len() + 1);
        compute_transfer_time(&snapshot, copy_count * encode_message(change).len())
    }

    /// Returns the latest committed version.
    pub async fn read_version(&self) -> Outcome {
        if self.list_reachable_majority().is_none() {
            return Err(self.describe_failure(false));
        }
        self.call_leader(Request::ReadVersion, READ_TIMEOUT, false).await
    }

    pub async fn declare_voters_lost(&self, nodes: &NodeSet, is_forced: bool) -> Result<()> {
        let (mesh, snapshot) = (&self.history.mesh, self.history.get_snapshot());
        let (voters, request) =
            (&snapshot.voters, Request::DeclareLost { nodes: nodes.clone(), is_forced });
        let calls = voters.iter().map(|voter| call_voter(mesh, voter, &request, ATTEMPT_TIMEOUT));
        let replies = join_all(calls).await;
        let replies = voters.iter().zip(replies);
        let replies: Vec<(NodeId, bool)> =
            replies.filter_map(|(voter, reply)| Some((voter, reply.ok()??))).collect();
        if 2 * replies.len() <= voters.len() {
            return Err(self.describe_failure(false));
        }
        let accepted_count = replies.iter().filter(|(_, is_accepted)| *is_accepted).count();
        let may_lack_changes = 2 * accepted_count < voters.len();
        let Some(&(voter, _)) =
            replies.iter().find(|(_, is_accepted)| may_lack_changes && !is_accepted)
        else {
            return Ok(());
        };
        let message = format!(
            "the disk of the catalog voter {} has lost data, so committed catalog changes may be only \
             on the lost nodes; start one of those with its data directory, or continue without \
             those changes with FORCE (--force)",
            snapshot.topology.get_name(voter)
        );
        Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
    }

    /// If `is_large`, a reachable voter that does not answer in time is called again, since it has the
    /// request already.
    async fn call_leader(&self, request: Request, timeout: Duration, is_large: bool) -> Outcome {
        let mesh = &self.history.mesh;
        let round_trip = compute_voter_round_trip(&self.history.get_snapshot(), mesh.get_node());
        let deadline = Instant::now() + timeout + 4 * round_trip;
        let (mut leader, mut previous_target) = (*self.last_leader.lock(), None);
        let mut may_have_effect = false;
        while Instant::now() < deadline {
            if let Some(target) = self.choose_target(leader.take(), previous_target) {
                let is_first_attempt = previous_target.replace(target).is_none();
                match call_voter(mesh, target, &request, ATTEMPT_TIMEOUT + 2 * round_trip).await {
                    Ok(Some(LeaderReply::Done(outcome))) => {
                        *self.last_leader.lock() = Some(target);
                        return outcome;
                    }
                    Ok(Some(LeaderReply::Redirect(node))) => leader = node,
                    Ok(Some(LeaderReply::Interrupted)) => may_have_effect = true,
                    Err(_) => (may_have_effect, leader) = (true, is_large.then_some(target)),
                    Ok(None) => {}
                }
                if is_first_attempt {
                    continue;
                }
            }
            sleep(RETRY_DELAY).await;
        }
        Err(self.describe_failure(may_have_effect && matches!(request, Request::Propose(_))))
    }

    /// Returns the reachable voters, unless they are too few to commit anything.
    fn list_reachable_majority(&self) -> Option<NodeSet> {
        let voters = &self.history.get_snapshot().voters;
        let reachable =
            voters.intersection(self.history.mesh.get_link_state().get_reachable_nodes());
        (2 * reachable.len() > voters.len()).then_some(reachable)
    }

    fn choose_target(&self, leader: Option<NodeId>, previous: Option<NodeId>) -> Option<NodeId> {
        let voters = self.list_reachable_majority()?;
        let next_voter = voters.iter().find(|&voter| Some(voter) > previous).or(voters.first());
        leader.filter(|&leader| voters.contains(leader)).or(next_voter)
    }

    fn describe_failure(&self, is_outcome_unknown: bool) -> Error {
        let snapshot = self.history.get_snapshot();
        let names: Vec<&str> =
            snapshot.voters.iter().map(|voter| snapshot.topology.get_name(voter)).collect();
        let mut message =
            format!("no majority of the catalog voters ({}) answered", names.join(", "));
        let link_state = self.history.mesh.get_link_state();
        if let Some(advice) = snapshot.describe_missing_voters(link_state.get_reachable_nodes()) {
            message = format!("{message}; {advice}");
        }
        match is_outcome_unknown {
            true => {
                Error::new(SqlState::OUTCOME_UNKNOWN, message + "; the change may still be applied")
            }
            false => Error::new(SqlState::UNAVAILABLE, message),
        }
    }
}

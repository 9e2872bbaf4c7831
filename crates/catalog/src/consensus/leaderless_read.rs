//! Confirms a node's view of its replicas with half of the voters, and without a leader.
//!
//! Every committed change is in the log of a majority, and so in that of one of any half. Each voter
//! replays its log, and reports whether an entry beyond its catalog version concerns the node. If
//! none does, no committed change beyond their versions does.

use std::time::Duration;

use cutwise_types::{NodeId, NodeSet};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};

use super::network::{Request, call_voter, compute_voter_round_trip};
use super::store::RaftLog;
use crate::CatalogSnapshot;
use crate::history::History;

/// It is extended by a multiple of the round trip to the voters.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// What no committed change has done to a node's copies, beyond the node's catalog version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaConfirmation {
    /// None has ended the node's reads, ended or moved a finished seal, or handed over its fragment.
    Reads,
    /// Nor has one begun a seal.
    ReadsAndSeals,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LogReport {
    version: u64,
    /// What the later entries leave unchanged.
    confirmation: Option<ReplicaConfirmation>,
    /// Those of the last membership. It shares a set with the one before and the one after it, so the
    /// next commit needs a majority of one of them.
    voter_sets: Vec<NodeSet>,
}

impl LogReport {
    /// `log` is that of a recovered voter, and `version` is committed.
    pub fn new(log: &RaftLog, version: u64, node: NodeId) -> Self {
        let confirmation = (log.replay_catalogs().windows(2))
            .filter(|pair| pair[1].version > version)
            .map(|pair| compare_replicas(&pair[0], &pair[1], node))
            .fold(Some(ReplicaConfirmation::ReadsAndSeals), Option::min);
        Self { version, confirmation, voter_sets: log.list_voter_sets() }
    }
}

fn compare_replicas(
    previous: &CatalogSnapshot,
    next: &CatalogSnapshot,
    node: NodeId,
) -> Option<ReplicaConfirmation> {
    let mut confirmation = ReplicaConfirmation::ReadsAndSeals;
    let is_stored = |&home: &NodeId| home == node || previous.get_candidates(home).contains(&node);
    for home in previous.topology.list_nodes().iter().filter(is_stored) {
        let (seal, next_seal) = (previous.seals.get(&home), next.seals.get(&home));
        let has_handover = previous.get_handover_version(home) != next.get_handover_version(home);
        if has_handover && !next.get_candidates(home).contains(&node)
            || next.are_reads_revoked(home) && !previous.are_reads_revoked(home)
            || seal.is_some_and(|seal| seal.position.is_some()) && seal != next_seal
        {
            return None;
        }
        if seal.is_none() && next_seal.is_some() {
            confirmation = ReplicaConfirmation::Reads;
        }
    }
    next.topology.contains(node).then_some(confirmation)
}

/// Returns a catalog version and what holds beyond it, or `None` if too few voters confirm anything.
pub(crate) async fn poll_voter_logs(history: &History) -> Option<(u64, ReplicaConfirmation)> {
    let (mesh, snapshot) = (&history.mesh, history.get_snapshot());
    let timeout = CALL_TIMEOUT + 2 * compute_voter_round_trip(&snapshot, mesh.get_node());
    let request = &Request::InspectLog { node: mesh.get_node() };
    let call = |voter| async move { (voter, call_voter(mesh, voter, request, timeout).await) };
    let mut calls: FuturesUnordered<_> = snapshot.voters.iter().map(call).collect();
    let mut reports = Vec::new();
    while let Some((voter, reply)) = calls.next().await {
        reports.extend(reply.ok().flatten().map(|report| (voter, report)));
        if let result @ Some(_) = find_quorum(&reports, ReplicaConfirmation::ReadsAndSeals) {
            return result;
        }
    }
    find_quorum(&reports, ReplicaConfirmation::Reads)
}

fn find_quorum(
    reports: &[(NodeId, LogReport)],
    confirmation: ReplicaConfirmation,
) -> Option<(u64, ReplicaConfirmation)> {
    let reports = reports.iter().filter(|(_, report)| report.confirmation >= Some(confirmation));
    let responders: NodeSet = reports.clone().map(|&(voter, _)| voter).collect();
    let version = reports.clone().map(|(_, report)| report.version).max()?;
    let mut voter_sets = reports.flat_map(|(_, report)| &report.voter_sets);
    voter_sets
        .all(|voters| 2 * voters.intersection(&responders).len() >= voters.len())
        .then_some((version, confirmation))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwise_topology::{Topology, TopologyKind};

    use super::super::{Proposal, ProposalId};
    use super::ReplicaConfirmation::{Reads, ReadsAndSeals};
    use super::*;
    use crate::{CatalogChange, RecoveryChange};

    #[test]
    fn unknown_entries_withhold_the_confirmation_only_from_the_nodes_that_they_concern() {
        let topology = Arc::new(Topology::generate(TopologyKind::Ring, 8, 1).unwrap());
        let catalog = CatalogSnapshot::genesis(topology, Vec::new(), Vec::new()).unwrap();
        let (home, candidate, distant_node) = (NodeId(0), NodeId(1), NodeId(4));
        let mut log = RaftLog::new(Arc::new(catalog));
        let steps = [
            (CatalogChange::BeginSeal { home }, Some(Reads)),
            (
                CatalogChange::FinishSeal { home, version: 2, position: Default::default() },
                Some(ReadsAndSeals),
            ),
            (CatalogChange::LiftSeal { home }, None),
            (RecoveryChange::RevokeReads.apply_to(home), None),
        ];
        for (version, (change, expected)) in (1..).zip(steps) {
            let id = ProposalId { node: home, seed: 0, sequence: version };
            log.append_proposal(Proposal { id, change });
            let confirm = |version, node| LogReport::new(&log, version, node).confirmation;
            assert_eq!(confirm(version, candidate), expected);
            assert_eq!(confirm(version + 1, candidate), Some(ReadsAndSeals));
            assert_eq!(confirm(1, distant_node), Some(ReadsAndSeals));
        }
        let create_report = |index| (NodeId(index), LogReport::new(&log, 5, candidate));
        let reports: Vec<_> = (0..4).map(create_report).collect();
        assert_eq!(find_quorum(&reports, Reads), Some((5, Reads)));
        assert_eq!(find_quorum(&reports[1..], Reads), None);
    }
}

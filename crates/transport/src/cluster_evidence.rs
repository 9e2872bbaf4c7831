//! Decides whether a node without a cluster id adopts that of a neighbour.
//!
//! The neighbour may run on a leftover directory of another installation. Such a node is alone with its
//! id, so a node adopts only an id that at least half of the catalog's voters are known to have.
//! One of two voters is half of them by itself, so it does not count if its catalog contradicts its files.
//! If the catalog has fewer voters than this node's files, any nodes with the id make up the difference.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use cutwise_types::{Error, NodeId, Result, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

use crate::{ClusterId, ClusterIdentity, Mesh};

/// A running neighbour without a link repeats its report several times within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The voters that a node reaches, and that therefore have its cluster id.
#[derive(Clone, Copy)]
pub(crate) struct VoterReport {
    voter_count: u16,
    /// The node itself and all that it reaches, whether they vote or not.
    reached_node_count: u16,
    /// One bit for each voter, in ascending order.
    reached_mask: u32,
}

#[derive(Default)]
pub(crate) struct ClusterEvidence {
    /// Whether this process has reached a majority of the voters, or has adopted its id.
    pub is_id_proven: bool,
    /// Whether the stored catalog may be of another installation than this node's files.
    has_catalog_mismatch: bool,
    /// The last report of each neighbour whose id this node has not adopted.
    reports: BTreeMap<NodeId, (ClusterId, VoterReport, Instant)>,
}

impl VoterReport {
    pub fn to_bytes(self) -> Vec<u8> {
        let counts = [self.voter_count, self.reached_node_count].map(u16::to_le_bytes);
        [counts.as_flattened(), &self.reached_mask.to_le_bytes()].concat()
    }

    pub async fn read_from(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Ok(Self {
            voter_count: stream.read_u16_le().await?,
            reached_node_count: stream.read_u16_le().await?,
            reached_mask: stream.read_u32_le().await?,
        })
    }

    fn has_majority(self) -> bool {
        2 * self.reached_mask.count_ones() > self.voter_count.into()
    }
}

impl ClusterEvidence {
    fn iterate_reports(&self) -> impl Iterator<Item = (NodeId, ClusterId, VoterReport)> {
        let reports = self.reports.iter().filter(|(_, (.., time))| time.elapsed() < REPORT_TIMEOUT);
        reports.map(|(&neighbour, &(id, report, _))| (neighbour, id, report))
    }
}

impl Mesh {
    /// Returns a neighbour whose cluster id too few voters are known to have, if this node has none.
    pub fn find_unproven_cluster(&self) -> Option<(NodeId, ClusterId)> {
        let report = self.shared.cluster_evidence.lock().iterate_reports().next();
        let report = report.filter(|_| self.get_identity() == ClusterIdentity::Unknown);
        report.map(|(neighbour, id, _)| (neighbour, id))
    }

    /// Keeps an empty node from adopting the cluster id from this node alone.
    pub fn record_catalog_mismatch(&self) {
        self.shared.cluster_evidence.lock().has_catalog_mismatch = true;
    }

    pub(crate) fn create_voter_report(&self) -> VoterReport {
        let voters =
            self.shared.topology_update.lock().as_ref().map(|update| update.voters.clone());
        let (voters, is_id_proven) =
            (voters.unwrap_or_default(), self.shared.cluster_evidence.lock().is_id_proven);
        let bits = voters.iter().map(|voter| u32::from(is_id_proven || self.is_reachable(voter)));
        let mut reached_mask = bits.fold(0, |mask, bit| mask << 1 | bit);
        if reached_mask.count_ones() == 1
            && voters.len() == 2
            && self.shared.cluster_evidence.lock().has_catalog_mismatch
        {
            reached_mask = 0;
        }
        let reached_node_count = self.get_link_state().get_reachable_nodes().len() as u16;
        VoterReport { voter_count: voters.len() as u16, reached_node_count, reached_mask }
    }

    /// Fails unless this node has the `identity` of `peer`, or can adopt it.
    pub(crate) fn merge_peer_identity(
        &self,
        peer: NodeId,
        identity: ClusterIdentity,
        report: VoterReport,
    ) -> Result<()> {
        self.shared.cluster_evidence.lock().reports.remove(&peer);
        if let (ClusterIdentity::Unknown, ClusterIdentity::Confirmed(id)) =
            (self.get_identity(), identity)
            && !report.has_majority()
        {
            let voter_count = report.voter_count.max(self.create_voter_report().voter_count);
            let mut evidence = self.shared.cluster_evidence.lock();
            evidence.reports.insert(peer, (id, report, Instant::now()));
            // This node may be the only connection between its neighbours.
            let reports = evidence.iterate_reports().filter(|&(_, other_id, _)| other_id == id);
            let reports = Vec::from_iter(reports.map(|(.., report)| report));
            let reached_count =
                reports.iter().fold(0, |mask, report| mask | report.reached_mask).count_ones()
                    as u16;
            let node_counts = reports.iter().map(|report| report.reached_node_count);
            let node_count = node_counts.fold(reached_count.max(reports.len() as u16), u16::max);
            if reached_count < report.voter_count.max(1).div_ceil(2)
                || node_count < voter_count.div_ceil(2)
            {
                let message = format!(
                    "the peer belongs to cluster {id}, but only {reached_count} of {voter_count} \
                     catalog voters are known to, and this node's topology file has no cluster_id"
                );
                return Err(Error::new(SqlState::CONFIGURATION_ERROR, message));
            }
        }
        self.merge_identity(identity)
    }
}

/// Keeps the proof of this node's id through later partitions.
pub(crate) async fn record_first_majority(mesh: Mesh) {
    let mut link_states = mesh.watch_link_state();
    while link_states.changed().await.is_ok() {
        if mesh.create_voter_report().has_majority() {
            mesh.shared.cluster_evidence.lock().is_id_proven = true;
            return;
        }
    }
}

//! Returns a home to service after a seal, or after the loss of its candidates.
//!
//! A candidate that the home cannot reach may be answering queries behind a partition. So the home
//! first revokes its reads in the catalog, and continues once its read lease has expired.

use cutwise_catalog::{CatalogChange, CatalogSnapshot, RecoveryChange, Seal};
use cutwise_storage::{HandoverProof, HandoverStatus};
use cutwise_types::{NodeId, NodeSet, Result};
use tokio::time::Instant;

use super::{Controller, IsWaiting, OUTAGE_DELAY, is_lost};
use crate::lost_nodes::discard_conflicting_writes;
use crate::membership::finish_joining;

/// The nodes whose reads of this node's fragment the catalog has revoked under a seal.
pub(super) struct Revocation {
    seal: Seal,
    handover_version: Option<u64>,
    nodes: NodeSet,
    /// The version in which this process first saw the revocation, and when.
    catalog_version: u64,
    start_time: Instant,
}

impl Controller {
    pub(super) fn update_revocation(&mut self, catalog: &CatalogSnapshot) {
        let home = self.node.get_id();
        let nodes = match catalog.are_reads_revoked(home) {
            true => catalog.get_candidates(home).iter().copied().collect(),
            false => catalog.list_dropped_candidates(home),
        };
        let (previous, catalog_version) = (self.revocation.take(), catalog.version);
        let handover_version = catalog.get_handover_version(home);
        self.revocation = catalog.seals.get(&home).filter(|_| !nodes.is_empty()).map(|&seal| {
            previous
                .filter(|previous| {
                    previous.seal == seal && previous.handover_version == handover_version
                })
                .unwrap_or(Revocation {
                    seal,
                    handover_version,
                    nodes,
                    catalog_version,
                    start_time: Instant::now(),
                })
        });
    }

    pub(super) async fn resume_own_fragment(&self, catalog: &CatalogSnapshot) -> Result<IsWaiting> {
        let home = self.node.get_id();
        if !catalog.topology.contains(home) {
            return Ok(false);
        }
        if catalog.is_joining(home) {
            finish_joining(&self.node, catalog, home).await?;
        }
        discard_conflicting_writes(&self.node, catalog).await?;
        let has_expired = self.has_revocation_expired();
        let proof = self.prove_position(catalog).await;
        let mut status = self.node.store.get_handover_status();
        let proof = proof.filter(|proof| proof.position == status.last_position);
        let have_reads_ended =
            has_expired || proof.as_ref().is_some_and(|proof| proof.have_reads_ended);
        status.handover_position = status.handover_position.or(proof.map(|proof| proof.position));
        // A home that lacked writes would have forked its log.
        if let Some(loss) = catalog.recovery.possible_losses.get(&home)
            && status.is_active
            && loss.is_open_at(status.last_position)
            && !catalog.seals.contains_key(&home)
        {
            let change = RecoveryChange::ResolvePossibleLoss { expected: loss.clone() };
            return self.node.catalog.propose(change.apply_to(home)).await.map(|_| true);
        }
        let mut required_nodes: NodeSet = catalog.get_candidates(home).iter().copied().collect();
        // The list in the log is no reason to wait if the disk may be old, or if the catalog has
        // replaced that list under the current seal.
        let seal_version = catalog.seals.get(&home).map(|seal| seal.version);
        let handover = catalog.recovery.handovers.get(&home);
        if status.handover_position.is_some()
            && handover.is_none_or(|handover| Some(handover.seal_version) != seal_version)
        {
            required_nodes.extend(status.confirming_candidates.iter().copied());
        }
        let reaches_all = required_nodes.iter().all(|node| self.is_reachable(node));
        let reaches_members = required_nodes.iter().any(|node| self.is_reachable(node))
            && required_nodes.iter().all(|node| self.is_reachable(node) || is_lost(catalog, node));
        let change = match catalog.seals.get(&home) {
            Some(&seal) if reaches_all => self.plan_lift(catalog, seal).await,
            // A restarted home cannot hand over, but it can reconcile without a lost candidate.
            Some(&seal)
                if reaches_members && seal.position.or(status.handover_position).is_none() =>
            {
                self.plan_lift(catalog, seal).await
            }
            Some(&seal) if catalog.are_reads_revoked(home) => {
                have_reads_ended.then(|| self.plan_handover(catalog, &status, seal)).flatten()
            }
            None if is_lost(catalog, home) => Some(RecoveryChange::SetLost(false).apply_to(home)),
            None if reaches_all => return Ok(!status.is_active),
            _ if !self.is_blocked(catalog, &status, &required_nodes) => None,
            Some(&seal) if seal.position.is_some() => {
                self.plan_sealed_replacement(catalog, &status, seal)
            }
            _ => self.plan_revocation(catalog, &status),
        };
        if let Some(change) = change {
            self.node.catalog.propose(change).await?;
            if let Some(seal) = catalog.seals.get(&home).filter(|_| reaches_all) {
                self.node.store.set_lifted_position(seal.position);
            }
        }
        Ok(true)
    }

    /// A restarted home without a finished seal needs a proof of its position. It is repeated in each
    /// step, so the one for the handover follows the last read of the candidates.
    async fn prove_position(&self, catalog: &CatalogSnapshot) -> Option<HandoverProof> {
        let (home, store) = (self.node.get_id(), &self.node.store);
        let status = store.get_handover_status();
        let mut candidates =
            status.confirming_candidates.iter().chain(catalog.get_candidates(home));
        if status.handover_position.is_some()
            || catalog.seals.get(&home).is_some_and(|seal| seal.position.is_some())
            || !candidates.any(|&node| self.is_down(catalog, node, OUTAGE_DELAY))
        {
            return None;
        }
        store.wait_for_configuration(catalog.version).await;
        let proof = store.prove_handover_position().await;
        proof.inspect_err(|error| tracing::debug!(%error, "a handover has no proof")).ok()
    }

    /// An incarnation continues with any one confirming candidate, but starts only with all.
    fn is_blocked(
        &self,
        catalog: &CatalogSnapshot,
        status: &HandoverStatus,
        required_nodes: &NodeSet,
    ) -> bool {
        let is_down = |node| self.is_down(catalog, node, OUTAGE_DELAY);
        match status.is_active {
            true => status.confirming_candidates.iter().copied().all(is_down),
            false => required_nodes.iter().any(is_down),
        }
    }

    async fn plan_lift(&self, catalog: &CatalogSnapshot, seal: Seal) -> Option<CatalogChange> {
        let home = self.node.get_id();
        // Under an unfinished seal no candidate was dropped, and the home will poll them all.
        if let Some(revocation) = self.revocation.as_ref().filter(|_| seal.position.is_some())
            && !self.has_revocation_expired()
            && !self
                .node
                .store
                .confirm_revocation(&revocation.nodes, revocation.catalog_version)
                .await
        {
            return None;
        }
        if let Some(position) = seal.position {
            // A home with a failing disk still returns. Its candidates have logged the position too.
            let _ = self.node.store.record_own_seal(position).await;
        }
        let handover_version = catalog.get_handover_version(home);
        Some(build_lift(
            home,
            RecoveryChange::ExpectSeal { seal_version: seal.version, handover_version },
        ))
    }

    /// A finished seal names the last entry, so the home needs no candidate to learn it.
    fn plan_sealed_replacement(
        &self,
        catalog: &CatalogSnapshot,
        status: &HandoverStatus,
        seal: Seal,
    ) -> Option<CatalogChange> {
        let (home, has_entries) = (self.node.get_id(), Some(status.last_position) >= seal.position);
        let candidates = self.choose_successors(catalog, |_| has_entries)?;
        let expected = catalog.get_candidates(home).to_vec();
        Some(RecoveryChange::SetSealedCandidates { expected, candidates }.apply_to(home))
    }

    fn plan_revocation(
        &self,
        catalog: &CatalogSnapshot,
        status: &HandoverStatus,
    ) -> Option<CatalogChange> {
        status.handover_position.zip(self.choose_handover_candidates(catalog, status))?;
        tracing::debug!("revoking the reads of unreachable replica candidates");
        Some(RecoveryChange::RevokeReads.apply_to(self.node.get_id()))
    }

    fn plan_handover(
        &self,
        catalog: &CatalogSnapshot,
        status: &HandoverStatus,
        seal: Seal,
    ) -> Option<CatalogChange> {
        let position = status.handover_position.filter(|_| status.is_stopped)?;
        let candidates = self.choose_handover_candidates(catalog, status)?;
        let change = RecoveryChange::HandOver { seal_version: seal.version, position, candidates };
        Some(build_lift(self.node.get_id(), change))
    }

    /// If this home later returned to its old candidates with an old disk, it would poll only the
    /// neighbours that they know of. Any other neighbour needs those candidates to be lost.
    fn choose_handover_candidates(
        &self,
        catalog: &CatalogSnapshot,
        status: &HandoverStatus,
    ) -> Option<Vec<NodeId>> {
        let are_all_lost = status.confirming_candidates.iter().all(|&node| is_lost(catalog, node));
        self.choose_successors(catalog, |node| {
            are_all_lost || status.announced_neighbours.contains(node)
        })
    }

    /// Returns the reachable candidates, or else one eligible spare neighbour.
    fn choose_successors(
        &self,
        catalog: &CatalogSnapshot,
        is_eligible: impl Fn(&NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        let mut candidates = catalog.get_candidates(self.node.get_id()).to_vec();
        candidates.retain(|&node| self.is_reachable(node));
        if candidates.is_empty() {
            candidates.push(self.list_spare_nodes(catalog).into_iter().find(is_eligible)?);
        }
        Some(candidates)
    }

    fn has_revocation_expired(&self) -> bool {
        let delay = self.node.store.get_revocation_delay();
        self.revocation.as_ref().is_some_and(|revocation| revocation.start_time.elapsed() >= delay)
    }
}

/// Returns a change that lifts the seal of `home` if `first_change` succeeds.
fn build_lift(home: NodeId, first_change: RecoveryChange) -> CatalogChange {
    CatalogChange::Batch(vec![
        first_change.apply_to(home),
        RecoveryChange::SetLost(false).apply_to(home),
        CatalogChange::SetRetired { node: home, is_retired: false },
        CatalogChange::LiftSeal { home },
    ])
}

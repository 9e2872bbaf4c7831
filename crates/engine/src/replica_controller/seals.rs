//! Seals the fragment of an unreachable home, and keeps two live copies of it.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, MAX_CANDIDATE_COUNT, RecoveryChange};
use cutwise_types::{NodeId, Result};

use super::{Controller, IsWaiting, OUTAGE_DELAY, REPLACEMENT_DELAY, is_lost};
use crate::membership::finish_joining;

impl Controller {
    /// Takes the next step for the unreachable `home`, as its first reachable candidate.
    pub(super) async fn maintain_seal(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Result<IsWaiting> {
        let change = match catalog.seals.get(&home) {
            None if !self.is_down(catalog, home, OUTAGE_DELAY) => return Ok(true),
            None => {
                // Candidates that cannot read the fragment together could not finish the seal.
                self.node.store.pin(home, &[], None).await?;
                if catalog.is_joining(home) {
                    finish_joining(&self.node, catalog, home).await?;
                }
                tracing::info!(home = catalog.topology.get_name(home), "sealing a fragment");
                CatalogChange::BeginSeal { home }
            }
            Some(seal) if seal.position.is_none() => {
                let position = self.node.store.find_final_position(home, seal.version).await?;
                CatalogChange::FinishSeal { home, version: seal.version, position }
            }
            Some(_) => {
                let is_waiting = self.replace_sealed_copies(catalog, home).await?;
                return Ok(self.retire_home(catalog, home).await? || is_waiting);
            }
        };
        self.node.catalog.propose(change).await?;
        Ok(false)
    }

    async fn retire_home(&self, catalog: &CatalogSnapshot, home: NodeId) -> Result<IsWaiting> {
        // One of three voters recovers only with both others, and one of two with the other.
        let retirement_delay = match catalog.voters.contains(home).then(|| catalog.voters.len()) {
            Some(..=2) => None,
            Some(3) => Some(Duration::ZERO),
            _ => Some(REPLACEMENT_DELAY),
        };
        match retirement_delay.filter(|_| !catalog.retired_nodes.contains(home)) {
            None => Ok(false),
            Some(delay) if !self.is_down(catalog, home, delay) => Ok(true),
            Some(_) => {
                let change = CatalogChange::SetRetired { node: home, is_retired: true };
                self.node.catalog.propose(change).await.map(|_| false)
            }
        }
    }

    /// Gives a sealed fragment whose only live copy is on this node a second one.
    async fn replace_sealed_copies(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Result<IsWaiting> {
        let (own_id, expected) = (self.node.get_id(), catalog.get_candidates(home));
        if expected.iter().filter(|&&node| self.is_reachable(node)).count() == MAX_CANDIDATE_COUNT {
            return Ok(false);
        }
        let Some(spare_node) = self.choose_sealed_holder(catalog, home) else { return Ok(false) };
        let mut absent_nodes = expected.iter().chain([&home]).filter(|&&node| node != own_id);
        let is_due = absent_nodes.all(|&node| self.is_down(catalog, node, REPLACEMENT_DELAY));
        let can_serve = self.node.store.list_copies().iter().any(|copy| {
            // Otherwise only the absent candidate may serve the seal, so it stays in the list.
            let may_serve =
                copy.candidates.len() > 1 || copy.candidates == [own_id] || is_lost(catalog, home);
            copy.home == home && Some(copy.position) == catalog.seals[&home].position && may_serve
        });
        if is_due && can_serve {
            let [home_name, holder] =
                [home, spare_node].map(|node| catalog.topology.get_name(node));
            tracing::info!(home = home_name, holder, "copying a sealed fragment");
            let change = RecoveryChange::SetSealedCandidates {
                expected: expected.to_vec(),
                candidates: vec![own_id, spare_node],
            };
            self.node.catalog.propose(change.apply_to(home)).await?;
        }
        Ok(true)
    }

    /// Prefers a neighbour of `home`, which can stay a candidate when the home returns.
    fn choose_sealed_holder(&self, catalog: &CatalogSnapshot, home: NodeId) -> Option<NodeId> {
        let link_state = self.node.mesh.get_link_state();
        let is_eligible = |&node: &NodeId| {
            node != home
                && node != self.node.get_id()
                && self.is_reachable(node)
                && !is_lost(catalog, node)
                && !catalog.recovery.unwritable_nodes.contains(node)
        };
        [home, self.node.get_id()].into_iter().find_map(|centre| {
            let neighbours = catalog.topology.get_neighbours(centre).iter().copied();
            neighbours.filter(is_eligible).min_by_key(|&node| link_state.get_hop_count(node))
        })
    }
}

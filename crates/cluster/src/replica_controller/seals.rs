//! Seals the fragment of an unreachable home, and keeps two live copies of it.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, MAX_CANDIDATE_COUNT, RecoveryChange};
use cutwise_types::{Error, NodeId, NodeSet, Position, Result, SqlState};

use super::{Controller, IsWaiting, OUTAGE_DELAY, REPLACEMENT_DELAY, is_lost};
use crate::lost_nodes::plan_final_seal;
use crate::membership::finish_joining;

/// A seal takes two changes of the catalog. It begins this much earlier than a change of a candidate
/// list, which waits for it.
const SEAL_LEAD_TIME: Duration = Duration::from_millis(500);

impl Controller {
    /// Takes the next step for the unreachable `home`, as its first reachable candidate.
    pub(super) async fn maintain_seal(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Result<IsWaiting> {
        let change = match catalog.seals.get(&home) {
            // Only the node itself can compare the catalog with the definitions of its seeded rows.
            None if catalog.unstarted_nodes.contains(home) => return Ok(false),
            None if !self.is_down(catalog, home, OUTAGE_DELAY - SEAL_LEAD_TIME) => return Ok(true),
            None => {
                // A seal that cannot be finished would only delay the home's return.
                if self.node.store.pin(home, &[], None).await.is_err() {
                    self.prove_final_position(catalog, home, None).await?;
                }
                if catalog.is_joining(home) {
                    finish_joining(&self.node, catalog, home).await?;
                }
                tracing::info!(home = catalog.topology.get_name(home), "sealing a fragment");
                CatalogChange::BeginSeal { home }
            }
            Some(seal) if seal.position.is_none() => {
                let position = match self.node.store.find_final_position(home, seal.version).await {
                    Ok(position) => position,
                    Err(_) => self.prove_final_position(catalog, home, Some(seal.version)).await?,
                };
                CatalogChange::FinishSeal { home, version: seal.version, position }
            }
            Some(_) => {
                let adoption = self.adopt_returned_copy(catalog, home).await;
                let is_waiting = self.replace_sealed_copies(catalog, home).await?;
                return Ok(self.retire_home(catalog, home).await? || is_waiting || adoption?);
            }
        };
        self.node.catalog.propose(change).await?;
        Ok(false)
    }

    /// The declaration of a lost home finishes its seal itself.
    async fn prove_final_position(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
        seal_version: Option<u64>,
    ) -> Result<Position> {
        if is_lost(catalog, home) {
            let message = format!("node {} is declared lost", catalog.topology.get_name(home));
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
        self.node.store.wait_for_configuration(catalog.version).await;
        self.node.store.prove_final_position(home, seal_version).await
    }

    /// After a forced recovery, moves the seal to a returned copy that is ahead of it, and resolves
    /// the possible loss once no disk with later writes is missing.
    async fn adopt_returned_copy(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Result<IsWaiting> {
        let seal = catalog.seals[&home];
        let loss = catalog.recovery.possible_losses.get(&home).filter(|loss| {
            is_lost(catalog, home)
                && seal.position.is_some_and(|position| loss.is_open_at(position))
        });
        let Some(loss) = loss else { return Ok(false) };
        let link_state = self.node.mesh.get_link_state();
        let reachable_nodes = link_state.get_reachable_nodes();
        let survey = (catalog.version, loss.candidates.intersection(reachable_nodes));
        if survey.1.is_empty() || self.last_surveys.lock().get(&home) == Some(&survey) {
            return Ok(false);
        }
        let absent_nodes = catalog.topology.list_nodes().difference(reachable_nodes);
        let survivors =
            self.node.store.find_surviving_copies(home, &absent_nodes, catalog.version).await?;
        if survivors.seal_version != Some(seal.version) {
            return Ok(true);
        }
        let mut changes = Vec::new();
        if Some(survivors.position) > seal.position {
            tracing::info!(home = catalog.topology.get_name(home), "adopting a returned copy");
            changes.push(plan_final_seal(&self.node, catalog, home, &survivors));
        }
        if survivors.risk.is_none() {
            changes.push(
                RecoveryChange::ResolvePossibleLoss { expected: loss.clone() }.apply_to(home),
            );
        }
        if !changes.is_empty() {
            let (seal_version, handover_version) =
                (seal.version, catalog.get_handover_version(home));
            changes.insert(
                0,
                RecoveryChange::ExpectSeal { seal_version, handover_version }.apply_to(home),
            );
            self.node.catalog.propose(CatalogChange::Batch(changes)).await?;
        }
        self.last_surveys.lock().insert(home, survey);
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

    /// Gives a sealed fragment with one live copy a second one.
    async fn replace_sealed_copies(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Result<IsWaiting> {
        let (expected, position) =
            (catalog.get_candidates(home), catalog.seals[&home].position.unwrap_or_default());
        let reachable: NodeSet =
            expected.iter().copied().filter(|&node| self.is_reachable(node)).collect();
        // A candidate with an unwritable disk does not fetch the rows that it lacks.
        let unwritable = reachable.intersection(&catalog.recovery.unwritable_nodes);
        let complete = self.node.store.list_complete_copies(home, &unwritable, position).await;
        let holders = reachable.difference(&unwritable).union(&complete);
        let Some(source) = holders.first().filter(|_| holders.len() < MAX_CANDIDATE_COUNT) else {
            return Ok(false);
        };
        let Some(spare_node) = self.choose_sealed_holder(catalog, home, source) else {
            return Ok(false);
        };
        let mut absent_nodes =
            expected.iter().chain([&home]).filter(|&&node| !reachable.contains(node));
        if absent_nodes.all(|&node| self.is_down(catalog, node, REPLACEMENT_DELAY))
            && self.node.store.can_serve_seal(home, source, position).await
        {
            let [home_name, holder] =
                [home, spare_node].map(|node| catalog.topology.get_name(node));
            tracing::info!(home = home_name, holder, "copying a sealed fragment");
            let change = RecoveryChange::SetSealedCandidates {
                expected: expected.to_vec(),
                candidates: vec![source, spare_node],
            };
            self.node.catalog.propose(change.apply_to(home)).await?;
        }
        Ok(true)
    }

    /// Prefers a neighbour of `home`, which can stay a candidate when the home returns.
    fn choose_sealed_holder(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
        source: NodeId,
    ) -> Option<NodeId> {
        let link_state = self.node.mesh.get_link_state();
        let is_eligible = |&node: &NodeId| {
            node != home
                && node != source
                && self.is_reachable(node)
                && !is_lost(catalog, node)
                && !catalog.recovery.unwritable_nodes.contains(node)
        };
        [home, source].into_iter().find_map(|centre| {
            let neighbours = catalog.topology.get_neighbours(centre).iter().copied();
            neighbours.filter(is_eligible).min_by_key(|&node| link_state.get_hop_count(node))
        })
    }
}

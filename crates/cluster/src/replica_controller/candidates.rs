//! Keeps two live neighbours in the candidate list of a running home.

use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, MAX_CANDIDATE_COUNT};
use cutwise_storage::CopyStatus;
use cutwise_topology::Graph;
use cutwise_types::{NodeId, Result};

use super::{Controller, IsWaiting, OUTAGE_DELAY, REPLACEMENT_DELAY, is_lost};

/// A seal that takes longer lacks another candidate.
const MAX_SEAL_TIME: Duration = Duration::from_secs(2);

impl Controller {
    /// A dropped candidate only stops confirming entries. It keeps and supplies its rows until its
    /// replacement is complete.
    pub(super) async fn update_own_candidates(
        &self,
        catalog: &CatalogSnapshot,
    ) -> Result<IsWaiting> {
        let home = self.node.get_id();
        let current = catalog.get_candidates(home);
        let status = self.node.store.get_own_status();
        let candidates = self.choose_candidates(catalog, &status, &self.list_spare_nodes(catalog));
        if candidates == current || candidates.is_empty() {
            return Ok(self.vacancy_start_time.is_some()
                || current.iter().any(|&node| !self.is_reachable(node)));
        }
        // Only a reconciled home with a live candidate can log the change. A node that was added
        // next to retired nodes only has neither a list nor a log yet.
        let can_log_change =
            status.is_reconciled && status.replicas.iter().any(|replica| replica.is_connected);
        if !can_log_change && !current.is_empty() && !self.can_drop_lost_candidate(catalog).await? {
            return Ok(true);
        }
        let change = CatalogChange::SetCandidates { home, expected: current.to_vec(), candidates };
        self.node.catalog.propose(change).await?;
        Ok(false)
    }

    /// An unstarted home has acknowledged no write, so a lost candidate has none that it needs.
    async fn can_drop_lost_candidate(&self, catalog: &CatalogSnapshot) -> Result<bool> {
        let home = self.node.get_id();
        let is_unstarted = |catalog: &CatalogSnapshot| catalog.unstarted_nodes.contains(home);
        let mut candidates = catalog.get_candidates(home).iter();
        // An old disk may not know that the home has started.
        Ok(is_unstarted(catalog)
            && candidates.any(|&node| is_lost(catalog, node))
            && is_unstarted(&*self.node.catalog.refresh().await?))
    }

    /// Lists the connected neighbours that are not candidates of this node.
    pub(super) fn list_spare_nodes(&self, catalog: &CatalogSnapshot) -> Vec<NodeId> {
        let home = self.node.get_id();
        let is_spare = |node: &NodeId| {
            self.node.mesh.is_neighbour_up(*node)
                && !catalog.get_candidates(home).contains(node)
                && !is_lost(catalog, *node)
        };
        catalog.topology.get_neighbours(home).iter().copied().filter(is_spare).collect()
    }

    /// Keeps the surviving candidates first, because they have complete copies. An original
    /// candidate that has returned has most rows, so it is preferred to an incomplete replacement.
    fn choose_candidates(
        &self,
        catalog: &CatalogSnapshot,
        status: &CopyStatus,
        spare_nodes: &[NodeId],
    ) -> Vec<NodeId> {
        let original = self.node.genesis.get_candidates(status.home);
        let returned = original.iter().copied().find(|node| spare_nodes.contains(node));
        let mut candidates = catalog.get_candidates(status.home).to_vec();
        candidates.retain(|&node| {
            catalog.topology.get_neighbours(status.home).contains(&node)
                && !self.is_down(catalog, node, self.choose_drop_delay(catalog, node))
        });
        let is_complete = |node| {
            let mut replicas = status.replicas.iter();
            replicas.any(|replica| replica.node == node && replica.missing_row_count == 0)
        };
        if let (Some(_), &[first, second]) = (returned, candidates.as_slice())
            && !original.contains(&second)
            && is_complete(first)
            && !is_complete(second)
        {
            candidates.pop();
        }
        if candidates.len() < MAX_CANDIDATE_COUNT {
            let is_due = candidates.is_empty()
                || self
                    .vacancy_start_time
                    .is_some_and(|time| time.elapsed() >= REPLACEMENT_DELAY - OUTAGE_DELAY);
            let choose_spare =
                || self.choose_spare_node(catalog, candidates.first().copied(), spare_nodes);
            candidates.extend(returned.or_else(|| is_due.then(choose_spare)?));
        }
        candidates
    }

    /// A node that also holds a replica of `candidate` lets its seal finish first. Once the list has
    /// changed, a failure of this node therefore leaves both fragments readable.
    fn choose_drop_delay(&self, catalog: &CatalogSnapshot, candidate: NodeId) -> Duration {
        let awaits_seal = catalog.get_candidates(candidate).contains(&self.node.get_id())
            && catalog.seals.get(&candidate).is_none_or(|seal| seal.position.is_none());
        if awaits_seal { OUTAGE_DELAY + MAX_SEAL_TIME } else { OUTAGE_DELAY }
    }

    /// Chooses the node nearest to `partner` without this node, since they are read together.
    fn choose_spare_node(
        &self,
        catalog: &CatalogSnapshot,
        partner: Option<NodeId>,
        spare_nodes: &[NodeId],
    ) -> Option<NodeId> {
        let mut outages = self.node.mesh.get_link_state().list_outages();
        outages.dead_nodes.insert(self.node.get_id());
        let graph = Graph::with_outages(&catalog.topology, &outages);
        let get_hop_count = |&node: &NodeId| {
            partner.and_then(|partner| graph.get_hop_count(partner, node)).unwrap_or(usize::MAX)
        };
        spare_nodes.iter().copied().min_by_key(get_hop_count)
    }
}

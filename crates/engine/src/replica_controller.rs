//! Keeps fragments readable and replicated while a node stays down.
//!
//! A restarted home must poll all its candidates, and a restarted candidate must hear from its
//! home, so a dead node would block both. Therefore each home drops a dead candidate from its list,
//! and the first candidate of a dead home seals the home's fragment. Both are undone when the node
//! returns. The failure detector may be wrong: storage stays safe under any sequence of changes.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_catalog::{CatalogChange, CatalogSnapshot, MAX_CANDIDATE_COUNT};
use cutwise_storage::{CopyStatus, SealState, StoreConfiguration};
use cutwise_topology::Graph;
use cutwise_types::{NodeId, Result};
use futures::future::{join_all, join3};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Node;
use crate::membership::finish_joining;

/// An unreachable node is sealed and dropped from candidate lists after this silence. Until then,
/// a restart of a neighbour makes a fragment unreadable; both changes are cheap to undo.
const OUTAGE_DELAY: Duration = Duration::from_secs(4);
/// After this long, the node's copies are rebuilt elsewhere and its catalog vote moves.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(20);
/// An outage is dated back to the last contact over the direct link, but by this much at most,
/// because the node may have been reachable over other links since.
const MAX_DETECTION_TIME: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the configuration of a node that has not yet compared `catalog` with its neighbours'.
pub(crate) fn build_store_configuration(catalog: &CatalogSnapshot) -> StoreConfiguration {
    StoreConfiguration {
        version: catalog.version,
        is_synchronized: false,
        is_confirmed: false,
        candidates: catalog.candidates.clone(),
        seals: catalog.seals.keys().map(|&home| (home, SealState::default())).collect(),
        tables: catalog.list_stored_tables(),
        next_table_id: catalog.next_table_id,
    }
}

pub(crate) async fn run_replica_controller(node: Node) {
    let (has_quorum_read, receiver) = watch::channel(false);
    let controller = Controller {
        node: node.clone(),
        outage_start_times: BTreeMap::new(),
        vacancy_start_time: None,
    };
    tokio::join!(biased; configure_store(&node, receiver), run_quorum_read(&node, &has_quorum_read), controller.run_steps());
}

/// Most processes never need one, which spares the voters a request from each node at start-up.
async fn run_quorum_read(node: &Node, has_quorum_read: &watch::Sender<bool>) {
    node.store.wait_for_quorum_read_request().await;
    while let Err(error) = node.catalog.refresh().await {
        tracing::debug!(%error, "a quorum read will be retried");
        sleep(RETRY_INTERVAL).await;
    }
    has_quorum_read.send_replace(true);
}

async fn configure_store(node: &Node, mut has_quorum_read: watch::Receiver<bool>) {
    node.catalog.wait_until_synchronized().await;
    let mut snapshots = node.catalog.watch_snapshot();
    let mut stored_versions = node.catalog.watch_stored_version();
    loop {
        // Read before the snapshot, which must be at least as recent as the quorum read.
        let is_confirmed = *has_quorum_read.borrow_and_update();
        let stored_version = *stored_versions.borrow_and_update();
        let catalog = snapshots.borrow_and_update().clone();
        let seals = catalog.seals.iter().map(|(&home, seal)| {
            let version = Some(seal.version).filter(|&version| version <= stored_version);
            (home, SealState { version, position: seal.position })
        });
        node.store.set_configuration(StoreConfiguration {
            is_synchronized: true,
            is_confirmed,
            seals: seals.collect(),
            ..build_store_configuration(&catalog)
        });
        let change = tokio::select! {
            biased;
            change = snapshots.changed() => change,
            change = stored_versions.changed() => change,
            change = has_quorum_read.changed() => change,
        };
        if change.is_err() {
            return;
        }
    }
}

struct Controller {
    node: Node,
    /// The unreachable neighbours.
    outage_start_times: BTreeMap<NodeId, Instant>,
    /// Since when this node's list has had room for a live neighbour.
    vacancy_start_time: Option<Instant>,
}

/// Whether a step must run again even if neither the catalog nor the link state changes.
type IsWaiting = bool;

impl Controller {
    async fn run_steps(mut self) {
        let mut snapshots = self.node.catalog.watch_snapshot();
        let mut link_states = self.node.mesh.watch_link_state();
        self.node.catalog.wait_until_synchronized().await;
        loop {
            let catalog = snapshots.borrow_and_update().clone();
            let version = link_states.borrow_and_update().get_version();
            self.update_start_times(&catalog);
            let due_times = self.outage_start_times.values().map(|&time| time + OUTAGE_DELAY);
            let due_time = due_times.filter(|&time| time > Instant::now()).min();
            let is_waiting = self.run_step(&catalog).await;
            let retry_time =
                due_time.into_iter().fold(Instant::now() + RETRY_INTERVAL, Instant::min);
            tokio::select! {
                biased;
                Ok(()) = snapshots.changed() => {}
                Ok(_) = link_states.wait_for(|state| state.get_version() != version) => {}
                () = sleep_until(retry_time), if is_waiting => {}
                else => return,
            }
        }
    }

    fn update_start_times(&mut self, catalog: &CatalogSnapshot) {
        let own_id = self.node.get_id();
        let neighbours = catalog.topology.get_neighbours(own_id).iter().copied();
        let unreachable = neighbours.filter(|&node| !self.is_reachable(node));
        let get_start_time = |node| {
            let known_time = self.outage_start_times.get(&node).copied();
            known_time.unwrap_or_else(|| self.estimate_outage_start_time(node))
        };
        self.outage_start_times = unreachable.map(|node| (node, get_start_time(node))).collect();
        let has_vacancy = catalog.get_candidates(own_id).len() < MAX_CANDIDATE_COUNT
            && !self.list_spare_nodes(catalog).is_empty();
        self.vacancy_start_time =
            has_vacancy.then(|| self.vacancy_start_time.unwrap_or_else(Instant::now));
    }

    fn estimate_outage_start_time(&self, neighbour: NodeId) -> Instant {
        let (now, links) = (Instant::now(), self.node.mesh.list_link_statistics());
        let link = links.iter().find(|link| link.neighbour == neighbour);
        let silence = link.and_then(|link| link.time_since_contact).unwrap_or_default();
        now.checked_sub(silence.min(MAX_DETECTION_TIME)).unwrap_or(now)
    }

    /// The proposals run concurrently, so that they wait for the same election.
    async fn run_step(&self, catalog: &CatalogSnapshot) -> IsWaiting {
        let homes = self.outage_start_times.keys().copied();
        let homes =
            homes.filter(|&home| catalog.get_candidates(home).first() == Some(&self.node.get_id()));
        let seals = join_all(homes.map(|home| self.seal_home(catalog, home)).collect::<Vec<_>>());
        let (mut results, lift, update) =
            join3(seals, self.lift_own_seal(catalog), self.update_own_candidates(catalog)).await;
        results.extend([lift, update]);
        let log_error = |error| {
            tracing::debug!(%error, "a change of replicas will be retried");
            true
        };
        results.into_iter().any(|result| result.unwrap_or_else(log_error))
    }

    /// The seal stays while a candidate is unreachable, because the home could not reconcile and
    /// the fragment would be readable nowhere.
    async fn lift_own_seal(&self, catalog: &CatalogSnapshot) -> Result<IsWaiting> {
        let home = self.node.get_id();
        if catalog.is_joining(home) {
            finish_joining(&self.node, catalog, home).await?;
        }
        if catalog.seals.contains_key(&home)
            && catalog
                .get_candidates(home)
                .iter()
                .all(|&node| self.is_reachable(node) || !catalog.topology.contains(node))
        {
            let changes = vec![
                CatalogChange::SetRetired { node: home, is_retired: false },
                CatalogChange::LiftSeal { home },
            ];
            self.node.catalog.propose(CatalogChange::Batch(changes)).await?;
        }
        Ok(false)
    }

    /// Takes the next step of sealing and retiring the unreachable `home`, as its first candidate.
    async fn seal_home(&self, catalog: &CatalogSnapshot, home: NodeId) -> Result<IsWaiting> {
        let outage_time = self.get_outage_time(home).unwrap_or_default();
        // One of three voters recovers only with both others, and one of two with the other.
        let retirement_delay = match catalog.voters.contains(home).then(|| catalog.voters.len()) {
            Some(..=2) => None,
            Some(3) => Some(Duration::ZERO),
            _ => Some(REPLACEMENT_DELAY),
        };
        let change = match catalog.seals.get(&home) {
            None if outage_time < OUTAGE_DELAY => return Ok(true),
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
            Some(_) => match retirement_delay.filter(|_| !catalog.retired_nodes.contains(home)) {
                None => return Ok(false),
                Some(delay) if outage_time < delay => return Ok(true),
                Some(_) => CatalogChange::SetRetired { node: home, is_retired: true },
            },
        };
        self.node.catalog.propose(change).await?;
        Ok(false)
    }

    async fn update_own_candidates(&self, catalog: &CatalogSnapshot) -> Result<IsWaiting> {
        let home = self.node.get_id();
        let current = catalog.get_candidates(home);
        let status = self.node.store.get_own_status();
        let candidates = self.choose_candidates(catalog, &status, &self.list_spare_nodes(catalog));
        if candidates == current || candidates.is_empty() {
            return Ok(self.vacancy_start_time.is_some()
                || current.iter().any(|&node| !self.is_reachable(node)));
        }
        // Only a reconciled home with a live candidate can log the change.
        if !status.is_reconciled || !status.replicas.iter().any(|replica| replica.is_connected) {
            return Ok(true);
        }
        let change = CatalogChange::SetCandidates { home, expected: current.to_vec(), candidates };
        self.node.catalog.propose(change).await?;
        Ok(false)
    }

    /// Lists the connected neighbours that are not candidates of this node.
    fn list_spare_nodes(&self, catalog: &CatalogSnapshot) -> Vec<NodeId> {
        let home = self.node.get_id();
        let is_spare = |node: &NodeId| {
            self.node.mesh.is_neighbour_up(*node) && !catalog.get_candidates(home).contains(node)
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
        let original = self.node.config.genesis.get_candidates(status.home);
        let returned = original.iter().copied().find(|node| spare_nodes.contains(node));
        let mut candidates = catalog.get_candidates(status.home).to_vec();
        candidates.retain(|&node| {
            catalog.topology.get_neighbours(status.home).contains(&node)
                && self.get_outage_time(node).is_none_or(|time| time < OUTAGE_DELAY)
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

    fn is_reachable(&self, node: NodeId) -> bool {
        self.node.mesh.is_reachable(node)
    }

    fn get_outage_time(&self, node: NodeId) -> Option<Duration> {
        self.outage_start_times.get(&node).map(Instant::elapsed)
    }
}

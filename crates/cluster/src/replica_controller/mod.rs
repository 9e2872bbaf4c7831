//! Keeps fragments readable, writable and replicated while nodes stay down.
//!
//! A restarted home must poll all its candidates, and a restarted candidate must hear from its
//! home, so a dead node would block both. Therefore each home drops a dead candidate from its list
//! ([`candidates`]), a candidate of a dead home seals and copies its fragment ([`seals`]), and a
//! home that cannot log a new list gets one from the catalog ([`handover`]). The failure detector
//! may be wrong at any time.

mod candidates;
mod configuration;
mod disk_state;
mod first_start;
mod handover;
mod seals;

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, MAX_CANDIDATE_COUNT};
use cutwise_types::{NodeId, NodeSet};
use futures::future::{join_all, join3};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

pub use self::configuration::build_store_configuration;
use self::configuration::run_store_configuration;
use self::handover::Revocation;
use crate::Member;
use crate::possible_losses::record_rolled_back_homes;

/// An unreachable node is sealed and dropped from candidate lists after this silence. Until then,
/// a restart of a neighbour makes a fragment unreadable; both changes are cheap to undo.
const OUTAGE_DELAY: Duration = Duration::from_secs(4);
/// After this long, the node's copies are rebuilt elsewhere and its catalog vote moves.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(20);
/// An outage is dated back to the last contact over the direct link, but by this much at most,
/// because the node may have been reachable over other links since.
const MAX_DETECTION_TIME: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn run_replica_controller(node: Member) {
    let controller = Controller {
        node: node.clone(),
        outage_start_times: BTreeMap::new(),
        vacancy_start_time: None,
        revocation: None,
        last_surveys: Mutex::default(),
    };
    tokio::join!(
        biased;
        run_store_configuration(&node),
        controller.run_steps(),
        disk_state::publish_disk_state(&node),
        record_rolled_back_homes(&node),
        first_start::record_initialized_homes(&node),
    );
}

struct Controller {
    node: Member,
    /// The unreachable nodes among the neighbours and those that share a fragment with this node.
    outage_start_times: BTreeMap<NodeId, Instant>,
    /// Since when this node's list has had room for a live neighbour.
    vacancy_start_time: Option<Instant>,
    revocation: Option<Revocation>,
    /// For each home with a possible loss, the catalog version and the returned candidates at which
    /// its copies were last compared with its seal.
    last_surveys: Mutex<BTreeMap<NodeId, (u64, NodeSet)>>,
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
            self.update_revocation(&catalog);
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
        let mut nodes: NodeSet = catalog.topology.get_neighbours(own_id).iter().copied().collect();
        for home in self.list_replicated_homes(catalog).chain([own_id]) {
            nodes.extend(catalog.get_candidates(home).iter().copied().chain([home]));
        }
        nodes.extend(self.node.store.get_handover_status().confirming_candidates);
        let unreachable = nodes.iter().filter(|&node| !self.is_reachable(node));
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
        let homes = self.outage_start_times.keys().copied().filter(|&home| {
            let mut candidates = catalog.get_candidates(home).iter();
            candidates.find(|&&node| self.is_reachable(node)) == Some(&self.node.get_id())
        });
        let seals =
            join_all(homes.map(|home| self.maintain_seal(catalog, home)).collect::<Vec<_>>());
        let (mut results, resumption, update) =
            join3(seals, self.resume_own_fragment(catalog), self.update_own_candidates(catalog))
                .await;
        results.extend([resumption, update]);
        let log_error = |error| {
            tracing::debug!(%error, "a change of replicas will be retried");
            true
        };
        results.into_iter().any(|result| result.unwrap_or_else(log_error))
    }

    fn list_replicated_homes(&self, catalog: &CatalogSnapshot) -> impl Iterator<Item = NodeId> {
        let lists = (0..).map(NodeId).zip(catalog.candidates.iter());
        lists.filter(|(_, list)| list.contains(&self.node.get_id())).map(|(home, _)| home)
    }

    fn is_reachable(&self, node: NodeId) -> bool {
        self.node.mesh.is_reachable(node)
    }

    /// Whether `node` has been unreachable for `delay`, or is unreachable and lost.
    fn is_down(&self, catalog: &CatalogSnapshot, node: NodeId, delay: Duration) -> bool {
        let start_time = self.outage_start_times.get(&node);
        start_time.is_some_and(|time| time.elapsed() >= delay || is_lost(catalog, node))
    }
}

fn is_lost(catalog: &CatalogSnapshot, node: NodeId) -> bool {
    catalog.recovery.lost_nodes.contains(node) || !catalog.topology.contains(node)
}

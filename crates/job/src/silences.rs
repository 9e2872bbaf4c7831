//! Since when each lost node has been silent.
//!
//! A job notices a silent fault only after seconds. That time counts toward its query's wait for an
//! unreachable fragment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_transport::SUSPICION_TIMEOUT;
use cutwise_types::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::JobNode;

/// While the links of two adjacent dead nodes go down one by one, neither may be suspected for a moment.
const RECOVERY_DELAY: Duration = Duration::from_secs(1);

/// About the time from a silent fault until its links are down. It shortens no wait below its
/// timeout, because a query's wait never starts before the query.
const LOSS_DELAY: Duration = Duration::from_secs(2);

/// Of each node that was suspected or unreachable, and has not returned.
#[derive(Default)]
pub(crate) struct Silences(Mutex<BTreeMap<NodeId, Silence>>);

struct Silence {
    start_time: Instant,
    /// Since when the node has been reachable and not suspected.
    recovery_time: Option<Instant>,
}

pub(crate) async fn record_silences(node: Arc<JobNode>) {
    let mut link_states = node.mesh.watch_link_state();
    while link_states.changed().await.is_ok() {
        let state = link_states.borrow_and_update().clone();
        let (suspects, mut silences) = (state.get_suspected_nodes(), node.silences.0.lock());
        let now = Instant::now();
        silences.retain(|&other, Silence { recovery_time, .. }| {
            let has_recovered = recovery_time.is_some_and(|time| now - time > RECOVERY_DELAY);
            let is_lost = suspects.contains(other) || !state.is_reachable(other);
            *recovery_time = recovery_time.or(Some(now)).filter(|_| !is_lost);
            !has_recovered
        });
        // A node whose neighbours are lost too becomes unreachable without a suspicion.
        let unreachable_nodes =
            state.get_topology().list_nodes().difference(state.get_reachable_nodes());
        let losses = suspects.iter().map(|suspect| (suspect, SUSPICION_TIMEOUT));
        for (other, delay) in
            losses.chain(unreachable_nodes.iter().map(|other| (other, LOSS_DELAY)))
        {
            let start_time = now.checked_sub(delay).unwrap_or(now);
            silences.entry(other).or_insert(Silence { start_time, recovery_time: None });
        }
    }
}

impl JobNode {
    /// Returns a time by which all copies of `home` that are unreachable now had fallen silent, if
    /// there are such copies and that is known.
    pub(crate) fn find_silence_start(
        &self,
        catalog: &CatalogSnapshot,
        home: NodeId,
    ) -> Option<Instant> {
        let (state, silences) = (self.choose_link_state(catalog), self.silences.0.lock());
        let copies = catalog.get_candidates(home).iter().copied().chain([home]);
        let lost_copies = copies.filter(|&copy| !state.is_reachable(copy));
        let times: Option<Vec<Instant>> =
            lost_copies.map(|copy| Some(silences.get(&copy)?.start_time)).collect();
        times?.into_iter().max()
    }
}

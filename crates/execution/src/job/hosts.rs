//! Decides where each home's rank runs, and when to try again after a failure.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet, Result, SqlState, TableId};
use futures::future::join_all;

use super::Failure;
use crate::executor::NodeState;
use crate::mesh_view::ReplicaHosts;
use crate::requests::Request;

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
const MAX_CORRUPTION_COUNT: usize = 16;

/// What a coordinator has learned from the failed attempts of one query or refresh.
#[derive(Default)]
pub(crate) struct RetryState {
    /// Homes whose pin has failed. They are probed before another attempt fences other nodes.
    suspect_homes: NodeSet,
    /// The hosts that have passed a probe since then.
    probed_hosts: BTreeMap<NodeId, NodeId>,
    pub has_lease_expired: bool,
    backoff: Duration,
    /// The version of the link state at the start of the last attempt.
    link_state_version: u64,
    corruption_count: usize,
}

impl RetryState {
    /// Returns the hosts of those `homes` that must be read from a replica, and the homes that
    /// cannot be read at all.
    pub async fn choose_hosts(
        &mut self,
        node: &NodeState,
        catalog: &CatalogSnapshot,
        homes: &NodeSet,
        tables: &[TableId],
    ) -> (ReplicaHosts, NodeSet) {
        let link_state = node.mesh.get_link_state();
        self.link_state_version = link_state.get_version();
        let healthy_homes =
            link_state.get_reachable_nodes().difference(link_state.get_unreadable_nodes());
        let affected_homes = homes.difference(&healthy_homes.difference(&self.suspect_homes));
        // Without all its candidates a home is readable only if it is sealed. A probe finds that out
        // without fencing, so a partition does not slow writes.
        self.suspect_homes.extend(affected_homes.iter().filter(|&home| {
            !catalog
                .get_candidates(home)
                .iter()
                .all(|&candidate| link_state.get_reachable_nodes().contains(candidate))
        }));
        let choices = affected_homes.iter().map(|home| {
            self.choose_host(
                node,
                home,
                list_possible_hosts(node.id, catalog, &link_state, home),
                tables,
            )
        });
        let choices = join_all(choices.collect::<Vec<_>>()).await;
        let (mut hosts, mut unavailable_homes) = (ReplicaHosts::new(), NodeSet::new());
        for (home, host) in affected_homes.iter().zip(choices) {
            let Some(host) = host else {
                unavailable_homes.insert(home);
                continue;
            };
            self.probed_hosts.insert(home, host);
            hosts.extend((host != home).then_some((home, host)));
        }
        (hosts, unavailable_homes)
    }

    async fn choose_host(
        &self,
        node: &NodeState,
        home: NodeId,
        hosts: Vec<NodeId>,
        tables: &[TableId],
    ) -> Option<NodeId> {
        if !self.suspect_homes.contains(home) {
            return hosts.first().copied();
        }
        if let Some(host) = self.probed_hosts.get(&home).filter(|host| hosts.contains(host)) {
            return Some(*host);
        }
        let request = Request::ProbeFragment { home, tables: tables.to_vec() };
        for host in hosts {
            if node.call(host, &request, node.store.get_max_lease()).await == Ok(true) {
                return Some(host);
            }
        }
        None
    }

    /// Prepares the next attempt, or returns the error that `failure` carries.
    pub async fn handle_failure(&mut self, node: &NodeState, failure: Failure) -> Result<()> {
        tracing::debug!(?failure, "a job failed");
        // A failure that a new fault explains is no reason to wait longer.
        if node.mesh.get_link_state().get_version() != self.link_state_version {
            (self.backoff, self.has_lease_expired) = (Duration::ZERO, false);
        }
        match failure {
            // A node discards a segment that failed its checksum, so the next attempt reads a copy.
            Failure::Error(error)
                if error.state == SqlState::DATA_CORRUPTED
                    && self.corruption_count < MAX_CORRUPTION_COUNT =>
            {
                self.corruption_count += 1;
            }
            Failure::Error(error) => return Err(error),
            Failure::Unreadable(home) => {
                self.probed_hosts.remove(&home);
                if !self.suspect_homes.insert(home) {
                    self.wait_before_retry().await;
                }
            }
            Failure::StaleCatalog(version) => {
                if node.catalog.wait_for_version(version).await.is_err() {
                    self.wait_before_retry().await;
                }
            }
            Failure::LeaseExpired => {
                self.has_lease_expired = true;
                self.wait_before_retry().await;
            }
            Failure::UnknownDictionary => node.programs.forget_shapes(),
            Failure::Disconnected => self.wait_before_retry().await,
            Failure::StaleStatistics(_)
            | Failure::Oversize { .. }
            | Failure::StaleEpoch { .. }
            | Failure::TooManyPendingKeys { .. } => {}
        }
        Ok(())
    }

    /// Leaves time for the link state to converge.
    async fn wait_before_retry(&mut self) {
        self.backoff = (self.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
        tokio::time::sleep(self.backoff).await;
    }
}

/// Lists the reachable nodes that may be able to pin `home`, best first.
fn list_possible_hosts(
    coordinator: NodeId,
    catalog: &CatalogSnapshot,
    link_state: &LinkState,
    home: NodeId,
) -> Vec<NodeId> {
    // The coordinator's rank delivers the answer, so it cannot run elsewhere.
    let mut hosts =
        if home == coordinator { Vec::new() } else { catalog.get_candidates(home).to_vec() };
    // A home that is rebuilding may already have the tables of this query.
    let is_rebuilding = link_state.get_unreadable_nodes().contains(home);
    hosts.insert(if is_rebuilding { hosts.len() } else { 0 }, home);
    hosts.retain(|&host| link_state.get_reachable_nodes().contains(host));
    hosts
}

//! Decides where each home's rank runs.

use cutwise_catalog::CatalogSnapshot;
use cutwise_transport::LinkState;
use cutwise_types::{NodeId, NodeSet, TableId};
use futures::future::join_all;

use crate::requests::JobRequest;
use crate::retry::RetryState;
use crate::{JobNode, ReplicaHosts};

impl JobNode {
    /// Returns those of `homes` that no reachable node can pin.
    pub async fn probe_homes(&self, catalog: &CatalogSnapshot, homes: &NodeSet) -> NodeSet {
        let mut state = RetryState::default();
        state.suspect_homes.extend(homes.iter());
        state.choose_hosts(self, catalog, homes, &[]).await.1
    }
}

impl RetryState {
    /// Returns the hosts of those `homes` that must be read from a replica, and the homes that
    /// cannot be read at all.
    pub async fn choose_hosts(
        &mut self,
        node: &JobNode,
        catalog: &CatalogSnapshot,
        homes: &NodeSet,
        tables: &[TableId],
    ) -> (ReplicaHosts, NodeSet) {
        let link_state = node.choose_link_state(catalog);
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
        if self.has_found_unreadable_home {
            self.suspect_homes.extend(affected_homes.iter());
        }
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
            self.probed_hosts.extend(self.suspect_homes.contains(home).then_some((home, host)));
            hosts.extend((host != home).then_some((home, host)));
        }
        if !unavailable_homes.is_empty() && !affected_homes.is_subset(&self.suspect_homes) {
            self.has_found_unreadable_home = true;
            return Box::pin(self.choose_hosts(node, catalog, homes, tables)).await;
        }
        (hosts, unavailable_homes)
    }

    async fn choose_host(
        &self,
        node: &JobNode,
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
        let snapshot = self.snapshot_access.get_read_id();
        let request = JobRequest::ProbeFragment { home, tables: tables.to_vec(), snapshot };
        for host in hosts {
            if node.mesh.send_request(host, &request, node.store.get_max_lease()).await == Ok(true)
            {
                return Some(host);
            }
        }
        None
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

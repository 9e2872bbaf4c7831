//! Statements that select their fragments through `cutwise.nodes`.
//!
//! A statement sees one link state. If a node that it includes becomes unreadable before the
//! answer, the statement is bound again with the new state, as if it had been submitted then.
//! That includes a reachable node without a current copy, such as one with a write in doubt.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_query::{QueryRequest, format_node_names};
use cutwise_topology::Topology;
use cutwise_transport::LinkState;
use cutwise_types::{Error, NodeSet, SqlState, TableId};
use parking_lot::Mutex;

use crate::Node;

/// How long a reachable home may lack a current copy before it counts as unreadable.
const UNAVAILABLE_HOME_TIMEOUT: Duration = Duration::from_millis(500);

/// What one binding of a statement read from `cutwise.nodes`, and which fragments it pruned.
#[derive(Default)]
pub struct NodeSelection {
    link_state: OnceLock<Arc<LinkState>>,
    pruned_homes: Mutex<NodeSet>,
    pruned_tables: Mutex<BTreeSet<TableId>>,
    /// The reachable homes that earlier runs of the statement could not read.
    excluded_homes: NodeSet,
    /// Set when the statement must start again.
    next_excluded_homes: OnceLock<NodeSet>,
    /// In a remote session, the nodes that the client's node saw as readable.
    routed_nodes: Option<NodeSet>,
    /// Those of them that became unreadable. Only the client's node can bind the statement again.
    lost_routed_nodes: OnceLock<NodeSet>,
}

fn list_readable_nodes(state: &LinkState) -> NodeSet {
    state.get_reachable_nodes().difference(state.get_unreadable_nodes())
}

fn create_outage_error(topology: &Topology, lost_homes: &NodeSet) -> Error {
    let names = format_node_names(topology, lost_homes);
    Error::new(SqlState::UNAVAILABLE, format!("{names} became unreadable during the statement"))
}

impl NodeSelection {
    pub fn get_link_state(&self, node: &Node) -> &LinkState {
        self.link_state.get_or_init(|| node.mesh.get_link_state())
    }

    pub fn record_pruned_homes(&self, table: TableId, homes: &NodeSet) {
        self.pruned_tables.lock().insert(table);
        self.pruned_homes.lock().extend(homes.iter());
    }

    pub fn with_excluded_homes(excluded_homes: NodeSet) -> Self {
        Self { excluded_homes, ..Self::default() }
    }

    pub fn with_routed_nodes(nodes: NodeSet) -> Self {
        Self { routed_nodes: Some(nodes).filter(|nodes| !nodes.is_empty()), ..Self::default() }
    }

    pub fn get_lost_routed_nodes(&self) -> Option<NodeSet> {
        self.lost_routed_nodes.get().cloned()
    }

    /// Returns the nodes that the statement saw as readable, if it has read `cutwise.nodes`.
    pub fn list_seen_nodes(&self) -> Option<NodeSet> {
        let own_nodes = || self.link_state.get().map(|state| self.list_selectable_nodes(state));
        self.routed_nodes.clone().or_else(own_nodes)
    }

    /// Makes the statement start again without `lost_homes`, which another node could not read.
    pub fn exclude_homes(&self, topology: &Topology, lost_homes: &NodeSet) -> Error {
        self.next_excluded_homes.get_or_init(|| self.excluded_homes.union(lost_homes));
        create_outage_error(topology, lost_homes)
    }

    /// Returns the nodes for which `is_readable` is true.
    pub fn list_selectable_nodes(&self, state: &LinkState) -> NodeSet {
        list_readable_nodes(state).difference(&self.excluded_homes)
    }

    /// Returns `None` unless [`Self::wait_for_outage`] has completed.
    pub fn get_next_excluded_homes(&self) -> Option<NodeSet> {
        self.next_excluded_homes.get().cloned()
    }

    /// Completes when a home of `request` that the statement saw as readable no longer is.
    pub fn wait_for_outage(
        self: Arc<Self>,
        node: &Node,
        request: &QueryRequest,
    ) -> impl Future<Output = Error> + use<> {
        let watch = self.list_seen_nodes().map(|nodes| {
            let homes: NodeSet =
                request.plan.list_scans().iter().flat_map(|scan| scan.homes.iter()).collect();
            (homes.intersection(&nodes), node.mesh.watch_link_state())
        });
        let (mut unavailable_homes, topology) =
            (request.unavailable_homes.subscribe(), request.catalog.topology.clone());
        async move {
            let Some((homes, mut states)) = watch else { return std::future::pending().await };
            let find_disconnected_homes = async {
                let outage = states.wait_for(|state| !homes.is_subset(&list_readable_nodes(state)));
                outage.await.ok().map(|state| homes.difference(&list_readable_nodes(&state)))
            };
            let find_unavailable_homes = async {
                loop {
                    let failure = unavailable_homes
                        .wait_for(|failed| !failed.intersection(&homes).is_empty());
                    let suspects = failure.await.ok()?.intersection(&homes);
                    tokio::time::sleep(UNAVAILABLE_HOME_TIMEOUT).await;
                    let confirmed = unavailable_homes.borrow().intersection(&suspects);
                    if !confirmed.is_empty() {
                        return Some(confirmed);
                    }
                }
            };
            let (excluded_homes, lost_homes) = tokio::select! {
                biased;
                Some(lost_homes) = find_disconnected_homes => (self.excluded_homes.clone(), lost_homes),
                Some(lost_homes) = find_unavailable_homes => (self.excluded_homes.union(&lost_homes), lost_homes),
                else => std::future::pending().await,
            };
            match self.routed_nodes {
                Some(_) => self.lost_routed_nodes.get_or_init(|| lost_homes.clone()),
                None => self.next_excluded_homes.get_or_init(|| excluded_homes),
            };
            create_outage_error(&topology, &lost_homes)
        }
    }

    /// Fails if fragments were pruned while no node was readable, as just after a blackout.
    pub fn check_any_node_readable(&self, catalog: &CatalogSnapshot) -> Result<(), Error> {
        let (homes, tables) = (self.pruned_homes.lock(), self.pruned_tables.lock());
        if homes.is_empty()
            || self
                .link_state
                .get()
                .is_none_or(|state| !self.list_selectable_nodes(state).is_empty())
        {
            return Ok(());
        }
        let names =
            tables.iter().filter_map(|&id| Some(catalog.get_table_by_id(id)?.name.as_str()));
        let message = format!(
            "no node is readable, so no current copy of the fragments of {} on {} was reachable",
            Vec::from_iter(names).join(", "),
            format_node_names(&catalog.topology, &homes)
        );
        Err(Error::new(SqlState::UNAVAILABLE, message))
    }

    /// Returns the notice that names every unreadable node that the statement left out.
    pub fn describe_omitted_nodes(&self, topology: &Topology) -> Option<String> {
        let state = self.link_state.get()?;
        let omitted_homes = self.pruned_homes.lock().difference(&self.list_selectable_nodes(state));
        let names = Vec::from_iter(omitted_homes.iter().map(|home| topology.get_name(home)));
        (!names.is_empty()).then(|| format!("left out the unreadable nodes {}", names.join(", ")))
    }
}

//! Statements that select their fragments through `cutwise.nodes`.
//!
//! A statement sees one link state. If a node that it includes becomes unreadable before the
//! answer, the statement is bound again with the new state, as if it had been submitted then.
//! That includes a reachable node without a current copy, such as one with a write in doubt.
//! A later binding assumes no copy that an earlier one lacked, so the statement ends while nodes restart.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_query::{QueryRequest, format_node_names};
use cutwise_topology::Topology;
use cutwise_transport::LinkState;
use cutwise_types::{Error, NodeId, NodeSet, SqlState, TableId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::query::loss_warnings::list_scanned_homes;
use crate::query::unavailable_homes::track_unavailable_homes;
use crate::{Node, Session};

/// How long pins of a selected home may fail before the statement leaves it out.
const UNAVAILABLE_HOME_TIMEOUT: Duration = Duration::from_millis(500);

/// The nodes for which `is_readable` and `has_current_copy` are true.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeenNodes {
    pub readable: NodeSet,
    /// A superset of `readable`. The others are assumed from the link state, until a pin fails.
    pub with_current_copy: NodeSet,
}

/// The homes that runs of a statement could not read, whatever this node's link state says.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ExcludedHomes {
    /// Their replicas may still answer.
    unreadable: NodeSet,
    /// No copy of them could be pinned.
    unavailable: NodeSet,
    /// An earlier run saw no current copy of them. A restarting node can seem readable for a moment.
    omitted: NodeSet,
}

/// What one binding of a statement read from `cutwise.nodes`, and which fragments it pruned.
#[derive(Default)]
pub struct NodeSelection {
    link_state: OnceLock<Arc<LinkState>>,
    /// In a remote session, those of the client's node.
    seen_nodes: OnceLock<SeenNodes>,
    pruned_homes: Mutex<NodeSet>,
    pruned_tables: Mutex<BTreeSet<TableId>>,
    scanned_homes: Mutex<NodeSet>,
    excluded_homes: ExcludedHomes,
    /// Set when the statement must start again.
    next_excluded_homes: OnceLock<ExcludedHomes>,
    is_routed: bool,
    /// Set instead in a remote session, because only the client's node can bind the statement again.
    lost_routed_nodes: OnceLock<ExcludedHomes>,
}

fn list_readable_nodes(state: &LinkState) -> NodeSet {
    state.get_reachable_nodes().difference(state.get_unreadable_nodes())
}

/// Whether the nodes that a pin of `home` needs are reachable. A home that is fetching rows may
/// already have the tables of a query.
fn are_copies_reachable(catalog: &CatalogSnapshot, state: &LinkState, home: NodeId) -> bool {
    let is_reachable = |&node: &NodeId| state.get_reachable_nodes().contains(node);
    let candidates = catalog.get_candidates(home);
    let is_sealed = catalog.seals.get(&home).is_some_and(|seal| seal.position.is_some());
    is_reachable(&home)
        || candidates.iter().any(is_reachable) && (is_sealed || candidates.iter().all(is_reachable))
}

impl ExcludedHomes {
    fn merge_homes(&self, other: &Self) -> Self {
        Self {
            unreadable: self.unreadable.union(&other.unreadable),
            unavailable: self.unavailable.union(&other.unavailable),
            omitted: self.omitted.union(&other.omitted),
        }
    }

    fn list_homes(&self) -> NodeSet {
        self.unreadable.union(&self.unavailable)
    }

    fn create_error(&self, topology: &Topology) -> Error {
        let names = format_node_names(topology, &self.list_homes());
        Error::new(SqlState::UNAVAILABLE, format!("{names} became unreadable during the statement"))
    }
}

impl Session {
    /// Makes a statement that reads no fragment start again if it assumed a copy that no node can
    /// pin. One that reads fragments learns that from its own pins.
    pub(crate) async fn probe_listed_copies(&self) -> Result<(), Error> {
        let Some(seen_nodes) = self.binding.node_selection.find_seen_nodes() else { return Ok(()) };
        let catalog = &self.binding.catalog;
        // Monitoring polls the other columns, and must not wait for probes.
        let may_read_column = |text: &str| {
            let text = text.to_ascii_lowercase();
            ["has_current_copy", "*", "table "].iter().any(|pattern| text.contains(pattern))
        };
        if !may_read_column(&self.statement.text) && !self.binding.has_views() {
            return Ok(());
        }
        let homes = seen_nodes.with_current_copy.difference(&seen_nodes.readable);
        let unavailable = self.node.executor.probe_homes(catalog, &homes).await;
        if unavailable.is_empty() {
            return Ok(());
        }
        let lost_homes = ExcludedHomes { unavailable, ..ExcludedHomes::default() };
        Err(self.binding.node_selection.exclude_homes(&catalog.topology, &lost_homes))
    }

    /// Names every unreadable node whose rows the statement has or may have left out. A condition that
    /// does not prune, as under `OR`, filters rows that were read from a replica or a returned node.
    pub(crate) fn add_omission_notices(&mut self) {
        let (selection, topology) = (&self.binding.node_selection, &self.binding.catalog.topology);
        let Some(seen_nodes) = selection.find_seen_nodes().filter(|_| !selection.is_routed) else {
            return;
        };
        let scanned_homes = selection.scanned_homes.lock().clone();
        let pruned_homes =
            selection.pruned_homes.lock().difference(&seen_nodes.readable.union(&scanned_homes));
        let selected_homes =
            match self.names_column("has_current_copy") && !self.names_column("is_readable") {
                true => &seen_nodes.with_current_copy,
                false => &seen_nodes.readable,
            };
        let filtered_homes = scanned_homes.difference(selected_homes);
        let notices = [
            (pruned_homes, "left out"),
            (filtered_homes, "a condition on cutwise.nodes may have left out"),
        ];
        for (homes, cause) in notices.into_iter().filter(|(homes, _)| !homes.is_empty()) {
            let names = Vec::from_iter(homes.iter().map(|home| topology.get_name(home)));
            self.notices.push(format!("{cause} the unreadable nodes {}", names.join(", ")));
        }
    }

    /// Whether the text of the statement or of one of its views contains `name`.
    fn names_column(&self, name: &str) -> bool {
        let view_names = self.binding.list_view_names();
        let views = view_names.iter().filter_map(|view| self.binding.catalog.views.get(view));
        let mut texts = views.map(|view| view.query_sql.as_str()).chain([&*self.statement.text]);
        texts.any(|text| text.to_ascii_lowercase().contains(name))
    }
}

impl NodeSelection {
    pub fn get_link_state(&self, node: &Node) -> &LinkState {
        self.link_state.get_or_init(|| node.mesh.get_link_state())
    }

    pub fn record_pruned_homes(&self, table: TableId, homes: &NodeSet) {
        self.pruned_tables.lock().insert(table);
        self.pruned_homes.lock().extend(homes.iter());
    }

    /// `plan` runs on this node or in a remote session.
    pub fn record_scanned_homes(&self, plan: &Plan) {
        self.scanned_homes.lock().extend(list_scanned_homes(plan).iter());
    }

    pub fn with_excluded_homes(excluded_homes: ExcludedHomes) -> Self {
        Self { excluded_homes, ..Self::default() }
    }

    pub fn with_routed_nodes(nodes: Option<SeenNodes>) -> Self {
        let seen_nodes = nodes.map_or_else(OnceLock::new, OnceLock::from);
        Self { seen_nodes, is_routed: true, ..Self::default() }
    }

    pub fn get_lost_routed_nodes(&self) -> Option<ExcludedHomes> {
        self.lost_routed_nodes.get().cloned()
    }

    pub fn get_seen_nodes(&self, node: &Node, catalog: &CatalogSnapshot) -> &SeenNodes {
        self.seen_nodes.get_or_init(|| {
            let state = self.get_link_state(node);
            let unavailable = node.unavailable_homes.list_homes(catalog);
            let readable = list_readable_nodes(state).difference(&self.excluded_homes.omitted);
            let nodes = (catalog.topology.list_nodes())
                .difference(&unavailable.union(&self.excluded_homes.omitted).difference(&readable));
            let copied = nodes.iter().filter(|&home| are_copies_reachable(catalog, state, home));
            SeenNodes {
                readable: readable.difference(&self.excluded_homes.list_homes()),
                with_current_copy: NodeSet::from_iter(copied)
                    .difference(&self.excluded_homes.unavailable),
            }
        })
    }

    /// Returns `None` unless the statement has read `cutwise.nodes`.
    pub fn find_seen_nodes(&self) -> Option<&SeenNodes> {
        self.seen_nodes.get()
    }

    /// Whether `has_current_copy` is true for an unreadable home, and no run has tested a copy yet.
    pub fn has_unprobed_homes(&self) -> bool {
        !self.is_routed
            && self.excluded_homes.unavailable.is_empty()
            && self
                .find_seen_nodes()
                .is_some_and(|nodes| !nodes.with_current_copy.is_subset(&nodes.readable))
    }

    /// Makes the statement start again without `lost_homes`.
    pub fn exclude_homes(&self, topology: &Topology, lost_homes: &ExcludedHomes) -> Error {
        let mut homes = self.excluded_homes.merge_homes(lost_homes);
        if let Some(seen_nodes) = self.find_seen_nodes() {
            homes.omitted = topology.list_nodes().difference(&seen_nodes.with_current_copy);
        }
        self.next_excluded_homes.get_or_init(|| homes);
        lost_homes.create_error(topology)
    }

    /// Makes the statement start again, with `has_current_copy` and `is_readable` false for `homes`.
    pub fn exclude_unavailable_homes(&self, homes: NodeSet) {
        let lost_homes = ExcludedHomes { unavailable: homes, ..ExcludedHomes::default() };
        self.next_excluded_homes.get_or_init(|| self.excluded_homes.merge_homes(&lost_homes));
    }

    /// Returns `None` unless the statement must start again.
    pub fn get_next_excluded_homes(&self) -> Option<ExcludedHomes> {
        self.next_excluded_homes.get().cloned()
    }

    /// Completes when a home of `request` is no longer readable, or has no current copy, although
    /// the statement saw that.
    pub fn wait_for_outage(
        self: Arc<Self>,
        node: &Node,
        request: &QueryRequest,
    ) -> impl Future<Output = Error> + use<> {
        let watch = self.find_seen_nodes().map(|nodes| {
            self.record_scanned_homes(&request.plan);
            let homes = list_scanned_homes(&request.plan);
            let copied_homes = homes.intersection(&nodes.with_current_copy);
            (homes.intersection(&nodes.readable), copied_homes, node.clone())
        });
        let (mut unavailable_homes, topology) =
            (request.unavailable_homes.subscribe(), request.catalog.topology.clone());
        async move {
            let Some((homes, copied_homes, node)) = watch else {
                return std::future::pending().await;
            };
            let mut states = node.mesh.watch_link_state();
            let find_disconnected_homes = async {
                let outage = states.wait_for(|state| !homes.is_subset(&list_readable_nodes(state)));
                outage.await.ok().map(|state| homes.difference(&list_readable_nodes(&state)))
            };
            let find_unavailable_homes = async {
                loop {
                    let failure = unavailable_homes
                        .wait_for(|failed| !failed.intersection(&copied_homes).is_empty());
                    let suspects = failure.await.ok()?.intersection(&copied_homes);
                    tokio::time::sleep(UNAVAILABLE_HOME_TIMEOUT).await;
                    let confirmed = unavailable_homes.borrow().intersection(&suspects);
                    if !confirmed.is_empty() {
                        return Some(confirmed);
                    }
                }
            };
            let mut lost_homes = ExcludedHomes::default();
            tokio::select! {
                biased;
                Some(homes) = find_disconnected_homes => lost_homes.unreadable = homes,
                Some(homes) = find_unavailable_homes => lost_homes.unavailable = homes,
                else => std::future::pending().await,
            }
            track_unavailable_homes(&node, &lost_homes.unavailable);
            let error = lost_homes.create_error(&topology);
            if self.is_routed {
                self.lost_routed_nodes.get_or_init(|| lost_homes);
            } else {
                // The next binding takes the unreadable homes from this node's link state.
                lost_homes.unreadable = NodeSet::new();
                self.exclude_homes(&topology, &lost_homes);
            }
            error
        }
    }

    /// Fails if fragments were pruned while no node was readable, as just after a blackout.
    pub fn check_any_node_readable(&self, catalog: &CatalogSnapshot) -> Result<(), Error> {
        let (homes, tables) = (self.pruned_homes.lock(), self.pruned_tables.lock());
        if homes.is_empty() || self.find_seen_nodes().is_none_or(|nodes| !nodes.readable.is_empty())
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
}

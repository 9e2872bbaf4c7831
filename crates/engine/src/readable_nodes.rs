//! Statements that select their fragments through `cutwise.nodes`.
//!
//! A statement sees one link state. If a node that it includes becomes unreadable before the
//! answer, the statement is bound again with the new state, as if it had been submitted then.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cutwise_algebra::Plan;
use cutwise_execution::format_node_names;
use cutwise_topology::Topology;
use cutwise_transport::LinkState;
use cutwise_types::{Error, NodeSet, SqlState};
use parking_lot::Mutex;

use crate::Node;

/// What one binding of a statement read from `cutwise.nodes`, and which fragments it pruned.
#[derive(Default)]
pub struct NodeSelection {
    link_state: OnceLock<Arc<LinkState>>,
    pruned_homes: Mutex<NodeSet>,
    is_outdated: AtomicBool,
}

pub fn list_readable_nodes(state: &LinkState) -> NodeSet {
    state.get_reachable_nodes().difference(state.get_unreadable_nodes())
}

impl NodeSelection {
    pub fn get_link_state(&self, node: &Node) -> &LinkState {
        self.link_state.get_or_init(|| node.mesh.get_link_state())
    }

    pub fn record_pruned_homes(&self, homes: &NodeSet) {
        self.pruned_homes.lock().extend(homes.iter());
    }

    /// Whether [`Self::wait_for_outage`] has completed.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated.load(Ordering::Relaxed)
    }

    /// Completes when a home of `plan` that the statement saw as readable no longer is.
    pub fn wait_for_outage(
        self: Arc<Self>,
        node: &Node,
        plan: &Plan,
    ) -> impl Future<Output = Error> + use<> {
        let watch = self.link_state.get().map(|state| {
            let homes: NodeSet =
                plan.list_scans().iter().flat_map(|scan| scan.homes.iter()).collect();
            (homes.intersection(&list_readable_nodes(state)), node.mesh.watch_link_state())
        });
        async move {
            let Some((homes, mut states)) = watch else { return std::future::pending().await };
            let outage = states.wait_for(|state| !homes.is_subset(&list_readable_nodes(state)));
            let Ok(state) = outage.await.map(|state| state.clone()) else {
                return std::future::pending().await;
            };
            self.is_outdated.store(true, Ordering::Relaxed);
            let lost_homes = homes.difference(&list_readable_nodes(&state));
            let names = format_node_names(state.get_topology(), &lost_homes);
            Error::new(
                SqlState::UNAVAILABLE,
                format!("{names} became unreadable during the statement"),
            )
        }
    }

    /// Returns the notice that names the unreadable nodes that the statement left out.
    pub fn describe_omitted_nodes(&self, topology: &Topology) -> Option<String> {
        let state = self.link_state.get()?;
        let omitted_homes = self.pruned_homes.lock().difference(&list_readable_nodes(state));
        let names = format_node_names(topology, &omitted_homes);
        (!omitted_homes.is_empty()).then(|| format!("left out the unreadable nodes {names}"))
    }
}

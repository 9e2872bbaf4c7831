//! What the catalog proves about a node that does not answer.

use cutwise_catalog::CatalogSnapshot;
use cutwise_types::{NodeId, NodeSet};

const MAX_NAMED_NODE_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeState {
    /// It has served no table, and queries leave it out. It may run, and may have seeded rows.
    Unstarted,
    /// An operator has declared that it is switched off.
    Lost,
    /// It takes no write under this catalog version, but may answer queries behind a partition.
    Sealed,
    /// It may take writes and answer queries behind a partition.
    Active,
}

pub(super) fn classify_node(catalog: &CatalogSnapshot, node: NodeId) -> NodeState {
    let has_final_seal = catalog.seals.get(&node).is_some_and(|seal| seal.position.is_some());
    if catalog.unstarted_nodes.contains(node) {
        NodeState::Unstarted
    } else if catalog.recovery.lost_nodes.contains(node) && catalog.seals.contains_key(&node) {
        NodeState::Lost
    } else if has_final_seal || catalog.is_joining(node) {
        NodeState::Sealed
    } else {
        NodeState::Active
    }
}

/// Names the unreachable `nodes` that a change waits for, and the remedies.
pub(super) fn describe_unreachable_nodes(catalog: &CatalogSnapshot, nodes: &NodeSet) -> String {
    let names = nodes.iter().map(|node| catalog.topology.get_name(node));
    let names = Vec::from_iter(names.take(MAX_NAMED_NODE_COUNT)).join(", ");
    let omission = if nodes.len() > MAX_NAMED_NODE_COUNT { " and others" } else { "" };
    format!(
        "the unreachable nodes ({names}{omission}) may only be cut off; reconnect them or, if they \
         are switched off, declare them lost with `cutwise recover`"
    )
}

//! One node's view of which links and nodes are up.
#![allow(unused_variables)]
use cutwise_types::{NodeId, NodeSet};

pub struct LinkState {}

impl LinkState {
    /// Increases when a link or an unreadable flag changes, but not when only a load does.
    pub fn get_version(&self) -> u64 { todo!() }
    /// Whether the link works in both directions.
    pub fn is_link_up(&self, first: NodeId, second: NodeId) -> bool { todo!() }
    /// The nodes connected to this node by live links, itself included.
    pub fn get_reachable_nodes(&self) -> &NodeSet { todo!() }
    /// The nodes whose own fragments are not readable yet.
    pub fn get_unreadable_nodes(&self) -> &NodeSet { todo!() }
    /// The coarse utilization, 0 to 1, of the link from `source` to `target`, without background traffic.
    pub fn get_load(&self, source: NodeId, target: NodeId) -> f64 { todo!() }
    /// The hops of a shortest live path, or `None` if `node` is unreachable.
    pub fn get_hop_count(&self, node: NodeId) -> Option<u16> { todo!() }
}

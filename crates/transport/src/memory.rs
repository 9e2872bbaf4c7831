//! An in-memory network with fault injection, for tests and simulation.
#![allow(unused_variables)]
use std::sync::Arc;
use crate::*;
use cutwise_types::NodeId;

/// A crash is the cancellation of a node's token; call `isolate_node` first to make it silent.
#[derive(Clone, Default)]
pub struct MemoryNetwork {}

impl MemoryNetwork {
    pub fn new() -> Self { Self::default() }
    /// Returns the connector for a new run of `node`.
    pub fn create_connector(&self, node: NodeId) -> Arc<dyn Connector> { todo!() }
    /// Stops or resumes delivery from `source` to `destination`, in that direction only.
    pub fn set_blocked(&self, source: NodeId, destination: NodeId, is_blocked: bool) { todo!() }
    /// Stops delivery to and from `node` without closing its connections, as a pause or power loss does.
    pub fn isolate_node(&self, node: NodeId) { todo!() }
    pub fn reconnect_node(&self, node: NodeId) { todo!() }
    /// Closes the connections between two nodes and discards the bytes in flight.
    pub fn reset_link(&self, first: NodeId, second: NodeId) { todo!() }
    /// Ends every block and isolation.
    pub fn heal_all(&self) { todo!() }
}

//! The mesh graph, its generators, cuts and tree packing.
//!
//! A [`Topology`] is the configured mesh. A [`Graph`] is the part of it that is up, with link
//! loads; it answers the planner's questions about distances, cuts and routes.

mod bound;
mod cut;
mod file;
mod graph;
mod packing;
mod search;
mod topology;
mod tree;

pub use bound::LowerBound;
pub use cut::Cut;
pub use file::{LinkEntry, NodeEntry, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, TopologyFile};
pub use graph::{Edge, Graph, Outages, UNREACHABLE};
pub use packing::{Demand, Direction, RouteCost};
pub use topology::{Link, MAX_NODE_COUNT, Topology};
pub use tree::{Route, Tree};

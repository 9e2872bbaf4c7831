//! The mesh graph, its generators, cuts and tree packing.
//!
//! A [`Topology`] is the configured mesh. A [`Graph`] is the part of it that is up, with link
//! loads; it answers the planner's questions about distances, cuts and routes.

mod bound;
mod cost;
mod cut;
mod delta;
mod ears;
mod file;
mod generate;
mod graph;
mod joint;
mod mesh;
mod neighbours;
mod packing;
mod paths;
mod search;
mod shallow;
mod shuffle;
mod topology;
mod tree;
mod tree_encoding;

pub use bound::LowerBound;
pub use cost::{Demand, Direction, MAX_FRAME_PAYLOAD_BYTES, RouteCost};
pub use cut::Cut;
pub use delta::TopologyDelta;
pub use file::{LinkEntry, NodeEntry, REFERENCE_BANDWIDTH_BPS, REFERENCE_LATENCY, TopologyFile};
pub use generate::{MAX_GENERATED_NODE_COUNT, TopologyKind};
pub use graph::{Edge, Graph, LinkSlowdown, Outages, SlowLinks, UNREACHABLE};
pub use shuffle::{GraphChanges, Partitions, ShuffleDemand, ShuffleTrees};
pub use topology::{Link, MAX_NODE_COUNT, Topology};
pub use tree::{Route, Tree};

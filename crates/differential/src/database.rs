//! What the system under test and the oracle have in common.

use cutwise_types::{NodeId, Result};

/// Each fixed query runs with the cheapest plan and with two random ones.
pub const PLANNER_SETTINGS: [&str; 3] = [
    "SET cutwise.perturbation_seed = 1; SET cutwise.force_streaming = on; SET cutwise.content_cache = 'all'",
    "SET cutwise.perturbation_seed = 2; SET cutwise.force_replanning = on; SET cutwise.force_export = on; RESET cutwise.force_streaming",
    "RESET cutwise.perturbation_seed; RESET cutwise.force_replanning; RESET cutwise.force_export",
];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    /// The name and the type of each column.
    pub columns: Vec<(String, String)>,
    /// Values in PostgreSQL's text format.
    pub rows: Vec<Vec<Option<String>>>,
    /// The number of rows that were returned or changed.
    pub row_count: u64,
}

pub trait Database {
    /// Runs one statement as a client that is connected to `node`.
    fn run_statement(&mut self, node: NodeId, sql: &str) -> Result<Answer>;
}

/// The name that generated topologies give to `node`.
pub fn format_node_name(node: NodeId) -> String {
    format!("s{:03}", node.0)
}

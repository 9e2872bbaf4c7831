//! Descriptions of the copies on a node, for system tables and metrics.

use std::time::Duration;

use cutwise_types::{NodeId, TableId};

use crate::Position;
use crate::fragment::table::{Table, count_stored_bytes};
use crate::local::LocalCopy;

#[derive(Clone, Debug)]
pub struct CopyStatus {
    pub home: NodeId,
    pub position: Position,
    pub is_reconciled: bool,
    /// The candidate list in the log, which follows the catalog's.
    pub candidates: Vec<NodeId>,
    /// `None` on the home, and on a candidate that has had no contact since it started.
    pub time_since_home_contact: Option<Duration>,
    pub tables: Vec<TableStatus>,
    /// Empty unless this node is the home.
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug)]
pub struct TableStatus {
    pub table: TableId,
    pub row_count: u64,
    /// The rows that this copy has not fetched yet.
    pub missing_row_count: u64,
    pub part_count: usize,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug)]
pub struct ReplicaStatus {
    pub node: NodeId,
    pub is_connected: bool,
    pub lag_entry_count: u64,
    pub missing_row_count: u64,
}

impl CopyStatus {
    pub(crate) fn from_copy(copy: &LocalCopy) -> Self {
        let state = copy.lock_state();
        let last_sequence = state.get_last_position().sequence;
        let tables = state.fragment.tables.iter().filter(|(_, table)| !table.is_dropped);
        let replicas = state.home.peers.iter().map(|peer| ReplicaStatus {
            node: peer.node,
            is_connected: peer.is_connected,
            lag_entry_count: last_sequence.saturating_sub(peer.acknowledged.sequence),
            // A candidate may lack every row until it has reported otherwise.
            missing_row_count: match peer.acknowledged == Position::default() {
                true => state.fragment.tables.values().map(|table| table.count_live_rows()).sum(),
                false => peer.missing_row_count,
            },
        });
        Self {
            home: copy.home,
            position: state.fragment.position,
            is_reconciled: state.is_reconciled,
            candidates: state.fragment.candidates.clone(),
            time_since_home_contact: state.replica.contact_time.map(|time| time.elapsed()),
            tables: tables.map(|(&id, table)| describe_table(id, table)).collect(),
            replicas: replicas.collect(),
        }
    }
}

fn describe_table(id: TableId, table: &Table) -> TableStatus {
    TableStatus {
        table: id,
        row_count: table.count_live_rows(),
        missing_row_count: table.missing.count_ids(),
        part_count: table.parts.len(),
        stored_bytes: table
            .parts
            .iter()
            .map(|stored| count_stored_bytes(&stored.part) as u64)
            .sum(),
    }
}

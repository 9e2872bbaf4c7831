//! Descriptions of the copies on a node, for system tables and metrics.

use std::time::Duration;

use cutwise_types::{NodeId, TableId};

use crate::context::Context;
use crate::fragment::table::{Table, count_stored_bytes};
use crate::home::find_handover_position;
use crate::home::state::HomePhase;
use crate::local::LocalCopy;
use crate::local::state::{CopyState, Role};
use crate::{Position, Store};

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
    /// The last entry that it has acknowledged.
    pub position: Position,
    pub lag_entry_count: u64,
    pub missing_row_count: u64,
}

/// What decides whether a home may continue without its unreachable candidates.
#[derive(Clone, Debug)]
pub struct HandoverStatus {
    /// Whether the home is in a confirmed incarnation.
    pub is_active: bool,
    /// Whether the home sends no entries.
    pub is_stopped: bool,
    /// The nodes that may confirm the next entry.
    pub confirming_candidates: Vec<NodeId>,
    /// The neighbours that a candidate knows of, and that a home with an old disk would poll.
    pub announced_neighbours: Vec<NodeId>,
    /// The last entry that a candidate can have confirmed or served, if the home can tell.
    pub handover_position: Option<Position>,
    pub last_position: Position,
}

impl HandoverStatus {
    pub(crate) fn from_copy(context: &Context, copy: &LocalCopy) -> Self {
        let (configuration, state) = (context.get_configuration(), copy.read_state());
        let home = state.get_home();
        Self {
            is_active: home.get_phase() == HomePhase::Active,
            is_stopped: matches!(home.get_phase(), HomePhase::Recovering | HomePhase::Suspended),
            confirming_candidates: configuration
                .get_confirming_candidates(copy.home, &state.fragment)
                .to_vec(),
            announced_neighbours: state.log.vicinity.announced_neighbours.clone(),
            handover_position: find_handover_position(context, &state),
            last_position: state.get_last_position(),
        }
    }
}

impl CopyStatus {
    pub(crate) fn from_copy(copy: &LocalCopy) -> Self {
        let state = copy.read_state();
        let last_sequence = state.get_last_position().sequence;
        let tables = state.fragment.tables.iter().filter(|(_, table)| !table.is_dropped);
        let (peers, contact_time) = match &state.role {
            Role::Home(home) => (home.peers.as_slice(), None),
            Role::Replica(replica) => (&[][..], replica.get_contact_time()),
        };
        let replicas = peers.iter().map(|peer| ReplicaStatus {
            node: peer.node,
            is_connected: peer.is_connected,
            position: peer.acknowledged,
            lag_entry_count: last_sequence.saturating_sub(peer.acknowledged.sequence),
            // A candidate may lack every row until it has reported otherwise.
            missing_row_count: peer.missing_row_count.unwrap_or_else(|| count_live_rows(&state)),
        });
        Self {
            home: copy.home,
            position: state.fragment.position,
            is_reconciled: state.is_reconciled(),
            candidates: state.fragment.candidates.clone(),
            time_since_home_contact: contact_time.map(|time| time.elapsed()),
            tables: tables.map(|(&id, table)| describe_table(id, table)).collect(),
            replicas: replicas.collect(),
        }
    }
}

impl Store {
    /// Lists the homes that cannot report their replica on this node, because they are unreachable or
    /// unreadable. Each has the number of rows that are not yet on this node and on another candidate.
    pub fn list_unreported_replicas(&self) -> Vec<(NodeId, u64)> {
        let context = self.get_context();
        let (configuration, link_state) =
            (context.get_configuration(), context.mesh.get_link_state());
        let is_unreported = |&home: &NodeId| {
            configuration.get_candidates(home).contains(&context.node)
                && (!context.is_reachable(home) || link_state.get_unreadable_nodes().contains(home))
        };
        let count_missing_rows = |home| {
            let mut candidates = configuration.get_candidates(home).iter();
            let has_partner =
                candidates.any(|&node| node != context.node && context.is_reachable(node));
            let copy = self.open_copy(home);
            let state = copy.read_state();
            let is_current = match configuration.seals.get(&home).and_then(|seal| seal.position) {
                Some(position) => state.fragment.position >= position,
                None => state.is_reconciled(),
            };
            match is_current {
                true if has_partner => state.count_undurable_rows(),
                true => count_live_rows(&state),
                // The copy does not know how many rows the fragment has.
                false => count_live_rows(&state).max(1),
            }
        };
        let homes = link_state.get_topology().list_nodes();
        homes.iter().filter(is_unreported).map(|home| (home, count_missing_rows(home))).collect()
    }
}

fn count_live_rows(state: &CopyState) -> u64 {
    state.fragment.tables.values().map(|table| table.count_live_rows()).sum()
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

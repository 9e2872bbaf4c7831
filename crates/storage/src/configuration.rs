//! What storage needs of one catalog version.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_runtime::Stopwatch;
use cutwise_types::{NodeId, NodeSet, PossibleLoss, SnapshotId, TableId, TableSchema};

use crate::fragment::Fragment;
use crate::{Position, WriteOutcomes};

#[derive(Clone, Debug)]
pub struct StoreConfiguration {
    pub version: u64,
    /// Whether the node has compared its catalog with its neighbours' since it started. Until then
    /// it accepts no entries.
    pub is_synchronized: bool,
    /// The last quorum read, whose result this version includes. Without one, the catalog may come
    /// from a restored disk and have wrong seals.
    pub quorum_read: Option<QuorumRead>,
    pub voters: NodeSet,
    /// Whether the catalog records that this node's fragment has been readable. `None` if it does not,
    /// and the voters have not confirmed that to this process.
    pub was_readable: Option<bool>,
    /// Whether no catalog change can be committed without this node.
    pub is_in_every_quorum: bool,
    /// The ordered replica candidates of each home, indexed by node. A changed list takes effect
    /// when the home has logged it.
    pub candidates: Arc<Vec<Vec<NodeId>>>,
    pub seals: BTreeMap<NodeId, SealState>,
    /// Has a value for a dropped table: the homes that still keep their fragments of it.
    pub tables: BTreeMap<TableId, Option<NodeSet>>,
    /// They determine the order of a table's segments, and their indexes.
    pub schemas: BTreeMap<TableId, Arc<TableSchema>>,
    pub handovers: BTreeMap<NodeId, HandoverState>,
    /// The nodes whose disks an operator has declared lost.
    pub lost_nodes: NodeSet,
    /// The nodes that the next change of the topology may remove.
    pub leaving_nodes: NodeSet,
    /// The added nodes that some coordinator may still leave out. No query reads their seeded rows.
    pub joining_nodes: NodeSet,
    /// The homes that an operator has forced to continue although they may lack acknowledged writes.
    pub possible_losses: BTreeMap<NodeId, PossibleLoss>,
    /// A table below this identifier that is not in `tables` was dropped.
    pub next_table_id: TableId,
    pub restore_points: BTreeMap<SnapshotId, RestorePointState>,
    pub write_outcomes: WriteOutcomes,
}

#[derive(Clone, Debug)]
pub struct RestorePointState {
    pub name: String,
    /// The first catalog version that has it.
    pub creation_version: u64,
    pub homes: NodeSet,
}

/// Shows that the configuration has every change that ends a read of a copy on this node.
#[derive(Clone, Copy, Debug)]
pub struct QuorumRead {
    /// Runs since the start of the read.
    pub stopwatch: Stopwatch,
    /// Whether a read of this process has also covered every seal that an earlier one stored.
    pub has_confirmed_seals: bool,
}

/// While a home has a seal, its candidates refuse its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealState {
    /// The catalog version that began the seal, once it is durable on this node.
    pub version: Option<u64>,
    /// The last entry. Under a confirmed catalog, any copy at this position is readable by itself.
    pub position: Option<Position>,
    /// The home is replacing its candidates, so they must not answer queries.
    pub are_reads_revoked: bool,
}

/// A candidate list that replaces the logged one without the confirmation of an old candidate.
#[derive(Clone, Debug)]
pub struct HandoverState {
    /// The former candidates whose reads ended before the seal was lifted.
    pub dropped_nodes: NodeSet,
    /// The last entry that an old candidate can have confirmed or served.
    pub position: Position,
    pub candidates: Vec<NodeId>,
}

impl StoreConfiguration {
    pub(crate) fn get_candidates(&self, home: NodeId) -> &[NodeId] {
        self.candidates.get(home.index()).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn find_time_column(&self, table: TableId) -> Option<usize> {
        self.schemas.get(&table)?.find_time_column()
    }

    pub(crate) fn is_table_dropped(&self, home: NodeId, table: TableId) -> bool {
        match self.tables.get(&table) {
            Some(homes) => homes.as_ref().is_some_and(|homes| !homes.contains(home)),
            None => table < self.next_table_id,
        }
    }

    pub(crate) fn get_sealed_position(&self, home: NodeId) -> Option<Position> {
        self.seals.get(&home)?.position.filter(|_| self.quorum_read.is_some())
    }

    /// Returns the handover that supersedes the list of a copy at `position`. The home starts a new
    /// incarnation after each one.
    pub(crate) fn find_handover(&self, home: NodeId, position: Position) -> Option<&HandoverState> {
        let handover = self.handovers.get(&home)?;
        (position.incarnation <= handover.position.incarnation).then_some(handover)
    }

    /// Whether a handover has replaced the list of the copy on `node` at `position`. A dropped candidate
    /// may have the first entry of a later incarnation, which the home had not logged when it crashed.
    pub(crate) fn is_list_superseded(
        &self,
        home: NodeId,
        node: NodeId,
        position: Position,
    ) -> bool {
        self.find_handover(home, position).is_some()
            || self.handovers.get(&home).is_some_and(|handover| {
                !handover.candidates.contains(&node)
                    && position.sequence <= handover.position.sequence + 1
                    && position.incarnation - handover.position.incarnation
                        < PossibleLoss::INCARNATION_MARGIN
            })
    }

    /// Whether `home` is replacing its candidates, or has continued without `node`.
    pub(crate) fn are_reads_revoked(&self, home: NodeId, node: NodeId) -> bool {
        self.seals.get(&home).is_some_and(|seal| seal.are_reads_revoked)
            || self.is_dropped_by_handover(home, node)
    }

    pub(crate) fn is_dropped_by_handover(&self, home: NodeId, node: NodeId) -> bool {
        !self.get_candidates(home).contains(&node)
            && self
                .handovers
                .get(&home)
                .is_some_and(|handover| handover.dropped_nodes.contains(node))
    }

    /// Returns the possible loss of `home`, unless a copy at `position` is past its fork.
    pub(crate) fn find_open_loss(&self, home: NodeId, position: Position) -> Option<&PossibleLoss> {
        self.possible_losses.get(&home).filter(|loss| loss.is_open_at(position))
    }

    /// Returns the nodes that may have confirmed the entry after the last one of `fragment`.
    pub(crate) fn get_confirming_candidates<'a>(
        &'a self,
        home: NodeId,
        fragment: &'a Fragment,
    ) -> &'a [NodeId] {
        let handover = self.find_handover(home, fragment.position);
        handover.map_or(&fragment.candidates, |handover| &handover.candidates)
    }
}

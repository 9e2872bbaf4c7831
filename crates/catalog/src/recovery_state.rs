//! What lets a fragment continue without nodes that stay down.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cutwise_types::{
    Error, NodeId, NodeSet, Position, PossibleLoss, Result, SqlState, TableId, TableSchema,
};
use serde::{Deserialize, Serialize};

use crate::{CatalogChange, CatalogSnapshot, MAX_CANDIDATE_COUNT};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryState {
    /// The nodes whose disks an operator has declared lost, until they return.
    pub lost_nodes: NodeSet,
    /// The nodes that have reported a full or failing disk.
    pub unwritable_nodes: NodeSet,
    /// The last handover of each home. It outlives the seal, for copies with old disks.
    pub handovers: BTreeMap<NodeId, Handover>,
    /// The version of the last seal under which each home revoked the reads of its candidates.
    revoking_seal_versions: BTreeMap<NodeId, u64>,
    /// The homes whose fragments may lack acknowledged writes since a forced recovery.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    pub possible_losses: BTreeMap<NodeId, PossibleLoss>,
    /// The tables that keep diverged rows, each with the home that wrote them.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    pub diverged_tables: BTreeMap<TableId, NodeId>,
    /// The ids that lost catalog changes may have assigned.
    #[serde(deserialize_with = "crate::file::decode_since_version_3")]
    pub(crate) skipped_table_ids: Vec<Range<TableId>>,
    /// The homes whose fragments have been readable. Such a home never starts as a new one.
    #[serde(deserialize_with = "crate::file::decode_since_version_4")]
    pub initialized_homes: NodeSet,
}

/// A change of a candidate list that no old candidate has confirmed in the home's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The catalog version that made it.
    pub version: u64,
    pub seal_version: u64,
    /// The last entry that an old candidate can have confirmed or served.
    pub position: Position,
    pub candidates: Vec<NodeId>,
    /// The nodes that were dropped under the finished seal, and may still be serving it.
    pub dropped_nodes: NodeSet,
}

/// Each change fails with 40001 if the state that it was made for has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryChange {
    SetLost(bool),
    SetUnwritable(bool),
    /// Begins a seal if there is none. The candidates answer no query while it is unfinished.
    RevokeReads,
    /// Replaces the candidates whose reads the seal of `seal_version` has revoked.
    HandOver {
        seal_version: u64,
        position: Position,
        candidates: Vec<NodeId>,
    },
    /// Replaces the `expected` candidates under a finished seal. The new ones need not be neighbours.
    SetSealedCandidates {
        expected: Vec<NodeId>,
        candidates: Vec<NodeId>,
    },
    /// Moves the seal of a lost home to the `position` of a copy on `holder`, which may be empty.
    MoveSeal {
        seal_version: u64,
        position: Position,
        holder: NodeId,
    },
    /// Changes nothing, and guards a batch.
    ExpectSeal {
        seal_version: u64,
        handover_version: Option<u64>,
    },
    /// The surviving copies end at `position`, and `candidates` may have later entries. No entry
    /// after `watermark` is known.
    RecordPossibleLoss {
        candidates: NodeSet,
        position: Position,
        watermark: Position,
    },
    /// The writes of the `expected` loss have returned.
    ResolvePossibleLoss {
        expected: PossibleLoss,
    },
    AcknowledgeLoss,
    /// Creates a table for diverged rows of the node.
    CreateDivergedTable(TableSchema),
    /// The node has seen that the fragments of these homes are readable.
    AddInitializedHomes(NodeSet),
    /// Adds a table that a recovery discarded and that the node's disk has kept. Applies once.
    RestoreTable(Arc<TableSchema>),
    /// Makes queries leave out a joining node that has never been readable. Catalogs before format
    /// version 3 did not record that.
    MarkUnstarted,
    /// Appends dropped columns to each table until it has the given number of columns.
    ReserveColumns(BTreeMap<TableId, usize>),
}

impl RecoveryChange {
    pub fn apply_to(self, node: NodeId) -> CatalogChange {
        CatalogChange::Recovery { node, change: self }
    }
}

impl RecoveryState {
    fn record_possible_loss(
        &mut self,
        home: NodeId,
        candidates: &NodeSet,
        position: Position,
        watermark: Position,
    ) {
        let previous = self.possible_losses.get(&home);
        let mut loss = PossibleLoss {
            candidates: candidates.clone(),
            fork_incarnation: watermark.incarnation + PossibleLoss::INCARNATION_MARGIN,
            follows_fork: previous.is_some_and(|loss| {
                !loss.is_acknowledged && (loss.follows_fork || !loss.is_open_at(watermark))
            }),
            is_acknowledged: false,
        };
        if let Some(previous) = previous.filter(|previous| previous.is_open_at(position)) {
            loss.candidates = candidates.union(&previous.candidates);
            loss.fork_incarnation = loss.fork_incarnation.max(previous.fork_incarnation);
        }
        self.possible_losses.insert(home, loss);
    }
}

impl CatalogSnapshot {
    pub fn are_reads_revoked(&self, home: NodeId) -> bool {
        self.seals.get(&home).is_some_and(|seal| {
            seal.position.is_none()
                && self.recovery.revoking_seal_versions.get(&home) == Some(&seal.version)
        })
    }

    /// Lists the homes whose rows are read with a warning.
    pub fn list_incomplete_homes(&self) -> NodeSet {
        let homes =
            self.lost_commits.list_waiting_homes().union(&self.lost_commits.incomplete_homes);
        homes.union(&self.list_unacknowledged_losses())
    }

    /// Lists the homes whose logs may lack entries, and whose warnings no operator has ended.
    pub fn list_unacknowledged_losses(&self) -> NodeSet {
        let losses = self.recovery.possible_losses.iter();
        losses.filter(|(_, loss)| !loss.is_acknowledged).map(|(&home, _)| home).collect()
    }

    /// Returns the change after which the rows of the reconciled `home` are read with a warning that
    /// only an operator ends.
    pub fn plan_permanent_loss(&self, home: NodeId) -> Result<CatalogChange> {
        let record_loss = |incarnation| {
            let position = Position { incarnation, ..Position::default() };
            let candidates = NodeSet::new();
            RecoveryChange::RecordPossibleLoss { candidates, position, watermark: position }
                .apply_to(home)
        };
        // The second loss is past the fork of the first, so its resolution leaves the first one closed.
        let previous = self.recovery.possible_losses.get(&home);
        let fork_incarnation =
            previous.map_or(0, |loss| loss.fork_incarnation).max(PossibleLoss::INCARNATION_MARGIN);
        let mut changes = vec![record_loss(0), record_loss(fork_incarnation)];
        let recorded = self.apply_change(&CatalogChange::Batch(changes.clone()))?;
        let expected = recorded.recovery.possible_losses[&home].clone();
        changes.push(RecoveryChange::ResolvePossibleLoss { expected }.apply_to(home));
        Ok(CatalogChange::Batch(changes))
    }

    /// Lists the names of the tables that keep diverged rows of `home`.
    pub fn list_diverged_tables(&self, home: NodeId) -> Vec<&str> {
        let entries = self.recovery.diverged_tables.iter().filter(|(_, writer)| **writer == home);
        entries.filter_map(|(&id, _)| Some(self.get_table_by_id(id)?.name.as_str())).collect()
    }

    /// Whether `node` is joining, and is not known to have been readable.
    pub fn may_be_unstarted(&self, node: NodeId) -> bool {
        self.topology.contains(node)
            && self.is_joining(node)
            && !self.recovery.initialized_homes.contains(node)
    }

    pub fn get_handover_version(&self, home: NodeId) -> Option<u64> {
        self.recovery.handovers.get(&home).map(|handover| handover.version)
    }

    /// Lists the former candidates that may still be serving the current seal of `home`.
    pub fn list_dropped_candidates(&self, home: NodeId) -> NodeSet {
        match (self.seals.get(&home), self.recovery.handovers.get(&home)) {
            (Some(seal), Some(handover)) if handover.seal_version == seal.version => {
                handover.dropped_nodes.clone()
            }
            _ => NodeSet::new(),
        }
    }

    pub(crate) fn apply_recovery_change(
        &mut self,
        node: NodeId,
        change: &RecoveryChange,
    ) -> Result<()> {
        let seal = self.seals.get(&node).copied();
        let has_seal = |version: u64| seal.is_some_and(|seal| seal.version == version);
        let sealed_position = seal.and_then(|seal| seal.position);
        match *change {
            RecoveryChange::SetLost(is_lost) => {
                set_membership(&mut self.recovery.lost_nodes, node, is_lost)
            }
            RecoveryChange::SetUnwritable(is_unwritable) => {
                set_membership(&mut self.recovery.unwritable_nodes, node, is_unwritable)
            }
            RecoveryChange::RevokeReads => {
                self.apply_in_place(&CatalogChange::BeginSeal { home: node })?;
                self.recovery.revoking_seal_versions.insert(node, self.seals[&node].version);
            }
            RecoveryChange::HandOver { seal_version, position, ref candidates }
                if has_seal(seal_version) && self.are_reads_revoked(node) =>
            {
                self.record_handover(node, position, candidates)?
            }
            RecoveryChange::SetSealedCandidates { ref expected, ref candidates }
                if sealed_position.is_some() && self.get_candidates(node) == expected =>
            {
                self.record_handover(node, sealed_position.unwrap_or_default(), candidates)?
            }
            RecoveryChange::MoveSeal { seal_version, position, holder }
                if has_seal(seal_version) && self.recovery.lost_nodes.contains(node) =>
            {
                self.seals.entry(node).and_modify(|seal| seal.position = Some(position));
                self.record_handover(node, position, &[holder])?
            }
            RecoveryChange::ExpectSeal { seal_version, handover_version }
                if has_seal(seal_version)
                    && self.get_handover_version(node) == handover_version => {}
            RecoveryChange::RecordPossibleLoss { ref candidates, position, watermark } => self
                .recovery
                .record_possible_loss(node, candidates, position, watermark.max(position)),
            RecoveryChange::ResolvePossibleLoss { ref expected }
                if self.recovery.possible_losses.get(&node) == Some(expected) =>
            {
                self.recovery.possible_losses.remove(&node);
                if expected.follows_fork {
                    let earlier_loss = PossibleLoss { fork_incarnation: 0, ..expected.clone() };
                    self.recovery.possible_losses.insert(node, earlier_loss);
                }
            }
            RecoveryChange::AddInitializedHomes(ref homes) => {
                self.recovery.initialized_homes.extend(homes.iter())
            }
            RecoveryChange::RestoreTable(ref table) => self.restore_table(node, table),
            RecoveryChange::MarkUnstarted if self.may_be_unstarted(node) => {
                self.unstarted_nodes.insert(node);
            }
            RecoveryChange::ReserveColumns(ref counts) => self.reserve_columns(counts),
            RecoveryChange::AcknowledgeLoss => {
                self.recovery
                    .possible_losses
                    .entry(node)
                    .and_modify(|loss| loss.is_acknowledged = true);
            }
            RecoveryChange::CreateDivergedTable(ref schema) => {
                self.recovery.diverged_tables.insert(self.next_table_id, node);
                let schema = schema.clone();
                self.apply_in_place(&CatalogChange::CreateTable { schema, if_not_exists: false })?
            }
            _ => {
                let name = self.topology.get_name(node);
                let message = format!("the seal of node {name} changed concurrently");
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        Ok(())
    }

    fn record_handover(
        &mut self,
        home: NodeId,
        position: Position,
        candidates: &[NodeId],
    ) -> Result<()> {
        let nodes: NodeSet = candidates.iter().copied().collect();
        if !(1..=MAX_CANDIDATE_COUNT).contains(&nodes.len())
            || nodes.len() != candidates.len()
            || nodes.contains(home)
            || !nodes.is_subset(&self.topology.list_nodes())
        {
            let name = self.topology.get_name(home);
            let message = format!(
                "the replica candidates of node {name} must be 1 to {MAX_CANDIDATE_COUNT} other nodes"
            );
            return Err(Error::new(SqlState::INVALID_PARAMETER, message));
        }
        let mut former_nodes = self.list_dropped_candidates(home);
        former_nodes.extend(self.get_candidates(home).iter().copied());
        let handover = Handover {
            version: self.version + 1,
            seal_version: self.seals[&home].version,
            position,
            candidates: candidates.to_vec(),
            dropped_nodes: former_nodes.difference(&nodes),
        };
        self.recovery.handovers.insert(home, handover);
        Arc::make_mut(&mut self.candidates)[home.index()] = candidates.to_vec();
        Ok(())
    }
}

fn set_membership(nodes: &mut NodeSet, node: NodeId, is_member: bool) {
    nodes.remove(node);
    nodes.extend(is_member.then_some(node));
}

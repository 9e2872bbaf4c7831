//! Changes to the catalog. Applying one is deterministic, so every node gets the same result.
//!
//! Voters replay the changes that earlier versions logged, so a variant never changes its meaning.

use std::sync::Arc;

use cutwise_topology::Topology;
use cutwise_types::{
    ColumnSchema, Error, NodeId, NodeSet, Position, Result, Retention, SqlState, TableId,
    TableSchema,
};
use serde::{Deserialize, Serialize};

use crate::placement::{MAX_CANDIDATE_COUNT, assign_missing_candidates};
use crate::{AccessChange, CatalogSnapshot, RecoveryChange, Role, ScramVerifier, Seal, View};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogChange {
    /// The catalog assigns `schema.id`.
    CreateTable {
        schema: TableSchema,
        if_not_exists: bool,
    },
    /// `cascade` drops dependent views too.
    DropTable {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    AddColumn {
        table_name: String,
        column: ColumnSchema,
        if_not_exists: bool,
    },
    SetRetention {
        table_name: String,
        retention: Option<Retention>,
    },
    CreateView {
        view: View,
        or_replace: bool,
    },
    DropView {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    CreateRole(Role),
    AlterRole {
        name: String,
        verifier: Option<ScramVerifier>,
        is_restricted: Option<bool>,
    },
    DropRole {
        name: String,
        if_exists: bool,
    },
    /// Nodes keep their indexes. New nodes get candidates; other candidate lists stay.
    SetTopology {
        expected_topology_version: u64,
        topology: Arc<Topology>,
    },
    /// Fails with 40001 unless the current list equals `expected`.
    SetCandidates {
        home: NodeId,
        expected: Vec<NodeId>,
        candidates: Vec<NodeId>,
    },
    /// Has no effect if `home` has a seal. Fails with 40001 if it is joining, because a sealed node
    /// takes writes as soon as its seal is lifted.
    BeginSeal {
        home: NodeId,
    },
    /// Has no effect unless `home` has the unfinished seal that began at `version`.
    FinishSeal {
        home: NodeId,
        version: u64,
        position: Position,
    },
    LiftSeal {
        home: NodeId,
    },
    SetRetired {
        node: NodeId,
        is_retired: bool,
    },
    /// Applies all of the changes or none.
    Batch(Vec<CatalogChange>),
    /// As `Batch`, but keeps each dropped table until its fragments are released.
    Transaction {
        id: u64,
        changes: Vec<CatalogChange>,
    },
    /// Discards the fragments of a dropped table on `homes`.
    ReleaseFragments {
        table_id: TableId,
        homes: NodeSet,
    },
    /// Records that `retention` was given with its unit. Has no effect if the table has another.
    ConfirmRetention {
        table_name: String,
        retention: Retention,
    },
    /// Stops the writes of `nodes` until the next `SetTopology`.
    BeginRemoval {
        expected_topology_version: u64,
        nodes: NodeSet,
    },
    Access(AccessChange),
    Recovery {
        node: NodeId,
        change: RecoveryChange,
    },
    /// Gives a catalog from format version 1 as many voters as a new one has.
    ExtendVoters,
    /// The first of these gives the cluster its identifier, which is not part of a snapshot.
    AssignClusterId(cutwise_transport::ClusterId),
    /// Makes queries read a joining node. It takes writes only once every node has stored this change.
    MarkStarted {
        node: NodeId,
    },
    /// Moves one vote, if the mesh has room for a wider spacing of the voters.
    SpreadVoters,
    /// Fails with 40001 unless the current definition equals `old`, apart from its id.
    ReplaceTable {
        old: Arc<TableSchema>,
        new: Arc<TableSchema>,
    },
    /// Followed a loss of changes up to format version 6. With a flooded snapshot, it applies only if that is newer.
    SkipLostChanges(Option<Arc<CatalogSnapshot>>),
    TransactionStep {
        id: u64,
        step: crate::TransactionStep,
    },
    /// Records that `nodes` know of the relations that were dropped up to the catalog `version`.
    ReleaseNames {
        version: u64,
        nodes: NodeSet,
    },
    Replicated(crate::ReplicatedChange),
    RestorePoints(crate::RestorePointChange),
    /// The view keeps its privileges. Fails if another view depends on it.
    RenameView {
        name: String,
        new_name: String,
    },
    /// As `SetTopology`, with the topology that `delta` gives. Fails unless that has `checksum`.
    ChangeTopology {
        expected_topology_version: u64,
        delta: cutwise_topology::TopologyDelta,
        checksum: u64,
    },
    LostCommits(crate::LostCommitChange),
    /// Is part of a transaction that deletes all rows of `table` and inserts others. Fails with 40001 if
    /// another refill was committed after `base_version`, which preceded the deletion's snapshot.
    Refill {
        table: TableId,
        base_version: u64,
    },
}

/// Returns an error with `state` and `message` unless `condition` holds.
fn require(condition: bool, state: SqlState, message: String) -> Result<()> {
    if condition { Ok(()) } else { Err(Error::new(state, message)) }
}

fn describe_missing(kind: &str, name: &str) -> String {
    format!("{kind} \"{name}\" does not exist")
}

fn describe_duplicate(kind: &str, name: &str) -> String {
    format!("{kind} \"{name}\" already exists")
}

impl CatalogSnapshot {
    /// Returns the next version, or the error that `propose` would return. A change without effect
    /// keeps the version.
    pub fn apply_change(&self, change: &CatalogChange) -> Result<Self> {
        let mut next = self.preview_change(change)?;
        next.check_prepared_transactions()?;
        // A voter that has replayed an earlier release's log has the node as unstarted already,
        // unlike the stored snapshots of the same version.
        let is_repair =
            matches!(change, CatalogChange::Recovery { change: RecoveryChange::MarkUnstarted, .. });
        next.version += u64::from(is_repair || next != *self);
        Ok(next)
    }

    pub(crate) fn check_administrator_remains(&self, previous: &Self) -> Result<()> {
        let has_administrator =
            |snapshot: &Self| snapshot.roles.values().any(|role| !role.is_restricted);
        let message = "the cluster must keep at least one administrator".to_owned();
        require(
            has_administrator(self) || !has_administrator(previous),
            SqlState::INVALID_PARAMETER,
            message,
        )
    }

    pub(crate) fn apply_in_place(&mut self, change: &CatalogChange) -> Result<()> {
        use CatalogChange::*;
        match change {
            CreateTable { schema, if_not_exists } => self.create_table(schema, *if_not_exists),
            DropTable { name, if_exists, cascade } => match self.tables.remove(name) {
                Some(table) => {
                    self.replicated.tables.remove(&table.id);
                    self.refill_versions.remove(&table.id);
                    self.lost_commits.incomplete_tables.remove(&table.id);
                    self.drop_dependent_objects(name, *cascade)
                }
                None => {
                    require(*if_exists, SqlState::UNDEFINED_TABLE, describe_missing("table", name))
                }
            },
            AddColumn { table_name, column, if_not_exists } => {
                self.add_column(table_name, column, *if_not_exists)
            }
            SetRetention { table_name, retention } => {
                self.get_table_mut(table_name).map(|table| table.retention = retention.clone())
            }
            ReplaceTable { old, new } => self.replace_table(old, new),
            RenameView { name, new_name } => self.rename_view(name, new_name),
            CreateView { view, or_replace } => self.create_view(view, *or_replace),
            DropView { name, if_exists, cascade } => match self.views.remove(name) {
                Some(_) => self.drop_dependent_objects(name, *cascade),
                None => {
                    require(*if_exists, SqlState::UNDEFINED_TABLE, describe_missing("view", name))
                }
            },
            CreateRole(role) => {
                let is_new = self.roles.insert(role.name.clone(), role.clone()).is_none();
                require(is_new, SqlState::DUPLICATE_OBJECT, describe_duplicate("role", &role.name))
            }
            AlterRole { name, verifier, is_restricted } => {
                self.alter_role(name, verifier.as_ref(), *is_restricted)
            }
            AssignClusterId(_) => Ok(()),
            Access(change) => self.change_access(change),
            Replicated(change) => self.apply_replicated_change(change),
            RestorePoints(change) => self.change_restore_points(change),
            DropRole { name, if_exists } => {
                self.access.remove_role(name);
                let is_valid = self.roles.remove(name).is_some() || *if_exists;
                require(is_valid, SqlState::UNDEFINED_OBJECT, describe_missing("role", name))
            }
            SetTopology { expected_topology_version, topology } => {
                self.set_topology(*expected_topology_version, topology)
            }
            ChangeTopology { expected_topology_version, delta, checksum } => {
                self.check_topology_version(*expected_topology_version)?;
                let topology = self.apply_topology_delta(delta, *checksum)?;
                self.set_topology(*expected_topology_version, &topology)
            }
            SetCandidates { home, expected, candidates } => {
                self.set_candidates(*home, expected, candidates)
            }
            BeginSeal { home } => {
                let message = format!("node {} is still joining", self.topology.get_name(*home));
                require(!self.is_joining(*home), SqlState::SERIALIZATION_FAILURE, message)?;
                self.seals
                    .entry(*home)
                    .or_insert(Seal { version: self.version + 1, position: None });
                Ok(())
            }
            FinishSeal { home, version, position } => {
                if let Some(seal) = self.seals.get_mut(home).filter(|seal| seal.version == *version)
                {
                    seal.position.get_or_insert(*position);
                }
                Ok(())
            }
            LiftSeal { home } => {
                self.seals.remove(home);
                Ok(())
            }
            MarkStarted { node } => {
                self.unstarted_nodes.remove(*node);
                Ok(())
            }
            SetRetired { node, is_retired } => {
                self.unstarted_nodes.remove(*node);
                self.retired_nodes.remove(*node);
                self.retired_nodes.extend(is_retired.then_some(*node));
                self.replace_voters()
            }
            Recovery { node, change } => self.apply_recovery_change(*node, change),
            Batch(changes) => changes.iter().try_for_each(|change| self.apply_in_place(change)),
            Transaction { id, changes } => {
                let previous_tables = self.tables.clone();
                changes.iter().try_for_each(|change| self.apply_in_place(change))?;
                for table in previous_tables.values() {
                    if self.get_table_by_id(table.id).is_none() && !table.is_replicated() {
                        self.keep_dropped_table(table, *id);
                    }
                }
                Ok(())
            }
            TransactionStep { id, step } => self.apply_transaction_step(*id, step),
            ReleaseNames { version, nodes } => {
                self.release_names(*version, nodes);
                Ok(())
            }
            ReleaseFragments { table_id, homes } => {
                self.release_fragments(*table_id, homes);
                Ok(())
            }
            ConfirmRetention { table_name, retention } => {
                let table = self.tables.get(table_name);
                let table = table.filter(|table| table.retention.as_ref() == Some(retention));
                self.confirmed_retentions.extend(table.map(|table| table.id));
                Ok(())
            }
            ExtendVoters => {
                self.has_extended_voters = true;
                self.replace_voters()
            }
            SkipLostChanges(flooded) => {
                self.skip_lost_changes(flooded.as_deref());
                Ok(())
            }
            LostCommits(change) => self.apply_lost_commit_change(change),
            Refill { table, base_version } => self.record_refill(*table, *base_version),
            SpreadVoters => {
                self.spread_voters();
                Ok(())
            }
            BeginRemoval { expected_topology_version, nodes } => {
                self.leaving_nodes.extend(nodes.iter());
                self.check_topology_version(*expected_topology_version)
            }
        }
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.tables.contains_key(name) || self.views.contains_key(name)
    }

    fn get_table_mut(&mut self, name: &str) -> Result<&mut TableSchema> {
        let table = self.tables.get_mut(name).map(Arc::make_mut);
        table.ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, describe_missing("table", name)))
    }

    fn create_table(&mut self, schema: &TableSchema, if_not_exists: bool) -> Result<()> {
        if self.has_relation(&schema.name) {
            let message = describe_duplicate("relation", &schema.name);
            return require(if_not_exists, SqlState::DUPLICATE_TABLE, message);
        }
        let table = TableSchema { id: self.next_table_id, ..schema.clone() };
        self.next_table_id.0 += 1;
        if table.is_replicated() {
            self.replicated.add_table(table.id);
        }
        self.tables.insert(table.name.clone(), Arc::new(table));
        Ok(())
    }

    fn add_column(
        &mut self,
        table_name: &str,
        column: &ColumnSchema,
        if_not_exists: bool,
    ) -> Result<()> {
        let (table, name) = (self.get_table_mut(table_name)?, &column.name);
        if table.columns.iter().any(|existing| existing.name == *name) {
            let message = format!("column \"{name}\" of relation \"{table_name}\" already exists");
            return require(if_not_exists, SqlState::DUPLICATE_COLUMN, message);
        }
        table.columns.push(column.clone());
        Ok(())
    }

    fn create_view(&mut self, view: &View, or_replace: bool) -> Result<()> {
        let name = &view.name;
        let is_free = !self.has_relation(name) || (or_replace && self.views.contains_key(name));
        require(is_free, SqlState::DUPLICATE_TABLE, describe_duplicate("relation", name))?;
        let dependents = self.list_dependent_views(name);
        for dependency in &view.dependencies {
            let message = describe_missing("relation", dependency);
            require(self.has_relation(dependency), SqlState::UNDEFINED_TABLE, message)?;
            if dependency == name || dependents.contains(dependency) {
                return Err(Error::unsupported(format!("view \"{name}\", which reads itself,")));
            }
        }
        self.views.insert(name.clone(), view.clone());
        Ok(())
    }

    fn rename_view(&mut self, name: &str, new_name: &str) -> Result<()> {
        let message = describe_duplicate("relation", new_name);
        require(!self.has_relation(new_name), SqlState::DUPLICATE_TABLE, message)?;
        let view = self.views.remove(name);
        let view = view
            .ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, describe_missing("view", name)))?;
        if let Some(grants) = self.access.grants.remove(name) {
            self.access.grants.insert(new_name.to_owned(), grants);
        }
        self.views.insert(new_name.to_owned(), View { name: new_name.to_owned(), ..view });
        self.drop_dependent_objects(name, false)
    }

    /// Returns the views that read the relation `name`, directly or through other views.
    pub fn list_dependent_views(&self, name: &str) -> Vec<String> {
        let (mut dependents, mut pending) = (Vec::new(), vec![name.to_owned()]);
        while let Some(relation) = pending.pop() {
            for view in self.views.values().filter(|view| view.dependencies.contains(&relation)) {
                if !dependents.contains(&view.name) {
                    dependents.push(view.name.clone());
                    pending.push(view.name.clone());
                }
            }
        }
        dependents
    }

    fn drop_dependent_objects(&mut self, name: &str, cascade: bool) -> Result<()> {
        for view_name in self.list_dependent_views(name) {
            let message =
                format!("cannot drop \"{name}\" because view \"{view_name}\" depends on it");
            require(cascade, SqlState::DEPENDENT_OBJECTS, message)?;
            self.views.remove(&view_name);
            self.access.grants.remove(&view_name);
        }
        self.access.grants.remove(name);
        Ok(())
    }

    fn alter_role(
        &mut self,
        name: &str,
        verifier: Option<&ScramVerifier>,
        is_restricted: Option<bool>,
    ) -> Result<()> {
        let Some(role) = self.roles.get_mut(name) else {
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, describe_missing("role", name)));
        };
        role.verifier = verifier.unwrap_or(&role.verifier).clone();
        role.is_restricted = is_restricted.unwrap_or(role.is_restricted);
        Ok(())
    }

    fn check_topology_version(&self, expected_version: u64) -> Result<()> {
        let version = self.topology_version;
        let message = format!("the topology has version {version}, expected {expected_version}");
        require(version == expected_version, SqlState::SERIALIZATION_FAILURE, message)
    }

    fn set_topology(&mut self, expected_version: u64, topology: &Arc<Topology>) -> Result<()> {
        self.check_topology_version(expected_version)?;
        for node in self.topology.list_nodes().iter() {
            let name = self.topology.get_name(node);
            let message = format!("the new topology changes the index of node {name}");
            require(topology.get_name(node) == name, SqlState::INVALID_PARAMETER, message)?;
        }
        let removed_nodes = self.topology.list_nodes().difference(&topology.list_nodes());
        for table_id in Vec::from_iter(self.dropped_tables.keys().copied()) {
            self.release_fragments(table_id, &removed_nodes);
        }
        self.leaving_nodes = NodeSet::new();
        self.unpin_removed_nodes(&topology.list_nodes())?;
        self.seals.retain(|&home, _| topology.contains(home));
        self.prepared_transactions.retain(|_, prepared| topology.contains(prepared.coordinator));
        let added_nodes = topology.list_nodes().difference(&self.topology.list_nodes());
        self.topology = topology.clone();
        self.topology_version = self.version + 1;
        assign_missing_candidates(
            topology,
            &self.retired_nodes,
            Arc::make_mut(&mut self.candidates),
        );
        self.retired_nodes.extend(added_nodes.iter());
        self.unstarted_nodes =
            self.unstarted_nodes.intersection(&topology.list_nodes()).union(&added_nodes);
        self.replace_voters()
    }

    fn unpin_removed_nodes(&mut self, remaining_nodes: &NodeSet) -> Result<()> {
        for (name, table) in self.tables.iter_mut().filter(|(_, table)| !table.is_replicated()) {
            let Some(pinned_nodes) = &table.pinned_nodes else { continue };
            let homes = pinned_nodes.intersection(remaining_nodes);
            let message = format!("table \"{name}\" would have no node left; drop it first");
            require(!homes.is_empty(), SqlState::DEPENDENT_OBJECTS, message)?;
            if homes != *pinned_nodes {
                Arc::make_mut(table).pinned_nodes = Some(homes);
            }
        }
        Ok(())
    }

    fn set_candidates(
        &mut self,
        home: NodeId,
        expected: &[NodeId],
        candidates: &[NodeId],
    ) -> Result<()> {
        let name = self.topology.get_name(home);
        let message = format!("the replica candidates of node {name} changed concurrently");
        require(self.get_candidates(home) == expected, SqlState::SERIALIZATION_FAILURE, message)?;
        let neighbours = self.topology.get_neighbours(home).iter();
        let is_valid = self.topology.contains(home)
            && candidates.len() <= MAX_CANDIDATE_COUNT
            && neighbours.filter(|node| candidates.contains(node)).count() == candidates.len();
        let message = format!(
            "the replica candidates of node {name} must be at most {MAX_CANDIDATE_COUNT} of its neighbours"
        );
        require(is_valid, SqlState::INVALID_PARAMETER, message)?;
        Arc::make_mut(&mut self.candidates)[home.index()] = candidates.to_vec();
        Ok(())
    }

    /// Replaces the removed and retired voters. The remaining ones must be able to commit that.
    fn replace_voters(&mut self) -> Result<()> {
        let voters = self.choose_voters();
        let leaving = self.voters.difference(&voters);
        let names: Vec<&str> = leaving.iter().map(|node| self.topology.get_name(node)).collect();
        let message = format!(
            "nodes {} are at least half of the catalog voters; remove fewer at once",
            names.join(", ")
        );
        require(2 * leaving.len() < self.voters.len(), SqlState::INVALID_PARAMETER, message)?;
        self.voters = voters;
        Ok(())
    }
}

//! Named snapshots. The catalog says which exist, and each copy of a fragment stores its own version.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::{Error, NodeSet, Result, SnapshotId, SqlState, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use crate::CatalogSnapshot;

const MAX_RESTORE_POINT_COUNT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestorePoint {
    pub contents: Arc<SnapshotContents>,
    /// The first catalog version that has it.
    pub creation_version: u64,
    /// Microseconds since 1970-01-01 UTC.
    pub creation_time: i64,
    pub expiry_time: i64,
}

/// What a snapshot of a transaction or a restore point has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotContents {
    pub id: SnapshotId,
    /// The nodes that had started, and so had a fragment of each table that is not pinned.
    pub nodes: NodeSet,
    /// Those of `nodes` whose fragments it has. A restore point has all.
    pub homes: NodeSet,
    /// The homes that may have lacked acknowledged writes.
    pub incomplete_homes: NodeSet,
    pub tables: BTreeMap<TableId, TableConstraints>,
    /// The replicated ones of `tables` that were confirmed. A restore point has all.
    pub replicated_versions: crate::TableVersions,
}

/// The properties of a table's rows that a plan may rely on, and that DDL can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableConstraints {
    primary_key: Vec<usize>,
    pinned_nodes: Option<NodeSet>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestorePointChange {
    Create {
        name: String,
        contents: Arc<SnapshotContents>,
        creation_time: i64,
        expiry_time: i64,
    },
    /// Has no effect if no restore point has the snapshot.
    Drop(SnapshotId),
}

impl SnapshotContents {
    /// Describes the snapshot `id` of the fragments on `homes`, which a job with `catalog` pins.
    pub fn new(id: SnapshotId, catalog: &CatalogSnapshot, homes: NodeSet) -> Self {
        let tables =
            catalog.tables.values().filter(|table| !catalog.dropped_tables.contains_key(&table.id));
        let tables = tables.map(|table| {
            let (primary_key, pinned_nodes) =
                (table.primary_key.clone(), table.pinned_nodes.clone());
            (table.id, TableConstraints { primary_key, pinned_nodes })
        });
        let (nodes, incomplete_homes) = (catalog.list_started_nodes(), NodeSet::new());
        Self {
            id,
            nodes,
            homes,
            incomplete_homes,
            tables: tables.collect(),
            replicated_versions: BTreeMap::new(),
        }
    }

    pub fn has_table(&self, id: TableId) -> bool {
        self.tables.contains_key(&id)
    }

    /// Returns why the snapshot cannot be read with the current definition `table`, if it cannot.
    pub fn find_conflict(&self, table: &TableSchema) -> Option<&'static str> {
        let Some(constraints) = self.tables.get(&table.id) else {
            return Some("did not exist under this name");
        };
        if table.is_replicated() && !self.replicated_versions.contains_key(&table.id) {
            return Some("was locked, or could not be confirmed by a majority of the voters,");
        }
        if !table.primary_key.is_empty() && table.primary_key != constraints.primary_key {
            return Some("did not have its primary key");
        }
        (table.pinned_nodes != constraints.pinned_nodes)
            .then_some("had a fragment on a node that has been removed")
    }
}

impl CatalogSnapshot {
    /// Whether some home may have committed the rows of a table that this catalog does not list yet.
    pub fn has_reserved_tables(&self) -> bool {
        self.prepared_transactions.values().any(|prepared| !prepared.table_ids.is_empty())
    }

    pub fn check_new_restore_point(&self, name: &str) -> Result<()> {
        if self.restore_points.contains_key(name) {
            let message = format!("restore point \"{name}\" already exists");
            return Err(Error::new(SqlState::DUPLICATE_OBJECT, message));
        }
        if self.restore_points.len() >= MAX_RESTORE_POINT_COUNT {
            let message = format!(
                "a cluster may have at most {MAX_RESTORE_POINT_COUNT} restore points; drop one with \
                 pg_drop_restore_point"
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    pub(crate) fn change_restore_points(&mut self, change: &RestorePointChange) -> Result<()> {
        match *change {
            RestorePointChange::Create { ref name, ref contents, creation_time, expiry_time } => {
                self.check_new_restore_point(name)?;
                self.check_files_are_kept(&contents.replicated_versions)?;
                let (contents, creation_version) = (contents.clone(), self.version + 1);
                let created =
                    RestorePoint { contents, creation_version, creation_time, expiry_time };
                self.restore_points.insert(name.clone(), created);
            }
            RestorePointChange::Drop(id) => {
                self.restore_points.retain(|_, restore_point| restore_point.contents.id != id)
            }
        }
        Ok(())
    }
}

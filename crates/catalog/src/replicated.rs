//! The catalog's record of each replicated table: the files of its rows, and whether it may be written.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cutwise_types::{Error, Result, SqlState, TableId};
use serde::{Deserialize, Serialize};

use crate::transactions::create_conflict_error;
use crate::{CatalogChange, CatalogSnapshot, PreparedTransaction};

/// Names the immutable file of a run, on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunFile {
    /// The writer's catalog version when it began to distribute the file.
    pub staged_version: u64,
    pub checksum: u64,
    pub byte_count: usize,
}

/// The rows that one write inserted, and the ids of the earlier rows that it deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub file: RunFile,
    pub row_count: u64,
    /// The size of the decoded rows.
    pub memory_bytes: usize,
}

/// The content of a replicated table after some write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersion {
    /// The number of writes so far.
    pub revision: u64,
    /// Above every row id that the table has ever had.
    pub next_row_id: u64,
    /// Oldest first, each with the id of its first row.
    pub runs: Vec<(u64, Run)>,
}

pub type TableVersions = BTreeMap<TableId, Arc<TableVersion>>;

/// A table changes only while its write window is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WindowState {
    /// A node may read the table under its lease on the catalog.
    Closed,
    /// Some nodes may still have a lease on a catalog in which the window is closed.
    Opening,
    /// Every read asks the voters.
    Open,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicatedTable {
    pub version: Arc<TableVersion>,
    /// Increases whenever the window begins to open.
    pub window_number: u64,
    pub window: WindowState,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicatedTables {
    pub tables: BTreeMap<TableId, ReplicatedTable>,
    /// No write can add a file that was staged earlier, so a node may remove an unreferenced one.
    pub min_staged_version: u64,
}

/// The state of a table that a change relies on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowPosition {
    pub table: TableId,
    pub window_number: u64,
    pub revision: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicatedChange {
    /// Has no effect unless the window is closed.
    OpenWindow(TableId),
    /// Precedes each change of an existing table. The proposer vouches that no lease is older than
    /// the window. Fails with 40001 if the window is closed, or the table is at another position.
    RequireWindow(WindowPosition),
    /// Has no effect if the table is at another position.
    CloseWindow(WindowPosition),
    /// Replaces the runs after the first `kept_run_count` with `run`.
    Write { table_name: String, kept_run_count: usize, run: Option<Run> },
    /// Raises [`ReplicatedTables::min_staged_version`].
    ExpireFiles { min_staged_version: u64 },
}

impl From<ReplicatedChange> for CatalogChange {
    fn from(change: ReplicatedChange) -> Self {
        Self::Replicated(change)
    }
}

impl TableVersion {
    /// Includes the deleted rows.
    pub fn count_stored_rows(&self) -> u64 {
        self.runs.iter().map(|(_, run)| run.row_count).sum()
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = RunFile> {
        self.runs.iter().map(|(_, run)| run.file)
    }
}

impl ReplicatedTables {
    pub fn get_position(&self, table: TableId) -> Option<WindowPosition> {
        let ReplicatedTable { version, window_number, .. } = self.tables.get(&table)?;
        Some(WindowPosition { table, window_number: *window_number, revision: version.revision })
    }

    /// Returns the current versions of those of `tables` that are replicated.
    pub fn list_versions(&self, tables: impl IntoIterator<Item = TableId>) -> TableVersions {
        let find_version = |id| Some((id, self.tables.get(&id)?.version.clone()));
        tables.into_iter().filter_map(find_version).collect()
    }

    /// No node has seen a new table with a closed window, so it can be written at once.
    pub(crate) fn add_table(&mut self, id: TableId) {
        let table = ReplicatedTable {
            version: Arc::default(),
            window_number: 0,
            window: WindowState::Open,
        };
        self.tables.insert(id, table);
    }

    fn find_window(&mut self, position: &WindowPosition) -> Option<&mut WindowState> {
        self.get_position(position.table).filter(|current| current == position)?;
        self.tables.get_mut(&position.table).map(|table| &mut table.window)
    }
}

impl CatalogSnapshot {
    pub fn is_replicated(&self, table: TableId) -> bool {
        self.replicated.tables.contains_key(&table)
    }

    /// Returns the files that every node must keep.
    pub fn list_referenced_files(&self) -> BTreeSet<RunFile> {
        let snapshots = self.restore_points.values().map(|point| &point.contents);
        let versions = (self.replicated.tables.values().map(|table| &table.version))
            .chain(snapshots.flat_map(|contents| contents.replicated_versions.values()));
        let changes =
            self.prepared_transactions.values().flat_map(PreparedTransaction::get_changes);
        let prepared_files = changes.filter_map(|change| match change {
            CatalogChange::Replicated(ReplicatedChange::Write { run, .. }) => {
                Some(run.as_ref()?.file)
            }
            _ => None,
        });
        versions.flat_map(|version| version.iterate_files()).chain(prepared_files).collect()
    }

    /// Fails with 40001 if the nodes may have removed a file of `versions`.
    pub(crate) fn check_files_are_kept(&self, versions: &TableVersions) -> Result<()> {
        let referenced_files = self.list_referenced_files();
        let is_kept = |file: RunFile| {
            referenced_files.contains(&file)
                || file.staged_version >= self.replicated.min_staged_version
        };
        match versions.iter().find(|(_, version)| !version.iterate_files().all(is_kept)) {
            Some((&table, _)) => Err(self.create_table_conflict_error(table)),
            None => Ok(()),
        }
    }

    fn create_table_conflict_error(&self, table: TableId) -> Error {
        create_conflict_error(self.get_table_by_id(table).map_or("", |table| &table.name))
    }

    pub(crate) fn apply_replicated_change(&mut self, change: &ReplicatedChange) -> Result<()> {
        let replicated = &mut self.replicated;
        match change {
            ReplicatedChange::OpenWindow(id) => {
                let table = replicated.tables.get_mut(id);
                if let Some(table) = table.filter(|table| table.window == WindowState::Closed) {
                    table.window = WindowState::Opening;
                    table.window_number += 1;
                }
            }
            ReplicatedChange::RequireWindow(position) => match replicated.find_window(position) {
                Some(window) if *window != WindowState::Closed => *window = WindowState::Open,
                _ => return Err(self.create_table_conflict_error(position.table)),
            },
            ReplicatedChange::CloseWindow(position) => {
                if let Some(window) = replicated.find_window(position) {
                    *window = WindowState::Closed;
                }
            }
            ReplicatedChange::Write { table_name, kept_run_count, run } => {
                self.write_replicated_table(table_name, *kept_run_count, *run)?
            }
            ReplicatedChange::ExpireFiles { min_staged_version } => {
                replicated.min_staged_version =
                    replicated.min_staged_version.max(*min_staged_version);
            }
        }
        Ok(())
    }

    fn write_replicated_table(
        &mut self,
        name: &str,
        kept_run_count: usize,
        run: Option<Run>,
    ) -> Result<()> {
        let ReplicatedTables { tables, min_staged_version } = &mut self.replicated;
        if run.is_some_and(|run| run.file.staged_version < *min_staged_version) {
            let message =
                format!("the staged rows of table \"{name}\" expired before their commit");
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        let table = self.tables.get(name).and_then(|schema| tables.get_mut(&schema.id));
        let table = table.filter(|table| table.window == WindowState::Open);
        let version = Arc::make_mut(&mut table.ok_or_else(|| create_conflict_error(name))?.version);
        version.revision += 1;
        version.runs.truncate(kept_run_count);
        if let Some(run) = run {
            version.runs.push((version.next_row_id, run));
            version.next_row_id += run.row_count;
        }
        Ok(())
    }
}

//! A job's use of replicated tables, which no rank pins.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, TableVersions};
use cutwise_replicated::{ReplicatedRead, TableContent};
use cutwise_runtime::run_compute;
use cutwise_types::{Error, Result, SqlState, TableId, TableSchema};

use crate::{Fault, Job, JobNode, JobResult, Rank, Stale, are_definitions_current};

impl Job<'_> {
    /// Is called after all pins. Fails unless the program has the current version of each table.
    pub(crate) async fn confirm_replicated_tables(&self) -> JobResult<()> {
        let Some(read) = &self.replicated_read else { return Ok(()) };
        let Some(current) = read.confirm_versions(self.catalog).await? else { return Ok(()) };
        let is_valid = read.list_versions(&current) == read.list_versions(self.catalog)
            && are_definitions_current(self.catalog, &current, read.get_tables(), self.view_names);
        if is_valid { Ok(()) } else { Err(Stale::Catalog(current.version).into()) }
    }
}

pub(crate) type ReplicatedContents = BTreeMap<TableId, Arc<TableContent>>;

/// The replicated tables of a snapshot whose fragments are about to be pinned.
pub(crate) struct ReplicatedSnapshot {
    read: Option<ReplicatedRead>,
    contents: Result<ReplicatedContents>,
}

impl ReplicatedSnapshot {
    pub async fn begin(node: &JobNode, catalog: &CatalogSnapshot) -> Self {
        let tables = Vec::from_iter(catalog.replicated.tables.keys().copied());
        if tables.is_empty() {
            return Self { read: None, contents: Ok(BTreeMap::new()) };
        }
        let read = ReplicatedRead::new(node.replicated.clone(), tables, None, Duration::ZERO);
        Self { contents: read.begin_attempt(catalog).await, read: Some(read) }
    }

    /// Is called after the pins. Unless `needs_all_tables`, leaves out those that cannot be confirmed,
    /// so that a node without a quorum can still take a snapshot of fragments. Likewise those that are
    /// locked, unless `waits_for_locks`.
    pub async fn confirm_contents(
        self,
        catalog: &CatalogSnapshot,
        needs_all_tables: bool,
        waits_for_locks: bool,
    ) -> JobResult<ReplicatedContents> {
        let Some(read) = self.read else { return Ok(BTreeMap::new()) };
        let (mut contents, current) = match (self.contents, read.confirm_catalog().await) {
            (Ok(contents), Ok(current)) => (contents, current),
            (Err(error), _) | (_, Err(error)) if needs_all_tables => {
                return Err(Fault::Unavailable(error).into());
            }
            _ => return Ok(BTreeMap::new()),
        };
        if read.list_versions(&current) != read.list_versions(catalog) {
            return Err(Stale::Catalog(current.version).into());
        }
        // The pins may have the other rows of a prepared transaction.
        let is_locked = |table: &TableSchema| {
            current
                .prepared_transactions
                .values()
                .any(|prepared| prepared.locks_name(&table.name, None))
        };
        contents
            .retain(|&id, _| current.get_table_by_id(id).is_some_and(|table| !is_locked(table)));
        if (needs_all_tables || waits_for_locks) && contents.len() < read.get_tables().len() {
            let message = "a transaction on a replicated table has not finished its commit";
            return Err(Fault::Unavailable(Error::new(SqlState::UNAVAILABLE, message)).into());
        }
        Ok(contents)
    }
}

impl Rank {
    /// Returns this rank with `versions` among its tables. Dropping the result cancels its operators.
    pub async fn load_replicated_tables(&self, versions: &TableVersions) -> Result<Self> {
        let mut rank = self.duplicate();
        for (&table, version) in versions {
            let holder = Some(self.control_tree.root);
            let content = self.node.replicated.load_content(table, version, holder).await?;
            let mut snapshot = content.snapshot.clone();
            if let Some(apply_overlay) = self.overlay.clone() {
                let apply = move || apply_overlay(table, Arc::unwrap_or_clone(snapshot));
                snapshot = Arc::new(run_compute(apply).await?);
            }
            rank.local.tables.insert(table, snapshot);
        }
        Ok(rank)
    }
}

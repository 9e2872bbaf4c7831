//! Commits a write set: its catalog changes as one proposal, then its rows as one log entry.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_storage::WriteGuard;
use cutwise_types::{Error, Result, SqlState, TableSchema, truncate_text};
use tokio::sync::OwnedRwLockReadGuard;

use crate::Session;
use crate::ddl::FIRST_PROVISIONAL_TABLE_ID;

/// More rows replicate outside the log, where they do not delay small writes.
const MAX_LOGGED_BYTES: usize = 64 << 10;
pub const MAX_QUOTED_CHARACTERS: usize = 200;

/// How far a commit got, which determines what its error means.
#[derive(Default)]
struct Progress {
    /// Whether a change has left this session and may be applied.
    is_in_flight: bool,
    is_catalog_committed: bool,
}

impl Session {
    /// Ends the transaction, whether or not the commit succeeds.
    pub(crate) async fn commit_transaction(&mut self) -> Result<()> {
        let mut result = Ok(());
        if !self.transaction.writes.is_empty() {
            let mut progress = Progress::default();
            let interruption = self.wait_for_interruption();
            result = tokio::select! {
                biased;
                result = Box::pin(self.commit_writes(&mut progress)) => result,
                error = interruption => Err(error),
            };
            result = result.map_err(|error| self.classify_commit_error(error, &progress));
        }
        let transaction = std::mem::take(&mut self.transaction);
        if let (Ok(()), Some(settings)) = (&result, transaction.settings.after_commit) {
            self.committed_settings = settings;
        }
        result
    }

    async fn commit_writes(&mut self, progress: &mut Progress) -> Result<()> {
        let changes = std::mem::take(&mut self.transaction.writes.catalog_changes);
        if !changes.is_empty() {
            progress.is_in_flight = true;
            let id = self.node.catalog.generate_id();
            let change = CatalogChange::Transaction { id, changes };
            let catalog = self.node.catalog.propose(change.clone()).await?;
            self.log_access_change(&change);
            *progress = Progress { is_in_flight: false, is_catalog_committed: true };
            self.propagate_transaction(id, catalog.version).await?;
        }
        if self.transaction.writes.tables.is_empty() {
            return Ok(());
        }
        let schemas = self.transaction.writes.tables.values().map(|writes| &writes.schema);
        let keyed_schemas = schemas.filter(|schema| !schema.primary_key.is_empty());
        let keyed_tables: Vec<_> = keyed_schemas.map(|schema| schema.id).collect();
        self.wait_for_own_tables(&keyed_tables).await;
        let (guard, table_guards) = self.prepare_log_entry().await?;
        progress.is_in_flight = true;
        let pending_write = guard.append().await?;
        drop((table_guards, self.transaction.retry_locks.take()));
        pending_write.wait_for_acknowledgement().await?;
        self.check_fragments_exist()
    }

    /// A `DROP` does not wait for a sealed home, whose pending entries are confirmed when it returns.
    fn check_fragments_exist(&self) -> Result<()> {
        let (catalog, home) = (self.node.catalog.get_snapshot(), self.node.get_id());
        for (&id, writes) in &self.transaction.writes.tables {
            let homes = catalog.get_table_by_id(id).map(|table| &table.pinned_nodes);
            if homes.is_none_or(|homes| homes.as_ref().is_some_and(|homes| !homes.contains(home))) {
                let message = format!("table \"{}\" was dropped with its rows", writes.schema.name);
                return Err(Error::new(SqlState::OUTCOME_UNKNOWN, message));
            }
        }
        Ok(())
    }

    /// Replicates the large insertions and deletions, and only then takes the locks.
    async fn prepare_log_entry(&mut self) -> Result<(WriteGuard, Vec<OwnedRwLockReadGuard<()>>)> {
        let catalog = self.node.catalog.get_snapshot();
        for mut writes in std::mem::take(&mut self.transaction.writes.tables).into_values() {
            let table = find_committed_table(&catalog, &writes.schema)?;
            let is_large = writes.inserted_bytes > MAX_LOGGED_BYTES;
            if let Some(mut load) = self.transaction.bulk_loads.remove(&writes.schema.id) {
                load.replace_schema(table.clone());
                self.transaction.bulk_loads.insert(table.id, load);
            }
            Arc::make_mut(&mut writes).schema = table.clone();
            self.transaction.writes.tables.insert(table.id, writes);
            if is_large {
                self.spill_rows(&table).await?;
            }
        }
        let mut staged_rows = Vec::new();
        for (table, load) in std::mem::take(&mut self.transaction.bulk_loads) {
            if self.transaction.writes.tables.contains_key(&table) {
                staged_rows.push(load.finish().await?);
            }
        }
        let (mut changes, transaction) = (Vec::new(), &mut self.transaction);
        for writes in transaction.writes.tables.values_mut() {
            let writes = Arc::make_mut(writes);
            let rows = writes.take_inserted_rows()?;
            self.node.executor.register_rows(writes.schema.id, &rows);
            let deletion =
                self.node.store.stage_deletion(writes.get_deleted_rows().clone()).await?;
            changes.push((writes.schema.clone(), deletion, rows));
        }
        let retry_locks = transaction.retry_locks.as_ref();
        let table_guards =
            self.node.table_locks.lock_for_commit(&transaction.writes, retry_locks).await?;
        let mut guard = self.node.begin_write().await?;
        guard.add_read_tables(retry_locks.into_iter().flat_map(|locks| locks.read_tables.clone()));
        staged_rows.into_iter().for_each(|rows| guard.insert_staged_rows(rows));
        // The catalog may have advanced during the wait for the lock, as after a restart or a seal.
        let catalog = self.node.catalog.get_snapshot();
        if let Some(table) = &transaction.expected_definition
            && catalog.get_table(&table.name) != Some(table)
        {
            let message = format!("the definition of table \"{}\" has changed", table.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        for (schema, deletion, rows) in changes {
            find_committed_table(&catalog, &schema)?;
            guard.delete_staged_rows(&schema, deletion);
            guard.insert_rows(&schema, rows);
        }
        Ok((guard, table_guards))
    }

    /// Moves the buffered rows of `table` to its bulk load.
    pub(crate) async fn spill_rows(&mut self, table: &Arc<TableSchema>) -> Result<()> {
        let rows = self
            .modify_writes(table, |writes| {
                writes.is_spilled = true;
                writes.take_inserted_rows()
            })
            .await?;
        let load = match self.transaction.bulk_loads.entry(table.id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.node.store.begin_bulk_load(table.clone()).await?)
            }
        };
        load.add_batch(rows).await
    }

    fn classify_commit_error(&self, error: Error, progress: &Progress) -> Error {
        let is_unknown = error.state == SqlState::OUTCOME_UNKNOWN
            || (error.state == SqlState::CANCELLED && progress.is_in_flight);
        let table_names: Vec<_> = self
            .transaction
            .writes
            .tables
            .values()
            .map(|writes| writes.schema.name.as_str())
            .collect();
        let outcome = match (progress.is_catalog_committed, is_unknown) {
            (true, _) if table_names.is_empty() => "committed, but may not have reached every node",
            (true, true) => "committed its schema changes, and the outcome of its rows is unknown",
            (true, false) => "committed its schema changes but not its rows",
            (false, true) => "has an unknown outcome",
            // `ON CONFLICT` did not see the key, so a concurrent transaction inserted it.
            (false, false)
                if error.state == SqlState::UNIQUE_VIOLATION && self.transaction.has_upsert =>
            {
                return Error { state: SqlState::SERIALIZATION_FAILURE, ..error };
            }
            (false, false) if error.state == SqlState::UNAVAILABLE && !table_names.is_empty() => {
                return error
                    .add_context(format_args!("cannot write to {}", table_names.join(", ")));
            }
            (false, false) => return error,
        };
        let statement = truncate_text(&self.statement_text, MAX_QUOTED_CHARACTERS);
        Error::new(
            SqlState::OUTCOME_UNKNOWN,
            format!("the statement \"{statement}\" {outcome}: {error}"),
        )
    }
}

/// Returns the committed definition of a table that the transaction wrote to.
fn find_committed_table(
    catalog: &CatalogSnapshot,
    written: &TableSchema,
) -> Result<Arc<TableSchema>> {
    let table = if written.id < FIRST_PROVISIONAL_TABLE_ID {
        catalog.get_table_by_id(written.id).filter(|table| table.primary_key == written.primary_key)
    } else {
        catalog.get_table(&written.name).filter(|table| {
            table.columns.starts_with(&written.columns)
                && table.pinned_nodes == written.pinned_nodes
        })
    };
    table.filter(|table| !catalog.dropped_tables.contains_key(&table.id)).cloned().ok_or_else(
        || {
            let message = format!(
                "table \"{}\" was dropped or replaced by a concurrent transaction",
                written.name
            );
            Error::new(SqlState::SERIALIZATION_FAILURE, message)
        },
    )
}

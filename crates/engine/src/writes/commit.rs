//! Commits a write set. Its rows on this node are one log entry.

use std::collections::btree_map::Entry;
use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, PreparedTransaction};
use cutwise_cluster::CommitRegistration;
use cutwise_storage::{StagedDeletion, StagedRows};
use cutwise_types::{
    Batch, ColumnSchema, DataType, Error, Result, SqlState, TableId, TableSchema, Value,
    truncate_text,
};

use crate::Session;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::schema::redefinitions::keeps_names;

/// More rows replicate outside the log, where they do not delay small writes.
const MAX_LOGGED_BYTES: usize = 64 << 10;
/// Above this sum over all tables, only those with at most [`MAX_SMALL_WRITE_BYTES`] stay in the log.
const MAX_ENTRY_ROW_BYTES: usize = 256 << 10;
const MAX_SMALL_WRITE_BYTES: usize = 4 << 10;
pub const MAX_QUOTED_CHARACTERS: usize = 200;

/// How far a commit got, which determines what its error means.
#[derive(Default)]
pub struct Progress {
    /// Whether the change that commits the transaction has left this session and may be applied.
    pub is_in_flight: bool,
    pub is_committed: bool,
    /// That of its changes to the catalog.
    pub schema_transaction_id: Option<u64>,
}

/// The changes of one table, whose large parts a replica has.
pub struct StagedWrite {
    schema: Arc<TableSchema>,
    deletion: StagedDeletion,
    bulk_rows: Option<StagedRows>,
    rows: Batch,
}

impl Session {
    /// Ends the transaction, whether or not the commit succeeds. The inner result is an error if the
    /// transaction committed, but its DDL may not have reached every node.
    pub(crate) async fn commit_transaction(&mut self) -> Result<Result<()>> {
        let (mut result, mut progress) = (Ok(()), Progress::default());
        if !self.transaction.writes.is_empty() {
            let interruption = self.wait_for_interruption();
            result = tokio::select! {
                biased;
                result = Box::pin(self.commit_writes(&mut progress)) => result,
                error = interruption => Err(error),
            };
            if result.is_err() {
                Box::pin(self.finish_interrupted_drop(&progress)).await;
            }
            result = result.map_err(|error| self.classify_commit_error(error, &progress));
        }
        let transaction = std::mem::take(&mut self.transaction);
        if result.is_err() && !progress.is_committed {
            return result.map(Ok);
        }
        if let Some(settings) = transaction.settings.after_commit {
            self.committed_settings = settings;
        }
        Ok(result)
    }

    pub(crate) async fn commit_writes(&mut self, progress: &mut Progress) -> Result<()> {
        self.confirm_commit_access().await?;
        if self.changes_replicated_tables() {
            return Box::pin(self.commit_replicated_tables(progress)).await;
        }
        if !self.transaction.writes.ddl.changes.is_empty() {
            return Box::pin(self.commit_schema_changes(progress)).await;
        }
        if self.is_distributed() {
            return Box::pin(self.commit_distributed_writes(progress)).await;
        }
        if self.transaction.writes.tables.is_empty() {
            return Ok(());
        }
        self.yield_before_commit().await;
        let staged_writes = self.stage_writes().await?;
        self.announce_inserts();
        self.append_writes(staged_writes, None, None, progress).await
    }

    /// A `DROP` does not wait for a sealed home, whose pending entries are confirmed when it returns.
    fn check_fragments_exist(&self) -> Result<()> {
        let (catalog, home) = (self.node.catalog.get_snapshot(), self.node.get_id());
        for (&id, writes) in self.transaction.writes.tables.range(..FIRST_PROVISIONAL_TABLE_ID) {
            let homes = catalog.get_table_by_id(id).map(|table| &table.pinned_nodes);
            if homes.is_none_or(|homes| homes.as_ref().is_some_and(|homes| !homes.contains(home))) {
                let message = format!("table \"{}\" was dropped with its rows", writes.schema.name);
                return Err(Error::new(SqlState::OUTCOME_UNKNOWN, message));
            }
        }
        Ok(())
    }

    /// Replicates the large insertions and deletions. It precedes every lock, because it may be slow.
    pub(crate) async fn stage_writes(&mut self) -> Result<Vec<StagedWrite>> {
        let tables = self.transaction.writes.tables.values();
        let schemas = Vec::from_iter(tables.map(|writes| writes.schema.clone()));
        let keyed_schemas = schemas.iter().filter(|schema| !schema.primary_key.is_empty());
        if !schemas.is_empty() {
            self.wait_for_own_tables(&Vec::from_iter(keyed_schemas.map(|schema| schema.id))).await;
        }
        let (mut staged_writes, mut logged_bytes) = (Vec::new(), 0);
        for schema in &schemas {
            let schema = find_committed_table(&self.get_catalog(), schema)?;
            let byte_count = self.transaction.writes.tables[&schema.id].count_encoded_bytes();
            let is_entry_full = byte_count > MAX_SMALL_WRITE_BYTES
                && logged_bytes > 0
                && logged_bytes + byte_count > MAX_ENTRY_ROW_BYTES;
            if byte_count > MAX_LOGGED_BYTES || is_entry_full {
                self.spill_rows(&schema).await?;
            }
            let bulk_rows = match self.transaction.bulk_loads.remove(&schema.id) {
                Some(mut load) => {
                    if is_entry_full {
                        load.encode_rows().await?;
                    }
                    Some(load.finish().await?)
                }
                None => None,
            };
            if !bulk_rows.as_ref().is_some_and(StagedRows::has_segments) {
                logged_bytes += byte_count;
            }
            let writes = self.get_table_writes(&schema);
            let (rows, row_ids) = (writes.take_inserted_rows()?, writes.get_deleted_rows().clone());
            self.node.executor.register_rows(schema.id, &rows);
            let deletion = self.node.store.stage_deletion(row_ids).await?;
            staged_writes.push(StagedWrite { schema, deletion, bulk_rows, rows });
        }
        // The upload of the only table's rows has just ended, unless its deletion followed.
        if staged_writes.len() > 1 || staged_writes.iter().any(|write| write.deletion.is_large()) {
            let loads = Vec::from_iter(staged_writes.iter().flat_map(|write| &write.bulk_rows));
            self.node.store.gather_staged_rows(&loads).await?;
        }
        Ok(staged_writes)
    }

    /// Logs `staged_writes` and waits for their acknowledgement. A transaction with DDL or several
    /// homes is `prepared`.
    pub(crate) async fn append_writes(
        &mut self,
        staged_writes: Vec<StagedWrite>,
        prepared: Option<&PreparedTransaction>,
        registration: Option<&mut CommitRegistration>,
        progress: &mut Progress,
    ) -> Result<()> {
        let tables = Vec::from_iter(staged_writes.iter().map(|write| write.schema.id));
        self.wait_for_table_locks(&tables).await?;
        let retry_locks = self.transaction.retry_locks.as_ref();
        let table_guards =
            self.node.table_locks.lock_for_commit(&self.transaction.writes, retry_locks).await;
        // The catalog may advance during the wait for the write lock, as after a restart or a seal.
        let mut guard = self.node.begin_write().await?;
        while let Some(lock) = self.find_table_lock(&self.node.catalog.get_snapshot(), &tables) {
            drop(guard);
            self.wait_for_name_lock(lock).await?;
            guard = self.node.begin_write().await?;
        }
        self.replay_ddl()?;
        let (catalog, transaction) = (self.get_catalog(), &self.transaction);
        guard.add_read_tables(
            transaction.retry_locks.iter().flat_map(|locks| locks.read_tables.clone()),
        );
        if let Some(table) = &transaction.expected_definition
            && catalog.get_table(&table.name) != Some(table)
        {
            let message = format!("the definition of table \"{}\" has changed", table.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        for StagedWrite { mut schema, deletion, mut bulk_rows, rows } in staged_writes {
            find_committed_table(&catalog, &schema)?;
            if let Some(prepared) = prepared.filter(|_| schema.id >= FIRST_PROVISIONAL_TABLE_ID) {
                let id = TableId(
                    prepared.table_ids.start.0 + (schema.id.0 - FIRST_PROVISIONAL_TABLE_ID.0),
                );
                Arc::make_mut(&mut schema).id = id;
                bulk_rows.iter_mut().for_each(|rows| rows.set_table_id(id));
            }
            guard.delete_staged_rows(&schema, deletion);
            bulk_rows.into_iter().for_each(|rows| guard.insert_staged_rows(rows));
            guard.insert_rows(&schema, rows);
        }
        let marker_table = prepared.and_then(|prepared| prepared.marker_table);
        if let Some(id) = marker_table {
            guard.insert_rows(
                &build_marker_schema(id),
                Batch::from_rows(1, &[vec![Value::Boolean(true)]]),
            );
        }
        let replacements = self.node.table_locks.claim_replacements(&self.transaction.writes)?;
        progress.is_in_flight = prepared.is_none() || marker_table.is_some();
        let pending_write = match prepared.and_then(|prepared| prepared.distributed_write.as_ref())
        {
            Some(write) => guard.prepare(write.number).await?,
            None => guard.append().await?,
        };
        if let Some(registration) = registration {
            registration.lacks_entry = false;
        }
        replacements.confirm_append();
        drop((table_guards, self.transaction.retry_locks.take()));
        pending_write.wait_for_acknowledgement().await?;
        self.check_fragments_exist()
    }

    /// Fails unless the transaction's earlier writes to `table` fit this definition of it.
    pub(crate) fn check_earlier_writes(&self, table: &TableSchema) -> Result<()> {
        let writes = self.transaction.writes.tables.get(&table.id);
        writes.map_or(Ok(()), |writes| check_written_definition(&writes.schema, table))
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
        load.replace_schema(table.clone()).await?;
        load.add_batch(rows).await
    }

    /// A key check that finds a written table freed has met a concurrent transaction.
    pub(crate) fn convert_drop_error(&self, error: Error) -> Error {
        let catalog = self.node.catalog.get_snapshot();
        (self.transaction.writes.tables.range(..FIRST_PROVISIONAL_TABLE_ID))
            .filter(|_| error.state == SqlState::UNDEFINED_TABLE)
            .find_map(|(_, writes)| find_committed_table(&catalog, &writes.schema).err())
            .unwrap_or(error)
    }

    pub(crate) fn classify_commit_error(&self, error: Error, progress: &Progress) -> Error {
        let is_unknown = progress.is_in_flight
            && [SqlState::OUTCOME_UNKNOWN, SqlState::CANCELLED].contains(&error.state);
        let table_names: Vec<_> = self
            .transaction
            .writes
            .tables
            .values()
            .map(|writes| writes.schema.name.as_str())
            .collect();
        let outcome = match (progress.is_committed, is_unknown) {
            (true, _) => "committed, but may not have reached every node",
            (false, true) if table_names.is_empty() || self.is_distributed() => {
                "has an unknown outcome"
            }
            (false, true) => &describe_unknown_outcome(&self.node.get_name()),
            (false, false) if error.state == SqlState::OUTCOME_UNKNOWN => {
                let context = "the transaction was rolled back after a step of its commit failed";
                return Error { state: SqlState::UNAVAILABLE, ..error }.add_context(context);
            }
            // `ON CONFLICT` did not see the key, so a concurrent transaction inserted it.
            (false, false)
                if error.state == SqlState::UNIQUE_VIOLATION && self.transaction.has_upsert =>
            {
                return Error { state: SqlState::SERIALIZATION_FAILURE, ..error };
            }
            // The error of another home already names its tables.
            (false, false)
                if error.state == SqlState::UNAVAILABLE
                    && !table_names.is_empty()
                    && !error.message.starts_with("cannot write to ") =>
            {
                return error
                    .add_context(format_args!("cannot write to {}", table_names.join(", ")));
            }
            (false, false) => return convert_damage_error(self.convert_drop_error(error)),
        };
        let statement = truncate_text(&self.statement.text, MAX_QUOTED_CHARACTERS);
        Error::new(
            SqlState::OUTCOME_UNKNOWN,
            format!("the statement \"{statement}\" {outcome}: {error}"),
        )
    }
}

/// A primary key is unique only within a home, so another one would store a repeated row again.
pub fn describe_unknown_outcome(home_name: &str) -> String {
    format!("has an unknown outcome, and may be repeated only on the same home, node {home_name}")
}

/// The store fetches a damaged segment again once a read has found it, so a repeated write succeeds.
pub(crate) fn convert_damage_error(error: Error) -> Error {
    if error.state != SqlState::DATA_CORRUPTED {
        return error;
    }
    Error { state: SqlState::SERIALIZATION_FAILURE, ..error }
        .add_context("the write read a damaged block, which is being fetched from a replica")
}

/// Returns the definition in `catalog` of a table that the transaction wrote to.
pub(crate) fn find_committed_table(
    catalog: &CatalogSnapshot,
    written: &TableSchema,
) -> Result<Arc<TableSchema>> {
    let table = catalog.get_table_by_id(written.id);
    let Some(table) = table.filter(|table| !catalog.dropped_tables.contains_key(&table.id)) else {
        let message = format!(
            "table \"{}\" was dropped or replaced by a concurrent transaction",
            written.name
        );
        return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
    };
    check_written_definition(written, table).map(|()| table.clone())
}

fn check_written_definition(written: &TableSchema, current: &TableSchema) -> Result<()> {
    let part = match keeps_names(written, current) {
        true if written.primary_key == current.primary_key => return Ok(()),
        true => "primary key",
        false => "definition",
    };
    let message = format!("a concurrent transaction changed the {part} of \"{}\"", written.name);
    Err(Error::new(SqlState::SERIALIZATION_FAILURE, message))
}

fn build_marker_schema(id: TableId) -> Arc<TableSchema> {
    let column = ColumnSchema {
        name: "is_committed".into(),
        data_type: DataType::Boolean,
        is_nullable: false,
        default_sql: None,
    };
    Arc::new(TableSchema {
        id,
        name: "commit marker".into(),
        columns: vec![column],
        primary_key: Vec::new(),
        foreign_keys: Vec::new(),
        pinned_nodes: None,
        retention: None,
    })
}

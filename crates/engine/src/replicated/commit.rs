//! Commits a transaction that writes, alters or drops replicated tables.
//!
//! Its rows become catalog changes. So it commits as DDL does, atomically with its other changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{
    CatalogChange, CatalogSnapshot, ReplicatedChange, SchemaTransaction, TransactionStep,
};
use cutwise_replicated::{MAX_MEMORY_BYTES, TableContent, TableWrite, create_size_error};
use cutwise_runtime::run_compute;
use cutwise_segment::TableSnapshot;
use cutwise_types::{Error, Result, SqlState, TableId, TableSchema};
use tokio::time::{Instant, timeout};

use crate::Session;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::schema::redefinitions::keeps_names;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::writes::commit::{Progress, find_committed_table};
use crate::writes::dml::check_not_null;
use crate::writes::upsert::upsert_rows;
use crate::writes::write_set::TableWrites;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_STAGING_COUNT: usize = 8;

type ReplicatedWrites = BTreeMap<TableId, Arc<TableWrites>>;

/// What the attempts of one commit have in common.
struct ReplicatedCommit {
    writes: ReplicatedWrites,
    /// The committed tables that the transaction changes in any way.
    tables: Vec<TableId>,
    /// Equal rows with an equal version have one file, which the nodes keep between attempts.
    staged_version: u64,
    /// Whether the files must keep no deleted row.
    must_rewrite: bool,
}

pub(super) fn create_conflict_error(action: &str) -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, format!("a concurrent transaction {action}"))
}

/// Refuses the rows for a replicated table as soon as they are far too many.
pub fn check_buffered_size(writes: &TableWrites) -> Result<()> {
    match writes.schema.is_replicated() && writes.inserted_bytes > 4 * MAX_MEMORY_BYTES {
        true => Err(create_size_error(&writes.schema.name)),
        false => Ok(()),
    }
}

pub fn list_written_names(transaction: &SchemaTransaction) -> impl Iterator<Item = String> {
    transaction.changes.iter().filter_map(|change| match change {
        CatalogChange::Replicated(ReplicatedChange::Write { table_name, .. }) => {
            Some(table_name.clone())
        }
        _ => None,
    })
}

/// Fails unless `rows` satisfy the primary key of `schema`.
fn check_primary_key(schema: &Arc<TableSchema>, rows: &TableSnapshot) -> Result<()> {
    let (mut writes, columns) = (TableWrites::new(schema.clone()), 0..schema.columns.len());
    for part in &rows.parts {
        let batch = part.read_live(&Vec::from_iter(columns.clone()), 0..part.row_count())?;
        check_not_null(schema, &batch)?;
        upsert_rows(&mut writes, &TableSnapshot::default(), batch, None)?;
    }
    Ok(())
}

impl Session {
    pub(crate) fn changes_replicated_tables(&self) -> bool {
        self.transaction.writes.tables.values().any(|writes| writes.schema.is_replicated())
            || !self.list_altered_replicated_tables().is_empty()
    }

    fn list_altered_replicated_tables(&self) -> BTreeSet<TableId> {
        let writes = &self.transaction.writes;
        let Some((base, changed)) = writes.base_catalog.as_ref().zip(writes.catalog.as_ref())
        else {
            return BTreeSet::new();
        };
        let tables = base.replicated.tables.keys().copied();
        tables.filter(|&id| base.get_table_by_id(id) != changed.get_table_by_id(id)).collect()
    }

    pub(crate) async fn commit_replicated_tables(&mut self, progress: &mut Progress) -> Result<()> {
        let mut tables = self.list_altered_replicated_tables();
        let own_writes = &mut self.transaction.writes;
        let mut writes: ReplicatedWrites =
            own_writes.tables.extract_if(.., |_, writes| writes.schema.is_replicated()).collect();
        writes.retain(|_, writes| writes.has_insertions || !writes.get_deleted_rows().is_empty());
        tables.extend(writes.range(..FIRST_PROVISIONAL_TABLE_ID).map(|(&id, _)| id));
        let has_other_changes = !own_writes.is_empty();
        if writes.is_empty() && tables.is_empty() {
            return Box::pin(self.commit_writes(progress)).await;
        }
        let names = writes.values().map(|writes| writes.schema.name.as_str());
        let context = format!("cannot write to {}", Vec::from_iter(names).join(", "));
        let add_context = |error: Error| match error.state {
            SqlState::UNAVAILABLE if context.ends_with(|last| last != ' ') => {
                error.add_context(&context)
            }
            _ => error,
        };
        let mut commit = ReplicatedCommit {
            writes,
            tables: Vec::from_iter(tables),
            staged_version: 0,
            must_rewrite: false,
        };
        if !has_other_changes {
            return self.commit_replicated_rows(&mut commit, progress).await.map_err(add_context);
        }
        // The later steps consume the other changes, so only this one can be repeated.
        let mut staging_count = 1;
        let (transaction, current) = loop {
            let (base, transaction) =
                self.stage_replicated_writes(&mut commit).await.map_err(add_context)?;
            let current = self.node.catalog.get_snapshot();
            let is_unchanged = |&table: &TableId| {
                base.replicated.get_position(table) == current.replicated.get_position(table)
            };
            if commit.tables.iter().all(is_unchanged) || staging_count == MAX_STAGING_COUNT {
                break (transaction, current);
            }
            staging_count += 1;
        };
        let writes = &mut self.transaction.writes;
        writes.ddl = transaction;
        writes.rebase_grants(&current);
        let changed = current.preview_transaction(&writes.ddl, FIRST_PROVISIONAL_TABLE_ID)?;
        (writes.base_catalog, writes.catalog) = (Some(current), Some(Arc::new(changed)));
        self.commit_schema_changes(progress).await
    }

    /// Replaces the files of `table` with one of its live rows, at once and outside the transaction.
    pub(super) async fn rewrite_replicated_table(&self, table: Arc<TableSchema>) -> Result<()> {
        let (tables, writes) =
            (vec![table.id], [(table.id, Arc::new(TableWrites::new(table)))].into());
        let mut commit = ReplicatedCommit { writes, tables, staged_version: 0, must_rewrite: true };
        let mut session = Session::new(self.node.clone(), None);
        session.commit_replicated_rows(&mut commit, &mut Progress::default()).await
    }

    /// Repeats the commit after each concurrent write that changed other rows.
    async fn commit_replicated_rows(
        &mut self,
        commit: &mut ReplicatedCommit,
        progress: &mut Progress,
    ) -> Result<()> {
        let max_idle_time = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let mut deadline = None;
        loop {
            let (base, transaction) = self.stage_replicated_writes(commit).await?;
            let change =
                TransactionStep::Apply(transaction).apply_to(self.node.catalog.generate_id());
            progress.is_in_flight = true;
            let error = match self.node.catalog.propose(change).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => error,
                result => return result.map(drop),
            };
            progress.is_in_flight = false;
            let list_versions =
                |catalog: &CatalogSnapshot| catalog.replicated.list_versions(commit.tables.clone());
            let mut snapshots = self.node.catalog.watch_snapshot();
            let next_write = snapshots.wait_for(|next| list_versions(next) != list_versions(&base));
            if timeout(RETRY_INTERVAL, next_write).await.is_ok() {
                deadline = None;
            } else if Instant::now() > *deadline.get_or_insert(Instant::now() + max_idle_time) {
                return Err(Error { state: SqlState::UNAVAILABLE, ..error });
            }
        }
    }

    /// Returns the transaction's DDL with the changes of `commit`, and the catalog that it is valid for.
    async fn stage_replicated_writes(
        &mut self,
        commit: &mut ReplicatedCommit,
    ) -> Result<(Arc<CatalogSnapshot>, SchemaTransaction)> {
        let (store, timeout) =
            (self.node.replicated.clone(), self.get_settings().get_duration(UNAVAILABLE_TIMEOUT));
        self.wait_for_table_locks(&commit.tables).await?;
        let base = store.open_windows(&commit.tables, Instant::now() + timeout).await?;
        self.check_login()?;
        if commit.staged_version < base.replicated.min_staged_version.max(1) {
            commit.staged_version = base.version.max(base.replicated.min_staged_version);
        }
        self.transaction.writes.rebase_grants(&base);
        let mut transaction = self.transaction.writes.ddl.clone();
        let changed = base.preview_transaction(&transaction, FIRST_PROVISIONAL_TABLE_ID)?;
        for writes in commit.writes.values() {
            find_committed_table(&changed, &writes.schema)?;
        }
        let mut contents = BTreeMap::new();
        for &id in &commit.tables {
            let (Some(position), Some(old)) =
                (base.replicated.get_position(id), base.get_table_by_id(id))
            else {
                return Err(create_conflict_error("dropped a replicated table"));
            };
            transaction.expect_relation(&base, &old.name);
            transaction.changes.insert(0, ReplicatedChange::RequireWindow(position).into());
            let content =
                store.load_content(id, &base.replicated.tables[&id].version, None).await?;
            self.validate_replicated_table(old, changed.get_table_by_id(id), &content, commit)
                .await?;
            contents.insert(id, content);
        }
        let mut must_rewrite = commit.must_rewrite;
        let table_writes = loop {
            let (mut table_writes, mut written) = (Vec::new(), transaction.clone());
            for (id, writes) in &commit.writes {
                let schema = find_committed_table(&changed, &writes.schema)?;
                let (writes, content, version) =
                    (writes.clone(), contents.get(id).cloned(), commit.staged_version);
                let build_write = move || {
                    let rows = overlay_content(content.as_deref(), Some(&writes))?;
                    TableWrite::new(&schema, content.as_deref(), &rows, version, must_rewrite)
                };
                table_writes.push(run_compute(build_write).await?);
            }
            written.changes.extend(table_writes.iter().map(TableWrite::to_change));
            let next = base.preview_transaction(&written, FIRST_PROVISIONAL_TABLE_ID)?;
            match table_writes.iter().try_for_each(|write| write.check_size(&base, &next)) {
                Err(_) if !must_rewrite => must_rewrite = true,
                result => {
                    transaction = written;
                    break result.map(|()| table_writes)?;
                }
            }
        };
        store.stage_writes(&base, &commit.tables, &table_writes, timeout).await?;
        Ok((base, transaction))
    }

    /// Fails unless the transaction may give `content`, whose definition is `old`, the definition `new`.
    async fn validate_replicated_table(
        &self,
        old: &TableSchema,
        new: Option<&Arc<TableSchema>>,
        content: &Arc<TableContent>,
        commit: &ReplicatedCommit,
    ) -> Result<()> {
        let writes = commit.writes.get(&old.id).cloned();
        let copied_revision = self.transaction.read_revisions.get(&old.id).copied();
        let replacement = writes.as_ref().filter(|writes| writes.has_insertions);
        let expected_revisions = [
            copied_revision.filter(|_| new.is_none_or(|new| !keeps_names(old, new))),
            replacement.and_then(|writes| writes.replacement_count),
        ];
        if expected_revisions
            .into_iter()
            .flatten()
            .any(|revision| revision != content.version.revision)
        {
            let action = format!("wrote to \"{}\" after this one had read it", old.name);
            return Err(create_conflict_error(&action));
        }
        let Some(new) = new.filter(|new| new.primary_key != old.primary_key).cloned() else {
            return Ok(());
        };
        let content = content.clone();
        run_compute(move || {
            check_primary_key(&new, &overlay_content(Some(&content), writes.as_deref())?)
        })
        .await
    }
}

/// Fails with 40001 if `writes` conflict with a write that `content` has.
fn overlay_content(
    content: Option<&TableContent>,
    writes: Option<&TableWrites>,
) -> Result<TableSnapshot> {
    let rows = content.map(|content| TableSnapshot::clone(&content.snapshot)).unwrap_or_default();
    match writes {
        Some(writes) => writes.overlay_snapshot(rows),
        None => Ok(rows),
    }
}

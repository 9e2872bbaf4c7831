//! `INSERT`, `UPDATE`, `DELETE` and `COPY FROM`. They add to the transaction's write set.

use std::ops::ControlFlow;
use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_operators::{LocalContext, stream_local};
use cutwise_runtime::run_compute;
use cutwise_sql::{CopyIn, Insert, InsertHome, Modification, ModifiedHomes, OnConflict, Returning};
use cutwise_types::{Batch, Column, Error, NodeSet, Result, SqlState, TableSchema, Value};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use roaring::RoaringTreemap;

use super::refills::find_unfiltered_scan;
use crate::routing::{ChangeKind, Operation, encode_rows};
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::temporary_tables::FIRST_TEMPORARY_TABLE_ID;
use crate::writes::upsert::{build_key_lookup, upsert_rows};
use crate::writes::write_set::TableWrites;
use crate::{Session, StatementResult};

/// The buffered rows of a `COPY` at which they move to a bulk load.
const SPILL_BYTES: usize = 16 << 20;
/// A plain `INSERT` of more rows goes to another home in parts, as a `COPY` does.
const MAX_ROUTED_ROW_COUNT: usize = 4096;

impl Session {
    pub(crate) async fn execute_insert(&mut self, insert: Insert) -> Result<StatementResult> {
        let Insert { table, source, home: target, default_times, on_conflict, returning } = insert;
        self.transaction.writes.record_insertion(table.id);
        let earlier_rows = self.find_earlier_rows(&table, target, &default_times).await;
        if target == InsertHome::Connected
            && earlier_rows.is_empty()
            && on_conflict.is_none()
            && returning.is_none()
            && let Some(batches) = self.stream_source(&source).await?
        {
            self.select_home(&table, self.node.get_id())?;
            let row_count = self.insert_batches(&table, batches).await?;
            return Ok(StatementResult::from_tag(format!("INSERT 0 {row_count}")));
        }
        // A repeated upsert may have one home, which then locks its table.
        let is_repeated_upsert = self.transaction.retry_locks.is_some()
            && matches!(on_conflict, Some(OnConflict::DoUpdate { .. }));
        if target == InsertHome::Column
            && !is_repeated_upsert
            && !self.is_local_plan(&source)
            && table.id < FIRST_TEMPORARY_TABLE_ID
        {
            let rows = Box::pin(self.place_source(source)).await?;
            let kind = ChangeKind::Insert(on_conflict);
            return Box::pin(self.distribute_rows(&[table], kind, rows, returning)).await;
        }
        let mut rows = self.evaluate_source(source).await?;
        let home = match self.choose_row_homes(&table, target, &mut rows).await? {
            ModifiedHomes::None => None,
            ModifiedHomes::One(home) => Some(home),
            ModifiedHomes::Several => {
                if is_repeated_upsert {
                    self.claim_priority([table.id].into()).await?;
                }
                let (kind, rows) =
                    (ChangeKind::Insert(on_conflict), Box::pin(self.place_rows(rows)).await?);
                return Box::pin(self.distribute_rows(&[table], kind, rows, returning)).await;
            }
        };
        rows = self.remove_repeated_rows(&earlier_rows, rows, on_conflict.is_some()).await?;
        let is_bulk =
            on_conflict.is_none() && returning.is_none() && rows.row_count > MAX_ROUTED_ROW_COUNT;
        match home {
            Some(home) if !self.select_home(&table, home)? => {
                let on_conflict = on_conflict.map(|clause| clause.with_home(&self.node.get_name()));
                rows = self.insert_rows(&table, rows, on_conflict).await?;
            }
            Some(home) if is_bulk => {
                self.forward_rows(home, table.id, &rows, !self.statement.is_whole_transaction)
                    .await?
            }
            Some(home) => {
                let rows = encode_rows(rows).await;
                let operation = Operation::Insert { table: table.id, rows, on_conflict, returning };
                return self.forward_statement(home, operation).await;
            }
            None => {}
        }
        self.build_result("INSERT 0", rows, returning).await
    }

    /// With [`InsertHome::Column`], the last column of `rows` names their homes. Only `Several` leaves
    /// them such a column.
    async fn choose_row_homes(
        &mut self,
        table: &TableSchema,
        target: InsertHome,
        rows: &mut Batch,
    ) -> Result<ModifiedHomes> {
        let homes = match target {
            InsertHome::Connected => NodeSet::single(self.node.get_id()),
            InsertHome::Fixed(home) => NodeSet::single(home),
            InsertHome::Column => {
                self.find_row_homes(table, &rows.columns[table.columns.len()]).await?
            }
        };
        let Some(home) = homes.first() else {
            rows.columns.truncate(table.columns.len());
            return Ok(ModifiedHomes::None);
        };
        // Only a distributed write can name a table that no other node knows.
        let is_new_table =
            table.id >= FIRST_PROVISIONAL_TABLE_ID && self.select_home(table, home)?;
        if homes.len() == 1 && !is_new_table {
            rows.columns.truncate(table.columns.len());
            return Ok(ModifiedHomes::One(home));
        }
        if target != InsertHome::Column {
            let name = Value::Text(self.binding.catalog.topology.get_name(home).into());
            rows.columns.push(Arc::new(Column::repeat(&name, rows.row_count)));
        }
        Ok(ModifiedHomes::Several)
    }

    pub(crate) async fn execute_modification(
        &mut self,
        modification: Modification,
        is_update: bool,
    ) -> Result<StatementResult> {
        // A home sees only its own uncommitted writes.
        let can_run_on = |home| {
            home == self.node.get_id()
                || modification.table.id < FIRST_PROVISIONAL_TABLE_ID
                    && self.list_written_homes(&modification.plan).is_subset(&NodeSet::single(home))
        };
        let home = match modification.homes {
            ModifiedHomes::None => None,
            ModifiedHomes::One(home) if can_run_on(home) => Some(home),
            _ => {
                let kind = if is_update { ChangeKind::Update } else { ChangeKind::Delete };
                return Box::pin(self.distribute_modifications(vec![modification], kind)).await;
            }
        };
        let rows = match home {
            Some(home) if self.select_home(&modification.table, home)? => {
                let Modification { table, plan, returning, .. } = modification;
                let plan = self.inline_provisional_tables(plan).await?;
                let operation = Operation::Modify { table: table.id, is_update, plan, returning };
                return self.forward_statement(home, operation).await;
            }
            Some(_) if is_update => {
                let rows = self.delete_matching_rows(&modification, true).await?;
                // Further columns are for `RETURNING`.
                let stored_columns = Vec::from_iter(0..modification.table.columns.len());
                self.insert_rows(&modification.table, rows.select_columns(&stored_columns), None)
                    .await?;
                rows
            }
            Some(_)
                if modification.returning.is_none() && self.is_local_plan(&modification.plan) =>
            {
                let row_count = self.delete_locally(&[modification]).await?;
                return Ok(StatementResult::from_tag(format!("DELETE {row_count}")));
            }
            Some(_) => self.delete_matching_rows(&modification, false).await?,
            None => Batch::empty(modification.plan.get_fields().len() - 1),
        };
        self.build_result(if is_update { "UPDATE" } else { "DELETE" }, rows, modification.returning)
            .await
    }

    pub(crate) async fn execute_truncate(
        &mut self,
        mut deletes: Vec<Modification>,
    ) -> Result<StatementResult> {
        if !deletes.iter().all(|delete| self.is_local_plan(&delete.plan)) {
            let is_stored =
                |delete: &mut Modification| delete.table.id < FIRST_PROVISIONAL_TABLE_ID;
            let stored_deletes = deletes.extract_if(.., is_stored).collect();
            Box::pin(self.distribute_modifications(stored_deletes, ChangeKind::Truncate)).await?;
        }
        for delete in &deletes {
            self.select_home(&delete.table, self.node.get_id())?;
        }
        self.delete_locally(&deletes).await?;
        Ok(StatementResult::from_tag("TRUNCATE TABLE"))
    }

    /// Runs `deletes`, which read no other node, on one snapshot. Returns the number of rows.
    async fn delete_locally(&mut self, deletes: &[Modification]) -> Result<u64> {
        let mut replacement_counts = Vec::new();
        for delete in deletes {
            replacement_counts.push(self.begin_replacement(delete).await?);
        }
        let plans = deletes.iter().map(|delete| delete.plan.clone()).collect();
        let id_sets = self.evaluate_locally(plans, collect_row_ids).await?;
        self.check_nodes_are_known()?;
        let row_count = id_sets.iter().map(RoaringTreemap::len).sum();
        for ((delete, row_ids), count) in deletes.iter().zip(id_sets).zip(replacement_counts) {
            self.delete_rows(&delete.table, count, |writes| writes.delete_rows(row_ids)).await?;
        }
        Ok(row_count)
    }

    /// Adds rows to the `COPY` that [`Outcome::CopyIn`](crate::Outcome::CopyIn) began. `batch` has
    /// the columns `copy.column_indexes`.
    pub async fn copy_rows(&mut self, copy: &CopyIn, batch: Batch) -> Result<()> {
        self.transaction.writes.record_insertion(copy.table.id);
        let build_column =
            |(index, default)| match copy.column_indexes.iter().position(|&given| given == index) {
                Some(position) => batch.columns[position].clone(),
                None => Arc::new(Column::repeat(default, batch.row_count)),
            };
        let names = copy.find_home_field().map(|index| batch.columns[index].clone());
        let mut rows = Batch::new(
            copy.default_row.iter().enumerate().map(build_column).chain(names).collect(),
            batch.row_count,
        );
        let interruption = self.wait_for_interruption();
        let buffering = async {
            let home = match self.choose_row_homes(&copy.table, copy.home, &mut rows).await? {
                ModifiedHomes::None => None,
                ModifiedHomes::One(home) => Some(home),
                ModifiedHomes::Several => {
                    let (tables, rows) =
                        ([copy.table.clone()], Box::pin(self.place_rows(rows)).await?);
                    return Box::pin(self.distribute_rows(&tables, ChangeKind::Copy, rows, None))
                        .await
                        .map(drop);
                }
            };
            let earlier_rows =
                self.find_earlier_rows(&copy.table, copy.home, &copy.default_row).await;
            let rows = self.remove_repeated_rows(&earlier_rows, rows, false).await?;
            match home {
                Some(home) if self.select_home(&copy.table, home)? => {
                    self.forward_rows(home, copy.table.id, &rows, false).await
                }
                Some(_) => self.buffer_copied_rows(&copy.table, rows).await,
                None => Ok(()),
            }
        };
        let result = tokio::select! {
            biased;
            error = interruption => Err(error),
            result = buffering => result,
        };
        result.inspect_err(|_| self.fail_transaction())
    }

    pub(crate) async fn buffer_copied_rows(
        &mut self,
        table: &Arc<TableSchema>,
        rows: Batch,
    ) -> Result<()> {
        self.insert_rows(table, rows, None).await?;
        let transaction = &self.transaction;
        let writes = &transaction.writes.tables[&table.id];
        // A savepoint could not undo a spill, and DDL could still change the table.
        let can_spill = transaction.savepoints.is_empty()
            && (transaction.writes.catalog.is_none() || self.statement.is_whole_transaction)
            && table.id < FIRST_TEMPORARY_TABLE_ID
            && !table.is_replicated();
        if can_spill && (writes.is_spilled || writes.inserted_bytes >= SPILL_BYTES) {
            self.spill_rows(table).await?;
        }
        Ok(())
    }

    /// Returns the number of rows.
    pub(crate) async fn insert_batches(
        &mut self,
        table: &Arc<TableSchema>,
        mut batches: BoxStream<'static, Result<Batch>>,
    ) -> Result<usize> {
        let mut row_count = 0;
        while let Some(rows) = batches.try_next().await? {
            row_count += rows.row_count;
            self.buffer_copied_rows(table, rows).await?;
        }
        Ok(row_count)
    }

    /// Returns the rows of `plan` in parts, unless it needs all at once or a later statement of the
    /// transaction may read them.
    pub(crate) async fn stream_source(
        &mut self,
        plan: &Plan,
    ) -> Result<Option<BoxStream<'static, Result<Batch>>>> {
        let table =
            self.find_streamable_table(plan).filter(|_| self.statement.is_whole_transaction);
        let Some(table) = table else { return Ok(None) };
        let batches = self.stream_fragment(plan.clone(), table).await?;
        self.check_nodes_are_known().map(|()| Some(batches))
    }

    pub(crate) async fn evaluate_source(&mut self, plan: Plan) -> Result<Batch> {
        let has_scan = !plan.list_scans().is_empty();
        let rows = self.evaluate_plan(plan).await?;
        if has_scan {
            self.check_nodes_are_known()?;
        }
        Ok(rows)
    }

    /// A node with an old disk may bind a statement before it knows every node. Its catalog is
    /// current once it has read a fragment.
    pub(crate) fn check_nodes_are_known(&self) -> Result<()> {
        let current_nodes = self.node.catalog.get_snapshot().list_started_nodes();
        if !current_nodes.is_subset(&self.binding.catalog.list_started_nodes()) {
            let message = "a node was added to the cluster during the statement";
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        Ok(())
    }

    /// Returns the columns that follow the row id in the plan's output.
    async fn delete_matching_rows(
        &mut self,
        modification: &Modification,
        is_update: bool,
    ) -> Result<Batch> {
        let replacement_count =
            if is_update { None } else { self.begin_replacement(modification).await? };
        let mut rows = self.evaluate_source(modification.plan.clone()).await?;
        let row_ids = rows.columns.remove(0);
        let delete = move |writes: &mut TableWrites| writes.delete_rows(iter_row_ids(&row_ids));
        self.delete_rows(&modification.table, replacement_count, delete).await?;
        Ok(rows)
    }

    pub(crate) async fn delete_rows(
        &mut self,
        table: &Arc<TableSchema>,
        replacement_count: Option<u64>,
        delete: impl FnOnce(&mut TableWrites) + Send + 'static,
    ) -> Result<()> {
        self.check_earlier_writes(table)?;
        self.modify_writes(table, move |writes| {
            writes.replacement_count = replacement_count.or(writes.replacement_count);
            delete(writes);
            Ok(())
        })
        .await
    }

    /// A transaction that deletes all rows of a fragment and then inserts others replaces it. If
    /// `deletion` may begin one, waits until its snapshot will have every earlier write, and returns
    /// the number of earlier replacements.
    async fn begin_replacement(&mut self, deletion: &Modification) -> Result<Option<u64>> {
        let table = deletion.table.id;
        if self.statement.is_whole_transaction
            || table >= FIRST_PROVISIONAL_TABLE_ID
            || find_unfiltered_scan(deletion).is_none()
        {
            return Ok(None);
        }
        if deletion.table.is_replicated() {
            return self.read_revision(table).await.map(Some);
        }
        let guard = self.node.table_locks.suspend_expiry(table).await;
        self.transaction.expiry_guards.insert(table, guard);
        let replacement_count = self.node.table_locks.count_replacements(table).await;
        self.wait_for_own_tables(&[table]).await;
        self.node.wait_for_pending_writes().await?;
        Ok(Some(replacement_count))
    }

    /// Returns the rows that were written.
    pub(crate) async fn insert_rows(
        &mut self,
        table: &Arc<TableSchema>,
        rows: Batch,
        on_conflict: Option<OnConflict>,
    ) -> Result<Batch> {
        self.check_earlier_writes(table)?;
        check_not_null(table, &rows)?;
        // The store checks primary keys at commit. A longer transaction also checks them here, so
        // that the offending statement fails.
        let checks_early = !self.statement.is_whole_transaction
            || self.transaction.writes.catalog.is_some()
            || table.id >= FIRST_TEMPORARY_TABLE_ID
            || table.is_replicated();
        let writes = self.get_table_writes(table);
        crate::replicated::check_buffered_size(writes)?;
        if table.primary_key.is_empty()
            || (on_conflict.is_none() && (!checks_early || writes.is_spilled))
        {
            writes.insert_rows(rows.clone());
            self.reserve_write_memory()?;
            return Ok(rows);
        }
        // A check of keys needs no other column, and may follow other effects of its statement.
        let lookup = build_key_lookup(table, &rows, on_conflict.as_ref());
        let fragments = self.pin_committed_rows(&[table.id], lookup.as_ref()).await;
        let mut fragments = match on_conflict {
            Some(_) => self.check_read_fragments(&[table.id], fragments)?,
            None => fragments.map_err(|error| self.convert_drop_error(error))?,
        };
        let committed = fragments.remove(&table.id).unwrap_or_default();
        self.transaction.has_upsert |=
            on_conflict.is_some() && self.transaction.retry_locks.is_none();
        self.modify_writes(table, move |writes| {
            upsert_rows(writes, &committed, rows, on_conflict.as_ref())
        })
        .await
    }

    async fn build_result(
        &mut self,
        command: &str,
        rows: Batch,
        returning: Option<Returning>,
    ) -> Result<StatementResult> {
        let mut result = StatementResult::from_tag(format!("{command} {}", rows.row_count));
        if let Some(returning) = returning {
            let columns = returning.columns.clone();
            let batch = project_returning(returning, &self.node.get_name(), rows).await?;
            result.rows = Some(self.hold_rows(columns, batch)?);
        }
        Ok(result)
    }

    pub(crate) fn get_table_writes(&mut self, table: &Arc<TableSchema>) -> &mut TableWrites {
        let entry = self.transaction.writes.tables.entry(table.id);
        let writes = Arc::make_mut(entry.or_insert_with(|| {
            let temporary_rows = self.temporary_tables.tables.get(&table.id).cloned();
            temporary_rows.unwrap_or_else(|| Arc::new(TableWrites::new(table.clone())))
        }));
        writes.schema = table.clone();
        writes
    }

    /// Runs `modify` on another thread. After an error or a cancellation the table's writes are
    /// gone, and so the transaction must fail.
    pub(crate) async fn modify_writes<T: Send + 'static>(
        &mut self,
        table: &Arc<TableSchema>,
        modify: impl FnOnce(&mut TableWrites) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut writes =
            std::mem::replace(self.get_table_writes(table), TableWrites::new(table.clone()));
        let (output, writes) = run_compute(move || Ok((modify(&mut writes)?, writes))).await?;
        *self.get_table_writes(table) = writes;
        self.reserve_write_memory()?;
        Ok(output)
    }

    fn reserve_write_memory(&mut self) -> Result<()> {
        let transaction = &mut self.transaction;
        let reservation = transaction.reservation.get_or_insert_with(|| {
            self.entry.track_reservation(self.node.resources.memory.create_reservation())
        });
        reservation.lock().resize(transaction.writes.estimate_bytes())
    }
}

pub fn iter_row_ids(column: &Column) -> impl Iterator<Item = u64> {
    column.iter().filter_map(|row_id| Some(row_id.as_integer()? as u64))
}

/// Returns the values of the first column of `plan`, without holding its rows.
fn collect_row_ids(plan: &Plan, context: &LocalContext) -> Result<RoaringTreemap> {
    let mut row_ids = RoaringTreemap::new();
    let _ = stream_local(plan, context, &mut |batch| {
        row_ids.extend(iter_row_ids(&batch.columns[0]));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(row_ids)
}

pub fn check_not_null(table: &TableSchema, rows: &Batch) -> Result<()> {
    let mut columns = table.columns.iter().zip(&rows.columns).enumerate();
    match columns
        .find(|(index, (_, column))| table.requires_value(*index) && column.count_nulls() > 0)
    {
        None => Ok(()),
        Some((_, (column, _))) => Err(Error::new(
            SqlState::NOT_NULL_VIOLATION,
            format!(
                "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                column.name, table.name
            ),
        )),
    }
}

pub async fn project_returning(
    returning: Returning,
    home_name: &str,
    rows: Batch,
) -> Result<Batch> {
    let exprs = returning.with_home(home_name).exprs;
    run_compute(move || project_rows(&exprs, &rows)).await
}

/// Evaluates `exprs`, in which `ColumnId(i)` is column `i` of `rows`.
pub fn project_rows(exprs: &[Expr], rows: &Batch) -> Result<Batch> {
    let column_ids: Vec<_> = (0..rows.columns.len() as u32).map(ColumnId).collect();
    let columns = exprs.iter().map(|expr| evaluate(expr, &column_ids, rows));
    Ok(Batch::new(columns.collect::<Result<_>>()?, rows.row_count))
}

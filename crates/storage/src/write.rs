//! Atomic writes to a node's own fragment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::run_compute;
use cutwise_segment::{PartRows, TableSnapshot};
use cutwise_types::{Batch, Error, Result, SqlState, TableId, TableSchema};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::time::Instant;

use crate::bulk::MAX_INLINE_BYTES;
use crate::context::{Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::entry::{Change, Entry, ResolvedRows, RowsReference, TableChange};
use crate::fragment::image::count_bitmap_bytes;
use crate::fragment::keys::check_primary_key;
use crate::fragment::row_ids::RowIdSet;
use crate::fragment::table::Table;
use crate::freed_tables::check_not_freed;
use crate::home::reader::read_latest_fragment;
use crate::home::witness::record_confirmed_write;
use crate::home::{check_space, check_writable, wait_for_candidate, wait_until_writable};
use crate::local::LocalCopy;
use crate::local::fences::Fences;
use crate::local::state::CopyState;
use crate::monitor::Readiness;
use crate::outcomes::{KeyLookup, create_key_snapshot, create_undecided_error, wait_for_outcomes};
use crate::pin::create_snapshot;
use crate::space::measure_log_space;
use crate::{BulkLoad, Position, StagedDeletion, StagedRows};

/// Only a write to thousands of tables reaches this size.
const MAX_ENTRY_BYTES: usize = 32 << 20;
/// How long a write waits for a replica, besides the fences and the transfer time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(4);

/// The home's write lock and the changes of one atomic write. Dropping it discards them.
///
/// Reads see every appended entry, confirmed or not, but not this guard's own changes.
pub struct WriteGuard {
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    lock: OwnedMutexGuard<()>,
    read_tables: BTreeSet<TableId>,
    writes: BTreeMap<TableId, TableWrite>,
}

struct TableWrite {
    schema: Arc<TableSchema>,
    deleted: StagedDeletion,
    staged: Vec<StagedRows>,
    batches: Vec<Batch>,
}

/// A write that is in the log. It takes effect whether or not it is awaited.
pub struct PendingWrite {
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
    position: Position,
    /// The tables that the write read or changed.
    tables: Vec<TableId>,
}

impl WriteGuard {
    pub(crate) async fn acquire(
        context: Arc<Context>,
        copy: Arc<LocalCopy>,
        write_lock: Arc<Mutex<()>>,
    ) -> Result<Self> {
        let lock = lock_when_writable(&context, &copy, write_lock).await?;
        Ok(Self { context, copy, lock, read_tables: BTreeSet::new(), writes: BTreeMap::new() })
    }

    /// Fails with 57P03 if a write to several homes has changed `table`, and is undecided.
    pub async fn get_snapshot(&mut self, table: TableId) -> Result<TableSnapshot> {
        let snapshot = self.find_snapshot(table, None).await?;
        snapshot.ok_or_else(|| create_undecided_error(&self.context, self.copy.home))
    }

    /// Returns `None` if the rows depend on an undecided write. With a `lookup`, the result is valid only
    /// for its keys, and only those count.
    pub async fn find_snapshot(
        &mut self,
        table: TableId,
        lookup: Option<&KeyLookup>,
    ) -> Result<Option<TableSnapshot>> {
        self.read_tables.insert(table);
        let (context, tables) = (&self.context, [table]);
        let fragment = read_latest_fragment(&self.copy, &tables).await?;
        if let Some(lookup) = lookup {
            return create_key_snapshot(context, &fragment, lookup).await;
        }
        let fragment = context.get_configuration().write_outcomes.apply_to(&fragment, &tables)?;
        let snapshot = create_snapshot(context, self.copy.home, &fragment, table)?;
        Ok((!fragment.has_intent(&tables)).then_some(snapshot))
    }

    /// `batch` has all the columns of `schema`.
    pub fn insert_rows(&mut self, schema: &Arc<TableSchema>, batch: Batch) {
        if !batch.is_empty() {
            self.get_table_write(schema).batches.push(batch);
        }
    }

    pub fn insert_staged_rows(&mut self, mut rows: StagedRows) {
        let write = self.get_table_write(&rows.schema);
        write.batches.append(&mut rows.batches);
        if !rows.segments.is_empty() {
            write.staged.push(rows);
        }
    }

    /// The ids travel in the log. Use [`Self::delete_staged_rows`] for more than a few.
    pub fn delete_rows(
        &mut self,
        schema: &Arc<TableSchema>,
        row_ids: impl IntoIterator<Item = u64>,
    ) {
        let ranges = row_ids.into_iter().map(|row_id| row_id..row_id + 1);
        let row_ids = RowIdSet::from_ranges(ranges.collect());
        self.delete_staged_rows(schema, StagedDeletion { row_ids, reference: None });
    }

    /// If a table has several deletions, they all travel in the log.
    pub fn delete_staged_rows(&mut self, schema: &Arc<TableSchema>, deletion: StagedDeletion) {
        let deleted = &mut self.get_table_write(schema).deleted;
        deleted.reference = deletion.reference.filter(|_| deleted.row_ids.is_empty());
        deleted.row_ids.insert_set(deletion.row_ids);
    }

    /// Declares that the write depends on snapshots of `tables` from an earlier guard.
    pub fn add_read_tables(&mut self, tables: impl IntoIterator<Item = TableId>) {
        self.read_tables.extend(tables);
    }

    /// Appends one log entry and releases the lock. Deletions apply before insertions.
    ///
    /// After an error nothing is applied: 23505 for a duplicate primary key, 40001 if a row to
    /// delete is no longer live, 57P03 without a reachable replica, or if a duplicate may be a row
    /// that is not confirmed in time. A conflict with an undecided write gives 40001 once that is
    /// decided, or 57P03.
    pub async fn append(self) -> Result<PendingWrite> {
        self.append_entry(None).await
    }

    /// As [`Self::append`], but the changes take effect only if the catalog commits the write `number`.
    pub async fn prepare(self, number: u64) -> Result<PendingWrite> {
        self.append_entry(Some(number)).await
    }

    async fn append_entry(self, number: Option<u64>) -> Result<PendingWrite> {
        let Self { context, copy, lock, mut read_tables, mut writes } =
            self.stage_large_insertions().await?;
        read_tables.extend(writes.keys());
        writes.retain(|_, write| !write.is_empty());
        let checked_writes = writes.values().filter(|write| write.needs_check());
        let checked_tables: Vec<_> = checked_writes.map(|write| write.schema.id).collect();

        let (entry, mut writes) = if checked_tables.is_empty() {
            (create_entry(&writes, &Fragment::default(), u64::MAX, number)?, writes)
        } else {
            let fragment = read_latest_fragment(&copy, &checked_tables).await?;
            for &table in &checked_tables {
                create_snapshot(&context, copy.home, &fragment, table)?;
            }
            let position = fragment.position;
            let log_space = match writes.values().any(|write| write.deleted.reference.is_some()) {
                true => measure_log_space(&context, &copy).await,
                false => u64::MAX,
            };
            let (configuration, tables) = (context.get_configuration(), checked_tables.clone());
            let check_writes = move || {
                let fragment = configuration.write_outcomes.apply_to(&fragment, &tables)?;
                let check =
                    |fragment: &Fragment| create_entry(&writes, fragment, log_space, number);
                let entry = match fragment.has_intent(&tables) {
                    true => check_beside_intents(&fragment, &tables, check)?,
                    false => Some(check(&fragment)?),
                };
                Ok::<_, Error>(entry.map(|entry| (entry, writes)))
            };
            match run_compute(check_writes).await {
                Err(error) if error.state == SqlState::UNIQUE_VIOLATION => {
                    drop(lock);
                    let tables = read_tables.into_iter().collect();
                    let read_entries = PendingWrite { context, copy, position, tables };
                    return Err(read_entries.confirm_key_violation(error).await);
                }
                Err(error) => return Err(error),
                Ok(Some(checked)) => checked,
                Ok(None) => {
                    drop(lock);
                    let tables = read_tables.into_iter().collect();
                    let read_entries = PendingWrite { context, copy, position, tables };
                    return Err(read_entries.wait_for_conflicting_write(&checked_tables).await);
                }
            }
        };
        let position = copy.update_state(|state| -> Result<Position> {
            if writes.is_empty() {
                return Ok(state.get_last_position());
            }
            check_writable(&context, state)?;
            writes.values().try_for_each(|write| {
                check_not_freed(&context, copy.home, &state.fragment, write.schema.id)
            })?;
            if entry.inserts_rows() {
                check_space(&context, state)?;
            }
            Ok(state.handle_write(entry))
        })?;
        writes
            .values_mut()
            .flat_map(|write| &mut write.staged)
            .for_each(|rows| rows.segments.clear());
        Ok(PendingWrite { context, copy, position, tables: read_tables.into_iter().collect() })
    }

    fn get_table_write(&mut self, schema: &Arc<TableSchema>) -> &mut TableWrite {
        self.writes.entry(schema.id).or_insert_with(|| {
            let (deleted, staged, batches) = Default::default();
            TableWrite { schema: schema.clone(), deleted, staged, batches }
        })
    }

    /// Replicates large insertions outside the log. A write that has read nothing lets other
    /// writes proceed meanwhile.
    async fn stage_large_insertions(self) -> Result<Self> {
        if !self.writes.values().any(TableWrite::is_large) {
            return Ok(self);
        }
        let Self { context, copy, lock, read_tables, mut writes } = self;
        let write_lock = OwnedMutexGuard::mutex(&lock).clone();
        let kept_lock = Some(lock).filter(|_| !read_tables.is_empty());
        for write in writes.values_mut().filter(|write| write.is_large()) {
            let mut load = BulkLoad::new(context.clone(), copy.clone(), write.schema.clone());
            for batch in std::mem::take(&mut write.batches) {
                load.add_batch(batch).await?;
            }
            write.staged.push(load.finish().await?);
        }
        let lock = match kept_lock {
            Some(lock) => lock,
            None => lock_when_writable(&context, &copy, write_lock).await?,
        };
        Ok(Self { context, copy, lock, read_tables, writes })
    }
}

/// Never waits for a replica while holding the lock, so that the timeouts of writers overlap.
pub(crate) async fn lock_when_writable(
    context: &Context,
    copy: &LocalCopy,
    write_lock: Arc<Mutex<()>>,
) -> Result<OwnedMutexGuard<()>> {
    loop {
        wait_until_writable(context, copy).await?;
        let lock = write_lock.clone().lock_owned().await;
        if check_writable(context, &copy.read_state()).is_ok() {
            return Ok(lock);
        }
    }
}

/// Returns the entry of `check`, or `None` if it touches a row or a key of an intent on `tables`.
fn check_beside_intents(
    fragment: &Fragment,
    tables: &[TableId],
    check: impl Fn(&Fragment) -> Result<Entry>,
) -> Result<Option<Entry>> {
    match (check(fragment), check(&fragment.omit_undecided_rows(tables)?)) {
        (Ok(entry), Ok(_)) => Ok(Some(entry)),
        (Err(_), Err(error)) => Err(error),
        _ => Ok(None),
    }
}

/// The ids of the deleted rows may add `log_space` bytes to a checkpoint. With a `number`, the entry
/// prepares that write.
fn create_entry(
    writes: &BTreeMap<TableId, TableWrite>,
    fragment: &Fragment,
    mut log_space: u64,
    number: Option<u64>,
) -> Result<Entry> {
    let changes = writes
        .iter()
        .map(|(&id, write)| write.create_change(&fragment.get_table(id), &mut log_space));
    let changes = changes.collect::<Result<_>>()?;
    let deletions: Vec<_> = writes
        .iter()
        .filter_map(|(&id, write)| Some((id, write.deleted.reference.clone()?)))
        .collect();
    let entry = Entry::from(match number {
        Some(number) => Change::Prepare { number, deletions, changes },
        None if deletions.is_empty() => Change::Write(changes),
        None => Change::BulkWrite { deletions, changes },
    });
    if entry.encoded_bytes > MAX_ENTRY_BYTES {
        let message = format!(
            "the write needs a log entry of {} bytes, above the limit of {MAX_ENTRY_BYTES}; \
             change fewer rows in one transaction",
            entry.encoded_bytes
        );
        return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
    }
    Ok(entry)
}

impl TableWrite {
    fn is_empty(&self) -> bool {
        self.deleted.row_ids.is_empty() && self.staged.is_empty() && self.batches.is_empty()
    }

    fn is_large(&self) -> bool {
        self.batches.iter().map(Batch::count_referenced_bytes).sum::<usize>() > MAX_INLINE_BYTES
    }

    fn needs_check(&self) -> bool {
        !self.deleted.row_ids.is_empty() || !self.schema.primary_key.is_empty()
    }

    fn create_change(&self, table: &Table, log_space: &mut u64) -> Result<TableChange> {
        let StagedDeletion { row_ids, reference } = &self.deleted;
        let deleted = if reference.is_some() { RowIdSet::default() } else { row_ids.clone() };
        // A column may have been added between two statements of a transaction.
        let runs = self.batches.chunk_by(|left, right| left.columns.len() == right.columns.len());
        let inline_rows: Vec<_> = runs
            .map(|run| PartRows::Memory(Batch::concatenate(run[0].columns.len(), run)))
            .collect();
        if self.needs_check() {
            let mut changed_table = table.clone();
            self.check_deletion(&mut changed_table, log_space)?;
            self.check_insertions(changed_table, &inline_rows)?;
        }
        let rows = self.staged.iter().flat_map(StagedRows::list_segment_rows).chain(inline_rows);
        let inserted = rows.map(|rows| RowsReference::from_rows(&rows)).collect();
        Ok(TableChange { table: self.schema.id, deleted, inserted })
    }

    /// Applies the deletion to a private copy of the table, and subtracts its ids from `log_space`.
    fn check_deletion(&self, table: &mut Table, log_space: &mut u64) -> Result<()> {
        let StagedDeletion { row_ids: deleted, reference } = &self.deleted;
        let previous_row_count = table.count_live_rows();
        let previous_bytes = reference.as_ref().map(|_| count_bitmap_bytes(table));
        table.delete_rows(deleted);
        if previous_row_count - table.count_live_rows() != deleted.count_ids() {
            let message = format!(
                "could not serialize access due to a concurrent update of \"{}\"",
                self.schema.name
            );
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        let Some((set, previous_bytes)) = reference.as_ref().zip(previous_bytes) else {
            return Ok(());
        };
        // A logged deletion whose checkpoint does not fit would stop all writes, other deletions too.
        let byte_count =
            set.count_bytes() + count_bitmap_bytes(table).saturating_sub(previous_bytes);
        *log_space = log_space.checked_sub(byte_count as u64).ok_or_else(|| {
            let message = format!(
                "the ids of the rows to delete from \"{}\" take {byte_count} bytes, and the disk has \
                 room for {log_space}; delete ranges of rows, or drop a table",
                self.schema.name
            );
            Error::new(SqlState::DISK_FULL, message)
        })?;
        Ok(())
    }

    /// Applies the insertions to a private copy of the table, and checks their keys.
    fn check_insertions(&self, mut table: Table, inline_rows: &[PartRows]) -> Result<()> {
        for staged in &self.staged {
            staged.recheck_primary_key(&table)?;
            staged
                .list_segment_rows()
                .for_each(|rows| table.append_rows(0, ResolvedRows::Present(rows)));
        }
        let first_new_index = table.parts.len();
        inline_rows
            .iter()
            .for_each(|rows| table.append_rows(0, ResolvedRows::Present(rows.clone())));
        check_primary_key(&self.schema, &table.create_snapshot().parts, first_new_index)
    }
}

impl PendingWrite {
    /// Waits until the write, and every entry that it read, is durable on the home and on a
    /// candidate, and no fence leaves it out. Fails with 40003 if it is not confirmed in time.
    pub async fn wait_for_acknowledgement(self) -> Result<()> {
        let acknowledgement = async {
            let durability = self.copy.wait_until(|state| self.check_durability(state).into());
            wait_for_candidate(&self.copy, self.get_timeout(), durability).await.unwrap_or_else(
                |_| {
                    let names = self
                        .context
                        .format_names(self.copy.read_state().fragment.candidates.clone());
                    Err(format!("no replica ({names}) confirmed it in time"))
                },
            )?;
            let report = record_confirmed_write(&self.context, &self.copy, self.position);
            tokio::join!(biased; self.wait_for_fences(), report);
            Ok(())
        };
        let result = tokio::select! {
            biased;
            () = self.context.shutdown.cancelled() => Err("the node is shutting down".to_owned()),
            result = acknowledgement => result,
        };
        result.map_err(|cause| {
            Error::new(
                SqlState::OUTCOME_UNKNOWN,
                format!("the outcome of the write is unknown: {cause}"),
            )
        })
    }

    /// Returns `error` once the entries that the key check read are acknowledged. Until then, no query
    /// sees the row that has the key, and a crash may lose it.
    async fn confirm_key_violation(self, error: Error) -> Error {
        match self.wait_for_acknowledgement().await {
            Ok(()) => error,
            Err(_) => create_refusal(
                "the write was not applied: its primary key check depends on an earlier write \
                 whose outcome is still unknown",
            ),
        }
    }

    /// Returns the error of a write that conflicts with an undecided one to `tables`.
    async fn wait_for_conflicting_write(self, tables: &[TableId]) -> Error {
        let (context, copy) = (self.context.clone(), self.copy.clone());
        // Only a confirmed entry is awaited, and the conflicting one may still be pending.
        if self.wait_for_acknowledgement().await.is_ok()
            && wait_for_outcomes(&context, &copy, tables).await
        {
            let message = "could not serialize access due to a concurrent write to several homes";
            return Error::new(SqlState::SERIALIZATION_FAILURE, message);
        }
        create_undecided_error(&context, copy.home).add_context("the write was not applied")
    }

    fn get_timeout(&self) -> Duration {
        let state = self.copy.read_state();
        let byte_count = state.count_pending_bytes();
        let peers = state.fragment.candidates.iter();
        let transfer_time =
            peers.map(|&peer| self.context.estimate_transfer_time(peer, byte_count));
        CONFIRMATION_TIMEOUT
            + self.context.get_max_lease()
            + transfer_time.max().unwrap_or_default() * 3
    }

    fn check_durability(&self, state: &CopyState) -> Option<Result<(), String>> {
        if state.log.synced_sequence < self.position.sequence {
            return state.log.error.as_ref().map(|error| Err(error.message.clone()));
        }
        (state.fragment.position >= self.position).then_some(Ok(()))
    }

    async fn wait_for_fences(&self) {
        {
            let state = self.copy.read_state();
            self.copy.fences.update_value(|fences| fences.advance_pins(&state, self.position));
        }
        let check = |fences: &Fences| {
            let expiry = fences.find_blocking_expiry(self.position, Some(&self.tables));
            expiry.map_or(Readiness::Ready(()), Readiness::PendingUntil)
        };
        self.copy.fences.wait_until(check).await;
        self.copy.wait_until(|state| self.check_untracked_fences(state)).await;
    }

    fn check_untracked_fences(&self, state: &CopyState) -> Readiness<()> {
        let own_expiry = self.copy.fences.read_value().untracked_expiry;
        let expiry = state.get_home().find_untracked_expiry(self.position).max(Some(own_expiry));
        let expiry = expiry.filter(|&expiry| expiry > Instant::now());
        expiry.map_or(Readiness::Ready(()), Readiness::PendingUntil)
    }
}

//! Turns the changed rows of a transaction into distributed files and catalog changes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::{
    CatalogChange, CatalogSnapshot, ReplicatedChange, Run, RunFile, WindowState,
};
use cutwise_runtime::{PlantedFault, is_fault_planted};
use cutwise_segment::TableSnapshot;
use cutwise_types::{Batch, Column, Error, NodeSet, Result, SqlState, TableId, TableSchema};
use tokio::time::{Instant, sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::content::RunContent;
use crate::distribution::{DistributionReport, are_files_inline};
use crate::{READ_LEASE, ReplicatedStore, TableContent};

/// The limits of all replicated tables together. A 2 Mbit/s link carries the first in 34 s.
pub const MAX_STORED_BYTES: usize = 8 << 20;
pub const MAX_MEMORY_BYTES: usize = 64 << 20;
/// From this many runs on, a small write merges the latest ones into its own.
const MERGE_RUN_COUNT: usize = 16;
const MIN_MERGED_BYTES: usize = 32 << 10;
/// A larger write merges nothing, so that a concurrent write does not change its file.
const MAX_MERGING_WRITE_BYTES: usize = 256 << 10;
const MIN_DISTRIBUTION_TIME: Duration = Duration::from_secs(5);
/// Background traffic can get as little as this share of a link.
const MIN_LINK_SHARE: f64 = 0.1;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The next version of a table.
pub struct TableWrite {
    table_name: String,
    kept_run_count: usize,
    /// `None` if the kept runs are the whole table.
    run: Option<(Run, Bytes)>,
}

pub fn create_size_error(table_name: &str) -> Error {
    let message = format!(
        "with this write to \"{table_name}\", the replicated tables would exceed their limit of {} \
         MiB compressed or {} MiB in memory, all together; use a table with fragments",
        MAX_STORED_BYTES >> 20,
        MAX_MEMORY_BYTES >> 20
    );
    Error::new(SqlState::LIMIT_EXCEEDED, message)
}

/// Returns the stored bytes and the memory of all replicated tables.
fn measure_tables(catalog: &CatalogSnapshot) -> (usize, usize) {
    let runs = catalog.replicated.tables.values().flat_map(|table| &table.version.runs);
    runs.fold((0, 0), |sum, (_, run)| (sum.0 + run.file.byte_count, sum.1 + run.memory_bytes))
}

fn read_rows(schema: &TableSchema, rows: &TableSnapshot, first_row_id: u64) -> Result<Batch> {
    let indexes = Vec::from_iter(0..schema.columns.len());
    let parts = rows.select_rows_from(first_row_id).parts.into_iter();
    let batches = parts.map(|part| part.read_live(&indexes, 0..part.row_count()));
    let mut batch = Batch::concatenate(indexes.len(), &batches.collect::<Result<Vec<_>>>()?);
    for index in indexes.into_iter().filter(|&index| schema.columns[index].is_dropped()) {
        batch.columns[index] = Arc::new(Column::nulls(batch.row_count));
    }
    Ok(batch)
}

impl TableWrite {
    /// `rows` are those of `base` without the deleted ones, and then the inserted ones. `base` is
    /// `None` for a new table. With `must_rewrite`, the write leaves no deleted row in a file.
    pub fn new(
        schema: &TableSchema,
        base: Option<&TableContent>,
        rows: &TableSnapshot,
        staged_version: u64,
        must_rewrite: bool,
    ) -> Result<Self> {
        let (mut kept_run_count, mut first_row_id) = (0, 0);
        let mut deleted_ids = roaring::RoaringTreemap::new();
        if let Some(base) = base.filter(|_| !must_rewrite) {
            kept_run_count = choose_kept_run_count(schema, base, rows)?;
            let first_merged_run = base.version.runs.get(kept_run_count);
            first_row_id = first_merged_run.map_or(base.version.next_row_id, |run| run.0);
            deleted_ids = base.snapshot.list_live_row_ids() - rows.list_live_row_ids();
            base.runs[kept_run_count..].iter().for_each(|(_, run)| deleted_ids |= &run.deleted_ids);
            deleted_ids.remove_range(first_row_id..);
        }
        let content = RunContent { rows: read_rows(schema, rows, first_row_id)?, deleted_ids };
        let run = (!content.rows.is_empty() || !content.deleted_ids.is_empty()).then(|| {
            let bytes = content.encode_file();
            let file =
                RunFile { staged_version, checksum: xxh3_64(&bytes), byte_count: bytes.len() };
            let memory_bytes =
                content.rows.count_referenced_bytes() + content.deleted_ids.serialized_size();
            (Run { file, row_count: content.rows.row_count as u64, memory_bytes }, bytes)
        });
        Ok(Self { table_name: schema.name.clone(), kept_run_count, run })
    }

    pub fn to_change(&self) -> CatalogChange {
        let (table_name, kept_run_count) = (self.table_name.clone(), self.kept_run_count);
        let run = self.run.as_ref().map(|(run, _)| *run);
        ReplicatedChange::Write { table_name, kept_run_count, run }.into()
    }

    /// Fails with 54000 if the tables grow beyond their limits from `old` to `new`, which has this write.
    pub fn check_size(&self, old: &CatalogSnapshot, new: &CatalogSnapshot) -> Result<()> {
        let (old, new) = (measure_tables(old), measure_tables(new));
        match new.0 > old.0.max(MAX_STORED_BYTES) || new.1 > old.1.max(MAX_MEMORY_BYTES) {
            true => Err(create_size_error(&self.table_name)),
            false => Ok(()),
        }
    }
}

/// The rows of the other runs get new ids, which fails a concurrent transaction that deletes one.
fn choose_kept_run_count(
    schema: &TableSchema,
    base: &TableContent,
    rows: &TableSnapshot,
) -> Result<usize> {
    let (runs, next_row_id) = (&base.version.runs, base.version.next_row_id);
    let remaining_count = rows.select_row_range(0..next_row_id).count_live_rows();
    let deleted_count = base.version.count_stored_rows() - remaining_count;
    let stored_bytes: usize = runs.iter().map(|(_, run)| run.memory_bytes).sum();
    let is_worth_rewriting = stored_bytes > MIN_MERGED_BYTES && deleted_count > remaining_count;
    if remaining_count == 0 || is_worth_rewriting {
        return Ok(0);
    }
    let mut merged_bytes = read_rows(schema, rows, next_row_id)?.count_referenced_bytes();
    let mut kept_count = runs.len();
    if kept_count >= MERGE_RUN_COUNT && merged_bytes <= MAX_MERGING_WRITE_BYTES {
        for (_, run) in runs.iter().rev() {
            if run.memory_bytes > MIN_MERGED_BYTES.max(2 * merged_bytes) {
                break;
            }
            (kept_count, merged_bytes) = (kept_count - 1, merged_bytes + run.memory_bytes);
        }
    }
    Ok(kept_count)
}

impl ReplicatedStore {
    /// Returns a current catalog in which the window of none of `tables` is closed. Fails with 57P03.
    pub async fn open_windows(
        &self,
        tables: &[TableId],
        deadline: Instant,
    ) -> Result<Arc<CatalogSnapshot>> {
        let mut catalog = self.confirm_catalog(Duration::ZERO, deadline).await?;
        loop {
            let closed_tables = list_tables_in_state(&catalog, tables, WindowState::Closed);
            if closed_tables.is_empty() {
                return Ok(catalog);
            }
            let changes =
                closed_tables.into_iter().map(|id| ReplicatedChange::OpenWindow(id).into());
            catalog = self.catalog.propose(CatalogChange::Batch(changes.collect())).await?;
        }
    }

    /// Returns when `writes` may commit on `catalog`, a result of [`Self::open_windows`] for `tables`:
    /// their files are durable on a majority of the voters, and no node relies on a closed window.
    /// Fails with 57P03.
    pub async fn stage_writes(
        self: &Arc<Self>,
        catalog: &CatalogSnapshot,
        tables: &[TableId],
        writes: &[TableWrite],
        unavailable_timeout: Duration,
    ) -> Result<()> {
        let start_time = Instant::now();
        let entries =
            Vec::from_iter(writes.iter().flat_map(|write| &write.run).map(|(run, bytes)| {
                let entry = self.open_entry(run.file);
                entry.accept_bytes(bytes);
                entry
            }));
        let byte_count: usize = entries.iter().map(|entry| entry.file.byte_count).sum();
        let rates = catalog.topology.get_links().iter().map(|link| link.get_bytes_per_second());
        let min_rate = MIN_LINK_SHARE * rates.fold(f64::INFINITY, f64::min);
        let time_limit =
            MIN_DISTRIBUTION_TIME + Duration::from_secs_f64(byte_count as f64 / min_rate);
        let (nodes, mut report) = (catalog.topology.list_nodes(), DistributionReport::default());
        let mut refusal_time = None;
        loop {
            let distribution =
                self.distribute_files(catalog.version, tables.to_vec(), &entries, time_limit);
            report.merge(&distribution.await);
            // A query would wait for a node that is still downloading.
            let is_delivered = are_files_inline(&entries)
                || self
                    .mesh
                    .get_link_state()
                    .get_reachable_nodes()
                    .is_subset(&report.complete_nodes)
                || start_time.elapsed() >= time_limit;
            match check_durability(catalog, &report.durable_nodes) {
                Ok(()) if is_delivered => break,
                Ok(()) => {}
                Err(error) => {
                    let deadline =
                        *refusal_time.get_or_insert(Instant::now() + unavailable_timeout);
                    if Instant::now() >= deadline {
                        return Err(error);
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
        if !nodes.is_subset(&report.informed_nodes)
            && !is_fault_planted(PlantedFault::SkippedLeaseWait)
            && !list_tables_in_state(catalog, tables, WindowState::Opening).is_empty()
        {
            // The margin covers clocks that run at different rates.
            sleep_until(start_time + READ_LEASE + READ_LEASE / 8).await;
        }
        Ok(())
    }
}

fn list_tables_in_state(
    catalog: &CatalogSnapshot,
    tables: &[TableId],
    state: WindowState,
) -> Vec<TableId> {
    let has_state =
        |id: &TableId| catalog.replicated.tables.get(id).is_some_and(|table| table.window == state);
    tables.iter().copied().filter(has_state).collect()
}

/// Any side of a partition that has a majority of the voters then has a copy.
fn check_durability(catalog: &CatalogSnapshot, durable_nodes: &NodeSet) -> Result<()> {
    let missing_voters = catalog.voters.difference(durable_nodes);
    let min_copy_count = catalog.topology.list_nodes().len().min(2);
    if 2 * missing_voters.len() < catalog.voters.len() && durable_nodes.len() >= min_copy_count {
        return Ok(());
    }
    let names = Vec::from_iter(missing_voters.iter().map(|voter| catalog.topology.get_name(voter)));
    let message = format!(
        "the rows are not on two disks and a majority of the catalog voters; these voters are \
         unreachable or cannot write to their disks: {}",
        names.join(", ")
    );
    Err(Error::new(SqlState::UNAVAILABLE, message))
}

//! The task that makes a copy durable, with one sync for all entries that arrived meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cutwise_disk::{Disk, FileStamp};
use cutwise_runtime::{PlantedFault, is_fault_planted, run_blocking};
use cutwise_segment::SegmentId;
use cutwise_types::{Error, Position, Result, SqlState, TableId};

use super::LocalCopy;
use super::log_format::{
    Condition, DurableLogBounds, Integrity, Record, Vicinity, append_record, encode_checkpoint,
    get_log_name,
};
use super::state::{CopyState, Role};
use crate::context::Context;
use crate::fragment::Fragment;
use crate::fragment::entry::Entry;

/// A checkpoint replaces the log when the entries exceed this size and that of the last checkpoint.
const MIN_TRUNCATED_BYTES: usize = 512 << 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LogState {
    /// Counts the changes that must become durable.
    pub generation: u64,
    synced_generation: u64,
    /// The sequence number of the last durable entry.
    pub synced_sequence: u64,
    /// The failure of the last write, if no write has succeeded since.
    pub error: Option<Error>,
    /// The fetched rows that no durable checkpoint holds yet.
    pub unsynced_row_count: u64,
    unwritten: Vec<Arc<Entry>>,
    bounds: DurableLogBounds,
    has_unwritten_bounds: bool,
    /// A change becomes durable with the next write.
    pub condition: Condition,
    written_condition: Condition,
    /// A change becomes durable with the next write.
    pub vicinity: Vicinity,
    written_vicinity: Vicinity,
    is_original: bool,
    /// False if the next write must replace the file.
    is_appendable: bool,
    checkpoint_bytes: usize,
    appended_bytes: usize,
}

struct LogBatch {
    checkpoint: Option<Fragment>,
    /// The fetched rows that become durable if there is a checkpoint.
    fetched_row_count: u64,
    entries: Vec<Arc<Entry>>,
    /// The segments of the entries after `confirmed_sequence`.
    pending_segment_ids: BTreeSet<SegmentId>,
    bounds: Option<DurableLogBounds>,
    condition: Option<Condition>,
    vicinity: Option<Vicinity>,
    is_original: bool,
    confirmed_sequence: u64,
    last_sequence: u64,
    generation: u64,
}

/// The segments that the log file may name.
struct LoggedSegments {
    table_segments: BTreeSet<(TableId, SegmentId)>,
    /// Those of unconfirmed entries. Without one of them, a start discards all later entries.
    pending_ids: BTreeSet<SegmentId>,
}

impl LoggedSegments {
    fn from_state(state: &CopyState) -> Self {
        let entries = state.pending.iter().map(|pending| &pending.entry);
        let pending = Vec::from_iter(entries.flat_map(|entry| entry.list_table_segments()));
        Self {
            pending_ids: pending.iter().map(|&(_, id)| id).collect(),
            table_segments: state.fragment.list_table_segments().chain(pending).collect(),
        }
    }

    /// After a failure, the file may have any part of `batch`.
    fn record_write(&mut self, batch: &LogBatch, has_succeeded: bool) {
        if has_succeeded {
            self.pending_ids.clear();
            if batch.checkpoint.is_some() {
                self.table_segments.clear();
            }
        }
        self.pending_ids.extend(&batch.pending_segment_ids);
        self.table_segments.extend(batch.checkpoint.iter().flat_map(Fragment::list_table_segments));
        self.table_segments
            .extend(batch.entries.iter().flat_map(|entry| entry.list_table_segments()));
    }

    /// Lists the segments that a start needs. It needs no row of a dropped table.
    fn list_required_ids(&self, fragment: &Fragment) -> BTreeSet<SegmentId> {
        let segments = self.table_segments.iter();
        let kept = segments.filter(|(table, _)| !fragment.get_table(*table).is_dropped);
        kept.map(|(_, id)| id).chain(&self.pending_ids).copied().collect()
    }
}

impl LogState {
    /// Declares that an intact file of `file_bytes` holds everything so far.
    pub fn adopt_file(&mut self, file_bytes: usize, synced_sequence: u64) {
        self.unwritten.clear();
        self.written_vicinity.clone_from(&self.vicinity);
        (self.is_appendable, self.appended_bytes) = (true, file_bytes);
        (self.synced_generation, self.synced_sequence) = (self.generation, synced_sequence);
    }

    pub fn get_bounds(&self) -> DurableLogBounds {
        self.bounds
    }

    pub fn add_bounds(&mut self, bounds: DurableLogBounds) {
        let merged = self.bounds.merge_with(bounds);
        if merged != self.bounds {
            (self.bounds, self.has_unwritten_bounds) = (merged, true);
            self.generation += 1;
        }
    }

    pub fn raise_watermark(&mut self, watermark: Position) {
        self.add_bounds(DurableLogBounds { watermark, seal_version: None });
    }

    /// A checkpoint makes the change atomic with the entries that it describes.
    pub fn set_integrity(&mut self, integrity: Integrity) {
        if std::mem::replace(&mut self.condition.integrity, integrity) != integrity {
            self.request_checkpoint();
        }
    }

    /// Whether the log is intact, and has not been replaced by a copy of a file since it last
    /// reconciled. It may still have been rolled back to a snapshot of the device.
    pub fn is_original(&self) -> bool {
        self.is_original && self.condition.integrity == Integrity::Intact
    }

    pub fn mark_original(&mut self) {
        if !std::mem::replace(&mut self.is_original, true) {
            self.request_write();
        }
    }

    /// The log has every entry that it must have, whatever it had lost before.
    pub fn mark_reconciled(&mut self) {
        self.set_integrity(Integrity::Intact);
        self.mark_original();
        self.vicinity.unpulled_position = None;
    }

    pub fn set_unwitnessed(&mut self, is_unwitnessed: bool) {
        if std::mem::replace(&mut self.vicinity.is_unwitnessed, is_unwitnessed) != is_unwitnessed {
            self.request_write();
        }
    }

    pub fn request_write(&mut self) {
        self.generation += 1;
    }

    pub fn push_entry(&mut self, entry: Arc<Entry>) {
        self.unwritten.push(entry);
        self.generation += 1;
    }

    pub fn add_fetched_rows(&mut self, row_count: u64) {
        self.unsynced_row_count += row_count;
    }

    pub fn request_checkpoint(&mut self) {
        self.is_appendable = false;
        self.generation += 1;
    }

    pub fn is_synced(&self) -> bool {
        self.synced_generation == self.generation
    }

    pub fn check_health(&self) -> Result<()> {
        self.error.clone().map_or(Ok(()), Err)
    }

    pub fn poll_sync(&self, generation: u64) -> Option<Result<()>> {
        if self.synced_generation >= generation {
            return Some(Ok(()));
        }
        self.error.clone().map(Err)
    }
}

/// The call must precede every change to the loaded `copy`.
pub(crate) fn run_log_writer(
    context: Arc<Context>,
    copy: Arc<LocalCopy>,
) -> impl Future<Output = ()> {
    let logged_segments = LoggedSegments::from_state(&copy.read_state());
    write_batches(context, copy, logged_segments)
}

async fn write_batches(context: Arc<Context>, copy: Arc<LocalCopy>, mut logged: LoggedSegments) {
    loop {
        copy.wait_until(|state| (!state.log.is_synced() || has_finished_fetching(state)).into())
            .await;
        let batch = Arc::new(copy.update_state(take_batch));
        let (disk, name, written_batch) =
            (context.disk.clone(), get_log_name(copy.home), batch.clone());
        let result = run_blocking(move || write_batch(&*disk, &name, &written_batch)).await;
        logged.record_write(&batch, result.is_ok());
        let is_full = result.as_ref().is_err_and(|error| error.state == SqlState::DISK_FULL);
        if is_full {
            context.space.report_failed_write();
            if batch.checkpoint.is_none() {
                // Unlike an append, a checkpoint may use the reserve.
                copy.update_state(|state| state.log.request_checkpoint());
                continue;
            }
        }
        let has_failed = result.is_err();
        copy.update_state(|state| {
            record_result(&mut state.log, &batch, result);
            if let Role::Home(_) = state.role {
                state.handle_sync();
            }
        });
        // If not even the reserve holds a checkpoint, the segments of a dropped table make room for it.
        if is_full || !has_failed && batch.checkpoint.is_some() {
            let required_ids = logged.list_required_ids(&copy.read_state().fragment);
            remove_unused_segments(&copy, required_ids).await;
        }
        if has_failed {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// A deletion may remove the last missing rows, and then no fetch requests the checkpoint.
fn has_finished_fetching(state: &CopyState) -> bool {
    state.log.unsynced_row_count > 0 && state.fragment.count_missing_rows() == 0
}

fn take_batch(state: &mut CopyState) -> LogBatch {
    if has_finished_fetching(state) {
        state.log.request_checkpoint();
    }
    let log = &mut state.log;
    let is_too_long = log.appended_bytes > MIN_TRUNCATED_BYTES.max(log.checkpoint_bytes);
    let needs_checkpoint = !std::mem::replace(&mut log.is_appendable, true) || is_too_long;
    let mut entries = std::mem::take(&mut log.unwritten);
    let mut writes = state.pending.iter().filter(|pending| !pending.entry.is_configuration());
    if needs_checkpoint {
        entries = writes.clone().map(|pending| pending.entry.clone()).collect();
    }
    let confirmed_sequence = state.fragment.position.sequence;
    let needs_bounds = std::mem::take(&mut log.has_unwritten_bounds) || needs_checkpoint;
    let needs_condition = std::mem::replace(&mut log.written_condition, log.condition)
        != log.condition
        || needs_checkpoint;
    let vicinity =
        (log.written_vicinity != log.vicinity || needs_checkpoint).then(|| log.vicinity.clone());
    log.written_vicinity.clone_from(&log.vicinity);
    LogBatch {
        vicinity,
        is_original: log.is_original(),
        checkpoint: needs_checkpoint.then(|| state.fragment.clone()),
        fetched_row_count: log.unsynced_row_count,
        entries,
        pending_segment_ids: writes
            .clone()
            .flat_map(|pending| pending.entry.list_segment_ids())
            .collect(),
        bounds: needs_bounds.then_some(log.bounds),
        condition: needs_condition.then_some(log.condition),
        confirmed_sequence,
        last_sequence: writes.next_back().map_or(confirmed_sequence, |last| last.position.sequence),
        generation: log.generation,
    }
}

/// Returns the number of bytes written.
fn write_batch(disk: &dyn Disk, name: &str, batch: &LogBatch) -> Result<usize> {
    let mut output = batch.checkpoint.as_ref().map(encode_checkpoint).unwrap_or_default();
    if let Some(vicinity) = &batch.vicinity {
        append_record(&mut output, &Record::Vicinity(vicinity.clone()));
    }
    for entry in &batch.entries {
        for set in entry.list_set_references() {
            append_record(&mut output, &Record::IdSet(set.get_content()?.clone()));
        }
        append_record(&mut output, &Record::Entry(entry.clone()));
    }
    if let Some(condition) = batch.condition {
        append_record(&mut output, &Record::Condition(condition));
    }
    append_record(&mut output, &Record::Confirmation(batch.confirmed_sequence));
    if let Some(bounds) = batch.bounds {
        append_record(&mut output, &Record::Bounds(bounds));
    }
    let stamp = batch.is_original.then(|| append_stamp(&mut output, disk));
    if batch.checkpoint.is_some() {
        disk.replace_essential_file(name, &output)?;
        stamp.map_or(Ok(()), |stamp| renew_late_stamp(disk, name, stamp))?;
    } else {
        append_durably(disk, name, &output)?;
    }
    Ok(output.len())
}

pub(super) fn append_stamp(output: &mut Vec<u8>, disk: &dyn Disk) -> FileStamp {
    let stamp = disk.create_stamp();
    append_record(output, &Record::Stamp(stamp));
    stamp
}

/// A replaced file changes last when it is renamed, which may be long after its `stamp`.
pub(super) fn renew_late_stamp(disk: &dyn Disk, name: &str, stamp: FileStamp) -> Result<()> {
    if disk.matches_stamp(name, stamp) {
        return Ok(());
    }
    let mut output = Vec::new();
    append_stamp(&mut output, disk);
    append_durably(disk, name, &output)
}

fn append_durably(disk: &dyn Disk, name: &str, content: &[u8]) -> Result<()> {
    disk.append_to_file(name, content)?;
    if is_fault_planted(PlantedFault::SkippedSync) { Ok(()) } else { disk.sync_file(name) }
}

fn record_result(log: &mut LogState, batch: &LogBatch, result: Result<usize>) {
    match result {
        Ok(byte_count) => {
            log.appended_bytes += byte_count;
            if batch.checkpoint.is_some() {
                (log.checkpoint_bytes, log.appended_bytes) = (byte_count, 0);
                log.unsynced_row_count -= batch.fetched_row_count;
            }
            log.synced_generation = batch.generation;
            log.synced_sequence = batch.last_sequence;
            log.error = None;
        }
        Err(error) => {
            if log.error.is_none() {
                tracing::error!(%error, "cannot write the log");
            }
            log.request_checkpoint();
            log.error = Some(error);
        }
    }
}

/// Lists the segments that the rows in memory or the next records refer to.
pub(crate) fn list_used_segments(state: &CopyState) -> BTreeSet<SegmentId> {
    let entries =
        state.log.unwritten.iter().chain(state.pending.iter().map(|pending| &pending.entry));
    state
        .fragment
        .list_segment_ids()
        .chain(entries.flat_map(|entry| entry.list_segment_ids()))
        .collect()
}

async fn remove_unused_segments(copy: &LocalCopy, mut used_ids: BTreeSet<SegmentId>) {
    let files = copy.segments.lock_files().await;
    let unused_ids = {
        let state = copy.read_state();
        used_ids.extend(list_used_segments(&state));
        copy.segments.unregister_unused(&used_ids)
    };
    copy.segments.remove_files(unused_ids, files).await;
}

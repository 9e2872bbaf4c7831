//! The task that merges the parts of a copy and reclaims dropped tables.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_disk::Disk;
use cutwise_runtime::run_compute_unless;
use cutwise_segment::{Part, PartRows, Segment};
use cutwise_types::{NodeId, Result, TableId};
use tokio::time::Instant;

use super::LocalCopy;
use super::rewrites::RewritePlanner;
use super::scrubber::discard_corrupted_segments;
use super::segment_files::WriteFile;
use super::state::CopyState;
use crate::bulk::MAX_INLINE_BYTES;
use crate::context::Context;
use crate::fragment::compaction::{MergedPart, merge_parts, plan_merge, plan_shrink};
use crate::fragment::table::{StoredPart, Table, count_stored_bytes};
use crate::monitor::Readiness;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A failed merge also waits this many times as long as it took, so that the others get their turn.
const RETRY_TIME_FACTOR: u32 = 10;
/// How often segments with few deleted rows are rewritten, unless the disk is full.
const SHRINK_INTERVAL: Duration = Duration::from_secs(30);
/// A smaller merge takes less time than a switch to another thread.
const MAX_INLINE_ROW_COUNT: usize = 2048;

enum Work {
    Reclaim(TableId),
    /// Has the ids that the inputs span.
    Merge(MergeKind, TableId, Range<u64>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MergeKind {
    Regular,
    Shrink,
    Rewrite,
}

impl Work {
    fn from_parts(kind: MergeKind, table: TableId, parts: &[StoredPart]) -> Self {
        let end = parts[parts.len() - 1].part.next_row_id();
        Self::Merge(kind, table, parts[0].part.first_row_id..end)
    }
}

struct Planner {
    /// The versions of the tables for which no merge was planned.
    compact_tables: BTreeMap<TableId, Weak<Table>>,
    /// When the merges that have failed may run again.
    retry_times: BTreeMap<(MergeKind, TableId), Instant>,
    shrink_time: Instant,
    rewrites: RewritePlanner,
    /// The version of the configuration at the last poll.
    catalog_version: Option<u64>,
    memory: cutwise_runtime::MemoryBudget,
}

pub(crate) async fn run_compactor(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let mut planner = Planner {
        compact_tables: BTreeMap::new(),
        retry_times: BTreeMap::new(),
        shrink_time: Instant::now() + SHRINK_INTERVAL,
        rewrites: RewritePlanner::new(),
        catalog_version: None,
        memory: context.mesh.open_memory_account(),
    };
    loop {
        match copy.wait_until(|state| planner.poll_work(&context, copy.home, state)).await {
            Work::Reclaim(table) => copy.update_state(|state| {
                state.replace_table(table, state.fragment.get_table(table).create_tombstone())
            }),
            Work::Merge(kind, table, row_ids) => {
                let _guard = copy.merge_lock.lock().await;
                let parts = copy.read_state().fragment.get_table(table).list_parts_in(row_ids);
                let start_time = Instant::now();
                if let Err(error) = run_merge(&context, &copy, table, parts).await {
                    tracing::warn!(%error, "cannot compact a table");
                    discard_corrupted_segments(&copy, &[table]);
                    let delay = RETRY_INTERVAL.max(start_time.elapsed() * RETRY_TIME_FACTOR);
                    planner.retry_times.insert((kind, table), Instant::now() + delay);
                }
            }
        }
        tokio::task::coop::consume_budget().await;
    }
}

impl Planner {
    fn poll_work(&mut self, context: &Context, home: NodeId, state: &CopyState) -> Readiness<Work> {
        let (configuration, now) = (context.get_configuration(), Instant::now());
        let mut tables = state.fragment.tables.iter().filter(|(_, table)| !table.is_dropped);
        if let Some((&id, _)) = tables.find(|(id, _)| configuration.is_table_dropped(home, **id)) {
            return Readiness::Ready(Work::Reclaim(id));
        }
        self.retry_times.retain(|_, time| *time > now);
        let remainder = context.space.get_remainder();
        // A merge frees no space, and needs room for its output.
        let mut work = if remainder.is_none() { self.find_merge(state) } else { None };
        if work.is_none() && (remainder.is_some() || self.shrink_time <= now) {
            work = self.find_shrink(state, remainder.unwrap_or(u64::MAX));
            self.shrink_time = if work.is_some() { now } else { now + SHRINK_INTERVAL };
        }
        if self.catalog_version.replace(configuration.version) != Some(configuration.version) {
            self.rewrites.schedule_check();
        }
        let may_rewrite = remainder.is_none()
            && self.retry_times.keys().all(|(kind, _)| *kind != MergeKind::Rewrite);
        if work.is_none() && may_rewrite {
            work =
                self.rewrites.find_rewrite(&configuration, &state.fragment).map(|(id, index)| {
                    Work::from_parts(
                        MergeKind::Rewrite,
                        id,
                        &state.fragment.tables[&id].parts[index..=index],
                    )
                });
        }
        let times = self.retry_times.values().copied();
        let times = times.chain(self.rewrites.check_time.filter(|_| may_rewrite));
        let poll_time = times.fold(self.shrink_time, Instant::min);
        work.map_or(Readiness::PendingUntil(poll_time), Readiness::Ready)
    }

    fn find_merge(&mut self, state: &CopyState) -> Option<Work> {
        state.fragment.tables.iter().find_map(|(&id, table)| {
            let compact_table = self.compact_tables.get(&id);
            if compact_table.is_some_and(|compact| compact.as_ptr() == Arc::as_ptr(table))
                || self.retry_times.contains_key(&(MergeKind::Regular, id))
            {
                return None;
            }
            self.rewrites.schedule_check();
            let run = plan_merge(table, &self.memory);
            if run.is_none() {
                self.compact_tables.insert(id, Arc::downgrade(table));
            }
            Some(Work::from_parts(MergeKind::Regular, id, &table.parts[run?]))
        })
    }

    fn find_shrink(&self, state: &CopyState, max_bytes: u64) -> Option<Work> {
        let tables = state.fragment.tables.iter();
        let mut due_tables =
            tables.filter(|(id, _)| !self.retry_times.contains_key(&(MergeKind::Shrink, **id)));
        due_tables.find_map(|(&id, table)| {
            let index = plan_shrink(table, max_bytes)?;
            Some(Work::from_parts(MergeKind::Shrink, id, &table.parts[index..=index]))
        })
    }
}

/// Returns whether the output has replaced `parts`. The caller holds [`LocalCopy::merge_lock`].
pub(crate) async fn run_merge(
    context: &Context,
    copy: &LocalCopy,
    table: TableId,
    parts: Vec<StoredPart>,
) -> Result<bool> {
    let time_column = context.get_configuration().find_time_column(table);
    let has_segment_input =
        parts.iter().any(|stored| matches!(stored.part.rows, PartRows::Segment(_)));
    let is_rewrite = has_segment_input && parts.len() == 1;
    let indexed_columns: Vec<_> = parts.iter().flat_map(list_indexed_columns).collect();
    let row_count: usize = parts.iter().map(|stored| stored.part.row_count()).sum();
    let byte_count: usize = parts.iter().map(|stored| count_stored_bytes(&stored.part)).sum();
    let is_inline =
        !has_segment_input && row_count <= MAX_INLINE_ROW_COUNT && byte_count <= MAX_INLINE_BYTES;
    let merge_guard = if has_segment_input { Some(context.merge_lock.lock().await) } else { None };
    let memory = context.mesh.open_memory_account();
    let merged =
        run_compute_unless(is_inline, move || merge_parts(&parts, time_column, &memory)).await?;
    drop(merge_guard);
    let mut held_segment = None;
    let merged = match merged {
        None => return Ok(false),
        Some(MergedPart::Memory(stored)) => stored,
        Some(MergedPart::Segment { first_row_id, bytes }) => {
            let write_file: WriteFile =
                match is_rewrite && context.space.admits_rewrite(bytes.len()) {
                    true => Disk::replace_essential_file,
                    false => Disk::replace_file,
                };
            let segment =
                held_segment.insert(copy.segments.store_segment_with(write_file, bytes).await?);
            // Otherwise key lookups would scan the new segment until the indexer has reached it.
            for columns in indexed_columns {
                if segment.has_unordered_keys(&columns) {
                    copy.segments.build_index(segment, &columns).await;
                }
            }
            let rows = PartRows::Segment(Segment::clone(segment));
            StoredPart { part: Part { first_row_id, rows, deleted: None }, erased_row_count: 0 }
        }
    };
    Ok(copy.update_state(|state| {
        // This fails only if the table changed meanwhile, and then the next plan differs.
        let is_installed = state.fragment.get_table_mut(table).install_part(merged);
        if has_segment_input || held_segment.is_some() {
            state.log.request_checkpoint();
        }
        is_installed
    }))
}

fn list_indexed_columns(stored: &StoredPart) -> Vec<Vec<usize>> {
    match &stored.part.rows {
        PartRows::Segment(segment) => segment.list_indexed_columns(),
        PartRows::Memory(_) => Vec::new(),
    }
}

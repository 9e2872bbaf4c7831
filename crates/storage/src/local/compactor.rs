//! The task that merges the parts of a copy and reclaims dropped tables.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cutwise_runtime::{run_compute, run_compute_unless};
use cutwise_segment::{Part, PartRows, Segment};
use cutwise_types::{NodeId, Result, TableId};
use tokio::time::Instant;

use super::LocalCopy;
use super::scrubber::discard_corrupted_segments;
use super::state::CopyState;
use crate::context::Context;
use crate::fragment::compaction::{merge_parts, plan_merge, plan_shrink};
use crate::fragment::table::{StoredPart, Table};
use crate::monitor::Readiness;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often segments with few deleted rows are rewritten, unless the disk is full.
const SHRINK_INTERVAL: Duration = Duration::from_secs(30);
/// A smaller merge takes less time than a switch to another thread.
const MAX_INLINE_ROW_COUNT: usize = 2048;

enum Work {
    Reclaim(TableId),
    Merge(TableId, Vec<StoredPart>),
}

pub(crate) async fn run_compactor(context: Arc<Context>, copy: Arc<LocalCopy>) {
    // The versions of the tables for which no merge was planned.
    let mut compact_tables = BTreeMap::new();
    let mut shrink_time = Instant::now() + SHRINK_INTERVAL;
    loop {
        let poll_work = |state: &CopyState| {
            let mut work = find_work(&context, copy.home, state, &mut compact_tables);
            let remainder = context.space.get_remainder();
            if work.is_none() && (remainder.is_some() || shrink_time <= Instant::now()) {
                work = find_shrink(state, remainder.unwrap_or(u64::MAX));
                shrink_time =
                    Instant::now() + if work.is_some() { Duration::ZERO } else { SHRINK_INTERVAL };
            }
            work.map_or(Readiness::PendingUntil(shrink_time), Readiness::Ready)
        };
        match copy.wait_until(poll_work).await {
            Work::Reclaim(table) => copy.update_state(|state| {
                *state.fragment.get_table_mut(table) = Table::create_tombstone();
                state.log.request_checkpoint();
            }),
            Work::Merge(table, parts) => {
                if let Err(error) = run_merge(&copy, table, parts).await {
                    tracing::warn!(%error, "cannot compact a table");
                    discard_corrupted_segments(&copy, &[table]);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
        tokio::task::coop::consume_budget().await;
    }
}

fn find_work(
    context: &Context,
    home: NodeId,
    state: &CopyState,
    compact_tables: &mut BTreeMap<TableId, Weak<Table>>,
) -> Option<Work> {
    let configuration = context.get_configuration();
    state.fragment.tables.iter().filter(|(_, table)| !table.is_dropped).find_map(|(&id, table)| {
        if configuration.is_table_dropped(home, id) {
            return Some(Work::Reclaim(id));
        }
        // A merge frees no space, and needs room for its output.
        if context.space.is_full()
            || compact_tables.get(&id).is_some_and(|compact| compact.as_ptr() == Arc::as_ptr(table))
        {
            return None;
        }
        let run = plan_merge(table);
        if run.is_none() {
            compact_tables.insert(id, Arc::downgrade(table));
        }
        Some(Work::Merge(id, table.parts[run?].to_vec()))
    })
}

fn find_shrink(state: &CopyState, max_bytes: u64) -> Option<Work> {
    state.fragment.tables.iter().find_map(|(&id, table)| {
        Some(Work::Merge(id, vec![table.parts[plan_shrink(table, max_bytes)?].clone()]))
    })
}

async fn run_merge(copy: &LocalCopy, table: TableId, parts: Vec<StoredPart>) -> Result<()> {
    let has_segment_input =
        parts.iter().any(|stored| matches!(stored.part.rows, PartRows::Segment(_)));
    let indexed_columns: Vec<_> = parts.iter().flat_map(list_indexed_columns).collect();
    let row_count: usize = parts.iter().map(|stored| stored.part.row_count()).sum();
    let rows =
        run_compute_unless(row_count <= MAX_INLINE_ROW_COUNT, move || merge_parts(&parts)).await?;
    let mut held_segment = None;
    let merged = if rows.should_flush() {
        let first_row_id = rows.row_ids[0];
        let bytes =
            run_compute(move || Ok(Segment::encode_with_row_ids(&rows.batch, &rows.row_ids)))
                .await?;
        let segment = held_segment.insert(copy.segments.store_segment(bytes).await?);
        // Otherwise key lookups would scan the new segment until the indexer has reached it.
        for columns in indexed_columns {
            if segment.has_unordered_keys(&columns) {
                copy.segments.build_index(segment, &columns).await;
            }
        }
        let rows = PartRows::Segment(Segment::clone(segment));
        StoredPart { part: Part { first_row_id, rows, deleted: None }, erased_row_count: 0 }
    } else {
        rows.fill_gaps()
    };
    copy.update_state(|state| {
        // This fails only if the table changed meanwhile, and then the next plan differs.
        state.fragment.get_table_mut(table).install_part(merged);
        if has_segment_input || held_segment.is_some() {
            state.log.request_checkpoint();
        }
    });
    Ok(())
}

fn list_indexed_columns(stored: &StoredPart) -> Vec<Vec<usize>> {
    match &stored.part.rows {
        PartRows::Segment(segment) => segment.list_indexed_columns(),
        PartRows::Memory(_) => Vec::new(),
    }
}

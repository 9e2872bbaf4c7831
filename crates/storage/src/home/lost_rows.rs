//! Rows that the log has, but whose values are on no disk. Their tables stay unreadable until an
//! operator accepts the loss, which deletes those rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_runtime::align_interval;
use cutwise_transport::Class;
use cutwise_types::{Result, TableId};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::acceptance::{ACCEPTANCE_FILE, POLL_INTERVAL, log_unused_file, take_acceptance_file};
use crate::context::{CALL_TIMEOUT, Context};
use crate::fragment::entry::{Change, Entry, TableChange};
use crate::fragment::row_ids::RowIdSet;
use crate::fragment::table::{Table, get_span};
use crate::local::LocalCopy;
use crate::local::scrubber::discard_corrupted_segments;
use crate::protocol::Request;
use crate::write::lock_when_writable;

const SEARCH_INTERVAL: Duration = Duration::from_secs(5);

/// For each table, ranges of ids in which every live row is lost.
type LostRows = BTreeMap<TableId, RowIdSet>;

/// Reports lost rows, and deletes them once the acceptance file follows the report.
pub(super) async fn watch_lost_rows(
    context: &Context,
    copy: &LocalCopy,
    write_lock: &Arc<Mutex<()>>,
) {
    let (mut reported_rows, mut search_time) = (LostRows::new(), Instant::now());
    let mut missing_count = 0;
    loop {
        sleep(align_interval(POLL_INTERVAL)).await;
        let mut removal = take_acceptance_file(context).await;
        if removal == Ok(true) {
            let rows = std::mem::take(&mut reported_rows);
            if !rows.is_empty() && find_lost_rows(context, copy).await.as_ref() == Ok(&rows) {
                removal = Ok(false);
                match delete_rows(context, copy, write_lock, rows).await {
                    Ok(()) => {
                        tracing::warn!("deleting the lost rows, as {ACCEPTANCE_FILE} requests")
                    }
                    Err(error) => tracing::error!(%error, "cannot delete the lost rows"),
                }
            }
        }
        log_unused_file(removal);
        if search_time.elapsed() < SEARCH_INTERVAL || count_rows(copy, &reported_rows) > 0 {
            continue;
        }
        let previous_count =
            std::mem::replace(&mut missing_count, copy.read_state().fragment.count_missing_rows());
        reported_rows = match missing_count == previous_count {
            true => find_lost_rows(context, copy).await.unwrap_or_default(),
            false => LostRows::new(),
        };
        search_time = Instant::now();
        if !reported_rows.is_empty() {
            log_unused_file(take_acceptance_file(context).await);
            tracing::error!(
                row_count = count_rows(copy, &reported_rows),
                "this node has lost acknowledged rows that no running node has; start a node with a \
                 copy of them, or create the file {ACCEPTANCE_FILE} to continue without them"
            );
        }
    }
}

/// Returns the ranges of ids in which `copy` has the values of all live rows of `table`.
pub(crate) fn list_stored_ids(copy: &LocalCopy, table: TableId) -> Result<RowIdSet> {
    discard_corrupted_segments(copy, &[table]);
    Ok(list_part_ids(&copy.read_state().get_latest_fragment()?.get_table(table)))
}

fn list_part_ids(table: &Table) -> RowIdSet {
    table.parts.iter().map(|stored| get_span(&stored.part)).collect()
}

fn count_rows(copy: &LocalCopy, rows: &LostRows) -> u64 {
    let count_table_rows = |(&id, row_ids): (&TableId, &RowIdSet)| {
        let table = copy.read_state().fragment.get_table(id);
        let spans = row_ids.intersect_span(0..u64::MAX);
        let ranges = spans.flat_map(|span| table.missing.intersect_span(span));
        ranges.map(|range| range.end - range.start).sum::<u64>()
    };
    rows.iter().map(count_table_rows).sum()
}

/// Fails if a reachable node does not reply, or a neighbour or candidate that is not declared lost.
async fn find_lost_rows(context: &Context, copy: &LocalCopy) -> Result<LostRows> {
    let (fragment, mut lost_rows) = (copy.read_state().fragment.clone(), LostRows::new());
    for (&id, table) in fragment.tables.iter().filter(|(_, table)| !table.missing.is_empty()) {
        let mut nodes = context.list_known_candidates(copy.home, &fragment);
        nodes.extend(context.list_neighbours(copy.home));
        // A former candidate may be anywhere.
        nodes.extend(context.mesh.get_link_state().get_reachable_nodes().iter());
        nodes.retain(|&node| node != copy.home && !context.is_lost(node));
        let (mut row_ids, mut nodes) =
            (RowIdSet::from_span(0..table.next_row_id, None), nodes.into_iter());
        loop {
            let table = copy.read_state().fragment.get_table(id);
            row_ids.remove_set(&list_part_ids(&table));
            row_ids = (row_ids.intersect_span(0..u64::MAX))
                .filter(|span| table.missing.intersect_span(span.clone()).next().is_some())
                .collect();
            let Some(node) = nodes.next().filter(|_| !row_ids.is_empty()) else { break };
            let request = Request::ListStoredIds(id);
            let reply = context.call_peer(node, copy.home, request, Class::Write, CALL_TIMEOUT);
            row_ids.remove_set(&reply.await?);
        }
        // Later insertions must not change the result.
        let trim_span = |span| {
            let ranges = table.missing.intersect_span(span);
            Some(ranges.clone().next()?.start..ranges.last()?.end)
        };
        let row_ids: RowIdSet = row_ids.intersect_span(0..u64::MAX).filter_map(trim_span).collect();
        if !row_ids.is_empty() {
            lost_rows.insert(id, row_ids);
        }
    }
    Ok(lost_rows)
}

async fn delete_rows(
    context: &Context,
    copy: &LocalCopy,
    write_lock: &Arc<Mutex<()>>,
    rows: LostRows,
) -> Result<()> {
    let _lock = lock_when_writable(context, copy, write_lock.clone()).await?;
    let changes = rows.into_iter().map(|(table, deleted)| TableChange {
        table,
        deleted,
        inserted: Vec::new(),
    });
    copy.update_state(|state| state.handle_write(Entry::from(Change::Write(changes.collect()))));
    Ok(())
}

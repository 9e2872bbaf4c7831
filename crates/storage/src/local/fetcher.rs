//! Fetching of missing rows and staged segments from other copies, and the serving side of it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{run_blocking, run_compute};
use cutwise_segment::SegmentId;
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Result, TableId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::LocalCopy;
use super::scrubber::discard_corrupted_segments;
use super::segment_files::HeldSegment;
use super::sources::SourceSearch;
use super::state::CopyState;
use crate::context::{Backoff, Context, create_refusal};
use crate::fragment::compaction::{MergedRows, count_columns};
use crate::fragment::image::PartImage;
use crate::fragment::table::{StoredPart, count_stored_bytes, get_span};
use crate::protocol::Request;
use crate::space::create_full_disk_error;

const CHUNK_BYTES: usize = 32 << 10;
/// A chunk takes about 0.1 ms, and level 3 saves only 1% more.
const ZSTD_LEVEL: i32 = 1;
/// Enough to fill a link of 100 Mbit/s with a round trip of 20 ms.
const CHUNK_WINDOW: usize = 8;
/// The approximate size of the rows in one reply, when a whole segment does not fit.
const SLICE_BYTES: usize = 128 << 10;
/// So few missing rows are fetched at write priority, because a query may be waiting for them.
const MAX_URGENT_ROW_COUNT: u64 = 10_000;
const URGENT_TIMEOUT: Duration = Duration::from_millis(750);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowRequest {
    /// Copies that were seeded from different files have different values under equal row ids.
    seed_checksum: u64,
    /// So do two histories that used the same incarnation number.
    incarnation_id: Option<u64>,
    table: TableId,
    row_id: u64,
    /// The row ids around `row_id` that are in none of the requester's parts.
    gap: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentChunk {
    segment_bytes: usize,
    compressed_content: Bytes,
}

impl SegmentChunk {
    fn decompress_content(&self) -> Result<Vec<u8>> {
        zstd::bulk::decompress(&self.compressed_content, CHUNK_BYTES).map_err(|error| {
            Error::corrupted(format!("a chunk of a segment is malformed: {error}"))
        })
    }
}

pub(crate) async fn run_fetcher(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let (mut backoff, mut search) = (Backoff::new(MAX_RETRY_DELAY), SourceSearch::default());
    'rows: loop {
        let (request, class, candidates) =
            copy.wait_until(|state| plan_fetch(&context, copy.home, state).into()).await;
        for source in search.list_sources(&context, copy.home, &candidates) {
            match fetch_rows(&context, &copy, source, &request, class).await {
                Ok(()) => {
                    search.record_success(source);
                    backoff.reset_delay();
                    continue 'rows;
                }
                Err(error) => tracing::debug!(%error, ?source, "cannot fetch missing rows"),
            }
        }
        backoff.wait_for_retry().await;
    }
}

/// Prepares `tables` for a read: discards their corrupted segments, and waits briefly while one
/// lacks only a few rows, which is faster than failing over.
pub(crate) async fn prepare_tables(copy: &LocalCopy, tables: &[TableId]) {
    discard_corrupted_segments(copy, tables);
    let has_no_urgent_rows = |state: &CopyState| {
        let stored_tables = tables.iter().filter_map(|table| state.fragment.tables.get(table));
        let mut missing_counts = stored_tables.map(|table| table.missing.count_ids());
        missing_counts.all(|count| count == 0 || count > MAX_URGENT_ROW_COUNT).into()
    };
    // After a timeout the caller finds the rows missing, and refuses.
    let _ = tokio::time::timeout(URGENT_TIMEOUT, copy.wait_until::<()>(has_no_urgent_rows)).await;
}

/// Chooses the table with the fewest missing rows, so that most tables become readable early.
fn plan_fetch(
    context: &Context,
    home: NodeId,
    state: &CopyState,
) -> Option<(RowRequest, Class, Vec<NodeId>)> {
    let incomplete = state.fragment.tables.iter().filter(|(_, table)| !table.missing.is_empty());
    let (&table_id, table) = incomplete.min_by_key(|(_, table)| table.missing.count_ids())?;
    if context.space.is_full() {
        return None;
    }
    // A former candidate would otherwise fetch the rows that it has just discarded.
    if home != context.node
        && !context.get_configuration().get_candidates(home).contains(&context.node)
    {
        return None;
    }
    let candidates = context.list_known_candidates(home, &state.fragment);
    let row_id = table.missing.get_first_id()?;
    let (earlier, later) = table.parts.split_at(table.find_part_index(row_id));
    let gap = earlier.last().map_or(0, |stored| stored.part.next_row_id())
        ..later.first().map_or(table.next_row_id, |stored| stored.part.first_row_id);
    let is_urgent = table.missing.count_ids() <= MAX_URGENT_ROW_COUNT;
    let class = if is_urgent { Class::Write } else { Class::Background };
    let seed_checksum = state.fragment.seed_checksum;
    let incarnation_id = state.fragment.lineage.find_incarnation_id(row_id);
    let request = RowRequest { seed_checksum, incarnation_id, table: table_id, row_id, gap };
    Some((request, class, candidates))
}

async fn fetch_rows(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    request: &RowRequest,
    class: Class,
) -> Result<()> {
    let timeout = context.get_download_timeout(source, SLICE_BYTES);
    let message = Request::ReadRows(request.clone());
    let image: PartImage = context.call_peer(source, copy.home, message, class, timeout).await?;
    let held_segment = match image.rows.get_segment_id() {
        Some(id) => Some(download_segment(context, copy, source, id).await?),
        None => None,
    };
    let part = image.restore_part(&|id| copy.segments.find_segment(id))?;
    copy.update_state(|state| {
        let table = state.fragment.get_table_mut(request.table);
        let previous_missing_count = table.missing.count_ids();
        if !part.is_ok_and(|part| table.install_part(part)) {
            return Err(create_refusal("the fetched rows no longer fit this copy"));
        }
        state.log.add_fetched_rows(previous_missing_count - table.missing.count_ids());
        if held_segment.is_some() || table.missing.is_empty() {
            state.log.request_checkpoint();
        }
        Ok(())
    })
}

/// Copies a segment from `source` at background priority, unless this copy has it.
pub(crate) async fn download_segment(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    id: SegmentId,
) -> Result<HeldSegment> {
    if let Some(segment) = copy.segments.hold_segment(id) {
        return Ok(segment);
    }
    let _download = copy.segments.download_lock.lock().await;
    if let Some(segment) = copy.segments.hold_segment(id) {
        return Ok(segment);
    }
    let timeout = context.get_download_timeout(source, CHUNK_BYTES * CHUNK_WINDOW);
    let read_chunk = |offset| {
        let request = Request::ReadSegment { id, offset };
        context.call_peer::<SegmentChunk>(source, copy.home, request, Class::Background, timeout)
    };
    let first_chunk = read_chunk(0).await?;
    let disk = context.disk.clone();
    let available_bytes = run_blocking(move || disk.get_available_bytes()).await;
    if context.space.is_full()
        || available_bytes.is_ok_and(|count| count < first_chunk.segment_bytes as u64)
    {
        return Err(create_full_disk_error(context, [context.node]));
    }
    let mut content = first_chunk.decompress_content()?;
    let offsets = (CHUNK_BYTES..first_chunk.segment_bytes).step_by(CHUNK_BYTES);
    let mut chunks = stream::iter(offsets).map(read_chunk).buffered(CHUNK_WINDOW);
    while let Some(chunk) = chunks.try_next().await? {
        content.extend(chunk.decompress_content()?);
    }
    copy.segments.store_segment(content.into()).await
}

pub(crate) fn read_segment_chunk(
    copy: &LocalCopy,
    id: SegmentId,
    offset: usize,
) -> Result<SegmentChunk> {
    let segment = copy.segments.find_segment(id).filter(|segment| offset < segment.count_bytes());
    let segment = segment
        .ok_or_else(|| create_refusal(format!("offset {offset} of segment {id} does not exist")))?;
    let segment_bytes = segment.count_bytes();
    let content = segment.read_range(offset..segment_bytes.min(offset + CHUNK_BYTES))?;
    let compressed = zstd::bulk::compress(&content, ZSTD_LEVEL).expect("zstd compresses any bytes");
    Ok(SegmentChunk { segment_bytes, compressed_content: compressed.into() })
}

/// Returns the part with the requested row if it fits the gap, and otherwise a slice of it.
pub(crate) async fn read_rows(copy: &LocalCopy, request: RowRequest) -> Result<PartImage> {
    let RowRequest { seed_checksum, incarnation_id, table, row_id, gap } = request;
    let fragment = copy.read_state().get_latest_fragment()?;
    if fragment.seed_checksum != seed_checksum {
        return Err(create_refusal("this copy was seeded with other rows"));
    }
    if fragment.lineage.has_conflict(row_id, incarnation_id) {
        return Err(create_refusal(format!("row {row_id} of this copy is from another history")));
    }
    let table = fragment.get_table(table);
    let stored = table.parts.get(table.find_part_index(row_id));
    let stored =
        stored.filter(|stored| stored.part.first_row_id <= row_id && gap.contains(&row_id));
    let mut stored =
        stored.ok_or_else(|| create_refusal(format!("this copy lacks row {row_id}")))?.clone();
    run_compute(move || {
        let span = get_span(&stored.part);
        if span.start < gap.start || span.end > gap.end {
            stored = slice_part(&stored, row_id..gap.end.min(span.end))?;
        }
        Ok(PartImage::from_part(&stored))
    })
    .await
}

/// Returns the first rows of `stored` in `row_ids`, with the deleted ones whose values it still has.
fn slice_part(stored: &StoredPart, row_ids: Range<u64>) -> Result<StoredPart> {
    let part = &stored.part;
    let max_row_count = SLICE_BYTES / count_stored_bytes(part).div_ceil(part.row_count()).max(1);
    let end_id = row_ids.end.min(row_ids.start + max_row_count.max(1) as u64);
    let rows = part.count_rows_before(row_ids.start)..part.count_rows_before(end_id);
    let columns: Vec<usize> = (0..count_columns(part)).collect();
    let mut batch = part.read(&columns, rows.clone())?;
    let mut row_ids = Vec::from_iter(part.list_row_ids(rows.clone()));
    if let Some(live_rows) = part.find_live_rows(rows).filter(|_| stored.erased_row_count > 0) {
        batch = batch.take(&live_rows);
        row_ids = live_rows.iter().map(|&row| row_ids[row as usize]).collect();
    }
    Ok(MergedRows { batch, row_ids }.fill_gaps())
}

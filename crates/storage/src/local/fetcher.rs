//! Fetching of missing rows and staged segments from other copies, and the serving side of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::run_compute;
use cutwise_segment::{PartRows, Segment, SegmentId};
use cutwise_transport::Class;
use cutwise_types::{Error, NodeId, Result, SnapshotId, SqlState, TableId};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::LocalCopy;
use super::scrubber::discard_corrupted_segments;
use super::segment_files::HeldSegment;
use super::snapshots::find_fragment;
use super::sources::SourceSearch;
use super::state::CopyState;
use crate::context::{Backoff, CALL_TIMEOUT, Context, create_refusal};
use crate::fragment::Fragment;
use crate::fragment::compaction::{MergedRows, count_columns};
use crate::fragment::entry::RowsReference;
use crate::fragment::image::PartImage;
use crate::fragment::table::{StoredPart, count_stored_bytes, get_span};
use crate::monitor::Readiness;
use crate::protocol::Request;
use crate::space::{create_full_disk_error, make_room};

const CHUNK_BYTES: usize = 32 << 10;
/// A chunk takes about 0.1 ms, and level 3 saves only 1% more.
const ZSTD_LEVEL: i32 = 1;
/// Enough to fill a link of 100 Mbit/s with a round trip of 20 ms.
const CHUNK_WINDOW: usize = 8;
/// The approximate size of the rows in one reply, when a whole segment does not fit.
const SLICE_BYTES: usize = 128 << 10;
/// Bounds the memory of a slice whose rows compress well.
const MAX_SLICE_VALUE_COUNT: usize = 1 << 20;
/// Bounds a slice of several rows that are far larger than the average of their part.
const MAX_SLICE_BYTES: usize = 4 * SLICE_BYTES;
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
    /// `None` for the current rows.
    pub snapshot: Option<SnapshotId>,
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

/// Works in rounds. A table that no source supplies is skipped for the rest of the round, which ends
/// when the other tables are complete, or have had [`MAX_RETRY_DELAY`].
pub(crate) async fn run_fetcher(context: Arc<Context>, copy: Arc<LocalCopy>) {
    let (mut backoff, mut last_search) = (Backoff::new(MAX_RETRY_DELAY), SourceSearch::default());
    let mut failed_searches: BTreeMap<TableId, SourceSearch> = BTreeMap::new();
    let (mut skipped_tables, mut failure_time) = (BTreeSet::new(), Instant::now());
    'rows: loop {
        let plan_next =
            |state: &CopyState| match plan_fetch(&context, copy.home, state, &skipped_tables) {
                None if skipped_tables.is_empty() => Readiness::Pending,
                plan => Readiness::Ready(plan),
            };
        let Some((request, class, candidates)) = copy.wait_until(plan_next).await else {
            failed_searches.retain(|table, _| skipped_tables.contains(table));
            skipped_tables.clear();
            backoff.wait_for_retry().await;
            continue;
        };
        let mut search =
            failed_searches.remove(&request.table).unwrap_or_else(|| last_search.clone());
        for source in search.list_sources(&context, copy.home, &candidates) {
            match fetch_rows(&context, &copy, source, &request, class).await {
                Ok(()) => {
                    last_search.record_success(source);
                    backoff.reset_delay();
                    if failure_time.elapsed() > MAX_RETRY_DELAY {
                        skipped_tables.clear();
                    }
                    continue 'rows;
                }
                Err(error) => tracing::debug!(%error, ?source, "cannot fetch missing rows"),
            }
        }
        failed_searches.insert(request.table, search);
        skipped_tables.insert(request.table);
        failure_time = Instant::now();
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
    skipped_tables: &BTreeSet<TableId>,
) -> Option<(RowRequest, Class, Vec<NodeId>)> {
    let tables = state.fragment.tables.iter();
    let incomplete =
        tables.filter(|(id, table)| !table.missing.is_empty() && !skipped_tables.contains(id));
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
    let is_urgent = table.missing.count_ids() <= MAX_URGENT_ROW_COUNT;
    let class = if is_urgent { Class::Write } else { Class::Background };
    Some((create_row_request(&state.fragment, table_id)?, class, candidates))
}

/// Returns the request for the first missing row of a table, if it has one.
pub(crate) fn create_row_request(fragment: &Fragment, table_id: TableId) -> Option<RowRequest> {
    let table = fragment.tables.get(&table_id)?;
    let row_id = table.missing.get_first_id()?;
    let (earlier, later) = table.parts.split_at(table.find_part_index(row_id));
    let gap = earlier.last().map_or(0, |stored| stored.part.next_row_id())
        ..later.first().map_or(table.next_row_id, |stored| stored.part.first_row_id);
    let seed_checksum = fragment.seed_checksum;
    let incarnation_id = fragment.lineage.find_incarnation_id(row_id);
    Some(RowRequest { seed_checksum, incarnation_id, table: table_id, row_id, gap, snapshot: None })
}

/// Returns the requested part, and a hold on its segment if it has one.
pub(crate) async fn download_part(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    request: &RowRequest,
    class: Class,
) -> Result<(StoredPart, Option<HeldSegment>)> {
    let timeout = context.get_download_timeout(source, SLICE_BYTES);
    let message = Request::ReadRows(request.clone());
    let image: PartImage = context.call_peer(source, copy.home, message, class, timeout).await?;
    let held_segment = match image.rows.get_segment_id() {
        Some(id) => Some(download_segment(context, copy, source, id).await?),
        None => None,
    };
    let part = image.restore_part(&|id| copy.segments.find_segment(id))?;
    Ok((part.map_err(|_| create_refusal("the fetched segment was discarded"))?, held_segment))
}

async fn fetch_rows(
    context: &Context,
    copy: &LocalCopy,
    source: NodeId,
    request: &RowRequest,
    class: Class,
) -> Result<()> {
    let (part, held_segment) = download_part(context, copy, source, request, class).await?;
    copy.update_state(|state| {
        let table = state.fragment.get_table_mut(request.table);
        let previous_missing_count = table.missing.count_ids();
        if !table.install_part(part) {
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
    if let Some(segment) = copy.segments.hold_intact_segment(id).await? {
        return Ok(segment);
    }
    let _download = copy.segments.download_lock.lock().await;
    if let Some(segment) = copy.segments.hold_intact_segment(id).await? {
        return Ok(segment);
    }
    let timeout = context.get_download_timeout(source, CHUNK_BYTES * CHUNK_WINDOW);
    let read_chunk = |offset| {
        let request = Request::ReadSegment { id, offset };
        context.call_peer::<SegmentChunk>(source, copy.home, request, Class::Write, timeout)
    };
    let first_chunk = read_chunk(0).await?;
    if !make_room(context, first_chunk.segment_bytes).await || context.space.is_full() {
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

/// Returns whether the home reports that it no longer has `segment`.
pub(crate) async fn is_removed_from_home(
    context: &Context,
    home: NodeId,
    segment: &Segment,
) -> bool {
    let request = Request::ReadSegment { id: segment.id(), offset: segment.count_bytes() - 1 };
    let reply =
        context.call_peer::<SegmentChunk>(home, home, request, Class::Background, CALL_TIMEOUT);
    reply.await.is_err_and(|error| error.state == SqlState::UNDEFINED_OBJECT)
}

pub(crate) fn read_segment_chunk(
    copy: &LocalCopy,
    id: SegmentId,
    offset: usize,
) -> Result<SegmentChunk> {
    let segment = copy.segments.find_segment(id).filter(|segment| offset < segment.count_bytes());
    let segment = segment.ok_or_else(|| {
        Error::new(
            SqlState::UNDEFINED_OBJECT,
            format!("offset {offset} of segment {id} does not exist"),
        )
    })?;
    let segment_bytes = segment.count_bytes();
    let content = segment.read_range(offset..segment_bytes.min(offset + CHUNK_BYTES))?;
    let compressed = zstd::bulk::compress(&content, ZSTD_LEVEL).expect("zstd compresses any bytes");
    Ok(SegmentChunk { segment_bytes, compressed_content: compressed.into() })
}

/// Answers the request of `peer`. A large row becomes a segment, which the peer downloads in chunks:
/// one reply would block the link, and each retry would queue another.
pub(crate) async fn serve_rows(
    context: &Context,
    copy: &LocalCopy,
    peer: NodeId,
    request: RowRequest,
) -> Result<PartImage> {
    let image = read_rows(copy, request).await?;
    if !matches!(&image.rows, RowsReference::Inline(bytes) if bytes.len() > MAX_SLICE_BYTES) {
        return Ok(image);
    }
    let encode = move || {
        let stored = image
            .restore_part(&|_| None)?
            .map_err(|_| Error::internal("an inline part has no rows"))?;
        let bytes = match &stored.part.rows {
            PartRows::Memory(batch) if stored.erased_row_count == 0 => Some(Segment::encode(batch)),
            _ => None,
        };
        Ok((stored, bytes))
    };
    let (mut stored, bytes) = run_compute(encode).await?;
    // A full disk may have the only copy of the row, and so still sends it inline.
    if let Some(bytes) = bytes
        && let Ok(segment) = copy.segments.store_segment(bytes).await
    {
        stored.part.rows = PartRows::Segment(Segment::clone(&segment));
        let timeout = context.get_download_timeout(peer, segment.count_bytes());
        context.spawn_task(async move {
            tokio::time::sleep(timeout).await;
            drop(segment);
        });
    }
    run_compute(move || Ok(PartImage::from_part(&stored))).await
}

/// Returns the part with the requested row if it fits the gap, and otherwise a slice of it.
async fn read_rows(copy: &LocalCopy, request: RowRequest) -> Result<PartImage> {
    let RowRequest { seed_checksum, incarnation_id, table, row_id, gap, snapshot } = request;
    let fragment = match snapshot {
        Some(id) => find_fragment(copy, id)?,
        None => copy.read_state().get_latest_fragment()?,
    };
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
    let stored =
        stored.ok_or_else(|| create_refusal(format!("this copy lacks row {row_id}")))?.clone();
    run_compute(move || {
        let span = get_span(&stored.part);
        if span.start < gap.start || span.end > gap.end {
            return create_slice_image(&stored, row_id..gap.end.min(span.end));
        }
        Ok(PartImage::from_part(&stored))
    })
    .await
}

/// Returns the first rows of `stored` in `row_ids`.
fn create_slice_image(stored: &StoredPart, row_ids: Range<u64>) -> Result<PartImage> {
    let part = &stored.part;
    let max_row_count = (SLICE_BYTES / count_stored_bytes(part).div_ceil(part.row_count()).max(1))
        .min(MAX_SLICE_VALUE_COUNT / count_columns(part).max(1));
    let mut id_count = (row_ids.end - row_ids.start).min(max_row_count.max(1) as u64);
    loop {
        let image =
            PartImage::from_part(&slice_part(stored, row_ids.start..row_ids.start + id_count)?);
        match &image.rows {
            RowsReference::Inline(bytes) if bytes.len() > MAX_SLICE_BYTES && id_count > 1 => {
                id_count = (id_count / bytes.len().div_ceil(SLICE_BYTES) as u64).max(1);
            }
            _ => return Ok(image),
        }
    }
}

/// Returns the rows of `stored` in `row_ids`, with the deleted ones whose values it still has.
fn slice_part(stored: &StoredPart, row_ids: Range<u64>) -> Result<StoredPart> {
    let part = &stored.part;
    let columns: Vec<usize> = (0..count_columns(part)).collect();
    let (batch, row_ids) =
        part.read_in_id_order(&columns, row_ids, stored.erased_row_count == 0)?;
    Ok(MergedRows { batch, row_ids }.fill_gaps())
}

#[cfg(test)]
mod tests {
    use cutwise_segment::Part;
    use cutwise_types::{Batch, Value, mix_bits};

    use super::*;

    #[test]
    fn slice_of_rows_far_above_the_average_size_is_bounded() {
        let create_row = |row: u64| {
            let words =
                (0..if row < 100 { 2000 } else { 0 }).map(|index| mix_bits(row << 20 | index));
            [Value::Text(String::from_iter(words.map(|word| format!("{word:x}"))).as_str().into())]
        };
        let batch = Batch::from_rows(1, &Vec::from_iter((0..20_000).map(create_row)));
        let rows = PartRows::Segment(Segment::open(Segment::encode(&batch)).unwrap());
        let stored =
            StoredPart { part: Part { first_row_id: 0, rows, deleted: None }, erased_row_count: 0 };
        let image = create_slice_image(&stored, 1..20_000).unwrap();
        assert!(
            matches!(&image.rows, RowsReference::Inline(bytes) if bytes.len() <= MAX_SLICE_BYTES)
        );
        let slice = image.restore_part(&|_| None).unwrap().unwrap().part;
        assert_eq!(slice.read(&[0], 0..1).unwrap().get_row(0), create_row(1));
    }
}

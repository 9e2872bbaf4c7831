//! Bulk writes: segments and the ids of deleted rows replicate at background priority, and one small
//! entry commits them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_runtime::{run_compute, run_compute_unless};
use cutwise_segment::{Part, PartRows, Segment, SegmentBuilder, SegmentId};
use cutwise_transport::Class;
use cutwise_types::{Batch, NodeId, Result, TableSchema};
use futures::FutureExt;
use futures::future::select_ok;
use roaring::RoaringTreemap;

use crate::context::{CALL_TIMEOUT, Context};
use crate::fragment::keys::{KeySet, check_primary_key, create_duplicate_key_error};
use crate::fragment::packed_ids::{PackedIds, SetReference};
use crate::fragment::row_ids::RowIdSet;
use crate::fragment::table::{Table, get_span};
use crate::home::reader::read_latest_fragment;
use crate::home::wait_until_writable;
use crate::local::LocalCopy;
use crate::local::id_sets::{SetKey, request_set_download};
use crate::local::segment_files::HeldSegment;
use crate::pin::create_snapshot;
use crate::protocol::Request;
use crate::replica::handlers::STAGE_REPLY_INTERVAL;
use crate::space::{check_own_space, make_room};

/// Rows that take more memory than this do not travel in the log.
pub(crate) const MAX_INLINE_BYTES: usize = 128 << 10;
/// Converting fewer row ids takes less time than a switch to another thread.
const MAX_INLINE_ID_COUNT: u64 = 4096;
const MAX_UPLOAD_ATTEMPTS: u32 = 8;
const UPLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Turns a stream of rows into segments. Dropping it discards them.
pub struct BulkLoad {
    context: Arc<Context>,
    rows: StagedRows,
    /// Present once the rows no longer fit a log entry.
    builder: Option<SegmentBuilder>,
    added_bytes: usize,
}

/// Rows that are durable on the home and a candidate, but not committed.
pub struct StagedRows {
    copy: Arc<LocalCopy>,
    pub(crate) schema: Arc<TableSchema>,
    pub(crate) segments: Vec<HeldSegment>,
    /// The rows of a load that is small enough to travel in the log.
    pub(crate) batches: Vec<Batch>,
    /// The primary keys were compared with those of the rows below this id.
    checked_row_id: u64,
    /// The rows that had one of the primary keys. The commit may delete them.
    conflicting_row_ids: RowIdSet,
}

pub(crate) fn create_builder(schema: &TableSchema) -> SegmentBuilder {
    SegmentBuilder::new(schema.columns.len(), schema.find_time_column())
}

impl BulkLoad {
    pub(crate) fn new(
        context: Arc<Context>,
        copy: Arc<LocalCopy>,
        schema: Arc<TableSchema>,
    ) -> Self {
        let (segments, batches, checked_row_id, conflicting_row_ids) = Default::default();
        let rows =
            StagedRows { copy, schema, segments, batches, checked_row_id, conflicting_row_ids };
        Self { context, rows, builder: None, added_bytes: 0 }
    }

    /// Sets a later definition of the table, which has at least the same columns. After an error or
    /// a cancellation, the load must be dropped.
    pub async fn replace_schema(&mut self, schema: Arc<TableSchema>) -> Result<()> {
        let is_wider = schema.columns.len() > self.rows.schema.columns.len();
        self.rows.schema = schema;
        if let Some(builder) = self.builder.as_mut().filter(|_| is_wider) {
            let builder = std::mem::replace(builder, create_builder(&self.rows.schema));
            self.store_segments(run_compute(|| builder.finish()).await?).await?;
        }
        Ok(())
    }

    /// After an error or a cancellation, the load must be dropped.
    pub async fn add_batch(&mut self, batch: Batch) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        if self.builder.is_none() {
            self.added_bytes += batch.count_referenced_bytes();
        }
        self.rows.batches.push(batch);
        if self.builder.is_none() && self.added_bytes <= MAX_INLINE_BYTES {
            return Ok(());
        }
        self.encode_rows().await
    }

    /// Keeps the rows out of the log, however few they are. After an error or a cancellation, the load
    /// must be dropped.
    pub async fn encode_rows(&mut self) -> Result<()> {
        let mut builder = self.builder.take().unwrap_or_else(|| create_builder(&self.rows.schema));
        let batches = std::mem::take(&mut self.rows.batches);
        let (builder, segments) = run_compute(move || {
            let mut segments = Vec::new();
            for batch in batches {
                segments.extend(builder.push(batch)?);
            }
            Ok((builder, segments))
        })
        .await?;
        self.builder = Some(builder);
        self.store_segments(segments).await
    }

    /// Waits until a candidate has every segment. Commit the result with
    /// [`WriteGuard::insert_staged_rows`](crate::WriteGuard::insert_staged_rows).
    pub async fn finish(mut self) -> Result<StagedRows> {
        if let Some(builder) = self.builder.take() {
            self.store_segments(run_compute(|| builder.finish()).await?).await?;
            self.check_primary_key().await?;
            upload_segments(&self.context, &[&self.rows]).await?;
        }
        Ok(self.rows)
    }

    async fn store_segments(&mut self, segments: Vec<Bytes>) -> Result<()> {
        for bytes in segments {
            make_room(&self.context, bytes.len()).await;
            check_own_space(&self.context)?;
            let segment = self.rows.copy.segments.store_segment(bytes).await?;
            if segment.has_unordered_keys(&self.rows.schema.primary_key) {
                self.rows.copy.segments.build_index(&segment, &self.rows.schema.primary_key).await;
            }
            self.rows.segments.push(segment);
        }
        Ok(())
    }

    /// Does the long part of the check now, so that the commit holds the write lock briefly.
    async fn check_primary_key(&mut self) -> Result<()> {
        let (schema, parts) = (self.rows.schema.clone(), self.rows.list_parts());
        if schema.primary_key.is_empty() {
            return Ok(());
        }
        let fragment = read_latest_fragment(&self.rows.copy, &[schema.id]).await?;
        // The commit checks the rows that prepared writes have inserted.
        self.rows.checked_row_id = (fragment.find_first_prepared_id(schema.id))
            .unwrap_or(fragment.get_table(schema.id).next_row_id);
        let outcomes = &self.context.get_configuration().write_outcomes;
        let fragment = outcomes.apply_or_abort(&fragment, schema.id)?;
        let existing = create_snapshot(&self.context, self.context.node, &fragment, schema.id)?;
        self.rows.conflicting_row_ids = run_compute(move || {
            check_primary_key(&schema, &parts, 0)?;
            let mut conflicts = RowIdSet::default();
            for part in parts.iter().filter(|_| !existing.parts.is_empty()) {
                let keys = KeySet::from_part(&schema, part)?;
                let row_ids = keys.find_rows(&existing.parts, &schema.primary_key)?;
                let ranges = row_ids.into_iter().flatten().map(|row_id| row_id..row_id + 1);
                conflicts.insert_set(RowIdSet::from_ranges(ranges.collect()));
            }
            Ok(conflicts)
        })
        .await?;
        Ok(())
    }
}

/// The ids of rows to delete. If they are too many for an entry, a candidate has downloaded them.
#[derive(Default)]
pub struct StagedDeletion {
    pub(crate) row_ids: RowIdSet,
    pub(crate) reference: Option<SetReference>,
}

impl StagedDeletion {
    /// Whether the ids travel outside the log.
    pub fn is_large(&self) -> bool {
        self.reference.is_some()
    }

    pub(crate) async fn create(
        context: &Context,
        copy: &LocalCopy,
        row_ids: Arc<RoaringTreemap>,
    ) -> Result<Self> {
        let deletion = run_compute_unless(row_ids.len() <= MAX_INLINE_ID_COUNT, move || {
            let row_ids: RowIdSet = row_ids.iter().map(|row_id| row_id..row_id + 1).collect();
            let pack_ids = || SetReference::new(Arc::new(PackedIds::from_set(&row_ids)));
            Ok(Self { reference: row_ids.is_large().then(pack_ids), row_ids })
        })
        .await?;
        if let Some(set) = &deletion.reference {
            let upload = |candidate| async move {
                copy.id_sets.offer_set(set)?;
                let key = SetKey { hash: set.hash, table: None };
                while !request_set_download(context, candidate, key).await? {}
                Ok(())
            };
            upload_to_any_candidate(context, copy, upload).await?;
        }
        Ok(deletion)
    }
}

/// Uploads to all candidates at once, each over its own link, until one has everything. The others
/// fetch the remainder after the commit.
async fn upload_to_any_candidate<F: Future<Output = Result<()>> + Send>(
    context: &Context,
    copy: &LocalCopy,
    upload: impl Fn(NodeId) -> F,
) -> Result<()> {
    let mut result = Ok(());
    for _ in 0..MAX_UPLOAD_ATTEMPTS {
        wait_until_writable(context, copy).await?;
        let candidates = copy.read_state().fragment.candidates.clone();
        result = select_ok(candidates.into_iter().map(|node| upload(node).boxed())).await.map(drop);
        if result.is_ok() {
            break;
        }
        tokio::time::sleep(UPLOAD_RETRY_INTERVAL).await;
    }
    result
}

/// Returns when one candidate has all segments of `loads`.
pub(crate) async fn upload_segments(context: &Context, loads: &[&StagedRows]) -> Result<()> {
    let segments = loads.iter().flat_map(|rows| &rows.segments);
    let ids = &Vec::from_iter(segments.map(|segment| segment.id()));
    let upload = |candidate| async move {
        for &id in ids {
            while !request_staging(context, candidate, id).await? {}
        }
        Ok(())
    };
    match loads.first().filter(|_| !ids.is_empty()) {
        Some(rows) => upload_to_any_candidate(context, &rows.copy, upload).await,
        None => Ok(()),
    }
}

/// Has `candidate` download a segment from this node, and returns whether it has finished.
pub(crate) async fn request_staging(
    context: &Context,
    candidate: NodeId,
    id: SegmentId,
) -> Result<bool> {
    let timeout = STAGE_REPLY_INTERVAL + CALL_TIMEOUT;
    context.call_peer(candidate, context.node, Request::Stage { id }, Class::Write, timeout).await
}

impl StagedRows {
    /// Replaces the provisional id of a new table with its final one.
    pub fn set_table_id(&mut self, id: cutwise_types::TableId) {
        Arc::make_mut(&mut self.schema).id = id;
    }

    /// Whether the rows travel outside the log.
    pub fn has_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    pub fn count_rows(&self) -> u64 {
        let segment_rows = self.segments.iter().map(|segment| segment.row_count());
        segment_rows.chain(self.batches.iter().map(|batch| batch.row_count)).sum::<usize>() as u64
    }

    pub(crate) fn list_segment_rows(&self) -> impl Iterator<Item = PartRows> {
        self.segments.iter().map(|segment| PartRows::Segment(Segment::clone(segment)))
    }

    /// Completes the primary key check against `table`, to which the segments are being added.
    pub(crate) fn recheck_primary_key(&self, table: &Table) -> Result<()> {
        if self.schema.primary_key.is_empty() {
            return Ok(());
        }
        let snapshot = table.create_snapshot();
        for part in &snapshot.parts {
            let mut offsets =
                part.find_rows_at_offsets(self.conflicting_row_ids.find_offsets(get_span(part)));
            part.deleted.iter().for_each(|deleted| offsets -= &**deleted);
            if let Some(row) = offsets.min().map(|row| row as usize..row as usize + 1) {
                return Err(create_duplicate_key_error(
                    &self.schema,
                    &part.read(&self.schema.primary_key, row)?,
                    0,
                ));
            }
        }
        let staged_parts = self.list_parts();
        snapshot.select_rows_from(self.checked_row_id).parts.iter().try_for_each(|part| {
            KeySet::from_part(&self.schema, part)?.check_absent(&self.schema, &staged_parts)
        })
    }

    fn list_parts(&self) -> Vec<Part> {
        self.list_segment_rows().map(|rows| Part { first_row_id: 0, rows, deleted: None }).collect()
    }
}

impl Drop for StagedRows {
    /// A checkpoint removes the files of segments that were not committed.
    fn drop(&mut self) {
        if !std::mem::take(&mut self.segments).is_empty() {
            self.copy.update_state(|state| state.log.request_checkpoint());
        }
    }
}

//! Reads the rows of a result from the coordinator's temporary files.

use std::ops::Range;
use std::sync::Arc;

use cutwise_query::{ExportOptions, SpooledRows};
use cutwise_runtime::{ComputeOwner, MemoryBudget, Reservation, Share, SharePriority, run_compute};
use cutwise_sql::Query;
use cutwise_types::{Batch, DataType, Result};
use futures::TryStreamExt;
use parking_lot::Mutex;

use crate::query::RowPlacement;
use crate::session::result::check_local_times;
use crate::session::settings::{FORCE_EXPORT, MAX_QUERY_TIME, PRIORITY};
use crate::{ResultSet, Session};

/// A range of spooled rows, in either direction.
#[derive(Clone)]
pub(crate) struct SpoolView {
    reader: Arc<SpoolReader>,
    range: Range<usize>,
    is_reversed: bool,
}

struct SpoolReader {
    rows: SpooledRows,
    memory: MemoryBudget,
    share: Share,
    /// The latest block and the indexes of its rows, so that short fetches decode it once.
    block: Mutex<Option<(Range<usize>, Batch, Reservation)>>,
}

impl std::fmt::Debug for SpoolView {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "spooled rows {:?}", self.range)
    }
}

impl SpoolReader {
    async fn read_block(&self, index: usize) -> Result<(Range<usize>, Batch)> {
        if let Some((range, batch, _)) = &*self.block.lock()
            && range.contains(&index)
        {
            return Ok((range.clone(), batch.clone()));
        }
        let rows = self.rows.clone();
        let read = async { run_compute(move || rows.read_block(index)).await };
        let (range, batch) = ComputeOwner::new(self.share, u64::MAX).enclose_future(read).await?;
        // A lack of memory must not fail a result whose first rows were sent.
        let mut reservation = self.memory.create_reservation();
        reservation.grow_unconditionally(batch.estimate_bytes());
        *self.block.lock() = Some((range.clone(), batch.clone(), reservation));
        Ok((range, batch))
    }
}

impl SpoolView {
    /// Selects `range` of a view of all rows.
    pub fn select_rows(&self, range: Range<usize>, is_reversed: bool) -> Self {
        Self { reader: self.reader.clone(), range, is_reversed }
    }
}

impl ResultSet {
    pub fn count_rows(&self) -> usize {
        self.spool.as_ref().map_or(self.batch.row_count, |view| view.range.len())
    }

    /// Returns a batch, and the range of it that has the first rows of the nonempty `range`.
    pub async fn read_rows(&self, range: Range<usize>) -> Result<(Batch, Range<usize>)> {
        let Some(view) = &self.spool else { return Ok((self.batch.clone(), range)) };
        if view.is_reversed {
            let index = view.range.end - 1 - range.start;
            let (block, batch) = view.reader.read_block(index).await?;
            let offsets = (0..=(index - block.start) as u32).rev().take(range.len());
            let batch = batch.take(&Vec::from_iter(offsets));
            return Ok((batch.clone(), 0..batch.row_count));
        }
        let index = view.range.start + range.start;
        let (block, batch) = view.reader.read_block(index).await?;
        Ok((batch, index - block.start..block.len().min(index - block.start + range.len())))
    }

    /// Moves spooled rows into the batch, for a caller in this process.
    pub(crate) async fn load_spooled_rows(&mut self) -> Result<()> {
        if self.spool.is_some() {
            let batches: Vec<Batch> = self.stream_batches().try_collect().await?;
            (self.batch, self.spool) = (Batch::concatenate(self.columns.len(), &batches), None);
        }
        Ok(())
    }

    /// Returns the rows in order, in nonempty batches.
    pub(crate) fn stream_batches(&self) -> impl futures::Stream<Item = Result<Batch>> + use<> {
        futures::stream::try_unfold((self.clone(), 0), async |(rows, start)| {
            if start == rows.count_rows() {
                return Ok(None);
            }
            let (batch, range) = rows.read_rows(start..rows.count_rows()).await?;
            let batch = if range.len() == batch.row_count { batch } else { batch.slice(range) };
            let end = start + batch.row_count;
            Ok(Some((batch, (rows, end))))
        })
    }
}

impl Session {
    /// As [`Self::run_query`], but a large result is spooled.
    pub(crate) async fn run_client_query(&mut self, query: Query) -> Result<ResultSet> {
        if self.routed_binding.is_some() || !self.is_mesh_query(&query.plan) {
            return self.run_query(query).await;
        }
        let (export, records_reads) = (self.build_export_options(), self.transaction.has_run_ddl);
        let share = export.share;
        let (batch, spooled_rows) =
            self.run_in_mesh(query.plan, records_reads, RowPlacement::Spool(export)).await?;
        let mut result = self.hold_rows(query.columns, batch)?;
        if let Some(rows) = spooled_rows {
            let (range, memory) = (0..rows.count_rows(), self.node.resources.memory.clone());
            let reader = Arc::new(SpoolReader { rows, memory, share, block: Mutex::default() });
            result.spool = Some(SpoolView { reader, range, is_reversed: false });
        }
        Ok(result)
    }

    /// An export differs from other queries only in its defaults, so a setting that was made applies.
    pub(crate) fn build_export_options(&self) -> ExportOptions {
        let (settings, share) = (self.get_settings(), self.get_share());
        ExportOptions {
            share: if settings.is_overridden(PRIORITY) {
                share
            } else {
                share.with_priority(SharePriority::Low)
            },
            is_time_limited: settings.is_overridden(MAX_QUERY_TIME),
            is_forced: settings.has_value(FORCE_EXPORT, "on"),
        }
    }

    /// Applies [`check_local_times`] to the spooled `rows`, before the client gets the first.
    pub(crate) async fn check_spooled_times(&mut self, rows: &ResultSet) -> Result<()> {
        let zone = self.get_time_zone();
        let mut types = rows.columns.iter().map(|column| &column.data_type);
        if rows.spool.is_none()
            || zone.has_full_history()
            || !types.any(|data_type| {
                *data_type.get_element_type().unwrap_or(data_type) == DataType::TimestampTz
            })
        {
            return Ok(());
        }
        let mut batches = std::pin::pin!(rows.stream_batches());
        while let Some(batch) = batches.try_next().await? {
            let (columns, zone) = (rows.columns.clone(), zone.clone());
            run_compute(move || check_local_times(&batch, &columns, &zone)).await?;
        }
        Ok(())
    }
}

//! Turns a bulk load into segments that are clustered by time.
//!
//! This is a merge sort whose sorted runs are themselves segments, held compressed in memory.
//! Input that is already ordered is encoded once.

use bytes::Bytes;
use cutwise_types::{Batch, Result};

use crate::fragment_dictionary::FragmentDictionary;
use crate::time_order::{find_time_order, get_integer_range};
use crate::{BLOCK_ROW_COUNT, SEGMENT_ROW_COUNT, Segment, SegmentEncoder};

/// Rows are clustered within windows of this many compressed bytes.
const MAX_RUN_BYTES: usize = 384 << 20;
/// Wide rows end a run before it has [`SEGMENT_ROW_COUNT`] rows.
const MAX_PENDING_BYTES: usize = 128 << 20;

/// Orders rows by a time column. Rows with equal times, and the rows of a table without such a
/// column, keep their order.
pub struct SegmentBuilder {
    column_count: usize,
    time_column: Option<usize>,
    pending: Vec<Batch>,
    pending_row_count: usize,
    pending_bytes: usize,
    runs: Vec<Segment>,
    dictionaries: Vec<FragmentDictionary>,
}

impl SegmentBuilder {
    pub fn new(column_count: usize, time_column: Option<usize>) -> Self {
        Self {
            column_count,
            time_column,
            pending: Vec::new(),
            pending_row_count: 0,
            pending_bytes: 0,
            runs: Vec::new(),
            dictionaries: Vec::new(),
        }
    }

    /// Adds rows, and returns the encoded segments that are complete, usually none.
    pub fn push(&mut self, batch: Batch) -> Result<Vec<Bytes>> {
        let mut first_row = 0;
        while first_row < batch.row_count {
            let end = batch.row_count.min(first_row + SEGMENT_ROW_COUNT - self.pending_row_count);
            self.add_pending(batch.slice(first_row..end));
            first_row = end;
            if self.pending_row_count == SEGMENT_ROW_COUNT || self.pending_bytes > MAX_PENDING_BYTES
            {
                self.finish_run()?;
            }
        }
        let run_bytes: usize = self.runs.iter().map(Segment::count_bytes).sum();
        if run_bytes > MAX_RUN_BYTES { self.merge_runs() } else { Ok(Vec::new()) }
    }

    /// Returns the remaining encoded segments.
    pub fn finish(mut self) -> Result<Vec<Bytes>> {
        self.merge_runs()
    }

    fn add_pending(&mut self, batch: Batch) {
        self.pending_row_count += batch.row_count;
        self.pending_bytes += batch.estimate_bytes();
        self.pending.push(batch);
    }

    fn finish_run(&mut self) -> Result<()> {
        if self.pending_row_count > 0 {
            let run = Segment::open(self.encode_earliest_rows(SEGMENT_ROW_COUNT))?;
            self.runs.push(run);
        }
        Ok(())
    }

    /// Removes up to `row_count` of the earliest pending rows and encodes them.
    fn encode_earliest_rows(&mut self, row_count: usize) -> Bytes {
        let mut pending = std::mem::take(&mut self.pending);
        pending.retain(|batch| !batch.is_empty());
        let total_count = std::mem::take(&mut self.pending_row_count);
        let row_count = row_count.min(total_count);
        let order = self
            .time_column
            .and_then(|index| find_time_order(&join_column(&pending, index).columns[0]));
        self.dictionaries.resize_with(self.column_count, FragmentDictionary::default);
        let (mut encoder, mut later_columns) = (SegmentEncoder::new(row_count), Vec::new());
        // Only one column is copied at a time.
        for (index, dictionary) in self.dictionaries.iter_mut().enumerate() {
            let mut rows = join_column(&pending, index);
            if let Some(order) = &order {
                rows = rows.take(order);
            }
            later_columns.append(&mut rows.slice(row_count..total_count).columns);
            encoder.add_fragment_column(&rows.slice(0..row_count).columns[0], dictionary);
        }
        self.pending_bytes = 0;
        self.add_pending(Batch::new(later_columns, total_count - row_count));
        encoder.finish()
    }

    fn merge_runs(&mut self) -> Result<Vec<Bytes>> {
        self.finish_run()?;
        let runs = std::mem::take(&mut self.runs);
        let Some(time_column) = self.time_column.filter(|&column| have_overlap(&runs, column))
        else {
            return runs.iter().map(Segment::read_bytes).collect();
        };
        let open_columns = |run| {
            let readers = (0..self.column_count).map(|index| Segment::open_column(run, index));
            readers.filter_map(Result::transpose).collect::<Result<Vec<_>>>()
        };
        let run_readers = runs.iter().map(open_columns).collect::<Result<Vec<_>>>()?;
        let mut blocks =
            Vec::from_iter(runs.iter().zip(&run_readers).flat_map(|(run, readers)| {
                (0..run.block_count()).map(move |index| (run, readers, index))
            }));
        blocks.sort_by_key(|(run, _, index)| {
            get_integer_range(run.get_block_zone(time_column, *index)).0
        });

        // At most one pending block of each run has rows later than the first unread row.
        let lookahead_row_count = runs.len() * BLOCK_ROW_COUNT;
        let segment_row_count = runs[0].row_count();
        let mut segments = Vec::new();
        for (run, readers, block_index) in blocks {
            let columns =
                readers.iter().map(|reader| reader.read_block(block_index).map(Into::into));
            let row_count = run.get_block_rows(block_index).len();
            self.add_pending(Batch::new(columns.collect::<Result<_>>()?, row_count));
            if self.pending_row_count >= segment_row_count + lookahead_row_count {
                segments.push(self.encode_earliest_rows(segment_row_count));
            }
        }
        while self.pending_row_count > 0 {
            segments.push(self.encode_earliest_rows(segment_row_count));
        }
        Ok(segments)
    }
}

/// Returns the column `index` of all `batches` as one batch.
fn join_column(batches: &[Batch], index: usize) -> Batch {
    Batch::concatenate(
        1,
        &Vec::from_iter(batches.iter().map(|batch| batch.select_columns(&[index]))),
    )
}

/// Whether a run reaches past the middle of the next one.
/// Slightly late rows do not justify encoding everything twice.
fn have_overlap(runs: &[Segment], time_column: usize) -> bool {
    runs.windows(2).any(|pair| {
        let (next_min, next_max) = get_integer_range(pair[1].get_zone(time_column));
        get_integer_range(pair[0].get_zone(time_column)).1 > next_min.midpoint(next_max)
    })
}

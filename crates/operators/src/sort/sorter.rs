//! Sorts any number of rows within the memory budget.
//!
//! A large input is divided into partitions that fit the processor's cache, and each is sorted by
//! itself. Nothing is merged.

use cutwise_algebra::SortKey;
use cutwise_types::{Batch, Result};

use super::splitters::Sample;
use super::{SortColumn, sort_rows};
use crate::LocalContext;
use crate::collector::Collector;
use crate::spill::{BufferedRows, PartitionBuffer, RowStore, RowWriter};
use crate::stream::{Flow, Sink, slice_stream, try_continue};

/// The working memory of [`sort_rows`].
pub(super) const SORT_BYTES_PER_ROW: usize = 48;
/// A range partition is meant to be this many times smaller than what may be sorted at once.
const RANGES_PER_BATCH: usize = 4;

/// A sort key that is a column of the sorted rows.
#[derive(Clone, Copy)]
pub(crate) struct ColumnOrder {
    pub index: usize,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl ColumnOrder {
    pub fn new(index: usize, key: &SortKey) -> Self {
        Self { index, is_descending: key.is_descending, nulls_first: key.nulls_first }
    }

    pub fn ascending(index: usize) -> Self {
        Self { index, is_descending: false, nulls_first: false }
    }
}

pub(super) fn sort_batch(rows: &Batch, order: &[ColumnOrder]) -> Batch {
    let select_key = |&ColumnOrder { index, is_descending, nulls_first }: &ColumnOrder| {
        SortColumn { column: rows.columns[index].clone(), is_descending, nulls_first }
    };
    let keys: Vec<SortColumn> = order.iter().map(select_key).collect();
    rows.take(&sort_rows(&keys, &rows.columns, rows.row_count))
}

pub(crate) struct Sorter<'a> {
    context: &'a LocalContext,
    order: Vec<ColumnOrder>,
    buffer: Collector<'a>,
    overflow: Option<Overflow<'a>>,
}

/// All rows, once they exceed a batch. Splitters are chosen at the end, because a prefix of rows
/// in time order is no sample.
struct Overflow<'a> {
    writer: RowWriter<'a>,
    sample: Sample<'a>,
}

impl<'a> Sorter<'a> {
    pub fn new(column_count: usize, order: &[ColumnOrder], context: &'a LocalContext) -> Self {
        Self {
            context,
            order: order.to_vec(),
            buffer: Collector::new(column_count, context),
            overflow: None,
        }
    }

    pub fn add_rows(&mut self, rows: Batch) -> Result<()> {
        if let Some(Overflow { writer, sample }) =
            self.overflow.as_mut().filter(|_| !rows.is_empty())
        {
            sample.add_rows(&rows)?;
            return writer.append_rows(&rows);
        }
        self.buffer.add_rows(rows)?;
        if !self.buffer.exceeds_batch() {
            return Ok(());
        }
        let column_count = self.buffer.column_count();
        let writer = RowWriter::new(column_count, 1, self.context);
        self.overflow = Some(Overflow { writer, sample: Sample::new(column_count, self.context) });
        let (chunks, _reservation) = self.buffer.take_chunks();
        chunks.into_iter().try_for_each(|chunk| self.add_rows(chunk))
    }

    /// Pushes the sorted rows into `sink`, in batches that may be longer than a chunk.
    pub fn finish(self, sink: &mut Sink<'_>) -> Result<Flow> {
        self.finish_from(0, sink)
    }

    /// As [`Self::finish`], without the first `offset` rows. Partitions before those stay unsorted.
    pub fn finish_from(mut self, mut offset: usize, sink: &mut Sink<'_>) -> Result<Flow> {
        let Some(Overflow { writer, sample }) = self.overflow.take() else {
            let (rows, mut reservation) = self.buffer.take_rows()?;
            if rows.row_count <= offset {
                return Ok(Flow::Continue(()));
            }
            let byte_count = reservation.get_byte_count();
            let working_bytes = 2 * byte_count + SORT_BYTES_PER_ROW * rows.row_count;
            self.context.resize_reservation(&mut reservation, working_bytes)?;
            let sorted = sort_batch(&rows, &self.order);
            drop(rows);
            reservation.resize(byte_count)?;
            return sink(sorted.slice(offset..sorted.row_count));
        };
        let unsorted = writer.finish()?;
        let range_count = (RANGES_PER_BATCH * unsorted.list_run_lengths().len())
            .min(self.context.resources.limits.partition_count);
        let splitters = sample.select_splitters(&self.order, range_count)?;
        let mut writer =
            RowWriter::new(self.buffer.column_count(), splitters.count_partitions(), self.context);
        unsorted
            .drain_runs(&mut |rows| writer.add_rows(&rows, &splitters.select_partitions(&rows)))?;
        let store = writer.finish()?;
        for partition in store.list_nonempty_partitions() {
            let row_count = store.get_row_counts()[partition];
            let read_rows = |sink: &mut Sink<'_>| store.stream_partition(partition, sink);
            try_continue!(match partition % 2 {
                _ if row_count <= offset => Ok(Flow::Continue(())),
                0 => self.load_partition(&store, partition)?.finish_from(offset, sink),
                _ => slice_stream(offset..row_count, sink, read_rows),
            });
            offset = offset.saturating_sub(row_count);
        }
        Ok(Flow::Continue(()))
    }

    /// Returns a sorter with this one's order and the rows of `partition`.
    fn load_partition(&self, store: &RowStore<'_>, partition: usize) -> Result<Self> {
        let mut sorter = Self::new(self.buffer.column_count(), &self.order, self.context);
        let _ = store
            .stream_partition(partition, &mut |rows| sorter.add_rows(rows).map(Flow::Continue))?;
        Ok(sorter)
    }
}

/// Sorts the rows of each group, and leaves the order of the groups open. That takes one pass less
/// than a total order, because a hash of the group keys selects the partition.
pub(crate) struct GroupSorter<'a> {
    sorter: Sorter<'a>,
    /// `None` if there are no group keys.
    partitions: Option<PartitionBuffer<'a>>,
}

impl<'a> GroupSorter<'a> {
    /// The first `key_count` of `order` are the group keys.
    pub fn new(
        column_count: usize,
        order: &[ColumnOrder],
        key_count: usize,
        context: &'a LocalContext,
    ) -> Self {
        let keys: Vec<usize> = order[..key_count].iter().map(|key| key.index).collect();
        let select_keys = move |rows: &Batch| Ok(rows.select_columns(&keys));
        let partitions =
            (key_count > 0).then(|| PartitionBuffer::new(column_count, 0, context, select_keys));
        Self { sorter: Sorter::new(column_count, order, context), partitions }
    }

    pub fn add_rows(&mut self, rows: Batch) -> Result<()> {
        let Some(partitions) = &mut self.partitions else { return self.sorter.add_rows(rows) };
        partitions.add_rows(rows)?;
        if partitions.collector.exceeds_batch() { partitions.start_partitioning() } else { Ok(()) }
    }

    /// Passes on sorters such that all rows of a group are in one.
    pub fn finish(mut self, consume: &mut dyn FnMut(Sorter<'a>) -> Result<Flow>) -> Result<Flow> {
        match self.partitions.map(PartitionBuffer::finish).transpose()? {
            Some(BufferedRows::Partitioned(store)) => {
                for partition in store.list_nonempty_partitions() {
                    try_continue!(consume(self.sorter.load_partition(&store, partition)?));
                }
                return Ok(Flow::Continue(()));
            }
            Some(BufferedRows::Collected(rows)) => self.sorter.buffer = rows,
            None => {}
        }
        consume(self.sorter)
    }
}

//! Stores rows by partition.
//!
//! The rows of each batch become a *run*: one byte string with the rows of partition 0, then those
//! of partition 1, and so on. A run is written with one system call, and a partition keeps the
//! order in which its rows were added. The checksums of a spilled run stay in memory.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use cutwise_types::{Batch, Column, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::SpillFile;
use super::codec::{ColumnDecoder, ColumnEncoder, Format, RunLayout, estimate_column_bytes};
use super::file::convert_io_error;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Sink, try_continue};
use crate::{LocalContext, Reservation};

const MAX_READ_AHEAD_BYTES: usize = 64 << 10;

pub(crate) struct RowStore<'a> {
    context: &'a LocalContext,
    runs: Vec<Run>,
    row_counts: Vec<usize>,
    dictionaries: Vec<Column>,
    file: Option<Box<dyn SpillFile>>,
    file_bytes: u64,
    /// Covers the dictionaries, the indexes of the runs, and the buffers for writing or reading.
    reservation: Reservation,
}

struct Run {
    layouts: Vec<RunLayout>,
    /// The first row and the first byte of each partition, followed by the totals.
    first_rows: Vec<u32>,
    first_bytes: Vec<usize>,
    /// Of the bytes of each partition. Empty for a resident run.
    checksums: Vec<u64>,
    decoded_row_bytes: usize,
    /// All bytes of a resident run, or those that were last read of a spilled one.
    buffer: RefCell<RunBuffer>,
    file_offset: u64,
    /// For a resident run: its bytes in the query's account and in the quota for resident runs.
    reservations: Option<[Reservation; 2]>,
}

#[derive(Default)]
struct RunBuffer {
    start: usize,
    bytes: Vec<u8>,
}

pub(crate) struct RowWriter<'a> {
    store: RowStore<'a>,
    encoders: Vec<ColumnEncoder>,
    /// The partition of each pending row.
    partitions: Vec<u16>,
    pending_bytes: usize,
}

impl<'a> RowWriter<'a> {
    pub fn new(column_count: usize, partition_count: usize, context: &'a LocalContext) -> Self {
        let store = RowStore {
            context,
            runs: Vec::new(),
            row_counts: vec![0; partition_count],
            dictionaries: Vec::new(),
            file: None,
            file_bytes: 0,
            reservation: context.resources.memory.create_reservation(),
        };
        let encoders = (0..column_count).map(|_| ColumnEncoder::default()).collect();
        Self { store, encoders, partitions: Vec::new(), pending_bytes: 0 }
    }

    /// Adds `rows` to partition 0.
    pub fn append_rows(&mut self, rows: &Batch) -> Result<()> {
        self.add_rows(rows, &vec![0; rows.row_count])
    }

    pub fn add_rows(&mut self, rows: &Batch, partitions: &[u16]) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let limits = self.store.context.resources.limits;
        let max_dictionary_bytes = 2 * limits.batch_bytes / self.encoders.len().max(2);
        let columns = self.encoders.iter().zip(&rows.columns);
        let formats: Vec<Format> = columns
            .map(|(encoder, column)| encoder.select_format(column, max_dictionary_bytes))
            .collect();
        let columns = rows.columns.iter().zip(&formats);
        let byte_count: usize =
            columns.map(|(column, &format)| estimate_column_bytes(column, format)).sum();
        if rows.row_count > limits.batch_row_count
            || byte_count > limits.batch_bytes && rows.row_count > 1
        {
            let halves = [0..rows.row_count / 2, rows.row_count / 2..rows.row_count];
            return halves
                .into_iter()
                .try_for_each(|half| self.add_rows(&rows.slice(half.clone()), &partitions[half]));
        }
        if self.partitions.len() + rows.row_count > limits.batch_row_count
            || self.pending_bytes + byte_count > limits.batch_bytes
            || self.encoders.iter().map(|encoder| &encoder.format).ne(&formats)
        {
            self.finish_run()?;
        }
        self.pending_bytes += byte_count;
        let needed_bytes = self.estimate_index_bytes() + 2 * self.pending_bytes;
        if needed_bytes > self.store.reservation.get_byte_count() {
            self.store.context.resize_reservation(&mut self.store.reservation, needed_bytes)?;
        }
        for ((encoder, column), format) in self.encoders.iter_mut().zip(&rows.columns).zip(formats)
        {
            encoder.format = format;
            encoder.add_column(column, self.partitions.len());
        }
        self.partitions.extend_from_slice(partitions);
        Ok(())
    }

    pub fn finish(mut self) -> Result<RowStore<'a>> {
        self.finish_run()?;
        let spilled_count = self.store.runs.iter().filter(|run| run.reservations.is_none()).count();
        let needed_bytes =
            self.estimate_index_bytes() + spilled_count * self.store.get_read_ahead_bytes();
        self.store.context.resize_reservation(&mut self.store.reservation, needed_bytes)?;
        self.store.dictionaries =
            self.encoders.iter().map(ColumnEncoder::build_dictionary).collect();
        Ok(self.store)
    }

    fn estimate_index_bytes(&self) -> usize {
        let run_bytes = size_of::<Run>() + 20 * self.store.row_counts.len();
        let dictionary_bytes = self.encoders.iter().map(ColumnEncoder::estimate_dictionary_bytes);
        self.store.runs.len() * run_bytes + dictionary_bytes.sum::<usize>()
    }

    fn finish_run(&mut self) -> Result<()> {
        if self.partitions.is_empty() {
            return Ok(());
        }
        let layouts: Vec<RunLayout> =
            self.encoders.iter().map(ColumnEncoder::compute_layout).collect();
        let (first_rows, first_bytes) = self.locate_partitions(&layouts);
        let mut cursors = first_bytes.clone();
        let mut bytes = vec![0; cursors.pop().unwrap_or(0)];
        for (encoder, layout) in self.encoders.iter_mut().zip(&layouts) {
            encoder.write_rows(layout, &self.partitions, &mut cursors, &mut bytes);
        }
        let (file_offset, reservations) =
            (self.store.file_bytes, self.store.reserve_run(bytes.len()));
        let mut checksums = Vec::new();
        if reservations.is_none() {
            checksums.extend(first_bytes.windows(2).map(|ends| xxh3_64(&bytes[ends[0]..ends[1]])));
            self.store.spill_bytes(&std::mem::take(&mut bytes)).map_err(convert_io_error)?;
        }
        let decoded_row_bytes = std::mem::take(&mut self.pending_bytes) / self.partitions.len();
        let buffer = RefCell::new(RunBuffer { start: 0, bytes });
        let run = Run {
            layouts,
            first_rows,
            first_bytes,
            checksums,
            decoded_row_bytes,
            buffer,
            file_offset,
            reservations,
        };
        self.store.runs.push(run);
        self.partitions.clear();
        Ok(())
    }

    /// Counts the pending rows, and returns the first row and the first byte of each partition.
    fn locate_partitions(&mut self, layouts: &[RunLayout]) -> (Vec<u32>, Vec<usize>) {
        let mut row_counts = vec![0; self.store.row_counts.len()];
        match row_counts.as_mut_slice() {
            [row_count] => *row_count = self.partitions.len(),
            counts => self.partitions.iter().for_each(|&index| counts[usize::from(index)] += 1),
        }
        let row_bytes: usize = layouts.iter().map(RunLayout::get_row_bytes).sum();
        let mut byte_counts: Vec<usize> =
            row_counts.iter().map(|count| count * row_bytes).collect();
        for encoder in &self.encoders {
            for (length, &partition) in encoder.lengths.iter().zip(&self.partitions) {
                byte_counts[usize::from(partition)] += length;
            }
        }
        let (mut first_rows, mut first_bytes) = (vec![0], vec![0]);
        for (index, total) in self.store.row_counts.iter_mut().enumerate() {
            *total += row_counts[index];
            first_rows.push(first_rows[index] + row_counts[index] as u32);
            first_bytes.push(first_bytes[index] + byte_counts[index]);
        }
        (first_rows, first_bytes)
    }
}

impl RowStore<'_> {
    pub fn get_row_counts(&self) -> &[usize] {
        &self.row_counts
    }

    pub fn list_nonempty_partitions(&self) -> impl Iterator<Item = usize> {
        (0..self.row_counts.len()).filter(|&partition| self.row_counts[partition] > 0)
    }

    /// Returns rows whose frames of reference contain all values of the first `column_count` columns.
    pub fn find_ranges(&self, column_count: usize) -> Option<Batch> {
        let columns = (0..column_count).map(|index| {
            let bounds: Option<Vec<Column>> =
                self.runs.iter().map(|run| run.layouts[index].list_bounds()).collect();
            Some(Arc::new(Column::concatenate(&bounds?)))
        });
        let columns: Vec<_> = columns.collect::<Option<_>>()?;
        Some(Batch { row_count: columns.first()?.len(), columns })
    }

    /// Returns the number of rows of partition 0 in each run.
    pub fn list_run_lengths(&self) -> impl ExactSizeIterator<Item = usize> {
        self.runs.iter().map(|run| run.count_rows(0))
    }

    /// Returns the rows of partition 0 in one run.
    pub fn read_run(&self, run_index: usize) -> Result<Batch> {
        let (run, mut decoders) = (&self.runs[run_index], self.create_decoders());
        self.decode_rows(run, 0, &mut decoders)?;
        Ok(self.build_batch(&mut decoders, run.count_rows(0)))
    }

    /// Passes on the rows of partition 0, and frees each run once it is read.
    pub fn drain_runs(mut self, consume: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        self.runs.reverse();
        while let Some(run) = self.runs.last() {
            self.context.check_cancellation()?;
            let _reservation =
                self.context.reserve_memory(run.decoded_row_bytes * run.count_rows(0))?;
            let rows = self.read_run(self.runs.len() - 1)?;
            self.runs.pop();
            consume(rows)?;
        }
        Ok(())
    }

    /// Pushes the rows of `partition` into `sink`, in batches that may be longer than a chunk.
    pub fn stream_partition(&self, partition: usize, sink: &mut Sink<'_>) -> Result<Flow> {
        let mut decoders = self.create_decoders();
        let (mut row_count, mut byte_count) = (0, 0);
        let mut runs = self.runs.iter().filter(|run| run.count_rows(partition) > 0).peekable();
        while let Some(run) = runs.next() {
            self.decode_rows(run, partition, &mut decoders)?;
            row_count += run.count_rows(partition);
            byte_count += run.count_rows(partition) * run.decoded_row_bytes;
            let can_append = |next: &&Run| {
                let formats = next.layouts.iter().map(|layout| layout.format);
                row_count + next.count_rows(partition) <= CHUNK_ROW_COUNT
                    && byte_count < self.context.resources.limits.batch_bytes / 2
                    && formats.eq(decoders.iter().map(|decoder| decoder.format))
            };
            if !runs.peek().is_some_and(can_append) {
                self.context.check_cancellation()?;
                let _reservation = self.context.reserve_memory(std::mem::take(&mut byte_count))?;
                try_continue!(sink(
                    self.build_batch(&mut decoders, std::mem::take(&mut row_count))
                ));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn create_decoders(&self) -> Vec<ColumnDecoder> {
        self.dictionaries.iter().map(|_| ColumnDecoder::default()).collect()
    }

    fn build_batch(&self, decoders: &mut [ColumnDecoder], row_count: usize) -> Batch {
        let columns = decoders.iter_mut().map(std::mem::take).zip(&self.dictionaries);
        let columns = columns.map(|(decoder, dictionary)| Arc::new(decoder.finish(dictionary)));
        Batch::new(columns.collect(), row_count)
    }

    fn decode_rows(
        &self,
        run: &Run,
        partition: usize,
        decoders: &mut [ColumnDecoder],
    ) -> Result<()> {
        let Range { start, end } = run.first_bytes[partition]..run.first_bytes[partition + 1];
        let buffer = &mut *run.buffer.borrow_mut();
        if let Some(file) = &self.file
            && (start < buffer.start || end > buffer.start + buffer.bytes.len())
        {
            let run_bytes = run.first_bytes[self.row_counts.len()];
            buffer.start = start;
            buffer.bytes =
                vec![0; (start + self.get_read_ahead_bytes()).clamp(end, run_bytes) - start];
            file.read_bytes(run.file_offset + start as u64, &mut buffer.bytes)
                .map_err(convert_io_error)?;
        }
        let mut input = &buffer.bytes[start - buffer.start..end - buffer.start];
        if run.checksums.get(partition).is_some_and(|&checksum| checksum != xxh3_64(input)) {
            let offset = run.file_offset + start as u64;
            return Err(Error::corrupted(format!(
                "checksum mismatch in {} bytes at offset {offset} of a spill file",
                input.len()
            )));
        }
        for (decoder, layout) in decoders.iter_mut().zip(&run.layouts) {
            decoder.read_rows(layout, run.count_rows(partition), &mut input)?;
        }
        if run.reservations.is_none() && end == buffer.start + buffer.bytes.len() {
            *buffer = RunBuffer::default();
        }
        Ok(())
    }

    fn get_read_ahead_bytes(&self) -> usize {
        MAX_READ_AHEAD_BYTES.min(self.context.resources.limits.batch_bytes / self.runs.len().max(1))
    }

    /// Returns `None` unless the run leaves room for two hash tables, which cannot be spilled.
    fn reserve_run(&self, byte_count: usize) -> Option<[Reservation; 2]> {
        let resources = &self.context.resources;
        let quota = resources.resident_runs.reserve(byte_count).ok()?;
        if resources.resident_runs.get_used_bytes() > resources.limits.resident_bytes {
            return None;
        }
        let mut reservation = resources.memory.create_reservation();
        self.context
            .try_resize_reservation(&mut reservation, byte_count, 2 * resources.limits.table_bytes)
            .then_some([reservation, quota])
    }

    fn spill_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            file => file.insert(self.context.resources.spill_storage.create_file()?),
        };
        file.write_bytes(self.file_bytes, bytes)?;
        self.file_bytes += bytes.len() as u64;
        Ok(())
    }
}

impl Run {
    fn count_rows(&self, partition: usize) -> usize {
        (self.first_rows[partition + 1] - self.first_rows[partition]) as usize
    }
}

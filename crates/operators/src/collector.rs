//! Buffers chunks within the memory budget.

use std::sync::Arc;

use cutwise_types::{Batch, Column, ColumnData, Result, Text};

use crate::stream::{Flow, Producer};
use crate::{LocalContext, Reservation};

const COLUMN_OVERHEAD_BYTES: usize = 64;

pub(crate) struct Collector<'a> {
    context: &'a LocalContext,
    chunks: Vec<Batch>,
    /// One for each column.
    dictionaries: Vec<DictionaryUse>,
    row_count: usize,
    byte_count: usize,
    reservation: Reservation,
}

/// The last chunks of a text column, which share one dictionary.
#[derive(Clone, Default)]
struct DictionaryUse {
    dictionary: Option<Arc<Vec<Text>>>,
    first_chunk: usize,
    row_count: usize,
}

impl<'a> Collector<'a> {
    pub fn new(column_count: usize, context: &'a LocalContext) -> Self {
        Self {
            context,
            chunks: Vec::new(),
            dictionaries: vec![DictionaryUse::default(); column_count],
            row_count: 0,
            byte_count: 0,
            reservation: context.resources.memory.create_reservation(),
        }
    }

    pub fn column_count(&self) -> usize {
        self.dictionaries.len()
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Whether the rows are too many to be sorted at once.
    pub fn exceeds_batch(&self) -> bool {
        let limits = &self.context.resources.limits;
        self.row_count > 2 * limits.batch_row_count
            || self.byte_count > limits.batch_bytes && self.row_count > 1
    }

    pub fn add_rows(&mut self, chunk: Batch) -> Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        let columns = chunk.columns.iter().enumerate();
        let data_bytes: usize =
            columns.map(|(index, column)| self.charge_column(index, column)).sum();
        // Charging rows without columns too keeps every materialized row count below 2^32.
        self.byte_count +=
            data_bytes.max(chunk.row_count) + COLUMN_OVERHEAD_BYTES * (self.column_count() + 1);
        self.row_count += chunk.row_count;
        self.chunks.push(chunk);
        // Several chunks and their concatenation exist at the same time.
        self.context
            .resize_reservation(&mut self.reservation, self.byte_count * self.chunks.len().min(2))
    }

    /// Returns the bytes that `column` adds. A shared dictionary counts up to one entry per row, and
    /// is released when the next one starts if few rows have used it.
    fn charge_column(&mut self, index: usize, column: &Column) -> usize {
        let ColumnData::Text { dictionary, codes } = &column.data else {
            return column.estimate_bytes();
        };
        let last = &mut self.dictionaries[index];
        if !last.dictionary.as_ref().is_some_and(|last| Arc::ptr_eq(last, dictionary)) {
            if last.dictionary.as_ref().is_some_and(|entries| entries.len() > 2 * last.row_count) {
                for chunk in &mut self.chunks[last.first_chunk..] {
                    chunk.columns[index] = Arc::new(chunk.columns[index].iter().collect());
                }
            }
            *last = DictionaryUse {
                dictionary: Some(dictionary.clone()),
                first_chunk: self.chunks.len(),
                row_count: 0,
            };
        }
        let entries = dictionary.iter().skip(last.row_count).take(codes.len());
        last.row_count += codes.len();
        size_of_val(codes.as_slice()) + entries.map(Text::estimate_bytes).sum::<usize>()
    }

    /// Empties the buffer, and returns its chunks with a reservation that covers them.
    pub fn take_chunks(&mut self) -> (Vec<Batch>, Reservation) {
        let full = std::mem::replace(self, Self::new(self.column_count(), self.context));
        (full.chunks, full.reservation)
    }

    /// As [`Self::take_chunks`], with the chunks concatenated.
    pub fn take_rows(&mut self) -> Result<(Batch, Reservation)> {
        let (chunks, mut reservation) = self.take_chunks();
        let rows = Batch::concatenate(self.column_count(), &chunks);
        drop(chunks);
        self.context.resize_reservation(&mut reservation, rows.estimate_bytes())?;
        Ok((rows, reservation))
    }
}

/// Returns all rows of `producer`, with a reservation that covers them.
pub(crate) fn collect_rows(
    column_count: usize,
    context: &LocalContext,
    producer: impl Producer,
) -> Result<(Batch, Reservation)> {
    let mut output = Collector::new(column_count, context);
    let _ = producer(&mut |rows| output.add_rows(rows).map(Flow::Continue))?;
    output.take_rows()
}

//! Divides rows into ranges of their sort order, by a random sample.

use std::sync::Arc;

use cutwise_types::simd::{map_pairs, map_slice};
use cutwise_types::{Batch, Column, Result, find_set_indexes, mix_bits};

use super::ranks::rank_values;
use super::sorter::{ColumnOrder, sort_batch};
use crate::LocalContext;
use crate::collector::Collector;
use crate::keys::compare_representations;

const SAMPLE_ROWS_PER_PARTITION: usize = 16;
/// The binary searches that advance together, so that their loads overlap.
const SEARCH_GROUP_LENGTH: usize = 256;

/// A Bernoulli sample whose rate halves whenever it is full.
pub(super) struct Sample<'a> {
    context: &'a LocalContext,
    rows: Collector<'a>,
    /// A row is drawn if its random number is at most this.
    threshold: u64,
    draw_count: u64,
}

impl<'a> Sample<'a> {
    pub fn new(column_count: usize, context: &'a LocalContext) -> Self {
        Self {
            context,
            rows: Collector::new(column_count, context),
            threshold: u64::MAX,
            draw_count: 0,
        }
    }

    pub fn add_rows(&mut self, rows: &Batch) -> Result<()> {
        self.draw_rows(rows, self.threshold)?;
        let limits = &self.context.resources.limits;
        if self.rows.row_count() > 2 * SAMPLE_ROWS_PER_PARTITION * limits.partition_count
            || self.rows.byte_count() > limits.batch_bytes
        {
            self.threshold /= 2;
            let (rows, _reservation) = self.rows.take_rows()?;
            self.draw_rows(&rows, u64::MAX / 2)?;
        }
        Ok(())
    }

    /// Keeps the sample nonempty.
    fn draw_rows(&mut self, rows: &Batch, threshold: u64) -> Result<()> {
        let counters = Vec::from_iter(self.draw_count..self.draw_count + rows.row_count as u64);
        self.draw_count += rows.row_count as u64;
        let mut is_drawn = map_slice(&counters, move |counter| mix_bits(counter) <= threshold);
        is_drawn[rows.row_count / 2] |= self.rows.row_count() == 0;
        // Copying the values releases the dictionaries of `rows`.
        self.rows.add_rows(Batch::from_rows(rows.columns.len(), &rows.filter(&is_drawn).to_rows()))
    }

    /// Returns at least one splitter, and fewer than `range_count`.
    pub fn select_splitters(
        mut self,
        order: &[ColumnOrder],
        range_count: usize,
    ) -> Result<Splitters> {
        let sorted = sort_batch(&self.rows.take_rows()?.0, order);
        let mut rows: Vec<u32> =
            (1..range_count).map(|index| (index * sorted.row_count / range_count) as u32).collect();
        rows.dedup_by_key(|row| sorted.get_row(*row as usize));
        let other_columns =
            (0..sorted.columns.len()).filter(|&index| order.iter().all(|key| key.index != index));
        let order =
            order.iter().copied().chain(other_columns.map(ColumnOrder::ascending)).collect();
        Ok(Splitters { rows: sorted.take(&rows), order })
    }
}

/// Distinct rows in sort order. Partition `2 * i` has the rows between splitters `i - 1` and `i`,
/// and partition `2 * i + 1` the rows that are identical to splitter `i`.
pub(super) struct Splitters {
    rows: Batch,
    /// Has every column.
    order: Vec<ColumnOrder>,
}

impl Splitters {
    pub fn count_partitions(&self) -> usize {
        2 * self.rows.row_count + 1
    }

    pub fn select_partitions(&self, rows: &Batch) -> Vec<u16> {
        // Each row equals the splitters `starts[row]..ends[row]` in the columns compared so far.
        let mut starts = vec![0; rows.row_count];
        let mut ends = vec![self.rows.row_count as u16; rows.row_count];
        let mut tied_rows: Vec<u32> = (0..rows.row_count as u32).collect();
        for (position, key) in self.order.iter().enumerate() {
            let mut column = rows.columns[key.index].clone();
            if tied_rows.len() < rows.row_count {
                column = Arc::new(column.take(&tied_rows));
            }
            let values = Column::concatenate(&[&*self.rows.columns[key.index], &*column]);
            let inversion = -i64::from(key.is_descending);
            let ranks = map_slice(&rank_values(&values), move |rank| rank ^ inversion);
            match &values.nulls {
                Some(nulls) => {
                    let null_rank = if key.nulls_first { i128::MIN } else { i128::MAX };
                    let widen =
                        move |rank, is_null| if is_null { null_rank } else { i128::from(rank) };
                    narrow_ranges(
                        &map_pairs(&ranks, nulls, widen),
                        &mut tied_rows,
                        &mut starts,
                        &mut ends,
                    );
                }
                None if position == 0 => {
                    tied_rows = search_all_splitters(&ranks, &mut starts, &mut ends)
                }
                None => narrow_ranges(&ranks, &mut tied_rows, &mut starts, &mut ends),
            }
        }
        let mut partitions = map_slice(&starts, |start| 2 * start);
        for row in tied_rows.into_iter().map(|row| row as usize) {
            for splitter in starts[row]..ends[row] {
                let mut orderings =
                    rows.columns.iter().zip(&self.rows.columns).map(|(left, right)| {
                        compare_representations(
                            &left.get_value(row),
                            &right.get_value(splitter.into()),
                        )
                    });
                let ordering = orderings.find(|ordering| ordering.is_ne());
                partitions[row] += ordering.map_or(1, |ordering| 2 * u16::from(ordering.is_gt()));
            }
        }
        partitions
    }
}

/// `ranks` has those of the splitters, followed by those of `tied_rows`.
fn narrow_ranges<T: Ord>(
    ranks: &[T],
    tied_rows: &mut Vec<u32>,
    starts: &mut [u16],
    ends: &mut [u16],
) {
    let (splitters, ranks) = ranks.split_at(ranks.len() - tied_rows.len());
    for (&row, rank) in tied_rows.iter().zip(ranks) {
        let (start, end) = (&mut starts[row as usize], &mut ends[row as usize]);
        let candidates = &splitters[usize::from(*start)..usize::from(*end)];
        *end = *start + candidates.partition_point(|splitter| splitter <= rank) as u16;
        *start += candidates.partition_point(|splitter| splitter < rank) as u16;
    }
    tied_rows.retain(|&row| starts[row as usize] < ends[row as usize]);
}

/// As [`narrow_ranges`] for all rows and all splitters, without a branch. Returns the tied rows.
fn search_all_splitters(ranks: &[i64], starts: &mut [u16], ends: &mut [u16]) -> Vec<u32> {
    let (splitters, ranks) = ranks.split_at(ranks.len() - starts.len());
    let mut padded = splitters.to_vec();
    padded.resize((splitters.len() + 1).next_power_of_two(), i64::MAX);
    for (starts, ranks) in
        starts.chunks_mut(SEARCH_GROUP_LENGTH).zip(ranks.chunks(SEARCH_GROUP_LENGTH))
    {
        for level in (0..padded.len().ilog2()).rev() {
            let pivots = &padded[(1 << level) - 1..];
            for (start, &rank) in starts.iter_mut().zip(ranks) {
                *start += u16::from(pivots[usize::from(*start)] < rank) << level;
            }
        }
    }
    let find_end = |rank: &i64| splitters.partition_point(|splitter| splitter <= rank) as u16;
    let equal_ends: Vec<u16> = padded.iter().map(find_end).collect();
    for ((end, &start), &rank) in ends.iter_mut().zip(&*starts).zip(ranks) {
        let index = usize::from(start);
        *end = std::hint::select_unpredictable(padded[index] == rank, equal_ends[index], start);
    }
    find_set_indexes(&map_pairs(starts, ends, |start, end| start < end))
}

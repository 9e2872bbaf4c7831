//! Estimates the distinct values and the skew of a column from a sample of its blocks.
//!
//! The rows of a block are not independent: a key that follows time fills whole blocks. So a value
//! counts once for each block that has it (Chaudhuri, Das and Srivastava's COLLAPSE), and Chao and
//! Lin's estimator derives the unseen values from those that one or two blocks have.

use std::sync::Arc;

use cutwise_algebra::{FrequentValues, Histogram, convert_to_float};
use cutwise_segment::{BLOCK_ROW_COUNT, Part, PartRows};
use cutwise_types::{Value, hash_column, mix_bits};
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

/// A sample has at least this many blocks, if the fragment does.
pub(crate) const MIN_BLOCK_COUNT: usize = 16;
const HISTOGRAM_SAMPLE_COUNT: usize = 1024;

#[derive(Clone)]
pub(crate) struct SampledBlock<'a> {
    pub part: &'a Part,
    pub block_index: usize,
    /// The offsets of the rows that count, or `None` for all.
    pub selection: Option<Vec<u32>>,
}

impl SampledBlock<'_> {
    pub fn get_stored_rows(&self) -> std::ops::Range<usize> {
        let start = self.block_index * BLOCK_ROW_COUNT;
        start..self.part.row_count().min(start + BLOCK_ROW_COUNT)
    }

    pub fn count_selected_rows(&self) -> usize {
        self.selection.as_ref().map_or(self.get_stored_rows().len(), Vec::len)
    }
}

pub(crate) fn list_blocks(part: &Part) -> impl Iterator<Item = SampledBlock<'_>> {
    (0..part.row_count().div_ceil(BLOCK_ROW_COUNT)).map(move |block_index| SampledBlock {
        part,
        block_index,
        selection: None,
    })
}

pub(crate) fn count_stored_rows(blocks: &[SampledBlock]) -> usize {
    blocks.iter().map(|block| block.get_stored_rows().len()).sum()
}

/// Returns the block of one random row from each of `block_count` equal ranges of the rows, or all
/// `blocks` if they have no more rows than that many full blocks.
pub(crate) fn sample_blocks<'a>(
    blocks: &[SampledBlock<'a>],
    block_count: usize,
) -> Vec<SampledBlock<'a>> {
    let stride = count_stored_rows(blocks) / block_count;
    if stride <= BLOCK_ROW_COUNT {
        return blocks.to_vec();
    }
    let draw_row = |index: usize| index * stride + mix_bits(index as u64 + 1) as usize % stride;
    let (mut rows, mut end) = ((0..block_count).map(draw_row).peekable(), 0);
    let has_drawn_row = |block: &&SampledBlock| {
        end += block.get_stored_rows().len();
        std::iter::from_fn(|| rows.next_if(|&row| row < end)).count() > 0
    };
    blocks.iter().filter(has_drawn_row).cloned().collect()
}

/// The ordered pairs of different rows with equal values, on each of a set of homes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EqualPairs {
    sum: f32,
    square_root_sum: f32,
}

impl EqualPairs {
    pub fn merge(&mut self, other: Self) {
        self.sum += other.sum;
        self.square_root_sum += other.square_root_sum;
    }

    /// If a value has several homes on average, all homes are assumed to have the same frequent values.
    pub fn estimate_collision_probability(self, row_count: f64, mean_holder_count: f64) -> f64 {
        let (private_count, shared_count) =
            (f64::from(self.sum), f64::from(self.square_root_sum).powi(2));
        let shared_share = (mean_holder_count - 1.0).clamp(0.0, 1.0);
        let pair_count = private_count + shared_share * (shared_count - private_count);
        (pair_count / row_count.max(1.0).powi(2)).min(1.0)
    }
}

/// Describes the non-NULL values of one fragment.
pub(crate) struct Frequencies {
    pub distinct_count: f64,
    pub equal_pairs: EqualPairs,
    pub histogram: Histogram,
    /// Without the values that were sampled once.
    pub frequent_values: FrequentValues,
    /// The hash of each sampled value.
    pub hashes: Vec<u64>,
}

#[derive(Default)]
struct ValueCount {
    hash: u64,
    row_count: u32,
    block_count: u32,
    /// The unordered pairs of rows that are in one block.
    block_pair_count: u32,
    last_block_number: u16,
    last_block_row_count: u16,
}

/// `blocks` are in storage order, and a sample of `stored_row_count` rows. Reading one text decodes
/// its segment's whole dictionary, so the sample ends before `max_text_count` entries are decoded.
/// Returns `None` if no block could be read.
pub(crate) fn estimate_frequencies(
    blocks: &[SampledBlock],
    column_index: usize,
    stored_row_count: usize,
    max_text_count: u64,
) -> Option<Frequencies> {
    let mut counts = HashTable::<ValueCount>::new();
    let (mut read_row_count, mut text_count, mut block_number) = (0, 0, 0u16);
    let selected_count: usize = blocks.iter().map(SampledBlock::count_selected_rows).sum();
    let stride = selected_count.div_ceil(HISTOGRAM_SAMPLE_COUNT) as u64;
    let (mut numbers, mut value_count) = (Vec::new(), 0);
    for part_blocks in blocks.chunk_by(|left, right| std::ptr::eq(left.part, right.part)) {
        let part = part_blocks[0].part;
        let mut reader = None;
        if let PartRows::Segment(segment) = &part.rows
            && part_blocks.iter().any(|block| block.count_selected_rows() > 0)
        {
            let range = segment.get_zone(column_index).and_then(|zone| zone.range.as_ref());
            if let (None | Some((Value::Text(_), _)), Some(sketch)) =
                (range, segment.get_sketch(column_index))
            {
                text_count += sketch.estimate_count();
            }
            if text_count > max_text_count {
                break;
            }
            reader = segment.open_column(column_index).ok()?;
        }
        read_row_count += count_stored_rows(part_blocks);
        for block in part_blocks.iter().filter(|block| block.count_selected_rows() > 0) {
            let mut column = match &reader {
                Some(reader) => Arc::new(reader.read_block(block.block_index).ok()?),
                None => part.read(&[column_index], block.get_stored_rows()).ok()?.columns.pop()?,
            };
            if let Some(rows) = &block.selection {
                column = Arc::new(column.take(rows));
            }
            block_number = block_number.wrapping_add(1);
            for (row, hash) in hash_column(&column).into_iter().enumerate() {
                if !column.is_null(row) {
                    count_value(&mut counts, hash, block_number);
                    value_count += 1;
                    if mix_bits(value_count).is_multiple_of(stride) {
                        numbers.extend(convert_to_float(&column.get_value(row)));
                    }
                }
            }
        }
    }
    let weight = stored_row_count.max(1) as f64 / read_row_count.max(1) as f64;
    (read_row_count > 0 || blocks.is_empty()).then(|| extrapolate_counts(&counts, weight, numbers))
}

fn count_value(counts: &mut HashTable<ValueCount>, hash: u64, block_number: u16) {
    let entry = counts.entry(hash, |count| count.hash == hash, |count| count.hash);
    let count = entry.or_insert(ValueCount { hash, ..ValueCount::default() }).into_mut();
    if count.last_block_number != block_number {
        (count.last_block_number, count.last_block_row_count) = (block_number, 0);
        count.block_count += 1;
    }
    count.block_pair_count =
        count.block_pair_count.saturating_add(count.last_block_row_count.into());
    count.last_block_row_count = count.last_block_row_count.saturating_add(1);
    count.row_count += 1;
}

/// Each sampled block stands for `weight` blocks.
fn extrapolate_counts(
    counts: &HashTable<ValueCount>,
    weight: f64,
    numbers: Vec<f64>,
) -> Frequencies {
    let (mut once_count, mut twice_count, mut all_pair_count, mut block_pair_count) =
        (0.0, 0.0, 0.0, 0.0);
    for count in counts {
        once_count += f64::from(count.block_count == 1);
        twice_count += f64::from(count.block_count == 2);
        all_pair_count += f64::from(count.row_count) * f64::from(count.row_count - 1) / 2.0;
        block_pair_count += f64::from(count.block_pair_count);
    }
    let unseen_count = once_count * once_count * (weight - 1.0)
        / (2.0 * twice_count * (weight - 1.0) + once_count).max(1.0);
    let cross_pair_count: f64 = all_pair_count - block_pair_count;
    let cross_pair_count = (cross_pair_count - 2.0 * cross_pair_count.sqrt()).max(0.0);
    let pair_count = (2.0 * weight * (block_pair_count + weight * cross_pair_count)) as f32;
    let row_count = weight * counts.iter().map(|count| f64::from(count.row_count)).sum::<f64>();
    let repeated_counts = (counts.iter().filter(|count| count.row_count > 1))
        .map(|count| (count.hash, count.row_count as f32 * weight as f32));
    Frequencies {
        distinct_count: counts.len() as f64 + unseen_count,
        equal_pairs: EqualPairs { sum: pair_count, square_root_sum: pair_count.sqrt() },
        histogram: Histogram::new(numbers, row_count),
        frequent_values: FrequentValues::new(repeated_counts, row_count as f32),
        hashes: counts.iter().map(|count| count.hash).collect(),
    }
}

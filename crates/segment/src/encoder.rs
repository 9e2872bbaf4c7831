//! Encodes a segment one column at a time, so that the caller need not hold all of its rows.

use bytes::Bytes;
use cutwise_encoding::encode_integer_set;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column};
use xxhash_rust::xxh3::xxh3_128;

use crate::column_writer::write_column;
use crate::find_key_order;
use crate::fragment_dictionary::FragmentDictionary;
use crate::layout::{Footer, RowIdLayout};
use crate::permutation::{Permutation, invert_permutation};
use crate::segment::{FORMAT_VERSION, MAGIC};

pub struct SegmentEncoder {
    output: Vec<u8>,
    footer: Footer,
    row_ids: RowIdLayout,
}

impl SegmentEncoder {
    /// Starts a segment of at most `u32::MAX` rows with consecutive ids.
    pub fn new(row_count: usize) -> Self {
        let row_count = u32::try_from(row_count).expect("a segment has under 2^32 rows");
        let (columns, is_corrupted, decoded_bytes, row_ids) = Default::default();
        let footer = Footer { row_count, columns, is_corrupted, decoded_bytes };
        Self { output: [MAGIC.as_slice(), &[FORMAT_VERSION]].concat(), footer, row_ids }
    }

    /// Starts a segment of rows with the distinct `row_ids`, which span under 2^32 ids.
    pub fn with_row_ids(row_ids: &[u64]) -> Self {
        let first_row_id = row_ids.iter().copied().min().unwrap_or(0);
        let mut offsets = Vec::from_iter(row_ids.iter().map(|id| (id - first_row_id) as u32));
        let permutation = find_offset_order(&offsets).map(|rows| {
            offsets = rows.iter().map(|&row| offsets[row as usize]).collect();
            Permutation::new(&invert_permutation(&rows))
        });
        let has_gaps = offsets.last().is_some_and(|&last| last as usize >= offsets.len());
        let offsets = has_gaps.then(|| encode_integer_set(&map_slice(&offsets, i64::from)));
        Self { row_ids: RowIdLayout { offsets, permutation }, ..Self::new(row_ids.len()) }
    }

    /// `column` has all rows of the segment.
    pub fn add_column(&mut self, column: &Column) {
        self.add_fragment_column(column, &mut FragmentDictionary::default());
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        /// Mostly its sketch, and a block's zone map.
        const COLUMN_FOOTER_BYTES: usize = 400;
        self.output.len() + COLUMN_FOOTER_BYTES * self.footer.columns.len()
    }

    /// Adds all `columns` and subtracts their size from `budget_bytes`, or returns false if that is too small.
    pub(crate) fn add_columns_within<'a>(
        &mut self,
        columns: impl Iterator<Item = &'a Column>,
        budget_bytes: &mut usize,
    ) -> bool {
        let (byte_count, column_count) = (self.output.len(), self.footer.columns.len());
        let max_bytes = self.estimate_bytes() + *budget_bytes;
        columns.for_each(|column| self.add_column(column));
        let remaining_bytes = max_bytes.checked_sub(self.estimate_bytes());
        *budget_bytes = remaining_bytes.unwrap_or(*budget_bytes);
        if remaining_bytes.is_none() {
            self.output.truncate(byte_count);
            self.footer.columns.truncate(column_count);
        }
        remaining_bytes.is_some()
    }

    /// As [`Self::add_column`]. `dictionary` has the state of the column after the earlier segments.
    pub(crate) fn add_fragment_column(
        &mut self,
        column: &Column,
        dictionary: &mut FragmentDictionary,
    ) {
        self.footer.columns.push(write_column(column, dictionary, &mut self.output));
    }

    pub(crate) fn encode_batch(mut self, batch: &Batch) -> Bytes {
        batch.columns.iter().for_each(|column| self.add_column(column));
        self.finish()
    }

    pub fn finish(self) -> Bytes {
        let Self { mut output, footer, row_ids } = self;
        let footer_start = output.len();
        output.extend(postcard::to_stdvec(&(footer, row_ids)).expect("a footer has known lengths"));
        output.extend(((output.len() - footer_start) as u32).to_le_bytes());
        output.extend(xxh3_128(&output).to_le_bytes());
        output.extend(crc32fast::hash(&output[footer_start..]).to_le_bytes());
        output.into_boxed_slice().into()
    }
}

/// As [`find_key_order`], for distinct `offsets`.
fn find_offset_order(offsets: &[u32]) -> Option<Vec<u32>> {
    let span = *offsets.iter().max()? as usize + 1;
    if span > 2 * offsets.len() || offsets.is_sorted() {
        return find_key_order(offsets);
    }
    let mut rows = vec![u32::MAX; span];
    (0..).zip(offsets).for_each(|(row, &offset)| rows[offset as usize] = row);
    rows.retain(|&row| row != u32::MAX);
    Some(rows)
}

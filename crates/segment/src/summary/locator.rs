//! Finds the rows of one value of a segment's main key, without reading that whole column.
//!
//! Rows are in time order, so such a value is in most blocks but in few groups of 256 rows.
//! journal/design/key-histories.md has the measurements.

use std::ops::Range;
use std::sync::Arc;

use cutwise_disk::FileReader;
use cutwise_types::simd::map_slice;
use cutwise_types::{Column, ColumnData, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::bit_block::GROUP_LENGTH;
use crate::column_reader::{create_format_error, read_packed_block};
use crate::file_slice::FileSlice;
use crate::packing::{NarrowBlock, unpack_integers};
use crate::sparse_reader::{SparseReader, encode_chunk_checksums};
use crate::time_order::get_integer_range;
use crate::{BLOCK_ROW_COUNT, Segment, SegmentEncoder, Summary};

/// Locating a row takes as long as scanning the keys of this many rows.
const ROWS_PER_LOCATED_ROW: usize = 2048;
/// A locator takes about a byte a row, so only segments with this many have one.
const MIN_SEGMENT_BYTES_PER_ROW: usize = 12;
/// A smaller segment is scanned in 0.2 ms.
const MIN_LOCATED_ROW_COUNT: usize = 1 << 16;
/// A posting is a stored integer of the key times this, plus the index of a group that has it.
const GROUP_INDEX_LIMIT: i64 = (crate::SEGMENT_ROW_COUNT / GROUP_LENGTH) as i64;
/// The stored integers of the key span at most this many for each value.
const MAX_INTEGERS_PER_VALUE: u64 = 4;

pub(crate) struct Locator {
    column: usize,
    first_integer: i64,
    /// Has one column, with the ascending postings.
    pub postings: Segment,
    pub chunk_checksums: FileSlice,
}

#[derive(Serialize, Deserialize)]
pub(super) struct LocatorLayout {
    column: usize,
    /// The stored integer that counts as zero.
    first_integer: i64,
    postings: Range<usize>,
    chunk_checksums: Range<usize>,
}

impl LocatorLayout {
    /// Appends a locator for `column` to `output`, unless it would take too much space or be of no use.
    pub fn encode(segment: &Segment, column: usize, output: &mut Vec<u8>) -> Result<Option<Self>> {
        let (Some(layout), row_count) = (segment.get_layout(column), segment.row_count()) else {
            return Ok(None);
        };
        let value_count = layout.sketch.estimate_count();
        let max_code = MAX_INTEGERS_PER_VALUE * value_count;
        let (min, max) = get_integer_range(Some(&layout.zone));
        let (first_integer, is_dense) = match layout.format.has_dictionary() {
            true => (0, true),
            false => (min, max.abs_diff(min) <= max_code),
        };
        if !is_dense
            || value_count < ROWS_PER_LOCATED_ROW as u64
            || !(MIN_LOCATED_ROW_COUNT..=crate::SEGMENT_ROW_COUNT).contains(&row_count)
            || segment.count_bytes() < MIN_SEGMENT_BYTES_PER_ROW * row_count
        {
            return Ok(None);
        }
        let mut codes = Vec::with_capacity(row_count);
        for block_index in 0..segment.block_count() {
            let block = read_packed_block(segment, layout, block_index)?;
            let get_code = move |integer: i64| integer.wrapping_sub(first_integer) as u32;
            codes.extend(unpack_integers(block.packing, &block.bytes, block.row_count, get_code)?);
        }
        // A dictionary of a bulk load may have many unused entries.
        let Some(postings) = list_postings(&codes, max_code as usize) else { return Ok(None) };
        let mut encoder = SegmentEncoder::new(postings.len());
        encoder.add_column(&ColumnData::Integer(postings).into());
        let mut append_bytes = |bytes: &[u8]| {
            output.extend_from_slice(bytes);
            output.len() - bytes.len()..output.len()
        };
        let postings = append_bytes(&encoder.finish());
        let chunk_checksums = append_bytes(&encode_chunk_checksums(segment)?);
        Ok(Some(Self { column, first_integer, postings, chunk_checksums }))
    }

    pub fn open(self, file: &Arc<dyn FileReader>) -> Result<Locator> {
        let [postings, chunk_checksums] = [self.postings, self.chunk_checksums]
            .map(|range| FileSlice { file: file.clone(), range });
        let (column, first_integer) = (self.column, self.first_integer);
        Ok(Locator {
            column,
            first_integer,
            postings: Segment::open_file(Arc::new(postings))?,
            chunk_checksums,
        })
    }
}

/// Returns `None` if one of `codes` exceeds `max_code`.
fn list_postings(codes: &[u32], max_code: usize) -> Option<Vec<i64>> {
    let mut ends = vec![0u32; max_code + 2];
    for &code in codes {
        *ends.get_mut(code as usize + 1)? += 1;
    }
    (1..ends.len()).for_each(|code| ends[code] += ends[code - 1]);
    let mut postings = vec![0; codes.len()];
    for (row, &code) in codes.iter().enumerate() {
        let end = &mut ends[code as usize];
        postings[*end as usize] = code * GROUP_INDEX_LIMIT as u32 + (row / GROUP_LENGTH) as u32;
        *end += 1;
    }
    postings.dedup();
    Some(map_slice(&postings, i64::from))
}

impl Segment {
    /// Whether [`Self::locate_rows`] has an index on `column`, and `value_count` values are few enough for it.
    pub fn can_locate(&self, column: usize, value_count: usize) -> bool {
        let has_locator = |summary: Arc<Summary>| {
            summary.locator.as_ref().is_some_and(|locator| locator.column == column)
        };
        self.get_summary().is_some_and(has_locator)
            && self.get_sketch(column).is_some_and(|sketch| {
                (value_count * ROWS_PER_LOCATED_ROW) as u64 <= sketch.estimate_count()
            })
    }

    /// Returns, in ascending order, the rows in which the located column has one of `values`, and some
    /// in which it is NULL. Returns `None` if a scan is faster, or if there is no intact index.
    pub fn locate_rows(&self, values: &Column) -> Result<Option<Vec<u32>>> {
        let Some(summary) = self.get_summary() else { return Ok(None) };
        let Some(locator) = &summary.locator else { return Ok(None) };
        let Some(layout) = self.get_layout(locator.column) else { return Ok(None) };

        let keys = self.open_column(locator.column)?.ok_or_else(create_format_error)?;
        let mut targets = Vec::new();
        for value in values.iter().filter(|value| !value.is_null()) {
            let Some(integer) = keys.find_stored_integer(&value) else { return Ok(None) };
            let Some(integer) = integer else { continue };
            match locator.list_groups(integer) {
                Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                    self.discard_summary();
                    return Ok(None);
                }
                groups => targets.extend(groups?.into_iter().map(|group| (group, integer))),
            }
        }
        // A few values may have most rows.
        if targets.len() * ROWS_PER_LOCATED_ROW > 2 * self.row_count() {
            return Ok(None);
        }
        let (mut reader, mut rows) = (SparseReader::new(self, layout), Vec::new());
        for (group, integer) in targets {
            find_group_rows(&mut reader, group * GROUP_LENGTH, integer, &mut rows)?;
        }
        rows.sort_unstable();
        rows.dedup();
        Ok(Some(rows))
    }
}

impl Locator {
    fn list_groups(&self, integer: i64) -> Result<Vec<usize>> {
        let code = integer.checked_sub(self.first_integer);
        let Some(start) = code.and_then(|code| code.checked_mul(GROUP_INDEX_LIMIT)) else {
            return Ok(Vec::new());
        };
        let (postings, mut groups) = (start..start.saturating_add(GROUP_INDEX_LIMIT), Vec::new());
        let layout = self.postings.get_layout(0).ok_or_else(create_format_error)?;
        let first_index =
            layout.blocks.partition_point(|block| get_integer_range(Some(&block.zone)).1 < start);
        for (index, block) in layout.blocks.iter().enumerate().skip(first_index) {
            if get_integer_range(Some(&block.zone)).0 >= postings.end {
                break;
            }
            let block = read_packed_block(&self.postings, layout, index)?;
            let values =
                unpack_integers(block.packing, &block.bytes, block.row_count, |value| value)?;
            let matches = values[values.partition_point(|&value| value < start)..].iter();
            groups.extend(
                matches
                    .take_while(|value| postings.contains(value))
                    .map(|value| (value - start) as usize),
            );
        }
        Ok(groups)
    }
}

/// Appends the rows of the group at `first_row` that store `integer`.
fn find_group_rows(
    reader: &mut SparseReader<'_>,
    first_row: usize,
    integer: i64,
    rows: &mut Vec<u32>,
) -> Result<()> {
    let (block_index, start) = (first_row / BLOCK_ROW_COUNT, first_row % BLOCK_ROW_COUNT);
    let block = reader.read_block(block_index, start..start + GROUP_LENGTH)?;
    let length =
        GROUP_LENGTH.min(block.row_count.checked_sub(start).ok_or_else(create_format_error)?);
    match NarrowBlock::new(block.packing, block.bytes, block.row_count)? {
        Some(narrow) if narrow.has_independent_groups() && length > 0 => {
            let mut offsets = [0; GROUP_LENGTH];
            narrow.unpack_groups(start / GROUP_LENGTH, &mut offsets);
            narrow.find_equal_rows(&offsets[..length], integer, first_row as u32, rows);
        }
        _ => {
            let is_equal =
                unpack_integers(block.packing, block.bytes, block.row_count, move |value| {
                    value == integer
                })?;
            let indexes = (0..length).filter(|index| is_equal[start + index]);
            rows.extend(indexes.map(|index| (first_row + index) as u32));
        }
    }
    Ok(())
}

//! A map from the codes of one column of a segment to their rows.
//!
//! It serves keys that are in most blocks, for which a [`KeyIndex`](crate::KeyIndex) is useless. It is
//! itself a segment, with the ascending values `code * row_count + row`. journal/key-histories.md
//! compares it with clustering by key.

use std::sync::Arc;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::{Batch, Column, ColumnData, Error, Result};

use crate::column_reader::{create_format_error, read_packed_block};
use crate::file_slice::FileSlice;
use crate::packing::unpack_integers;
use crate::time_order::get_integer_range;
use crate::{CodeFilter, CodedColumn, Segment};

/// Looking up more codes takes about as long as scanning the column.
const MAX_CODE_COUNT: usize = 64;
/// A key index serves a column whose keys are in at most one of this many blocks.
const MAX_BLOCKS_PER_ROW_OF_KEY: usize = 4;

/// Cloning is cheap.
#[derive(Clone)]
pub struct RowIndex(Segment);

fn encode_header(segment: &Segment, column_index: usize) -> Vec<u8> {
    [b"CWRI\x01".as_slice(), &segment.id().0.to_le_bytes(), &(column_index as u32).to_le_bytes()]
        .concat()
}

/// `rows` are codes and row indexes, in ascending order of the latter.
fn sort_by_code(rows: &[(u32, u32)], row_count: i64) -> Vec<i64> {
    let mut starts = vec![0; rows.iter().map(|row| row.0 as usize + 2).max().unwrap_or(0)];
    rows.iter().for_each(|row| starts[row.0 as usize + 1] += 1);
    (1..starts.len()).for_each(|code| starts[code] += starts[code - 1]);
    let mut entries = vec![0; rows.len()];
    for &(code, row) in rows {
        entries[starts[code as usize]] = i64::from(code) * row_count + i64::from(row);
        starts[code as usize] += 1;
    }
    entries
}

impl RowIndex {
    /// Returns `None` unless the column has codes. Calls `check_progress` for each block.
    pub fn encode(
        segment: &Segment,
        column_index: usize,
        check_progress: impl Fn() -> Result<()>,
    ) -> Result<Option<Bytes>> {
        let Some(column) = segment.open_coded_column(column_index)? else { return Ok(None) };
        let (mut entries, first_integer, row_count) =
            (Vec::new(), column.get_first_integer(), segment.row_count() as i64);
        for block_index in 0..segment.block_count() {
            check_progress()?;
            let block = read_packed_block(segment, column.layout, block_index)?;
            let codes = unpack_integers(block.packing, &block.bytes, block.row_count, |value| {
                value.wrapping_sub(first_integer) as u32
            })?;
            let first_row = segment.get_block_rows(block_index).start;
            let rows = codes
                .into_iter()
                .enumerate()
                .filter(|&(row, _)| block.nulls.as_ref().is_none_or(|nulls| !nulls[row]));
            entries.extend(rows.map(|(row, code)| (code, (first_row + row) as u32)));
        }
        let entries = sort_by_code(&entries, row_count);
        let batch = Batch {
            row_count: entries.len(),
            columns: vec![Arc::new(Column::from(ColumnData::Integer(entries)))],
        };
        Ok(Some(
            [&encode_header(segment, column_index)[..], &Segment::encode(&batch)].concat().into(),
        ))
    }

    /// Fails unless `file` indexes that column of a segment with the content of `segment`.
    pub fn open_file(
        file: Arc<dyn FileReader>,
        segment: &Segment,
        column_index: usize,
    ) -> Result<Self> {
        let header = encode_header(segment, column_index);
        if file.read_range(0..header.len())? != header {
            return Err(Error::corrupted(format!(
                "a row index of segment {} has a wrong header",
                segment.id()
            )));
        }
        Segment::open_file(Arc::new(FileSlice { range: header.len()..file.get_length(), file }))
            .map(Self)
    }

    /// Checks every byte. Otherwise each block is checked when it is read.
    pub fn verify(&self) -> Result<()> {
        self.0.verify()
    }

    fn find_rows(&self, codes: &[u32], row_count: usize) -> Result<Vec<u32>> {
        let (reader, mut rows) =
            (self.0.open_column(0)?.ok_or_else(create_format_error)?, Vec::new());
        let blocks = Vec::from_iter(0..self.0.block_count());
        let get_range =
            |block_index: usize| get_integer_range(self.0.get_block_zone(0, block_index));
        for &code in codes {
            let start = i64::from(code) * row_count as i64;
            let end = start + row_count as i64;
            let later_blocks =
                &blocks[blocks.partition_point(|&index| get_range(index).1 < start)..];
            for &index in later_blocks.iter().take_while(|&&index| get_range(index).0 < end) {
                let ColumnData::Integer(entries) = reader.read_block(index)?.data else {
                    return Err(create_format_error());
                };
                let [first, last] =
                    [start, end].map(|bound| entries.partition_point(|&entry| entry < bound));
                rows.extend(entries[first..last].iter().map(|entry| (entry - start) as u32));
            }
        }
        rows.sort_unstable();
        Ok(rows)
    }
}

impl CodedColumn<'_> {
    pub fn has_row_index(&self) -> bool {
        self.segment.get_row_index(self.index).is_some()
    }

    /// Returns the ascending rows that pass `filter`, if an index finds them faster than a scan. A
    /// damaged index is discarded.
    pub fn find_indexed_rows(&self, filter: &CodeFilter) -> Option<Vec<u32>> {
        let index =
            self.segment.get_row_index(self.index).filter(|_| self.favours_index(filter))?;
        let rows = index.find_rows(&filter.selected_codes, self.segment.row_count());
        rows.inspect_err(|_| self.segment.request_row_index(self.index)).ok()
    }

    /// Records that `filter` had to read a block for lack of an index.
    pub fn record_block_scan(&self, filter: &CodeFilter) {
        if !filter.selected_codes.is_empty() && self.favours_index(filter) {
            self.segment.add_code_scan_cost(self.index);
        }
    }

    fn favours_index(&self, filter: &CodeFilter) -> bool {
        let rows_per_key = self.segment.row_count() / self.entry_count.max(1);
        filter.is_selective()
            && filter.selected_codes.len() <= MAX_CODE_COUNT
            && self.segment.row_count() >= crate::MIN_SUMMARIZED_ROW_COUNT
            && MAX_BLOCKS_PER_ROW_OF_KEY * rows_per_key > self.segment.block_count()
    }
}

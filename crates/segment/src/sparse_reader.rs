//! Reads only the bytes that a few rows of a packed block need.
//!
//! A block's own checksum covers all its bytes. A summary with a locator also has one for each *chunk*
//! of the segment's file.

use std::ops::Range;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_types::Result;

use crate::Segment;
use crate::column_reader::create_format_error;
use crate::layout::{BlockLayout, ColumnLayout};
use crate::packing::Packing;

const CHUNK_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 4;

pub(crate) struct SparseReader<'a> {
    segment: &'a Segment,
    layout: &'a ColumnLayout,
    /// The index of the column's first chunk, and the checksums from that one on.
    checksums: Option<(usize, Bytes)>,
    /// The current block. The bytes that were not requested are arbitrary.
    buffer: Vec<u8>,
    whole_block: Bytes,
}

pub(crate) struct SparseBlock<'a> {
    pub packing: Packing,
    pub row_count: usize,
    /// Empty if no row is NULL.
    pub null_bitmap: &'a [u8],
    pub bytes: &'a [u8],
}

pub(crate) fn encode_chunk_checksums(segment: &Segment) -> Result<Vec<u8>> {
    let bytes = segment.read_bytes()?;
    Segment::open(bytes.clone())?.verify()?;
    Ok(bytes.chunks(CHUNK_BYTES).flat_map(|chunk| crc32fast::hash(chunk).to_le_bytes()).collect())
}

impl<'a> SparseReader<'a> {
    pub fn new(segment: &'a Segment, layout: &'a ColumnLayout) -> Self {
        let read_checksums = || {
            let summary = segment.get_summary()?;
            let first_chunk = layout.blocks.first()?.extent.get_range().start / CHUNK_BYTES;
            let end_chunk = layout.blocks.last()?.extent.get_range().end.div_ceil(CHUNK_BYTES);
            let range = first_chunk * CHECKSUM_BYTES..end_chunk * CHECKSUM_BYTES;
            Some((first_chunk, summary.locator.as_ref()?.chunk_checksums.read_range(range).ok()?))
        };
        Self {
            segment,
            layout,
            checksums: read_checksums(),
            buffer: Vec::new(),
            whole_block: Bytes::new(),
        }
    }

    /// Only `rows` of the result may be decoded, and the others of their groups.
    pub fn read_block(
        &mut self,
        block_index: usize,
        rows: Range<usize>,
    ) -> Result<SparseBlock<'_>> {
        let block = self.layout.blocks.get(block_index).ok_or_else(create_format_error)?;
        let packing = block.packing.ok_or_else(create_format_error)?;
        let bytes = if self.read_chunks(block, packing, rows).is_some() {
            &self.buffer[..]
        } else {
            self.whole_block = block.extent.read(self.segment)?;
            &self.whole_block
        };
        let (null_bitmap, bytes) =
            bytes.split_at_checked(block.count_bitmap_bytes()).ok_or_else(create_format_error)?;
        Ok(SparseBlock { packing, row_count: block.zone.row_count as usize, null_bitmap, bytes })
    }

    /// Returns `None` if the whole block should be read. Its own checksum then tells whether a
    /// mismatch is due to the segment or to the summary.
    fn read_chunks(
        &mut self,
        block: &BlockLayout,
        packing: Packing,
        rows: Range<usize>,
    ) -> Option<()> {
        let (first_chunk, checksums) = self.checksums.as_ref()?;
        let (extent, bitmap_bytes) = (block.extent.get_range(), block.count_bitmap_bytes());
        let packed_ranges = packing.find_byte_ranges(block.zone.row_count as usize, rows)?;
        let [groups, exceptions] =
            packed_ranges.map(|range| bitmap_bytes + range.start..bitmap_bytes + range.end);
        let ranges = [0..bitmap_bytes, groups, exceptions];
        if ranges.iter().map(|range| range.len() + CHUNK_BYTES / 2).sum::<usize>() * 2
            > extent.len()
            || extent.end > self.segment.count_bytes()
        {
            return None;
        }
        self.buffer.resize(extent.len(), 0);
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            let (start, end) = (extent.start + range.start, extent.start + range.end);
            let chunks = start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES);
            let file_end = self.segment.count_bytes().min(chunks.end * CHUNK_BYTES);
            let bytes = self.segment.read_range(chunks.start * CHUNK_BYTES..file_end).ok()?;
            let expected =
                checksums.as_chunks().0.get(chunks.start.checked_sub(*first_chunk)?..)?;
            let actual =
                bytes.chunks(CHUNK_BYTES).map(|chunk| crc32fast::hash(chunk).to_le_bytes());
            actual.eq(expected.iter().copied().take(chunks.len())).then_some(())?;
            let length = range.len();
            self.buffer
                .get_mut(range)?
                .copy_from_slice(bytes.get(start % CHUNK_BYTES..)?.get(..length)?);
        }
        Some(())
    }
}

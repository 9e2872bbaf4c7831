//! An immutable, compressed and checksummed batch of rows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cutwise_disk::FileReader;
use cutwise_encoding::decode_integer_set;
use cutwise_types::{Batch, Column, ColumnData, Error, Result, SqlState};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::index_set::IndexSet;
use crate::layout::{ColumnLayout, Footer, RowIdLayout};
use crate::permutation::Permutation;
use crate::{ColumnReader, DistinctSketch, ScanDictionary, SegmentEncoder, Zone};

/// The rows of a block, which is the unit of decoding and of zone-map pruning.
pub const BLOCK_ROW_COUNT: usize = 4096;
/// The rows of a full segment. Compaction aims for this size.
pub const SEGMENT_ROW_COUNT: usize = 1 << 20;

pub(crate) const MAGIC: &[u8; 4] = b"CWSG";
const HEADER_BYTES: usize = MAGIC.len() + 1;
pub(crate) const FORMAT_VERSION: u8 = 4;
/// In version 1 the row ids are consecutive, and in version 2 the footer ends with their offsets.
const DENSE_FORMAT_VERSION: u8 = 1;
const SPARSE_FORMAT_VERSION: u8 = 2;
/// The footer's length (4 bytes), the content hash (16) and a CRC-32 of the footer and both (4).
const TRAILER_BYTES: usize = 24;
const HASH_OFFSET_FROM_END: usize = 20;

/// The hash of the bytes of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u128);

impl std::fmt::Display for SegmentId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Cloning is cheap.
#[derive(Clone)]
pub struct Segment {
    id: SegmentId,
    file: Arc<dyn FileReader>,
    footer: Arc<Footer>,
    row_offsets: Option<Arc<RoaringBitmap>>,
    permutation: Option<Arc<Permutation>>,
    pub(crate) indexes: Arc<IndexSet>,
}

impl Segment {
    /// Encodes a batch of at most `u32::MAX` rows.
    pub fn encode(batch: &Batch) -> Bytes {
        SegmentEncoder::new(batch.row_count).encode_batch(batch)
    }

    /// As [`Self::encode`], for rows with the distinct `row_ids`, which span under 2^32 ids.
    pub fn encode_with_row_ids(batch: &Batch, row_ids: &[u64]) -> Bytes {
        SegmentEncoder::with_row_ids(row_ids).encode_batch(batch)
    }

    /// Reads and verifies only the footer. Each block is verified whenever it is read.
    pub fn open(bytes: Bytes) -> Result<Self> {
        Self::open_file(Arc::new(bytes))
    }

    /// As [`Self::open`].
    pub fn open_file(file: Arc<dyn FileReader>) -> Result<Self> {
        let length = file.get_length();
        let create_error =
            |cause: &str| Error::corrupted(format!("a segment of {length} bytes {cause}"));
        let header = file.read_range(0..length.min(HEADER_BYTES))?;
        let version = match header.strip_prefix(MAGIC).and_then(<[u8]>::first) {
            Some(&version @ DENSE_FORMAT_VERSION..=FORMAT_VERSION) => version,
            Some(version) => {
                let cause = format!("has format version {version}, expected 1 to {FORMAT_VERSION}");
                return Err(create_error(&cause));
            }
            None => return Err(create_error("has no segment header")),
        };
        let trailer = file.read_range(length.saturating_sub(TRAILER_BYTES)..length)?;
        let footer_length = trailer.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
        let footer_start = length.saturating_sub(TRAILER_BYTES + footer_length as usize);
        let footer_bytes = file.read_range(footer_start..length)?;
        parse_footer(version, &footer_bytes, file)
            .ok_or_else(|| create_error("has a corrupted footer"))
    }

    /// Checks every byte against the content hash.
    pub fn verify(&self) -> Result<()> {
        if xxh3_128(&self.read_range(0..self.count_bytes() - HASH_OFFSET_FROM_END)?) == self.id.0 {
            return Ok(());
        }
        Err(Error::corrupted(format!("segment {} does not match its content hash", self.id)))
    }

    /// Returns whether a read of this segment or of a clone has found a damaged block.
    pub fn is_corrupted(&self) -> bool {
        self.footer.is_corrupted.load(Ordering::Relaxed)
    }

    pub fn mark_corrupted(&self) {
        self.footer.is_corrupted.store(true, Ordering::Relaxed);
    }

    /// Returns the largest size of a decoded column that was recorded for this segment or a clone.
    pub fn get_decoded_bytes(&self) -> usize {
        self.footer.decoded_bytes.load(Ordering::Relaxed)
    }

    pub fn record_decoded_bytes(&self, byte_count: usize) {
        self.footer.decoded_bytes.fetch_max(byte_count, Ordering::Relaxed);
    }

    pub fn id(&self) -> SegmentId {
        self.id
    }

    pub fn count_bytes(&self) -> usize {
        self.file.get_length()
    }

    /// Returns the whole encoded segment, unverified.
    pub fn read_bytes(&self) -> Result<Bytes> {
        self.read_range(0..self.count_bytes())
    }

    /// Returns a part of the encoded segment, unverified.
    pub fn read_range(&self, range: Range<usize>) -> Result<Bytes> {
        self.file.read_range(range).inspect_err(|error| {
            if error.state == SqlState::DATA_CORRUPTED {
                self.mark_corrupted();
            }
        })
    }

    pub fn row_count(&self) -> usize {
        self.footer.row_count as usize
    }

    pub(crate) fn get_permutation(&self) -> Option<&Permutation> {
        self.permutation.as_deref()
    }

    /// Returns the set of the row ids minus the lowest, or `None` if they have no gap.
    pub fn get_row_offsets(&self) -> Option<&RoaringBitmap> {
        self.row_offsets.as_deref()
    }

    pub fn column_count(&self) -> usize {
        self.footer.columns.len()
    }

    pub fn block_count(&self) -> usize {
        self.row_count().div_ceil(BLOCK_ROW_COUNT)
    }

    pub fn get_block_rows(&self, block_index: usize) -> Range<usize> {
        block_index * BLOCK_ROW_COUNT..self.row_count().min((block_index + 1) * BLOCK_ROW_COUNT)
    }

    /// Like the other accessors of one column, returns `None` if the segment lacks the column.
    pub fn get_zone(&self, column_index: usize) -> Option<&Zone> {
        Some(&self.get_layout(column_index)?.zone)
    }

    pub fn get_block_zone(&self, column_index: usize, block_index: usize) -> Option<&Zone> {
        Some(&self.get_layout(column_index)?.blocks[block_index].zone)
    }

    pub fn get_sketch(&self, column_index: usize) -> Option<&DistinctSketch> {
        Some(&self.get_layout(column_index)?.sketch)
    }

    pub fn get_encoded_bytes(&self, column_index: usize) -> Option<u64> {
        Some(self.get_layout(column_index)?.encoded_bytes)
    }

    pub fn open_column(&self, column_index: usize) -> Result<Option<ColumnReader<'_>>> {
        let layout = self.get_layout(column_index);
        layout.map(|layout| ColumnReader::new(self, layout)).transpose()
    }

    /// As [`Self::open_column`], for a scan that passes the same `dictionary` to each segment.
    pub fn open_scanned_column(
        &self,
        column_index: usize,
        dictionary: &mut ScanDictionary,
    ) -> Result<Option<ColumnReader<'_>>> {
        let layout = self.get_layout(column_index);
        layout
            .map(|layout| ColumnReader::with_scan_dictionary(self, layout, dictionary))
            .transpose()
    }

    /// As [`Self::open_scanned_column`], for integers or texts. If the column has a dictionary, its
    /// blocks hold the ids that `map_entries` gives the entries. A dense range counts as a dictionary.
    pub fn open_translated_column(
        &self,
        column_index: usize,
        dictionary: &mut ScanDictionary,
        map_entries: impl FnOnce(&Column) -> Vec<u32>,
    ) -> Result<Option<ColumnReader<'_>>> {
        let open_layout =
            |layout| ColumnReader::with_translation(self, layout, dictionary, map_entries);
        self.get_layout(column_index).map(open_layout).transpose()
    }

    /// Decodes `rows` of the given columns. A column that the segment lacks reads as NULL.
    pub fn read(&self, column_indexes: &[usize], rows: Range<usize>) -> Result<Batch> {
        assert!(rows.end <= self.row_count(), "rows {rows:?} exceed {}", self.row_count());
        let read_column = |&index: &usize| self.read_column(index, &rows).map(Arc::new);
        Ok(Batch::new(column_indexes.iter().map(read_column).collect::<Result<_>>()?, rows.len()))
    }

    fn read_column(&self, column_index: usize, rows: &Range<usize>) -> Result<Column> {
        let Some(reader) = self.open_column(column_index)?.filter(|_| !rows.is_empty()) else {
            return Ok(Column::nulls(rows.len()));
        };
        let mut blocks: Vec<Column> = Vec::new();
        for block_index in rows.start / BLOCK_ROW_COUNT..rows.end.div_ceil(BLOCK_ROW_COUNT) {
            let Range { start, end } = self.get_block_rows(block_index);
            let overlap = rows.start.max(start) - start..rows.end.min(end) - start;
            let block = reader.read_block(block_index)?;
            let block = if overlap.len() == block.len() { block } else { block.slice(overlap) };
            if !reader.is_packed()
                || !blocks.last_mut().is_some_and(|column| try_append(column, &block, rows.len()))
            {
                blocks.push(block);
            }
        }
        if blocks.len() == 1 {
            return Ok(blocks.swap_remove(0));
        }
        Ok(Column::concatenate(&blocks.iter().collect::<Vec<_>>()))
    }

    /// Decodes the ascending `rows` of a column, and only the blocks that have one.
    pub fn take_column(&self, column_index: usize, rows: &[u32]) -> Result<Column> {
        match self.open_column(column_index)?.filter(|_| !rows.is_empty()) {
            Some(reader) => reader.take_rows(rows),
            None => Ok(Column::nulls(rows.len())),
        }
    }

    /// Whether the segment has the column, as packed integers.
    pub(crate) fn is_packed(&self, column_index: usize) -> bool {
        let layout = self.get_layout(column_index);
        layout.is_some_and(|layout| layout.format.is_packed())
    }

    /// Whether a dictionary has an entry that no row uses. Only a bulk load writes such entries.
    pub fn has_unused_entries(&self) -> Result<bool> {
        for column_index in 0..self.column_count() {
            let (mut is_used, mut dictionary) = (Vec::new(), ScanDictionary::default());
            let number_entries = |entries: &Column| {
                is_used = vec![false; entries.len()];
                (0..entries.len() as u32).collect()
            };
            if !self.footer.columns[column_index].format.has_dictionary() {
                continue;
            }
            let reader =
                self.open_translated_column(column_index, &mut dictionary, number_entries)?;
            for block in reader
                .iter()
                .flat_map(|reader| (0..self.block_count()).map(|index| reader.read_block(index)))
            {
                block?
                    .iter()
                    .filter_map(|code| code.as_integer())
                    .for_each(|code| is_used[code as usize] = true);
            }
            if is_used.contains(&false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn get_layout(&self, column_index: usize) -> Option<&ColumnLayout> {
        self.footer.columns.get(column_index)
    }
}

impl std::fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Segment({}, {} rows)", self.id, self.row_count())
    }
}

/// Appends `block` while it is in the processor's cache, if it has the representation of `column`, which
/// will have up to `capacity` rows.
fn try_append(column: &mut Column, block: &Column, capacity: usize) -> bool {
    use ColumnData::{Boolean, Decimal, Float, Integer, Text};
    fn append<T: Clone>(values: &mut Vec<T>, more: &[T], capacity: usize) {
        values.reserve_exact(capacity - values.len());
        values.extend_from_slice(more);
    }
    let length = column.len();
    match (&mut column.data, &block.data) {
        (Boolean(values), Boolean(more)) => append(values, more, capacity),
        (Integer(values), Integer(more)) => append(values, more, capacity),
        (Float(values), Float(more)) => append(values, more, capacity),
        (Decimal { scale, mantissas }, Decimal { scale: other, mantissas: more })
            if scale == other =>
        {
            append(mantissas, more, capacity)
        }
        (Text { dictionary, codes }, Text { dictionary: other, codes: more })
            if Arc::ptr_eq(dictionary, other) =>
        {
            append(codes, more, capacity)
        }
        _ => return false,
    }
    if let Some(more) = &block.nulls {
        append(column.nulls.get_or_insert_with(|| vec![false; length]), more, capacity);
    }
    column.nulls.iter_mut().for_each(|nulls| nulls.resize(length + block.len(), false));
    true
}

/// `bytes` are the footer and the trailer.
fn parse_footer(version: u8, bytes: &[u8], file: Arc<dyn FileReader>) -> Option<Segment> {
    let (checked_bytes, checksum) = bytes.split_last_chunk()?;
    let (hashed_bytes, hash) = checked_bytes.split_last_chunk()?;
    let (footer_bytes, footer_length) = hashed_bytes.split_last_chunk()?;
    if u32::from_le_bytes(*footer_length) as usize != footer_bytes.len()
        || crc32fast::hash(checked_bytes) != u32::from_le_bytes(*checksum)
    {
        return None;
    }
    let (footer, suffix): (Footer, _) = postcard::take_from_bytes(footer_bytes).ok()?;
    let row_count = u64::from(footer.row_count);
    let has_expected_blocks = |column: &ColumnLayout| {
        let first_rows = (0..row_count).step_by(BLOCK_ROW_COUNT);
        let lengths = first_rows.map(|first| (row_count - first).min(BLOCK_ROW_COUNT as u64));
        column.blocks.iter().map(|block| block.zone.row_count).eq(lengths)
    };
    let RowIdLayout { offsets, permutation } = match version {
        DENSE_FORMAT_VERSION => RowIdLayout::default(),
        SPARSE_FORMAT_VERSION => RowIdLayout { offsets: Some(suffix.to_vec()), permutation: None },
        _ => postcard::from_bytes(suffix).ok()?,
    };
    let row_offsets = match offsets {
        Some(bytes) => Some(Arc::new(parse_row_offsets(&bytes, row_count)?)),
        None => None,
    };
    let is_valid = footer.columns.iter().all(has_expected_blocks)
        && permutation.as_ref().is_none_or(|permutation| permutation.is_valid(row_count as usize));
    is_valid.then(|| Segment {
        id: SegmentId(u128::from_le_bytes(*hash)),
        file,
        footer: Arc::new(footer),
        row_offsets,
        permutation: permutation.map(Arc::new),
        indexes: Arc::default(),
    })
}

fn parse_row_offsets(bytes: &[u8], row_count: u64) -> Option<RoaringBitmap> {
    let values =
        decode_integer_set(bytes).ok()?.into_iter().map_while(|value| u32::try_from(value).ok());
    let mut offsets = RoaringBitmap::from_sorted_iter(values).ok()?;
    offsets.optimize();
    (offsets.len() == row_count && offsets.min() == Some(0)).then_some(offsets)
}

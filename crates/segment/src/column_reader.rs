//! Decodes the blocks of one column of a segment.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_encoding::{IntegerMapping, LazyTexts, decode_batch};
use cutwise_types::simd::{map_indexed, map_slice};
use cutwise_types::{Column, ColumnData, Error, Result, Value};

use crate::layout::{BlockLayout, ColumnFormat, ColumnLayout, Dictionary};
use crate::packing::{Packing, unpack_integers, unpack_selected_integers};
use crate::scan_dictionary::{DictionaryId, MIN_COMMON_ENTRY_COUNT};
use crate::sparse_reader::SparseReader;
use crate::stored_dictionary::StoredDictionary;
use crate::{BLOCK_ROW_COUNT, ScanDictionary, Segment, TextBlock};

/// All text blocks that one reader returns share one dictionary.
pub struct ColumnReader<'a> {
    segment: &'a Segment,
    layout: &'a ColumnLayout,
    dictionary: Option<Dictionary>,
}

impl<'a> ColumnReader<'a> {
    pub(crate) fn new(segment: &'a Segment, layout: &'a ColumnLayout) -> Result<Self> {
        let mut dictionary = layout.cached_dictionary.get().cloned();
        if dictionary.is_none()
            && let Some(stored) = StoredDictionary::read(layout, segment)?
        {
            dictionary = Some(stored.decode_with_caches()?);
        }
        Ok(Self { segment, layout, dictionary })
    }

    pub(crate) fn with_scan_dictionary(
        segment: &'a Segment,
        layout: &'a ColumnLayout,
        scan: &mut ScanDictionary,
    ) -> Result<Self> {
        if layout.sketch.estimate_count() >= MIN_COMMON_ENTRY_COUNT
            && let Some(stored) = StoredDictionary::read(layout, segment)?
        {
            let id = DictionaryId::Stored(stored.hash);
            let dictionary = scan.get_or_decode(id, |scan| stored.decode_for_scan(scan))?;
            return Ok(Self { segment, layout, dictionary: Some(dictionary) });
        }
        Self::new(segment, layout)
    }

    pub(crate) fn with_translation(
        segment: &'a Segment,
        layout: &'a ColumnLayout,
        scan: &mut ScanDictionary,
        map_entries: impl FnOnce(&Column) -> Vec<u32>,
    ) -> Result<Self> {
        let translate = |entries: ColumnData, first_index| {
            let ids = map_entries(&entries.into());
            Ok(match ids.last() {
                Some(&last_id) if ids.iter().zip(0..).all(|(&id, index)| id == index) => {
                    Dictionary::ConsecutiveIds { last_id, first_index }
                }
                _ => Dictionary::Ids { ids: Arc::new(ids), first_index },
            })
        };
        let dictionary = if let Some(range) = find_dense_range(layout) {
            let first_index = *range.start();
            Some(scan.get_or_decode(DictionaryId::Range(range.clone()), |_| {
                translate(ColumnData::Integer(range.collect()), first_index)
            })?)
        } else if let Some(stored) = StoredDictionary::read(layout, segment)? {
            Some(scan.get_or_decode(DictionaryId::Stored(stored.hash), |scan| {
                translate(list_entries(&layout.format, stored.decode_for_scan(scan)?)?, 0)
            })?)
        } else {
            None
        };
        Ok(Self { segment, layout, dictionary })
    }

    pub fn has_dictionary(&self) -> bool {
        self.dictionary.is_some()
    }

    pub fn read_block(&self, block_index: usize) -> Result<Column> {
        self.read_rows(block_index, None)
    }

    /// Whether a block holds one integer for each row.
    pub fn is_packed(&self) -> bool {
        self.layout.format.is_packed()
    }

    /// Reads the rows of a block at the ascending `offsets`, or all its rows.
    pub fn read_rows(&self, block_index: usize, offsets: Option<&[u32]>) -> Result<Column> {
        if let ColumnFormat::Tokens(dictionary) = &self.layout.format {
            let block = dictionary.read_block(self.segment, &self.layout.blocks[block_index])?;
            let rows =
                offsets.map_or_else(|| (0..block.row_count() as u32).collect(), <[u32]>::to_vec);
            return TextBlock::Tokens(block).take_rows(&rows);
        }
        if !self.is_packed() {
            let block = &self.layout.blocks[block_index];
            let column = decode_single_column(&block.extent.read(self.segment)?)?;
            return match offsets {
                _ if column.len() as u64 != block.zone.row_count => Err(create_format_error()),
                Some(offsets) => Ok(column.take(offsets)),
                None => Ok(column),
            };
        }
        let block = read_packed_block(self.segment, self.layout, block_index)?;
        let data = self.unpack_values(&block, offsets)?;
        Ok(match (block.nulls, offsets) {
            (Some(nulls), Some(offsets)) => Column::new(
                data,
                Some(offsets.iter().map(|&offset| nulls[offset as usize]).collect()),
            ),
            (nulls, _) => Column { data, nulls },
        })
    }

    /// Returns `None` unless the block has texts that are in no dictionary of the segment.
    pub fn read_lazy_texts(&self, block_index: usize) -> Result<Option<TextBlock>> {
        let block = &self.layout.blocks[block_index];
        if let ColumnFormat::Tokens(dictionary) = &self.layout.format {
            return Ok(Some(TextBlock::Tokens(dictionary.read_block(self.segment, block)?)));
        }
        let may_be_text = matches!(block.zone.range, None | Some((Value::Text(_), _)));
        if block.packing.is_some() || !may_be_text {
            return Ok(None);
        }
        match LazyTexts::decode(&block.extent.read(self.segment)?)? {
            Some(texts) if texts.row_count() as u64 != block.zone.row_count => {
                Err(create_format_error())
            }
            texts => Ok(texts.map(TextBlock::Batch)),
        }
    }

    /// Decodes the ascending `rows` of the segment, and as little else as it can.
    pub(crate) fn take_rows(&self, rows: &[u32]) -> Result<Column> {
        let get_block = |row: u32| row as usize / BLOCK_ROW_COUNT;
        let blocks = rows.chunk_by(|&left, &right| get_block(left) == get_block(right));
        let blocks = blocks
            .map(|rows| (get_block(rows[0]), map_slice(rows, |row| row % BLOCK_ROW_COUNT as u32)));
        if !self.is_packed() {
            let columns = blocks.map(|(index, offsets)| self.read_rows(index, Some(&offsets)));
            return Ok(Column::concatenate(&columns.collect::<Result<Vec<_>>>()?));
        }
        let mut reader = SparseReader::new(self.segment, self.layout);
        let (mut words, mut nulls) =
            (Vec::with_capacity(8 * rows.len()), Vec::with_capacity(rows.len()));
        for (index, offsets) in blocks {
            let block = reader
                .read_block(index, offsets[0] as usize..offsets[offsets.len() - 1] as usize + 1)?;
            let integers =
                unpack_selected_integers(block.packing, block.bytes, block.row_count, &offsets)?;
            words.extend(integers.into_iter().flat_map(i64::to_le_bytes));
            let get_byte = |offset: u32| block.null_bitmap.get(offset as usize / 8).unwrap_or(&0);
            nulls.extend(offsets.iter().map(|&offset| get_byte(offset) >> (offset % 8) & 1 == 1));
        }
        let block = PackedBlock {
            packing: Packing::Plain,
            bytes: words.into(),
            row_count: rows.len(),
            nulls: None,
        };
        Ok(Column::new(self.unpack_values(&block, None)?, Some(nulls)))
    }

    /// Returns false if the column has a dictionary that lacks `value`.
    pub fn may_contain(&self, value: &Value) -> bool {
        self.find_stored_integer(value) != Some(None)
    }

    /// Returns the integer that a block has for `value`, if the dictionary has that. Returns `None`
    /// unless the column and `value` are both integers or both texts of a dictionary.
    pub(crate) fn find_stored_integer(&self, value: &Value) -> Option<Option<i64>> {
        let search = match (&self.layout.format, &self.dictionary, value) {
            (ColumnFormat::Direct(IntegerMapping::Integer), _, &Value::Integer(value)) => {
                return Some(Some(value));
            }
            (
                ColumnFormat::IntegerDictionary(IntegerMapping::Integer, _),
                Some(Dictionary::Integers(entries)),
                Value::Integer(value),
            ) => entries.binary_search(value),
            (_, Some(Dictionary::Texts(texts)), Value::Text(text)) => texts.binary_search(text),
            _ => return None,
        };
        Some(search.ok().map(|index| index as i64))
    }

    fn unpack_values(&self, block: &PackedBlock, offsets: Option<&[u32]>) -> Result<ColumnData> {
        // A checksum covers the indexes. Clamping keeps them in bounds without a branch.
        Ok(match (&self.layout.format, &self.dictionary) {
            (ColumnFormat::Direct(mapping), None) => {
                mapping.restore_values(block.unpack_rows(offsets, |value| value)?)
            }
            (ColumnFormat::IntegerDictionary(mapping, _), Some(Dictionary::Integers(entries))) => {
                mapping.restore_values(block.look_up_rows(offsets, entries, 0)?)
            }
            (_, Some(Dictionary::Texts(texts))) if !texts.is_empty() => {
                let last_code = texts.len() as u32 - 1;
                let to_code = move |index| (index as u32).min(last_code);
                let codes = block.unpack_rows(offsets, to_code)?;
                ColumnData::Text { dictionary: texts.clone(), codes }
            }
            (_, Some(Dictionary::Ids { ids, first_index })) => {
                ColumnData::Integer(block.look_up_rows(offsets, ids, *first_index)?)
            }
            (_, &Some(Dictionary::ConsecutiveIds { last_id, first_index })) => {
                let get_id = move |index: i64| {
                    i64::from(last_id.min(index.wrapping_sub(first_index) as u32))
                };
                ColumnData::Integer(block.unpack_rows(offsets, get_id)?)
            }
            (_, Some(Dictionary::CommonTexts { texts, codes })) => {
                let codes = block.look_up_rows(offsets, codes, 0)?;
                ColumnData::Text { dictionary: texts.clone(), codes }
            }
            _ => return Err(create_format_error()),
        })
    }
}

impl Segment {
    /// Whether the column, if it has texts, stores each row's text instead of an index.
    pub fn has_long_texts(&self, column_index: usize) -> bool {
        self.get_layout(column_index).is_some_and(|layout| !layout.format.is_packed())
    }

    /// Whether the blocks of the column hold indexes into a dictionary of integers.
    pub fn has_integer_dictionary(&self, column_index: usize) -> bool {
        self.get_layout(column_index).is_some_and(|layout| {
            matches!(layout.format, ColumnFormat::IntegerDictionary(IntegerMapping::Integer, _))
        })
    }
}

/// The verified bytes of a block of integers.
pub(crate) struct PackedBlock {
    pub packing: Packing,
    pub bytes: Bytes,
    pub row_count: usize,
    pub nulls: Option<Vec<bool>>,
}

impl PackedBlock {
    /// Returns each row's entry of `table`, whose first is that of the integer `first_index`.
    pub fn look_up_rows<T: Copy + Into<U>, U>(
        &self,
        offsets: Option<&[u32]>,
        table: &[T],
        first_index: i64,
    ) -> Result<Vec<U>> {
        let last_index = table.len().checked_sub(1).ok_or_else(create_format_error)? as u32;
        let get_index = move |index: i64| (index.wrapping_sub(first_index) as u32).min(last_index);
        let indexes = self.unpack_rows(offsets, get_index)?;
        // SAFETY: no index exceeds `last_index`.
        Ok(map_indexed(&indexes, |_, index| (*unsafe { table.get_unchecked(index) }).into()))
    }

    #[inline]
    fn unpack_rows<T: Copy>(
        &self,
        offsets: Option<&[u32]>,
        convert: impl Fn(i64) -> T + Copy,
    ) -> Result<Vec<T>> {
        let Some(offsets) = offsets else {
            return unpack_integers(self.packing, &self.bytes, self.row_count, convert);
        };
        Ok(map_slice(
            &unpack_selected_integers(self.packing, &self.bytes, self.row_count, offsets)?,
            convert,
        ))
    }
}

pub(crate) fn read_packed_block(
    segment: &Segment,
    layout: &ColumnLayout,
    block_index: usize,
) -> Result<PackedBlock> {
    let block = &layout.blocks[block_index];
    let ((bitmap, bytes), row_count) =
        (block.read_with_bitmap(segment)?, block.zone.row_count as usize);
    let packing = block.packing.ok_or_else(create_format_error)?;
    let nulls = (!bitmap.is_empty()).then(|| expand_bitmap(&bitmap, row_count));
    Ok(PackedBlock { packing, bytes, row_count, nulls })
}

impl BlockLayout {
    pub(crate) fn count_bitmap_bytes(&self) -> usize {
        if self.zone.null_count == 0 { 0 } else { self.zone.row_count.div_ceil(8) as usize }
    }

    /// Returns the bitmap of the NULLs, which is empty if there are none, and the packed integers.
    pub(crate) fn read_with_bitmap(&self, segment: &Segment) -> Result<(Bytes, Bytes)> {
        let mut bytes = self.extent.read(segment)?;
        let length = self.count_bitmap_bytes();
        if length > bytes.len() {
            return Err(create_format_error());
        }
        Ok((bytes.split_to(length), bytes))
    }
}

pub(crate) fn expand_bitmap(bitmap: &[u8], bit_count: usize) -> Vec<bool> {
    // The product repeats a byte eight times, and the mask keeps another bit of each copy.
    let expand_byte = |byte: u8| {
        let bits = (u64::from(byte) * 0x0101_0101_0101_0101) & 0x8040_2010_0804_0201;
        bits.to_le_bytes()
    };
    let mut flags = map_slice(map_slice(bitmap, expand_byte).as_flattened(), |bit| bit != 0);
    flags.truncate(bit_count);
    flags
}

/// Returns the range of a column's integers, if they repeat and fill at least half of it.
pub(crate) fn find_dense_range(layout: &ColumnLayout) -> Option<RangeInclusive<i64>> {
    let ColumnFormat::Direct(IntegerMapping::Integer) = layout.format else { return None };
    let (min, max) = layout.zone.range.as_ref()?;
    let (min, max) = (min.as_integer()?, max.as_integer()?);
    let max_span = (2 * layout.sketch.estimate_count()).min(layout.zone.row_count / 4);
    (max.abs_diff(min) < max_span).then_some(min..=max)
}

/// `dictionary` is a result of [`StoredDictionary::decode_for_scan`].
fn list_entries(format: &ColumnFormat, dictionary: Dictionary) -> Result<ColumnData> {
    match (format, dictionary) {
        (ColumnFormat::IntegerDictionary(mapping, _), Dictionary::Integers(entries)) => {
            Ok(mapping.restore_values(Arc::unwrap_or_clone(entries)))
        }
        (_, Dictionary::CommonTexts { texts, codes }) => {
            Ok(ColumnData::Text { dictionary: texts, codes: Arc::unwrap_or_clone(codes) })
        }
        _ => Err(create_format_error()),
    }
}

pub(crate) fn decode_single_column(bytes: &[u8]) -> Result<Column> {
    decode_batch(bytes)?.columns.pop().map(Arc::unwrap_or_clone).ok_or_else(create_format_error)
}

pub(crate) fn create_format_error() -> Error {
    Error::corrupted("a segment block does not match the format of its column")
}

//! Decodes the blocks of one column of a segment.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cutwise_encoding::{IntegerMapping, LazyTexts, decode_batch, decode_integer_set};
use cutwise_types::simd::map_slice;
use cutwise_types::{Column, ColumnData, Error, Result, Value};

use crate::layout::{ColumnFormat, ColumnLayout, Dictionary};
use crate::packing::{Packing, unpack_integers};
use crate::shared_dictionary::share_dictionary;
use crate::{ScanDictionary, Segment};

/// A larger dictionary is decoded for each reader, so that open segments hold little memory.
const MAX_CACHED_DICTIONARY_BYTES: usize = 512 << 10;
/// Hashing a smaller dictionary for each segment costs less than translating the code of each row.
const MIN_MERGED_TEXT_COUNT: u64 = 8192;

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
            && let Some((decoded, byte_count)) = decode_dictionary(&layout.format, segment)?
        {
            dictionary = Some(if byte_count <= MAX_CACHED_DICTIONARY_BYTES {
                layout.cached_dictionary.get_or_init(|| decoded).clone()
            } else {
                decoded
            });
        }
        Ok(Self { segment, layout, dictionary })
    }

    pub(crate) fn with_scan_dictionary(
        segment: &'a Segment,
        layout: &'a ColumnLayout,
        dictionary: &mut ScanDictionary,
    ) -> Result<Self> {
        match &layout.format {
            ColumnFormat::TextDictionary(extent)
                if layout.sketch.estimate_count() >= MIN_MERGED_TEXT_COUNT =>
            {
                let dictionary = Some(dictionary.add_segment(extent.read(segment)?)?);
                Ok(Self { segment, layout, dictionary })
            }
            _ => Self::new(segment, layout),
        }
    }

    pub fn has_dictionary(&self) -> bool {
        self.dictionary.is_some()
    }

    /// If the column has a dictionary, blocks then hold the ids that `map_entries` gives its entries.
    /// A dense range of integers becomes a dictionary.
    pub fn translate_dictionary(&mut self, map_entries: impl FnOnce(&Column) -> Vec<u32>) {
        let mut first_index = 0;
        let entries = match (&self.layout.format, self.dictionary.take()) {
            (ColumnFormat::Direct(IntegerMapping::Integer), _) => {
                let Some(range) = self.find_dense_range() else { return };
                first_index = *range.start();
                ColumnData::Integer(range.collect())
            }
            (ColumnFormat::IntegerDictionary(mapping, _), Some(Dictionary::Integers(entries))) => {
                mapping.restore_values(Arc::unwrap_or_clone(entries))
            }
            (_, Some(Dictionary::Texts(texts))) => {
                ColumnData::Text { codes: (0..texts.len() as u32).collect(), dictionary: texts }
            }
            (_, Some(Dictionary::CommonTexts { texts, codes })) => {
                ColumnData::Text { dictionary: texts, codes: Arc::unwrap_or_clone(codes) }
            }
            _ => return,
        };
        self.dictionary = Some(Dictionary::Ids { ids: map_entries(&entries.into()), first_index });
    }

    /// Returns the range of the values, if they repeat and fill at least half of it.
    fn find_dense_range(&self) -> Option<RangeInclusive<i64>> {
        let (min, max) = self.layout.zone.range.as_ref()?;
        let (min, max) = (min.as_integer()?, max.as_integer()?);
        let max_span =
            (2 * self.layout.sketch.estimate_count()).min(self.layout.zone.row_count / 4);
        (max.abs_diff(min) < max_span).then_some(min..=max)
    }

    pub fn read_block(&self, block_index: usize) -> Result<Column> {
        let block = &self.layout.blocks[block_index];
        let bytes = block.extent.read(self.segment)?;
        let row_count = block.zone.row_count as usize;
        let Some(packing) = block.packing else {
            let column = decode_single_column(bytes)?;
            return if column.len() == row_count { Ok(column) } else { Err(create_format_error()) };
        };
        let bitmap_length = if block.zone.null_count == 0 { 0 } else { row_count.div_ceil(8) };
        let (bitmap, packed) =
            bytes.split_at_checked(bitmap_length).ok_or_else(create_format_error)?;
        let nulls = (!bitmap.is_empty()).then(|| expand_bitmap(bitmap, row_count));
        Ok(Column { data: self.unpack_values(packing, packed, row_count)?, nulls })
    }

    /// Returns `None` unless the block has texts that are in no dictionary of the segment.
    pub fn read_lazy_texts(&self, block_index: usize) -> Result<Option<LazyTexts>> {
        let block = &self.layout.blocks[block_index];
        let may_be_text = matches!(block.zone.range, None | Some((Value::Text(_), _)));
        if block.packing.is_some() || !may_be_text {
            return Ok(None);
        }
        match LazyTexts::decode(block.extent.read(self.segment)?)? {
            Some(texts) if texts.row_count() as u64 != block.zone.row_count => {
                Err(create_format_error())
            }
            texts => Ok(texts),
        }
    }

    /// Returns false if the column has a dictionary that lacks `value`.
    pub fn may_contain(&self, value: &Value) -> bool {
        match (&self.layout.format, &self.dictionary, value) {
            (
                ColumnFormat::IntegerDictionary(IntegerMapping::Integer, _),
                Some(Dictionary::Integers(entries)),
                Value::Integer(value),
            ) => entries.binary_search(value).is_ok(),
            (_, Some(Dictionary::Texts(texts)), Value::Text(text)) => {
                texts.binary_search(text).is_ok()
            }
            _ => true,
        }
    }

    fn unpack_values(&self, packing: Packing, bytes: &[u8], count: usize) -> Result<ColumnData> {
        // A checksum covers the indexes. Clamping keeps them in bounds without a branch.
        Ok(match (&self.layout.format, &self.dictionary) {
            (ColumnFormat::Direct(mapping), None) => {
                mapping.restore_values(unpack_integers(packing, bytes, count, |value| value)?)
            }
            (ColumnFormat::IntegerDictionary(mapping, _), Some(Dictionary::Integers(entries))) => {
                let entries = entries.as_slice();
                let last_index = entries.len().checked_sub(1).ok_or_else(create_format_error)?;
                let get_entry = move |index| entries[(index as usize).min(last_index)];
                mapping.restore_values(unpack_integers(packing, bytes, count, get_entry)?)
            }
            (_, Some(Dictionary::Texts(texts))) if !texts.is_empty() => {
                let last_code = texts.len() as u32 - 1;
                let to_code = move |index| (index as u32).min(last_code);
                let codes = unpack_integers(packing, bytes, count, to_code)?;
                ColumnData::Text { dictionary: texts.clone(), codes }
            }
            (_, Some(Dictionary::Ids { ids, first_index })) => {
                let (ids, first_index) = (ids.as_slice(), *first_index);
                let last_index = ids.len().checked_sub(1).ok_or_else(create_format_error)?;
                let get_id = move |index: i64| {
                    i64::from(ids[(index.wrapping_sub(first_index) as usize).min(last_index)])
                };
                ColumnData::Integer(unpack_integers(packing, bytes, count, get_id)?)
            }
            (_, Some(Dictionary::CommonTexts { texts, codes })) => {
                let codes = codes.as_slice();
                let last_index = codes.len().checked_sub(1).ok_or_else(create_format_error)?;
                let get_code = move |index| codes[(index as usize).min(last_index)];
                let codes = unpack_integers(packing, bytes, count, get_code)?;
                ColumnData::Text { dictionary: texts.clone(), codes }
            }
            _ => return Err(create_format_error()),
        })
    }
}

fn expand_bitmap(bitmap: &[u8], bit_count: usize) -> Vec<bool> {
    let expand_byte = |byte: u8| std::array::from_fn::<_, 8, _>(|index| byte >> index & 1 == 1);
    let mut flags = map_slice(bitmap, expand_byte).into_flattened();
    flags.truncate(bit_count);
    flags
}

/// Returns the dictionary of a column, if it has one, with its size in memory.
fn decode_dictionary(
    format: &ColumnFormat,
    segment: &Segment,
) -> Result<Option<(Dictionary, usize)>> {
    Ok(match format {
        ColumnFormat::IntegerDictionary(_, extent) => {
            let entries = decode_integer_set(extent.read(segment)?)?;
            let byte_count = size_of_val(entries.as_slice());
            Some((Dictionary::Integers(Arc::new(entries)), byte_count))
        }
        ColumnFormat::TextDictionary(extent) => {
            let texts = share_dictionary(extent.read(segment)?, |bytes| {
                let ColumnData::Text { dictionary, codes } = decode_single_column(bytes)?.data
                else {
                    return Err(create_format_error());
                };
                Ok(codes.iter().map(|&code| dictionary[code as usize].clone()).collect())
            })?;
            let byte_count = texts.iter().map(|text| 2 * size_of_val(text) + text.len()).sum();
            Some((Dictionary::Texts(texts), byte_count))
        }
        ColumnFormat::Direct(_) | ColumnFormat::Batches => None,
    })
}

fn decode_single_column(bytes: &[u8]) -> Result<Column> {
    decode_batch(bytes)?.columns.pop().map(Arc::unwrap_or_clone).ok_or_else(create_format_error)
}

fn create_format_error() -> Error {
    Error::corrupted("a segment block does not match the format of its column")
}

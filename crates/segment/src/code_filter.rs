//! Selects rows by the codes of a column, for a condition that was evaluated once for each value.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cutwise_encoding::IntegerMapping;
use cutwise_types::simd::extend_with_pairs;
use cutwise_types::{Column, ColumnData, Error, Result, find_set_indexes};
use roaring::RoaringBitmap;

use crate::bit_block::GROUP_LENGTH;
use crate::column_reader::{create_format_error, find_dense_range, read_packed_block};
use crate::layout::{ColumnFormat, ColumnLayout, Dictionary};
use crate::packing::{NarrowBlock, unpack_integers};
use crate::scan_dictionary::DictionaryId;
use crate::stored_dictionary::StoredDictionary;
use crate::{BLOCK_ROW_COUNT, Segment};

/// A larger dictionary is slow to decode, and its values hardly repeat.
const MAX_ENTRY_COUNT: usize = 1 << 17;

/// A column of integers or texts whose blocks hold indexes into a dictionary or a dense range.
pub struct CodedColumn<'a> {
    segment: &'a Segment,
    layout: &'a ColumnLayout,
    entries: Entries<'a>,
    /// An estimate.
    pub entry_count: usize,
}

enum Entries<'a> {
    Range(RangeInclusive<i64>),
    Stored(StoredDictionary<'a>),
}

/// The codes that satisfy a condition. It serves every segment with the same dictionary.
pub struct CodeFilter {
    dictionary: DictionaryId,
    /// One for each code.
    is_selected: Vec<bool>,
    selected_codes: Vec<u32>,
    selects_nulls: bool,
}

impl Segment {
    pub fn open_coded_column(&self, index: usize) -> Result<Option<CodedColumn<'_>>> {
        let Some(layout) = self.get_layout(index) else { return Ok(None) };
        let entry_count = layout.sketch.estimate_count() as usize;
        let entries = match layout.format {
            _ if entry_count > MAX_ENTRY_COUNT => None,
            ColumnFormat::IntegerDictionary(IntegerMapping::Integer, _)
            | ColumnFormat::TextDictionary(_) => {
                StoredDictionary::read(layout, self)?.map(Entries::Stored)
            }
            _ => find_dense_range(layout).map(Entries::Range),
        };
        Ok(entries.map(|entries| CodedColumn { segment: self, layout, entries, entry_count }))
    }

    /// Returns the rows with a value that passes. `select_values` is as for [`CodedColumn::create_filter`],
    /// but never returns `None`.
    pub fn find_rows(
        &self,
        index: usize,
        select_values: impl Fn(Arc<Column>) -> Option<Vec<u32>> + Copy,
    ) -> Result<RoaringBitmap> {
        let column = self.open_coded_column(index)?;
        let filter = column
            .as_ref()
            .map(|column| column.create_filter(select_values))
            .transpose()?
            .flatten();
        let mut rows = RoaringBitmap::new();
        for block_index in 0..self.block_count() {
            let block_rows = self.get_block_rows(block_index);
            let offsets = match column.as_ref().zip(filter.as_ref()) {
                Some((column, filter)) => column.find_rows(block_index, filter)?,
                None => select_values(self.read(&[index], block_rows.clone())?.columns.remove(0))
                    .ok_or_else(|| Error::internal("cannot test the values of a segment"))?,
            };
            rows.extend(offsets.into_iter().map(|offset| block_rows.start as u32 + offset));
        }
        Ok(rows)
    }
}

impl CodedColumn<'_> {
    pub fn can_apply(&self, filter: &CodeFilter) -> bool {
        filter.dictionary == self.get_dictionary_id()
    }

    fn get_dictionary_id(&self) -> DictionaryId {
        match &self.entries {
            Entries::Range(range) => DictionaryId::Range(range.clone()),
            Entries::Stored(stored) => DictionaryId::Stored(stored.hash),
        }
    }

    /// Returns the integer that a block stores for the code zero.
    fn get_first_integer(&self) -> i64 {
        if let Entries::Range(range) = &self.entries { *range.start() } else { 0 }
    }

    /// `select_values` returns the indexes of the values that pass, or `None` if it cannot tell.
    pub fn create_filter(
        &self,
        select_values: impl Fn(Arc<Column>) -> Option<Vec<u32>>,
    ) -> Result<Option<CodeFilter>> {
        let entries = Arc::new(Column::from(match &self.entries {
            Entries::Range(range) => ColumnData::Integer(range.clone().collect()),
            Entries::Stored(stored) => match stored.decode_with_caches()? {
                Dictionary::Integers(entries) => ColumnData::Integer(Arc::unwrap_or_clone(entries)),
                Dictionary::Texts(texts) => {
                    ColumnData::Text { codes: (0..texts.len() as u32).collect(), dictionary: texts }
                }
                _ => return Err(create_format_error()),
            },
        }));
        if entries.is_empty() {
            return Ok(None);
        }
        let null = Arc::new(Column::new(entries.data.take(&[0]), Some(vec![true])));
        let mut is_selected = vec![false; entries.len()];
        Ok(select_values(entries).zip(select_values(null)).map(|(selected_codes, null_rows)| {
            selected_codes.iter().for_each(|&code| is_selected[code as usize] = true);
            CodeFilter {
                dictionary: self.get_dictionary_id(),
                is_selected,
                selected_codes,
                selects_nulls: !null_rows.is_empty(),
            }
        }))
    }

    /// Returns the offsets of the rows of a block that pass `filter`, deleted ones included.
    pub fn find_rows(&self, block_index: usize, filter: &CodeFilter) -> Result<Vec<u32>> {
        if filter.selected_codes.is_empty() && !filter.selects_nulls {
            return Ok(Vec::new());
        }
        let (block, first_integer) =
            (read_packed_block(self.segment, self.layout, block_index)?, self.get_first_integer());
        let mut flags = match filter.selected_codes[..] {
            [code]
                if filter.is_selective()
                    && block.nulls.is_none()
                    && let Some(narrow) =
                        NarrowBlock::new(block.packing, &block.bytes, block.row_count)? =>
            {
                let (mut offsets, mut rows) = ([0; BLOCK_ROW_COUNT], Vec::new());
                narrow
                    .unpack_offsets(&mut offsets[..block.row_count.next_multiple_of(GROUP_LENGTH)]);
                narrow.find_equal_rows(
                    &offsets[..block.row_count],
                    first_integer.wrapping_add(code.into()),
                    0,
                    &mut rows,
                );
                return Ok(rows);
            }
            [first, .., last] | [first @ last]
                if (last - first) as usize + 1 == filter.selected_codes.len() =>
            {
                let (start, span) =
                    (first_integer.wrapping_add(first.into()), u64::from(last - first));
                unpack_integers(block.packing, &block.bytes, block.row_count, move |value| {
                    value.wrapping_sub(start) as u64 <= span
                })?
            }
            _ => block.look_up_rows(None, &filter.is_selected, first_integer)?,
        };
        if let Some(nulls) = &block.nulls {
            let (code_flags, selects_nulls) = (std::mem::take(&mut flags), filter.selects_nulls);
            extend_with_pairs(&mut flags, &code_flags, nulls, move |flag, is_null| {
                if is_null { selects_nulls } else { flag }
            });
        }
        Ok(find_set_indexes(&flags))
    }
}

impl CodeFilter {
    /// Whether under one code in 128 passes.
    fn is_selective(&self) -> bool {
        !self.selects_nulls && 128 * self.selected_codes.len() <= self.is_selected.len()
    }
}

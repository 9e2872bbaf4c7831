//! Reads the stored integers of a column as 32-bit *codes*, without building its values.

use std::ops::RangeInclusive;
use std::sync::Arc;

use cutwise_encoding::IntegerMapping;
use cutwise_types::simd::run_vectorized;
use cutwise_types::{Column, ColumnData, Result};

use crate::Segment;
use crate::bit_block::GROUP_LENGTH;
use crate::column_reader::create_format_error;
use crate::layout::{ColumnFormat, ColumnLayout, Dictionary};
use crate::packing::{NarrowBlock, Packing, iterate_runs, unpack_integers};
use crate::stored_dictionary::StoredDictionary;

pub struct CodeReader<'a> {
    segment: &'a Segment,
    layout: &'a ColumnLayout,
    /// Gives the value of a stored integer or of a dictionary's entry. `None` for texts.
    pub mapping: Option<IntegerMapping>,
}

/// The sorted entries that the stored integers of a column index.
pub struct CodeDictionary<'a>(StoredDictionary<'a>);

impl Segment {
    /// Returns `None` unless the blocks of the column hold integers.
    pub fn open_codes(&self, column_index: usize) -> Option<CodeReader<'_>> {
        let layout = self.get_layout(column_index)?;
        let mapping = match layout.format {
            ColumnFormat::Direct(mapping) | ColumnFormat::IntegerDictionary(mapping, _) => {
                Some(mapping)
            }
            ColumnFormat::TextDictionary(_) => None,
            _ => return None,
        };
        Some(CodeReader { segment: self, layout, mapping })
    }
}

impl CodeDictionary<'_> {
    /// Equal hashes imply equal entries.
    pub fn get_hash(&self) -> u128 {
        self.0.hash
    }

    /// Returns texts, or the integers to which [`CodeReader::mapping`] applies.
    pub fn decode_entries(&self) -> Result<ColumnData> {
        match self.0.decode_with_caches()? {
            Dictionary::Integers(entries) => Ok(ColumnData::Integer(Arc::unwrap_or_clone(entries))),
            Dictionary::Texts(texts) => {
                Ok(ColumnData::Text { codes: (0..texts.len() as u32).collect(), dictionary: texts })
            }
            _ => Err(create_format_error()),
        }
    }
}

impl<'a> CodeReader<'a> {
    pub fn has_dictionary(&self) -> bool {
        self.layout.format.has_dictionary()
    }

    pub fn read_dictionary(&self) -> Result<Option<CodeDictionary<'a>>> {
        Ok(StoredDictionary::read(self.layout, self.segment)?.map(CodeDictionary))
    }

    /// Returns the range of the stored integers of a column without a dictionary, if they ascend
    /// with its values.
    pub fn find_range(&self) -> Option<RangeInclusive<i64>> {
        let (min, max) = self.layout.zone.range.clone()?;
        let bounds = Column::from_values([min, max]);
        let integers = match self.mapping? {
            IntegerMapping::Boolean => IntegerMapping::map_column(&bounds)?.1,
            mapping => mapping.try_map_values(&bounds.data)?,
        };
        // Several integers may round to the same single-precision bound.
        let is_exact = !matches!(self.mapping, Some(IntegerMapping::DecimalReal { .. }))
            || integers.iter().all(|integer| integer.unsigned_abs() < 1 << 22);
        (is_exact && integers.iter().all(|integer| integer.unsigned_abs() < 1 << 50))
            .then(|| integers[0]..=integers[1])
    }

    /// Replaces `codes` with each row's stored integer minus `origin`, and zero for NULL. The caller
    /// knows that no code exceeds `max_code`, and may rely on that even if the segment is malformed.
    pub fn read_codes(
        &self,
        block_index: usize,
        origin: i64,
        max_code: u32,
        codes: &mut Vec<u32>,
    ) -> Result<()> {
        let block = &self.layout.blocks[block_index];
        let (row_count, (bitmap, bytes)) =
            (block.zone.row_count as usize, block.read_with_bitmap(self.segment)?);
        let packing = block.packing.ok_or_else(create_format_error)?;
        match NarrowBlock::new(packing, &bytes, row_count)? {
            Some(block @ NarrowBlock { base, step, .. }) => {
                codes.resize(row_count.next_multiple_of(GROUP_LENGTH), 0);
                block.unpack_offsets(codes);
                codes.truncate(row_count);
                let (base, step, codes) =
                    (base.wrapping_sub(origin) as u32, step as u32, codes.as_mut_slice());
                run_vectorized(
                    #[inline(always)]
                    move || {
                        for code in codes {
                            *code = code.wrapping_mul(step).wrapping_add(base).min(max_code);
                        }
                    },
                );
            }
            None => {
                let get_code = move |value: i64| (value.wrapping_sub(origin) as u32).min(max_code);
                *codes = unpack_integers(packing, &bytes, row_count, get_code)?;
            }
        }
        visit_set_bits(&bitmap, row_count, |row| codes[row] = 0);
        Ok(())
    }

    /// Calls `visit` with the offset of each NULL in a block.
    pub fn visit_null_rows(&self, block_index: usize, visit: impl FnMut(usize)) -> Result<()> {
        let block = &self.layout.blocks[block_index];
        if block.zone.null_count > 0 {
            let (bitmap, _) = block.read_with_bitmap(self.segment)?;
            visit_set_bits(&bitmap, block.zone.row_count as usize, visit);
        }
        Ok(())
    }

    /// Returns the values and the lengths of the runs of a block of integers without NULL, if it is
    /// stored in that form.
    pub fn read_runs(&self, block_index: usize) -> Result<Option<(Vec<i64>, Vec<usize>)>> {
        let block = &self.layout.blocks[block_index];
        let (ColumnFormat::Direct(IntegerMapping::Integer), Some(Packing::Runs), 0) =
            (&self.layout.format, block.packing, block.zone.null_count)
        else {
            return Ok(None);
        };
        let (values, lengths): (_, Vec<usize>) =
            iterate_runs(&block.extent.read(self.segment)?).unzip();
        match lengths.iter().sum::<usize>() as u64 == block.zone.row_count {
            true => Ok(Some((values, lengths))),
            false => Err(create_format_error()),
        }
    }
}

fn visit_set_bits(bitmap: &[u8], bit_count: usize, mut visit: impl FnMut(usize)) {
    let (words, remainder) = bitmap.as_chunks::<8>();
    let last_word = std::array::from_fn(|index| remainder.get(index).copied().unwrap_or(0));
    for (index, &word) in words.iter().chain([&last_word]).enumerate() {
        let mut bits = u64::from_le_bytes(word);
        while bits != 0 {
            let bit_index = 64 * index + bits.trailing_zeros() as usize;
            if bit_index < bit_count {
                visit(bit_index);
            }
            bits &= bits - 1;
        }
    }
}

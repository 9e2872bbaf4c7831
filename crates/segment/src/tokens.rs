//! Stores long texts as sequences of *tokens*: indexes into a dictionary of up to 16 bytes an entry.
//!
//! Each row decodes by itself, with one copy for each token. The `onpair` crate trains the dictionary.
//! journal/design/long-texts.md has the measurements.

use std::sync::{Arc, OnceLock};

use bitpacking::{BitPacker, BitPacker8x};
use bytes::{Buf, Bytes};
use cutwise_encoding::encode_batch;
use cutwise_types::simd::{fold_slice, map_slice, take_indexes};
use cutwise_types::{Batch, Column, ColumnData, MAX_INLINE_LENGTH, Result};
use onpair::{
    CompactDictionaryView, Config, Dictionary as _, MAX_TOKEN_SIZE, MaxDictBits, Parser, Threshold,
    Token, WideDictionary,
};
use serde::{Deserialize, Serialize};

use crate::column_reader::{create_format_error, expand_bitmap};
use crate::layout::{BlockLayout, Extent};

use crate::text_block::ConcatenatedTexts;
use crate::{BLOCK_ROW_COUNT, Segment};

const GROUP_LENGTH: usize = BitPacker8x::BLOCK_LEN;
/// A smaller column does not repay the training and the dictionary.
const MIN_COLUMN_BYTES: usize = 256 << 10;
/// The dictionary has at most one entry for this many bytes of the column.
const BYTES_PER_ENTRY: usize = 512;
/// A larger dictionary leaves the second-level cache, and saves nothing.
const MAX_TOKEN_BITS: u32 = 14;
const TRAINING_BYTES: usize = 4 << 20;
/// Tokens may take this many percent of the bytes of the batch encoding.
const MAX_SIZE_PERCENT: usize = 125;

/// The length of each entry in one byte, after their number in four, and then the entries.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenDictionary {
    extent: Extent,
    #[serde(skip)]
    decoded: OnceLock<Arc<WideDictionary>>,
}

impl std::fmt::Debug for TokenDictionary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.extent.fmt(formatter)
    }
}

pub(crate) struct TokenWriter(Parser);

/// After the bitmap of the NULLs, a block has a byte that is one if all texts are ASCII, and three
/// [`PackedIntegers`]: each row's byte count, each row's token count, and the tokens.
pub struct TokenBlock {
    dictionary: Arc<WideDictionary>,
    nulls: Option<Vec<bool>>,
    is_ascii: bool,
    byte_counts: Vec<u32>,
    /// The tokens of row `i` are at `offsets[i]..offsets[i + 1]`.
    offsets: Vec<usize>,
    tokens: PackedIntegers,
}

/// A byte with the width, and then whole groups of integers of that width.
struct PackedIntegers {
    width: u8,
    bytes: Bytes,
}

impl TokenWriter {
    /// Returns `None` unless `column` has long texts for which tokens take little space.
    pub fn new(column: &Column) -> Option<Self> {
        let texts = list_texts(column)?;
        let byte_count: usize = texts.iter().map(|text| text.len()).sum();
        let min_byte_count =
            MIN_COLUMN_BYTES.max(MAX_INLINE_LENGTH * (texts.len() - column.count_nulls()));
        (min_byte_count..1 << 31).contains(&byte_count).then_some(())?;
        let bit_count = (byte_count / BYTES_PER_ENTRY).ilog2().min(MAX_TOKEN_BITS);
        let config = Config {
            max_dict_bits: MaxDictBits::new(bit_count as u8).ok()?,
            threshold: Threshold::new((TRAINING_BYTES as f64 / byte_count as f64).min(0.5)).ok()?,
            seed: Some(0),
        };
        let writer = Self(Parser::train_rows(&texts[..], config));
        let start = texts.len().saturating_sub(BLOCK_ROW_COUNT) / 2;
        let (sample, mut bytes) =
            (column.slice(start..texts.len().min(start + BLOCK_ROW_COUNT)), Vec::new());
        writer.write_block(&sample, &mut bytes);
        let batch_bytes =
            encode_batch(&Batch { row_count: sample.len(), columns: vec![Arc::new(sample)] }).len();
        (100 * bytes.len() <= MAX_SIZE_PERCENT * batch_bytes).then_some(writer)
    }

    pub fn write_dictionary(&self, output: &mut Vec<u8>) -> TokenDictionary {
        let (start, dictionary) = (output.len(), &self.0.dict);
        output.extend((dictionary.num_tokens() as u32).to_le_bytes());
        output.extend(dictionary.offsets().windows(2).map(|pair| (pair[1] - pair[0]) as u8));
        output.extend(&dictionary.bytes()[..dictionary.logical_len()]);
        TokenDictionary { extent: Extent::from_suffix(output, start), decoded: OnceLock::new() }
    }

    /// Omits the bitmap of the NULLs.
    pub fn write_block(&self, block: &Column, output: &mut Vec<u8>) {
        let texts = list_texts(block).expect("the column has texts");
        let (mut tokens, mut offsets) = (Vec::new(), Vec::<u32>::new());
        self.0.parse_rows_into(&texts[..], &mut tokens, &mut offsets);
        output.push(texts.iter().all(|text| text.is_ascii()).into());
        PackedIntegers::write(texts.iter().map(|text| text.len() as u32).collect(), output);
        PackedIntegers::write(offsets.windows(2).map(|pair| pair[1] - pair[0]).collect(), output);
        PackedIntegers::write(map_slice(&tokens, u32::from), output);
    }
}

/// A NULL is empty.
fn list_texts(column: &Column) -> Option<Vec<&str>> {
    let ColumnData::Text { dictionary, codes } = &column.data else { return None };
    let rows = codes.iter().enumerate();
    Some(
        rows.map(|(row, &code)| if column.is_null(row) { "" } else { &dictionary[code as usize] })
            .collect(),
    )
}

impl TokenDictionary {
    pub fn read_block(&self, segment: &Segment, block: &BlockLayout) -> Result<TokenBlock> {
        let dictionary = match self.decoded.get() {
            Some(dictionary) => dictionary,
            None => {
                let dictionary = decode_dictionary(&self.extent.read(segment)?)
                    .ok_or_else(create_format_error)?;
                self.decoded.get_or_init(|| Arc::new(dictionary))
            }
        };
        let ((bitmap, mut bytes), row_count) =
            (block.read_with_bitmap(segment)?, block.zone.row_count as usize);
        let is_ascii = bytes.try_get_u8().map_err(|_| create_format_error())? == 1;
        let mut read_counts = || {
            Ok(PackedIntegers::read(&mut bytes, row_count)?
                .unpack_range(0..row_count, |count| count))
        };
        let (byte_counts, token_counts): (Result<Vec<u32>>, Result<Vec<u32>>) =
            (read_counts(), read_counts());
        let mut offsets = vec![0; row_count + 1];
        let mut end = 0;
        for (offset, count) in offsets[1..].iter_mut().zip(token_counts?) {
            end += count as usize;
            *offset = end;
        }
        Ok(TokenBlock {
            dictionary: dictionary.clone(),
            nulls: (!bitmap.is_empty()).then(|| expand_bitmap(&bitmap, row_count)),
            is_ascii,
            byte_counts: byte_counts?,
            offsets,
            tokens: PackedIntegers::read(&mut bytes, end)?,
        })
    }
}

fn decode_dictionary(bytes: &[u8]) -> Option<WideDictionary> {
    let (count, bytes) = bytes.split_first_chunk()?;
    let (lengths, entries) = bytes.split_at_checked(u32::from_le_bytes(*count) as usize)?;
    let ends = lengths.iter().scan(0u32, |end, &length| {
        *end = end.checked_add(length.into())?;
        Some(*end)
    });
    let (offsets, entries) =
        (Vec::from_iter([0].into_iter().chain(ends)), [entries, &[0; MAX_TOKEN_SIZE]].concat());
    Some(CompactDictionaryView::validate_safety(&entries, &offsets).ok()?.to_wide())
}

impl PackedIntegers {
    fn write(mut values: Vec<u32>, output: &mut Vec<u8>) {
        let width = (u32::BITS
            - fold_slice(&values, 1, |union, value| union | value).leading_zeros())
            as u8;
        values.resize(values.len().next_multiple_of(GROUP_LENGTH), 0);
        output.push(width);
        let (packer, mut buffer) = (BitPacker8x::new(), [0; 4 * GROUP_LENGTH]);
        for group in values.chunks_exact(GROUP_LENGTH) {
            let length = packer.compress(group, &mut buffer, width);
            output.extend_from_slice(&buffer[..length]);
        }
    }

    /// Removes `count` integers from the start of `bytes`.
    fn read(bytes: &mut Bytes, count: usize) -> Result<Self> {
        let width = bytes.try_get_u8().ok().filter(|width| (1..=32).contains(width));
        let width = width.ok_or_else(create_format_error)?;
        match count.next_multiple_of(GROUP_LENGTH) / 8 * usize::from(width) {
            length if length <= bytes.len() => Ok(Self { width, bytes: bytes.split_to(length) }),
            _ => Err(create_format_error()),
        }
    }

    fn unpack_range<T: Copy>(
        &self,
        range: std::ops::Range<usize>,
        convert: impl Fn(u32) -> T + Copy,
    ) -> Vec<T> {
        let (packer, group_bytes) =
            (BitPacker8x::new(), GROUP_LENGTH / 8 * usize::from(self.width));
        let (mut values, mut group) = (Vec::with_capacity(range.len()), [0; GROUP_LENGTH]);
        for index in range.start / GROUP_LENGTH..range.end.div_ceil(GROUP_LENGTH) {
            packer.decompress(&self.bytes[index * group_bytes..], &mut group, self.width);
            let start = index * GROUP_LENGTH;
            let part =
                &group[range.start.saturating_sub(start)..GROUP_LENGTH.min(range.end - start)];
            cutwise_types::simd::extend_mapped(&mut values, part, convert);
        }
        values
    }
}

impl TokenBlock {
    pub fn row_count(&self) -> usize {
        self.byte_counts.len()
    }

    fn take_nulls(&self, rows: &[u32]) -> Option<Vec<bool>> {
        self.nulls.as_ref().map(|nulls| take_indexes(nulls, rows))
    }

    /// Returns the bytes of each of `rows`, or its characters. Returns `None` if that needs the texts.
    pub(crate) fn measure_rows(&self, rows: &[u32], counts_characters: bool) -> Option<Column> {
        (self.is_ascii || !counts_characters).then(|| {
            let lengths = map_slice(&take_indexes(&self.byte_counts, rows), i64::from);
            Column::new(ColumnData::Integer(lengths), self.take_nulls(rows))
        })
    }

    /// `rows` ascend.
    pub(crate) fn concatenate_rows(&self, rows: &[u32]) -> Result<ConcatenatedTexts> {
        /// With fewer selected rows, only their groups of tokens are unpacked.
        const SPARSE_SELECTION_RATIO: usize = 32;
        let to_token = |token: u32| token as Token;
        let get_range = |rows: &[u32]| {
            self.offsets[rows[0] as usize]..self.offsets[rows[rows.len() - 1] as usize + 1]
        };
        let runs = rows.chunk_by(|&row, &next| row + 1 == next).map(get_range);
        let mut tokens = Vec::new();
        if SPARSE_SELECTION_RATIO * rows.len() <= self.row_count() {
            runs.for_each(|range| tokens.extend(self.tokens.unpack_range(range, to_token)));
        } else {
            let all_tokens = self.tokens.unpack_range(0..self.offsets[self.row_count()], to_token);
            match rows.len() == self.row_count() {
                true => tokens = all_tokens,
                false => runs.for_each(|range| tokens.extend_from_slice(&all_tokens[range])),
            }
        }
        let mut byte_count = 0;
        let ends = Vec::from_iter(rows.iter().map(|&row| {
            byte_count += self.byte_counts[row as usize] as usize;
            byte_count
        }));
        if usize::from(fold_slice(&tokens, 0, Token::max)) >= self.dictionary.num_tokens()
            || byte_count > MAX_TOKEN_SIZE * tokens.len()
        {
            return Err(create_format_error());
        }
        let mut bytes = Vec::with_capacity(byte_count + MAX_TOKEN_SIZE);
        let output =
            onpair::decompress_into(&tokens, self.dictionary.as_view(), bytes.spare_capacity_mut());
        if output.map(|output| output.len()).ok() != Some(byte_count) {
            return Err(create_format_error());
        }
        // SAFETY: `decompress_into` has initialized that many bytes.
        unsafe { bytes.set_len(byte_count) };
        let text = String::from_utf8(bytes).map_err(|_| create_format_error())?;
        match ends.iter().all(|&end| text.is_char_boundary(end)) {
            true => Ok(ConcatenatedTexts { text, ends, nulls: self.take_nulls(rows) }),
            false => Err(create_format_error()),
        }
    }
}

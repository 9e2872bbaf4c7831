//! Chooses the format of a column and writes its blocks.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cutwise_encoding::{
    IntegerMapping, encode_batch, encode_integer_set, find_frame, rank_integers, sort_dictionary,
};
use cutwise_types::{Batch, Column, ColumnData};

use crate::fragment_dictionary::FragmentDictionary;
use crate::layout::{BlockLayout, ColumnFormat, ColumnLayout, Extent};
use crate::packing::pack_integers;
use crate::tokens::TokenWriter;
use crate::{BLOCK_ROW_COUNT, DistinctSketch, SEGMENT_ROW_COUNT, Zone};

/// A reader decodes a whole text dictionary to read any row, so its size is limited.
const MAX_UNCONDITIONAL_LENGTH: usize = 1 << 17;
const MAX_DICTIONARY_BYTES: usize = 8 << 20;
/// A longer dictionary of texts is used if they repeat this often. Decoding and hashing each row
/// would make a join ten times slower.
const MIN_ROWS_PER_TEXT: usize = 2;
/// A full segment has no dictionary for a text column with more values.
pub const MAX_TEXT_DICTIONARY_LENGTH: usize = SEGMENT_ROW_COUNT / MIN_ROWS_PER_TEXT;
/// An integer dictionary costs a lookup per row, so it must save at least this many bits per row.
const MIN_DICTIONARY_SAVING_BITS: u32 = 6;

pub(crate) fn write_column(
    column: &Column,
    fragment_dictionary: &mut FragmentDictionary,
    output: &mut Vec<u8>,
) -> ColumnLayout {
    let specialized =
        matches!(column.data, ColumnData::Generic(_)).then(|| column.iter().collect());
    let column: &Column = specialized.as_ref().unwrap_or(column);
    let start = output.len();
    let sketch = DistinctSketch::from_column(column);
    let (mut format, integers) =
        choose_format(column, sketch.estimate_count() as usize, fragment_dictionary, output);
    let tokens = integers.is_none().then(|| TokenWriter::new(column)).flatten();
    if let Some(tokens) = &tokens {
        format = ColumnFormat::Tokens(tokens.write_dictionary(output));
    }
    let blocks: Vec<BlockLayout> = (0..column.len())
        .step_by(BLOCK_ROW_COUNT)
        .map(|first_row| first_row..column.len().min(first_row + BLOCK_ROW_COUNT))
        .map(|rows| write_block(column, integers.as_deref(), tokens.as_ref(), rows, output))
        .collect();
    let mut zone = Zone::default();
    blocks.iter().for_each(|block| zone.merge(&block.zone));
    let encoded_bytes = (output.len() - start) as u64;
    ColumnLayout { format, zone, sketch, encoded_bytes, blocks, cached_dictionary: OnceLock::new() }
}

/// Writes the dictionary, if any. Returns the format and the integer to store for each row.
fn choose_format<'a>(
    column: &'a Column,
    distinct_estimate: usize,
    fragment_dictionary: &mut FragmentDictionary,
    output: &mut Vec<u8>,
) -> (ColumnFormat, Option<Cow<'a, [i64]>>) {
    let start = output.len();
    if let Some((mapping, integers)) = map_column(column) {
        if is_dictionary_smaller(&integers, distinct_estimate)
            && let Some((entries, mut indexes)) = rank_integers(&integers, integers.len() / 3)
        {
            let entries = fragment_dictionary.extend_integers(mapping, entries, &mut indexes);
            output.extend(encode_integer_set(&entries));
            let extent = Extent::from_suffix(output, start);
            return (ColumnFormat::IntegerDictionary(mapping, extent), Some(indexes.into()));
        }
        return (ColumnFormat::Direct(mapping), Some(integers));
    }
    if let ColumnData::Text { dictionary, codes } = &column.data
        && (1..=MAX_UNCONDITIONAL_LENGTH.max(codes.len() / MIN_ROWS_PER_TEXT))
            .contains(&distinct_estimate)
    {
        let (texts, mut indexes) = sort_dictionary(dictionary, codes, column.nulls.as_deref());
        if texts.iter().map(|text| text.len()).sum::<usize>() <= MAX_DICTIONARY_BYTES {
            let texts = fragment_dictionary.extend_texts(texts, &mut indexes);
            let entry_count = texts.len();
            let codes = (0..entry_count as u32).collect();
            let entries = ColumnData::Text { dictionary: Arc::new(texts), codes };
            output.extend(encode_batch(&Batch::new(vec![Arc::new(entries.into())], entry_count)));
            let extent = Extent::from_suffix(output, start);
            return (ColumnFormat::TextDictionary(extent), Some(indexes.into()));
        }
    }
    (ColumnFormat::Batches, None)
}

/// As [`IntegerMapping::map_column`], without a copy if the column has those integers.
fn map_column(column: &Column) -> Option<(IntegerMapping, Cow<'_, [i64]>)> {
    match (&column.data, &column.nulls) {
        (ColumnData::Integer(values), None) => Some((IntegerMapping::Integer, values.into())),
        (&ColumnData::Decimal { scale, ref mantissas }, None) => {
            Some((IntegerMapping::Decimal { scale }, mantissas.into()))
        }
        _ => {
            IntegerMapping::map_column(column).map(|(mapping, integers)| (mapping, integers.into()))
        }
    }
}

fn is_dictionary_smaller(integers: &[i64], distinct_estimate: usize) -> bool {
    let first_block = &integers[..integers.len().min(BLOCK_ROW_COUNT)];
    distinct_estimate <= integers.len() / 4
        && find_frame(first_block).max_offset >> MIN_DICTIONARY_SAVING_BITS
            > distinct_estimate as u64
}

fn write_block(
    column: &Column,
    integers: Option<&[i64]>,
    tokens: Option<&TokenWriter>,
    rows: Range<usize>,
    output: &mut Vec<u8>,
) -> BlockLayout {
    let start = output.len();
    let block = column.slice(rows.clone());
    let zone = match (&block.data, integers) {
        (ColumnData::Text { .. }, Some(ranks)) => find_ranked_zone(&block, &ranks[rows.clone()]),
        _ => Zone::from_column(&block),
    };
    if integers.is_some() || tokens.is_some() {
        let to_byte = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
        output.extend(block.nulls.iter().flat_map(|nulls| nulls.chunks(8)).map(to_byte));
    }
    let packing = if let Some(integers) = integers {
        Some(pack_integers(&integers[rows], output))
    } else if let Some(tokens) = tokens {
        tokens.write_block(&block, output);
        None
    } else {
        output.extend(encode_batch(&Batch::new(vec![Arc::new(block)], rows.len())));
        None
    };
    BlockLayout { zone, packing, extent: Extent::from_suffix(output, start) }
}

/// Compares `ranks`, which are in the order of the values of `block`, instead of those values.
fn find_ranked_zone(block: &Column, ranks: &[i64]) -> Zone {
    let rows = (0..block.len() as u32).filter(|&row| !block.is_null(row as usize));
    let get_rank = |&row: &u32| ranks[row as usize];
    let bounds = rows.clone().min_by_key(get_rank).into_iter().chain(rows.max_by_key(get_rank));
    let range = Zone::from_column(&block.take(&Vec::from_iter(bounds))).range;
    Zone { row_count: block.len() as u64, null_count: block.count_nulls() as u64, range }
}

//! Compact encodings of batches and integer sets, for links and the log.
//!
//! A link carries 250 bytes a millisecond, so these encodings spend CPU time to save bits.
//! Decoders return an error for malformed input, and their memory is linear in its length.
//! crates/encoding/README.md describes the format.

mod bits;
mod column;
mod front_coded;
mod generic;
mod integers;
mod lazy_texts;
mod mapping;
mod numbered_texts;
mod offsets;
mod text;
mod text_merger;

use bits::{BitReader, BitWriter, create_malformed_error};
use cutwise_types::{Batch, Column, ColumnData, Result};
pub use lazy_texts::LazyTexts;
pub use mapping::{Frame, IntegerMapping, find_frame, rank_integers, sort_dictionary};
pub use text_merger::TextMerger;

const FORMAT_VERSION: u64 = 1;
/// The values that a column without rows counts as, for the decoder's memory limit.
const VALUES_PER_COLUMN: usize = 16;
/// Sorting by further columns saves almost nothing.
const MAX_SORT_COLUMN_COUNT: usize = 3;

/// Encodes `batch` with its row order. The bytes describe their own column count and types.
pub fn encode_batch(batch: &Batch) -> Vec<u8> {
    let mut writer = start_writing(batch.row_count);
    writer.write_gamma(batch.columns.len() as u64);
    writer.charge_values(VALUES_PER_COLUMN * batch.columns.len() + batch.row_count);
    batch.columns.iter().for_each(|column| column::write_column(&mut writer, column));
    writer.finish()
}

/// As [`encode_batch`], but may reorder the rows to save bits. Put key columns first.
pub fn encode_unordered_batch(batch: &Batch) -> Vec<u8> {
    if batch.row_count <= 2 {
        return encode_batch(batch);
    }
    let mut rows: Vec<u32> = (0..batch.row_count as u32).collect();
    sort_rows(
        &mut rows,
        &batch
            .columns
            .iter()
            .take(MAX_SORT_COLUMN_COUNT)
            .filter_map(|column| get_sort_keys(column))
            .collect::<Vec<_>>(),
    );
    if rows.is_sorted() { encode_batch(batch) } else { encode_batch(&batch.take(&rows)) }
}

/// Decodes the whole output of [`encode_batch`] or [`encode_unordered_batch`].
pub fn decode_batch(bytes: &[u8]) -> Result<Batch> {
    let (mut reader, row_count) = start_reading(bytes)?;
    let column_count = reader.read_gamma() as usize;
    reader
        .charge_values(column_count.saturating_mul(VALUES_PER_COLUMN).saturating_add(row_count))?;
    let columns =
        (0..column_count).map(|_| column::read_column(&mut reader, row_count, 0).map(Into::into));
    let batch = Batch::new(columns.collect::<Result<_>>()?, row_count);
    reader.finish()?;
    Ok(batch)
}

/// Encodes strictly ascending `values`.
pub fn encode_integer_set(values: &[i64]) -> Vec<u8> {
    assert!(is_strictly_ascending(values), "the values of a set must be strictly ascending");
    let mut writer = start_writing(values.len());
    integers::write_integers(&mut writer, values);
    writer.finish()
}

pub fn decode_integer_set(bytes: &[u8]) -> Result<Vec<i64>> {
    let (mut reader, count) = start_reading(bytes)?;
    let values = integers::read_integers(&mut reader, count)?;
    reader.finish()?;
    if !is_strictly_ascending(&values) {
        return Err(create_malformed_error("the values of a set are not ascending"));
    }
    Ok(values)
}

fn is_strictly_ascending(values: &[i64]) -> bool {
    values.is_sorted_by(|left, right| left < right)
}

fn start_writing(count: usize) -> BitWriter {
    let mut writer = BitWriter::default();
    writer.write_gamma(FORMAT_VERSION);
    writer.write_length(count);
    writer
}

fn start_reading(bytes: &[u8]) -> Result<(BitReader<'_>, usize)> {
    let mut reader = BitReader::new(bytes);
    let (version, count) = (reader.read_gamma(), reader.read_length());
    reader.check_remaining_bits(0)?;
    if version != FORMAT_VERSION {
        return Err(create_malformed_error(&format!(
            "format version is {version}, expected {FORMAT_VERSION}"
        )));
    }
    Ok((reader, count))
}

/// Returns integers in whose order the column codes in the fewest bits.
fn get_sort_keys(column: &Column) -> Option<Vec<i64>> {
    match &column.data {
        ColumnData::Text { dictionary, codes } => Some(text::sort_naturally(dictionary, codes).1),
        _ => Some(IntegerMapping::map_column(column)?.1),
    }
}

/// Sorts `rows` lexicographically by `key_columns`.
fn sort_rows(rows: &mut [u32], key_columns: &[Vec<i64>]) {
    let Some((keys, later_columns)) = key_columns.split_first().filter(|_| rows.len() > 1) else {
        return;
    };
    if !rows.is_sorted_by_key(|&row| keys[row as usize]) {
        rows.sort_by_cached_key(|&row| keys[row as usize]);
    }
    for ties in rows.chunk_by_mut(|&left, &right| keys[left as usize] == keys[right as usize]) {
        sort_rows(ties, later_columns);
    }
}

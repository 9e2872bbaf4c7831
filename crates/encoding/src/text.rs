//! Codes a text column as a dictionary and indexes.
//!
//! Identifiers such as `meter_004217` are split into a stem and a number, so they cost what
//! integer keys do. Other strings are front-coded, and their remaining bytes are compressed.

use std::cmp::Ordering;

use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{ColumnData, Result, Text, compare_texts};

use crate::bits::{BitReader, BitWriter, create_malformed_error};
use crate::front_coded::{FrontCodedTexts, write_front_coded};
use crate::integers::{read_integers, write_collected, write_integers};
use crate::mapping::sort_dictionary_by_key;
use crate::numbered_texts::{NumberedTexts, Stem};

/// Every number with this many digits fits an `i64`.
pub(crate) const MAX_DIGIT_COUNT: usize = 18;

/// A string that is `stem`, followed by `number` padded with zeros to `padded_width`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NumberedText<'a> {
    stem: StemText<'a>,
    /// -1 if the string does not end in a digit.
    number: i64,
    /// Zero if the number has no leading zero.
    padded_width: usize,
}

/// Compares as `str` does, without calling `memcmp` for a short stem.
#[derive(Clone, Copy, Eq)]
struct StemText<'a>(&'a str);

impl Ord for StemText<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare_texts(self.0, other.0)
    }
}

impl PartialOrd for StemText<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for StemText<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

#[inline]
pub(crate) fn split_number(text: &str) -> NumberedText<'_> {
    let digit_count =
        text.bytes().rev().take(MAX_DIGIT_COUNT).take_while(u8::is_ascii_digit).count();
    let (stem, digits) = text.split_at(text.len() - digit_count);
    let padded_width = if digit_count > 1 && digits.starts_with('0') { digit_count } else { 0 };
    let digits = digits.bytes().map(|digit| i64::from(digit - b'0'));
    let number = digits.reduce(|number, digit| 10 * number + digit).unwrap_or(-1);
    NumberedText { stem: StemText(stem), number, padded_width }
}

/// Returns the distinct strings by stem and then number, and each row's index into them.
pub(crate) fn sort_naturally(dictionary: &[Text], codes: &[u32]) -> (Vec<Text>, Vec<i64>) {
    sort_dictionary_by_key(dictionary, codes, split_number)
}

pub(crate) fn write_texts(writer: &mut BitWriter, dictionary: &[Text], codes: &[u32]) {
    let (texts, indexes) = sort_naturally(dictionary, codes);
    writer.write_length(codes.len() - texts.len());
    let numbered: Vec<NumberedText<'_>> = texts.iter().map(|text| split_number(text)).collect();
    let stem_runs: Vec<_> = numbered.chunk_by(|left, right| left.stem == right.stem).collect();
    let has_numbers = 2 * stem_runs.len() <= texts.len();
    writer.write_flag(has_numbers);
    if has_numbers {
        writer.write_length(stem_runs.len());
        write_front_coded(writer, stem_runs.iter().map(|run| run[0].stem.0));
        write_collected(writer, stem_runs.iter().map(|run| run.len() as i64));
        write_collected(writer, numbered.iter().map(|text| text.number));
        write_collected(writer, numbered.iter().map(|text| text.padded_width as i64));
        writer.charge_values(numbered.iter().map(|text| text.stem.0.len()).sum());
    } else {
        write_front_coded(writer, texts.iter().map(Text::as_ref));
    }
    write_integers(writer, &indexes);
}

pub(crate) fn read_texts(reader: &mut BitReader<'_>, row_count: usize) -> Result<ColumnData> {
    let entry_count = row_count.saturating_sub(reader.read_length());
    let texts = if reader.read_flag() {
        NumberedTexts::read(reader, entry_count)?.map_entries(Stem::build_text)
    } else {
        FrontCodedTexts::read(reader, entry_count)?.build_texts()?
    };
    let codes = read_indexes(reader, row_count, texts.len())?;
    Ok(ColumnData::Text { dictionary: texts.into(), codes })
}

/// Reads `count` indexes into a dictionary of `entry_count` entries.
pub(crate) fn read_indexes(
    reader: &mut BitReader<'_>,
    count: usize,
    entry_count: usize,
) -> Result<Vec<u32>> {
    let indexes = read_integers(reader, count)?;
    if test_any(&indexes, move |index| index as usize >= entry_count) {
        return Err(create_malformed_error("a dictionary index is out of range"));
    }
    Ok(map_slice(&indexes, |index| index as u32))
}

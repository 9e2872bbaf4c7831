//! Decodes the entries of a dictionary whose texts are split into stems and numbers.

use std::ops::Range;

use cutwise_types::{
    MAX_KEY_DIGIT_COUNT, NumberedTextBuilder, Result, StemHash, Text, hash_key_text,
};

use crate::bits::BitReader;
use crate::front_coded::FrontCodedTexts;
use crate::integers::read_integers;
use crate::text::MAX_DIGIT_COUNT;

pub(crate) struct NumberedTexts {
    stems: Vec<Stem>,
    /// -1 for a text that does not end in a digit.
    numbers: Vec<i64>,
    padded_widths: Vec<i64>,
}

pub(crate) struct Stem {
    pub text: Text,
    entries: Range<usize>,
    hash: StemHash,
    builder: Option<NumberedTextBuilder>,
}

impl NumberedTexts {
    pub fn read(reader: &mut BitReader<'_>, count: usize) -> Result<Self> {
        let stem_count = reader.read_length();
        let texts = FrontCodedTexts::read(reader, stem_count)?.build_texts()?;
        let run_lengths = read_integers(reader, stem_count)?;
        let (numbers, padded_widths) =
            (read_integers(reader, count)?, read_integers(reader, count)?);
        let (mut stems, mut start) = (Vec::with_capacity(stem_count), 0);
        for (text, length) in texts.into_iter().zip(run_lengths) {
            let length = (length as usize).min(count - start);
            reader.charge_values(text.len().saturating_mul(length))?;
            let (hash, builder) = (StemHash::new(&text), NumberedTextBuilder::new(&text));
            stems.push(Stem { text, entries: start..start + length, hash, builder });
            start += length;
        }
        Ok(Self { stems, numbers, padded_widths })
    }

    pub fn count_entries(&self) -> usize {
        self.stems.last().map_or(0, |stem| stem.entries.end)
    }

    #[inline]
    pub fn build_text(&self, index: usize) -> Text {
        let stem = &self.stems[self.stems.partition_point(|stem| stem.entries.end <= index)];
        stem.build_text(self.numbers[index], self.padded_widths[index] as u32)
    }

    /// Returns `map` of the stem, the number and the padded width of each entry.
    #[inline]
    pub fn map_entries<T>(&self, map: impl Fn(&Stem, i64, u32) -> T) -> Vec<T> {
        let mut results = Vec::with_capacity(self.count_entries());
        for (stem, numbers) in self.iterate_stems() {
            results.extend(numbers.map(|(number, padded_width)| map(stem, number, padded_width)));
        }
        results
    }

    /// Yields each stem with the number and the padded width of each of its texts.
    pub fn iterate_stems(&self) -> impl Iterator<Item = (&Stem, impl Iterator<Item = (i64, u32)>)> {
        self.stems.iter().map(|stem| {
            let widths = &self.padded_widths[stem.entries.clone()];
            let pairs = self.numbers[stem.entries.clone()].iter().zip(widths);
            (stem, pairs.map(|(&number, &width)| (number, width as u32)))
        })
    }
}

impl Stem {
    #[inline]
    pub fn build_text(&self, number: i64, padded_width: u32) -> Text {
        match (&self.builder, count_key_digits(number, padded_width)) {
            (Some(builder), Some(digit_count)) => builder.build_text(number as u64, digit_count),
            _ => self.format_text(number, padded_width),
        }
    }

    /// Returns the [`hash_key_text`] of the text.
    #[inline]
    pub fn hash_text(&self, number: i64, padded_width: u32) -> u64 {
        match count_key_digits(number, padded_width) {
            Some(digit_count) => self.hash.add_number(number as u64, digit_count),
            None => hash_key_text(&self.format_text(number, padded_width)),
        }
    }

    fn format_text(&self, number: i64, padded_width: u32) -> Text {
        let Ok(number) = u64::try_from(number) else { return self.text.clone() };
        let mut bytes = Vec::with_capacity(self.text.len() + MAX_DIGIT_COUNT);
        bytes.extend_from_slice(self.text.as_bytes());
        cutwise_types::write_digits(
            &mut bytes,
            number,
            (padded_width as usize).min(MAX_DIGIT_COUNT),
        );
        // SAFETY: `bytes` is a string followed by ASCII digits.
        unsafe { std::str::from_utf8_unchecked(&bytes) }.into()
    }
}

/// Counts leading zeros too. Returns `None` without a number, or above [`MAX_KEY_DIGIT_COUNT`].
#[inline]
fn count_key_digits(number: i64, padded_width: u32) -> Option<usize> {
    let digit_count = padded_width.max((u32::try_from(number).ok()? | 1).ilog10() + 1) as usize;
    (digit_count <= MAX_KEY_DIGIT_COUNT).then_some(digit_count)
}

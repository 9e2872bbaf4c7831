//! A hash of texts for tables in memory. Unlike [`hash_text`], it is no part of any format.
//!
//! Identifiers such as `meter_004217` that differ only in their number get consecutive hashes. A
//! table of them is therefore an array, and a set a bitmap, as for integer keys. A hash table must
//! mix the bits itself.

use std::hint::black_box;

use crate::inline_text::pack_short_text;
use crate::{NumberedTextBuilder, Text, combine_hashes, hash_text};

/// Earlier digits count as part of the stem.
pub const MAX_KEY_DIGIT_COUNT: usize = 8;
/// For each length, the number of shorter strings of digits.
const SHORTER_NUMBER_COUNTS: [u64; MAX_KEY_DIGIT_COUNT + 1] =
    [0, 1, 11, 111, 1_111, 11_111, 111_111, 1_111_111, 11_111_111];
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

#[inline]
pub fn hash_key_text(text: &str) -> u64 {
    let (stem, number) = split_key(text);
    StemHash::new(stem).add_number(number, text.len() - stem.len())
}

/// Returns each [`hash_key_text`], and an identifier of the stem if all `texts` have the same short
/// one. Different texts with the same stem have different hashes.
pub fn hash_key_texts(texts: &[&Text]) -> (Vec<u64>, Option<u128>) {
    const PREFETCHED_TEXT_COUNT: usize = 512;
    let stem = split_key(texts.first().map_or("", |text| text)).0;
    let (builder, stem_hash) = (NumberedTextBuilder::new(stem), StemHash::new(stem));
    // Fewer digits would join those of the stem.
    let min_digit_count =
        if stem.ends_with(|last: char| last.is_ascii_digit()) { MAX_KEY_DIGIT_COUNT } else { 0 };
    let hash_numbered_text = |text| {
        let (suffix, length) = builder.as_ref()?.strip_stem(text)?;
        let (number, digit_count) = parse_last_digits(suffix);
        (digit_count == length && digit_count >= min_digit_count)
            .then(|| stem_hash.add_number(number, digit_count))
    };
    let (mut hashes, mut is_shared) = (vec![0; texts.len()], true);
    for (texts, hashes) in
        texts.chunks(PREFETCHED_TEXT_COUNT).zip(hashes.chunks_mut(PREFETCHED_TEXT_COUNT))
    {
        // This loop is short enough for its cache misses to overlap.
        black_box(texts.iter().fold(0, |bits, text| bits | text.len()));
        for (text, hash) in texts.iter().zip(hashes) {
            let numbered_hash = if is_shared { hash_numbered_text(text) } else { None };
            is_shared = numbered_hash.is_some();
            *hash = numbered_hash.unwrap_or_else(|| hash_key_text(text));
        }
    }
    (hashes, pack_short_text(stem).filter(|_| is_shared))
}

/// Returns the stem and the number.
#[inline(always)]
fn split_key(text: &str) -> (&str, u64) {
    let last_word = match text.as_bytes().last_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => text.bytes().fold(0, |word, byte| word >> 8 | u64::from(byte) << 56),
    };
    let (number, digit_count) = parse_last_digits(last_word);
    (&text[..text.len() - digit_count], number)
}

/// Returns the value and the count of the digits at the end of the little-endian `word`.
#[inline(always)]
fn parse_last_digits(word: u64) -> (u64, usize) {
    let values = word ^ (LOW_BITS * u64::from(b'0'));
    // The top bit of each byte whose value exceeds nine.
    let non_digits =
        (((values & (LOW_BITS * 0x7f)) + LOW_BITS * 0x76) | values) & (LOW_BITS * 0x80);
    let digit_count = non_digits.leading_zeros() as usize / 8;
    let digits = values & u64::MAX.unbounded_shl(64 - 8 * digit_count as u32);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let quadruples = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    ((quadruples * 10_000 + (quadruples >> 32)) & 0xffff_ffff, digit_count)
}

/// Computes [`hash_key_text`] without formatting the text.
#[derive(Clone, Copy)]
pub struct StemHash(u64);

impl StemHash {
    /// `stem` ends in a digit only if [`MAX_KEY_DIGIT_COUNT`] digits follow it.
    #[inline(always)]
    pub fn new(stem: &str) -> Self {
        Self(match pack_short_text(stem) {
            Some(bits) => combine_hashes(bits as u64, (bits >> 64) as u64),
            None => hash_text(stem),
        })
    }

    /// `digit_count` includes leading zeros, and is at most [`MAX_KEY_DIGIT_COUNT`].
    #[inline]
    pub fn add_number(self, number: u64, digit_count: usize) -> u64 {
        self.0.wrapping_add(SHORTER_NUMBER_COUNTS[digit_count] + number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_texts_share_an_identifier_only_if_they_share_their_stem() {
        let stems =
            ["", "m", "m\0", "m1", "meter_a", "meter_ab", "meter_of_line_a", "meter_of_line_ab"];
        let suffixes = ["", "0", "7x", "1234567", "12345678", "123456789"];
        let texts = stems.map(|stem| suffixes.map(|suffix| Text::from(format!("{stem}{suffix}"))));
        for left in texts.as_flattened() {
            for right in texts.as_flattened() {
                let [stem, other_stem] = [left, right].map(|text| split_key(text).0);
                let expected_stem = pack_short_text(stem).filter(|_| stem == other_stem);
                let expected_hashes = vec![hash_key_text(left), hash_key_text(right)];
                assert_eq!(hash_key_texts(&[left, right]), (expected_hashes, expected_stem));
            }
        }
    }

    #[test]
    fn a_text_hashes_as_its_stem_and_its_number() {
        for stem in ["", "m", "a1/", "1:", "é", "¹", "substation-"] {
            assert_eq!(hash_key_text(stem), StemHash::new(stem).add_number(0, 0));
            for digit_count in 1..=MAX_KEY_DIGIT_COUNT {
                for number in [0, 7, 12_345_678, 99_999_999] {
                    let number = number % 10u64.pow(digit_count as u32);
                    let expected = StemHash::new(stem).add_number(number, digit_count);
                    assert_eq!(hash_key_text(&format!("{stem}{number:0digit_count$}")), expected);
                }
            }
        }
    }
}

//! A hash of texts for tables in memory. Unlike [`hash_text`], it is no part of any format.
//!
//! Identifiers such as `meter_004217` that differ only in their number get consecutive hashes. A
//! table of them is therefore an array, and a set a bitmap, as for integer keys. A hash table must
//! mix the bits itself.

use crate::inline_text::pack_short_text;
use crate::{combine_hashes, hash_text};

/// Earlier digits count as part of the stem.
pub const MAX_KEY_DIGIT_COUNT: usize = 8;
/// For each length, the number of shorter strings of digits.
const SHORTER_NUMBER_COUNTS: [u64; MAX_KEY_DIGIT_COUNT + 1] =
    [0, 1, 11, 111, 1_111, 11_111, 111_111, 1_111_111, 11_111_111];
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

#[inline]
pub fn hash_key_text(text: &str) -> u64 {
    hash_with_stem(text).0
}

/// Returns [`hash_key_text`], and an identifier of the stem if it is short. Different texts with the
/// same stem have different hashes.
#[inline(always)]
pub fn hash_with_stem(text: &str) -> (u64, Option<u128>) {
    let bytes = text.as_bytes();
    let last_word = match bytes.last_chunk() {
        Some(&word) => u64::from_le_bytes(word),
        None => bytes.iter().fold(0, |word, &byte| word >> 8 | u64::from(byte) << 56),
    };
    let values = last_word ^ (LOW_BITS * u64::from(b'0'));
    // The top bit of each byte whose value exceeds nine.
    let non_digits =
        (((values & (LOW_BITS * 0x7f)) + LOW_BITS * 0x76) | values) & (LOW_BITS * 0x80);
    let digit_count = non_digits.leading_zeros() as usize / 8;
    let digits = values & u64::MAX.unbounded_shl(64 - 8 * digit_count as u32);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let quadruples = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    let number = (quadruples * 10_000 + (quadruples >> 32)) & 0xffff_ffff;
    let stem = &text[..text.len() - digit_count];
    (StemHash::new(stem).add_number(number, digit_count), pack_short_text(stem))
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

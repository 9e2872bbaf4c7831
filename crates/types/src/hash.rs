//! A 64-bit hash under which values that are not distinct in SQL collide.
//!
//! Nodes route rows by this hash, so it is part of the wire format: it depends on neither the
//! process nor a column's representation.

use std::borrow::Borrow;

use xxhash_rust::xxh3::xxh3_64;

use crate::simd::map_slice;
use crate::{Column, ColumnData, Numeric, Value, canonicalize_float};

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
const NULL_HASH: u64 = 0x6c62_272e_07bb_0142;

/// The SplitMix64 output function, a bijection with full avalanche.
#[inline]
pub fn mix_bits(bits: u64) -> u64 {
    let bits = bits.wrapping_add(GOLDEN_RATIO);
    let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Extends the hash of a row's first columns with the hash of its next column.
#[inline]
pub fn combine_hashes(prefix_hash: u64, next_hash: u64) -> u64 {
    mix_bits(prefix_hash.rotate_left(23).wrapping_mul(GOLDEN_RATIO) ^ next_hash)
}

pub fn hash_value(value: &Value) -> u64 {
    match value {
        Value::Null => NULL_HASH,
        Value::Boolean(value) => mix_bits(u64::from(*value)),
        Value::Integer(value) => mix_bits(*value as u64),
        Value::Float(value) => hash_float(*value),
        Value::Numeric(value) => hash_numeric(value),
        Value::Text(value) => hash_text(value),
        Value::Interval(value) => hash_interval(value.get_total_microseconds()),
        Value::Array(elements) => combine_hashes(elements.len() as u64, hash_row(elements)),
        Value::ExactFloat(value) => hash_float(value.round_to_double()),
    }
}

/// Equals `hash_value` of the text.
#[inline]
pub fn hash_text(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}

/// The hash of a one-column row is that of its value, and the hash of an empty row is zero.
pub fn hash_row(row: &[Value]) -> u64 {
    row.iter().map(hash_value).reduce(combine_hashes).unwrap_or(0)
}

/// Returns [`hash_row`] of each row of `columns`.
pub fn hash_rows<C: Borrow<Column>>(columns: &[C], row_count: usize) -> Vec<u64> {
    let Some((first, others)) = columns.split_first() else { return vec![0; row_count] };
    let mut hashes = hash_column(first.borrow());
    for column in others {
        for (hash, next_hash) in hashes.iter_mut().zip(hash_column(column.borrow())) {
            *hash = combine_hashes(*hash, next_hash);
        }
    }
    hashes
}

/// Returns [`hash_value`] of each row.
pub fn hash_column(column: &Column) -> Vec<u64> {
    let mut hashes: Vec<u64> = match &column.data {
        ColumnData::Boolean(values) => values.iter().map(|&value| mix_bits(value.into())).collect(),
        ColumnData::Integer(values) => map_slice(values, |value| mix_bits(value as u64)),
        ColumnData::Float(values) => map_slice(values, hash_float),
        &ColumnData::Decimal { scale, ref mantissas } => {
            map_slice(mantissas, move |mantissa| hash_decimal(mantissa, scale))
        }
        ColumnData::Text { dictionary, codes } if dictionary.len() < codes.len() => {
            let entry_hashes: Vec<u64> = dictionary.iter().map(|text| hash_text(text)).collect();
            codes.iter().map(|&code| entry_hashes[code as usize]).collect()
        }
        ColumnData::Text { dictionary, codes } => {
            codes.iter().map(|&code| hash_text(&dictionary[code as usize])).collect()
        }
        ColumnData::Generic(values) => values.iter().map(hash_value).collect(),
        ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
            column.iter().map(|value| hash_value(&value)).collect()
        }
        ColumnData::Interval { lengths, .. } => {
            lengths.iter().map(|&length| hash_interval(length.into())).collect()
        }
    };
    for (hash, &is_null) in hashes.iter_mut().zip(column.nulls.as_deref().unwrap_or_default()) {
        *hash = if is_null { NULL_HASH } else { *hash };
    }
    hashes
}

#[inline]
fn hash_interval(length: i128) -> u64 {
    xxh3_64(&length.to_le_bytes())
}

#[inline]
fn hash_float(value: f64) -> u64 {
    mix_bits(canonicalize_float(value).to_bits())
}

/// Each entry has an exponent, the inverse of its power of five modulo 2^64, and the greatest
/// quotient of a division by its power of ten.
const DECIMAL_DIVISORS: [(u32, u64, u64); 5] = {
    let mut divisors = [(1, 0xcccc_cccc_cccc_cccd, u64::MAX / 10); 5];
    let mut index = 4;
    while index > 0 {
        let (exponent, inverse, _): (u32, u64, _) = divisors[index];
        index -= 1;
        divisors[index] =
            (2 * exponent, inverse.wrapping_mul(inverse), u64::MAX / 100u64.pow(exponent));
    }
    divisors
};

/// Removes trailing fractional zeros without a branch or a division, so that loops vectorize.
#[inline(always)]
fn hash_decimal(mantissa: i64, scale: u16) -> u64 {
    let mut magnitude = mantissa.unsigned_abs();
    let mut scale = if mantissa == 0 { 0 } else { u32::from(scale) };
    for (exponent, inverse, max_quotient) in DECIMAL_DIVISORS {
        let quotient = magnitude.wrapping_mul(inverse).rotate_right(exponent);
        let is_trimmed = (scale >= exponent) & (quotient <= max_quotient);
        magnitude = if is_trimmed { quotient } else { magnitude };
        scale -= u32::from(is_trimmed) * exponent;
    }
    let mantissa = (magnitude as i64).wrapping_mul(mantissa >> 63 | 1);
    mix_bits((mantissa as u64).wrapping_add(u64::from(scale).wrapping_mul(NULL_HASH)))
}

fn hash_numeric(value: &Numeric) -> u64 {
    let Numeric { mantissa, scale } = value.trim_scale();
    match i64::try_from(&mantissa) {
        Ok(mantissa) => hash_decimal(mantissa, scale),
        Err(_) => combine_hashes(scale.into(), xxh3_64(&mantissa.to_le_bytes())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_hashes_as_its_trimmed_mantissa_and_scale() {
        let multiples =
            (0..19).flat_map(|exponent| [1, -2, 5, 9].map(|digit| digit * 10i64.pow(exponent)));
        for mantissa in multiples.chain([0, i64::MIN, i64::MAX]) {
            for scale in 0..40 {
                let trimmed = Numeric::new(mantissa, scale).trim_scale();
                let bits = i64::try_from(trimmed.mantissa).unwrap() as u64;
                let expected =
                    mix_bits(bits.wrapping_add(u64::from(trimmed.scale).wrapping_mul(NULL_HASH)));
                assert_eq!(hash_decimal(mantissa, scale), expected, "{mantissa}e-{scale}");
            }
        }
    }
}

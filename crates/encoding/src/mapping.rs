//! Lossless mappings from columns to integers, shared by the link and segment formats.

use std::hint::black_box;

use cutwise_types::simd::{find_min_max, map_checked_pairs, map_slice, test_any};
use cutwise_types::{Column, ColumnData, Text, find_set_indexes};
use serde::{Deserialize, Serialize};

/// The powers of ten that are tried as denominators of floats. Each is an exact double.
const POWERS_OF_TEN: [f64; 16] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15];

/// How an `i64` represents a fixed-width value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntegerMapping {
    Boolean,
    Integer,
    Decimal {
        scale: u16,
    },
    /// The double nearest to the integer over `10^scale`.
    DecimalDouble {
        scale: u8,
    },
    /// A `DecimalDouble` rounded to single precision.
    DecimalReal {
        scale: u8,
    },
    RealBits,
    DoubleBits,
}

impl IntegerMapping {
    /// Maps a fixed-width column to integers. A NULL row repeats a neighbouring value, which
    /// widens no range and ends no run. Returns `None` for text, interval and generic columns.
    pub fn map_column(column: &Column) -> Option<(Self, Vec<i64>)> {
        let nulls = column.nulls.as_deref();
        Some(match &column.data {
            ColumnData::Boolean(values) => {
                (Self::Boolean, fill_nulls(values, nulls).into_iter().map(i64::from).collect())
            }
            ColumnData::Integer(values) => (Self::Integer, fill_nulls(values, nulls)),
            ColumnData::Decimal { scale, mantissas } => {
                (Self::Decimal { scale: *scale }, fill_nulls(mantissas, nulls))
            }
            ColumnData::Float(values) => map_floats(&fill_nulls(values, nulls)),
            ColumnData::Text { .. }
            | ColumnData::Generic(_)
            | ColumnData::Interval { .. }
            | ColumnData::Array { .. }
            | ColumnData::FloatTerms(_) => {
                return None;
            }
        })
    }

    /// Maps further values as [`Self::map_column`] mapped earlier ones. Returns `None` unless this
    /// mapping is one of integers or decimals, and represents all of `data`.
    pub fn try_map_values(self, data: &ColumnData) -> Option<Vec<i64>> {
        /// Adding this to a double under 2^51 leaves the nearest integer in the low bits of the sum.
        const OFFSET: f64 = (3u64 << 51) as f64;
        match (self, data) {
            (Self::Integer, ColumnData::Integer(values)) => Some(values.clone()),
            (Self::Decimal { scale }, ColumnData::Decimal { scale: data_scale, mantissas }) => {
                (scale == *data_scale).then(|| mantissas.clone())
            }
            (
                Self::DecimalDouble { scale } | Self::DecimalReal { scale },
                ColumnData::Float(values),
            ) => {
                let (power, is_real) =
                    (POWERS_OF_TEN[usize::from(scale)], self == Self::DecimalReal { scale });
                map_checked_pairs(values, values, move |value, _| {
                    let mantissa =
                        (value * power + OFFSET).to_bits().wrapping_sub(OFFSET.to_bits()) as i64;
                    let restored = mantissa as f64 / power;
                    let restored = if is_real { round_to_real(restored) } else { restored };
                    (mantissa, restored.to_bits() != value.to_bits())
                })
            }
            _ => None,
        }
    }

    /// The inverse of [`Self::map_column`].
    #[inline]
    pub fn restore_values(self, integers: Vec<i64>) -> ColumnData {
        #[inline(always)]
        fn to_floats(integers: Vec<i64>, convert: impl Fn(i64) -> f64) -> ColumnData {
            ColumnData::Float(map_slice(&integers, convert))
        }
        match self {
            Self::Boolean => ColumnData::Boolean(map_slice(&integers, |bit| bit != 0)),
            Self::Integer => ColumnData::Integer(integers),
            Self::Decimal { scale } => ColumnData::Decimal { scale, mantissas: integers },
            Self::DecimalDouble { scale } => {
                to_floats(integers, move |value| unscale(value, scale))
            }
            Self::DecimalReal { scale } => {
                to_floats(integers, move |value| round_to_real(unscale(value, scale)))
            }
            Self::RealBits => to_floats(integers, |bits| f32::from_bits(bits as u32).into()),
            Self::DoubleBits => to_floats(integers, |bits| f64::from_bits(bits as u64)),
        }
    }
}

#[inline(always)]
fn unscale(mantissa: i64, scale: u8) -> f64 {
    mantissa as f64 / POWERS_OF_TEN[usize::from(scale) % POWERS_OF_TEN.len()]
}

#[inline(always)]
fn round_to_real(value: f64) -> f64 {
    f64::from(value as f32)
}

fn map_floats(values: &[f64]) -> (IntegerMapping, Vec<i64>) {
    // A cast need not preserve the payload of a NaN, so a NaN is never narrowed.
    let are_reals = values.iter().all(|&value| round_to_real(value) == value);
    let scale_count = if are_reals { 7 } else { POWERS_OF_TEN.len() as u8 };
    for scale in 0..scale_count {
        let to_mantissa = |&value: &f64| {
            let scaled = value * POWERS_OF_TEN[usize::from(scale)];
            let mantissa = (scaled + 0.5f64.copysign(scaled)) as i64;
            let restored = unscale(mantissa, scale);
            let restored = if are_reals { round_to_real(restored) } else { restored };
            (restored.to_bits() == value.to_bits()).then_some(mantissa)
        };
        match values.iter().map(to_mantissa).collect() {
            Some(mantissas) if are_reals => {
                return (IntegerMapping::DecimalReal { scale }, mantissas);
            }
            Some(mantissas) => return (IntegerMapping::DecimalDouble { scale }, mantissas),
            None => {}
        }
    }
    if are_reals {
        let bits = values.iter().map(|&value| i64::from((value as f32).to_bits()));
        return (IntegerMapping::RealBits, bits.collect());
    }
    (IntegerMapping::DoubleBits, values.iter().map(|value| value.to_bits() as i64).collect())
}

fn fill_nulls<T: Copy + Default>(values: &[T], nulls: Option<&[bool]>) -> Vec<T> {
    let Some(nulls) = nulls else { return values.to_vec() };
    let first_row = nulls.iter().position(|is_null| !is_null);
    let mut previous = first_row.map_or_else(T::default, |row| values[row]);
    let fill = |(&value, &is_null): (&T, &bool)| {
        previous = if is_null { previous } else { value };
        previous
    };
    values.iter().zip(nulls).map(fill).collect()
}

/// Returns the distinct strings of a text column in ascending order, and each row's index into
/// them. NULL rows are filled as in [`IntegerMapping::map_column`].
pub fn sort_dictionary(
    dictionary: &[Text],
    codes: &[u32],
    nulls: Option<&[bool]>,
) -> (Vec<Text>, Vec<i64>) {
    sort_dictionary_by_key(dictionary, &fill_nulls(codes, nulls), |text| text)
}

/// As [`sort_dictionary`], in the order of the injective function `get_key`.
pub(crate) fn sort_dictionary_by_key<'a, Key: Ord>(
    dictionary: &'a [Text],
    codes: &[u32],
    get_key: impl Fn(&'a str) -> Key,
) -> (Vec<Text>, Vec<i64>) {
    let (used_codes, mut indexes) = list_used_codes(codes);
    let get_text = |index: usize| &dictionary[used_codes[index] as usize];
    // This loop is short enough for its cache misses to overlap.
    black_box((0..used_codes.len()).fold(0, |bits, index| bits | get_text(index).len()));
    let mut order: Vec<(Key, usize)> =
        (0..used_codes.len()).map(|index| (get_key(get_text(index)), index)).collect();
    order.sort();
    let mut texts = Vec::with_capacity(order.len());
    let mut ranks = vec![0; order.len()];
    for run in order.chunk_by(|left, right| left.0 == right.0) {
        run.iter().for_each(|&(_, index)| ranks[index] = texts.len() as i64);
        texts.push(get_text(run[0].1).clone());
    }
    indexes.iter_mut().for_each(|index| *index = ranks[*index as usize]);
    (texts, indexes)
}

/// Returns the used codes, and each row's index into them. Codes from a wide range keep the order of
/// the rows, which are often sorted already, and may repeat.
fn list_used_codes(codes: &[u32]) -> (Vec<i64>, Vec<i64>) {
    const MAX_SPAN_PER_ROW: usize = 16;
    let mut codes = map_slice(codes, i64::from);
    let (min, max) = find_min_max(&codes).unwrap_or_default();
    let span = (max - min) as usize;
    if span > MAX_SPAN_PER_ROW * codes.len() {
        let runs = (0..).zip(codes.chunk_by(|left, right| left == right));
        let indexes = runs.flat_map(|(index, run)| std::iter::repeat_n(index, run.len())).collect();
        codes.dedup();
        return (codes, indexes);
    }
    rank_dense_integers(&codes, min, max)
}

/// As [`rank_integers`], in time and space proportional to the range from `min` to `max`.
fn rank_dense_integers(values: &[i64], min: i64, max: i64) -> (Vec<i64>, Vec<i64>) {
    let mut is_used = vec![false; (max - min) as usize + 1];
    values.iter().for_each(|value| is_used[(value - min) as usize] = true);
    let (offsets, mut ranks) = (find_set_indexes(&is_used), vec![0u32; is_used.len()]);
    (0..).zip(&offsets).for_each(|(rank, &offset)| ranks[offset as usize] = rank);
    let indexes = map_slice(values, |value| ranks[(value - min) as usize].into());
    (map_slice(&offsets, move |offset| min + i64::from(offset)), indexes)
}

/// Returns the distinct `values` in ascending order and each value's index into them, or `None`
/// if there are more than `max_distinct_count`.
pub fn rank_integers(values: &[i64], max_distinct_count: usize) -> Option<(Vec<i64>, Vec<i64>)> {
    let (min, max) = find_min_max(values).unwrap_or_default();
    if max.abs_diff(min) < values.len() as u64 {
        let (entries, indexes) = rank_dense_integers(values, min, max);
        return (entries.len() <= max_distinct_count).then_some((entries, indexes));
    }
    let mut first_indexes = hashbrown::HashMap::with_capacity(values.len().min(256));
    let mut indexes = Vec::with_capacity(values.len());
    for &value in values {
        let next_index = first_indexes.len() as i64;
        indexes.push(*first_indexes.entry(value).or_insert(next_index));
        if first_indexes.len() > max_distinct_count {
            return None;
        }
    }
    let mut entries: Vec<(i64, i64)> = first_indexes.into_iter().collect();
    entries.sort_unstable_by_key(|entry| entry.0);
    let mut ranks = vec![0; entries.len()];
    for (rank, &(_, index)) in entries.iter().enumerate() {
        ranks[index as usize] = rank as i64;
    }
    indexes.iter_mut().for_each(|index| *index = ranks[*index as usize]);
    Some((entries.into_iter().map(|entry| entry.0).collect(), indexes))
}

/// A frame of reference: every value is `base + step * offset` with `offset <= max_offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame {
    pub base: i64,
    pub step: u64,
    pub max_offset: u64,
}

impl Frame {
    /// Returns the function from a value to its offset. It multiplies by a modular inverse instead
    /// of dividing, and gives over `u64::MAX / step` for a value that is not in the frame's steps.
    #[inline]
    pub fn create_offset_function(self) -> impl Fn(i64) -> u64 + Copy {
        let shift = self.step.trailing_zeros();
        let odd_factor = self.step >> shift;
        // Each Newton step doubles the correct low bits, of which there are three at first.
        let inverse = (0..5).fold(odd_factor, |inverse, _| {
            inverse.wrapping_mul(2u64.wrapping_sub(odd_factor.wrapping_mul(inverse)))
        });
        move |value| {
            (value.wrapping_sub(self.base) as u64).wrapping_mul(inverse).rotate_right(shift)
        }
    }
}

/// Returns the frame of `values` with the greatest step.
pub fn find_frame(values: &[i64]) -> Frame {
    const TEST_LENGTH: usize = 1024;
    let (base, max) = find_min_max(values).unwrap_or_default();
    let span = max.abs_diff(base);
    let mut step = span.max(1);
    for block in values.chunks(TEST_LENGTH) {
        while step > 1 {
            let frame = Frame { base, step, max_offset: span / step };
            let get_offset = frame.create_offset_function();
            let is_outside = move |value| get_offset(value) > frame.max_offset;
            if !test_any(block, is_outside) {
                break;
            }
            let outside_value = block.iter().find(|&&value| is_outside(value));
            let mut remainder = outside_value.map_or(1, |value| value.abs_diff(base));
            while remainder != 0 {
                (step, remainder) = (remainder, step % remainder);
            }
        }
    }
    Frame { base, step, max_offset: span / step }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_has_the_greatest_common_step() {
        for (values, step) in [
            (vec![7, 7], 1),
            (vec![-900, 2700, 900, 0], 900),
            (vec![5, 65, 35, 25, 20], 5),
            (vec![i64::MIN, i64::MAX], u64::MAX),
            (vec![i64::MIN, 0, i64::MAX], 1),
        ] {
            let frame = find_frame(&values);
            assert_eq!(frame.step, step);
            for value in values {
                assert_eq!(
                    frame.create_offset_function()(value),
                    value.abs_diff(frame.base) / step
                );
            }
        }
    }
}

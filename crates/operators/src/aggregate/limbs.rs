//! Splits binary fractions into *limbs*: small integer multiples of consecutive powers of two.
//!
//! The limbs of many values can be summed separately and exactly. One vectorized pass finds the
//! bits that a chunk's values use, and a second one writes only the limbs that cover those.

use std::ops::Range;
use std::sync::Arc;

use cutwise_types::simd::{fold_slice, run_vectorized, test_any};
use cutwise_types::{Column, ColumnData, ExactFloat, LIMB_BIT_COUNT, is_negative_zero};
use dashu_base::{BitTest, Sign};
use dashu_int::Word;

use super::words::{BLOCK_LENGTH, Block};
use crate::relation::replace_nulls;

const WINDOW_LIMB_COUNT: i32 = 6;
/// The exponent of the smallest subnormal double.
const MIN_EXPONENT: i32 = -1074;
/// The rounding offset of every limb is finite up to this exponent of the first one.
const MAX_WINDOW_EXPONENT: i32 = 720;
/// A product's limb is the sum of two.
pub(super) const MAX_LIMB: u64 = 1 << LIMB_BIT_COUNT;

/// Describes multiples of `2^bottom` whose magnitudes are less than `2^top`.
#[derive(Clone, Copy)]
pub(super) struct BitRange {
    top: i32,
    bottom: i32,
}

impl BitRange {
    pub const ZERO: Self = Self { top: -(1 << 20), bottom: 1 << 20 };
    /// An infinity, NaN or -0. No window contains it, even after a multiplication with zero.
    const SPECIAL: Self = Self { top: 1 << 24, bottom: -(1 << 24) };

    /// -0 is special only if `is_zero_signed`.
    pub fn from_float(value: f64, is_zero_signed: bool) -> Self {
        match Self::from_floats(&[value]) {
            (_, true) if is_zero_signed => Self::SPECIAL,
            (range, _) => range,
        }
    }

    /// Takes -0 for zero, and also returns whether it occurs.
    fn from_floats(values: &[f64]) -> (Self, bool) {
        let initial_state = (0, u64::MAX, 0, false);
        let (max, min, union, has_negative_zero) =
            fold_slice(values, initial_state, |(max, min, union, has_negative_zero), value| {
                let magnitude = value.abs().to_bits();
                (
                    magnitude.max(max),
                    magnitude.wrapping_sub(1).min(min),
                    union | magnitude,
                    has_negative_zero | is_negative_zero(value),
                )
            });
        if !f64::from_bits(max).is_finite() {
            return (Self::SPECIAL, has_negative_zero);
        }
        let Some(min) = min.checked_add(1) else { return (Self::ZERO, has_negative_zero) };
        let get_unit_exponent = |bits: u64| ((bits >> 52) as i32).max(1) + MIN_EXPONENT - 1;
        let bottom = get_unit_exponent(min) + (union | 1 << 52).trailing_zeros() as i32;
        (Self { top: get_unit_exponent(max) + 53, bottom }, has_negative_zero)
    }

    pub fn from_exact_float(value: &ExactFloat) -> Self {
        match value.get_parts() {
            Some((mantissa, bottom)) if !mantissa.is_zero() => {
                Self { top: bottom.saturating_add(mantissa.bit_len() as i32), bottom }
            }
            Some(_) if !value.is_negative_zero() => Self::ZERO,
            _ => Self::SPECIAL,
        }
    }

    pub fn multiply(self, other: Self) -> Self {
        Self { top: self.top + other.top, bottom: self.bottom + other.bottom }
    }

    pub fn unite(self, other: Self) -> Self {
        Self { top: self.top.max(other.top), bottom: self.bottom.min(other.bottom) }
    }

    pub fn is_zero(self) -> bool {
        self.top <= self.bottom
    }

    /// Whether the values are not all zero, and a window can contain them.
    pub fn is_ordinary(self) -> bool {
        !self.is_zero() && Window::new(self).contains(self)
    }

    /// Returns the union of the ordinary `ranges`, or their median if that is too wide.
    pub fn find_typical(ranges: &[Self]) -> Option<Self> {
        let mut ranges = Vec::from_iter(ranges.iter().copied().filter(|range| range.is_ordinary()));
        let (union, middle) = (ranges.iter().copied().reduce(Self::unite)?, ranges.len() / 2);
        Some(match union.is_ordinary() {
            true => union,
            false => *ranges.select_nth_unstable_by_key(middle, |range| range.top).1,
        })
    }
}

/// The doubles of one chunk that several sums read, as those of `corr` do.
#[derive(Default)]
pub(super) struct Factors(Vec<Factor>);

struct Factor {
    source: Arc<Column>,
    is_skipped: Option<Vec<bool>>,
    /// Has zeros for the skipped rows.
    values: Arc<Column>,
    range: BitRange,
    has_negative_zero: bool,
}

impl Factors {
    /// Replaces each value that `is_skipped` by zero, and returns the range of `values`. -0 is special
    /// only if `is_zero_signed`.
    pub fn prepare_factor(
        &mut self,
        values: &mut Arc<Column>,
        is_skipped: Option<&[bool]>,
        is_zero_signed: bool,
    ) -> BitRange {
        let is_equal = |factor: &Factor| {
            Arc::ptr_eq(&factor.source, values) && factor.is_skipped.as_deref() == is_skipped
        };
        let index = self.0.iter().position(is_equal).unwrap_or_else(|| {
            let source = values.clone();
            let values =
                is_skipped.map_or_else(|| source.clone(), |mask| clear_rows(&source, mask));
            let (range, has_negative_zero) = BitRange::from_floats(get_floats(&values));
            let is_skipped = is_skipped.map(<[bool]>::to_vec);
            self.0.push(Factor { source, is_skipped, values, range, has_negative_zero });
            self.0.len() - 1
        });
        let factor = &self.0[index];
        values.clone_from(&factor.values);
        if is_zero_signed && factor.has_negative_zero { BitRange::SPECIAL } else { factor.range }
    }
}

pub(super) fn get_floats(column: &Column) -> &[f64] {
    let ColumnData::Float(values) = &column.data else { unreachable!("a factor has doubles") };
    values
}

pub(super) fn clear_rows(floats: &Column, is_cleared: &[bool]) -> Arc<Column> {
    Arc::new(ColumnData::Float(replace_nulls(get_floats(floats), is_cleared, 0.0)).into())
}

/// The consecutive limbs that one sum may use.
#[derive(Clone, Copy)]
pub(super) struct Window {
    first_exponent: i32,
}

impl Window {
    /// Aligns the limbs so that few of them cover `range`, and values a little outside it.
    pub fn new(range: BitRange) -> Self {
        const MAX_HEADROOM_BIT_COUNT: i32 = 8;
        let spare_bit_count = range.bottom.saturating_sub(range.top).rem_euclid(LIMB_BIT_COUNT);
        let top = range.top.saturating_add((spare_bit_count / 2).clamp(1, MAX_HEADROOM_BIT_COUNT));
        // One limb is above `top`.
        let first_exponent = top.saturating_sub((WINDOW_LIMB_COUNT - 1) * LIMB_BIT_COUNT);
        Self { first_exponent: first_exponent.clamp(MIN_EXPONENT, MAX_WINDOW_EXPONENT) }
    }

    pub fn contains(self, range: BitRange) -> bool {
        range.is_zero()
            || range.bottom >= self.first_exponent
                && range.top <= self.first_exponent + WINDOW_LIMB_COUNT * LIMB_BIT_COUNT
    }

    /// Returns the descending exponents of the limbs for a nonzero `range` in this window.
    pub fn list_exponents(self, range: BitRange) -> Vec<i32> {
        let [first, last] =
            [range.bottom, range.top - 1].map(|bit| (bit - self.first_exponent) / LIMB_BIT_COUNT);
        (first..=last).rev().map(|index| self.first_exponent + index * LIMB_BIT_COUNT).collect()
    }
}

/// Splits whole chunks into limbs of one width, which are aligned with the first values that are not zero.
pub(crate) struct LimbSplitter {
    bit_count: i32,
    /// The exponent above one of the limbs.
    origin: Option<i32>,
    /// Of all values so far.
    range: BitRange,
}

impl LimbSplitter {
    pub fn new(bit_count: i32) -> Self {
        Self { bit_count, origin: None, range: BitRange::ZERO }
    }

    /// Bounds the magnitude of all limbs so far.
    pub fn get_max_limb(&self) -> u64 {
        self.origin.map_or(0, |_| 2 << self.bit_count)
    }

    /// Returns the limbs of one factor, or of the exact product of two, with their exponents. Those
    /// include the exponents of earlier calls. Returns `None` for special values or too many limbs.
    pub fn split_factors(
        &mut self,
        mut factors: Vec<Arc<Column>>,
        is_skipped: Option<&[bool]>,
        row_count: usize,
    ) -> Option<Vec<(i32, Vec<i64>)>> {
        const MIN_NORMAL_EXPONENT: i32 = f64::MIN_EXP - 1;
        if is_skipped.is_some_and(|mask| !test_any(mask, |is_skipped| !is_skipped)) {
            factors = vec![Arc::new(ColumnData::Float(vec![0.0; row_count]).into())];
        }
        factors.iter().all(|factor| matches!(factor.data, ColumnData::Float(_))).then_some(())?;
        let (mut prepared, is_zero_signed) = (Factors::default(), factors.len() == 1);
        let ranges = factors.iter_mut();
        let ranges =
            ranges.map(|factor| prepared.prepare_factor(factor, is_skipped, is_zero_signed));
        self.range = self.range.unite(ranges.reduce(BitRange::multiply)?);
        if self.range.is_zero() {
            return Some(Vec::new());
        }
        let BitRange { top, bottom } = self.range;
        let origin = *self.origin.get_or_insert(top + 2);
        let [first, last] = [bottom, top - 1].map(|bit| (bit - origin).div_euclid(self.bit_count));
        let get_exponent = |index: i32| origin + index * self.bit_count;
        let is_supported = last - first < WINDOW_LIMB_COUNT
            && (MIN_NORMAL_EXPONENT..=MAX_WINDOW_EXPONENT).contains(&get_exponent(first));
        let exponents =
            is_supported.then(|| Vec::from_iter((first..=last).rev().map(get_exponent)))?;
        let factors = (get_floats(&factors[0]), factors.get(1).map(|factor| get_floats(factor)));
        let mut blocks = vec![[0; BLOCK_LENGTH]; exponents.len()];
        let mut limbs = Vec::from_iter(
            exponents.iter().map(|&exponent| (exponent, Vec::with_capacity(row_count))),
        );
        for start in (0..row_count).step_by(BLOCK_LENGTH) {
            let rows = start..row_count.min(start + BLOCK_LENGTH);
            split_floats(factors, rows.clone(), &exponents, &mut blocks);
            for ((_, limb), block) in limbs.iter_mut().zip(&blocks) {
                limb.extend_from_slice(&block[..rows.len()]);
            }
        }
        Some(limbs)
    }
}

/// Writes the limbs with `exponents` of the `rows` of one factor, or of the exact product of two.
pub(super) fn split_floats(
    factors: (&[f64], Option<&[f64]>),
    rows: Range<usize>,
    exponents: &[i32],
    blocks: &mut [Block],
) {
    let split = match exponents.len() {
        1 => split_into_limbs::<1>,
        2 => split_into_limbs::<2>,
        3 => split_into_limbs::<3>,
        4 => split_into_limbs::<4>,
        5 => split_into_limbs::<5>,
        _ => split_into_limbs::<{ WINDOW_LIMB_COUNT as usize }>,
    };
    split(&factors.0[rows.clone()], factors.1.map(|right| &right[rows]), exponents, blocks);
}

/// Adding `1.5 * 2^(52 + n)` to a value below `2^(51 + n)` rounds it to a multiple of `2^n`, and
/// leaves that multiple in the low bits of the sum. The rounding error is a double, and is split
/// the same way. A product is the sum of two doubles.
fn split_into_limbs<const COUNT: usize>(
    left: &[f64],
    right: Option<&[f64]>,
    exponents: &[i32],
    blocks: &mut [Block],
) {
    let offsets: [f64; COUNT] =
        std::array::from_fn(|index| 1.5 * f64::from_bits(((exponents[index] + 1075) as u64) << 52));
    let blocks: &mut [Block; COUNT] = blocks.try_into().expect("each limb has a block");
    run_vectorized(
        #[inline(always)]
        move || {
            let rows = (0..BLOCK_LENGTH).zip(left);
            let Some(right) = right else {
                for (row, &(mut value)) in rows {
                    for index in 0..COUNT {
                        blocks[index][row] = take_limb(&mut value, offsets[index]);
                    }
                }
                return;
            };
            for ((row, left), &right) in rows.zip(right) {
                let mut product = left * right;
                let mut error = left.mul_add(right, -product);
                // The error is under half of the first limb's unit.
                blocks[0][row] = take_limb(&mut product, offsets[0]);
                for index in 1..COUNT {
                    blocks[index][row] = take_limb(&mut product, offsets[index])
                        .wrapping_add(take_limb(&mut error, offsets[index]));
                }
            }
        },
    );
}

#[inline(always)]
fn take_limb(value: &mut f64, offset: f64) -> i64 {
    let sum = *value + offset;
    *value -= sum - offset;
    sum.to_bits().wrapping_sub(offset.to_bits()) as i64
}

/// Returns the limb with `limb_exponent` of a finite `value`.
pub(crate) fn extract_limb(value: &ExactFloat, limb_exponent: i32) -> i64 {
    let Some((mantissa, exponent)) = value.get_parts() else { return 0 };
    let (sign, words) = mantissa.as_sign_words();
    let (position, word_bits) = (limb_exponent - exponent, Word::BITS as i32);
    let read_word = |index: i32| u128::from(*words.get(index as usize).unwrap_or(&0));
    let index = position.div_euclid(word_bits);
    let bits =
        (read_word(index + 1) << word_bits | read_word(index)) >> position.rem_euclid(word_bits);
    let magnitude = (bits as u64 % MAX_LIMB) as i64;
    if sign == Sign::Negative { -magnitude } else { magnitude }
}

//! Floating-point sums and products without rounding.

use std::cmp::Ordering;
use std::ops::{Add, Mul, Neg, Sub};

use dashu_base::{BitTest, DivRem, Sign, UnsignedAbs};
use dashu_int::{IBig, UBig, Word};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, SqlState};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExactFloat {
    /// The value `mantissa * 2^exponent`. Invariant: `mantissa` is odd, or this is
    /// [`Self::ZERO`] or [`Self::NEGATIVE_ZERO`].
    Finite {
        mantissa: IBig,
        exponent: i32,
    },
    Infinite {
        is_negative: bool,
    },
    NotANumber,
}

/// An IEEE 754 binary format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloatFormat {
    precision_bits: i64,
    /// The exponent of the smallest subnormal.
    min_exponent: i64,
    /// The exponent of the first power of two that overflows.
    overflow_exponent: i64,
}

impl FloatFormat {
    pub const REAL: Self = Self { precision_bits: 24, min_exponent: -149, overflow_exponent: 128 };
    pub const DOUBLE: Self =
        Self { precision_bits: 53, min_exponent: -1074, overflow_exponent: 1024 };

    /// Rounds `magnitude * 2^exponent` to nearest, ties to even. Overflow gives infinity.
    pub fn round_magnitude(self, magnitude: &UBig, exponent: i64) -> f64 {
        let top_exponent = exponent + magnitude.bit_len() as i64;
        if magnitude.is_zero() || top_exponent < self.min_exponent {
            return 0.0;
        }
        let unit_exponent =
            (top_exponent - self.precision_bits).max(self.min_exponent).max(exponent);
        let shift = (unit_exponent - exponent) as usize;
        let mut units = u64::try_from(magnitude >> shift).expect("at most precision_bits remain");
        if shift > 0 && magnitude.bit(shift - 1) {
            let is_tie = magnitude.trailing_zeros() == Some(shift - 1);
            units += if is_tie { units & 1 } else { 1 };
        }
        if unit_exponent + i64::from(64 - units.leading_zeros()) > self.overflow_exponent {
            return f64::INFINITY;
        }
        // Two factors keep each power of two normal, and both products are exact.
        let power = |exponent: i64| f64::from_bits(((exponent + 1023) as u64) << 52);
        units as f64 * power(unit_exponent / 2) * power(unit_exponent - unit_exponent / 2)
    }

    /// Rounds `numerator / denominator * 2^exponent` once. `denominator` is nonzero.
    pub fn round_ratio(self, numerator: &IBig, denominator: &IBig, exponent: i64) -> f64 {
        if numerator.is_zero() {
            return 0.0;
        }
        let (dividend, divisor) = (numerator.unsigned_abs(), denominator.unsigned_abs());
        let shift = (divisor.bit_len() + 56).saturating_sub(dividend.bit_len());
        let (quotient, remainder) = (dividend << shift).div_rem(divisor);
        let with_sticky_bit = (quotient << 1) + u8::from(!remainder.is_zero());
        let magnitude = self.round_magnitude(&with_sticky_bit, exponent - shift as i64 - 1);
        if numerator.sign() == denominator.sign() { magnitude } else { -magnitude }
    }
}

/// Returns `(mantissa, exponent)` with `value == mantissa * 2^exponent`, for a finite `value`.
#[inline]
pub fn decompose_float(value: f64) -> (i64, i32) {
    let bits = value.to_bits();
    let biased_exponent = (bits >> 52 & 0x7ff) as i32;
    let magnitude = (bits & ((1 << 52) - 1) | u64::from(biased_exponent > 0) << 52) as i64;
    (if value < 0.0 { -magnitude } else { magnitude }, biased_exponent.max(1) - 1075)
}

#[inline(always)]
pub fn is_negative_zero(value: f64) -> bool {
    value.to_bits() == (-0f64).to_bits()
}

pub fn create_float_overflow_error() -> Error {
    Error::new(SqlState::OUT_OF_RANGE, "value out of range: overflow")
}

impl From<f64> for ExactFloat {
    fn from(value: f64) -> Self {
        if value.is_nan() {
            Self::NotANumber
        } else if value.is_infinite() {
            Self::Infinite { is_negative: value < 0.0 }
        } else if is_negative_zero(value) {
            Self::NEGATIVE_ZERO
        } else {
            let (mantissa, exponent) = decompose_float(value);
            Self::new(mantissa.into(), exponent)
        }
    }
}

impl ExactFloat {
    pub const ZERO: Self = Self::Finite { mantissa: IBig::ZERO, exponent: 0 };
    /// As in IEEE 754, a sum is -0 only if all of its terms are. A product or quotient never is.
    pub const NEGATIVE_ZERO: Self = Self::Finite { mantissa: IBig::ZERO, exponent: -1 };

    /// As [`Self::new`], and faster.
    #[inline]
    pub fn from_small(mantissa: i128, exponent: i32) -> Self {
        match mantissa.trailing_zeros() {
            i128::BITS => Self::ZERO,
            count => Self::Finite {
                mantissa: (mantissa >> count).into(),
                exponent: exponent + count as i32,
            },
        }
    }

    /// Returns `mantissa * 2^exponent`.
    pub fn new(mantissa: IBig, exponent: i32) -> Self {
        match mantissa.trailing_zeros() {
            None => Self::ZERO,
            Some(zero_count) => Self::Finite {
                mantissa: mantissa >> zero_count,
                exponent: exponent + zero_count as i32,
            },
        }
    }

    pub fn is_finite(&self) -> bool {
        matches!(self, Self::Finite { .. })
    }

    pub fn is_negative_zero(&self) -> bool {
        *self == Self::NEGATIVE_ZERO
    }

    /// The mantissa and exponent of a finite value.
    pub fn get_parts(&self) -> Option<(&IBig, i32)> {
        if let Self::Finite { mantissa, exponent } = self {
            Some((mantissa, *exponent))
        } else {
            None
        }
    }

    /// The nearest double, which is infinite on overflow.
    pub fn round_to_double(&self) -> f64 {
        match self.get_parts() {
            _ if self.is_negative_zero() => -0.0,
            Some((mantissa, exponent)) => {
                FloatFormat::DOUBLE.round_ratio(mantissa, &IBig::ONE, exponent.into())
            }
            None => self.get_class(),
        }
    }

    /// Rounds once to nearest, ties to even. Overflow of a finite value is an error.
    pub fn round(&self, format: FloatFormat) -> Result<f64> {
        if self.is_negative_zero() {
            return Ok(-0.0);
        }
        self.divide(&Self::Finite { mantissa: IBig::ONE, exponent: 0 }, format)
    }

    /// As [`Self::divide`] for a double, without arbitrary precision. Returns `None` unless this is
    /// finite and not -0, `divisor` is positive, and the result is zero or far from the limits.
    #[inline]
    pub fn divide_in_words(&self, divisor: u64) -> Option<f64> {
        /// A quotient with this many bits or one more has the bits that decide its rounding.
        const QUOTIENT_BIT_COUNT: i64 = 61;
        let divisor_bit_count = i64::from(divisor.checked_ilog2()?) + 1;
        let (mantissa, exponent) = self.get_parts()?;
        let Some((dividend, shift)) =
            take_top_bits(mantissa, divisor_bit_count + QUOTIENT_BIT_COUNT)
        else {
            return (exponent == 0).then_some(0.0);
        };
        let quotient = (dividend / u128::from(divisor)) as u64;
        // The mantissa is odd, so a right shift drops a set bit.
        let is_inexact = shift > 0 || quotient.wrapping_mul(divisor) != dividend as u64;
        let unit = get_signed_unit(mantissa, i64::from(exponent) + shift)?;
        Some((quotient | u64::from(is_inexact)) as i64 as f64 * unit)
    }

    /// Returns two doubles whose sum has the first 106 bits of this value. Returns `None` unless it
    /// is zero or far from the limits of a double.
    #[inline]
    pub fn split_into_doubles(&self) -> Option<[f64; 2]> {
        const BIT_COUNT: u32 = f64::MANTISSA_DIGITS;
        let (mantissa, exponent) = self.get_parts()?;
        let Some((bits, shift)) = take_top_bits(mantissa, (2 * BIT_COUNT).into()) else {
            return Some([0.0; 2]);
        };
        let unit = get_signed_unit(mantissa, i64::from(exponent) + shift)?;
        let [high, low] =
            [bits >> BIT_COUNT, bits % (1 << BIT_COUNT)].map(|part| part as i64 as f64 * unit);
        Some([high * (1u64 << BIT_COUNT) as f64, low])
    }

    /// Rounds the exact quotient as [`Self::round`] does.
    pub fn divide(&self, divisor: &Self, format: FloatFormat) -> Result<f64> {
        if divisor.get_class() == 0.0 {
            return Err(Error::division_by_zero());
        }
        let (Some(left), Some(right)) = (self.get_parts(), divisor.get_parts()) else {
            return Ok(self.get_class() / divisor.get_class());
        };
        let quotient = format.round_ratio(left.0, right.0, i64::from(left.1) - i64::from(right.1));
        if quotient.is_finite() { Ok(quotient) } else { Err(create_float_overflow_error()) }
    }

    pub fn compare(&self, other: &Self) -> Ordering {
        if self.is_finite() && other.is_finite() {
            return crate::compare_floats((self - other).get_class(), 0.0);
        }
        crate::compare_floats(self.get_class(), other.get_class())
    }

    /// The sign of a finite value, or the infinity or NaN. IEEE 754 arithmetic on classes gives
    /// the result of any operation with a non-finite operand.
    fn get_class(&self) -> f64 {
        match self {
            Self::Finite { mantissa, .. } => f64::from(mantissa.cmp(&IBig::ZERO) as i8),
            Self::Infinite { is_negative: true } => f64::NEG_INFINITY,
            Self::Infinite { is_negative: false } => f64::INFINITY,
            Self::NotANumber => f64::NAN,
        }
    }
}

/// Shifts the magnitude of `mantissa` to the right, or for a negative shift to the left, so that it
/// has `bit_count` bits, at most 128. Returns it and the shift, or `None` for zero.
#[inline]
fn take_top_bits(mantissa: &IBig, bit_count: i64) -> Option<(u128, i64)> {
    const WORD_BITS: i64 = Word::BITS as i64;
    let words = mantissa.as_sign_words().1;
    let shift =
        WORD_BITS * words.len() as i64 - i64::from(words.last()?.leading_zeros()) - bit_count;
    let shifted_words = (0..).zip(words).map(|(index, &word)| match WORD_BITS * index - shift {
        position @ 0.. => u128::from(word) << position,
        position => u128::from(word).unbounded_shr(-position as u32),
    });
    Some((shifted_words.fold(0, |bits, word| bits | word), shift))
}

/// Returns `2^exponent` with the sign of `mantissa`, if 106-bit multiples of it are normal doubles.
#[inline]
fn get_signed_unit(mantissa: &IBig, exponent: i64) -> Option<f64> {
    let sign_bit = u64::from(mantissa.sign() == Sign::Negative) << 63;
    (exponent.abs() < 900).then(|| f64::from_bits(sign_bit | ((exponent + 1023) as u64) << 52))
}

impl Add for &ExactFloat {
    type Output = ExactFloat;

    fn add(self, other: Self) -> ExactFloat {
        let (Some(left), Some(right)) = (self.get_parts(), other.get_parts()) else {
            return (self.get_class() + other.get_class()).into();
        };
        if self.is_negative_zero() {
            return other.clone();
        }
        let exponent = left.1.min(right.1);
        let align = |parts: (&IBig, i32)| parts.0 << (parts.1 - exponent) as usize;
        ExactFloat::new(align(left) + align(right), exponent)
    }
}

impl Sub for &ExactFloat {
    type Output = ExactFloat;

    fn sub(self, other: Self) -> ExactFloat {
        self + &-other
    }
}

impl Mul for &ExactFloat {
    type Output = ExactFloat;

    fn mul(self, other: Self) -> ExactFloat {
        match (self.get_parts(), other.get_parts()) {
            (Some(left), Some(right)) => {
                ExactFloat::new(left.0 * right.0, left.1.strict_add(right.1))
            }
            _ => (self.get_class() * other.get_class()).into(),
        }
    }
}

impl Neg for &ExactFloat {
    type Output = ExactFloat;

    fn neg(self) -> ExactFloat {
        match self.get_parts() {
            Some((mantissa, exponent)) => ExactFloat::new(-mantissa, exponent),
            None => (-self.get_class()).into(),
        }
    }
}

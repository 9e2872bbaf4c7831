//! Decimal arithmetic in 128 bits. Each operation equals that of [`Numeric`], or returns `None`.

use std::cmp::Ordering;

use crate::{Numeric, Rounding};

static POWERS_OF_TEN: [u128; 39] = {
    let (mut powers, mut exponent) = ([1; 39], 1);
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SmallNumeric {
    pub mantissa: i128,
    pub scale: u16,
}

impl From<SmallNumeric> for Numeric {
    #[inline]
    fn from(value: SmallNumeric) -> Self {
        Self::new(value.mantissa, value.scale)
    }
}

impl Numeric {
    #[inline]
    pub fn to_small(&self) -> Option<SmallNumeric> {
        let (sign, words) = self.mantissa.as_sign_words();
        let magnitude = match *words {
            [] => 0,
            [low] => u128::from(low),
            [low, high] => u128::from(high) << dashu_int::Word::BITS | u128::from(low),
            _ => return None,
        };
        SmallNumeric::from_magnitude(magnitude, sign == dashu_base::Sign::Negative, self.scale)
    }
}

impl SmallNumeric {
    #[inline]
    pub fn new(mantissa: i64, scale: u16) -> Self {
        Self { mantissa: mantissa.into(), scale }
    }

    #[inline]
    fn from_magnitude(magnitude: u128, is_negative: bool, scale: u16) -> Option<Self> {
        let magnitude = i128::try_from(magnitude).ok()?;
        Some(Self { mantissa: if is_negative { -magnitude } else { magnitude }, scale })
    }

    /// Rounds `value` to `digit_count` significant digits, at most 15, without trailing zeros.
    #[inline]
    pub fn from_float(value: f64, digit_count: i32) -> Option<Self> {
        if !(1e-6..POWERS_OF_TEN[digit_count as usize - 1] as f64).contains(&value.abs()) {
            return (value == 0.0).then(Self::default);
        }
        let exponent = (value.abs().to_bits() >> 52) as i32 - 1023;
        let significand = u128::from(value.to_bits() & ((1 << 52) - 1) | 1 << 52);
        // 1233 / 4096 approximates log10(2). The scale is right or too large by one.
        let mut scale = (digit_count - 1 - ((exponent * 1233) >> 12)) as usize;
        let shift = 52 - exponent;
        scale -= usize::from(
            (significand * POWERS_OF_TEN[scale]) >> shift >= POWERS_OF_TEN[digit_count as usize],
        );
        let product = significand * POWERS_OF_TEN[scale];
        let mut digits =
            ((product + (1 << (shift - 1)) - 1 + (product >> shift & 1)) >> shift) as u64;
        for (count, power) in [(8, 100_000_000), (4, 10_000), (2, 100), (1, 10)] {
            let is_removable = (scale >= count) & digits.is_multiple_of(power);
            digits = if is_removable { digits / power } else { digits };
            scale -= count * usize::from(is_removable);
        }
        Self::from_magnitude(digits.into(), value < 0.0, scale as u16)
    }

    #[inline(always)]
    fn align_mantissas(self, other: Self) -> Option<(i128, i128, u16)> {
        let scale = self.scale.max(other.scale);
        let pad = |value: Self| Some(value.rescale(scale, Rounding::TowardZero)?.mantissa);
        Some((pad(self)?, pad(other)?, scale))
    }

    #[inline]
    pub fn compare(self, other: Self) -> Option<Ordering> {
        self.align_mantissas(other).map(|(left, right, _)| left.cmp(&right))
    }

    #[inline]
    pub fn checked_add(self, other: Self) -> Option<Self> {
        let (left, right, scale) = self.align_mantissas(other)?;
        Some(Self { mantissa: left.checked_add(right)?, scale })
    }

    #[inline]
    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.checked_add(Self { mantissa: other.mantissa.checked_neg()?, ..other })
    }

    #[inline]
    pub fn checked_mul(self, other: Self) -> Option<Self> {
        let scale = self
            .scale
            .checked_add(other.scale)
            .filter(|&scale| i32::from(scale) <= crate::MAX_RESULT_SCALE)?;
        Some(Self { mantissa: self.mantissa.checked_mul(other.mantissa)?, scale })
    }

    #[inline(always)]
    pub fn rescale(self, scale: u16, rounding: Rounding) -> Option<Self> {
        if scale == self.scale {
            return Some(self);
        }
        let (magnitude, is_negative) = (self.mantissa.unsigned_abs(), self.mantissa < 0);
        let power = *POWERS_OF_TEN.get(usize::from(scale.abs_diff(self.scale)))?;
        let magnitude = match scale > self.scale {
            true => magnitude.checked_mul(power)?,
            false => divide_magnitudes(magnitude, power, is_negative, rounding),
        };
        Self::from_magnitude(magnitude, is_negative, scale)
    }

    #[inline(always)]
    pub fn checked_div(self, divisor: Self) -> Option<Self> {
        if divisor.mantissa == 0 {
            return None;
        }
        let scale = crate::numeric::select_quotient_scale(
            self.get_leading_group(),
            divisor.get_leading_group(),
            self.scale.max(divisor.scale),
        );
        let power = POWERS_OF_TEN
            .get(usize::from(scale.checked_add(divisor.scale)?.checked_sub(self.scale)?))?;
        let dividend = self.mantissa.unsigned_abs().checked_mul(*power)?;
        let is_negative = (self.mantissa < 0) != (divisor.mantissa < 0);
        let quotient = divide_magnitudes(
            dividend,
            divisor.mantissa.unsigned_abs(),
            is_negative,
            Rounding::HalfAwayFromZero,
        );
        Self::from_magnitude(quotient, is_negative, scale)
    }

    /// See [`Numeric::get_leading_group`].
    #[inline(always)]
    fn get_leading_group(self) -> (i32, u128) {
        let magnitude = self.mantissa.unsigned_abs();
        let Some(bit_index) = magnitude.checked_ilog2() else { return (0, 0) };
        let estimate = ((bit_index as usize + 1) * 1233) >> 12;
        let exponent = estimate as i32 - i32::from(magnitude < POWERS_OF_TEN[estimate]);
        let weight = (exponent - i32::from(self.scale)) >> 2;
        let shift = 4 * weight + i32::from(self.scale);
        let power = POWERS_OF_TEN[shift.unsigned_abs() as usize];
        (
            weight,
            if shift <= 0 {
                magnitude * power
            } else {
                divide_magnitudes(magnitude, power, false, Rounding::TowardZero)
            },
        )
    }
}

#[inline(always)]
fn divide_magnitudes(dividend: u128, divisor: u128, is_negative: bool, rounding: Rounding) -> u128 {
    let quotient = match (dividend | divisor) >> 64 {
        0 => u128::from(dividend as u64 / divisor as u64),
        _ => dividend / divisor,
    };
    let remainder = dividend - quotient * divisor;
    quotient
        + u128::from(match rounding {
            Rounding::HalfAwayFromZero => remainder >= divisor - remainder,
            Rounding::TowardZero => false,
            Rounding::Floor => is_negative & (remainder > 0),
            Rounding::Ceiling => !is_negative & (remainder > 0),
        })
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn draw_numeric(rng: &mut ChaCha8Rng) -> SmallNumeric {
        let mantissa = match rng.random_bool(0.3) {
            true => {
                10i128.pow(rng.random_range(0..38)) * rng.random_range(-5..=5)
                    + rng.random_range(-1..=1)
            }
            false => rng.random::<i128>() >> rng.random_range(0..128),
        };
        SmallNumeric { mantissa, scale: rng.random_range(0..24) }
    }

    #[test]
    fn operations_equal_those_of_arbitrary_precision() {
        use Rounding::*;
        let (rng, mut result_count) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..20_000 {
            let (left, right) = (draw_numeric(rng), draw_numeric(rng));
            let (wide_left, wide_right) = (Numeric::from(left), Numeric::from(right));
            assert_eq!(wide_left.to_small(), Some(left));
            let (aligned_left, aligned_right, scale) = wide_left.align_mantissas(&wide_right);
            assert!(
                left.compare(right).is_none_or(|order| order == aligned_left.cmp(&aligned_right))
            );
            let quotient_scale = wide_left.select_division_scale(&wide_right);
            let mut pairs = vec![
                (left.checked_add(right), Ok(Numeric::new(&aligned_left + &aligned_right, scale))),
                (left.checked_sub(right), Ok(Numeric::new(aligned_left - aligned_right, scale))),
                (left.checked_mul(right), Ok(&wide_left * &wide_right)),
                (
                    left.checked_div(right),
                    wide_left.divide_to_scale(&wide_right, quotient_scale, HalfAwayFromZero),
                ),
            ];
            pairs.extend([HalfAwayFromZero, TowardZero, Floor, Ceiling].map(|rounding| {
                (
                    left.rescale(right.scale, rounding),
                    Ok(wide_left.rescale(right.scale.into(), rounding)),
                )
            }));
            for (actual, expected) in
                pairs.into_iter().filter_map(|(actual, expected)| Some((actual?, expected)))
            {
                assert_eq!(Ok(actual.into()), expected, "{left:?} and {right:?}");
                result_count += 1;
            }
        }
        assert!(result_count > 100_000, "{result_count}");
    }

    #[test]
    fn floats_round_as_their_decimal_text_does() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for index in 0..100_000 {
            let digit_count = if index % 2 == 0 { 15 } else { 6 };
            let value = match index % 3 {
                0 => 10f64.powf(rng.random_range(-5.9..f64::from(digit_count - 1))),
                1 => {
                    f64::from(rng.random_range(-99_999..99_999))
                        / f64::from(1 << rng.random_range(0..19))
                }
                _ => f64::from_bits(
                    10f64.powi(rng.random_range(-5..digit_count - 1)).to_bits()
                        + rng.random_range(0..40)
                        - 20,
                ),
            };
            let precision = digit_count as usize - 1;
            let expected = format!("{value:.precision$e}").parse::<Numeric>().unwrap().trim_scale();
            assert_eq!(
                SmallNumeric::from_float(value, digit_count),
                expected.to_small(),
                "{value}"
            );
        }
    }
}

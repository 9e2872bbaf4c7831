//! Divides columns of short decimals with vector instructions, with the results of [`Numeric::divide`].
//!
//! Doubles estimate each quotient. Its remainder is small, so arithmetic modulo 2^64 gives that
//! exactly, and it corrects the estimate.
//!
//! [`Numeric::divide`]: crate::Numeric::divide

use crate::SmallNumeric;
use crate::simd::{map_pairs, run_vectorized};

/// The bits of one part of a wide integer. A 64-bit word can sum half a million such parts.
pub const LIMB_BIT_COUNT: i32 = 44;
const LIMB_UNIT: f64 = (1u64 << LIMB_BIT_COUNT) as f64;
/// Adding this to a double under 2^51 leaves the nearest integer in the low bits of the sum.
const ROUNDING_OFFSET: f64 = (3u64 << 51) as f64;
const MAX_OPERAND: f64 = (1u64 << 51) as f64;
/// Up to these, the remainder of an estimate fits 62 bits, and a quotient two limbs.
const MAX_SCALED_DIVIDEND: f64 = (1u128 << 110) as f64;
const MAX_QUOTIENT: f64 = (1u128 << 88) as f64;
/// 10^35 exceeds `MAX_SCALED_DIVIDEND`.
const MAX_EXPONENT: i64 = 35;
/// A quotient of such operands has a scale of at most 56.
const MAX_OPERAND_SCALE: i64 = 24;

/// The mantissa of a row is `high * 2^LIMB_BIT_COUNT + low`. Both are under 2^45 in magnitude.
pub struct Quotients {
    pub high: Vec<i64>,
    pub low: Vec<i64>,
    pub scales: Vec<u16>,
}

impl Quotients {
    /// Returns each value with a relative error under 2^-49.
    pub fn approximate_values(&self) -> Vec<f64> {
        let mantissas =
            map_pairs(&self.high, &self.low, |high, low| high as f64 * LIMB_UNIT + low as f64);
        map_pairs(&mantissas, &self.scales, |mantissa, scale| {
            mantissa / compute_power(scale.into()).1
        })
    }

    #[inline]
    pub fn get_value(&self, row: usize) -> SmallNumeric {
        let mantissa = (i128::from(self.high[row]) << LIMB_BIT_COUNT) + i128::from(self.low[row]);
        SmallNumeric { mantissa, scale: self.scales[row] }
    }
}

/// Each argument has the mantissas and their scale. Returns `None` if a divisor is zero, or an
/// operand or a quotient is too large.
pub fn divide_decimals(
    (dividends, dividend_scale): (&[i64], u16),
    (divisors, divisor_scale): (&[i64], u16),
) -> Option<Quotients> {
    let min_scale = i64::from(dividend_scale.max(divisor_scale));
    if min_scale > MAX_OPERAND_SCALE {
        return None;
    }
    let count = dividends.len();
    let mut quotients =
        Quotients { high: vec![0; count], low: vec![0; count], scales: vec![0; count] };
    let Quotients { high: highs, low: lows, scales } = &mut quotients;
    let [dividend_digits, divisor_digits] = [dividend_scale, divisor_scale].map(DigitGroups::new);
    let scale_difference = i64::from(divisor_scale) - i64::from(dividend_scale);
    let is_valid = run_vectorized(
        #[inline(always)]
        move || {
            // Slices of a known length need no bounds checks, which would prevent vectorization.
            let count = dividends.len();
            let (highs, lows) = (&mut highs[..count], &mut lows[..count]);
            let (scales, divisors) = (&mut scales[..count], &divisors[..count]);
            let mut is_valid = true;
            for row in 0..count {
                let (dividend, divisor) =
                    (dividends[row].wrapping_abs(), divisors[row].wrapping_abs());
                let (float_dividend, float_divisor) =
                    (dividend as u64 as f64, divisor as u64 as f64);
                let (weight, digit, is_short) = dividend_digits.find_first(float_dividend);
                let (divisor_weight, divisor_digit, is_divisor_short) =
                    divisor_digits.find_first(float_divisor);
                let quotient_weight = weight - divisor_weight - i64::from(digit <= divisor_digit);
                let scale = (16 - 4 * quotient_weight).max(min_scale);
                let (power, float_power) =
                    compute_power((scale + scale_difference).min(MAX_EXPONENT));

                let scaled_dividend = float_dividend * float_power;
                let reciprocal = 1.0 / float_divisor;
                let estimate = scaled_dividend * reciprocal;
                let (high, float_high) = round_to_integer(estimate * (1.0 / LIMB_UNIT));
                let (low, _) = round_to_integer(estimate - float_high * LIMB_UNIT);
                let product = (high << LIMB_BIT_COUNT).wrapping_add(low).wrapping_mul(divisor);
                let remainder = dividend.wrapping_mul(power).wrapping_sub(product);
                let (correction, _) = round_to_integer(remainder as f64 * reciprocal);
                let doubled_remainder =
                    remainder.wrapping_sub(correction.wrapping_mul(divisor)) << 1;
                let rounding = i64::from(doubled_remainder >= divisor)
                    - i64::from(doubled_remainder < divisor.wrapping_neg());
                let low = low.wrapping_add(correction).wrapping_add(rounding);

                let is_negative = (dividends[row] ^ divisors[row]) < 0;
                highs[row] = if is_negative { high.wrapping_neg() } else { high };
                lows[row] = if is_negative { low.wrapping_neg() } else { low };
                scales[row] = scale as u16;
                // A zero divisor gives an infinite estimate or NaN.
                is_valid &= is_short
                    & is_divisor_short
                    & (scaled_dividend < MAX_SCALED_DIVIDEND)
                    & (estimate < MAX_QUOTIENT);
            }
            is_valid
        },
    );
    is_valid.then_some(quotients)
}

/// Returns `10^exponent`, for an exponent under 64, modulo 2^64 and rounded. A table would prevent vectorization.
#[inline(always)]
fn compute_power(exponent: i64) -> (i64, f64) {
    let select = |bit: i64, factor: i64, float_factor: f64| match exponent & bit {
        0 => (1, 1.0),
        _ => (factor, float_factor),
    };
    let multiply =
        |left: (i64, f64), right: (i64, f64)| (left.0.wrapping_mul(right.0), left.1 * right.1);
    let low_power =
        multiply(multiply(select(1, 10, 1e1), select(2, 100, 1e2)), select(4, 10_000, 1e4));
    let high_power =
        multiply(select(8, 100_000_000, 1e8), select(16, const { 10i64.pow(16) }, 1e16));
    multiply(multiply(low_power, high_power), select(32, const { 10i64.wrapping_pow(32) }, 1e32))
}

#[inline(always)]
fn round_to_integer(value: f64) -> (i64, f64) {
    let sum = value + ROUNDING_OFFSET;
    (sum.to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64, sum - ROUNDING_OFFSET)
}

/// Divides mantissas of one scale into base-10,000 digits that are aligned with the decimal point.
#[derive(Clone, Copy)]
struct DigitGroups {
    padding: f64,
    fraction_digit_count: i64,
}

impl DigitGroups {
    fn new(scale: u16) -> Self {
        let padding = compute_power((scale.next_multiple_of(4) - scale).into()).1;
        Self { padding, fraction_digit_count: scale.div_ceil(4).into() }
    }

    /// Returns the result of `Numeric::get_leading_group`, and whether `magnitude` is short enough.
    #[inline(always)]
    fn find_first(self, magnitude: f64) -> (i64, f64, bool) {
        let padded = magnitude * self.padding;
        let (mut weight, mut unit) = (-self.fraction_digit_count, 1.0);
        for power in [1e4, 1e8, 1e12] {
            weight += i64::from(padded >= power);
            unit = if padded >= power { power } else { unit };
        }
        (if magnitude == 0.0 { 0 } else { weight }, (padded / unit).floor(), padded < MAX_OPERAND)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Numeric;

    #[test]
    fn quotients_equal_those_of_numerics() {
        let (mut rng, mut result_count) = (ChaCha8Rng::seed_from_u64(1), 0);
        for _ in 0..200_000 {
            let [(dividend, dividend_scale), (divisor, divisor_scale)] = [(); 2].map(|()| {
                let mantissa = match rng.random_range(0..4) {
                    0 => {
                        10i64.pow(rng.random_range(0..18)) * rng.random_range(-5..=5)
                            + rng.random_range(-1..=1)
                    }
                    1 => 1 << rng.random_range(0..64),
                    _ => rng.random::<i64>() >> rng.random_range(0..64),
                };
                (mantissa, rng.random_range(0..40) >> rng.random_range(0..4))
            });
            let quotients =
                divide_decimals((&[dividend], dividend_scale), (&[divisor], divisor_scale));
            let Some(quotients) = quotients else { continue };
            let (dividend, divisor) =
                (Numeric::new(dividend, dividend_scale), Numeric::new(divisor, divisor_scale));
            assert_eq!(
                Ok(quotients.get_value(0).into()),
                dividend.divide(&divisor),
                "{dividend} / {divisor}"
            );
            assert!(quotients.high[0].abs().max(quotients.low[0].abs()) < 1 << 45);
            let (approximate, exact) =
                (quotients.approximate_values()[0], Numeric::from(quotients.get_value(0)).to_f64());
            assert!(
                (approximate - exact).abs() <= exact.abs() * 2f64.powi(-49),
                "{dividend} / {divisor}"
            );
            result_count += 1;
        }
        assert!(result_count > 70_000, "{result_count}");
    }
}

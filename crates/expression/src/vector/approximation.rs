//! Numbers of about 100 bits in two doubles, with a bound on their error.
//!
//! A result whose bound decides its rounding equals the exact result rounded once, and needs no
//! arbitrary precision. The operations are those of Dekker (1971).

use std::ops::{Mul, Sub};

use cutwise_types::ExactFloat;

/// Bounds the relative error that one operation adds, which is a few times 2^-106.
const OPERATION_ERROR: f64 = 1.0 / (1u128 << 101) as f64;
/// A divisor or a radicand is this many times its error, so that first-order bounds hold.
const MIN_PRECISION: f64 = (1u64 << 20) as f64;
/// No product of a few such values, nor its low part, overflows or underflows.
const MAGNITUDES: std::ops::Range<f64> = 1e-45..1e45;

#[derive(Clone, Copy, Default)]
pub struct Approximation {
    high: f64,
    /// At most half a unit in the last place of `high`.
    low: f64,
    /// Bounds the distance of the exact value from `high + low`, up to a small factor.
    error: f64,
}

impl Approximation {
    /// Returns `None` unless `value` is zero or has an ordinary magnitude.
    pub fn new(value: &ExactFloat) -> Option<Self> {
        let [high, low] = value.split_into_doubles()?;
        (high == 0.0 || MAGNITUDES.contains(&high.abs())).then(|| Self::from_sum(high, low, 0.0))
    }

    /// As [`Self::new`], for the exact sum of `terms`.
    pub fn from_terms(terms: impl Iterator<Item = f64>) -> Option<Self> {
        let sum =
            terms.fold(Self::default(), |sum, term| sum - Self { high: -term, ..Self::default() });
        (sum.error == 0.0 || MAGNITUDES.contains(&sum.high.abs())).then_some(sum)
    }

    pub fn from_count(count: i64) -> Option<Self> {
        (0..1 << f64::MANTISSA_DIGITS).contains(&count).then_some(Self {
            high: count as f64,
            low: 0.0,
            error: 0.0,
        })
    }

    /// Adds the error of one operation to `error`.
    fn from_sum(left: f64, right: f64, error: f64) -> Self {
        let (high, low) = add_exactly(left, right);
        Self { high, low, error: error + left.abs() * OPERATION_ERROR }
    }

    /// Returns `None` if `divisor` may be near zero.
    pub fn divide(self, divisor: Self) -> Option<Self> {
        let quotient = self.high / divisor.high;
        let remainder =
            quotient.mul_add(-divisor.high, self.high) + self.low - quotient * divisor.low;
        let error = (self.error + quotient.abs() * divisor.error) / divisor.high.abs();
        (divisor.high.abs() > MIN_PRECISION * divisor.error)
            .then(|| Self::from_sum(quotient, remainder / divisor.high, error))
    }

    /// Returns `None` unless the value is clearly positive.
    pub fn compute_square_root(self) -> Option<Self> {
        let root = self.high.sqrt();
        let remainder = root.mul_add(-root, self.high) + self.low;
        (self.high > MIN_PRECISION * self.error)
            .then(|| Self::from_sum(root, remainder / (2.0 * root), self.error / root))
    }

    /// Returns the double nearest to the exact value, if the error leaves one choice, and not zero.
    pub fn round_to_double(self) -> Option<f64> {
        let is_decided = [-2.0, 2.0]
            .iter()
            .all(|factor| self.high + (self.low + factor * self.error) == self.high);
        (is_decided && self.high.abs() > 1e-200).then_some(self.high)
    }
}

/// Returns the rounded sum and its error.
#[inline(always)]
pub fn add_exactly(left: f64, right: f64) -> (f64, f64) {
    let sum = left + right;
    let right_part = sum - left;
    (sum, (left - (sum - right_part)) + (right - right_part))
}

impl Sub for Approximation {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let (high, low) = add_exactly(self.high, -other.high);
        let error =
            self.error + other.error + (self.high.abs() + other.high.abs()) * OPERATION_ERROR;
        Self::from_sum(high, low + (self.low - other.low), error)
    }
}

impl Mul for Approximation {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let high = self.high * other.high;
        let low =
            self.high.mul_add(other.high, -high) + (self.high * other.low + self.low * other.high);
        let error = self.high.abs() * other.error + (other.high.abs() + other.error) * self.error;
        Self::from_sum(high, low, error)
    }
}

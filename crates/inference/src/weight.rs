//! Nonnegative floating-point numbers that carry a bound on their error.
//!
//! Every operation truncates. With `p` mantissa bits and a truncation count `n`, the exact value of
//! a weight `w` is between `w` and `w * (1 + n * 2^(2 - p))`. A probability is returned only if both
//! ends of its interval round to one double, so it does not depend on the order of operations.

use std::hint::select_unpredictable;

use cutwise_types::{FloatFormat, Value, decompose_float};
use dashu_base::BitTest;
use dashu_int::{IBig, UBig};

pub trait Weight: Clone + Default + PartialEq + Send + Sync + 'static {
    fn from_wide(weight: WideWeight) -> Self;
    /// `value` is finite and not negative.
    fn from_double(value: f64, precision: usize) -> Self;
    /// Whether the mantissa has at most 64 significant bits.
    fn is_short(&self) -> bool;
    fn to_wide(&self) -> WideWeight;
    /// A weight is zero only if its exact value is. The default is zero.
    fn is_zero(&self) -> bool;
    fn multiply(&self, other: &Self) -> Self;
    fn add(&self, other: &Self) -> Self;

    fn estimate_heap_bytes(&self) -> usize {
        0
    }

    /// Marks the weight of a stored row with the names and states of its `variables`.
    fn assign_states<'a>(self, _variables: impl Iterator<Item = (&'a str, i32)>) -> Self {
        self
    }

    /// Returns `None` unless large tables of this type are [packed](crate::packed).
    fn as_fast(&self) -> Option<&FastWeight> {
        None
    }

    fn from_fast(weight: FastWeight) -> Self {
        Self::from_wide(weight.to_wide())
    }

    /// Whether the exact values of two nonzero weights are known to be equal.
    fn is_equal(&self, _other: &Self) -> bool {
        false
    }

    /// Returns the probability of a state with this weight, where `total` is over all states of its
    /// variable. It is NULL if the precision is too low, and `None` if the result omits the state.
    fn compute_share(&self, _total: &Self) -> Option<Value> {
        Some(Value::Null)
    }

    /// Appends what [`Self::to_wide`] leaves out. `is_exact` if the receiver gets the exact value.
    fn append_suffix(&self, _bytes: &mut Vec<u8>, _is_exact: bool) {}

    /// Reverses [`Self::append_suffix`]. `decode` gets the bytes before the suffix.
    fn from_suffixed(
        bytes: &[u8],
        _is_exact: bool,
        decode: impl FnOnce(&[u8]) -> WideWeight,
    ) -> Option<Self> {
        Some(Self::from_wide(decode(bytes)))
    }
}

pub trait BoundedWeight: Weight {
    /// Whether the error bounds prove that the exact value is above that of the nonzero `other`.
    fn exceeds(&self, other: &Self) -> bool;
    /// Returns a weight whose bounds contain the greater exact value.
    fn bound_maximum(&self, other: &Self) -> Self;
}

impl BoundedWeight for FastWeight {
    #[inline]
    fn exceeds(&self, other: &Self) -> bool {
        let error = 4 * u128::from(other.truncation_count);
        match self.exponent - other.exponent {
            ..0 => false,
            0 => self.mantissa > other.mantissa.saturating_add(error),
            1 => self.mantissa > (other.mantissa >> 1) + error,
            _ => true,
        }
    }

    fn bound_maximum(&self, other: &Self) -> Self {
        let greater =
            std::cmp::max_by_key(self, other, |weight| (weight.exponent, weight.mantissa));
        Self { truncation_count: self.truncation_count.max(other.truncation_count), ..*greater }
    }
}

impl BoundedWeight for WideWeight {
    fn exceeds(&self, other: &Self) -> bool {
        let gap = self.get_top_exponent() - other.get_top_exponent();
        if gap.abs() > 1 {
            return gap > 0;
        }
        let (exponent, one) =
            (self.exponent.min(other.exponent), UBig::ONE << (self.precision - 2));
        let align = |weight: &Self| &weight.mantissa << (weight.exponent - exponent) as usize;
        align(self) * &one > align(other) * (one + other.truncation_count)
    }

    fn bound_maximum(&self, other: &Self) -> Self {
        let greater =
            if self.exceeds(&Self { truncation_count: 0, ..other.clone() }) { self } else { other };
        Self {
            truncation_count: self.truncation_count.max(other.truncation_count),
            ..greater.clone()
        }
    }
}

/// The value `mantissa * 2^exponent`, with the top bit of a nonzero `mantissa` set.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C, packed(8))]
pub struct FastWeight {
    mantissa: u128,
    exponent: i64,
    truncation_count: u64,
}

impl FastWeight {
    pub const PRECISION: usize = 128;

    #[inline]
    fn new(mantissa: u128, exponent: i64, truncation_count: u64) -> Self {
        if mantissa == 0 {
            return Self::default();
        }
        let shift = mantissa.leading_zeros();
        Self {
            mantissa: mantissa << shift,
            exponent: exponent - i64::from(shift),
            truncation_count,
        }
    }

    /// The exponent of the least power of two above the value.
    pub fn get_top_exponent(&self) -> i64 {
        self.exponent + Self::PRECISION as i64
    }

    pub fn get_truncation_count(&self) -> u64 {
        self.truncation_count
    }

    /// That counts as `2^bit_count` truncations.
    pub fn drop_low_bits(self, bit_count: u32) -> Self {
        let truncation_count = self.truncation_count + (1 << bit_count);
        Self::new(self.mantissa >> bit_count << bit_count, self.exponent, truncation_count)
    }

    /// Returns two doubles whose sum is the first 106 bits of the value divided by `2^exponent`.
    pub fn to_doubles(self, exponent: i64) -> [f64; 2] {
        let convert_bits = |shift: i64| {
            let bits = (self.mantissa >> shift) as u64 & ((1 << 53) - 1);
            bits as f64 * f64::from_bits(((self.exponent + shift - exponent + 1023) as u64) << 52)
        };
        if self.is_zero() { [0.0; 2] } else { [convert_bits(75), convert_bits(22)] }
    }

    /// Returns `(high + low) * 2^exponent`. `high` is zero or normal, and `low` within its last place.
    pub fn from_doubles([high, low]: [f64; 2], exponent: i64, truncation_count: u64) -> Self {
        const SHIFT: i32 = 73;
        let ((high, high_exponent), (low, low_exponent)) =
            (decompose_float(high), decompose_float(low));
        let low = match low_exponent - high_exponent + SHIFT {
            shift @ 0.. => i128::from(low) << shift,
            shift => i128::from(low).unbounded_shr(shift.unsigned_abs()),
        };
        let mantissa = (i128::from(high) << SHIFT) + low;
        Self::new(mantissa as u128, exponent + i64::from(high_exponent - SHIFT), truncation_count)
    }
}

impl Weight for FastWeight {
    fn as_fast(&self) -> Option<&Self> {
        Some(self)
    }

    fn from_wide(weight: WideWeight) -> Self {
        let weight = WideWeight { precision: Self::PRECISION, ..weight }.truncate();
        let mantissa = u128::try_from(&weight.mantissa).expect("the mantissa has at most 128 bits");
        Self::new(mantissa, weight.exponent, weight.truncation_count)
    }

    #[inline]
    fn from_double(value: f64, _: usize) -> Self {
        let (mantissa, exponent) = decompose_float(value);
        Self::new(u128::from(mantissa.unsigned_abs()) << 64, i64::from(exponent) - 64, 0)
    }

    fn is_short(&self) -> bool {
        self.mantissa as u64 == 0
    }

    fn to_wide(&self) -> WideWeight {
        let Self { mantissa, exponent, truncation_count } = *self;
        WideWeight {
            mantissa: mantissa.into(),
            exponent,
            truncation_count,
            precision: Self::PRECISION,
        }
        .truncate()
    }

    #[inline]
    fn is_zero(&self) -> bool {
        self.mantissa == 0
    }

    #[inline]
    fn multiply(&self, other: &Self) -> Self {
        let (low, high) = self.mantissa.carrying_mul(other.mantissa, 0);
        if high == 0 {
            return Self::default();
        }
        let is_normalized = high >> 127 == 1;
        let (mantissa, discarded) = (
            select_unpredictable(is_normalized, high, high << 1 | low >> 127),
            select_unpredictable(is_normalized, low, low << 1),
        );
        Self {
            mantissa,
            exponent: self.exponent + other.exponent + 127 + i64::from(is_normalized),
            truncation_count: self.truncation_count
                + other.truncation_count
                + u64::from(discarded != 0),
        }
    }

    #[inline]
    fn add(&self, other: &Self) -> Self {
        if self.is_zero() || other.is_zero() {
            return if self.is_zero() { *other } else { *self };
        }
        let is_larger = self.exponent >= other.exponent;
        let (large, small) = (
            select_unpredictable(is_larger, self.mantissa, other.mantissa),
            select_unpredictable(is_larger, other.mantissa, self.mantissa),
        );
        let shift = self.exponent.abs_diff(other.exponent).min(128) as u32;
        let (sum, has_carry) = large.overflowing_add(small.unbounded_shr(shift));
        let is_truncated = (small.trailing_zeros() < shift) | (has_carry & (sum & 1 == 1));
        Self {
            mantissa: select_unpredictable(has_carry, 1 << 127 | sum >> 1, sum),
            exponent: self.exponent.max(other.exponent) + i64::from(has_carry),
            truncation_count: self.truncation_count.max(other.truncation_count)
                + u64::from(is_truncated),
        }
    }
}

/// The value `mantissa * 2^exponent`, with any number of mantissa bits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WideWeight {
    pub mantissa: UBig,
    pub exponent: i64,
    pub truncation_count: u64,
    /// The number of bits to which results are truncated.
    pub precision: usize,
}

impl WideWeight {
    /// The exponent of the least power of two above the value.
    pub fn get_top_exponent(&self) -> i64 {
        self.exponent + self.mantissa.bit_len() as i64
    }

    /// Also removes trailing zero bits, so that exact values stay short.
    fn truncate(mut self) -> Self {
        let Some(zero_count) = self.mantissa.trailing_zeros() else { return Self::default() };
        let shift = self.mantissa.bit_len().saturating_sub(self.precision).max(zero_count);
        self.mantissa >>= shift;
        self.exponent += shift as i64;
        self.truncation_count += u64::from(shift > zero_count);
        self
    }
}

impl Weight for WideWeight {
    fn from_wide(weight: Self) -> Self {
        weight.truncate()
    }

    fn from_double(value: f64, precision: usize) -> Self {
        let (mantissa, exponent) = decompose_float(value);
        Self {
            mantissa: mantissa.unsigned_abs().into(),
            exponent: exponent.into(),
            truncation_count: 0,
            precision,
        }
        .truncate()
    }

    fn is_short(&self) -> bool {
        self.mantissa.bit_len() <= 64
    }

    fn estimate_heap_bytes(&self) -> usize {
        // A `UBig` stores two words inline, and otherwise has a header and spare capacity.
        match self.mantissa.bit_len() {
            ..=128 => 0,
            bit_count => 32 + bit_count / 7,
        }
    }

    fn to_wide(&self) -> Self {
        self.clone()
    }

    fn is_zero(&self) -> bool {
        self.mantissa.is_zero()
    }

    fn multiply(&self, other: &Self) -> Self {
        let product = Self {
            mantissa: &self.mantissa * &other.mantissa,
            exponent: self.exponent + other.exponent,
            truncation_count: self.truncation_count + other.truncation_count,
            precision: self.precision,
        };
        product.truncate()
    }

    fn add(&self, other: &Self) -> Self {
        if self.is_zero() || other.is_zero() {
            return if self.is_zero() { other } else { self }.clone();
        }
        let truncation_count = self.truncation_count.max(other.truncation_count);
        let gap = self.get_top_exponent() - other.get_top_exponent();
        if gap.unsigned_abs() > self.precision as u64 {
            let large = if gap > 0 { self } else { other };
            return Self { truncation_count: truncation_count + 1, ..large.clone() };
        }
        let exponent = self.exponent.min(other.exponent);
        let align = |weight: &Self| &weight.mantissa << (weight.exponent - exponent) as usize;
        Self {
            mantissa: align(self) + align(other),
            exponent,
            truncation_count,
            precision: self.precision,
        }
        .truncate()
    }
}

/// Returns the correctly rounded lower and upper bound of `weight / total`.
pub fn round_probability(weight: &WideWeight, total: &WideWeight) -> [f64; 2] {
    let one = UBig::ONE << (total.precision - 2);
    let round_ratio = |weight_error: u64, total_error: u64| {
        let numerator = IBig::from(&weight.mantissa * (&one + weight_error));
        let denominator = IBig::from(&total.mantissa * (&one + total_error));
        FloatFormat::DOUBLE.round_ratio(&numerator, &denominator, weight.exponent - total.exponent)
    };
    [round_ratio(0, total.truncation_count), round_ratio(weight.truncation_count, 0)]
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn fast_arithmetic_equals_wide_arithmetic_at_the_same_precision() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..500 {
            let draw_double = |_| rng.random::<f64>() * 2f64.powi(rng.random_range(-80..80));
            let doubles = (0..4).map(draw_double).chain([0.0, 1.0, 5e-324, f64::MAX]);
            let mut weights: Vec<WideWeight> = doubles
                .map(|value| WideWeight::from_double(value, FastWeight::PRECISION))
                .collect();
            for _ in 0..20 {
                let [left, right] =
                    [(); 2].map(|()| weights[rng.random_range(0..weights.len())].clone());
                let [fast_left, fast_right] =
                    [left.clone(), right.clone()].map(FastWeight::from_wide);
                let expected = [left.add(&right), left.multiply(&right)];
                let actual = [fast_left.add(&fast_right), fast_left.multiply(&fast_right)];
                assert_eq!(actual, expected.clone().map(FastWeight::from_wide));
                weights.extend(expected);
            }
        }
    }
}

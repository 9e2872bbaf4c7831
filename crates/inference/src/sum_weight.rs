//! The weights of sum-product inference, which recognize equal exact values.
//!
//! Error bounds can prove that two values differ, but never that they are equal. So each weight also
//! carries its exact value modulo a prime, which sums and products preserve. Values whose bounds
//! overlap count as equal if those residues are. That decides a rounding tie, and finds factors that
//! sum to a constant, in any order of elimination and without exact arithmetic
//! (journal/marginals-ties.md).

use std::hint::select_unpredictable;

use cutwise_types::{Value, decompose_float};

use crate::weight::{BoundedWeight, FastWeight, Weight, WideWeight, round_probability};

/// A safe prime, so the powers of two do not repeat within the range of an exponent.
const MODULUS: u64 = 0x9e37_79b9_7f4a_7dcf;
/// Modulo 2^64, by Newton's iteration.
const MODULUS_INVERSE: u64 = {
    let mut inverse = MODULUS;
    while MODULUS.wrapping_mul(inverse) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(MODULUS.wrapping_mul(inverse)));
    }
    inverse
};
const MIN_DOUBLE_EXPONENT: i64 = -1074;
/// For each exponent of a double, the factor that converts its integer mantissa to a [`Residue`].
static MANTISSA_FACTORS: [Residue; 2046] = {
    let mut factors = [Residue::compute_power_of_two(64 + MIN_DOUBLE_EXPONENT); 2046];
    let mut index = 1;
    while index < factors.len() {
        factors[index] = Residue((2 * factors[index - 1].0 as u128 % MODULUS as u128) as u64);
        index += 1;
    }
    factors
};

/// A value times 2^64 (Montgomery form), modulo [`MODULUS`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Residue(u64);

impl Residue {
    /// Of a value that was computed without residues. It equals no other value.
    const UNKNOWN: Self = Self(u64::MAX);

    const fn compute_power_of_two(exponent: i64) -> Self {
        let modulus = MODULUS as u128;
        let mut base = if exponent < 0 { modulus / 2 + 1 } else { 2 };
        let (mut power, mut bits) = ((1 << 64) % modulus, exponent.unsigned_abs());
        while bits > 0 {
            power = if bits & 1 == 1 { power * base % modulus } else { power };
            (base, bits) = (base * base % modulus, bits >> 1);
        }
        Self(power as u64)
    }

    /// `mantissa` is below [`MODULUS`].
    #[inline]
    fn from_parts(mantissa: u64, exponent: i64) -> Self {
        let factor = MANTISSA_FACTORS.get((exponent - MIN_DOUBLE_EXPONENT) as usize).copied();
        Self(mantissa).multiply(factor.unwrap_or_else(|| Self::compute_power_of_two(64 + exponent)))
    }

    #[inline]
    fn from_double(value: f64) -> Self {
        let (mantissa, exponent) = decompose_float(value);
        Self::from_parts(mantissa.unsigned_abs(), exponent.into())
    }

    #[inline]
    fn multiply(self, other: Self) -> Self {
        let (low, high) = self.0.carrying_mul(other.0, 0);
        let (_, reduction) = low.wrapping_mul(MODULUS_INVERSE).carrying_mul(MODULUS, 0);
        self.subtract_or_keep_unknown(other, high, reduction)
    }

    #[inline]
    fn add(self, other: Self) -> Self {
        self.subtract_or_keep_unknown(other, self.0, MODULUS.wrapping_sub(other.0))
    }

    /// Returns `minuend - subtrahend`, unless `self` or `other` is unknown.
    #[inline]
    fn subtract_or_keep_unknown(self, other: Self, minuend: u64, subtrahend: u64) -> Self {
        let (difference, is_negative) = minuend.overflowing_sub(subtrahend);
        let residue = difference.wrapping_add(select_unpredictable(is_negative, MODULUS, 0));
        if self == Self::UNKNOWN || other == Self::UNKNOWN { Self::UNKNOWN } else { Self(residue) }
    }

    /// A common multiple of the modulus would make all residues zero, so zero proves nothing.
    fn is_equal(self, other: Self) -> bool {
        self == other && self != Self::UNKNOWN && self.0 != 0
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SumWeight<W> {
    value: W,
    residue: Residue,
}

impl<W: BoundedWeight> Weight for SumWeight<W> {
    fn from_wide(weight: WideWeight) -> Self {
        let residue = match weight.truncation_count {
            0 => Residue::from_parts(&weight.mantissa % MODULUS, weight.exponent),
            _ => Residue::UNKNOWN,
        };
        Self { value: W::from_wide(weight), residue }
    }

    #[inline]
    fn from_double(value: f64, precision: usize) -> Self {
        Self { value: W::from_double(value, precision), residue: Residue::from_double(value) }
    }

    fn as_fast(&self) -> Option<&FastWeight> {
        self.value.as_fast()
    }

    fn is_short(&self) -> bool {
        self.value.is_short()
    }

    fn estimate_heap_bytes(&self) -> usize {
        self.value.estimate_heap_bytes()
    }

    fn to_wide(&self) -> WideWeight {
        self.value.to_wide()
    }

    #[inline]
    fn is_zero(&self) -> bool {
        self.value.is_zero()
    }

    fn is_equal(&self, other: &Self) -> bool {
        self.residue.is_equal(other.residue)
            && !self.value.exceeds(&other.value)
            && !other.value.exceeds(&self.value)
    }

    #[inline]
    fn multiply(&self, other: &Self) -> Self {
        Self {
            value: self.value.multiply(&other.value),
            residue: self.residue.multiply(other.residue),
        }
    }

    #[inline]
    fn add(&self, other: &Self) -> Self {
        Self { value: self.value.add(&other.value), residue: self.residue.add(other.residue) }
    }

    fn compute_share(&self, total: &Self) -> Option<Value> {
        let [lower, upper] = round_probability(&self.to_wide(), &total.to_wide());
        let is_halfway = || {
            let double_midpoint = Residue::from_double(lower).add(Residue::from_double(upper));
            upper == lower.next_up()
                && self.residue.add(self.residue).is_equal(double_midpoint.multiply(total.residue))
        };
        Some(match lower == upper || is_halfway() {
            true => Value::Float(if lower.to_bits() % 2 == 0 { lower } else { upper }),
            false => Value::Null,
        })
    }

    fn append_suffix(&self, bytes: &mut Vec<u8>, is_exact: bool) {
        if !is_exact {
            bytes.extend(self.residue.0.to_le_bytes());
        }
    }

    fn from_suffixed(
        bytes: &[u8],
        is_exact: bool,
        decode: impl FnOnce(&[u8]) -> WideWeight,
    ) -> Option<Self> {
        if is_exact {
            return Some(Self::from_wide(decode(bytes)));
        }
        let (bytes, residue) = bytes.split_last_chunk()?;
        let residue = Residue(u64::from_le_bytes(*residue));
        (residue.0 < MODULUS || residue == Residue::UNKNOWN)
            .then(|| Self { value: W::from_wide(decode(bytes)), residue })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn residues_equal_those_of_exact_arithmetic() {
        const EXACT_PRECISION: usize = 1 << 30;
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200 {
            let draw_double = |_| rng.random::<f64>() * 2f64.powi(rng.random_range(-80..80));
            let doubles = (0..4).map(draw_double).chain([0.0, 1.0, 5e-324, f64::MAX]);
            let mut pairs = Vec::from_iter(doubles.map(|value| {
                let exact = WideWeight::from_double(value, EXACT_PRECISION);
                (SumWeight::<FastWeight>::from_double(value, FastWeight::PRECISION), exact)
            }));
            for _ in 0..8 {
                let [left, right] =
                    [(); 2].map(|()| pairs[rng.random_range(0..pairs.len())].clone());
                pairs.push((left.0.add(&right.0), left.1.add(&right.1)));
                pairs.push((left.0.multiply(&right.0), left.1.multiply(&right.1)));
            }
            for (weight, exact) in pairs {
                assert_eq!(weight.residue, SumWeight::<FastWeight>::from_wide(exact).residue);
            }
        }
    }
}

//! Exact values modulo a secret prime, which sums and products preserve.
//!
//! Two different values have equal residues only if the prime divides their difference. A difference
//! of `n` bits has at most `n / 63` of the 2^57 possible primes as factors, so without the secret no
//! model can be constructed for it (journal/design/marginals-ties.md).

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;
use std::iter::successors;
use std::sync::OnceLock;

use cutwise_types::decompose_float;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MIN_DOUBLE_EXPONENT: i64 = -1074;
const DOUBLE_EXPONENT_COUNT: usize = 2046;

/// A process runs one node. In tests it runs whole clusters, which then share the first one's prime.
static FIELD: OnceLock<PrimeField> = OnceLock::new();

/// Derives this process's prime from `secret`, unless it has one. Call it before any inference.
///
/// The nodes of a cluster must have the same secret. If they do not, their residues are unrelated
/// and prove no equality, so a tie needs a higher precision or is refused.
pub fn initialize_modulus(secret: u64) {
    FIELD.get_or_init(|| PrimeField::from_secret(secret));
}

#[inline]
fn get_field() -> &'static PrimeField {
    FIELD.get_or_init(|| PrimeField::from_secret(RandomState::new().hash_one(())))
}

/// A prime between 2^63 and 2^64.
pub fn get_modulus() -> u64 {
    get_field().modulus
}

struct PrimeField {
    modulus: u64,
    /// That of `modulus`, modulo 2^64.
    inverse: u64,
    /// For each exponent of a double, the factor that converts its integer mantissa to a [`Residue`].
    mantissa_factors: Vec<Residue>,
}

impl PrimeField {
    fn from_secret(secret: u64) -> Self {
        let draw_candidate =
            |index: u64| xxh3_64_with_seed(&index.to_le_bytes(), secret) | 1 << 63 | 1;
        let modulus =
            (0..).map(draw_candidate).find(|&number| is_prime(number)).expect("primes exist");
        // Each step of Newton's iteration doubles the three correct bits.
        let inverse = (0..5).fold(modulus, |inverse, _| {
            inverse.wrapping_mul(2u64.wrapping_sub(modulus.wrapping_mul(inverse)))
        });
        let first_factor = compute_mantissa_factor(MIN_DOUBLE_EXPONENT, modulus);
        let factors =
            successors(Some(first_factor), |&factor| Some(multiply_modulo(factor, 2, modulus)));
        Self {
            modulus,
            inverse,
            mantissa_factors: factors.map(Residue).take(DOUBLE_EXPONENT_COUNT).collect(),
        }
    }
}

fn multiply_modulo(left: u64, right: u64, modulus: u64) -> u64 {
    (u128::from(left) * u128::from(right) % u128::from(modulus)) as u64
}

fn compute_power(base: u64, exponent: u64, modulus: u64) -> u64 {
    (0..u64::BITS - exponent.leading_zeros()).rev().fold(1, |power, bit| {
        let square = multiply_modulo(power, power, modulus);
        if exponent >> bit & 1 == 1 { multiply_modulo(square, base, modulus) } else { square }
    })
}

/// Returns `2^(128 + exponent)`.
fn compute_mantissa_factor(exponent: i64, modulus: u64) -> u64 {
    let exponent = 128 + exponent;
    compute_power(if exponent < 0 { modulus / 2 + 1 } else { 2 }, exponent.unsigned_abs(), modulus)
}

/// The Miller-Rabin test, which these bases make exact for an odd 64-bit `number` above 37.
fn is_prime(number: u64) -> bool {
    let zero_count = (number - 1).trailing_zeros();
    [2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37].into_iter().all(|base| {
        let power = compute_power(base, (number - 1) >> zero_count, number);
        let squares = successors(Some(power), |&power| Some(multiply_modulo(power, power, number)));
        power == 1 || squares.take(zero_count as usize).any(|square| square == number - 1)
    })
}

/// A value times 2^64 (Montgomery form), modulo the prime.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Residue(u64);

impl Residue {
    /// Of a value that was computed without residues. It equals no other value.
    pub const UNKNOWN: Self = Self(u64::MAX);

    /// `mantissa` is below the modulus.
    #[inline]
    pub fn from_parts(mantissa: u64, exponent: i64) -> Self {
        let field = get_field();
        let factor = field.mantissa_factors.get((exponent - MIN_DOUBLE_EXPONENT) as usize).copied();
        Self(mantissa).multiply(
            factor.unwrap_or_else(|| Self(compute_mantissa_factor(exponent, field.modulus))),
        )
    }

    #[inline]
    pub fn from_double(value: f64) -> Self {
        let (mantissa, exponent) = decompose_float(value);
        Self::from_parts(mantissa.unsigned_abs(), exponent.into())
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        let residue = u64::from_le_bytes(bytes);
        if residue < get_modulus() { Self(residue) } else { Self::UNKNOWN }
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    #[inline]
    pub fn multiply(self, other: Self) -> Self {
        let &PrimeField { modulus, inverse, .. } = get_field();
        let (low, high) = self.0.carrying_mul(other.0, 0);
        let (_, reduction) = low.wrapping_mul(inverse).carrying_mul(modulus, 0);
        self.keep_unknown(other, subtract_modulo(high, reduction, modulus))
    }

    #[inline]
    pub fn add(self, other: Self) -> Self {
        let modulus = get_modulus();
        self.keep_unknown(other, subtract_modulo(self.0, modulus.wrapping_sub(other.0), modulus))
    }

    /// Returns `result`, unless `self` or `other` is unknown.
    #[inline]
    fn keep_unknown(self, other: Self, result: u64) -> Self {
        if self == Self::UNKNOWN || other == Self::UNKNOWN { Self::UNKNOWN } else { Self(result) }
    }

    /// A common multiple of the modulus would make all residues zero, so zero proves nothing.
    pub fn is_equal(self, other: Self) -> bool {
        self == other && self != Self::UNKNOWN && self.0 != 0
    }
}

#[inline]
fn subtract_modulo(minuend: u64, subtrahend: u64, modulus: u64) -> u64 {
    let (difference, is_negative) = minuend.overflowing_sub(subtrahend);
    difference.wrapping_add(select_unpredictable(is_negative, modulus, 0))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn each_secret_gives_its_own_prime() {
        let fields = (0..50).map(PrimeField::from_secret).collect_vec();
        assert!(fields.iter().map(|field| field.modulus).all_unique());
        assert_eq!(fields[7].modulus, PrimeField::from_secret(7).modulus);
        for PrimeField { modulus, inverse, .. } in fields {
            assert!(modulus > 1 << 63 && (2..10_000).all(|divisor| modulus % divisor != 0));
            assert_eq!(modulus.wrapping_mul(inverse), 1);
        }
    }

    #[test]
    fn primality_test_agrees_with_trial_division_and_rejects_strong_pseudoprimes() {
        for number in (39..5000).step_by(2) {
            assert_eq!(
                is_prime(number),
                (2..number).all(|divisor| number % divisor != 0),
                "{number}"
            );
        }
        assert!(!is_prime(149_491 * 747_451 * 34_233_211));
        assert!(is_prime(u64::MAX - 58));
    }
}

//! The weights of sum-product inference, which recognize equal exact values.
//!
//! Error bounds can prove that two values differ, but never that they are equal. So each weight also
//! carries the [`Residue`] of its exact value. Values whose bounds
//! overlap count as equal if those residues are. That decides a rounding tie, and finds factors that
//! sum to a constant, in any order of elimination and without exact arithmetic
//! (journal/design/marginals-ties.md).

use cutwise_types::Value;

use crate::residue::{Residue, get_modulus};
use crate::weight::{BoundedWeight, FastWeight, Weight, WideWeight, round_probability};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SumWeight<W> {
    value: W,
    residue: Residue,
}

impl<W: BoundedWeight> Weight for SumWeight<W> {
    fn from_wide(weight: WideWeight) -> Self {
        let residue = match weight.truncation_count {
            0 => Residue::from_parts(&weight.mantissa % get_modulus(), weight.exponent),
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
            bytes.extend(self.residue.to_bytes());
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
        Some(Self { value: W::from_wide(decode(bytes)), residue: Residue::from_bytes(*residue) })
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

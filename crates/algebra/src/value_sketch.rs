//! Compares the value sets of two columns by their HyperLogLog registers.
//!
//! All sketches use one hash function, so each register samples the same values in every column: those
//! whose hash selects it. A register that is greater in one sketch proves a value that the other lacks.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The default describes an unknown set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueSketch {
    registers: Option<Arc<[u8]>>,
    value_count: f32,
}

/// Converts the share of the registers that are greater in one sketch to the share of the union that
/// only its set has. Ties hide some of those values (Ertl, 2017).
fn correct_for_ties(register_share: f64) -> f64 {
    (2.0 - (1.0 - register_share).exp2()).clamp(0.0, 1.0)
}

impl ValueSketch {
    pub fn new(registers: &[u8], value_count: u64) -> Self {
        let registers = (!registers.is_empty()).then(|| registers.into());
        Self { registers, value_count: value_count.max(1) as f32 }
    }

    pub fn get_value_count(&self) -> f64 {
        self.value_count.max(1.0).into()
    }

    /// Counts the registers that are greater in `self`, those that are greater in `other`, and those
    /// that have a value in either.
    fn compare_registers(&self, other: &Self) -> Option<[f64; 3]> {
        let mut counts = [0u32; 3];
        for (own, other) in self.registers.as_deref()?.iter().zip(other.registers.as_deref()?) {
            counts[0] += u32::from(own > other);
            counts[1] += u32::from(own < other);
            counts[2] += u32::from(own | other != 0);
        }
        (counts[2] > 0).then(|| counts.map(f64::from))
    }

    /// Estimates the share of the union that both sets have, with an error of up to 0.07.
    pub fn estimate_similarity(&self, other: &Self) -> Option<f64> {
        let [own_count, other_count, count] = self.compare_registers(other)?;
        let exclusive_share =
            correct_for_ties(own_count / count) + correct_for_ties(other_count / count);
        Some((1.0 - exclusive_share).max(0.0))
    }

    /// Returns a high estimate of the share of the smaller set's values that the larger has. If that is
    /// over about 30 times as large, no missing value can be shown.
    pub fn bound_contained_share(&self, other: &Self) -> f64 {
        const MIN_SHARE: f64 = 0.05;
        if self.value_count > other.value_count {
            return other.bound_contained_share(self);
        }
        let size_ratio = f64::from(other.value_count / self.value_count);
        let Some([own_count, _, count]) = self.compare_registers(other) else { return 1.0 };
        // Empty registers have no ties, so the correction would be too high.
        let correct_share = match self
            .registers
            .as_deref()
            .is_some_and(|registers| registers.len() as f64 == count)
        {
            true => correct_for_ties,
            false => std::convert::identity,
        };
        let share = correct_share((own_count - 2.0 * own_count.sqrt()).max(0.0) / count);
        (1.0 - size_ratio * share / (1.0 - share)).max(MIN_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use cutwise_types::mix_bits;

    use super::*;

    fn sketch_range(values: Range<u64>) -> ValueSketch {
        let (mut registers, value_count) = ([0u8; 256], values.end - values.start);
        for hash in values.map(mix_bits) {
            let register = &mut registers[(hash >> 56) as usize];
            *register = (hash.trailing_zeros() as u8 + 1).max(*register);
        }
        ValueSketch::new(&registers, value_count)
    }

    #[test]
    fn overlap_is_estimated_and_rarely_bounded_too_low() {
        for size in [100, 3_000, 40_000] {
            for (index, share) in (1..).zip([0.0, 0.3, 0.7, 1.0]) {
                let (start, offset) = (index << 32, ((1.0 - share) * size as f64) as u64);
                let [first, second] =
                    [start, start + offset].map(|start| sketch_range(start..start + size));
                let similarity = first.estimate_similarity(&second).unwrap();
                assert!((similarity - share / (2.0 - share)).abs() < 0.2, "{similarity}, {share}");
                let bound = first.bound_contained_share(&second);
                assert!(
                    (share - 0.05..share + 0.55).contains(&bound),
                    "{bound} for {share} of {size}"
                );
            }
        }
    }

    #[test]
    fn a_subset_or_an_unknown_set_has_no_missing_values() {
        let (subset, superset) = (sketch_range(1..2_000), sketch_range(1..50_000));
        assert_eq!(subset.bound_contained_share(&superset), 1.0);
        assert_eq!(ValueSketch::default().bound_contained_share(&superset), 1.0);
        assert_eq!(superset.estimate_similarity(&ValueSketch::new(&[], 0)), None);
    }
}

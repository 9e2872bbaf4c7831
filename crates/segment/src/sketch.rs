//! A HyperLogLog sketch of the number of distinct values, with a standard error of 6.5%.

use cutwise_types::{Column, ColumnData, hash_column};
use serde::{Deserialize, Serialize};

use crate::BLOCK_ROW_COUNT;

const INDEX_BITS: u32 = 8;
const REGISTER_COUNT: usize = 1 << INDEX_BITS;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DistinctSketch {
    /// Missing registers are zero, so the sketch of no values serializes to one byte.
    registers: Vec<u8>,
}

impl DistinctSketch {
    /// Sketches the non-NULL values of `column`.
    pub fn from_column(column: &Column) -> Self {
        let mut registers = vec![0; REGISTER_COUNT];
        let mut add_hash = |hash: u64| {
            let (register, rank) =
                (&mut registers[(hash >> (64 - INDEX_BITS)) as usize], hash.trailing_zeros() as u8);
            // A register rarely changes, and an unconditional store would delay the next load.
            if rank >= *register {
                *register = rank + 1;
            }
        };
        // The hashes of a slice stay in the cache. Those of texts are computed once for the dictionary.
        let is_text = matches!(column.data, ColumnData::Text { .. });
        let slice_length = if is_text { column.len().max(1) } else { BLOCK_ROW_COUNT };
        for start in (0..column.len()).step_by(slice_length) {
            let slice = column.slice(start..column.len().min(start + slice_length));
            match (hash_column(&slice), &slice.nulls) {
                (hashes, None) => hashes.into_iter().for_each(&mut add_hash),
                (hashes, Some(nulls)) => (hashes.into_iter().zip(nulls))
                    .filter(|(_, is_null)| !**is_null)
                    .for_each(|(hash, _)| add_hash(hash)),
            }
        }
        Self { registers }
    }

    pub fn merge(&mut self, other: &Self) {
        if !other.registers.is_empty() {
            self.registers.resize(REGISTER_COUNT, 0);
        }
        for (register, other_register) in self.registers.iter_mut().zip(&other.registers) {
            *register = (*register).max(*other_register);
        }
    }

    pub fn get_registers(&self) -> &[u8] {
        &self.registers
    }

    pub fn estimate_count(&self) -> u64 {
        if self.registers.is_empty() {
            return 0;
        }
        let count = REGISTER_COUNT as f64;
        let compute_weight = |&rank: &u8| f64::from_bits((1023 - u64::from(rank)) << 52);
        let harmonic_sum: f64 = self.registers.iter().map(compute_weight).sum();
        let estimate = 0.7213 / (1.0 + 1.079 / count) * count * count / harmonic_sum;
        let zero_count = self.registers.iter().filter(|&&rank| rank == 0).count();
        if estimate <= 2.5 * count && zero_count > 0 {
            return (count * (count / zero_count as f64).ln()).round() as u64;
        }
        estimate.round() as u64
    }
}

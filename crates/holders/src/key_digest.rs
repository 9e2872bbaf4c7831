//! Finds the parts in which two nodes' nearly equal key sets differ.

use cutwise_types::mix_bits;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{KeyCode, KeySet};

/// The sum of the hashes of the keys in each bucket. It has at least one bucket.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDigest(Vec<u64>);

/// For each bucket, whether two sets have the same keys in it.
#[derive(Serialize, Deserialize)]
pub struct EqualBuckets(Vec<bool>);

fn find_bucket(code: KeyCode, bucket_count: usize) -> usize {
    ((u128::from(mix_bits(code as u64)) * bucket_count as u128) >> u64::BITS) as usize
}

impl KeyDigest {
    pub fn new(keys: &KeySet, bucket_count: usize) -> Self {
        let mut sums = vec![0u64; bucket_count.max(1)];
        for (code, sides) in keys.iter() {
            let sum = &mut sums[find_bucket(code, bucket_count)];
            *sum =
                sum.wrapping_add(xxh3_64_with_seed(&code.to_le_bytes(), mix_bits(sides.0.into())));
        }
        Self(sums)
    }

    pub fn compare_keys(&self, keys: &KeySet) -> EqualBuckets {
        let sums = self.0.iter().zip(Self::new(keys, self.0.len()).0);
        EqualBuckets(sums.map(|(own, other)| *own == other).collect())
    }
}

impl EqualBuckets {
    pub fn select_keys(&self, keys: &KeySet) -> KeySet {
        let is_equal = |code| self.0.get(find_bucket(code, self.0.len())) == Some(&true);
        KeySet::from_sorted(keys.iter().filter(|key| is_equal(key.0)))
    }
}

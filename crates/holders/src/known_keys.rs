//! The exact keys that a rank has published up to an epoch.

use cutwise_runtime::encode_message;
use cutwise_types::Result;
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use crate::{IndexMemory, KeyCode, KeySet, MAX_SIDE_COUNT, Side, Sides};

/// Successive epochs share layers, so adding a key costs logarithmic time, amortized.
#[derive(Clone, Debug, Default)]
pub struct KnownKeys {
    /// Disjoint on each side. Each is less than half the size of the one before it.
    layers: Vec<KeyLayer>,
    side_counts: [u64; MAX_SIDE_COUNT],
}

#[derive(Clone, Debug)]
pub struct KeyLayer {
    pub keys: KeySet,
    /// Of the bytes of `keys`.
    pub hash: u128,
}

impl KnownKeys {
    pub fn get_layers(&self) -> &[KeyLayer] {
        &self.layers
    }

    /// Iterates in ascending order. A code repeats if its sides are in several layers.
    pub(crate) fn iterate_keys(&self) -> impl Iterator<Item = (KeyCode, Sides)> {
        self.layers.iter().map(|layer| layer.keys.iter()).kmerge()
    }

    pub fn count_keys(&self, side: Side) -> u64 {
        self.side_counts[side.0]
    }

    pub fn count_entries(&self) -> usize {
        self.layers.iter().map(|layer| layer.keys.len()).sum()
    }

    pub fn estimate_encoded_bytes(&self) -> usize {
        const SAMPLE_LENGTH: usize = 1024;
        let Some(layer) = self.layers.first() else { return 0 };
        let start = layer.keys.len().saturating_sub(SAMPLE_LENGTH) / 2;
        let sample = KeySet::from_sorted(layer.keys.iter().skip(start).take(SAMPLE_LENGTH));
        encode_message(&sample).len() * self.count_entries() / sample.len()
    }

    /// Returns those of `keys` that are known, each with the sides on which it is.
    pub fn find_known(&self, keys: &KeySet) -> KeySet {
        let layers = self.layers.iter().rev();
        layers.fold(KeySet::default(), |found, layer| found.union(&keys.intersection(&layer.keys)))
    }

    /// Returns those of `keys` that are unknown, each with the sides on which it is.
    pub fn find_unknown(&self, keys: &KeySet) -> KeySet {
        self.layers.iter().fold(keys.clone(), |keys, layer| keys.difference(&layer.keys))
    }

    /// Returns the keys that `other` lacks, without reading the layers that both have.
    pub fn difference(&self, other: &Self) -> KeySet {
        let is_shared =
            |layer: &KeyLayer| other.layers.iter().any(|other| other.hash == layer.hash);
        let layers = self.layers.iter().rev().filter(|layer| !is_shared(layer));
        layers.fold(KeySet::default(), |keys, layer| keys.union(&other.find_unknown(&layer.keys)))
    }

    /// Returns the known keys of `side` that are not in `live_keys`.
    pub fn find_deleted(&self, side: Side, live_keys: &KeySet) -> KeySet {
        self.layers.iter().rev().fold(KeySet::default(), |deleted, layer| {
            let keys = layer.keys.iter().filter(|(_, sides)| sides.contains(side));
            let keys = KeySet::from_sorted(keys.map(|(code, _)| (code, side.into())));
            deleted.union(&keys.difference(live_keys))
        })
    }

    /// Adds keys that [`Self::find_unknown`] returned. Charges `memory` for the layers that it merges.
    pub fn with_keys(mut self, mut keys: KeySet, memory: &IndexMemory) -> Result<Self> {
        if keys.is_empty() {
            return Ok(self);
        }
        for side in keys.iter().flat_map(|(_, sides)| sides.iter()) {
            self.side_counts[side.0] += 1;
        }
        while let Some(last) = self.layers.pop_if(|last| last.keys.len() <= 2 * keys.len()) {
            keys = last.keys.union(&keys).charge_memory(memory)?;
        }
        self.layers.push(KeyLayer { hash: xxh3_128(keys.get_bytes()), keys });
        Ok(self)
    }

    /// Rewrites every layer, unless `keys` is empty.
    pub fn without_keys(self, keys: &KeySet, memory: &IndexMemory) -> Result<Self> {
        if keys.is_empty() {
            Ok(self)
        } else {
            self.filter_layers(|layer| layer.difference(keys), memory)
        }
    }

    /// Keeps the subset that `select_keys` returns for each layer.
    pub fn filter_layers(
        &self,
        select_keys: impl Fn(&KeySet) -> KeySet,
        memory: &IndexMemory,
    ) -> Result<Self> {
        self.layers.iter().try_fold(Self::default(), |known, layer| {
            known.with_keys(select_keys(&layer.keys).charge_memory(memory)?, memory)
        })
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::MemoryBudget;

    use super::*;

    #[test]
    fn known_key_on_a_new_side_is_pending() {
        let create_set = |first, second| {
            KeySet::from_codes(Side(0), first).union(&KeySet::from_codes(Side(1), second))
        };
        let memory = IndexMemory::new(&MemoryBudget::unlimited());
        let known = KnownKeys::default().with_keys(create_set(vec![1, 3], vec![]), &memory);
        let unknown = known.unwrap().find_unknown(&create_set(vec![1, 2], vec![3]));
        assert_eq!(unknown, create_set(vec![2], vec![3]));
    }
}

//! The sets of key codes that a rank holds.

use bytes::Bytes;
use cutwise_runtime::Reservation;
use cutwise_types::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{IndexMemory, KeyCode, Side, Sides};

/// A little-endian code and its sides.
type Entry = [u8; 9];

/// Distinct codes in ascending order, each with its sides. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySet(Bytes);

struct ChargedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn decode_entry(&[code @ .., sides]: &Entry) -> (KeyCode, Sides) {
    (KeyCode::from_le_bytes(code), Sides(sides))
}

impl KeySet {
    /// Takes the codes of the first side and, if there is one, of the second.
    pub fn from_sides(sides: Vec<Vec<KeyCode>>) -> Self {
        let sets = sides.into_iter().enumerate().map(|(index, mut codes)| {
            codes.sort_unstable();
            Self::from_sorted(codes.into_iter().map(|code| (code, Sides(1 << index))))
        });
        sets.fold(Self::default(), |total, set| total.union(&set))
    }

    /// Takes the output of [`Self::as_bytes`], which the caller has checked against its hash.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// Takes entries in ascending order of codes, and combines those with equal codes.
    pub(crate) fn from_sorted(keys: impl Iterator<Item = (KeyCode, Sides)>) -> Self {
        let mut entries: Vec<Entry> = Vec::with_capacity(keys.size_hint().0);
        for (code, sides) in keys {
            let mut entry = [sides.0; size_of::<Entry>()];
            entry[..8].copy_from_slice(&code.to_le_bytes());
            match entries.last_mut() {
                Some(last) if decode_entry(last).0 == code => last[8] |= sides.0,
                _ => entries.push(entry),
            }
        }
        Self(entries.into_flattened().into_boxed_slice().into())
    }

    /// Counts the set against `memory` until its last clone is dropped.
    pub fn charge_memory(self, memory: &IndexMemory) -> Result<Self> {
        let _reservation = memory.reserve(self.0.len())?;
        Ok(Self(Bytes::from_owner(ChargedBytes { bytes: self.0, _reservation })))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn len(&self) -> usize {
        self.get_entries().len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyCode, Sides)> + '_ {
        self.get_entries().iter().map(decode_entry)
    }

    pub(crate) fn get_code(&self, index: usize) -> KeyCode {
        decode_entry(&self.get_entries()[index]).0
    }

    pub fn get_sides(&self, code: KeyCode) -> Sides {
        let entries = self.get_entries();
        let position = entries.binary_search_by_key(&code, |entry| decode_entry(entry).0);
        position.map_or_else(|_| Sides::default(), |index| decode_entry(&entries[index]).1)
    }

    pub fn union(&self, other: &Self) -> Self {
        match (self.is_empty(), other.is_empty()) {
            (true, _) => other.clone(),
            (_, true) => self.clone(),
            _ => Self::from_sorted(self.iter().merge(other.iter())),
        }
    }

    fn get_entries(&self) -> &[Entry] {
        self.0.as_chunks().0
    }
}

/// The exact keys that a rank has published up to an epoch. Successive epochs share layers.
#[derive(Clone, Debug, Default)]
pub struct KnownKeys {
    /// Disjoint on each side. Each is less than half the size of the one before it.
    layers: Vec<KeyLayer>,
    side_counts: [u64; 2],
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

    pub fn get_sides(&self, code: KeyCode) -> Sides {
        Sides(self.layers.iter().fold(0, |sides, layer| sides | layer.keys.get_sides(code).0))
    }

    pub fn count_keys(&self, side: Side) -> u64 {
        self.side_counts[side as usize]
    }

    pub fn count_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.keys.as_bytes().len()).sum()
    }

    /// Returns those of `keys` that are unknown, each with the sides on which it is.
    pub fn find_unknown(&self, keys: &KeySet) -> KeySet {
        let remove_known = |(code, sides): (KeyCode, Sides)| {
            Some((code, Sides(sides.0 & !self.get_sides(code).0))).filter(|key| !key.1.is_empty())
        };
        KeySet::from_sorted(keys.iter().filter_map(remove_known))
    }

    /// Adds keys that [`Self::find_unknown`] returned. Charges `memory` for the layers that it merges.
    pub fn with_keys(mut self, mut keys: KeySet, memory: &IndexMemory) -> Result<Self> {
        if keys.is_empty() {
            return Ok(self);
        }
        for side in [Side::First, Side::Second] {
            let added_count = keys.iter().filter(|(_, sides)| sides.contains(side)).count();
            self.side_counts[side as usize] += added_count as u64;
        }
        while let Some(last) = self.layers.pop_if(|last| last.keys.len() <= 2 * keys.len()) {
            keys = last.keys.union(&keys).charge_memory(memory)?;
        }
        self.layers.push(KeyLayer { hash: xxh3_128(keys.as_bytes()), keys });
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::MemoryBudget;

    use super::*;

    #[test]
    fn known_key_on_a_new_side_is_pending() {
        let memory = IndexMemory::new(&MemoryBudget::unlimited());
        let known = KnownKeys::default().with_keys(KeySet::from_sides(vec![vec![1, 3]]), &memory);
        let unknown = known.unwrap().find_unknown(&KeySet::from_sides(vec![vec![1, 2], vec![3]]));
        assert_eq!(unknown, KeySet::from_sides(vec![vec![2], vec![3]]));
    }

    #[test]
    fn set_counts_against_the_limit_until_its_last_clone_is_dropped() {
        let budget = MemoryBudget::new(1000);
        let (memory, keys) =
            (IndexMemory::new(&budget), KeySet::from_sides(vec![(0..100).collect()]));
        let clones = vec![keys.clone().charge_memory(&memory).unwrap(); 2];
        assert!(budget.reserve(101).is_err() && keys.clone().charge_memory(&memory).is_err());
        drop(clones);
        keys.charge_memory(&memory).unwrap();
    }
}

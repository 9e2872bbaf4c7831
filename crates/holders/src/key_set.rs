//! Sorted sets of key codes.

use bytes::Bytes;
use cutwise_runtime::Reservation;
use cutwise_types::{Error, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::wire::{decode_columns, encode_columns};
use crate::{IndexMemory, KeyCode, NULL_CODE, Side, Sides};

/// A code and its sides, both little-endian.
type Entry = [u8; 12];

/// Distinct codes in ascending order, each with its sides. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "EncodedSet", try_from = "EncodedSet")]
pub struct KeySet(Bytes);

#[derive(Serialize, Deserialize)]
struct EncodedSet(Bytes);

impl From<KeySet> for EncodedSet {
    fn from(keys: KeySet) -> Self {
        Self(encode_columns(keys.iter().map(|(code, sides)| [code, sides.0.into()])))
    }
}

impl TryFrom<EncodedSet> for KeySet {
    type Error = Error;

    fn try_from(encoded: EncodedSet) -> Result<Self> {
        let rows = decode_columns(&encoded.0)?;
        Ok(Self::from_sorted(rows.map(|[code, sides]| (code, Sides(sides as u32)))))
    }
}

struct ChargedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn decode_entry(&[code @ .., first, second, third, fourth]: &Entry) -> (KeyCode, Sides) {
    (KeyCode::from_le_bytes(code), Sides(u32::from_le_bytes([first, second, third, fourth])))
}

/// As `partition_point`, in a time that is logarithmic in the result.
pub(crate) fn search_exponentially<T>(items: &[T], is_below: impl Fn(&T) -> bool) -> usize {
    let mut end = 0;
    while items.get(end).is_some_and(&is_below) {
        end = 2 * end + 1;
    }
    items[..end.min(items.len())].partition_point(is_below)
}

impl KeySet {
    pub fn from_codes(side: Side, mut codes: Vec<KeyCode>) -> Self {
        codes.sort_unstable();
        Self::from_sorted(codes.into_iter().map(|code| (code, side.into())))
    }

    /// Takes the output of [`Self::get_bytes`], which the caller has checked against its hash.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// Takes entries in ascending order of codes, and combines those with equal codes.
    pub(crate) fn from_sorted(keys: impl Iterator<Item = (KeyCode, Sides)>) -> Self {
        let mut entries: Vec<Entry> = Vec::with_capacity(keys.size_hint().0);
        for (code, mut sides) in keys {
            if let Some(last) = entries.pop_if(|last| decode_entry(last).0 == code) {
                sides = sides | decode_entry(&last).1;
            }
            let mut entry = Entry::default();
            entry[..8].copy_from_slice(&code.to_le_bytes());
            entry[8..].copy_from_slice(&sides.0.to_le_bytes());
            entries.push(entry);
        }
        Self(entries.into_flattened().into_boxed_slice().into())
    }

    /// Counts the set against `memory` until its last clone is dropped.
    pub fn charge_memory(self, memory: &IndexMemory) -> Result<Self> {
        let _reservation = memory.reserve(self.0.len())?;
        Ok(Self(Bytes::from_owner(ChargedBytes { bytes: self.0, _reservation })))
    }

    pub fn get_bytes(&self) -> &Bytes {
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

    pub fn without_null(&self) -> Self {
        Self::from_sorted(self.iter().filter(|(code, _)| *code != NULL_CODE))
    }

    /// Gives every key exactly `sides`.
    pub(crate) fn with_sides(&self, sides: Sides) -> Self {
        Self::from_sorted(self.iter().map(|(code, _)| (code, sides)))
    }

    pub(crate) fn select_sides(&self, sides: Sides) -> Self {
        self.combine_sides(&Self::default(), |own, _| own & sides)
    }

    pub fn union(&self, other: &Self) -> Self {
        match (self.is_empty(), other.is_empty()) {
            (true, _) => other.clone(),
            (_, true) => self.clone(),
            _ => Self::from_sorted(self.iter().merge(other.iter())),
        }
    }

    pub fn union_all(sets: Vec<Self>) -> Self {
        sets.into_iter().tree_reduce(|left, right| left.union(&right)).unwrap_or_default()
    }

    /// Returns each key with those of its sides on which `other` lacks it.
    pub fn difference(&self, other: &Self) -> Self {
        self.combine_sides(other, |own, other| own - other)
    }

    /// Returns each key with those of its sides on which `other` has it.
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine_sides(other, |own, other| own & other)
    }

    /// Searches `other` exponentially, so the time depends little on its size.
    fn combine_sides(&self, other: &Self, combine: impl Fn(Sides, Sides) -> Sides) -> Self {
        let mut entries = other.get_entries();
        Self::from_sorted(self.iter().filter_map(|(code, sides)| {
            entries =
                &entries[search_exponentially(entries, |entry| decode_entry(entry).0 < code)..];
            let found = entries.first().map(decode_entry).filter(|entry| entry.0 == code);
            let sides = combine(sides, found.unwrap_or_default().1);
            (!sides.is_empty()).then_some((code, sides))
        }))
    }

    fn get_entries(&self) -> &[Entry] {
        self.0.as_chunks().0
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::MemoryBudget;

    use super::*;

    #[test]
    fn set_counts_against_the_limit_until_its_last_clone_is_dropped() {
        let budget = MemoryBudget::new(1000);
        let (memory, keys) =
            (IndexMemory::new(&budget), KeySet::from_codes(Side(0), (0..75).collect()));
        let clones = vec![keys.clone().charge_memory(&memory).unwrap(); 2];
        assert!(budget.reserve(101).is_err() && keys.clone().charge_memory(&memory).is_err());
        drop(clones);
        keys.charge_memory(&memory).unwrap();
    }
}

//! Key codes and the sets of them that a rank holds.

use std::sync::Arc;

use cutwise_types::{Batch, ColumnData, Value, hash_rows, hash_text};
use serde::{Deserialize, Serialize};

/// Stands for a key in the index. Keys that are equal in SQL have equal codes. Unequal keys with
/// one code are treated as one key, which costs a message and changes no answer.
pub type KeyCode = i64;

/// The code of every key that contains a NULL.
pub const NULL_CODE: KeyCode = -0x5555_5555;

/// With this many bits, three million keys have a collision with a probability under 2%.
const HASHED_CODE_BITS: u32 = 48;

fn truncate_hash(hash: u64) -> KeyCode {
    (hash >> (u64::BITS - HASHED_CODE_BITS)) as KeyCode
}

/// Returns the code of each row of `keys`. A single integer is its own code, so that the ranges of
/// a node's keys compress.
pub fn compute_codes(keys: &Batch) -> Vec<KeyCode> {
    let hash_keys = || hash_rows(&keys.columns, keys.row_count).into_iter().map(truncate_hash);
    let single_column = keys.columns.first().filter(|_| keys.columns.len() == 1);
    let mut codes: Vec<KeyCode> = match single_column.map(|column| &column.data) {
        Some(ColumnData::Integer(integers)) => integers.clone(),
        Some(ColumnData::Generic(values)) => {
            let integers = values.iter().map(Value::as_integer);
            integers.zip(hash_keys()).map(|(integer, hash)| integer.unwrap_or(hash)).collect()
        }
        _ => hash_keys().collect(),
    };
    for nulls in keys.columns.iter().filter_map(|column| column.nulls.as_ref()) {
        for (code, _) in codes.iter_mut().zip(nulls).filter(|(_, is_null)| **is_null) {
            *code = NULL_CODE;
        }
    }
    codes
}

/// Returns the code of a key that is a single text.
pub fn compute_text_code(text: &str) -> KeyCode {
    truncate_hash(hash_text(text))
}

/// One of the two key sources of an index. An index over a single source uses only `First`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    First = 0,
    Second = 1,
}

/// The sides on which a rank holds a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sides(pub(crate) u8);

impl Sides {
    pub fn contains(self, side: Side) -> bool {
        self.0 >> side as u8 & 1 == 1
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }
}

/// Distinct codes in ascending order, each with its sides.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeySet(Vec<(KeyCode, Sides)>);

impl KeySet {
    /// Takes the codes of the first side and, if there is one, of the second.
    pub fn from_sides(sides: Vec<Vec<KeyCode>>) -> Self {
        let tag_codes = |(index, codes): (usize, Vec<KeyCode>)| {
            codes.into_iter().map(move |code| (code, Sides(1 << index)))
        };
        sides.into_iter().enumerate().flat_map(tag_codes).collect()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyCode, Sides)> + '_ {
        self.0.iter().copied()
    }

    pub fn get_sides(&self, code: KeyCode) -> Sides {
        let position = self.0.binary_search_by_key(&code, |entry| entry.0);
        position.map_or_else(|_| Sides::default(), |index| self.0[index].1)
    }

    pub fn union(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }
}

impl FromIterator<(KeyCode, Sides)> for KeySet {
    fn from_iter<I: IntoIterator<Item = (KeyCode, Sides)>>(entries: I) -> Self {
        let mut entries: Vec<_> = entries.into_iter().collect();
        entries.sort();
        entries.dedup_by(|next, kept| {
            let is_duplicate = next.0 == kept.0;
            if is_duplicate {
                kept.1.0 |= next.1.0;
            }
            is_duplicate
        });
        entries.shrink_to_fit();
        Self(entries)
    }
}

/// The exact keys that a rank has published up to an epoch. Successive epochs share layers.
#[derive(Clone, Debug, Default)]
pub struct KnownKeys {
    /// Disjoint on each side. Each is less than half the size of the one before it.
    layers: Vec<Arc<KeySet>>,
    side_counts: [u64; 2],
}

impl KnownKeys {
    pub fn get_sides(&self, code: KeyCode) -> Sides {
        Sides(self.layers.iter().fold(0, |sides, layer| sides | layer.get_sides(code).0))
    }

    pub fn count_keys(&self, side: Side) -> u64 {
        self.side_counts[side as usize]
    }

    /// Returns those of `keys` that are unknown, each with the sides on which it is.
    pub fn find_unknown(&self, keys: &KeySet) -> KeySet {
        keys.iter()
            .map(|(code, sides)| (code, Sides(sides.0 & !self.get_sides(code).0)))
            .filter(|(_, sides)| !sides.is_empty())
            .collect()
    }

    /// Adds keys that [`Self::find_unknown`] returned.
    pub fn with_keys(mut self, mut layer: Arc<KeySet>) -> Self {
        for side in [Side::First, Side::Second] {
            let added_count = layer.iter().filter(|(_, sides)| sides.contains(side)).count();
            self.side_counts[side as usize] += added_count as u64;
        }
        while let Some(last) = self.layers.pop_if(|last| last.len() <= 2 * layer.len()) {
            layer = Arc::new(last.union(&layer));
        }
        self.layers.push(layer);
        self
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::Column;

    use super::*;

    #[test]
    fn code_does_not_depend_on_the_column_representation() {
        for value in [Value::Integer(7), Value::Text("feeder".into()), Value::Float(0.5)] {
            let typed = Batch::from_rows(1, &[[value.clone()], [Value::Null]]);
            let data = ColumnData::Generic(vec![value, Value::Null]);
            let generic = Batch::new(vec![Column::new(data, Some(vec![false, true])).into()], 2);
            assert_eq!(compute_codes(&typed), compute_codes(&generic));
            assert_eq!(compute_codes(&typed)[1], NULL_CODE);
        }
    }

    #[test]
    fn known_key_on_a_new_side_is_pending() {
        let known = KnownKeys::default().with_keys(KeySet::from_sides(vec![vec![1, 3]]).into());
        let unknown = known.find_unknown(&KeySet::from_sides(vec![vec![1, 2], vec![3]]));
        assert_eq!(unknown, KeySet::from_sides(vec![vec![2], vec![3]]));
    }
}

//! Assigns consecutive ids to texts and other values without a fixed width.
//!
//! Values are looked up by their hashes and then compared, each step for a whole chunk, so that the
//! cache misses of its rows overlap. A value whose hash belongs to another one is hashed again.

use std::hint::black_box;
use std::sync::Arc;

use cutwise_types::simd::map_slice;
use cutwise_types::{Text, Value, combine_hashes, find_set_indexes, hash_value};

use super::integer_map::IntegerMap;
use super::text_hashes::{KeyHashes, hash_texts};
use super::{ABSENT, Access};
use crate::stream::CHUNK_ROW_COUNT;

pub(super) struct GenericMap<T> {
    /// Outputs share it until a value is added.
    values: Arc<Vec<T>>,
    ids: IntegerMap,
    value_bytes: usize,
    /// The stem that all values share.
    stem: Option<u128>,
}

pub(super) trait Key: Clone {
    fn hash_keys(keys: &[&Self]) -> KeyHashes;
    fn is_equal(&self, other: &Self) -> bool;
    fn estimate_bytes(&self) -> usize;
}

impl Key for Value {
    fn hash_keys(keys: &[&Self]) -> KeyHashes {
        KeyHashes { hashes: keys.iter().map(|key| hash_value(key) as i64).collect(), stem: None }
    }

    fn is_equal(&self, other: &Self) -> bool {
        self.compare(other).is_eq()
    }

    fn estimate_bytes(&self) -> usize {
        self.estimate_bytes()
    }
}

impl Key for Text {
    fn hash_keys(keys: &[&Self]) -> KeyHashes {
        hash_texts(keys)
    }

    fn is_equal(&self, other: &Self) -> bool {
        self == other
    }

    fn estimate_bytes(&self) -> usize {
        self.estimate_bytes()
    }
}

impl<T> Default for GenericMap<T> {
    fn default() -> Self {
        Self { values: Arc::default(), ids: IntegerMap::default(), value_bytes: 0, stem: None }
    }
}

impl<T: Key> GenericMap<T> {
    /// Returns the value of each id.
    pub fn get_values(&self) -> &Arc<Vec<T>> {
        &self.values
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn estimate_bytes(&self) -> usize {
        self.value_bytes + self.ids.estimate_bytes()
    }

    /// Whether a lookup is one access to an array.
    pub fn is_dense(&self) -> bool {
        self.stem.is_some() && self.ids.is_dense()
    }

    /// Allocates an id that no key maps to. May be called once.
    pub fn allocate_null_id(&mut self, placeholder: T) {
        self.ids.allocate_null_id();
        Arc::make_mut(&mut self.values).push(placeholder);
    }

    pub fn map_keys(&mut self, keys: &[&T], access: Access) -> Vec<u32> {
        let ((mut ids, mut rows), mut collision_count) = (self.probe_keys(keys, 0, access), 0);
        while !rows.is_empty() {
            collision_count += 1;
            let keys = Vec::from_iter(rows.iter().map(|&row| keys[row]));
            let (new_ids, indexes) = self.probe_keys(&keys, collision_count, access);
            rows.iter().zip(new_ids).for_each(|(&row, id)| ids[row] = id);
            rows = indexes.into_iter().map(|index| rows[index]).collect();
        }
        ids
    }

    /// Returns the id of each key's next hash, and the rows whose id belongs to another value.
    fn probe_keys(
        &mut self,
        keys: &[&T],
        collision_count: u64,
        access: Access,
    ) -> (Vec<u32>, Vec<usize>) {
        let KeyHashes { mut hashes, stem } = T::hash_keys(keys);
        if collision_count > 0 {
            hashes
                .iter_mut()
                .for_each(|hash| *hash = combine_hashes(*hash as u64, collision_count) as i64);
        }
        if access == Access::Insert && !keys.is_empty() {
            self.stem = stem.filter(|_| self.value_bytes == 0 || stem == self.stem);
        }
        let ids = match access {
            Access::Find => self.ids.find_ids(&hashes),
            Access::Insert => self.ids.insert_keys(&hashes),
        };
        if self.ids.keys().len() > self.values.len() {
            let values = Arc::make_mut(&mut self.values);
            values.reserve(self.ids.keys().len() - values.len());
            for (&key, &id) in keys.iter().zip(&ids) {
                if id as usize == values.len() {
                    self.value_bytes += key.estimate_bytes();
                    values.push(key.clone());
                }
            }
        }
        if stem.is_some() && stem == self.stem {
            return (ids, Vec::new());
        }
        let (values, mut colliding_rows) = (self.values.as_slice(), Vec::new());
        for (start, ids) in (0..).step_by(CHUNK_ROW_COUNT).zip(ids.chunks(CHUNK_ROW_COUNT)) {
            let rows = find_set_indexes(&map_slice(ids, |id| id != ABSENT));
            let pairs =
                rows.iter().map(|&row| (start + row as usize, &values[ids[row as usize] as usize]));
            // This loop is short enough for its cache misses to overlap.
            black_box(pairs.clone().map(|(_, value)| value.estimate_bytes()).sum::<usize>());
            let collisions = pairs.filter(|&(row, value)| !keys[row].is_equal(value));
            colliding_rows.extend(collisions.map(|(row, _)| row));
        }
        (ids, colliding_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Key for i64 {
        fn hash_keys(keys: &[&Self]) -> KeyHashes {
            KeyHashes { hashes: keys.iter().map(|&key| key % 2).collect(), stem: None }
        }

        fn is_equal(&self, other: &Self) -> bool {
            self == other
        }

        fn estimate_bytes(&self) -> usize {
            size_of::<Self>()
        }
    }

    #[test]
    fn values_with_equal_hashes_get_different_ids() {
        let mut map = GenericMap::default();
        let ids = map.map_keys(&[&2i64, &4, &3, &4, &6, &2], Access::Insert);
        assert_eq!(crate::relation::take_indexes(map.get_values(), &ids), [2, 4, 3, 4, 6, 2]);
        assert_eq!(map.len(), 4);
        assert_eq!(map.map_keys(&[&6i64, &5, &3], Access::Find), [ids[4], ABSENT, ids[2]]);
    }
}

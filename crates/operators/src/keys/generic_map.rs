//! Assigns consecutive ids to texts and other values without a fixed width.
//!
//! Values are looked up by their hashes and then compared, each step for a whole chunk, so that the
//! cache misses of its rows overlap. A value whose hash belongs to another one is hashed again.

use std::cell::OnceCell;
use std::hint::black_box;
use std::sync::Arc;

use cutwise_types::simd::map_slice;
use cutwise_types::{Column, ColumnData, Text, Value, hash_text, hash_value};

use super::integer_map::IntegerMap;
use super::{ABSENT, Access, contains_absent};
use crate::relation::take_indexes;
use crate::stream::CHUNK_ROW_COUNT;

/// A dictionary with more entries per row than this is not worth a translation table.
const MAX_ENTRIES_PER_ROW: usize = 256;
const NOT_FOUND: u32 = ABSENT - 1;

#[derive(Default)]
pub(super) struct GenericMap {
    values: Vec<Value>,
    ids: IntegerMap,
    value_bytes: usize,
    translation: Option<Translation>,
    /// `values` as a dictionary, if they are texts. Outputs share it until a value is added.
    dictionary: OnceCell<Option<Arc<Vec<Text>>>>,
}

/// The ids of the entries of the most recent text dictionary, so that each is hashed once.
struct Translation {
    dictionary: Arc<Vec<Text>>,
    access: Access,
    /// `ABSENT` for an entry that is not translated yet, and `NOT_FOUND` for one without an id.
    ids: Vec<u32>,
}

trait Key {
    fn compute_hash(&self) -> u64;
    fn is_equal(&self, value: &Value) -> bool;
    fn to_value(&self) -> Value;
}

impl Key for Value {
    fn compute_hash(&self) -> u64 {
        hash_value(self)
    }

    fn is_equal(&self, value: &Value) -> bool {
        value.compare(self).is_eq()
    }

    fn to_value(&self) -> Value {
        self.clone()
    }
}

impl Key for &Text {
    fn compute_hash(&self) -> u64 {
        hash_text(self)
    }

    fn is_equal(&self, value: &Value) -> bool {
        matches!(value, Value::Text(text) if text == *self)
    }

    fn to_value(&self) -> Value {
        Value::Text(Text::clone(self))
    }
}

impl GenericMap {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn estimate_bytes(&self) -> usize {
        self.value_bytes + self.ids.estimate_bytes()
    }

    pub fn has_one_dictionary(&self) -> bool {
        self.translation.as_ref().is_some_and(|last| last.dictionary.len() >= self.values.len())
    }

    pub fn allocate_null_id(&mut self) {
        self.ids.allocate_null_id();
        self.push_value(Value::Null);
    }

    pub fn map_values(&mut self, values: &[Value], access: Access) -> Vec<u32> {
        self.map_keys(&Vec::from_iter(values), access)
    }

    pub fn map_texts(
        &mut self,
        dictionary: &Arc<Vec<Text>>,
        codes: &[u32],
        access: Access,
    ) -> Vec<u32> {
        let last = self.translation.take().filter(|last| last.access == access);
        let mut entry_ids = match last {
            Some(last) if is_prefix(&last.dictionary, dictionary) => last.ids,
            _ if dictionary.len() > MAX_ENTRIES_PER_ROW * codes.len() => {
                return self.map_entries(dictionary, codes, access);
            }
            _ => Vec::new(),
        };
        entry_ids.resize(dictionary.len(), ABSENT);
        let mut ids = take_indexes(&entry_ids, codes);
        if contains_absent(&ids) {
            let (mut new_codes, mut new_count) = (vec![0; codes.len()], 0);
            for &code in codes {
                let entry_id = &mut entry_ids[code as usize];
                new_codes[new_count] = code;
                new_count += usize::from(*entry_id == ABSENT);
                *entry_id = NOT_FOUND.min(*entry_id);
            }
            new_codes.truncate(new_count);
            for (&code, id) in
                new_codes.iter().zip(self.map_entries(dictionary, &new_codes, access))
            {
                entry_ids[code as usize] = id.min(NOT_FOUND);
            }
            ids = take_indexes(&entry_ids, codes);
        }
        self.translation =
            Some(Translation { dictionary: dictionary.clone(), access, ids: entry_ids });
        match access {
            Access::Find => map_slice(&ids, |id| if id == NOT_FOUND { ABSENT } else { id }),
            Access::Insert => ids,
        }
    }

    fn map_entries(&mut self, dictionary: &[Text], codes: &[u32], access: Access) -> Vec<u32> {
        let mut ids = Vec::with_capacity(codes.len());
        for codes in codes.chunks(CHUNK_ROW_COUNT) {
            let texts = Vec::from_iter(codes.iter().map(|&code| &dictionary[code as usize]));
            prefetch_texts(texts.iter().map(|text| text.as_ref()));
            ids.extend(self.map_keys(&Vec::from_iter(&texts), access));
        }
        ids
    }

    fn map_keys(&mut self, keys: &[&impl Key], access: Access) -> Vec<u32> {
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
        keys: &[&impl Key],
        collision_count: u64,
        access: Access,
    ) -> (Vec<u32>, Vec<usize>) {
        let hashes = keys.iter().map(|key| key.compute_hash().wrapping_add(collision_count) as i64);
        let ids = match access {
            Access::Find => self.ids.find_ids(&Vec::from_iter(hashes)),
            Access::Insert => self.ids.insert_keys(&Vec::from_iter(hashes)),
        };
        prefetch_texts(ids.iter().filter_map(|&id| self.values.get(id as usize)?.as_text()));
        let mut colliding_rows = Vec::new();
        for (row, (key, &id)) in keys.iter().zip(&ids).enumerate() {
            match self.values.get(id as usize) {
                Some(value) if !key.is_equal(value) => colliding_rows.push(row),
                None if id != ABSENT => self.push_value(key.to_value()),
                _ => {}
            }
        }
        (ids, colliding_rows)
    }

    fn push_value(&mut self, value: Value) {
        self.value_bytes += value.estimate_bytes();
        self.values.push(value);
        self.dictionary.take();
    }

    pub fn take_values(&self, ids: &[u32], nulls: Option<Vec<bool>>) -> Column {
        let to_text = |value: &Value| match value {
            Value::Text(text) => Some(text.clone()),
            Value::Null => Some(Text::default()),
            _ => None,
        };
        let build_dictionary =
            || self.values.iter().map(to_text).collect::<Option<_>>().map(Arc::new);
        match self.dictionary.get_or_init(build_dictionary) {
            Some(texts) => {
                let data = ColumnData::Text { dictionary: texts.clone(), codes: ids.to_vec() };
                Column::new(data, nulls)
            }
            None => ids.iter().map(|&id| self.values[id as usize].clone()).collect(),
        }
    }
}

/// The dictionary of a scan grows from segment to segment.
fn is_prefix(prefix: &Arc<Vec<Text>>, texts: &Arc<Vec<Text>>) -> bool {
    Arc::ptr_eq(prefix, texts) || texts.starts_with(prefix)
}

/// Loads the first byte of each text, in a loop that is short enough for the loads to overlap.
fn prefetch_texts<'a>(texts: impl Iterator<Item = &'a str>) {
    black_box(texts.fold(0, |bits, text| bits | text.bytes().next().unwrap_or(0)));
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Key for i64 {
        fn compute_hash(&self) -> u64 {
            *self as u64 % 2
        }

        fn is_equal(&self, value: &Value) -> bool {
            value.as_integer() == Some(*self)
        }

        fn to_value(&self) -> Value {
            Value::Integer(*self)
        }
    }

    #[test]
    fn values_with_equal_hashes_get_different_ids() {
        let mut map = GenericMap::default();
        let ids = map.map_keys(&[&2i64, &4, &3, &4, &6, &2], Access::Insert);
        assert_eq!(map.take_values(&ids, None).to_values(), [2, 4, 3, 4, 6, 2].map(Value::Integer));
        assert_eq!(map.len(), 4);
        assert_eq!(map.map_keys(&[&6i64, &5, &3], Access::Find), [ids[4], ABSENT, ids[2]]);
    }
}

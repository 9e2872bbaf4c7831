//! The index of a join's build side.

use cutwise_algebra::JoinKey;
use cutwise_types::Batch;

use crate::keys::{ABSENT, KeyTable};
use crate::relation::take_indexes;

pub(super) struct JoinTable {
    keys: KeyTable,
    /// The rows with key id `i` are `rows[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    rows: Vec<u32>,
    /// Whether each key's id is its only row, as when the keys are unique and not NULL.
    has_rows_as_ids: bool,
}

impl JoinTable {
    /// The most memory that the table of `row_count` rows and `key_count` keys usually takes.
    pub fn estimate_bytes(row_count: usize, key_count: usize) -> usize {
        row_count * (16 + 48 * key_count)
    }

    pub fn new(row_keys: &Batch) -> Self {
        let mut keys = KeyTable::for_ranges(row_keys);
        let ids = keys.insert_keys(row_keys);
        if keys.key_count() == ids.len() && ids.is_sorted() {
            return Self { keys, offsets: Vec::new(), rows: Vec::new(), has_rows_as_ids: true };
        }
        let mut offsets = vec![0; keys.key_count() + 1];
        ids.iter().for_each(|&id| offsets[id as usize] += 1);
        let mut end = 0;
        for offset in &mut offsets {
            end += *offset;
            *offset = end;
        }
        let mut rows = vec![0; ids.len()];
        for (row, &id) in ids.iter().enumerate().rev() {
            offsets[id as usize] -= 1;
            rows[offsets[id as usize] as usize] = row as u32;
        }
        Self { keys, offsets, rows, has_rows_as_ids: false }
    }

    /// Returns the build row of each of `key_ids`, or `None` unless all keys are unique.
    pub fn find_unique_rows(&self, key_ids: impl FnOnce() -> Vec<u32>) -> Option<Vec<u32>> {
        if self.has_rows_as_ids {
            return Some(key_ids());
        }
        (self.keys.key_count() == self.rows.len()).then(|| take_indexes(&self.rows, &key_ids()))
    }

    /// Returns the key id of each probe row, or [`ABSENT`] if no build row has an equal key.
    pub fn find_key_ids(&mut self, probe_keys: &Batch, join_keys: &[JoinKey]) -> Vec<u32> {
        let mut ids = self.keys.find_ids(probe_keys);
        for (column, _) in
            probe_keys.columns.iter().zip(join_keys).filter(|(_, key)| !key.nulls_equal)
        {
            for (id, &is_null) in ids.iter_mut().zip(column.nulls.as_deref().unwrap_or_default()) {
                *id = if is_null { ABSENT } else { *id };
            }
        }
        ids
    }

    /// Returns the build rows, at least one, that have the key. The keys must not be unique.
    #[inline]
    pub fn get_rows(&self, key_id: u32) -> &[u32] {
        let index = key_id as usize;
        &self.rows[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

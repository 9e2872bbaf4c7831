//! The index of a join's build side.

use cutwise_algebra::JoinKey;
use cutwise_types::Batch;

use crate::keys::{ABSENT, KeyTable};

pub(super) struct JoinTable {
    keys: KeyTable,
    /// The rows with key id `i` are `rows[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    rows: Vec<u32>,
}

impl JoinTable {
    /// The most memory that the table of `row_count` rows and `key_count` keys usually takes.
    pub fn estimate_bytes(row_count: usize, key_count: usize) -> usize {
        row_count * (16 + 48 * key_count)
    }

    pub fn new(row_keys: &Batch) -> Self {
        let mut keys = KeyTable::new(row_keys.columns.len());
        let ids = keys.insert_keys(row_keys);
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
        Self { keys, offsets, rows }
    }

    pub fn has_unique_keys(&self) -> bool {
        self.keys.key_count() == self.rows.len()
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

    /// Returns the build rows, at least one, that have the key.
    #[inline]
    pub fn get_rows(&self, key_id: u32) -> &[u32] {
        let index = key_id as usize;
        &self.rows[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

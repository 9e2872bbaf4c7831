//! Assigns consecutive ids to 64-bit keys, in order of first appearance.
//!
//! Dense keys index an array, and sparse keys a linear-probing hash table. The choice is made
//! again whenever the table must grow. A hashed slot has some bits of its key's hash beside the id,
//! so a lookup reads a stored key only to confirm a match.

use std::hint::black_box;

use cutwise_types::find_set_indexes;
use cutwise_types::simd::{find_min_max, gather_clamped, map_pairs, map_slice, take_indexes};

use super::ABSENT;
use crate::relation::find_long_runs;
use crate::stream::CHUNK_ROW_COUNT;

/// An array is used while the range of the keys is at most this many times their number.
const MAX_SPAN_PER_KEY: usize = 16;
/// A larger array misses the cache as a hash table does, and must be four times as dense.
const MAX_SPARSE_SPAN: usize = 1 << 21;
const MIN_SLOT_COUNT: usize = 64;
/// The slots and the keys of a table up to this size fit the second-level cache.
const CACHED_SLOT_COUNT: usize = 1 << 17;
const PREFETCHED_KEY_COUNT: usize = 256;
/// Hash tables up to this size are kept sparser, because a collision costs a mispredicted branch.
const SPARSE_TABLE_SLOT_COUNT: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct IntegerMap {
    /// The key of each id. The entry at `null_id` is a placeholder.
    keys: Vec<i64>,
    null_id: Option<u32>,
    /// Each slot holds an id or `ABSENT`. The last slot of an array is always `ABSENT`.
    slots: Vec<u32>,
    layout: SlotLayout,
}

#[derive(Clone, Copy)]
enum SlotLayout {
    Array { first_key: i64 },
    Hash { hasher: SlotHasher, max_key_count: usize },
}

impl Default for SlotLayout {
    fn default() -> Self {
        Self::Array { first_key: 0 }
    }
}

impl IntegerMap {
    pub fn keys(&self) -> &[i64] {
        &self.keys
    }

    pub fn estimate_bytes(&self) -> usize {
        8 * self.keys.capacity() + 4 * self.slots.len()
    }

    /// Whether the keys index an array.
    pub fn is_dense(&self) -> bool {
        matches!(self.layout, SlotLayout::Array { .. })
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.slots.fill(ABSENT);
        self.null_id = None;
    }

    /// Allocates an id that no key maps to. May be called once.
    pub fn allocate_null_id(&mut self) {
        self.null_id = Some(self.keys.len() as u32);
        self.keys.push(0);
    }

    /// Replaces each key by its image under the injective function `map`.
    pub fn map_keys(&mut self, map: impl Fn(i64) -> i64) {
        self.keys.iter_mut().for_each(|key| *key = map(*key));
        self.rebuild_slots(&[]);
    }

    /// Returns the id of each key, or `ABSENT`.
    pub fn find_ids(&self, keys: &[i64]) -> Vec<u32> {
        if self.slots.is_empty() {
            return vec![ABSENT; keys.len()];
        }
        if let Some(ids) = map_runs(keys, |keys| self.find_ids(keys)) {
            return ids;
        }
        let slots = self.slots.as_slice();
        match self.layout {
            SlotLayout::Array { first_key } => {
                gather_clamped(slots, keys, move |key| key.wrapping_sub(first_key) as usize)
            }
            SlotLayout::Hash { hasher, .. } => {
                let mut ids = self.find_consecutive_ids(keys, hasher);
                ids.extend(self.find_hashed_ids(&keys[ids.len()..], hasher));
                ids
            }
        }
    }

    /// Returns the ids of a prefix of `keys`, with one probe for each run that has consecutive ids.
    /// Periodic readings and the partials of segments repeat their keys in the same order.
    fn find_consecutive_ids(&self, keys: &[i64], hasher: SlotHasher) -> Vec<u32> {
        const MIN_MEAN_RUN_LENGTH: usize = 8;
        const TRIAL_RUN_COUNT: usize = 8;
        let mut ids = Vec::with_capacity(keys.len());
        let mut run_count = 0;
        while ids.len() < keys.len()
            && run_count < TRIAL_RUN_COUNT + ids.len() / MIN_MEAN_RUN_LENGTH
        {
            let first_id = hasher.probe_slots(&self.slots, &self.keys, keys[ids.len()]).1;
            let end_id = self.null_id.filter(|&id| id > first_id).unwrap_or(self.keys.len() as u32);
            match self.keys.get(first_id as usize..end_id as usize) {
                Some(stored_keys) => {
                    let pairs = stored_keys.iter().zip(&keys[ids.len()..]);
                    let length = pairs.take_while(|(stored_key, key)| stored_key == key).count();
                    ids.extend(first_id..first_id + length as u32);
                }
                None => ids.push(ABSENT),
            }
            run_count += 1;
        }
        ids
    }

    /// Each step is a pass over all keys, so that their cache misses overlap.
    fn find_hashed_ids(&self, keys: &[i64], hasher: SlotHasher) -> Vec<u32> {
        let (slots, stored_keys) = (self.slots.as_slice(), self.keys.as_slice());
        if stored_keys.is_empty() {
            return vec![ABSENT; keys.len()];
        }
        if slots.len() <= CACHED_SLOT_COUNT {
            return self.find_cached_ids(keys, hasher);
        }
        let hashes = map_slice(keys, hash_key);
        let mut entries = gather_clamped(slots, &hashes, move |hash| hasher.get_first_slot(hash));
        let is_collision = move |entry, hash| (entry != ABSENT) & !hasher.has_tag(entry, hash);
        let mut rows = find_set_indexes(&map_pairs(&entries, &hashes, is_collision));
        for distance in 1.. {
            let mut remaining_count = 0;
            for index in 0..rows.len() {
                let (row, hash) = (rows[index], hashes[rows[index] as usize]);
                let entry = slots[(hasher.get_first_slot(hash) + distance) & (slots.len() - 1)];
                (entries[row as usize], rows[remaining_count]) = (entry, row);
                remaining_count += usize::from(is_collision(entry, hash));
            }
            rows.truncate(remaining_count);
            if rows.is_empty() {
                break;
            }
        }
        let mut ids = map_slice(&entries, move |entry| hasher.get_id(entry));
        let found_keys = gather_clamped(stored_keys, &ids, |id| id as usize);
        let differs = map_pairs(&found_keys, keys, |found_key, key| found_key != key);
        for row in
            find_set_indexes(&map_pairs(&differs, &ids, |differs, id| differs & (id != ABSENT)))
        {
            ids[row as usize] = hasher.probe_slots(slots, stored_keys, keys[row as usize]).1;
        }
        ids
    }

    /// Reads each key's first slot, which in a sparse table mostly decides. Scalar loads are faster than
    /// vector gathers while the table is in the cache.
    fn find_cached_ids(&self, keys: &[i64], hasher: SlotHasher) -> Vec<u32> {
        let (slots, stored_keys) = (self.slots.as_slice(), self.keys.as_slice());
        let first_slots = map_slice(keys, move |key| hasher.get_first_slot(hash_key(key)) as u32);
        let mut ids =
            map_slice(&take_indexes(slots, &first_slots), move |entry| hasher.get_id(entry));
        let last_id = stored_keys.len() as u32 - 1;
        let found_keys = take_indexes(stored_keys, &map_slice(&ids, move |id| id.min(last_id)));
        let differs = map_pairs(&found_keys, keys, |found_key, key| found_key != key);
        for row in
            find_set_indexes(&map_pairs(&differs, &ids, |differs, id| differs & (id != ABSENT)))
        {
            ids[row as usize] = hasher.probe_slots(slots, stored_keys, keys[row as usize]).1;
        }
        ids
    }

    /// Returns the id of each key, after adding the keys that are absent.
    pub fn insert_keys(&mut self, keys: &[i64]) -> Vec<u32> {
        if let Some(ids) = map_runs(keys, |keys| self.insert_keys(keys)) {
            return ids;
        }
        let mut ids = self.insert_chunk(keys);
        ids.reserve_exact(keys.len() - ids.len());
        while ids.len() < keys.len() {
            ids.extend(self.insert_chunk(&keys[ids.len()..]));
        }
        ids
    }

    /// Inserts as many of the first `keys` as keep their slots in the cache after a lookup.
    fn insert_chunk(&mut self, keys: &[i64]) -> Vec<u32> {
        let mut ids = self.find_ids(&keys[..keys.len().min(CHUNK_ROW_COUNT)]);
        if super::contains_absent(&ids) {
            let new_rows = find_set_indexes(&map_slice(&ids, |id| id == ABSENT));
            let mut rows = new_rows.as_slice();
            while let Some(position) = self.insert_rows(keys, rows, &mut ids) {
                rows = &rows[position..];
                self.rebuild_slots(&keys[rows[0] as usize..]);
            }
        }
        ids
    }

    /// Sets the `ids` of `rows`. Returns the position in `rows` at which the slots must be rebuilt.
    fn insert_rows(&mut self, keys: &[i64], rows: &[u32], ids: &mut [u32]) -> Option<usize> {
        // Local variables stay in registers across the stores.
        let slots = self.slots.as_mut_slice();
        let mut stored_keys = std::mem::take(&mut self.keys);
        let mut key_count = stored_keys.len();
        stored_keys.resize(key_count + rows.len(), 0);
        let entries = stored_keys.as_mut_slice();
        let position = match self.layout {
            SlotLayout::Array { first_key } => {
                let slots = slots.split_last_mut().map(|(_, slots)| slots).unwrap_or_default();
                rows.iter().position(|&row| {
                    let key = keys[row as usize];
                    let Some(slot) = slots.get_mut(key.wrapping_sub(first_key) as usize) else {
                        return true;
                    };
                    let id = (*slot).min(key_count as u32);
                    entries[key_count] = key;
                    key_count += usize::from(*slot == ABSENT);
                    (*slot, ids[row as usize]) = (id, id);
                    false
                })
            }
            SlotLayout::Hash { hasher, max_key_count } => rows.iter().position(|&row| {
                if key_count >= max_key_count {
                    return true;
                }
                let key = keys[row as usize];
                let (slot_index, found_id) = hasher.probe_slots(slots, entries, key);
                let id = found_id.min(key_count as u32);
                entries[key_count] = key;
                key_count += usize::from(found_id == ABSENT);
                (slots[slot_index], ids[row as usize]) =
                    (hasher.create_entry(id, hash_key(key)), id);
                false
            }),
        };
        stored_keys.truncate(key_count);
        self.keys = stored_keys;
        position
    }

    /// Chooses a layout for the stored keys and `new_keys`, with room for as many again.
    fn rebuild_slots(&mut self, new_keys: &[i64]) {
        let entries = (0..).zip(&self.keys).filter(|(id, _)| Some(*id) != self.null_id);
        let null_index = self.null_id.map_or(self.keys.len(), |id| id as usize);
        let later_keys = self.keys.get(null_index + 1..).unwrap_or_default();
        let ranges =
            [&self.keys[..null_index], later_keys, new_keys].into_iter().filter_map(find_min_max);
        let Some((min, max)) =
            ranges.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
        else {
            return;
        };
        let dense_span = MAX_SPAN_PER_KEY * (self.keys.len() + new_keys.len());
        let span = max.abs_diff(min) as usize;
        let slot_count;
        if span < dense_span.min(MAX_SPARSE_SPAN).max(dense_span / 4) {
            let margin = MIN_SLOT_COUNT + if self.slots.is_empty() { 0 } else { span };
            slot_count = span + margin;
            let first_key = min.wrapping_sub(margin as i64 / 2);
            self.layout = SlotLayout::Array { first_key };
        } else {
            let max_key_count =
                (2 * self.keys.len() + estimate_distinct_count(new_keys) + 2).next_power_of_two();
            slot_count = SPARSE_TABLE_SLOT_COUNT.clamp(2 * max_key_count, 8 * max_key_count);
            self.layout = SlotLayout::Hash {
                hasher: SlotHasher { index_bits: slot_count.ilog2() },
                max_key_count,
            };
        }
        self.slots = vec![ABSENT; slot_count];
        let slots = self.slots.as_mut_slice();
        match self.layout {
            SlotLayout::Array { first_key } => {
                entries.for_each(|(id, key)| slots[key.wrapping_sub(first_key) as usize] = id)
            }
            SlotLayout::Hash { hasher, .. } => entries.for_each(|(id, &key)| {
                if (id as usize).is_multiple_of(PREFETCHED_KEY_COUNT) {
                    hasher.prefetch_slots(slots, &self.keys[id as usize..]);
                }
                // The keys are distinct, so an occupied slot needs no comparison.
                let mut slot_index = hasher.get_first_slot(hash_key(key));
                while slots[slot_index] != ABSENT {
                    slot_index = (slot_index + 1) & (slot_count - 1);
                }
                slots[slot_index] = hasher.create_entry(id, hash_key(key));
            }),
        }
    }
}

/// Counts the distinct keys among a sample that their hashes select. Short inputs are not sampled.
fn estimate_distinct_count(keys: &[i64]) -> usize {
    const SAMPLING_BITS: u32 = 8;
    if keys.len() <= CHUNK_ROW_COUNT {
        return keys.len() / 8;
    }
    let is_sampled = |&key: &i64| hash_key(key).leading_zeros() >= SAMPLING_BITS;
    let mut sample = Vec::from_iter(keys.iter().copied().filter(is_sampled));
    sample.sort_unstable();
    sample.dedup();
    keys.len().min(sample.len() << SAMPLING_BITS)
}

/// Maps one key of each run, or returns `None` unless the runs are long, as those of times are.
fn map_runs(keys: &[i64], map_keys: impl FnOnce(&[i64]) -> Vec<u32>) -> Option<Vec<u32>> {
    let ends = find_long_runs(keys)?;
    let mut ids = Vec::with_capacity(keys.len());
    for (&end, id) in ends.iter().zip(map_keys(&map_slice(&ends, |end| keys[end as usize - 1]))) {
        ids.resize(end as usize, id);
    }
    Some(ids)
}

#[inline(always)]
fn hash_key(key: i64) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = (key as u64).wrapping_mul(MULTIPLIER);
    (product ^ product >> 32).wrapping_mul(MULTIPLIER)
}

/// The top `index_bits` of a hash select a slot. The slot has an id in that many low bits, and the
/// next bits of the hash as a tag above them. At most half of the ids are used, so no entry is `ABSENT`.
#[derive(Clone, Copy)]
struct SlotHasher {
    index_bits: u32,
}

impl SlotHasher {
    #[inline(always)]
    fn get_first_slot(self, hash: u64) -> usize {
        (hash >> (64 - self.index_bits)) as usize
    }

    #[inline(always)]
    fn create_entry(self, id: u32, hash: u64) -> u32 {
        (hash >> 32 << self.index_bits) as u32 | id
    }

    #[inline(always)]
    fn has_tag(self, entry: u32, hash: u64) -> bool {
        u64::from(entry ^ self.create_entry(0, hash)) >> self.index_bits == 0
    }

    #[inline(always)]
    fn get_id(self, entry: u32) -> u32 {
        if entry == ABSENT { ABSENT } else { entry & ((1u64 << self.index_bits) - 1) as u32 }
    }

    /// Returns the index and the id of the slot that has `key`, or of the first empty slot.
    #[inline(always)]
    fn probe_slots(self, slots: &[u32], stored_keys: &[i64], key: i64) -> (usize, u32) {
        let hash = hash_key(key);
        let mut slot_index = self.get_first_slot(hash);
        loop {
            let entry = slots[slot_index];
            let id = self.get_id(entry);
            if entry == ABSENT || self.has_tag(entry, hash) && stored_keys[id as usize] == key {
                return (slot_index, id);
            }
            slot_index = (slot_index + 1) & (slots.len() - 1);
        }
    }

    /// Loads the slots of the first `keys`, in a loop that is short enough for the loads to overlap.
    fn prefetch_slots(self, slots: &[u32], keys: &[i64]) {
        let keys = &keys[..keys.len().min(PREFETCHED_KEY_COUNT)];
        black_box(gather_clamped(slots, keys, move |key| self.get_first_slot(hash_key(key))));
    }
}

#[cfg(test)]
mod tests {
    use cutwise_types::mix_bits;
    use hashbrown::HashMap;

    use super::*;

    #[test]
    fn ids_follow_first_appearance_in_every_layout() {
        let layouts: [fn(u64) -> i64; 3] =
            [|key| key as i64, |key| i64::MAX - key as i64, |key| mix_bits(key) as i64];
        for create_key in layouts {
            let (mut map, mut expected_ids) = (IntegerMap::default(), HashMap::new());
            for row_count in [1, 100, 30_000, 5, 100_000] {
                let draw_key = |row| create_key(mix_bits(row ^ row_count << 32) % row_count);
                let keys = Vec::from_iter((0..row_count).map(draw_key));
                let found_ids = keys.iter().map(|key| *expected_ids.get(key).unwrap_or(&ABSENT));
                assert!(found_ids.eq(map.find_ids(&keys)));
                for (&key, id) in keys.iter().zip(map.insert_keys(&keys)) {
                    let next_id = expected_ids.len() as u32;
                    assert_eq!(id, *expected_ids.entry(key).or_insert(next_id));
                }
            }
        }
    }

    #[test]
    fn run_of_consecutive_ids_ends_before_the_null_placeholder() {
        let mut map = IntegerMap::default();
        map.insert_keys(&[i64::MIN, i64::MAX]);
        map.allocate_null_id();
        assert_eq!(map.find_ids(&[i64::MIN, i64::MAX, 0]), [0, 1, ABSENT]);
    }
}

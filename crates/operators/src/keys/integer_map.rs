//! Assigns consecutive ids to 64-bit keys, in order of first appearance.
//!
//! Dense keys index an array, and sparse keys a linear-probing hash table. The choice is made
//! again whenever the table must grow.

use cutwise_types::find_set_indexes;
use cutwise_types::simd::{find_min_max, map_pairs, map_slice, test_any};

use super::ABSENT;

/// An array is used while the range of the keys is at most this many times their number.
const MAX_SPAN_PER_KEY: usize = 16;
/// A larger array misses the cache as a hash table does, and must be four times as dense.
const MAX_SPARSE_SPAN: usize = 1 << 21;
const MIN_SLOT_COUNT: usize = 64;
/// Hash tables up to this size are kept sparser, because a collision costs a mispredicted branch.
const SPARSE_TABLE_SLOT_COUNT: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct IntegerMap {
    /// The key of each id. The entry at `null_id` is a placeholder.
    keys: Vec<i64>,
    null_id: Option<u32>,
    /// Each slot holds an id or `ABSENT`.
    slots: Vec<u32>,
    layout: SlotLayout,
}

#[derive(Clone, Copy)]
enum SlotLayout {
    Array { first_key: i64 },
    Hash { shift: u32, max_key_count: usize },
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
        if is_repetition(keys) {
            return vec![self.find_ids(&keys[..1])[0]; keys.len()];
        }
        let slots = self.slots.as_slice();
        match self.layout {
            SlotLayout::Array { first_key } => map_slice(keys, move |key| {
                *slots.get(key.wrapping_sub(first_key) as usize).unwrap_or(&ABSENT)
            }),
            SlotLayout::Hash { shift, .. } => {
                let mut ids = self.find_consecutive_ids(keys, shift);
                ids.extend(self.find_hashed_ids(&keys[ids.len()..], shift));
                ids
            }
        }
    }

    /// Returns the ids of a prefix of `keys`, with one probe for each run that has consecutive ids.
    /// Periodic readings and the partials of segments repeat their keys in the same order.
    fn find_consecutive_ids(&self, keys: &[i64], shift: u32) -> Vec<u32> {
        const MIN_MEAN_RUN_LENGTH: usize = 8;
        const TRIAL_RUN_COUNT: usize = 8;
        let mut ids = Vec::with_capacity(keys.len());
        let mut run_count = 0;
        while ids.len() < keys.len()
            && run_count < TRIAL_RUN_COUNT + ids.len() / MIN_MEAN_RUN_LENGTH
        {
            let first_id = probe_slots(&self.slots, &self.keys, shift, keys[ids.len()]).1;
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

    /// Checks the first slot of every key without a branch, and then probes for the collisions.
    fn find_hashed_ids(&self, keys: &[i64], shift: u32) -> Vec<u32> {
        let (slots, stored_keys) = (self.slots.as_slice(), self.keys.as_slice());
        let mut ids = map_slice(keys, move |key| get_first_slot(key, shift) as u32);
        ids.iter_mut().for_each(|id| *id = slots[*id as usize]);
        let Some(last_id) = stored_keys.len().checked_sub(1) else { return ids };
        let is_collision = map_pairs(&ids, keys, move |id, key| {
            (id != ABSENT) & (stored_keys[last_id.min(id as usize)] != key)
        });
        for row in find_set_indexes(&is_collision) {
            ids[row as usize] = probe_slots(slots, stored_keys, shift, keys[row as usize]).1;
        }
        ids
    }

    /// Returns the id of each key, after adding the keys that are absent.
    pub fn insert_keys(&mut self, keys: &[i64]) -> Vec<u32> {
        let mut ids = self.find_ids(keys);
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
        let (layout, slots) = (self.layout, self.slots.as_mut_slice());
        let mut stored_keys = std::mem::take(&mut self.keys);
        let mut key_count = stored_keys.len();
        stored_keys.resize(key_count + rows.len(), 0);
        let entries = stored_keys.as_mut_slice();
        let position = rows.iter().position(|&row| {
            let key = keys[row as usize];
            let slot_index = match layout {
                SlotLayout::Array { first_key } => key.wrapping_sub(first_key) as usize,
                SlotLayout::Hash { max_key_count, .. } if key_count >= max_key_count => usize::MAX,
                SlotLayout::Hash { shift, .. } => probe_slots(slots, entries, shift, key).0,
            };
            let Some(slot) = slots.get_mut(slot_index) else { return true };
            let id = (*slot).min(key_count as u32);
            entries[key_count] = key;
            key_count += usize::from(*slot == ABSENT);
            (*slot, ids[row as usize]) = (id, id);
            false
        });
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
            let max_key_count = (2 * self.keys.len() + new_keys.len() / 8 + 2).next_power_of_two();
            slot_count = SPARSE_TABLE_SLOT_COUNT.clamp(2 * max_key_count, 8 * max_key_count);
            self.layout = SlotLayout::Hash { shift: 64 - slot_count.ilog2(), max_key_count };
        }
        self.slots = vec![ABSENT; slot_count];
        for (id, &key) in entries {
            let slot_index = match self.layout {
                SlotLayout::Array { first_key } => key.wrapping_sub(first_key) as usize,
                SlotLayout::Hash { shift, .. } => {
                    // The keys are distinct, so an occupied slot needs no comparison.
                    let mut slot_index = get_first_slot(key, shift);
                    while self.slots[slot_index] != ABSENT {
                        slot_index = (slot_index + 1) & (slot_count - 1);
                    }
                    slot_index
                }
            };
            self.slots[slot_index] = id;
        }
    }
}

/// Whether there are several keys and all are equal, as the time buckets of a chunk often are.
fn is_repetition(keys: &[i64]) -> bool {
    matches!(*keys, [first, .., last] if first == last && !test_any(keys, move |key| key != first))
}

#[inline(always)]
fn get_first_slot(key: i64, shift: u32) -> usize {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = (key as u64).wrapping_mul(MULTIPLIER);
    ((product ^ product >> 32).wrapping_mul(MULTIPLIER) >> shift) as usize
}

/// Returns the index and content of the slot that has `key`, or of the first empty slot.
#[inline(always)]
fn probe_slots(slots: &[u32], stored_keys: &[i64], shift: u32, key: i64) -> (usize, u32) {
    let mut slot_index = get_first_slot(key, shift);
    loop {
        let id = slots[slot_index];
        if stored_keys.get(id as usize).is_none_or(|&stored_key| stored_key == key) {
            return (slot_index, id);
        }
        slot_index = (slot_index + 1) & (slots.len() - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_of_consecutive_ids_ends_before_the_null_placeholder() {
        let mut map = IntegerMap::default();
        map.insert_keys(&[i64::MIN, i64::MAX]);
        map.allocate_null_id();
        assert_eq!(map.find_ids(&[i64::MIN, i64::MAX, 0]), [0, 1, ABSENT]);
    }
}

//! Flat containers for millions of small lists and keys.

use std::hash::BuildHasher;

use cutwise_runtime::{fill_huge_pages, reserve_huge_pages};
use foldhash::quality::FixedState;

/// The items whose data is prefetched together.
pub const PREFETCH_BATCH_LENGTH: usize = 256;

/// Starts loading `items[index]` into the CPU's cache, if it exists.
#[inline(always)]
pub fn prefetch_item<T>(items: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch accesses no memory, so any address is valid.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(items.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(items.get(index));
}

#[inline]
pub fn prefetch_items<T>(items: &[T], indexes: &[u32]) {
    indexes.iter().for_each(|&index| prefetch_item(items, index as usize));
}

/// Lists of indexes in one allocation.
pub struct IndexLists {
    /// List `i` is `items[offsets[i]..offsets[i + 1]]`.
    offsets: Vec<u32>,
    items: Vec<u32>,
}

impl Default for IndexLists {
    fn default() -> Self {
        Self { offsets: vec![0], items: Vec::new() }
    }
}

impl IndexLists {
    #[inline]
    pub fn add_list(&mut self, items: impl IntoIterator<Item = u32>) {
        self.items.extend(items);
        self.offsets.push(self.items.len() as u32);
    }

    pub fn count_items(&self) -> usize {
        self.items.len()
    }

    pub fn count_lists(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    pub fn get_list(&self, index: u32) -> &[u32] {
        &self.items
            [self.offsets[index as usize] as usize..self.offsets[index as usize + 1] as usize]
    }

    /// Replaces `output` with the lists at `indexes`, after prefetching them.
    #[inline]
    pub fn gather_lists(&self, indexes: &[u32], output: &mut Vec<u32>) {
        prefetch_items(&self.offsets, indexes);
        for &index in indexes {
            prefetch_item(&self.items, self.offsets[index as usize] as usize);
        }
        output.clear();
        for &index in indexes {
            self.get_list(index).iter().for_each(|&item| output.push(item));
        }
    }

    pub fn reserve_lists(&mut self, list_count: usize, item_count: usize) {
        reserve_huge_pages(&mut self.offsets, list_count);
        reserve_huge_pages(&mut self.items, item_count);
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of::<u32>() * (self.offsets.len() + self.items.len())
    }

    /// Returns, for each item below `item_count`, the lists that have it.
    pub fn transpose(&self, item_count: usize) -> Self {
        let mut offsets = fill_huge_pages(0, item_count + 1);
        self.items.iter().for_each(|&item| offsets[item as usize] += 1);
        (1..=item_count).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut items = fill_huge_pages(0, self.items.len());
        for list in (0..self.count_lists() as u32).rev() {
            let start = self.offsets[list as usize] as usize;
            for index in start..self.offsets[list as usize + 1] as usize {
                let get_item =
                    |distance: usize| self.items[index.saturating_sub(distance)] as usize;
                prefetch_item(&offsets, get_item(PREFETCH_BATCH_LENGTH / 2));
                prefetch_item(&items, offsets[get_item(PREFETCH_BATCH_LENGTH / 4)] as usize);
            }
            for &item in self.get_list(list) {
                offsets[item as usize] -= 1;
                items[offsets[item as usize] as usize] = list;
            }
        }
        Self { offsets, items }
    }
}

/// Numbers keys in the order of their first occurrence. Unlike a library's hash table, it lets its
/// slots be prefetched.
#[derive(Default)]
pub struct Interner {
    pub keys: Vec<i64>,
    /// Indexes into `keys`, or `u32::MAX`, with open addressing. Empty for as long as the keys ascend.
    slots: Vec<u32>,
}

impl Interner {
    /// Consecutive keys share a cache line.
    #[inline]
    fn get_first_slot(&self, key: i64) -> usize {
        let hash = FixedState::default().hash_one(key >> 4).wrapping_add(key as u64 & 15);
        hash as usize & (self.slots.len() - 1)
    }

    #[inline]
    fn get_next_slot(&self, slot: usize) -> usize {
        /// Odd, so that it reaches every slot, and longer than a run of consecutive keys.
        const PROBE_STEP: usize = 17;
        (slot + PROBE_STEP) & (self.slots.len() - 1)
    }

    /// Returns the first slot for `key` that is free or whose index satisfies `is_match`.
    #[inline]
    fn find_slot(&self, key: i64, is_match: impl Fn(u32) -> bool) -> usize {
        let mut slot = self.get_first_slot(key);
        while self.slots[slot] != u32::MAX && !is_match(self.slots[slot]) {
            slot = self.get_next_slot(slot);
        }
        slot
    }

    /// Returns the index of an interned `key`, which is fastest if it is `hint` or the next one.
    #[inline]
    pub fn find_key(&self, key: i64, hint: u32) -> u32 {
        let is_match = |index: u32| self.keys.get(index as usize) == Some(&key);
        match [hint + 1, hint].into_iter().find(|&index| is_match(index)) {
            Some(index) => index,
            None if self.slots.is_empty() => self.keys.partition_point(|&other| other < key) as u32,
            None => self.slots[self.find_slot(key, is_match)],
        }
    }

    #[inline]
    pub fn intern_key(&mut self, key: i64) -> u32 {
        let new_index = self.keys.len() as u32;
        if self.keys.last() == Some(&key) {
            return new_index - 1;
        }
        if !self.slots.is_empty() || self.keys.last() > Some(&key) {
            if 2 * self.keys.len() >= self.slots.len() {
                self.grow_slots();
            }
            let slot = self.find_slot(key, |index| self.keys[index as usize] == key);
            if self.slots[slot] != u32::MAX {
                return self.slots[slot];
            }
            self.slots[slot] = new_index;
        }
        reserve_huge_pages(&mut self.keys, 1);
        self.keys.push(key);
        new_index
    }

    /// As [`Self::intern_key`] for each of `keys`, with overlapping cache misses.
    pub fn intern_keys(&mut self, keys: &[i64]) -> Vec<u32> {
        let mut indexes = Vec::with_capacity(keys.len());
        for keys in keys.chunks(PREFETCH_BATCH_LENGTH) {
            if !self.slots.is_empty() {
                self.prefetch_probes(keys);
            }
            indexes.extend(keys.iter().map(|&key| self.intern_key(key)));
        }
        indexes
    }

    /// Advances the probes of all `keys` together, until each is at a free or matching slot.
    fn prefetch_probes(&self, keys: &[i64]) {
        let mut probes = Vec::from_iter(keys.iter().map(|&key| (key, self.get_first_slot(key))));
        while !probes.is_empty() {
            probes.iter().for_each(|&(_, slot)| prefetch_item(&self.slots, slot));
            probes.retain(|&(_, slot)| self.slots[slot] != u32::MAX);
            probes
                .iter()
                .for_each(|&(_, slot)| prefetch_item(&self.keys, self.slots[slot] as usize));
            probes.retain(|&(key, slot)| self.keys[self.slots[slot] as usize] != key);
            probes.iter_mut().for_each(|(_, slot)| *slot = self.get_next_slot(*slot));
        }
    }

    fn grow_slots(&mut self) {
        // The old slots are freed first.
        self.slots = Vec::new();
        self.slots = fill_huge_pages(u32::MAX, (2 * self.keys.len() + 1).next_power_of_two());
        for index in 0..self.keys.len() {
            if let Some(&key) = self.keys.get(index + PREFETCH_BATCH_LENGTH) {
                prefetch_item(&self.slots, self.get_first_slot(key));
            }
            let slot = self.find_slot(self.keys[index], |_| false);
            self.slots[slot] = index as u32;
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + size_of_val(&self.slots[..])
    }
}

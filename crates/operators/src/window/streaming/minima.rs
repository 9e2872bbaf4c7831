//! The least 64-bit word of frames that end at the current row.
//!
//! A partition's rows form *blocks* of the length of a `ROWS` frame. A frame then has a suffix of one
//! block and a prefix of the next, whose minima need no search (van Herk, 1992). A frame of a length of
//! time queues only the words that no later one undercuts.

use std::collections::VecDeque;

use cutwise_types::simd::{map_indexed, prefetch_value};

use super::delay::advance_position;

/// The word of a skipped row, and the minimum of a frame without another.
pub(super) const EMPTY_WORD: i64 = i64::MAX;
/// A ring's entry is requested this many rows before its use.
const PREFETCH_DISTANCE: usize = 24;

#[derive(Default)]
pub(super) struct FrameMinima {
    /// The minimum of each partition's current block, or of all its rows.
    prefix_minima: Vec<i64>,
    positions: Vec<u32>,
    /// Up to a partition's position, the words of its current block. From there on, the minimum of the
    /// later words of the previous block.
    rings: Vec<i64>,
    /// Pairs of a time and a word.
    queues: Vec<VecDeque<(i64, i64)>>,
    /// The capacity of `queues`, before the last `unmeasured_row_count` rows.
    queue_capacity: usize,
    unmeasured_row_count: usize,
}

impl FrameMinima {
    pub fn estimate_bytes(&self, key_count: usize, ring_length: usize) -> usize {
        key_count * (size_of::<i64>() * (2 + ring_length) + size_of::<VecDeque<(i64, i64)>>())
            + (self.queue_capacity + self.unmeasured_row_count) * size_of::<(i64, i64)>()
    }

    pub fn add_to_prefixes(&mut self, keys: &[u32], key_count: usize, words: &[i64]) -> Vec<i64> {
        self.prefix_minima.resize(key_count, EMPTY_WORD);
        let minima = self.prefix_minima.as_mut_slice();
        map_indexed(keys, |row, key| {
            minima[key] = minima[key].min(words[row]);
            minima[key]
        })
    }

    pub fn add_to_rings(
        &mut self,
        keys: &[u32],
        key_count: usize,
        words: &[i64],
        length: usize,
    ) -> Vec<i64> {
        self.prefix_minima.resize(key_count, EMPTY_WORD);
        self.positions.resize(key_count, 0);
        self.rings.resize(key_count * length, EMPTY_WORD);
        let (minima, rings) = (self.prefix_minima.as_mut_slice(), self.rings.as_mut_slice());
        let positions = self.positions.as_mut_slice();
        let slots =
            map_indexed(keys, |_, key| advance_position(&mut positions[key], key, length as u32));
        map_indexed(
            keys,
            #[inline(always)]
            |row, key| {
                prefetch_value(rings, *slots.get(row + PREFETCH_DISTANCE).unwrap_or(&0) as usize);
                let (slot, word) = (slots[row] as usize, words[row]);
                minima[key] = minima[key].min(word);
                let minimum = std::mem::replace(&mut rings[slot], word).min(minima[key]);
                if slot + 1 == (key + 1) * length {
                    finish_block(&mut rings[key * length..=slot]);
                    minima[key] = EMPTY_WORD;
                }
                minimum
            },
        )
    }

    /// `starts` has the least time of each row's frame.
    pub fn add_to_queues(
        &mut self,
        keys: &[u32],
        key_count: usize,
        words: &[i64],
        [times, starts]: [&[i64]; 2],
    ) -> Vec<i64> {
        self.queues.resize(key_count, VecDeque::new());
        if self.unmeasured_row_count >= 8 * key_count {
            self.queue_capacity = self.queues.iter().map(VecDeque::capacity).sum();
            self.unmeasured_row_count = 0;
        }
        self.unmeasured_row_count += keys.len();
        let rows = keys.iter().zip(words).zip(times.iter().zip(starts));
        Vec::from_iter(rows.map(|((&key, &word), (&time, &start))| {
            let queue = &mut self.queues[key as usize];
            while queue.pop_front_if(|entry| entry.0 < start).is_some() {}
            while queue.pop_back_if(|entry| entry.1 >= word).is_some() {}
            queue.push_back((time, word));
            queue[0].1
        }))
    }
}

/// Replaces each word by the minimum of the later ones.
#[inline(never)]
fn finish_block(words: &mut [i64]) {
    let mut minimum = EMPTY_WORD;
    for word in words.iter_mut().rev() {
        minimum = minimum.min(std::mem::replace(word, minimum));
    }
}

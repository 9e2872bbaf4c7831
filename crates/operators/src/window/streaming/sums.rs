//! Sums 64-bit words over frames that end at the current row. The arithmetic wraps.
//!
//! A sum over a fixed number of rows is the difference of two running totals, of which a ring has the
//! earlier. Rows leave frames of a length of time in the order of their arrival, so all partitions share
//! one queue of those.

use std::hint::select_unpredictable;

use cutwise_types::simd::{map_indexed, map_pairs, prefetch_value, run_vectorized, swap_indexes};

use super::delay::advance_position;

const REGISTER_LENGTH: usize = 8;
/// A register is requested this many rows before its update.
const PREFETCH_DISTANCE: usize = 24;

/// Tells which earlier rows are in the frames of a batch.
pub(super) enum Extent<'a> {
    Unbounded,
    Rows {
        length: usize,
        /// Whether each result is that of the partition's previous row.
        is_delayed: bool,
    },
    Queue(&'a RowQueue),
}

/// The rows that have not left their frames before the latest batch, and the rows of that batch.
#[derive(Default)]
pub(super) struct RowQueue {
    times: Vec<i64>,
    keys: Vec<u32>,
    /// The entries that the latest batch has removed from the front.
    dropped_count: usize,
    /// The entries that had left their frames before the latest batch, and then before each of its rows.
    expired_counts: Vec<u32>,
}

impl RowQueue {
    pub fn count_rows(&self) -> usize {
        self.keys.len()
    }

    /// `starts` has the least time of each row's frame. It ascends, and no start exceeds its row's time.
    pub fn add_rows(&mut self, keys: &[u32], times: &[i64], starts: &[i64]) {
        let mut count = self.expired_counts.last().map_or(0, |&count| count as usize);
        self.dropped_count =
            if 2 * count > self.keys.len() { std::mem::take(&mut count) } else { 0 };
        self.times.drain(..self.dropped_count);
        self.keys.drain(..self.dropped_count);
        self.times.extend_from_slice(times);
        self.keys.extend_from_slice(keys);
        self.expired_counts = vec![count as u32];
        let times = self.times.as_slice();
        self.expired_counts.extend(starts.iter().map(|&start| {
            while times[count] < start {
                count += 1;
            }
            count as u32
        }));
    }
}

/// A partition's latest running totals, the latest first. Shifting them is faster than advancing a ring.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Register([i64; REGISTER_LENGTH]);

/// The state of one sum. It may start at any batch, before which its words are zero.
#[derive(Default)]
pub(super) struct FrameSums {
    totals: Vec<i64>,
    rings: Vec<i64>,
    /// Replaces `rings` and `ring_heads` for a short frame.
    registers: Vec<Register>,
    /// Each partition's running total, and the next entry of its ring.
    ring_heads: Vec<(i64, u32)>,
    /// The word of each entry of the [`RowQueue`].
    queued_words: Vec<i64>,
}

impl FrameSums {
    pub fn estimate_bytes(key_count: usize, ring_length: usize, queued_count: usize) -> usize {
        size_of::<i64>() * (key_count * (REGISTER_LENGTH + ring_length) + queued_count)
    }

    /// Whether it has had no row.
    pub fn is_empty(&self) -> bool {
        self.totals.is_empty() && self.registers.is_empty() && self.ring_heads.is_empty()
    }

    /// Returns the sum of `words` over each row's frame. `keys` has the partitions.
    pub fn add_words(
        &mut self,
        extent: &Extent<'_>,
        keys: &[u32],
        key_count: usize,
        mut words: Vec<i64>,
    ) -> Vec<i64> {
        match *extent {
            Extent::Unbounded => {
                self.totals.resize(key_count, 0);
                let totals = self.totals.as_mut_slice();
                map_indexed(keys, |row, key| add_word(totals, key, words[row]))
            }
            Extent::Rows { length, is_delayed } if length < REGISTER_LENGTH => {
                self.registers.resize(key_count, Register::default());
                self.shift_registers(keys, &words, length, is_delayed)
            }
            Extent::Rows { length, is_delayed } => {
                self.ring_heads.resize(key_count, Default::default());
                self.rings.resize(key_count * length, 0);
                let (heads, totals) = (&mut self.ring_heads[..], &mut words[..]);
                let slots = map_indexed(keys, move |row, key| {
                    let (total, position) = &mut heads[key];
                    let previous_total = std::mem::replace(total, total.wrapping_add(totals[row]));
                    totals[row] = if is_delayed { previous_total } else { *total };
                    advance_position(position, key, length as u32)
                });
                map_pairs(&words, &swap_indexes(&mut self.rings, &slots, &words), i64::wrapping_sub)
            }
            Extent::Queue(queue) => {
                self.totals.resize(key_count, 0);
                self.queued_words.drain(..queue.dropped_count.min(self.queued_words.len()));
                self.queued_words.resize(queue.keys.len() - words.len(), 0);
                self.queued_words.extend_from_slice(&words);
                self.advance_queue(queue, keys, &words)
            }
        }
    }

    fn advance_queue(&mut self, queue: &RowQueue, keys: &[u32], words: &[i64]) -> Vec<i64> {
        let (totals, mut sums) = (self.totals.as_mut_slice(), Vec::with_capacity(keys.len()));
        let mut start = queue.expired_counts[0] as usize;
        for run in queue.expired_counts[1..].chunk_by(|left, right| left == right) {
            let expired = std::mem::replace(&mut start, run[0] as usize)..run[0] as usize;
            for (&key, word) in queue.keys[expired.clone()].iter().zip(&self.queued_words[expired])
            {
                add_word(totals, key as usize, word.wrapping_neg());
            }
            let rows = keys[sums.len()..][..run.len()].iter().zip(&words[sums.len()..]);
            sums.extend(rows.map(|(&key, &word)| add_word(totals, key as usize, word)));
        }
        sums
    }

    fn shift_registers(
        &mut self,
        keys: &[u32],
        words: &[i64],
        length: usize,
        is_delayed: bool,
    ) -> Vec<i64> {
        let (registers, words) = (self.registers.as_mut_slice(), &words[..keys.len()]);
        let first_index = (length - usize::from(!is_delayed)) % REGISTER_LENGTH;
        run_vectorized(
            #[inline(always)]
            move || {
                map_indexed(
                    keys,
                    #[inline(always)]
                    move |row, key| {
                        let later_key = keys.get(row + PREFETCH_DISTANCE).unwrap_or(&0);
                        prefetch_value(registers, *later_key as usize);
                        let totals = &mut registers[key].0;
                        let total = totals[0].wrapping_add(words[row]);
                        let sum = select_unpredictable(is_delayed, totals[0], total)
                            .wrapping_sub(totals[first_index]);
                        let old_totals = *totals;
                        *totals = std::array::from_fn(|index| {
                            if index == 0 { total } else { old_totals[index - 1] }
                        });
                        sum
                    },
                )
            },
        )
    }
}

#[inline(always)]
fn add_word(totals: &mut [i64], key: usize, word: i64) -> i64 {
    totals[key] = totals[key].wrapping_add(word);
    totals[key]
}

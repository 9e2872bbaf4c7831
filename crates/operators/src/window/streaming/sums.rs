//! Sums 64-bit words over frames that end at or before the current row. The arithmetic wraps.
//!
//! A sum over a fixed number of rows is the difference of two running totals, of which a ring has the
//! earlier. Rows leave frames of a length of time in the order of their arrival, so all partitions share
//! one queue of those.

use std::hint::select_unpredictable;

use cutwise_types::simd::{
    extend_indexed, map_indexed, map_pairs, prefetch_value, run_vectorized, swap_indexes,
};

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
    /// The same for the entries that had entered a frame. Empty if each row enters its own frame.
    entered_counts: Vec<u32>,
}

impl RowQueue {
    pub fn count_rows(&self) -> usize {
        self.keys.len()
    }

    /// `starts` has the least time of each row's frame, and `ends` the greatest. They ascend, and are at
    /// most the row's time. The batch has all rows of its `times`.
    pub fn add_rows(&mut self, keys: &[u32], times: &[i64], starts: &[i64], ends: Option<&[i64]>) {
        let [expired_count, entered_count] = [&self.expired_counts, &self.entered_counts]
            .map(|counts| counts.last().map_or(0, |&count| count as usize));
        self.dropped_count = if 2 * expired_count > self.keys.len() { expired_count } else { 0 };
        self.times.drain(..self.dropped_count);
        self.keys.drain(..self.dropped_count);
        self.times.extend_from_slice(times);
        self.keys.extend_from_slice(keys);
        let first_count = expired_count - self.dropped_count;
        self.expired_counts =
            count_times(&self.times, first_count, starts, |time, start| time < start);
        if let Some(ends) = ends {
            let first_count = entered_count - self.dropped_count;
            self.entered_counts =
                count_times(&self.times, first_count, ends, |time, end| time <= end);
        }
    }
}

/// Returns `count`, and then for each of `bounds` the number of `times` that precede it, which is not less.
fn count_times(
    times: &[i64],
    mut count: usize,
    bounds: &[i64],
    precedes: impl Fn(i64, i64) -> bool,
) -> Vec<u32> {
    /// Comparing this many times at once mostly needs no unpredictable branch.
    const GROUP_LENGTH: usize = 4;
    let mut counts = Vec::with_capacity(bounds.len() + 1);
    counts.push(count as u32);
    if let [first, .., last] = *bounds
        && first == last
    {
        count += times[count..].partition_point(|&time| precedes(time, first));
        counts.resize(bounds.len() + 1, count as u32);
        return counts;
    }
    counts.extend(bounds.iter().map(|&bound| {
        loop {
            let Some(group) = times[count..].first_chunk::<GROUP_LENGTH>() else {
                count += times[count..].partition_point(|&time| precedes(time, bound));
                break count as u32;
            };
            let group_count = group.iter().filter(|&&time| precedes(time, bound)).count();
            count += group_count;
            if group_count < GROUP_LENGTH {
                break count as u32;
            }
        }
    }));
    counts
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
        let (totals, queued_words) = (self.totals.as_mut_slice(), self.queued_words.as_slice());
        let add_entries = |totals: &mut [i64], counts: &[u32], row: usize, sign: i64| {
            let entries = counts[row] as usize..counts[row + 1] as usize;
            for (&key, word) in queue.keys[entries.clone()].iter().zip(&queued_words[entries]) {
                add_word(totals, key as usize, word.wrapping_mul(sign));
            }
        };
        let (expired_counts, entered_counts) =
            (&queue.expired_counts[..], &queue.entered_counts[..]);
        let is_settled = |counts: &[u32]| counts.get(1) == counts.last();
        // Only the first row of a batch of one time moves the frames.
        let moving_count =
            if is_settled(expired_counts) && is_settled(entered_counts) { 1 } else { keys.len() };
        let mut sums = Vec::with_capacity(keys.len());
        for (row, (&key, &word)) in keys[..moving_count].iter().zip(words).enumerate() {
            add_entries(totals, expired_counts, row, -1);
            if !entered_counts.is_empty() {
                add_entries(totals, entered_counts, row, 1);
            }
            sums.push(add_word(
                totals,
                key as usize,
                if entered_counts.is_empty() { word } else { 0 },
            ));
        }
        let (keys, words) = (&keys[moving_count..], &words[moving_count..]);
        match entered_counts.is_empty() {
            true => extend_indexed(&mut sums, keys, |row, key| add_word(totals, key, words[row])),
            false => extend_indexed(&mut sums, keys, |_, key| totals[key]),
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

//! Maps keys to *slots*: a partition and one of its waves.
//!
//! Consecutive key ranges take the slots in turn, rotated by a hash in each period, so neither clusters
//! nor strides unbalance them. Unlike a plain hash, the mapping is invertible. A message can have only
//! the keys of a few slots, so it numbers those consecutively, and their gaps stay as small as in a
//! sorted list of all rows.

use cutwise_algebra::KeyRanges;
use cutwise_types::{combine_hashes, mix_bits};

/// All keys beyond this are in the first or last range, whatever offset is added to an infinite timestamp.
const MAX_RANGE_KEY: i64 = 1 << 62;

#[derive(Clone, Copy)]
pub(super) struct SlotMapping {
    pub partition_count: usize,
    pub wave_count: usize,
    pub ranges: KeyRanges,
}

/// With the hash of the other keys, it identifies the value of a first key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct KeyPosition {
    pub partition: usize,
    pub wave: usize,
    /// Counts how often the ranges before this key have taken all slots.
    pub period: i64,
    /// The distance from the start of the key's range.
    pub remainder: i64,
}

fn compute_rotation(quotient: i64, salt: u64, count: usize) -> usize {
    let hash = combine_hashes(salt, mix_bits(quotient as u64)) >> 32;
    ((hash * count as u64) >> 32) as usize
}

fn split_digit(value: i64, salt: u64, count: usize) -> (i64, usize) {
    let quotient = value.div_euclid(count as i64);
    let digit = value.wrapping_sub(quotient.wrapping_mul(count as i64)) as usize
        + compute_rotation(quotient, salt, count);
    (quotient, if digit < count { digit } else { digit - count })
}

/// Reverses [`split_digit`].
fn join_digit(quotient: i64, digit: usize, salt: u64, count: usize) -> i64 {
    let digit = (digit + count - compute_rotation(quotient, salt, count)) % count;
    quotient.wrapping_mul(count as i64).wrapping_add(digit as i64)
}

impl SlotMapping {
    /// `salt` is the hash of the other keys. A copy takes the second of the offsets.
    pub fn locate_key(&self, key: i64, salt: u64, is_copy: bool) -> KeyPosition {
        let (range, remainder) = match self.ranges.width {
            ..=1 => (key, 0),
            width => {
                let key = key.saturating_add(self.ranges.offsets[usize::from(is_copy)]);
                let key = key.clamp(-MAX_RANGE_KEY, MAX_RANGE_KEY);
                (key.div_euclid(width), key.rem_euclid(width))
            }
        };
        let (quotient, partition) = split_digit(range, salt, self.partition_count);
        let (period, wave) = split_digit(quotient, salt ^ partition as u64, self.wave_count);
        KeyPosition { partition, wave, period, remainder }
    }

    /// Reverses [`Self::locate_key`] for a key that [`Self::compact_key`] accepts.
    pub fn restore_key(&self, position: KeyPosition, salt: u64, is_copy: bool) -> i64 {
        let KeyPosition { partition, wave, period, remainder } = position;
        let quotient = join_digit(period, wave, salt ^ partition as u64, self.wave_count);
        let range = join_digit(quotient, partition, salt, self.partition_count);
        (range.wrapping_mul(self.ranges.width).wrapping_add(remainder))
            .wrapping_sub(self.ranges.offsets[usize::from(is_copy)])
    }

    /// Returns the number of `key` among the keys of `slot_count` slots, of which its own has `slot_index`.
    pub fn compact_key(
        &self,
        key: i64,
        position: KeyPosition,
        (slot_index, slot_count): (usize, usize),
    ) -> Option<i64> {
        if self.ranges.width > 1 && key.unsigned_abs() > MAX_RANGE_KEY as u64 / 2 {
            return None;
        }
        let range =
            position.period.checked_mul(slot_count as i64)?.checked_add(slot_index as i64)?;
        range.checked_mul(self.ranges.width)?.checked_add(position.remainder)
    }

    /// Returns the period, the slot index and the remainder of a result of [`Self::compact_key`].
    pub fn split_compact_key(&self, key: i64, slot_count: usize) -> (i64, usize, i64) {
        let (width, slot_count) = (self.ranges.width.max(1), slot_count as i64);
        let range = key.div_euclid(width);
        (range.div_euclid(slot_count), range.rem_euclid(slot_count) as usize, key.rem_euclid(width))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BAND: KeyRanges = KeyRanges { width: 1000, offsets: [-70, 30] };

    #[test]
    fn a_compact_key_is_restored() {
        for (seed, ranges) in (0..4000).zip([KeyRanges::SINGLE_KEYS, BAND].into_iter().cycle()) {
            let draw = |index: u64| mix_bits(8 * seed + index);
            let [partition_count, wave_count] = [0, 1].map(|index| 1 + draw(index) as usize % 9);
            let mapping = SlotMapping { partition_count, wave_count, ranges };
            let (salt, is_copy) = (draw(2), draw(3) % 2 == 0);
            let slot_count = 1 + draw(4) as usize % partition_count;
            let slot_index = draw(5) as usize % slot_count;
            let small_key = draw(6) as i64 >> (3 + draw(7) % 61);
            for key in [small_key, draw(6) as i64, i64::MIN, i64::MAX] {
                let position = mapping.locate_key(key, salt, is_copy);
                let Some(compact) = mapping.compact_key(key, position, (slot_index, slot_count))
                else {
                    assert_ne!(key, small_key);
                    continue;
                };
                let parts = mapping.split_compact_key(compact, slot_count);
                assert_eq!(parts, (position.period, slot_index, position.remainder));
                assert_eq!(mapping.restore_key(position, salt, is_copy), key);
            }
        }
    }

    #[test]
    fn strided_keys_take_all_partitions() {
        let mapping =
            SlotMapping { partition_count: 64, wave_count: 4, ranges: KeyRanges::SINGLE_KEYS };
        for stride in [1, 64, 256, 1_000_000] {
            let mut counts = [0; 64];
            (0..6400)
                .for_each(|key| counts[mapping.locate_key(key * stride, 0, false).partition] += 1);
            assert!(counts.iter().all(|count| (60..150).contains(count)), "{stride}: {counts:?}");
        }
    }

    #[test]
    fn an_infinite_timestamp_has_one_partition_under_any_offset() {
        let mapping = SlotMapping { partition_count: 64, wave_count: 4, ranges: BAND };
        let unshifted = SlotMapping { ranges: KeyRanges { offsets: [0, 0], ..BAND }, ..mapping };
        for (key, is_copy) in [(i64::MIN, true), (i64::MAX, false)] {
            assert_eq!(mapping.locate_key(key, 0, is_copy), unshifted.locate_key(key, 0, false));
        }
    }
}

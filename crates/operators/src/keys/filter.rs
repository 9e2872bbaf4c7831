//! Membership tests that take a few bits per key, so that they stay in the processor's cache.

use std::sync::Arc;

use cutwise_types::simd::{find_min_max, map_pairs, map_slice};
use cutwise_types::{Column, ColumnData, find_set_indexes, hash_key_text};

use super::{ABSENT, Access, ValueMap};
use crate::relation::find_non_null_rows;

/// A bitmap over the range of the keys is used if it is this small, or has this few bits per key.
const SMALL_BITMAP_BIT_COUNT: usize = 1 << 20;
const MAX_BITS_PER_KEY: usize = 128;

struct Bitmap(Vec<u32>);

impl Bitmap {
    fn new(bit_count: usize, indexes: impl Iterator<Item = u64>) -> Self {
        let mut words = vec![0; bit_count.div_ceil(32) + 1];
        indexes.for_each(|index| words[(index / 32) as usize] |= 1 << (index % 32));
        Self(words)
    }

    /// An index out of range reads the last word, which is zero.
    #[inline]
    fn test_bits<T: Copy>(&self, values: &[T], get_index: impl Fn(T) -> u64) -> Vec<bool> {
        let words = self.0.as_slice();
        let last_index = words.len().checked_sub(1).expect("a bitmap has a last word");
        map_slice(values, move |value| {
            let index = get_index(value);
            // SAFETY: the index is at most `last_index`. A bounds check would prevent a vector gather.
            let word = unsafe { words.get_unchecked(last_index.min((index / 32) as usize)) };
            word >> (index % 32) & 1 == 1
        })
    }
}

/// A Bloom filter with one hash function. At most one in 16 absent hashes passes it.
pub(crate) struct HashFilter {
    bitmap: Bitmap,
    shift: u32,
}

impl HashFilter {
    pub fn new(hashes: &[u64]) -> Self {
        let bit_count = (MAX_BITS_PER_KEY * hashes.len()).clamp(64, SMALL_BITMAP_BIT_COUNT);
        let bit_count = bit_count.max(15 * hashes.len()).next_power_of_two();
        let shift = u64::BITS - bit_count.ilog2();
        Self {
            bitmap: Bitmap::new(bit_count, hashes.iter().map(|&hash| select_bit(hash, shift))),
            shift,
        }
    }

    pub fn test_hashes(&self, hashes: &[u64]) -> Vec<bool> {
        let shift = self.shift;
        self.bitmap.test_bits(hashes, move |hash| select_bit(hash, shift))
    }
}

/// Multiplicative hashing, so that an integer can serve as its own hash.
#[inline(always)]
fn select_bit(hash: u64, shift: u32) -> u64 {
    hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift
}

enum IntegerFilter {
    Exact { bitmap: Bitmap, first_key: i64 },
    Approximate(HashFilter),
}

impl IntegerFilter {
    fn new(keys: &[i64]) -> Self {
        let (first_key, last_key) = find_min_max(keys).unwrap_or_default();
        let span = last_key.abs_diff(first_key) as usize;
        if span < (MAX_BITS_PER_KEY * keys.len()).max(SMALL_BITMAP_BIT_COUNT / 4) {
            let bitmap = Bitmap::new(span + 1, keys.iter().map(|key| key.abs_diff(first_key)));
            Self::Exact { bitmap, first_key }
        } else {
            Self::Approximate(HashFilter::new(&map_slice(keys, |key| key as u64)))
        }
    }

    #[inline]
    fn test_keys<T: Copy>(&self, keys: &[T], get_bits: impl Fn(T) -> u64) -> Vec<bool> {
        match *self {
            Self::Exact { ref bitmap, first_key } => {
                bitmap.test_bits(keys, move |key| get_bits(key).wrapping_sub(first_key as u64))
            }
            Self::Approximate(HashFilter { ref bitmap, shift }) => {
                bitmap.test_bits(keys, move |key| select_bit(get_bits(key), shift))
            }
        }
    }
}

/// The non-NULL values of a column.
pub(crate) struct ValueSet {
    values: Arc<Column>,
    /// Has the integers, or the [`hash_key_text`] of the texts.
    filter: Option<IntegerFilter>,
    /// Built when `filter` first leaves a row undecided.
    map: Option<ValueMap>,
}

impl ValueSet {
    pub fn new(mut values: Arc<Column>) -> Self {
        if let Some(rows) = find_non_null_rows(&[&*values]) {
            values = Arc::new(values.take(&rows));
        }
        let filter = match &values.data {
            ColumnData::Integer(keys) => Some(IntegerFilter::new(keys)),
            ColumnData::Text { dictionary, codes } => {
                let hashes =
                    codes.iter().map(|&code| hash_key_text(&dictionary[code as usize]) as i64);
                Some(IntegerFilter::new(&Vec::from_iter(hashes)))
            }
            _ => None,
        };
        Self { values, filter, map: None }
    }

    /// Returns for each [`hash_key_text`] whether the set may have its text, or `None` if unknown.
    pub fn test_text_hashes(&self, hashes: &[u64]) -> Option<Vec<bool>> {
        let ColumnData::Text { .. } = self.values.data else { return None };
        Some(self.filter.as_ref()?.test_keys(hashes, |hash| hash))
    }

    /// Returns for each row whether its value is in the set. Unless the test `is_exact`, it may also
    /// pass a few other rows.
    pub fn test_values(&mut self, column: &Column, is_exact: bool) -> Vec<bool> {
        let (Some(filter), ColumnData::Integer(_), ColumnData::Integer(keys)) =
            (&self.filter, &self.values.data, &column.data)
        else {
            return map_slice(&self.find_ids(column), |id| id != ABSENT);
        };
        let mut is_member = filter.test_keys(keys, |key| key as u64);
        if is_exact && matches!(filter, IntegerFilter::Approximate(_)) {
            let candidates = find_set_indexes(&is_member);
            for (&row, id) in candidates.iter().zip(self.find_ids(&column.take(&candidates))) {
                is_member[row as usize] = id != ABSENT;
            }
        }
        let Some(nulls) = &column.nulls else { return is_member };
        map_pairs(&is_member, nulls, |is_member, is_null| is_member & !is_null)
    }

    fn find_ids(&mut self, column: &Column) -> Vec<u32> {
        let map = self.map.get_or_insert_with(|| {
            let mut map = ValueMap::default();
            map.map_values(&self.values, Access::Insert);
            map
        });
        map.map_values(column, Access::Find)
    }
}

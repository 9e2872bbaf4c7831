//! Membership tests that take a few bits per key, so that they stay in the processor's cache.

use cutwise_types::simd::{find_min_max, map_slice};

/// A bitmap over the range of the keys is used if it is this small, or has this few bits per key.
const SMALL_BITMAP_BIT_COUNT: usize = 1 << 20;
const MAX_BITS_PER_KEY: usize = 128;

pub(super) struct Bitmap(Vec<u32>);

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

pub(super) enum IntegerFilter {
    Exact { bitmap: Bitmap, first_key: i64 },
    Approximate(HashFilter),
}

impl IntegerFilter {
    pub fn new(keys: &[i64]) -> Self {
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
    pub fn test_keys<T: Copy>(&self, keys: &[T], get_bits: impl Fn(T) -> u64) -> Vec<bool> {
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

//! Ranges of the hash space of key codes. A build covers one range at a time.

use cutwise_types::mix_bits;
use serde::{Deserialize, Serialize};

use crate::{KeyCode, KeySet};

/// Codes that differ only in this many low bits have one hash, so that their runs still compress.
const BLOCK_BITS: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRange {
    pub start: u64,
    pub end: u64,
}

/// Returns a hash that neighbouring values share.
pub(crate) fn hash_block(value: i64) -> u64 {
    mix_bits((value >> BLOCK_BITS) as u64)
}

impl HashRange {
    pub const FULL: Self = Self { start: 0, end: 1 << u32::BITS };

    pub fn get_width(self) -> u64 {
        self.end - self.start
    }

    pub fn contains_code(self, code: KeyCode) -> bool {
        (self.start..self.end).contains(&(hash_block(code) >> u32::BITS))
    }

    pub fn select_keys(self, keys: &KeySet) -> KeySet {
        match self {
            Self::FULL => keys.clone(),
            _ => KeySet::from_sorted(keys.iter().filter(|key| self.contains_code(key.0))),
        }
    }

    /// Returns the first of the fewest equal parts that are at most `max_width` wide.
    pub fn select_first_part(self, max_width: u64) -> Self {
        let part_count = self.get_width().div_ceil(max_width.max(1));
        Self { end: self.start + self.get_width().div_ceil(part_count.max(1)), ..self }
    }

    /// Returns the hashes above this range, or `None` if there are none.
    pub fn get_remainder(self) -> Option<Self> {
        (self.end < Self::FULL.end).then_some(Self { start: self.end, ..Self::FULL })
    }
}

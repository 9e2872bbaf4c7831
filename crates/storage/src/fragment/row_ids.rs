//! Sets of row ids.

use std::ops::Range;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Serialized as pairs of a gap and a run length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct RowIdSet {
    /// Invariant: ascending, nonempty, and neither overlapping nor adjacent.
    ranges: Vec<Range<u64>>,
}

impl RowIdSet {
    pub fn from_ranges(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.sort_by_key(|range| range.start);
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.push_range(range));
        set
    }

    /// Returns the ids in `span` whose offset from its start is not in `excluded`.
    pub fn from_span(span: Range<u64>, excluded: Option<&RoaringBitmap>) -> Self {
        let mut set = Self::default();
        let mut start = span.start;
        let to_id = |offset: u64| span.start.saturating_add(offset).min(span.end);
        let mut offsets = excluded.map(RoaringBitmap::iter);
        while let Some(run) = offsets.as_mut().and_then(|offsets| offsets.next_range()) {
            set.push_range(start..to_id(u64::from(*run.start())));
            start = to_id(u64::from(*run.end()) + 1);
        }
        set.push_range(start..span.end);
        set
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn get_first_id(&self) -> Option<u64> {
        self.ranges.first().map(|range| range.start)
    }

    pub fn count_ids(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    pub fn insert_set(&mut self, other: Self) {
        let end = self.ranges.last().map_or(0, |range| range.end);
        if other.get_first_id().is_none_or(|first_id| first_id >= end) {
            other.ranges.into_iter().for_each(|range| self.push_range(range));
        } else {
            self.ranges.extend(other.ranges);
            *self = Self::from_ranges(std::mem::take(&mut self.ranges));
        }
    }

    pub fn remove_set(&mut self, other: &Self) {
        let mut remainder = Self::default();
        for range in &self.ranges {
            let mut start = range.start;
            for removed in other.intersect_span(range.clone()) {
                remainder.push_range(start..removed.start);
                start = removed.end;
            }
            remainder.push_range(start..range.end);
        }
        *self = remainder;
    }

    pub fn intersect_span(&self, span: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let first_index = self.ranges.partition_point(|range| range.end <= span.start);
        self.ranges[first_index..]
            .iter()
            .map(move |range| range.start.max(span.start)..range.end.min(span.end))
            .take_while(|range| !range.is_empty())
    }

    /// Returns the offsets from `span.start` of the members in `span`, which has under 2^32 ids.
    pub fn find_offsets(&self, span: Range<u64>) -> RoaringBitmap {
        let mut offsets = RoaringBitmap::new();
        for range in self.intersect_span(span.clone()) {
            offsets
                .insert_range((range.start - span.start) as u32..(range.end - span.start) as u32);
        }
        offsets
    }

    /// `range` does not start before the last range.
    fn push_range(&mut self, range: Range<u64>) {
        match self.ranges.last_mut() {
            _ if range.is_empty() => {}
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.ranges.push(range),
        }
    }
}

impl From<RowIdSet> for Vec<(u64, u64)> {
    fn from(set: RowIdSet) -> Self {
        let mut end = 0;
        let encode_range = |range: Range<u64>| {
            (range.start - std::mem::replace(&mut end, range.end), range.end - range.start)
        };
        set.ranges.into_iter().map(encode_range).collect()
    }
}

impl From<Vec<(u64, u64)>> for RowIdSet {
    fn from(runs: Vec<(u64, u64)>) -> Self {
        let mut set = Self::default();
        let mut end = 0u64;
        for (gap, length) in runs {
            let start = end.saturating_add(gap);
            end = start.saturating_add(length);
            set.push_range(start..end);
        }
        set
    }
}

#[cfg(test)]
mod tests {
    use cutwise_runtime::{decode_message, encode_message};

    use super::*;

    fn create_set(mask: u8) -> RowIdSet {
        let ids = (0..8).rev().filter(|id| mask >> id & 1 == 1);
        RowIdSet::from_ranges(ids.map(|id| id..id + 1).collect())
    }

    #[test]
    fn operations_match_bit_masks_for_all_small_sets() {
        for left in 0..=u8::MAX {
            let set = create_set(left);
            assert_eq!(set.count_ids(), u64::from(left.count_ones()));
            assert_eq!(decode_message::<RowIdSet>(&encode_message(&set)).unwrap(), set);
            assert_eq!(RowIdSet::from_span(0..8, Some(&set.find_offsets(0..8))), create_set(!left));
            for right in 0..=u8::MAX {
                let (mut union, mut difference) = (set.clone(), set.clone());
                union.insert_set(create_set(right));
                difference.remove_set(&create_set(right));
                assert_eq!(union, create_set(left | right));
                assert_eq!(difference, create_set(left & !right));
            }
        }
    }
}

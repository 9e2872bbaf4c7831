//! Sets of row ids.

use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// A set of more ranges takes over 4 KiB, and does not travel at write priority.
const MAX_INLINE_RANGE_COUNT: usize = 2048;
/// A bitmap is built from a bit array if it has a range for this many offsets, or more ranges.
const OFFSETS_PER_INSERTED_RANGE: u64 = 512;

/// Serialized as pairs of a gap and a run length. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct RowIdSet {
    /// Invariant: ascending, nonempty, and neither overlapping nor adjacent.
    ranges: Arc<Vec<Range<u64>>>,
    id_count: u64,
}

/// `range` does not start before the last of `ranges`.
fn push_range(ranges: &mut Vec<Range<u64>>, range: Range<u64>) {
    match ranges.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
        _ => ranges.push(range),
    }
}

fn count_ids(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

/// The starts of the ranges ascend.
impl FromIterator<Range<u64>> for RowIdSet {
    fn from_iter<T: IntoIterator<Item = Range<u64>>>(input: T) -> Self {
        let mut ranges = Vec::new();
        input.into_iter().for_each(|range| push_range(&mut ranges, range));
        Self { id_count: count_ids(&ranges), ranges: Arc::new(ranges) }
    }
}

/// Returns the ranges of ids in `span` whose offset from its start is not in `excluded`. Some are empty.
fn split_span(
    span: Range<u64>,
    excluded: Option<&RoaringBitmap>,
) -> impl Iterator<Item = Range<u64>> {
    let to_id = move |offset: u64| span.start.saturating_add(offset).min(span.end);
    let (mut start, mut offsets) = (Some(span.start), excluded.map(RoaringBitmap::iter));
    std::iter::from_fn(move || {
        let run = offsets.as_mut().and_then(|offsets| offsets.next_range());
        let end = run.as_ref().map_or(span.end, |run| to_id(u64::from(*run.start())));
        Some(std::mem::replace(&mut start, run.map(|run| to_id(u64::from(*run.end()) + 1)))?..end)
    })
}

/// Returns the ranges of the ids at `offsets` from `first_id`.
pub(crate) fn list_id_ranges(
    first_id: u64,
    offsets: RoaringBitmap,
) -> impl Iterator<Item = Range<u64>> {
    let mut offsets = offsets.into_iter();
    let to_id = move |offset: u64| first_id.saturating_add(offset);
    std::iter::from_fn(move || offsets.next_range())
        .map(move |run| to_id(u64::from(*run.start()))..to_id(u64::from(*run.end()) + 1))
}

/// Converts ascending `ranges` to pairs of a gap and a length. The first gap starts at `end`.
pub(super) fn encode_runs(
    mut end: u64,
    ranges: impl Iterator<Item = Range<u64>>,
) -> impl Iterator<Item = (u64, u64)> {
    ranges.map(move |range| {
        (range.start - std::mem::replace(&mut end, range.end), range.end - range.start)
    })
}

pub(super) fn decode_runs(
    mut end: u64,
    runs: impl Iterator<Item = (u64, u64)>,
) -> impl Iterator<Item = Range<u64>> {
    runs.map(move |(gap, length)| {
        let start = end.saturating_add(gap);
        end = start.saturating_add(length);
        start..end
    })
}

impl RowIdSet {
    pub fn count_encoded_bytes(&self) -> usize {
        let count_bytes = |value: u64| value.max(1).ilog2() as usize / 7 + 1;
        let runs = encode_runs(0, self.ranges.iter().cloned());
        runs.map(|(gap, length)| count_bytes(gap) + count_bytes(length)).sum()
    }

    pub fn from_ranges(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.sort_by_key(|range| range.start);
        ranges.into_iter().collect()
    }

    /// Returns the ids in `span` whose offset from its start is not in `excluded`.
    pub fn from_span(span: Range<u64>, excluded: Option<&RoaringBitmap>) -> Self {
        split_span(span, excluded).collect()
    }

    pub fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    pub fn is_large(&self) -> bool {
        self.ranges.len() > MAX_INLINE_RANGE_COUNT
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn get_first_id(&self) -> Option<u64> {
        self.ranges.first().map(|range| range.start)
    }

    pub fn get_last_id(&self) -> Option<u64> {
        self.ranges.last().map(|range| range.end - 1)
    }

    pub fn count_ids(&self) -> u64 {
        self.id_count
    }

    pub fn insert_set(&mut self, other: Self) {
        if self.is_empty() {
            *self = other;
        } else if let Some(indexes) = self.find_affected_indexes(&other) {
            let union = Self::from_ranges([&self.ranges[indexes.clone()], &other.ranges].concat());
            self.replace_ranges(indexes, &union.ranges);
        }
    }

    pub fn remove_set(&mut self, other: &Self) {
        let indexes = self.find_affected_indexes(other).unwrap_or_default();
        let (mut remainder, mut removed) = (Vec::new(), other.ranges.iter().peekable());
        for range in &self.ranges[indexes.clone()] {
            let mut start = range.start;
            while let Some(next) = removed.peek().filter(|next| next.start < range.end) {
                push_range(&mut remainder, start..next.start);
                start = start.max(next.end);
                if removed.next_if(|next| next.end <= range.end).is_none() {
                    break;
                }
            }
            push_range(&mut remainder, start..range.end);
        }
        self.replace_ranges(indexes, &remainder);
    }

    pub fn intersect_span(&self, span: Range<u64>) -> impl Iterator<Item = Range<u64>> + Clone {
        let first_index = self.ranges.partition_point(|range| range.end <= span.start);
        self.ranges[first_index..]
            .iter()
            .map(move |range| range.start.max(span.start)..range.end.min(span.end))
            .take_while(|range| !range.is_empty())
    }

    /// Returns the offsets from `span.start` of the members in `span`, which has under 2^32 ids.
    pub fn find_offsets(&self, span: Range<u64>) -> RoaringBitmap {
        let ranges = self
            .intersect_span(span.clone())
            .map(|range| (range.start - span.start) as u32..(range.end - span.start) as u32);
        let offset_count = span.end.saturating_sub(span.start);
        if ranges.clone().count() as u64 <= 1 + offset_count / OFFSETS_PER_INSERTED_RANGE {
            let mut offsets = RoaringBitmap::new();
            for range in ranges {
                offsets.insert_range(range);
            }
            return offsets;
        }
        let mut bits = vec![0u8; offset_count.div_ceil(8) as usize];
        for Range { mut start, end } in ranges {
            while start < end {
                let bit_count = (end - start).min(8 - start % 8);
                bits[start as usize / 8] |= u8::MAX >> (8 - bit_count) << (start % 8);
                start += bit_count;
            }
        }
        RoaringBitmap::from_lsb0_bytes(0, &bits)
    }

    /// Returns the indexes of the ranges that overlap or adjoin the extent of a nonempty `other`.
    fn find_affected_indexes(&self, other: &Self) -> Option<Range<usize>> {
        let (start, end) = (other.ranges.first()?.start, other.ranges.last()?.end);
        let first_index = self.ranges.partition_point(|range| range.end < start);
        Some(first_index..self.ranges.partition_point(|range| range.start <= end))
    }

    fn replace_ranges(&mut self, indexes: Range<usize>, replacement: &[Range<u64>]) {
        let replaced = &self.ranges[indexes.clone()];
        if replaced != replacement {
            self.id_count = self.id_count - count_ids(replaced) + count_ids(replacement);
            Arc::make_mut(&mut self.ranges).splice(indexes, replacement.iter().cloned());
        }
    }
}

impl From<RowIdSet> for Vec<(u64, u64)> {
    fn from(set: RowIdSet) -> Self {
        encode_runs(0, set.ranges.iter().cloned()).collect()
    }
}

impl From<Vec<(u64, u64)>> for RowIdSet {
    fn from(runs: Vec<(u64, u64)>) -> Self {
        decode_runs(0, runs.into_iter()).collect()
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

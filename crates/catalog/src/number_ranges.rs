//! Sets of write numbers.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The ranges are ascending, and not adjacent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberRanges(pub Arc<Vec<Range<u64>>>);

impl NumberRanges {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, number: u64) -> bool {
        let index = self.0.partition_point(|range| range.end <= number);
        self.0.get(index).is_some_and(|range| range.start <= number)
    }

    pub(crate) fn insert_range(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let ranges = Arc::make_mut(&mut self.0);
        let first_index = ranges.partition_point(|range| range.end < new.start);
        let end_index = ranges.partition_point(|range| range.start <= new.end);
        let merged = (ranges[first_index..end_index].iter())
            .fold(new, |all, range| all.start.min(range.start)..all.end.max(range.end));
        ranges.splice(first_index..end_index, [merged]);
    }

    pub(crate) fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(other.0.iter()).cloned().collect()
    }

    pub(crate) fn difference(&self, other: &Self) -> Self {
        let mut result = Self::default();
        for Range { mut start, end } in self.0.iter().cloned() {
            let first_index = other.0.partition_point(|range| range.end <= start);
            for removed in other.0[first_index..].iter().take_while(|range| range.start < end) {
                result.insert_range(start..removed.start);
                start = removed.end;
            }
            result.insert_range(start..end);
        }
        result
    }

    pub(crate) fn intersection(&self, other: &Self) -> Self {
        self.difference(&self.difference(other))
    }
}

impl FromIterator<Range<u64>> for NumberRanges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut result = Self::default();
        ranges.into_iter().for_each(|range| result.insert_range(range));
        result
    }
}

impl FromIterator<u64> for NumberRanges {
    fn from_iter<I: IntoIterator<Item = u64>>(numbers: I) -> Self {
        numbers.into_iter().map(|number| number..number + 1).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_in_any_order_leave_one_range_between_two_gaps() {
        assert_eq!(*NumberRanges::from_iter([5, 0, 2, 1, 7, 4]).0, [0..3, 4..6, 7..8]);
    }

    #[test]
    fn set_operations_agree_with_bit_masks() {
        let convert =
            |mask: u64| NumberRanges::from_iter((0..6).filter(|bit| mask >> bit & 1 == 1));
        for (left, right) in (0..64).flat_map(|left| (0..64).map(move |right| (left, right))) {
            let (first, second) = (convert(left), convert(right));
            assert_eq!(first.union(&second), convert(left | right));
            assert_eq!(first.difference(&second), convert(left & !right));
            assert_eq!(first.intersection(&second), convert(left & right));
            assert_eq!(first.contains(right % 8), left >> (right % 8) & 1 == 1);
        }
    }
}

//! The order of a segment's rows: ascending by the table's time column, NULL last, ties by arrival.

use cutwise_types::{Column, ColumnData};

use crate::{Segment, Zone};

/// Returns the row indexes in the order of `times`, or `None` if they have it.
pub fn find_time_order(times: &Column) -> Option<Vec<u32>> {
    match (&times.data, &times.nulls) {
        (ColumnData::Integer(times), None) => find_key_order(times),
        _ => {
            let get_key = |time: Option<i64>| (time.is_none(), time);
            find_key_order(&Vec::from_iter(times.iter().map(|time| get_key(time.as_integer()))))
        }
    }
}

/// Returns the indexes of `keys` in their stable ascending order, or `None` if they have it.
pub fn find_key_order<Key: Ord + Copy>(keys: &[Key]) -> Option<Vec<u32>> {
    if keys.is_sorted() {
        return None;
    }
    let mut pairs: Vec<(Key, u32)> = keys.iter().copied().zip(0..).collect();
    pairs.sort_by_key(|pair| pair.0);
    Some(pairs.iter().map(|pair| pair.1).collect())
}

/// NULL counts as the greatest value.
pub(crate) fn get_integer_range(zone: Option<&Zone>) -> (i64, i64) {
    let range = zone.and_then(|zone| zone.range.as_ref());
    range
        .and_then(|(min, max)| min.as_integer().zip(max.as_integer()))
        .unwrap_or((i64::MAX, i64::MAX))
}

impl Segment {
    /// Whether the zone maps show that no block has a time before that of an earlier block.
    pub fn has_ordered_blocks(&self, time_column: usize) -> bool {
        let get_range = |index| get_integer_range(self.get_block_zone(time_column, index));
        (1..self.block_count()).all(|index| get_range(index - 1).1 <= get_range(index).0)
    }
}

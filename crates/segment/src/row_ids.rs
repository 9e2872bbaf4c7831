//! Converts between the indexes of a part's rows and their row ids.
//!
//! A row's *offset* is its id minus the part's first id. It equals the row's index, unless the part
//! is a segment from which compaction has removed rows.

use std::ops::Range;

use roaring::{RoaringBitmap, RoaringTreemap};

use crate::{Part, PartRows};

/// A rank query costs as much as iterating over this many members of a bitmap.
const MEMBERS_PER_RANK_QUERY: u64 = 64;

impl Part {
    /// Returns `None` if the row ids are consecutive.
    pub fn get_row_offsets(&self) -> Option<&RoaringBitmap> {
        match &self.rows {
            PartRows::Segment(segment) => segment.get_row_offsets(),
            PartRows::Memory(_) => None,
        }
    }

    pub fn next_row_id(&self) -> u64 {
        let last_offset = self.get_row_offsets().and_then(RoaringBitmap::max);
        let id_count = last_offset.map_or(self.row_count() as u64, |offset| u64::from(offset) + 1);
        self.first_row_id.saturating_add(id_count)
    }

    pub fn get_row_id(&self, row: usize) -> u64 {
        self.list_row_ids(row..row + 1).next().expect("the part has the row")
    }

    /// Includes the deleted rows.
    pub fn list_row_ids(&self, rows: Range<usize>) -> impl Iterator<Item = u64> {
        let mut offsets = self
            .get_row_offsets()
            .map(|offsets| offsets.range(offsets.select(rows.start as u32).unwrap_or(u32::MAX)..));
        rows.map(move |row| {
            let offset = offsets.as_mut().and_then(Iterator::next);
            self.first_row_id + offset.map_or(row as u64, u64::from)
        })
    }

    /// Counts the rows with a lower id, including deleted ones. That is the index of the row `row_id`.
    pub fn count_rows_before(&self, row_id: u64) -> usize {
        let offset = row_id.clamp(self.first_row_id, self.next_row_id()) - self.first_row_id;
        match self.get_row_offsets() {
            Some(offsets) if offset > 0 => offsets.rank((offset - 1) as u32) as usize,
            _ => offset as usize,
        }
    }

    /// Returns the indexes of the rows that have one of `row_ids`, including deleted ones.
    pub fn find_rows_by_id(&self, row_ids: &RoaringTreemap) -> RoaringBitmap {
        let (mut later_ids, end) = (row_ids.iter(), self.next_row_id());
        later_ids.advance_to(self.first_row_id);
        let part_ids = later_ids.take_while(|&row_id| row_id < end);
        self.find_rows_at_offsets(
            part_ids.map(|row_id| (row_id - self.first_row_id) as u32).collect(),
        )
    }

    /// Returns the indexes of the rows at `offsets`, which are below that of [`Self::next_row_id`].
    pub fn find_rows_at_offsets(&self, offsets: RoaringBitmap) -> RoaringBitmap {
        let Some(stored) = self.get_row_offsets() else { return offsets };
        let (selected, others) = (stored & &offsets, stored - &offsets);
        if selected.len() <= others.len() {
            return list_ranks(stored, &selected);
        }
        let mut rows = RoaringBitmap::new();
        rows.insert_range(0..stored.len() as u32);
        rows - list_ranks(stored, &others)
    }

    pub fn list_live_offsets(&self) -> RoaringBitmap {
        let Some(stored) = self.get_row_offsets() else {
            let mut offsets = RoaringBitmap::new();
            offsets.insert_range(0..self.row_count() as u32);
            self.deleted.iter().for_each(|deleted| offsets -= &**deleted);
            return offsets;
        };
        let (mut later_offsets, mut next_row) = (stored.iter(), 0);
        let deleted_rows = self.deleted.iter().flat_map(|deleted| deleted.iter());
        let deleted: RoaringBitmap = deleted_rows
            .map_while(|row| {
                later_offsets.nth(row as usize - std::mem::replace(&mut next_row, row as usize + 1))
            })
            .collect();
        stored - deleted
    }
}

/// Returns the index in `set` of each member of its `subset`.
fn list_ranks(set: &RoaringBitmap, subset: &RoaringBitmap) -> RoaringBitmap {
    if subset.len() < set.len() / MEMBERS_PER_RANK_QUERY {
        return subset.iter().map(|member| set.rank(member) as u32 - 1).collect();
    }
    let mut members = subset.iter().peekable();
    (0..)
        .zip(set)
        .filter_map(|(index, member)| members.next_if_eq(&member).map(|_| index))
        .collect()
}

//! Converts between the indexes of a part's rows and their row ids.
//!
//! A row's *offset* is its id minus the part's lowest id, and its *rank* is the number of the part's
//! rows with a lower id. Offsets differ from ranks in a segment from which compaction has removed
//! rows, and ranks differ from indexes in a segment that it has sorted.

use std::ops::Range;

use roaring::{RoaringBitmap, RoaringTreemap};

use crate::permutation::Permutation;
use crate::snapshot::create_bitmap;
use crate::{Part, PartRows};

/// A rank query costs as much as iterating over this many members of a bitmap.
const MEMBERS_PER_RANK_QUERY: u64 = 64;

impl Part {
    /// Returns `None` if the row ids have no gap.
    pub fn get_row_offsets(&self) -> Option<&RoaringBitmap> {
        match &self.rows {
            PartRows::Segment(segment) => segment.get_row_offsets(),
            PartRows::Memory(_) => None,
        }
    }

    fn get_permutation(&self) -> Option<&Permutation> {
        match &self.rows {
            PartRows::Segment(segment) => segment.get_permutation(),
            PartRows::Memory(_) => None,
        }
    }

    pub fn has_ascending_row_ids(&self) -> bool {
        self.get_permutation().is_none()
    }

    /// Whether the id of each row is `first_row_id` plus its index.
    pub fn has_consecutive_row_ids(&self) -> bool {
        self.has_ascending_row_ids() && self.get_row_offsets().is_none()
    }

    pub fn next_row_id(&self) -> u64 {
        let last_offset = self.get_row_offsets().and_then(RoaringBitmap::max);
        let id_count = last_offset.map_or(self.row_count() as u64, |offset| u64::from(offset) + 1);
        self.first_row_id.saturating_add(id_count)
    }

    pub fn get_row_id(&self, row: usize) -> u64 {
        self.list_row_ids(row..row + 1).next().expect("the part has the row")
    }

    /// Includes the deleted rows. The ids need not ascend.
    pub fn list_row_ids(&self, rows: Range<usize>) -> impl Iterator<Item = u64> {
        let rows = rows.start as u32..rows.end as u32;
        self.convert_ranks_to_ids(match self.get_permutation() {
            Some(permutation) => permutation.list_ranks(rows),
            None => rows.collect(),
        })
    }

    /// Returns the ids of the rows of [`Self::list_rows_by_id`].
    pub(crate) fn list_ids_in_range(&self, row_ids: Range<u64>) -> impl Iterator<Item = u64> {
        self.convert_ranks_to_ids(self.find_ranks(row_ids).collect())
    }

    fn convert_ranks_to_ids(&self, mut ranks: Vec<u32>) -> impl Iterator<Item = u64> {
        if let Some(stored) = self.get_row_offsets() {
            convert_ranks_to_members(stored, &mut ranks);
        }
        ranks.into_iter().map(|offset| self.first_row_id + u64::from(offset))
    }

    /// Returns the index of the row `row_id`, which the part has.
    pub fn find_row(&self, row_id: u64) -> usize {
        self.list_rows_by_id(row_id..row_id + 1)[0] as usize
    }

    /// Returns the indexes of the rows in `row_ids`, deleted ones included, in ascending order of ids.
    pub(crate) fn list_rows_by_id(&self, row_ids: Range<u64>) -> Vec<u32> {
        let ranks = self.find_ranks(row_ids);
        match self.get_permutation() {
            Some(permutation) => permutation.list_rows(ranks),
            None => ranks.collect(),
        }
    }

    /// As [`Self::list_rows_by_id`], as a set.
    pub(crate) fn find_rows_in_range(&self, row_ids: Range<u64>) -> RoaringBitmap {
        self.permute_set(create_bitmap(self.find_ranks(row_ids)), |order, set| order.list_rows(set))
    }

    fn find_ranks(&self, row_ids: Range<u64>) -> Range<u32> {
        let count_lower_ids = |row_id: u64| {
            let offset = row_id.clamp(self.first_row_id, self.next_row_id()) - self.first_row_id;
            match self.get_row_offsets() {
                Some(offsets) if offset > 0 => offsets.rank((offset - 1) as u32) as u32,
                _ => offset as u32,
            }
        };
        count_lower_ids(row_ids.start)..count_lower_ids(row_ids.end)
    }

    /// Maps a set of rows to their ranks or back, or the complement if that is smaller.
    fn permute_set(
        &self,
        set: RoaringBitmap,
        map_members: impl Fn(&Permutation, &RoaringBitmap) -> Vec<u32>,
    ) -> RoaringBitmap {
        let Some(permutation) = self.get_permutation() else { return set };
        let map_set = |set: &RoaringBitmap| {
            if set.is_empty() {
                return RoaringBitmap::new();
            }
            let mut members = map_members(permutation, set);
            members.sort();
            RoaringBitmap::from_sorted_iter(members).expect("a permutation repeats no index")
        };
        if 2 * set.len() as usize <= self.row_count() {
            return map_set(&set);
        }
        let all_rows = create_bitmap(0..self.row_count() as u32);
        &all_rows - map_set(&(&all_rows - set))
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
        self.permute_set(self.find_ranks_at_offsets(offsets), |order, set| order.list_rows(set))
    }

    fn find_ranks_at_offsets(&self, offsets: RoaringBitmap) -> RoaringBitmap {
        let Some(stored) = self.get_row_offsets() else { return offsets };
        let (selected, others) = (stored & &offsets, stored - &offsets);
        if selected.len() <= others.len() {
            return list_ranks(stored, &selected);
        }
        create_bitmap(0..stored.len() as u32) - list_ranks(stored, &others)
    }

    pub fn list_live_offsets(&self) -> RoaringBitmap {
        let deleted_rows = self.deleted.as_deref().cloned().unwrap_or_default();
        let deleted_ranks = self.permute_set(deleted_rows, |order, set| order.list_ranks(set));
        let Some(stored) = self.get_row_offsets() else {
            return create_bitmap(0..self.row_count() as u32) - deleted_ranks;
        };
        let mut deleted_offsets = Vec::from_iter(deleted_ranks);
        convert_ranks_to_members(stored, &mut deleted_offsets);
        stored - RoaringBitmap::from_iter(deleted_offsets)
    }
}

/// Replaces each of the distinct `ranks` with the member of `set` that has that index.
fn convert_ranks_to_members(set: &RoaringBitmap, ranks: &mut [u32]) {
    let mut positions = Vec::from_iter(0..ranks.len() as u32);
    positions.sort_by_key(|&position| ranks[position as usize]);
    let (mut later_members, mut next_rank) = (set.iter(), 0);
    for position in positions {
        let rank = &mut ranks[position as usize];
        let skipped_count = *rank - std::mem::replace(&mut next_rank, *rank + 1);
        let member = match skipped_count {
            0 => later_members.next(),
            _ => later_members.nth(skipped_count as usize),
        };
        *rank = member.unwrap_or(u32::MAX);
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

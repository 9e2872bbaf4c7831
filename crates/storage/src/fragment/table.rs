//! The rows of one table in one copy of a fragment.

use std::ops::Range;
use std::sync::Arc;

use cutwise_segment::{Part, PartRows, Segment, SegmentId, TableSnapshot};
use roaring::RoaringBitmap;

use super::entry::ResolvedRows;
use super::row_ids::{RowIdSet, list_id_ranges};

/// The low bits of a row id count the rows of one incarnation.
pub(super) const ROW_COUNTER_BITS: u32 = 40;

/// The live rows are the rows of `parts` that are not deleted, and `missing`.
#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    /// Invariant: ascending, disjoint, and each with a live row.
    pub parts: Vec<StoredPart>,
    /// The live rows whose values this copy lacks. Invariant: outside every part.
    pub missing: RowIdSet,
    pub next_row_id: u64,
    /// Distinguishes a reclaimed table from an empty one, for readers with a stale catalog.
    pub is_dropped: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct StoredPart {
    pub part: Part,
    /// The number of deleted rows whose values compaction has overwritten.
    pub erased_row_count: u32,
}

pub(crate) fn get_span(part: &Part) -> Range<u64> {
    part.first_row_id..part.next_row_id()
}

fn list_live_ranges(part: &Part) -> impl Iterator<Item = Range<u64>> + use<> {
    list_id_ranges(part.first_row_id, part.list_live_offsets())
}

fn list_live_ids(part: &Part) -> RowIdSet {
    list_live_ranges(part).collect()
}

/// Marks all other rows than those at `live_offsets` as deleted. Returns false if `part` lacks one.
pub(crate) fn set_live_offsets(part: &mut Part, live_offsets: RoaringBitmap) -> bool {
    let live_count = live_offsets.len();
    let live_rows = part.find_rows_at_offsets(live_offsets);
    part.deleted = complement_offsets(&live_rows, part.row_count());
    live_rows.len() == live_count
}

pub(crate) fn count_stored_bytes(part: &Part) -> usize {
    match &part.rows {
        PartRows::Segment(segment) => segment.count_bytes(),
        PartRows::Memory(batch) => batch.estimate_bytes(),
    }
}

impl Table {
    pub fn create_tombstone(&self) -> Self {
        Self { is_dropped: true, next_row_id: self.next_row_id, ..Self::default() }
    }

    /// Checks the invariants of a deserialized table.
    pub fn has_valid_layout(&self) -> bool {
        let mut end = 0;
        let has_missing_rows = |span| self.missing.intersect_span(span).next().is_some();
        let has_valid_parts = self.parts.iter().all(|StoredPart { part, .. }| {
            std::mem::replace(&mut end, get_span(part).end) <= part.first_row_id
                && part.count_live_rows() > 0
                && !has_missing_rows(get_span(part))
        });
        has_valid_parts
            && (end..u64::MAX / 2).contains(&self.next_row_id)
            && !has_missing_rows(self.next_row_id..u64::MAX)
    }

    pub fn create_snapshot(&self) -> TableSnapshot {
        TableSnapshot { parts: self.parts.iter().map(|stored| stored.part.clone()).collect() }
    }

    pub fn count_live_rows(&self) -> u64 {
        let present_rows = self.parts.iter().map(|stored| stored.part.count_live_rows() as u64);
        present_rows.sum::<u64>() + self.missing.count_ids()
    }

    pub fn list_segments(&self) -> impl Iterator<Item = &Segment> {
        self.parts.iter().filter_map(|stored| match &stored.part.rows {
            PartRows::Segment(segment) => Some(segment),
            PartRows::Memory(_) => None,
        })
    }

    /// Returns the index of the first part that ends after `row_id`.
    pub fn find_part_index(&self, row_id: u64) -> usize {
        self.parts.partition_point(|stored| get_span(&stored.part).end <= row_id)
    }

    /// Returns the parts that start in `row_ids`.
    pub fn list_parts_in(&self, row_ids: Range<u64>) -> Vec<StoredPart> {
        let [start, end] = [row_ids.start, row_ids.end]
            .map(|row_id| self.parts.partition_point(|stored| stored.part.first_row_id < row_id));
        self.parts[start..end].to_vec()
    }

    pub fn get_next_row_id(&self, incarnation: u64) -> u64 {
        self.next_row_id.max(incarnation << ROW_COUNTER_BITS)
    }

    pub fn append_rows(&mut self, incarnation: u64, rows: ResolvedRows) {
        let first_row_id = self.get_next_row_id(incarnation);
        match rows {
            _ if self.is_dropped => {}
            ResolvedRows::Present(rows) => {
                let part = Part { first_row_id, rows, deleted: None };
                self.next_row_id = get_span(&part).end;
                if part.row_count() > 0 {
                    self.parts.push(StoredPart { part, erased_row_count: 0 });
                }
            }
            ResolvedRows::Absent { row_count } => {
                self.next_row_id = first_row_id.saturating_add(u64::from(row_count));
                self.missing.insert_set(RowIdSet::from_span(first_row_id..self.next_row_id, None));
            }
        }
    }

    pub fn delete_rows(&mut self, row_ids: &RowIdSet) {
        if row_ids.is_empty() {
            return;
        }
        self.missing.remove_set(row_ids);
        self.parts.retain_mut(|StoredPart { part, .. }| {
            let offsets = row_ids.find_offsets(get_span(part));
            if !offsets.is_empty() {
                let rows = part.find_rows_at_offsets(offsets);
                *Arc::make_mut(part.deleted.get_or_insert_default()) |= rows;
            }
            part.count_live_rows() > 0
        });
    }

    /// Makes `donor` supply the values of the live rows in its span, without changing which rows
    /// are live. Returns false, and changes nothing, if it cannot supply all of them.
    ///
    /// `donor` may come from compaction, from another node or from an earlier state of this copy.
    pub fn install_part(&mut self, mut donor: StoredPart) -> bool {
        let span = get_span(&donor.part);
        let first_index = self.find_part_index(span.start);
        let end_index = self.parts.partition_point(|stored| stored.part.first_row_id < span.end);
        if span.is_empty() || span.end > self.next_row_id {
            return false;
        }
        let mut live_offsets = self.missing.find_offsets(span.clone());
        for replaced in &self.parts[first_index..end_index] {
            let offsets = list_live_ids(&replaced.part).find_offsets(span.clone());
            if offsets.len() != replaced.part.count_live_rows() as u64 {
                return false;
            }
            live_offsets |= offsets;
        }
        let possibly_erased = donor.part.deleted.as_ref().filter(|_| donor.erased_row_count > 0);
        if live_offsets.is_empty()
            || possibly_erased.is_some_and(|erased| !erased.is_disjoint(&live_offsets))
            || !set_live_offsets(&mut donor.part, live_offsets)
        {
            return false;
        }
        self.parts.splice(first_index..end_index, [donor]);
        self.missing.remove_set(&RowIdSet::from_span(span, None));
        true
    }

    /// Makes the live rows of the segment `id` missing.
    pub fn discard_segment(&mut self, id: SegmentId) {
        let has_id = |stored: &mut StoredPart| matches!(&stored.part.rows, PartRows::Segment(segment) if segment.id() == id && segment.is_corrupted());
        for stored in self.parts.extract_if(.., has_id) {
            self.missing.insert_set(list_live_ids(&stored.part));
        }
    }

    /// Returns the same live rows, all of them missing.
    pub fn strip_rows(&self) -> Self {
        let mut missing: RowIdSet =
            self.parts.iter().flat_map(|stored| list_live_ranges(&stored.part)).collect();
        missing.insert_set(self.missing.clone());
        Self { parts: Vec::new(), missing, ..*self }
    }
}

/// Returns the delete markers of a part of `row_count` rows with the given live rows.
pub(crate) fn complement_offsets(
    live_offsets: &RoaringBitmap,
    row_count: usize,
) -> Option<Arc<RoaringBitmap>> {
    let mut deleted = RoaringBitmap::new();
    deleted.insert_range(0..row_count as u32);
    deleted -= live_offsets;
    deleted.optimize();
    (!deleted.is_empty()).then(|| Arc::new(deleted))
}

//! The rows of one fragment at one log position.

use std::ops::Range;
use std::sync::Arc;

use cutwise_types::{Batch, Column, ColumnData, Result};
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::permutation::invert_permutation;
use crate::{Segment, find_key_order};

/// Row ids from this one on belong to an open transaction, and are used again after it.
pub const FIRST_PROVISIONAL_ROW_ID: u64 = 1 << 62;

/// A 128-bit hash. Equal versions imply equal rows with equal row ids, also across nodes and
/// restarts. The converse does not hold: a flush or a compaction changes the version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotVersion(pub u128);

#[derive(Clone, Debug, Default)]
pub struct TableSnapshot {
    /// In ascending order of row ids, which may have gaps between parts.
    pub parts: Vec<Part>,
}

/// Rows whose ids are in a range that no other part overlaps. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Part {
    /// The lowest id. In a sorted segment, it need not be that of the first row.
    pub first_row_id: u64,
    pub rows: PartRows,
    /// The indexes of the deleted rows.
    pub deleted: Option<Arc<RoaringBitmap>>,
}

#[derive(Clone, Debug)]
pub enum PartRows {
    Segment(Segment),
    Memory(Batch),
}

impl TableSnapshot {
    /// The number of rows that are not deleted.
    pub fn count_live_rows(&self) -> u64 {
        self.parts.iter().map(|part| part.count_live_rows() as u64).sum()
    }

    /// A row id above every row id of the snapshot.
    pub fn next_row_id(&self) -> u64 {
        self.parts.last().map_or(0, Part::next_row_id)
    }

    /// Reads no segment: the time is linear in the in-memory rows and the delete markers.
    pub fn compute_version(&self) -> SnapshotVersion {
        let mut description = Vec::new();
        self.parts.iter().for_each(|part| part.describe_contents(&mut description));
        SnapshotVersion(xxh3_128(&description))
    }

    pub fn list_live_row_ids(&self) -> RoaringTreemap {
        let mut row_ids = RoaringTreemap::new();
        for part in &self.parts {
            let offsets = part.list_live_offsets();
            let mut offsets = offsets.iter();
            while let Some(run) = offsets.next_range() {
                let [first, last] =
                    [run.start(), run.end()].map(|&offset| part.first_row_id + u64::from(offset));
                row_ids.insert_range(first..=last);
            }
        }
        row_ids
    }

    /// Returns the view that has only the rows whose row id is at least `first_row_id`.
    pub fn select_rows_from(&self, first_row_id: u64) -> Self {
        self.select_row_range(first_row_id..u64::MAX)
    }

    /// Returns the view that has only the rows whose row id is in `row_ids`. A part inside the
    /// range keeps its version.
    pub fn select_row_range(&self, row_ids: Range<u64>) -> Self {
        self.select_offsets(|part| part.find_rows_in_range(row_ids.clone()))
    }

    /// As [`Self::select_row_range`], for any set of row ids.
    pub fn select_row_ids(&self, row_ids: &RoaringTreemap) -> Self {
        self.select_offsets(|part| part.find_rows_by_id(row_ids))
    }

    /// Marks the rows of each part as deleted, except those at the offsets of `list_offsets`.
    fn select_offsets(&self, list_offsets: impl Fn(&Part) -> RoaringBitmap) -> Self {
        let restrict_part = |part: &Part| {
            let offsets = Some(list_offsets(part)).filter(|offsets| !offsets.is_empty())?;
            let mut part = part.clone();
            if offsets.len() < part.row_count() as u64 {
                let excluded_offsets = create_bitmap(0..part.row_count() as u32) - offsets;
                *Arc::make_mut(part.deleted.get_or_insert_default()) |= excluded_offsets;
            }
            Some(part)
        };
        Self { parts: self.parts.iter().filter_map(restrict_part).collect() }
    }
}

pub(crate) fn create_bitmap(offsets: Range<u32>) -> RoaringBitmap {
    let mut bitmap = RoaringBitmap::new();
    bitmap.insert_range(offsets);
    bitmap
}

impl Part {
    /// Includes the deleted rows.
    pub fn row_count(&self) -> usize {
        match &self.rows {
            PartRows::Segment(segment) => segment.row_count(),
            PartRows::Memory(batch) => batch.row_count,
        }
    }

    pub fn count_live_rows(&self) -> usize {
        self.row_count() - self.count_deleted_rows(0..self.row_count())
    }

    pub fn count_deleted_rows(&self, rows: Range<usize>) -> usize {
        let offsets = rows.start as u32..rows.end as u32;
        self.deleted.as_ref().map_or(0, |deleted| deleted.range_cardinality(offsets) as usize)
    }

    /// Returns the offsets from `rows.start` of the live rows, or `None` if all `rows` are live.
    pub fn find_live_rows(&self, rows: Range<usize>) -> Option<Vec<u32>> {
        let deleted =
            self.deleted.as_ref().filter(|_| self.count_deleted_rows(rows.clone()) > 0)?;
        let (start, end) = (rows.start as u32, rows.end as u32);
        let (mut live_rows, mut next_row) = (Vec::with_capacity(rows.len()), start);
        let mut deleted_rows = deleted.range(start..end);
        while let Some(run) = deleted_rows.next_range() {
            live_rows.extend(next_row - start..run.start() - start);
            next_row = end.min(run.end() + 1);
        }
        live_rows.extend(next_row - start..end - start);
        Some(live_rows)
    }

    /// Returns the view that has only the live rows at `offsets`, or `None` if there are none.
    pub fn select_live_rows(&self, offsets: &RoaringBitmap) -> Option<Self> {
        let live_offsets = match self.deleted.as_deref() {
            Some(deleted) if std::ptr::eq(deleted, offsets) => return None,
            Some(deleted) => offsets - deleted,
            None => offsets.clone(),
        };
        (!live_offsets.is_empty()).then(|| {
            let deleted = create_bitmap(0..self.row_count() as u32) - live_offsets;
            Self { deleted: Some(Arc::new(deleted)), ..self.clone() }
        })
    }

    /// Reads `rows`, including deleted ones. A column that the part lacks reads as NULL.
    pub fn read(&self, column_indexes: &[usize], rows: Range<usize>) -> Result<Batch> {
        let batch = match &self.rows {
            PartRows::Segment(segment) => return segment.read(column_indexes, rows),
            PartRows::Memory(batch) => batch,
        };
        let read_column = |&index: &usize| match batch.columns.get(index) {
            Some(column) if rows.len() == batch.row_count => column.clone(),
            Some(column) => Arc::new(column.slice(rows.clone())),
            None => Arc::new(Column::nulls(rows.len())),
        };
        Ok(Batch::new(column_indexes.iter().map(read_column).collect(), rows.len()))
    }

    /// As [`Self::read`], without the deleted rows.
    pub fn read_live(&self, column_indexes: &[usize], rows: Range<usize>) -> Result<Batch> {
        let batch = self.read(column_indexes, rows.clone())?;
        Ok(self.find_live_rows(rows).map_or_else(|| batch.clone(), |live| batch.take(&live)))
    }

    /// Reads `rows`, which may have any order, and decodes only the blocks that have one.
    pub fn take_rows(&self, column_indexes: &[usize], rows: &[u32]) -> Result<Batch> {
        let PartRows::Segment(segment) = &self.rows else {
            return Ok(self.read(column_indexes, 0..self.row_count())?.take(rows));
        };
        let order = find_key_order(rows);
        let sorted_rows = match &order {
            Some(order) => order.iter().map(|&position| rows[position as usize]).collect(),
            None => rows.to_vec(),
        };
        let take_column = |&index: &usize| segment.take_column(index, &sorted_rows).map(Arc::new);
        let batch =
            Batch::new(column_indexes.iter().map(take_column).collect::<Result<_>>()?, rows.len());
        Ok(order.map_or_else(|| batch.clone(), |order| batch.take(&invert_permutation(&order))))
    }

    /// Reads the rows in `row_ids` in ascending order of their ids, and returns those too.
    pub fn read_in_id_order(
        &self,
        column_indexes: &[usize],
        row_ids: Range<u64>,
        includes_deleted_rows: bool,
    ) -> Result<(Batch, Vec<u64>)> {
        let deleted = self.deleted.as_deref().filter(|_| !includes_deleted_rows);
        let rows = self.list_rows_by_id(row_ids.clone()).into_iter();
        let (rows, row_ids): (Vec<u32>, Vec<u64>) = rows
            .zip(self.list_ids_in_range(row_ids))
            .filter(|&(row, _)| deleted.is_none_or(|deleted| !deleted.contains(row)))
            .unzip();
        Ok((self.take_rows(column_indexes, &rows)?, row_ids))
    }

    /// The version of the snapshot that has only this part.
    pub fn compute_version(&self) -> SnapshotVersion {
        let mut description = Vec::new();
        self.describe_contents(&mut description);
        SnapshotVersion(xxh3_128(&description))
    }

    /// Appends a self-delimiting byte string that determines the live rows and their ids.
    fn describe_contents(&self, output: &mut Vec<u8>) {
        append_serialized(&(self.first_row_id, self.deleted.as_deref()), output);
        match &self.rows {
            PartRows::Segment(segment) => append_serialized(&(true, segment.id()), output),
            PartRows::Memory(batch) => {
                append_serialized(&(false, batch.row_count, batch.columns.len()), output);
                batch.columns.iter().for_each(|column| describe_column(column, output));
            }
        }
    }
}

fn describe_column(column: &Column, output: &mut Vec<u8>) {
    if let ColumnData::Integer(values) = &column.data {
        // Copying is several times faster than the variable-length integers of `postcard`.
        append_serialized(&(true, &column.nulls), output);
        output.extend(values.iter().flat_map(|value| value.to_le_bytes()));
    } else {
        append_serialized(&(false, column), output);
    }
}

fn append_serialized(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("writing to a vector cannot fail");
}

//! Partitions, peer groups and frames of sorted rows.

use std::cmp::Ordering;
use std::ops::Range;

use cutwise_algebra::{FrameBound, FrameUnit, WindowFrame};
use cutwise_expression::{ColumnId, evaluate};
use cutwise_types::{Batch, Column, Error, Result};

use crate::sort::SortColumn;

/// Consecutive runs of rows.
pub(super) struct Runs {
    /// The first row of each run, followed by the row count.
    starts: Vec<u32>,
    run_indexes: Vec<u32>,
}

impl Runs {
    /// Finds the runs of rows that are equal in all of `keys`.
    pub fn new(keys: &[SortColumn], row_count: usize) -> Self {
        let mut starts = Vec::new();
        let mut run_indexes = Vec::with_capacity(row_count);
        for row in 0..row_count {
            let differs =
                |key: &SortColumn| key.column.compare_at(row - 1, &key.column, row).is_ne();
            if row == 0 || keys.iter().any(differs) {
                starts.push(row as u32);
            }
            run_indexes.push(starts.len() as u32 - 1);
        }
        starts.push(row_count as u32);
        Self { starts, run_indexes }
    }

    pub fn get_index(&self, row: usize) -> usize {
        self.run_indexes[row] as usize
    }

    /// The rows of the run that contains `row`.
    pub fn get_rows(&self, row: usize) -> Range<usize> {
        self.get_start(row, 0)..self.get_start(row, 1)
    }

    /// The first row of the run `offset` runs after that of `row`, clamped to all rows.
    fn get_start(&self, row: usize, offset: i64) -> usize {
        let index = self.get_index(row).saturating_add_signed(offset as isize);
        self.starts[index.min(self.starts.len() - 1)] as usize
    }
}

/// The input of a `Window`, sorted by its partition keys and then its sort keys.
pub(super) struct SortedRows {
    pub columns: Vec<ColumnId>,
    pub batch: Batch,
    pub partitions: Runs,
    pub peers: Runs,
    pub first_sort_key: Option<SortColumn>,
}

impl SortedRows {
    /// Returns the frame of each row.
    pub fn compute_frames(&self, frame: &WindowFrame) -> Result<Vec<Range<usize>>> {
        let starts = self.compute_bounds(frame.unit, &frame.start, false)?;
        let ends = self.compute_bounds(frame.unit, &frame.end, true)?;
        Ok(starts.into_iter().zip(ends).map(|(start, end)| start..end.max(start)).collect())
    }

    /// An end bound is exclusive.
    fn compute_bounds(
        &self,
        unit: FrameUnit,
        bound: &FrameBound,
        is_end: bool,
    ) -> Result<Vec<usize>> {
        let rows = 0..self.batch.row_count;
        let offset = match bound {
            FrameBound::Unbounded if is_end => i64::MAX,
            FrameBound::Unbounded => i64::MIN,
            FrameBound::CurrentRow => is_end.into(),
            FrameBound::Offset(offset) => offset.saturating_add(is_end.into()),
            FrameBound::KeyValue(expr) => {
                let values = evaluate(expr, &self.columns, &self.batch)?;
                let key = self.first_sort_key.as_ref();
                let key = key.ok_or_else(|| Error::internal("a RANGE offset needs a sort key"))?;
                return Ok(rows.map(|row| self.search_bound(key, &values, row, is_end)).collect());
            }
        };
        let compute_bound = |row: usize| {
            let partition = self.partitions.get_rows(row);
            let bound = match unit {
                FrameUnit::Rows => row.saturating_add_signed(offset as isize),
                FrameUnit::Range | FrameUnit::Groups => self.peers.get_start(row, offset),
            };
            bound.clamp(partition.start, partition.end)
        };
        Ok(rows.map(compute_bound).collect())
    }

    /// Finds the first row of the partition of `row` whose `key` sorts after `values[row]`, or for a
    /// start bound not before it. A NULL value gives the bounds of the NULL keys.
    fn search_bound(&self, key: &SortColumn, values: &Column, row: usize, is_end: bool) -> usize {
        let Range { mut start, mut end } = self.partitions.get_rows(row);
        while start < end {
            let middle = start.midpoint(end);
            let has_null = key.column.is_null(middle) || values.is_null(row);
            let is_reversed = if has_null { key.nulls_first } else { key.is_descending };
            let is_before = match key.column.compare_at(middle, values, row) {
                Ordering::Equal => is_end,
                ordering => ordering.is_lt() != is_reversed,
            };
            (start, end) = if is_before { (middle + 1, end) } else { (start, middle) };
        }
        start
    }
}

//! The frames of the rows of one page.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{FrameBound, FrameUnit, SortKey, WindowFrame};
use cutwise_expression::Expr;
use cutwise_types::simd::map_pairs;
use cutwise_types::{Column, Error, Result};

use super::rows::SortedRows;

/// The rows whose results are being computed. Row numbers count from the start of `sorted`.
pub(super) struct Page<'a> {
    pub sorted: &'a SortedRows<'a>,
    pub rows: Range<usize>,
    /// The partition of each of `rows`.
    pub partitions: RowRanges,
    index: usize,
    first_sort_key: Option<&'a SortKey>,
}

/// A range of rows for each row of a page.
pub(super) struct RowRanges {
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
}

impl RowRanges {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.starts.iter().zip(&self.ends).map(|(&start, &end)| start as usize..end as usize)
    }

    pub fn map_bounds(&mut self, mut map: impl FnMut(u32) -> u32) {
        self.starts.iter_mut().chain(&mut self.ends).for_each(|bound| *bound = map(*bound));
    }
}

impl<'a> Page<'a> {
    pub fn new(
        sorted: &'a SortedRows<'a>,
        index: usize,
        first_sort_key: Option<&'a SortKey>,
    ) -> Self {
        let rows = sorted.get_page_rows(index);
        let [starts, ends] =
            [0, 1].map(|offset| sorted.partitions.list_starts(rows.clone(), offset));
        Self { sorted, rows, partitions: RowRanges { starts, ends }, index, first_sort_key }
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Arc<Column>> {
        self.sorted.evaluate_page(expr, self.index)
    }

    /// For each row, returns the first row of the peer group that is `offset` groups after its own.
    pub fn list_peer_starts(&self, offset: i64) -> Vec<u32> {
        self.sorted.peers.list_starts(self.rows.clone(), offset)
    }

    pub fn compute_frames(&self, frame: &WindowFrame) -> Result<RowRanges> {
        let starts = self.compute_bounds(frame.unit, &frame.start, false)?;
        let ends =
            map_pairs(&self.compute_bounds(frame.unit, &frame.end, true)?, &starts, u32::max);
        Ok(RowRanges { starts, ends })
    }

    /// An end bound is exclusive.
    fn compute_bounds(
        &self,
        unit: FrameUnit,
        bound: &FrameBound,
        is_end: bool,
    ) -> Result<Vec<u32>> {
        let offset: i64 = match bound {
            FrameBound::Unbounded if is_end => return Ok(self.partitions.ends.clone()),
            FrameBound::Unbounded => return Ok(self.partitions.starts.clone()),
            FrameBound::KeyValue(expr) => {
                return self.search_bounds(&*self.evaluate(expr)?, is_end);
            }
            FrameBound::CurrentRow => is_end.into(),
            FrameBound::Offset(offset) => offset.saturating_add(is_end.into()),
        };
        let rows = self.rows.start as u32..self.rows.end as u32;
        let distance = u32::try_from(offset.unsigned_abs()).unwrap_or(u32::MAX);
        let bounds = match unit {
            FrameUnit::Rows if offset < 0 => rows.map(|row| row.saturating_sub(distance)).collect(),
            FrameUnit::Rows => rows.map(|row| row.saturating_add(distance)).collect(),
            FrameUnit::Range | FrameUnit::Groups => self.list_peer_starts(offset),
        };
        let bounds = map_pairs(&bounds, &self.partitions.starts, u32::max);
        Ok(map_pairs(&bounds, &self.partitions.ends, u32::min))
    }

    /// For each row, finds the first row of its partition whose sort key follows its entry of
    /// `values`, or for a start bound does not precede it. NULL gives the bounds of the NULL keys.
    fn search_bounds(&self, values: &Column, is_end: bool) -> Result<Vec<u32>> {
        let key = self
            .first_sort_key
            .ok_or_else(|| Error::internal("a RANGE offset needs a sort key"))?;
        let (mut key_rows, mut keys) = (self.rows.clone(), self.evaluate(&key.expr)?);
        let mut is_before = |row: usize, position: usize| -> Result<bool> {
            if !key_rows.contains(&row) {
                let page_index = self.sorted.find_page(row);
                key_rows = self.sorted.get_page_rows(page_index);
                keys = self.sorted.evaluate_page(&key.expr, page_index)?;
            }
            let has_null = keys.is_null(row - key_rows.start) || values.is_null(position);
            let is_reversed = if has_null { key.nulls_first } else { key.is_descending };
            Ok(match keys.compare_at(row - key_rows.start, values, position) {
                Ordering::Equal => is_end,
                ordering => ordering.is_lt() != is_reversed,
            })
        };
        // A binary search finds the first bound. Each later one is near its predecessor.
        let (mut bound, mut end) =
            (self.partitions.starts[0] as usize, self.partitions.ends[0] as usize);
        while bound < end {
            let middle = bound.midpoint(end);
            (bound, end) = if is_before(middle, 0)? { (middle + 1, end) } else { (bound, middle) };
        }
        let mut bounds = Vec::with_capacity(self.rows.len());
        for (position, partition) in self.partitions.iter().enumerate() {
            bound = bound.max(partition.start);
            let previous_bound = bound;
            while bound < partition.end && is_before(bound, position)? {
                bound += 1;
            }
            while bound > partition.start
                && bound <= previous_bound
                && !is_before(bound - 1, position)?
            {
                bound -= 1;
            }
            bounds.push(bound as u32);
        }
        Ok(bounds)
    }
}

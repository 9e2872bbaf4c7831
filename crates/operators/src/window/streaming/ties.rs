//! Orders the rows of a partition that have equal times, as a sort of the whole partition would.

use std::sync::Arc;

use cutwise_algebra::{Window, has_distinguishable_equal_values};
use cutwise_expression::{ColumnId, evaluate};
use cutwise_types::simd::{map_slice, take_indexes};
use cutwise_types::{Batch, ColumnData, Result, find_set_indexes};

use crate::ordered::RepeatFinder;
use crate::sort::{SortColumn, mark_changes, sort_rows};

/// For each row of a batch, the first and the last row that equals it in the window's `order_by`.
pub(super) struct Peers {
    pub first_rows: Vec<u32>,
    pub last_rows: Vec<u32>,
}

pub(super) struct TieBreaker<'a> {
    window: &'a Window,
    columns: Vec<ColumnId>,
    reads_peers: bool,
    /// Whether rows of one partition and time may differ, or a call depends on ties.
    is_needed: bool,
    repeats: RepeatFinder,
}

impl<'a> TieBreaker<'a> {
    pub fn new(window: &'a Window) -> Self {
        let reads_peers = window.calls.iter().any(|(_, call)| call.reads_peers());
        let keys = window.partition_by.iter().chain([&window.order_by[0].expr]);
        let is_needed = reads_peers
            || window.input.get_fields().iter().any(|field| {
                has_distinguishable_equal_values(&field.data_type)
                    || keys.clone().all(|key| key.as_column() != Some(field.id))
            });
        let columns = window.input.get_column_ids();
        Self { window, columns, reads_peers, is_needed, repeats: RepeatFinder::default() }
    }

    /// `rows` has all rows of its `times`, which are `None` for NULL, and `keys` has their partitions.
    /// Returns `None` if no call reads peers, or if each row is its only peer.
    pub fn order_ties(
        &mut self,
        rows: &mut Batch,
        keys: &[u32],
        key_count: usize,
        times: Option<&[i64]>,
    ) -> Result<Option<Peers>> {
        let mut positions = if self.is_needed {
            self.repeats.find_rows(keys, key_count, times)
        } else {
            Vec::new()
        };
        if positions.is_empty() {
            return Ok(None);
        }
        // In the order of the sort below, so that a row moves only among those that it ties with.
        let create_column = |values| Arc::new(ColumnData::Integer(values).into());
        let list_keys =
            |rows: &[u32]| create_column(map_slice(&take_indexes(keys, rows), i64::from));
        let is_descending = self.window.order_by[0].is_descending;
        let tied_times = times.map(|times| create_column(take_indexes(times, &positions)));
        let mut position_keys = Vec::from_iter(tied_times.map(SortColumn::ascending));
        position_keys.extend([
            SortColumn { is_descending, ..SortColumn::ascending(list_keys(&positions)) },
            SortColumn::ascending(create_column(map_slice(&positions, i64::from))),
        ]);
        positions = take_indexes(&positions, &sort_rows(&position_keys, &[], positions.len()));
        let tied_rows = rows.take(&positions);
        let sort_keys = self.window.order_by.iter().chain(&self.window.tie_breakers);
        let mut sort_columns = sort_keys
            .map(|key| Ok(SortColumn::new(evaluate(&key.expr, &self.columns, &tied_rows)?, key)))
            .collect::<Result<Vec<_>>>()?;
        sort_columns.insert(1, SortColumn::ascending(list_keys(&positions)));
        let mut order = sort_rows(&sort_columns, &tied_rows.columns, positions.len());
        if is_descending {
            order.reverse();
        }
        if !order.is_sorted() {
            let mut sources = Vec::from_iter(0..rows.row_count as u32);
            for (&position, &index) in positions.iter().zip(&order) {
                sources[position as usize] = positions[index as usize];
            }
            *rows = rows.take(&sources);
        }
        Ok(self.reads_peers.then(|| {
            let mut is_first = vec![false; order.len()];
            for key in &sort_columns[..=self.window.order_by.len()] {
                mark_changes(&key.column.take(&order), &mut is_first);
            }
            list_peers(&positions, &is_first, rows.row_count)
        }))
    }
}

/// `is_first` tells which of the `tied_rows`, apart from the first one, starts a group of peers.
fn list_peers(tied_rows: &[u32], is_first: &[bool], row_count: usize) -> Peers {
    let mut first_rows = Vec::from_iter(0..row_count as u32);
    let (mut last_rows, mut start) = (first_rows.clone(), 0);
    for end in
        find_set_indexes(is_first).into_iter().map(|index| index as usize).chain([tied_rows.len()])
    {
        for &row in &tied_rows[start..end] {
            (first_rows[row as usize], last_rows[row as usize]) =
                (tied_rows[start], tied_rows[end - 1]);
        }
        start = end;
    }
    Peers { first_rows, last_rows }
}

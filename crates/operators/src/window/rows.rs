//! Random access to the sorted input of a window.
//!
//! The rows are usually one batch. If a partition exceeds a batch, they are stored in pages that
//! may be spilled, and the last few that were read stay decoded.

use std::cell::RefCell;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::{Batch, Column, Error, NULL_INDEX, Result, SqlState};
use lru::LruCache;

use super::runs::Runs;
use crate::collector::Collector;
use crate::sort::{ColumnOrder, KeyColumns, Sorter, mark_changes};
use crate::spill::{RowStore, RowWriter};
use crate::stream::Flow;
use crate::{LocalContext, Reservation};

/// The current rows, and the starts and the ends of their frames, each advance through the pages.
const CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();

pub(super) struct SortedRows<'a> {
    pub context: &'a LocalContext,
    pub columns: &'a [ColumnId],
    pub partitions: Runs,
    pub peers: Runs,
    /// The first row of each page, followed by the row count.
    page_starts: Vec<usize>,
    pages: Pages<'a>,
    _reservation: Reservation,
}

enum Pages<'a> {
    Single(Batch),
    Stored(Box<RowStore<'a>>, RefCell<LruCache<usize, (Batch, Reservation)>>),
}

impl<'a> SortedRows<'a> {
    /// Rows of one partition are peers if they are equal in `peer_keys`.
    pub fn new(
        sorter: Sorter<'_>,
        columns: &'a KeyColumns<'_>,
        partition_keys: &[ColumnOrder],
        peer_keys: &[ColumnOrder],
        context: &'a LocalContext,
    ) -> Result<Self> {
        let (mut partitions, mut peers) = (Runs::default(), Runs::default());
        let (mut first_page, mut last_row) = (Batch::default(), None);
        let (mut writer, mut row_count) = (None, 0);
        let mut reservation = context.resources.memory.create_reservation();
        let _ = sorter.finish(&mut |rows| {
            let mut is_start = vec![false; rows.row_count];
            is_start[0] = last_row.is_none();
            for (runs, keys) in [(&mut partitions, partition_keys), (&mut peers, peer_keys)] {
                mark_starts(&rows, last_row.as_ref(), keys, &mut is_start);
                runs.append_rows(&is_start);
            }
            row_count += rows.row_count;
            if row_count >= NULL_INDEX as usize {
                let message = format!("a window partition has over {NULL_INDEX} rows");
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
            }
            if last_row.replace(rows.slice(rows.row_count - 1..rows.row_count)).is_none() {
                first_page = columns.remove_keys(rows);
            } else {
                let writer = writer
                    .get_or_insert_with(|| RowWriter::new(columns.input_columns.len(), 1, context));
                writer.append_rows(&std::mem::take(&mut first_page))?;
                writer.append_rows(&columns.remove_keys(rows))?;
            }
            let byte_count = first_page.estimate_bytes() + row_count / 2;
            context.resize_reservation(&mut reservation, byte_count).map(Flow::Continue)
        })?;
        let mut page_starts = vec![0];
        let pages = match writer.map(RowWriter::finish).transpose()? {
            Some(store) => {
                for (index, length) in store.list_run_lengths().enumerate() {
                    page_starts.push(page_starts[index] + length);
                }
                Pages::Stored(Box::new(store), LruCache::new(CACHED_PAGE_COUNT).into())
            }
            None => {
                page_starts.extend((row_count > 0).then_some(row_count));
                Pages::Single(first_page)
            }
        };
        let columns = &columns.input_columns;
        Ok(Self {
            context,
            columns,
            partitions,
            peers,
            page_starts,
            pages,
            _reservation: reservation,
        })
    }

    pub fn count_pages(&self) -> usize {
        self.page_starts.len() - 1
    }

    pub fn get_page_rows(&self, page_index: usize) -> Range<usize> {
        self.page_starts[page_index]..self.page_starts[page_index + 1]
    }

    pub fn find_page(&self, row: usize) -> usize {
        self.page_starts.partition_point(|&start| start <= row) - 1
    }

    /// Returns the pages that have `rows`, at least one.
    pub fn find_pages(&self, rows: Range<usize>) -> Range<usize> {
        let last_page = self.find_page(rows.end.saturating_sub(1));
        self.find_page(rows.start).min(last_page)..last_page + 1
    }

    pub fn read_page(&self, page_index: usize) -> Result<Batch> {
        let (store, cache) = match &self.pages {
            Pages::Single(page) => return Ok(page.clone()),
            Pages::Stored(store, cache) => (store, cache),
        };
        let decode_page = || {
            self.context.check_cancellation()?;
            let page = store.read_run(page_index)?;
            let reservation = self.context.reserve_memory(page.estimate_bytes())?;
            Ok::<_, Error>((page, reservation))
        };
        Ok(cache.borrow_mut().try_get_or_insert(page_index, decode_page)?.0.clone())
    }

    pub fn read_rows(&self, rows: Range<usize>) -> Result<(Batch, Reservation)> {
        let mut output = Collector::new(self.columns.len(), self.context);
        for page_index in self.find_pages(rows.clone()) {
            let Range { start, end } = self.get_page_rows(page_index);
            let overlap = rows.start.max(start) - start..rows.end.min(end) - start;
            output.add_rows(self.read_page(page_index)?.slice(overlap))?;
        }
        output.take_rows()
    }

    pub fn evaluate_page(&self, expr: &Expr, page_index: usize) -> Result<Arc<Column>> {
        evaluate(expr, self.columns, &self.read_page(page_index)?)
    }

    /// Returns the value of `expr` in each of `rows`, and NULL for [`NULL_INDEX`].
    pub fn gather_values(&self, expr: &Expr, rows: &[u32]) -> Result<Column> {
        if self.count_pages() == 1 {
            return Ok(self.evaluate_page(expr, 0)?.take_or_null(rows));
        }
        let mut page_positions = vec![Vec::new(); self.count_pages()];
        let mut page_index = 0;
        for (position, &row) in rows.iter().enumerate().filter(|(_, row)| **row != NULL_INDEX) {
            if !self.get_page_rows(page_index).contains(&(row as usize)) {
                page_index = self.find_page(row as usize);
            }
            page_positions[page_index].push(position);
        }
        let (mut parts, mut sources, mut value_count) =
            (Vec::new(), vec![NULL_INDEX; rows.len()], 0);
        for (page_index, positions) in page_positions.iter().enumerate() {
            let first_row = self.page_starts[page_index] as u32;
            let offsets =
                Vec::from_iter(positions.iter().map(|&position| rows[position] - first_row));
            if !offsets.is_empty() {
                parts.push(self.evaluate_page(expr, page_index)?.take(&offsets));
                (value_count..)
                    .zip(positions)
                    .for_each(|(source, &position)| sources[position] = source);
                value_count += offsets.len() as u32;
            }
        }
        Ok(Column::concatenate(&parts).take_or_null(&sources))
    }
}

/// Sets `is_start` for each of `rows` that differs in `keys` from its predecessor.
fn mark_starts(
    rows: &Batch,
    previous_row: Option<&Batch>,
    keys: &[ColumnOrder],
    is_start: &mut [bool],
) {
    for key in keys {
        let column = &rows.columns[key.index];
        is_start[0] |=
            previous_row.is_some_and(|row| row.columns[key.index].compare_at(0, column, 0).is_ne());
        mark_changes(column, is_start);
    }
}

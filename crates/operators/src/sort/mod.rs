//! Sorting and top-k.
//!
//! Ties on all sort keys are broken by the rows' values, so that the result does not depend on
//! which node stored a row or which partial arrived first.

mod kernel;
mod ranks;
mod sorter;
mod splitters;

use std::ops::Range;

use cutwise_algebra::SortKey;
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_types::{Batch, ColumnData, Result};
use kernel::sort_first_rows;
pub(crate) use kernel::{SortColumn, sort_rows};
pub(crate) use ranks::{mark_changes, rank_float, rank_prefix, rank_values};
use sorter::SORT_BYTES_PER_ROW;
pub(crate) use sorter::{ColumnOrder, GroupSorter, Sorter};

use crate::collector::Collector;
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, Threshold};
use crate::stream::{Flow, Input, Sink, emit_batch, slice_stream};
use crate::{LocalContext, Relation};

/// Makes each sort key a column: an input column, or a computed one that follows those.
pub(crate) struct KeyColumns<'a> {
    pub input_columns: Vec<ColumnId>,
    computed: Vec<&'a Expr>,
}

impl<'a> KeyColumns<'a> {
    pub fn new(input_columns: Vec<ColumnId>) -> Self {
        Self { input_columns, computed: Vec::new() }
    }

    pub fn count_columns(&self) -> usize {
        self.input_columns.len() + self.computed.len()
    }

    /// Returns the index of the column for `key`.
    pub fn add_key(&mut self, key: &'a Expr) -> usize {
        self.input_columns.iter().position(|&id| key.as_column() == Some(id)).unwrap_or_else(|| {
            self.computed.push(key);
            self.count_columns() - 1
        })
    }

    pub fn append_keys(&self, mut rows: Batch) -> Result<Batch> {
        let keys = evaluate_all(self.computed.iter().copied(), &self.input_columns, &rows)?;
        rows.columns.extend(keys.columns);
        Ok(rows)
    }

    pub fn remove_keys(&self, mut rows: Batch) -> Batch {
        rows.columns.truncate(self.input_columns.len());
        rows
    }
}

/// Runs a `Sort` that has keys. Its batches may be longer than a chunk.
pub(crate) fn stream_sort(
    input: Input<'_>,
    keys: &[SortKey],
    output_rows: Range<usize>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    if output_rows.end <= context.resources.limits.batch_row_count {
        return slice_stream(output_rows.clone(), sink, |sink: &mut Sink<'_>| {
            let rows = select_top_rows(input, keys, output_rows.end, context)?;
            let _reservation = context.reserve_memory(rows.estimate_bytes())?;
            sink(rows)
        });
    }
    slice_stream(0..output_rows.len(), sink, |sink: &mut Sink<'_>| {
        let mut columns = KeyColumns::new(input.get_column_ids());
        let order: Vec<ColumnOrder> =
            keys.iter().map(|key| ColumnOrder::new(columns.add_key(&key.expr), key)).collect();
        // Partitioning copies each text twice, so materialized texts are sorted by reference.
        let mut reservation = context.resources.memory.create_reservation();
        if let Input::Computed(Relation { batch, .. }) = input
            && batch.columns.iter().any(|column| matches!(column.data, ColumnData::Text { .. }))
            && context.try_resize_table(
                &mut reservation,
                batch.estimate_bytes() + SORT_BYTES_PER_ROW * batch.row_count,
            )
            && columns.computed.is_empty()
            && output_rows.start == 0
        {
            return emit_batch(sorter::sort_batch(batch, &order), sink);
        }
        let mut sorter = Sorter::new(columns.count_columns(), &order, context);
        let _ = input.stream(context, &[], &mut |chunk| {
            sorter.add_rows(columns.append_keys(chunk)?).map(Flow::Continue)
        })?;
        sorter.finish_from(output_rows.start, &mut |rows| sink(columns.remove_keys(rows)))
    })
}

/// Returns the first `limit` rows in the order of `keys`, and holds only about twice as many.
fn select_top_rows(
    input: Input<'_>,
    keys: &[SortKey],
    limit: usize,
    context: &LocalContext,
) -> Result<Batch> {
    /// The buffer is sorted when it has this many rows more than twice the limit.
    const BUFFER_SLACK: usize = 256;
    let columns = input.get_column_ids();
    let sort_buffer = |buffer: &mut Collector<'_>| -> Result<Batch> {
        let (batch, _reservation) = buffer.take_rows()?;
        let _working_memory = context
            .reserve_memory(batch.estimate_bytes() + SORT_BYTES_PER_ROW * batch.row_count)?;
        let evaluate_key =
            |key: &SortKey| Ok(SortColumn::new(evaluate(&key.expr, &columns, &batch)?, key));
        let keys: Vec<SortColumn> = keys.iter().map(evaluate_key).collect::<Result<_>>()?;
        Ok(batch.take(&sort_first_rows(&keys, &batch.columns, batch.row_count, limit)))
    };
    let threshold = keys.first().map(|key| (&key.expr, Threshold::new(key)));
    let filter = threshold.as_ref().and_then(|(expr, threshold)| {
        Some(RuntimeFilter::from_threshold(expr.as_column()?, threshold.clone()))
    });
    let mut buffer = Collector::new(columns.len(), context);
    let _ = input.stream(context, filter.as_slice(), &mut |mut chunk| {
        if let Some((expr, threshold)) = &threshold
            && let Some(rows) = threshold.select_rows(&evaluate(expr, &columns, &chunk)?)?
        {
            chunk = chunk.take(&rows);
        }
        buffer.add_rows(chunk)?;
        if buffer.row_count().saturating_sub(BUFFER_SLACK) / 2 >= limit {
            let first_rows = sort_buffer(&mut buffer)?;
            if let Some((expr, threshold)) = &threshold {
                let last_row = first_rows.slice(limit - 1..limit);
                threshold.set_value(evaluate(expr, &columns, &last_row)?.get_value(0));
            }
            buffer.add_rows(first_rows)?;
        }
        Ok(Flow::Continue(()))
    })?;
    sort_buffer(&mut buffer)
}

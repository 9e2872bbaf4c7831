//! Sorting and top-k.
//!
//! Rows are sorted by one column at a time, as order-preserving integers, and a later column is
//! converted only if ties remain. Ties on all sort keys are broken by the rows' values, so that the
//! result does not depend on which node stored a row or which partial arrived first.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::SortKey;
use cutwise_encoding::sort_dictionary;
use cutwise_expression::{ColumnId, evaluate};
use cutwise_types::{Batch, Column, ColumnData, Result, canonicalize_float};

use crate::LocalContext;
use crate::keys::compare_representations;
use crate::runtime_filter::{RuntimeFilter, Threshold};
use crate::stream::{Collector, Flow, Input};

/// The working memory of [`sort_rows`].
pub(crate) const SORT_BYTES_PER_ROW: usize = 32;
/// Top-k sorts its buffer when that has this many rows more than twice the limit.
const TOP_BUFFER_SLACK: usize = 256;

pub(crate) struct SortColumn {
    pub column: Arc<Column>,
    pub is_descending: bool,
    pub nulls_first: bool,
}

impl SortColumn {
    pub fn new(column: Arc<Column>, key: &SortKey) -> Self {
        Self { column, is_descending: key.is_descending, nulls_first: key.nulls_first }
    }

    pub fn ascending(column: Arc<Column>) -> Self {
        Self { column, is_descending: false, nulls_first: false }
    }
}

pub(crate) fn evaluate_sort_keys(
    keys: &[SortKey],
    columns: &[ColumnId],
    batch: &Batch,
) -> Result<Vec<SortColumn>> {
    keys.iter().map(|key| Ok(SortColumn::new(evaluate(&key.expr, columns, batch)?, key))).collect()
}

/// Returns the row indexes in the order of `keys`, then of the values of `tie_breakers`, and then
/// of their representations.
pub(crate) fn sort_rows(
    keys: &[SortColumn],
    tie_breakers: &[Arc<Column>],
    row_count: usize,
) -> Vec<u32> {
    sort_first_rows(keys, tie_breakers, row_count, row_count)
}

/// Returns the first `limit` results of [`sort_rows`].
fn sort_first_rows(
    keys: &[SortColumn],
    tie_breakers: &[Arc<Column>],
    row_count: usize,
    limit: usize,
) -> Vec<u32> {
    let mut rows: Vec<u32> = (0..row_count as u32).collect();
    let mut ties: Vec<Range<usize>> = (row_count > 1).then_some(0..row_count).into_iter().collect();
    let is_key = |column| keys.iter().any(|key| Arc::ptr_eq(&key.column, column));
    let other_columns = tie_breakers.iter().filter(|&column| !is_key(column));
    let other_keys: Vec<SortColumn> = other_columns.cloned().map(SortColumn::ascending).collect();
    for key in keys.iter().chain(&other_keys) {
        if !ties.is_empty() {
            ties = sort_tied_ranges(key, &mut rows, &ties, limit);
        }
    }
    let has_representations = |column: &&Arc<Column>| {
        matches!(column.data, ColumnData::Float(_) | ColumnData::Generic(_))
    };
    for column in tie_breakers.iter().rev().filter(has_representations) {
        for range in &ties {
            rows[range.clone()].sort_by(|&left, &right| {
                compare_representations(
                    &column.get_value(left as usize),
                    &column.get_value(right as usize),
                )
            });
        }
    }
    rows.truncate(limit);
    rows
}

/// Sorts each of the `ties` of `rows` by `key`. Returns the ranges that are still tied and start
/// before `limit`.
fn sort_tied_ranges(
    key: &SortColumn,
    rows: &mut [u32],
    ties: &[Range<usize>],
    limit: usize,
) -> Vec<Range<usize>> {
    let tied_rows: Vec<u32> = ties.iter().flat_map(|range| &rows[range.clone()]).copied().collect();
    let column = key.column.take(&tied_rows);
    let sign_mask = if key.is_descending { i64::MAX } else { i64::MIN };
    // From the top, an entry has the NULL order, the unsigned key and the 32-bit row index.
    let to_entry = |(index, rank): (usize, i64)| {
        let is_null = column.is_null(index);
        let rank = if is_null { 0 } else { (rank ^ sign_mask) as u64 };
        u128::from(is_null != key.nulls_first) << 96
            | u128::from(rank) << 32
            | u128::from(tied_rows[index])
    };
    let mut entries: Vec<u128> =
        rank_values(&column).into_iter().enumerate().map(to_entry).collect();
    let mut remaining_entries = entries.as_mut_slice();
    let mut new_ties = Vec::new();
    for range in ties {
        let entries = remaining_entries.split_off_mut(..range.len()).expect("one entry per row");
        entries.sort_unstable();
        let mut start = range.start;
        for run in entries.chunk_by(|left, right| left >> 32 == right >> 32) {
            if run.len() > 1 && start < limit {
                new_ties.push(start..start + run.len());
            }
            start += run.len();
        }
        rows[range.clone()].iter_mut().zip(entries).for_each(|(row, entry)| *row = *entry as u32);
    }
    new_ties
}

/// Returns integers that compare as the non-NULL values of `column` do.
fn rank_values(column: &Column) -> Vec<i64> {
    match &column.data {
        ColumnData::Boolean(values) => values.iter().map(|&value| value.into()).collect(),
        ColumnData::Integer(values) | ColumnData::Decimal { mantissas: values, .. } => {
            values.clone()
        }
        ColumnData::Float(values) => {
            let bits = values.iter().map(|&value| canonicalize_float(value).to_bits() as i64);
            bits.map(|bits| if bits < 0 { bits ^ i64::MAX } else { bits }).collect()
        }
        ColumnData::Text { dictionary, codes } => sort_dictionary(dictionary, codes, None).1,
        ColumnData::Generic(_) => {
            let compare = |left: &usize, right: &usize| column.compare_at(*left, column, *right);
            let mut rows: Vec<usize> = (0..column.len()).collect();
            rows.sort_unstable_by(compare);
            let mut ranks = vec![0; rows.len()];
            let runs = rows.chunk_by(|left, right| compare(left, right) == Ordering::Equal);
            for (rank, run) in (0..).zip(runs) {
                run.iter().for_each(|&row| ranks[row] = rank);
            }
            ranks
        }
    }
}

/// Runs a `Sort` that has keys. With a limit, it holds only about twice that many rows.
pub(crate) fn execute_sort(
    input: Input<'_>,
    keys: &[SortKey],
    output_rows: Range<usize>,
    context: &LocalContext,
) -> Result<Batch> {
    let columns = input.get_column_ids();
    if output_rows.is_empty() {
        return Ok(Batch::empty(columns.len()));
    }
    let limit = output_rows.end;
    let sort_buffer = |buffer: &mut Collector| -> Result<Batch> {
        let (batch, mut reservation) = buffer.take_rows()?;
        reservation.grow(batch.estimate_bytes() + SORT_BYTES_PER_ROW * batch.row_count)?;
        let keys = evaluate_sort_keys(keys, &columns, &batch)?;
        Ok(batch.take(&sort_first_rows(&keys, &batch.columns, batch.row_count, limit)))
    };
    let first_key = keys.first().filter(|_| limit < usize::MAX);
    let threshold = first_key.map(|key| (&key.expr, Threshold::new(key)));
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
        if buffer.row_count().saturating_sub(TOP_BUFFER_SLACK) / 2 >= limit {
            let first_rows = sort_buffer(&mut buffer)?;
            if let Some((expr, threshold)) = &threshold {
                let last_row = first_rows.slice(limit - 1..limit);
                threshold.set_value(evaluate(expr, &columns, &last_row)?.get_value(0));
            }
            buffer.add_rows(first_rows)?;
        }
        Ok(Flow::Continue(()))
    })?;
    let sorted = sort_buffer(&mut buffer)?;
    Ok(sorted.slice(output_rows.start.min(sorted.row_count)..sorted.row_count))
}

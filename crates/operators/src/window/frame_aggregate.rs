//! Aggregates over window frames of any length.
//!
//! Equal frames are computed once. If the frames are few or span many pages, the rows between
//! consecutive frame bounds are first reduced to one partial aggregate, and the frames slide over
//! those. So a running total reads each earlier page only once.

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::evaluate_predicate;
use cutwise_types::simd::{fold_slice, map_pairs};
use cutwise_types::{Batch, Column, Error, Result, find_set_indexes};

use super::frame::RowRanges;
use super::rows::SortedRows;
use super::sliding::slide_aggregate;
use crate::aggregate::{GroupStates, build_counts, create_partial_call, list_inputs};
use crate::relation::{evaluate_all, take_indexes};

/// Frames within this many pages are computed from the concatenated rows.
const MAX_CONCATENATED_PAGE_COUNT: usize = 3;
/// With more rows per distinct frame, partial aggregates are faster.
const MAX_ROWS_PER_FRAME: usize = 8;

/// `page_totals` caches the partial aggregate of each page of `sorted`.
pub(super) fn aggregate_frames(
    call: &AggregateCall,
    sorted: &SortedRows<'_>,
    frames: &RowRanges,
    page_totals: &mut [Option<Column>],
) -> Result<Column> {
    if call.is_distinct || !call.order_by.is_empty() {
        return Err(Error::unsupported("DISTINCT or ORDER BY in a window function's arguments"));
    }
    let [new_starts, new_ends] = [&frames.starts, &frames.ends]
        .map(|bounds| map_pairs(bounds, &bounds[1..], |left, right| left != right));
    let mut is_new = map_pairs(&new_starts, &new_ends, |left, right| left | right);
    is_new.insert(0, true);
    let new_rows = find_set_indexes(&is_new);
    let [starts, ends] =
        [&frames.starts, &frames.ends].map(|bounds| take_indexes(bounds, &new_rows));
    let rows =
        fold_slice(&starts, u32::MAX, u32::min) as usize..fold_slice(&ends, 0, u32::max) as usize;
    let (frames, pages) = (RowRanges { starts, ends }, sorted.find_pages(rows.clone()));
    let uses_partials = pages.len() > MAX_CONCATENATED_PAGE_COUNT
        || rows.len() > MAX_ROWS_PER_FRAME * new_rows.len();
    let results = match call.is_mergeable() && uses_partials {
        true => aggregate_partials(call, sorted, frames, pages, page_totals)?,
        false => aggregate_rows(call, sorted, frames, rows)?,
    };
    if new_rows.len() == is_new.len() {
        return Ok(results);
    }
    let mut count = 0;
    Ok(results.take(&Vec::from_iter(is_new.into_iter().map(|is_new| {
        count += u32::from(is_new);
        count - 1
    }))))
}

/// `rows` contains all `frames`.
fn aggregate_rows(
    call: &AggregateCall,
    sorted: &SortedRows<'_>,
    mut frames: RowRanges,
    rows: Range<usize>,
) -> Result<Column> {
    frames.map_bounds(|bound| bound - rows.start as u32);
    let (mut batch, _reservation) = sorted.read_rows(rows)?;
    if let Some(filter) = &call.filter {
        let selection = evaluate_predicate(filter, sorted.columns, &batch)?;
        convert_to_indexes(&mut frames, &selection);
        batch = batch.take(&selection);
    }
    let inputs = evaluate_all(list_inputs(call), sorted.columns, &batch)?;
    slide_aggregate(call.function, &call.data_type, &inputs, &frames, sorted.context)
}

fn aggregate_partials(
    call: &AggregateCall,
    sorted: &SortedRows<'_>,
    mut frames: RowRanges,
    pages: Range<usize>,
    page_totals: &mut [Option<Column>],
) -> Result<Column> {
    // Each bound starts a partial aggregate, unless it is the end of the last page.
    let mut bounds = [&frames.starts[..], &frames.ends].concat();
    bounds.extend(pages.clone().map(|page_index| sorted.get_page_rows(page_index).start as u32));
    bounds.sort();
    bounds.dedup();
    let partial_call = create_partial_call(call);
    let mut partials = Vec::new();
    for page_index in pages {
        let rows = sorted.get_page_rows(page_index);
        let [first, end] = [rows.start, rows.end]
            .map(|row| bounds.partition_point(|&bound| (bound as usize) < row));
        let compute_partials = || {
            let mut groups = Vec::with_capacity(rows.len());
            let ends = bounds[first + 1..end].iter().map(|&bound| bound as usize).chain([rows.end]);
            (0..).zip(ends).for_each(|(group, end)| groups.resize(end - rows.start, group));
            let mut state = GroupStates::new([&partial_call], true, sorted.context);
            state.add_chunk(
                &groups,
                end - first,
                sorted.columns,
                &sorted.read_page(page_index)?,
            )?;
            Result::Ok(Arc::unwrap_or_clone(state.finish(end - first)?.remove(0)))
        };
        partials.push(match &mut page_totals[page_index] {
            _ if end - first > 1 => compute_partials()?,
            Some(total) => total.clone(),
            total => total.insert(compute_partials()?).clone(),
        });
    }
    convert_to_indexes(&mut frames, &bounds);
    let partials = Column::concatenate(&partials);
    let inputs = Batch { row_count: partials.len(), columns: vec![Arc::new(partials)] };
    let function = call.function.get_merge_function();
    let totals = slide_aggregate(function, &call.data_type, &inputs, &frames, sorted.context)?;
    if call.function != AggregateFunction::Count || totals.nulls.is_none() {
        return Ok(totals);
    }
    let counts = totals
        .iter()
        .map(|total| total.as_integer().or_else(|| total.as_numeric()?.to_i64()).unwrap_or(0));
    Ok(build_counts(counts.collect(), &call.data_type))
}

/// Replaces each bound by the number of the ascending `rows` that precede it.
fn convert_to_indexes(frames: &mut RowRanges, rows: &[u32]) {
    let mut index = 0;
    frames.map_bounds(|bound| {
        while index > 0 && rows[index - 1] >= bound {
            index -= 1;
        }
        while index < rows.len() && rows[index] < bound {
            index += 1;
        }
        index as u32
    });
}

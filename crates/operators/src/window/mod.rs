//! Window functions.

mod buckets;
mod frame;
mod frame_aggregate;
mod functions;
mod rows;
mod runs;
mod selection;
mod sliding;
mod streaming;
mod top_rows;
mod totals;

use std::sync::Arc;

use buckets::{find_bucket_source, stream_buckets};
use cutwise_algebra::{Ranking, Window, WindowFunction};
use cutwise_types::{Column, ColumnData, Result, Value};
use frame::Page;
use rows::SortedRows;
pub(crate) use selection::{Selection, drop_unread_columns, find_filtered_window};
pub(crate) use streaming::find_window_source;
use top_rows::{RankLimit, stream_top_rows};

use crate::LocalContext;
use crate::join::select_nearest;
use crate::ordered::Outcome;
use crate::sort::{ColumnOrder, GroupSorter, KeyColumns};
use crate::stream::{Flow, Input, Sink, emit_batch, emit_long_chunks, try_continue};

/// The working memory of one call: bounds, frames, and prefix sums or stack states.
const WORKING_BYTES_PER_ROW: usize = 96;

/// The batches may be longer than a chunk.
pub(crate) fn stream_window(
    window: &Window,
    input: Input<'_>,
    selection: Option<&Selection>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    match stream_buckets(window, input, selection, context, sink)? {
        Some(flow) => Ok(flow),
        None => evaluate_window(window, input, selection, context, sink),
    }
}

/// Whether `window` outputs rows while it reads its input.
pub(crate) fn has_ordered_input(window: &Window, context: &LocalContext) -> bool {
    use WindowFunction::{DenseRank, Rank, RowNumber};
    let mut functions = window.calls.iter().map(|(_, call)| &call.function);
    let may_limit_ranks =
        functions.all(|function| matches!(function, RowNumber | Rank | DenseRank));
    streaming::can_stream(window, context)
        || find_bucket_source(window, Input::Plan(&window.input), may_limit_ranks, context)
            .is_some()
}

/// As [`stream_window`], for all partitions at once.
fn evaluate_window(
    window: &Window,
    input: Input<'_>,
    selection: Option<&Selection>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let predicate = selection.map(|selection| &selection.predicate);
    let limit = predicate.and_then(|predicate| RankLimit::find(window, predicate));
    let aggregation = totals::find_partition_aggregation(window);
    let mut emitted_time = None;
    if aggregation.is_none() && limit.is_none() {
        match streaming::stream_in_order(window, input, selection, context, sink)? {
            Outcome::Finished(flow) => return Ok(flow),
            Outcome::Abandoned(time) => emitted_time = time,
        }
    }
    let sink = &mut |rows| match selection {
        Some(selection) => emit_long_chunks(rows, context, &mut |rows| {
            emit_batch(selection.apply(rows, None)?, sink)
        }),
        None => sink(rows),
    };
    if let Some(aggregation) = aggregation {
        return totals::stream_totals(&aggregation, input, context, sink);
    }
    if let Some(time) = emitted_time {
        return streaming::resume_window(window, time, sink, |window, sink| {
            stream_sorted(window, input, None, context, sink)
        });
    }
    let ranking =
        limit.and(predicate).and_then(|predicate| Ranking::from_window(window, predicate));
    stream_sorted(window, select_nearest(input, ranking.as_ref()), limit, context, sink)
}

/// Sorts each partition. Rows beyond `limit` may be left out.
fn stream_sorted(
    window: &Window,
    input: Input<'_>,
    limit: Option<RankLimit>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let mut columns = KeyColumns::new(input.get_column_ids());
    let mut order = Vec::from_iter(
        window.partition_by.iter().map(|key| ColumnOrder::ascending(columns.add_key(key))),
    );
    let keys = window.order_by.iter().chain(&window.tie_breakers);
    order.extend(keys.map(|key| ColumnOrder::new(columns.add_key(&key.expr), key)));
    let (partition_keys, sort_keys) = order.split_at(window.partition_by.len());
    let reads_peers = window.calls.iter().any(|(_, call)| call.reads_peers());
    let peer_keys = if reads_peers { &sort_keys[..window.order_by.len()] } else { &[] };

    let mut sorter =
        GroupSorter::new(columns.count_columns(), &order, partition_keys.len(), context);
    let mut add_rows = |rows| sorter.add_rows(columns.append_keys(rows)?);
    match limit {
        Some(limit) => stream_top_rows(window, limit, input, context, &mut add_rows)?,
        None => _ = input.stream(context, &[], &mut |chunk| add_rows(chunk).map(Flow::Continue))?,
    }
    sorter.finish(&mut |sorter| {
        emit_results(
            window,
            &SortedRows::new(sorter, &columns, partition_keys, peer_keys, context)?,
            sink,
        )
    })
}

fn emit_results(window: &Window, sorted: &SortedRows<'_>, sink: &mut Sink<'_>) -> Result<Flow> {
    let context = sorted.context;
    let mut page_totals = vec![vec![None; sorted.count_pages()]; window.calls.len()];
    for page_index in 0..sorted.count_pages() {
        let mut output = sorted.read_page(page_index)?;
        let working_bytes = WORKING_BYTES_PER_ROW * output.row_count;
        let mut reservation = context.reserve_memory(working_bytes)?;
        let page = Page::new(sorted, page_index, window.order_by.first());
        for ((_, call), totals) in window.calls.iter().zip(&mut page_totals) {
            context.check_cancellation()?;
            let results = functions::compute_call(call, &page, totals)?;
            let byte_count = reservation.get_byte_count() + estimate_result_bytes(&results);
            context.resize_reservation(&mut reservation, byte_count)?;
            output.columns.push(Arc::new(results));
        }
        drop(page);
        reservation.shrink(working_bytes);
        try_continue!(sink(output));
    }
    Ok(Flow::Continue(()))
}

/// Consecutive rows with one frame share their array, which counts once.
fn estimate_result_bytes(results: &Column) -> usize {
    let ColumnData::Generic(values) = &results.data else { return results.estimate_bytes() };
    let runs = values.chunk_by(|left, right| {
        matches!((left, right), (Value::Array(left), Value::Array(right)) if Arc::ptr_eq(left, right))
    });
    runs.map(|run| run[0].estimate_bytes() + size_of_val(&run[1..])).sum()
}

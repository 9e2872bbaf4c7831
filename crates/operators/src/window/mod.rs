//! Window functions.

mod frame;
mod sliding;

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{Window, WindowCall, WindowFunction};
use cutwise_types::{Batch, Column, Error, Result, SqlState, Value};
use frame::{Runs, SortedRows};

use crate::LocalContext;
use crate::relation::evaluate_all;
use crate::sort::{SortColumn, evaluate_sort_keys, sort_rows};
use crate::stream::Input;

/// The working memory of one call: sort entries, runs, frames, stack states and results.
const WORKING_BYTES_PER_ROW: usize = 144;
const INVALID_NTILE_ARGUMENT: SqlState = SqlState(*b"22014");
const INVALID_NTH_VALUE_ARGUMENT: SqlState = SqlState(*b"22016");

pub(crate) fn execute_window(
    window: &Window,
    input: Input<'_>,
    context: &LocalContext,
) -> Result<Batch> {
    let batch = input.compute(context, &[])?;
    let row_count = batch.row_count;
    let row_bytes = WORKING_BYTES_PER_ROW + size_of::<Value>() * window.calls.len();
    let _reservation =
        context.resources.memory.reserve(2 * batch.estimate_bytes() + row_bytes * row_count)?;

    let columns = input.get_column_ids();
    let partition_keys = evaluate_all(&window.partition_by, &columns, &batch)?;
    let mut keys: Vec<SortColumn> =
        partition_keys.columns.into_iter().map(SortColumn::ascending).collect();
    keys.extend(evaluate_sort_keys(&window.order_by, &columns, &batch)?);
    let order = sort_rows(&keys, &batch.columns, row_count);
    keys.iter_mut().for_each(|key| key.column = Arc::new(key.column.take(&order)));
    let rows = SortedRows {
        columns,
        batch: batch.take(&order),
        partitions: Runs::new(&keys[..window.partition_by.len()], row_count),
        peers: Runs::new(&keys, row_count),
        first_sort_key: keys.into_iter().nth(window.partition_by.len()),
    };

    let mut output = rows.batch.clone();
    for (_, call) in &window.calls {
        context.check_cancellation()?;
        output.columns.push(Arc::new(Column::from_values(compute_call(call, &rows, context)?)));
    }
    Ok(output)
}

fn compute_call(
    call: &WindowCall,
    rows: &SortedRows,
    context: &LocalContext,
) -> Result<Vec<Value>> {
    use WindowFunction::{Aggregate, FirstValue, LastValue, NthValue};
    let arguments = evaluate_all(&call.arguments, &rows.columns, &rows.batch)?;
    match &call.function {
        Aggregate(aggregate) => {
            sliding::aggregate_frames(aggregate, rows, rows.compute_frames(&call.frame)?, context)
        }
        function @ (FirstValue | LastValue | NthValue) => {
            let frames = rows.compute_frames(&call.frame)?.into_iter().enumerate();
            frames
                .map(|(row, frame)| select_frame_value(function, &arguments, row, frame))
                .collect()
        }
        function => (0..rows.batch.row_count)
            .map(|row| compute_positional_value(function, &arguments, rows, row))
            .collect(),
    }
}

fn select_frame_value(
    function: &WindowFunction,
    arguments: &Batch,
    row: usize,
    mut frame: Range<usize>,
) -> Result<Value> {
    let selected_row = match function {
        WindowFunction::FirstValue => frame.next(),
        WindowFunction::LastValue => frame.next_back(),
        _ => get_positive_argument(
            &arguments.columns[1],
            row,
            "nth_value",
            INVALID_NTH_VALUE_ARGUMENT,
        )?
        .and_then(|position| frame.nth(position - 1)),
    };
    Ok(selected_row.map_or(Value::Null, |row| arguments.columns[0].get_value(row)))
}

/// Computes a function that ignores the frame.
fn compute_positional_value(
    function: &WindowFunction,
    arguments: &Batch,
    rows: &SortedRows,
    row: usize,
) -> Result<Value> {
    let (partition, peers) = (rows.partitions.get_rows(row), rows.peers.get_rows(row));
    let to_ordinal = |index: usize| Value::Integer(index as i64 + 1);
    let to_ratio = |count: usize, total: usize| Value::Float(count as f64 / total.max(1) as f64);
    Ok(match function {
        WindowFunction::RowNumber => to_ordinal(row - partition.start),
        WindowFunction::Rank => to_ordinal(peers.start - partition.start),
        WindowFunction::DenseRank => {
            to_ordinal(rows.peers.get_index(row) - rows.peers.get_index(partition.start))
        }
        WindowFunction::PercentRank => to_ratio(peers.start - partition.start, partition.len() - 1),
        WindowFunction::CumeDist => to_ratio(peers.end - partition.start, partition.len()),
        WindowFunction::Ntile => get_positive_argument(
            &arguments.columns[0],
            partition.start,
            "ntile",
            INVALID_NTILE_ARGUMENT,
        )?
        .map(|tile_count| find_tile(row - partition.start, partition.len(), tile_count))
        .map_or(Value::Null, to_ordinal),
        _ => {
            let get_argument = |index: usize| Some(arguments.columns.get(index)?.get_value(row));
            let Some(offset) = get_argument(1).map_or(Some(1), |offset| offset.as_integer()) else {
                return Ok(Value::Null);
            };
            let offset =
                if *function == WindowFunction::Lag { offset.saturating_neg() } else { offset };
            match row.checked_add_signed(offset as isize).filter(|row| partition.contains(row)) {
                Some(row) => arguments.columns[0].get_value(row),
                None => get_argument(2).unwrap_or(Value::Null),
            }
        }
    })
}

/// The first `row_count % tile_count` tiles have one more row than the others.
fn find_tile(index: usize, row_count: usize, tile_count: usize) -> usize {
    let (small_length, large_count) = (row_count / tile_count, row_count % tile_count);
    match index.checked_sub(large_count * (small_length + 1)) {
        Some(later_index) => large_count + later_index / small_length,
        None => index / (small_length + 1),
    }
}

fn get_positive_argument(
    column: &Column,
    row: usize,
    function_name: &str,
    state: SqlState,
) -> Result<Option<usize>> {
    match column.get_value(row).as_integer() {
        Some(..=0) => {
            Err(Error::new(state, format!("argument of {function_name} must be greater than zero")))
        }
        argument => Ok(argument.map(|argument| argument as usize)),
    }
}

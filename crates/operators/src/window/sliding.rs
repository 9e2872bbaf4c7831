//! Aggregates over window frames, in amortized constant time per row.
//!
//! The frame is a queue made of two stacks. That needs only an associative merge, so nothing is
//! ever subtracted, and sums keep the scale, the infinities and the NaNs of exactly their rows.

use std::cmp::Ordering;
use std::ops::Range;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::evaluate_predicate;
use cutwise_types::{Batch, Error, Result, Value};

use super::frame::SortedRows;
use crate::LocalContext;
use crate::aggregate::{ExactSum, compute_ordered, list_inputs, update_extremum};
use crate::relation::evaluate_all;

pub(super) fn aggregate_frames(
    call: &AggregateCall,
    rows: &SortedRows,
    mut frames: Vec<Range<usize>>,
    context: &LocalContext,
) -> Result<Vec<Value>> {
    if call.is_distinct || !call.order_by.is_empty() {
        return Err(Error::unsupported("DISTINCT or ORDER BY in a window function's arguments"));
    }
    let mut batch = rows.batch.clone();
    if let Some(filter) = &call.filter {
        let selection = evaluate_predicate(filter, &rows.columns, &batch)?;
        let count_before = |bound: usize| selection.partition_point(|&row| (row as usize) < bound);
        frames
            .iter_mut()
            .for_each(|frame| *frame = count_before(frame.start)..count_before(frame.end));
        batch = batch.take(&selection);
    }
    let inputs = evaluate_all(list_inputs(call), &rows.columns, &batch)?;
    let get_value = |row: usize| inputs.columns[0].get_value(row);
    let finish_sum = |sum: ExactSum| sum.into_value(&call.data_type);
    match call.function {
        AggregateFunction::Count => {
            let count_row =
                |row| Ok(i64::from(!inputs.columns.iter().any(|input| input.is_null(row))));
            let add_counts = |total: &mut i64, count: &i64| {
                *total += count;
                Ok(())
            };
            let finish = |count: i64| match call.data_type.is_integer() {
                true => Ok(Value::Integer(count)),
                false => Ok(Value::Numeric(count.into())),
            };
            slide_frames(&frames, 0, count_row, add_counts, finish)
        }
        AggregateFunction::Sum => {
            let get_addend = |row| ExactSum::from_value(get_value(row));
            slide_frames(&frames, ExactSum::Empty, get_addend, ExactSum::merge, finish_sum)
        }
        function @ (AggregateFunction::Min | AggregateFunction::Max) => {
            let direction =
                if function == AggregateFunction::Min { Ordering::Less } else { Ordering::Greater };
            let merge = |extremum: &mut Value, value: &Value| {
                update_extremum(extremum, value, direction);
                Ok(())
            };
            slide_frames(&frames, Value::Null, |row| Ok(get_value(row)), merge, Ok)
        }
        _ => collect_frames(call, &inputs, &frames, context),
    }
}

/// `merge` is associative and commutative, with `identity` as its identity.
fn slide_frames<State: Clone>(
    frames: &[Range<usize>],
    identity: State,
    get_row_state: impl Fn(usize) -> Result<State>,
    merge: impl Fn(&mut State, &State) -> Result<()>,
    finish: impl Fn(State) -> Result<Value>,
) -> Result<Vec<Value>> {
    // `front[n]` covers the `n` rows before `back_rows`, and `back` covers `back_rows`.
    let mut front = vec![identity.clone()];
    let (mut back, mut back_rows) = (identity.clone(), 0..0);
    let mut results = Vec::with_capacity(frames.len());
    for equal_frames in frames.chunk_by(|left, right| left == right) {
        let frame = &equal_frames[0];
        if frame.start > back_rows.start || frame.end < back_rows.end {
            front.truncate(1);
            (back, back_rows) = (identity.clone(), frame.end..frame.end);
        }
        let front_count = back_rows.start - frame.start;
        while front.len() <= front_count {
            let mut state = get_row_state(back_rows.start - front.len())?;
            merge(&mut state, &front[front.len() - 1])?;
            front.push(state);
        }
        for row in std::mem::replace(&mut back_rows.end, frame.end)..frame.end {
            merge(&mut back, &get_row_state(row)?)?;
        }
        let mut state = front[front_count].clone();
        merge(&mut state, &back)?;
        results.resize(results.len() + equal_frames.len(), finish(state)?);
    }
    Ok(results)
}

/// For `array_agg` and `string_agg`, whose results are as large as their frames.
fn collect_frames(
    call: &AggregateCall,
    inputs: &Batch,
    frames: &[Range<usize>],
    context: &LocalContext,
) -> Result<Vec<Value>> {
    let mut reservation = context.resources.memory.create_reservation();
    let mut results = Vec::with_capacity(frames.len());
    for equal_frames in frames.chunk_by(|left, right| left == right) {
        context.check_cancellation()?;
        let rows: Vec<u32> = equal_frames[0].clone().map(|row| row as u32).collect();
        let result = compute_ordered(call, inputs, &rows)?;
        reservation.grow(result.estimate_bytes())?;
        results.resize(results.len() + equal_frames.len(), result);
    }
    Ok(results)
}

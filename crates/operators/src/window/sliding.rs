//! Aggregates over frames of rows in memory, in amortized constant time per frame.
//!
//! Counts, and sums that fit a machine integer, are differences of prefix sums. Otherwise the frame
//! is a queue made of two stacks. That needs only an associative merge, so nothing is subtracted,
//! and sums keep the scale, the infinities and the NaNs of exactly their rows.

use std::cmp::Ordering;
use std::ops::{Add, Sub};

use cutwise_algebra::AggregateFunction;
use cutwise_types::simd::{find_min_max, fold_slice, map_pairs, map_slice, test_any};
use cutwise_types::{
    Batch, Column, ColumnData, DataType, ExactFloat, NULL_INDEX, Result, Value, decompose_float,
    is_negative_zero,
};

use super::frame::RowRanges;
use crate::LocalContext;
use crate::aggregate::{ExactSum, GroupFold, ListFold, build_counts};
use crate::keys::compare_representations;
use crate::sort::rank_values;

/// `inputs` has the arguments of `function`.
pub(super) fn slide_aggregate(
    function: AggregateFunction,
    data_type: &DataType,
    inputs: &Batch,
    frames: &RowRanges,
    context: &LocalContext,
) -> Result<Column> {
    let argument = inputs.columns.first();
    let count_values = || match argument.and_then(|values| values.nulls.as_ref()) {
        Some(nulls) => sum_frames(nulls.iter().map(|is_null| i64::from(!is_null)), frames),
        None => map_pairs(&frames.starts, &frames.ends, |start, end| i64::from(end - start)),
    };
    match (function, argument) {
        (AggregateFunction::Count, _) => Ok(build_counts(count_values(), data_type)),
        (AggregateFunction::Sum, Some(values)) => {
            let nulls = map_slice(&count_values(), |count| count == 0);
            if let Some(sums) = sum_fixed_point(values, data_type, frames, &nulls) {
                return Ok(Column::new(sums, Some(nulls)));
            }
            let get_addend = |row| ExactSum::from_value(values.get_value(row));
            let sums = slide_frames(frames, ExactSum::Empty, get_addend, ExactSum::merge)?;
            sums.into_iter().map(|sum| sum.into_value(data_type)).collect()
        }
        (AggregateFunction::Min, Some(values)) => select_extrema(values, Ordering::Less, frames),
        (AggregateFunction::Max, Some(values)) => select_extrema(values, Ordering::Greater, frames),
        _ => {
            let mut fold = ListFold::new(function, context);
            let lists = frames.iter().map(|frame| {
                context.check_cancellation()?;
                fold.add_rows(inputs, None, frame)?;
                fold.finish_group()
            });
            lists.collect()
        }
    }
}

/// The sum of any prefix or frame of `addends` must fit `T`.
fn sum_frames<T: Copy + Default + Add<Output = T> + Sub<Output = T>>(
    addends: impl Iterator<Item = T>,
    frames: &RowRanges,
) -> Vec<T> {
    let (mut totals, mut total) = (vec![T::default()], T::default());
    totals.extend(addends.map(|addend| {
        total = total + addend;
        total
    }));
    frames.iter().map(|frame| totals[frame.end] - totals[frame.start]).collect()
}

/// Returns `None` if a sum might not fit. `nulls` marks the frames without a value.
fn sum_fixed_point(
    values: &Column,
    data_type: &DataType,
    frames: &RowRanges,
    nulls: &[bool],
) -> Option<ColumnData> {
    let (integers, scale) = match &values.data {
        ColumnData::Integer(integers) => (integers, 0),
        ColumnData::Decimal { scale, mantissas } => (mantissas, *scale),
        ColumnData::Float(floats) => {
            return sum_floats(&clear_nulls(floats, values), frames, nulls).map(|sums| sums.data);
        }
        _ => return None,
    };
    let integers = clear_nulls(integers, values);
    let (min, max) = find_min_max(&integers)?;
    min.checked_abs()?.max(max).checked_mul(integers.len() as i64)?;
    let mantissas = sum_frames(integers.into_iter(), frames);
    match (data_type, scale) {
        (DataType::BigInt, 0) => Some(ColumnData::Integer(mantissas)),
        (DataType::Numeric(_), _) => Some(ColumnData::Decimal { scale, mantissas }),
        _ => None,
    }
}

/// Returns `values`, which are those of `column`, with zero for NULL.
fn clear_nulls<T: Copy + Default>(values: &[T], column: &Column) -> Vec<T> {
    let Some(nulls) = &column.nulls else { return values.to_vec() };
    map_pairs(values, nulls, |value, is_null| if is_null { T::default() } else { value })
}

/// Adds 128-bit multiples of the smallest unit in the last place.
fn sum_floats(floats: &[f64], frames: &RowRanges, nulls: &[bool]) -> Option<Column> {
    let (unit, max_exponent) = fold_slice(floats, (1024, -1074), |(min, max), value| {
        let exponent = decompose_float(value).1;
        if value == 0.0 { (min, max) } else { (exponent.min(min), exponent.max(max)) }
    });
    let bit_count =
        max_exponent - unit + (f64::MANTISSA_DIGITS + floats.len().checked_ilog2()? + 1) as i32;
    if bit_count >= i128::BITS as i32
        || test_any(floats, |value| !value.is_finite() | is_negative_zero(value))
    {
        return None;
    }
    let multiples = floats.iter().map(|&value| {
        let (mantissa, exponent) = decompose_float(value);
        i128::from(mantissa) << (exponent - unit).max(0)
    });
    Some(build_exact_floats(sum_frames(multiples, frames), unit, nulls.to_vec()))
}

/// Each of `multiples` counts units of two to the power of `unit`.
fn build_exact_floats(multiples: Vec<i128>, unit: i32, nulls: Vec<bool>) -> Column {
    let values = multiples.into_iter().zip(&nulls).map(|(multiple, is_null)| match is_null {
        true => Value::Null,
        false => Value::ExactFloat(ExactFloat::from_small(multiple, unit)),
    });
    Column::new(ColumnData::Generic(values.collect()), Some(nulls))
}

fn select_extrema(values: &Column, direction: Ordering, frames: &RowRanges) -> Result<Column> {
    let (ranks, inversion) = (rank_values(values), -i64::from(direction.is_gt()));
    let has_representations = matches!(values.data, ColumnData::Float(_) | ColumnData::Generic(_));
    // A state is the least rank and its row.
    let identity = (i64::MAX, NULL_INDEX);
    let get_state = |row: usize| {
        Ok(if values.is_null(row) { identity } else { (ranks[row] ^ inversion, row as u32) })
    };
    let merge = |best: &mut (i64, u32), other: &(i64, u32)| {
        let mut is_better = other < best;
        if has_representations && other.0 == best.0 && other.1.max(best.1) != NULL_INDEX {
            let [other, best] = [other.1, best.1].map(|row| values.get_value(row as usize));
            is_better = compare_representations(&other, &best).is_lt();
        }
        *best = std::hint::select_unpredictable(is_better, *other, *best);
        Ok(())
    };
    Ok(values
        .take_or_null(&map_slice(&slide_frames(frames, identity, get_state, merge)?, |state| {
            state.1
        })))
}

/// `merge` is associative and commutative, with `identity` as its identity.
fn slide_frames<State: Clone>(
    frames: &RowRanges,
    identity: State,
    get_row_state: impl Fn(usize) -> Result<State>,
    merge: impl Fn(&mut State, &State) -> Result<()>,
) -> Result<Vec<State>> {
    // `front[n]` covers the `n` rows before `back_rows`, and `back` covers `back_rows`.
    let mut front = vec![identity.clone()];
    let (mut back, mut back_rows) = (identity.clone(), 0..0);
    let mut results = Vec::with_capacity(frames.starts.len());
    for frame in frames.iter() {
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
        results.push(state);
    }
    Ok(results)
}

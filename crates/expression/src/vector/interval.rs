//! Kernels for intervals without months, which are held as their lengths in microseconds.

use cutwise_types::simd::map_slice;
use cutwise_types::{ColumnData, DataType, MICROSECONDS_PER_DAY};

use super::arithmetic::{SMALL_LIMIT, check_range, compute_integers, round_small_float};
use super::datum::{Datum, Primitives, map_checked};
use crate::Function::{Add, Divide, Multiply, Subtract};
use crate::scalar::Call;

/// Computes an operator whose result is an interval.
pub fn compute_intervals(call: &Call<'_>, left: &Datum, right: &Datum) -> Option<ColumnData> {
    use DataType::{Double, Interval, Time, Timestamp, TimestampTz};
    let operator = call.function;
    let (has_days, lengths) = match (call.get_argument_type(0), operator, call.get_argument_type(1))
    {
        (minuend @ (Timestamp | TimestampTz | Time), Subtract, subtrahend)
            if minuend == subtrahend =>
        {
            (
                *minuend != Time,
                compute_integers(operator, &left.as_integers()?, &right.as_integers()?)?,
            )
        }
        (Interval, Add | Subtract, Interval) => (
            false,
            compute_integers(operator, &left.as_time_lengths()?, &right.as_time_lengths()?)?,
        ),
        (Interval, Multiply | Divide, Double) => {
            (false, scale_times(left, right, operator == Divide)?)
        }
        (Double, Multiply, Interval) => (false, scale_times(right, left, false)?),
        _ => return None,
    };
    Some(ColumnData::Interval { has_days, lengths })
}

fn scale_times(intervals: &Datum, factors: &Datum, is_division: bool) -> Option<Vec<i64>> {
    let times = match intervals.as_time_lengths()? {
        Primitives::Scalar(length) => Primitives::Scalar(length as f64),
        Primitives::Vector(lengths) => {
            Primitives::Vector(map_slice(&lengths, |length| length as f64).into())
        }
    };
    times.zip_checked(&factors.as_floats()?, move |time, factor| {
        let result = if is_division { time / factor } else { time * factor };
        let is_small = result.abs() < SMALL_LIMIT as f64;
        (round_small_float(result), !is_small)
    })
}

/// Adds or subtracts a column of intervals, where every day has 24 hours.
pub fn shift_by_intervals(call: &Call<'_>, left: &Datum, right: &Datum) -> Option<ColumnData> {
    if call.get_argument_type(0) != call.result_type {
        return None;
    }
    let ColumnData::Interval { lengths, .. } = &right.as_column()?.data else { return None };
    let lengths = Primitives::Vector(lengths.into());
    check_range(compute_integers(call.function, &left.as_integers()?, &lengths)?, call.result_type)
}

/// Computes the field `epoch`. A double is rounded in the steps of PostgreSQL's `date_part`.
pub fn extract_epochs(intervals: &ColumnData, result_type: &DataType) -> Option<ColumnData> {
    let &ColumnData::Interval { has_days, ref lengths } = intervals else { return None };
    if *result_type != DataType::Double {
        return Some(ColumnData::Decimal { scale: 6, mantissas: lengths.clone() });
    }
    let day = MICROSECONDS_PER_DAY as f64;
    let seconds = map_checked(lengths, move |length| {
        let days = if has_days { (length as f64 / day).trunc() } else { 0.0 };
        // Adding zero turns -0 into 0.
        let seconds = (length as f64 - days * day) / 1e6 + 86_400.0 * days + 0.0;
        (seconds, length.unsigned_abs() >= SMALL_LIMIT)
    });
    seconds.map(ColumnData::Float)
}

//! Kernels for arithmetic on integers, decimals, floats and datetimes.

use cutwise_types::calendar::{MAX_DATE, MIN_DATE, MIN_TIMESTAMP};
use cutwise_types::{ColumnData, DataType};

use super::datum::{Datum, Primitives, align_decimals, map_checked};
use crate::scalar::Call;
use crate::{Function, MathFunction};

pub fn compute_binary(call: &Call<'_>, left: &Datum, right: &Datum) -> Option<ColumnData> {
    let operator = call.function;
    let right_integers = match call.result_type {
        DataType::Numeric(_) => return compute_decimals(operator, left, right),
        DataType::Double => return compute_floats(operator, left, right, |result| result),
        DataType::Real => {
            return compute_floats(operator, left, right, |result| f64::from(result as f32));
        }
        DataType::SmallInt | DataType::Integer | DataType::BigInt | DataType::Date => {
            right.as_integers()?
        }
        DataType::Timestamp | DataType::TimestampTz
            if *call.get_argument_type(0) != DataType::Date =>
        {
            let interval =
                right.as_scalar()?.as_interval().filter(|interval| interval.months == 0)?;
            Primitives::Scalar(interval.get_total_microseconds().try_into().ok()?)
        }
        _ => return None,
    };
    check_range(
        compute_integers(operator, &left.as_integers()?, &right_integers)?,
        call.result_type,
    )
}

pub fn compute_unary(call: &Call<'_>, data: &ColumnData) -> Option<ColumnData> {
    use MathFunction::{Abs, Ceil, Floor, Round, Sqrt, Trunc};
    let map_integers = |values: &[i64]| match call.function {
        Function::Negate => map_checked(values, i64::overflowing_neg),
        Function::Math(Abs) => map_checked(values, i64::overflowing_abs),
        _ => None,
    };
    Some(match data {
        ColumnData::Integer(values) => check_range(map_integers(values)?, call.result_type)?,
        ColumnData::Decimal { scale, mantissas } => {
            ColumnData::Decimal { scale: *scale, mantissas: map_integers(mantissas)? }
        }
        ColumnData::Float(values) => ColumnData::Float(match call.function {
            Function::Negate => values.iter().map(|value| -value).collect(),
            Function::Math(Abs) => values.iter().map(|value| value.abs()).collect(),
            Function::Math(Ceil) => values.iter().map(|value| value.ceil()).collect(),
            Function::Math(Floor) => values.iter().map(|value| value.floor()).collect(),
            Function::Math(Round) => values.iter().map(|value| value.round_ties_even()).collect(),
            Function::Math(Trunc) => values.iter().map(|value| value.trunc()).collect(),
            Function::Math(Sqrt) => map_checked(values, |value| (value.sqrt(), value < 0.0))?,
            _ => return None,
        }),
        _ => return None,
    })
}

/// Returns `None` unless `data_type` can represent all `values`.
pub fn check_range(values: Vec<i64>, data_type: &DataType) -> Option<ColumnData> {
    let range = match data_type {
        DataType::BigInt => return Some(ColumnData::Integer(values)),
        DataType::Date => MIN_DATE..=MAX_DATE,
        DataType::Timestamp | DataType::TimestampTz => MIN_TIMESTAMP..=i64::MAX,
        _ => data_type.get_integer_range(),
    };
    values.iter().all(|value| range.contains(value)).then_some(ColumnData::Integer(values))
}

fn compute_integers<'a>(
    operator: Function,
    left: &Primitives<'a, i64>,
    right: &Primitives<'a, i64>,
) -> Option<Vec<i64>> {
    let flag_failure = |result: Option<i64>| (result.unwrap_or(0), result.is_none());
    match operator {
        Function::Add => left.zip_checked(right, i64::overflowing_add),
        Function::Subtract => left.zip_checked(right, i64::overflowing_sub),
        Function::Multiply => left.zip_checked(right, i64::overflowing_mul),
        Function::Divide => {
            left.zip_checked(right, |left, right| flag_failure(left.checked_div(right)))
        }
        _ => left.zip_checked(right, |left, right| flag_failure(left.checked_rem(right))),
    }
}

fn compute_decimals(operator: Function, left: &Datum, right: &Datum) -> Option<ColumnData> {
    let (left, right, scale) = match operator {
        // The scale of a quotient depends on the values.
        Function::Divide => return None,
        Function::Multiply => {
            let ((left, left_scale), (right, right_scale)) =
                (left.as_decimals()?, right.as_decimals()?);
            (
                left,
                right,
                left_scale
                    .checked_add(right_scale)
                    .filter(|&scale| i32::from(scale) <= cutwise_types::MAX_RESULT_SCALE)?,
            )
        }
        _ => align_decimals(left, right)?,
    };
    Some(ColumnData::Decimal { scale, mantissas: compute_integers(operator, &left, &right)? })
}

fn compute_floats(
    operator: Function,
    left: &Datum,
    right: &Datum,
    round: impl Fn(f64) -> f64,
) -> Option<ColumnData> {
    let (left, right) = (left.as_floats()?, right.as_floats()?);
    let flag_failure = |unrounded: f64, is_zero_allowed: bool| {
        let result = round(unrounded);
        (result, !result.is_finite() | ((result == 0.0) & !is_zero_allowed))
    };
    let results = match operator {
        Function::Add => left.zip_checked(&right, |left, right| flag_failure(left + right, true)),
        Function::Subtract => {
            left.zip_checked(&right, |left, right| flag_failure(left - right, true))
        }
        Function::Multiply => left.zip_checked(&right, |left, right| {
            flag_failure(left * right, (left == 0.0) | (right == 0.0))
        }),
        Function::Divide => {
            left.zip_checked(&right, |left, right| flag_failure(left / right, left == 0.0))
        }
        _ => None,
    };
    results.map(ColumnData::Float)
}

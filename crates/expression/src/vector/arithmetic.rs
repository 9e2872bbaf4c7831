//! Kernels for arithmetic on integers, decimals, floats and datetimes.

use cutwise_types::calendar::{MAX_DATE, MIN_DATE, MIN_TIMESTAMP};
use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{ColumnData, DataType};

use super::datetime::add_constant_interval;
use super::datum::{Datum, Primitives, align_decimals, map_checked};
use super::interval::{compute_intervals, shift_by_intervals};
use crate::scalar::Call;
use crate::scalar::math::get_float_function;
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
        DataType::Timestamp | DataType::TimestampTz => {
            return add_constant_interval(call, left, right)
                .or_else(|| shift_by_intervals(call, left, right));
        }
        DataType::Interval => return compute_intervals(call, left, right),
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
        ColumnData::Interval { has_days, lengths } => {
            ColumnData::Interval { has_days: *has_days, lengths: map_integers(lengths)? }
        }
        ColumnData::Float(values) => ColumnData::Float(match call.function {
            Function::Negate => map_slice(values, |value| -value),
            Function::Math(Abs) => map_slice(values, |value| value.abs()),
            Function::Math(Ceil) => map_slice(values, |value| value.ceil()),
            Function::Math(Floor) => map_slice(values, |value| value.floor()),
            Function::Math(Round) => map_slice(values, |value| value.round_ties_even()),
            Function::Math(Trunc) => map_slice(values, |value| value.trunc()),
            Function::Math(Sqrt) => map_checked(values, |value| (value.sqrt(), value < 0.0))?,
            Function::Math(function) => {
                let compute = get_float_function(function)?;
                let is_zero_allowed =
                    !matches!(function, MathFunction::Exp | MathFunction::Radians);
                let results: Vec<f64> = values.iter().map(|&value| compute(value)).collect();
                let has_failed = test_any(&results, |result| {
                    !result.is_finite() | (result == 0.0) & !is_zero_allowed
                });
                (!has_failed).then_some(results)?
            }
            _ => return None,
        }),
        _ => return None,
    })
}

pub fn compute_binary_math(
    function: MathFunction,
    left: &Datum,
    right: &Datum,
) -> Option<ColumnData> {
    if function == MathFunction::Power {
        let results = left.as_floats()?.zip_checked(&right.as_floats()?, |base, exponent| {
            let power = pxfm::f_pow(base, exponent);
            (power, !power.is_finite() | (power == 0.0) & (base != 0.0))
        });
        return results.map(ColumnData::Float);
    }
    if function == MathFunction::Atan2 {
        let results = left.as_floats()?.zip_with(&right.as_floats()?, pxfm::f_atan2);
        return Some(ColumnData::Float(results));
    }
    let (left, right) = (left.as_integers()?, right.as_integers()?);
    Some(ColumnData::Integer(match function {
        MathFunction::BitAnd => left.zip_with(&right, |left, right| left & right),
        MathFunction::BitOr => left.zip_with(&right, |left, right| left | right),
        MathFunction::BitXor => left.zip_with(&right, |left, right| left ^ right),
        _ => return None,
    }))
}

/// Below this magnitude, a quotient of doubles has the integer part of the exact quotient.
pub const SMALL_LIMIT: u64 = 1 << 51;
/// The doubles within [`SMALL_LIMIT`] of this one are the integers, with consecutive bit patterns.
const ROUNDING_BIAS: f64 = (3 * SMALL_LIMIT) as f64;

/// Rounds ties to even. Unlike a cast, it has a vector form. `value` is below [`SMALL_LIMIT`].
#[inline(always)]
pub fn round_small_float(value: f64) -> i64 {
    (value + ROUNDING_BIAS).to_bits().wrapping_sub(ROUNDING_BIAS.to_bits()) as i64
}

/// Passes each dividend and its truncated quotient to `finish`. `divisor` is positive.
#[inline(always)]
pub fn divide_by_constant(
    dividends: &[i64],
    divisor: i64,
    finish: impl Fn(i64, i64) -> i64,
) -> Vec<i64> {
    if test_any(dividends, |dividend| dividend.unsigned_abs() >= SMALL_LIMIT) {
        return dividends.iter().map(|&dividend| finish(dividend, dividend / divisor)).collect();
    }
    map_slice(dividends, |dividend| {
        finish(dividend, round_small_float((dividend as f64 / divisor as f64).trunc()))
    })
}

/// Returns `None` unless `data_type` can represent all `values`.
pub fn check_range(values: Vec<i64>, data_type: &DataType) -> Option<ColumnData> {
    let range = match data_type {
        DataType::BigInt => return Some(ColumnData::Integer(values)),
        DataType::Date => MIN_DATE..=MAX_DATE,
        DataType::Timestamp | DataType::TimestampTz => MIN_TIMESTAMP..=i64::MAX - 1,
        _ => data_type.get_integer_range(),
    };
    let (min, max) = range.into_inner();
    (!test_any(&values, |value| (value < min) | (value > max)))
        .then_some(ColumnData::Integer(values))
}

pub(super) fn compute_integers<'a>(
    operator: Function,
    left: &Primitives<'a, i64>,
    right: &Primitives<'a, i64>,
) -> Option<Vec<i64>> {
    let flag_failure = |result: Option<i64>| (result.unwrap_or(0), result.is_none());
    if let (Primitives::Vector(dividends), &Primitives::Scalar(divisor @ 1..)) = (left, right) {
        match operator {
            Function::Divide => {
                return Some(divide_by_constant(dividends, divisor, |_, quotient| quotient));
            }
            Function::Modulo => {
                return Some(divide_by_constant(dividends, divisor, |dividend, quotient| {
                    dividend - quotient * divisor
                }));
            }
            _ => {}
        }
    }
    let is_narrow = |values: &Primitives<'_, i64>| match values {
        Primitives::Scalar(value) => i32::try_from(*value).is_ok(),
        Primitives::Vector(values) => !test_any(values, |value| i32::try_from(value).is_err()),
    };
    // The overflow flag of the hardware has no vector form, but these tests of the signs do.
    match operator {
        Function::Add => left.zip_checked(right, |left, right| {
            let sum = left.wrapping_add(right);
            (sum, (left ^ sum) & (right ^ sum) < 0)
        }),
        Function::Subtract => left.zip_checked(right, |left, right| {
            let difference = left.wrapping_sub(right);
            (difference, (left ^ right) & (left ^ difference) < 0)
        }),
        Function::Multiply if is_narrow(left) && is_narrow(right) => {
            Some(left.zip_with(right, i64::wrapping_mul))
        }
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

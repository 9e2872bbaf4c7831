//! The operators `+`, `-`, `*`, `/` and `%`, with PostgreSQL's overflow checks.

use cutwise_types::calendar::{
    CivilDate, MAX_DATE, MIN_DATE, build_timestamp, create_range_error, split_timestamp,
};
use cutwise_types::{
    DataType, Error, Interval, MICROSECONDS_PER_DAY, Numeric, Result, SqlState, Value,
    create_float_overflow_error,
};

use super::Call;
use super::cast::{convert_to_exact_float, convert_to_numeric, round_to_integer};
use crate::Function::{self, Add, Divide, Multiply, Subtract};

pub fn apply_operator(call: &Call<'_>, left: &Value, right: &Value) -> Result<Value> {
    let (operator, result_type) = (call.function, call.result_type);
    match (left, right, result_type) {
        (Value::Numeric(left), Value::Numeric(right), DataType::Numeric(_)) => {
            compute_numeric(operator, left, right)
        }
        (.., DataType::Numeric(_)) => {
            let left = convert_to_numeric(left, call.get_argument_type(0))?;
            compute_numeric(operator, &left, &convert_to_numeric(right, call.get_argument_type(1))?)
        }
        (.., DataType::ExactFloat) => compute_exact_float(operator, left, right),
        (Value::Integer(left), Value::Integer(right), DataType::Interval)
            if *call.get_argument_type(0) == DataType::Time =>
        {
            Ok(Value::Interval(Interval { microseconds: left - right, ..Interval::default() }))
        }
        (Value::Integer(left), Value::Integer(right), DataType::Timestamp) => {
            let is_date_first = *call.get_argument_type(0) == DataType::Date;
            let (days, time) = if is_date_first { (left, right) } else { (right, left) };
            build_timestamp(*days, *time).map(Value::Integer)
        }
        (Value::Integer(time), Value::Interval(interval), DataType::Time)
        | (Value::Interval(interval), Value::Integer(time), DataType::Time) => {
            let shift = interval.microseconds % MICROSECONDS_PER_DAY;
            let time = if operator == Subtract { time - shift } else { time + shift };
            Ok(Value::Integer(time.rem_euclid(MICROSECONDS_PER_DAY)))
        }
        (Value::Integer(left), Value::Integer(right), DataType::Interval) => {
            let difference = i128::from(*left) - i128::from(*right);
            let day = i128::from(MICROSECONDS_PER_DAY);
            Interval::from_wide_fields(0, difference / day, difference % day).map(Value::Interval)
        }
        (Value::Integer(left), Value::Integer(right), _) => {
            check_integer(compute_integer(operator, *left, *right)?, result_type)
        }
        (Value::Float(left), Value::Float(right), _) => {
            compute_float(operator, *left, *right, result_type)
        }
        (Value::Interval(left), Value::Interval(right), _) => {
            combine_intervals(operator, *left, *right).map(Value::Interval)
        }
        (Value::Interval(interval), Value::Float(factor), _)
        | (Value::Float(factor), Value::Interval(interval), _) => {
            scale_interval(operator, *interval, *factor).map(Value::Interval)
        }
        (Value::Integer(datetime), Value::Interval(interval), _)
        | (Value::Interval(interval), Value::Integer(datetime), _) => {
            let is_date =
                call.arguments.iter().any(|argument| *argument.get_type() == DataType::Date);
            let timestamp = if is_date { build_timestamp(*datetime, 0)? } else { *datetime };
            add_interval(timestamp, combine_intervals(operator, Interval::default(), *interval)?)
                .map(Value::Integer)
        }
        _ => Err(call.create_mismatch_error(&[left, right])),
    }
}

pub fn negate_value(call: &Call<'_>, value: &Value) -> Result<Value> {
    match value {
        Value::Integer(value) => check_integer(value.checked_neg(), call.result_type),
        Value::Float(value) => Ok(Value::Float(-value)),
        Value::Numeric(value) => Ok(Value::Numeric(-value)),
        Value::ExactFloat(value) => Ok(Value::ExactFloat(-value)),
        Value::Interval(value) => {
            combine_intervals(Subtract, Interval::default(), *value).map(Value::Interval)
        }
        _ => Err(call.create_mismatch_error(&[value])),
    }
}

/// `result` is `None` if it overflowed 64 bits.
pub fn check_integer(result: Option<i64>, data_type: &DataType) -> Result<Value> {
    match (result, data_type) {
        (Some(days @ MIN_DATE..=MAX_DATE), DataType::Date) => Ok(Value::Integer(days)),
        (_, DataType::Date) => Err(create_range_error("date")),
        (Some(result), _) if data_type.get_integer_range().contains(&result) => {
            Ok(Value::Integer(result))
        }
        _ => Err(Error::out_of_range(data_type)),
    }
}

/// Rounds to `data_type`, and rejects an infinity or zero that the operands do not explain.
pub fn check_float(
    result: f64,
    data_type: &DataType,
    is_infinity_allowed: bool,
    is_zero_allowed: bool,
) -> Result<Value> {
    let result = if *data_type == DataType::Real { f64::from(result as f32) } else { result };
    if result.is_infinite() && !is_infinity_allowed {
        return Err(create_float_overflow_error());
    }
    if result == 0.0 && !is_zero_allowed {
        return Err(Error::new(SqlState::OUT_OF_RANGE, "value out of range: underflow"));
    }
    Ok(Value::Float(if result.is_nan() { f64::NAN } else { result }))
}

fn compute_integer(operator: Function, left: i64, right: i64) -> Result<Option<i64>> {
    Ok(match operator {
        Add => left.checked_add(right),
        Subtract => left.checked_sub(right),
        Multiply => left.checked_mul(right),
        _ if right == 0 => return Err(Error::division_by_zero()),
        Divide => left.checked_div(right),
        _ => Some(left.wrapping_rem(right)),
    })
}

fn compute_float(operator: Function, left: f64, right: f64, data_type: &DataType) -> Result<Value> {
    let (result, is_zero_allowed) = match operator {
        Add => (left + right, true),
        Subtract => (left - right, true),
        Multiply => (left * right, left == 0.0 || right == 0.0),
        _ if right == 0.0 && !left.is_nan() => return Err(Error::division_by_zero()),
        _ => (left / right, left == 0.0 || right.is_infinite()),
    };
    check_float(result, data_type, left.is_infinite() || right.is_infinite(), is_zero_allowed)
}

fn compute_numeric(operator: Function, left: &Numeric, right: &Numeric) -> Result<Value> {
    let result = match operator {
        Add => left + right,
        Subtract => left - right,
        Multiply => left * right,
        Divide => left.divide(right)?,
        _ => left.compute_remainder(right)?,
    };
    result.check_limits().map(Value::Numeric)
}

fn compute_exact_float(operator: Function, left: &Value, right: &Value) -> Result<Value> {
    // A sum times a row count stands for repeated terms, so it keeps the sign of -0.
    let has_row_count =
        [left, right].iter().any(|factor| matches!(factor, Value::Integer(_) | Value::Numeric(_)));
    let (left, right) = (convert_to_exact_float(left)?, convert_to_exact_float(right)?);
    Ok(Value::ExactFloat(match operator {
        Add => &left + &right,
        Subtract => &left - &right,
        Multiply if has_row_count && (left.is_negative_zero() || right.is_negative_zero()) => {
            cutwise_types::ExactFloat::NEGATIVE_ZERO
        }
        Multiply => &left * &right,
        _ => return Err(Error::internal(format!("operator {operator} has no exact result"))),
    }))
}

fn combine_intervals(operator: Function, left: Interval, right: Interval) -> Result<Interval> {
    let combine =
        |left: i128, right: i128| if operator == Subtract { left - right } else { left + right };
    Interval::from_wide_fields(
        combine(left.months.into(), right.months.into()),
        combine(left.days.into(), right.days.into()),
        combine(left.microseconds.into(), right.microseconds.into()),
    )
}

/// Scales each field, and carries fractional months into days and fractional days into time. The
/// carries are rounded to six decimals, as PostgreSQL's are.
pub fn scale_interval(operator: Function, interval: Interval, factor: f64) -> Result<Interval> {
    const SECONDS_PER_DAY: f64 = 86_400.0;
    if operator == Divide && factor == 0.0 {
        return Err(Error::division_by_zero());
    }
    let scale = |field: f64| if operator == Divide { field / factor } else { field * factor };
    let round_carry = |carry: f64| (carry * 1e6).round_ties_even() / 1e6;
    let (months, days) = (scale(interval.months.into()), scale(interval.days.into()));
    let carried_days = round_carry(months.fract() * 30.0);
    let carried_seconds =
        round_carry((days.fract() + carried_days - carried_days.trunc()) * SECONDS_PER_DAY);
    let days = days.trunc() + carried_days.trunc() + (carried_seconds / SECONDS_PER_DAY).trunc();
    let microseconds =
        scale(interval.microseconds as f64) + carried_seconds % SECONDS_PER_DAY * 1e6;
    let convert = |field: f64| round_to_integer(field).map_or(i128::MAX, i128::from);
    Interval::from_wide_fields(convert(months.trunc()), convert(days), convert(microseconds))
}

/// Adds months, then days, then time. A day beyond the end of the new month becomes its last day.
pub fn add_interval(timestamp: i64, interval: Interval) -> Result<i64> {
    let (mut days, time) = split_timestamp(timestamp);
    if interval.months != 0 {
        days = add_months(days, interval.months.into());
    }
    let (extra_days, extra_time) = split_timestamp(interval.microseconds);
    build_timestamp(days + i64::from(interval.days) + extra_days, time + extra_time)
}

#[inline]
pub fn add_months(days: i64, months: i64) -> i64 {
    let mut date = CivilDate::from_days(days);
    date.month += months;
    if date.day > 28 {
        date.day = date.day.min(date.count_days_in_month());
    }
    date.to_days()
}

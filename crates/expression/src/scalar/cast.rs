//! Conversions between types.

use cutwise_types::calendar::{Infinity, build_timestamp, split_timestamp};
use cutwise_types::{
    DataType, Error, ExactFloat, FloatFormat, Interval, Numeric, Result, SmallNumeric, SqlState,
    TimeZone, Value, format_value_in_zone, parse_value, parse_value_in_zone, truncate_text,
};

use super::arithmetic::{check_float, check_integer};

/// Converts `value` by the rules of an explicit cast. `zone` is that of a `TIMESTAMPTZ`.
pub fn cast_value(
    value: &Value,
    source: &DataType,
    target: &DataType,
    zone: &TimeZone,
) -> Result<Value> {
    use DataType::{
        Array, Boolean, Date, Double, Real, Text, Time, Timestamp, TimestampTz, Varchar,
    };
    let create_error =
        || Error::new(SqlState::CANNOT_COERCE, format!("cannot cast type {source} to {target}"));
    if target.is_text() {
        zone.check_output(value, source)?;
    }
    Ok(match (value, target) {
        (Value::Null, _) | (Value::Text(_), Text | Varchar(None)) => value.clone(),
        (_, Text | Varchar(None)) => convert_to_text(value, source, zone).into(),
        (_, Varchar(Some(length))) => {
            truncate_text(&convert_to_text(value, source, zone), *length as usize).into()
        }
        (Value::Text(text), Array(_)) => {
            let base_type = target.strip_modifiers();
            cast_value(&parse_value_in_zone(text, &base_type, zone)?, &base_type, target, zone)?
        }
        (Value::Text(text), _) => parse_value_in_zone(text, target, zone)?,
        (Value::Array(elements), Array(target)) => {
            let source = source.get_element_type().ok_or_else(create_error)?;
            Value::Array(
                elements
                    .iter()
                    .map(|element| cast_value(element, source, target, zone))
                    .collect::<Result<_>>()?,
            )
        }
        (Value::Integer(value), _)
            if let Some(infinity) = Infinity::from_integer(*value, source) =>
        {
            if *target == Time {
                Value::Null
            } else {
                Value::Integer(infinity.to_integer(target))
            }
        }
        (Value::Integer(timestamp), Date | Time | Timestamp) if *source == TimestampTz => {
            cast_value(
                &Value::Integer(zone.convert_to_local(*timestamp)?),
                &Timestamp,
                target,
                zone,
            )?
        }
        (Value::Integer(local), TimestampTz) if *source != TimestampTz => {
            let local = if *source == Date { build_timestamp(*local, 0)? } else { *local };
            Value::Integer(zone.convert_to_utc(local)?)
        }
        (Value::Integer(microseconds) | Value::Interval(Interval { microseconds, .. }), Time)
            if *source != Time =>
        {
            Value::Integer(split_timestamp(*microseconds).1)
        }
        (&Value::Integer(microseconds), DataType::Interval) => {
            Value::Interval(Interval { microseconds, ..Interval::default() })
        }
        (Value::Integer(days), Timestamp) if *source == Date => {
            Value::Integer(build_timestamp(*days, 0)?)
        }
        (Value::Integer(timestamp), Date) if *source != Date => {
            Value::Integer(split_timestamp(*timestamp).0)
        }
        (Value::Integer(_), Date | Timestamp | TimestampTz) => value.clone(),
        (Value::Integer(value), Boolean) => Value::Boolean(*value != 0),
        (Value::Integer(value), Real) => Value::Float((*value as f32).into()),
        (Value::Integer(value), Double) => Value::Float(*value as f64),
        (Value::Float(value), Real | Double) => {
            check_float(*value, target, value.is_infinite(), *value == 0.0)?
        }
        (Value::Numeric(value), Real) => {
            check_float(value.round_to_float(FloatFormat::REAL), target, false, value.is_zero())?
        }
        (Value::Numeric(value), Double) => {
            check_float(value.to_f64(), target, false, value.is_zero())?
        }
        (Value::ExactFloat(value), Real) => Value::Float(value.round(FloatFormat::REAL)?),
        (Value::ExactFloat(value), Double) => Value::Float(value.round(FloatFormat::DOUBLE)?),
        (_, DataType::ExactFloat) => Value::ExactFloat(convert_to_exact_float(value)?),
        (_, DataType::Numeric(modifiers)) => {
            let numeric = convert_to_numeric(value, source)?;
            Value::Numeric(match modifiers {
                Some((precision, scale)) => numeric.fit_precision(*precision, *scale)?,
                None => numeric,
            })
        }
        (&Value::Integer(bits), _) if crate::is_wrapping_cast(source, target) => {
            Value::Integer(match target {
                DataType::Oid => (bits as u32).into(),
                _ => (bits as i32).into(),
            })
        }
        _ if target.is_integer() => check_integer(convert_to_integer(value), target)?,
        _ if source == target => value.clone(),
        _ => return Err(create_error()),
    })
}

/// See [`Function::CheckFinite`](crate::Function::CheckFinite).
pub fn check_finite(value: &Value) -> Result<Value> {
    let is_finite = value.as_float().is_none_or(f64::is_finite)
        && value.as_numeric().is_none_or(|numeric| !numeric.is_infinite())
        && value.as_exact_float().is_none_or(|exact| exact.is_finite());
    let message = "an operand of a factored aggregate is not finite";
    is_finite
        .then(|| value.clone())
        .ok_or_else(|| Error::new(SqlState::FLOATING_POINT_EXCEPTION, message))
}

/// See [`Function::CheckLength`](crate::Function::CheckLength).
pub fn check_length(value: &Value, target: &DataType) -> Result<Value> {
    match (value, target) {
        (Value::Array(elements), DataType::Array(target)) => elements
            .iter()
            .map(|element| check_length(element, target))
            .collect::<Result<_>>()
            .map(Value::Array),
        (Value::Text(text), _) => parse_value(text, target),
        _ => Ok(value.clone()),
    }
}

/// Differs from the output function only in spelling out Booleans.
pub fn convert_to_text(value: &Value, source: &DataType, zone: &TimeZone) -> String {
    value
        .as_boolean()
        .map_or_else(|| format_value_in_zone(value, source, zone), |value| value.to_string())
}

/// Returns `None` on overflow.
fn convert_to_integer(value: &Value) -> Option<i64> {
    match value {
        Value::Boolean(value) => Some((*value).into()),
        Value::Float(value) => round_to_integer(*value),
        Value::Numeric(value) => value.to_i64(),
        _ => value.as_integer(),
    }
}

/// Rounds ties to even. Returns `None` on overflow and for NaN.
pub fn round_to_integer(value: f64) -> Option<i64> {
    (i64::MIN as f64..i64::MAX as f64).contains(&value).then(|| value.round_ties_even() as i64)
}

/// Returns the decimal digits that a float type guarantees, and that a cast to a numeric keeps.
pub fn count_float_digits(data_type: &DataType) -> i32 {
    if *data_type == DataType::Real { 6 } else { 15 }
}

pub fn convert_to_numeric(value: &Value, source: &DataType) -> Result<Numeric> {
    match value {
        Value::Integer(value) => Ok((*value).into()),
        Value::Numeric(value) => Ok(value.clone()),
        Value::Float(value) => {
            let digit_count = count_float_digits(source);
            if let Some(result) = SmallNumeric::from_float(*value, digit_count) {
                return Ok(result.into());
            }
            let precision = digit_count as usize - 1;
            Ok(format!("{value:.precision$e}").parse::<Numeric>()?.trim_scale())
        }
        _ => Err(Error::internal(format!("{value:?} is not a number"))),
    }
}

pub fn convert_to_exact_float(value: &Value) -> Result<ExactFloat> {
    match value {
        Value::ExactFloat(value) => Ok(value.clone()),
        Value::Float(value) => Ok((*value).into()),
        Value::Integer(value) => Ok(ExactFloat::new((*value).into(), 0)),
        Value::Numeric(value) if value.trim_scale().scale == 0 => {
            Ok(ExactFloat::new(value.round(0).mantissa, 0))
        }
        _ => Err(Error::internal(format!("{value:?} is neither a float nor an integer"))),
    }
}

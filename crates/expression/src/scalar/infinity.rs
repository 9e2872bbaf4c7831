//! The results of functions for the dates and timestamps `infinity` and `-infinity`.

use cutwise_types::calendar::{Infinity, TimeUnit, create_range_error};
use cutwise_types::{DataType, Error, Numeric, Result, SqlState, Value};

use super::Call;
use super::extract::{extract_field, extract_float_field};
use crate::{DatetimeFunction, Function, ZonedFunction};

/// Whether `function` computes with a date or timestamp, instead of only comparing or copying it.
pub fn computes_with_time(function: Function) -> bool {
    use Function::{Add, Cast, Datetime, Subtract, Zoned};
    matches!(function, Add | Subtract | Cast | Datetime(_) | Zoned(_))
}

/// Returns `None` if the ordinary implementation of `function` applies to `values`.
pub fn apply_to_infinity(
    function: Function,
    call: &Call<'_>,
    values: &[Value],
) -> Option<Result<Value>> {
    use DatetimeFunction::{Age, DateBin, DatePart, Extract, IsFinite, ToChar};
    use Function::{Cast, Datetime, Zoned};
    if !computes_with_time(function) {
        return None;
    }
    let find_infinity = |(index, value): (usize, &Value)| {
        Some((index, Infinity::from_integer(value.as_integer()?, call.get_argument_type(index))?))
    };
    let (index, infinity) = values.iter().enumerate().find_map(find_infinity)?;
    Some(match function {
        Cast | Zoned(ZonedFunction::Cast | ZonedFunction::GenerateSeries) => return None,
        Datetime(IsFinite) => Ok(Value::Boolean(false)),
        Datetime(ToChar) | Zoned(ZonedFunction::ToChar) => Ok(Value::Null),
        Datetime(Extract | DatePart) | Zoned(ZonedFunction::Extract | ZonedFunction::DatePart) => {
            extract_from_infinity(call, values[0].as_text()?, infinity)
        }
        // PostgreSQL 15 subtracts the internal representation, and returns about 292,000 years.
        Datetime(Age) | Zoned(ZonedFunction::Age) => {
            Err(Error::unsupported("the age of an infinite timestamp"))
        }
        Datetime(DateBin) if index == 2 => Err(create_range_error("origin")),
        _ if call.result_type.is_datetime() => {
            Ok(Value::Integer(infinity.to_integer(call.result_type)))
        }
        _ => {
            let message = format!(
                "cannot subtract infinite values of type {}",
                call.get_argument_type(index)
            );
            Err(Error::new(SqlState::DATETIME_OVERFLOW, message))
        }
    })
}

/// A field that grows with time is infinite, and one that repeats is NULL.
fn extract_from_infinity(call: &Call<'_>, field_name: &str, infinity: Infinity) -> Result<Value> {
    let (is_float, source_type) =
        (*call.result_type == DataType::Double, call.get_argument_type(1));
    if is_float {
        extract_float_field(field_name, &Value::Integer(0), source_type)?;
    } else {
        extract_field(field_name, &Value::Integer(0), source_type)?;
    }
    let name = field_name.to_ascii_lowercase();
    let is_monotonic = matches!(name.as_str(), "epoch" | "isoyear" | "julian")
        || TimeUnit::from_name(&name) >= Some(TimeUnit::Year);
    match infinity {
        _ if !is_monotonic => Ok(Value::Null),
        _ if !is_float => {
            Ok(Value::Numeric(Numeric::from_infinity(infinity == Infinity::Negative)))
        }
        Infinity::Negative => Ok(Value::Float(f64::NEG_INFINITY)),
        Infinity::Positive => Ok(Value::Float(f64::INFINITY)),
    }
}

//! PostgreSQL's text formats, with `DateStyle` `ISO, MDY` and `IntervalStyle` `postgres`.

mod array;
mod datetime;
mod digits;
mod float;
mod interval;

use std::num::IntErrorKind;

pub use self::datetime::write_offset;
pub use self::digits::{write_digits, write_numeric};
use crate::{Column, ColumnData, DataType, Error, Numeric, Result, SqlState, TimeZone, Value};

/// [`parse_value_in_zone`] in UTC.
pub fn parse_value(text: &str, data_type: &DataType) -> Result<Value> {
    parse_value_in_zone(text, data_type, &TimeZone::UTC)
}

/// [`format_value_in_zone`] in UTC.
pub fn format_value(value: &Value, data_type: &DataType) -> String {
    format_value_in_zone(value, data_type, &TimeZone::UTC)
}

/// The input function of `data_type`. It rounds to a declared scale, and rejects a value that
/// exceeds a declared precision or length.
pub fn parse_value_in_zone(text: &str, data_type: &DataType, zone: &TimeZone) -> Result<Value> {
    Ok(match data_type {
        DataType::Boolean => Value::Boolean(parse_boolean(text)?),
        DataType::SmallInt | DataType::Integer | DataType::BigInt | DataType::Oid => {
            Value::Integer(parse_integer(text, data_type)?)
        }
        DataType::Numeric(None) => Value::Numeric(text.parse()?),
        DataType::Numeric(Some((precision, scale))) => {
            Value::Numeric(text.parse::<Numeric>()?.fit_precision(*precision, *scale)?)
        }
        DataType::Real | DataType::Double => Value::Float(float::parse_float(text, data_type)?),
        DataType::ExactFloat => Value::ExactFloat(float::parse_float(text, data_type)?.into()),
        DataType::Text | DataType::Varchar(_) => parse_text(text, data_type)?.into(),
        DataType::Date | DataType::Time | DataType::Timestamp | DataType::TimestampTz => {
            Value::Integer(datetime::parse_datetime(text, data_type, zone)?)
        }
        DataType::Uuid => crate::format_uuid(crate::parse_uuid(text)?).into(),
        DataType::Interval => Value::Interval(interval::parse_interval(text)?),
        DataType::Array(element_type) => array::parse_array(text, element_type, zone)?,
    })
}

/// The output function of `data_type`. NULL, which has no text form, gives `NULL`.
pub fn format_value_in_zone(value: &Value, data_type: &DataType, zone: &TimeZone) -> String {
    collect_text(|output| write_value(output, value, data_type, zone))
}

pub fn collect_text(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut output = Vec::new();
    write(&mut output);
    String::from_utf8(output).expect("output functions write UTF-8")
}

/// Appends the result of [`format_value_in_zone`].
pub fn write_value(output: &mut Vec<u8>, value: &Value, data_type: &DataType, zone: &TimeZone) {
    match value {
        Value::Null => output.extend_from_slice(b"NULL"),
        Value::Boolean(value) => output.push(if *value { b't' } else { b'f' }),
        Value::Integer(value) => write_integer(output, *value, data_type, zone),
        Value::Float(value) => float::write_float(output, *value, *data_type == DataType::Real),
        Value::ExactFloat(value) => float::write_float(output, value.round_to_double(), false),
        Value::Numeric(value) => write_numeric(output, value),
        Value::Text(value) => output.extend_from_slice(value.as_bytes()),
        Value::Interval(value) => output.extend(interval::format_interval(*value).into_bytes()),
        Value::Array(elements) => {
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            output.extend(array::format_array(elements, element_type, zone).into_bytes())
        }
    }
}

/// [`write_value`] for a row that is not NULL.
#[inline]
pub fn write_cell(
    output: &mut Vec<u8>,
    column: &Column,
    row: usize,
    data_type: &DataType,
    zone: &TimeZone,
) {
    match &column.data {
        ColumnData::Integer(values) => write_integer(output, values[row], data_type, zone),
        ColumnData::Float(values) => {
            float::write_float(output, values[row], matches!(data_type, DataType::Real))
        }
        ColumnData::Decimal { scale, mantissas } => {
            digits::write_decimal(output, mantissas[row], *scale)
        }
        ColumnData::Text { dictionary, codes } => {
            output.extend_from_slice(dictionary[codes[row] as usize].as_bytes())
        }
        ColumnData::Boolean(values) => {
            write_value(output, &Value::Boolean(values[row]), data_type, zone)
        }
        ColumnData::Generic(values) => write_value(output, &values[row], data_type, zone),
        ColumnData::Interval { .. } | ColumnData::Array { .. } | ColumnData::FloatTerms(_) => {
            write_value(output, &column.get_value(row), data_type, zone)
        }
    }
}

#[inline]
fn write_integer(output: &mut Vec<u8>, value: i64, data_type: &DataType, zone: &TimeZone) {
    match data_type {
        DataType::Date | DataType::Timestamp | DataType::TimestampTz => {
            datetime::write_datetime(output, value, data_type, zone)
        }
        DataType::Time => datetime::write_time(output, value as u64),
        _ => output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes()),
    }
}

/// Returns the first `character_count` characters, or all of a shorter `text`.
#[inline]
pub fn truncate_text(text: &str, character_count: usize) -> &str {
    match text.as_bytes().get(..character_count) {
        None => text,
        Some(prefix) if prefix.is_ascii() => &text[..character_count],
        _ => text.char_indices().nth(character_count).map_or(text, |(offset, _)| &text[..offset]),
    }
}

fn create_syntax_error(text: &str, data_type: &DataType) -> Error {
    let is_temporal =
        data_type.is_datetime() || matches!(data_type, DataType::Time | DataType::Interval);
    let state =
        if is_temporal { SqlState::INVALID_DATETIME_FORMAT } else { SqlState::INVALID_TEXT };
    Error::new(state, format!("invalid input syntax for type {data_type}: \"{text}\""))
}

fn parse_text<'a>(text: &'a str, data_type: &DataType) -> Result<&'a str> {
    if text.contains('\0') {
        let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
        return Err(Error::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message));
    }
    let DataType::Varchar(Some(max_length)) = data_type else { return Ok(text) };
    let prefix = truncate_text(text, *max_length as usize);
    if text[prefix.len()..].bytes().any(|byte| byte != b' ') {
        let message = format!("value too long for type {data_type}");
        return Err(Error::new(SqlState::STRING_TOO_LONG, message));
    }
    Ok(prefix)
}

fn parse_boolean(text: &str) -> Result<bool> {
    match text.trim_ascii().to_ascii_lowercase().as_str() {
        "t" | "tr" | "tru" | "true" | "y" | "ye" | "yes" | "on" | "1" => Ok(true),
        "f" | "fa" | "fal" | "fals" | "false" | "n" | "no" | "of" | "off" | "0" => Ok(false),
        _ => Err(create_syntax_error(text, &DataType::Boolean)),
    }
}

fn parse_integer(text: &str, data_type: &DataType) -> Result<i64> {
    match text.trim_ascii().parse::<i64>() {
        Ok(value) if data_type.get_integer_range().contains(&value) => Ok(value),
        Ok(value) if *data_type == DataType::Oid && i32::try_from(value).is_ok() => {
            Ok((value as u32).into())
        }
        Err(error) if matches!(error.kind(), IntErrorKind::Empty | IntErrorKind::InvalidDigit) => {
            Err(create_syntax_error(text, data_type))
        }
        _ => Err(Error::new(
            SqlState::OUT_OF_RANGE,
            format!("value \"{text}\" is out of range for type {data_type}"),
        )),
    }
}

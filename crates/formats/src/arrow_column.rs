//! Converts an Arrow array to a column of a declared type.
//!
//! Matching representations are copied in bulk. Any other value is converted through its text, so
//! it follows the same rules and gets the same errors as a CSV field.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::{
    ArrowPrimitiveType, Date32Type, Date64Type, Decimal128Type, Decimal256Type,
    DurationMicrosecondType, DurationMillisecondType, DurationNanosecondType, DurationSecondType,
    Float32Type, Float64Type, Int8Type, Int16Type, Int32Type, Int64Type, IntervalMonthDayNanoType,
    Time32MillisecondType, Time32SecondType, Time64MicrosecondType, Time64NanosecondType,
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType,
    TimestampSecondType, UInt8Type, UInt16Type, UInt32Type, UInt64Type,
};
use arrow_schema::{DataType as ArrowType, IntervalUnit, TimeUnit};
use cutwise_types::calendar::{Infinity, check_date, check_timestamp};
use cutwise_types::{
    Column, ColumnData, ColumnSchema, DataType, Error, Interval, MICROSECONDS_PER_DAY, Result,
    SqlState, Value, parse_value,
};

use crate::copy_decoder::check_value;
use crate::record::Field;
use crate::text_value::TextParser;

/// The missing timestamp or duration of pandas, which some writers store instead of a NULL.
const NOT_A_TIME: i64 = i64::MIN;

/// Rejects an array of another kind than its column, such as numbers for a date. Writers choose an
/// arbitrary type for an array that holds only NULLs.
pub fn check_conversion(array: &dyn Array, column: &ColumnSchema) -> Result<()> {
    if is_convertible(array, &column.data_type) {
        return Ok(());
    }
    let message = format!(
        "column \"{}\" has type {} in the file and {} in the table",
        column.name,
        array.data_type(),
        column.data_type
    );
    Err(Error::new(SqlState::DATATYPE_MISMATCH, message))
}

fn is_convertible(array: &dyn Array, data_type: &DataType) -> bool {
    array.logical_null_count() == array.len()
        || match array.data_type() {
            ArrowType::Utf8 | ArrowType::Binary => true,
            ArrowType::Boolean => *data_type == DataType::Boolean,
            ArrowType::Date32 | ArrowType::Date64 | ArrowType::Timestamp(..) => {
                data_type.is_datetime()
            }
            ArrowType::Time32(_) | ArrowType::Time64(_) => *data_type == DataType::Time,
            ArrowType::Duration(_) | ArrowType::Interval(IntervalUnit::MonthDayNano) => {
                *data_type == DataType::Interval
            }
            ArrowType::Decimal128(..) | ArrowType::Decimal256(..) => data_type.is_number(),
            ArrowType::List(_) => data_type.get_element_type().is_some_and(|element_type| {
                is_convertible(array.as_list::<i32>().values(), element_type)
            }),
            other => (other.is_integer() || other.is_floating()) && data_type.is_number(),
        }
}

/// `array` has passed [`check_conversion`], and follows `preceding_row_count` rows of its file.
pub fn convert_array(
    array: &dyn Array,
    column: &ColumnSchema,
    preceding_row_count: usize,
    parser: &mut TextParser,
) -> Result<Column> {
    let nulls =
        array.logical_nulls().map(|validity| validity.iter().map(|is_valid| !is_valid).collect());
    if (column.is_nullable || array.logical_null_count() == 0)
        && let Some(data) = copy_data(array, &column.data_type)
    {
        return Ok(Column::new(data, nulls));
    }
    (0..array.len())
        .map(|row| {
            parser.position = preceding_row_count + row + 1;
            let value = convert_value(array, row, &column.name, &column.data_type, parser);
            check_value(value, column)
                .map_err(|error| error.add_context(format_args!("row {}", parser.position)))
        })
        .collect()
}

/// Returns `None` if the representations differ or a value is out of range.
fn copy_data(array: &dyn Array, data_type: &DataType) -> Option<ColumnData> {
    Some(match (array.data_type(), data_type) {
        (ArrowType::Float64, DataType::Double) => {
            ColumnData::Float(map_values::<Float64Type, _>(array, Some)?)
        }
        (ArrowType::Float32, DataType::Real | DataType::Double) => {
            ColumnData::Float(map_values::<Float32Type, _>(array, |value| Some(value.into()))?)
        }
        (&ArrowType::Decimal128(_, file_scale), &DataType::Numeric(Some((precision, scale))))
            if i32::from(file_scale) == i32::from(scale) =>
        {
            let limit = 10u128.pow(precision.min(18).into());
            let narrow =
                |mantissa: i128| (mantissa.unsigned_abs() < limit).then_some(mantissa as i64);
            ColumnData::Decimal {
                scale,
                mantissas: map_values::<Decimal128Type, _>(array, narrow)?,
            }
        }
        _ if data_type.is_integer() => {
            let range = data_type.get_integer_range();
            ColumnData::Integer(
                copy_integers(array)
                    .filter(|values| values.iter().all(|value| range.contains(value)))?,
            )
        }
        (ArrowType::Date32, DataType::Date) => {
            ColumnData::Integer(map_values::<Date32Type, _>(array, |days| {
                check_date(days.into()).ok().or_else(|| read_infinity(days.into(), &DataType::Date))
            })?)
        }
        (_, DataType::Date) => {
            let to_days = |value: i64| {
                let is_value =
                    |infinity: &Infinity| infinity.to_integer(&DataType::Timestamp) == value;
                match Infinity::BOTH.into_iter().find(is_value) {
                    Some(infinity) => Some(infinity.to_integer(&DataType::Date)),
                    None => {
                        (value % MICROSECONDS_PER_DAY == 0).then_some(value / MICROSECONDS_PER_DAY)
                    }
                }
            };
            ColumnData::Integer(
                copy_timestamps(array)?.into_iter().map(to_days).collect::<Option<_>>()?,
            )
        }
        (_, DataType::Time) => ColumnData::Integer(copy_times(array)?),
        (_, DataType::Timestamp | DataType::TimestampTz) => {
            ColumnData::Integer(copy_timestamps(array)?)
        }
        _ => return None,
    })
}

fn copy_integers(array: &dyn Array) -> Option<Vec<i64>> {
    fn widen<T: ArrowPrimitiveType<Native: TryInto<i64>>>(array: &dyn Array) -> Option<Vec<i64>> {
        map_values::<T, _>(array, |value| value.try_into().ok())
    }
    match array.data_type() {
        ArrowType::Int8 => widen::<Int8Type>(array),
        ArrowType::Int16 => widen::<Int16Type>(array),
        ArrowType::Int32 => widen::<Int32Type>(array),
        ArrowType::Int64 => widen::<Int64Type>(array),
        ArrowType::UInt8 => widen::<UInt8Type>(array),
        ArrowType::UInt16 => widen::<UInt16Type>(array),
        ArrowType::UInt32 => widen::<UInt32Type>(array),
        ArrowType::UInt64 => widen::<UInt64Type>(array),
        _ => None,
    }
}

/// DuckDB writes `-infinity` as the negated greatest integer. Others use the least one, which in a
/// timestamp could also be [`NOT_A_TIME`].
fn read_infinity(value: i64, data_type: &DataType) -> Option<i64> {
    let [low, high] = Infinity::BOTH.map(|infinity| infinity.to_integer(data_type));
    if value <= -high {
        (value != NOT_A_TIME).then_some(low)
    } else {
        (value == high).then_some(high)
    }
}

/// Returns microseconds. Nanoseconds are rounded to the nearest microsecond.
fn copy_timestamps(array: &dyn Array) -> Option<Vec<i64>> {
    let scale = |value: i64, factor: i64| {
        read_infinity(value, &DataType::Timestamp)
            .or_else(|| check_timestamp(value.checked_mul(factor)?).ok())
    };
    match array.data_type() {
        ArrowType::Date32 => map_values::<Date32Type, _>(array, |days| {
            match read_infinity(days.into(), &DataType::Date) {
                Some(infinity) => scale(infinity.signum() * i64::MAX, 1),
                None => scale(days.into(), MICROSECONDS_PER_DAY),
            }
        }),
        ArrowType::Date64 => map_values::<Date64Type, _>(array, |value| scale(value, 1000)),
        ArrowType::Timestamp(TimeUnit::Second, _) => {
            map_values::<TimestampSecondType, _>(array, |value| scale(value, 1_000_000))
        }
        ArrowType::Timestamp(TimeUnit::Millisecond, _) => {
            map_values::<TimestampMillisecondType, _>(array, |value| scale(value, 1000))
        }
        ArrowType::Timestamp(TimeUnit::Microsecond, _) => {
            map_values::<TimestampMicrosecondType, _>(array, |value| scale(value, 1))
        }
        ArrowType::Timestamp(TimeUnit::Nanosecond, _) => {
            map_values::<TimestampNanosecondType, _>(array, |value| {
                read_infinity(value, &DataType::Timestamp).or_else(|| round_nanoseconds(value))
            })
        }
        _ => None,
    }
}

fn copy_times(array: &dyn Array) -> Option<Vec<i64>> {
    let check_time = |time: i64| (0..=MICROSECONDS_PER_DAY).contains(&time).then_some(time);
    match array.data_type() {
        ArrowType::Time32(TimeUnit::Second) => map_values::<Time32SecondType, _>(array, |value| {
            check_time(1_000_000 * i64::from(value))
        }),
        ArrowType::Time32(TimeUnit::Millisecond) => {
            map_values::<Time32MillisecondType, _>(array, |value| {
                check_time(1000 * i64::from(value))
            })
        }
        ArrowType::Time64(TimeUnit::Microsecond) => {
            map_values::<Time64MicrosecondType, _>(array, check_time)
        }
        ArrowType::Time64(TimeUnit::Nanosecond) => {
            map_values::<Time64NanosecondType, _>(array, |value| {
                check_time(round_nanoseconds(value)?)
            })
        }
        _ => None,
    }
}

fn round_nanoseconds(nanoseconds: i64) -> Option<i64> {
    (nanoseconds != NOT_A_TIME).then_some(nanoseconds.checked_add(500)?.div_euclid(1000))
}

/// A NULL becomes the default value.
fn map_values<T: ArrowPrimitiveType, U: Default>(
    array: &dyn Array,
    map: impl Fn(T::Native) -> Option<U>,
) -> Option<Vec<U>> {
    let mut values = Vec::with_capacity(array.len());
    for value in array.as_primitive::<T>() {
        values.push(value.map_or(Some(U::default()), &map)?);
    }
    Some(values)
}

/// Returns `None` if the value is out of range.
fn convert_interval(array: &dyn Array, row: usize) -> Option<Interval> {
    let ArrowType::Duration(unit) = array.data_type() else {
        let value = array.as_primitive::<IntervalMonthDayNanoType>().value(row);
        let microseconds = round_nanoseconds(value.nanoseconds)?;
        return Some(Interval { months: value.months, days: value.days, microseconds });
    };
    let microseconds = match unit {
        TimeUnit::Second => {
            array.as_primitive::<DurationSecondType>().value(row).checked_mul(1_000_000)?
        }
        TimeUnit::Millisecond => {
            array.as_primitive::<DurationMillisecondType>().value(row).checked_mul(1000)?
        }
        TimeUnit::Microsecond => array.as_primitive::<DurationMicrosecondType>().value(row),
        TimeUnit::Nanosecond => {
            round_nanoseconds(array.as_primitive::<DurationNanosecondType>().value(row))?
        }
    };
    (microseconds != NOT_A_TIME).then_some(Interval { months: 0, days: 0, microseconds })
}

fn convert_value(
    array: &dyn Array,
    row: usize,
    column_name: &str,
    data_type: &DataType,
    parser: &mut TextParser,
) -> Result<Value> {
    if array.is_null(row) || array.data_type().is_null() {
        return Ok(Value::Null);
    }
    let mut parse_bytes = |bytes| {
        parser.parse_text(Field { bytes, is_literal: true }.to_text()?, column_name, data_type)
    };
    let create_range_error = || {
        let message = format!("type {data_type} cannot represent the {} value", array.data_type());
        Error::new(SqlState::DATETIME_OVERFLOW, message)
    };
    match array.data_type() {
        ArrowType::Boolean => Ok(Value::Boolean(array.as_boolean().value(row))),
        ArrowType::Utf8 => parse_bytes(array.as_string::<i32>().value(row).as_bytes()),
        ArrowType::Binary => parse_bytes(array.as_binary::<i32>().value(row)),
        ArrowType::Duration(_) | ArrowType::Interval(_) => {
            convert_interval(array, row).map(Value::Interval).ok_or_else(create_range_error)
        }
        ArrowType::List(_) => {
            let elements = array.as_list::<i32>().value(row);
            let element_type = data_type.get_element_type().unwrap_or(data_type);
            let values = (0..elements.len())
                .map(|index| convert_value(&elements, index, column_name, element_type, parser));
            values.collect::<Result<_>>().map(Value::Array)
        }
        ArrowType::Date32
        | ArrowType::Date64
        | ArrowType::Time32(_)
        | ArrowType::Time64(_)
        | ArrowType::Timestamp(..) => match copy_data(&array.slice(row, 1), data_type) {
            Some(data) => Ok(Column::new(data, None).get_value(0)),
            None => Err(create_range_error()),
        },
        ArrowType::Float32 if *data_type == DataType::Double => {
            Ok(Value::Float(array.as_primitive::<Float32Type>().value(row).into()))
        }
        _ => convert_number(&format_number(array, row), array.data_type(), data_type),
    }
}

/// Writes every digit of a whole number, whose shortest form would be padded with zeros.
fn format_float(value: impl Into<f64> + Copy + ToString) -> String {
    let double: f64 = value.into();
    if double.fract() == 0.0 { format!("{double:.0}") } else { value.to_string() }
}

fn format_number(array: &dyn Array, row: usize) -> String {
    match array.data_type() {
        ArrowType::Float32 => format_float(array.as_primitive::<Float32Type>().value(row)),
        ArrowType::Float64 => format_float(array.as_primitive::<Float64Type>().value(row)),
        ArrowType::Decimal128(..) => array.as_primitive::<Decimal128Type>().value_as_string(row),
        ArrowType::Decimal256(..) => array.as_primitive::<Decimal256Type>().value_as_string(row),
        _ => arrow_array::downcast_integer_array!(
            array => array.value(row).to_string(),
            other => unreachable!("check_conversion accepted the type {other}")
        ),
    }
}

/// A float is rounded to a declared scale, but an exact number must keep its nonzero digits.
fn convert_number(text: &str, file_type: &ArrowType, data_type: &DataType) -> Result<Value> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction_length = fraction.trim_end_matches('0').len();
    match *data_type {
        DataType::Numeric(Some((_, scale)))
            if !file_type.is_floating() && fraction_length > scale.into() =>
        {
            let message = format!("{text} has more decimal places than type {data_type}");
            Err(Error::new(SqlState::OUT_OF_RANGE, message))
        }
        _ if data_type.is_integer() && fraction_length == 0 => parse_value(whole, data_type),
        _ => parse_value(text, data_type),
    }
}

//! The functions of `TIMESTAMPTZ` in a session time zone other than UTC.

use cutwise_types::calendar::build_timestamp;
use cutwise_types::{Interval, Result, TimeZone, Value};

use super::arithmetic::add_interval;
use super::array::generate_series;
use super::datetime::{apply_datetime, compute_age, truncate_in_zone};
use super::datetime_format::format_with_template;
use super::datetime_template::parse_with_template;
use super::{Call, cast_value};
use crate::DatetimeFunction;
use crate::ZonedFunction::{self, *};

pub fn apply_zoned(
    function: ZonedFunction,
    call: &Call<'_>,
    values: &[Value],
    zone: &TimeZone,
) -> Result<Value> {
    use Value::{Integer, Text};
    match (function, values) {
        (Cast, [value]) => cast_value(value, call.get_argument_type(0), call.result_type, zone),
        (Add, [Integer(timestamp), Value::Interval(interval)]) => {
            add_interval_in_zone(*timestamp, *interval, zone).map(Integer)
        }
        (Extract | DatePart, [field @ Text(name), Integer(timestamp)]) => {
            let name = name.to_ascii_lowercase();
            let source =
                if name == "epoch" { *timestamp } else { zone.convert_to_local(*timestamp)? };
            let local_values = [field.clone(), Integer(source)];
            match (function, extract_from_offset(&name, zone.get_offset_seconds(*timestamp))) {
                (Extract, Some(number)) => Ok(Value::Numeric(number.into())),
                (_, Some(number)) => Ok(Value::Float(number as f64)),
                (Extract, None) => apply_datetime(DatetimeFunction::Extract, call, &local_values),
                (_, None) => apply_datetime(DatetimeFunction::DatePart, call, &local_values),
            }
        }
        (DateTrunc, [Text(unit), Integer(timestamp)]) => {
            truncate_in_zone(unit, *timestamp, zone).map(Integer)
        }
        (Age, [Integer(end), Integer(start)]) => {
            compute_age(*end, *start, zone).map(Value::Interval)
        }
        (ToChar, [value, Text(template)]) => {
            format_with_template(value, call.get_argument_type(0), template, Some(zone))
        }
        (FromText, [Text(text), Text(template)]) => {
            let (days, time, offset) = parse_with_template(text, template)?;
            match offset {
                Some(offset) => build_timestamp(days, time - offset),
                None => zone.convert_to_utc(build_timestamp(days, time)?),
            }
            .map(Integer)
        }
        (GenerateSeries, [start, stop, step]) => generate_series(call, start, stop, step, zone),
        _ => Err(call.create_mismatch_error(values)),
    }
}

/// Adds the months and then the days in local time, and the remainder in elapsed time.
pub fn add_interval_in_zone(
    mut timestamp: i64,
    interval: Interval,
    zone: &TimeZone,
) -> Result<i64> {
    let (Interval { months, days, microseconds }, zero) = (interval, Interval::default());
    for part in [Interval { months, ..zero }, Interval { days, ..zero }] {
        if part != zero {
            timestamp =
                zone.convert_to_utc(add_interval(zone.convert_to_local(timestamp)?, part)?)?;
        }
    }
    add_interval(timestamp, Interval { microseconds, ..zero })
}

fn extract_from_offset(field_name: &str, offset_seconds: i64) -> Option<i64> {
    match field_name {
        "timezone" => Some(offset_seconds),
        "timezone_hour" => Some(offset_seconds / 3600),
        "timezone_minute" => Some(offset_seconds / 60 % 60),
        _ => None,
    }
}

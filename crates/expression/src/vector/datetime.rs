//! Kernels that bucket timestamps.

use cutwise_types::calendar::{
    MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MICROSECONDS_PER_SECOND, TimeUnit,
};
use cutwise_types::{ColumnData, DataType, MICROSECONDS_PER_DAY, TimeZone, Value};

use super::arithmetic::check_range;
use super::datum::Datum;
use crate::DatetimeFunction::{self, DateBin, DatePart, DateTrunc, Extract};
use crate::scalar::Call;
use crate::{Function, ZonedFunction};

pub fn compute_datetime(
    function: DatetimeFunction,
    call: &Call<'_>,
    inputs: &[Datum],
) -> Option<ColumnData> {
    let ColumnData::Integer(timestamps) = &inputs.get(1)?.as_column()?.data else { return None };
    if let (
        DateBin,
        [Datum::Scalar(Value::Interval(stride)), _, Datum::Scalar(Value::Integer(origin))],
    ) = (function, inputs)
    {
        let width = i64::try_from(stride.get_total_microseconds())
            .ok()
            .filter(|&width| width > 0 && stride.months == 0)?;
        return check_range(bin_timestamps(timestamps, width, *origin)?, call.result_type);
    }
    let unit_name = get_timestamp_unit_name(call)?;
    if function == Extract && unit_name == "epoch" {
        return Some(ColumnData::Decimal { scale: 6, mantissas: timestamps.clone() });
    }
    // Each arm has a constant width, so that the compiler replaces the division.
    let truncated = match (function, TimeUnit::from_name(&unit_name)?) {
        (DateTrunc, TimeUnit::Second) => bin_timestamps(timestamps, MICROSECONDS_PER_SECOND, 0),
        (DateTrunc, TimeUnit::Minute) => bin_timestamps(timestamps, MICROSECONDS_PER_MINUTE, 0),
        (DateTrunc, TimeUnit::Hour) => bin_timestamps(timestamps, MICROSECONDS_PER_HOUR, 0),
        (DateTrunc, TimeUnit::Day) => bin_timestamps(timestamps, MICROSECONDS_PER_DAY, 0),
        (_, TimeUnit::Minute) => {
            return Some(extract_field::<MICROSECONDS_PER_MINUTE, 60>(function, timestamps));
        }
        (_, TimeUnit::Hour) => {
            return Some(extract_field::<MICROSECONDS_PER_HOUR, 24>(function, timestamps));
        }
        _ => None,
    };
    truncated.map(ColumnData::Integer)
}

/// Numbers the local days or hours of `timestamps`, if the result of `call` depends on nothing else.
pub fn convert_to_periods(call: &Call<'_>, timestamps: &[i64]) -> Option<Vec<i64>> {
    let (unit_name, offset) = match (call.function, call.arguments) {
        (Function::Zoned(function), [first, .., zone_name]) => {
            let unit_name = match function {
                ZonedFunction::Cast if *call.result_type == DataType::Date => "day",
                ZonedFunction::Extract | ZonedFunction::DatePart | ZonedFunction::DateTrunc => {
                    first.as_literal()?.as_text()?
                }
                _ => return None,
            };
            let zone = TimeZone::from_specification(zone_name.as_literal()?.as_text()?).ok()?;
            let range = *timestamps.iter().min()?..=*timestamps.iter().max()?;
            (unit_name.to_ascii_lowercase(), zone.find_constant_offset(range)?)
        }
        _ => (get_timestamp_unit_name(call)?, 0),
    };
    let local_timestamps = timestamps.iter().map(|timestamp| timestamp.saturating_add(offset));
    let is_day_field = matches!(unit_name.as_str(), "dow" | "isodow" | "doy" | "isoyear");
    match if is_day_field { TimeUnit::Day } else { TimeUnit::from_name(&unit_name)? } {
        TimeUnit::Hour => {
            Some(local_timestamps.map(|local| local.div_euclid(MICROSECONDS_PER_HOUR)).collect())
        }
        unit if unit < TimeUnit::Hour => None,
        _ => Some(local_timestamps.map(|local| local.div_euclid(MICROSECONDS_PER_DAY)).collect()),
    }
}

/// The literal unit of a call that truncates a timestamp or extracts a field from one.
fn get_timestamp_unit_name(call: &Call<'_>) -> Option<String> {
    let (Function::Datetime(Extract | DatePart | DateTrunc), [unit, source]) =
        (call.function, call.arguments)
    else {
        return None;
    };
    let is_timestamp = matches!(source.get_type(), DataType::Timestamp | DataType::TimestampTz);
    unit.as_literal()?.as_text().filter(|_| is_timestamp).map(str::to_ascii_lowercase)
}

#[inline(always)]
fn bin_timestamps(timestamps: &[i64], width: i64, origin: i64) -> Option<Vec<i64>> {
    let mut bins = timestamps.to_vec();
    for timestamp in &mut bins {
        *timestamp = timestamp.checked_sub(timestamp.checked_sub(origin)?.rem_euclid(width))?;
    }
    Some(bins)
}

fn extract_field<const WIDTH: i64, const PERIOD: i64>(
    function: DatetimeFunction,
    timestamps: &[i64],
) -> ColumnData {
    let fields = timestamps.iter().map(|timestamp| timestamp.rem_euclid(WIDTH * PERIOD) / WIDTH);
    match function {
        Extract => ColumnData::Decimal { scale: 0, mantissas: fields.collect() },
        _ => ColumnData::Float(fields.map(|field| field as f64).collect()),
    }
}

//! Date, timestamp and interval functions.

use cutwise_types::calendar::{
    CivilDate, Infinity, MICROSECONDS_PER_MINUTE, build_timestamp, create_range_error,
    split_timestamp,
};
use cutwise_types::{
    DataType, Error, Interval, MICROSECONDS_PER_DAY, Result, SqlState, TimeZone, Value,
};

use super::Call;
use super::cast::round_to_integer;
use super::datetime_format::format_with_template;
use super::datetime_template::parse_with_template;
use super::extract::{extract_field, extract_float_field, truncate_interval, truncate_timestamp};
use crate::DatetimeFunction::{self, *};

pub fn apply_datetime(
    function: DatetimeFunction,
    call: &Call<'_>,
    values: &[Value],
) -> Result<Value> {
    use Value::{Float, Integer, Text};
    Ok(match (function, values) {
        (Extract, [Text(field), value]) => {
            Value::Numeric(extract_field(field, value, call.get_argument_type(1))?)
        }
        (DatePart, [Text(field), value]) => {
            Float(extract_float_field(field, value, call.get_argument_type(1))?)
        }
        (DateTrunc, [Text(unit), Value::Interval(interval)]) => {
            Value::Interval(truncate_interval(unit, *interval)?)
        }
        (DateTrunc, [Text(unit), Integer(timestamp)]) => {
            Integer(truncate_timestamp(unit, *timestamp)?)
        }
        (DateTrunc, [Text(unit), Integer(timestamp), Text(zone)]) => {
            Integer(truncate_in_zone(unit, *timestamp, &TimeZone::from_name(zone)?)?)
        }
        (DateBin, [Value::Interval(stride), Integer(timestamp), Integer(origin)]) => {
            Integer(find_bin(*stride, *timestamp, *origin)?)
        }
        (Age, [Integer(end), Integer(start)]) => {
            Value::Interval(compute_age(*end, *start, &TimeZone::UTC)?)
        }
        (AtTimeZone, [zone, Integer(timestamp)]) => {
            Integer(convert_zone(zone, *timestamp, *call.result_type == DataType::Timestamp)?)
        }
        (MakeDate, [Integer(year), Integer(month), Integer(day)]) => {
            Integer(make_date(*year, *month, *day)?)
        }
        (
            MakeTimestamp,
            [
                Integer(year),
                Integer(month),
                Integer(day),
                Integer(hour),
                Integer(minute),
                Float(second),
                zone @ ..,
            ],
        ) => {
            let local = build_timestamp(
                make_date(*year, *month, *day)?,
                make_time(*hour, *minute, *second)?,
            )?;
            Integer(zone.first().map_or(Ok(local), |zone| convert_zone(zone, local, false))?)
        }
        (MakeTime, [Integer(hour), Integer(minute), Float(second)]) => {
            Integer(make_time(*hour, *minute, *second)?)
        }
        (MakeInterval, _) => Value::Interval(make_interval(values)?),
        (JustifyDays | JustifyHours | JustifyInterval, [Value::Interval(interval)]) => {
            Value::Interval(justify_interval(function, *interval)?)
        }
        (IsFinite, [_]) => Value::Boolean(true),
        (FromEpoch, [Float(seconds)]) => Integer(convert_from_epoch(*seconds)?),

        (ToChar, [value, Text(template)]) => {
            format_with_template(value, call.get_argument_type(0), template, None)?
        }
        (FromText, [Text(text), Text(template)]) => {
            let (days, time, offset) = parse_with_template(text, template)?;
            Integer(if *call.result_type == DataType::Date {
                days
            } else {
                build_timestamp(days, time - offset.unwrap_or(0))?
            })
        }
        _ => return Err(call.create_mismatch_error(values)),
    })
}

/// Truncation to less than a day keeps the offset of `timestamp`, also in a repeated hour.
pub fn truncate_in_zone(unit_name: &str, timestamp: i64, zone: &TimeZone) -> Result<i64> {
    let local = zone.convert_to_local(timestamp)?;
    let truncated = truncate_timestamp(unit_name, local)?;
    let noon = MICROSECONDS_PER_DAY / 2;
    let is_time_unit = truncate_timestamp(unit_name, noon)? == noon;
    if is_time_unit { Ok(timestamp - (local - truncated)) } else { zone.convert_to_utc(truncated) }
}

fn find_bin(stride: Interval, timestamp: i64, origin: i64) -> Result<i64> {
    if stride.months != 0 {
        return Err(Error::unsupported("a date_bin stride that contains months or years"));
    }
    let width = i64::try_from(stride.get_total_microseconds())
        .map_err(|_| create_range_error("interval"))?;
    if width <= 0 {
        return Err(Error::new(SqlState::DATETIME_OVERFLOW, "stride must be greater than zero"));
    }
    let bin = timestamp
        .checked_sub(origin)
        .and_then(|offset| timestamp.checked_sub(offset.rem_euclid(width)));
    build_timestamp(0, bin.ok_or_else(|| create_range_error("interval"))?)
}

/// Subtracts field by field, borrowing the length of the earlier timestamp's month.
pub fn compute_age(end: i64, start: i64, zone: &TimeZone) -> Result<Interval> {
    let (later_days, later_time) = split_timestamp(zone.convert_to_local(end.max(start))?);
    let (earlier_days, earlier_time) = split_timestamp(zone.convert_to_local(end.min(start))?);
    let (later, earlier) = (CivilDate::from_days(later_days), CivilDate::from_days(earlier_days));
    let (borrowed_days, time) = split_timestamp(later_time - earlier_time);
    let mut days = later.day - earlier.day + borrowed_days;
    let mut months = 12 * (later.year - earlier.year) + later.month - earlier.month;
    if days < 0 {
        days += earlier.count_days_in_month();
        months -= 1;
    }
    let apply_sign = |field: i64| i128::from(if end < start { -field } else { field });
    Interval::from_wide_fields(apply_sign(months), apply_sign(days), apply_sign(time))
}

/// `zone` is a name or an interval east of UTC.
fn convert_zone(zone: &Value, timestamp: i64, is_to_local: bool) -> Result<i64> {
    match zone {
        Value::Text(name) if is_to_local => TimeZone::from_name(name)?.convert_to_local(timestamp),
        Value::Text(name) => TimeZone::from_name(name)?.convert_to_utc(timestamp),
        Value::Interval(Interval { months: 0, days: 0, microseconds }) => {
            let offset = microseconds - microseconds % 1_000_000;
            let shifted = if is_to_local {
                timestamp.checked_add(offset)
            } else {
                timestamp.checked_sub(offset)
            };
            build_timestamp(0, shifted.ok_or_else(|| create_range_error("timestamp"))?)
        }
        _ => Err(Error::invalid_parameter("an interval time zone must not include months or days")),
    }
}

/// A negative `year` is BC.
pub fn make_date(year: i64, month: i64, day: i64) -> Result<i64> {
    let days = CivilDate { year: year + i64::from(year < 0), month, day }.to_valid_days();
    days.filter(|_| year != 0)
        .ok_or_else(|| create_range_error(&format!("date {year}-{month:02}-{day:02}")))
}

fn make_time(hour: i64, minute: i64, second: f64) -> Result<i64> {
    let has_valid_fields = hour >= 0 && (0..60).contains(&minute) && (0.0..=60.0).contains(&second);
    has_valid_fields
        .then(|| {
            (60 * hour + minute) * MICROSECONDS_PER_MINUTE + (second * 1e6).round_ties_even() as i64
        })
        .filter(|&time| time <= MICROSECONDS_PER_DAY)
        .ok_or_else(|| create_range_error(&format!("time {hour}:{minute:02}:{second:02}")))
}

fn make_interval(values: &[Value]) -> Result<Interval> {
    let [years, months, weeks, days, hours, minutes] = std::array::from_fn(|index| {
        values.get(index).and_then(Value::as_integer).map_or(0, i128::from)
    });
    let seconds = values.get(6).and_then(Value::as_float).unwrap_or(0.0);
    let microseconds =
        round_to_integer(seconds * 1e6).ok_or_else(|| create_range_error("interval"))?;
    let time =
        (60 * hours + minutes) * i128::from(MICROSECONDS_PER_MINUTE) + i128::from(microseconds);
    Interval::from_wide_fields(12 * years + months, 7 * weeks + days, time)
}

fn justify_interval(function: DatetimeFunction, interval: Interval) -> Result<Interval> {
    let day = i128::from(MICROSECONDS_PER_DAY);
    if function == JustifyHours {
        let total = Interval { months: 0, ..interval }.get_total_microseconds();
        return Interval::from_wide_fields(interval.months.into(), total / day, total % day);
    }
    let kept_time = if function == JustifyDays { interval.microseconds.into() } else { 0 };
    let total = interval.get_total_microseconds() - kept_time;
    Interval::from_wide_fields(total / day / 30, total / day % 30, total % day + kept_time)
}

/// PostgreSQL rounds relative to its own epoch, 2000-01-01.
fn convert_from_epoch(seconds: f64) -> Result<i64> {
    const EPOCH_DAYS: i64 = 10_957;
    if seconds.is_infinite() {
        let infinity = if seconds < 0.0 { Infinity::Negative } else { Infinity::Positive };
        return Ok(infinity.to_integer(&DataType::TimestampTz));
    }
    let microseconds = round_to_integer((seconds - (EPOCH_DAYS * 86_400) as f64) * 1e6);
    build_timestamp(EPOCH_DAYS, microseconds.ok_or_else(|| create_range_error("timestamp"))?)
}

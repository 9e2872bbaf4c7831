//! `extract`, `date_part` and `date_trunc`.

use cutwise_types::calendar::{
    CivilDate, MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MIN_DATE, TimeUnit, build_timestamp,
    split_timestamp,
};
use cutwise_types::{DataType, Error, Interval, MICROSECONDS_PER_DAY, Numeric, Result, Value};

const ZONE_FIELDS: [&str; 3] = ["timezone", "timezone_hour", "timezone_minute"];
const DAY_FIELDS: [&str; 5] = ["dow", "isodow", "doy", "isoyear", "julian"];

/// Monday is 1 and Sunday is 7.
pub fn get_iso_weekday(days: i64) -> i64 {
    (days + 3).rem_euclid(7) + 1
}

pub fn get_day_of_year(days: i64) -> i64 {
    days - CivilDate { month: 1, day: 0, ..CivilDate::from_days(days) }.to_days()
}

/// Returns the ISO 8601 year and week, which are those of the week's Thursday.
pub fn get_iso_week(days: i64) -> (i64, i64) {
    let thursday = days + 4 - get_iso_weekday(days);
    (CivilDate::from_days(thursday).year, (get_day_of_year(thursday) + 6) / 7)
}

/// Numbers periods of `length` years from 1 AD upward and from 1 BC downward, without a zero.
pub fn get_period_number(year: i64, length: i64) -> i64 {
    (year - 1).div_euclid(length) + i64::from(year > 0)
}

pub fn extract_field(field_name: &str, value: &Value, data_type: &DataType) -> Result<Numeric> {
    let name = field_name.to_ascii_lowercase();
    let field = match value {
        Value::Interval(interval) => extract_from_interval(&name, *interval),
        Value::Integer(days) if *data_type == DataType::Date => extract_from_date(&name, *days),
        Value::Integer(time) if *data_type == DataType::Time => match TimeUnit::from_name(&name) {
            Some(unit) => (unit < TimeUnit::Day).then(|| extract_from_time(unit, *time)),
            None => (name == "epoch").then(|| Numeric::new(*time, 6)),
        },
        _ if *data_type == DataType::TimestampTz && ZONE_FIELDS.contains(&&*name) => Some(0.into()),
        _ => value.as_integer().and_then(|timestamp| extract_from_timestamp(&name, timestamp)),
    };
    field.ok_or_else(|| create_unit_error(&name, data_type, DAY_FIELDS.contains(&&*name)))
}

/// Repeats the floating-point steps of PostgreSQL's `date_part`, which round more than once.
pub fn extract_float_field(field_name: &str, value: &Value, data_type: &DataType) -> Result<f64> {
    if let (Value::Integer(days), DataType::Date) = (value, data_type) {
        return extract_float_field(
            field_name,
            &Value::Integer(build_timestamp(*days, 0)?),
            &DataType::Timestamp,
        );
    }
    let field = extract_field(field_name, value, data_type)?;
    let name = field_name.to_ascii_lowercase();
    Ok(match (value, name.as_str(), TimeUnit::from_name(&name)) {
        (.., Some(TimeUnit::Second | TimeUnit::Millisecond)) => {
            let divisor = 10f64.powi(field.scale.into());
            let microseconds = Numeric::new(field.mantissa, 0).to_f64();
            let fraction = microseconds % 1e6;
            (microseconds - fraction) / divisor + fraction / divisor
        }
        (Value::Interval(interval), "epoch", _) => {
            interval.microseconds as f64 / 1e6
                + 365.25 * 86_400.0 * f64::from(interval.months / 12)
                + 30.0 * 86_400.0 * f64::from(interval.months % 12)
                + 86_400.0 * f64::from(interval.days)
        }
        _ => field.to_f64(),
    })
}

fn extract_from_timestamp(name: &str, timestamp: i64) -> Option<Numeric> {
    let (days, time) = split_timestamp(timestamp);
    match (name, TimeUnit::from_name(name)) {
        ("epoch", _) => Some(Numeric::new(timestamp, 6)),
        ("julian", _) => {
            let fraction = Numeric::from(time).divide(&MICROSECONDS_PER_DAY.into()).ok()?;
            Some(&extract_from_date(name, days)? + &fraction)
        }
        (_, Some(unit)) if unit < TimeUnit::Day => Some(extract_from_time(unit, time)),
        _ => extract_from_date(name, days),
    }
}

fn extract_from_time(unit: TimeUnit, microseconds: i64) -> Numeric {
    let within_minute = microseconds % MICROSECONDS_PER_MINUTE;
    match unit {
        TimeUnit::Microsecond => within_minute.into(),
        TimeUnit::Millisecond => Numeric::new(within_minute, 3),
        TimeUnit::Second => Numeric::new(within_minute, 6),
        TimeUnit::Minute => (microseconds / MICROSECONDS_PER_MINUTE % 60).into(),
        _ => (microseconds / MICROSECONDS_PER_HOUR).into(),
    }
}

fn extract_from_date(name: &str, days: i64) -> Option<Numeric> {
    Some(get_date_field(name)?(days).into())
}

/// Returns the function from a day number to the field `name`.
pub fn get_date_field(name: &str) -> Option<fn(i64) -> i64> {
    Some(match name {
        "epoch" => |days| days * 86_400,
        "dow" => |days| get_iso_weekday(days) % 7,
        "isodow" => get_iso_weekday,
        "doy" => get_day_of_year,
        "isoyear" => |days| get_period_number(get_iso_week(days).0, 1),
        "julian" => |days| days - MIN_DATE,
        _ => match TimeUnit::from_name(name)? {
            TimeUnit::Day => |days| CivilDate::from_days(days).day,
            TimeUnit::Week => |days| get_iso_week(days).1,
            TimeUnit::Month => |days| CivilDate::from_days(days).month,
            TimeUnit::Quarter => |days| (CivilDate::from_days(days).month + 2) / 3,
            TimeUnit::Year => |days| get_period_number(CivilDate::from_days(days).year, 1),
            TimeUnit::Decade => |days| CivilDate::from_days(days).year.div_euclid(10),
            TimeUnit::Century => |days| get_period_number(CivilDate::from_days(days).year, 100),
            TimeUnit::Millennium => |days| get_period_number(CivilDate::from_days(days).year, 1000),
            _ => return None,
        },
    })
}

fn extract_from_interval(name: &str, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    if name == "epoch" {
        // A year has 5.25 days more than its twelve 30-day months.
        let year_excess = i128::from(months / 12) * i128::from(MICROSECONDS_PER_DAY) * 21 / 4;
        return Some(Numeric::new(interval.get_total_microseconds() + year_excess, 6));
    }
    Some(match TimeUnit::from_name(name)? {
        TimeUnit::Week => return None,
        TimeUnit::Day => i64::from(interval.days).into(),
        TimeUnit::Month => (months % 12).into(),
        TimeUnit::Quarter => (months % 12 / 3 + 1).into(),
        unit if unit < TimeUnit::Day => extract_from_time(unit, interval.microseconds),
        unit => (months / i64::from(unit.to_interval().months)).into(),
    })
}

pub fn truncate_timestamp(unit_name: &str, timestamp: i64) -> Result<i64> {
    let unit = parse_unit(unit_name, &DataType::Timestamp)?;
    let (days, time) = split_timestamp(timestamp);
    if unit < TimeUnit::Day {
        return Ok(timestamp - time % unit.to_interval().microseconds);
    }
    build_timestamp(truncate_date(unit, days), 0)
}

/// `unit` is at least a day.
#[inline]
pub fn truncate_date(unit: TimeUnit, days: i64) -> i64 {
    match unit {
        TimeUnit::Day => days,
        TimeUnit::Week => days + 1 - get_iso_weekday(days),
        TimeUnit::Month => days + 1 - CivilDate::from_days(days).day,
        _ => {
            let CivilDate { year, month, .. } = CivilDate::from_days(days);
            let first_year = i64::from(unit >= TimeUnit::Century);
            let elapsed_months =
                (12 * (year - first_year) + month - 1).rem_euclid(unit.to_interval().months.into());
            CivilDate { year, month: month - elapsed_months, day: 1 }.to_days()
        }
    }
}

pub fn truncate_interval(unit_name: &str, interval: Interval) -> Result<Interval> {
    let unit = parse_unit(unit_name, &DataType::Interval)?;
    let (Interval { months, microseconds, .. }, length) = (interval, unit.to_interval());
    match unit {
        TimeUnit::Week => Err(create_unit_error(unit_name, &DataType::Interval, true)),
        TimeUnit::Day => Ok(Interval { microseconds: 0, ..interval }),
        _ if unit < TimeUnit::Day => Ok(Interval {
            microseconds: microseconds - microseconds % length.microseconds,
            ..interval
        }),
        _ => Ok(Interval { months: months - months % length.months, ..Interval::default() }),
    }
}

fn parse_unit(unit_name: &str, data_type: &DataType) -> Result<TimeUnit> {
    let name = unit_name.to_ascii_lowercase();
    TimeUnit::from_name(&name).ok_or_else(|| create_unit_error(&name, data_type, false))
}

fn create_unit_error(name: &str, data_type: &DataType, is_known_field: bool) -> Error {
    if is_known_field || ZONE_FIELDS.contains(&name) || TimeUnit::from_name(name).is_some() {
        return Error::unsupported(format_args!("unit \"{name}\" for type {data_type}"));
    }
    Error::invalid_parameter(format!("unit \"{name}\" not recognized for type {data_type}"))
}

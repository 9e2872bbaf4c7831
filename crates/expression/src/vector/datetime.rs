//! Kernels for dates, timestamps and time zones.

use cutwise_types::calendar::{
    MICROSECONDS_PER_HOUR, MICROSECONDS_PER_MINUTE, MIN_TIMESTAMP, TimeUnit,
};
use cutwise_types::simd::{find_min_max, map_pairs, map_slice, test_any};
use cutwise_types::{ColumnData, DataType, MICROSECONDS_PER_DAY, TimeZone, Value};

use super::arithmetic::{SMALL_LIMIT, check_range, round_small_float};
use super::datum::{Datum, map_checked};
use super::interval::extract_epochs;
use crate::scalar::Call;
use crate::scalar::arithmetic::add_months;
use crate::scalar::extract::{get_date_field, truncate_date};
use crate::{DatetimeFunction, Function, ZonedFunction};

pub fn compute_datetime(call: &Call<'_>, inputs: &[Datum]) -> Option<ColumnData> {
    use DatetimeFunction::{AtTimeZone, DateBin, DatePart, DateTrunc, Extract};
    use Function::{Datetime, Zoned};
    let get_text = |index: usize| inputs.get(index)?.as_scalar()?.as_text();
    let get_values = |index: usize| match &inputs.get(index)?.as_column()?.data {
        ColumnData::Integer(values) => Some(&values[..]),
        _ => None,
    };
    let get_unit_name = || get_text(0).map(str::to_ascii_lowercase);
    let get_zone = || TimeZone::from_specification(get_text(inputs.len() - 1)?).ok();
    let results = match (call.function, inputs) {
        (
            Datetime(DateBin),
            [Datum::Scalar(Value::Interval(stride)), _, Datum::Scalar(Value::Integer(origin))],
        ) => {
            let width = i64::try_from(stride.get_total_microseconds())
                .ok()
                .filter(|&width| width > 0 && stride.months == 0)?;
            let offsets = shift_timestamps(get_values(1)?, origin.checked_neg()?)?;
            shift_timestamps(&multiply_all(&count_periods(&offsets, width), width)?, *origin)?
        }
        (Datetime(DateTrunc), [_, _]) => {
            truncate_timestamps(TimeUnit::from_name(&get_unit_name()?)?, get_values(1)?)?
        }
        (Datetime(DateTrunc) | Zoned(ZonedFunction::DateTrunc), _) => {
            let zone = if let Zoned(_) = call.function {
                get_zone()?
            } else {
                TimeZone::from_name(get_text(2)?).ok()?
            };
            let (unit, timestamps) = (TimeUnit::from_name(&get_unit_name()?)?, get_values(1)?);
            let local = zone.convert_all(timestamps, true)?;
            let truncated = truncate_timestamps(unit, &local)?;
            if unit < TimeUnit::Day {
                let offsets = map_pairs(&local, timestamps, |local, timestamp| local - timestamp);
                map_pairs(&truncated, &offsets, |local, offset| local - offset)
            } else {
                zone.convert_all(&truncated, false)?
            }
        }
        (Datetime(Extract | DatePart), [_, Datum::Column(intervals)])
            if *call.get_argument_type(1) == DataType::Interval && get_unit_name()? == "epoch" =>
        {
            return extract_epochs(&intervals.data, call.result_type);
        }
        (Datetime(Extract | DatePart), _) => {
            return extract_fields(call, &get_unit_name()?, get_values(1)?);
        }
        (Zoned(ZonedFunction::Extract | ZonedFunction::DatePart), _) => {
            let name = get_unit_name()?;
            let zone = if name == "epoch" { TimeZone::UTC } else { get_zone()? };
            return extract_fields(call, &name, &zone.convert_all(get_values(1)?, true)?);
        }
        (Datetime(AtTimeZone), _) => TimeZone::from_name(get_text(0)?)
            .ok()?
            .convert_all(get_values(1)?, *call.result_type == DataType::Timestamp)?,
        (Zoned(ZonedFunction::Cast), _) => match (call.get_argument_type(0), call.result_type) {
            (DataType::Timestamp, _) => get_zone()?.convert_all(get_values(0)?, false)?,
            (_, DataType::Timestamp) => get_zone()?.convert_all(get_values(0)?, true)?,
            (_, DataType::Date) => {
                count_periods(&get_zone()?.convert_all(get_values(0)?, true)?, MICROSECONDS_PER_DAY)
            }
            _ => return None,
        },
        (Zoned(ZonedFunction::Add), [_, Datum::Scalar(Value::Interval(interval)), _]) => {
            let (zone, mut timestamps) = (get_zone()?, get_values(0)?.to_vec());
            for (months, days) in [(interval.months, 0), (0, interval.days)]
                .into_iter()
                .filter(|&part| part != (0, 0))
            {
                let local = shift_months(zone.convert_all(&timestamps, true)?, months.into())?;
                let local =
                    shift_timestamps(&local, i64::from(days).checked_mul(MICROSECONDS_PER_DAY)?)?;
                timestamps = zone.convert_all(&local, false)?;
            }
            shift_timestamps(&timestamps, interval.microseconds)?
        }
        _ => return None,
    };
    check_range(results, call.result_type)
}

/// Computes `left + right` or `left - right` for dates or timestamps in UTC.
pub fn add_constant_interval(call: &Call<'_>, left: &Datum, right: &Datum) -> Option<ColumnData> {
    let ColumnData::Integer(values) = &left.as_column()?.data else { return None };
    let interval = right.as_scalar()?.as_interval()?;
    let sign = if call.function == Function::Subtract { -1 } else { 1 };
    let time = i64::from(interval.days)
        .checked_mul(sign * MICROSECONDS_PER_DAY)?
        .checked_add(interval.microseconds.checked_mul(sign)?)?;
    let results = match (call.get_argument_type(0), sign * i64::from(interval.months)) {
        (DataType::Date, months) => shift_timestamps(
            &shift_months(multiply_all(values, MICROSECONDS_PER_DAY)?, months)?,
            time,
        ),
        (_, 0) => shift_timestamps(values, time),
        (_, months) => shift_timestamps(&shift_months(values.clone(), months)?, time),
    };
    check_range(results?, call.result_type)
}

fn shift_months(timestamps: Vec<i64>, months: i64) -> Option<Vec<i64>> {
    if months == 0 {
        return Some(timestamps);
    }
    let day_shifts = map_days(&count_periods(&timestamps, MICROSECONDS_PER_DAY), |days| {
        add_months(days, months) - days
    })?;
    let shifts = multiply_all(&day_shifts, MICROSECONDS_PER_DAY)?;
    let results = map_pairs(&timestamps, &shifts, i64::saturating_add);
    (!test_any(&results, |result| !(MIN_TIMESTAMP..i64::MAX).contains(&result))).then_some(results)
}

fn shift_timestamps(timestamps: &[i64], shift: i64) -> Option<Vec<i64>> {
    map_checked(timestamps, |timestamp| {
        let result = timestamp.wrapping_add(shift);
        (result, (result < timestamp) != (shift < 0))
    })
}

/// `factor` is positive.
fn multiply_all(values: &[i64], factor: i64) -> Option<Vec<i64>> {
    let limit = (i64::MAX / factor) as u64;
    map_checked(values, |value| (value.wrapping_mul(factor), value.unsigned_abs() > limit))
}

/// Divides by the positive `width`, and rounds down.
pub fn count_periods(timestamps: &[i64], width: i64) -> Vec<i64> {
    // Without the factors of two in a second, centuries of timestamps are small.
    let shift = width.trailing_zeros();
    if test_any(timestamps, |timestamp| (timestamp >> shift).unsigned_abs() >= SMALL_LIMIT) {
        return timestamps.iter().map(|timestamp| timestamp.div_euclid(width)).collect();
    }
    let divisor = (width >> shift) as f64;
    map_slice(timestamps, |timestamp| {
        round_small_float(((timestamp >> shift) as f64 / divisor).floor())
    })
}

/// Calls `compute` for each row or for each day of their range, whichever are fewer.
fn map_days(days: &[i64], compute: impl Fn(i64) -> i64) -> Option<Vec<i64>> {
    let (min, max) = find_min_max(days).filter(|&(min, max)| -(1 << 32) < min && max < 1 << 32)?;
    if max - min >= days.len() as i64 {
        return Some(days.iter().map(|&day| compute(day)).collect());
    }
    let table: Vec<i64> = (min..max + 1).map(compute).collect();
    Some(days.iter().map(|&day| table[(day - min) as usize]).collect())
}

fn truncate_timestamps(unit: TimeUnit, timestamps: &[i64]) -> Option<Vec<i64>> {
    let width =
        if unit < TimeUnit::Day { unit.to_interval().microseconds } else { MICROSECONDS_PER_DAY };
    let mut periods = count_periods(timestamps, width);
    if unit > TimeUnit::Day {
        periods = map_days(&periods, |days| truncate_date(unit, days))?;
    }
    multiply_all(&periods, width)
}

fn extract_fields(call: &Call<'_>, name: &str, values: &[i64]) -> Option<ColumnData> {
    let get_remainders = |period| {
        map_pairs(values, &count_periods(values, period), |value, count| {
            value.wrapping_sub(count.wrapping_mul(period))
        })
    };
    let is_float = *call.result_type == DataType::Double;
    let (mantissas, scale) = match (call.get_argument_type(1), name, TimeUnit::from_name(name)) {
        (DataType::Time, ..) | (_, "julian", _) => return None,
        // `date_part` converts a date to a timestamp, which may overflow.
        (DataType::Date, ..) if test_any(values, |days| days > i64::MAX / MICROSECONDS_PER_DAY) => {
            return None;
        }
        (DataType::Date, ..) => (map_days(values, get_date_field(name)?)?, 0),
        (_, "epoch", _) => (values.to_vec(), 6),
        (.., Some(TimeUnit::Second)) if !is_float => (get_remainders(MICROSECONDS_PER_MINUTE), 6),
        (.., Some(TimeUnit::Minute)) => {
            (count_periods(&get_remainders(MICROSECONDS_PER_HOUR), MICROSECONDS_PER_MINUTE), 0)
        }
        (.., Some(TimeUnit::Hour)) => {
            (count_periods(&get_remainders(MICROSECONDS_PER_DAY), MICROSECONDS_PER_HOUR), 0)
        }
        _ => (map_days(&count_periods(values, MICROSECONDS_PER_DAY), get_date_field(name)?)?, 0),
    };
    let fields = ColumnData::Decimal { scale, mantissas };
    if is_float {
        super::cast::cast_data(&fields, &DataType::Numeric(None), call.result_type)
    } else {
        Some(fields)
    }
}

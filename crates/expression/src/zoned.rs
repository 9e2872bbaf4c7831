//! Makes the session time zone explicit in the calls that depend on it, so that an expression has
//! one meaning on every node and in every cache.

use cutwise_types::{DataType, MICROSECONDS_PER_DAY, TimeZone, Value};

use crate::{ArrayFunction, DatetimeFunction, Expr, Function, ZonedFunction};

/// Exceeds the largest change of offset, which is one day.
const TRANSITION_MARGIN: i64 = 2 * MICROSECONDS_PER_DAY;

fn has_time_zone(data_type: &DataType) -> bool {
    *data_type.get_element_type().unwrap_or(data_type) == DataType::TimestampTz
}

/// Whether the cast may have another result in `zone` than in UTC.
pub fn is_zoned_cast(source: &DataType, target: &DataType, zone: &TimeZone) -> bool {
    has_time_zone(source) != has_time_zone(target) && !zone.is_utc()
}

pub fn build_cast(expr: Expr, target: DataType, zone: &TimeZone) -> Expr {
    if is_zoned_cast(expr.get_type(), &target, zone) {
        build_zoned_call(ZonedFunction::Cast, vec![expr], target, zone)
    } else {
        expr.cast_to(target)
    }
}

/// Builds the call as a session in `zone` evaluates it.
pub fn build_call(
    function: Function,
    mut arguments: Vec<Expr>,
    data_type: DataType,
    zone: &TimeZone,
) -> Expr {
    use DatetimeFunction::{Age, DatePart, DateTrunc, Extract, FromText, MakeTimestamp, ToChar};
    let uses_zone = arguments.iter().map(Expr::get_type).chain([&data_type]).any(has_time_zone);
    // `to_char` prints the abbreviation, in which GMT differs from UTC.
    if !uses_zone || zone.is_utc() && function != Function::Datetime(ToChar) {
        return Expr::call(function, arguments, data_type);
    }
    let zoned_function = match (function, arguments.len()) {
        (Function::Cast, _) => return build_cast(arguments.remove(0), data_type, zone),
        (Function::Add | Function::Subtract, _) if arguments.iter().any(may_have_days) => {
            arguments.sort_by_key(may_have_days);
            if function == Function::Subtract {
                let interval = arguments.split_off(1);
                arguments.push(Expr::call(Function::Negate, interval, DataType::Interval));
            }
            ZonedFunction::Add
        }
        (Function::Datetime(MakeTimestamp), 6) => {
            return build_cast(
                Expr::call(function, arguments, DataType::Timestamp),
                data_type,
                zone,
            );
        }
        (Function::Text(_) | Function::Array(ArrayFunction::ToString), _) => {
            let texts = arguments.into_iter().map(|argument| format_timestamps(argument, zone));
            return Expr::call(function, texts.collect(), data_type);
        }
        (Function::Datetime(Extract), _) => ZonedFunction::Extract,
        (Function::Datetime(DatePart), _) => ZonedFunction::DatePart,
        (Function::Datetime(DateTrunc), 2) => ZonedFunction::DateTrunc,
        (Function::Datetime(Age), _) => ZonedFunction::Age,
        (Function::Datetime(ToChar), _) => ZonedFunction::ToChar,
        (Function::Datetime(FromText), _) => ZonedFunction::FromText,
        (Function::Array(ArrayFunction::GenerateSeries), _) => ZonedFunction::GenerateSeries,
        _ => return Expr::call(function, arguments, data_type),
    };
    build_zoned_call(zoned_function, arguments, data_type, zone)
}

fn build_zoned_call(
    function: ZonedFunction,
    mut arguments: Vec<Expr>,
    data_type: DataType,
    zone: &TimeZone,
) -> Expr {
    arguments.push(Expr::text(zone.get_name()));
    Expr::call(Function::Zoned(function), arguments, data_type)
}

/// Whether `expr` is an interval that may have months or days, whose length depends on the zone.
fn may_have_days(expr: &Expr) -> bool {
    let interval = expr.as_literal().and_then(Value::as_interval);
    *expr.get_type() == DataType::Interval
        && interval.is_none_or(|interval| interval.months != 0 || interval.days != 0)
}

fn format_timestamps(expr: Expr, zone: &TimeZone) -> Expr {
    match expr.get_type() {
        DataType::TimestampTz => build_cast(expr, DataType::Text, zone),
        array_type if has_time_zone(array_type) => {
            build_cast(expr, DataType::Text.to_array(), zone)
        }
        _ => expr,
    }
}

/// Given the operands of a comparison between a local time cast to `TIMESTAMPTZ` and a constant,
/// returns local operands with the same order, so that segment pruning sees a plain column.
pub fn localize_operands(cast: &Expr, constant: &Expr) -> Option<[Expr; 2]> {
    let (Function::Zoned(ZonedFunction::Cast), [source, zone_name]) = cast.as_call()? else {
        return None;
    };
    if !matches!(source.get_type(), DataType::Date | DataType::Timestamp) {
        return None;
    }
    let timestamp = constant.as_literal()?.as_integer()?;
    let zone = TimeZone::from_specification(zone_name.as_literal()?.as_text()?).ok()?;
    let range =
        timestamp.checked_sub(TRANSITION_MARGIN)?..=timestamp.checked_add(TRANSITION_MARGIN)?;
    let local = Value::Integer(timestamp + zone.find_constant_offset(range)?);
    Some([source.clone().cast_to(DataType::Timestamp), Expr::literal(local, DataType::Timestamp)])
}

//! Recognizes the expressions that keep the order of a time.

use std::cell::RefCell;

use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Function, ZonedFunction};
use cutwise_types::calendar::TimeUnit;
use cutwise_types::{DataType, TimeZone, Value};

/// Returns the column of which `expr` is a nondecreasing function that is NULL only for NULL. Both
/// are integers, dates or timestamps.
pub fn find_time_column(expr: &Expr) -> Option<ColumnId> {
    use DatetimeFunction::{DateBin, DateTrunc};
    use Function::{Add, Cast, Datetime, Divide, Multiply, Subtract};
    let data_type = expr.get_type();
    if !(data_type.is_datetime() || data_type.is_integer()) || *data_type == DataType::Oid {
        return None;
    }
    let Some((function, arguments)) = expr.as_call() else { return expr.as_column() };
    let is_value = |argument: &Expr| argument.as_literal().is_some_and(|value| !value.is_null());
    // January 30 at 13:00 and January 31 at 12:00 swap their order when a month is added.
    let is_shift = |argument: &Expr| match argument.as_literal() {
        Some(Value::Interval(interval)) => interval.months == 0,
        Some(Value::Integer(_)) => argument.get_type().is_integer(),
        _ => false,
    };
    let source = match (function, arguments) {
        (Cast, [source]) => source,
        (Add | Subtract, [source, shift]) | (Add, [shift, source]) if is_shift(shift) => source,
        (Multiply | Divide, [source, Expr::Literal { value: Value::Integer(1..), .. }]) => source,
        (Datetime(DateTrunc), [unit, source]) if is_value(unit) => source,
        (Datetime(DateBin), [stride, source, origin]) if is_value(stride) && is_value(origin) => {
            source
        }
        (Function::Zoned(ZonedFunction::DateTrunc), [unit, source, zone])
            if keeps_order_in_zone(unit, zone) == Some(true) =>
        {
            source
        }
        _ => return None,
    };
    find_time_column(source)
}

fn keeps_order_in_zone(unit: &Expr, zone: &Expr) -> Option<bool> {
    thread_local! {
        /// The planner asks for each alternative, and a zone has hundreds of transitions.
        static LAST_RESULT: RefCell<Option<(TimeUnit, String, bool)>> = const { RefCell::new(None) };
    }
    let unit = TimeUnit::from_name(&unit.as_literal()?.as_text()?.to_ascii_lowercase())?;
    let name = zone.as_literal()?.as_text()?;
    LAST_RESULT.with_borrow_mut(|last| {
        if last.as_ref().is_none_or(|last| last.0 != unit || last.1 != name) {
            *last = Some((
                unit,
                name.into(),
                TimeZone::from_specification(name).ok()?.keeps_order_of_truncations(unit),
            ));
        }
        last.as_ref().map(|last| last.2)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncation_keeps_the_order_unless_its_zone_repeats_a_midnight() {
        for (unit, zone, expected) in [
            ("hour", "Europe/Berlin", true),
            ("day", "America/New_York", true),
            ("month", "Asia/Kolkata", true),
            ("day", "America/St_Johns", false),
        ] {
            let arguments = vec![
                Expr::text(unit),
                Expr::column(ColumnId(3), DataType::TimestampTz),
                Expr::text(zone),
            ];
            let bucket = Expr::call(
                Function::Zoned(ZonedFunction::DateTrunc),
                arguments,
                DataType::TimestampTz,
            );
            assert_eq!(find_time_column(&bucket).is_some(), expected, "{unit} in {zone}");
        }
    }
}

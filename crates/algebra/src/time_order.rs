//! Recognizes the expressions that keep the order of a time.

use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Function};
use cutwise_types::{DataType, Value};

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
        _ => return None,
    };
    find_time_column(source)
}

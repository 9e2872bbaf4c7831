//! Decides in which ranges of times an expression is constant.

use std::sync::Arc;

use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Function, ZonedFunction, evaluate};
use cutwise_types::calendar::MICROSECONDS_PER_HOUR;
use cutwise_types::{Batch, Column, ColumnData, DataType};

use crate::scan::pruning::find_monotone_source;

/// Local time `i` is the column with this id plus `i`.
const FIRST_LOCAL_TIME_COLUMN: u32 = 3 << 30;
/// No time zone changes its offset twice within this time.
const MAX_LOCAL_RANGE: u64 = 24 * MICROSECONDS_PER_HOUR as u64;

pub(in crate::scan) struct TimeTests {
    /// The time column, and then the local times.
    columns: Vec<ColumnId>,
    /// Each converts one of the earlier columns between time zones. That is monotone in a range in which
    /// the offset is constant.
    local_times: Vec<Expr>,
    /// Each is a monotone function of one of `columns`.
    tests: Vec<Expr>,
}

impl TimeTests {
    pub fn new(time_column: ColumnId) -> Self {
        Self { columns: vec![time_column], local_times: Vec::new(), tests: Vec::new() }
    }

    /// `expr` then depends only on its other columns, in each range that passes the tests.
    pub fn add_expression(&mut self, expr: &Expr) {
        let expr =
            expr.clone().transform(&mut |node| self.extract_local_time(&node).unwrap_or(node));
        self.add_tests(&expr);
    }

    /// Returns whether each of the inclusive `ranges` passes, or `None` if a test raises an error.
    pub fn test_ranges(&self, ranges: &[(i64, i64)]) -> Option<Vec<bool>> {
        let mut passes = vec![true; ranges.len()];
        if self.tests.is_empty() || ranges.is_empty() {
            return Some(passes);
        }
        let (minima, maxima) =
            (ranges.iter().map(|range| range.0), ranges.iter().map(|range| range.1));
        let times = Column::from(ColumnData::Integer(minima.chain(maxima).collect()));
        let mut bounds = Batch::new(vec![Arc::new(times)], 2 * ranges.len());
        for local_time in &self.local_times {
            let images =
                evaluate(local_time, &self.columns[..bounds.columns.len()], &bounds).ok()?;
            let get_image = |row| images.get_value(row).as_integer();
            for (row, &(min, max)) in ranges.iter().enumerate() {
                passes[row] &= max.abs_diff(min) <= MAX_LOCAL_RANGE
                    && get_image(ranges.len() + row)?.checked_sub(get_image(row)?)
                        == Some(max - min);
            }
            bounds.columns.push(images);
        }
        for test in &self.tests {
            let images = evaluate(test, &self.columns, &bounds).ok()?;
            for (row, passes) in passes.iter_mut().enumerate() {
                *passes &= images.compare_at(row, &images, ranges.len() + row).is_eq();
            }
        }
        Some(passes)
    }

    /// Returns an expression over a local time that, with the zone's offset, determines `expr`.
    fn extract_local_time(&mut self, expr: &Expr) -> Option<Expr> {
        use DatetimeFunction::{AtTimeZone, DateTrunc, Extract};
        use Function::{Datetime, Zoned};
        let (function, arguments) = expr.as_call()?;
        let mut add_local_time = |zone: &Expr, time: &Expr| {
            let data_type = match time.get_type() {
                DataType::TimestampTz => DataType::Timestamp,
                DataType::Timestamp => DataType::TimestampTz,
                _ => return None,
            };
            zone.as_literal()?.as_text()?;
            self.columns.contains(&time.as_column()?).then_some(())?;
            let (function, arguments) = match function {
                Zoned(_) => (Zoned(ZonedFunction::Cast), vec![time.clone(), zone.clone()]),
                _ => (Datetime(AtTimeZone), vec![zone.clone(), time.clone()]),
            };
            let id = ColumnId(FIRST_LOCAL_TIME_COLUMN + self.local_times.len() as u32);
            self.columns.push(id);
            self.local_times.push(Expr::call(function, arguments, data_type.clone()));
            Some(Expr::column(id, data_type))
        };
        let is_instant = |time: &Expr| *time.get_type() == DataType::TimestampTz;
        match (function, arguments) {
            (Datetime(AtTimeZone), [zone, time]) => add_local_time(zone, time),
            (Zoned(ZonedFunction::Cast), [time, zone])
                if is_instant(time) && expr.get_type().is_datetime() =>
            {
                Some(add_local_time(zone, time)?.cast_to(expr.get_type().clone()))
            }
            (Zoned(ZonedFunction::Extract | ZonedFunction::DatePart), [field, time, zone])
                if is_instant(time) =>
            {
                let arguments = vec![field.clone(), add_local_time(zone, time)?];
                Some(Expr::call(Datetime(Extract), arguments, expr.get_type().clone()))
            }
            (Zoned(ZonedFunction::DateTrunc) | Datetime(DateTrunc), [unit, time, zone])
                if is_instant(time) =>
            {
                let arguments = vec![unit.clone(), add_local_time(zone, time)?];
                let bucket = Expr::call(Datetime(DateTrunc), arguments, DataType::Timestamp);
                // The bucket is not the value of `expr`, so no test may include the call above it.
                Some(Expr::call(Function::Coalesce, vec![bucket], expr.get_type().clone()))
            }
            _ => None,
        }
    }

    fn add_tests(&mut self, expr: &Expr) {
        use Function::{Datetime, Greater, GreaterOrEqual, Less, LessOrEqual};
        let is_monotone =
            |expr: &Expr| find_monotone_source(expr).is_some_and(|id| self.columns.contains(&id));
        let test = match expr.as_call() {
            _ if is_monotone(expr) => Some(expr.clone()),
            Some((
                Less | LessOrEqual | Greater | GreaterOrEqual,
                [operand, Expr::Literal { .. }] | [Expr::Literal { .. }, operand],
            )) if is_monotone(operand) => Some(expr.clone()),
            Some((Function::IsNull | Function::IsNotNull, [operand]))
                if operand.as_column().is_some() =>
            {
                return;
            }
            Some((
                Datetime(DatetimeFunction::Extract | DatetimeFunction::DatePart),
                [field, source],
            )) if is_monotone(source) => truncate_to_field(field, source),
            _ => None,
        };
        match test {
            Some(test) => self.tests.push(test),
            None => expr.get_arguments().iter().for_each(|argument| self.add_tests(argument)),
        }
    }
}

/// Returns a truncation of the timestamp `source` that determines its `field`.
fn truncate_to_field(field: &Expr, source: &Expr) -> Option<Expr> {
    let unit = match field.as_literal()?.as_text()? {
        "minute" => "minute",
        "hour" => "hour",
        "day" | "dow" | "isodow" | "doy" | "week" => "day",
        "month" | "quarter" | "year" => "month",
        _ => return None,
    };
    let (function, data_type) =
        (Function::Datetime(DatetimeFunction::DateTrunc), source.get_type());
    (*data_type != DataType::Date)
        .then(|| Expr::call(function, vec![Expr::text(unit), source.clone()], data_type.clone()))
}

#[cfg(test)]
mod tests {
    use cutwise_types::calendar::CivilDate;

    use super::*;

    /// Until 2011, this zone set its clocks back from 00:01 to 23:01 of the previous day.
    const ZONE: &str = "America/St_Johns";

    #[test]
    fn local_times_are_constant_in_each_range_that_passes() {
        use ZonedFunction::{Cast, DateTrunc, Extract};
        let time = Expr::column(ColumnId(0), DataType::TimestampTz);
        let call_in_zone = |function, unit: Option<&str>, data_type| {
            let arguments =
                unit.map(Expr::text).into_iter().chain([time.clone(), Expr::text(ZONE)]);
            Expr::call(Function::Zoned(function), arguments.collect(), data_type)
        };
        let step = MICROSECONDS_PER_HOUR / 120;
        let start =
            CivilDate { year: 2009, month: 10, day: 31 }.to_days() * 24 * MICROSECONDS_PER_HOUR;
        let times = Vec::from_iter((0..48 * 120).map(|index| start + index * step));
        let rows =
            Batch::new(vec![Arc::new(ColumnData::Integer(times.clone()).into())], times.len());
        let lengths = [3, 40, 130, 700];
        let indexes =
            (0..5000).step_by(7).flat_map(|first| lengths.map(|length| (first, first + length)));
        let ranges =
            Vec::from_iter(indexes.clone().map(|(first, last)| (times[first], times[last])));
        for expr in [
            call_in_zone(Cast, None, DataType::Date),
            call_in_zone(DateTrunc, Some("day"), DataType::TimestampTz),
            call_in_zone(DateTrunc, Some("hour"), DataType::TimestampTz),
            call_in_zone(Extract, Some("hour"), DataType::Numeric(None)),
            call_in_zone(Extract, Some("dow"), DataType::Numeric(None)),
        ] {
            let values = evaluate(&expr, &[ColumnId(0)], &rows).unwrap().to_values();
            let mut tests = TimeTests::new(ColumnId(0));
            tests.add_expression(&expr);
            let passes = tests.test_ranges(&ranges).unwrap();
            assert!(3 * passes.iter().filter(|passes| **passes).count() > ranges.len(), "{expr}");
            for ((first, last), _) in indexes.clone().zip(passes).filter(|(_, passes)| *passes) {
                assert!(values[first..=last].iter().all(|value| *value == values[first]), "{expr}");
            }
        }
    }
}

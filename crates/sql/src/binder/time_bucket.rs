//! TimescaleDB's `time_bucket`. It becomes `date_bin` or `date_trunc` where it can, so that pruning,
//! summaries and the time order apply to it.

use cutwise_expression::{Coercion, DatetimeFunction, Expr, Function, Operand, ZonedFunction};
use cutwise_types::{DataType, Error, Interval, MICROSECONDS_PER_DAY, Result, SqlState, Value};
use sqlparser::ast;

use super::Binder;
use super::function::Call;
use super::literal::build_integer;
use crate::parser::fold_identifier;
use crate::predicate::{build_coalesce, count_nodes};

/// Monday, 3 January 2000.
const DEFAULT_ORIGIN_DAYS: i64 = 10_959;

/// The arguments after the width and the time.
#[derive(Default)]
struct Alignment<'a> {
    zone: Option<&'a ast::Expr>,
    origin: Option<&'a ast::Expr>,
    offset: Option<&'a ast::Expr>,
}

fn create_signature_error() -> Error {
    let message = "function time_bucket takes a width, a date, timestamp or integer, and optionally \
                   a timezone, an origin or an \"offset\"";
    Error::new(SqlState::UNDEFINED_FUNCTION, message)
}

/// Returns the expression of `argument`, and its name if it has one.
pub(super) fn split_argument(argument: &ast::FunctionArg) -> Result<(Option<String>, &ast::Expr)> {
    use ast::FunctionArg::{ExprNamed, Named, Unnamed};
    use ast::FunctionArgExpr::Expr;
    match argument {
        Unnamed(Expr(value)) => Ok((None, value)),
        Named { name, arg: Expr(value), .. }
        | ExprNamed { name: ast::Expr::Identifier(name), arg: Expr(value), .. } => {
            Ok((Some(fold_identifier(name)), value))
        }
        _ => Err(create_signature_error()),
    }
}

fn build_datetime_call(function: DatetimeFunction, arguments: Vec<Expr>) -> Expr {
    let data_type = arguments[1].get_type().clone();
    Expr::call(Function::Datetime(function), arguments, data_type)
}

fn build_interval(interval: Interval) -> Expr {
    Expr::literal(Value::Interval(interval), DataType::Interval)
}

/// Returns the unit of `date_trunc` whose buckets are those of `width` from the default origin.
fn find_calendar_unit(width: Interval) -> Option<&'static str> {
    Some(match (width.months, width.days, width.microseconds) {
        (0, 1, 0) => "day",
        (0, 7, 0) => "week",
        (1, 0, 0) => "month",
        (3, 0, 0) => "quarter",
        (12, 0, 0) => "year",
        _ => return None,
    })
}

impl Binder<'_> {
    pub(super) fn bind_time_bucket(&mut self, call: &Call) -> Result<Expr> {
        let ast::FunctionArguments::List(list) = &call.syntax.args else {
            return Err(create_signature_error());
        };
        let arguments = list.args.iter().map(split_argument).collect::<Result<Vec<_>>>()?;
        let find_argument = |index: usize, name: &str| {
            let mut arguments = arguments.iter().enumerate();
            let found = arguments.find(|(position, (other, _))| match other {
                Some(other) => other == name,
                None => *position == index,
            });
            found.map(|(_, (_, value))| *value).ok_or_else(create_signature_error)
        };
        let (width, time) = (find_argument(0, "bucket_width")?, find_argument(1, "ts")?);
        let operand = self.bind_operand(time)?;
        let time_type = operand.get_type().map_or(DataType::TimestampTz, DataType::strip_modifiers);
        self.infer_parameter_type(time, &time_type);
        let time = self.resolver.coerce(operand, &time_type, Coercion::Implicit)?;
        let mut alignment = Alignment::default();
        for (index, (name, value)) in arguments.iter().enumerate().skip(2) {
            let name = match (name.as_deref(), index) {
                (Some(name), _) => name,
                (None, 2) if time_type.is_integer() => "offset",
                (None, 2) => match self.bind_operand(value)?.get_type() {
                    Some(DataType::Interval) => "offset",
                    Some(data_type) if data_type.is_datetime() => "origin",
                    _ => "timezone",
                },
                (None, 3) if alignment.zone.is_some() => "origin",
                (None, 4) => "offset",
                _ => "",
            };
            let slot = match name {
                "timezone" => &mut alignment.zone,
                "origin" => &mut alignment.origin,
                "offset" => &mut alignment.offset,
                _ => return Err(create_signature_error()),
            };
            if slot.replace(value).is_some() {
                return Err(create_signature_error());
            }
        }
        self.factory.record_copy(4 * count_nodes(&time))?;
        match alignment {
            Alignment { zone: None, origin: None, offset } if time_type.is_integer() => {
                self.bind_integer_bucket(width, time, offset)
            }
            _ if time_type.is_datetime() => self.bind_datetime_bucket(width, time, alignment),
            _ => Err(create_signature_error()),
        }
    }

    fn apply_binary(&self, left: Expr, operator: &str, right: Expr) -> Result<Expr> {
        self.resolver.resolve_call(operator, vec![left, right])
    }

    /// Returns `value` minus `offset`, modulo the positive `divisor`. No step overflows before that.
    fn build_remainder(&self, value: Expr, offset: Expr, divisor: i64) -> Result<Expr> {
        let reduce = |value| self.apply_binary(value, "%", Expr::bigint(divisor));
        let difference = reduce(self.apply_binary(reduce(value)?, "-", reduce(offset)?)?)?;
        reduce(self.apply_binary(difference, "+", Expr::bigint(divisor))?)
    }

    fn bind_integer_bucket(
        &mut self,
        width: &ast::Expr,
        time: Expr,
        offset: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let width_type = match self.bind_operand(width)? {
            Operand::Typed(width) => width.get_type().clone(),
            _ => time.get_type().clone(),
        };
        if !width_type.is_integer() {
            return Err(create_signature_error());
        }
        let data_type =
            self.apply_binary(time.clone(), "+", Expr::null(width_type))?.get_type().clone();
        let width = self.bind_constant(width, &DataType::BigInt, "the width of time_bucket")?;
        let offset = match offset {
            Some(offset) => self.bind_coerced(offset, &DataType::BigInt, Coercion::Implicit)?,
            None => Expr::bigint(0),
        };
        let remainder = match width.as_integer() {
            Some(width @ 1..) => self.build_remainder(time.clone(), offset, width)?,
            Some(_) => return Err(Error::invalid_parameter("period must be greater than 0")),
            None => Expr::null(DataType::BigInt),
        };
        Ok(self.apply_binary(time, "-", remainder)?.cast_to(data_type))
    }

    fn bind_datetime_bucket(
        &mut self,
        width: &ast::Expr,
        time: Expr,
        alignment: Alignment,
    ) -> Result<Expr> {
        let width = self.bind_constant(width, &DataType::Interval, "the width of time_bucket")?;
        let mut bind = |syntax: Option<&ast::Expr>, data_type: &DataType| {
            syntax
                .map(|syntax| self.bind_coerced(syntax, data_type, Coercion::Implicit))
                .transpose()
        };
        let zone = bind(alignment.zone, &DataType::Text)?;
        let data_type =
            if zone.is_some() { DataType::TimestampTz } else { time.get_type().clone() };
        // With a zone, NULL stands for an omitted argument.
        let is_present = |value: &Expr| zone.is_none() || !is_null_constant(value);
        let origin = bind(alignment.origin, &data_type)?.filter(is_present);
        let offset = bind(alignment.offset, &DataType::Interval)?.filter(is_present);
        if zone.is_none() && origin.is_some() && offset.is_some() {
            return Err(create_signature_error());
        }
        let time = self.resolver.coerce(time, &data_type, Coercion::Implicit)?;
        let Some(width) = width.as_interval() else {
            return Ok(Expr::call(
                Function::Case,
                vec![Expr::boolean(false), time, Expr::null(data_type.clone())],
                data_type,
            ));
        };
        check_width(width, &data_type)?;
        let Some(zone) = zone else {
            let convert = |value: Expr| match data_type {
                DataType::Date => value.cast_to(DataType::Timestamp),
                _ => value,
            };
            let bucket = self.build_bucket(width, convert(time), origin.map(convert), offset)?;
            return Ok(bucket.cast_to(data_type));
        };
        if let (Some(unit), None, None) = (find_calendar_unit(width), &origin, &offset)
            && zone
                .as_literal()
                .is_some_and(|name| name.as_text().is_some_and(|name| name.contains('/')))
        {
            let arguments = vec![Expr::text(unit), time, zone];
            return Ok(Expr::call(Function::Zoned(ZonedFunction::DateTrunc), arguments, data_type));
        }
        let convert = |value| self.resolver.resolve_call("timezone", vec![zone.clone(), value]);
        let origin = origin.map(convert).transpose()?;
        convert(self.build_bucket(width, convert(time)?, origin, offset)?)
    }

    /// `time` and `origin` are timestamps of one type. The buckets of a `TIMESTAMPTZ` are in UTC.
    fn build_bucket(
        &self,
        width: Interval,
        time: Expr,
        origin: Option<Expr>,
        offset: Option<Expr>,
    ) -> Result<Expr> {
        let data_type = time.get_type().clone();
        let default_origin = |microseconds: i64| {
            let value = (DEFAULT_ORIGIN_DAYS * MICROSECONDS_PER_DAY).saturating_add(microseconds);
            Expr::literal(Value::Integer(value), data_type.clone())
        };
        let bin = |time, origin| {
            build_datetime_call(
                DatetimeFunction::DateBin,
                vec![build_interval(width), time, origin],
            )
        };
        if let Some(offset) = offset {
            return match offset.as_literal().and_then(Value::as_interval) {
                Some(Interval { months: 0, days: 0, microseconds })
                    if width.months == 0 && origin.is_none() =>
                {
                    Ok(bin(time, default_origin(microseconds)))
                }
                _ => {
                    let time = self.apply_binary(time, "-", offset.clone())?;
                    self.apply_binary(self.build_bucket(width, time, origin, None)?, "+", offset)
                }
            };
        }
        let truncate = |unit, time| {
            build_datetime_call(DatetimeFunction::DateTrunc, vec![Expr::text(unit), time])
        };
        match (width.months, find_calendar_unit(width), &origin) {
            (0, ..) => return Ok(bin(time, origin.unwrap_or_else(|| default_origin(0)))),
            (_, Some(unit), None) => return Ok(truncate(unit, time)),
            _ => {}
        }
        let origin = origin.unwrap_or_else(|| default_origin(0));
        let month = truncate("month", time.cast_to(DataType::Timestamp));
        let [month_number, origin_number] = [month.clone(), origin.cast_to(DataType::Timestamp)]
            .map(|time| self.count_months(time));
        // An infinite time has no month, and is its own bucket.
        let month_number = build_coalesce(month_number?, origin_number.clone()?);
        let excess = self.build_remainder(month_number, origin_number?, width.months.into())?;
        let one_month = build_interval(Interval { months: 1, ..Interval::default() });
        let excess = self.apply_binary(one_month, "*", excess.cast_to(DataType::Double))?;
        Ok(self.apply_binary(month, "-", excess)?.cast_to(data_type))
    }

    /// Numbers the months consecutively. `extract` skips the year 0.
    fn count_months(&self, time: Expr) -> Result<Expr> {
        let extract = |field| self.apply_binary(Expr::text(field), "date_part", time.clone());
        let is_before_year_one = self.apply_binary(extract("year")?, "<", build_integer(0))?;
        let year = self.apply_binary(
            extract("year")?,
            "+",
            is_before_year_one.cast_to(DataType::Integer),
        )?;
        let months = self.apply_binary(year, "*", build_integer(12))?;
        Ok(self.apply_binary(months, "+", extract("month")?)?.cast_to(DataType::BigInt))
    }
}

fn is_null_constant(value: &Expr) -> bool {
    value.is_constant() && cutwise_expression::evaluate_constant(value) == Ok(Value::Null)
}

fn check_width(width: Interval, data_type: &DataType) -> Result<()> {
    if width.months != 0 && (width.days, width.microseconds) != (0, 0) {
        return Err(Error::unsupported("a time_bucket width of months with days or a time"));
    }
    if width.get_total_microseconds() <= 0 {
        return Err(Error::invalid_parameter("period must be greater than 0"));
    }
    if *data_type == DataType::Date && width.microseconds % MICROSECONDS_PER_DAY != 0 {
        return Err(Error::unsupported("a time_bucket of dates whose width is not whole days"));
    }
    Ok(())
}

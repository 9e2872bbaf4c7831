//! Difference constraints: comparisons of integers, dates or timestamps with constant offsets.
//!
//! The tightest bounds of a value are its shortest paths from and to zero.

use std::collections::HashMap;

use cutwise_algebra::{Join, JoinKind, Plan};
use cutwise_expression::{
    ArrayFunction, ColumnId, DatetimeFunction, Expr, Field, Function, MathFunction, ZonedFunction,
};
use cutwise_types::{DataType, MICROSECONDS_PER_DAY, Value};
use itertools::Itertools;

/// About 3,000 years. Dates and timestamps further from 1970, which may be infinite, give no bound.
const MAX_DAY_COUNT: i64 = 1 << 20;

/// Returns `None` for a type that has no difference constraints.
pub fn get_max_magnitude(data_type: &DataType) -> Option<i64> {
    match data_type {
        DataType::SmallInt => Some(i16::MAX.into()),
        DataType::Integer => Some(i32::MAX.into()),
        DataType::BigInt => Some(i64::MAX),
        DataType::Date => Some(MAX_DAY_COUNT),
        DataType::Timestamp | DataType::TimestampTz => Some(MAX_DAY_COUNT * MICROSECONDS_PER_DAY),
        _ => None,
    }
}

pub fn is_timestamp(expr: &Expr) -> bool {
    matches!(expr.get_type(), DataType::Timestamp | DataType::TimestampTz)
}

/// Whether `zone` is within a day of UTC. One with a numeric offset may be a week from it.
fn is_named_zone(zone: &Expr) -> bool {
    zone.as_literal().and_then(Value::as_text).is_some_and(|name| !name.contains(char::is_numeric))
}

fn get_number(literal: &Expr) -> Option<f64> {
    match literal.as_literal()? {
        Value::Integer(integer) => Some(*integer as f64),
        Value::Numeric(numeric) => Some(numeric.to_f64()),
        other => other.as_float(),
    }
}

/// Whether both count in microseconds, or neither does.
fn has_same_unit(first: &Expr, second: &Expr) -> bool {
    use DataType::{Interval, Timestamp, TimestampTz};
    [first, second]
        .iter()
        .map(|expr| matches!(expr.get_type(), Timestamp | TimestampTz | Interval))
        .all_equal()
}

/// `minuend - subtrahend + offset`, where `None` is zero.
#[derive(Clone, Default)]
struct Difference {
    minuend: Option<Expr>,
    subtrahend: Option<Expr>,
    offset: i128,
}

impl Difference {
    /// An interval counts in microseconds.
    fn parse_expr(expr: &Expr) -> Option<Self> {
        let max_magnitude = get_max_magnitude(expr.get_type());
        let offset = match expr.as_literal() {
            Some(&Value::Integer(value)) if value.unsigned_abs() <= max_magnitude? as u64 => {
                value.into()
            }
            // Adding months is not even monotonic: it maps January 30 and 31 to one day.
            Some(Value::Interval(interval)) if interval.months == 0 => {
                interval.get_total_microseconds()
            }
            Some(_) => return None,
            None => {
                let create_opaque = |_| Self { minuend: Some(expr.clone()), ..Self::default() };
                return Self::parse_call(expr).or_else(|| max_magnitude.map(create_opaque));
            }
        };
        Some(Self { offset, ..Self::default() })
    }

    fn parse_call(expr: &Expr) -> Option<Self> {
        let parse = Self::parse_expr;
        match expr.as_call()? {
            (Function::Cast, [value])
                if value.get_type().is_integer()
                    && expr.get_type().is_integer()
                    && !cutwise_expression::is_wrapping_cast(value.get_type(), expr.get_type()) =>
            {
                parse(value)
            }
            // A date plus an interval is a timestamp.
            (Function::Add | Function::Subtract, operands)
                if !operands.iter().all(|operand| has_same_unit(operand, expr)) =>
            {
                None
            }
            (Function::Add, [first, second]) => parse(first)?.add_difference(parse(second)?),
            (Function::Subtract, [first, second]) => {
                parse(first)?.add_difference(parse(second)?.negate())
            }
            (Function::Zoned(ZonedFunction::Add), [time, step, ..]) if matches!(step.as_literal(), Some(Value::Interval(step)) if step.days == 0) => {
                parse(time)?.add_difference(parse(step)?)
            }
            _ => None,
        }
    }

    fn negate(self) -> Self {
        Self { minuend: self.subtrahend, subtrahend: self.minuend, offset: -self.offset }
    }

    /// Returns `None` if the sum has two terms of one sign.
    fn add_difference(self, other: Self) -> Option<Self> {
        Some(Self {
            minuend: self.minuend.into_iter().chain(other.minuend).at_most_one().ok()?,
            subtrahend: self.subtrahend.into_iter().chain(other.subtrahend).at_most_one().ok()?,
            offset: self.offset + other.offset,
        })
    }
}

/// Differences that are at most zero.
#[derive(Default)]
pub struct Constraints(Vec<Difference>);

impl Constraints {
    pub fn from_predicate(predicate: &Expr) -> Self {
        let mut constraints = Self::default();
        constraints.add_predicate(predicate);
        constraints
    }

    pub fn add_constraints(&mut self, other: &Self) {
        self.0.extend(other.0.iter().cloned());
    }

    /// Returns the least upper bound that one constraint puts on `minuend - subtrahend`.
    pub fn find_max_difference(&self, minuend: &Expr, subtrahend: &Expr) -> Option<i128> {
        let is_match = |entry: &&Difference| {
            (entry.minuend.as_ref(), entry.subtrahend.as_ref()) == (Some(minuend), Some(subtrahend))
        };
        self.0.iter().filter(is_match).map(|entry| -entry.offset).min()
    }

    pub fn list_values(&self) -> Vec<Expr> {
        let values = self.0.iter().flat_map(|entry| entry.minuend.iter().chain(&entry.subtrahend));
        values.unique().cloned().collect()
    }

    /// Adds `smaller + gap <= larger`.
    fn add_inequality(&mut self, smaller: &Expr, gap: i64, larger: &Expr) {
        if !has_same_unit(smaller, larger) {
            return;
        }
        let sides = Difference::parse_expr(smaller).zip(Difference::parse_expr(larger));
        let difference =
            sides.and_then(|(smaller, larger)| smaller.add_difference(larger.negate()));
        self.0.extend(
            difference.map(|entry| Difference { offset: entry.offset + i128::from(gap), ..entry }),
        );
    }

    fn add_comparison(&mut self, comparison: Function, left: &Expr, right: &Expr) {
        let gap = match comparison {
            Function::Less => 1,
            Function::LessOrEqual => 0,
            Function::Equal => {
                self.add_comparison(Function::LessOrEqual, right, left);
                0
            }
            Function::Greater => return self.add_comparison(Function::Less, right, left),
            Function::GreaterOrEqual => {
                return self.add_comparison(Function::LessOrEqual, right, left);
            }
            _ => return,
        };
        self.add_inequality(left, gap, right);
        for (expr, is_upper, other) in [(left, true, right), (right, false, left)] {
            if let Some(bound) = get_number(other) {
                self.bound_argument(expr, is_upper, bound);
            }
            self.add_approximation(expr);
        }
    }

    /// Adds `value <= bound`, or else `value >= bound`, in the unit of `value`.
    fn add_bound(&mut self, value: &Expr, is_upper: bool, bound: i128) -> Option<()> {
        let mut difference = Difference::parse_expr(value)?;
        difference.offset -= bound;
        self.0.push(if is_upper { difference } else { difference.negate() });
        Some(())
    }

    /// Applies `bound` to the value that `expr` converts to another unit.
    /// The new bound is wider by a margin for rounding and for time zones.
    fn bound_argument(&mut self, expr: &Expr, is_upper: bool, bound: f64) -> Option<()> {
        use DatetimeFunction::{DatePart, Extract};
        let sign = if is_upper { 1.0 } else { -1.0 };
        let widen = |bound: f64| {
            (bound.abs() < 1e18).then_some((bound + sign * (1.0 + bound.abs() * 1e-12)) as i128)
        };
        let is_fractional = matches!(expr.get_type(), DataType::Double | DataType::Numeric(None));
        match expr.as_call()? {
            (Function::Math(MathFunction::Abs), [value]) if is_upper => {
                self.bound_argument(value, true, bound);
                self.bound_argument(value, false, -bound)
            }
            (Function::Subtract, _) if expr.get_type().is_integer() => {
                self.add_bound(expr, is_upper, widen(bound)?)
            }
            (Function::Cast, [value]) if is_fractional => {
                self.bound_argument(value, is_upper, bound)
            }
            (Function::Divide, [value, divisor]) if is_fractional => {
                let divisor =
                    get_number(divisor).filter(|divisor| (1.0..=1e6).contains(divisor))?;
                self.bound_argument(value, is_upper, bound * divisor)
            }
            (Function::Datetime(Extract | DatePart), [unit, interval])
                if unit.as_literal()?.as_text()? == "epoch"
                    && *interval.get_type() == DataType::Interval =>
            {
                self.add_bound(interval, is_upper, widen(bound * 1e6)?)
            }
            (Function::Cast | Function::Zoned(ZonedFunction::Cast), [time, zone @ ..])
                if *expr.get_type() == DataType::Date
                    && is_timestamp(time)
                    && zone.iter().all(is_named_zone) =>
            {
                let day = bound + 0.5 + 1.5 * sign;
                self.add_bound(time, is_upper, widen(day * MICROSECONDS_PER_DAY as f64)?)
            }
            _ => None,
        }
    }

    /// If `expr` moves a timestamp by a bounded but variable amount, relates the two.
    fn add_approximation(&mut self, expr: &Expr) -> Option<()> {
        use Function::{Datetime, Zoned};
        let (function, arguments) = expr.as_call()?;
        let (time, min_day_count, max_day_count) = match (function, arguments) {
            (
                Datetime(DatetimeFunction::DateTrunc) | Zoned(ZonedFunction::DateTrunc),
                [unit, time, ..],
            ) => {
                let day_count = match unit.as_literal()?.as_text()? {
                    "second" | "minute" | "hour" | "day" => 1,
                    "week" => 7,
                    "month" => 31,
                    "quarter" => 92,
                    "year" => 366,
                    _ => return None,
                };
                (time, -day_count, 0)
            }
            (Zoned(ZonedFunction::Add), [time, step, ..]) => {
                let step = step.as_literal()?.as_interval()?;
                let is_days = step.months == 0 && step.microseconds == 0;
                let day_count = i16::try_from(step.days).ok().filter(|_| is_days)?.into();
                (time, day_count, day_count)
            }
            _ => return None,
        };
        let margin = arguments.get(2).map_or(Some(0), |zone| is_named_zone(zone).then_some(2))?;
        self.add_inequality(expr, -(max_day_count + margin) * MICROSECONDS_PER_DAY, time);
        self.add_inequality(time, 1 + (min_day_count - margin) * MICROSECONDS_PER_DAY, expr);
        Some(())
    }

    pub fn add_predicate(&mut self, predicate: &Expr) {
        match predicate.as_call() {
            Some((Function::And, conjuncts)) => {
                conjuncts.iter().for_each(|conjunct| self.add_predicate(conjunct))
            }
            Some((function, [left, right])) => self.add_comparison(function, left, right),
            _ => {}
        }
    }

    pub fn add_join_condition(&mut self, join: &Join) {
        for key in join.keys.iter().filter(|key| !key.nulls_equal) {
            self.add_comparison(Function::Equal, &key.left, &key.right);
        }
        join.residual.iter().for_each(|residual| self.add_predicate(residual));
    }

    fn add_definitions(&mut self, columns: &[(ColumnId, Expr)]) {
        for (id, expr) in columns {
            self.add_comparison(Function::Equal, &Expr::column(*id, expr.get_type().clone()), expr);
        }
    }

    /// Bounds the element `id` of a constant `array`.
    fn add_element_range(&mut self, id: ColumnId, array: &Expr) -> Option<()> {
        let values: Vec<&Value> = match array.as_call() {
            Some((Function::Array(ArrayFunction::GenerateSeries), [start, end, ..])) => {
                vec![start.as_literal()?, end.as_literal()?]
            }
            _ => array.as_literal()?.as_array()?.iter().collect(),
        };
        let (low, high) =
            values.into_iter().filter_map(Value::as_integer).minmax().into_option()?;
        let data_type = array.get_type().get_element_type()?;
        let [low, high] =
            [low, high].map(|bound| Expr::literal(Value::Integer(bound), data_type.clone()));
        let element = Expr::column(id, data_type.clone());
        self.add_inequality(&low, 0, &element);
        self.add_inequality(&element, 0, &high);
        Some(())
    }

    /// Bounds each of `fields` by the widest bound of its `inputs`.
    fn add_union(&mut self, inputs: &[Plan], fields: &[Field]) {
        let mut widest = vec![[Some(i128::MIN); 2]; fields.len()];
        for input in inputs {
            let mut constraints = Self::default();
            constraints.add_plan(input);
            let distances = [false, true].map(|is_upper| constraints.find_distances(is_upper));
            for (column, widest) in input.get_fields().iter().map(Field::to_expr).zip(&mut widest) {
                for (widest, distances) in widest.iter_mut().zip(&distances) {
                    *widest =
                        widest.zip(distances.get(&Some(&column))).map(|(old, &new)| old.max(new));
                }
            }
        }
        for (field, [lower, upper]) in fields.iter().zip(widest).filter(|_| !inputs.is_empty()) {
            lower.and_then(|distance| self.add_bound(&field.to_expr(), false, -distance));
            upper.and_then(|distance| self.add_bound(&field.to_expr(), true, distance));
        }
    }

    /// Adds what holds for the non-NULL values in each output row of `plan`.
    pub fn add_plan(&mut self, plan: &Plan) {
        match plan {
            Plan::Filter { predicate, .. } => self.add_predicate(predicate),
            Plan::Project { columns, .. } => self.add_definitions(columns),
            Plan::Aggregate(aggregate) if !aggregate.group_by.is_empty() => {
                self.add_definitions(&aggregate.group_by)
            }
            Plan::Unnest { arrays, .. } => {
                for (id, array) in arrays {
                    self.add_element_range(*id, array);
                }
            }
            Plan::Join(join) if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) => {
                self.add_join_condition(join);
                self.add_plan(&join.right);
            }
            Plan::Join(join) if join.kind != JoinKind::Full => {}
            Plan::Sort { .. } | Plan::Window(_) => {}
            Plan::UnionAll { inputs, fields } => return self.add_union(inputs, fields),
            _ => return,
        }
        self.add_plan(plan.list_children()[0]);
    }

    /// Returns the upper bound of each value, or else its negated lower bound, by Bellman-Ford.
    pub fn find_distances(&self, is_upper: bool) -> HashMap<Option<&Expr>, i128> {
        /// Contradictory constraints never converge. Each pass gives valid bounds.
        const MAX_PASS_COUNT: usize = 16;
        let mut distances = HashMap::from([(None, 0)]);
        for _ in 0..MAX_PASS_COUNT {
            let mut has_changed = false;
            for Difference { minuend, subtrahend, offset } in &self.0 {
                let (source, target) =
                    if is_upper { (subtrahend, minuend) } else { (minuend, subtrahend) };
                if let Some(distance) =
                    distances.get(&source.as_ref()).map(|distance| distance - offset)
                    && target.is_some()
                    && distances.get(&target.as_ref()).is_none_or(|&known| distance < known)
                {
                    distances.insert(target.as_ref(), distance);
                    has_changed = true;
                }
            }
            if !has_changed {
                break;
            }
        }
        distances
    }
}

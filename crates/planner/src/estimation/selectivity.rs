//! Estimates for scalar expressions and predicates. They assume independent columns, and the
//! sizing pass corrects them.

use cutwise_algebra::{ColumnStatistics, convert_to_float};
use cutwise_expression::{DatetimeFunction, Expr, Function, ZonedFunction};
use cutwise_types::{DataType, Value};
use itertools::izip;

use crate::estimation::profile::{ColumnEstimate, Profile, UNIQUE_RATIO};

const DEFAULT_SELECTIVITY: f64 = 1.0 / 3.0;
/// A pattern, or a bound on a computed value, usually selects exceptions.
const EXCEPTION_SELECTIVITY: f64 = 0.1;
/// Statistics lag behind writes, so a range beyond the recorded one may still have rows.
const MIN_RANGE_SELECTIVITY: f64 = 1e-5;

/// For each datetime unit: its length in seconds, and how many values `extract` gives.
const DATETIME_UNITS: [(&str, f64, f64); 11] = [
    ("second", 1.0, 60.0),
    ("minute", 60.0, 60.0),
    ("hour", 3_600.0, 24.0),
    ("day", 86_400.0, 31.0),
    ("dow", 86_400.0, 7.0),
    ("isodow", 86_400.0, 7.0),
    ("doy", 86_400.0, 366.0),
    ("week", 604_800.0, 53.0),
    ("month", 2_629_800.0, 12.0),
    ("quarter", 7_889_400.0, 4.0),
    ("year", 31_557_600.0, f64::MAX),
];

impl Profile {
    pub fn estimate_expr(&self, expr: &Expr) -> ColumnEstimate {
        let Some((function, arguments)) = expr.as_call() else {
            let column = expr.as_column().and_then(|id| self.find_column(id));
            return column
                .map_or(ColumnEstimate::guess(expr.get_type(), 1.0), |column| column.estimate);
        };
        let inputs: Vec<_> =
            arguments.iter().map(|argument| self.estimate_expr(argument)).collect();
        if function == Function::Cast && expr.get_type().is_number() {
            return inputs[0];
        }
        let limit = limit_result_count(expr, &inputs).unwrap_or(f64::MAX);
        let multiply = |get_count: fn(&ColumnEstimate) -> f64| {
            inputs.iter().map(get_count).product::<f64>().min(limit)
        };
        let mut estimate =
            ColumnEstimate::guess(expr.get_type(), multiply(|input| input.domain_size));
        // A result that merges no values is at least as long as an input of its type.
        for (input, argument) in inputs.iter().zip(arguments) {
            if limit == f64::MAX && argument.get_type() == expr.get_type() {
                estimate.value_bytes = estimate.value_bytes.max(input.value_bytes);
            }
        }
        if let (Function::HashBucket, [.., Expr::Literal { value: Value::Integer(count), .. }]) =
            (function, arguments)
        {
            estimate.value_bytes = (*count as f64).log2() / 8.0;
        }
        estimate.distinct_count =
            multiply(|input| input.distinct_count).min(estimate.domain_size).min(self.row_count);
        estimate.local_distinct_count =
            multiply(|input| input.local_distinct_count).min(estimate.distinct_count);
        if let Some(offset) = find_offset(function, arguments) {
            estimate.range = inputs[0].range.map(|(low, high)| (low + offset, high + offset));
        }
        // Each instant may be on one node although each day is on all.
        let merges_times =
            limit < f64::MAX && arguments.iter().any(|argument| argument.get_type().is_datetime());
        estimate.remote_share = inputs
            .iter()
            .filter_map(|input| input.remote_share)
            .reduce(f32::min)
            .filter(|_| !merges_times);
        // Truncation to a unit that is as fine as the values merges none of them.
        estimate.is_nearly_unique = limit < f64::MAX
            && inputs.iter().any(|input| {
                input.is_nearly_unique && UNIQUE_RATIO * input.domain_size <= estimate.domain_size
            });
        estimate
    }

    /// Returns the least [`ColumnEstimate::remote_share`] of `keys`.
    pub fn estimate_remote_share<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a Expr>,
    ) -> Option<f32> {
        let estimate_share = |key| {
            let estimate = self.estimate_expr(key);
            // Each value keeps the rows of at most one node.
            let min_share = 1.0 - estimate.distinct_count * self.get_busiest_share();
            Some(estimate.remote_share?.max(min_share as f32))
        };
        keys.into_iter().filter_map(estimate_share).reduce(f32::min)
    }

    pub fn apply_filter(&mut self, predicate: &Expr) {
        let mut narrowed = self.clone();
        let selectivity = narrowed.narrow_columns(predicate).clamp(0.0, 1.0);
        self.narrow_rows(&narrowed, selectivity.max(1.0 / self.row_count));
    }

    /// Keeps `selectivity` of the rows, which have the domains and ranges of `narrowed`.
    pub fn narrow_rows(&mut self, narrowed: &Self, selectivity: f64) {
        let originals: Vec<_> = self.columns.iter().map(|column| column.estimate).collect();
        self.sample_rows(selectivity);
        for (column, narrowed, original) in izip!(&mut self.columns, &narrowed.columns, originals) {
            let (estimate, narrowed) = (&mut column.estimate, narrowed.estimate);
            let share = narrowed.domain_size / original.domain_size;
            *estimate = ColumnEstimate {
                distinct_count: estimate.distinct_count.min(share * original.distinct_count),
                local_distinct_count: estimate
                    .local_distinct_count
                    .min(share * original.local_distinct_count),
                ..narrowed
            };
        }
        self.limit_distinct_counts();
    }

    pub fn estimate_selectivity(&self, predicate: &Expr) -> f64 {
        self.clone().narrow_columns(predicate).clamp(0.0, 1.0)
    }

    /// Whether `predicate` tests only for NULLs, and bounds that all other values satisfy.
    pub fn decides_predicate(&self, predicate: &Expr) -> bool {
        match predicate.as_call() {
            Some((Function::And, conjuncts)) => {
                conjuncts.iter().all(|conjunct| self.decides_predicate(conjunct))
            }
            Some((Function::IsNotNull, [Expr::Column(_)])) => true,
            Some((function, [value @ Expr::Column(_), Expr::Literal { value: bound, .. }])) => {
                let operands = self.estimate_expr(value).range.zip(convert_to_float(bound));
                operands.is_some_and(|((low, high), bound)| match function {
                    Function::Less => high < bound,
                    Function::LessOrEqual => high <= bound,
                    Function::Greater => low > bound,
                    Function::GreaterOrEqual => low >= bound,
                    _ => false,
                })
            }
            _ => false,
        }
    }

    /// Returns the selectivity of `predicate`, and narrows the columns that it compares with
    /// literals, so that the two bounds of a range are not taken as independent.
    fn narrow_columns(&mut self, predicate: &Expr) -> f64 {
        let Some((function, arguments)) = predicate.as_call() else {
            return match predicate.as_literal() {
                Some(_) => f64::from(predicate.is_true()),
                None => self.narrow_to_values(predicate, &[Expr::boolean(true)]),
            };
        };
        match (function, arguments) {
            (Function::And, _) => {
                let (mut selectivity, mut equality_shares) = (1.0, Vec::new());
                for argument in arguments {
                    let share = self.narrow_columns(argument);
                    match argument.as_call() {
                        Some((Function::Equal | Function::InList, _)) => {
                            equality_shares.push(share)
                        }
                        _ => selectivity *= share,
                    }
                }
                // A query names values that occur together, so each further one counts half as much.
                equality_shares.sort_by(f64::total_cmp);
                selectivity
                    * equality_shares.iter().rfold(1.0, |rest: f64, share| share * rest.sqrt())
            }
            (Function::Or, _) => {
                let misses =
                    arguments.iter().map(|argument| 1.0 - self.estimate_selectivity(argument));
                1.0 - misses.product::<f64>()
            }
            (Function::Not, [column @ Expr::Column(_)]) => {
                self.narrow_to_values(column, &[Expr::boolean(false)])
            }
            (Function::Not, [argument]) => (1.0 - self.estimate_selectivity(argument)).max(0.01),
            (Function::IsNull, [argument]) => self.estimate_expr(argument).null_fraction.max(0.001),
            (Function::IsNotNull, [argument]) => 1.0 - self.estimate_expr(argument).null_fraction,
            (Function::InList, [value, list @ ..]) => self.narrow_to_values(value, list),
            (
                Function::Equal,
                [value, literal @ Expr::Literal { .. }] | [literal @ Expr::Literal { .. }, value],
            ) => self.narrow_to_values(value, std::slice::from_ref(literal)),
            (Function::Equal | Function::IsNotDistinctFrom | Function::NotEqual, [left, right]) => {
                let probability =
                    self.estimate_expr(left).estimate_equality(&self.estimate_expr(right));
                if function == Function::NotEqual {
                    (1.0 - probability).max(0.5)
                } else {
                    probability
                }
            }
            (_, [value, Expr::Literal { value: bound, .. }]) if function.is_comparison() => {
                self.narrow_range(value, function, bound).unwrap_or(EXCEPTION_SELECTIVITY)
            }
            (_, [Expr::Literal { value: bound, .. }, value]) => (function.commute_comparison())
                .and_then(|commuted| self.narrow_range(value, commuted, bound))
                .unwrap_or(EXCEPTION_SELECTIVITY),
            (Function::Pattern(_) | Function::Any(_), _) => EXCEPTION_SELECTIVITY,
            _ => DEFAULT_SELECTIVITY,
        }
    }

    fn find_stored_column(&self, value: &Expr) -> Option<&ColumnStatistics> {
        let (_, index) = self.find_column(value.as_column()?)?.determinants.source?;
        self.scanned_table.as_ref()?.columns.get(index as usize)
    }

    fn narrow_to_values(&mut self, value: &Expr, list: &[Expr]) -> f64 {
        let (estimate, value_count) = (self.estimate_expr(value), list.len() as f64);
        let domain_fraction = (value_count / estimate.domain_size).min(1.0);
        self.narrow_domain(value, domain_fraction, estimate.range);
        if let Some(column) = self.find_stored_column(value)
            && let Some(literals) = list.iter().map(Expr::as_literal).collect::<Option<Vec<_>>>()
        {
            let shares = literals.into_iter().map(|literal| {
                column.frequent_values.estimate_share(literal, column.distinct_count)
            });
            return shares.sum::<f64>().min(1.0) * (1.0 - estimate.null_fraction);
        }
        // A query is more likely to name a frequent value than a rare one.
        (domain_fraction * (1.0 - estimate.null_fraction) + estimate.skew).min(1.0)
    }

    fn narrow_range(&mut self, value: &Expr, comparison: Function, bound: &Value) -> Option<f64> {
        let estimate = self.estimate_expr(value);
        let (low, high) = estimate.range.filter(|(low, high)| low < high)?;
        let bound = convert_to_float(bound)?.clamp(low, high);
        let range = match comparison {
            Function::Less => (low, bound.next_down().max(low)),
            Function::LessOrEqual => (low, bound),
            Function::Greater => (bound.next_up().min(high), high),
            _ => (bound, high),
        };
        let histogram_share = self.find_stored_column(value).and_then(|column| {
            Some(
                column.histogram.estimate_share(range)?
                    / column.histogram.estimate_share((low, high))?.max(f64::EPSILON),
            )
        });
        let min_fraction = (1.0 / estimate.domain_size).max(MIN_RANGE_SELECTIVITY);
        let fraction = histogram_share
            .filter(|&share| share > 0.0)
            .unwrap_or((range.1 - range.0) / (high - low))
            .max(min_fraction);
        self.narrow_domain(value, fraction, Some(range));
        Some(fraction * (1.0 - estimate.null_fraction))
    }

    fn narrow_domain(&mut self, value: &Expr, fraction: f64, range: Option<(f64, f64)>) {
        if let Some(column) = self.find_column_mut(value) {
            let estimate = &mut column.estimate;
            estimate.domain_size = (estimate.domain_size * fraction).max(1.0);
            estimate.null_fraction = 0.0;
            estimate.range = range;
        }
    }
}

/// Returns the constant that a call adds to its first argument. An interval counts in microseconds.
fn find_offset(function: Function, arguments: &[Expr]) -> Option<f64> {
    let sign = match function {
        Function::Add | Function::Zoned(ZonedFunction::Add) => 1.0,
        Function::Subtract => -1.0,
        _ => return None,
    };
    let offset = match arguments.get(1)?.as_literal()? {
        // The sum of a date and an interval has another unit.
        Value::Interval(_) if *arguments[0].get_type() == DataType::Date => return None,
        Value::Interval(interval) => interval.get_total_microseconds() as f64,
        number => convert_to_float(number)?,
    };
    Some(sign * offset)
}

/// Bounds the number of results of a call that maps many values to one.
fn limit_result_count(call: &Expr, inputs: &[ColumnEstimate]) -> Option<f64> {
    use DatetimeFunction::{DateBin, DatePart, DateTrunc, Extract};
    let (function, arguments) = call.as_call()?;
    let count_periods = |index: usize, period_seconds: f64| {
        let (low, high) = inputs.get(index)?.range?;
        let is_date = *arguments[index].get_type() == DataType::Date;
        Some((high - low) * if is_date { 86_400.0 } else { 1e-6 } / period_seconds.max(1e-6) + 1.0)
    };
    let get_divisor = || Some(convert_to_float(arguments[1].as_literal()?)?.abs().max(1.0));
    match function {
        Function::Cast
            if arguments[0].get_type().is_datetime() && *call.get_type() == DataType::Date =>
        {
            count_periods(0, 86_400.0)
        }
        Function::IsNull | Function::IsNotNull if inputs[0].null_fraction == 0.0 => Some(1.0),
        Function::Modulo => get_divisor(),
        Function::HashBucket => convert_to_float(arguments.last()?.as_literal()?),
        Function::Divide if call.get_type().is_integer() => {
            let (low, high) = inputs[0].range?;
            Some((high - low) / get_divisor()? + 1.0)
        }
        Function::Case => {
            Some(inputs.chunks(2).filter_map(<[_]>::last).map(|input| input.domain_size).sum())
        }
        Function::Datetime(DateBin) => {
            let stride = arguments[0].as_literal()?.as_interval()?;
            count_periods(1, stride.get_total_microseconds() as f64 / 1e6)
        }
        Function::Datetime(function @ (DateTrunc | DatePart | Extract)) => {
            let unit = arguments[0].as_literal()?.as_text()?;
            let &(_, seconds, cycle_length) =
                DATETIME_UNITS.iter().find(|(name, ..)| name.eq_ignore_ascii_case(unit))?;
            let period_count = count_periods(1, seconds).unwrap_or(f64::MAX);
            Some(if function == DateTrunc { period_count } else { period_count.min(cycle_length) })
        }
        _ => None,
    }
}

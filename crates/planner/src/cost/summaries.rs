//! The CPU time of an aggregate that the stored summaries of a scan's segments answer.
//!
//! This predicts the choices of `Summary::encode` from the table's statistics. They are those of the node
//! with the most rows, whose segments have the fewest rows for each key.

use std::collections::BTreeSet;
use std::sync::Arc;

use cutwise_algebra::{Aggregate, AggregateFunction, Plan, ScanColumn};
use cutwise_expression::{ColumnId, DatetimeFunction, Expr, Function, ZonedFunction};
use cutwise_segment::{
    MAX_CATEGORY_COUNT, MAX_HISTOGRAM_VALUE_COUNT, MIN_ROWS_PER_DAILY_ENTRY, MIN_ROWS_PER_ENTRY,
    MIN_ROWS_PER_KEY, MIN_ROWS_PER_PERIOD, MIN_ROWS_PER_SHORT_GROUP, MIN_SUMMARIZED_ROW_COUNT,
    ROWS_PER_GROUP_COST, SEGMENT_ROW_COUNT,
};
use cutwise_types::calendar::{MICROSECONDS_PER_HOUR, TimeUnit};
use cutwise_types::{DataType, TableId, TableSchema};

use super::cpu::{estimate_read_share, is_scan_pipeline};
use crate::alternative::PlanAlternative;
use crate::estimation::profile::{ColumnProfile, Profile};

/// Reading even the smallest rollup takes this share of the time of a scan.
const MIN_TIME_SHARE: f64 = 0.005;

/// The expressions of an aggregate, over the columns of its scan.
#[derive(Default)]
struct Requirements {
    /// These must be constant in a group of the rollup.
    constants: Vec<Expr>,
    arguments: Vec<Expr>,
    conjuncts: Vec<Expr>,
}

/// Returns the share of the time of scanning and aggregating `input` that remains with summaries.
pub fn estimate_summary_share(
    aggregate: &Aggregate,
    input: &PlanAlternative,
    get_schema: &dyn Fn(TableId) -> Option<Arc<TableSchema>>,
) -> Option<f64> {
    let mut requirements = Requirements::new(aggregate).filter(|_| is_scan_pipeline(input))?;
    let (mut rows, mut time_share) = (input, 1.0);
    let scan = loop {
        match &rows.operator {
            Plan::Scan(scan) => break scan,
            Plan::Filter { predicate, .. } => {
                requirements.conjuncts.extend(predicate.clone().split_conjuncts());
                time_share *= estimate_read_share(&rows.inputs[0].profile, predicate);
            }
            Plan::Project { columns, .. } => requirements.inline_outputs(columns),
            _ => return None,
        }
        rows = &rows.inputs[0];
    };
    let (table, Requirements { mut constants, arguments, mut conjuncts }) =
        (&rows.profile, requirements);
    let time_column = ScanColumn::Stored(get_schema(scan.table)?.find_time_column()?);
    let time = scan.columns.iter().find(|column| column.0 == time_column);
    let time = time.and_then(|column| table.find_column(column.1.id));
    let is_time = |id| time.is_some_and(|time| time.field.id == id);
    let is_time_bound = |conjunct: &mut Expr| get_bounded_column(conjunct).is_some_and(is_time);
    let has_time_bound = conjuncts.extract_if(.., is_time_bound).count() > 0;
    if aggregate.calls.is_empty()
        && let Some(index) =
            conjuncts.iter().rposition(|conjunct| get_bounded_column(conjunct).is_some())
    {
        conjuncts.remove(index);
    }
    constants.extend(conjuncts);
    arguments.iter().for_each(|argument| collect_constants(argument, &mut constants));

    let unit = constants.iter().filter_map(|expr| find_time_unit(expr, &is_time)).min();
    let period_row_count = count_period_rows(table, time, unit);
    let key_ids: BTreeSet<ColumnId> = constants.iter().flat_map(Expr::get_columns).collect();
    let keys = key_ids.into_iter().filter(|&id| !is_time(id)).map(|id| table.find_column(id));
    let keys: Vec<&ColumnProfile> = keys.collect::<Option<_>>()?;
    let entry_count = count_entries(table, &keys, period_row_count, unit, !arguments.is_empty())?;
    // The newest rows have no summary, and a time bound cuts a period.
    let cut_row_count = match has_time_bound {
        true if keys.is_empty() => MIN_ROWS_PER_PERIOD as f64,
        true => count_period_rows(
            table,
            time,
            Some(unit.map_or(TimeUnit::Day, |unit| unit.min(TimeUnit::Day))),
        ),
        false => 0.0,
    };
    let row_count = time_share * table.get_largest_row_count();
    let scanned_share = (cut_row_count + time_share * MIN_SUMMARIZED_ROW_COUNT as f64) / row_count;
    let rollup_share = ROWS_PER_GROUP_COST as f64 * entry_count / period_row_count;
    Some(MIN_TIME_SHARE + rollup_share + scanned_share).filter(|&share| share < 1.0)
}

impl Requirements {
    fn new(aggregate: &Aggregate) -> Option<Self> {
        let constants = Vec::from_iter(aggregate.group_by.iter().map(|(_, key)| key.clone()));
        let mut requirements = Self { constants, ..Self::default() };
        for (_, call) in &aggregate.calls {
            call.is_mergeable().then_some(())?;
            requirements.arguments.extend(call.arguments.iter().cloned());
            for conjunct in call.filter.iter().flat_map(|filter| filter.clone().split_conjuncts()) {
                match conjunct.as_call() {
                    Some((Function::IsNotNull, [value]))
                        if call.function == AggregateFunction::Count =>
                    {
                        requirements.arguments.push(value.clone())
                    }
                    _ => requirements.constants.push(conjunct),
                }
            }
        }
        Some(requirements)
    }

    fn inline_outputs(&mut self, columns: &[(ColumnId, Expr)]) {
        let find_output = |id| Some(columns.iter().find(|column| column.0 == id)?.1.clone());
        for expr in self.constants.iter_mut().chain(&mut self.arguments).chain(&mut self.conjuncts)
        {
            *expr = expr.clone().substitute_columns(&find_output);
        }
    }
}

/// Returns the column that `conjunct` bounds by a literal on one side.
fn get_bounded_column(conjunct: &Expr) -> Option<ColumnId> {
    use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
    match conjunct.as_call()? {
        (Less | LessOrEqual | Greater | GreaterOrEqual, [operand, Expr::Literal { .. }]) => {
            operand.as_column()
        }
        _ => None,
    }
}

/// Appends what must be constant for an aggregate of `argument` to follow from stored statistics.
fn collect_constants(argument: &Expr, constants: &mut Vec<Expr>) {
    use Function::{Add, Case, Cast, Coalesce, Multiply, Subtract};
    let Some((function, operands)) = argument.as_call() else { return };
    let is_decimal = matches!(argument.get_type(), DataType::Numeric(_));
    match (function, operands) {
        (Multiply, [left, right]) if left == right => collect_constants(left, constants),
        (Multiply, [factor, other] | [other, factor]) if is_decimal && factor.is_constant() => {
            collect_constants(other, constants)
        }
        (Case, _) => operands.iter().enumerate().for_each(|(index, operand)| {
            match index % 2 == 0 && index + 1 < operands.len() {
                true => constants.push(operand.clone()),
                false => collect_constants(operand, constants),
            }
        }),
        _ if matches!(function, Cast | Coalesce)
            || is_decimal && matches!(function, Add | Subtract) =>
        {
            operands.iter().for_each(|operand| collect_constants(operand, constants))
        }
        _ => constants.push(argument.clone()),
    }
}

/// Returns the longest unit of UTC within which `expr` does not depend on the time, or `None` if it never does.
fn find_time_unit(expr: &Expr, is_time: &impl Fn(ColumnId) -> bool) -> Option<TimeUnit> {
    use DatetimeFunction::{DateBin, DatePart, DateTrunc, Extract};
    let Some((function, operands)) = expr.as_call() else {
        return expr.as_column().filter(|&id| is_time(id)).map(|_| TimeUnit::Microsecond);
    };
    let unit = operands.iter().filter_map(|operand| find_time_unit(operand, is_time)).min()?;
    let mut is_local = matches!(function, Function::Zoned(_));
    expr.visit(&mut |node| {
        is_local |=
            matches!(node.as_call(), Some((Function::Datetime(DatetimeFunction::AtTimeZone), _)));
    });
    let own_unit = match function {
        Function::Cast | Function::Zoned(ZonedFunction::Cast)
            if *expr.get_type() == DataType::Date =>
        {
            TimeUnit::Day
        }
        Function::Datetime(DateBin) => TimeUnit::Minute,
        Function::Datetime(DateTrunc | Extract | DatePart) | Function::Zoned(_) => {
            match operands[0].as_literal().and_then(|name| name.as_text()) {
                Some("dow" | "isodow" | "doy") => TimeUnit::Day,
                name => name.and_then(TimeUnit::from_name).unwrap_or(unit),
            }
        }
        _ => unit,
    };
    Some(unit.max(if is_local { own_unit.min(TimeUnit::Hour) } else { own_unit }))
}

/// Returns how many rows of a segment are in one period that no boundary of `unit` cuts.
fn count_period_rows(table: &Profile, time: Option<&ColumnProfile>, unit: Option<TimeUnit>) -> f64 {
    let row_count = table.get_largest_row_count();
    let segment_row_count = row_count.min(SEGMENT_ROW_COUNT as f64);
    let (Some(time), Some(unit)) = (time, unit) else { return segment_row_count };
    let hour_count = match unit {
        TimeUnit::Microsecond | TimeUnit::Millisecond | TimeUnit::Second => 0.0,
        TimeUnit::Minute => 1.0 / 60.0,
        TimeUnit::Hour => 1.0,
        TimeUnit::Day | TimeUnit::Week => 24.0,
        _ => 30.0 * 24.0,
    };
    let units_per_hour = match time.field.data_type {
        DataType::Date => 1.0 / 24.0,
        _ => MICROSECONDS_PER_HOUR as f64,
    };
    let span = time.estimate.range.map_or(f64::INFINITY, |(min, max)| max - min + 1.0);
    let share =
        (hour_count * units_per_hour / span).max(1.0 / time.estimate.local_distinct_count.max(1.0));
    segment_row_count.min(row_count * share)
}

/// Returns the entries of a period of the rollup that has `keys`, or `None` if there is none.
fn count_entries(
    table: &Profile,
    keys: &[&ColumnProfile],
    period_row_count: f64,
    unit: Option<TimeUnit>,
    has_measures: bool,
) -> Option<f64> {
    // A node with more rows has more of the values that are not on all nodes.
    let count_values = |key: &&ColumnProfile| {
        let (estimate, scale) = (&key.estimate, table.largest_share * table.node_count);
        estimate.distinct_count.min(estimate.local_distinct_count * scale.max(1.0))
    };
    let is_discrete = |key: &&ColumnProfile| {
        let data_type = &key.field.data_type;
        data_type.is_integer() || data_type.is_text() || *data_type == DataType::Boolean
    };
    let combination_count: f64 = keys.iter().map(count_values).product();
    let largest_count = keys.iter().map(count_values).fold(1.0, f64::max);
    let category_count = combination_count / largest_count;
    let is_short = unit.is_some_and(|unit| unit < TimeUnit::Day);
    let (entry_count, min_rows_per_entry) = match keys {
        [key]
            if !is_discrete(key)
                && key.field.data_type.is_number()
                && !is_short
                && !has_measures =>
        {
            (largest_count <= MAX_HISTOGRAM_VALUE_COUNT as f64)
                .then_some((largest_count, MIN_ROWS_PER_SHORT_GROUP))?
        }
        _ if !keys.iter().all(is_discrete) => return None,
        _ if combination_count <= MAX_CATEGORY_COUNT as f64 => match is_short {
            true if period_row_count < MIN_ROWS_PER_PERIOD as f64 => return None,
            true => (combination_count, MIN_ROWS_PER_SHORT_GROUP),
            false => (combination_count, MIN_ROWS_PER_ENTRY),
        },
        _ if is_short
            || category_count > MAX_CATEGORY_COUNT as f64
            || largest_count * MIN_ROWS_PER_KEY as f64 > SEGMENT_ROW_COUNT as f64 =>
        {
            return None;
        }
        [_] => (largest_count, MIN_ROWS_PER_ENTRY),
        // Most rows have one of a few combinations of the categories.
        _ => match unit {
            Some(TimeUnit::Day | TimeUnit::Week) => {
                (largest_count * category_count.sqrt() * 0.75, MIN_ROWS_PER_DAILY_ENTRY)
            }
            _ => (combination_count, MIN_ROWS_PER_ENTRY),
        },
    };
    (entry_count * min_rows_per_entry as f64 <= period_row_count).then_some(entry_count)
}

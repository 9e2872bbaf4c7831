//! Aggregates that need all values of a group in order: arrays, strings, percentiles and the mode.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{Expr, Function, evaluate_constant};
use cutwise_types::{Batch, Column, ColumnData, DataType, Error, Result, SqlState, Value};

use crate::sort::{SortColumn, sort_rows};

/// Lists the per-row inputs of `call`: its arguments, sort keys and multiplicity, in that order.
pub(crate) fn list_inputs(call: &AggregateCall) -> impl Iterator<Item = &Expr> {
    let sort_keys = call.order_by.iter().map(|key| &key.expr);
    call.arguments[..count_row_arguments(call)].iter().chain(sort_keys).chain(&call.multiplicity)
}

fn count_row_arguments(call: &AggregateCall) -> usize {
    use AggregateFunction::{PercentileCont, PercentileDisc};
    if matches!(call.function, PercentileCont | PercentileDisc) { 0 } else { call.arguments.len() }
}

/// Computes `call` for each group. `inputs` has the columns of [`list_inputs`].
///
/// Rows that the call's `ORDER BY` leaves tied are ordered by value.
pub(super) fn compute_ordered_groups(
    call: &AggregateCall,
    groups: &[u32],
    group_count: usize,
    inputs: &Batch,
) -> Result<Column> {
    let group_column = ColumnData::Integer(groups.iter().map(|&group| group.into()).collect());
    let mut columns = vec![SortColumn::ascending(Arc::new(group_column.into()))];
    let sort_inputs = call.order_by.iter().zip(&inputs.columns[count_row_arguments(call)..]);
    columns.extend(sort_inputs.map(|(key, column)| SortColumn::new(column.clone(), key)));
    let arguments = &inputs.columns[..count_row_arguments(call).max(1)];
    let rows = sort_rows(&columns, arguments, inputs.row_count);
    let mut results = vec![Value::Null; group_count];
    for rows in rows.chunk_by(|&left, &right| groups[left as usize] == groups[right as usize]) {
        results[groups[rows[0] as usize] as usize] = compute_ordered(call, inputs, rows)?;
    }
    Ok(Column::from_values(results))
}

/// Computes `call` over `rows` of `inputs`, in the given order.
pub(crate) fn compute_ordered(call: &AggregateCall, inputs: &Batch, rows: &[u32]) -> Result<Value> {
    let values = &inputs.columns[0];
    let all_rows = rows.iter().map(|&row| row as usize);
    if call.function == AggregateFunction::ArrayAgg && !rows.is_empty() {
        return Ok(Value::Array(all_rows.map(|row| values.get_value(row)).collect()));
    }
    let rows = all_rows.filter(|&row| !values.is_null(row));
    if call.function == AggregateFunction::StringAgg {
        return Ok(join_strings(values, &inputs.columns[1], rows));
    }
    let weights = call.multiplicity.as_ref().and(inputs.columns.last());
    let distribution = Distribution::new(values, weights.map(Arc::as_ref), rows)?;
    if call.function == AggregateFunction::Mode || call.function == AggregateFunction::ArrayAgg {
        return Ok(distribution.find_mode());
    }
    let compute = |fraction: &Value| distribution.compute_percentile(call.function, fraction);
    match evaluate_constant(&call.arguments[0])? {
        Value::Array(_) if distribution.entries.is_empty() => Ok(Value::Null),
        Value::Array(fractions) => {
            Ok(Value::Array(fractions.iter().map(compute).collect::<Result<_>>()?))
        }
        fraction => compute(&fraction),
    }
}

fn join_strings(values: &Column, separators: &Column, rows: impl Iterator<Item = usize>) -> Value {
    let mut joined: Option<String> = None;
    for row in rows {
        if let Some(joined) = &mut joined {
            joined.push_str(separators.get_value(row).as_text().unwrap_or(""));
        }
        joined.get_or_insert_default().push_str(values.get_value(row).as_text().unwrap_or(""));
    }
    joined.map_or(Value::Null, Value::from)
}

/// The distinct values of a group in order.
struct Distribution<'a> {
    values: &'a Column,
    /// The first row of each distinct value, and the total weight up to and including that value.
    entries: Vec<(usize, u64)>,
}

impl<'a> Distribution<'a> {
    fn new(
        values: &'a Column,
        weights: Option<&Column>,
        rows: impl Iterator<Item = usize>,
    ) -> Result<Self> {
        let mut entries: Vec<(usize, u64)> = Vec::new();
        let mut total = 0u64;
        for row in rows {
            let weight = match weights.map_or(Value::Integer(1), |weights| weights.get_value(row)) {
                Value::Numeric(weight) => weight.to_i64(),
                weight => Some(weight.as_integer().unwrap_or(0)),
            };
            let new_total = weight.and_then(|weight| total.checked_add(weight.try_into().ok()?));
            total = new_total.ok_or_else(|| Error::out_of_range(DataType::BigInt))?;
            match entries.last_mut() {
                Some(last) if values.compare_at(last.0, values, row).is_eq() => last.1 = total,
                _ if weight == Some(0) => {}
                _ => entries.push((row, total)),
            }
        }
        Ok(Self { values, entries })
    }

    /// The first of the most frequent values.
    fn find_mode(&self) -> Value {
        let mut previous_total = 0;
        let get_weight = |entry: &&(usize, u64)| {
            std::cmp::Reverse(entry.1 - std::mem::replace(&mut previous_total, entry.1))
        };
        let mode = self.entries.iter().min_by_key(get_weight);
        mode.map_or(Value::Null, |entry| self.values.get_value(entry.0))
    }

    fn compute_percentile(&self, function: AggregateFunction, fraction: &Value) -> Result<Value> {
        let Some(fraction) = convert_to_double(fraction) else { return Ok(Value::Null) };
        if !(0.0..=1.0).contains(&fraction) {
            let message = format!("percentile value {fraction} is not between 0 and 1");
            return Err(Error::new(SqlState::OUT_OF_RANGE, message));
        }
        let Some(&(_, total)) = self.entries.last() else { return Ok(Value::Null) };
        if function == AggregateFunction::PercentileDisc {
            return Ok(self.get_nth_value((fraction * total as f64).ceil() - 1.0));
        }
        let position = fraction * (total - 1) as f64;
        let (lower, upper) = (self.get_nth_value(position), self.get_nth_value(position.ceil()));
        interpolate(lower, upper, position.fract())
    }

    /// `index` is zero-based, truncated and clamped.
    fn get_nth_value(&self, index: f64) -> Value {
        let entry_index = self.entries.partition_point(|entry| entry.1 <= index as u64);
        self.values.get_value(self.entries[entry_index.min(self.entries.len() - 1)].0)
    }
}

fn convert_to_double(value: &Value) -> Option<f64> {
    match value {
        Value::Integer(value) => Some(*value as f64),
        Value::Numeric(value) => Some(value.to_f64()),
        _ => value.as_float(),
    }
}

fn interpolate(lower: Value, upper: Value, proportion: f64) -> Result<Value> {
    if let Some((lower, upper)) = convert_to_double(&lower).zip(convert_to_double(&upper)) {
        let is_exact = proportion == 0.0;
        return Ok(Value::Float(if is_exact {
            lower
        } else {
            lower + proportion * (upper - lower)
        }));
    }
    let call = |function, left, right| Expr::call(function, vec![left, right], DataType::Interval);
    let [lower, upper] = [lower, upper].map(|value| Expr::literal(value, DataType::Interval));
    let proportion = Expr::literal(Value::Float(proportion), DataType::Double);
    let distance = call(Function::Subtract, upper, lower.clone());
    evaluate_constant(&call(Function::Add, call(Function::Multiply, distance, proportion), lower))
}

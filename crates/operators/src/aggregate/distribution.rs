//! Percentiles and the mode of sorted, weighted values.

use std::cmp::Reverse;
use std::ops::Range;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{Expr, Function, evaluate_constant};
use cutwise_types::{Batch, Column, DataType, Error, Result, SqlState, Value};

use super::GroupFold;

/// Finds the first of the most frequent values.
#[derive(Default)]
pub(super) struct ModeFold {
    /// Each is a value and its weight so far.
    mode: Option<(Value, u64)>,
    last_run: Option<(Value, u64)>,
}

impl GroupFold for ModeFold {
    fn add_rows(
        &mut self,
        inputs: &Batch,
        weights: Option<&[u64]>,
        mut rows: Range<usize>,
    ) -> Result<()> {
        let values = &inputs.columns[0];
        while !rows.is_empty() {
            let start = rows.start;
            let differs = |&row: &usize| values.compare_at(start, values, row).is_ne();
            rows.start = (start + 1..rows.end).find(differs).unwrap_or(rows.end);
            let run = start..rows.start;
            let mut weight = weights.map_or(run.len() as u64, |weights| weights[run].iter().sum());
            let earlier_part = self
                .last_run
                .take()
                .filter(|last| last.0.compare(&values.get_value(start)).is_eq());
            weight += earlier_part.as_ref().map_or(0, |part| part.1);
            let get_value = || {
                earlier_part.as_ref().map_or_else(|| values.get_value(start), |part| part.0.clone())
            };
            if weight > self.mode.as_ref().map_or(0, |mode| mode.1) {
                self.mode = Some((get_value(), weight));
            }
            if rows.is_empty() {
                self.last_run = Some((get_value(), weight));
            }
        }
        Ok(())
    }

    fn finish_group(&mut self) -> Result<Value> {
        Ok(std::mem::take(self).mode.map_or(Value::Null, |mode| mode.0))
    }
}

pub(super) struct PercentileFold {
    is_discrete: bool,
    /// A fraction or an array of them.
    fractions: Value,
    total_weight: u64,
    /// The weight of the group's rows so far.
    passed_weight: u64,
    /// The positions that are still to come, the nearest last, each with its index in `neighbours`.
    targets: Vec<(u64, usize)>,
    /// For each fraction, the values before and after its position.
    neighbours: Vec<Value>,
    /// The first of the values that equal the group's last one so far. It represents them all.
    last_value: Value,
}

impl PercentileFold {
    pub fn new(call: &AggregateCall) -> Result<Self> {
        Ok(Self {
            is_discrete: call.function == AggregateFunction::PercentileDisc,
            fractions: evaluate_constant(&call.arguments[0])?,
            total_weight: 0,
            passed_weight: 0,
            targets: Vec::new(),
            neighbours: Vec::new(),
            last_value: Value::Null,
        })
    }

    /// Starts a group of `row_count` rows, and lists the positions in it that the result depends on.
    pub fn list_positions(&mut self, row_count: u64) -> Result<impl Iterator<Item = u64>> {
        self.start_group(row_count)?;
        Ok(self.targets.iter().map(|target| target.0))
    }

    /// `get_value` returns the value at each of [`Self::list_positions`].
    pub fn finish_with_values(&mut self, get_value: impl Fn(u64) -> Value) -> Result<Value> {
        for (position, index) in self.targets.drain(..) {
            self.neighbours[index] = get_value(position);
        }
        self.finish_group()
    }

    /// Returns the zero-based position for each fraction, or `None` where the result is NULL.
    fn compute_positions(&self) -> Result<Vec<Option<f64>>> {
        let total = self.total_weight as f64;
        let compute_position = |fraction: &Value| match convert_to_double(fraction) {
            Some(fraction) if !(0.0..=1.0).contains(&fraction) => {
                let message = format!("percentile value {fraction} is not between 0 and 1");
                Err(Error::new(SqlState::OUT_OF_RANGE, message))
            }
            _ if self.total_weight == 0 => Ok(None),
            Some(fraction) if self.is_discrete => {
                Ok(Some(((fraction * total).ceil() - 1.0).max(0.0)))
            }
            fraction => Ok(fraction.map(|fraction| fraction * (self.total_weight - 1) as f64)),
        };
        let fractions = self.fractions.as_array().unwrap_or(std::slice::from_ref(&self.fractions));
        fractions.iter().map(compute_position).collect()
    }

    /// Returns the group's first value that equals the last of `rows`, which start a piece.
    fn find_representative(&self, values: &Column, rows: Range<usize>) -> Value {
        let is_equal = |&row: &usize| values.compare_at(row, values, rows.end - 1).is_eq();
        let first_row = rows.clone().rev().take_while(is_equal).last().unwrap_or(rows.start);
        let value = values.get_value(first_row);
        if value.compare(&self.last_value).is_eq() { self.last_value.clone() } else { value }
    }
}

impl GroupFold for PercentileFold {
    fn start_group(&mut self, total_weight: u64) -> Result<()> {
        (self.total_weight, self.passed_weight, self.last_value) = (total_weight, 0, Value::Null);
        let positions = self.compute_positions()?;
        self.neighbours.resize(2 * positions.len(), Value::Null);
        self.targets.clear();
        let bounds = positions.into_iter().flat_map(|position| [position, position.map(f64::ceil)]);
        self.targets.extend(bounds.enumerate().filter_map(|(index, position)| {
            Some(((position? as u64).min(total_weight - 1), index))
        }));
        self.targets.sort_unstable_by_key(|target| Reverse(target.0));
        Ok(())
    }

    fn add_rows(
        &mut self,
        inputs: &Batch,
        weights: Option<&[u64]>,
        rows: Range<usize>,
    ) -> Result<()> {
        let mut end = rows.start;
        while let Some(&(position, index)) = self.targets.last() {
            while self.passed_weight <= position && end < rows.end {
                self.passed_weight += weights.map_or(1, |weights| weights[end]);
                end += 1;
            }
            let value = self.find_representative(&inputs.columns[0], rows.start..end);
            if self.passed_weight <= position {
                self.last_value = value;
                break;
            }
            self.neighbours[index] = value;
            self.targets.pop();
        }
        Ok(())
    }

    fn finish_group(&mut self) -> Result<Value> {
        let positions = self.compute_positions()?.into_iter();
        let mut results =
            positions.zip(self.neighbours.chunks(2)).map(|(position, pair)| match position {
                None => Ok(Value::Null),
                Some(_) if self.is_discrete => Ok(pair[0].clone()),
                Some(position) => interpolate(pair[0].clone(), pair[1].clone(), position.fract()),
            });
        match self.fractions {
            Value::Array(_) if self.total_weight > 0 => {
                results.collect::<Result<_>>().map(Value::Array)
            }
            _ => results.next().unwrap_or(Ok(Value::Null)),
        }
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

//! The state of one aggregate call over all groups.

use std::borrow::Cow;
use std::cmp::Ordering;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Function, evaluate_predicate};
use cutwise_types::simd::{map_slice, test_any};
use cutwise_types::{
    Batch, Column, ColumnData, DataType, Result, find_set_indexes, is_negative_zero,
};

use super::Aggregator;
use super::extremum::ExtremumAccumulator;
use super::lanes::{has_few_groups, sum_in_lanes};
use super::ordered::{OrderedAccumulator, append_groups, list_inputs, remove_groups};
use super::sum::SumAccumulator;
use crate::LocalContext;
use crate::keys::KeyTable;
use crate::relation::{evaluate_all, find_non_null_rows, take_indexes};
use crate::stream::Flow;

pub(crate) struct CallState<'a> {
    call: &'a AggregateCall,
    /// For `DISTINCT`: the tuples of the inputs and a group id, which are accumulated at the end.
    distinct_inputs: Option<Box<Aggregator<'a>>>,
    accumulator: Accumulator<'a>,
}

enum Accumulator<'a> {
    Count(Vec<i64>),
    Sum(SumAccumulator),
    Extremum(ExtremumAccumulator),
    Ordered(Box<OrderedAccumulator<'a>>),
}

impl<'a> CallState<'a> {
    /// Unless the aggregate `has_keys`, all rows are in group 0.
    pub fn new(call: &'a AggregateCall, has_keys: bool, context: &'a LocalContext) -> Self {
        let accumulator = match call.function {
            AggregateFunction::Count => Accumulator::Count(Vec::new()),
            AggregateFunction::Sum => Accumulator::Sum(SumAccumulator::default()),
            AggregateFunction::Min => {
                Accumulator::Extremum(ExtremumAccumulator::new(Ordering::Less))
            }
            AggregateFunction::Max => {
                Accumulator::Extremum(ExtremumAccumulator::new(Ordering::Greater))
            }
            _ => Accumulator::Ordered(Box::new(OrderedAccumulator::new(call, has_keys, context))),
        };
        let distinct_inputs = (call.is_distinct && !call.is_mergeable()).then(|| {
            Box::new(Aggregator::from_table(
                KeyTable::new(1 + list_inputs(call).count()),
                &[],
                context,
            ))
        });
        Self { call, distinct_inputs, accumulator }
    }

    /// Excludes the inputs that are kept until the end, which reserve their own memory.
    pub fn estimate_bytes(&self) -> usize {
        match &self.accumulator {
            Accumulator::Count(counts) => size_of_val(counts.as_slice()),
            Accumulator::Sum(sums) => sums.estimate_bytes(),
            Accumulator::Extremum(extrema) => extrema.estimate_bytes(),
            Accumulator::Ordered(ordered) => ordered.estimate_bytes(),
        }
    }

    pub fn add_chunk(
        &mut self,
        groups: &[u32],
        group_count: usize,
        columns: &[ColumnId],
        chunk: &Batch,
    ) -> Result<()> {
        self.add_chunk_with(self.call, groups, group_count, columns, chunk)
    }

    /// Evaluates the expressions of `call`, which have the same values as those of this state's call.
    pub(super) fn add_chunk_with(
        &mut self,
        call: &AggregateCall,
        groups: &[u32],
        group_count: usize,
        columns: &[ColumnId],
        chunk: &Batch,
    ) -> Result<()> {
        let filter = call.filter.as_ref().filter(|filter| !passes_all_rows(filter, columns, chunk));
        let selection =
            filter.map(|filter| evaluate_predicate(filter, columns, chunk)).transpose()?;
        let (groups, chunk) = select_rows(groups, chunk, selection);
        if let (Accumulator::Sum(sums), None) = (&mut self.accumulator, &self.distinct_inputs) {
            return SumEvaluator { sums, group_count, columns }.add_expression(
                &call.arguments[0],
                &groups,
                &chunk,
            );
        }
        let inputs = evaluate_all(list_inputs(call), columns, &chunk)?;
        let Some(distinct_inputs) = &mut self.distinct_inputs else {
            return self.accumulate_inputs(&groups, group_count, &inputs);
        };
        distinct_inputs.add_rows(&append_groups(inputs, &groups))
    }

    fn accumulate_inputs(
        &mut self,
        groups: &[u32],
        group_count: usize,
        inputs: &Batch,
    ) -> Result<()> {
        let skips_nulls = self.call.function != AggregateFunction::ArrayAgg;
        let selection =
            inputs.columns.get(..1).filter(|_| skips_nulls).and_then(find_non_null_rows);
        let (groups, inputs) = select_rows(groups, inputs, selection);
        if groups.is_empty() {
            return Ok(());
        }
        match &mut self.accumulator {
            Accumulator::Count(counts) => {
                counts.resize(group_count, 0);
                match counts.as_mut_slice() {
                    [count] => *count += groups.len() as i64,
                    counts if has_few_groups(&groups, group_count) => {
                        let totals = sum_in_lanes(&groups, group_count, &groups, |_| [1]);
                        counts
                            .iter_mut()
                            .zip(totals)
                            .for_each(|(count, [total])| *count += total as i64);
                    }
                    counts => groups.iter().for_each(|&group| counts[group as usize] += 1),
                }
            }
            Accumulator::Sum(sums) => sums.add_values(&groups, group_count, &inputs.columns[0])?,
            Accumulator::Extremum(extrema) => {
                extrema.add_values(&groups, group_count, &inputs.columns[0]);
            }
            Accumulator::Ordered(ordered) => {
                ordered.add_inputs(&groups, group_count, inputs.into_owned())?
            }
        }
        Ok(())
    }

    pub fn finish(mut self, group_count: usize) -> Result<Column> {
        if let Some(distinct_inputs) = self.distinct_inputs.take() {
            let _ = distinct_inputs.finish(&mut |mut inputs| {
                let groups = remove_groups(&mut inputs);
                self.accumulate_inputs(&groups, group_count, &inputs).map(Flow::Continue)
            })?;
        }
        match self.accumulator {
            Accumulator::Count(mut counts) => {
                counts.resize(group_count, 0);
                Ok(build_counts(counts, &self.call.data_type))
            }
            Accumulator::Sum(sums) => sums.finish(group_count, &self.call.data_type),
            Accumulator::Extremum(extrema) => Ok(extrema.finish(group_count)),
            Accumulator::Ordered(ordered) => ordered.finish(group_count),
        }
    }
}

/// Whether `filter` only tests columns for NULL, and those have none in `chunk`.
fn passes_all_rows(filter: &Expr, columns: &[ColumnId], chunk: &Batch) -> bool {
    match filter.as_call() {
        Some((Function::And, tests)) => {
            tests.iter().all(|test| passes_all_rows(test, columns, chunk))
        }
        Some((Function::IsNotNull, [Expr::Column(field)])) => columns
            .iter()
            .zip(&chunk.columns)
            .any(|(id, column)| *id == field.id && column.nulls.is_none()),
        _ => false,
    }
}

pub(crate) fn build_counts(counts: Vec<i64>, data_type: &DataType) -> Column {
    match data_type {
        DataType::Numeric(_) => ColumnData::Decimal { scale: 0, mantissas: counts }.into(),
        _ => ColumnData::Integer(counts).into(),
    }
}

/// Adds the values of an expression to sums. It avoids building the generic columns that exact
/// products and `CASE` branches of different scales would evaluate to.
struct SumEvaluator<'a> {
    sums: &'a mut SumAccumulator,
    group_count: usize,
    columns: &'a [ColumnId],
}

impl SumEvaluator<'_> {
    fn add_expression(&mut self, expr: &Expr, groups: &[u32], chunk: &Batch) -> Result<()> {
        let is_exact = *expr.get_type() == DataType::ExactFloat;
        match expr.as_call() {
            _ if chunk.is_empty() => Ok(()),
            Some((Function::Case, arguments)) => self.add_branches(arguments, groups, chunk),
            Some((Function::Cast, [source])) if is_exact && source.get_type().is_float() => {
                self.add_expression(source, groups, chunk)
            }
            Some((Function::Multiply, factors))
                if is_exact && self.try_add_product(factors, groups, chunk)? =>
            {
                Ok(())
            }
            _ => {
                let values = evaluate_all([expr], self.columns, chunk)?;
                if self.sums.try_add_nullable(groups, self.group_count, &values.columns[0])? {
                    return Ok(());
                }
                let (groups, values) =
                    select_rows(groups, &values, find_non_null_rows(&values.columns));
                if groups.is_empty() {
                    return Ok(());
                }
                self.sums.add_values(&groups, self.group_count, &values.columns[0])
            }
        }
    }

    fn add_branches(&mut self, arguments: &[Expr], groups: &[u32], chunk: &Batch) -> Result<()> {
        let (mut groups, mut chunk) = (Cow::Borrowed(groups), Cow::Borrowed(chunk));
        for branch in arguments.chunks(2) {
            let [condition, result] = branch else {
                return self.add_expression(&branch[0], &groups, &chunk);
            };
            let rows = evaluate_predicate(condition, self.columns, &chunk)?;
            self.add_expression(result, &take_indexes(&groups, &rows), &chunk.take(&rows))?;
            let mut is_remaining = vec![true; groups.len()];
            rows.iter().for_each(|&row| is_remaining[row as usize] = false);
            let rows = find_set_indexes(&is_remaining);
            (groups, chunk) = (take_indexes(&groups, &rows).into(), Cow::Owned(chunk.take(&rows)));
        }
        Ok(())
    }

    /// Returns false, and adds nothing, unless the product is one of two ordinary doubles or counts.
    fn try_add_product(&mut self, factors: &[Expr], groups: &[u32], chunk: &Batch) -> Result<bool> {
        if factors.iter().any(|factor| *factor.get_type() == DataType::ExactFloat) {
            return Ok(false);
        }
        let factors = evaluate_all(factors, self.columns, chunk)?;
        let (groups, factors) = select_rows(groups, &factors, find_non_null_rows(&factors.columns));
        match [0, 1].map(|index| convert_to_doubles(&factors.columns[index].data)) {
            // A count times -0 is -0, which a sum of products cannot represent.
            [Some(left), Some(right)]
                if !test_any(&left, is_negative_zero) && !test_any(&right, is_negative_zero) =>
            {
                self.sums.add_products(&groups, self.group_count, &left, &right)
            }
            _ => Ok(false),
        }
    }
}

/// Returns `None` unless the conversion is exact.
fn convert_to_doubles(data: &ColumnData) -> Option<Cow<'_, [f64]>> {
    match data {
        ColumnData::Float(values) => Some(values.into()),
        ColumnData::Integer(values) | ColumnData::Decimal { scale: 0, mantissas: values } => {
            let is_inexact = |value: i64| value.unsigned_abs() > 1 << f64::MANTISSA_DIGITS;
            (!test_any(values, is_inexact)).then(|| map_slice(values, |value| value as f64).into())
        }
        _ => None,
    }
}

/// `selection` is `None` for all rows.
fn select_rows<'a>(
    groups: &'a [u32],
    chunk: &'a Batch,
    selection: Option<Vec<u32>>,
) -> (Cow<'a, [u32]>, Cow<'a, Batch>) {
    match selection.filter(|rows| rows.len() < groups.len()) {
        Some(rows) => (take_indexes(groups, &rows).into(), Cow::Owned(chunk.take(&rows))),
        None => (groups.into(), Cow::Borrowed(chunk)),
    }
}

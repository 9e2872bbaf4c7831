//! Aggregates that need the values of a group in order: arrays, strings, percentiles and the mode.
//!
//! The inputs are sorted by group and by the call's `ORDER BY`, and ties by value. A [`GroupFold`]
//! then reads each group in pieces, so a group may exceed memory. Percentiles of fixed-width values
//! need no sort while they fit a [`ValueBuffer`].

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::Expr;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, DataType, Error, Result, Value};

use super::distribution::{ModeFold, PercentileFold};
use super::list::ListFold;
use super::selection::ValueBuffer;
use crate::LocalContext;
use crate::sort::{ColumnOrder, GroupSorter};
use crate::stream::Flow;

/// Lists the per-row inputs of `call`: its arguments, sort keys and multiplicity, in that order.
pub(crate) fn list_inputs(call: &AggregateCall) -> impl Iterator<Item = &Expr> {
    let sort_keys = call.order_by.iter().map(|key| &key.expr);
    call.arguments[..count_row_arguments(call)].iter().chain(sort_keys).chain(&call.multiplicity)
}

fn count_row_arguments(call: &AggregateCall) -> usize {
    if is_percentile(call) { 0 } else { call.arguments.len() }
}

pub(crate) fn is_percentile(call: &AggregateCall) -> bool {
    matches!(call.function, AggregateFunction::PercentileCont | AggregateFunction::PercentileDisc)
}

/// Computes the result of one group after another.
pub(crate) trait GroupFold {
    fn start_group(&mut self, _total_weight: u64) -> Result<()> {
        Ok(())
    }

    /// `inputs` starts with the columns of [`list_inputs`], and `weights` are its multiplicities.
    fn add_rows(
        &mut self,
        inputs: &Batch,
        weights: Option<&[u64]>,
        rows: Range<usize>,
    ) -> Result<()>;

    fn finish_group(&mut self) -> Result<Value>;
}

pub(super) fn append_groups(mut inputs: Batch, groups: &[u32]) -> Batch {
    inputs.columns.push(Arc::new(ColumnData::Integer(map_slice(groups, i64::from)).into()));
    inputs
}

/// The inverse of [`append_groups`].
pub(super) fn remove_groups(rows: &mut Batch) -> Vec<u32> {
    match &rows.columns.pop().expect("the rows have a group column").data {
        ColumnData::Integer(groups) => map_slice(groups, |group| group as u32),
        _ => unreachable!("sorting and grouping keep the representation of integers"),
    }
}

pub(super) struct OrderedAccumulator<'a> {
    /// They have the same inputs and order.
    calls: Vec<&'a AggregateCall>,
    context: &'a LocalContext,
    /// Has all inputs while it exists.
    buffer: Option<Buffer<'a>>,
    sorter: GroupSorter<'a>,
    group_count: usize,
    /// Of the inputs in `sorter`.
    total_weights: Vec<u64>,
}

enum Buffer<'a> {
    Narrow(ValueBuffer<'a, i32>),
    Wide(ValueBuffer<'a, i64>),
}

impl<'a> OrderedAccumulator<'a> {
    pub fn new(calls: Vec<&'a AggregateCall>, has_keys: bool, context: &'a LocalContext) -> Self {
        let call = calls[0];
        let input_count = list_inputs(call).count();
        let sort_keys = (count_row_arguments(call)..).zip(&call.order_by);
        let mut order = vec![ColumnOrder::ascending(input_count)];
        order.extend(sort_keys.map(|(index, key)| ColumnOrder::new(index, key)));
        order.drain(..usize::from(!has_keys));
        let sorter = GroupSorter::new(input_count + 1, &order, has_keys.into(), context);
        let buffer = (input_count == 1 && calls.iter().copied().all(is_percentile))
            .then(|| Buffer::Narrow(ValueBuffer::new(context)));
        Self { calls, context, buffer, sorter, group_count: 0, total_weights: Vec::new() }
    }

    /// Includes the results. The buffer and the sorter reserve their own memory.
    pub fn estimate_bytes(&self) -> usize {
        self.group_count * (size_of::<u64>() + self.calls.len() * size_of::<Value>())
    }

    pub fn add_inputs(&mut self, groups: &[u32], group_count: usize, inputs: Batch) -> Result<()> {
        self.group_count = group_count;
        while let Some(buffer) = &mut self.buffer {
            let is_added = match buffer {
                Buffer::Narrow(buffer) => buffer.try_add(groups, group_count, &inputs.columns[0]),
                Buffer::Wide(buffer) => buffer.try_add(groups, group_count, &inputs.columns[0]),
            };
            if is_added {
                return Ok(());
            }
            self.replace_buffer()?;
        }
        self.total_weights.resize(group_count, 0);
        let weights = read_weights(self.calls[0], &inputs)?;
        for (row, &group) in groups.iter().enumerate() {
            let total = &mut self.total_weights[group as usize];
            let sum = total.checked_add(weights.as_ref().map_or(1, |weights| weights[row]));
            *total = sum.ok_or_else(|| Error::out_of_range(DataType::BigInt))?;
        }
        self.sorter.add_rows(append_groups(inputs, groups))
    }

    /// Moves the inputs from a narrow buffer to a wide one, or from that to the sorter.
    fn replace_buffer(&mut self) -> Result<()> {
        let buffer = self.buffer.take();
        if let Some(Buffer::Narrow(_)) = buffer {
            self.buffer = Some(Buffer::Wide(ValueBuffer::new(self.context)));
        }
        let add_inputs =
            &mut |groups: &[u32], inputs| self.add_inputs(groups, self.group_count, inputs);
        match buffer {
            Some(Buffer::Narrow(buffer)) => buffer.drain_values(add_inputs),
            Some(Buffer::Wide(buffer)) => buffer.drain_values(add_inputs),
            None => Ok(()),
        }
    }

    /// Returns a column for each call.
    pub fn finish(mut self, group_count: usize) -> Result<Vec<Column>> {
        while let Some(buffer) = &mut self.buffer {
            let folds = self.calls.iter().map(|call| PercentileFold::new(call));
            let folds = &mut folds.collect::<Result<Vec<_>>>()?;
            let is_descending = self.calls[0].order_by[0].is_descending;
            let results = match buffer {
                Buffer::Narrow(buffer) => {
                    buffer.select_percentiles(folds, is_descending, group_count)
                }
                Buffer::Wide(buffer) => {
                    buffer.select_percentiles(folds, is_descending, group_count)
                }
            };
            match results? {
                Some(results) => return Ok(results),
                None => self.replace_buffer()?,
            }
        }
        self.fold_sorted_inputs(group_count)
    }

    fn fold_sorted_inputs(self, group_count: usize) -> Result<Vec<Column>> {
        let mut folds = Vec::new();
        for call in &self.calls {
            let fold: Box<dyn GroupFold> = match call.function {
                AggregateFunction::ArrayAgg | AggregateFunction::StringAgg => {
                    Box::new(ListFold::new(call.function, self.context))
                }
                AggregateFunction::Mode => Box::new(ModeFold::default()),
                _ => Box::new(PercentileFold::new(call)?),
            };
            folds.push((fold, vec![Value::Null; group_count]));
        }
        let mut open_group = None;
        let mut fold_rows = |mut rows: Batch| {
            let groups = remove_groups(&mut rows);
            let weights = read_weights(self.calls[0], &rows)?;
            let mut start = 0;
            for run in groups.chunk_by(u32::eq) {
                let group = run[0] as usize;
                for (fold, results) in &mut folds {
                    if open_group != Some(group) {
                        if let Some(previous_group) = open_group {
                            results[previous_group] = fold.finish_group()?;
                        }
                        fold.start_group(self.total_weights[group])?;
                    }
                    fold.add_rows(&rows, weights.as_deref(), start..start + run.len())?;
                }
                (open_group, start) = (Some(group), start + run.len());
            }
            Ok(Flow::Continue(()))
        };
        let _ = self.sorter.finish(&mut |sorter| sorter.finish(&mut fold_rows))?;
        let finish_fold = |(mut fold, mut results): (Box<dyn GroupFold>, Vec<Value>)| {
            if let Some(group) = open_group {
                results[group] = fold.finish_group()?;
            }
            Ok(Column::from_values(results))
        };
        folds.into_iter().map(finish_fold).collect()
    }
}

/// Returns `None` if `call` has no multiplicity. NULL counts as zero.
fn read_weights(call: &AggregateCall, inputs: &Batch) -> Result<Option<Vec<u64>>> {
    let Some(column) = call.multiplicity.as_ref().and(inputs.columns.last()) else {
        return Ok(None);
    };
    let convert_value = |weight: Value| match weight {
        Value::Numeric(weight) => weight.to_i64()?.try_into().ok(),
        weight => weight.as_integer().unwrap_or(0).try_into().ok(),
    };
    let weights: Option<Vec<u64>> = match (&column.data, &column.nulls) {
        (ColumnData::Integer(weights), None) if weights.iter().all(|&weight| weight >= 0) => {
            Some(map_slice(weights, |weight| weight as u64))
        }
        _ => column.iter().map(convert_value).collect(),
    };
    weights.map(Some).ok_or_else(|| Error::out_of_range(DataType::BigInt))
}

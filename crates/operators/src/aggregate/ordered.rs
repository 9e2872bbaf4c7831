//! Aggregates that need the values of a group in order: arrays, strings, percentiles and the mode.
//!
//! The inputs are sorted by group and by the call's `ORDER BY`, and ties by value. A [`GroupFold`]
//! then reads each group in pieces, so a group may exceed memory.

use std::ops::Range;
use std::sync::Arc;

use cutwise_algebra::{AggregateCall, AggregateFunction};
use cutwise_expression::Expr;
use cutwise_types::simd::map_slice;
use cutwise_types::{Batch, Column, ColumnData, DataType, Error, Result, Value};

use super::distribution::{ModeFold, PercentileFold};
use super::list::ListFold;
use crate::LocalContext;
use crate::sort::{ColumnOrder, GroupSorter};
use crate::stream::Flow;

/// Lists the per-row inputs of `call`: its arguments, sort keys and multiplicity, in that order.
pub(crate) fn list_inputs(call: &AggregateCall) -> impl Iterator<Item = &Expr> {
    let sort_keys = call.order_by.iter().map(|key| &key.expr);
    call.arguments[..count_row_arguments(call)].iter().chain(sort_keys).chain(&call.multiplicity)
}

fn count_row_arguments(call: &AggregateCall) -> usize {
    use AggregateFunction::{PercentileCont, PercentileDisc};
    if matches!(call.function, PercentileCont | PercentileDisc) { 0 } else { call.arguments.len() }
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
    call: &'a AggregateCall,
    context: &'a LocalContext,
    sorter: GroupSorter<'a>,
    total_weights: Vec<u64>,
}

impl<'a> OrderedAccumulator<'a> {
    pub fn new(call: &'a AggregateCall, has_keys: bool, context: &'a LocalContext) -> Self {
        let input_count = list_inputs(call).count();
        let sort_keys = (count_row_arguments(call)..).zip(&call.order_by);
        let mut order = vec![ColumnOrder::ascending(input_count)];
        order.extend(sort_keys.map(|(index, key)| ColumnOrder::new(index, key)));
        order.drain(..usize::from(!has_keys));
        let sorter = GroupSorter::new(input_count + 1, &order, has_keys.into(), context);
        Self { call, context, sorter, total_weights: Vec::new() }
    }

    /// Includes the results. The sorter reserves its own memory.
    pub fn estimate_bytes(&self) -> usize {
        self.total_weights.len() * (size_of::<u64>() + size_of::<Value>())
    }

    pub fn add_inputs(&mut self, groups: &[u32], group_count: usize, inputs: Batch) -> Result<()> {
        self.total_weights.resize(group_count, 0);
        let weights = read_weights(self.call, &inputs)?;
        for (row, &group) in groups.iter().enumerate() {
            let total = &mut self.total_weights[group as usize];
            let sum = total.checked_add(weights.as_ref().map_or(1, |weights| weights[row]));
            *total = sum.ok_or_else(|| Error::out_of_range(DataType::BigInt))?;
        }
        self.sorter.add_rows(append_groups(inputs, groups))
    }

    pub fn finish(self, group_count: usize) -> Result<Column> {
        let mut fold: Box<dyn GroupFold> = match self.call.function {
            AggregateFunction::ArrayAgg | AggregateFunction::StringAgg => {
                Box::new(ListFold::new(self.call.function, self.context))
            }
            AggregateFunction::Mode => Box::new(ModeFold::default()),
            _ => Box::new(PercentileFold::new(self.call)?),
        };
        let mut results = vec![Value::Null; group_count];
        let mut open_group = None;
        let mut fold_rows = |mut rows: Batch| {
            let groups = remove_groups(&mut rows);
            let weights = read_weights(self.call, &rows)?;
            let mut start = 0;
            for run in groups.chunk_by(u32::eq) {
                let group = run[0] as usize;
                if open_group != Some(group) {
                    if let Some(previous_group) = open_group.replace(group) {
                        results[previous_group] = fold.finish_group()?;
                    }
                    fold.start_group(self.total_weights[group])?;
                }
                fold.add_rows(&rows, weights.as_deref(), start..start + run.len())?;
                start += run.len();
            }
            Ok(Flow::Continue(()))
        };
        let _ = self.sorter.finish(&mut |sorter| sorter.finish(&mut fold_rows))?;
        if let Some(group) = open_group {
            results[group] = fold.finish_group()?;
        }
        Ok(Column::from_values(results))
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

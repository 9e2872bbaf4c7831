//! Hash aggregation. No result depends on the order or the chunking of the input.

mod exact_sum;
mod extremum;
mod ordered;
mod sum;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::sync::Arc;

use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Field, Function, evaluate_predicate};
use cutwise_types::{Batch, Column, ColumnData, DataType, Result, find_set_indexes};
pub(crate) use exact_sum::ExactSum;
use extremum::ExtremumAccumulator;
pub(crate) use extremum::update_extremum;
pub(crate) use ordered::{compute_ordered, list_inputs};
use sum::SumAccumulator;

use crate::keys::KeyTable;
use crate::relation::{evaluate_all, take_indexes};
use crate::{MemoryBudget, Reservation};

/// What an `Aggregate` computes, without its input and its output ids.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Aggregation {
    pub keys: Vec<Expr>,
    pub calls: Vec<AggregateCall>,
}

impl From<&Aggregate> for Aggregation {
    fn from(aggregate: &Aggregate) -> Self {
        Self {
            keys: aggregate.group_by.iter().map(|(_, key)| key.clone()).collect(),
            calls: aggregate
                .calls
                .iter()
                .map(|(_, call)| remove_exact_cast(call.clone()))
                .collect(),
        }
    }
}

impl Aggregation {
    /// Groups by the first `key_count` of `fields`, and applies `functions` to the others.
    pub fn merge_partials(
        fields: &[Field],
        key_count: usize,
        functions: impl IntoIterator<Item = AggregateFunction>,
    ) -> Self {
        let (keys, values) = fields.split_at(key_count);
        let create_call = |(field, function): (&Field, _)| {
            AggregateCall::new(function, vec![field.to_expr()], field.data_type.clone())
        };
        Self {
            keys: keys.iter().map(Field::to_expr).collect(),
            calls: values.iter().zip(functions).map(create_call).collect(),
        }
    }

    pub fn list_expressions(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().chain(self.calls.iter().flat_map(AggregateCall::list_expressions))
    }

    pub fn list_expressions_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        let calls = self.calls.iter_mut().flat_map(AggregateCall::list_expressions_mut);
        self.keys.iter_mut().chain(calls)
    }
}

/// A sum of floats is exact without a cast of each float to `ExactFloat`, and much faster.
fn remove_exact_cast(mut call: AggregateCall) -> AggregateCall {
    if let (AggregateFunction::Sum, [argument]) = (call.function, &mut call.arguments[..])
        && *argument.get_type() == DataType::ExactFloat
        && let Some((Function::Cast, [source])) = argument.as_call()
        && source.get_type().is_float()
    {
        *argument = source.clone();
    }
    call
}

pub(crate) struct Aggregator<'a> {
    aggregation: &'a Aggregation,
    groups: KeyTable,
    calls: Vec<CallState<'a>>,
    reservation: Reservation,
}

impl<'a> Aggregator<'a> {
    pub fn new(aggregation: &'a Aggregation, memory: &MemoryBudget) -> Self {
        let mut groups = KeyTable::new(aggregation.keys.len());
        if aggregation.keys.is_empty() {
            groups.insert_keys(&Batch::new(Vec::new(), 1));
        }
        let calls = aggregation.calls.iter().map(CallState::new).collect();
        Self { aggregation, groups, calls, reservation: memory.create_reservation() }
    }

    pub fn group_count(&self) -> usize {
        self.groups.key_count()
    }

    /// `columns` names the columns of `chunk`.
    pub fn add_chunk(&mut self, columns: &[ColumnId], chunk: &Batch) -> Result<()> {
        if chunk.is_empty() {
            return Ok(());
        }
        let groups =
            self.groups.insert_keys(&evaluate_all(&self.aggregation.keys, columns, chunk)?);
        let mut state_bytes = self.groups.estimate_bytes();
        for call in &mut self.calls {
            call.add_chunk(&groups, self.groups.key_count(), columns, chunk)?;
            state_bytes += call.estimate_bytes();
        }
        // The second half covers the next growth of the tables, or the output.
        self.reservation.resize(2 * state_bytes)
    }

    /// Returns the keys followed by the results of the calls.
    pub fn finish(self) -> Result<Batch> {
        let mut output = self.groups.build_keys();
        for call in self.calls {
            output.columns.push(Arc::new(call.finish(output.row_count)?));
        }
        Ok(output)
    }
}

struct CallState<'a> {
    call: &'a AggregateCall,
    /// For `DISTINCT`: the tuples of a group id and the inputs, which are accumulated at the end.
    distinct_inputs: Option<KeyTable>,
    accumulator: Accumulator,
}

enum Accumulator {
    Count(Vec<i64>),
    Sum(SumAccumulator),
    Extremum(ExtremumAccumulator),
    Ordered { groups: Vec<u32>, inputs: Vec<Batch>, byte_count: usize },
}

impl<'a> CallState<'a> {
    fn new(call: &'a AggregateCall) -> Self {
        let accumulator = match call.function {
            AggregateFunction::Count => Accumulator::Count(Vec::new()),
            AggregateFunction::Sum => Accumulator::Sum(SumAccumulator::default()),
            AggregateFunction::Min => {
                Accumulator::Extremum(ExtremumAccumulator::new(Ordering::Less))
            }
            AggregateFunction::Max => {
                Accumulator::Extremum(ExtremumAccumulator::new(Ordering::Greater))
            }
            _ => Accumulator::Ordered { groups: Vec::new(), inputs: Vec::new(), byte_count: 0 },
        };
        let distinct_inputs =
            call.is_distinct.then(|| KeyTable::new(1 + list_inputs(call).count()));
        Self { call, distinct_inputs, accumulator }
    }

    fn estimate_bytes(&self) -> usize {
        self.distinct_inputs.as_ref().map_or(0, KeyTable::estimate_bytes)
            + match &self.accumulator {
                Accumulator::Count(counts) => size_of_val(counts.as_slice()),
                Accumulator::Sum(sums) => sums.estimate_bytes(),
                Accumulator::Extremum(extrema) => extrema.estimate_bytes(),
                Accumulator::Ordered { byte_count, .. } => *byte_count,
            }
    }

    fn add_chunk(
        &mut self,
        groups: &[u32],
        group_count: usize,
        columns: &[ColumnId],
        chunk: &Batch,
    ) -> Result<()> {
        let filter = self.call.filter.as_ref();
        let selection =
            filter.map(|filter| evaluate_predicate(filter, columns, chunk)).transpose()?;
        let (groups, chunk) = select_rows(groups, chunk, selection);
        let mut inputs = evaluate_all(list_inputs(self.call), columns, &chunk)?;
        let Some(distinct_inputs) = &mut self.distinct_inputs else {
            return self.accumulate_inputs(&groups, group_count, &inputs);
        };
        let group_column = ColumnData::Integer(groups.iter().map(|&group| group.into()).collect());
        inputs.columns.insert(0, Arc::new(group_column.into()));
        distinct_inputs.insert_keys(&inputs);
        Ok(())
    }

    fn accumulate_inputs(
        &mut self,
        groups: &[u32],
        group_count: usize,
        inputs: &Batch,
    ) -> Result<()> {
        let skips_nulls = self.call.function != AggregateFunction::ArrayAgg;
        let nulls = inputs.columns.first().and_then(|column| column.nulls.as_ref());
        let selection = nulls.filter(|_| skips_nulls).map(|nulls| {
            find_set_indexes(&nulls.iter().map(|is_null| !is_null).collect::<Vec<_>>())
        });
        let (groups, inputs) = select_rows(groups, inputs, selection);
        if groups.is_empty() {
            return Ok(());
        }
        match &mut self.accumulator {
            Accumulator::Count(counts) => {
                counts.resize(group_count, 0);
                match counts.as_mut_slice() {
                    [count] => *count += groups.len() as i64,
                    counts => groups.iter().for_each(|&group| counts[group as usize] += 1),
                }
            }
            Accumulator::Sum(sums) => {
                sums.add_values(&groups, group_count, &inputs.columns[0].data)?
            }
            Accumulator::Extremum(extrema) => {
                extrema.add_values(&groups, group_count, &inputs.columns[0]);
            }
            Accumulator::Ordered { groups: all_groups, inputs: all_inputs, byte_count } => {
                *byte_count +=
                    inputs.estimate_bytes() + crate::sort::SORT_BYTES_PER_ROW * groups.len();
                all_groups.extend_from_slice(&groups);
                all_inputs.push(inputs.into_owned());
            }
        }
        Ok(())
    }

    fn finish(mut self, group_count: usize) -> Result<Column> {
        if let Some(distinct_inputs) = self.distinct_inputs.take() {
            let mut inputs = distinct_inputs.build_keys();
            let group_column = inputs.columns.remove(0);
            let groups = group_column.iter().filter_map(|group| Some(group.as_integer()? as u32));
            self.accumulate_inputs(&groups.collect::<Vec<_>>(), group_count, &inputs)?;
        }
        match self.accumulator {
            Accumulator::Count(mut counts) => {
                counts.resize(group_count, 0);
                Ok(match self.call.data_type {
                    DataType::Numeric(_) => {
                        ColumnData::Decimal { scale: 0, mantissas: counts }.into()
                    }
                    _ => ColumnData::Integer(counts).into(),
                })
            }
            Accumulator::Sum(sums) => sums.finish(group_count, &self.call.data_type),
            Accumulator::Extremum(extrema) => Ok(extrema.finish(group_count)),
            Accumulator::Ordered { groups, inputs, .. } => {
                let inputs = Batch::concatenate(list_inputs(self.call).count(), &inputs);
                ordered::compute_ordered_groups(self.call, &groups, group_count, &inputs)
            }
        }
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

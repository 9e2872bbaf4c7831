//! Hash aggregation. No result depends on the order or the chunking of the input.

mod call;
mod exact_sum;
mod extremum;
mod fixed_point;
mod ordered;
mod sum;

use std::sync::Arc;

use call::CallState;
use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction};
use cutwise_expression::{ColumnId, Expr, Field, evaluate};
use cutwise_types::simd::find_min_max;
use cutwise_types::{Batch, Column, ColumnData, Result};
pub(crate) use exact_sum::ExactSum;
pub(crate) use extremum::update_extremum;
pub(crate) use ordered::{compute_ordered, list_inputs};

use crate::keys::KeyTable;
use crate::scan::find_monotone_source;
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
            calls: aggregate.calls.iter().map(|(_, call)| call.clone()).collect(),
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
        let evaluate_key = |key| {
            evaluate_constant_bucket(key, columns, chunk)
                .map_or_else(|| evaluate(key, columns, chunk), Ok)
        };
        let keys = self.aggregation.keys.iter().map(evaluate_key).collect::<Result<_>>()?;
        let groups = self.groups.insert_keys(&Batch::new(keys, chunk.row_count));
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

/// Evaluates a time bucket such as `date_trunc('day', time)` only on the least and the greatest
/// time of a chunk. Returns `None` unless both are in one bucket, as they mostly are.
fn evaluate_constant_bucket(
    key: &Expr,
    columns: &[ColumnId],
    chunk: &Batch,
) -> Option<Arc<Column>> {
    let source = find_monotone_source(key).filter(|_| key.as_column().is_none())?;
    let times = &chunk.columns[columns.iter().position(|&id| id == source)?];
    let (ColumnData::Integer(values), None) = (&times.data, &times.nulls) else { return None };
    let bounds = ColumnData::Integer(<[i64; 2]>::from(find_min_max(values)?).to_vec());
    let buckets = evaluate(key, &[source], &Batch::new(vec![Arc::new(bounds.into())], 2)).ok()?;
    let bucket = buckets.get_value(0);
    (bucket == buckets.get_value(1)).then(|| Arc::new(Column::repeat(&bucket, chunk.row_count)))
}

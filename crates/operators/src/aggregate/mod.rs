//! Hash aggregation. No result depends on the order or the chunking of the input.

mod aggregator;
mod buckets;
mod bypass;
mod count;
mod distribution;
mod exact_sum;
mod extremum;
mod group_scales;
mod limbs;
mod list;
mod ordered;
mod pairs;
mod row_mask;
mod selection;
mod shared;
mod single_rows;
mod states;
mod sum;
mod sum_evaluator;
mod words;

pub(crate) use aggregator::Aggregator;
pub(crate) use buckets::{HISTOGRAM_BYTES, Histograms};
use bypass::Bypass;
pub(crate) use count::build_counts;
use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction, Ranking};
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_types::{Batch, DataType, Result};
pub(crate) use exact_sum::ExactSum;
pub(crate) use limbs::{LimbSplitter, extract_limb};
pub(crate) use list::ListFold;
pub(crate) use ordered::{GroupFold, is_percentile, list_inputs};
pub(crate) use row_mask::{is_cheap_and_total, mask_failing_rows};
pub(crate) use single_rows::{create_count_filter, excludes_single_rows};
pub(crate) use states::GroupStates;
pub(crate) use words::AlignedWords;

use crate::LocalContext;
use crate::join::select_nearest;
use crate::ordered::{Outcome, aggregate_in_order, skip_emitted_rows};
use crate::parallel::stream_in_slices;
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::scan::{
    MessagePass, ScanPipeline, aggregate_coded_join, aggregate_pipeline, aggregate_semijoin,
};
use crate::stream::{Flow, Input, Producer, Sink, emit_batch, try_continue};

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

/// Returns the call for partial aggregates of the mergeable `call`. Only a total is range-checked.
pub(crate) fn create_partial_call(call: &AggregateCall) -> AggregateCall {
    let is_integer_sum = call.function == AggregateFunction::Sum && call.data_type.is_integer();
    let data_type = if is_integer_sum { DataType::Numeric(None) } else { call.data_type.clone() };
    AggregateCall { data_type, ..call.clone() }
}

/// The batches may be longer than a chunk.
pub(crate) fn stream_aggregate(
    aggregate: &Aggregate,
    input: Input<'_>,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let ranking = Ranking::from_aggregate(aggregate);
    let input = select_nearest(input, ranking.as_ref());
    if matches!(input, Input::Plan(_))
        && filters.iter().all(|filter| aggregate.calls.iter().any(|(id, _)| *id == filter.column))
        && let Some(flow) = stream_in_slices(aggregate, context, sink)?
    {
        return Ok(flow);
    }
    let sink = &mut |groups| emit_batch(filter_groups(aggregate, filters, groups)?, sink);
    let sink: &mut Sink<'_> = match aggregate_in_order(aggregate, input, context, filters, sink)? {
        (Outcome::Finished(flow), _) => return Ok(flow),
        (Outcome::Abandoned(None), _) => sink,
        (Outcome::Abandoned(Some(time)), index) => {
            &mut move |groups| skip_emitted_rows(groups, index, time, sink)
        }
    };
    let aggregation = Aggregation::from(aggregate);
    let is_optional = aggregate.is_optional;
    let input_filters = translate_filters(filters, &aggregate.group_by);
    if let Input::Plan(plan) = input
        && let Some(pipeline) = ScanPipeline::from_plan(plan, context)
    {
        return aggregate_pipeline(
            &pipeline,
            aggregation,
            is_optional,
            context,
            &input_filters,
            sink,
        );
    }
    if matches!(input, Input::Plan(_))
        && let Some(flow) = aggregate_semijoin(aggregate, context, sink)?
    {
        return Ok(flow);
    }
    if matches!(input, Input::Plan(_))
        && let Some(flow) = aggregate_coded_join(aggregate, context, &input_filters, sink)?
    {
        return Ok(flow);
    }
    if matches!(input, Input::Plan(_))
        && input_filters.is_empty()
        && let Some(pass) = MessagePass::from_aggregate(aggregate, context)
        && let Some(flow) = pass.stream_groups(sink)?
    {
        return Ok(flow);
    }
    let produce_rows =
        |sink: &mut Sink<'_>| input.stream_long_chunks(context, &input_filters, sink);
    aggregate_rows(&aggregation, is_optional, &input.get_column_ids(), produce_rows, context, sink)
}

/// Applies the `filters` on the keys of `aggregate`. A group that fails one may lack some of its rows.
pub(crate) fn filter_groups(
    aggregate: &Aggregate,
    filters: &[RuntimeFilter],
    mut groups: Batch,
) -> Result<Batch> {
    for filter in filters {
        if let Some(index) = aggregate.group_by.iter().position(|(id, _)| *id == filter.column)
            && let Some(rows) = filter.select_rows(&groups.columns[index])?
            && rows.len() < groups.row_count
        {
            groups = groups.take(&rows);
        }
    }
    Ok(groups)
}

/// Outputs `group_count` or more of the groups of `aggregate`, which has no calls, or else all. It
/// reads the input only until it has those.
pub(crate) fn stream_first_groups(
    aggregate: &Aggregate,
    group_count: usize,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let (aggregation, input) = (Aggregation::from(aggregate), Input::Plan(&aggregate.input));
    let (mut aggregator, columns) =
        (Aggregator::new(&aggregation, context), input.get_column_ids());
    let _ = input.stream(context, &[], &mut |chunk| {
        aggregator.add_chunk(&columns, &chunk)?;
        let is_complete = aggregator.count_groups().is_some_and(|count| count >= group_count);
        Ok(if is_complete { Flow::Break(()) } else { Flow::Continue(()) })
    })?;
    aggregator.finish(sink)
}

/// `columns` names the columns of `producer`. If the aggregation `is_optional`, it may output
/// several rows for a group.
pub(crate) fn aggregate_rows(
    aggregation: &Aggregation,
    is_optional: bool,
    columns: &[ColumnId],
    producer: impl Producer,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let mut aggregator = Aggregator::new(aggregation, context);
    let mut bypass = Bypass::new(is_optional && !aggregation.keys.is_empty(), context);
    try_continue!(producer(&mut |chunk| bypass.route_chunk(
        &mut aggregator,
        columns,
        &chunk,
        sink
    )));
    aggregator.finish(sink)
}

//! Runs the operators of a plan.
//!
//! `Aggregate`, `Window` and a `Sort` with keys compute their whole output. Every other operator
//! streams, so a limit stops the operators below it early.

use std::ops::{ControlFlow, Range};

use cutwise_algebra::{Aggregate, Combine, Plan, Recursive, RelationId};
use cutwise_expression::{Field, evaluate_predicate};
use cutwise_types::{Batch, Error, Result};

use crate::aggregate::{Aggregation, Aggregator};
use crate::join::stream_join;
use crate::relation::get_column_ids;
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::scan::{ScanPipeline, aggregate_pipeline};
use crate::sort::execute_sort;
use crate::stream::{Collector, Flow, Input, Sink, emit_chunks, evaluate_in_slices, try_continue};
use crate::unnest::stream_unnest;
use crate::window::execute_window;
use crate::{LocalContext, Relation, Reservation, RowSet};

/// Runs a subtree without `Exchange`, `Lookup` or `Marginals`, whose root is active on the rank.
pub fn execute_local(plan: &Plan, context: &LocalContext) -> Result<Relation> {
    if let Plan::Reference { id, fields } = plan
        && let Some(relation) = context.relations.get(id)
    {
        return Ok(Relation { fields: fields.clone(), ..relation.clone() });
    }
    let batch = Input::Plan(plan).compute(context, &[])?;
    Relation::reserve(plan.get_fields(), batch, &context.resources.memory)
}

/// As [`execute_local`], but pushes nonempty chunks into `sink` until that returns `Break`.
pub fn stream_local(
    plan: &Plan,
    context: &LocalContext,
    sink: &mut dyn FnMut(Batch) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    Input::Plan(plan).stream(context, &[], sink)
}

/// Runs only the root operator of `plan` (`Filter`, `Project`, `Join`, `Aggregate`, `Window`,
/// `Sort`, `UnionAll`, `Unnest` or a leaf) on the results of its children, in their order.
pub fn apply_operator(
    plan: &Plan,
    inputs: Vec<Relation>,
    context: &LocalContext,
) -> Result<Relation> {
    assert_eq!(inputs.len(), plan.list_children().len(), "each child needs one input");
    let inputs: Vec<Input<'_>> = inputs.iter().map(Input::Computed).collect();
    let batch = compute_operator(plan, &inputs, context, &[])?;
    Relation::reserve(plan.get_fields(), batch, &context.resources.memory)
}

/// Reduces the `batches` that meet on a node during an exchange. Each has the columns `fields`, or
/// no rows.
pub fn combine_batches(
    combine: &Combine,
    fields: &[Field],
    batches: &[Batch],
    context: &LocalContext,
) -> Result<Batch> {
    if batches.iter().all(Batch::is_empty) {
        return Ok(Batch::empty(fields.len()));
    }
    let concatenate_batches = || -> Result<Batch> {
        let byte_count = batches.iter().map(Batch::estimate_bytes).sum();
        let _reservation = context.resources.memory.reserve(byte_count)?;
        Ok(Batch::concatenate(fields.len(), batches))
    };
    match combine {
        Combine::Concatenate => concatenate_batches(),
        Combine::Top { keys, limit } => {
            let input = Relation::new(fields.to_vec(), concatenate_batches()?);
            execute_sort(Input::Computed(&input), keys, get_output_rows(0, Some(*limit)), context)
        }
        Combine::Merge { key_count, functions } => {
            let aggregation = Aggregation::merge_partials(fields, *key_count, functions.clone());
            let mut aggregator = Aggregator::new(&aggregation, &context.resources.memory);
            let columns = get_column_ids(fields);
            for batch in batches {
                let _ = emit_chunks(batch, context, &mut |chunk| {
                    aggregator.add_chunk(&columns, &chunk).map(Flow::Continue)
                })?;
            }
            aggregator.finish()
        }
    }
}

pub(crate) fn list_inputs(plan: &Plan) -> Vec<Input<'_>> {
    plan.list_children().into_iter().map(Input::Plan).collect()
}

/// Materializes the output of the root operator of `plan`.
pub(crate) fn compute_operator(
    plan: &Plan,
    inputs: &[Input<'_>],
    context: &LocalContext,
    filters: &[RuntimeFilter],
) -> Result<Batch> {
    context.check_cancellation()?;
    match plan {
        Plan::Values { fields, rows } => Ok(Batch::from_rows(fields.len(), rows)),
        Plan::Reference { id, .. } => match context.relations.get(id) {
            Some(relation) => Ok(relation.batch.clone()),
            None => Err(Error::internal(format!("relation {} is not in scope", id.0))),
        },
        Plan::Aggregate(aggregate) => execute_aggregate(aggregate, inputs[0], context, filters),
        Plan::Window(window) => execute_window(window, inputs[0], context),
        Plan::Sort { keys, offset, limit, .. } if !keys.is_empty() => {
            execute_sort(inputs[0], keys, get_output_rows(*offset, *limit), context)
        }
        Plan::At { nodes, .. } if nodes.contains(context.rank) => {
            inputs[0].compute(context, filters)
        }
        Plan::Exchange(_) | Plan::Lookup(_) | Plan::Marginals(_) => {
            Err(Error::internal(format!("{} is not a local operator", plan.describe_operator())))
        }
        _ => {
            let mut output = Collector::new(plan.get_fields().len(), context);
            let mut sink = |chunk| output.add_rows(chunk).map(Flow::Continue);
            let _ = stream_operator(plan, inputs, context, filters, &mut sink)?;
            Ok(output.take_rows()?.0)
        }
    }
}

/// Pushes the output of the root operator of `plan` into `sink`.
pub(crate) fn stream_operator(
    plan: &Plan,
    inputs: &[Input<'_>],
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    if !matches!(inputs, [Input::Computed(_)])
        && let Some(pipeline) = ScanPipeline::from_plan(plan, context)
    {
        return pipeline.stream(context, filters, sink);
    }
    match plan {
        Plan::Filter { predicate, .. } => {
            let columns = inputs[0].get_column_ids();
            inputs[0].stream(context, filters, &mut |chunk| match evaluate_predicate(
                predicate, &columns, &chunk,
            )? {
                rows if rows.is_empty() => Ok(Flow::Continue(())),
                rows if rows.len() == chunk.row_count => sink(chunk),
                rows => sink(chunk.take(&rows)),
            })
        }
        Plan::Project { columns: outputs, .. } => {
            let columns = inputs[0].get_column_ids();
            inputs[0].stream(context, &translate_filters(filters, outputs), &mut |chunk| {
                evaluate_in_slices(outputs, &columns, &chunk, context, &mut |_, values| {
                    sink(values)
                })
            })
        }
        Plan::Join(join) => stream_join(join, [inputs[0], inputs[1]], context, filters, sink),
        Plan::Sort { keys, offset, limit, .. } if keys.is_empty() => {
            stream_slice(inputs[0], get_output_rows(*offset, *limit), context, sink)
        }
        Plan::UnionAll { .. } => {
            for input in inputs {
                try_continue!(input.stream(context, &[], sink));
            }
            Ok(Flow::Continue(()))
        }
        Plan::Unnest { arrays, ordinality, .. } => {
            stream_unnest(inputs[0], arrays, ordinality.is_some(), context, sink)
        }
        Plan::Let { id, value, .. } => {
            let value = Relation::new(value.get_fields(), inputs[0].compute(context, &[])?);
            let mut context = context.clone();
            let _reservation = bind_relation(&mut context, *id, value)?;
            inputs[1].stream(&context, filters, sink)
        }
        Plan::Recursive(recursive) => stream_recursive(recursive, context.clone(), sink),
        Plan::At { nodes, .. } if nodes.contains(context.rank) => {
            inputs[0].stream(context, filters, sink)
        }
        Plan::At { .. } => Ok(Flow::Continue(())),
        _ => emit_chunks(&compute_operator(plan, inputs, context, filters)?, context, sink),
    }
}

fn get_output_rows(offset: u64, limit: Option<u64>) -> Range<usize> {
    offset as usize..offset.saturating_add(limit.unwrap_or(u64::MAX)) as usize
}

fn bind_relation(
    context: &mut LocalContext,
    id: RelationId,
    value: Relation,
) -> Result<Reservation> {
    let reservation = context.resources.memory.reserve(value.batch.estimate_bytes())?;
    context.relations.insert(id, value);
    Ok(reservation)
}

fn execute_aggregate(
    aggregate: &Aggregate,
    input: Input<'_>,
    context: &LocalContext,
    filters: &[RuntimeFilter],
) -> Result<Batch> {
    let aggregation = Aggregation::from(aggregate);
    let input_filters = translate_filters(filters, &aggregate.group_by);
    let mut output = if let Input::Plan(plan) = input
        && let Some(pipeline) = ScanPipeline::from_plan(plan, context)
    {
        aggregate_pipeline(&pipeline, aggregation, context, &input_filters)?
    } else {
        let mut aggregator = Aggregator::new(&aggregation, &context.resources.memory);
        let columns = input.get_column_ids();
        let mut sink = |chunk| aggregator.add_chunk(&columns, &chunk).map(Flow::Continue);
        let _ = input.stream(context, &input_filters, &mut sink)?;
        aggregator.finish()?
    };
    // A group that fails a filter may lack some of its rows.
    for filter in filters {
        if let Some(index) = aggregate.group_by.iter().position(|(id, _)| *id == filter.column)
            && let Some(rows) = filter.select_rows(&output.columns[index])?
        {
            output = output.take(&rows);
        }
    }
    Ok(output)
}

fn stream_slice(
    input: Input<'_>,
    mut rows: Range<usize>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    // Reaching the limit stops `input`, but not the other producers of `sink`.
    let mut flow = Flow::Continue(());
    if !rows.is_empty() {
        let _ = input.stream(context, &[], &mut |chunk| {
            let row_count = chunk.row_count;
            if rows.start < row_count {
                flow = sink(chunk.slice(rows.start..rows.end.min(row_count)))?;
            }
            rows = rows.start.saturating_sub(row_count)..rows.end.saturating_sub(row_count);
            Ok(if rows.is_empty() { Flow::Break(()) } else { flow })
        })?;
    }
    Ok(flow)
}

fn stream_recursive(
    recursive: &Recursive,
    mut context: LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let mut output_rows = RowSet::new(recursive.fields.len(), &context.resources.memory);
    let mut rows = Input::Plan(&recursive.base).compute(&context, &[])?;
    loop {
        if recursive.is_distinct {
            rows = output_rows.insert_rows(&rows)?;
        }
        if rows.is_empty() {
            return Ok(Flow::Continue(()));
        }
        try_continue!(emit_chunks(&rows, &context, sink));
        let new_rows = Relation::new(recursive.fields.clone(), rows);
        let _reservation = bind_relation(&mut context, recursive.id, new_rows)?;
        rows = Input::Plan(&recursive.step).compute(&context, &[])?;
    }
}

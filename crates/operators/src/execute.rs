//! Runs the operators of a plan.
//!
//! Every operator pushes its output into a sink, so a limit stops the operators below it early.
//! `Aggregate`, `Window` and a `Sort` with keys first read their whole input.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use cutwise_algebra::{Combine, Plan, Recursive};
use cutwise_expression::{Expr, Field, evaluate_predicate};
use cutwise_types::{Batch, BlockCacheScope, Error, Result};

use crate::aggregate::{
    Aggregation, Aggregator, create_count_filter, stream_aggregate, stream_first_groups,
};
use crate::collector::collect_rows;
use crate::join::{reduce_history, stream_cyclic_join, stream_join};
use crate::relation::get_column_ids;
use crate::runtime_filter::{KeySelection, RuntimeFilter, find_source_column, translate_filters};
use crate::scan::ScanPipeline;
use crate::sort::stream_sort;
use crate::stream::{
    Flow, Input, Sink, emit_batch, emit_chunks, evaluate_in_slices, slice_stream, try_continue,
};
use crate::unnest::stream_unnest;
use crate::window::{Selection, drop_unread_columns, stream_window};
use crate::{LocalContext, Relation, RowSet};

/// Runs a subtree without `Exchange`, `Lookup` or `Marginals`, whose root is active on the rank.
pub fn execute_local(plan: &Plan, context: &LocalContext) -> Result<Relation> {
    if let Plan::Reference { id, fields } = plan
        && let Some(relation) = context.relations.get(id)
        && relation.source.is_none()
    {
        return Ok(Relation { fields: fields.clone(), ..relation.clone() });
    }
    compute_relation(plan, &list_inputs(plan), context)
}

/// As [`execute_local`], but pushes nonempty chunks into `sink` until that returns `Break`.
pub fn stream_local(
    plan: &Plan,
    context: &LocalContext,
    sink: &mut dyn FnMut(Batch) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    Input::Plan(plan).stream(context, &[], sink)
}

/// As [`stream_local`], but may leave out the rows whose `key` is not in `selection`. The scans apply
/// it to dictionary codes, so the operators above them compute little for the other keys.
pub fn stream_selection(
    plan: &Plan,
    key: &Expr,
    selection: KeySelection,
    context: &LocalContext,
    sink: &mut dyn FnMut(Batch) -> Result<ControlFlow<()>>,
) -> Result<ControlFlow<()>> {
    let filter = find_source_column(key).map(|id| RuntimeFilter::from_selection(id, selection));
    Input::Plan(plan).stream(context, filter.as_slice(), sink)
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
    compute_relation(plan, &inputs, context)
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
        let _reservation = context.reserve_memory(byte_count)?;
        Ok(Batch::concatenate(fields.len(), batches))
    };
    match combine {
        Combine::Concatenate => concatenate_batches(),
        Combine::Top { keys, limit } => {
            let input = Relation::new(fields.to_vec(), concatenate_batches()?);
            let rows = get_output_rows(0, Some(*limit));
            let sort = |sink: &mut Sink<'_>| {
                stream_sort(Input::Computed(&input), keys, rows, context, sink)
            };
            Ok(collect_rows(fields.len(), context, sort)?.0)
        }
        Combine::Merge { key_count, functions } => {
            let aggregation = Aggregation::merge_partials(fields, *key_count, functions.clone());
            let mut aggregator = Aggregator::new(&aggregation, context);
            let columns = get_column_ids(fields);
            for batch in batches {
                let _ = emit_chunks(batch, context, &mut |chunk| {
                    aggregator.add_chunk(&columns, &chunk).map(Flow::Continue)
                })?;
            }
            Ok(collect_rows(fields.len(), context, |sink: &mut Sink<'_>| aggregator.finish(sink))?
                .0)
        }
    }
}

pub(crate) fn list_inputs(plan: &Plan) -> Vec<Input<'_>> {
    plan.list_children().into_iter().map(Input::Plan).collect()
}

/// Materializes the output of the root operator of `plan`.
fn compute_relation(plan: &Plan, inputs: &[Input<'_>], context: &LocalContext) -> Result<Relation> {
    let fields = plan.get_fields();
    let produce_rows = |sink: &mut Sink<'_>| stream_batches(plan, inputs, context, &[], sink);
    let (batch, reservation) = collect_rows(fields.len(), context, produce_rows)?;
    Ok(Relation { fields, batch, reservation: Some(Arc::new(reservation)), source: None })
}

/// Pushes the output of the root operator of `plan` into `sink`, in batches of any length.
pub(crate) fn stream_batches(
    plan: &Plan,
    inputs: &[Input<'_>],
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let produce_rows = |sink: &mut Sink<'_>| run_operator(plan, inputs, context, filters, sink);
    match &context.profiler {
        Some(profiler) => profiler.profile_operator(plan, sink, produce_rows),
        None => run_operator(plan, inputs, context, filters, sink),
    }
}

/// As [`stream_batches`], but only the operators below the root get a profile.
pub(crate) fn stream_unprofiled(
    plan: &Plan,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    run_operator(plan, &list_inputs(plan), context, &[], sink)
}

fn run_operator(
    plan: &Plan,
    inputs: &[Input<'_>],
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    context.check_cancellation()?;
    let _block_cache = BlockCacheScope::open();
    if !matches!(inputs, [Input::Computed(_)])
        && let Some(pipeline) = ScanPipeline::from_plan(plan, context)
    {
        return pipeline.stream(context, filters, sink);
    }
    if matches!(inputs, [Input::Plan(_)]) {
        if let Some((plan, context)) = reduce_history(plan, context)? {
            return run_operator(&plan, &list_inputs(&plan), &context, filters, sink);
        }
        if let Some((window, selection)) = Selection::find_window(plan) {
            return stream_window(
                window,
                Input::Plan(&window.input),
                Some(&selection),
                context,
                sink,
            );
        }
        if let Some(plan) = drop_unread_columns(plan) {
            return run_operator(&plan, &list_inputs(&plan), context, filters, sink);
        }
    }
    match plan {
        Plan::Values { fields, rows } => emit_batch(Batch::from_rows(fields.len(), rows), sink),
        Plan::Reference { id, .. } => match context.relations.get(id) {
            Some(Relation { source: Some(source), .. }) => source.stream_rows(context, sink),
            Some(relation) => emit_batch(relation.batch.clone(), sink),
            None => Err(Error::internal(format!("relation {} is not in scope", id.0))),
        },
        Plan::Filter { predicate, .. } => {
            stream_filter(inputs[0], predicate, context, filters, sink)
        }
        Plan::Project { columns: outputs, .. } => {
            let columns = inputs[0].get_column_ids();
            inputs[0].stream_long_chunks(
                context,
                &translate_filters(filters, outputs),
                &mut |chunk| {
                    evaluate_in_slices(outputs, &columns, &chunk, context, &mut |_, values| {
                        sink(values)
                    })
                },
            )
        }
        Plan::Join(join) => {
            if let [Input::Plan(_), Input::Plan(_)] = inputs
                && let Some(flow) = stream_cyclic_join(plan, context, sink)?
            {
                return Ok(flow);
            }
            stream_join(join, [inputs[0], inputs[1]], context, filters, sink)
        }
        Plan::Aggregate(aggregate) => {
            stream_aggregate(aggregate, inputs[0], context, filters, sink)
        }
        Plan::Window(window) => stream_window(window, inputs[0], None, context, sink),
        Plan::Sort { keys, offset, limit, .. } if keys.is_empty() => {
            let rows = get_output_rows(*offset, *limit);
            let produce_rows = |sink: &mut Sink<'_>| match inputs[0] {
                Input::Plan(Plan::Aggregate(aggregate))
                    if aggregate.calls.is_empty() && limit.is_some() =>
                {
                    stream_first_groups(aggregate, rows.end, context, sink)
                }
                input => input.stream_batches(context, &[], sink),
            };
            slice_stream(rows.clone(), sink, produce_rows)
        }
        Plan::Sort { keys, offset, limit, .. } => {
            stream_sort(inputs[0], keys, get_output_rows(*offset, *limit), context, sink)
        }
        Plan::UnionAll { .. } => {
            for (input, child) in inputs.iter().zip(plan.list_children()) {
                let sources = child.get_fields().into_iter().map(|field| field.to_expr());
                let columns = Vec::from_iter(plan.get_column_ids().into_iter().zip(sources));
                let filters = translate_filters(filters, &columns);
                try_continue!(input.stream_batches(context, &filters, sink));
            }
            Ok(Flow::Continue(()))
        }
        Plan::Unnest { arrays, ordinality, .. } => {
            stream_unnest(inputs[0], arrays, ordinality.is_some(), context, sink)
        }
        Plan::Let { id, value, .. } => {
            let value = match inputs[0] {
                Input::Computed(relation) => relation.clone(),
                _ => execute_local(value, context)?,
            };
            let mut context = context.clone();
            context.relations.insert(*id, value);
            inputs[1].stream_batches(&context, filters, sink)
        }
        Plan::Recursive(recursive) => stream_recursive(recursive, context.clone(), sink),
        Plan::At { nodes, .. } if nodes.contains(context.rank) => {
            inputs[0].stream_batches(context, filters, sink)
        }
        Plan::At { .. } => Ok(Flow::Continue(())),
        Plan::NodeIndex(_) => {
            let row = [cutwise_types::Value::Integer(context.rank.0.into())];
            sink(Batch::from_rows(1, &[row]))
        }
        Plan::Scan(_) => unreachable!("a scan is a pipeline"),
        Plan::Exchange(_) | Plan::Lookup(_) | Plan::Marginals(_) => {
            Err(Error::internal(format!("{} is not a local operator", plan.describe_operator())))
        }
    }
}

fn get_output_rows(offset: u64, limit: Option<u64>) -> Range<usize> {
    offset as usize..offset.saturating_add(limit.unwrap_or(u64::MAX)) as usize
}

fn stream_filter(
    input: Input<'_>,
    predicate: &Expr,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let columns = input.get_column_ids();
    let mut filter_chunk = |chunk: Batch| match evaluate_predicate(predicate, &columns, &chunk)? {
        rows if rows.len() == chunk.row_count => sink(chunk),
        rows => emit_batch(chunk.take(&rows), sink),
    };
    let mut filters = filters.to_vec();
    if let Input::Plan(Plan::Aggregate(aggregate)) = input {
        filters.extend(create_count_filter(aggregate, predicate));
    }
    input.stream_long_chunks(context, &filters, &mut filter_chunk)
}

fn stream_recursive(
    recursive: &Recursive,
    mut context: LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let mut output_rows = RowSet::new(recursive.fields.len(), &context.resources.memory);
    let mut rows = execute_local(&recursive.base, &context)?;
    loop {
        if recursive.is_distinct {
            rows.batch = output_rows.insert_rows(&rows.batch)?;
        }
        if rows.batch.is_empty() {
            return Ok(Flow::Continue(()));
        }
        try_continue!(sink(rows.batch.clone()));
        context.relations.insert(recursive.id, rows);
        rows = execute_local(&recursive.step, &context)?;
    }
}

//! Aggregates the join of a scan with a *dimension*, a small relation with a unique key. Its columns
//! become functions of the scan's key, so the join costs nothing for each row.

use std::sync::Arc;

use cutwise_algebra::{Aggregate, Join, JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{Part, TableSnapshot};
use cutwise_types::Result;

use super::{Dimension, aggregate_codes};
use crate::aggregate::{Aggregation, aggregate_rows};
use crate::execute::stream_batches;
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, find_source_column, translate_filters};

use crate::scan::part_scanner::PartScan;
use crate::scan::{ROW_ID_COLUMN, ScanPipeline, list_columns};
use crate::stream::{Flow, Input, Sink};
use crate::{LocalContext, Relation, execute_local};

/// Column `i` of a dimension gets this id plus `i`.
const FIRST_JOINED_COLUMN: u32 = 1 << 30;
const MAX_DIMENSION_ROW_COUNT: usize = 1 << 17;
/// The scan has at least this many rows for each of the dimension.
const MIN_SIZE_RATIO: usize = 16;

struct DimensionJoin<'a> {
    join: &'a Join,
    pipeline: ScanPipeline<'a>,
    /// The stored column that is the scan's key.
    column: ColumnId,
    /// Zero if the dimension is the left input, and otherwise one.
    dimension_index: usize,
}

fn find_dimension_join<'a>(
    aggregate: &'a Aggregate,
    context: &LocalContext,
) -> Option<DimensionJoin<'a>> {
    let Plan::Join(join) = &aggregate.input else { return None };
    let side_count = match (join.kind, &join.keys[..], &join.residual) {
        _ if !aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) => 0,
        (JoinKind::Inner, [key], None) if !key.nulls_equal => 2,
        (JoinKind::Semi, [key], None) if !key.nulls_equal => 1,
        _ => 0,
    };
    let min_row_count = context.resources.limits.min_coded_row_count;
    (0..side_count).find_map(|side| {
        let (inputs, key) =
            ([&join.left, &join.right], [&join.keys[0].left, &join.keys[0].right][side]);
        let pipeline = ScanPipeline::from_plan(inputs[side], context)?;
        let column =
            find_source_column(&pipeline.inline_outputs(key)).filter(|&id| id != ROW_ID_COLUMN)?;
        let dimension_row_count = count_source_rows(inputs[1 - side], context)?;
        let row_count: usize =
            pipeline.list_candidate_parts(context).ok()?.iter().map(|part| part.row_count()).sum();
        let is_large = row_count >= min_row_count.max(MIN_SIZE_RATIO * dimension_row_count);
        (dimension_row_count <= MAX_DIMENSION_ROW_COUNT && (is_large || min_row_count == 0))
            .then_some(DimensionJoin { join, pipeline, column, dimension_index: 1 - side })
    })
}

/// Returns `None` unless `plan` only filters and projects stored rows, so that it is cheap to repeat.
fn count_source_rows(plan: &Plan, context: &LocalContext) -> Option<usize> {
    match plan {
        Plan::Reference { id, .. } => context
            .relations
            .get(id)
            .filter(|relation| relation.source.is_none())
            .map(Relation::row_count),
        Plan::Values { rows, .. } => Some(rows.len()),
        Plan::Scan(scan) => Some(context.tables.get(&scan.table)?.count_live_rows() as usize),
        Plan::Filter { input, .. } | Plan::Project { input, .. } => {
            count_source_rows(input, context)
        }
        _ => None,
    }
}

/// Whether `aggregate` has the form that [`aggregate_coded_join`] handles.
pub(crate) fn may_join_on_codes(aggregate: &Aggregate, context: &LocalContext) -> bool {
    find_dimension_join(aggregate, context).is_some()
}

/// Returns `None`, and outputs nothing, unless codes are faster than values. The dimension is then
/// computed again, which costs little beside the scan.
pub(crate) fn aggregate_coded_join(
    aggregate: &Aggregate,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let Some(DimensionJoin { join, pipeline, column, dimension_index }) =
        find_dimension_join(aggregate, context)
    else {
        return Ok(None);
    };
    let inputs = [&join.left, &join.right];
    let relation = execute_local(inputs[dimension_index], context)?;
    let (plan_ids, key) =
        (relation.get_column_ids(), [&join.keys[0].left, &join.keys[0].right][dimension_index]);
    let used_ids = list_columns(Aggregation::from(aggregate).list_expressions());
    let indexes =
        Vec::from_iter((0..plan_ids.len()).filter(|&index| used_ids.contains(&plan_ids[index])));
    let get_joined_id = |index: usize| ColumnId(FIRST_JOINED_COLUMN + index as u32);
    let dimension = Dimension {
        column,
        keys: evaluate_all([key], &plan_ids, &relation.batch)?.columns.remove(0),
        is_semijoin: join.kind == JoinKind::Semi,
        ids: indexes.iter().map(|&index| get_joined_id(index)).collect(),
        rows: relation.batch.select_columns(&indexes),
    };
    let mut aggregation = Aggregation::from(aggregate);
    for expr in aggregation.list_expressions_mut() {
        *expr = expr.clone().transform(&mut |node| match plan_ids
            .iter()
            .position(|&id| node.as_column() == Some(id))
        {
            Some(index) => Expr::column(get_joined_id(index), node.get_type().clone()),
            None if node.as_column().is_some() => pipeline.inline_outputs(&node),
            None => node,
        });
    }
    let conjuncts = &Vec::from_iter(&pipeline.conjuncts);
    let filters = &translate_filters(filters, &pipeline.outputs);
    let scan = PartScan { conjuncts, filters, columns: &[], context };
    let aggregate_values = &mut |partial: &Aggregation, parts: &[Part], sink: &mut Sink<'_>| {
        let mut context = context.clone();
        context
            .tables
            .insert(pipeline.scan.table, Arc::new(TableSnapshot { parts: parts.to_vec() }));
        let mut inputs = inputs.map(Input::Plan);
        inputs[dimension_index] = Input::Computed(&relation);
        let mut aggregation = Aggregation::from(aggregate);
        for (call, partial_call) in aggregation.calls.iter_mut().zip(&partial.calls) {
            call.data_type = partial_call.data_type.clone();
        }
        let (plan, columns) = (&aggregate.input, aggregate.input.get_column_ids());
        let join_rows = |sink: &mut Sink<'_>| stream_batches(plan, &inputs, &context, &[], sink);
        aggregate_rows(&aggregation, true, &columns, join_rows, &context, sink)
    };
    let parts = Vec::from_iter(pipeline.get_parts(context)?);
    aggregate_codes(&scan, &aggregation, &parts, Some(&dimension), aggregate_values, sink)
}

//! Aggregates the joins of a scan with *dimensions*: small relations that have a unique key, or that only
//! filter the scan. Their columns become functions of a stored column, so no join costs anything for each row.

use std::sync::Arc;

use cutwise_algebra::{Aggregate, JoinKind, Plan};
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::{Part, TableSnapshot};
use cutwise_types::Result;

use super::{Dimension, aggregate_codes};
use crate::aggregate::{Aggregation, aggregate_rows};
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::scan::part_scanner::PartScan;
use crate::scan::{ROW_ID_COLUMN, ScanPipeline, list_columns};
use crate::stream::{Flow, Input, Sink};
use crate::{LocalContext, Relation, execute_local};

/// The columns of the dimensions get consecutive ids from this one on.
const FIRST_JOINED_COLUMN: u32 = 1 << 30;
const MAX_DIMENSION_ROW_COUNT: usize = 1 << 17;
/// The scan has at least this many rows for each of the dimensions.
const MIN_SIZE_RATIO: usize = 16;

/// A scan with the joins above it.
struct JoinedScan<'a> {
    /// Its outputs are those of the last join, and may read the columns of dimensions.
    pipeline: ScanPipeline<'a>,
    joins: Vec<DimensionJoin<'a>>,
    next_id: u32,
}

struct DimensionJoin<'a> {
    plan: &'a Plan,
    key: &'a Expr,
    row_count: usize,
    /// Has no rows yet.
    dimension: Dimension,
}

impl<'a> JoinedScan<'a> {
    fn from_aggregate(aggregate: &'a Aggregate, context: &LocalContext) -> Option<Self> {
        aggregate.calls.iter().all(|(_, call)| call.is_mergeable()).then_some(())?;
        let scan =
            Self::from_plan(&aggregate.input, context).filter(|scan| !scan.joins.is_empty())?;
        let parts = scan.pipeline.list_candidate_parts(context).ok()?;
        let min_row_count = match context.resources.limits.min_coded_row_count {
            0 => 0,
            count => count
                .max(MIN_SIZE_RATIO * scan.joins.iter().map(|join| join.row_count).sum::<usize>()),
        };
        // The general operators get a part of the scanned table.
        let scans = aggregate.input.list_scans();
        let scan_count =
            scans.iter().filter(|other| other.table == scan.pipeline.scan.table).count();
        (scan_count == 1
            && parts.iter().map(|part| part.row_count()).sum::<usize>() >= min_row_count)
            .then_some(scan)
    }

    fn from_plan(plan: &'a Plan, context: &LocalContext) -> Option<Self> {
        if let Some(pipeline) = ScanPipeline::from_plan(plan, context) {
            return Some(Self { pipeline, joins: Vec::new(), next_id: FIRST_JOINED_COLUMN });
        }
        let join = match plan {
            Plan::Project { input, columns } => {
                let mut scan = Self::from_plan(input, context)
                    .filter(|scan| scan.pipeline.can_inline_outputs())?;
                let outputs =
                    columns.iter().map(|(id, expr)| (*id, scan.pipeline.inline_outputs(expr)));
                scan.pipeline.outputs = outputs.collect();
                return Some(scan);
            }
            Plan::Join(join) if join.residual.is_none() => join,
            _ => return None,
        };
        let [key] = &join.keys[..] else { return None };
        let sides = [(&join.left, &key.left), (&join.right, &key.right)];
        let count_rows = |side: usize| {
            let row_count = count_source_rows(sides[side].0, context)?;
            (row_count <= MAX_DIMENSION_ROW_COUNT).then_some((row_count, side))
        };
        let (row_count, side) = match join.kind {
            JoinKind::Inner => {
                [1, 0].into_iter().filter_map(count_rows).min_by_key(|entry| entry.0)?
            }
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti => count_rows(1)?,
            _ => return None,
        };
        let ((input, scan_key), (plan, dimension_key)) = (sides[1 - side], sides[side]);
        let mut scan = Self::from_plan(input, context)?;
        let scan_key = scan.pipeline.inline_outputs(scan_key);
        let column = match list_columns([&scan_key])[..] {
            [id] if id != ROW_ID_COLUMN => {
                let source = scan.joins.iter().find(|join| join.dimension.ids.contains(&id));
                source.map_or(id, |join| join.dimension.column)
            }
            _ => return None,
        };
        let mut ids = Vec::new();
        for field in plan.get_fields().into_iter().filter(|_| join.kind.outputs_right_columns()) {
            ids.push(ColumnId(scan.next_id));
            scan.pipeline
                .outputs
                .push((field.id, Expr::column(ColumnId(scan.next_id), field.data_type)));
            scan.next_id += 1;
        }
        let dimension = Dimension {
            column,
            scan_key,
            kind: join.kind,
            nulls_equal: key.nulls_equal,
            keys: Arc::new(cutwise_types::Column::nulls(0)),
            ids,
            rows: Default::default(),
        };
        scan.joins.push(DimensionJoin { plan, key: dimension_key, row_count, dimension });
        Some(scan)
    }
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
    JoinedScan::from_aggregate(aggregate, context).is_some()
}

/// Returns `None`, and outputs nothing, unless codes are faster than values. The dimensions are then
/// computed again, which costs little beside the scan.
pub(crate) fn aggregate_coded_join(
    aggregate: &Aggregate,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let Some(JoinedScan { pipeline, joins, .. }) = JoinedScan::from_aggregate(aggregate, context)
    else {
        return Ok(None);
    };
    let (mut dimensions, mut reservations) = (Vec::new(), Vec::new());
    for DimensionJoin { plan, key, mut dimension, .. } in joins {
        // The general join may filter the row that raises an error.
        let Ok(relation) = execute_local(plan, context) else { return Ok(None) };
        let Ok(mut keys) = evaluate_all([key], &relation.get_column_ids(), &relation.batch) else {
            return Ok(None);
        };
        dimension.keys = keys.columns.remove(0);
        dimension.rows = relation.batch.select_columns(&Vec::from_iter(0..dimension.ids.len()));
        dimensions.push(dimension);
        reservations.push(relation.reservation);
    }
    let mut aggregation = Aggregation::from(aggregate);
    aggregation.list_expressions_mut().for_each(|expr| *expr = pipeline.inline_outputs(expr));
    let mut filters = translate_filters(filters, &pipeline.outputs);
    filters.retain(|filter| filter.column.0 < FIRST_JOINED_COLUMN);
    let conjuncts = &Vec::from_iter(&pipeline.conjuncts);
    let scan = PartScan { conjuncts, filters: &filters, columns: &[], context };
    let aggregate_values = &mut |partial: &Aggregation, parts: &[Part], sink: &mut Sink<'_>| {
        let mut context = context.clone();
        context
            .tables
            .insert(pipeline.scan.table, Arc::new(TableSnapshot { parts: parts.to_vec() }));
        let mut aggregation = Aggregation::from(aggregate);
        for (call, partial_call) in aggregation.calls.iter_mut().zip(&partial.calls) {
            call.data_type = partial_call.data_type.clone();
        }
        let join_rows =
            |sink: &mut Sink<'_>| Input::Plan(&aggregate.input).stream(&context, &[], sink);
        aggregate_rows(
            &aggregation,
            true,
            &aggregate.input.get_column_ids(),
            join_rows,
            &context,
            sink,
        )
    };
    let parts = Vec::from_iter(pipeline.get_parts(context)?);
    aggregate_codes(&scan, &aggregation, &parts, &dimensions, aggregate_values, sink)
}

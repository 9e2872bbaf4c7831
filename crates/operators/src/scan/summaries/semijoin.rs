//! Aggregates the semijoin of a scan from stored summaries, by applying the join to their groups.

use cutwise_algebra::{Aggregate, JoinKind, Plan};
use cutwise_expression::Expr;
use cutwise_types::{Batch, Result};

use super::{aggregate_summaries, has_usable_summary};
use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator};
use crate::relation::evaluate_all;
use crate::runtime_filter::{RuntimeFilter, find_source_column};
use crate::scan::part_scanner::PartScan;
use crate::scan::partials::{list_positions, split_aggregation};
use crate::scan::{ScanPipeline, list_columns};
use crate::stream::{Flow, Input, Sink};

/// More keys are left to a join, which reserves memory and can spill.
const MAX_KEY_COUNT: usize = 1 << 16;

/// Returns `None`, and outputs nothing, unless a rollup has the join's only key.
pub(crate) fn aggregate_semijoin(
    aggregate: &Aggregate,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let Plan::Join(join) = &aggregate.input else { return Ok(None) };
    let ([key], JoinKind::Semi, None) = (&join.keys[..], join.kind, &join.residual) else {
        return Ok(None);
    };
    let is_suitable = !key.nulls_equal
        && aggregate.calls.iter().all(|(_, call)| call.is_mergeable())
        && key.left.get_type() == key.right.get_type()
        && !key.left.get_type().is_datetime();
    let Some(pipeline) = ScanPipeline::from_plan(&join.left, context).filter(|_| is_suitable)
    else {
        return Ok(None);
    };
    let stored_key = pipeline.inline_outputs(&key.left);
    let Some(key_column) = find_source_column(&stored_key) else { return Ok(None) };

    let (mut by_key, merge) = split_aggregation(&Aggregation::from(aggregate));
    by_key.list_expressions_mut().for_each(|expr| *expr = pipeline.inline_outputs(expr));
    let key_count = by_key.keys.len();
    let key_index = by_key.keys.iter().position(|other| *other == stored_key).unwrap_or(key_count);
    by_key.keys.extend((key_index == key_count).then_some(stored_key));
    let (conjuncts, columns) =
        (&Vec::from_iter(&pipeline.conjuncts), &list_columns(by_key.list_expressions()));
    let (scan, parts) =
        (PartScan { conjuncts, filters: &[], columns, context }, pipeline.get_parts(context)?);
    // An error may come from a row that the join removes. A sum that a summary has is exact.
    let extremes = by_key.calls.iter().filter(|call| call.function.is_idempotent());
    let mut expressions = (by_key.keys.iter().chain(extremes.flat_map(|call| &call.arguments)))
        .chain(by_key.calls.iter().flat_map(|call| &call.filter));
    if expressions.any(Expr::can_fail) || !has_usable_summary(&scan, &by_key, parts) {
        return Ok(None);
    }

    let (mut key_batches, mut row_count, right_columns) =
        (Vec::new(), 0, join.right.get_column_ids());
    let flow = Input::Plan(&join.right).stream(context, &[], &mut |rows| {
        row_count += rows.row_count;
        key_batches.push(evaluate_all([&key.right], &right_columns, &rows)?);
        Ok(if row_count > MAX_KEY_COUNT { Flow::Break(()) } else { Flow::Continue(()) })
    })?;
    if flow.is_break() {
        return Ok(None);
    }
    let values = Batch::concatenate(1, &key_batches).columns.remove(0);
    let filters = &[RuntimeFilter::from_keys(key_column, values)];
    let merged_columns =
        Vec::from_iter((0..key_count).chain((by_key.keys.len()..).take(by_key.calls.len())));
    let (mut merger, ids) =
        (Aggregator::new(&merge, context), list_positions(0..merged_columns.len()));
    let mut merge_groups = |groups: Batch| {
        let rows = filters[0].select_rows(&groups.columns[key_index])?.unwrap_or_default();
        merger
            .add_chunk(&ids, &groups.select_columns(&merged_columns).take(&rows))
            .map(Flow::Continue)
    };
    if aggregate_summaries(&PartScan { filters, ..scan }, &by_key, parts, &mut merge_groups)?
        .is_none()
    {
        return Ok(None);
    }
    merger.finish(sink).map(Some)
}

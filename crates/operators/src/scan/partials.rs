//! Aggregates a scan from the cached partial aggregates of its segments.
//!
//! A partial is useful to a later query only if the query's literals are not part of it. So for
//! each segment, a conjunct is
//!
//! 1. dropped, if the zone map shows that it holds for every row;
//! 2. else applied to the partial's groups, if it depends only on the group keys and on columns
//!    with so few values that they can be added to the keys;
//! 3. else made part of the partial, unless it bounds a time. Such a boundary segment is scanned,
//!    as are small segments and the rows in memory.
//!
//! journal/design/segment-partials.md has the measurements.

use std::sync::Arc;

use cutwise_algebra::{AggregateCall, has_distinguishable_equal_values};
use cutwise_expression::{ColumnId, Expr, Field, evaluate_predicate};
use cutwise_segment::{
    BLOCK_ROW_COUNT, MIN_PARTIAL_ROWS_PER_GROUP, Part, SEGMENT_ROW_COUNT, Segment,
};
use cutwise_types::{DataType, Error, Result};

use super::cache::{Partial, PartialDefinition, PartialKey};
use super::coded::{CodedAggregator, CodedPlan, aggregate_codes, select_percentiles};
use super::grouped_scan::GroupedScan;
use super::key_lookup::KeyLookup;
use super::part_scanner::{PartScan, get_segment};
use super::pruning::find_monotone_source;
use super::summaries::{aggregate_summaries, divide_buckets};
use super::{ScanPipeline, list_columns};
use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator, aggregate_rows, create_partial_call};
use crate::collector::collect_rows;
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::stream::{Flow, Sink, emit_batch, try_continue};

/// Columns are added to the keys only while this many rows per group are expected to remain.
const MIN_ROWS_PER_EXTENDED_GROUP: usize = 24;
/// An exact sum of doubles costs as much to output and to merge as fifty rows do to add.
const MIN_ROWS_PER_FLOAT_SUM: usize = 256;
/// Merging a group costs about as much as aggregating half this many rows on their codes.
const MIN_CODED_ROWS_PER_GROUP: usize = 32;
const MAX_CODED_PLAN_COUNT: usize = 3;
/// A missing partial is not computed if a scan would read under one in this many blocks.
const SELECTIVE_SCAN_RATIO: usize = 4;

/// Computes `aggregation`, whose expressions refer to the output of `pipeline`.
pub(crate) fn aggregate_pipeline(
    pipeline: &ScanPipeline<'_>,
    mut aggregation: Aggregation,
    is_optional: bool,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    aggregation.list_expressions_mut().for_each(|expr| *expr = pipeline.inline_outputs(expr));
    let scan = PartScan {
        conjuncts: &pipeline.conjuncts.iter().collect::<Vec<_>>(),
        filters: &translate_filters(filters, &pipeline.outputs),
        columns: &list_columns(aggregation.list_expressions()),
        context,
    };
    let parts = pipeline.get_parts(context)?;
    let Some(percentiles) = select_percentiles(&scan, &aggregation, parts)? else {
        return aggregate_scan(&scan, &aggregation, is_optional, parts, sink);
    };
    let mut others = aggregation.clone();
    others.calls.retain(AggregateCall::is_mergeable);
    percentiles.stream_groups(&aggregation, sink, |sink: &mut Sink<'_>| {
        aggregate_scan(&scan, &others, false, parts, sink)
    })
}

pub(super) fn aggregate_scan(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    is_optional: bool,
    parts: &[Part],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    for range in
        divide_buckets(scan, aggregation, parts).unwrap_or_else(|| vec![Expr::boolean(true)])
    {
        let range = range.split_conjuncts();
        let conjuncts =
            scan.conjuncts.iter().copied().chain(range.iter().filter(|test| !test.is_true()));
        let scan = PartScan { conjuncts: &conjuncts.collect::<Vec<_>>(), ..*scan };
        try_continue!(match aggregate_summaries(&scan, aggregation, parts, sink)? {
            Some(flow) => Ok(flow),
            None => aggregate_with_cache(&scan, aggregation, is_optional, parts, sink),
        });
    }
    Ok(Flow::Continue(()))
}

pub(super) fn aggregate_with_cache(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    is_optional: bool,
    parts: &[Part],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    if prepare_cache(aggregation, parts, scan.context)
        && let Some(flow) = merge_partials(scan, aggregation, parts, sink)?
    {
        return Ok(flow);
    }
    aggregate_parts(scan, aggregation, is_optional, parts, sink)
}

/// Returns whether `aggregation` can use cached partials of `parts`.
fn prepare_cache(aggregation: &Aggregation, parts: &[Part], context: &LocalContext) -> bool {
    let cache = &context.resources.cache;
    let is_cacheable = aggregation.calls.iter().all(AggregateCall::is_mergeable)
        && cache.is_enabled()
        && parts.iter().any(|part| get_large_segment(part).is_some());
    if is_cacheable {
        cache.grow_for_fragment(parts.iter().map(Part::row_count).sum());
    }
    is_cacheable
}

/// Returns `None`, and outputs nothing, if all parts should be scanned instead.
fn merge_partials(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let (partial_aggregation, merge_aggregation) = split_aggregation(aggregation);
    let partial_columns = list_positions(0..aggregation.keys.len() + aggregation.calls.len());
    let mut merger = Aggregator::new(&merge_aggregation, scan.context);
    let mut scanned_parts = Vec::new();
    let (mut merged_row_count, mut unusable_row_count) = (0, 0);
    // The partial of an unfiltered fragment of one segment is already the result.
    let needs_merge =
        parts.len() > 1 || !scan.conjuncts.is_empty() || partial_aggregation != *aggregation;
    let mut coded_plans = CodedPlans::default();
    for (index, part) in parts.iter().enumerate() {
        scan.context.check_cancellation()?;
        match find_partial(scan, &partial_aggregation, &parts[index..], &mut coded_plans)? {
            Some(Partial::Groups(groups)) if needs_merge => {
                merged_row_count += part.row_count();
                merger.add_chunk(&partial_columns, &groups)?;
                continue;
            }
            Some(Partial::Groups(groups)) => return emit_batch(groups, sink).map(Some),
            Some(Partial::Unusable) => unusable_row_count += part.row_count(),
            None => {}
        }
        // The remaining segments probably have too many groups too.
        if unusable_row_count > merged_row_count + SEGMENT_ROW_COUNT / 2 {
            return Ok(None);
        }
        scanned_parts.push(part);
    }
    if merged_row_count == 0 {
        return Ok(None);
    }
    let _ = aggregate_parts(scan, &partial_aggregation, true, scanned_parts, &mut |groups| {
        merger.add_chunk(&partial_columns, &groups).map(Flow::Continue)
    })?;
    merger.finish(sink).map(Some)
}

pub(super) fn aggregate_parts<'a>(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    is_optional: bool,
    parts: impl IntoIterator<Item = &'a Part>,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let parts = Vec::from_iter(parts);
    let aggregate_others = &mut |partial: &Aggregation, parts: &[Part], sink: &mut Sink<'_>| {
        aggregate_values(scan, partial, true, parts.iter().collect(), sink)
    };
    match aggregate_codes(scan, aggregation, &parts, &[], aggregate_others, sink)? {
        Some(flow) => Ok(flow),
        None => aggregate_values(scan, aggregation, is_optional, parts, sink),
    }
}

fn aggregate_values(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    is_optional: bool,
    parts: Vec<&Part>,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let grouped = GroupedScan::new(scan, aggregation, parts);
    let scan_parts = |sink: &mut Sink<'_>| grouped.stream_rows(sink);
    let sink = &mut |groups| sink(grouped.restore_keys(groups));
    aggregate_rows(
        &grouped.aggregation,
        is_optional,
        &grouped.columns,
        scan_parts,
        scan.context,
        sink,
    )
}

/// Returns the aggregation that computes partials, and the one that merges them. The columns of a
/// partial are named by their positions.
pub(super) fn split_aggregation(aggregation: &Aggregation) -> (Aggregation, Aggregation) {
    let calls = aggregation.calls.iter().map(create_partial_call).collect();
    let partial = Aggregation { keys: aggregation.keys.clone(), calls };
    let key_types = aggregation.keys.iter().map(Expr::get_type);
    let types = key_types.chain(aggregation.calls.iter().map(|call| &call.data_type));
    let fields: Vec<Field> = (0..)
        .zip(types)
        .map(|(index, data_type)| Field::new(ColumnId(index), data_type.clone()))
        .collect();
    let functions = aggregation.calls.iter().map(|call| call.function.get_merge_function());
    (partial, Aggregation::merge_partials(&fields, aggregation.keys.len(), functions))
}

pub(super) fn list_positions(positions: std::ops::Range<usize>) -> Vec<ColumnId> {
    positions.map(|position| ColumnId(position as u32)).collect()
}

fn get_large_segment(part: &Part) -> Option<&Segment> {
    get_segment(part).filter(|segment| {
        // Otherwise a summary covers most rows, and the others depend on the query.
        segment.row_count() >= BLOCK_ROW_COUNT && 2 * part.count_live_rows() >= segment.row_count()
    })
}

/// The plans for the latest definitions of partials. Most segments of a scan have the same.
type CodedPlans = Vec<(Arc<PartialDefinition>, Option<CodedPlan>)>;

/// Returns `aggregation` over the rows of the first of `parts` that `scan` selects, or `None` if that
/// part should be scanned instead.
fn find_partial(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
    coded_plans: &mut CodedPlans,
) -> Result<Option<Partial>> {
    let part = &parts[0];
    let Some(segment) = get_large_segment(part) else { return Ok(None) };
    let Some(plan) = scan
        .simplify_conjuncts(&|id| segment.get_zone(id.0 as usize))
        .filter(|conjuncts| {
            KeyLookup::new(segment, conjuncts, scan.filters).find_located_values().is_none()
        })
        .and_then(|conjuncts| PartialPlan::new(&conjuncts, aggregation, segment))
    else {
        return Ok(None);
    };
    let key = PartialKey { part: part.compute_version(), definition: Arc::new(plan.definition) };
    let cache = &scan.context.resources.cache;
    if !cache.contains_key(&key)
        && SELECTIVE_SCAN_RATIO * scan.count_candidate_blocks(segment) < segment.block_count()
    {
        return Ok(None);
    }
    let compute = || compute_partial(&key.definition, parts, coded_plans, scan.context);
    let Partial::Groups(groups) = cache.get_or_compute(&key, compute)? else {
        return Ok(Some(Partial::Unusable));
    };
    if plan.group_conjuncts.is_empty() {
        return Ok(Some(Partial::Groups(groups)));
    }
    let key_count = key.definition.aggregation.keys.len();
    let predicate = Expr::join_conjuncts(plan.group_conjuncts);
    // A scan decides whether the error is raised by a row that the query selects.
    let Ok(rows) = evaluate_predicate(&predicate, &list_positions(0..key_count), &groups) else {
        return Ok(None);
    };
    let columns: Vec<usize> =
        (0..aggregation.keys.len()).chain(key_count..groups.columns.len()).collect();
    Ok(Some(Partial::Groups(groups.select_columns(&columns).take(&rows))))
}

/// Computes the partial of the first of `parts`. The later ones will probably need it too.
fn compute_partial(
    definition: &Arc<PartialDefinition>,
    parts: &[Part],
    coded_plans: &mut CodedPlans,
    context: &LocalContext,
) -> Result<Partial> {
    let (aggregation, part) = (&definition.aggregation, &parts[0]);
    let conjuncts: Vec<&Expr> = definition.conjuncts.iter().collect();
    let scan = PartScan { conjuncts: &conjuncts, filters: &[], columns: &[], context };
    let index = coded_plans.iter().position(|(other, _)| other == definition);
    let entry = match index {
        Some(index) => coded_plans.remove(index),
        None => {
            let parts =
                Vec::from_iter(parts.iter().filter(|part| get_large_segment(part).is_some()));
            (definition.clone(), CodedPlan::new(&scan, aggregation, &parts, &[])?)
        }
    };
    coded_plans.truncate(MAX_CODED_PLAN_COUNT - 1);
    coded_plans.insert(0, entry);
    let float_sums = aggregation.calls.iter().filter(|call| call.data_type == DataType::ExactFloat);
    let max_group_count = part.row_count()
        / MIN_PARTIAL_ROWS_PER_GROUP.max(MIN_ROWS_PER_FLOAT_SUM * float_sums.count());
    let compute_groups = || {
        if let (_, Some(plan)) = &coded_plans[0]
            && let mut aggregator = CodedAggregator::new(plan, context)
            && aggregator.add_part(part)? == part.row_count()
        {
            let max_group_count = max_group_count.min(part.row_count() / MIN_CODED_ROWS_PER_GROUP);
            return Ok(Some(aggregator.take_groups()?)
                .filter(|groups| groups.row_count <= max_group_count));
        }
        let grouped = GroupedScan::new(&scan, aggregation, vec![part]);
        let mut aggregator = Aggregator::new(&grouped.aggregation, context);
        let flow = grouped.stream_rows(&mut |chunk| {
            aggregator.add_chunk(&grouped.columns, &chunk)?;
            let is_too_large =
                aggregator.count_groups().is_none_or(|count| count > max_group_count);
            Ok(if is_too_large { Flow::Break(()) } else { Flow::Continue(()) })
        })?;
        if flow.is_break() {
            return Ok(None);
        }
        let column_count = aggregation.keys.len() + aggregation.calls.len();
        let (groups, _) =
            collect_rows(column_count, context, |sink: &mut Sink<'_>| aggregator.finish(sink))?;
        Ok::<_, Error>(Some(grouped.restore_keys(groups)))
    };
    match compute_groups() {
        Ok(groups) => Ok(groups.map_or(Partial::Unusable, Partial::Groups)),
        // A data exception may come from a row that the query's other conjuncts exclude.
        Err(error) if error.state.as_str().starts_with("22") => Ok(Partial::Unusable),
        Err(error) => Err(error),
    }
}

/// How one query uses a partial of one segment.
struct PartialPlan {
    /// Its keys start with those of the query.
    definition: PartialDefinition,
    /// Refer to the keys of `definition` by position.
    group_conjuncts: Vec<Expr>,
}

impl PartialPlan {
    /// Returns `None` for a boundary segment.
    fn new(conjuncts: &[&Expr], aggregation: &Aggregation, segment: &Segment) -> Option<Self> {
        let mut definition =
            PartialDefinition { conjuncts: Vec::new(), aggregation: aggregation.clone() };
        let mut group_conjuncts = Vec::new();
        for &conjunct in conjuncts {
            let keys = &mut definition.aggregation.keys;
            let key_count = keys.len();
            let group_conjunct = express_over_keys(conjunct, keys);
            let max_group_count = (segment.row_count() / MIN_ROWS_PER_EXTENDED_GROUP) as u64;
            if keys.len() > key_count && bounds_time(conjunct) {
                return None;
            }
            if is_constant_in_group(&group_conjunct)
                && (keys.len() == key_count
                    || estimate_group_count(keys, segment) <= max_group_count)
            {
                group_conjuncts.push(group_conjunct);
            } else {
                keys.truncate(key_count);
                definition.conjuncts.push(conjunct.clone());
            }
        }
        Some(Self { definition, group_conjuncts })
    }
}

/// Rewrites `expr` over the positions of `keys`, to which it appends the columns that it needs.
fn express_over_keys(expr: &Expr, keys: &mut Vec<Expr>) -> Expr {
    let position = match (keys.iter().position(|key| key == expr), expr) {
        (_, Expr::Literal { .. }) => return expr.clone(),
        (Some(position), _) => position,
        (None, Expr::Call { function, arguments, data_type }) => {
            let arguments = arguments.iter().map(|argument| express_over_keys(argument, keys));
            return Expr::call(*function, arguments.collect(), data_type.clone());
        }
        (None, Expr::Column(_)) => {
            keys.push(expr.clone());
            keys.len() - 1
        }
    };
    Expr::column(ColumnId(position as u32), expr.get_type().clone())
}

/// Whether `predicate` has one result for all rows of a group. It need not if it can tell equal
/// keys apart, as a cast to text does with 1.0 and 1.00, or with 0 and -0.
fn is_constant_in_group(predicate: &Expr) -> bool {
    match predicate.as_call() {
        Some((function, arguments)) => arguments.iter().all(|argument| {
            function.is_comparison() && argument.as_column().is_some()
                || is_constant_in_group(argument)
        }),
        None => {
            predicate.as_literal().is_some()
                || !has_distinguishable_equal_values(predicate.get_type())
        }
    }
}

/// An estimated upper bound: the product of the distinct counts of the columns that `keys` read.
fn estimate_group_count(keys: &[Expr], segment: &Segment) -> u64 {
    let estimate_column = |id: ColumnId| {
        segment.get_sketch(id.0 as usize).map_or(u64::MAX, |sketch| sketch.estimate_count().max(1))
    };
    list_columns(keys).into_iter().map(estimate_column).fold(1, u64::saturating_mul)
}

/// Whether `predicate` compares a time with something, which is probably a literal that changes.
fn bounds_time(predicate: &Expr) -> bool {
    let Some((function, arguments)) = predicate.as_call() else { return false };
    let is_time = |operand: &Expr| {
        operand.get_type().is_datetime() && find_monotone_source(operand).is_some()
    };
    arguments
        .iter()
        .any(|argument| function.is_comparison() && is_time(argument) || bounds_time(argument))
}

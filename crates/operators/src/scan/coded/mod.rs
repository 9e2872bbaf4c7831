//! Filters, groups and aggregates segments on their stored integers, without building values.
//!
//! Every expression of one column is evaluated once for each value of that column's
//! [domain](domain), into a table. A row then costs a few vector instructions for its
//! [cell](digit), and one update of a cache line for each [pass](pass). The general operators get the
//! rows that this cannot handle. journal/design/coded-aggregates.md has the measurements.

mod aggregator;
mod branches;
mod calls;
mod digit;
mod domain;
mod general_calls;
mod join;
mod pass;
mod percentiles;
mod plan;
mod time_digit;

use std::sync::Arc;

pub(super) use aggregator::CodedAggregator;
use cutwise_algebra::{AggregateCall, JoinKind};
use cutwise_expression::{ColumnId, Expr, evaluate};
use cutwise_segment::{Part, PartRows, Zone};
use cutwise_types::simd::map_pairs;
use cutwise_types::{Batch, Column, ColumnData, Result};
pub(crate) use join::{aggregate_coded_join, may_join_on_codes};
pub(super) use percentiles::select_percentiles;
pub(super) use plan::CodedPlan;

use super::part_scanner::PartScan;
use super::partials::{list_positions, split_aggregation};
use super::pruning::find_monotone_source;
use crate::aggregate::{Aggregation, Aggregator};
use crate::relation::evaluate_all;
use crate::stream::{Flow, Sink, emit_batch, try_continue};

/// Groups by a time bucket are output once they have this fraction of the most cells.
const FLUSHED_CELL_FRACTION: usize = 4;
/// After this many consecutive segments with too many groups or errors, the others are not tried.
const MAX_FAILURE_COUNT: usize = 3;

/// A relation that is joined with one column of a scan.
pub(super) struct Dimension {
    /// The stored column that `scan_key` reads, directly or through earlier dimensions.
    column: ColumnId,
    scan_key: Expr,
    /// The scan is the left input.
    kind: JoinKind,
    nulls_equal: bool,
    keys: Arc<Column>,
    /// Name the columns of `rows`, and no stored column.
    ids: Vec<ColumnId>,
    rows: Batch,
}

/// Outputs partial results of the partial aggregation for some parts, without codes.
pub(super) type AggregateValues<'a> =
    dyn FnMut(&Aggregation, &[Part], &mut Sink<'_>) -> Result<Flow> + 'a;

/// Returns `None`, and outputs nothing, unless codes are faster than values.
pub(super) fn aggregate_codes(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[&Part],
    dimensions: &[Dimension],
    aggregate_values: &mut AggregateValues<'_>,
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    if !aggregation.calls.iter().all(AggregateCall::is_mergeable) {
        return Ok(None);
    }
    let (partial, merge) = split_aggregation(aggregation);
    let Some(plan) = CodedPlan::new(scan, &partial, parts, dimensions)? else { return Ok(None) };
    let mut merger = Merger {
        aggregation,
        aggregator: Aggregator::new(&merge, scan.context),
        columns: list_positions(0..aggregation.keys.len() + aggregation.calls.len()),
        buckets: Buckets::new(&plan, scan, parts),
    };
    let run_plan = |sink: &mut Sink<'_>| {
        let max_slot_count = scan.context.resources.limits.coded_cell_count / FLUSHED_CELL_FRACTION;
        let mut aggregator = CodedAggregator::new(&plan, scan.context);
        let (mut other_parts, mut added_parts, mut failure_count) = (Vec::new(), Vec::new(), 0);
        for (index, &part) in parts.iter().enumerate() {
            let end =
                if failure_count < MAX_FAILURE_COUNT { aggregator.add_part(part)? } else { 0 };
            if end == part.row_count() {
                added_parts.push(index);
                failure_count = 0;
            } else {
                other_parts.push(remove_first_rows(part, end));
                failure_count += usize::from(end > 0);
            }
            if plan.time_keys.is_some() && aggregator.count_slots() > max_slot_count {
                let groups = aggregator.take_groups()?;
                try_continue!(merger.add_groups(groups, &std::mem::take(&mut added_parts), sink));
            }
        }
        try_continue!(merger.add_groups(aggregator.take_groups()?, &added_parts, sink));
        drop(aggregator);
        if !other_parts.is_empty() {
            let _ = aggregate_values(&partial, &other_parts, &mut |groups| {
                merger.aggregator.add_chunk(&merger.columns, &groups).map(Flow::Continue)
            })?;
        }
        merger.aggregator.finish(sink)
    };
    run_plan(sink).map(Some)
}

fn remove_first_rows(part: &Part, row_count: usize) -> Part {
    let mut part = part.clone();
    if row_count > 0 {
        Arc::make_mut(part.deleted.get_or_insert_default()).insert_range(0..row_count as u32);
    }
    part
}

/// Merges partial results, and outputs those at once whose time bucket no other part has.
struct Merger<'a> {
    aggregation: &'a Aggregation,
    aggregator: Aggregator<'a>,
    columns: Vec<ColumnId>,
    buckets: Option<Buckets>,
}

/// A key that ascends with the time.
struct Buckets {
    key_index: usize,
    /// Its least and greatest value in each part, or `None` if the part has no selected row with a time.
    ranges: Vec<Option<[i64; 2]>>,
}

impl Buckets {
    fn new(plan: &CodedPlan, scan: &PartScan<'_>, parts: &[&Part]) -> Option<Self> {
        let (indexes, time_keys) = plan.time_keys.as_ref()?;
        let (key_index, key) = indexes
            .iter()
            .zip(&time_keys.exprs)
            .find(|(_, key)| find_monotone_source(key).is_some() && key.get_type().is_datetime())?;
        let column = time_keys.column;
        let find_range = |part: &&Part| {
            let zone = match &part.rows {
                PartRows::Segment(segment) => segment.get_zone(column.0 as usize)?.clone(),
                PartRows::Memory(rows) => Zone::from_column(rows.columns.get(column.0 as usize)?),
            };
            let get_zone = |id| (id == column).then_some(&zone);
            if zone.is_all_null() || scan.simplify_conjuncts(&get_zone).is_none() {
                return Some(None);
            }
            let bounds =
                Batch::new(vec![Arc::new(Column::from_values(<[_; 2]>::from(zone.range?)))], 2);
            let buckets = evaluate(key, &[column], &bounds).ok()?;
            Some(Some([buckets.get_value(0).as_integer()?, buckets.get_value(1).as_integer()?]))
        };
        Some(Self {
            key_index: *key_index,
            ranges: parts.iter().map(find_range).collect::<Option<_>>()?,
        })
    }

    /// Marks the `groups` that a part may have too whose index is not in the ascending `own_parts`.
    fn mark_shared_groups(&self, groups: &Batch, own_parts: &[usize]) -> Option<Vec<bool>> {
        let Column { data: ColumnData::Integer(buckets), nulls } = &*groups.columns[self.key_index]
        else {
            return None;
        };
        let (first, last) = cutwise_types::simd::find_min_max(buckets)?;
        let others = self.ranges.iter().enumerate();
        let others = others.filter(|(index, _)| own_parts.binary_search(index).is_err());
        let ranges =
            others.filter_map(|(_, range)| range.filter(|&[min, max]| min <= last && first <= max));
        let is_null = nulls.clone().unwrap_or_else(|| vec![false; buckets.len()]);
        Some(ranges.fold(is_null, |is_shared, [min, max]| {
            map_pairs(&is_shared, buckets, move |is_shared, bucket| {
                is_shared | (min <= bucket) & (bucket <= max)
            })
        }))
    }
}

impl Merger<'_> {
    /// `groups` covers all rows of the parts whose indexes are in `own_parts`.
    fn add_groups(
        &mut self,
        groups: Batch,
        own_parts: &[usize],
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let buckets = self.buckets.as_ref();
        let Some(is_shared) =
            buckets.and_then(|buckets| buckets.mark_shared_groups(&groups, own_parts))
        else {
            return self.aggregator.add_chunk(&self.columns, &groups).map(Flow::Continue);
        };
        self.aggregator.add_chunk(&self.columns, &groups.filter(&is_shared))?;
        let groups = crate::ordered::remove_rows(&groups, &is_shared);
        let Aggregation { keys, calls } = self.aggregation;
        let key_types = keys.iter().map(|key| (key.get_type().clone(), key.get_type()));
        let result_types = calls
            .iter()
            .map(|call| (crate::aggregate::create_partial_call(call).data_type, &call.data_type));
        let outputs = Vec::from_iter(self.columns.iter().zip(key_types.chain(result_types)).map(
            |(&id, (partial_type, data_type))| {
                Expr::column(id, partial_type).cast_to(data_type.clone())
            },
        ));
        emit_batch(evaluate_all(&outputs, &self.columns, &groups)?, sink)
    }
}

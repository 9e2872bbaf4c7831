//! Aggregates a scan from the stored summaries of its segments.
//!
//! A group of a rollup stands for its rows if the conjuncts and the keys of the query cannot tell those
//! rows apart, and each call follows from the stored statistics. Expressions on the time may pass that
//! test in some periods only. The other periods are scanned, as is the period or the key of a deleted row.

mod coverage;
mod semijoin;
mod time_tests;
mod translator;

use cutwise_algebra::AggregateCall;
use cutwise_expression::{ColumnId, Expr, Field};
use cutwise_segment::Part;
use cutwise_types::{Batch, DataType, Result, SqlState};
pub(crate) use semijoin::aggregate_semijoin;

use self::coverage::RollupScan;
pub(super) use self::time_tests::TimeTests;
pub(super) use self::translator::find_exact_source;
use self::translator::get_term_type;
use super::list_columns;
use super::part_scanner::{PartScan, ScanState};
use super::partials::{aggregate_parts, aggregate_with_cache, list_positions, split_aggregation};
use super::ranges::{find_greatest_value, list_range_predicates};
use crate::LocalContext;
use crate::aggregate::{Aggregation, Aggregator, aggregate_rows};
use crate::relation::evaluate_all;
use crate::stream::{Flow, Sink, try_continue};

/// A range of buckets has about this fraction of the most groups of a hash table.
const RANGES_PER_TABLE: usize = 32;
const MIN_RANGE_COUNT: usize = 4;

/// Returns `None`, and outputs nothing, if no summary is of use or one is damaged.
pub(super) fn aggregate_summaries(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    if !aggregation.calls.iter().all(AggregateCall::is_mergeable) {
        return Ok(None);
    }
    let (partial_aggregation, merge_aggregation) = split_aggregation(aggregation);
    let plans =
        Vec::from_iter(parts.iter().map(|part| RollupScan::plan(scan, &partial_aggregation, part)));
    if plans.iter().all(Option::is_none) {
        return Ok(None);
    }
    let columns = list_positions(0..aggregation.keys.len() + aggregation.calls.len());
    let mut merger = Aggregator::new(&merge_aggregation, scan.context);
    let merge_groups = &mut |groups: Batch| merger.add_chunk(&columns, &groups).map(Flow::Continue);
    let other_parts =
        match stream_covered_rows(scan, &partial_aggregation, parts, &plans, merge_groups) {
            Err(error) if error.state == SqlState::DATA_CORRUPTED => {
                let damaged = plans.iter().flatten().filter(|plan| plan.summary.is_corrupted());
                damaged.for_each(|plan| plan.segment.discard_summary());
                return Ok(None);
            }
            result => result?,
        };
    let _ = aggregate_with_cache(scan, &partial_aggregation, true, &other_parts, merge_groups)?;
    merger.finish(sink).map(Some)
}

/// Returns conditions that divide the groups into ranges of a time bucket, if the summaries have so many
/// entries that merging them at once would miss the processor's cache.
pub(super) fn divide_buckets(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
) -> Option<Vec<Expr>> {
    let is_bucket =
        |key: &&Expr| key.get_type().is_datetime() && super::find_monotone_source(key).is_some();
    let key = aggregation.keys.iter().find(is_bucket).filter(|_| aggregation.keys.len() > 1)?;
    aggregation.calls.iter().all(AggregateCall::is_mergeable).then_some(())?;
    let (partial_aggregation, _) = split_aggregation(aggregation);
    let range_length = scan.context.resources.limits.table_key_count / RANGES_PER_TABLE;
    let (mut maxima, mut entry_count) = (Vec::new(), 0);
    for part in parts {
        entry_count += RollupScan::plan(scan, &partial_aggregation, part)
            .map_or(0, |plan| plan.count_entries());
        if entry_count > range_length {
            maxima.push(find_greatest_value(key, &[part]));
            entry_count = 0;
        }
    }
    (maxima.len() >= MIN_RANGE_COUNT).then(|| list_range_predicates(key, maxima))?
}

/// Whether [`aggregate_summaries`] would read a summary.
pub(super) fn has_usable_summary(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
) -> bool {
    let (partial_aggregation, _) = split_aggregation(aggregation);
    parts.iter().any(|part| RollupScan::plan(scan, &partial_aggregation, part).is_some())
}

/// Outputs partial results for the rows that the plan of each part covers, and returns the other rows.
fn stream_covered_rows(
    scan: &PartScan<'_>,
    aggregation: &Aggregation,
    parts: &[Part],
    plans: &[Option<RollupScan>],
    sink: &mut Sink<'_>,
) -> Result<Vec<Part>> {
    let (mut rollups, mut remainders, mut other_parts) = (Vec::new(), Vec::new(), Vec::new());
    for (part, plan) in parts.iter().zip(plans) {
        let Some(plan) = plan else {
            other_parts.push(part.clone());
            continue;
        };
        scan.context.check_cancellation()?;
        let coverage = plan.divide_rows(part)?;
        rollups.push((plan, coverage.groups));
        remainders.extend(coverage.remainder);
        other_parts.push(coverage.other_rows);
    }
    let _ = stream_partials(&rollups, aggregation, scan.context, sink)?;
    if !remainders.is_empty() {
        let _ = aggregate_parts(scan, aggregation, true, &remainders, sink)?;
    }
    other_parts.retain(|part| part.count_live_rows() > 0);
    Ok(other_parts)
}

/// Outputs partial results of `aggregation` for the groups of `rollups`. A group may occur many times.
fn stream_partials(
    rollups: &[(&RollupScan, Part)],
    aggregation: &Aggregation,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let Aggregation { keys, calls } = aggregation;
    let nulls = Vec::from_iter(calls.iter().map(|call| Expr::null(get_term_type(call))));
    let stream_terms = |sink: &mut Sink<'_>| {
        // The rollups of a table mostly have the same dictionaries.
        let mut state = ScanState::new(&[]);
        for (rollup, groups) in rollups {
            try_continue!(rollup.stream_terms(groups, &nulls, &mut state, context, sink));
        }
        Ok(Flow::Continue(()))
    };
    if calls.iter().all(|call| call.data_type != DataType::ExactFloat) {
        return stream_terms(sink);
    }
    let create_field =
        |(index, expr): (u32, &Expr)| Field::new(ColumnId(index), expr.get_type().clone());
    let fields = Vec::from_iter((0..).zip(keys.iter().chain(&nulls)).map(create_field));
    let functions = calls.iter().map(|call| call.function.get_merge_function());
    let mut merge = Aggregation::merge_partials(&fields, keys.len(), functions);
    merge
        .calls
        .iter_mut()
        .zip(calls)
        .for_each(|(merge, call)| merge.data_type = call.data_type.clone());
    aggregate_rows(&merge, false, &list_positions(0..fields.len()), stream_terms, context, sink)
}

impl RollupScan {
    /// Outputs the keys and a term of each call. A sum of floats has several terms, so a group is
    /// output once for each, with `nulls` for the calls that have fewer.
    fn stream_terms(
        &self,
        groups: &Part,
        nulls: &[Expr],
        state: &mut ScanState<'_>,
        context: &LocalContext,
        sink: &mut Sink<'_>,
    ) -> Result<Flow> {
        let columns = &list_columns(self.keys.iter().chain(self.terms.iter().flatten()));
        let conjuncts = &Vec::from_iter(&self.conjuncts);
        let scan = PartScan { conjuncts, filters: &self.filters, columns, context };
        let pass_count = self.terms.iter().map(Vec::len).max().unwrap_or(1);
        scan.stream_with_state([groups], state, &mut |chunk| {
            let keys = evaluate_all(&self.keys, columns, &chunk)?;
            for pass in 0..pass_count {
                let terms = self
                    .terms
                    .iter()
                    .zip(nulls)
                    .map(|(terms, null)| terms.get(pass).unwrap_or(null));
                let mut output = keys.clone();
                output.columns.extend(evaluate_all(terms, columns, &chunk)?.columns);
                try_continue!(sink(output));
            }
            Ok(Flow::Continue(()))
        })
    }
}

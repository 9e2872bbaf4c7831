//! Evaluates a window whose partitions are within time buckets, a few buckets at a time.
//!
//! The rows of those buckets then stay in the cache, and none is spilled. Where nearly all partitions
//! have one row, as in a removal of duplicates, only the others are sorted.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_algebra::{
    AggregateCall, FrameBound, Plan, RelationId, Window, WindowCall, WindowFunction, pass_fields,
};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{Batch, Result, Value};

use super::{RankLimit, Selection, evaluate_window};
use crate::aggregate::build_counts;
use crate::collector::Collector;
use crate::ordered::{
    Attempt, Cursor, EncodedKey, KeyIndexes, Outcome, ReadOptions, RepeatFinder, Source,
    StateMemory, TimeGroups, estimate_bucket_count, find_time_column, get_times,
    has_nearly_unique_groups, project_rows, remove_rows,
};
use crate::relation::evaluate_all;
use crate::stream::{Flow, Input, Sink, emit_batch, try_continue};
use crate::{LocalContext, Relation};

/// With fewer buckets, holding one costs more than it saves.
const MIN_BUCKET_COUNT: u64 = 16;
const MAX_MEAN_BUCKET_LENGTH: u64 = 1 << 20;
/// Names the rows of a few buckets.
const BUCKET_RELATION: RelationId = RelationId(0);

/// Returns the index of the partition key that is a time bucket, and the input in its order. A window
/// that `has_rank_limit` drops most rows of long partitions faster without that order.
pub(super) fn find_bucket_source<'a>(
    window: &'a Window,
    input: Input<'a>,
    has_rank_limit: bool,
    context: &'a LocalContext,
) -> Option<(usize, Source<'a>)> {
    let Input::Plan(plan) = input else { return None };
    window.partition_by.iter().enumerate().find_map(|(index, bucket)| {
        let source = Source::find_large(input, find_time_column(bucket)?, context)?;
        let min_count = MIN_BUCKET_COUNT.max(source.summary.row_count / MAX_MEAN_BUCKET_LENGTH);
        let keys = window.partition_by.iter().filter(|key| *key != bucket);
        let is_faster = estimate_bucket_count(plan, bucket, &source, context) >= min_count
            && (!has_rank_limit || has_nearly_unique_groups(plan, bucket, keys, &source, context));
        (is_faster || context.resources.limits.min_ordered_row_count == 0)
            .then_some((index, source))
    })
}

/// Returns `None`, and outputs nothing, unless `input` comes in the order of a partition key.
pub(super) fn stream_buckets(
    window: &Window,
    input: Input<'_>,
    selection: Option<&Selection>,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let limit = selection.and_then(|selection| RankLimit::find(window, &selection.predicate));
    let (Input::Plan(plan), Some((bucket_index, source))) =
        (input, find_bucket_source(window, input, limit.is_some(), context))
    else {
        return Ok(None);
    };
    let rows = Collector::new(plan.get_column_ids().len(), context);
    let mut buckets = Buckets { window, bucket_index, selection, context, rows };
    let outcome =
        Outcome::from_attempt(|last_bucket| buckets.add_source(source, last_bucket, sink))?;
    if matches!(outcome, Outcome::Finished(Flow::Break(()))) || buckets.flush_rows(sink)?.is_break()
    {
        return Ok(Some(Flow::Break(())));
    }
    let last_bucket = match outcome {
        Outcome::Finished(flow) => return Ok(Some(flow)),
        Outcome::Abandoned(None) => return Ok(None),
        Outcome::Abandoned(Some(last_bucket)) => last_bucket,
    };
    let bucket = &window.partition_by[bucket_index];
    let last_bucket = Expr::literal(Value::Integer(last_bucket), bucket.get_type().clone());
    let input = plan.clone().filter(Expr::join_disjuncts([
        Expr::predicate(Function::Greater, vec![bucket.clone(), last_bucket]),
        Expr::predicate(Function::IsNull, vec![bucket.clone()]),
    ]));
    let window = Window { input, ..window.clone() };
    evaluate_window(&window, Input::Plan(&window.input), selection, context, sink).map(Some)
}

struct Buckets<'a> {
    window: &'a Window,
    bucket_index: usize,
    selection: Option<&'a Selection>,
    context: &'a LocalContext,
    /// Whole partitions that have not been output.
    rows: Collector<'a>,
}

impl<'a> Buckets<'a> {
    /// Sets `last_bucket` to the latest bucket of which each row has been output or is in `self.rows`.
    fn add_source(
        &mut self,
        source: Source<'a>,
        last_bucket: &mut Option<i64>,
        sink: &mut Sink<'_>,
    ) -> Attempt<Flow> {
        let Self { window, context, .. } = *self;
        let (columns, mut keys) = (window.input.get_column_ids(), window.partition_by.clone());
        let bucket = keys.remove(self.bucket_index);
        let mut sort_keys = window.order_by.iter().chain(&window.tie_breakers);
        let skips_single_rows = window.calls.iter().all(|(_, call)| is_one_for_single_row(call))
            && sort_keys.all(|key| !key.expr.can_fail());
        let exprs = Vec::from_iter(&window.partition_by);
        let encoded_key = (keys.iter().filter(|_| skips_single_rows))
            .find_map(|key| EncodedKey::new(key, &exprs, &window.input, &source, context));
        let options = ReadOptions {
            filters: Vec::new(),
            key: encoded_key.clone(),
            prefers_whole_times: true,
        };
        let mut outputs = pass_fields(window.input.get_fields());
        outputs.push((ColumnId(u32::MAX), bucket));
        let input =
            project_rows(source.open_with_options(options)?, outputs, columns.clone(), context);
        let mut input = TimeGroups::new(input, columns.len(), context);
        let mut key_indexes = KeyIndexes::new(keys.len(), encoded_key.as_ref());
        let (mut finder, mut memory) = (RepeatFinder::default(), StateMemory::new(context));
        let restore_keys = |rows| encoded_key.iter().fold(rows, |rows, key| key.restore_keys(rows));
        // The rows in partitions of one row, less those in others.
        let mut single_excess = if skips_single_rows { 0 } else { isize::MIN };
        let limits = &context.resources.limits;
        while let Some(mut rows) = input.read_rows()? {
            let buckets = rows.columns.remove(columns.len());
            let buckets = get_times(&buckets)?;
            if single_excess > -(limits.batch_row_count as isize) {
                key_indexes.clear_if_stale(rows.row_count);
                let ids = key_indexes.insert_keys(&evaluate_all(&keys, &columns, &rows)?);
                let key_count = key_indexes.key_count();
                memory.reserve_state(
                    0,
                    key_indexes.estimate_bytes() + size_of::<u32>() * key_count,
                )?;
                let repeated_rows = finder.find_rows(&ids, key_count, buckets);
                single_excess += rows.row_count as isize - 2 * repeated_rows.len() as isize;
                let mut is_repeated = vec![false; rows.row_count];
                repeated_rows.iter().for_each(|&row| is_repeated[row as usize] = true);
                let single_rows = self.append_ones(remove_rows(&rows, &is_repeated));
                let output = match self.selection {
                    _ if single_rows.is_empty() => single_rows,
                    Some(selection) => selection.apply(single_rows, encoded_key.as_ref())?,
                    None => restore_keys(single_rows),
                };
                try_continue!(emit_batch(output, sink));
                rows = rows.take(&repeated_rows);
            }
            if !rows.is_empty() {
                self.rows.add_rows(restore_keys(rows))?;
            }
            *last_bucket = buckets.and_then(<[i64]>::last).copied();
            // That many rows suffice for the window to use their order.
            if self.rows.row_count() >= limits.min_ordered_row_count
                || self.rows.byte_count() >= limits.batch_bytes
            {
                try_continue!(self.flush_rows(sink));
            }
        }
        Ok(Flow::Continue(()))
    }

    fn append_ones(&self, mut rows: Batch) -> Batch {
        for (_, call) in &self.window.calls {
            rows.columns.push(Arc::new(build_counts(vec![1; rows.row_count], &call.data_type)));
        }
        rows
    }

    fn flush_rows(&mut self, sink: &mut Sink<'_>) -> Result<Flow> {
        if self.rows.row_count() == 0 {
            return Ok(Flow::Continue(()));
        }
        let (fields, (rows, _reservation)) =
            (self.window.input.get_fields(), self.rows.take_rows()?);
        let relations = BTreeMap::from([(BUCKET_RELATION, Relation::new(fields.clone(), rows))]);
        let context = LocalContext { relations, profiler: None, ..self.context.clone() };
        let input = Plan::Reference { id: BUCKET_RELATION, fields };
        let window = Window { input, ..self.window.clone() };
        evaluate_window(&window, Input::Plan(&window.input), self.selection, &context, sink)
    }
}

fn is_one_for_single_row(call: &WindowCall) -> bool {
    let includes_row = |bound| matches!(bound, &FrameBound::Unbounded | &FrameBound::CurrentRow);
    match &call.function {
        WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => true,
        WindowFunction::Aggregate(count) => {
            **count
                == AggregateCall {
                    data_type: count.data_type.clone(),
                    ..AggregateCall::count_rows()
                }
                && includes_row(&call.frame.start)
                && includes_row(&call.frame.end)
        }
        _ => false,
    }
}

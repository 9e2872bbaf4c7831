//! Finds the plans whose rows come cheaply in time order, and opens cursors on them.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::{ColumnId, Expr, evaluate, evaluate_predicate};
use cutwise_types::{Batch, ColumnData};

use super::merge::sort_by_time;
use super::months::{find_shifted_column, restore_order};
use super::{
    Attempt, BoxedCursor, Cursor, EncodedKey, RunMerger, StateMemory, find_aggregate_source,
    find_time_column, get_times, is_ascending,
};
use crate::LocalContext;
use crate::join::{estimate_row_count, find_join_source};
use crate::runtime_filter::{RuntimeFilter, translate_filters};
use crate::scan::ScanPipeline;
use crate::stream::{CHUNK_ROW_COUNT, Flow, Input, Sink, evaluate_in_slices};
use crate::window::find_window_source;

/// An order is cheap if under one in this many rows must be sorted.
const ROWS_PER_SORTED_ROW: u64 = 4;
/// Sorting this many rows is always cheap.
const CHEAPLY_SORTED_ROW_COUNT: u64 = 4 * CHUNK_ROW_COUNT as u64;

type Opener<'a> = Box<dyn FnOnce(ReadOptions) -> Attempt<BoxedCursor<'a>> + 'a>;

#[derive(Default)]
pub(crate) struct ReadOptions {
    /// The cursor may leave out rows that fail one of these.
    pub filters: Vec<RuntimeFilter>,
    /// The cursor outputs ids in this column.
    pub key: Option<EncodedKey>,
    /// Whether the reader would otherwise copy rows, so that one batch has all of a time.
    pub prefers_whole_times: bool,
}

/// Rows that can be read in time order. Nothing is computed until it is opened.
pub(crate) struct Source<'a> {
    pub time_index: usize,
    pub summary: OrderSummary,
    /// Whether an [`EncodedKey`] probably comes from dictionary codes.
    pub reads_codes: bool,
    opener: Opener<'a>,
}

#[derive(Clone, Default)]
pub(crate) struct OrderSummary {
    /// Includes the rows that filters will remove.
    pub row_count: u64,
    /// The most rows that are held at once to establish the order.
    pub sorted_row_count: u64,
    /// Ascending, and evenly spaced in the rows.
    pub sample_times: Vec<i64>,
    /// If false, no time is NULL.
    pub may_have_nulls: bool,
}

impl OrderSummary {
    /// Estimates the distinct values of `bucket`, a nondecreasing function of `time`. It assumes that a
    /// row has each time between two samples, so the caller bounds the result by the distinct times.
    pub fn count_buckets(&self, bucket: &Expr, time: ColumnId) -> Option<u64> {
        const SUBDIVISION_COUNT: u64 = 256;
        let count_images = |sample_times| {
            let mut images =
                Self { sample_times, ..Self::default() }.map_times(bucket, time)?.sample_times;
            images.dedup();
            Some(images.len() as u64)
        };
        let sampled_count = count_images(self.sample_times.clone())?;
        // The samples miss the buckets between them, which are counted for the median gap. Neither an
        // outlier nor two blocks that start at one time may decide that.
        let pairs = self.sample_times.windows(2);
        let mut gaps = Vec::from_iter(pairs.map(|pair| (pair[1].abs_diff(pair[0]), pair[0])));
        gaps.retain(|&(length, _)| length > 0);
        gaps.sort_unstable();
        let Some(&(mut length, start)) = gaps.get(gaps.len() / 2) else {
            return Some(sampled_count);
        };
        let mut gap_count = gaps.len() as u64;
        loop {
            let step = length.div_ceil(SUBDIVISION_COUNT);
            let offsets = (0..=length).step_by(step as usize);
            let times = Vec::from_iter(offsets.map(|offset| start.saturating_add_unsigned(offset)));
            let (time_count, image_count) = (times.len() as u64, count_images(times)?);
            gap_count = gap_count.saturating_mul(image_count.saturating_sub(1));
            if step == 1 || image_count < time_count {
                let has_skipped_buckets = gap_count > gaps.len() as u64;
                return Some(if has_skipped_buckets { gap_count } else { sampled_count });
            }
            length = step;
        }
    }

    /// Applies `expr`, a nondecreasing function of `time`.
    pub fn map_times(mut self, expr: &Expr, time: ColumnId) -> Option<Self> {
        let count = self.sample_times.len();
        let times =
            Batch::new(vec![Arc::new(ColumnData::Integer(self.sample_times).into())], count);
        let images = evaluate(expr, &[time], &times).ok()?;
        self.sample_times = Vec::from_iter(images.iter().filter_map(|time| time.as_integer()));
        Some(self)
    }
}

impl<'a> Source<'a> {
    pub fn new(
        time_index: usize,
        summary: OrderSummary,
        open: impl FnOnce(Vec<RuntimeFilter>) -> Attempt<BoxedCursor<'a>> + 'a,
    ) -> Self {
        let open = |options: ReadOptions| Ok(encode_rows(open(options.filters)?, options.key));
        Self { reads_codes: false, ..Self::with_options(time_index, summary, open) }
    }

    pub fn with_options(
        time_index: usize,
        summary: OrderSummary,
        open: impl FnOnce(ReadOptions) -> Attempt<BoxedCursor<'a>> + 'a,
    ) -> Self {
        Self { time_index, summary, reads_codes: true, opener: Box::new(open) }
    }

    /// The cursor may leave out rows that fail one of `filters`.
    pub fn open_cursor(self, filters: Vec<RuntimeFilter>) -> Attempt<BoxedCursor<'a>> {
        self.open_with_options(ReadOptions { filters, ..ReadOptions::default() })
    }

    pub fn open_with_options(self, options: ReadOptions) -> Attempt<BoxedCursor<'a>> {
        (self.opener)(options)
    }

    /// Returns `None` unless `input` is large, and cheap to read in the order of `time`.
    pub fn find_large(input: Input<'a>, time: ColumnId, context: &'a LocalContext) -> Option<Self> {
        let limits = &context.resources.limits;
        let Input::Plan(plan) = input else { return None };
        let source = Self::find(plan, time, context).filter(|_| is_repeatable(input))?;
        let OrderSummary { row_count, sorted_row_count, .. } = source.summary;
        let max_sorted_count =
            (row_count / ROWS_PER_SORTED_ROW).min(limits.ordered_state_row_count as u64);
        (row_count >= limits.min_ordered_row_count as u64
            && sorted_row_count <= max_sorted_count.max(CHEAPLY_SORTED_ROW_COUNT))
        .then_some(source)
    }

    pub fn find(plan: &'a Plan, time: ColumnId, context: &'a LocalContext) -> Option<Self> {
        let time_index = plan.get_column_ids().iter().position(|&id| id == time)?;
        if let Some(pipeline) = ScanPipeline::from_plan(plan, context)
            && let Some(source) = pipeline.find_source(time_index, context)
        {
            return Some(source);
        }
        match plan {
            Plan::Reference { id, .. } => {
                let relation =
                    context.relations.get(id).filter(|relation| relation.source.is_none())?;
                Self::from_sorted_rows(&relation.batch, time_index)
            }
            Plan::Filter { input, predicate } => {
                let (source, columns) = (Self::find(input, time, context)?, input.get_column_ids());
                Some(Self::new(time_index, source.summary.clone(), move |filters| {
                    Ok(map_rows(source.open_cursor(filters)?, time_index, move |rows, sink| {
                        let selection = evaluate_predicate(predicate, &columns, &rows)?;
                        sink(if selection.len() == rows.row_count {
                            rows
                        } else {
                            rows.take(&selection)
                        })
                    }))
                }))
            }
            Plan::Project { input, columns: outputs } => {
                let expr = &outputs[time_index].1;
                let is_monotone = find_time_column(expr).is_some();
                let input_time = find_time_column(expr).or_else(|| find_shifted_column(expr))?;
                let (source, columns) =
                    (Self::find(input, input_time, context)?, input.get_column_ids());
                let mut summary = source.summary.clone().map_times(expr, input_time)?;
                summary.sample_times.sort();
                Some(Self::new(time_index, summary, move |filters| {
                    let input = source.open_cursor(translate_filters(&filters, outputs))?;
                    let rows = project_rows(input, outputs.clone(), columns, context);
                    Ok(if is_monotone { rows } else { restore_order(rows, time_index, context) })
                }))
            }
            Plan::UnionAll { inputs, .. } => Self::from_union(plan, inputs, time_index, context),
            Plan::At { nodes, input } if nodes.contains(context.rank) => {
                Self::find(input, time, context)
            }
            Plan::Join(join) => find_join_source(join, time, time_index, context),
            Plan::Aggregate(aggregate) => find_aggregate_source(aggregate, time_index, context),
            Plan::Window(window) => find_window_source(window, time, context),
            _ => None,
        }
    }

    fn from_sorted_rows(rows: &'a Batch, time_index: usize) -> Option<Self> {
        let times =
            get_times(&rows.columns[time_index]).ok()?.filter(|times| is_ascending(times))?;
        let summary = OrderSummary {
            row_count: times.len() as u64,
            sample_times: times.iter().copied().step_by(CHUNK_ROW_COUNT).collect(),
            ..OrderSummary::default()
        };
        Some(Self::new(time_index, summary, |_| Ok(Box::new(SortedRows { rows, start: 0 }))))
    }

    /// An input without an order, such as the rows from other nodes, is collected and sorted.
    fn from_union(
        union: &'a Plan,
        inputs: &'a [Plan],
        time_index: usize,
        context: &'a LocalContext,
    ) -> Option<Self> {
        let sources = Vec::from_iter(
            inputs
                .iter()
                .map(|input| Self::find(input, input.get_column_ids()[time_index], context)),
        );
        let mut summary = OrderSummary::default();
        for (source, input) in sources.iter().zip(inputs) {
            let part = source.as_ref().map_or_else(
                || summarize_unordered(input, time_index, context),
                |source| source.summary.clone(),
            );
            summary.row_count = summary.row_count.saturating_add(part.row_count);
            summary.sorted_row_count =
                summary.sorted_row_count.saturating_add(part.sorted_row_count);
            summary.sample_times.extend(part.sample_times);
            summary.may_have_nulls |= part.may_have_nulls;
        }
        summary.sample_times.sort();
        let reads_codes = sources.iter().flatten().any(|source| source.reads_codes);
        let source = Self::with_options(time_index, summary, move |options| {
            let ReadOptions { filters, key, prefers_whole_times } = options;
            let mut branches = Vec::new();
            for (source, input) in sources.into_iter().zip(inputs) {
                let fields = input.get_fields().into_iter().map(|field| field.to_expr());
                let filters = translate_filters(
                    &filters,
                    &Vec::from_iter(union.get_column_ids().into_iter().zip(fields)),
                );
                let cursor = match source {
                    Some(source) => source.open_with_options(ReadOptions {
                        filters,
                        key: key.clone(),
                        prefers_whole_times,
                    })?,
                    None => {
                        let rows = collect_state(Input::Plan(input), &filters, context)?;
                        encode_rows(open_rows(rows, time_index)?, key.clone())
                    }
                };
                branches.push((cursor, i64::MIN));
            }
            Ok(Box::new(UnionCursor {
                branches,
                time_index,
                merger: RunMerger::new(time_index, prefers_whole_times, context),
            }))
        });
        Some(Self { reads_codes, ..source })
    }
}

fn summarize_unordered(plan: &Plan, time_index: usize, context: &LocalContext) -> OrderSummary {
    let row_count = estimate_row_count(Input::Plan(plan), true, context);
    OrderSummary {
        row_count,
        sorted_row_count: row_count,
        sample_times: Vec::new(),
        may_have_nulls: may_have_nulls(plan, time_index, context),
    }
}

fn may_have_nulls(plan: &Plan, index: usize, context: &LocalContext) -> bool {
    match plan {
        Plan::Project { input, columns } => {
            let source = input
                .get_column_ids()
                .iter()
                .position(|&id| columns[index].1.as_column() == Some(id));
            source.is_none_or(|index| may_have_nulls(input, index, context))
        }
        Plan::Reference { id, .. } => context.relations.get(id).is_none_or(|relation| {
            relation.source.is_some() || relation.batch.columns[index].count_nulls() > 0
        }),
        Plan::At { input, .. } => may_have_nulls(input, index, context),
        _ => true,
    }
}

/// Whether `input` gives the same rows again after an abandoned attempt.
pub(crate) fn is_repeatable(input: Input<'_>) -> bool {
    let takes_any_rows =
        |operator: &Plan| matches!(operator, Plan::Sort { keys, .. } if keys.is_empty());
    !matches!(input, Input::Plan(plan) | Input::Nearest(plan, _) if plan.contains_operator(&takes_any_rows))
}

/// Returns all rows of `input`, unless they exceed the limits of an ordered operator's state.
pub(crate) fn collect_state<'a>(
    input: Input<'_>,
    filters: &[RuntimeFilter],
    context: &'a LocalContext,
) -> Attempt<(Batch, StateMemory<'a>)> {
    let (mut memory, mut chunks) = (StateMemory::new(context), Vec::new());
    let (mut row_count, mut byte_count, mut result) = (0, 0, Ok(()));
    let _ = input.stream_batches(context, filters, &mut |rows| {
        (row_count, byte_count) = (row_count + rows.row_count, byte_count + rows.estimate_bytes());
        chunks.push(rows);
        result = memory.reserve_state(row_count, byte_count);
        Ok(if result.is_ok() { Flow::Continue(()) } else { Flow::Break(()) })
    })?;
    result.map(|()| (Batch::concatenate(input.get_column_ids().len(), &chunks), memory))
}

/// Sorts a result of [`collect_state`]. The cursor has one batch for all times that are not NULL.
pub(crate) fn open_rows<'a>(
    (rows, memory): (Batch, StateMemory<'a>),
    time_index: usize,
) -> Attempt<BoxedCursor<'a>> {
    let nulls =
        rows.columns[time_index].nulls.clone().unwrap_or_else(|| vec![false; rows.row_count]);
    let timed_rows = rows.filter(&Vec::from_iter(nulls.iter().map(|is_null| !is_null)));
    let mut batches = vec![rows.filter(&nulls)];
    if !timed_rows.is_empty() {
        batches.push(sort_by_time(timed_rows, time_index)?);
    }
    batches.retain(|rows| !rows.is_empty());
    Ok(Box::new(CollectedRows { batches, _memory: memory }))
}

struct CollectedRows<'a> {
    /// In reverse order.
    batches: Vec<Batch>,
    _memory: StateMemory<'a>,
}

impl Cursor for CollectedRows<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        Ok(self.batches.pop())
    }
}

struct SortedRows<'a> {
    rows: &'a Batch,
    start: usize,
}

impl Cursor for SortedRows<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        let rows = self.start..self.rows.row_count.min(self.start + CHUNK_ROW_COUNT);
        self.start = rows.end;
        Ok((!rows.is_empty()).then(|| self.rows.slice(rows)))
    }
}

struct UnionCursor<'a> {
    /// The unfinished inputs, each with the last time that it has returned.
    branches: Vec<(BoxedCursor<'a>, i64)>,
    time_index: usize,
    merger: RunMerger<'a>,
}

impl Cursor for UnionCursor<'_> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        loop {
            if let Some(rows) = self.merger.take_released_rows() {
                return Ok(Some(rows));
            }
            let indexes = 0..self.branches.len();
            let Some(index) = indexes.min_by_key(|&index| self.branches[index].1) else {
                return Ok(None);
            };
            let is_only_input = self.branches.len() == 1 && self.merger.is_empty();
            let (cursor, last_time) = &mut self.branches[index];
            match cursor.read_rows()? {
                rows if is_only_input => return Ok(rows),
                Some(rows) => {
                    let times = get_times(&rows.columns[self.time_index])?;
                    *last_time = times.and_then(<[i64]>::last).copied().unwrap_or(i64::MAX);
                    self.merger.add_rows(rows, true)?;
                }
                None => drop(self.branches.swap_remove(index)),
            }
            match self.branches.iter().map(|branch| branch.1).min() {
                Some(time) => self.merger.release_until(time)?,
                None => self.merger.release_all()?,
            }
        }
    }
}

/// Applies `map` to each batch of `input`. It pushes at most a few rows for each input row.
pub(crate) fn map_rows<'a>(
    input: BoxedCursor<'a>,
    time_index: usize,
    map: impl FnMut(Batch, &mut Sink<'_>) -> cutwise_types::Result<Flow> + 'a,
) -> BoxedCursor<'a> {
    Box::new(MappedRows { input, map, time_index: Some(time_index), output: Vec::new() })
}

/// Replaces the values of `key` by their ids.
pub(crate) fn encode_rows(input: BoxedCursor<'_>, key: Option<EncodedKey>) -> BoxedCursor<'_> {
    let Some(key) = key else { return input };
    let map = move |rows, sink: &mut Sink<'_>| sink(key.encode_keys(rows));
    Box::new(MappedRows { input, map, time_index: None, output: Vec::new() })
}

/// Computes `outputs` from the `columns` of `input`.
pub(crate) fn project_rows<'a>(
    input: BoxedCursor<'a>,
    outputs: Vec<(ColumnId, Expr)>,
    columns: Vec<ColumnId>,
    context: &'a LocalContext,
) -> BoxedCursor<'a> {
    let map = move |rows: Batch, sink: &mut Sink<'_>| {
        evaluate_in_slices(&outputs, &columns, &rows, context, &mut |_, values| sink(values))
    };
    Box::new(MappedRows { input, map, time_index: None, output: Vec::new() })
}

struct MappedRows<'a, F> {
    input: BoxedCursor<'a>,
    map: F,
    /// Given if several results of one call may overlap in time.
    time_index: Option<usize>,
    /// In reverse order.
    output: Vec<Batch>,
}

impl<F: FnMut(Batch, &mut Sink<'_>) -> cutwise_types::Result<Flow>> Cursor for MappedRows<'_, F> {
    fn read_rows(&mut self) -> Attempt<Option<Batch>> {
        while self.output.is_empty() {
            let Some(rows) = self.input.read_rows()? else { return Ok(None) };
            let _ = (self.map)(rows, &mut |rows| {
                self.output.extend(Some(rows).filter(|rows| !rows.is_empty()));
                Ok(Flow::Continue(()))
            })?;
            if let (Some(time_index), [first, _, ..]) = (self.time_index, &self.output[..]) {
                let rows = Batch::concatenate(first.columns.len(), &self.output);
                let has_times = get_times(&rows.columns[time_index])?.is_some();
                self.output = vec![if has_times { sort_by_time(rows, time_index)? } else { rows }];
            }
            self.output.reverse();
        }
        Ok(self.output.pop())
    }
}

#[cfg(test)]
mod tests {
    use cutwise_expression::Function;
    use cutwise_types::DataType;

    use super::*;

    #[test]
    fn bucket_counts_ignore_repeated_samples_and_outliers() {
        let time = Expr::column(ColumnId(0), DataType::BigInt);
        let even_times = Vec::from_iter((0..128).map(|index| 1_000_000 * index));
        let repeated_times = [&even_times[..40], &even_times[39..]].concat();
        let outlying_times = [&[i64::MIN], &even_times[..], &[i64::MAX]].concat();
        for sample_times in [even_times.clone(), repeated_times, outlying_times] {
            let summary = OrderSummary { sample_times, ..OrderSummary::default() };
            for width in [1, 100, 40_000, 3_000_000] {
                let arguments = vec![time.clone(), Expr::bigint(width)];
                let bucket = Expr::call(Function::Divide, arguments, DataType::BigInt);
                let count = summary.count_buckets(&bucket, ColumnId(0)).unwrap();
                let expected = 128_000_000 / width as u64;
                assert!(count.abs_diff(expected) <= expected / 8, "{count} of width {width}");
            }
        }
    }
}

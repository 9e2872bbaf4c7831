//! Divides an aggregate into *slices*, which the idle cores of a node compute.
//!
//! A slice is the aggregate's whole plan over some rows of its largest scan. So each operator runs
//! as it does alone, and nothing is shared but the outputs. journal/design/parallel-aggregates.md has the
//! measurements.

use std::sync::Arc;

use cutwise_algebra::{Aggregate, Agreement, JoinKind, Plan, Window, WindowFunction, may_vary};
use cutwise_expression::{Expr, Function};
use cutwise_runtime::{count_idle_cores, run_tasks};
use cutwise_segment::{Part, TableSnapshot};
use cutwise_types::{Batch, DataType, Result, TableId};

use crate::aggregate::{Aggregation, Aggregator, create_partial_call, is_percentile};
use crate::execute::stream_unprofiled;
use crate::scan::{ScanPipeline, list_range_predicates};
use crate::stream::{Flow, Sink};
use crate::window::has_ordered_input;
use crate::{LocalContext, Reservation};

/// More slices than threads even out their different speeds. Slices that have the same groups would each
/// build and output all of those, so there is only one for each thread.
const TIME_SLICES_PER_THREAD: usize = 4;
/// Each slice evaluates the other inputs of its joins again, so it must be this many times larger.
const MIN_ROWS_PER_REPEATED_ROW: usize = 32;
/// The least query memory for each thread.
const THREAD_BYTES: usize = 256 << 20;

/// Receives rows with a reservation that covers them.
type SliceSink<'a> = dyn FnMut((Reservation, Batch)) -> Result<Flow> + 'a;

struct Slice {
    plan: Plan,
    /// Replaces a table that `plan` scans once.
    table: Option<(TableId, Arc<TableSnapshot>)>,
}

/// Returns `None`, and outputs nothing, if `aggregate` should run on this thread alone.
pub(crate) fn stream_in_slices(
    aggregate: &Aggregate,
    context: &LocalContext,
    sink: &mut Sink<'_>,
) -> Result<Option<Flow>> {
    let resources = &context.resources;
    let thread_count = resources.limits.thread_count.unwrap_or_else(|| {
        (1 + count_idle_cores()).min(resources.memory.get_limit_bytes() / THREAD_BYTES)
    });
    if thread_count < 2 {
        return Ok(None);
    }
    let slicer = Slicer { context, thread_count, repeated_row_count: 0 };
    if let Some(slices) = slicer.slice_by_time(aggregate) {
        return slicer.run_slices(slices, sink).map(Some);
    }
    if !aggregate.calls.iter().all(|(_, call)| call.is_mergeable()) {
        return slicer
            .slice_by_hash(aggregate)
            .map(|slices| slicer.run_slices(slices, sink))
            .transpose();
    }
    let Some(mut slices) = slicer.slice_rows(&aggregate.input, &aggregate.input) else {
        return Ok(None);
    };
    let calls =
        Vec::from_iter(aggregate.calls.iter().map(|(id, call)| (*id, create_partial_call(call))));
    for slice in &mut slices {
        let (input, group_by) = (std::mem::take(&mut slice.plan), aggregate.group_by.clone());
        let partial = Aggregate { input, group_by, calls: calls.clone(), is_optional: true };
        slice.plan = Plan::Aggregate(Box::new(partial));
    }
    let fields =
        Plan::default().aggregate(aggregate.group_by.clone(), aggregate.calls.clone()).get_fields();
    let functions = calls.iter().map(|(_, call)| call.function.get_merge_function());
    let merge = Aggregation::merge_partials(&fields, aggregate.group_by.len(), functions);
    let (mut merger, columns) = (Aggregator::new(&merge, context), slices[0].plan.get_column_ids());
    let _ = slicer.run_slices(slices, &mut |groups| {
        merger.add_chunk(&columns, &groups).map(Flow::Continue)
    })?;
    merger.finish(sink).map(Some)
}

#[derive(Clone, Copy)]
struct Slicer<'a> {
    context: &'a LocalContext,
    thread_count: usize,
    /// The rows that each slice reads beside its own.
    repeated_row_count: usize,
}

impl Slicer<'_> {
    fn run_slices(self, slices: Vec<Slice>, sink: &mut Sink<'_>) -> Result<Flow> {
        let (mut context, slice_count) = (self.context.clone(), slices.len());
        context.resources.limits = context.resources.limits.divide_among(self.thread_count);
        context.max_join_time =
            context.max_join_time.map(|time| time * self.thread_count as u32 / slice_count as u32);
        let run_slice = move |index: usize, emit: &mut SliceSink<'_>| {
            let (slice, mut context) = (&slices[index], context.clone());
            context.tables.extend(slice.table.clone());
            stream_unprofiled(&slice.plan, &context, &mut |rows| {
                emit((context.reserve_memory(rows.estimate_bytes())?, rows))
            })
        };
        run_tasks(slice_count, self.thread_count - 1, run_slice, &mut |(_reservation, rows)| {
            sink(rows)
        })
    }

    /// Returns slices whose outputs together are those of `plan`, which is a part of `root`.
    fn slice_rows(self, plan: &Plan, root: &Plan) -> Option<Vec<Slice>> {
        if let Some(pipeline) = ScanPipeline::from_plan(plan, self.context) {
            let table = plan.list_scans()[0].table;
            root.list_scans()
                .iter()
                .filter(|scan| scan.table == table)
                .nth(1)
                .is_none()
                .then_some(())?;
            let create_slice = |parts: Vec<&Part>| {
                let snapshot = TableSnapshot { parts: parts.into_iter().cloned().collect() };
                Slice { plan: plan.clone(), table: Some((table, Arc::new(snapshot))) }
            };
            return Some(self.divide_parts(&pipeline, 1)?.into_iter().map(create_slice).collect());
        }
        let (child_index, repeated_row_count) = match plan {
            Plan::Filter { .. } | Plan::Project { .. } => (0, 0),
            Plan::Aggregate(aggregate) if aggregate.is_optional => (0, 0),
            Plan::Aggregate(aggregate) => return self.slice_by_time(aggregate),
            Plan::Window(window) => return self.slice_window(window),
            Plan::Join(join) if join.kind != JoinKind::Full => {
                let row_counts = [
                    count_read_rows(&join.left, self.context)?,
                    count_read_rows(&join.right, self.context)?,
                ];
                let index =
                    usize::from(join.kind == JoinKind::Inner && row_counts[1] > row_counts[0]);
                if may_vary(plan.list_children()[1 - index], Agreement::IdenticalRows) {
                    return None;
                }
                (index, row_counts[1 - index])
            }
            _ => return None,
        };
        let slicer =
            Self { repeated_row_count: self.repeated_row_count + repeated_row_count, ..self };
        let mut slices = slicer.slice_rows(plan.list_children()[child_index], root)?;
        for slice in &mut slices {
            let mut parent = plan.clone();
            std::mem::swap(parent.list_children_mut()[child_index], &mut slice.plan);
            slice.plan = parent;
        }
        Some(slices)
    }

    /// Divides the groups by ranges of a key that ascends with the stored rows, as a time bucket does.
    fn slice_by_time(self, aggregate: &Aggregate) -> Option<Vec<Slice>> {
        let pipeline = ScanPipeline::from_plan(&aggregate.input, self.context)?;
        let ranges = self.divide_parts(&pipeline, TIME_SLICES_PER_THREAD)?;
        let predicates = aggregate.group_by.iter().find_map(|(_, key)| {
            list_range_predicates(
                key,
                ranges.iter().map(|parts| pipeline.find_greatest_value(key, parts)).collect(),
            )
        })?;
        Some(
            predicates.into_iter().map(|predicate| restrict_groups(aggregate, predicate)).collect(),
        )
    }

    /// Divides the groups by a hash. Each slice reads all rows, so there is only one for each thread.
    /// Returns `None` unless a call sorts its inputs, which costs far more than reading them.
    fn slice_by_hash(self, aggregate: &Aggregate) -> Option<Vec<Slice>> {
        if aggregate.calls.iter().all(|(_, call)| call.is_mergeable() || is_percentile(call)) {
            return None;
        }
        let keys = aggregate.group_by.iter().map(|(_, key)| key.clone()).collect();
        let predicates = self.list_hash_predicates(&aggregate.input, keys)?;
        Some(
            predicates.into_iter().map(|predicate| restrict_groups(aggregate, predicate)).collect(),
        )
    }

    /// Divides the partitions by a hash. A limited rank may read only the first rows of a scan, so ranks
    /// are not divided. Neither are offsets in time order, which cost less than the rows that each slice reads.
    fn slice_window(self, window: &Window) -> Option<Vec<Slice>> {
        use WindowFunction::{DenseRank, Lag, Lead, Rank, RowNumber};
        let mut functions = window.calls.iter().map(|(_, call)| &call.function);
        if functions.clone().any(|function| matches!(function, RowNumber | Rank | DenseRank))
            || functions.all(|function| matches!(function, Lag | Lead))
                && has_ordered_input(window, self.context)
        {
            return None;
        }
        let create_slice = |predicate| {
            let input = window.input.clone().filter(predicate);
            Slice { plan: Plan::Window(Box::new(Window { input, ..window.clone() })), table: None }
        };
        let predicates = self.list_hash_predicates(&window.input, window.partition_by.clone())?;
        Some(predicates.into_iter().map(create_slice).collect())
    }

    /// Returns a condition on `keys` for each thread, if `input` is a large scan. Each row satisfies one.
    fn list_hash_predicates(self, input: &Plan, mut keys: Vec<Expr>) -> Option<Vec<Expr>> {
        (!keys.is_empty()).then_some(())?;
        self.divide_parts(&ScanPipeline::from_plan(input, self.context)?, 1)?;
        keys.push(Expr::bigint(self.thread_count as i64));
        let bucket = Expr::call(Function::HashBucket, keys, DataType::BigInt);
        // The bucket is NULL if a key is.
        let bucket =
            Expr::call(Function::Coalesce, vec![bucket, Expr::bigint(0)], DataType::BigInt);
        let create_predicate =
            |index| Expr::predicate(Function::Equal, vec![bucket.clone(), Expr::bigint(index)]);
        Some((0..self.thread_count as i64).map(create_predicate).collect())
    }

    /// Returns at least two lists of consecutive parts, with about equally many rows.
    fn divide_parts(
        &self,
        pipeline: &ScanPipeline<'_>,
        slices_per_thread: usize,
    ) -> Option<Vec<Vec<&Part>>> {
        let parts = pipeline.list_candidate_parts(self.context).ok()?;
        let row_count: usize = parts.iter().map(|part| part.row_count()).sum();
        let limits = &self.context.resources.limits;
        let min_row_count =
            limits.slice_row_count.max(MIN_ROWS_PER_REPEATED_ROW * self.repeated_row_count);
        let slice_count = (row_count / min_row_count).min(slices_per_thread * self.thread_count);
        let (mut lists, mut first_row) = (vec![Vec::new(); slice_count.max(1)], 0);
        for part in parts.into_iter().filter(|part| part.row_count() > 0) {
            lists[(first_row + part.row_count() / 2) * slice_count / row_count].push(part);
            first_row += part.row_count();
        }
        lists.retain(|parts| !parts.is_empty());
        (lists.len() > 1).then_some(lists)
    }
}

/// Returns `None` if `plan` may produce far more rows than it reads.
pub(crate) fn count_read_rows(plan: &Plan, context: &LocalContext) -> Option<usize> {
    match plan {
        Plan::Scan(scan) => {
            context.tables.get(&scan.table).map(|table| table.count_live_rows() as usize)
        }
        Plan::Reference { id, .. } => Some(context.relations.get(id)?.row_count()),
        Plan::Values { rows, .. } => Some(rows.len()),
        Plan::Unnest { .. } | Plan::Recursive(_) => None,
        _ => plan.list_children().into_iter().map(|child| count_read_rows(child, context)).sum(),
    }
}

fn restrict_groups(aggregate: &Aggregate, predicate: Expr) -> Slice {
    let input = aggregate.input.clone().filter(predicate);
    Slice { plan: Plan::Aggregate(Box::new(Aggregate { input, ..aggregate.clone() })), table: None }
}

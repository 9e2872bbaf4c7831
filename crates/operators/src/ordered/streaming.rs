//! Tells the executor which pipelines are cheaper to run again than to hold.

use cutwise_algebra::{JoinKind, Plan};

use super::aggregate::find_ordered_key;
use crate::LocalContext;
use crate::scan::ScanPipeline;
use crate::stream::Input;
use crate::window::has_ordered_input;

/// Whether `operator` is an aggregate or a window that outputs rows while it reads its input.
pub fn streams_in_time_order(operator: &Plan, context: &LocalContext) -> bool {
    match operator {
        Plan::Aggregate(aggregate) => {
            find_ordered_key(aggregate, Input::Plan(&aggregate.input), context).is_some()
        }
        Plan::Window(window) => has_ordered_input(window, context),
        _ => false,
    }
}

/// Estimates the rows of `plan` from a sample of its scans. Returns zero where no such sample tells,
/// and for scans of under `min_row_count` rows.
pub fn estimate_streamed_row_count(plan: &Plan, min_row_count: u64, context: &LocalContext) -> u64 {
    let estimate = |input| estimate_streamed_row_count(input, min_row_count, context);
    if let Some(pipeline) = ScanPipeline::from_plan(plan, context) {
        let tables =
            plan.list_scans().into_iter().filter_map(|scan| context.tables.get(&scan.table));
        let is_large = tables.map(|table| table.count_live_rows()).sum::<u64>() >= min_row_count;
        return is_large.then(|| pipeline.sample_row_count(context).ok()).flatten().unwrap_or(0);
    }
    match plan {
        Plan::Project { input, .. } => estimate(input),
        Plan::UnionAll { inputs, .. } => inputs.iter().map(estimate).sum(),
        Plan::Window(window) => estimate(&window.input),
        Plan::Join(join)
            if matches!(join.kind, JoinKind::Left | JoinKind::Single | JoinKind::Mark(_)) =>
        {
            estimate(&join.left)
        }
        // The keys that other nodes share are few.
        Plan::Join(join)
            if join.kind == JoinKind::Anti && matches!(join.right, Plan::Reference { .. }) =>
        {
            estimate(&join.left) / 2
        }
        Plan::Aggregate(aggregate) => {
            find_ordered_key(aggregate, Input::Plan(&aggregate.input), context)
                .map_or(0, |key| key.group_count.min(estimate(&aggregate.input)))
        }
        _ => 0,
    }
}

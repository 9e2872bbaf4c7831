//! Rough row counts from the local fragments, by which a join chooses its build side.
//!
//! Fragment sizes differ by orders of magnitude between nodes, so each node chooses for itself.

use cutwise_algebra::Plan;

use crate::LocalContext;
use crate::scan::ScanPipeline;
use crate::stream::Input;

/// The assumed ratio of input rows to output rows of a filter.
const FILTER_REDUCTION: u64 = 4;
/// The assumed ratio of input rows to groups.
const GROUP_REDUCTION: u64 = 8;

/// Below this size of the smaller side, a wrong choice costs less than sampling.
const MIN_SAMPLED_ROW_COUNT: u64 = 1 << 16;

pub(super) fn estimate_row_counts(inputs: [Input<'_>; 2], context: &LocalContext) -> [u64; 2] {
    let guesses = inputs.map(|input| estimate_row_count(input, false, context));
    if guesses[0].min(guesses[1]) < MIN_SAMPLED_ROW_COUNT {
        return guesses;
    }
    inputs.map(|input| estimate_row_count(input, true, context))
}

pub(crate) fn estimate_row_count(
    input: Input<'_>,
    samples_scans: bool,
    context: &LocalContext,
) -> u64 {
    let plan = match input {
        Input::Computed(relation) => return relation.row_count() as u64,
        Input::Partition { store, index, .. } => return store.get_row_counts()[index] as u64,
        Input::Plan(plan) | Input::Nearest(plan, _) => plan,
    };
    if samples_scans
        && matches!(plan, Plan::Filter { .. })
        && let Some(pipeline) = ScanPipeline::from_plan(plan, context)
        && let Ok(row_count) = pipeline.sample_row_count(context)
    {
        return row_count;
    }
    let children = plan.list_children().into_iter();
    let counts: Vec<u64> = children
        .map(|child| estimate_row_count(Input::Plan(child), samples_scans, context))
        .collect();
    match plan {
        Plan::Scan(scan) if scan.homes.contains(context.rank) => {
            context.tables.get(&scan.table).map_or(0, |snapshot| snapshot.count_live_rows())
        }
        Plan::Values { rows, .. } => rows.len() as u64,
        Plan::Reference { id, .. } => {
            context.relations.get(id).map_or(0, |relation| relation.row_count() as u64)
        }
        Plan::Filter { .. } => counts[0].div_ceil(FILTER_REDUCTION),
        Plan::Aggregate(aggregate) if aggregate.group_by.is_empty() => 1,
        Plan::Aggregate(_) => counts[0].div_ceil(GROUP_REDUCTION),
        Plan::Sort { limit: Some(limit), .. } => counts[0].min(*limit),
        Plan::Join(join) if !join.kind.outputs_right_columns() => counts[0],
        Plan::Join(join) if join.keys.is_empty() => counts[0].saturating_mul(counts[1].max(1)),
        Plan::Join(_) => counts[0].max(counts[1]),
        Plan::At { nodes, .. } if !nodes.contains(context.rank) => 0,
        _ => counts.into_iter().fold(0, u64::saturating_add),
    }
}

//! Rough row counts from the local fragments, by which a join chooses its build side.
//!
//! Fragment sizes differ by orders of magnitude between nodes, so each node chooses for itself.

use cutwise_algebra::Plan;

use crate::LocalContext;
use crate::stream::Input;

/// The assumed ratio of input rows to output rows of a filter.
const FILTER_REDUCTION: u64 = 4;
/// The assumed ratio of input rows to groups.
const GROUP_REDUCTION: u64 = 8;

pub(super) fn estimate_row_count(input: Input<'_>, context: &LocalContext) -> u64 {
    let plan = match input {
        Input::Computed(relation) => return relation.row_count() as u64,
        Input::Plan(plan) => plan,
    };
    let children = plan.list_children().into_iter();
    let counts: Vec<u64> =
        children.map(|child| estimate_row_count(Input::Plan(child), context)).collect();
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

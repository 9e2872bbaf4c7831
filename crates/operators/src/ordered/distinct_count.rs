//! Rough numbers of distinct values, from the sketches of the local segments.

use cutwise_algebra::Plan;
use cutwise_expression::{ColumnId, Expr};
use cutwise_segment::DistinctSketch;

use crate::LocalContext;
use crate::scan::ScanPipeline;
use crate::stream::CHUNK_ROW_COUNT;

/// Assumes that the columns of `exprs`, which are over the output of `plan`, are independent.
pub(super) fn estimate_distinct_count<'a>(
    plan: &Plan,
    exprs: impl IntoIterator<Item = &'a Expr>,
    context: &LocalContext,
) -> u64 {
    let columns =
        std::collections::BTreeSet::from_iter(exprs.into_iter().flat_map(Expr::get_columns));
    let counts =
        columns.into_iter().map(|id| estimate_column(plan, id, context).unwrap_or(u64::MAX));
    counts.fold(1, |product, count| product.saturating_mul(count.max(1)))
}

fn estimate_column(plan: &Plan, id: ColumnId, context: &LocalContext) -> Option<u64> {
    let estimate_output = |input: &Plan, outputs: &[(ColumnId, Expr)]| {
        let (_, expr) = outputs.iter().find(|output| output.0 == id)?;
        Some(estimate_distinct_count(input, [expr], context))
    };
    let index = plan.get_column_ids().iter().position(|&other| other == id)?;
    match plan {
        Plan::Scan(_) => {
            ScanPipeline::from_plan(plan, context)?.estimate_distinct_count(index, context)
        }
        Plan::Project { input, columns } => estimate_output(input, columns),
        Plan::Aggregate(aggregate) => estimate_output(&aggregate.input, &aggregate.group_by),
        Plan::UnionAll { inputs, .. } => (inputs.iter())
            .filter_map(|input| estimate_column(input, input.get_column_ids()[index], context))
            .filter(|&count| count < u64::MAX)
            .max(),
        Plan::Reference { id, .. } => {
            let column = context.relations.get(id)?.batch.columns.get(index)?;
            let sample = column.slice(0..column.len().min(CHUNK_ROW_COUNT));
            (!sample.is_empty()).then(|| DistinctSketch::from_column(&sample).estimate_count())
        }
        _ => plan.list_children().into_iter().find_map(|child| estimate_column(child, id, context)),
    }
}

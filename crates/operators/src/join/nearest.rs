//! As-of joins: a join on an inequality, whose consumer reads only each row's nearest matches.

use cutwise_algebra::{Plan, Ranking};
use cutwise_types::Result;

use super::{HashJoin, Side, estimate_row_counts};
use crate::LocalContext;
use crate::execute::stream_batches;
use crate::runtime_filter::RuntimeFilter;
use crate::stream::{Flow, Input, Sink};

/// Returns an input that may lack rows which `ranking` ignores.
pub(crate) fn select_nearest<'a>(input: Input<'a>, ranking: Option<&'a Ranking>) -> Input<'a> {
    match (input, ranking) {
        (Input::Plan(plan), Some(ranking)) if is_as_of_join(plan, ranking) => {
            Input::Nearest(plan, ranking)
        }
        _ => input,
    }
}

fn is_as_of_join(plan: &Plan, ranking: &Ranking) -> bool {
    match plan {
        Plan::Project { input, columns } => {
            is_as_of_join(input, &ranking.inline_projection(columns))
        }
        Plan::Join(join) => ranking.find_ranked_side(join, &join.right.get_column_ids()).is_some(),
        _ => false,
    }
}

/// Pushes the rows of an [`Input::Nearest`] into `sink`.
pub(crate) fn stream_nearest(
    plan: &Plan,
    ranking: &Ranking,
    context: &LocalContext,
    filters: &[RuntimeFilter],
    sink: &mut Sink<'_>,
) -> Result<Flow> {
    let join = match plan {
        Plan::Project { input, columns } => {
            let inputs = [Input::Nearest(input, &ranking.inline_projection(columns))];
            return stream_batches(plan, &inputs, context, filters, sink);
        }
        Plan::Join(join) => join,
        _ => unreachable!("select_nearest accepts only projections of a join"),
    };
    let inputs = [&join.left, &join.right].map(Input::Plan);
    let columns = &inputs.map(Input::get_column_ids);
    let side = ranking
        .find_ranked_side(join, &columns[1])
        .map(|is_right| if is_right { Side::Right } else { Side::Left });
    let hash_join = HashJoin { join, columns, context, depth: 0, nearest: side.zip(Some(ranking)) };
    hash_join.join_inputs(inputs, estimate_row_counts(inputs, context), filters, sink)
}

//! Prices a join whose consumer reads only each row's nearest matches, as the executor runs it.

use std::rc::Rc;

use cutwise_algebra::{Plan, Ranking};

use crate::alternative::PlanAlternative;
use crate::planner::Planner;

/// Returns `input` with the rows and the cost that it has below `ranking`.
pub fn limit_matches(
    planner: &Planner,
    input: &Rc<PlanAlternative>,
    ranking: Option<&Ranking>,
) -> Rc<PlanAlternative> {
    ranking
        .and_then(|ranking| derive_limited(planner, input, ranking))
        .unwrap_or_else(|| input.clone())
}

fn derive_limited(
    planner: &Planner,
    input: &PlanAlternative,
    ranking: &Ranking,
) -> Option<Rc<PlanAlternative>> {
    let (inputs, mut limited) = match (&input.operator, &input.inputs[..]) {
        (Plan::Project { columns, .. }, [rows]) => {
            let rows = derive_limited(planner, rows, &ranking.inline_projection(columns))?;
            (vec![rows.clone()], planner.derive_alternative(input.operator.clone(), &rows))
        }
        (Plan::Join(join), [left, right]) => {
            let right_columns =
                Vec::from_iter(right.profile.columns.iter().map(|column| column.field.id));
            let probe = if ranking.find_ranked_side(join, &right_columns)? { left } else { right };
            let mut profile = input.profile.clone();
            profile.row_count =
                profile.row_count.min(probe.profile.row_count * ranking.row_count as f64);
            profile.limit_distinct_counts();
            (input.inputs.clone(), planner.create_join_alternative(join, left, right, profile))
        }
        _ => return None,
    };
    limited.profile.known_row_count = 0.0;
    let PlanAlternative { profile, cost, .. } = limited;
    Some(Rc::new(PlanAlternative { inputs, profile, cost, ..input.clone() }))
}

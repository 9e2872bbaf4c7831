//! Copies to a holder only the rows that are within reach of its times, for a join on a key and on
//! equal times or a band.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, RangeCondition};
use cutwise_expression::{Expr, Function};

use super::{KeyedRows, OVERLAP_SHARE, compare, find_time, is_promising_time, substitute_time};
use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::planner::Planner;
use crate::strategies::join_placement::{create_join, has_large_message};

/// A condition of the join: `value`, over the right input, is at most or at least `bound`, a
/// nondecreasing function of the left column `time`.
struct Limit<'a> {
    value: &'a Expr,
    bound: &'a Expr,
    time: Expr,
    is_upper_bound: bool,
}

/// Lists the ways to copy the rows of `right` to the nodes where `left` may have a match in time.
pub fn deliver_overlapping_rows(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    if !planner.has_search_budget() || !right.nodes.is_subset(&left.nodes) {
        return Vec::new();
    }
    let limits = list_limits(planner, join, left, right);
    let deliver = |key: &JoinKey| {
        let find_limit = |is_upper_bound| {
            limits
                .iter()
                .find(|limit| limit.is_upper_bound == is_upper_bound && *limit.bound != key.left)
        };
        let (lower, upper) = (find_limit(false)?, find_limit(true)?);
        has_large_message(planner, right).then_some(())?;
        let left = KeyedRows::new(planner, left, &key.left)?;
        let right = KeyedRows::new(planner, right, &key.right)?;
        let (ranges, [range_key, first_time, last_time]) =
            left.send_ranges([&lower.time, &upper.time], &right)?;
        let conjuncts = [
            compare(
                lower.value,
                Function::GreaterOrEqual,
                &substitute_time(lower.bound, &first_time),
            ),
            compare(upper.value, Function::LessOrEqual, &substitute_time(upper.bound, &last_time)),
        ];
        let keys = vec![JoinKey { left: right.key.clone(), right: range_key, nulls_equal: false }];
        let semijoin = create_join(JoinKind::Semi, keys, Some(Expr::join_conjuncts(conjuncts)));
        let reachable_rows = right.join_shared_rows(&semijoin, &ranges, &left, OVERLAP_SHARE)?;
        let foreign_rows = right.send_rows(&reachable_rows, &right.key, &left)?;
        let mut profile = right.rows.profile.clone();
        profile.clear_placement();
        Some(planner.unite_parts(
            vec![right.rows.clone(), foreign_rows],
            profile,
            right.rows.lineage,
        ))
    };
    join.keys.iter().filter(|key| !key.nulls_equal).filter_map(deliver).collect()
}

fn list_limits<'a>(
    planner: &Planner,
    join: &'a Join,
    left: &PlanAlternative,
    right: &PlanAlternative,
) -> Vec<Limit<'a>> {
    let equalities = join.keys.iter().filter(|key| !key.nulls_equal).flat_map(|key| {
        [false, true].map(|is_upper_bound| (&key.right, &key.left, is_upper_bound))
    });
    let is_right_column = |id| right.profile.find_column(id).is_some();
    let inequalities = (join.residual.iter())
        .flat_map(|residual| RangeCondition::list_conditions(residual, &is_right_column))
        .filter(RangeCondition::rejects_nulls)
        .map(|condition| (condition.value, condition.bound, condition.is_upper_bound));
    let limits = equalities.chain(inequalities).filter_map(|(value, bound, is_upper_bound)| {
        let time = find_time(left, bound).filter(|time| is_promising_time(planner, time))?;
        // Only such a value is computed for rows that another conjunct may have excluded.
        let is_safe = find_time(right, value).is_some() && value.get_type() == bound.get_type();
        is_safe.then_some(Limit { value, bound, time, is_upper_bound })
    });
    limits.collect()
}

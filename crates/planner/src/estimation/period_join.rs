//! The selectivity of a join condition that puts a value of one input in a period of the other.

use cutwise_algebra::{Join, RangeCondition};
use cutwise_expression::Expr;

use crate::estimation::join_estimate::KeyMatch;
use crate::estimation::profile::Profile;

/// Returns the share of a key's pairs that are within the period, and `join` without the two
/// conjuncts that test it.
pub fn estimate_period(
    join: &Join,
    inputs: [&Profile; 2],
    key_match: &KeyMatch,
) -> Option<(f64, Join)> {
    let residual = join.residual.as_ref()?;
    (0..2).find_map(|side| {
        let periods = inputs[side];
        let conditions =
            RangeCondition::list_conditions(residual, &|id| periods.find_column(id).is_some());
        let (start, end) =
            itertools::iproduct!(&conditions, &conditions).find(|(start, end)| {
                start.is_upper_bound && !end.is_upper_bound && start.bound == end.bound
            })?;
        // The first period is probably a short one, and the last a long one.
        let estimate_coverage = || {
            let [starts, ends] = [start, end].map(|bound| periods.estimate_expr(bound.value));
            let ((first_start, last_start), (first_end, last_end)) = (starts.range?, ends.range?);
            let values = inputs[1 - side].estimate_expr(start.bound);
            let span =
                (values.range.map_or(0.0, |(low, high)| high - low)).max(last_start - first_start);
            // A remote end stands for an open period.
            let length = (last_end - last_start <= span)
                .then(|| (first_end - first_start).midpoint(last_end - last_start))?;
            let closed_count = f64::from(!start.is_strict) + f64::from(!end.is_strict);
            Some(length / span + (closed_count - 1.0) / values.domain_size)
                .filter(|&share| share > 0.0)
        };
        let [start_source, end_source] =
            [start, end].map(|bound| periods.find_determinants(bound.value).source);
        let is_band = start.value.get_columns() == end.value.get_columns()
            || start_source.is_some() && start_source == end_source;
        // The stored periods of a key usually leave no gap.
        // A frequent key has more periods, and not more matches for each value.
        let consecutive_share =
            key_match.key_counts[side].total / periods.row_count / key_match.skew_factor;
        let share = match estimate_coverage() {
            Some(share) if is_band => share,
            share => share.unwrap_or(0.0).max(consecutive_share),
        };
        // Correlated times match more often than independent ones.
        let factors =
            [periods.estimate_expr(start.value), inputs[1 - side].estimate_expr(start.bound)];
        let share = share * f64::from(factors[0].match_factor.max(factors[1].match_factor));
        let mut conjuncts = residual.clone().split_conjuncts();
        conjuncts.retain(|conjunct| conjunct != start.conjunct && conjunct != end.conjunct);
        let residual = (!conjuncts.is_empty()).then(|| Expr::join_conjuncts(conjuncts));
        Some((share.min(1.0), Join { residual, ..join.clone() }))
    })
}

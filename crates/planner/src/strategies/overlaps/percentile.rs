//! Computes percentiles by key. A group that one node has is final. The holders of any other exchange
//! their own percentiles, which enclose the true one, and then only the values between those.

use std::rc::Rc;

use cutwise_algebra::{Aggregate, AggregateCall, AggregateFunction, JoinKind, Plan, SortKey};
use cutwise_expression::{Expr, Function};
use cutwise_types::{DataType, Value};
use itertools::Itertools;

use super::{
    KeyedRows, aggregate_rows, compare, create_extremum, create_key_join, list_columns,
    select_rows, unite_groups,
};
use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::planner::Planner;
use crate::strategies::aggregate::HistogramStages;
use crate::strategies::percentile::{
    RangedRows, append_column, clamp_value, join_ranges, list_all_fractions,
};

/// A holder with fewer values in a group reports their least and greatest.
const MIN_SELECTED_COUNT: i64 = 128;
/// The same in tests, whose groups are small.
const FORCED_MIN_SELECTED_COUNT: i64 = 4;
/// A holder's bounds are at least this many values away from its own percentile. One covers the
/// interpolation and the rounding of a position, and the rest the rounding of its fraction.
const POSITION_MARGIN: f64 = 1.5;
/// The assumed share of a group's distinct values that are between the bounds.
const ENCLOSED_SHARE: f64 = 0.1;

/// Lists the ways to compute `aggregate` over `input`. Its holistic calls are percentiles of `value`.
/// `build_stages` divides it into a histogram of another value, and the rest.
pub fn select_among_holders(
    planner: &Planner,
    aggregate: &Aggregate,
    input: &Rc<PlanAlternative>,
    value: &Expr,
    build_stages: impl Fn(&Expr) -> HistogramStages,
) -> PlanAlternatives {
    let calls = aggregate.calls.iter().map(|(_, call)| call);
    let Some(fractions) = list_all_fractions(calls.filter(|call| !call.is_mergeable())) else {
        return Vec::new();
    };
    let keys = aggregate.group_by.iter().map(|(_, key)| key.clone()).collect_vec();
    let select = |rows: &KeyedRows| {
        let foreign_groups = rows.send_summaries(&keys, Vec::new(), rows)?;
        let shared_rows = rows.hold_shared_rows(&keys, &foreign_groups)?;
        let bounds = exchange_bounds(rows, &shared_rows, &keys, value, &fractions)?;
        let RangedRows { rows: ranged_rows, ranges } =
            join_ranges(planner, &shared_rows, &keys, &bounds);
        let value_count = shared_rows.profile.estimate_expr(value).distinct_count;
        let value_count = value_count.min(shared_rows.profile.row_count / bounds.profile.row_count);
        let enclosed_share = (ENCLOSED_SHARE * fractions.len() as f64).min(1.0);
        let (clamped_rows, clamped) = append_column(
            planner,
            &ranged_rows,
            clamp_value(value, &ranges),
            enclosed_share * value_count,
        );
        let stages = build_stages(&clamped.to_expr());
        let histogram =
            planner.aggregate_partially(&clamped_rows, stages.inner_keys, stages.inner_calls);
        let key_index = keys.iter().position(|key| *key == rows.key)?;
        let histogram = rows.merge_shared_groups(&histogram, key_index)?;
        let operator =
            Plan::default().aggregate(aggregate.group_by.clone(), aggregate.calls.clone());
        let groups = planner.apply_operator(operator, &rows.rows);
        let group_keys = &list_columns(&groups)[..keys.len()];
        let anti_join = create_key_join(JoinKind::Anti, group_keys, &foreign_groups, None);
        let private_groups = select_rows(planner, &anti_join, &groups, &foreign_groups, 1.0);
        let selection = Plan::default().aggregate(stages.outer_keys, stages.outer_calls);
        let shared_groups =
            planner.apply_project(&planner.apply_operator(selection, &histogram), stages.results);
        let parts = [private_groups, shared_groups];
        Some(unite_groups(planner, &groups, &aggregate.group_by, parts))
    };
    KeyedRows::list_for_keys(planner, input, &keys).iter().filter_map(select).collect()
}

/// Returns, on each holder of a group, its keys and a least and a greatest value for each fraction.
/// Fewer than that fraction of each holder's values are below the least, and so of all values.
fn exchange_bounds(
    rows: &KeyedRows,
    shared_rows: &Rc<PlanAlternative>,
    keys: &[Expr],
    value: &Expr,
    fractions: &[f64],
) -> Option<Rc<PlanAlternative>> {
    let (planner, data_type) = (rows.planner, value.get_type());
    let min_count = match planner.policy.forces_multi_round_strategies() {
        true => FORCED_MIN_SELECTED_COUNT,
        false => MIN_SELECTED_COUNT,
    };
    let margin = POSITION_MARGIN / min_count as f64;
    let create_percentile = |fraction: f64| AggregateCall {
        order_by: vec![SortKey::ascending(value.clone())],
        ..AggregateCall::new(
            AggregateFunction::PercentileDisc,
            vec![Expr::literal(Value::Float(fraction.clamp(0.0, 1.0)), DataType::Double)],
            data_type.clone(),
        )
    };
    let mut calls = vec![
        AggregateCall::new(AggregateFunction::Count, vec![value.clone()], DataType::BigInt),
        create_extremum(false, value.clone()),
        create_extremum(true, value.clone()),
    ];
    calls.extend(
        fractions
            .iter()
            .flat_map(|fraction| [fraction - margin, fraction + margin])
            .map(create_percentile),
    );
    let groups = aggregate_rows(planner, shared_rows, keys, calls);
    let mut columns = list_columns(&groups);
    let percentiles = columns.split_off(keys.len() + 3);
    let [count, least, greatest] = <[Expr; 3]>::try_from(columns.split_off(keys.len())).ok()?;
    let is_large = compare(&count, Function::GreaterOrEqual, &Expr::bigint(min_count));
    columns.extend(percentiles.into_iter().zip([least, greatest].into_iter().cycle()).map(
        |(percentile, extremum)| {
            Expr::call(
                Function::Case,
                vec![is_large.clone(), percentile, extremum],
                data_type.clone(),
            )
        },
    ));
    let columns = columns
        .into_iter()
        .map(|column| (planner.allocate_field(column.get_type().clone()).id, column));
    let own_bounds =
        planner.create_shared_value(&planner.apply_project(&groups, columns.collect()));
    let mut columns = list_columns(&own_bounds);
    let key = &columns[keys.iter().position(|key| *key == rows.key)?];
    let foreign_bounds = rows.send_rows(&own_bounds, key, rows)?;
    let mut profile = own_bounds.profile.clone();
    profile.clear_placement();
    let lineage = own_bounds.lineage;
    let all_bounds = planner.unite_parts(vec![own_bounds, foreign_bounds], profile, lineage);
    let bounds = columns.split_off(keys.len()).into_iter().zip([false, true].into_iter().cycle());
    let calls = bounds.map(|(bound, is_greatest)| create_extremum(is_greatest, bound));
    Some(aggregate_rows(planner, &all_bounds, &columns, calls.collect()))
}

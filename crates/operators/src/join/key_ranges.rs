//! Lets the probe side's scan skip blocks, if each of a few build rows has a key and a range of times.

use cutwise_algebra::{Join, Plan, RangeCondition};
use cutwise_expression::{ColumnId, Expr, Function};
use cutwise_types::{Batch, Result};

use super::{HashJoin, Side};
use crate::LocalContext;
use crate::relation::evaluate_all;
use crate::scan::{MAX_KEY_COUNT, ScanPipeline};
use crate::stream::Input;

/// A scan keeps few rows if it has this many keys for each build row.
const MIN_KEYS_PER_RANGE: u64 = 16;

/// Returns a lower and an upper bound that `residual` sets on one value of the probe side, unless that is NULL.
fn find_range<'a>(
    residual: &'a Expr,
    probe_columns: &[ColumnId],
) -> Option<(RangeCondition<'a>, RangeCondition<'a>)> {
    let (comparisons, nullable_value) = match residual.as_call() {
        Some((Function::Or, [test, comparisons]))
            if let Some((Function::IsNull, [value])) = test.as_call() =>
        {
            (comparisons, Some(value))
        }
        _ => (residual, None),
    };
    let mut conditions =
        RangeCondition::list_conditions(comparisons, &|id| probe_columns.contains(&id));
    conditions.retain(|condition| {
        condition.rejects_nulls()
            && condition.value.get_type() == condition.bound.get_type()
            && nullable_value.is_none_or(|value| value == condition.value)
    });
    let mut lowers = conditions.iter().filter(|lower| !lower.is_upper_bound);
    lowers.find_map(|lower| {
        Some((
            *lower,
            *conditions.iter().find(|upper| upper.is_upper_bound && upper.value == lower.value)?,
        ))
    })
}

/// Whether `join` keeps so few rows of the scan `probe_plan`, and may skip so many blocks, that their time
/// order is not worth keeping. The other side has `build_count` rows.
pub(super) fn searches_few_ranges(
    join: &Join,
    probe_side: Side,
    probe_plan: &Plan,
    build_count: u64,
    context: &LocalContext,
) -> bool {
    let columns = probe_plan.get_column_ids();
    let count_keys = |key: &Expr| {
        let index = columns.iter().position(|&id| key.as_column() == Some(id))?;
        ScanPipeline::from_plan(probe_plan, context)?.estimate_distinct_count(index, context)
    };
    !probe_side.is_preserved(join.kind)
        && build_count <= MAX_KEY_COUNT as u64
        && join.residual.as_ref().is_some_and(|residual| find_range(residual, &columns).is_some())
        && probe_side
            .list_keys(&join.keys)
            .filter_map(count_keys)
            .any(|count| count >= MIN_KEYS_PER_RANGE * build_count)
}

impl HashJoin<'_> {
    /// Returns a context for `probe_input` in which it lacks some rows that have no match.
    pub(super) fn restrict_probe_scan(
        self,
        probe_side: Side,
        probe_input: Input<'_>,
        build_rows: &Batch,
        build_keys: &Batch,
    ) -> Result<Option<LocalContext>> {
        let Self { join, columns, context, .. } = self;
        let is_useful =
            !probe_side.is_preserved(join.kind) && build_rows.row_count <= MAX_KEY_COUNT;
        let (Input::Plan(plan), Some(residual), true) = (probe_input, &join.residual, is_useful)
        else {
            return Ok(None);
        };
        let range = find_range(residual, &columns[probe_side as usize]);
        let mut keys = probe_side.list_keys(&join.keys).zip(&build_keys.columns).zip(&join.keys);
        let is_usable = |key: &Expr| key.get_type().is_integer() || key.get_type().is_text();
        let key = keys.find(|((key, values), pair)| {
            is_usable(key) && (!pair.nulls_equal || values.nulls.is_none())
        });
        let (Some((lower, upper)), Some(((key, values), _)), Some(pipeline)) =
            (range, key, ScanPipeline::from_plan(plan, context))
        else {
            return Ok(None);
        };
        // The join evaluates a bound only for pairs.
        let Ok(bounds) = evaluate_all(
            [lower.bound, upper.bound],
            &columns[probe_side.get_opposite() as usize],
            build_rows,
        ) else {
            return Ok(None);
        };
        let get_range = |row| {
            bounds.columns[0]
                .get_value(row)
                .as_integer()
                .zip(bounds.columns[1].get_value(row).as_integer())
                .map(Into::into)
        };
        pipeline.restrict_to_ranges(
            [key, lower.value],
            values,
            &Vec::from_iter((0..bounds.row_count).map(get_range)),
            context,
        )
    }
}

//! Merges only those groups of a key whose time is within the range of another holder.

use std::rc::Rc;

use cutwise_algebra::{Aggregate, Combine, JoinKind, Plan, has_distinguishable_equal_values};
use cutwise_expression::{Expr, Function};
use itertools::Itertools;

use super::{
    KeyedRows, OVERLAP_SHARE, create_key_join, find_time, is_promising_time, select_rows,
    substitute_time, test_range, unite_groups,
};
use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::planner::Planner;
use crate::strategies::join_placement::has_large_message;

/// Lists the ways to merge a `partial` aggregate by a key and a time. A group that two nodes have is
/// within the ranges of both, so all others are final.
pub fn merge_overlapping_groups(
    planner: &Planner,
    partial: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let (Plan::Aggregate(aggregate), [rows], Combine::Merge { key_count, .. }) =
        (&partial.operator, &partial.inputs[..], &partial.combine)
    else {
        return Vec::new();
    };
    let has_plain_keys =
        !aggregate.group_by.iter().any(|(_, key)| has_distinguishable_equal_values(key.get_type()));
    if *key_count != aggregate.group_by.len()
        || !has_plain_keys
        || partial.is_partitioned_by(&partial.list_merge_keys())
        || !has_large_message(planner, partial)
    {
        return Vec::new();
    }
    let merge = |[key_index, time_index]: [usize; 2]| {
        let bucket = &aggregate.group_by[time_index].1;
        let time = find_time(rows, bucket).filter(|time| is_promising_time(planner, time))?;
        let rows = KeyedRows::new(planner, rows, &aggregate.group_by[key_index].1)?;
        merge_groups(&rows, partial, aggregate, [key_index, time_index], &time)
    };
    let pairs = (0..*key_count).permutations(2).map(|pair| [pair[0], pair[1]]);
    pairs.filter_map(merge).collect()
}

/// The group key `time_index` is a function of the column `time`.
fn merge_groups(
    rows: &KeyedRows,
    partial: &PlanAlternative,
    Aggregate { group_by, calls, .. }: &Aggregate,
    [key_index, time_index]: [usize; 2],
    time: &Expr,
) -> Option<Rc<PlanAlternative>> {
    let (planner, bucket) = (rows.planner, &group_by[time_index].1);
    let (ranges, [_, first_time, last_time]) = rows.send_ranges([time, time], rows)?;
    let [first_bucket, last_bucket] =
        [first_time, last_time].map(|time| substitute_time(bucket, &time));
    let create_join = |kind, key: &Expr, bucket: &Expr| {
        let overlaps = Expr::join_disjuncts([
            Expr::predicate(Function::IsNull, vec![bucket.clone()]),
            test_range(bucket, &first_bucket, &last_bucket),
        ]);
        create_key_join(kind, std::slice::from_ref(key), &ranges, Some(overlaps))
    };
    let aggregate_rows = |rows| planner.aggregate_partially(rows, group_by.clone(), calls.clone());
    let semijoin = create_join(JoinKind::Semi, &rows.key, bucket);
    let overlapping_rows = rows.join_shared_rows(&semijoin, &ranges, rows, OVERLAP_SHARE)?;
    let keys = partial.list_merge_keys();
    let merged_groups = rows.merge_shared_groups(&aggregate_rows(&overlapping_rows), key_index)?;
    let anti_join = create_join(JoinKind::Anti, &keys[key_index], &keys[time_index]);
    let final_groups = select_rows(planner, &anti_join, &aggregate_rows(&rows.rows), &ranges, 1.0);
    Some(unite_groups(planner, partial, group_by, [final_groups, merged_groups]))
}

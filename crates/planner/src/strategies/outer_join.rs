//! Outer, semi and anti joins in which the rows of the right input stay on their nodes.
//!
//! No single node knows that a left row has no match. So each strategy finds the matches first, and
//! returns their keys to the left input, where an anti join gives the unmatched rows.

use std::collections::BTreeSet;
use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, has_distinguishable_equal_values};
use cutwise_expression::Expr;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::estimation::profile::{Origin, Profile};
use crate::planner::Planner;
use crate::strategies::holder_exchange::send_to_owners;
use crate::strategies::join_placement::{
    create_join, deliver_matches, has_large_message, join_at_left, swap_sides,
};
use crate::strategies::key_filter::prepare_semijoin;
use crate::strategies::partitioning::{Partitioner, join_in_partitions};
use crate::strategies::period_join::join_by_periods;

pub fn should_keep_in_place(planner: &Planner, input: &PlanAlternative) -> bool {
    planner.options.placement_search
        && planner.has_search_budget()
        && input.nodes.len() > 1
        && has_large_message(planner, input)
}

/// Lists the joins in which only the left rows move, for a `join` that is not inner.
pub fn join_at_right(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    if join.kind == JoinKind::Full {
        return join_full_in_place(planner, join, left, right);
    }
    if join.kind == JoinKind::Inner || !should_keep_in_place(planner, right) {
        return Vec::new();
    }
    let relocated = join.keys.iter().filter_map(|key| relocate_rows(planner, left, right, key));
    let mut alternatives: PlanAlternatives =
        relocated.flat_map(|left| join_in_partitions(planner, join, &left, right)).collect();
    // Without a residual, a key filter on the right input has the same effect for an existence test.
    if join.kind == JoinKind::Left || !join.kind.outputs_right_columns() && join.residual.is_some()
    {
        let keys = list_condition_keys(join, &left.profile);
        if let Some(keys) = keys {
            alternatives.extend(join_with_shuffled_copies(
                planner,
                join,
                keys.clone(),
                left,
                right,
            ));
            alternatives.push(join_with_copies(planner, join, keys, left, right));
        }
    }
    alternatives
}

/// Moves each row of `left` to one node on which `right` has its key. The other rows stay, so the
/// result is partitioned by `key.left` only if `left` is on one node. Otherwise returns `None`.
pub fn relocate_rows(
    planner: &Planner,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
    key: &JoinKey,
) -> Option<Rc<PlanAlternative>> {
    let (left_column, column) = (key.left.as_column()?, key.right.as_column()?);
    let origin = right.profile.get_origin(&key.right);
    if key.nulls_equal
        || left.nodes.len() > 1
        || !matches!(origin, Origin::Stored { .. })
        || !should_keep_in_place(planner, right)
    {
        return None;
    }
    let (semijoin, key_set) = prepare_semijoin(planner, vec![key.clone()], right);
    let owned_keys = send_to_owners(planner, &key_set, &key_set.list_merge_keys()).pop()?;
    let left = &planner.share_rows(left);
    let moved_rows = planner.share_rows(&move_to_keys(planner, &semijoin, left, &owned_keys));
    let own_key = JoinKey { right: key.left.clone(), ..key.clone() };
    let other_rows = test_matches(planner, JoinKind::Anti, vec![own_key], left, &moved_rows);
    let mut profile = left.profile.clone();
    profile.redistribute(right.profile.node_count);
    profile.partition_keys = Some(vec![left_column]);
    profile.partitioner = Some(Partitioner::Matches { column, origin: origin.restrict_to_code() });
    Some(planner.unite_parts(vec![moved_rows, other_rows], profile, left.lineage))
}

/// Returns the `rows` that have a match by `semijoin` in `key_set`, which has each key on one node,
/// on that node.
pub fn move_to_keys(
    planner: &Planner,
    semijoin: &Join,
    rows: &Rc<PlanAlternative>,
    key_set: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    let join = Join { kind: JoinKind::Inner, ..swap_sides(semijoin) };
    let matches = match rows.nodes.len() {
        1 => join_cheapest(planner, &join, key_set, rows),
        // A join in partitions would move the keys.
        _ => planner.apply_join(&join, key_set, &deliver_matches(planner, &join, key_set, rows)[0]),
    };
    planner.select_fields(&matches, rows.profile.list_fields())
}

/// Copies each left row to all nodes that may have a match, as an inner join does.
fn join_with_copies(
    planner: &Planner,
    join: &Join,
    keys: Vec<JoinKey>,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    let left = &planner.share_rows(left);
    let inner_join = Join { kind: JoinKind::Inner, ..swap_sides(join) };
    let matches = join_cheapest(planner, &inner_join, right, left);
    let mut profile = left.profile.join(&right.profile, join);
    let lineage = left.lineage.wrapping_add(right.lineage);
    if join.kind != JoinKind::Left {
        let rows = Rc::unwrap_or_clone(test_matches(planner, join.kind, keys, left, &matches));
        return planner.estimator.apply_feedback(PlanAlternative { profile, lineage, ..rows });
    }
    let matches = planner.share_rows(&matches);
    let unmatched_rows = test_matches(planner, JoinKind::Anti, keys, left, &matches);
    profile.redistribute(right.profile.node_count);
    planner.unite_parts(vec![matches, unmatched_rows], profile, lineage)
}

/// As [`join_with_copies`], for left rows that are periods. A shuffle copies those to several nodes.
fn join_with_shuffled_copies(
    planner: &Planner,
    join: &Join,
    keys: Vec<JoinKey>,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    if !join.keys.is_empty() || !has_large_message(planner, left) {
        return None;
    }
    let (left, partitions) =
        (&planner.share_rows(left), &planner.network.choose_partitions(&right.nodes));
    let inner_join = Join { kind: JoinKind::Inner, ..swap_sides(join) };
    let matches =
        planner.share_rows(&join_by_periods(planner, &inner_join, [right, left], partitions)?);
    let left_keys = Vec::from_iter(keys.iter().map(|key| key.left.clone()));
    let (semijoin, key_set) = prepare_semijoin(planner, keys, &matches);
    let kind = if join.kind == JoinKind::Left { JoinKind::Anti } else { join.kind };
    let rows = planner.apply_join(
        &Join { kind, ..semijoin },
        &planner.shuffle_rows(left, &left_keys, partitions),
        &planner.shuffle_rows(&key_set, &key_set.list_merge_keys(), partitions),
    );
    let mut profile = left.profile.join(&right.profile, join);
    profile.redistribute(right.profile.node_count);
    let parts = if join.kind == JoinKind::Left { vec![matches, rows] } else { vec![rows] };
    Some(planner.unite_parts(parts, profile, left.lineage.wrapping_add(right.lineage)))
}

/// A full join is a left join, plus the right rows that an anti join finds.
fn join_full_in_place(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    if !should_keep_in_place(planner, left) && !should_keep_in_place(planner, right) {
        return Vec::new();
    }
    let mut profile = left.profile.join(&right.profile, join);
    profile.redistribute(left.profile.node_count.max(right.profile.node_count));
    let (left, right) = (&planner.share_rows(left), &planner.share_rows(right));
    let join_at_first =
        |(join, first, second): (Join, &Rc<PlanAlternative>, &Rc<PlanAlternative>)| {
            let Join { keys, residual, .. } = swap_sides(&join);
            let (anti_join, matches) = match residual {
                None => prepare_semijoin(planner, keys, first),
                Some(_) => (create_join(JoinKind::Anti, keys, residual), first.clone()),
            };
            let parts = vec![
                join_cheapest(planner, &Join { kind: JoinKind::Left, ..join }, first, second),
                join_cheapest(
                    planner,
                    &Join { kind: JoinKind::Anti, ..anti_join },
                    second,
                    &matches,
                ),
            ];
            planner.unite_parts(parts, profile.clone(), left.lineage.wrapping_add(right.lineage))
        };
    let orientations = [(join.clone(), left, right), (swap_sides(join), right, left)];
    orientations.into_iter().filter(|_| !join.keys.is_empty()).map(join_at_first).collect()
}

pub fn join_cheapest(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    planner.prune_alternatives(join_at_left(planner, join, left, right)).swap_remove(0)
}

/// Returns keys that equate two rows of `left` only if the condition of `join` cannot tell them apart.
/// Returns `None` if it may tell equal values apart: an exchange that merges the copies of `left` keeps
/// only one of those values, so the rows with the other would seem unmatched.
fn list_condition_keys(join: &Join, left: &Profile) -> Option<Vec<JoinKey>> {
    let columns: BTreeSet<_> = join.residual.iter().flat_map(Expr::get_columns).collect();
    let mut fields = left.list_fields();
    fields.retain(|field| columns.contains(&field.id));
    if fields.iter().any(|field| has_distinguishable_equal_values(&field.data_type)) {
        return None;
    }
    let mut keys: Vec<_> =
        join.keys.iter().map(|key| (key.left.clone(), key.nulls_equal)).collect();
    keys.extend(fields.iter().map(|field| (field.to_expr(), true)));
    if keys.is_empty() {
        // An aggregate without keys would have a row for no matches.
        keys.push((Expr::boolean(true), false));
    }
    let create_key =
        |(left, nulls_equal): (Expr, _)| JoinKey { right: left.clone(), left, nulls_equal };
    Some(keys.into_iter().map(create_key).collect())
}

/// Joins `rows` with the distinct `keys` of `matches`, by a semi, anti or mark join.
pub fn test_matches(
    planner: &Planner,
    kind: JoinKind,
    keys: Vec<JoinKey>,
    rows: &Rc<PlanAlternative>,
    matches: &Rc<PlanAlternative>,
) -> Rc<PlanAlternative> {
    let (semijoin, key_set) = prepare_semijoin(planner, keys, matches);
    let join = Join { kind, ..semijoin };
    planner.apply_join(&join, rows, &deliver_matches(planner, &join, rows, &key_set)[0])
}

//! Enumerates the ways to bring the matching rows of two placed inputs together.
//!
//! Every strategy leaves each left row on exactly one node, with all its matches once each. So
//! each is valid for every join kind but `Full`, which also needs each right row on one node.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan};
use cutwise_expression::{Expr, Function};
use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives, compute_hash};
use crate::planner::Planner;
use crate::strategies::holder_exchange::send_to_holders;
use crate::strategies::key_filter::{apply_key_filter, is_selective};
use crate::strategies::lookup::join_by_lookup;
use crate::strategies::outer_join::join_at_right;
use crate::strategies::overlaps::deliver_overlapping_rows;
use crate::strategies::partitioning::join_in_partitions;
use crate::strategies::reconciliation::join_by_reconciliation;
use crate::strategies::shuffle::join_by_shuffle;
use crate::strategies::union::{deliver_union_inputs, join_union_inputs, join_with_union_inputs};

/// A strategy that adds exchanges cannot pay for a message that a link carries in this many rounds.
const SMALL_MESSAGE_ROUNDS: f64 = 3.2;

/// Returns a join operator whose inputs are placeholders.
pub fn create_join(kind: JoinKind, keys: Vec<JoinKey>, residual: Option<Expr>) -> Join {
    Join { kind, left: Plan::default(), right: Plan::default(), keys, residual }
}

/// Returns the inner join with its sides exchanged.
pub fn swap_sides(join: &Join) -> Join {
    let mut swapped = join.clone();
    for key in &mut swapped.keys {
        std::mem::swap(&mut key.left, &mut key.right);
    }
    swapped
}

/// Lists the joins in which the left rows do not move.
pub fn join_at_left(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    if !planner.options.placement_search {
        return Vec::new();
    }
    let mut alternatives = deliver_and_join(planner, join, left, right);
    let is_same_node = left.nodes.len() == 1 && left.nodes == right.nodes;
    if join.keys.is_empty() || is_same_node || !has_large_message(planner, right) {
        return alternatives;
    }
    if left.nodes.len() > 1 {
        alternatives.extend(join_in_partitions(planner, join, left, right));
        alternatives.extend(join_union_inputs(planner, join, left, right));
    }
    if planner.options.lookup {
        alternatives.extend(join_by_lookup(planner, join, left, right));
        alternatives.extend(join_with_union_inputs(planner, join, left, right));
    }
    if planner.options.hashed_key_filters {
        alternatives.extend(join_by_reconciliation(planner, join, left, right));
    }
    let keys = swap_sides(join).keys;
    if planner.options.semijoin_reduction && is_selective(planner, right, left, &keys) {
        // The keys of `left` go to the nodes of `right`, and only the matches come back.
        let left = planner.share_rows(left);
        for matches in apply_key_filter(planner, right, &left, &keys) {
            alternatives.extend(deliver_and_join(planner, join, &left, &matches));
        }
    }
    alternatives
}

/// Lists the joins in which the left rows move.
pub fn join_elsewhere(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let wider = if left.nodes.len() >= right.nodes.len() { left } else { right };
    let join_at = |sink| {
        planner.apply_join(
            join,
            &planner.gather_rows(left, sink),
            &planner.gather_rows(right, sink),
        )
    };
    // An inner join at the home of `right` is the swapped join at its left input.
    let homes = [(right, join.kind != JoinKind::Inner), (left, join.kind == JoinKind::Full)]
        .into_iter()
        .filter(|(_, is_new)| *is_new && planner.options.placement_search)
        .filter_map(|(input, _)| input.get_only_node());
    let larger = if left.profile.row_count >= right.profile.row_count { left } else { right };
    let wider_sinks = match planner.is_long_gather(larger) {
        true => Vec::new(),
        false => planner.list_sinks(&wider.nodes),
    };
    let sinks =
        (wider_sinks.into_iter()).chain(planner.list_meeting_nodes(larger)).chain(homes).unique();
    let mut alternatives: PlanAlternatives = sinks.map(join_at).collect();
    alternatives.extend(join_at_right(planner, join, left, right));
    if planner.options.placement_search {
        alternatives.extend(join_by_shuffle(planner, join, left, right));
    }
    alternatives
}

pub fn has_large_message(planner: &Planner, input: &PlanAlternative) -> bool {
    planner.policy.tries_all_strategies()
        || planner.estimator.estimate_message_size(input).combined_bytes
            > SMALL_MESSAGE_ROUNDS * planner.network.get_round_bytes()
}

fn deliver_and_join(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let deliveries = deliver_matches(planner, join, left, right);
    deliveries.iter().map(|right| planner.apply_join(join, left, right)).collect()
}

/// Lists the ways to copy each row of `right` to the nodes where `left` has a match, cheapest first.
pub fn deliver_matches(
    planner: &Planner,
    join: &Join,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> PlanAlternatives {
    let is_node_key = |key: &JoinKey| {
        [(left, &key.left), (right, &key.right)]
            .iter()
            .all(|(side, key)| side.profile.is_node_name(key))
    };
    if join.keys.iter().any(is_node_key) {
        return vec![right.clone()];
    }
    let mut deliveries = planner.broadcast_rows(right, &left.nodes);
    if left.nodes.len() > 1 && right.nodes.len() > 1 {
        deliveries.extend(send_to_holders(planner, left, right, &join.keys));
        deliveries.extend(deliver_overlapping_rows(planner, join, left, right));
        deliveries.extend(deliver_union_inputs(planner, join, left, right));
        let null_safe_keys = join.keys.iter().filter(|key| key.nulls_equal);
        deliveries
            .extend(null_safe_keys.filter_map(|key| deliver_with_nulls(planner, key, left, right)));
    }
    planner.prune_alternatives(deliveries)
}

/// The holder index locates no NULL, so the rows of `right` with a NULL `key` are broadcast.
fn deliver_with_nulls(
    planner: &Planner,
    key: &JoinKey,
    left: &Rc<PlanAlternative>,
    right: &Rc<PlanAlternative>,
) -> Option<Rc<PlanAlternative>> {
    if !has_large_message(planner, right) {
        return None;
    }
    let [nulls, others] = split_nulls(planner, right, &key.right);
    let keys = [JoinKey { nulls_equal: false, ..key.clone() }];
    let others = send_to_holders(planner, left, &others, &keys).pop()?;
    let nulls = planner.broadcast_rows(&nulls, &left.nodes).pop()?;
    let mut profile = right.profile.clone();
    profile.clear_placement();
    Some(planner.unite_parts(vec![others, nulls], profile, right.lineage))
}

/// Returns the `rows` whose `key` is NULL, and the others.
pub fn split_nulls(
    planner: &Planner,
    rows: &Rc<PlanAlternative>,
    key: &Expr,
) -> [Rc<PlanAlternative>; 2] {
    let rows = planner.share_rows(rows);
    [Function::IsNull, Function::IsNotNull].map(|test| {
        let filter = Plan::default().filter(Expr::predicate(test, vec![key.clone()]));
        let lineage = rows.lineage.wrapping_add(compute_hash(test));
        planner.inherit_combine(
            Rc::new(PlanAlternative { lineage, ..planner.derive_alternative(filter, &rows) }),
            &rows,
        )
    })
}

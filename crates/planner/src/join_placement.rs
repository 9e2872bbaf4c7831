//! Enumerates the ways to bring the matching rows of two placed inputs together.
//!
//! Every strategy leaves each left row on exactly one node, with all its matches once each. So
//! each is valid for every join kind but `Full`, which also needs each right row on one node.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan};
use cutwise_expression::Expr;
use itertools::Itertools;

use crate::candidate::{Candidate, Candidates, Planner};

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

impl Planner<'_> {
    /// Lists the joins in which the left rows do not move.
    pub fn join_at_left(
        &self,
        join: &Join,
        left: &Rc<Candidate>,
        right: &Rc<Candidate>,
    ) -> Candidates {
        if !self.options.placement_search {
            return Vec::new();
        }
        let mut candidates = self.deliver_and_join(join, left, right);
        let is_same_node = left.nodes.len() == 1 && left.nodes == right.nodes;
        if join.keys.is_empty() || is_same_node || !self.is_worth_reducing(right) {
            return candidates;
        }
        if left.nodes.len() > 1 {
            candidates.extend(self.join_in_partitions(join, left, right));
        }
        if self.options.lookup && left.nodes.len() > 1 {
            candidates.extend(self.join_by_lookup(join, left, right));
        }
        let keys = swap_sides(join).keys;
        if self.options.semijoin_reduction && self.is_selective(right, left, &keys) {
            // The keys of `left` go to the nodes of `right`, and only the matches come back.
            let left = self.share_rows(left);
            for matches in self.apply_key_filter(right, &left, &keys) {
                candidates.extend(self.deliver_and_join(join, &left, &matches));
            }
        }
        candidates
    }

    /// Lists the joins in which both inputs move.
    pub fn join_elsewhere(
        &self,
        join: &Join,
        left: &Rc<Candidate>,
        right: &Rc<Candidate>,
    ) -> Candidates {
        let wider = if left.nodes.len() >= right.nodes.len() { left } else { right };
        let join_at =
            |sink| self.apply_join(join, &self.gather(left, sink), &self.gather(right, sink));
        // An inner join at the home of `right` is the swapped join at its left input.
        let homes = [(right, join.kind != JoinKind::Inner), (left, join.kind == JoinKind::Full)]
            .into_iter()
            .filter(|(_, is_new)| *is_new && self.options.placement_search)
            .filter_map(|(input, _)| input.get_only_node());
        let larger = if left.profile.row_count >= right.profile.row_count { left } else { right };
        let sinks = self
            .list_sinks(&wider.nodes)
            .into_iter()
            .chain(self.list_meeting_nodes(larger))
            .chain(homes)
            .unique();
        let mut candidates: Candidates = sinks.map(join_at).collect();
        if self.options.placement_search && self.options.duplex_join {
            candidates.extend(self.join_at_both_homes(join, left, right));
        }
        let can_shuffle =
            self.options.placement_search && !join.keys.is_empty() && wider.nodes.len() > 1;
        if can_shuffle && self.is_worth_reducing(left) && self.is_worth_reducing(right) {
            let receivers = self.choose_shuffle_receivers(&wider.nodes);
            let (left_keys, right_keys): (Vec<_>, Vec<_>) =
                join.keys.iter().map(|key| (key.left.clone(), key.right.clone())).unzip();
            let left = self.shuffle(left, &left_keys, &receivers);
            candidates.push(self.apply_join(
                join,
                &left,
                &self.shuffle(right, &right_keys, &receivers),
            ));
        }
        candidates
    }

    pub fn is_worth_reducing(&self, input: &Candidate) -> bool {
        self.tries_all_strategies()
            || self.estimate_message_size(input).combined_bytes
                > SMALL_MESSAGE_ROUNDS * self.network.get_round_bytes()
    }

    fn deliver_and_join(
        &self,
        join: &Join,
        left: &Rc<Candidate>,
        right: &Rc<Candidate>,
    ) -> Candidates {
        let deliveries = self.deliver_matches(join, left, right);
        deliveries.iter().map(|right| self.apply_join(join, left, right)).collect()
    }

    /// Lists the ways to copy each row of `right` to the nodes where `left` has a match, cheapest first.
    pub fn deliver_matches(
        &self,
        join: &Join,
        left: &Rc<Candidate>,
        right: &Rc<Candidate>,
    ) -> Candidates {
        let is_node_key = |key: &JoinKey| {
            [(left, &key.left), (right, &key.right)]
                .iter()
                .all(|(side, key)| side.profile.is_node_name(key))
        };
        if join.keys.iter().any(is_node_key) {
            return vec![right.clone()];
        }
        let mut deliveries = self.broadcast(right, &left.nodes);
        if left.nodes.len() > 1 && right.nodes.len() > 1 {
            deliveries.extend(self.send_to_holders(left, right, &join.keys));
        }
        self.prune_candidates(deliveries)
    }
}

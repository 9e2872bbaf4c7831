//! Enumerates the ways to bring the matching rows of two placed inputs together.
//!
//! Every strategy leaves each left row on exactly one node, with all its matches once each. So
//! each is valid for every join kind but `Full`, which also needs each right row on one node.

use std::rc::Rc;

use cutwise_algebra::{Join, JoinKey, JoinKind, Plan};
use cutwise_expression::Expr;

use crate::candidate::{Candidate, Candidates, Planner};

/// Below this many bytes, a strategy that adds exchanges to save bytes cannot pay.
const SMALL_MESSAGE_BYTES: f64 = 4000.0;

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
        if self.options.lookup && left.nodes.len() > 1 {
            candidates.extend(self.join_by_lookup(join, left, right));
        }
        if self.options.semijoin_reduction && self.is_selective(join, left, right) {
            candidates
                .extend(self.share_value(left, |left| self.join_after_semijoin(join, left, right)));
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
        let mut candidates: Candidates =
            self.list_sinks(&wider.nodes).into_iter().map(join_at).collect();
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

    /// Whether the search skips no strategy by a rule of thumb.
    pub fn tries_all_strategies(&self) -> bool {
        self.options.exhaustive_search || self.options.perturbation_seed.is_some()
    }

    pub fn is_worth_reducing(&self, input: &Candidate) -> bool {
        self.tries_all_strategies()
            || self.estimate_message_size(input).combined_bytes > SMALL_MESSAGE_BYTES
    }

    /// Whether the keys of `left` are expected to match at most half of `right`.
    fn is_selective(&self, join: &Join, left: &Candidate, right: &Candidate) -> bool {
        let left_key_count: f64 = join
            .keys
            .iter()
            .map(|key| left.profile.estimate_expr(&key.left).distinct_count)
            .product();
        let domain_size: f64 = join
            .keys
            .iter()
            .map(|key| right.profile.estimate_expr(&key.right).domain_size)
            .product();
        self.tries_all_strategies()
            || left_key_count.min(left.profile.row_count) <= domain_size / 2.0
    }

    fn deliver_and_join(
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
            return vec![self.apply_join(join, left, right)];
        }
        let mut deliveries = self.broadcast(right, &left.nodes);
        if left.nodes.len() > 1 && right.nodes.len() > 1 {
            deliveries.extend(self.send_to_holders(left, right, &join.keys));
        }
        self.prune_candidates(deliveries)
            .iter()
            .map(|right| self.apply_join(join, left, right))
            .collect()
    }

    /// Returns a semijoin on `keys`, and its right input: the distinct right keys of `source`.
    pub fn prepare_semijoin(
        &self,
        mut keys: Vec<JoinKey>,
        source: &Rc<Candidate>,
    ) -> (Join, Rc<Candidate>) {
        let mut group_by = Vec::new();
        for key in &mut keys {
            let field = self.allocate_field(key.right.get_type().clone());
            group_by.push((field.id, std::mem::replace(&mut key.right, field.to_expr())));
        }
        (
            create_join(JoinKind::Semi, keys, None),
            self.aggregate_partially(source, group_by, Vec::new()),
        )
    }

    /// Lets an exchange combine `subset`, which has some rows of `source`, as it would `source`.
    pub fn inherit_combine(&self, subset: Rc<Candidate>, source: &Candidate) -> Rc<Candidate> {
        self.finish_candidate(Candidate {
            combine: source.combine.clone(),
            ..Rc::unwrap_or_clone(subset)
        })
    }

    /// Sends the distinct keys of `left` to the nodes of `right`, and only the matches back.
    fn join_after_semijoin(
        &self,
        join: &Join,
        left: &Rc<Candidate>,
        right: &Rc<Candidate>,
    ) -> Candidates {
        let (semijoin, distinct_keys) = self.prepare_semijoin(swap_sides(join).keys, left);
        let join_matches =
            |matches| self.deliver_and_join(join, left, &self.inherit_combine(matches, right));
        // The semijoin does not change the result, so it must not change its estimates either.
        let restore_estimates = |joined: Rc<Candidate>| {
            let mut unreduced = right.profile.clone();
            unreduced.clear_placement();
            let profile = left.profile.join(&unreduced, join);
            let lineage = left.lineage.wrapping_add(right.lineage);
            self.finish_candidate(Candidate { profile, lineage, ..Rc::unwrap_or_clone(joined) })
        };
        let matches = self.deliver_and_join(&semijoin, right, &distinct_keys);
        matches.into_iter().flat_map(join_matches).map(restore_estimates).collect()
    }
}

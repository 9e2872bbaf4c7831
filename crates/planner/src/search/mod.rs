//! Decides how much to search, and which alternatives to keep.
//!
//! The first pass is narrow. Each wider pass runs only if the best plan so far is slow enough to
//! repay it, and drops every sub-plan that alone costs more than that plan.

pub mod exchange_cache;
pub mod policy;
mod pruning;

use std::cell::Cell;
use std::rc::Rc;

use cutwise_algebra::Plan;
use cutwise_types::{Error, NodeSet, Result, SqlState};

use crate::alternative::PlanAlternative;
use crate::common_subplans::share_common_subplans;
use crate::cost::Cost;
use crate::planner::Planner;
use crate::search::exchange_cache::ExchangeCache;
use crate::search::policy::MAX_ALTERNATIVE_COUNT;

/// The share of a plan's time above one round trip that may be spent on improving it.
const SEARCH_TIME_SHARE: f64 = 0.125;
/// The [`SearchState::frontier_width`] of each pass after the first.
const FRONTIER_WIDTHS: [usize; 3] = [0, 3, 12];

#[derive(Default)]
pub struct SearchState {
    /// The nodes that the query scans.
    pub homes: Rc<NodeSet>,
    alternative_count: Cell<usize>,
    /// Optional alternatives are tried while `alternative_count` is below this.
    alternative_budget: usize,
    /// The score of the best plan of the earlier passes.
    best_score: Option<f64>,
    /// How many sets of atoms of each size are joined with all their neighbours.
    pub frontier_width: usize,
    /// Whether a block has joins that the current pass did not try.
    pub has_untried_joins: Cell<bool>,
    pub exchanges: ExchangeCache,
    pub has_priced_setup: Cell<bool>,
    /// Whether the sub-plan that is being planned is part of a prefix join.
    pub is_in_prefix_join: Cell<bool>,
}

impl SearchState {
    pub fn count_alternative(&self) {
        self.alternative_count.update(|count| count + 1);
    }
}

impl Planner<'_> {
    /// Returns the cheapest plan that has the rows of `plan`, which scans `homes`, on the coordinator.
    pub fn search_plans(&mut self, plan: &Plan, homes: &NodeSet) -> Result<Rc<PlanAlternative>> {
        self.search.alternative_budget = self.policy.get_first_pass_budget();
        self.search.homes = Rc::new(homes.clone());
        let span = self.network.get_span(self.context.coordinator, &self.search.homes);
        let shared_form = share_common_subplans(plan, &self.names);
        let mut best = self.run_pass(plan, shared_form.as_ref())?;
        for frontier_width in FRONTIER_WIDTHS {
            let score = best.cost.get_score();
            let search_seconds = SEARCH_TIME_SHARE * (score - 2.0 * span.latency_seconds);
            let search = &mut self.search;
            search.alternative_budget = self.policy.get_later_pass_budget(search_seconds);
            let has_untried_joins = search.has_untried_joins.take();
            if search.alternative_budget < 2 * search.alternative_count.get()
                || frontier_width > 0 && !has_untried_joins
            {
                break;
            }
            (search.best_score, search.frontier_width) = (Some(score), frontier_width);
            let root = self.run_pass(plan, shared_form.as_ref())?;
            if root.cost.get_score() < score {
                best = root;
            }
        }
        Ok(best)
    }

    fn run_pass(&self, plan: &Plan, shared_form: Option<&Plan>) -> Result<Rc<PlanAlternative>> {
        let mut alternatives = Vec::new();
        if let Some(shared_form) = shared_form.filter(|_| self.has_search_budget()) {
            alternatives = self.distribute_plan(shared_form)?;
        }
        alternatives.extend(self.distribute_plan(plan)?);
        match self.options.keeps_rows_in_place {
            true => self.choose_placement_of_writes(alternatives),
            false => self.gather_cheapest(&alternatives),
        }
    }

    /// Rows that are not on their homes are priced as if they went there through the coordinator.
    fn choose_placement_of_writes(
        &self,
        alternatives: Vec<Rc<PlanAlternative>>,
    ) -> Result<Rc<PlanAlternative>> {
        let compute_score = |alternative: &Rc<PlanAlternative>| {
            let (profile, score) = (&alternative.profile, alternative.cost.get_score());
            let home = profile.columns.last().map(|column| column.field.to_expr());
            if home.is_some_and(|home| profile.is_node_name(&home)) {
                return score;
            }
            let gathered = self.gather_rows(alternative, self.context.coordinator);
            gathered.cost.get_score()
                + profile.estimate_bytes(profile.row_count) / self.network.link_rate
        };
        let scored = alternatives.into_iter().map(|each| (compute_score(&each), each));
        let (score, cheapest) = (scored.min_by(|left, right| left.0.total_cmp(&right.0)))
            .ok_or_else(|| Error::internal("the planner found no alternative"))?;
        // The passes are compared by this score.
        let mut cheapest = Rc::unwrap_or_clone(cheapest);
        cheapest.cost.overhead_seconds += score - cheapest.cost.get_score();
        Ok(Rc::new(cheapest))
    }

    /// Fails if the query was cancelled, or its search is too large.
    pub fn check_limits(&self) -> Result<()> {
        if self.search.alternative_count.get() > MAX_ALTERNATIVE_COUNT
            && !self.policy.keeps_all_alternatives()
        {
            let message = format!(
                "planning the query exceeds the limit of {MAX_ALTERNATIVE_COUNT} alternative sub-plans"
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        (self.context.check_cancellation)()
    }

    /// Whether to try alternatives that only a slow query needs.
    pub fn has_search_budget(&self) -> bool {
        self.search.alternative_count.get() < self.search.alternative_budget
    }

    pub fn get_best_score(&self) -> f64 {
        self.search.best_score.unwrap_or_default()
    }

    /// Whether `inputs`, which together have `cost`, can be part of a better plan than the best so far.
    /// Their rows have yet to reach the coordinator.
    pub fn may_improve(&self, cost: &Cost, inputs: &[&PlanAlternative]) -> bool {
        let get_arrival_seconds = |input: &&PlanAlternative| {
            let span = self.network.get_span(self.context.coordinator, &input.nodes);
            input.cost.latency_seconds + span.latency_seconds
        };
        self.search.best_score.is_none_or(|score| {
            let latency_seconds = inputs.iter().map(get_arrival_seconds).fold(0.0, f64::max);
            cost.get_score() + latency_seconds - cost.latency_seconds < score
        })
    }
}

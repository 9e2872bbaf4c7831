//! Decides how much to search, and which candidates to keep.
//!
//! The first pass is narrow. Each wider pass runs only if the best plan so far is slow enough to
//! repay it, and drops every sub-plan that alone costs more than that plan.

use std::cell::Cell;
use std::hash::Hash;
use std::rc::Rc;

use cutwise_algebra::Plan;
use cutwise_types::{Error, NodeSet, Result, SqlState};
use itertools::Itertools;

use crate::candidate::{Candidate, Candidates, Planner, compute_hash};
use crate::cost::{Cost, TRANSFER_WEIGHT};

/// Bounds the search to some seconds and some hundred megabytes.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
/// No optional alternative is tried after this many candidates.
const MAX_OPTIONAL_CANDIDATE_COUNT: usize = 300_000;
const PERTURBED_CANDIDATE_COUNT: usize = 5_000;
/// The CPU time of the search for each candidate.
const CANDIDATE_SECONDS: f64 = 3e-6;
/// The share of a plan's time above one round trip that may be spent on improving it.
const SEARCH_TIME_SHARE: f64 = 0.2;
/// The [`SearchState::frontier_width`] of each pass after the first.
const FRONTIER_WIDTHS: [usize; 3] = [0, 3, 12];
/// Each pair is a share of a sub-plan's rows that may yet cross a cut, and the number of candidates
/// that are kept for that case.
const BEAMS: [(f64, usize); 3] = [(0.0, 5), (1.0, 3), (0.1, 2)];
/// The assumed CPU time of the later operators for each row of a sub-plan.
const LATER_ROW_SECONDS: f64 = 10e-9;
/// A candidate is kept for its size only if that lowers its score by this share.
const MIN_GAIN: f64 = 0.05;

#[derive(Default)]
pub struct SearchState {
    candidate_count: Cell<usize>,
    /// Optional alternatives are tried while `candidate_count` is below this.
    candidate_budget: usize,
    /// The score of the best plan of the earlier passes.
    best_score: Option<f64>,
    /// How many sets of atoms of each size are joined with all their neighbours.
    pub frontier_width: usize,
    /// Whether a block has joins that the current pass did not try.
    pub has_untried_joins: Cell<bool>,
}

impl SearchState {
    pub fn count_candidate(&self) {
        self.candidate_count.update(|count| count + 1);
    }
}

impl Planner<'_> {
    /// Returns the cheapest plan that has the rows of `plan`, which scans `homes`, on the coordinator.
    pub fn search_plans(&mut self, plan: &Plan, homes: &NodeSet) -> Result<Rc<Candidate>> {
        if self.options.perturbation_seed.is_some() && self.perturb_choice(true, ()) {
            self.search.candidate_budget = PERTURBED_CANDIDATE_COUNT;
        }
        let span = self.network.get_span(self.context.coordinator, &Rc::new(homes.clone()));
        let mut best = self.gather_cheapest(&self.distribute(plan)?)?;
        if self.options.perturbation_seed.is_some() {
            return Ok(best);
        }
        for frontier_width in FRONTIER_WIDTHS {
            let score = best.cost.get_score();
            let search_seconds = SEARCH_TIME_SHARE * (score - 2.0 * span.latency_seconds);
            let search = &mut self.search;
            search.candidate_budget = match self.options.exhaustive_search {
                true => usize::MAX,
                false => {
                    MAX_OPTIONAL_CANDIDATE_COUNT.min((search_seconds / CANDIDATE_SECONDS) as usize)
                }
            };
            let has_untried_joins = search.has_untried_joins.take();
            if search.candidate_budget < 2 * search.candidate_count.get()
                || frontier_width > 0 && !has_untried_joins
            {
                break;
            }
            (search.best_score, search.frontier_width) = (Some(score), frontier_width);
            let root = self.gather_cheapest(&self.distribute(plan)?)?;
            if root.cost.get_score() < score {
                best = root;
            }
        }
        Ok(best)
    }

    /// Fails if the query was cancelled, or its search is too large.
    pub fn check_limits(&self) -> Result<()> {
        if self.search.candidate_count.get() > MAX_CANDIDATE_COUNT
            && !self.options.exhaustive_search
        {
            let message = format!(
                "planning the query exceeds the limit of {MAX_CANDIDATE_COUNT} candidate sub-plans"
            );
            return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
        }
        (self.context.check_cancellation)()
    }

    /// Whether to try alternatives that only a slow query needs.
    pub fn has_search_budget(&self) -> bool {
        self.search.candidate_count.get() < self.search.candidate_budget
    }

    pub fn get_best_score(&self) -> f64 {
        self.search.best_score.unwrap_or_default()
    }

    /// Whether a sub-plan of `cost` can be part of a better plan than the best so far.
    pub fn may_improve(&self, cost: &Cost) -> bool {
        self.search.best_score.is_none_or(|score| cost.get_score() < score)
    }

    /// Whether the search skips no strategy by a rule of thumb.
    pub fn tries_all_strategies(&self) -> bool {
        self.options.exhaustive_search || self.options.perturbation_seed.is_some()
    }

    /// Returns `choice`, or a random choice that depends on `salt` if the search is perturbed.
    pub fn perturb_choice(&self, choice: bool, salt: impl Hash) -> bool {
        (self.options.perturbation_seed)
            .map_or(choice, |seed| !compute_hash((seed, salt)).is_multiple_of(3))
    }

    /// Keeps the best item of each placement, cheapest first. Items may differ in size, and it is not
    /// known yet whether their rows will move, so each of [`BEAMS`] ranks them. The best on the
    /// coordinator is always kept, because the others have yet to pay for reaching it.
    pub fn prune<T>(&self, items: Vec<T>, get_candidate: impl Fn(&T) -> &Candidate) -> Vec<T> {
        if items.len() < 2 {
            return items;
        }
        let mut outlooks = (items.iter().map(&get_candidate).enumerate())
            .map(|(index, candidate)| self.estimate_outlook(index, candidate))
            .collect_vec();
        let mut kept: Vec<Outlook> = Vec::new();
        for (moved_share, width) in BEAMS {
            let get_score = |outlook: &Outlook| outlook.score + moved_share * outlook.move_score;
            outlooks.sort_by(|left, right| get_score(left).total_cmp(&get_score(right)));
            let mut leaders: Vec<&Candidate> = Vec::new();
            for outlook in &outlooks {
                let candidate = outlook.candidate;
                let has_room = leaders.len() < width
                    || self.options.exhaustive_search
                    || candidate.nodes == self.coordinator_nodes;
                if !has_room
                    || !kept.is_empty() && !self.may_improve(&candidate.cost)
                    || leaders.iter().any(|other| self.is_replacement(other, candidate))
                {
                    continue;
                }
                leaders.push(candidate);
                let max_score = get_score(outlook) + MIN_GAIN * get_score(outlook).abs();
                if !kept.iter().any(|other| {
                    get_score(other) <= max_score && self.is_replacement(other.candidate, candidate)
                }) {
                    kept.push(*outlook);
                }
            }
        }
        kept.sort_by(|left, right| left.score.total_cmp(&right.score));
        let indexes = kept.iter().map(|outlook| outlook.index).collect_vec();
        let mut items = items.into_iter().map(Some).collect_vec();
        indexes.into_iter().filter_map(|index| items[index].take()).collect()
    }

    pub fn prune_candidates(&self, candidates: Candidates) -> Candidates {
        self.prune(candidates, |candidate| candidate)
    }

    /// Whether `other`, which has a better score, makes `candidate` redundant.
    fn is_replacement(&self, other: &Candidate, candidate: &Candidate) -> bool {
        other.has_placement_of(candidate)
            && (!self.options.exhaustive_search || other.cost.dominates(&candidate.cost))
    }

    /// Returns the score of `candidate` if its rows cross a typical cut, of three links.
    pub fn estimate_final_score(&self, candidate: &Candidate) -> f64 {
        let outlook = self.estimate_outlook(0, candidate);
        outlook.score + outlook.move_score / 3.0
    }

    fn estimate_outlook<'c>(&self, index: usize, candidate: &'c Candidate) -> Outlook<'c> {
        let profile = &candidate.profile;
        let byte_count = profile.estimate_bytes(candidate.count_combined_rows());
        Outlook {
            index,
            candidate,
            score: candidate.cost.get_score() + profile.get_largest_row_count() * LATER_ROW_SECONDS,
            move_score: TRANSFER_WEIGHT * byte_count / self.network.link_rate,
        }
    }
}

/// A candidate with the costs that its size may cause later.
#[derive(Clone, Copy)]
struct Outlook<'a> {
    index: usize,
    candidate: &'a Candidate,
    /// If its rows stay on their nodes.
    score: f64,
    /// The addition if they cross one link.
    move_score: f64,
}

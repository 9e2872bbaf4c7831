//! Decides which candidates of a sub-plan to keep.

use itertools::Itertools;

use crate::candidate::{Candidate, Candidates};
use crate::cost::TRANSFER_WEIGHT;
use crate::planner::Planner;

/// Each pair is a share of a sub-plan's rows that may yet cross a cut, and the number of candidates
/// that are kept for that case.
const BEAMS: [(f64, usize); 3] = [(0.0, 5), (1.0, 3), (0.1, 2)];
/// The assumed CPU time of the later operators for each row of a sub-plan.
const LATER_ROW_SECONDS: f64 = 10e-9;
/// A candidate is kept for its size only if that lowers its score by this share.
const MIN_GAIN: f64 = 0.05;

impl Planner<'_> {
    /// Keeps the best item of each placement, cheapest first. Items may differ in size, and it is not
    /// known yet whether their rows will move, so each of [`BEAMS`] ranks them. The best on the
    /// coordinator is always kept, because the others have yet to pay for reaching it.
    pub fn prune_items<T>(
        &self,
        items: Vec<T>,
        get_candidate: impl Fn(&T) -> &Candidate,
    ) -> Vec<T> {
        if items.len() < 2 {
            return items;
        }
        let mut ranking = (items.iter().map(&get_candidate).enumerate())
            .map(|(index, candidate)| self.score_candidate(index, candidate))
            .collect_vec();
        let mut kept: Vec<ScoredCandidate> = Vec::new();
        for (moved_share, width) in BEAMS {
            let get_score =
                |scored: &ScoredCandidate| scored.score + moved_share * scored.move_score;
            ranking.sort_by(|left, right| get_score(left).total_cmp(&get_score(right)));
            let mut beam: Vec<&Candidate> = Vec::new();
            for scored in &ranking {
                let candidate = scored.candidate;
                let is_within_beam = beam.len() < width
                    || self.policy.keeps_all_candidates()
                    || candidate.nodes == self.coordinator_nodes;
                if !is_within_beam
                    || !kept.is_empty() && !self.may_improve(&candidate.cost, &[candidate])
                    || beam.iter().any(|other| self.is_replacement(other, candidate))
                {
                    continue;
                }
                beam.push(candidate);
                let max_score = get_score(scored) + MIN_GAIN * get_score(scored).abs();
                if !kept.iter().any(|other| {
                    get_score(other) <= max_score && self.is_replacement(other.candidate, candidate)
                }) {
                    kept.push(*scored);
                }
            }
        }
        kept.sort_by(|left, right| left.score.total_cmp(&right.score));
        let indexes = kept.iter().map(|scored| scored.index).collect_vec();
        let mut items = items.into_iter().map(Some).collect_vec();
        indexes.into_iter().filter_map(|index| items[index].take()).collect()
    }

    pub fn prune_candidates(&self, candidates: Candidates) -> Candidates {
        self.prune_items(candidates, |candidate| candidate)
    }

    /// Whether `other`, which has a better score, makes `candidate` redundant.
    fn is_replacement(&self, other: &Candidate, candidate: &Candidate) -> bool {
        other.has_placement_of(candidate)
            && (!self.policy.keeps_all_candidates() || other.cost.dominates(&candidate.cost))
    }

    /// Returns the score of `candidate` if its rows cross a typical cut, of three links.
    pub fn estimate_final_score(&self, candidate: &Candidate) -> f64 {
        let scored = self.score_candidate(0, candidate);
        scored.score + scored.move_score / 3.0
    }

    fn score_candidate<'c>(&self, index: usize, candidate: &'c Candidate) -> ScoredCandidate<'c> {
        let profile = &candidate.profile;
        let byte_count = profile.estimate_bytes(candidate.count_combined_rows());
        ScoredCandidate {
            index,
            candidate,
            score: candidate.cost.get_score() + profile.get_largest_row_count() * LATER_ROW_SECONDS,
            move_score: TRANSFER_WEIGHT * byte_count / self.network.link_rate,
        }
    }
}

/// A candidate with the costs that its size may cause later.
#[derive(Clone, Copy)]
struct ScoredCandidate<'a> {
    index: usize,
    candidate: &'a Candidate,
    /// If its rows stay on their nodes.
    score: f64,
    /// The addition if they cross one link.
    move_score: f64,
}

//! Decides which alternatives of a sub-plan to keep.

use itertools::Itertools;

use crate::alternative::{PlanAlternative, PlanAlternatives};
use crate::cost::TRANSFER_WEIGHT;
use crate::planner::Planner;

/// Each pair is a share of a sub-plan's rows that may yet cross a cut, and the number of alternatives
/// that are kept for that case.
const BEAMS: [(f64, usize); 3] = [(0.0, 5), (1.0, 3), (0.1, 2)];
/// The assumed CPU time of the later operators for each row of a sub-plan.
const LATER_ROW_SECONDS: f64 = 10e-9;
/// An alternative is kept for its size only if that lowers its score by this share.
const MIN_GAIN: f64 = 0.05;

impl Planner<'_> {
    /// Keeps the best item of each placement, cheapest first. Items may differ in size, and it is not
    /// known yet whether their rows will move, so each of [`BEAMS`] ranks them. The best on the
    /// coordinator is always kept, because the others have yet to pay for reaching it.
    pub fn prune_items<T>(
        &self,
        items: Vec<T>,
        get_alternative: impl Fn(&T) -> &PlanAlternative,
    ) -> Vec<T> {
        if items.len() < 2 {
            return items;
        }
        let mut ranking = (items.iter().map(&get_alternative).enumerate())
            .map(|(index, alternative)| self.score_alternative(index, alternative))
            .collect_vec();
        let mut kept: Vec<ScoredAlternative> = Vec::new();
        for (moved_share, width) in BEAMS {
            let get_score =
                |scored: &ScoredAlternative| scored.score + moved_share * scored.move_score;
            ranking.sort_by(|left, right| get_score(left).total_cmp(&get_score(right)));
            let mut beam: Vec<&PlanAlternative> = Vec::new();
            for scored in &ranking {
                let alternative = scored.alternative;
                let is_within_beam = beam.len() < width
                    || self.policy.keeps_all_alternatives()
                    || alternative.nodes == self.coordinator_nodes;
                if !is_within_beam
                    || !kept.is_empty() && !self.may_improve(&alternative.cost, &[alternative])
                    || beam.iter().any(|other| self.is_replacement(other, alternative))
                {
                    continue;
                }
                beam.push(alternative);
                let max_score = get_score(scored) + MIN_GAIN * get_score(scored).abs();
                if !kept.iter().any(|other| {
                    get_score(other) <= max_score
                        && self.is_replacement(other.alternative, alternative)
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

    pub fn prune_alternatives(&self, alternatives: PlanAlternatives) -> PlanAlternatives {
        self.prune_items(alternatives, |alternative| alternative)
    }

    /// Whether `other`, which has a better score, makes `alternative` redundant.
    fn is_replacement(&self, other: &PlanAlternative, alternative: &PlanAlternative) -> bool {
        other.has_placement_of(alternative)
            && (!self.policy.keeps_all_alternatives() || other.cost.dominates(&alternative.cost))
    }

    /// Returns the score of `alternative` if its rows cross a typical cut, of three links.
    pub fn estimate_final_score(&self, alternative: &PlanAlternative) -> f64 {
        let scored = self.score_alternative(0, alternative);
        scored.score + scored.move_score / 3.0
    }

    fn score_alternative<'c>(
        &self,
        index: usize,
        alternative: &'c PlanAlternative,
    ) -> ScoredAlternative<'c> {
        let profile = &alternative.profile;
        let byte_count = profile.estimate_bytes(alternative.count_combined_rows());
        ScoredAlternative {
            index,
            alternative,
            score: alternative.cost.get_score()
                + profile.get_largest_row_count() * LATER_ROW_SECONDS,
            move_score: TRANSFER_WEIGHT * byte_count / self.network.link_rate,
        }
    }
}

/// An alternative with the costs that its size may cause later.
#[derive(Clone, Copy)]
struct ScoredAlternative<'a> {
    index: usize,
    alternative: &'a PlanAlternative,
    /// If its rows stay on their nodes.
    score: f64,
    /// The addition if they cross one link.
    move_score: f64,
}

//! The limits and heuristic choices of the search, and their replacements for tests.

use std::hash::Hash;

use crate::PlannerOptions;
use crate::alternative::compute_hash;

/// Bounds the search to some seconds and some hundred megabytes.
pub const MAX_ALTERNATIVE_COUNT: usize = 2_000_000;
/// No optional alternative is tried after this many alternatives.
const MAX_OPTIONAL_ALTERNATIVE_COUNT: usize = 300_000;
const PERTURBED_ALTERNATIVE_COUNT: usize = 5_000;
/// The CPU time of the search for each alternative.
const ALTERNATIVE_SECONDS: f64 = 3e-6;

#[derive(Clone, Copy)]
pub enum SearchPolicy {
    CostBased,
    /// See [`PlannerOptions::exhaustive_search`].
    Exhaustive,
    /// See [`PlannerOptions::perturbation_seed`].
    Perturbed {
        seed: u64,
    },
}

impl SearchPolicy {
    pub fn new(options: &PlannerOptions) -> Self {
        match options.perturbation_seed {
            Some(seed) => Self::Perturbed { seed },
            None if options.exhaustive_search => Self::Exhaustive,
            None => Self::CostBased,
        }
    }

    /// Returns the number of alternatives up to which the first pass tries optional alternatives.
    pub fn get_first_pass_budget(self) -> usize {
        if self.make_choice(false, ()) { PERTURBED_ALTERNATIVE_COUNT } else { 0 }
    }

    /// As [`Self::get_first_pass_budget`], for a search that may take `search_seconds`.
    pub fn get_later_pass_budget(self, search_seconds: f64) -> usize {
        match self {
            Self::CostBased => {
                MAX_OPTIONAL_ALTERNATIVE_COUNT.min((search_seconds / ALTERNATIVE_SECONDS) as usize)
            }
            Self::Exhaustive => usize::MAX,
            Self::Perturbed { .. } => 0,
        }
    }

    pub fn keeps_all_alternatives(self) -> bool {
        matches!(self, Self::Exhaustive)
    }

    /// Whether the search skips no strategy by a heuristic.
    pub fn tries_all_strategies(self) -> bool {
        !matches!(self, Self::CostBased)
    }

    /// Returns `heuristic_choice`, unless the policy forces a choice for `salt`.
    pub fn make_choice(self, heuristic_choice: bool, salt: impl Hash) -> bool {
        self.get_forced_choice(salt).unwrap_or(heuristic_choice)
    }

    pub fn get_forced_choice(self, salt: impl Hash) -> Option<bool> {
        self.draw_random(salt).map(|random| !random.is_multiple_of(3))
    }

    /// Returns the cost to add to the exchange that `salt` identifies. Some are negative, so that
    /// strategies with many exchanges also win.
    pub fn get_exchange_bias_seconds(self, salt: impl Hash) -> f64 {
        self.draw_random(salt).map_or(0.0, |random| (random % 1000) as f64 - 300.0)
    }

    /// Cancels the mean bias of an exchange that a strategy needs several of, and a little more.
    pub fn get_follow_up_discount_seconds(self) -> f64 {
        if matches!(self, Self::Perturbed { .. }) { 300.0 } else { 0.0 }
    }

    /// Returns the rows of a first prefix join, if they do not follow from the estimates.
    pub fn get_forced_prefix_size(self) -> Option<f64> {
        matches!(self, Self::Perturbed { .. }).then_some(3.0)
    }

    /// Returns the waves of a shuffle, of which a small table would get only one.
    pub fn get_forced_wave_count(self, salt: impl Hash) -> Option<f64> {
        self.draw_random(salt).map(|random| (1 + random % 5) as f64)
    }

    /// Whether a strategy with many round trips, which never wins on a small table, replaces the others.
    pub fn forces_multi_round_strategies(self) -> bool {
        matches!(self, Self::Perturbed { .. })
    }

    fn draw_random(self, salt: impl Hash) -> Option<u64> {
        let Self::Perturbed { seed } = self else { return None };
        Some(compute_hash((seed, salt)))
    }
}

//! What the failed attempts of a query change in its next plan.

use std::collections::BTreeSet;

use cutwise_job::{Failure, Feedback, Stale};
use cutwise_types::{Error, RetryCause, SqlState, TableId};

/// Above this many pending keys, the first attempt waits for a new epoch instead of broadcasting
/// them. Each such wait multiplies the limit by `PENDING_LIMIT_GROWTH`.
const INITIAL_PENDING_LIMIT: usize = 4_000;
const PENDING_LIMIT_GROWTH: usize = 16;
/// After this many mispredicted exchanges, a plan runs whatever its sizes.
const MAX_REPLAN_COUNT: usize = 6;

/// What the failed attempts require of the next plan.
#[derive(Clone)]
pub(crate) struct PlanFeedback {
    pub allows_speculative_arithmetic: bool,
    pub allows_eager_aggregation: bool,
    /// False once a plan has exceeded the limit of a join or of memory.
    pub allows_optimistic_plan: bool,
    /// False once a conservative plan has had no memory for the rows whose keys are on several nodes.
    pub allows_key_locality: bool,
    pub replan_count: usize,
    /// The attempts that stopped early and found too few rows.
    pub failed_prefix_count: u32,
    /// The tables whose statistics were refreshed, and so are not checked again.
    pub refreshed_tables: BTreeSet<TableId>,
    pub max_pending_count: usize,
}

impl Default for PlanFeedback {
    fn default() -> Self {
        Self {
            allows_speculative_arithmetic: false,
            allows_eager_aggregation: false,
            allows_optimistic_plan: false,
            allows_key_locality: true,
            replan_count: 0,
            failed_prefix_count: 0,
            refreshed_tables: BTreeSet::new(),
            max_pending_count: INITIAL_PENDING_LIMIT,
        }
    }
}

impl PlanFeedback {
    /// Whether an exchange that is far larger than predicted may fail the next attempt.
    pub fn allows_replanning(&self) -> bool {
        self.replan_count < MAX_REPLAN_COUNT
    }

    /// Whether an attempt has failed because of a wrong estimate.
    pub fn has_misestimate(&self) -> bool {
        self.replan_count > 0 || self.failed_prefix_count > 0 || !self.allows_optimistic_plan
    }
}

impl Feedback for PlanFeedback {
    fn record_failure(&mut self, failure: &Failure) -> bool {
        match failure {
            Failure::Error(error) => return self.work_around_error(error),
            Failure::Fault(_) => return false,
            Failure::Stale(stale) => self.record_refresh(*stale),
            Failure::Oversize { .. } | Failure::Superseded => self.replan_count += 1,
        }
        true
    }
}

impl PlanFeedback {
    /// Returns whether another attempt may avoid `error`.
    fn work_around_error(&mut self, error: &Error) -> bool {
        match error.state {
            // The row or the partial sum that overflowed may be one that a join discards.
            SqlState::OUT_OF_RANGE | SqlState::DATETIME_OVERFLOW => {
                // Partial sums of integers have a wider type, so they do not overflow.
                let may_be_partial_sum = error.state == SqlState::DATETIME_OVERFLOW
                    || error.retry_cause == Some(RetryCause::NumericOverflow);
                std::mem::take(&mut self.allows_speculative_arithmetic)
                    || may_be_partial_sum && std::mem::take(&mut self.allows_eager_aggregation)
            }
            // So may the row from whose infinite time a field was extracted, or one with an invalid unit.
            SqlState::UNSUPPORTED | SqlState::INVALID_PARAMETER => {
                std::mem::take(&mut self.allows_speculative_arithmetic)
            }
            // A product does not distribute over a sum with an infinite operand.
            SqlState::FLOATING_POINT_EXCEPTION => {
                std::mem::take(&mut self.allows_eager_aggregation)
            }
            SqlState::TOO_MANY_PAIRS | SqlState::OUT_OF_MEMORY => {
                std::mem::take(&mut self.allows_optimistic_plan)
                    || error.retry_cause == Some(RetryCause::SharedRowsExceedMemory)
                        && std::mem::take(&mut self.allows_key_locality)
            }
            SqlState::PREFIX_EXHAUSTED => {
                self.failed_prefix_count += 1;
                true
            }
            _ => false,
        }
    }

    fn record_refresh(&mut self, stale: Stale) {
        match stale {
            Stale::Statistics(table) => self.refreshed_tables.extend([table]),
            Stale::PendingKeys { .. } => {
                self.max_pending_count =
                    self.max_pending_count.saturating_mul(PENDING_LIMIT_GROWTH);
            }
            Stale::Catalog(_) | Stale::Dictionary | Stale::Epoch { .. } => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_retried_only_while_a_workaround_remains() {
        for (sql_state, expected_count) in [
            (SqlState::OUT_OF_RANGE, 1),
            (SqlState::UNSUPPORTED, 1),
            (SqlState::FLOATING_POINT_EXCEPTION, 0),
            (SqlState::CANCELLED, 0),
        ] {
            let mut feedback =
                PlanFeedback { allows_speculative_arithmetic: true, ..Default::default() };
            let failure = Error::new(sql_state, "planted").into();
            let retry_count = (0..5).filter(|_| feedback.record_failure(&failure)).count();
            assert_eq!(retry_count, expected_count, "{sql_state:?}");
        }
    }

    #[test]
    fn misestimates_end_the_size_checks() {
        let mut feedback = PlanFeedback::default();
        for _ in 0..MAX_REPLAN_COUNT {
            assert!(feedback.allows_replanning());
            feedback.record_failure(&Failure::Oversize { fingerprint: 7 });
        }
        assert!(!feedback.allows_replanning());
    }
}

//! The whole retry policy, as one function without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cutwise_types::{Error, NodeId, NodeSet, Numeric, Result, SqlState, TableId};
use tokio::time::Instant;

use crate::{Failure, Fault, Stale};

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
const MAX_CORRUPTION_COUNT: usize = 16;
/// Above this many pending keys, the first attempt waits for a new epoch instead of broadcasting
/// them. Each such wait multiplies the limit by `PENDING_LIMIT_GROWTH`.
const INITIAL_PENDING_LIMIT: usize = 4_000;
const PENDING_LIMIT_GROWTH: usize = 16;
/// After this many mispredicted exchanges, a plan runs whatever its sizes.
const MAX_REPLAN_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub struct RetryLimits {
    /// How long to wait for a fragment that no host can pin.
    pub unavailable_timeout: Duration,
    pub max_attempt_count: usize,
}

/// What the failed attempts require of the next plan.
#[derive(Clone)]
pub struct PlanFeedback {
    pub allows_speculative_arithmetic: bool,
    pub allows_eager_aggregation: bool,
    /// False once a plan has exceeded the limit of a join or of memory.
    pub allows_optimistic_plan: bool,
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

/// The outcome of the failed attempts of one query or refresh.
#[derive(Default)]
pub(crate) struct RetryState {
    pub feedback: PlanFeedback,
    /// Homes whose pin has failed. They are probed before another attempt fences other nodes.
    pub suspect_homes: NodeSet,
    /// The hosts that have passed a probe since then.
    pub probed_hosts: BTreeMap<NodeId, NodeId>,
    pub has_lease_expired: bool,
    failure_count: usize,
    /// The jobs that a fault has ended.
    abort_count: usize,
    corruption_count: usize,
    backoff: Duration,
    /// When the current sequence of attempts that found an unavailable fragment began.
    unavailable_since: Option<Instant>,
}

pub(crate) struct FailedAttempt {
    pub failure: Failure,
    pub start_time: Instant,
    pub end_time: Instant,
    /// False if the attempt failed while it chose hosts or planned.
    pub has_started_job: bool,
    /// Whether the link state changed during the attempt.
    pub has_mesh_changed: bool,
}

/// What precedes the next attempt.
#[derive(Debug, PartialEq)]
pub(crate) struct Retry {
    pub refresh: Option<Stale>,
    pub delay: Duration,
    /// Whether to wait for a slot of the retry queue.
    pub is_queued: bool,
}

/// Records `attempt` in `state`. Returns how to try again, or the error that the client gets.
pub(crate) fn decide_retry(
    state: &mut RetryState,
    limits: RetryLimits,
    attempt: FailedAttempt,
) -> Result<Retry> {
    // A failure that a new fault explains is no reason to wait longer.
    if attempt.has_mesh_changed {
        (state.backoff, state.has_lease_expired) = (Duration::ZERO, false);
    }
    let unavailable_since = state.unavailable_since.take().unwrap_or(attempt.start_time);
    let (mut refresh, mut is_delayed) = (None, false);
    match attempt.failure {
        Failure::Error(error) if state.work_around_error(&error) => {}
        Failure::Error(error) => return Err(error),
        Failure::Fault(Fault::Unavailable(error)) => {
            if attempt.end_time - unavailable_since >= limits.unavailable_timeout {
                return Err(error);
            }
            (state.unavailable_since, is_delayed) = (Some(unavailable_since), true);
        }
        Failure::Fault(Fault::Unreadable(home)) => {
            state.probed_hosts.remove(&home);
            is_delayed = !state.suspect_homes.insert(home);
        }
        Failure::Fault(fault @ (Fault::Disconnected | Fault::LeaseExpired)) => {
            state.has_lease_expired |= fault == Fault::LeaseExpired;
            state.abort_count += usize::from(attempt.has_started_job);
            is_delayed = true;
        }
        Failure::Stale(stale) => {
            state.feedback.record_refresh(stale);
            refresh = Some(stale);
        }
        Failure::Oversize { .. } | Failure::Superseded => state.feedback.replan_count += 1,
    }
    state.failure_count += 1;
    if state.failure_count >= limits.max_attempt_count {
        let message =
            format!("links or nodes failed during each of {} attempts", state.failure_count);
        return Err(Error::new(SqlState::UNAVAILABLE, message));
    }
    // The delay leaves time for the link state to converge.
    if is_delayed {
        state.backoff = (state.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
    }
    Ok(Retry {
        refresh,
        delay: if is_delayed { state.backoff } else { Duration::ZERO },
        // The first retry is never queued, so that one fault costs the least time.
        is_queued: state.abort_count > 1,
    })
}

impl RetryState {
    /// Returns whether another attempt may avoid an error with `sql_state`.
    fn work_around_error(&mut self, error: &Error) -> bool {
        let feedback = &mut self.feedback;
        match error.state {
            // The row or the partial sum that overflowed may be one that a join discards.
            SqlState::OUT_OF_RANGE | SqlState::DATETIME_OVERFLOW => {
                // Partial sums of integers have a wider type, so they do not overflow.
                let may_be_partial_sum = error.state == SqlState::DATETIME_OVERFLOW
                    || error.message.contains(&Numeric::create_overflow_error().message);
                std::mem::take(&mut feedback.allows_speculative_arithmetic)
                    || may_be_partial_sum && std::mem::take(&mut feedback.allows_eager_aggregation)
            }
            // So may the row from whose infinite time a field was extracted, or one with an invalid unit.
            SqlState::UNSUPPORTED | SqlState::INVALID_PARAMETER => {
                std::mem::take(&mut feedback.allows_speculative_arithmetic)
            }
            // A product does not distribute over a sum with an infinite operand.
            SqlState::FLOATING_POINT_EXCEPTION => {
                std::mem::take(&mut feedback.allows_eager_aggregation)
            }
            SqlState::TOO_MANY_PAIRS | SqlState::OUT_OF_MEMORY => {
                std::mem::take(&mut feedback.allows_optimistic_plan)
            }
            SqlState::PREFIX_EXHAUSTED => {
                feedback.failed_prefix_count += 1;
                true
            }
            // A node discards a segment that failed its checksum, so the next attempt reads a copy.
            SqlState::DATA_CORRUPTED => {
                self.corruption_count += 1;
                self.corruption_count <= MAX_CORRUPTION_COUNT
            }
            _ => false,
        }
    }
}

impl PlanFeedback {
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

    const LIMITS: RetryLimits =
        RetryLimits { unavailable_timeout: Duration::from_secs(3), max_attempt_count: 20 };

    /// Each attempt takes one second.
    fn decide_all(state: &mut RetryState, failures: Vec<Failure>) -> Vec<Result<Retry>> {
        let now = Instant::now();
        let decide = |(index, failure)| {
            let [start_time, end_time] =
                [index, index + 1].map(|seconds| now + Duration::from_secs(seconds));
            let (has_started_job, has_mesh_changed) = (true, false);
            let attempt =
                FailedAttempt { failure, start_time, end_time, has_started_job, has_mesh_changed };
            decide_retry(state, LIMITS, attempt)
        };
        (0..).zip(failures).map(decide).collect()
    }

    fn find_refusal(state: &mut RetryState, failures: Vec<Failure>) -> Option<usize> {
        decide_all(state, failures).iter().position(Result::is_err)
    }

    #[test]
    fn repeated_faults_back_off_and_queue_from_the_second_on() {
        let retries = decide_all(&mut RetryState::default(), vec![Failure::DISCONNECTED; 20]);
        let actual =
            retries.iter().flatten().map(|retry| (retry.delay.as_millis(), retry.is_queued));
        let expected =
            [(25, false), (50, true), (100, true), (200, true), (400, true), (400, true)];
        assert_eq!(Vec::from_iter(actual.take(6)), expected);
        assert_eq!(retries.iter().position(Result::is_err), Some(19));
    }

    #[test]
    fn only_uninterrupted_unavailability_counts_toward_its_timeout() {
        let unavailable = Fault::Unavailable(Error::new(SqlState::UNAVAILABLE, "s001"));
        let mut failures = vec![Failure::from(unavailable); 6];
        assert_eq!(find_refusal(&mut RetryState::default(), failures.clone()), Some(2));
        failures[2] = Failure::DISCONNECTED;
        assert_eq!(find_refusal(&mut RetryState::default(), failures), Some(5));
    }

    #[test]
    fn an_error_is_retried_only_while_a_workaround_remains() {
        for (sql_state, expected_index) in [
            (SqlState::OUT_OF_RANGE, 1),
            (SqlState::UNSUPPORTED, 1),
            (SqlState::FLOATING_POINT_EXCEPTION, 0),
            (SqlState::DATA_CORRUPTED, MAX_CORRUPTION_COUNT),
            (SqlState::CANCELLED, 0),
        ] {
            let mut state = RetryState::default();
            state.feedback.allows_speculative_arithmetic = true;
            let failures = vec![Error::new(sql_state, "planted").into(); 19];
            assert_eq!(find_refusal(&mut state, failures), Some(expected_index), "{sql_state:?}");
        }
    }

    #[test]
    fn misestimates_retry_at_once_and_end_the_size_checks() {
        let mut state = RetryState::default();
        for retry in decide_all(&mut state, vec![Failure::Oversize { fingerprint: 7 }; 6]) {
            assert_eq!(retry, Ok(Retry { refresh: None, delay: Duration::ZERO, is_queued: false }));
        }
        assert!(!state.feedback.allows_replanning());
    }
}

//! Decides, without I/O, whether and when a failed job runs again.

use std::collections::BTreeMap;
use std::time::Duration;

use cutwise_types::{Error, NodeId, NodeSet, Result, SqlState};
use tokio::time::Instant;

use crate::snapshots::SnapshotAccess;
use crate::{Failure, Fault, Stale};

const MIN_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_millis(400);
/// Faults that end a query's jobs within this time of each other are one burst, such as a storm's onset.
const BURST_GAP: Duration = Duration::from_millis(2500);
/// Each job crosses the whole mesh, even if the next fault ends it at once, so a burst delays them more.
const BURST_DELAY_MILLISECONDS: [u64; 4] = [0, 150, 600, 1000];
const MAX_CORRUPTION_COUNT: usize = 16;

#[derive(Clone, Copy)]
pub struct RetryLimits {
    /// How long to wait for a fragment that no host can pin.
    pub unavailable_timeout: Duration,
    pub max_attempt_count: usize,
}

/// What the failed attempts require of the next program.
pub trait Feedback {
    /// Records `failure`. Returns whether a changed program may avoid it.
    fn record_failure(&mut self, failure: &Failure) -> bool;
}

/// The program never changes.
impl Feedback for () {
    fn record_failure(&mut self, _: &Failure) -> bool {
        false
    }
}

/// The outcome of the failed attempts of one query or refresh.
#[derive(Default)]
pub(crate) struct RetryState {
    /// Homes whose pin has failed. They are probed before another attempt fences other nodes.
    pub suspect_homes: NodeSet,
    /// The hosts that have passed a probe since then.
    pub probed_hosts: BTreeMap<NodeId, NodeId>,
    /// Whether every unhealthy home is a suspect. After a blackout many are unreadable, and a failed
    /// job reports only the first.
    pub has_found_unreadable_home: bool,
    pub has_lease_expired: bool,
    /// What each attempt pins and probes.
    pub snapshot_access: SnapshotAccess,
    failure_count: usize,
    /// The jobs that a fault has ended.
    pub abort_count: usize,
    /// Those during which the link state did not change.
    pub unexplained_abort_count: usize,
    /// When the latest aborted job ended, and how many of its burst preceded it.
    latest_abort: Option<(Instant, usize)>,
    corruption_count: usize,
    backoff: Duration,
    /// When the current sequence of attempts that found an unavailable fragment began.
    pub unavailable_since: Option<Instant>,
}

impl RetryState {
    /// Returns the least delay of the next job.
    fn record_abort(&mut self, time: Instant) -> Duration {
        let previous = self.latest_abort.filter(|(previous, _)| time - *previous < BURST_GAP);
        let index =
            previous.map_or(0, |(_, index)| index + 1).min(BURST_DELAY_MILLISECONDS.len() - 1);
        (self.abort_count, self.latest_abort) = (self.abort_count + 1, Some((time, index)));
        Duration::from_millis(BURST_DELAY_MILLISECONDS[index])
    }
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
    feedback: &mut impl Feedback,
    limits: RetryLimits,
    attempt: FailedAttempt,
) -> Result<Retry> {
    // A failure that a new fault explains is no reason to wait longer.
    if attempt.has_mesh_changed {
        (state.backoff, state.has_lease_expired) = (Duration::ZERO, false);
    }
    let unavailable_since = state.unavailable_since.unwrap_or(attempt.start_time);
    // Only a job that may have pinned every fragment interrupts the wait for one.
    if attempt.has_started_job && !matches!(attempt.failure, Failure::Fault(Fault::Unreadable(_))) {
        state.unavailable_since = None;
    }
    let (mut refresh, mut is_delayed, mut burst_delay) = (None, false, Duration::ZERO);
    let is_avoidable = feedback.record_failure(&attempt.failure);
    match attempt.failure {
        // A node discards a segment that failed its checksum, so the next attempt reads a copy.
        Failure::Error(Error { state: SqlState::DATA_CORRUPTED, .. })
            if state.corruption_count < MAX_CORRUPTION_COUNT =>
        {
            state.corruption_count += 1
        }
        Failure::Error(_) if is_avoidable => {}
        Failure::Error(error) => return Err(error),
        Failure::Fault(Fault::Unavailable(error)) => {
            if attempt.end_time - unavailable_since >= limits.unavailable_timeout {
                return Err(error);
            }
            (state.unavailable_since, is_delayed) = (Some(unavailable_since), true);
        }
        Failure::Fault(Fault::Unreadable(home)) => {
            state.probed_hosts.remove(&home);
            state.has_found_unreadable_home = true;
            is_delayed = !state.suspect_homes.insert(home);
        }
        Failure::Fault(fault @ (Fault::Disconnected | Fault::LeaseExpired)) => {
            state.has_lease_expired |= fault == Fault::LeaseExpired;
            if attempt.has_started_job {
                state.unexplained_abort_count += usize::from(!attempt.has_mesh_changed);
                burst_delay = state.record_abort(attempt.end_time);
            }
            is_delayed = true;
        }
        Failure::Stale(stale) => refresh = Some(stale),
        Failure::Oversize { .. } | Failure::Superseded | Failure::Fault(Fault::SnapshotLost) => {}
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
        delay: if is_delayed { state.backoff.max(burst_delay) } else { Duration::ZERO },
        // The first retry is never queued, so that one fault costs the least time.
        is_queued: state.abort_count > 1,
    })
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
            decide_retry(state, &mut (), LIMITS, attempt)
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
            [(25, false), (150, true), (600, true), (1000, true), (1000, true), (1000, true)];
        assert_eq!(Vec::from_iter(actual.take(6)), expected);
        assert_eq!(retries.iter().position(Result::is_err), Some(19));
    }

    #[test]
    fn only_uninterrupted_unavailability_counts_toward_its_timeout() {
        let unavailable = Fault::Unavailable(Error::new(SqlState::UNAVAILABLE, "s001"));
        let mut failures = vec![Failure::from(unavailable); 6];
        assert_eq!(find_refusal(&mut RetryState::default(), failures.clone()), Some(2));
        failures[2] = Failure::DISCONNECTED;
        assert_eq!(find_refusal(&mut RetryState::default(), failures.clone()), Some(5));
        failures[2] = Fault::Unreadable(NodeId(1)).into();
        assert_eq!(find_refusal(&mut RetryState::default(), failures), Some(3));
    }

    #[test]
    fn only_corruption_is_retried_with_the_same_program() {
        for (sql_state, expected_index) in
            [(SqlState::DATA_CORRUPTED, MAX_CORRUPTION_COUNT), (SqlState::OUT_OF_RANGE, 0)]
        {
            let failures = vec![Error::new(sql_state, "planted").into(); 19];
            assert_eq!(find_refusal(&mut RetryState::default(), failures), Some(expected_index));
        }
    }

    #[test]
    fn misestimates_retry_at_once() {
        let failures = vec![Failure::Oversize { fingerprint: 7 }; 6];
        for retry in decide_all(&mut RetryState::default(), failures) {
            assert_eq!(retry, Ok(Retry { refresh: None, delay: Duration::ZERO, is_queued: false }));
        }
    }
}

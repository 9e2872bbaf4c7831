//! Lets the aborted queries of the whole mesh run again a few at a time, oldest first.
//!
//! A fault aborts every query in flight. If all of them restarted together, each would take longer
//! than the time to the next fault, and the backlog would only grow. A query that competes with this
//! node's has had a rank here, so every node knows about the same queue without any message.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::{JobId, Priority};

/// Enough concurrent queries to keep the links busy during each other's round trips.
const SLOT_COUNT: usize = 6;
/// A running attempt holds its slot only this long, so that long queries cannot block short ones.
const RUN_TIMEOUT: Duration = Duration::from_secs(3);
/// An aborted query that leaves its slot unused for this long is taken to have ended.
const RESTART_TIMEOUT: Duration = Duration::from_millis(300);
/// Bounds the wait behind any number of aborted queries that have ended unnoticed.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(8);

enum QueryState {
    Running { job: JobId, start_time: Instant },
    Aborted { abort_time: Instant, slot_time: Option<Instant> },
}

#[derive(Default)]
pub(crate) struct RetryQueue {
    /// The unfinished queries, oldest first.
    queries: Mutex<BTreeMap<Priority, QueryState>>,
    completions: Notify,
}

impl RetryQueue {
    pub(crate) fn record_start(&self, job: JobId) {
        let state = QueryState::Running { job, start_time: Instant::now() };
        self.queries.lock().insert(job.get_priority(), state);
    }

    pub(crate) fn record_end(&self, ended_job: JobId, expects_retry: bool) {
        let (priority, mut queries) = (ended_job.get_priority(), self.queries.lock());
        // The header of the next attempt can overtake an abort.
        if !matches!(queries.get(&priority), Some(QueryState::Running { job, .. }) if *job != ended_job)
        {
            match expects_retry {
                true => queries.insert(
                    priority,
                    QueryState::Aborted { abort_time: Instant::now(), slot_time: None },
                ),
                false => queries.remove(&priority),
            };
        }
        assign_slots(&mut queries);
        self.completions.notify_waiters();
    }

    /// Waits until few queries before `priority` are unfinished.
    pub async fn wait_for_slot(&self, priority: Priority) {
        while assign_slots(&mut self.queries.lock()).is_some_and(|last| last < priority) {
            timeout(RESTART_TIMEOUT, self.completions.notified()).await.ok();
        }
    }
}

/// Removes the queries whose slots have expired. Returns the holder of the last slot, if none is free.
fn assign_slots(queries: &mut BTreeMap<Priority, QueryState>) -> Option<Priority> {
    let (now, mut holder_count) = (Instant::now(), 0);
    queries.retain(|_, state| {
        let is_retained = match state {
            QueryState::Running { start_time, .. } => now < *start_time + RUN_TIMEOUT,
            QueryState::Aborted { abort_time, slot_time } => {
                now < *abort_time + QUEUE_TIMEOUT
                    && (holder_count >= SLOT_COUNT
                        || now < *slot_time.get_or_insert(now) + RESTART_TIMEOUT)
            }
        };
        holder_count += usize::from(is_retained);
        is_retained
    });
    queries.keys().nth(SLOT_COUNT - 1).copied()
}

#[cfg(test)]
mod tests {
    use cutwise_types::NodeId;
    use futures::FutureExt;

    use super::*;
    use crate::JobIdGenerator;

    fn abort_jobs(queue: &RetryQueue, count: usize) -> Vec<JobId> {
        let generator = JobIdGenerator::new(NodeId(1), 0);
        let generate_job =
            |_| generator.generate_id(generator.assign_priority(0, Default::default()));
        let jobs: Vec<JobId> = (0..count).map(generate_job).collect();
        jobs.iter().for_each(|&job| queue.record_start(job));
        jobs.iter().for_each(|&job| queue.record_end(job, true));
        jobs
    }

    fn count_runnable_jobs(queue: &RetryQueue, jobs: &[JobId]) -> usize {
        jobs.iter().filter_map(|job| queue.wait_for_slot(job.get_priority()).now_or_never()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn completion_passes_one_slot_to_the_oldest_waiting_query() {
        let queue = RetryQueue::default();
        let jobs = abort_jobs(&queue, 20);
        assert_eq!(count_runnable_jobs(&queue, &jobs[SLOT_COUNT..]), 0);
        queue.record_start(jobs[0]);
        queue.record_end(jobs[0], false);
        assert_eq!(count_runnable_jobs(&queue, &jobs[SLOT_COUNT..]), 1);
        assert_eq!(count_runnable_jobs(&queue, &jobs[SLOT_COUNT + 1..]), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_and_long_queries_lose_their_slots() {
        let queue = RetryQueue::default();
        let jobs = abort_jobs(&queue, 2 * SLOT_COUNT + 1);
        jobs[..SLOT_COUNT].iter().for_each(|&job| queue.record_start(job));
        let start_time = Instant::now();
        queue.wait_for_slot(jobs[2 * SLOT_COUNT].get_priority()).await;
        assert_eq!(start_time.elapsed(), RUN_TIMEOUT + RESTART_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn many_queries_that_never_restart_expire_together() {
        let queue = RetryQueue::default();
        let (jobs, start_time) = (abort_jobs(&queue, 800), Instant::now());
        queue.wait_for_slot(jobs[799].get_priority()).await;
        assert!(start_time.elapsed() <= QUEUE_TIMEOUT + RESTART_TIMEOUT);
        assert!(queue.queries.lock().is_empty());
    }
}

//! Decides whether this node starts another query, without sending a message.
//!
//! A node runs a rank of nearly every job, so its ranks show the load of the whole mesh. Their number
//! alone does not prove overload: jobs also pile up behind a fault or on a slow machine. So a token
//! bucket, which every coordinator's new queries drain, guarantees a rate that is always admitted.
//! Only the queries beyond it depend on the number of ranks, and only on those that cost no more.
//! See journal/admission-control.md.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_job::{CostClass, LoadRecorder};
use cutwise_types::{Error, Result, SqlState};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// The bucket holds the guaranteed queries of this many seconds.
const BURST_SECONDS: f64 = 10.0;
/// Several coordinators can take the same token at once. They repay it, up to this many seconds' worth.
const MAX_DEBT_SECONDS: f64 = 0.5;
/// A query beyond the guaranteed rate waits while this many ranks run on the node.
const MAX_RANK_COUNT: usize = 24;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct AdmissionLimits {
    /// The most queries that the node coordinates or queues at once.
    pub max_query_count: usize,
    /// The rate of queries, from all coordinators together, that is admitted under any load.
    pub guaranteed_queries_per_minute: u32,
}

impl AdmissionLimits {
    pub const DEFAULT: Self = Self { max_query_count: 256, guaranteed_queries_per_minute: 480 };

    fn get_token_rate(&self) -> f64 {
        f64::from(self.guaranteed_queries_per_minute) / 60.0
    }
}

/// A job that has run this long has proved to cost more than `cost`, whatever its own class.
fn get_max_age(cost: CostClass) -> Duration {
    Duration::from_millis(4u64.saturating_pow(u32::from(cost.0) + 2)).max(QUEUE_TIMEOUT)
}

pub struct Admission {
    limits: AdmissionLimits,
    query_slots: Arc<Semaphore>,
    load: Mutex<Load>,
    load_decrease: Notify,
}

/// The start time of each member, by its cost and its sequence number.
type LoadSet = BTreeMap<(CostClass, u64), Instant>;

struct Load {
    token_count: f64,
    refill_time: Instant,
    ranks: LoadSet,
    /// The admitted queries that had no token. Those that are between attempts have no rank.
    excess_queries: LoadSet,
    /// Only the first may be admitted: the cheapest, and among equals the oldest.
    waiting_queries: LoadSet,
    next_sequence: u64,
}

/// A member of one set of [`Load`], until it is dropped.
pub struct LoadGuard {
    admission: Arc<Admission>,
    key: (CostClass, u64),
    select_set: fn(&mut Load) -> &mut LoadSet,
}

/// Held while the query runs.
pub struct QueryPermit {
    _slot: OwnedSemaphorePermit,
}

impl Admission {
    pub fn new(limits: AdmissionLimits) -> Arc<Self> {
        let load = Load {
            token_count: limits.get_token_rate() * BURST_SECONDS,
            refill_time: Instant::now(),
            ranks: LoadSet::new(),
            excess_queries: LoadSet::new(),
            waiting_queries: LoadSet::new(),
            next_sequence: 0,
        };
        Arc::new(Self {
            limits,
            query_slots: Arc::new(Semaphore::new(limits.max_query_count)),
            load: Mutex::new(load),
            load_decrease: Notify::new(),
        })
    }

    /// Fails with SQLSTATE 53000 if the node already coordinates as many queries as it may.
    pub fn reserve_slot(&self) -> Result<QueryPermit> {
        let slot = self.query_slots.clone().try_acquire_owned().map_err(|_| {
            let message =
                format!("all of its {} query slots are in use", self.limits.max_query_count);
            Error::new(SqlState::OVERLOADED, message)
        })?;
        Ok(QueryPermit { _slot: slot })
    }

    /// Waits for at most a second, and fails with SQLSTATE 53000 under overload. Returns a guard if
    /// the query is beyond the guaranteed rate.
    pub async fn admit_query(self: &Arc<Self>, cost: CostClass) -> Result<Option<LoadGuard>> {
        timeout(QUEUE_TIMEOUT, self.wait_for_capacity(cost)).await.map_err(|_| {
            let message = format!(
                "queries arrive faster than the guaranteed {} a minute, and the mesh had no free \
                 capacity within {QUEUE_TIMEOUT:?}",
                self.limits.guaranteed_queries_per_minute
            );
            Error::new(SqlState::OVERLOADED, message)
        })
    }

    pub(crate) fn count_ranks(&self) -> usize {
        self.load.lock().ranks.len()
    }

    async fn wait_for_capacity(self: &Arc<Self>, cost: CostClass) -> Option<LoadGuard> {
        let waiter = self.add_load(&mut self.load.lock(), cost, |load| &mut load.waiting_queries);
        // Links and cores serve short work first, so costlier queries hardly delay this one.
        let has_capacity = |set: &LoadSet| {
            let members = set.range(..=(cost, u64::MAX));
            members
                .filter(|(_, time)| time.elapsed() <= get_max_age(cost))
                .nth(MAX_RANK_COUNT - 1)
                .is_none()
        };
        loop {
            let load_decrease = self.load_decrease.notified();
            let missing_token_count = {
                let load = &mut self.load.lock();
                self.refill_tokens(load);
                if load.waiting_queries.keys().next() != Some(&waiter.key) {
                    f64::MAX
                } else if load.token_count >= 1.0 {
                    load.token_count -= 1.0;
                    return None;
                } else if has_capacity(&load.ranks) && has_capacity(&load.excess_queries) {
                    load.token_count = load.token_count.min(0.0);
                    return Some(self.add_load(load, cost, |load| &mut load.excess_queries));
                } else {
                    1.0 - load.token_count
                }
            };
            let refill_seconds =
                (missing_token_count / self.limits.get_token_rate()).clamp(1e-3, 1.0);
            timeout(Duration::from_secs_f64(refill_seconds), load_decrease).await.ok();
        }
    }

    fn refill_tokens(&self, load: &mut Load) {
        let (rate, now) = (self.limits.get_token_rate(), Instant::now());
        let added_count = rate * (now - load.refill_time).as_secs_f64();
        load.token_count = (load.token_count + added_count).min(rate * BURST_SECONDS);
        load.refill_time = now;
    }

    fn add_load(
        self: &Arc<Self>,
        load: &mut Load,
        cost: CostClass,
        select_set: fn(&mut Load) -> &mut LoadSet,
    ) -> LoadGuard {
        let key = (cost, load.next_sequence);
        load.next_sequence += 1;
        select_set(load).insert(key, Instant::now());
        LoadGuard { admission: self.clone(), key, select_set }
    }
}

impl LoadRecorder for Admission {
    fn record_rank(self: Arc<Self>, cost: CostClass, takes_token: bool) -> Box<dyn Send> {
        let load = &mut self.load.lock();
        if takes_token {
            self.refill_tokens(load);
            load.token_count =
                (load.token_count - 1.0).max(-MAX_DEBT_SECONDS * self.limits.get_token_rate());
        }
        Box::new(self.add_load(load, cost, |load| &mut load.ranks))
    }
}

impl Drop for LoadGuard {
    fn drop(&mut self) {
        (self.select_set)(&mut self.admission.load.lock()).remove(&self.key);
        self.admission.load_decrease.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const LARGE: CostClass = CostClass(4);

    fn record_ranks(
        admission: &Arc<Admission>,
        count: usize,
        takes_token: bool,
    ) -> Vec<Box<dyn Send>> {
        (0..count).map(|_| admission.clone().record_rank(LARGE, takes_token)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn peak_load_and_a_burst_never_wait_behind_stalled_and_retried_jobs() {
        let admission = Admission::new(AdmissionLimits::DEFAULT);
        let (_retries, _burst) =
            (record_ranks(&admission, 500, false), record_ranks(&admission, 30, true));
        let (start_time, mut permits) = (Instant::now(), Vec::new());
        for _ in 0..200 {
            permits.push(admission.admit_query(LARGE).await.unwrap());
            sleep(Duration::from_millis(200)).await;
        }
        assert_eq!(start_time.elapsed(), Duration::from_secs(40));
    }

    #[tokio::test(start_paused = true)]
    async fn any_rate_is_admitted_while_few_ranks_run() {
        let (admission, start_time) = (Admission::new(AdmissionLimits::DEFAULT), Instant::now());
        let _ranks = record_ranks(&admission, MAX_RANK_COUNT - 1, true);
        for _ in 0..1000 {
            admission.admit_query(LARGE).await.unwrap();
        }
        assert_eq!(start_time.elapsed(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn the_excess_of_other_coordinators_causes_a_refusal_until_it_ends() {
        let admission = Admission::new(AdmissionLimits::DEFAULT);
        let mut ranks = record_ranks(&admission, 200, true);
        let start_remote_queries = async {
            for _ in 0..100 {
                ranks.push(admission.clone().record_rank(LARGE, true));
                sleep(Duration::from_millis(20)).await;
            }
        };
        let (result, ()) = tokio::join!(admission.admit_query(LARGE), start_remote_queries);
        assert_eq!(result.err().unwrap().state, SqlState::OVERLOADED);
        admission.admit_query(LARGE).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_query_overtakes_a_flood_of_large_ones() {
        let admission = Admission::new(AdmissionLimits::DEFAULT);
        let flood = futures::future::join_all((0..200).map(|_| admission.admit_query(LARGE)));
        let small_query = async {
            let start_time = Instant::now();
            admission.admit_query(CostClass::from_seconds(0.01)).await.unwrap();
            assert_eq!(start_time.elapsed(), Duration::ZERO);
        };
        let (results, ()) = tokio::join!(flood, async {
            sleep(Duration::from_millis(1)).await;
            small_query.await
        });
        assert!(results.iter().any(Result::is_err));
    }

    #[tokio::test(start_paused = true)]
    async fn ranks_that_outlast_their_class_no_longer_delay_it() {
        let limits =
            AdmissionLimits { guaranteed_queries_per_minute: 1, ..AdmissionLimits::DEFAULT };
        let admission = Admission::new(limits);
        let _ranks = record_ranks(&admission, MAX_RANK_COUNT, true);
        assert!(admission.admit_query(LARGE).await.is_err());
        sleep(Duration::from_secs(4)).await;
        admission.admit_query(LARGE).await.unwrap();
        assert!(admission.admit_query(CostClass::from_seconds(5.0)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_at_one_node_admits_the_burst_and_a_bounded_excess() {
        let admission = Admission::new(AdmissionLimits::DEFAULT);
        let results =
            futures::future::join_all((0..1000).map(|_| admission.admit_query(LARGE))).await;
        let admitted_count = results.iter().flatten().count();
        assert!((80 + MAX_RANK_COUNT..=88 + MAX_RANK_COUNT).contains(&admitted_count));
    }
}

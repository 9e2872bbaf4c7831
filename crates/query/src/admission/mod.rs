//! Decides whether this node starts another query, by the measured use of links and cores.
//!
//! A job's cost is its time on its busiest link or core, so waiting costs nothing. The header of each
//! job has its cost, and a node has a rank of nearly every job, so it knows the outstanding work of
//! all coordinators without a message. Links and cores serve each share separately and its short jobs
//! first, so a query waits for at most its own cost of each other job of its share.
//! See journal/design/admission-control.md.

mod costs;
mod pin_window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_job::{CostClass, JobId, LoadRecorder, Priority, RankLoad};
use cutwise_runtime::Share;
use cutwise_types::{Error, NodeId, Result, SqlState};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::costs::Prediction;
use self::costs::{Estimate, ShapeCosts};
use self::pin_window::PinWindow;

/// A query starts if it would wait for less than `min_seconds`, or than `job_count` times its cost.
struct WaitLimit {
    min_seconds: f64,
    job_count: f64,
}

const BURST_LIMIT: WaitLimit = WaitLimit { min_seconds: 5.0, job_count: 32.0 };
/// Applies for `OVERLOAD_DURATION` after the refusal of a query that cost little more, or less.
const OVERLOAD_LIMIT: WaitLimit = WaitLimit { min_seconds: 1.0, job_count: 3.0 };
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);
const SIMILAR_COST_RATIO: f64 = 2.0;
/// A burst of long queries may cause this wait, which is half of the default time limit.
const MAX_BURST_SECONDS: f64 = 60.0;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies to a query that waits only for the pin window, outside an overload.
const BURST_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces both while a node or a link is down. Faults slow jobs for seconds, which is no overload.
const OUTAGE_QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A job that outlasts its work and that of the jobs ahead by this much waits for something else.
const EXPIRY_FACTOR: f64 = 2.0;
const EXPIRY_MARGIN_SECONDS: f64 = 1.0;

#[derive(Clone, Copy)]
pub struct AdmissionLimits {
    /// The most runs that the node plans, queues or coordinates at once.
    pub max_query_count: usize,
}

impl AdmissionLimits {
    pub const DEFAULT: Self = Self { max_query_count: 256 };
}

pub struct Admission {
    node: NodeId,
    limits: AdmissionLimits,
    load: Mutex<Load>,
}

/// The keys of the maps are sequence numbers.
struct Load {
    slots: BTreeMap<u64, Share>,
    waiters: BTreeMap<u64, Waiter>,
    /// This node's admitted queries, and its ranks of other coordinators' jobs.
    jobs: BTreeMap<u64, JobWork>,
    /// The admitted queries whose rank has not started.
    starting_queries: BTreeMap<Priority, StartingQuery>,
    pin_window: PinWindow,
    /// The latest refusal of each share and cost.
    refusal_times: BTreeMap<(Share, CostClass), Instant>,
    shape_costs: ShapeCosts,
    rank_count: usize,
    next_sequence: u64,
}

struct Waiter {
    priority: Priority,
    prediction: Prediction,
    estimate: Estimate,
    admission: oneshot::Sender<()>,
}

struct StartingQuery {
    prediction: Prediction,
    /// Only the first query of a group counts toward the pin window.
    has_pin_slot: bool,
}

struct JobWork {
    share: Share,
    seconds: f64,
    expiry_time: Instant,
}

/// Held during an attempt of a query, from its planning on.
pub struct QueryPermit {
    admission: Arc<Admission>,
    sequence: u64,
    /// Set once the query has asked to start.
    priority: Option<Priority>,
}

struct RankGuard {
    admission: Arc<Admission>,
    sequence: u64,
    share: Share,
    /// Until the release, when the pins started, and how many jobs were pinning then.
    pin_start: Mutex<Option<(Instant, usize)>>,
    /// Only on the coordinator's rank of a query.
    prediction: Option<Prediction>,
}

impl Admission {
    pub fn new(node: NodeId, limits: AdmissionLimits, seed: u64) -> Arc<Self> {
        let load = Load {
            slots: BTreeMap::new(),
            waiters: BTreeMap::new(),
            jobs: BTreeMap::new(),
            starting_queries: BTreeMap::new(),
            pin_window: PinWindow::new(seed ^ u64::from(node.0)),
            refusal_times: BTreeMap::new(),
            shape_costs: ShapeCosts::default(),
            rank_count: 0,
            next_sequence: 0,
        };
        Arc::new(Self { node, limits, load: Mutex::new(load) })
    }

    /// Fails with SQLSTATE 53000 if all slots are in use and `share` has its part of them, unless the
    /// query `has_started` before.
    pub fn reserve_slot(self: &Arc<Self>, share: Share, has_started: bool) -> Result<QueryPermit> {
        let (mut load, max_count) = (self.load.lock(), self.limits.max_query_count);
        if load.slots.len() >= max_count && !has_started {
            let share_count = BTreeSet::from_iter(load.slots.values().chain([&share])).len();
            if load.slots.values().filter(|&&other| other == share).count()
                >= max_count / share_count
            {
                let message = format!("all of its {max_count} query slots are in use");
                return Err(Error::new(SqlState::OVERLOADED, message));
            }
        }
        let sequence = load.allocate_sequence();
        load.slots.insert(sequence, share);
        Ok(QueryPermit { admission: self.clone(), sequence, priority: None })
    }

    /// As [`Self::reserve_slot`]. Faults hold queries in their slots for seconds, so it waits while
    /// the mesh `has_outage`.
    pub(crate) async fn wait_for_slot(
        self: &Arc<Self>,
        share: Share,
        has_started: bool,
        has_outage: impl Fn() -> bool,
    ) -> Result<QueryPermit> {
        let deadline = Instant::now() + OUTAGE_QUEUE_TIMEOUT;
        loop {
            match self.reserve_slot(share, has_started) {
                Err(_) if Instant::now() < deadline && has_outage() => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    pub(crate) fn count_ranks(&self) -> usize {
        self.load.lock().rank_count
    }
}

impl QueryPermit {
    /// Waits until the query's job may start, and returns its cost. Fails with SQLSTATE 53000 under
    /// overload. A query that `has_started` before does not wait.
    pub(crate) async fn admit_job(
        &mut self,
        priority: Priority,
        prediction: Prediction,
        has_started: bool,
        has_outage: impl Fn() -> bool,
    ) -> Result<CostClass> {
        self.priority = Some(priority);
        let (share, start_time) = (priority.get_share(), Instant::now());
        let (admission, mut receiver) = oneshot::channel();
        let estimate = {
            let mut load = self.admission.load.lock();
            let estimate = load.shape_costs.estimate_cost(prediction);
            let waiter = Waiter { priority, prediction, estimate, admission };
            let is_first = !load.waiters.values().any(|other| other.priority.get_share() == share);
            let has_capacity = is_first
                && load.has_capacity(share, estimate)
                && load.pin_window.count_free_slots(share) > 0;
            if has_started || has_capacity {
                load.start_query(self.sequence, waiter);
            } else {
                load.waiters.insert(self.sequence, waiter);
                load.admit_waiters();
            }
            estimate
        };
        while timeout(POLL_INTERVAL, &mut receiver).await.is_err() {
            let mut load = self.admission.load.lock();
            if load.waiters.keys().next() == Some(&self.sequence) {
                load.admit_waiters();
            }
            if !load.waiters.contains_key(&self.sequence) {
                break;
            }
            if let Some(cause) = load.find_refusal_cause(share, estimate, start_time.elapsed()) {
                if !has_outage() {
                    let cost = CostClass::from_seconds(estimate.admitted_seconds);
                    load.refusal_times.retain(|_, time| time.elapsed() < OVERLOAD_DURATION);
                    load.refusal_times.insert((share, cost), Instant::now());
                } else if start_time.elapsed() < OUTAGE_QUEUE_TIMEOUT {
                    continue;
                }
                load.waiters.remove(&self.sequence);
                return Err(Error::new(SqlState::OVERLOADED, cause));
            }
        }
        Ok(CostClass::from_seconds(estimate.seconds))
    }
}

impl Load {
    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence
    }

    fn estimate_wait_seconds(&self, share: Share, seconds: f64) -> f64 {
        let now = Instant::now();
        let jobs = self.jobs.values().filter(|job| job.share == share && job.expiry_time > now);
        jobs.map(|job| job.seconds.min(seconds)).sum()
    }

    fn is_overloaded(&self, share: Share, seconds: f64) -> bool {
        let max_cost = CostClass::from_seconds(SIMILAR_COST_RATIO * seconds);
        let mut refusals = self.refusal_times.range((share, CostClass::NONE)..=(share, max_cost));
        refusals.any(|(_, time)| time.elapsed() < OVERLOAD_DURATION)
    }

    fn has_capacity(&self, share: Share, estimate: Estimate) -> bool {
        let seconds = estimate.admitted_seconds;
        let compute_limit = |limit: WaitLimit| limit.min_seconds.max(limit.job_count * seconds);
        let mut max_seconds = compute_limit(OVERLOAD_LIMIT);
        if !self.is_overloaded(share, seconds) {
            max_seconds = max_seconds.max(compute_limit(BURST_LIMIT).min(MAX_BURST_SECONDS));
        }
        self.estimate_wait_seconds(share, seconds) < max_seconds
    }

    fn find_refusal_cause(
        &self,
        share: Share,
        estimate: Estimate,
        wait: Duration,
    ) -> Option<String> {
        let seconds = estimate.admitted_seconds;
        if wait < QUEUE_TIMEOUT {
            None
        } else if !self.has_capacity(share, estimate) {
            Some(format!(
                "the query needs about {:.3} s of a link or a core, and would wait {:.1} s behind \
                 other queries of its role",
                estimate.seconds,
                self.estimate_wait_seconds(share, seconds)
            ))
        } else {
            (wait >= BURST_QUEUE_TIMEOUT || self.is_overloaded(share, seconds)).then(|| {
                format!(
                    "queries arrive faster than the mesh can pin their snapshots, and this one \
                     waited for {wait:.1?}"
                )
            })
        }
    }

    /// Starts the waiters that have capacity, oldest first.
    fn admit_waiters(&mut self) {
        let mut slot_counts = BTreeMap::new();
        for sequence in Vec::from_iter(self.waiters.keys().copied()) {
            let Waiter { priority, prediction, estimate, .. } = self.waiters[&sequence];
            let share = priority.get_share();
            let slot_count =
                slot_counts.entry(share).or_insert_with(|| self.pin_window.draw_own_slots(share));
            let needed_count = usize::from(!self.has_starting_group(share, prediction));
            if *slot_count >= needed_count && self.has_capacity(share, estimate) {
                *slot_count -= needed_count;
                let waiter = self.waiters.remove(&sequence).expect("the key was listed");
                self.start_query(sequence, waiter);
            }
        }
    }

    fn has_starting_group(&self, share: Share, prediction: Prediction) -> bool {
        let mut queries = self.starting_queries.iter().filter(|(_, query)| query.has_pin_slot);
        prediction.group_key.is_some()
            && queries.any(|(priority, query)| {
                priority.get_share() == share && query.prediction.group_key == prediction.group_key
            })
    }

    fn start_query(&mut self, sequence: u64, waiter: Waiter) {
        let share = waiter.priority.get_share();
        self.add_job(sequence, share, waiter.estimate.seconds);
        self.end_start(waiter.priority);
        let Waiter { priority, prediction, .. } = waiter;
        let has_pin_slot = !self.has_starting_group(share, prediction);
        self.starting_queries.insert(priority, StartingQuery { prediction, has_pin_slot });
        if has_pin_slot {
            self.pin_window.add_job(share, priority.get_coordinator());
        }
        // The receiver may be gone, and then its permit removes the job.
        waiter.admission.send(()).ok();
    }

    fn add_job(&mut self, sequence: u64, share: Share, seconds: f64) {
        let work_seconds = self.estimate_wait_seconds(share, seconds) + seconds;
        let lifetime =
            Duration::from_secs_f64(EXPIRY_FACTOR * work_seconds + EXPIRY_MARGIN_SECONDS);
        self.jobs
            .insert(sequence, JobWork { share, seconds, expiry_time: Instant::now() + lifetime });
    }

    fn end_start(&mut self, priority: Priority) -> Option<Prediction> {
        let query = self.starting_queries.remove(&priority)?;
        if query.has_pin_slot {
            self.pin_window.remove_job(priority.get_share());
        }
        Some(query.prediction)
    }
}

impl Drop for QueryPermit {
    fn drop(&mut self) {
        let mut load = self.admission.load.lock();
        load.slots.remove(&self.sequence);
        load.waiters.remove(&self.sequence);
        if let Some((priority, _)) = self.priority.zip(load.jobs.remove(&self.sequence)) {
            load.end_start(priority);
            load.admit_waiters();
        }
    }
}

impl LoadRecorder for Admission {
    fn record_rank(
        self: Arc<Self>,
        job: JobId,
        cost: CostClass,
        is_fenced: bool,
    ) -> Box<dyn RankLoad> {
        let (priority, mut load) = (job.get_priority(), self.load.lock());
        let (sequence, share, mut prediction) =
            (load.allocate_sequence(), priority.get_share(), None);
        load.rank_count += 1;
        if cost != CostClass::NONE {
            match job.get_coordinator() == self.node {
                true => prediction = load.end_start(priority),
                false => load.add_job(sequence, share, cost.get_seconds()),
            }
        }
        let pin_start = is_fenced.then(|| {
            load.pin_window.add_job(share, job.get_coordinator());
            (Instant::now(), load.pin_window.count_jobs())
        });
        if prediction.is_some() && !is_fenced {
            load.admit_waiters();
        }
        drop(load);
        Box::new(RankGuard {
            admission: self,
            sequence,
            share,
            pin_start: pin_start.into(),
            prediction,
        })
    }
}

impl RankLoad for RankGuard {
    fn record_release(&self) {
        let Some((start_time, start_count)) = self.pin_start.lock().take() else { return };
        let mut load = self.admission.load.lock();
        let job_count = load.pin_window.count_jobs().max(start_count);
        load.pin_window.record_pin_time(start_time.elapsed(), job_count);
        load.pin_window.remove_job(self.share);
        load.admit_waiters();
    }

    fn record_cost(&self, cost: CostClass) {
        if let Some(prediction) = self.prediction {
            self.admission.load.lock().shape_costs.record_cost(prediction, cost.get_seconds());
        }
    }
}

impl Drop for RankGuard {
    fn drop(&mut self) {
        let mut load = self.admission.load.lock();
        load.rank_count -= 1;
        load.jobs.remove(&self.sequence);
        if let Some((start_time, start_count)) = *self.pin_start.get_mut() {
            load.pin_window.record_aborted_pins(start_time.elapsed(), start_count);
            load.pin_window.remove_job(self.share);
        }
        load.admit_waiters();
    }
}

#[cfg(test)]
mod tests;

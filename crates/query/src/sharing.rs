//! Lets identical statements that wait at one coordinator run once.
//!
//! A statement joins a run only before the run starts its first job. Every pin then follows the
//! statement's arrival, so the snapshot has every write that was acknowledged before it. No statement
//! owns the run, which lasts while any of them polls it. See journal/design/shared-runs.md.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cutwise_execution::QueryProgram;
use cutwise_job::GroupOptions;
use cutwise_runtime::{PlantedFault, compute_digest, encode_message, is_fault_planted};
use cutwise_trace::{QueryRecorder, Step};
use cutwise_types::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::executor::ExecutorState;
use crate::setup::start_background_setup;
use crate::{Mode, QueryOutput, QueryRequest, QueryRun};

/// While identical runs are unfinished, the next starts this long after the latest for each of them.
const INTERVAL_PER_RUN: Duration = Duration::from_millis(100);
/// It then waits while further statements join it, each within half of that wait or this time.
const MAX_ARRIVAL_GAP: Duration = Duration::from_millis(50);
/// Bounds the time from the latest run's start.
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// A planned run waits while other statements arrive within this time of each other, for at most
/// `MAX_BURST_DELAY` from its creation, if the node has had identical ones within `DUPLICATE_RETENTION`.
const MIN_BURST_GAP: Duration = Duration::from_millis(15);
/// The gap grows by this for each statement of the burst, because a split repeats more runs.
const BURST_GAP_PER_STATEMENT: Duration = Duration::from_micros(500);
const MAX_BURST_GAP: Duration = Duration::from_millis(35);
const MAX_BURST_DELAY: Duration = Duration::from_millis(150);
const DUPLICATE_RETENTION: Duration = Duration::from_secs(60);
/// A run's time limits count from its creation, so an older run would shorten a statement's.
const MAX_JOINED_AGE: Duration = Duration::from_secs(1);
/// A later attempt starts alone, in case the tables of other statements have ended the earlier ones.
const MAX_GROUPED_ATTEMPT_COUNT: u32 = 12;
/// So does one after this many aborts that no change of the mesh explains.
const MAX_UNEXPLAINED_ABORT_COUNT: usize = 3;

/// The state of a session that two statements must have in common, besides their role and binding.
#[derive(Clone, PartialEq, Eq)]
pub struct SharingScope {
    pub settings: Vec<(String, String)>,
    pub is_in_transaction_block: bool,
}

/// The time from which a run accepts no further statement.
#[derive(Clone, Default)]
pub(crate) struct JoinDeadline {
    time: Arc<OnceLock<Instant>>,
    /// `None` if the run is not shared.
    burst: Option<BurstPosition>,
}

/// When statements that may be shared have arrived at this node.
#[derive(Default)]
struct Arrivals {
    count: u64,
    latest_time: Option<Instant>,
    /// The statements since `burst_start_time`, which is at most twice `MAX_BURST_DELAY` before the latest.
    burst_count: u32,
    burst_start_time: Option<Instant>,
    /// That of the latest statement which found an identical one.
    duplicate_time: Option<Instant>,
}

/// The first statement of a run among the [`Arrivals`].
#[derive(Clone)]
struct BurstPosition {
    arrivals: Arc<Mutex<Arrivals>>,
    number: u64,
    time: Instant,
    previous_time: Option<Instant>,
}

impl BurstPosition {
    /// Returns `None` unless a burst is in progress.
    fn find_burst_end(&self) -> Option<Instant> {
        let arrivals = self.arrivals.lock();
        arrivals.duplicate_time.filter(|time| time.elapsed() < DUPLICATE_RETENTION)?;
        let other_time =
            if arrivals.count == self.number { self.previous_time } else { arrivals.latest_time };
        let gap =
            (MIN_BURST_GAP + BURST_GAP_PER_STATEMENT * arrivals.burst_count).min(MAX_BURST_GAP);
        let end_time = (other_time? + gap).min(self.time + MAX_BURST_DELAY);
        (end_time > Instant::now()).then_some(end_time)
    }
}

impl JoinDeadline {
    /// Must precede every job of the run.
    pub fn expire(&self) {
        self.time.get_or_init(Instant::now);
    }

    /// Lets the rest of a burst of statements arrive, which would otherwise need a second run.
    pub async fn wait_for_burst(&self) {
        let burst = self.burst.as_ref().filter(|_| self.time.get().is_none());
        while let Some(end_time) = burst.and_then(BurstPosition::find_burst_end) {
            sleep_until(end_time).await;
        }
    }
}

/// The result of a run, and its number of attempts.
type RunFuture = BoxFuture<'static, (Result<QueryOutput>, u32)>;

#[derive(Default)]
pub(crate) struct SharedRuns {
    /// The unfinished runs that may be shared, by the hash of their plan, oldest first.
    entries: Mutex<BTreeMap<u64, Vec<RunEntry>>>,
    arrivals: Arc<Mutex<Arrivals>>,
}

impl SharedRuns {
    fn record_arrival(&self, is_duplicate: bool) -> BurstPosition {
        let (mut arrivals, time) = (self.arrivals.lock(), Instant::now());
        arrivals.count += 1;
        arrivals.duplicate_time = is_duplicate.then_some(time).or(arrivals.duplicate_time);
        let previous_time = arrivals.latest_time.replace(time);
        if arrivals
            .burst_start_time
            .is_none_or(|start_time| time > start_time + 2 * MAX_BURST_DELAY)
        {
            (arrivals.burst_count, arrivals.burst_start_time) = (0, Some(time));
        }
        arrivals.burst_count += 1;
        BurstPosition {
            arrivals: self.arrivals.clone(),
            number: arrivals.count,
            time,
            previous_time,
        }
    }
}

struct RunEntry {
    /// That of the first statement.
    request: Arc<QueryRequest>,
    creation_time: Instant,
    join_deadline: JoinDeadline,
    steps: Arc<QueryRecorder>,
    completion: CancellationToken,
    /// When the latest statement but the first joined.
    join_time: Arc<Mutex<Option<Instant>>>,
    future: WeakShared<RunFuture>,
}

/// Removes the entry of a run that has ended or was dropped.
struct EntryGuard {
    executor: Arc<ExecutorState>,
    plan_hash: u64,
    steps: Arc<QueryRecorder>,
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        let mut runs = self.executor.shared_runs.entries.lock();
        let Some(entries) = runs.get_mut(&self.plan_hash) else { return };
        let own_entries = entries.extract_if(.., |entry| Arc::ptr_eq(&entry.steps, &self.steps));
        own_entries.for_each(|entry| entry.completion.cancel());
        if entries.is_empty() {
            runs.remove(&self.plan_hash);
        }
    }
}

impl RunEntry {
    fn is_joinable(&self) -> bool {
        (self.join_deadline.time.get().is_none() || is_fault_planted(PlantedFault::LateJoin))
            && self.creation_time.elapsed() < MAX_JOINED_AGE
    }
}

/// The binder has checked each statement's privileges, and put its parameters and `now()` into its plan.
fn are_identical(left: &QueryRequest, right: &QueryRequest) -> bool {
    left.sharing_scope == right.sharing_scope
        && left.origin.role_name == right.origin.role_name
        && Arc::ptr_eq(&left.catalog, &right.catalog)
        && left.options.export.is_some() == right.options.export.is_some()
        && left.view_names == right.view_names
        && left.plan == right.plan
}

impl QueryRun<'_> {
    /// Returns `None` unless the current attempt may share its pins with other statements.
    pub(crate) fn create_group_options(&self, program: &QueryProgram) -> Option<GroupOptions> {
        let SharingScope { settings, is_in_transaction_block } =
            self.request.sharing_scope.as_ref()?;
        let scope = (&*self.request.origin.role_name, settings, is_in_transaction_block);
        let is_grouped = self.request.options.groups_jobs
            && self.attempt_count <= MAX_GROUPED_ATTEMPT_COUNT
            && self.retrier.count_unexplained_aborts() < MAX_UNEXPLAINED_ABORT_COUNT;
        is_grouped.then(|| GroupOptions {
            scope: compute_digest(&encode_message(&scope)),
            shared_work: program.list_shared_work(),
            start_time: self.join_deadline.time.clone(),
        })
    }
}

/// Runs `request`, or shares the run of an identical statement.
pub(crate) async fn run_shared_query(
    executor: &Arc<ExecutorState>,
    request: QueryRequest,
) -> Result<QueryOutput> {
    let steps = QueryRecorder::new(request.origin.start_time);
    let record = executor.query_log.open_record(&request.origin, steps.clone());
    let (result, attempt_count) = match find_or_create_run(executor, request, &steps) {
        Participation::First(future) => future.await,
        Participation::Joined(joined) => {
            executor.query_log.metrics.shared_count.inc();
            joined.wait_for_result(&steps).await
        }
    };
    record.finish(&result, attempt_count);
    result
}

enum Participation {
    First(Shared<RunFuture>),
    Joined(Box<JoinedRun>),
}

struct JoinedRun {
    request: QueryRequest,
    first_request: Arc<QueryRequest>,
    run_steps: Arc<QueryRecorder>,
    future: Shared<RunFuture>,
}

fn find_or_create_run(
    executor: &Arc<ExecutorState>,
    request: QueryRequest,
    steps: &Arc<QueryRecorder>,
) -> Participation {
    let mut join_deadline = JoinDeadline::default();
    if request.sharing_scope.is_none() || request.overlay.is_some() {
        let run = run_request(executor.clone(), Arc::new(request), steps.clone(), join_deadline);
        return Participation::First(run.boxed().shared());
    }
    let mut hasher = DefaultHasher::new();
    request.plan.hash(&mut hasher);
    let (plan_hash, mut runs) = (hasher.finish(), executor.shared_runs.entries.lock());
    let entries = runs.entry(plan_hash).or_default();
    let identical =
        Vec::from_iter(entries.iter().filter(|entry| are_identical(&entry.request, &request)));
    join_deadline.burst = Some(executor.shared_runs.record_arrival(!identical.is_empty()));
    if let Some(entry) = identical.last().filter(|entry| entry.is_joinable())
        && let Some(future) = entry.future.upgrade()
    {
        *entry.join_time.lock() = Some(Instant::now());
        let (first_request, run_steps) = (entry.request.clone(), entry.steps.clone());
        let joined = JoinedRun { request, first_request, run_steps, future };
        return Participation::Joined(Box::new(joined));
    }
    let join_time = Arc::<Mutex<Option<Instant>>>::default();
    let delay = identical.last().and_then(|latest| {
        let (start_time, completion) =
            (*latest.join_deadline.time.get()?, latest.completion.clone());
        Some(wait_for_statements(start_time, completion, identical.len(), join_time.clone()))
    });
    let (request, creation_time) = (Arc::new(request), Instant::now());
    let guard = EntryGuard { executor: executor.clone(), plan_hash, steps: steps.clone() };
    let run = run_request(executor.clone(), request.clone(), steps.clone(), join_deadline.clone());
    let future = async move {
        if let Some(delay) = delay
            && delay.await
        {
            guard.steps.record_step(creation_time, "Wait for identical statements".to_owned());
        }
        let outcome = run.await;
        drop(guard);
        outcome
    };
    let future = future.boxed().shared();
    entries.push(RunEntry {
        request,
        creation_time,
        join_deadline,
        steps: steps.clone(),
        completion: CancellationToken::new(),
        join_time,
        future: future.downgrade().expect("the future has not been polled"),
    });
    Participation::First(future)
}

/// Delays a run behind `run_count` identical ones, of which the latest started at `start_time` and
/// cancels `completion` when it ends. Returns whether it waited.
async fn wait_for_statements(
    start_time: Instant,
    completion: CancellationToken,
    run_count: usize,
    join_time: Arc<Mutex<Option<Instant>>>,
) -> bool {
    let deadline = start_time + (INTERVAL_PER_RUN * run_count as u32).min(MAX_INTERVAL);
    if deadline <= Instant::now() {
        return false;
    }
    timeout_at(deadline, completion.cancelled()).await.ok();
    let gap = (start_time.elapsed() / 2).min(MAX_ARRIVAL_GAP);
    let find_deadline = || join_time.lock().map(|time| (time + gap).min(start_time + MAX_INTERVAL));
    while let Some(deadline) = find_deadline().filter(|&deadline| deadline > Instant::now()) {
        sleep_until(deadline).await;
    }
    true
}

async fn run_request(
    executor: Arc<ExecutorState>,
    request: Arc<QueryRequest>,
    steps: Arc<QueryRecorder>,
    join_deadline: JoinDeadline,
) -> (Result<QueryOutput>, u32) {
    let mut run = QueryRun::new(&executor, &request, Mode::Run);
    (run.steps, run.join_deadline) = (steps, join_deadline);
    let result = run.run_with_export(&executor, Mode::Run).await;
    // A setup would transfer the whole result again.
    if let Ok(output) = &result
        && !run.is_export()
    {
        start_background_setup(&executor, &request, &output.planned);
    }
    (result, run.attempt_count)
}

impl JoinedRun {
    /// Copies the part of the run's steps that follows the statement's start to `steps`.
    async fn wait_for_result(self, steps: &QueryRecorder) -> (Result<QueryOutput>, u32) {
        let mut unavailable_homes = self.first_request.unavailable_homes.subscribe();
        let forward_unavailable_homes = async {
            loop {
                let homes = unavailable_homes.borrow_and_update().clone();
                self.request.unavailable_homes.send_replace(homes);
                unavailable_homes.changed().await.expect("the first request has the sender");
            }
        };
        let mut export_progress = self.first_request.origin.export_progress.subscribe();
        let forward_export_progress = async {
            loop {
                self.request
                    .origin
                    .export_progress
                    .send_replace(*export_progress.borrow_and_update());
                export_progress.changed().await.expect("the first request has the sender");
            }
        };
        let outcome = tokio::select! {
            biased;
            never = forward_export_progress => never,
            outcome = self.future => outcome,
            never = forward_unavailable_homes => never,
        };
        for step in self.run_steps.list_steps() {
            let convert_time = |microseconds: i64| {
                let offset = Duration::from_micros(microseconds.unsigned_abs());
                (self.first_request.origin.start_time + offset).max(self.request.origin.start_time)
            };
            let start_time = convert_time(step.start_time);
            let duration = (step.duration).map(|duration| {
                (convert_time(step.start_time + duration) - start_time).as_micros() as i64
            });
            steps.open_step(start_time, Step { duration, ..step });
        }
        outcome
    }
}

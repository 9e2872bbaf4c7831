//! Decides when the setup of a plan runs: the build of a holder index, or the fill of lookup slices.
//!
//! A query is charged the whole setup of its plan, so it waits only if that is faster than any plan
//! without. Afterwards it is planned again, with the setup shared among the expected later queries of
//! its shape. If that plan is faster, its setup runs in the background.

use std::future::pending;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_execution::compute_shape;
use cutwise_job::MeshView;
use cutwise_metadata::{MetadataId, MetadataKey, SetupPolicy};
use cutwise_planner::{PlannedQuery, PlannerOptions};
use cutwise_types::Result;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::executor::ExecutorState;
use crate::{Mode, QueryRequest, QueryRun};

/// A shape is expected to run this many more times for each time that it has run.
const EXPECTED_RUN_RATIO: u32 = 15;
const MAX_EXPECTED_RUN_COUNT: u32 = 150;
/// A shape is planned for later queries at most this often. The interval doubles with each run.
const MIN_PLANNING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DOUBLING_COUNT: u32 = 6;
/// A smaller predicted gain is within the error of the estimates.
const MAX_TIME_SHARE: f64 = 0.9;
const SHAPE_CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// The shapes that this node has coordinated with some index or slice missing.
pub(crate) struct BackgroundSetups {
    shapes: Mutex<LruCache<u32, ShapeRuns>>,
    /// One setup runs at a time.
    slot: Semaphore,
}

#[derive(Default)]
struct ShapeRuns {
    run_count: u32,
    planning_time: Option<Instant>,
}

impl Default for BackgroundSetups {
    fn default() -> Self {
        Self { shapes: Mutex::new(LruCache::new(SHAPE_CAPACITY)), slot: Semaphore::new(1) }
    }
}

/// Starts the setup that later queries like `request` would gain from. `planned` has just run.
pub(crate) fn start_background_setup(
    executor: &Arc<ExecutorState>,
    request: &QueryRequest,
    planned: &PlannedQuery,
) {
    if !planned.has_priced_setup || is_eager(&request.options.planner) {
        return;
    }
    let mut shapes = executor.background_setups.shapes.lock();
    let runs = shapes.get_or_insert_mut(compute_shape(&request.plan), ShapeRuns::default);
    runs.run_count = runs.run_count.saturating_add(1);
    let interval =
        MIN_PLANNING_INTERVAL * (1 << runs.run_count.saturating_sub(2).min(MAX_DOUBLING_COUNT));
    if runs.planning_time.is_some_and(|time| time.elapsed() < interval) {
        return;
    }
    runs.planning_time = Some(Instant::now());
    let mode = Mode::Setup {
        query_count: runs.run_count.saturating_mul(EXPECTED_RUN_RATIO).min(MAX_EXPECTED_RUN_COUNT),
        max_seconds: MAX_TIME_SHARE * planned.prediction.get_later_seconds(),
    };
    let (state, request) = (executor.clone(), QueryRequest { overlay: None, ..request.clone() });
    executor.node.spawn_task(async move {
        let slot = state.background_setups.slot.acquire();
        let Ok(_slot) = tokio::time::timeout(MIN_PLANNING_INTERVAL, slot).await else { return };
        if let Err(error) = QueryRun::new(&state, &request, mode).run_attempts(mode).await {
            tracing::debug!(%error, "a background setup failed");
        }
    });
}

/// A perturbed search ignores costs, so that it reaches every strategy.
fn is_eager(options: &PlannerOptions) -> bool {
    options.eager_setup || options.perturbation_seed.is_some()
}

impl QueryRun<'_> {
    pub(crate) fn choose_setup_policy(&self, mode: Mode) -> SetupPolicy {
        SetupPolicy::Shared {
            query_count: match mode {
                Mode::Setup { query_count, .. } => query_count,
                _ if is_eager(&self.request.options.planner) => MAX_EXPECTED_RUN_COUNT,
                _ => 1,
            },
        }
    }

    /// Returns a plan without missing indexes and the `stale` one, if `mode` may use one.
    pub(crate) async fn find_plan_without_builds(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
        stale: Option<MetadataId>,
        mode: Mode,
    ) -> Option<PlannedQuery> {
        if is_eager(&self.request.options.planner)
            || !matches!(mode, Mode::Run | Mode::ExplainAnalyze)
        {
            return None;
        }
        let planned =
            self.call_planner(catalog, view, SetupPolicy::NoBuilds { stale }).await.ok()?;
        let indexes = self.metadata.name_indexes(&planned.plan.root).ok()?;
        let uses_stale = indexes.iter().any(|index| Some(index.definition.compute_id()) == stale);
        (planned.refusal.is_none() && !uses_stale).then_some(planned)
    }

    /// Returns the `alternative` plan once the query has waited for the `builds` as long as that plan takes.
    /// If a build would outlast the query's time limit, returns the plan at once, or else the remaining time.
    pub(crate) async fn abandon_builds(
        &self,
        builds: &[MetadataKey],
        alternative: impl Future<Output = Option<PlannedQuery>>,
    ) -> Result<PlannedQuery> {
        let start_time = Instant::now();
        let planned = alternative.await;
        let wait_for_plan_duration = async {
            let Some(prediction) = planned.as_ref().map(|planned| &planned.prediction) else {
                return pending().await;
            };
            let Ok(duration) = Duration::try_from_secs_f64(prediction.seconds) else {
                return pending().await;
            };
            // The plan shares its links with the running queries, which may have abandoned their waits too.
            let estimate_duration = || {
                let work =
                    Duration::from_secs_f64(prediction.work_seconds.min(duration.as_secs_f64()));
                duration.saturating_add(work.saturating_mul(self.admission.count_ranks() as u32))
            };
            while start_time.elapsed() < estimate_duration() {
                sleep(estimate_duration().saturating_sub(start_time.elapsed())).await;
            }
        };
        // The query must still have the time to run after its wait.
        let wait_limit = self.get_time_limit().saturating_sub(self.request.options.max_query_time);
        let get_max_wait = || wait_limit.saturating_sub(self.request.origin.start_time.elapsed());
        let refusal = tokio::select! {
            biased;
            () = wait_for_plan_duration => None,
            error = self.metadata.wait_for_long_build(|key| builds.contains(key), get_max_wait) => Some(error),
        };
        planned.ok_or_else(|| refusal.expect("only a plan ends the wait without an error"))
    }
}

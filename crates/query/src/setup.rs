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
use cutwise_metadata::{MetadataId, SetupPolicy};
use cutwise_planner::{PlannedQuery, PlannerOptions};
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
    request: QueryRequest,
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
    let (state, request) = (executor.clone(), QueryRequest { overlay: None, ..request });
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

    /// Returns a plan without missing indexes and the `stale` one, once the query has waited as long
    /// as that plan takes. Never returns if there is none.
    pub(crate) async fn plan_without_builds(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
        stale: Option<MetadataId>,
    ) -> PlannedQuery {
        let start_time = Instant::now();
        if !is_eager(&self.request.options.planner)
            && let Ok(planned) =
                self.call_planner(catalog, view, SetupPolicy::NoBuilds { stale }).await
            && planned.refusal.is_none()
            && let Ok(indexes) = self.metadata.name_indexes(&planned.plan.root)
            && indexes.iter().all(|index| Some(index.definition.compute_id()) != stale)
            && let Ok(duration) = Duration::try_from_secs_f64(planned.prediction.seconds)
        {
            // The plan shares its links with the running queries, which may have abandoned their waits too.
            let estimate_duration = || {
                let work = Duration::from_secs_f64(
                    planned.prediction.work_seconds.min(duration.as_secs_f64()),
                );
                duration.saturating_add(work.saturating_mul(self.admission.count_ranks() as u32))
            };
            while start_time.elapsed() < estimate_duration() {
                sleep(estimate_duration().saturating_sub(start_time.elapsed())).await;
            }
            return planned;
        }
        pending().await
    }
}

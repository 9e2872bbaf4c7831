//! Calls the planner, and decides whether its input is worth a sizing pass.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{JobResult, MeshView};
use cutwise_metadata::{SetupPolicy, StatisticsView};
use cutwise_planner::{
    FilteredScan, PlannedQuery, PlanningContext, list_filtered_scans, plan_query,
};
use cutwise_runtime::{run_compute, yield_if_preempted};
use cutwise_topology::Graph;
use cutwise_types::{Error, SqlState, TableId};
use futures::future::maybe_done;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::feedback::{KnownSizes, MAX_SIZE_RATIO, SizeSource};
use super::planning::{PlannedAttempt, classify_error};
use super::{QueryRun, compute_shape};

/// The time of a sizing pass beyond its round trip.
const SIZING_SECONDS: f64 = 0.015;
/// A plan on guessed sizes whose network time exceeds this many sizing passes has one run beside it.
/// CPU time does not count, because most of it is in scans, which every plan has.
const MAX_UNCHECKED_COST_RATIO: f64 = 3.0;
/// A plan that takes longer than this many waits for one, even if an earlier query has measured it.
const MAX_UNMEASURED_COST_RATIO: f64 = 10.0;

struct SearchInput<'a> {
    catalog: &'a Arc<CatalogSnapshot>,
    /// Has the current link loads.
    graph: Arc<Graph>,
    statistics: Arc<StatisticsView>,
    scans: Vec<FilteredScan>,
}

impl QueryRun<'_> {
    pub(super) async fn call_planner(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
        setup_policy: SetupPolicy,
    ) -> JobResult<PlannedQuery> {
        let input = SearchInput {
            catalog,
            graph: Arc::new(view.build_loaded_graph(&self.node.mesh.get_link_state())),
            statistics: Arc::new(StatisticsView { metadata: self.metadata.clone(), setup_policy }),
            scans: self.list_filtered_scans(),
        };
        let mut sizes = self.load_known_sizes(&input.scans);
        let aborted = self.aborted_attempt.lock().take();
        let is_measured = sizes.source == SizeSource::ThisQuery;
        let needs_scans = !is_measured && self.request.options.planner.sizing_pass;
        let scans = if needs_scans { &input.scans[..] } else { &[] };
        let mut sizing =
            pin!(maybe_done(self.run_sizing_pass(scans, aborted.as_ref(), catalog, &input.graph)));
        if !is_measured
            && !self.retrier.get_feedback().has_misestimate()
            && let Some(planned) = self.plan_on_guesses(&input, &sizes, sizing.as_mut()).await?
        {
            return Ok(planned);
        }
        sizing.as_mut().await;
        let result = sizing.take_output().expect("the sizing pass has finished")?;
        if !is_measured {
            sizes.set_scan_sizes(result.scan_sizes);
        }
        if let Some(aborted) = &aborted {
            let (estimates, scans) =
                (&aborted.planned.exchange_estimates, sizes.list_measured_scans(&input.scans));
            sizes.is_conservative |=
                sizes.match_factors.correct_joins(estimates, &result.exchange_sizes, &scans)
                    > MAX_SIZE_RATIO;
            sizes.exchange_sizes.extend(result.exchange_sizes);
        }
        *self.known_sizes.lock() = Some(sizes.clone());
        let planned = self.search_plan(&input, sizes.clone(), f64::INFINITY).await?;
        if planned.refusal.is_none() || !sizes.has_inherited_exchanges {
            return Ok(planned);
        }
        // The sizes of an earlier query never justify a refusal.
        (sizes.exchange_sizes, sizes.has_inherited_exchanges) = Default::default();
        *self.known_sizes.lock() = Some(sizes.clone());
        self.search_plan(&input, sizes, f64::INFINITY).await
    }

    /// Returns `None` if the plan is so slow that it should wait for `sizing`, which starts when it
    /// is first polled.
    async fn plan_on_guesses(
        &self,
        input: &SearchInput<'_>,
        sizes: &KnownSizes,
        sizing: impl Future<Output = ()>,
    ) -> JobResult<Option<PlannedQuery>> {
        let is_join = self.is_filtered_join(&input.scans);
        let max_seconds = match is_join {
            true => MAX_UNMEASURED_COST_RATIO * self.estimate_sizing_seconds(&input.graph),
            false => f64::INFINITY,
        };
        // Only a slow plan gets a long search, so the sizing pass does not wait for its end.
        let start_sizing = async {
            sleep(Duration::from_secs_f64(SIZING_SECONDS / 2.0)).await;
            sizing.await
        };
        let planned = tokio::select! {
            biased;
            planned = self.search_plan(input, sizes.clone(), max_seconds) => planned?,
            () = start_sizing, if is_join && sizes.source == SizeSource::Statistics => return Ok(None),
        };
        let is_suspect = is_join
            && sizes.source == SizeSource::RefutedStatistics
            && self.needs_check(&planned, &input.graph);
        let is_cheap = planned.refusal.is_none() && planned.prediction.seconds <= max_seconds;
        Ok((is_cheap && !is_suspect).then_some(planned))
    }

    /// Runs the sizing pass beside the job of `attempt`. Returns only if a plan on the measured sizes
    /// is faster than the rest of that job.
    pub(super) async fn find_faster_plan(
        &self,
        attempt: &PlannedAttempt,
        setup_policy: SetupPolicy,
    ) -> PlannedQuery {
        let PlannedAttempt { catalog, view, planned, .. } = attempt;
        let start_time = Instant::now();
        let sizes =
            self.known_sizes.lock().clone().filter(|sizes| sizes.source == SizeSource::Statistics);
        if let Some(mut sizes) = sizes
            && self.needs_check(planned, &view.graph)
            && let scans = self.list_filtered_scans()
            && self.is_filtered_join(&scans)
            && let Ok(result) = self.run_sizing_pass(&scans, None, catalog, &view.graph).await
        {
            sizes.set_scan_sizes(result.scan_sizes);
            *self.known_sizes.lock() = Some(sizes.clone());
            if !sizes.confirms_assumptions()
                && let Ok(other) = self.call_planner(catalog, view, setup_policy).await
            {
                let seconds = planned.predict_seconds(&sizes.list_measured_scans(&scans));
                let remaining_seconds = seconds - start_time.elapsed().as_secs_f64();
                if other.prediction.seconds < remaining_seconds
                    && compute_shape(&other.plan.root) != compute_shape(&planned.plan.root)
                {
                    return other;
                }
            }
        }
        pending().await
    }

    fn list_filtered_scans(&self) -> Vec<FilteredScan> {
        list_filtered_scans(&self.request.plan, &|table| self.metadata.get_table(table))
    }

    fn is_filtered_join(&self, scans: &[FilteredScan]) -> bool {
        self.request.options.planner.sizing_pass
            && !scans.is_empty()
            && self.request.plan.list_scans().len() > 1
    }

    fn needs_check(&self, planned: &PlannedQuery, graph: &Graph) -> bool {
        planned.prediction.rounds * graph.get_round_seconds()
            > MAX_UNCHECKED_COST_RATIO * self.estimate_sizing_seconds(graph)
    }

    fn estimate_sizing_seconds(&self, graph: &Graph) -> f64 {
        let latencies = graph.get_latencies(self.node.id);
        let latency_seconds =
            self.homes.iter().map(|home| latencies[home.index()]).fold(0.0, f32::max);
        2.0 * f64::from(latency_seconds) + SIZING_SECONDS
    }

    fn load_known_sizes(&self, scans: &[FilteredScan]) -> KnownSizes {
        let find_sizes = || {
            let count_rows =
                |&table| self.metadata.get_table(table).map_or(0.0, |table| table.row_count as f64);
            let row_counts: Vec<_> = self
                .tables
                .iter()
                .map(count_rows)
                .chain(scans.iter().map(|scan| scan.assumed_row_count))
                .collect();
            (self.shape_feedback.find_sizes(self.shape, &row_counts))
                .filter(|_| self.request.options.planner.shape_feedback)
                .unwrap_or_else(|| KnownSizes::new(row_counts))
        };
        self.known_sizes.lock().get_or_insert_with(find_sizes).clone()
    }

    /// Passes what this query measured to the later queries of its shape.
    pub(super) fn save_known_sizes(&self) {
        if let Some(sizes) =
            self.known_sizes.lock().take().filter(|_| self.request.options.planner.shape_feedback)
        {
            self.shape_feedback
                .record_sizes(self.shape, sizes.add_feedback(self.retrier.get_feedback()));
        }
    }

    async fn search_plan(
        &self,
        input: &SearchInput<'_>,
        sizes: KnownSizes,
        max_useful_seconds: f64,
    ) -> JobResult<PlannedQuery> {
        let (node, catalog, plan) =
            (self.node.clone(), input.catalog.clone(), self.request.plan.clone());
        let (graph, statistics, seed) =
            (input.graph.clone(), input.statistics.clone(), self.route_seed);
        let feedback = self.retrier.get_feedback();
        let sizes = sizes.add_feedback(feedback);
        let mut options = self.request.options.clone();
        options.planner.speculative_arithmetic = feedback.allows_speculative_arithmetic;
        options.planner.eager_aggregation = feedback.allows_eager_aggregation;
        if options.forces_replanning && feedback.replan_count > 0 {
            let seed = options.planner.perturbation_seed.unwrap_or(0);
            options.planner.perturbation_seed =
                Some(seed.wrapping_add(feedback.replan_count as u64));
        }
        options.planner.failed_prefix_count = sizes.failed_prefix_count;
        options.planner.is_conservative = sizes.is_conservative;
        let measured_scans = sizes.list_measured_scans(&input.scans);
        let cancellation = CancellationToken::new();
        let (_guard, start_time) = (cancellation.clone().drop_guard(), Instant::now());
        let planned = run_compute(move || {
            let check_cancellation = || {
                yield_if_preempted();
                match cancellation.is_cancelled() {
                    true => Err(Error::new(SqlState::CANCELLED, "the query was cancelled")),
                    false => Ok(()),
                }
            };
            let get_schema = |table: TableId| catalog.get_table_by_id(table).cloned();
            let context = PlanningContext {
                coordinator: node.id,
                graph: &graph,
                topology: &catalog.topology,
                statistics: &*statistics,
                get_schema: &get_schema,
                time_budget: options.max_query_time,
                max_useful_seconds,
                memory_bytes: node.resources.memory.get_limit_bytes(),
                seed,
                observed_sizes: &sizes.exchange_sizes,
                match_factors: &sizes.match_factors,
                measured_scans: &measured_scans,
                options: options.planner,
                needs_explanation: true,
                check_cancellation: &check_cancellation,
            };
            plan_query(&plan, &context)
        })
        .await;
        self.record_step(start_time, "Planning".to_owned());
        planned.map_err(classify_error)
    }
}

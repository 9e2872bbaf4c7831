//! Calls the planner, and decides whether its input is worth a sizing pass.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{ExchangeSize, Failure, JobResult, MeshView};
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

use super::QueryRun;
use super::feedback::{KnownSizes, SizeSource};
use super::planning::classify_error;

/// The time of a sizing pass beyond its round trip.
const SIZING_SECONDS: f64 = 0.015;
/// A plan on guessed sizes whose network time exceeds this many sizing passes has one run beside it.
/// CPU time does not count, because most of it is in scans, which every plan has.
const MAX_UNCHECKED_COST_RATIO: f64 = 3.0;
/// A plan that takes longer than this many waits for one, even if an earlier query has measured it.
const MAX_UNMEASURED_COST_RATIO: f64 = 10.0;

impl QueryRun<'_> {
    pub(super) async fn call_planner(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
        setup_policy: SetupPolicy,
    ) -> JobResult<PlannedQuery> {
        let statistics = Arc::new(StatisticsView { metadata: self.metadata.clone(), setup_policy });
        let graph = Arc::new(view.build_loaded_graph(&self.node.mesh.get_link_state()));
        let scans = self.list_filtered_scans();
        let mut sizes = self.load_known_sizes(&scans);
        let search = |sizes, max_seconds| {
            self.search_plan(catalog, &graph, &statistics, &scans, sizes, max_seconds)
        };
        let is_measurable = self.request.options.planner.sizing_pass && !scans.is_empty();
        if sizes.source != SizeSource::ThisQuery {
            let mut sizing = pin!(maybe_done(async {
                match is_measurable {
                    true => self.run_sizing_pass(&scans, catalog, &graph).await,
                    false => Ok(Vec::new()),
                }
            }));
            if !self.retrier.get_feedback().has_misestimate() {
                let is_join = self.is_filtered_join(&scans);
                let max_seconds = match is_join {
                    true => MAX_UNMEASURED_COST_RATIO * self.estimate_sizing_seconds(&graph),
                    false => f64::INFINITY,
                };
                // Only a slow plan gets a long search, so the sizing pass does not wait for its end.
                let start_sizing = async {
                    sleep(Duration::from_secs_f64(SIZING_SECONDS / 2.0)).await;
                    sizing.as_mut().await
                };
                tokio::select! {
                                    biased;
                                    planned = search(sizes.clone(), max_seconds) => {
                                        let planned = planned?;
                                        let is_suspect = is_join && sizes.source == SizeSource::RefutedStatistics && self.needs_check(&planned, &graph);
                if !is_suspect && planned.refusal.is_none() && planned.prediction.seconds <= max_seconds {
                                            return Ok(planned);
                                        }
                                    }
                                    () = start_sizing, if is_join && sizes.source == SizeSource::Statistics => {}
                                }
            }
            sizing.as_mut().await;
            let scan_sizes = sizing.take_output().expect("the sizing pass has finished")?;
            sizes.set_scan_sizes(scan_sizes);
            sizes.has_corrected_scans =
                self.retrier.get_feedback().replan_count > 0 && !sizes.confirms_assumptions();
            if sizes.has_corrected_scans {
                sizes.match_factors = Default::default();
            }
            *self.known_sizes.lock() = Some(sizes.clone());
        }
        let planned = search(sizes.clone(), f64::INFINITY).await?;
        if planned.refusal.is_none() || sizes.exchange_sizes.is_empty() {
            return Ok(planned);
        }
        // The sizes of an earlier query never justify a refusal.
        sizes.exchange_sizes.clear();
        *self.known_sizes.lock() = Some(sizes.clone());
        search(sizes, f64::INFINITY).await
    }

    /// Runs the sizing pass beside the job of `planned`. Returns only if that job should be aborted.
    pub(super) async fn refute_guesses(
        &self,
        catalog: &CatalogSnapshot,
        graph: &Graph,
        planned: &PlannedQuery,
    ) -> Failure {
        let sizes =
            self.known_sizes.lock().clone().filter(|sizes| sizes.source == SizeSource::Statistics);
        if let Some(mut sizes) = sizes
            && self.needs_check(planned, graph)
            && let scans = self.list_filtered_scans()
            && self.is_filtered_join(&scans)
            && let Ok(scan_sizes) = self.run_sizing_pass(&scans, catalog, graph).await
        {
            sizes.set_scan_sizes(scan_sizes);
            let has_corrected_scans = !sizes.confirms_assumptions();
            *self.known_sizes.lock() = Some(KnownSizes { has_corrected_scans, ..sizes });
            if has_corrected_scans {
                return Failure::Oversize(Vec::new());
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

    /// Corrects the joins below the exchange that ended the job of `planned`, the last of `sizes`.
    pub(super) fn correct_joins(&self, planned: &PlannedQuery, sizes: &[(u32, ExchangeSize)]) {
        if let (Some(known_sizes), Some((fingerprint, size))) =
            (&mut *self.known_sizes.lock(), sizes.last())
            && let Some(estimate) = planned.exchange_estimates.get(fingerprint)
        {
            known_sizes.match_factors.correct_estimate(estimate, size.row_count);
        }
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
        catalog: &Arc<CatalogSnapshot>,
        graph: &Arc<Graph>,
        statistics: &Arc<StatisticsView>,
        scans: &[FilteredScan],
        sizes: KnownSizes,
        max_useful_seconds: f64,
    ) -> JobResult<PlannedQuery> {
        let (node, catalog, plan) = (self.node.clone(), catalog.clone(), self.request.plan.clone());
        let (graph, statistics, seed) = (graph.clone(), statistics.clone(), self.route_seed);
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
        let measured_scans: Vec<_> = (scans.iter().zip(sizes.scan_sizes))
            .filter_map(|(scan, size)| Some((scan.clone(), size?)))
            .collect();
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

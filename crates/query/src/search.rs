//! Calls the planner, and decides whether its input is worth a sizing pass.

use std::cell::RefCell;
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
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::QueryRun;
use crate::feedback::{KnownSizes, SizeSource};
use crate::plan_cache::RecordedStatistics;
use crate::planning::classify_error;

/// The time of a sizing pass beyond its round trip.
const SIZING_SECONDS: f64 = 0.015;
/// A plan on guessed sizes whose network time exceeds this many sizing passes has one run beside it.
/// CPU time does not count, because most of it is in scans, which every plan has.
pub(crate) const MAX_UNCHECKED_COST_RATIO: f64 = 3.0;
/// A plan that takes longer than this many does not rely on the sizes of an earlier query.
const MAX_UNMEASURED_COST_RATIO: f64 = 10.0;

pub(crate) struct SearchInput<'a> {
    pub catalog: &'a Arc<CatalogSnapshot>,
    /// Has the current link loads.
    pub graph: Arc<Graph>,
    pub view_id: u64,
    pub statistics: Arc<StatisticsView>,
    pub scans: Vec<FilteredScan>,
}

impl QueryRun<'_> {
    pub(crate) async fn call_planner(
        &self,
        catalog: &Arc<CatalogSnapshot>,
        view: &MeshView,
        setup_policy: SetupPolicy,
    ) -> JobResult<PlannedQuery> {
        let input = self.create_search_input(catalog, view, setup_policy);
        if !self.retrier.get_feedback().has_misestimate()
            && let Some(planned) = self.plan_on_guesses(&input).await?
        {
            return Ok(planned);
        }
        let aborted = self.aborted_attempt.lock().take();
        let mut sizes = match aborted {
            None => self.measure_scans(&input).await?,
            Some(aborted) => self.measure_attempt(&aborted, &input).await?,
        };
        let planned = self.search_plan(&input, sizes.clone()).await?;
        if planned.refusal.is_none() || !sizes.has_inherited_exchanges {
            return Ok(planned);
        }
        // The sizes of an earlier query never justify a refusal.
        (sizes.corrections.exchange_sizes, sizes.has_inherited_exchanges) = Default::default();
        *self.known_sizes.lock() = Some(sizes.clone());
        self.search_plan(&input, sizes).await
    }

    /// Returns `None` if the query should be planned on the results of a sizing pass instead.
    async fn plan_on_guesses(&self, input: &SearchInput<'_>) -> JobResult<Option<PlannedQuery>> {
        let sizes = self.load_known_sizes(&input.scans);
        let (source, is_join) = (sizes.source, self.is_filtered_join(&input.scans));
        if source == SizeSource::ThisQuery {
            return Ok(None);
        }
        // Only a slow plan gets a long search, so the sizing pass does not wait for its end. Under
        // load every search is long, and further jobs would add to the load.
        let delay_seconds = self.estimate_sizing_seconds(&input.graph) / 4.0
            * (1 + self.admission.count_ranks()) as f64;
        let refute_guesses = async {
            sleep(Duration::from_secs_f64(delay_seconds)).await;
            self.measure_scans(input).await.is_ok_and(|sizes| !sizes.confirms_assumptions())
        };
        let planned = tokio::select! {
            biased;
            planned = self.search_plan(input, sizes) => planned?,
            true = refute_guesses, if is_join && source != SizeSource::EarlierQuery => return Ok(None),
        };
        let max_ratio = match source {
            SizeSource::EarlierQuery => MAX_UNMEASURED_COST_RATIO,
            SizeSource::RefutedStatistics => MAX_UNCHECKED_COST_RATIO,
            _ => f64::INFINITY,
        };
        let needs_sizing = planned.refusal.is_some()
            || is_join && self.compute_cost_ratio(&planned, &input.graph) > max_ratio;
        Ok((!needs_sizing).then_some(planned))
    }

    pub(crate) fn create_search_input<'a>(
        &self,
        catalog: &'a Arc<CatalogSnapshot>,
        view: &MeshView,
        setup_policy: SetupPolicy,
    ) -> SearchInput<'a> {
        let mut scans =
            list_filtered_scans(&self.request.plan, &|table| self.metadata.get_table(table));
        scans.retain(|filtered| !self.request.catalog.is_replicated(filtered.scan.table));
        SearchInput {
            catalog,
            graph: Arc::new(view.build_loaded_graph(&self.node.mesh.get_link_state())),
            view_id: view.id,
            statistics: Arc::new(StatisticsView { metadata: self.metadata.clone(), setup_policy }),
            scans,
        }
    }

    pub(crate) fn is_filtered_join(&self, scans: &[FilteredScan]) -> bool {
        self.request.options.planner.sizing_pass
            && scans.iter().any(|scan| scan.is_guessed)
            && self.request.plan.list_scans().len() > 1
    }

    /// Returns the network time of `planned` over that of a sizing pass.
    pub(crate) fn compute_cost_ratio(&self, planned: &PlannedQuery, graph: &Graph) -> f64 {
        let seconds = planned.prediction.rounds * graph.get_round_seconds()
            + planned.prediction.setup_seconds;
        seconds / self.estimate_sizing_seconds(graph)
    }

    pub(crate) fn estimate_sizing_seconds(&self, graph: &Graph) -> f64 {
        let latencies = graph.get_latencies(self.node.id);
        let latencies = self.homes.iter().map(|home| latencies[home.index()]);
        let latency_seconds = latencies.filter(|latency| latency.is_finite()).fold(0.0, f32::max);
        2.0 * f64::from(latency_seconds) + SIZING_SECONDS
    }

    pub(crate) fn load_known_sizes(&self, scans: &[FilteredScan]) -> KnownSizes {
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
    pub(crate) fn save_known_sizes(&self) {
        if let Some(sizes) =
            self.known_sizes.lock().take().filter(|_| self.request.options.planner.shape_feedback)
        {
            self.shape_feedback
                .record_sizes(self.shape, sizes.add_feedback(self.retrier.get_feedback()));
        }
    }

    pub(crate) async fn search_plan(
        &self,
        input: &SearchInput<'_>,
        sizes: KnownSizes,
    ) -> JobResult<PlannedQuery> {
        let (feedback, start_time) = (self.retrier.get_feedback(), Instant::now());
        let sizes = sizes.add_feedback(feedback);
        let mut options = self.request.options.clone();
        options.planner.speculative_arithmetic = feedback.allows_speculative_arithmetic;
        options.planner.replicated_copies &= self.request.overlay.is_none();
        options.planner.eager_aggregation = feedback.allows_eager_aggregation;
        options.planner.holder_index &= feedback.allows_key_locality;
        options.planner.key_directory &= feedback.allows_key_locality;
        if options.forces_replanning && feedback.replan_count > 0 {
            let seed = options.planner.perturbation_seed.unwrap_or(0);
            options.planner.perturbation_seed =
                Some(seed.wrapping_add(feedback.replan_count as u64));
        }
        options.planner.failed_prefix_count = sizes.failed_prefix_count;
        options.planner.is_conservative = sizes.corrections.is_conservative;
        let key = self.create_search_key(input, &options, &sizes);
        if let Some(planned) = key.as_ref().and_then(|key| self.find_cached_plan(key, input)) {
            self.record_step(start_time, "Planning, from the cache".to_owned());
            return Ok(planned);
        }
        let (node, catalog, plan) =
            (self.node.clone(), input.catalog.clone(), self.request.plan.clone());
        let (graph, statistics, seed) =
            (input.graph.clone(), input.statistics.clone(), self.route_seed);
        let measured_scans = sizes.list_measured_scans(&input.scans);
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let planned = run_compute(move || {
            let check_cancellation = || {
                yield_if_preempted();
                match cancellation.is_cancelled() {
                    true => Err(Error::new(SqlState::CANCELLED, "the query was cancelled")),
                    false => Ok(()),
                }
            };
            let get_schema = |table: TableId| catalog.get_table_by_id(table).cloned();
            let statistics =
                RecordedStatistics { statistics: &*statistics, reads: RefCell::default() };
            let context = PlanningContext {
                coordinator: node.id,
                graph: &graph,
                topology: &catalog.topology,
                statistics: &statistics,
                get_schema: &get_schema,
                time_budget: options.max_query_time,
                memory_bytes: node.resources.memory.get_limit_bytes(),
                seed,
                observed_sizes: &sizes.corrections.exchange_sizes,
                match_factors: &sizes.corrections.match_factors,
                measured_scans: &measured_scans,
                options: options.planner,
                needs_explanation: true,
                check_cancellation: &check_cancellation,
            };
            Ok((plan_query(&plan, &context)?, statistics.reads.into_inner()))
        })
        .await;
        self.record_step(start_time, "Planning".to_owned());
        let (planned, metadata_reads) = planned.map_err(classify_error)?;
        if let Some(key) = key {
            self.cache_plan(key, input, &planned, metadata_reads);
        }
        Ok(planned)
    }
}

//! Runs attempts of a query until one succeeds or the query is refused.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_execution::{
    CacheMode, QueryProgram, SizeCheck, SizeLog, compute_shape, needs_central_tree,
};
use cutwise_job::{
    CostClass, Failure, Fault, Job, JobNode, JobResult, MeshView, Priority, Program, ProgramKind,
    ReplicaHosts, Resumption, Retrier, RetryLimits, Stale,
};
use cutwise_metadata::{Metadata, MetadataKey, Version};
use cutwise_planner::PlannedQuery;
use cutwise_topology::{Route, Tree};
use cutwise_trace::{QueryRecorder, Step};
use cutwise_types::{Error, NodeSet, Result, SqlState, TableId};
use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::admission::Prediction;
use crate::analysis::{add_measurements, compute_busy_seconds, describe_outcome, find_suspects};
use crate::executor::ExecutorState;
use crate::feedback::{KnownSizes, ShapeFeedback};
use crate::log::QueryLog;
use crate::messages::{check_binding, create_unavailable_error, describe_replica_read};
use crate::plan_cache::PlanCache;
use crate::plan_feedback::PlanFeedback;
use crate::planning::PlannedAttempt;
use crate::read_filter::derive_read_filter;
use crate::sharing::JoinDeadline;
use crate::sizing::{SizingPass, StartedAttempt};
use crate::{Admission, Measurements, QueryOutput, QueryRequest};

/// The budget applies to predictions, so a running query gets at least this long.
const MIN_TIME_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct QueryRun<'a> {
    pub(crate) node: &'a Arc<JobNode>,
    pub(crate) metadata: &'a Arc<Metadata>,
    pub(crate) request: &'a QueryRequest,
    pub(crate) homes: NodeSet,
    pub(crate) tables: Vec<TableId>,
    pub(crate) replicated_read: Option<Arc<cutwise_replicated::ReplicatedRead>>,
    pub(crate) retrier: Retrier<PlanFeedback>,
    pub(crate) admission: &'a Arc<Admission>,
    /// Equal for queries that differ only in their literals.
    pub(crate) shape: u32,
    /// The same for all attempts, so that a later one finds the messages of an earlier one cached.
    pub(crate) route_seed: u64,
    /// Those of the current attempt.
    pub(crate) hosts: ReplicaHosts,
    /// `None` until the first planning.
    pub(crate) known_sizes: Mutex<Option<KnownSizes>>,
    /// The pass that is measuring the scans, and when it started.
    pub(crate) scan_sizing: Mutex<Option<(Instant, Shared<SizingPass>)>>,
    /// The previous attempt, until a sizing pass has gathered its sizes.
    pub(crate) aborted_attempt: Mutex<Option<StartedAttempt>>,
    /// The plan that superseded the previous attempt, and the mesh for which it is valid.
    pub(crate) next_plan: Mutex<Option<(PlannedQuery, Arc<MeshView>)>>,
    pub(crate) size_log: &'a SizeLog,
    pub(crate) shape_feedback: &'a ShapeFeedback,
    pub(crate) plan_cache: &'a PlanCache,
    pub(crate) steps: Arc<QueryRecorder>,
    pub(crate) join_deadline: JoinDeadline,
    query_log: &'a QueryLog,
    priority: Priority,
    /// That of the latest job.
    latest_attempt: Option<PlannedAttempt>,
    pub(crate) attempt_count: u32,
    pub(crate) export: crate::exports::ExportState,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    Run,
    Explain,
    ExplainAnalyze,
    /// Builds the indexes and fills the slices of the best plan for `query_count` queries, if a later
    /// run of it takes at most `max_seconds`. No client waits for it. Without that limit, it always runs.
    Setup {
        query_count: u32,
        max_seconds: f64,
    },
}

/// Adds a step unless `future` is ready at once.
async fn record_wait<T>(
    steps: &QueryRecorder,
    description: &str,
    future: impl Future<Output = T>,
) -> T {
    let (start_time, mut future) = (Instant::now(), pin!(future));
    if let Some(output) = future.as_mut().now_or_never() {
        return output;
    }
    let output = future.await;
    steps.record_step(start_time, format!("Wait for {description}"));
    output
}

impl<'a> QueryRun<'a> {
    pub fn new(executor: &'a ExecutorState, request: &'a QueryRequest, mode: Mode) -> Self {
        let (node, options) = (&executor.node, &request.options);
        let scans = request.list_fragment_scans();
        let homes = scans.iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes));
        let tables: BTreeSet<TableId> = scans.iter().map(|scan| scan.table).collect();
        // The time limit bounds the number of attempts.
        let limits = RetryLimits {
            unavailable_timeout: options.unavailable_timeout,
            max_attempt_count: usize::MAX,
        };
        let feedback = PlanFeedback {
            allows_speculative_arithmetic: options.planner.speculative_arithmetic,
            allows_eager_aggregation: options.planner.eager_aggregation,
            allows_optimistic_plan: true,
            ..PlanFeedback::default()
        };
        let priority = match mode {
            Mode::Setup { .. } => node.job_ids.get_background_priority(),
            _ => node.job_ids.assign_priority(request.submission_time, request.share),
        };
        Self {
            node,
            metadata: &executor.ranks.metadata,
            admission: &executor.admission,
            request,
            homes,
            tables: tables.into_iter().collect(),
            retrier: Retrier::new(node.clone(), priority, limits, feedback)
                .with_snapshot(options.snapshot.filter(|_| !matches!(mode, Mode::Setup { .. }))),
            replicated_read: request.create_replicated_read(node, mode),
            shape: compute_shape(&request.plan),
            route_seed: node.draw_random(),
            hosts: ReplicaHosts::new(),
            known_sizes: Mutex::default(),
            scan_sizing: Mutex::default(),
            aborted_attempt: Mutex::default(),
            next_plan: Mutex::default(),
            size_log: &executor.ranks.size_log,
            shape_feedback: &executor.shape_feedback,
            plan_cache: &executor.plan_cache,
            steps: QueryRecorder::new(request.origin.start_time),
            join_deadline: JoinDeadline::default(),
            query_log: &executor.query_log,
            priority,
            latest_attempt: None,
            attempt_count: 0,
            export: Default::default(),
        }
    }

    pub async fn explain(self, executor: &ExecutorState, mode: Mode) -> Result<Vec<String>> {
        let (steps, export_progress) = (self.steps.clone(), &self.request.origin.export_progress);
        let output = self.run(executor, mode).await?;
        let mut lines = output
            .planned
            .explanation
            .as_ref()
            .map(|explanation| explanation.lines.clone())
            .unwrap_or_default();
        lines.extend(
            output.planned.refusal.iter().map(|error| format!("Refused: {}", error.message)),
        );
        if export_progress.borrow().is_some() {
            lines.push("Export: the coordinator pulls the rows into a temporary file".to_owned());
        }
        if let Some(trace) = steps.get_trace().filter(|_| mode == Mode::ExplainAnalyze) {
            add_measurements(&mut lines, &output, &trace);
        }
        Ok(lines)
    }

    pub async fn run(mut self, executor: &ExecutorState, mode: Mode) -> Result<QueryOutput> {
        let record = self.query_log.open_record(&self.request.origin, self.steps.clone());
        let result = self.run_with_export(executor, mode).await;
        record.finish(&result, self.attempt_count);
        result
    }

    pub(crate) async fn run_attempts(&mut self, mode: Mode) -> Result<QueryOutput> {
        let time_limit =
            self.get_time_limit().saturating_add(self.request.options.unavailable_timeout);
        let owner = self.priority.create_compute_owner();
        let attempts = async {
            let mut stale = None;
            loop {
                match self.run_attempt(mode, stale).await {
                    Ok(output) => return Ok(output),
                    Err(failure) => {
                        // A later statement is entitled to its whole `unavailable_timeout`.
                        self.join_deadline.expire();
                        let delay = self.retrier.prepare_retry(failure);
                        stale = record_wait(&self.steps, "the next attempt", delay).await?
                    }
                }
            }
        };
        tokio::select! {
            biased;
            result = owner.enclose_future(attempts) => return result,
            () = cutwise_runtime::sleep_excluding_pauses(time_limit) => {}
        }
        if let count @ 2.. = self.retrier.count_aborted_jobs() {
            let message = format!(
                "the query did not finish within {time_limit:?}, because faults ended {count} of its attempts"
            );
            return Err(Error::new(SqlState::UNAVAILABLE, message));
        }
        let message =
            format!("the query did not finish within {time_limit:?}; see cutwise.max_query_time");
        Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
    }

    pub(crate) fn record_step(&self, start_time: Instant, description: String) {
        self.steps.record_step(start_time, description);
    }

    pub(crate) fn get_time_limit(&self) -> Duration {
        if self.is_unlimited_export() {
            return Duration::from_secs(u32::MAX.into());
        }
        self.request
            .options
            .max_query_time
            .saturating_mul(2)
            .clamp(MIN_TIME_LIMIT, Duration::from_secs(u32::MAX.into()))
    }

    async fn run_attempt(&mut self, mode: Mode, stale: Option<Stale>) -> JobResult<QueryOutput> {
        let mut stale_index = None;
        if let Some(stale) = stale {
            let (metadata_key, version) = self.find_stale_metadata(stale)?;
            match metadata_key {
                MetadataKey::Table(_) => {
                    let refresh = self.refresh_metadata(&metadata_key, version, mode);
                    record_wait(&self.steps, "statistics", refresh).await?
                }
                MetadataKey::Index(_) => stale_index = Some((metadata_key, version)),
            }
        }
        let catalog = self.node.catalog.get_snapshot();
        check_binding(self.request, &catalog, &self.tables)?;
        if let Some(read) = &self.replicated_read {
            check_binding(self.request, &catalog, read.get_tables())?;
            read.begin_attempt(&catalog).await?;
        }
        let start_time = Instant::now();
        let resuming_hosts = self.retrier.choose_resuming_hosts(&catalog).await;
        let resumed_attempt = self.latest_attempt.clone().filter(|_| resuming_hosts.is_some());
        let is_resumption = resumed_attempt.is_some();
        self.hosts = match resuming_hosts {
            Some(hosts) => hosts,
            None => self.choose_hosts(&catalog).await?,
        };
        self.request.unavailable_homes.send_replace(NodeSet::new());
        let (topology, has_started) = (catalog.topology.clone(), self.attempt_count > 0);
        let node_name = topology.get_name(self.node.id);
        let name_node =
            |error: Error| error.add_context(format_args!("node {node_name} is overloaded"));
        let mesh = &self.node.mesh;
        let has_outage = || {
            let state = mesh.get_link_state();
            let mut links = state.get_topology().get_links().iter();
            links.any(|link| !state.is_link_up(link.source, link.target))
        };
        let permit =
            self.admission.wait_for_slot(self.priority.get_share(), has_started, has_outage);
        let mut permit = record_wait(&self.steps, "a slot", permit).await.map_err(name_node)?;
        let hosts = self.hosts.clone();
        let attempt = match resumed_attempt {
            Some(attempt) => PlannedAttempt { hosts, ..attempt },
            None => self.plan_attempt(catalog, hosts, mode, stale_index).await?,
        };
        self.check_export(&attempt.planned, mode)?;
        let is_skipped = match mode {
            Mode::Setup { max_seconds: f64::INFINITY, .. } => false,
            Mode::Setup { max_seconds, .. } => {
                let prediction = &attempt.planned.prediction;
                prediction.setup_seconds == 0.0 || prediction.get_later_seconds() > max_seconds
            }
            _ => mode == Mode::Explain,
        };
        if is_skipped {
            let measurements = Measurements::default();
            return Ok(QueryOutput {
                batch: Default::default(),
                spooled_rows: None,
                notices: Vec::new(),
                incomplete_homes: Vec::new(),
                row_summaries: Default::default(),
                planned: attempt.planned,
                measurements,
            });
        }
        if let Some(refusal) = &attempt.planned.refusal {
            return Err(refusal.clone().into());
        }
        record_wait(&self.steps, "identical statements", self.join_deadline.wait_for_burst()).await;
        let prediction = Prediction {
            shape: self.shape,
            seconds: attempt.planned.prediction.work_seconds,
            group_key: self.compute_group_key(),
        };
        let admission = permit.admit_job(self.priority, prediction, has_started, has_outage);
        let cost = record_wait(&self.steps, "admission", admission).await.map_err(name_node)?;
        // A wait may have outlasted the epochs.
        let attempt = self.rename_indexes(attempt);
        self.attempt_count += 1;
        let planning_time = start_time.elapsed();
        self.latest_attempt = Some(attempt.clone());
        let job = self.build_job(&attempt, mode, cost).await?;
        let corrections = self.known_sizes.lock().as_ref().map(|sizes| sizes.corrections.clone());
        let started = StartedAttempt {
            id: self.get_attempt_id(),
            planned: attempt.planned.clone(),
            corrections: corrections.unwrap_or_default(),
        };
        let setup_policy = self.choose_setup_policy(mode);
        if job.group.is_none() {
            self.join_deadline.expire();
        }
        let (link_state, run_job) = (self.node.mesh.get_link_state(), self.retrier.run_job(job));
        let suffix = if is_resumption { ", on the same snapshot" } else { "" };
        let name = format!("Attempt {}{suffix}", self.attempt_count);
        let step = Step {
            description: format!("{name}: interrupted"),
            flow: self.retrier.get_latest_flow(),
            is_attempt: true,
            ..Step::default()
        };
        let step_index = self.steps.open_step(start_time + planning_time, step);
        let mut result = tokio::select! {
            biased;
            result = run_job => result,
            planned = self.find_faster_plan(&attempt, &started, setup_policy), if !is_resumption => {
                // Only `call_planner` decides that a refusal is final.
                *self.next_plan.lock() =
                    planned.refusal.is_none().then(|| (planned, attempt.view.clone()));
                Err(Failure::Superseded)
            }
        };
        if let Err(Failure::Error(error)) = &mut result
            && error.state == SqlState::TOO_MANY_PAIRS
        {
            error.message = attempt.planned.column_names.insert_qualified_names(&error.message);
            if attempt.planned.is_conservative {
                let message = format!("{}; see cutwise.max_query_time", error.message);
                *error = Error::new(SqlState::LIMIT_EXCEEDED, message);
            }
        }
        if let Err(Failure::Oversize { .. }) = result {
            *self.aborted_attempt.lock() = Some(started);
        }
        let outcome = describe_outcome(result.as_ref().err(), &attempt.planned);
        self.steps.close_step(step_index, format!("{name}: {outcome}"));
        if let Err(failure) = &result {
            let suspects = find_suspects(failure, &link_state, &self.node.mesh.get_link_state());
            self.steps.update_step(step_index, |step| step.suspects = suspects);
        }
        let output = result?;
        self.save_known_sizes();
        tracing::debug!(?planning_time, total_time = ?start_time.elapsed(), "an attempt succeeded");
        let describe_read = |&(home, time_since_contact)| {
            describe_replica_read(home, time_since_contact, &attempt.catalog.topology)
        };
        let (mut network_seconds, mut total_bytes) = (output.logical_seconds, 0);
        if mode == Mode::ExplainAnalyze {
            let (ids, duration) = (&self.node.job_ids, self.request.origin.start_time.elapsed());
            let flow = ids.generate_id(self.priority).to_flow();
            let trace = self.steps.gather_trace(&self.node.traces, duration, Some(flow)).await;
            if let Some(job) = trace.get_last_attempt() {
                let busy_seconds = compute_busy_seconds(job, &attempt.catalog.topology);
                network_seconds = network_seconds.max(busy_seconds.unwrap_or(0.0));
                total_bytes = job.count_sent_bytes();
            }
        }
        Ok(QueryOutput {
            notices: output.replica_reads.iter().map(describe_read).collect(),
            measurements: Measurements {
                rounds: network_seconds / attempt.view.graph.get_round_seconds(),
                attempt_count: self.attempt_count,
                total_bytes,
            },
            spooled_rows: crate::SpooledRows::from_answer(&output.rows),
            batch: output.rows.batch,
            incomplete_homes: output.incomplete_homes,
            row_summaries: output.row_summaries,
            planned: attempt.planned,
        })
    }

    async fn choose_hosts(&mut self, catalog: &CatalogSnapshot) -> JobResult<ReplicaHosts> {
        let (hosts, unavailable_homes) =
            self.retrier.choose_hosts(catalog, &self.homes, &self.tables).await;
        if unavailable_homes.is_empty() {
            return Ok(hosts);
        }
        self.request.unavailable_homes.send_replace(unavailable_homes.clone());
        let (plan, timeout) = (&self.request.plan, self.request.options.unavailable_timeout);
        let mut error = create_unavailable_error(plan, catalog, &unavailable_homes, timeout);
        error.message += &match self.request.options.snapshot {
            Some(_) => {
                " (the query reads a snapshot, which copies discard for lack of disk space; \
                that of a transaction also ends when all restart, or with VACUUM FULL)"
                    .into()
            }
            None => self.node.store.format_recovery_hint(&unavailable_homes),
        };
        Err(Fault::Unavailable(error).into())
    }

    fn get_attempt_id(&self) -> u32 {
        (self.route_seed as u32).wrapping_add(self.attempt_count)
    }

    async fn build_job<'b>(
        &self,
        attempt: &'b PlannedAttempt,
        mode: Mode,
        cost: CostClass,
    ) -> Result<Job<'b>>
    where
        'a: 'b,
    {
        let (plan, feedback) = (&attempt.planned.plan, self.retrier.get_feedback());
        let control_tree = &plan.routes[0].trees[0].0;
        let central_tree = needs_central_tree(&plan.root)
            .then(|| {
                attempt
                    .view
                    .find_central_tree(&control_tree.list_members(), self.metadata.find_leader())
            })
            .flatten();
        let encode_tree = |tree: &Tree| Ok(tree.encode(&attempt.catalog.topology)?.into());
        let encode_route = |route: &Route| {
            route.trees.iter().map(|(tree, weight)| Ok((encode_tree(tree)?, *weight))).collect()
        };
        let options = &self.request.options;
        let cache_mode = match (mode, options.cache_mode) {
            // It usually follows a run of the same query, whose cost it should show.
            (Mode::ExplainAnalyze, CacheMode::On) => CacheMode::Off,
            (_, cache_mode) => cache_mode,
        };
        let program = QueryProgram {
            root: plan.root.clone(),
            replicated_versions: (self.replicated_read.as_ref())
                .map(|read| read.list_versions(&attempt.catalog))
                .unwrap_or_default(),
            routes: plan.routes[1..].iter().map(encode_route).collect::<Result<_>>()?,
            central_tree: central_tree.map(encode_tree).transpose()?,
            indexes: attempt.indexes.clone(),
            slice_fills: (attempt.planned.setups.iter())
                .filter_map(|setup| Some((setup.name, setup.filled_share? as f32)))
                .collect(),
            max_pending_count: feedback.max_pending_count,
            size_check: match feedback.replan_count {
                0 | 1 if options.forces_replanning => {
                    SizeCheck::Forced { seed: self.node.draw_random() }
                }
                _ if feedback.allows_replanning() => SizeCheck::On,
                _ => SizeCheck::Off,
            },
            attempt_id: self.get_attempt_id(),
            max_join_time: attempt.planned.max_join_time,
            cache_mode,
            delegation_mode: options.delegation_mode,
            is_first_attempt: self.attempt_count == 1,
            forces_streaming: options.forces_streaming,
            is_profiled: mode == Mode::ExplainAnalyze,
            result_storage: self.choose_result_storage(),
            retains_rows: options.planner.keeps_rows_in_place && mode == Mode::Run,
        };
        let group = self.create_group_options(&program);
        Ok(Job {
            catalog: &attempt.catalog,
            control_tree,
            hosts: attempt.hosts.clone(),
            homes: self.homes.clone(),
            tables: self
                .tables
                .iter()
                .map(|&table| (table, self.compute_row_limit(table)))
                .collect(),
            replicated_read: self.replicated_read.clone(),
            view_names: &self.request.view_names,
            is_fenced: !matches!(mode, Mode::Setup { .. }),
            read_filter: derive_read_filter(options.narrows_fences.then_some(&self.request.plan)),
            resumption: match options.forces_resumption && self.attempt_count == 1 {
                true => Resumption::Forced,
                false => Resumption::AfterFault,
            },
            caches_messages: cache_mode != CacheMode::Off,
            summarizes_rows: options.summarizes_rows,
            cost,
            shape: compute_shape(&plan.root),
            program: Program { kind: ProgramKind::Query, bytes: program.encode().await? },
            overlay: self.request.overlay.clone(),
            timeout: self.get_time_limit(),
            waits_for_completion: mode == Mode::ExplainAnalyze,
            group: group.filter(|_| mode == Mode::Run),
        })
    }

    /// Returns the row count above which the statistics of `table` are too stale to plan with.
    fn compute_row_limit(&self, table: TableId) -> u64 {
        let is_checked = self.needs_statistics()
            && !self.retrier.get_feedback().refreshed_tables.contains(&table);
        let statistics = self.metadata.get_table(table).filter(|_| is_checked);
        statistics.map_or(u64::MAX, |statistics| 4 * statistics.row_count + 5_000)
    }

    /// Returns the metadata key that `stale` refers to, and the version that the next must follow.
    fn find_stale_metadata(&self, stale: Stale) -> Result<(MetadataKey, Option<Version>)> {
        let found = match stale {
            Stale::Statistics(table) => {
                let metadata_key = MetadataKey::Table(table);
                let version = self.metadata.get_version(&metadata_key);
                Some((metadata_key, version))
            }
            Stale::Epoch { index_position } | Stale::PendingKeys { index_position } => {
                let index = self
                    .latest_attempt
                    .as_ref()
                    .and_then(|attempt| attempt.indexes.get(index_position));
                index.map(|index| {
                    (MetadataKey::Index(index.definition.clone()), Some(index.version))
                })
            }
            Stale::Catalog(_) | Stale::Dictionary => None,
        };
        found.ok_or_else(|| {
            Error::internal(format!("a rank reported {stale:?}, which the query lacks"))
        })
    }
}

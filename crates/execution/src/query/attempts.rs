//! Runs attempts of a query until one succeeds or the query is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::{Plan, Statistics};
use cutwise_planner::ObservedSize;
use cutwise_topology::{Route, Tree};
use cutwise_types::{Error, NodeSet, Result, SqlState, TableId};
use tokio::time::Instant;

use super::messages::{
    check_binding, create_unavailable_error, describe_measurements, describe_replica_read,
};
use super::planning::PlannedAttempt;
use super::program::{compute_shape, needs_central_tree};
use super::{Measurements, QueryOutput, QueryProgram, QueryRequest};
use crate::executor::NodeState;
use crate::interpreter::list_collectives;
use crate::job::{ExchangeSize, Failure, Job, JobResult, Priority, Program, RetryState, run_job};
use crate::metadata::Subject;

/// Above this many pending keys, the first attempt waits for a new epoch instead of broadcasting
/// them. Each such wait multiplies the limit by `PENDING_LIMIT_GROWTH`.
const INITIAL_PENDING_LIMIT: usize = 4_000;
const PENDING_LIMIT_GROWTH: usize = 16;
/// After this many mispredicted exchanges, a plan runs whatever its sizes.
const MAX_REPLAN_COUNT: usize = 6;
/// The budget applies to predictions, so a running query gets at least this long.
const MIN_TIME_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct QueryRun<'a> {
    pub(super) node: &'a Arc<NodeState>,
    pub(super) request: QueryRequest,
    pub(super) homes: NodeSet,
    pub(super) tables: Vec<TableId>,
    pub(super) observed_sizes: BTreeMap<u32, ObservedSize>,
    retry: RetryState,
    refreshed_tables: BTreeSet<TableId>,
    max_pending_count: usize,
    replan_count: usize,
    attempt_count: u32,
    abort_count: u32,
    priority: Priority,
    /// When the current sequence of attempts that found an unreachable fragment began.
    unavailable_since: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Run,
    Explain,
    ExplainAnalyze,
}

impl<'a> QueryRun<'a> {
    pub fn new(node: &'a Arc<NodeState>, request: QueryRequest) -> Self {
        let scans = request.plan.list_scans();
        let homes = scans.iter().fold(NodeSet::new(), |homes, scan| homes.union(&scan.homes));
        let tables: BTreeSet<TableId> = scans.iter().map(|scan| scan.table).collect();
        Self {
            node,
            priority: node.job_ids.assign_priority(request.submission_time),
            request,
            homes,
            tables: tables.into_iter().collect(),
            observed_sizes: BTreeMap::new(),
            retry: RetryState::default(),
            refreshed_tables: BTreeSet::new(),
            max_pending_count: INITIAL_PENDING_LIMIT,
            replan_count: 0,
            attempt_count: 0,
            abort_count: 0,
            unavailable_since: None,
        }
    }

    pub async fn explain(self, mode: Mode) -> Result<Vec<String>> {
        let topology = self.request.catalog.topology.clone();
        let start_time = Instant::now();
        let output = self.run(mode).await?;
        let mut lines = output
            .planned
            .explanation
            .as_ref()
            .map(|explanation| explanation.lines.clone())
            .unwrap_or_default();
        if mode == Mode::ExplainAnalyze {
            lines.extend(describe_measurements(&output, start_time.elapsed(), &topology));
        }
        Ok(lines)
    }

    pub async fn run(mut self, mode: Mode) -> Result<QueryOutput> {
        let record = self.node.query_log.open_record(&self.request.sql);
        let time_limit =
            self.get_time_limit().saturating_add(self.request.options.unavailable_timeout);
        let attempts = async {
            loop {
                match self.run_attempt(mode).await {
                    Ok(output) => return Ok(output),
                    // The row that overflowed may be one that a join discards.
                    Err(Failure::Error(error))
                        if [SqlState::OUT_OF_RANGE, SqlState::DATETIME_OVERFLOW]
                            .contains(&error.state)
                            && self.request.options.planner.speculative_arithmetic =>
                    {
                        self.request.options.planner.speculative_arithmetic = false;
                    }
                    // A product does not distribute over a sum with an infinite operand.
                    Err(Failure::Error(error))
                        if error.state == SqlState::FLOATING_POINT_EXCEPTION
                            && self.request.options.planner.eager_aggregation =>
                    {
                        self.request.options.planner.eager_aggregation = false;
                    }
                    Err(failure) => self.retry.handle_failure(self.node, failure).await?,
                }
            }
        };
        let result = tokio::time::timeout(time_limit, attempts).await.unwrap_or_else(|_| {
            let message = format!(
                "the query did not finish within {time_limit:?}; see cutwise.max_query_time"
            );
            Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
        });
        record.finish(&result);
        result
    }

    fn get_time_limit(&self) -> Duration {
        self.request
            .options
            .max_query_time
            .saturating_mul(2)
            .clamp(MIN_TIME_LIMIT, Duration::from_secs(u32::MAX.into()))
    }

    async fn run_attempt(&mut self, mode: Mode) -> JobResult<QueryOutput> {
        // The first retry is never delayed, so that one fault costs the least time.
        if self.abort_count > 1 {
            self.node.retries.wait_for_slot(self.priority).await;
        }
        let catalog = self.node.catalog.get_snapshot();
        check_binding(&self.request, &catalog, &self.tables)?;
        let start_time = Instant::now();
        let (hosts, unavailable_homes) =
            self.retry.choose_hosts(self.node, &catalog, &self.homes, &self.tables).await;
        if !unavailable_homes.is_empty() {
            let timeout = self.request.options.unavailable_timeout;
            if self.unavailable_since.get_or_insert(start_time).elapsed() >= timeout {
                return Err(create_unavailable_error(
                    &self.request.plan,
                    &catalog,
                    &unavailable_homes,
                    timeout,
                )
                .into());
            }
            return Err(Failure::Disconnected);
        }
        self.unavailable_since = None;
        let attempt = self.plan_attempt(catalog, hosts).await?;
        if mode == Mode::Explain {
            let measurements = Measurements::default();
            return Ok(QueryOutput {
                batch: Default::default(),
                notices: Vec::new(),
                planned: attempt.planned,
                measurements,
            });
        }
        self.attempt_count += 1;
        let planning_time = start_time.elapsed();
        let result = run_job(self.node, self.build_job(&attempt, mode)?).await;
        let (priority, failure) = (self.priority, result.as_ref().err());
        tracing::debug!(?priority, ?planning_time, total_time = ?start_time.elapsed(), ?failure, "an attempt ended");
        let output = match result {
            Ok(output) => output,
            Err(failure) => {
                self.learn_from_failure(&attempt, &failure).await?;
                if matches!(failure, Failure::Disconnected | Failure::LeaseExpired) {
                    self.abort_count += 1;
                }
                return Err(failure);
            }
        };
        let describe_read = |&(home, time_since_contact)| {
            describe_replica_read(home, time_since_contact, &attempt.catalog.topology)
        };
        Ok(QueryOutput {
            batch: output.batch,
            notices: output.replica_reads.iter().map(describe_read).collect(),
            measurements: Measurements {
                rounds: output.logical_seconds / attempt.view.graph.get_round_seconds(),
                attempt_count: self.attempt_count,
                busiest_link: output
                    .traffic
                    .busiest_link
                    .map(|(byte_count, source, target)| (source, target, byte_count)),
                total_bytes: output.traffic.total_bytes,
            },
            planned: attempt.planned,
        })
    }

    fn build_job<'b>(&'b self, attempt: &'b PlannedAttempt, mode: Mode) -> Result<Job<'b>> {
        let plan = &attempt.planned.plan;
        let mut trees: Vec<&Tree> =
            plan.routes.iter().flat_map(|route| &route.trees).map(|(tree, _)| tree).collect();
        let central_tree = needs_central_tree(&plan.root)
            .then(|| attempt.view.find_central_tree(&trees[0].list_members()))
            .flatten();
        trees.extend(central_tree);
        let encode_tree = |tree: &Tree| Ok(tree.encode(&attempt.catalog.topology)?.into());
        let encode_route = |route: &Route| {
            route.trees.iter().map(|(tree, weight)| Ok((encode_tree(tree)?, *weight))).collect()
        };
        let program = QueryProgram {
            root: plan.root.clone(),
            routes: plan.routes[1..].iter().map(encode_route).collect::<Result<_>>()?,
            central_tree: central_tree.map(encode_tree).transpose()?,
            epochs: attempt.epochs.clone(),
            max_pending_count: self.max_pending_count,
            checks_sizes: self.replan_count < MAX_REPLAN_COUNT,
        };
        Ok(Job {
            catalog: &attempt.catalog,
            trees,
            hosts: attempt.hosts.clone(),
            homes: self.homes.clone(),
            tables: self
                .tables
                .iter()
                .map(|&table| (table, self.compute_row_limit(table)))
                .collect(),
            view_names: &self.request.view_names,
            is_fenced: true,
            pins_first: self.retry.has_lease_expired,
            priority: self.priority,
            is_new_query: self.attempt_count == 1,
            shape: compute_shape(&plan.root),
            program: Program::Query(program),
            overlay: self.request.overlay.clone(),
            timeout: self.get_time_limit(),
            waits_for_completion: mode == Mode::ExplainAnalyze,
        })
    }

    /// Returns the row count above which the statistics of `table` are too stale to plan with.
    fn compute_row_limit(&self, table: TableId) -> u64 {
        let is_checked = self.needs_statistics() && !self.refreshed_tables.contains(&table);
        let statistics = self.node.metadata.get_table(table).filter(|_| is_checked);
        statistics.map_or(u64::MAX, |statistics| 4 * statistics.row_count + 5_000)
    }

    async fn learn_from_failure(
        &mut self,
        attempt: &PlannedAttempt,
        failure: &Failure,
    ) -> JobResult<()> {
        match *failure {
            Failure::Oversize { exchange_index, size } => {
                self.replan_count += 1;
                if let Some(Plan::Exchange(exchange)) =
                    list_collectives(&attempt.planned.plan.root).get(exchange_index)
                {
                    self.record_size(exchange.fingerprint, size);
                }
            }
            Failure::StaleStatistics(table) => {
                self.refreshed_tables.insert(table);
                let subject = Subject::Table(table);
                let stale = self.node.metadata.get_version(&subject);
                self.refresh_subject(&subject, stale).await?;
            }
            Failure::TooManyPendingKeys { index_position }
            | Failure::StaleEpoch { index_position } => {
                if matches!(failure, Failure::TooManyPendingKeys { .. }) {
                    self.max_pending_count =
                        self.max_pending_count.saturating_mul(PENDING_LIMIT_GROWTH);
                }
                self.refresh_subject(
                    &attempt.indexes[index_position],
                    Some(attempt.epochs[index_position].version),
                )
                .await?;
            }
            _ => {}
        }
        Ok(())
    }

    fn record_size(&mut self, fingerprint: u32, size: ExchangeSize) {
        let observed = self.observed_sizes.entry(fingerprint).or_default();
        observed.row_count = observed.row_count.max(size.row_count);
        observed.byte_count = observed.byte_count.max(size.byte_count);
        observed.merged_byte_count = observed.merged_byte_count.max(size.max_link_bytes);
    }
}

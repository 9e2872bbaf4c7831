//! The benchmark driver: replays a bundle against a running cluster.
//!
//! Statements are submitted on a schedule and timed from the scheduled instant, so a slow cluster
//! cannot slow the load. Answers are checked after the last one arrives, outside the timed part.

mod analysis;
mod answer;
mod connections;
mod links;
mod report;
mod scenario;
mod selection;
mod writers;

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use cutwise_topology::Topology;
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::{Instant, sleep_until};

pub use analysis::Analysis;
pub use answer::{TextRow, compare_answer};
pub use connections::{Cluster, Connector, Endpoint, run_statement};
use connections::{Failure, Pools};
pub use report::{Outcome, QueryRecord, ScenarioReport};
pub use scenario::{Scenario, Settings};
use selection::{Novelty, QuerySelector, SelectedQuery};
use writers::Writers;

use crate::bundle::{QUERIES_FILE, Query, TOPOLOGY_FILE, WRITES_FILE, read_records};

/// The most connections that queries open to one node.
const MAX_CONNECTION_COUNT: usize = 256;
/// An open-loop run opens this many connections to a busy node before it starts.
const INITIAL_CONNECTION_COUNT: usize = 8;
/// A higher query rate opens more, so that logins do not queue in the driver.
const QUERIES_PER_MINUTE_PER_CONNECTION: f64 = 50.0;

/// Runs scenarios one after another. No query is used twice until all have been used.
pub struct Driver {
    cluster: Cluster,
    topology: Topology,
    settings: Settings,
    selector: QuerySelector,
    writers: Writers,
}

struct Response {
    offset: Duration,
    latency: Duration,
    result: Result<Vec<TextRow>, Failure>,
}

impl Driver {
    pub fn open(bundle: &Path, cluster: Cluster, settings: Settings) -> Result<Self> {
        let topology = Topology::read_file(&bundle.join(TOPOLOGY_FILE))?;
        let queries: Vec<Query> = read_records(&bundle.join(QUERIES_FILE))?;
        for query in &queries {
            cluster.find_endpoint(&query.node)?;
            ensure!(
                query.expected.is_some() || query.refusal_ok,
                "query {} in {QUERIES_FILE} has no \"expected\" rows",
                query.id
            );
        }
        let writers = Writers::new(read_records(&bundle.join(WRITES_FILE))?, &cluster, &settings)?;
        let selector = QuerySelector::new(queries, &settings)?;
        Ok(Self { cluster, topology, settings, selector, writers })
    }

    pub async fn run_scenario(&mut self, scenario: Scenario) -> Result<ScenarioReport> {
        let mut plan =
            scenario.plan_run(&self.settings, &mut self.selector, self.topology.get_node_count());
        let rate_limit =
            self.settings.queries_per_minute.unwrap_or(0.0) / QUERIES_PER_MINUTE_PER_CONNECTION;
        let open_loop_limit =
            (rate_limit as usize).clamp(INITIAL_CONNECTION_COUNT, MAX_CONNECTION_COUNT);
        let initial_limit = if scenario == Scenario::Burst { usize::MAX } else { open_loop_limit };
        let sizes =
            (plan.queries.iter().counts_by(|selected| selected.query.node.as_str()).into_iter())
                .map(|(node, count)| (node, count.min(initial_limit), MAX_CONNECTION_COUNT));
        let query_pools = Pools::open(&self.cluster, sizes.collect()).await?;
        let write_pools = self.writers.open_pools(&self.cluster, plan.write_rate).await?;
        let mut analyses = Vec::new();
        // The analysis gets the new literals, because a repeat may find its data already in place.
        for selected in plan.queries.iter_mut().filter(|_| scenario == Scenario::Rounds) {
            analyses.push(
                analysis::analyze_query(&query_pools, &selected.query, self.settings.timeout).await,
            );
            selected.novelty = Novelty::ExactRepeat;
        }
        let first_counters = links::read_counters(&self.cluster).await;

        let (start, start_wall_time) = (Instant::now(), SystemTime::now());
        let (stop_sender, stop_receiver) = tokio::sync::watch::channel(());
        let timeout = self.settings.timeout;
        let submit_queries = async {
            let submit = |selected| submit_query(&query_pools, selected, start, timeout);
            let mut responses = Vec::new();
            for group in plan.queries.chunk_by(|_, next| next.offset.is_some()) {
                responses.extend(join_all(group.iter().map(submit)).await);
            }
            sleep_until(start + plan.min_duration).await;
            drop(stop_sender);
            responses
        };
        let submit_writes = self.writers.submit_writes(
            &write_pools,
            plan.write_rate,
            start,
            timeout,
            stop_receiver,
        );
        let (responses, writes) = tokio::join!(submit_queries, submit_writes);
        let elapsed = start.elapsed();
        let last_counters = links::read_counters(&self.cluster).await;
        let links = links::compute_load(&self.topology, &first_counters, &last_counters, elapsed);

        let mut records = Vec::new();
        for (selected, response) in plan.queries.iter().zip(responses) {
            records.push(check_response(&query_pools, selected, response, timeout).await);
        }
        records.iter_mut().zip(analyses).for_each(|(record, analysis)| record.analysis = analysis);
        Ok(ScenarioReport::new(scenario, start_wall_time, elapsed, records, writes, links))
    }
}

async fn submit_query(
    pools: &Pools,
    selected: &SelectedQuery,
    start: Instant,
    timeout: Duration,
) -> Response {
    let offset = selected.offset.unwrap_or_else(|| start.elapsed());
    if selected.offset.is_some() {
        sleep_until(start + offset).await;
    }
    let Query { node, sql, .. } = &*selected.query;
    let result = pools
        .run_before(node, start + offset + timeout, async |client| run_statement(client, sql).await)
        .await;
    Response { offset, latency: (start + offset).elapsed(), result: result.map(|(_, rows)| rows) }
}

async fn check_response(
    pools: &Pools,
    selected: &SelectedQuery,
    response: Response,
    timeout: Duration,
) -> QueryRecord {
    let query = &selected.query;
    let (outcome, detail) = match response.result {
        Ok(rows) if compare_answer(query, &rows, &[]).is_ok() => (Outcome::Exact, None),
        Ok(rows) => {
            // An expected string may be another spelling of a decimal or a time. Only its type tells.
            let deadline = Instant::now() + timeout;
            let statement = pools
                .run_before(&query.node, deadline, async |client| client.prepare(&query.sql).await)
                .await;
            let columns = statement.iter().flat_map(|statement| statement.columns());
            match compare_answer(
                query,
                &rows,
                &columns.map(|column| column.type_().clone()).collect_vec(),
            ) {
                Ok(()) => (Outcome::Exact, None),
                Err(difference) => (Outcome::Wrong, Some(difference)),
            }
        }
        Err(failure) if query.refusal_ok && failure.is_cost_refusal => {
            (Outcome::AllowedRefusal, Some(failure.message))
        }
        Err(failure) => (failure.outcome, Some(failure.message)),
    };
    QueryRecord {
        id: query.id.clone(),
        class: query.class.clone(),
        shape: selected.shape.clone(),
        node: query.node.clone(),
        novelty: selected.novelty,
        refusal_ok: query.refusal_ok,
        scheduled_seconds: response.offset.as_secs_f64(),
        latency_seconds: response.latency.as_secs_f64(),
        outcome,
        detail,
        analysis: None,
    }
}

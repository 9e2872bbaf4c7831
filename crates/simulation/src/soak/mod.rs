//! Pauses or kills one node at a time under a steady load that uses every kind of exchange.
//!
//! The grid has no cut node, so every fragment stays readable. The writes change fragment versions
//! and add shared join values, but change no answer.

mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_engine::TestCluster;
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{NodeId, NodeSet, Result};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

pub use self::sweep::run_sweep;
use crate::faults::{Backups, Fault, choose_node};
use crate::orphans::check_no_orphans;

const NODE_COUNT: usize = 9;
const REGISTRY_HOME: NodeId = NodeId(5);
const MAX_QUERY_TIME: Duration = Duration::from_secs(5);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const SCHEMA: &str = "
    CREATE TABLE parts (part BIGINT, weight BIGINT);
    CREATE TABLE uses (part BIGINT, amount BIGINT);
    CREATE TABLE registry (part BIGINT, class BIGINT, revision BIGINT) WITH (nodes = 's005');
    CREATE TABLE model (factor_id BIGINT, variables TEXT[], states INTEGER[], weight FLOAT8);";
const QUERIES: [&str; 6] = [
    "SELECT weight % 3, sum(amount) FROM uses JOIN parts USING (part) GROUP BY 1",
    "SELECT sum(total * total) FROM (SELECT sum(amount) AS total FROM uses GROUP BY part) AS t",
    "SELECT class, sum(amount) FROM uses JOIN registry USING (part) GROUP BY 1",
    "SELECT count(DISTINCT weight * 7 + part) FROM parts",
    "WITH RECURSIVE reached(part) AS (SELECT 7919::bigint UNION
        SELECT weight * 7919 FROM reached JOIN parts USING (part)) SELECT count(*) FROM reached",
    "SELECT * FROM marginals('model', ARRAY['v0', 'v8'])",
];
const OPERATOR_KINDS: [&str; 8] =
    ["Broadcast", "Lookup", "Marginals", "Recursive", "Reduce", "Shuffle", "ToHolders", "ToOwner"];

#[derive(Default)]
struct Observations {
    /// Rises when a fault of the node begins and when it ends, so it is odd during one.
    fault_epochs: [u32; NODE_COUNT],
    latencies: Vec<Duration>,
    operator_counts: BTreeMap<&'static str, usize>,
    violations: Vec<String>,
}

struct Soak {
    cluster: TestCluster,
    topology: Topology,
    expected_answers: Vec<Vec<String>>,
    observations: Mutex<Observations>,
}

/// Returns a summary, or the violations.
pub async fn run_soak(seed: u64, fault_count: usize) -> std::result::Result<String, String> {
    let soak = Arc::new(Soak::start(seed).await.map_err(|error| error.to_string())?);
    let mut statements = JoinSet::new();
    tokio::select! {
        biased;
        result = soak.inject_faults(ChaCha8Rng::seed_from_u64(seed), fault_count) => result?,
        () = soak.submit_statements(ChaCha8Rng::seed_from_u64(!seed), &mut statements) => {}
    }
    statements.join_all().await;
    soak.summarize_observations(fault_count).await
}

impl Soak {
    async fn start(seed: u64) -> Result<Self> {
        let topology = Topology::generate(TopologyKind::Grid, NODE_COUNT, seed)?;
        let cluster = TestCluster::start(topology.clone(), SCHEMA, seed).await?;
        for node in topology.list_nodes().iter() {
            let (index, next) = (node.index(), node.index() + 1);
            let select_keys = |count| {
                format!(
                    "FROM generate_series({}::bigint, {}) AS i",
                    index * 300 + 1,
                    index * 300 + count
                )
            };
            let (own_keys, shared_keys) = (select_keys(300), select_keys(310));
            let inserts = format!(
                "INSERT INTO parts SELECT i * 7919, (i * i + 400) % 1009 % 7 * 380 + 1 {own_keys};
                 INSERT INTO uses SELECT i * 7919, i * i % 10007 {shared_keys};
                 INSERT INTO model SELECT {index}, ARRAY['v{index}', 'v{next}'], ARRAY[i / 2, i % 2],
                     i + {next} FROM generate_series(0, 3) AS i"
            );
            cluster.run_sql(node, &inserts).await?;
            let insert = format!("INSERT INTO registry SELECT i * 7919, i * i % 97, 0 {own_keys}");
            cluster.run_sql(REGISTRY_HOME, &insert).await?;
        }
        let mut expected_answers = Vec::new();
        for query in QUERIES {
            let text = format!("SET cutwise.placement_search = off; {query}");
            expected_answers.push(fetch_sorted_rows(&cluster, NodeId(0), &text).await?);
        }
        Ok(Self { cluster, topology, expected_answers, observations: Mutex::default() })
    }

    async fn summarize_observations(
        &self,
        fault_count: usize,
    ) -> std::result::Result<String, String> {
        let orphans = check_no_orphans(&self.cluster, &self.topology.list_nodes()).await;

        let Observations { mut latencies, operator_counts, mut violations, .. } =
            std::mem::take(&mut *self.observations.lock());
        violations.extend(orphans.err());
        let unused_kinds =
            OPERATOR_KINDS.iter().filter(|&kind| !operator_counts.contains_key(kind));
        violations.extend(unused_kinds.map(|kind| format!("no plan had a {kind}")));
        latencies.sort();
        let [p50, p99, max] = [50, 99, 100].map(|percent| {
            latencies
                .get(latencies.len().saturating_sub(1) * percent / 100)
                .copied()
                .unwrap_or_default()
        });
        let summary = format!(
            "{fault_count} faults, {} queries: p50 {p50:?}, p99 {p99:?}, max {max:?}; {operator_counts:?}",
            latencies.len()
        );
        match violations.first() {
            None => Ok(summary),
            Some(first) => {
                Err(format!("{summary}\n{} violations; the first: {first}", violations.len()))
            }
        }
    }

    async fn inject_faults(
        &self,
        mut random: ChaCha8Rng,
        fault_count: usize,
    ) -> std::result::Result<(), String> {
        for _ in 0..fault_count {
            sleep(Duration::from_millis(random.random_range(1000..3000))).await;
            let node = choose_node(&mut random, &self.topology.list_nodes());
            let fault = match random.random_range(0..4) {
                0 => Fault::Kill(NodeSet::single(node)),
                1 => Fault::PowerLoss(NodeSet::single(node)),
                _ => Fault::Pause(node),
            };
            tracing::info!("FAULT {fault:?}");
            self.observations.lock().fault_epochs[node.index()] += 1;
            fault.inject_fault(&self.cluster, &mut random, &Backups::new());
            sleep(Duration::from_millis(random.random_range(200..6000))).await;
            tracing::info!("REPAIR {fault:?}");
            fault.repair_fault(&self.cluster, &self.topology).await?;
            // A resumed node notices only now that it has lost its links.
            sleep(Duration::from_millis(100)).await;
            timeout(RECOVERY_TIMEOUT, self.cluster.wait_until_ready())
                .await
                .map_err(|_| format!("no recovery after {fault:?}"))?;
            self.observations.lock().fault_epochs[node.index()] += 1;
        }
        Ok(())
    }

    /// Submits about five queries and five writes a second, until the future is dropped.
    async fn submit_statements(
        self: &Arc<Self>,
        mut random: ChaCha8Rng,
        statements: &mut JoinSet<()>,
    ) {
        let nodes = self.topology.list_nodes();
        loop {
            sleep(Duration::from_millis(random.random_range(0..400))).await;
            let (soak, node) = (self.clone(), choose_node(&mut random, &nodes));
            let query_index = random.random_range(0..QUERIES.len());
            let settings = if random.random_bool(0.5) {
                format_perturbation(random.random())
            } else {
                String::new()
            };
            statements.spawn(async move { soak.check_query(node, query_index, &settings).await });

            let part = random.random_range(1..=2700) * 7919;
            let (node, write) = match random.random_range(0..3) {
                0 => (
                    REGISTRY_HOME,
                    format!("UPDATE registry SET revision = revision + 1 WHERE part = {part}"),
                ),
                1 => (
                    choose_node(&mut random, &nodes),
                    format!("INSERT INTO uses VALUES ({part}, 0)"),
                ),
                _ => (
                    choose_node(&mut random, &nodes),
                    "DELETE FROM uses WHERE amount = 0".to_owned(),
                ),
            };
            let soak = self.clone();
            statements.spawn(async move {
                if soak.get_fault_epoch(node).is_multiple_of(2) {
                    let text = format!("SET cutwise.scope = 'local'; {write}");
                    // Whether the write commits changes no answer.
                    fetch_sorted_rows(&soak.cluster, node, &text).await.ok();
                }
            });
        }
    }

    fn get_fault_epoch(&self, node: NodeId) -> u32 {
        self.observations.lock().fault_epochs[node.index()]
    }

    /// A query may be slow or fail only if its own node has a fault.
    async fn check_query(&self, node: NodeId, query_index: usize, settings: &str) {
        let (fault_epoch, start_time) = (self.get_fault_epoch(node), Instant::now());
        let process = self.cluster.get_node(node).filter(|_| fault_epoch.is_multiple_of(2));
        let Some(process) = process else { return };
        let text = format!("{settings}{}", QUERIES[query_index]);
        let result = fetch_sorted_rows(&self.cluster, node, &text).await;
        let (latency, is_required) =
            (start_time.elapsed(), self.get_fault_epoch(node) == fault_epoch);
        tracing::info!(?node, ?latency, error = ?result.as_ref().err(), text);
        let violation = match result {
            Ok(rows) if rows != self.expected_answers[query_index] => {
                Some(format!("wrong answer {rows:?}"))
            }
            Ok(_) => (is_required && latency > MAX_QUERY_TIME).then(|| "slow answer".to_owned()),
            Err(error) => is_required.then(|| error.to_string()),
        };
        let observations = &mut *self.observations.lock();
        observations.latencies.extend(is_required.then_some(latency));
        observations.violations.extend(
            violation.map(|violation| format!("{violation} after {latency:?} on {node:?}: {text}")),
        );
        let mut records = process.executor.list_queries().into_iter();
        let record = records.rfind(|record| record.origin.start_time >= start_time);
        if let Some(planned) = record.and_then(|record| record.planned) {
            planned.plan.root.visit_operators(&mut |operator| {
                if let Some(kind) = get_operator_kind(operator) {
                    *observations.operator_counts.entry(kind).or_default() += 1;
                }
            });
        }
    }
}

fn format_perturbation(seed: u32) -> String {
    format!("SET cutwise.content_cache = 'all'; SET cutwise.perturbation_seed = {seed}; ")
}

async fn fetch_sorted_rows(cluster: &TestCluster, node: NodeId, text: &str) -> Result<Vec<String>> {
    let statement = cluster.get_pause_switch(node).control_future(cluster.run_sql(node, text));
    let mut rows = statement.await?.format_rows();
    rows.sort();
    Ok(rows)
}

fn get_operator_kind(operator: &Plan) -> Option<&'static str> {
    let name = match operator {
        Plan::Exchange(exchange) => format!("{:?}", exchange.kind),
        _ => operator.describe_operator(),
    };
    OPERATOR_KINDS.into_iter().find(|kind| name.starts_with(kind))
}

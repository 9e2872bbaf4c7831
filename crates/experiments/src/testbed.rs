//! A loaded in-process cluster that times queries and checks their answers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cutwise_engine::{Node, TestCluster};
use cutwise_topology::{Graph, Topology};
use cutwise_types::{NodeId, NodeSet, Value};
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use crate::dataset::Table;
use crate::query::Query;

const INSERT_ROW_COUNT: usize = 50_000;
/// The pause in which earlier traffic drains and its advertised link loads decay.
const IDLE_TIME: Duration = Duration::from_secs(3);

pub struct Testbed {
    pub graph: Graph,
    pub cluster: TestCluster,
    tables: BTreeMap<String, Table>,
    /// By SQL text.
    expected_rows: RefCell<BTreeMap<String, Vec<Vec<i64>>>>,
}

pub struct Measurement {
    /// From submission to the last row or the refusal.
    pub seconds: f64,
    pub rounds: f64,
    /// The bytes sent on each direction of each link in that time.
    pub link_bytes: BTreeMap<(NodeId, NodeId), u64>,
    /// The predicted rounds, or the reason for the refusal.
    pub outcome: cutwise_types::Result<f64>,
}

impl Testbed {
    pub async fn start(
        topology: &Topology,
        tables: BTreeMap<String, Table>,
        seed: u64,
    ) -> Result<Self> {
        let define_table = |(name, table): (&String, &Table)| {
            let homes = table.keys().map(|&home| topology.get_name(home)).join(",");
            format!("CREATE TABLE {name} (c0 BIGINT, c1 BIGINT) WITH (nodes = '{homes}');")
        };
        let cluster =
            TestCluster::start(topology.clone(), &tables.iter().map(define_table).join(""), seed)
                .await?;
        let testbed = Self {
            graph: Graph::new(topology),
            cluster,
            tables,
            expected_rows: RefCell::default(),
        };
        testbed.iterate_nodes().for_each(|node| node.mesh.set_shaping(false));
        for (name, table) in &testbed.tables {
            testbed
                .load_table(name, table)
                .await
                .with_context(|| format!("cannot load table {name}"))?;
        }
        sleep(IDLE_TIME).await;
        testbed.iterate_nodes().for_each(|node| node.mesh.set_shaping(true));
        Ok(testbed)
    }

    async fn load_table(&self, name: &str, table: &Table) -> Result<()> {
        for (&home, rows) in table {
            for chunk in rows.chunks(INSERT_ROW_COUNT) {
                let arrays = [0, 1].map(|column| {
                    format!("'{{{}}}'::bigint[]", chunk.iter().map(|row| row[column]).join(","))
                });
                self.cluster
                    .run_sql(
                        home,
                        &format!("INSERT INTO {name} SELECT * FROM unnest({})", arrays.join(", ")),
                    )
                    .await?;
            }
        }
        Ok(())
    }

    fn iterate_nodes(&self) -> impl Iterator<Item = Node> {
        self.graph.get_nodes().iter().filter_map(|node| self.cluster.get_node(node))
    }

    fn read_link_counters(&self) -> BTreeMap<(NodeId, NodeId), u64> {
        let read_counters = |node: Node| {
            node.mesh
                .list_link_statistics()
                .into_iter()
                .map(move |link| ((node.get_id(), link.neighbour), link.sent_bytes))
        };
        self.iterate_nodes().flat_map(read_counters).collect()
    }

    /// Returns twice the hops to the farthest home that `query` reads.
    pub fn compute_hop_bound(&self, coordinator: NodeId, query: &Query) -> f64 {
        let homes = query
            .atoms
            .iter()
            .flat_map(|atom| self.tables[&atom.table_name].keys().copied())
            .collect();
        self.graph.compute_lower_bound(coordinator, &homes, 0.0).hop_rounds
    }

    /// Returns the rounds in which the minimum cut between two nodes carries `bytes`, half of
    /// them in each direction.
    pub fn compute_cut_bound(&self, [source, target]: [NodeId; 2], bytes: f64) -> f64 {
        self.graph.compute_lower_bound(target, &NodeSet::single(source), bytes / 2.0).cut_rounds
    }

    /// Measures the second run, for which the statistics, indexes and slices exist.
    pub async fn measure_warm(
        &self,
        coordinator: NodeId,
        query: &Query,
        settings: &[&str],
    ) -> Result<Measurement> {
        self.measure_once(coordinator, query, settings).await?;
        self.measure_once(coordinator, query, settings).await
    }

    /// Each of `settings` has the form `name = value`.
    pub async fn measure_once(
        &self,
        coordinator: NodeId,
        query: &Query,
        settings: &[&str],
    ) -> Result<Measurement> {
        self.measure_sql(coordinator, &query.to_sql(), settings, |tables| query.evaluate(tables))
            .await
    }

    /// `evaluate` computes the expected rows of `sql` from the tables.
    pub async fn measure_sql(
        &self,
        coordinator: NodeId,
        sql: &str,
        settings: &[&str],
        evaluate: impl FnOnce(&BTreeMap<String, Table>) -> Vec<Vec<i64>>,
    ) -> Result<Measurement> {
        let mut session = self.cluster.open_session(coordinator);
        // Queries are measured after a warm-up with the same literals.
        for setting in ["content_cache = off"].iter().chain(settings) {
            session.run_sql(&format!("SET cutwise.{setting}")).await?;
        }
        sleep(IDLE_TIME).await;
        let (start_time, start_bytes) = (Instant::now(), self.read_link_counters());
        let result = session.run_sql(sql).await;
        let seconds = start_time.elapsed().as_secs_f64();
        let link_bytes = self
            .read_link_counters()
            .into_iter()
            .map(|(link, bytes)| (link, bytes - start_bytes[&link]))
            .collect();
        let records = self
            .cluster
            .get_node(coordinator)
            .context("the coordinator stopped")?
            .executor
            .list_queries();
        let planned = records.first().and_then(|record| record.planned.clone());
        if let Some(explanation) = planned.as_ref().and_then(|planned| planned.explanation.as_ref())
        {
            eprintln!(
                "{sql} {settings:?}: {seconds} s, {:?}\n{}\n",
                records[0].measurements,
                explanation.lines.join("\n")
            );
        }
        if let Some(result_set) = result.as_ref().ok().and_then(|result| result.rows.as_ref()) {
            let rows = result_set.batch.to_rows();
            let actual =
                rows.iter().map(|row| row.iter().filter_map(Value::as_integer).collect_vec());
            let mut expected_rows = self.expected_rows.borrow_mut();
            let expected =
                expected_rows.entry(sql.to_owned()).or_insert_with(|| evaluate(&self.tables));
            ensure!(actual.collect_vec() == *expected, "wrong answer to {sql} with {settings:?}");
        }
        let outcome = result.map(|_| planned.map_or(f64::NAN, |planned| planned.prediction.rounds));
        Ok(Measurement {
            seconds,
            rounds: seconds / self.graph.get_round_seconds(),
            link_bytes,
            outcome,
        })
    }
}

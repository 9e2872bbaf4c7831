//! The system under test: a cluster on in-memory links and disks, with a paused clock.

use std::panic::{AssertUnwindSafe, catch_unwind};

use cutwise_engine::{NodeConfig, Session, StatementResult, TestCluster};
use cutwise_topology::{Topology, TopologyKind};
use cutwise_types::{Error, NodeId, Result};
use futures::future::join_all;
use tokio::runtime::Runtime;

use crate::{Answer, Database};

#[derive(Clone, Copy, Debug)]
pub struct ClusterShape {
    pub kind: TopologyKind,
    pub node_count: u16,
    pub seed: u64,
    /// Makes operators partition and spill inputs of a few rows.
    pub forces_spilling: bool,
}

const SPILLING_SUFFIX: &str = " spilling";

impl std::fmt::Display for ClusterShape {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let suffix = if self.forces_spilling { SPILLING_SUFFIX } else { "" };
        write!(formatter, "{} {} {}{suffix}", self.kind.get_name(), self.node_count, self.seed)
    }
}

impl std::str::FromStr for ClusterShape {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let forces_spilling = text.ends_with(SPILLING_SUFFIX);
        let text = text.trim_end_matches(SPILLING_SUFFIX);
        let [kind, node_count, seed] = text.split(' ').collect::<Vec<_>>()[..] else {
            anyhow::bail!("\"{text}\" is not a topology kind, a node count and a seed");
        };
        Ok(Self {
            kind: kind.parse()?,
            node_count: node_count.parse()?,
            seed: seed.parse()?,
            forces_spilling,
        })
    }
}

pub struct Cluster {
    /// One for each node.
    sessions: Vec<Session>,
    nodes: TestCluster,
    runtime: Runtime,
}

impl Cluster {
    pub fn start(ClusterShape { kind, node_count, seed, forces_spilling }: ClusterShape) -> Self {
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O starts");
        let topology =
            Topology::generate(kind, node_count.into(), seed).expect("the shape is valid");
        let (sessions, nodes) = runtime.block_on(async {
            let configure = move |config: &mut NodeConfig| config.forces_spilling = forces_spilling;
            let nodes = TestCluster::start_with(topology, "", seed, configure)
                .await
                .expect("the nodes start");
            ((0..node_count).map(|node| nodes.open_session(NodeId(node))).collect(), nodes)
        });
        Self { sessions, nodes, runtime }
    }

    pub(crate) fn open_session(&self, node: NodeId) -> Session {
        let _guard = self.runtime.enter();
        self.nodes.open_session(node)
    }

    pub(crate) fn run_in_session(&self, session: &mut Session, sql: &str) -> Result<Answer> {
        run_in_runtime(&self.runtime, session, sql)
    }

    /// Each request has the settings of a new session on `node`, and its query.
    pub(crate) fn run_concurrently(
        &self,
        node: NodeId,
        requests: &[[String; 2]],
    ) -> Vec<Result<Answer>> {
        let run_request = async |[settings, sql]: &[String; 2]| {
            let mut session = self.nodes.open_session(node);
            session.run_sql(settings).await?;
            session.run_sql(sql).await.map(convert_result)
        };
        self.runtime.block_on(async { join_all(requests.iter().map(run_request)).await })
    }
}

impl Database for Cluster {
    fn run_statement(&mut self, node: NodeId, sql: &str) -> Result<Answer> {
        run_in_runtime(&self.runtime, &mut self.sessions[node.index()], sql)
    }
}

fn run_in_runtime(runtime: &Runtime, session: &mut Session, sql: &str) -> Result<Answer> {
    catch_unwind(AssertUnwindSafe(|| runtime.block_on(session.run_sql(sql))))
        .map_err(|_| Error::internal("the statement panicked"))?
        .map(convert_result)
}

fn convert_result(result: StatementResult) -> Answer {
    let row_count = result.tag.rsplit(' ').next().and_then(|count| count.parse().ok());
    let mut answer = Answer { row_count: row_count.unwrap_or(0), ..Answer::default() };
    if let Some(rows) = result.rows {
        answer.rows = rows.to_text_rows();
        let columns = rows.columns.into_iter();
        answer.columns = columns
            .map(|column| (column.name, column.data_type.strip_modifiers().to_string()))
            .collect();
    }
    answer
}

//! Regression cases in JSON Lines: a schema, rows with their nodes, a query and its result.

use std::path::Path;

use anyhow::{Context, ensure};
use cutwise_topology::TopologyKind;
use cutwise_types::NodeId;
use serde::Deserialize;

use crate::database::PLANNER_SETTINGS;
use crate::{Cluster, ClusterShape, Database};

const NODE_COUNT: u16 = 6;

#[derive(Deserialize)]
struct Case {
    id: String,
    schema: Vec<String>,
    rows: Vec<Write>,
    sql: String,
    #[serde(default)]
    ordered: bool,
    /// Statements that precede `sql` on its connection.
    #[serde(default)]
    session: Vec<String>,
    expected: Option<Vec<Vec<Option<String>>>>,
    expected_sqlstate: Option<String>,
}

#[derive(Deserialize)]
struct Write {
    node: NodeId,
    sql: String,
}

/// Runs each case from every node of every kind of topology, and returns the number of cases.
pub fn run_cases(path: &Path) -> anyhow::Result<usize> {
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    let cases: Vec<Case> =
        serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?;
    for kind in TopologyKind::ALL {
        let shape = ClusterShape { kind, node_count: NODE_COUNT, seed: 0, forces_spilling: false };
        let mut cluster = Cluster::start(shape);
        for case in &cases {
            run_case(case, &mut cluster)
                .with_context(|| format!("case {} on cluster {shape}", case.id))?;
        }
    }
    Ok(cases.len())
}

fn run_case(case: &Case, cluster: &mut Cluster) -> anyhow::Result<()> {
    for sql in &case.schema {
        cluster.run_statement(NodeId(0), sql)?;
    }
    for write in &case.rows {
        cluster.run_statement(write.node, &write.sql)?;
    }
    let normalize_order = |mut rows: Vec<_>| {
        if !case.ordered {
            rows.sort();
        }
        rows
    };
    let expected = case.expected.clone().map(normalize_order).ok_or(case.expected_sqlstate.clone());
    for (node, setting) in itertools::iproduct!((0..NODE_COUNT).map(NodeId), PLANNER_SETTINGS) {
        cluster.run_statement(node, setting)?;
        for sql in &case.session {
            cluster.run_statement(node, sql)?;
        }
        let actual = (cluster.run_statement(node, &case.sql))
            .map(|answer| normalize_order(answer.rows))
            .map_err(|error| Some(error.state.as_str().into()));
        ensure!(
            actual == expected,
            "node {}, {setting}: expected {expected:?}, got {actual:?}",
            node.0
        );
    }
    Ok(())
}

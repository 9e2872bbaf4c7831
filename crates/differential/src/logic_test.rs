//! sqllogictest files.
//!
//! A statement that starts with `/* node 2 */` runs on that node. Any other `statement` runs on
//! node 0, and any other `query` on every node. A first line such as `# cluster: ring 5 17` gives
//! the topology, the node count and the seed. A further word `spilling` forces operators to spill.

use std::path::Path;
use std::sync::{Arc, Mutex};

use cutwise_types::{Error, NodeId, Result};
use itertools::Itertools;
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};

use crate::database::PLANNER_SETTINGS;
use crate::{Answer, Cluster, ClusterShape, Database, Difference, Postgres, Scenario};

struct Connection<D> {
    database: Arc<Mutex<D>>,
    default_node: NodeId,
}

impl<D: Database> DB for Connection<D> {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, text: &str) -> Result<DBOutput<DefaultColumnType>> {
        let (node, sql) =
            match text.strip_prefix("/* node ").and_then(|rest| rest.split_once(" */")) {
                Some((index, sql)) => {
                    (NodeId(index.parse().expect("the node is an index")), sql.trim_start())
                }
                None => (self.default_node, text),
            };
        let result = self.database.lock().expect("no statement panicked").run_statement(node, sql);
        // Only the SQLSTATE of an error must be PostgreSQL's.
        let answer = result.map_err(|error| Error::new(error.state, error.state.as_str()))?;
        if answer.columns.is_empty() {
            return Ok(DBOutput::StatementComplete(answer.row_count));
        }
        Ok(DBOutput::Rows {
            types: vec![DefaultColumnType::Any; answer.columns.len()],
            rows: format_rows(&answer),
        })
    }
}

fn format_rows(answer: &Answer) -> Vec<Vec<String>> {
    let format_value = |value: &Option<String>| match value.as_deref() {
        None => "NULL".to_string(),
        Some("") => "(empty)".to_string(),
        Some(text) => text.to_string(),
    };
    answer.rows.iter().map(|row| row.iter().map(format_value).collect()).collect()
}

/// Runs the file on a new cluster.
pub fn run_logic_test(path: &Path) -> anyhow::Result<()> {
    let text = std::fs::read_to_string(path)?;
    let header = text.lines().next().and_then(|line| line.strip_prefix("# cluster: "));
    let shape: ClusterShape = header.unwrap_or("ring 4 0").parse()?;
    let database = Arc::new(Mutex::new(Cluster::start(shape)));
    let mut failures = Vec::new();
    for record in sqllogictest::parse_file(path)? {
        let is_repeated =
            matches!(&record, sqllogictest::Record::Query { sql, .. } if !sql.starts_with("/*"));
        let mut runs = vec![(0, "")];
        if is_repeated {
            runs = (0..shape.node_count).cartesian_product(PLANNER_SETTINGS).collect();
        }
        for (node, setting) in runs {
            let connect = || Connection { database: database.clone(), default_node: NodeId(node) };
            connect().run(setting)?;
            if let Err(error) =
                Runner::new(|| std::future::ready(Ok(connect()))).run(record.clone())
            {
                failures.push(format!("node {node}, {setting}: {}", error.display(false)));
                break;
            }
        }
    }
    anyhow::ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Replaces the expected results in the file with PostgreSQL's.
pub fn complete_logic_test(path: &Path, oracle: Postgres) -> anyhow::Result<()> {
    let database = Arc::new(Mutex::new(oracle));
    let mut runner = Runner::new(|| {
        std::future::ready(Ok(Connection { database: database.clone(), default_node: NodeId(0) }))
    });
    let update = runner.update_test_file(
        path,
        " ",
        sqllogictest::default_validator,
        sqllogictest::default_normalizer,
        sqllogictest::default_column_validator,
    );
    futures::executor::block_on(update)
        .map_err(|error| anyhow::anyhow!("{}: {error}", path.display()))
}

/// Returns a file that runs `scenario` and expects PostgreSQL's result for its last step.
pub fn format_logic_test(scenario: &Scenario, difference: &Difference) -> String {
    let actual = match &difference.actual {
        Ok(answer) if answer.columns != difference.expected.columns => {
            format!("columns {:?} instead of {:?}", answer.columns, difference.expected.columns)
        }
        Ok(answer) => format_rows(answer).iter().take(20).map(|row| row.join(" ")).join("; "),
        Err(error) => format!("{:?} {:?}", error.state, error.message),
    };
    let mut records =
        vec![format!("# cluster: {}\n# The cluster returned: {actual}", scenario.shape)];
    for (index, step) in scenario.steps.iter().enumerate() {
        let format_record =
            |header: &str, sql: &str| format!("{header}\n/* node {} */ {sql}", step.node.0);
        records
            .extend(step.query.iter().map(|query| format_record("statement ok", &query.settings)));
        records.push(match &step.query {
            _ if index != difference.step_index => format_record("statement ok", &step.sql),
            None => format_record(
                &format!("statement count {}", difference.expected.row_count),
                &step.sql,
            ),
            Some(query) => {
                let mut rows = format_rows(&difference.expected);
                if !query.is_ordered {
                    rows.sort();
                }
                let header = if query.is_ordered { "query ?" } else { "query ? rowsort" };
                let lines = rows.iter().map(|row| row.join(" "));
                [format_record(header, &step.sql), "----".into()]
                    .into_iter()
                    .chain(lines)
                    .join("\n")
            }
        });
    }
    records.join("\n\n") + "\n"
}

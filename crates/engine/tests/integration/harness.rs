//! Runs scripts of statements and their expected results.

use cutwise_engine::{Session, TestCluster};
use cutwise_topology::Topology;
use cutwise_types::NodeId;

pub const SCHEMA: &str = "
    CREATE TABLE counters (id INTEGER PRIMARY KEY, total BIGINT NOT NULL DEFAULT 0);
    CREATE TABLE regions (name TEXT) WITH (nodes = 's001');";

/// Starts a ring of four nodes, `s000` to `s003`.
pub async fn start_cluster() -> TestCluster {
    TestCluster::start(build_ring(), SCHEMA, 1).await.unwrap()
}

pub fn build_ring() -> Topology {
    Topology::from_pairs(4, &[(0, 1), (1, 2), (2, 3), (3, 0)]).unwrap()
}

/// Returns the rows, the command tag, or the SQLSTATE and message.
pub async fn run_statement(session: &mut Session, text: &str) -> String {
    match session.run_sql(text).await {
        Ok(result) if result.rows.is_some() => format!("[{}]", result.format_rows().join(", ")),
        Ok(result) => result.tag,
        Err(error) => format!("{:?} {error}", error.state),
    }
}

/// Each line of `script` is `SESSION: STATEMENT => EXPECTED`. A session's name starts with its
/// node's index, and may end with `@ROLE`.
/// An expected error is its SQLSTATE and any part of its message.
pub async fn check_script(cluster: &TestCluster, script: &str) {
    let mut sessions = std::collections::BTreeMap::new();
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        let (name, step) = line.split_once(": ").unwrap();
        let (text, expected) = step.split_once(" => ").unwrap();
        let session = sessions.entry(name).or_insert_with(|| {
            let role = name.split_once('@').map_or(TestCluster::USER, |(_, role)| role);
            cluster.get_node(NodeId(name[..1].parse().unwrap())).unwrap().open_session(role)
        });
        let actual = run_statement(session, text).await;
        if expected.starts_with(|character: char| character.is_ascii_digit()) {
            let (state, message) = expected.split_at(5);
            assert!(
                actual.starts_with(state) && actual.contains(message.trim()),
                "{line}\nactual: {actual}"
            );
        } else {
            assert_eq!(actual, expected, "{line}");
        }
    }
}

pub async fn check_on_new_cluster(script: &str) {
    check_script(&start_cluster().await, script).await;
}

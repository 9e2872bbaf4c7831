//! Repeats answered queries concurrently, and on their snapshot after later writes.
//!
//! The cluster's first answer has equalled PostgreSQL's, so a repetition needs no oracle.

use std::collections::VecDeque;

use cutwise_engine::Session;
use cutwise_types::{Error, NodeId, Result};
use itertools::Itertools;

use crate::comparison::normalize_answer;
use crate::generator::Step;
use crate::{Answer, Cluster, Database};

/// A snapshot is read after this many later ones were taken, each followed by a write.
const SNAPSHOT_LAG: usize = 2;

type AnsweredQuery = (Step, Answer);

enum Snapshot {
    RestorePoint(String),
    Transaction(Box<Session>),
}

#[derive(Default)]
pub struct Repetitions {
    /// The queries since the last write.
    queries: Vec<AnsweredQuery>,
    snapshots: VecDeque<(Snapshot, Vec<AnsweredQuery>)>,
    snapshot_count: usize,
    pub query_count: usize,
}

impl Repetitions {
    pub fn record_query(&mut self, step: &Step, answer: Answer) {
        self.queries.push((step.clone(), answer));
    }

    /// Must precede each write. Returns an internal error for the first repetition that differs.
    pub fn repeat_queries(&mut self, cluster: &mut Cluster) -> Result<()> {
        let queries = std::mem::take(&mut self.queries);
        let Some(node) = queries.first().map(|(step, _)| step.node) else { return Ok(()) };
        self.query_count += queries.len();
        check_concurrent_queries(cluster, node, &queries)?;
        let snapshot = self.take_snapshot(cluster, node)?;
        self.snapshots.push_back((snapshot, queries));
        if self.snapshots.len() > SNAPSHOT_LAG
            && let Some((snapshot, queries)) = self.snapshots.pop_front()
        {
            self.query_count += queries.len();
            check_snapshot(cluster, snapshot, &queries)?;
        }
        Ok(())
    }

    fn take_snapshot(&mut self, cluster: &mut Cluster, node: NodeId) -> Result<Snapshot> {
        self.snapshot_count += 1;
        if self.snapshot_count.is_multiple_of(2) {
            let name = format!("point_{}", self.snapshot_count);
            cluster.run_statement(node, &format!("SELECT pg_create_restore_point('{name}')"))?;
            return Ok(Snapshot::RestorePoint(name));
        }
        let mut session = cluster.open_session(node);
        let text = "SET idle_in_transaction_session_timeout = 0; \
                    BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t0";
        cluster.run_in_session(&mut session, text)?;
        Ok(Snapshot::Transaction(Box::new(session)))
    }
}

fn get_settings(step: &Step) -> &str {
    step.query.as_ref().map_or("", |query| &query.settings)
}

/// Only statements with equal settings share jobs, and only the time zone affects an answer.
fn check_concurrent_queries(
    cluster: &mut Cluster,
    node: NodeId,
    queries: &[AnsweredQuery],
) -> Result<()> {
    const ZONE_COMMAND: &str = "; SET TIME ZONE";
    let split_settings = |step| {
        let settings = get_settings(step);
        settings.split_at(settings.find(ZONE_COMMAND).unwrap_or(settings.len()))
    };
    let shared_settings = split_settings(&queries[0].0).0;
    let requests = queries
        .iter()
        .map(|(step, _)| [shared_settings.to_owned() + split_settings(step).1, step.sql.clone()])
        .collect_vec();
    let answers = cluster.run_concurrently(node, &requests);
    (queries.iter().zip(answers))
        .try_for_each(|(query, answer)| check_answer(query, answer, "beside other queries"))
}

fn check_snapshot(
    cluster: &mut Cluster,
    mut snapshot: Snapshot,
    queries: &[AnsweredQuery],
) -> Result<()> {
    for query @ (step, _) in queries {
        let text = format!("{}; {}", get_settings(step), step.sql);
        match &mut snapshot {
            Snapshot::RestorePoint(name) => {
                let text = format!("BEGIN; SET TRANSACTION SNAPSHOT '{name}'; {text}");
                let answer = cluster.run_statement(step.node, &text);
                cluster.run_statement(step.node, "ROLLBACK")?;
                check_answer(query, answer, "on a restore point")?;
            }
            Snapshot::Transaction(session) => {
                let text = text.replacen("RESET ALL", "SAVEPOINT start", 1);
                let answer = cluster.run_in_session(session, &text);
                cluster.run_in_session(session, "ROLLBACK TO start; RELEASE start")?;
                check_answer(query, answer, "in a REPEATABLE READ transaction")?;
            }
        }
    }
    match snapshot {
        Snapshot::RestorePoint(name) => {
            cluster.run_statement(NodeId(0), &format!("SELECT pg_drop_restore_point('{name}')"))
        }
        Snapshot::Transaction(mut session) => cluster.run_in_session(&mut session, "COMMIT"),
    }
    .map(drop)
}

fn check_answer(
    (step, expected): &AnsweredQuery,
    actual: Result<Answer>,
    context: &str,
) -> Result<()> {
    match actual.map(|answer| normalize_answer(answer, step)) {
        Ok(answer) if answer == *expected => Ok(()),
        // The plan decides on which rows an expression is evaluated.
        Err(error) if error.state.as_str().starts_with("22") => Ok(()),
        actual => Err(Error::internal(format!(
            "{context}, {} returned {actual:?}, expected {expected:?}",
            step.sql
        ))),
    }
}

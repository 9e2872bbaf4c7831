//! The sessions and queries of some nodes, in the form that crosses links.

use std::time::Duration;

use cutwise_query::QueryRecord;
use cutwise_types::{Error, NodeId, NodeSet, Result, truncate_text};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::SessionEntry;
use super::timeline::describe_timeline;
use crate::snapshots::RestorePointReports;
use crate::{Node, TransactionStatus};

/// PostgreSQL's replacement for the text of another role's query.
pub const REDACTED_TEXT: &str = "<insufficient privilege>";
/// A report has every running query, and this many of the latest successes and of the latest errors.
const MAX_FINISHED_QUERY_COUNT: usize = 100;
const MAX_CHARACTER_COUNT: usize = 1024;
/// Every node may have an idle session, so their text is shorter.
const MAX_IDLE_CHARACTER_COUNT: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct ActivityFilter {
    pub includes_sessions: bool,
    /// Selects the queries that are running or ended within this time.
    pub max_query_age: Option<Duration>,
    /// Selects only this query, with its whole text and its plan.
    pub query_id: Option<u64>,
    pub includes_links: bool,
    pub includes_health: bool,
    pub includes_restore_points: bool,
    /// Selects only this query, with its trace, which its node gathers first.
    pub traced_query_id: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ActivityReport {
    /// The nodes that answered.
    pub nodes: NodeSet,
    pub sessions: Vec<SessionReport>,
    /// Running queries come first, and then the others by their time since they ended.
    pub queries: Vec<QueryReport>,
    pub links: Vec<LinkReport>,
    /// In the order of the nodes.
    pub health: Vec<super::NodeHealth>,
    pub restore_points: RestorePointReports,
}

/// The totals since `node` started.
#[derive(Serialize, Deserialize)]
pub struct LinkReport {
    pub node: NodeId,
    pub neighbour: NodeId,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// Timestamps are microseconds on the wall clock of `node`, as in [`QueryReport`].
#[derive(Serialize, Deserialize)]
pub struct SessionReport {
    pub node: NodeId,
    pub process_id: i32,
    pub role_name: String,
    pub application_name: String,
    pub client_address: Option<std::net::IpAddr>,
    /// `None` while the session handles a request.
    pub idle_status: Option<TransactionStatus>,
    pub start_timestamp: i64,
    pub transaction_timestamp: Option<i64>,
    pub statement_timestamp: Option<i64>,
    pub state_timestamp: Option<i64>,
    pub held_bytes: u64,
    pub sql: String,
}

#[derive(Serialize, Deserialize)]
pub struct QueryReport {
    pub node: NodeId,
    pub id: u64,
    pub process_id: i32,
    pub role_name: String,
    pub sql: String,
    pub start_timestamp: i64,
    pub duration: Duration,
    /// The time since the query ended. `None` while it runs, as is `outcome`.
    pub age: Option<Duration>,
    /// The row count or the error.
    pub outcome: Option<Result<usize>>,
    pub rounds: f64,
    pub predicted_rounds: Option<f64>,
    pub attempt_count: u32,
    pub export_progress: Option<cutwise_query::ExportProgress>,
    pub plan_json: Option<String>,
    pub trace_json: Option<String>,
}

impl QueryReport {
    pub fn new(node: NodeId, record: &QueryRecord) -> Self {
        let (origin, elapsed_time) = (&record.origin, record.origin.start_time.elapsed());
        Self {
            node,
            id: record.id,
            process_id: origin.process_id,
            role_name: origin.role_name.to_string(),
            sql: origin.sql.to_string(),
            start_timestamp: origin.start_timestamp,
            duration: record.duration.unwrap_or(elapsed_time),
            age: record.duration.map(|duration| elapsed_time.saturating_sub(duration)),
            outcome: record.outcome.clone(),
            rounds: record.measurements.rounds,
            predicted_rounds: record.planned.as_ref().map(|planned| planned.prediction.rounds),
            attempt_count: record.measurements.attempt_count,
            export_progress: *origin.export_progress.borrow(),
            plan_json: None,
            trace_json: None,
        }
    }
}

impl ActivityReport {
    /// Describes `node` as the role `viewer` may see it.
    pub(super) fn describe_node(node: &Node, filter: ActivityFilter, viewer: &str) -> Self {
        let mut report = Self { nodes: NodeSet::single(node.get_id()), ..Self::default() };
        if filter.includes_sessions {
            let entries = node.sessions.list_sessions();
            let client_entries = entries.iter().filter(|entry| {
                !entry.role_name.is_empty() && entry.get_termination_error().is_none()
            });
            report
                .sessions
                .extend(client_entries.map(|entry| describe_session(node, entry, viewer)));
        }
        if filter.includes_restore_points {
            report.restore_points = RestorePointReports::describe_node(node);
        }
        if filter.includes_links {
            report.links.extend(node.mesh.list_link_statistics().iter().map(|link| LinkReport {
                node: node.get_id(),
                neighbour: link.neighbour,
                sent_bytes: link.sent_bytes,
                received_bytes: link.received_bytes,
            }));
        }
        if let Some(id) = filter.query_id.or(filter.traced_query_id) {
            let record =
                node.list_visible_queries(viewer).into_iter().find(|record| record.id == id);
            report.queries.extend(record.map(|record| QueryReport {
                plan_json: filter.query_id.and_then(|_| describe_plan(&record)),
                trace_json: filter.traced_query_id.and_then(|_| {
                    Some(describe_timeline(&*record.recorder.as_ref()?.get_trace()?))
                }),
                ..QueryReport::new(node.get_id(), &record)
            }));
        } else if filter.max_query_age.is_some() {
            let records = node.list_visible_queries(viewer);
            let queries = records.iter().map(|record| QueryReport::new(node.get_id(), record));
            for mut query in queries.filter(|query| query.age <= filter.max_query_age) {
                query.sql = shorten_text(&query.sql, MAX_CHARACTER_COUNT);
                if let Some(Err(Error { message, .. })) = &mut query.outcome {
                    *message = shorten_text(message, MAX_CHARACTER_COUNT);
                }
                report.queries.push(query);
            }
        }
        report
    }

    pub(super) fn merge_reports(mut self, others: impl Iterator<Item = Self>) -> Self {
        for other in others {
            self.nodes.extend(other.nodes.iter());
            self.sessions.extend(other.sessions);
            self.queries.extend(other.queries);
            self.links.extend(other.links);
            self.health.extend(other.health);
            self.restore_points.merge_reports(other.restore_points);
        }
        self.health.sort_by_key(|health| health.node);
        self.sessions.sort_by_key(|session| session.process_id);
        self.queries.sort_by_key(|query| query.age);
        let mut counts = [0; 2];
        self.queries.retain(|query| {
            let Some(outcome) = &query.outcome else { return true };
            let count = &mut counts[usize::from(outcome.is_ok())];
            *count += 1;
            *count <= MAX_FINISHED_QUERY_COUNT
        });
        self
    }
}

fn describe_plan(record: &QueryRecord) -> Option<String> {
    let planned = record.planned.as_ref()?;
    let explanation = planned.explanation.as_ref()?;
    let bottleneck = explanation.bottleneck.as_ref().map(|(cut, bytes)| {
        json!({ "links": cut.links, "bytes_per_second": cut.bytes_per_second, "bytes": bytes })
    });
    let bags = explanation.bags.iter().map(|bag| {
        let nodes = Vec::from_iter(bag.nodes.iter());
        json!({ "description": bag.description, "depth": bag.depth, "nodes": nodes })
    });
    let plan = json!({
        "predicted_rounds": planned.prediction.rounds,
        "bound_rounds": explanation.bound_rounds,
        "bottleneck": bottleneck,
        "bags": Value::from_iter(bags),
        "lines": explanation.lines,
        "routes": planned.plan.routes,
    });
    Some(plan.to_string())
}

fn describe_session(node: &Node, entry: &SessionEntry, viewer: &str) -> SessionReport {
    let state = entry.state.lock().clone();
    let is_visible =
        *entry.role_name == *viewer || node.catalog.get_snapshot().is_administrator(viewer);
    let idle_timestamp = (state.idle_since)
        .map(|time| (node.config.wall_clock)() - time.elapsed().as_micros() as i64);
    SessionReport {
        node: node.get_id(),
        process_id: entry.process_id,
        role_name: entry.role_name.to_string(),
        application_name: shorten_text(&state.application_name, MAX_IDLE_CHARACTER_COUNT),
        client_address: state.client_address.filter(|_| is_visible),
        idle_status: state.idle_since.map(|_| state.transaction_status),
        start_timestamp: entry.start_timestamp,
        transaction_timestamp: state.transaction_timestamp,
        statement_timestamp: state.statement_timestamp,
        state_timestamp: idle_timestamp.or(state.statement_timestamp),
        held_bytes: entry.count_held_bytes() as u64,
        sql: match state.idle_since {
            _ if !is_visible => REDACTED_TEXT.into(),
            Some(_) => shorten_text(&state.statement_text, MAX_IDLE_CHARACTER_COUNT),
            None => shorten_text(&state.statement_text, MAX_CHARACTER_COUNT),
        },
    }
}

pub(crate) fn shorten_text(text: &str, max_character_count: usize) -> String {
    match truncate_text(text, max_character_count) {
        prefix if prefix.len() < text.len() => format!("{prefix} <truncated>"),
        _ => text.into(),
    }
}

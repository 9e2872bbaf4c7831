//! The system tables of queries, sessions and settings.

use std::time::Duration;

use cutwise_sql::CatalogRelation;
use cutwise_types::NodeId;

use super::operations::convert_to_milliseconds;
use super::{TableBuilder, Timestamp};
use crate::binding::bind_context::SessionContext;
use crate::{Node, QueryReport, TransactionStatus};

pub fn list_queries(node: &Node, context: &SessionContext) -> CatalogRelation {
    let records = node.list_visible_queries(&context.user);
    let queries = records.iter().map(|record| QueryReport::new(node.get_id(), record));
    build_query_table(&Vec::from_iter(queries), context)
}

pub fn list_cluster_queries(context: &SessionContext) -> CatalogRelation {
    if !context.is_describing_view {
        context.dependencies.requested_activity.lock().max_query_age = Some(Duration::MAX);
    }
    build_query_table(context.activity.as_ref().map_or(&[], |report| &report.queries), context)
}

fn build_query_table(queries: &[QueryReport], context: &SessionContext) -> CatalogRelation {
    TableBuilder::new(queries)
        .add_column("id", |query| query.id as i64)
        .add_column("started_at", |query| Timestamp(query.start_timestamp))
        .add_column("is_running", |query| query.outcome.is_none())
        .add_column("duration_ms", |query| convert_to_milliseconds(query.duration))
        .add_column("row_count", |query| Some(query.outcome.clone()?.ok()? as i64))
        .add_column("rounds", |query| query.rounds)
        .add_column("predicted_rounds", |query| query.predicted_rounds)
        .add_column("attempt_count", |query| i64::from(query.attempt_count))
        .add_column("sqlstate", |query| {
            Some(query.outcome.clone()?.err()?.state.as_str().to_owned())
        })
        .add_column("error", |query| Some(query.outcome.clone()?.err()?.message))
        .add_column("query", |query| query.sql.clone())
        .add_column("role_name", |query| query.role_name.clone())
        .add_column("node", |query| find_node_name(context, query.node))
        .add_column("pid", |query| query.process_id)
        .add_column("is_export", |query| query.export_progress.is_some())
        .add_column("received_rows", |query| Some(query.export_progress?.received_row_count as i64))
        .add_column("expected_rows", |query| {
            Some(query.export_progress?.expected_row_count? as i64)
        })
        .add_column("received_bytes", |query| Some(query.export_progress?.received_bytes as i64))
        .build()
}

pub fn list_sessions(context: &SessionContext) -> CatalogRelation {
    context.dependencies.requested_activity.lock().includes_sessions |= !context.is_describing_view;
    TableBuilder::new(context.activity.iter().flat_map(|report| &report.sessions))
        .add_column("node", |session| find_node_name(context, session.node))
        .add_column("pid", |session| session.process_id)
        .add_column("role_name", |session| session.role_name.clone())
        .add_column("application_name", |session| session.application_name.clone())
        .add_column("client_address", |session| Some(session.client_address?.to_string()))
        .add_column("state", |session| {
            String::from(match session.idle_status {
                None => "active",
                Some(TransactionStatus::Idle) => "idle",
                Some(TransactionStatus::Active) => "idle in transaction",
                Some(TransactionStatus::Failed) => "idle in transaction (aborted)",
            })
        })
        .add_column("connected_at", |session| Timestamp(session.start_timestamp))
        .add_column("transaction_started_at", |session| {
            session.transaction_timestamp.map(Timestamp)
        })
        .add_column("query_started_at", |session| session.statement_timestamp.map(Timestamp))
        .add_column("state_changed_at", |session| session.state_timestamp.map(Timestamp))
        .add_column("held_bytes", |session| session.held_bytes as i64)
        .add_column("query", |session| session.sql.clone())
        .build()
}

pub fn list_settings(context: &SessionContext) -> CatalogRelation {
    TableBuilder::new(crate::session::settings::list_definitions())
        .add_column("name", |setting| setting.name.to_owned())
        .add_column("setting", |setting| {
            context.settings.get_value(setting.name).ok().map(str::to_owned)
        })
        .add_column("description", |setting| setting.description.to_owned())
        .build()
}

/// A transaction with DDL keeps its catalog, which may lack a new `node`.
fn find_node_name(context: &SessionContext, node: NodeId) -> Option<String> {
    let topology = &context.catalog.topology;
    topology.contains(node).then(|| topology.get_name(node).to_owned())
}

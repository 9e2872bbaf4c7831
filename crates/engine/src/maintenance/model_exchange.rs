//! Exchanges the residuals of each factor model in the background, so that a query sends only the
//! messages that depend on its variables (journal/design/marginals-latency.md).
//!
//! A home tells the leader when its part of a model may have changed. The leader then runs `marginals`
//! without variables, and also after a change of the mesh. A lost notice costs the next query time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cutwise_algebra::Marginals;
use cutwise_inference::{InferenceCache, Version};
use cutwise_query::QueryRequest;
use cutwise_runtime::{align_interval, decode_message};
use cutwise_sql::Statement;
use cutwise_transport::{Class, Request, Service};
use cutwise_types::{Error, Result, TableId, TableSchema, quote_identifier, quote_literal};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::Node;
use crate::binding::bind_context::SessionContext;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// An exchange is followed by a pause of this many times its duration, even if it failed.
const PAUSE_FACTOR: u32 = 5;
/// A change of the mesh counts once no other has followed it for this long.
const QUIET_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct ChangeNotice(TableId);

impl Request for ChangeNotice {
    const SERVICE: Service = Service::MODELS;

    fn get_class(&self) -> Class {
        Class::Background
    }
}

fn list_spread_models(node: &Node) -> BTreeSet<TableId> {
    let catalog = node.catalog.get_snapshot();
    let models = catalog.tables.values().filter(|schema| {
        Marginals::find_model_columns(schema).is_some()
            && schema.pinned_nodes.as_ref().is_none_or(|nodes| nodes.len() > 1)
    });
    models.map(|schema| schema.id).collect()
}

pub async fn report_model_changes(node: &Node, cache: &InferenceCache) {
    let mut reported = BTreeMap::new();
    loop {
        sleep(align_interval(CHECK_INTERVAL)).await;
        let (home, tables) = (node.get_id(), list_spread_models(node));
        reported.retain(|table, _| tables.contains(table));
        for table in tables {
            let snapshot = node.store.get_local_snapshot(home, table).unwrap_or_default();
            let version = match cache.sections.needs_sections(snapshot.count_live_rows()) {
                true => cache.sections.get_summary_version(home, table),
                false => Some(Version::from_content(&snapshot.compute_version().0)),
            };
            let leader = node.executor.find_leader();
            if version.is_some()
                && reported.insert(table, (leader, version)) != Some((leader, version))
            {
                node.mesh.notify(leader, &ChangeNotice(table));
            }
        }
    }
}

pub async fn exchange_residuals(node: &Node) {
    let mut notices = node.mesh.subscribe(Service::MODELS);
    let (mut changed_tables, mut mesh_state, mut mesh_change_time) = (BTreeSet::new(), None, None);
    let mut next_check_time = Instant::now() + CHECK_INTERVAL;
    loop {
        while let Ok(message) = tokio::time::timeout_at(next_check_time, notices.recv()).await {
            let Some(message) = message else { return };
            changed_tables
                .extend(decode_message(&message.payload).map(|ChangeNotice(table)| table));
        }
        let (start_time, tables) = (Instant::now(), list_spread_models(node));
        if tables.is_empty() || node.executor.find_leader() != node.get_id() {
            changed_tables.clear();
        } else {
            let link_state = node.mesh.get_link_state();
            let slow_links = Vec::from_iter(link_state.list_slow_links().into_keys());
            let state = Some((link_state.list_outages(), slow_links));
            if mesh_state != state {
                (mesh_state, mesh_change_time) = (state, Some(start_time));
            }
            if mesh_change_time.take_if(|time| time.elapsed() >= QUIET_INTERVAL).is_some() {
                changed_tables.extend(tables);
            }
        }
        for table in std::mem::take(&mut changed_tables) {
            let Some(schema) = node.catalog.get_snapshot().get_table_by_id(table).cloned() else {
                continue;
            };
            match prepare_model(node, &schema).await {
                Ok(is_done) => changed_tables.extend((!is_done).then_some(table)),
                Err(error) => {
                    tracing::debug!(table = schema.name, %error, "cannot exchange the residuals of a model")
                }
            }
        }
        next_check_time = Instant::now() + CHECK_INTERVAL.max(PAUSE_FACTOR * start_time.elapsed());
    }
}

/// Returns false if the model has no holder index yet.
async fn prepare_model(node: &Node, schema: &TableSchema) -> Result<bool> {
    let (catalog, name) =
        (node.catalog.get_snapshot(), quote_literal(&quote_identifier(&schema.name)));
    let sql = format!("SELECT * FROM marginals({name}, '{{}}')");
    let context = SessionContext::without_session(catalog.clone());
    let Statement::Query(query) = cutwise_sql::bind(&cutwise_sql::parse(&sql)?[0], &context, &[])?
    else {
        return Err(Error::internal("a call of marginals is not bound as a query"));
    };
    node.executor.prepare_model(QueryRequest::for_background(query.plan, catalog)).await
}

//! `VACUUM FULL`: removes the values of deleted rows from the files of every node.
//!
//! The coordinator starts each phase on all nodes, and polls each until it has finished. Derived
//! files go last, so that none is built again from a copy that still has the rows.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cutwise_cluster::run_catalog_barrier;
use cutwise_inference::InferenceCache;
use cutwise_runtime::{decode_message, encode_message, run_blocking};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, Result, SqlState, TableId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::replicated::erasure::check_restore_points;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::{Node, Session, TransactionStatus};

/// A node replies after this time at the latest, whether or not it has finished.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const REPLY_TIMEOUT: Duration = Duration::from_secs(7);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REMEMBERED_REQUEST_COUNT: usize = 64;
const MAX_LISTED_NODE_COUNT: usize = 8;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ErasureRequest {
    id: u64,
    phase: Phase,
    /// `None` for all tables, dropped ones included.
    tables: Option<Vec<TableId>>,
    /// Names no file with a deleted row of a replicated table.
    catalog_version: u64,
    max_wait: Duration,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    Rows,
    DerivedFiles,
    /// The same again, for what a node received from one that had not finished that phase.
    CopiedFiles,
}

/// `None` while the phase runs.
type Progress = Option<Result<()>>;

impl Session {
    /// Erases the deleted rows of the tables `names`, or of all tables if there is no name.
    pub(crate) async fn erase_deleted_rows(&mut self, names: &[String]) -> Result<()> {
        if self.transaction.status != TransactionStatus::Idle {
            let message = "VACUUM FULL cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        let (node, catalog) = (&self.node, self.node.catalog.get_snapshot());
        // A temporary table has no file.
        let is_temporary = |name: &&String| {
            self.temporary_tables.tables.values().any(|table| table.schema.name == **name)
        };
        let stored_names = Vec::from_iter(names.iter().filter(|name| !is_temporary(name)));
        if stored_names.is_empty() && !names.is_empty() {
            return Ok(());
        }
        let find_table = |name: &String| {
            let message = || format!("table \"{name}\" does not exist");
            let schema = catalog.get_table(name);
            schema
                .map(|schema| schema.id)
                .ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, message()))
        };
        let tables: Vec<TableId> =
            stored_names.into_iter().map(find_table).collect::<Result<_>>()?;
        let tables = Some(tables).filter(|tables| !tables.is_empty());
        let mut version = catalog.version;
        // Only the files of a dropped replicated table tell that there was one.
        let has_replicated_files = match &tables {
            Some(tables) => tables.iter().any(|&table| catalog.is_replicated(table)),
            None => !catalog.replicated.tables.is_empty() || node.replicated.has_files(),
        };
        let mut rewrite = Ok(());
        if has_replicated_files {
            let result = Box::pin(self.rewrite_replicated_tables(tables.as_deref())).await;
            rewrite = result.and_then(|rewritten| {
                version = rewritten.version;
                check_restore_points(&rewritten, tables.as_deref())
            });
        }
        let mut request = ErasureRequest {
            id: node.catalog.generate_id(),
            phase: Phase::Rows,
            tables,
            catalog_version: version,
            max_wait: self.get_settings().get_duration(UNAVAILABLE_TIMEOUT),
        };
        // Each node must know which tables were dropped.
        run_catalog_barrier(node, version).await;
        let mut failures: Vec<(NodeId, Error)> = Vec::new();
        let mut targets = Vec::from_iter(catalog.topology.list_nodes().iter());
        for phase in [Phase::Rows, Phase::DerivedFiles, Phase::CopiedFiles] {
            request.phase = phase;
            let calls = targets.iter().map(|&target| run_phase_on_node(node, target, &request));
            let results = targets.iter().copied().zip(join_all(calls).await);
            failures.extend(results.filter_map(|(target, result)| Some((target, result.err()?))));
            targets.retain(|&target| node.mesh.is_reachable(target));
        }
        failures.sort_by_key(|failure| failure.0);
        failures.dedup_by_key(|failure| failure.0);
        let Some((_, first_error)) = failures.first() else {
            return rewrite.map_err(|error| error.add_context("cannot erase replicated tables"));
        };
        let describe_failure = |(target, error): &(NodeId, Error)| {
            format!("node {}: {}", catalog.topology.get_name(*target), error.message)
        };
        let causes =
            Vec::from_iter(failures.iter().take(MAX_LISTED_NODE_COUNT).map(describe_failure));
        let message = format!(
            "deleted rows may remain on {} of {} nodes, so run VACUUM FULL again later ({})",
            failures.len(),
            catalog.topology.list_nodes().len(),
            causes.join("; ")
        );
        Err(Error::new(first_error.state, message))
    }
}

async fn run_phase_on_node(node: &Node, target: NodeId, request: &ErasureRequest) -> Result<()> {
    let mut contact_time = Instant::now();
    loop {
        let payload = encode_message(request);
        match node.mesh.call(target, Service::ERASURE, Class::Write, payload, REPLY_TIMEOUT).await {
            Ok(reply) => match decode_message::<Progress>(&reply)? {
                Some(result) => return result,
                None => contact_time = Instant::now(),
            },
            Err(_) if contact_time.elapsed() < request.max_wait => sleep(RETRY_INTERVAL).await,
            Err(_) => return Err(Error::new(SqlState::UNAVAILABLE, "it is unreachable")),
        }
    }
}

pub async fn serve_erasure_requests(node: Node, cache: Arc<InferenceCache>) {
    let mut messages = node.mesh.subscribe(Service::ERASURE);
    let mut started: VecDeque<(ErasureRequest, watch::Receiver<Progress>)> = VecDeque::new();
    while let Some(message) = messages.recv().await {
        let (Ok(request), Some(address)) =
            (decode_message::<ErasureRequest>(&message.payload), message.reply_address)
        else {
            continue;
        };
        let mut progress = match started.iter().find(|entry| entry.0 == request) {
            Some((_, progress)) => progress.clone(),
            None => {
                let (sender, progress) = watch::channel(None);
                started.push_front((request.clone(), progress.clone()));
                started.truncate(REMEMBERED_REQUEST_COUNT);
                let (handler, cache) = (node.clone(), cache.clone());
                node.spawn_task(async move {
                    sender.send_replace(Some(run_phase(&handler, cache, request).await));
                });
                progress
            }
        };
        let mesh = node.mesh.clone();
        node.spawn_task(async move {
            let _ = timeout(POLL_INTERVAL, progress.wait_for(Option::is_some)).await;
            mesh.reply(address, encode_message(&*progress.borrow()));
        });
    }
}

async fn run_phase(node: &Node, cache: Arc<InferenceCache>, request: ErasureRequest) -> Result<()> {
    let ErasureRequest { phase, tables, catalog_version, max_wait, .. } = request;
    if phase == Phase::Rows {
        node.replicated.erase_unreferenced_files(catalog_version).await?;
        return node.store.erase_deleted_rows(tables.as_deref(), max_wait).await;
    }
    node.executor.erase_metadata(tables.as_deref()).await?;
    run_blocking(move || {
        let mut fragments = cache.sections.list_fragments()?;
        fragments.retain(|(_, table)| tables.as_ref().is_none_or(|tables| tables.contains(table)));
        fragments.into_iter().try_for_each(|(home, table)| cache.sections.remove_files(home, table))
    })
    .await
}

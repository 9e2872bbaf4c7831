//! Takes a snapshot that outlasts its job, for a transaction or a restore point.
//!
//! One fenced job pins all tables. Each host retains its pin under the snapshot's id, and has the
//! fragment's other copies retain the same position. Later jobs read that version, without fences.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_catalog::{CatalogSnapshot, SnapshotContents};
use cutwise_runtime::encode_message;
use cutwise_storage::{Pin, SNAPSHOT_LEASE};
use cutwise_transport::{Class, Service};
use cutwise_types::{Error, NodeId, NodeSet, Result, SnapshotId, SqlState, TableId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::DropGuard;

use crate::replicated::{ReplicatedContents, ReplicatedSnapshot};
use crate::requests::JobRequest;
use crate::retained::list_other_copies;
use crate::retry::RetryState;
use crate::{
    CostClass, Failure, Fault, Job, JobNode, JobResult, Priority, Program, ProgramKind, Resumption,
    Retrier, RetryLimits, Stale,
};

const JOB_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_ATTEMPT_COUNT: usize = 10_000;
/// How long a snapshot waits for a locked or unreadable table that only a later statement may read.
const MAX_LOCK_WAIT: Duration = Duration::from_secs(2);
const RENEWALS_PER_LEASE: u32 = 6;
/// Together they last about as long as a candidate keeps a replaced version.
const COPY_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const COPY_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_COPY_REQUEST_COUNT: usize = 8;

/// Which rows the ranks of a job pin.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum SnapshotAccess {
    #[default]
    Current,
    /// The current rows, which become this snapshot.
    Create(SnapshotId),
    Read(SnapshotId),
}

impl SnapshotAccess {
    pub fn get_read_id(self) -> Option<SnapshotId> {
        if let Self::Read(id) = self { Some(id) } else { None }
    }
}

pub struct SnapshotRequest<'a> {
    /// The homes to include, if they can be read. `None` for all.
    pub optional_homes: Option<NodeSet>,
    /// The homes to wait for. `None` for all, and then the snapshot also waits for the tables of each
    /// transaction whose other rows it may have.
    pub required_homes: Option<NodeSet>,
    /// The tables to wait for. Another is left out if a required home cannot pin it. `None` for all.
    pub required_tables: Option<&'a [TableId]>,
    /// Whether to wait for the replicated tables even with `required_homes`.
    pub needs_replicated_tables: bool,
    pub unavailable_timeout: Duration,
    /// Returns the error for the required homes that cannot be read.
    pub describe_outage: &'a (dyn Fn(&CatalogSnapshot, &NodeSet) -> Error + Sync),
}

/// The copies keep the snapshot while this exists, and for [`SNAPSHOT_LEASE`] at most afterwards.
pub struct SnapshotLease {
    /// The snapshot has no rows of these, and must not be read for them.
    pub omitted_tables: Vec<TableId>,
    _renewal: DropGuard,
    _replicated_contents: ReplicatedContents,
}

impl JobNode {
    /// Returns a snapshot with every write that was acknowledged before the call.
    pub async fn create_snapshot(
        self: &Arc<Self>,
        request: SnapshotRequest<'_>,
        priority: Priority,
    ) -> Result<(SnapshotContents, SnapshotLease)> {
        let unavailable_timeout = request.unavailable_timeout;
        let limits = RetryLimits { unavailable_timeout, max_attempt_count: MAX_ATTEMPT_COUNT };
        let mut retrier = Retrier::new(self.clone(), priority, limits, ());
        let lock_deadline = Instant::now() + MAX_LOCK_WAIT.min(unavailable_timeout / 2);
        let mut omitted_tables = Vec::new();
        let attempts = async {
            loop {
                let attempt = self.attempt_snapshot(
                    &request,
                    &mut retrier,
                    lock_deadline,
                    &mut omitted_tables,
                );
                match attempt.await {
                    Ok(contents) => return Ok(contents),
                    Err(failure) => retrier.prepare_retry(failure).await?,
                };
            }
        };
        let time_limit = unavailable_timeout.saturating_add(JOB_TIMEOUT);
        let (contents, _replicated_contents) =
            tokio::time::timeout(time_limit, attempts).await.unwrap_or_else(|_| {
                let message =
                    format!("faults ended each attempt to take a snapshot for {time_limit:?}");
                Err(Error::new(SqlState::UNAVAILABLE, message))
            })?;
        let token = self.shutdown.child_token();
        cutwise_runtime::spawn_task(&token, renew_lease(self.clone(), contents.clone()));
        Ok((
            contents,
            SnapshotLease { omitted_tables, _renewal: token.drop_guard(), _replicated_contents },
        ))
    }

    async fn attempt_snapshot(
        self: &Arc<Self>,
        request: &SnapshotRequest<'_>,
        retrier: &mut Retrier,
        lock_deadline: Instant,
        omitted_tables: &mut Vec<TableId>,
    ) -> JobResult<(SnapshotContents, ReplicatedContents)> {
        let catalog = self.catalog.get_snapshot();
        let check_reserved_tables = |catalog: &CatalogSnapshot| {
            if request.required_homes.is_some() || !catalog.has_reserved_tables() {
                return Ok(());
            }
            let message = "a transaction that creates a table has not finished its commit";
            Err(Fault::Unavailable(Error::new(SqlState::UNAVAILABLE, message)))
        };
        check_reserved_tables(&catalog)?;
        let nodes = catalog.list_started_nodes();
        let required_homes = request.required_homes.as_ref().unwrap_or(&nodes);
        let homes = request.optional_homes.as_ref().unwrap_or(&nodes).union(required_homes);
        // Each attempt has its own id, so that no home is pinned twice under one.
        let id = SnapshotId(self.catalog.generate_id());
        let mut contents = SnapshotContents::new(id, &catalog, homes.intersection(&nodes));
        let mut tables = Vec::from_iter(
            contents.tables.keys().copied().filter(|&id| !catalog.is_replicated(id)),
        );
        let replicated = ReplicatedSnapshot::begin(self, &catalog).await;
        let (hosts, unavailable_homes) = loop {
            tables.retain(|table| !omitted_tables.contains(table));
            let choice = retrier.choose_hosts(&catalog, &contents.homes, &tables).await;
            let awaited_homes = choice.1.intersection(required_homes);
            if awaited_homes.is_empty() {
                break choice;
            }
            let mut unreadable_tables = Vec::new();
            if let Some(required_tables) = request.required_tables
                && Instant::now() >= lock_deadline
            {
                unreadable_tables = self.probe_tables(&catalog, &awaited_homes, &tables).await;
                if unreadable_tables.iter().any(|table| required_tables.contains(table)) {
                    unreadable_tables.clear();
                }
            }
            if unreadable_tables.is_empty() {
                let error = (request.describe_outage)(&catalog, &awaited_homes);
                return Err(Fault::Unavailable(error).into());
            }
            omitted_tables.append(&mut unreadable_tables);
        };
        contents.homes = contents.homes.difference(&unavailable_homes);
        let link_state = self.choose_link_state(&catalog);
        let view = self.mesh_views.get_view(&catalog, &link_state, &hosts);
        let tree = view.graph.build_shallow_tree(self.id, &contents.homes, 0);
        let job = Job {
            catalog: &catalog,
            control_tree: &tree.ok_or(Failure::DISCONNECTED)?,
            hosts,
            homes: contents.homes.clone(),
            tables: tables.iter().map(|&table| (table, u64::MAX)).collect(),
            replicated_read: None,
            view_names: &[],
            is_fenced: true,
            read_filter: Default::default(),
            resumption: Resumption::Never,
            caches_messages: false,
            summarizes_rows: false,
            cost: CostClass::NONE,
            program: Program { kind: ProgramKind::Empty, bytes: Bytes::new() },
            shape: 0,
            overlay: None,
            timeout: JOB_TIMEOUT,
            waits_for_completion: false,
            group: None,
        };
        retrier.set_snapshot_access(SnapshotAccess::Create(id));
        let output = retrier.run_job(job).await.map_err(|failure| match failure {
            // A rank has freed a table that this node's catalog still has.
            Failure::Error(error) if error.state == SqlState::UNDEFINED_TABLE => {
                Fault::Unavailable(Error::new(SqlState::UNAVAILABLE, error.message)).into()
            }
            failure => failure,
        })?;
        // This catalog is at least as recent as that of each pin.
        let current = self.catalog.get_snapshot();
        check_reserved_tables(&current)?;
        if request.required_homes.is_none() && current.next_table_id != catalog.next_table_id {
            return Err(Stale::Catalog(current.version).into());
        }
        contents.incomplete_homes.extend(output.incomplete_homes);
        let needs_all_tables = request.required_homes.is_none() || request.needs_replicated_tables;
        let waits_for_locks = Instant::now() < lock_deadline;
        let replicated =
            replicated.confirm_contents(&catalog, needs_all_tables, waits_for_locks).await?;
        contents.replicated_versions = catalog.replicated.list_versions(replicated.keys().copied());
        Ok((contents, replicated))
    }

    /// Returns those of `tables` that no reachable node can pin for one of `homes`. Returns none if one of
    /// those homes is unreadable altogether.
    async fn probe_tables(
        &self,
        catalog: &CatalogSnapshot,
        homes: &NodeSet,
        tables: &[TableId],
    ) -> Vec<TableId> {
        if !self.probe_homes(catalog, homes).await.is_empty() {
            return Vec::new();
        }
        let probe_table = |&table: &TableId| async move {
            let mut state = RetryState::default();
            state.suspect_homes.extend(homes.iter());
            let (_, unavailable_homes) = state.choose_hosts(self, catalog, homes, &[table]).await;
            (!unavailable_homes.is_empty()).then_some(table)
        };
        join_all(Vec::from_iter(tables.iter().map(probe_table)))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    pub(crate) async fn pin_rows(
        self: &Arc<Self>,
        access: SnapshotAccess,
        home: NodeId,
        tables: &[TableId],
        lease: Option<Duration>,
    ) -> Result<Pin> {
        if let SnapshotAccess::Read(id) = access {
            return self.store.pin_snapshot(id, home, tables);
        }
        let pin = self.store.pin(home, tables, lease).await?;
        if let SnapshotAccess::Create(id) = access {
            self.store.retain_snapshot(id, home, &pin)?;
            for host in list_other_copies(self, home) {
                let (position, tables) = (pin.position, tables.to_vec());
                let request = JobRequest::RetainSnapshot { id, home, position, tables };
                self.spawn_task(request_retention(self.clone(), host, request));
            }
        }
        Ok(pin)
    }
}

async fn request_retention(node: Arc<JobNode>, host: NodeId, request: JobRequest) {
    for _ in 0..MAX_COPY_REQUEST_COUNT {
        if node.mesh.send_request(host, &request, COPY_REQUEST_TIMEOUT).await == Ok(true) {
            return;
        }
        sleep(COPY_REQUEST_INTERVAL).await;
    }
}

async fn renew_lease(node: Arc<JobNode>, contents: SnapshotContents) {
    let payload = encode_message(&JobRequest::RenewSnapshot(contents.id));
    let mut hosts = contents.homes.clone();
    loop {
        let catalog = node.catalog.get_snapshot();
        hosts.extend(contents.homes.iter().flat_map(|home| catalog.get_candidates(home)).copied());
        sleep(SNAPSHOT_LEASE / RENEWALS_PER_LEASE).await;
        for host in hosts.iter() {
            node.mesh.send(host, Service::JOB, Class::Write, payload.clone()).ok();
        }
    }
}

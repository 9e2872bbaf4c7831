//! Waits until every reachable node has a catalog version, and reports which nodes have it.
//!
//! Writes use the local catalog, so a change restricts a home's writes only once the home has it
//! and cannot forget it.
//!
//! This is the echo algorithm: a node forwards the first request of a barrier to its other
//! neighbours and replies when they have, and it replies to any later request at once.

use std::collections::VecDeque;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_job::{RowSummaries, RowSummary};
use cutwise_runtime::{decode_message, encode_message};
use cutwise_transport::{Class, Service};
use cutwise_types::{NodeId, NodeSet, Result, TableId};
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Member;

/// Only bounds the wait for a lost reply, because a call ends early when its link goes down.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the delay that a full or failing disk causes.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
const REMEMBERED_BARRIER_COUNT: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Barrier {
    origin: NodeId,
    id: u64,
    version: u64,
    /// The homes of these tables also finish their writes.
    drained_tables: Vec<TableId>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct BarrierReport {
    /// The nodes that use the version.
    informed_nodes: NodeSet,
    /// Those of them on whose disks it is durable.
    durable_nodes: NodeSet,
    /// Those of them that have no unconfirmed write to a drained table from before the version.
    pub drained_nodes: NodeSet,
    /// The fragments of the drained tables on `drained_nodes`.
    pub summaries: RowSummaries,
}

impl BarrierReport {
    /// Returns the nodes that use the version and cannot forget it. `catalog` is at least as recent
    /// as the barrier.
    ///
    /// A restarted home reads and writes only when it has the catalog version of all its candidates
    /// that are not lost, so two durable copies among them outlast the loss of a disk. A home with
    /// one such candidate needs that one.
    pub fn list_informed_nodes(&self, catalog: &CatalogSnapshot) -> NodeSet {
        let is_remembered = |&home: &NodeId| {
            let candidates = NodeSet::from_iter(catalog.get_candidates(home).iter().copied());
            let candidates = candidates.difference(&catalog.recovery.lost_nodes);
            let is_durable = |node| self.durable_nodes.contains(node);
            candidates.iter().all(is_durable)
                || (is_durable(home) && candidates.iter().any(is_durable))
        };
        self.informed_nodes.iter().filter(is_remembered).collect()
    }

    /// Returns the nodes that can begin no further write under an earlier version. Besides the
    /// informed ones, a sealed or joining node writes only under a later version than `catalog`,
    /// unless its seal was forced without a candidate, which may be cut off together with it.
    pub fn list_confirmed_homes(&self, catalog: &CatalogSnapshot) -> NodeSet {
        let informed_nodes = self.list_informed_nodes(catalog);
        let is_confirmed = |&home: &NodeId| {
            let is_sealed = catalog.seals.get(&home).is_some_and(|seal| {
                let loss = catalog.recovery.possible_losses.get(&home);
                seal.position
                    .is_some_and(|position| loss.is_none_or(|loss| !loss.is_open_at(position)))
            });
            informed_nodes.contains(home) || is_sealed || catalog.is_joining(home)
        };
        catalog.topology.list_nodes().iter().filter(is_confirmed).collect()
    }
}

pub async fn run_catalog_barrier(node: &Member, version: u64) -> BarrierReport {
    run_draining_barrier(node, version, Vec::new()).await
}

pub async fn run_draining_barrier(
    node: &Member,
    version: u64,
    drained_tables: Vec<TableId>,
) -> BarrierReport {
    let barrier =
        Barrier { origin: node.get_id(), id: node.catalog.generate_id(), version, drained_tables };
    forward_barrier(node, barrier, node.get_id()).await
}

pub async fn serve_catalog_barriers(node: Member) {
    let mut requests = node.mesh.subscribe(Service::ENGINE);
    let mut seen_barriers = VecDeque::new();
    while let Some(request) = requests.recv().await {
        let (Ok(barrier), Some(address)) =
            (decode_message::<Barrier>(&request.payload), request.reply_address)
        else {
            continue;
        };
        if barrier.origin == node.get_id() || seen_barriers.contains(&barrier) {
            node.mesh.reply(address, encode_message(&BarrierReport::default()));
            continue;
        }
        seen_barriers.push_front(barrier.clone());
        seen_barriers.truncate(REMEMBERED_BARRIER_COUNT);
        let handler = node.clone();
        node.spawn_task(async move {
            let report = forward_barrier(&handler, barrier, request.source).await;
            handler.mesh.reply(address, encode_message(&report));
        });
    }
}

async fn forward_barrier(node: &Member, barrier: Barrier, sender: NodeId) -> BarrierReport {
    let (topology, timeout) =
        (node.mesh.get_topology(), REPLY_TIMEOUT + node.store.get_max_lease());
    let neighbours = topology.get_neighbours(node.get_id()).iter().copied();
    let payload = encode_message(&barrier);
    let calls = neighbours
        .filter(|&neighbour| neighbour != sender && node.mesh.is_neighbour_up(neighbour))
        .map(|target| {
            node.mesh.call(target, Service::ENGINE, Class::Control, payload.clone(), timeout)
        });
    let (replies, mut report) = join(join_all(calls), create_own_report(node, &barrier)).await;
    for other in replies.into_iter().flat_map(|reply| decode_message::<BarrierReport>(&reply?)) {
        report.informed_nodes.extend(other.informed_nodes.iter());
        report.durable_nodes.extend(other.durable_nodes.iter());
        report.drained_nodes.extend(other.drained_nodes.iter());
        report.summaries.extend(other.summaries);
    }
    report
}

async fn create_own_report(node: &Member, barrier: &Barrier) -> BarrierReport {
    let (mut report, version) = (BarrierReport::default(), barrier.version);
    if let Ok(catalog) = node.catalog.wait_for_version(version).await {
        report.informed_nodes.insert(node.get_id());
        let mut stored_versions = node.catalog.watch_stored_version();
        let storage = stored_versions.wait_for(|&stored| stored >= version);
        if matches!(timeout(STORAGE_TIMEOUT, storage).await, Ok(Ok(_))) {
            report.durable_nodes.insert(node.get_id());
        }
        let tables = barrier.drained_tables.iter().filter_map(|&id| catalog.get_table_by_id(id));
        let own_tables = tables.filter(|table| catalog.list_homes(table).contains(node.get_id()));
        let own_tables = Vec::from_iter(own_tables.map(|table| table.id));
        if let Ok(Ok(summaries)) = timeout(DRAIN_TIMEOUT, node.drain_writes(&own_tables)).await {
            report.drained_nodes.insert(node.get_id());
            report.summaries = summaries;
        }
    }
    report
}

impl Member {
    /// Waits until the writes that have passed their check of the catalog are confirmed, and returns
    /// the summaries of the own fragments of `tables` that have rows after them.
    pub async fn drain_writes(&self, tables: &[TableId]) -> Result<RowSummaries> {
        let mut summaries = RowSummaries::new();
        if !tables.is_empty() {
            let mut guard = self.store.begin_write().await?;
            for &table in tables {
                let summary = RowSummary::from_snapshot(&guard.get_snapshot(table).await?);
                summaries.extend(summary.map(|summary| ((table, self.get_id()), summary)));
            }
            guard.append().await?.wait_for_acknowledgement().await?;
        }
        Ok(summaries)
    }
}

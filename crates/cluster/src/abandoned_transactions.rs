//! Ends the prepared transactions whose sessions have failed, were cancelled or are unreachable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, PreparedTransaction, TransactionStep};
use cutwise_types::{NodeSet, Result};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Member;
use crate::lost_nodes::find_final_position;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What this process knows of the transactions that its sessions commit, by id.
pub type CommittingTransactions = Arc<watch::Sender<BTreeMap<u64, CommitState>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommitState {
    Running,
    /// The session has ended before it logged the rows, so the outcome needs no writable log.
    EndedWithoutEntry,
}

/// Dropping it abandons the transaction `id`, unless that has ended.
pub struct CommitRegistration {
    transactions: CommittingTransactions,
    pub id: u64,
    /// Whether the transaction has proposed `Delegate`, and not yet logged its rows.
    pub lacks_entry: bool,
}

impl CommitRegistration {
    pub fn new(node: &Member) -> Self {
        let (transactions, id) = (node.committing_transactions.clone(), node.catalog.generate_id());
        transactions.send_modify(|states| states.extend([(id, CommitState::Running)]));
        Self { transactions, id, lacks_entry: false }
    }
}

impl Drop for CommitRegistration {
    fn drop(&mut self) {
        self.transactions.send_modify(|states| {
            states.remove(&self.id);
            states.extend(self.lacks_entry.then_some((self.id, CommitState::EndedWithoutEntry)));
        });
    }
}

pub async fn resolve_abandoned_transactions(node: Member) {
    let mut snapshots = node.catalog.watch_snapshot();
    let mut registrations = node.committing_transactions.subscribe();
    while snapshots.wait_for(|catalog| !catalog.prepared_transactions.is_empty()).await.is_ok() {
        registrations.mark_unchanged();
        let catalog = node.catalog.get_snapshot();
        node.committing_transactions.send_if_modified(|states| {
            states.retain(|id, state| {
                *state == CommitState::Running || catalog.prepared_transactions.contains_key(id)
            });
            false
        });
        let transactions = catalog.prepared_transactions.iter();
        let resolutions =
            transactions.map(|(&id, prepared)| resolve_transaction(&node, &catalog, id, prepared));
        for error in join_all(resolutions).await.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "cannot resolve a prepared transaction yet");
        }
        tokio::select! {
            biased;
            _ = timeout(RETRY_INTERVAL, registrations.changed()) => {}
            // A forced removal may follow the declaration at once.
            _ = snapshots.wait_for(|next| next.recovery.lost_nodes != catalog.recovery.lost_nodes) => {}
        }
    }
}

/// Gives the replicas of the lost ones among `nodes` the time to commit the transactions that they have
/// rows of. Only the removal of `nodes` ends the others, because their rows return if it fails.
///
/// Returns the coordinators of those others.
pub async fn wait_for_lost_transactions(node: &Member, nodes: &NodeSet) -> NodeSet {
    let list_coordinators = |catalog: &CatalogSnapshot| {
        let coordinators = catalog.prepared_transactions.values().map(|each| each.coordinator);
        NodeSet::from_iter(coordinators)
            .intersection(nodes)
            .intersection(&catalog.recovery.lost_nodes)
    };
    let mut snapshots = node.catalog.watch_snapshot();
    let resolution = snapshots.wait_for(|catalog| list_coordinators(catalog).is_empty());
    let _ = timeout(2 * RETRY_INTERVAL, resolution).await;
    list_coordinators(&node.catalog.get_snapshot())
}

fn build_abort(prepared: &PreparedTransaction) -> TransactionStep {
    TransactionStep::Abort { is_delegated: prepared.marker_table.is_some() }
}

async fn resolve_transaction(
    node: &Member,
    catalog: &CatalogSnapshot,
    id: u64,
    prepared: &PreparedTransaction,
) -> Result<()> {
    let state = node.committing_transactions.borrow().get(&id).copied();
    let is_committed = match state {
        _ if catalog.is_outcome_unknown(id) => None,
        _ if prepared.coordinator != node.get_id() => {
            find_remote_outcome(node, catalog, prepared).await?
        }
        Some(CommitState::Running) => None,
        Some(CommitState::EndedWithoutEntry) => Some(false),
        None => Some(read_own_outcome(node, prepared).await?),
    };
    let step = match is_committed {
        Some(true) => TransactionStep::Commit,
        Some(false) => build_abort(prepared),
        None => return Ok(()),
    };
    node.catalog.propose(step.apply_to(id)).await.map(drop)
}

/// Returns whether a transaction whose session on this node has ended is committed.
async fn read_own_outcome(node: &Member, prepared: &PreparedTransaction) -> Result<bool> {
    match prepared.marker_table {
        Some(table) => Ok(!node.drain_writes(&[table]).await?.is_empty()),
        None => Ok(false),
    }
}

/// Returns whether the transaction of another node is committed, if this node should decide that.
async fn find_remote_outcome(
    node: &Member,
    catalog: &CatalogSnapshot,
    prepared: &PreparedTransaction,
) -> Result<Option<bool>> {
    let home = prepared.coordinator;
    Ok(match prepared.marker_table {
        _ if node.mesh.is_reachable(home) => None,
        None if !catalog.voters.contains(node.get_id()) => None,
        // A former leader would keep the abort in its log, ahead of the repair of a later recovery.
        None if prepared.distributed_write.is_some() => {
            node.catalog.refresh().await.map(|_| Some(false))?
        }
        None => Some(false),
        Some(table) if catalog.get_candidates(home).contains(&node.get_id()) => {
            let pin = node.store.pin(home, &[table], None).await?;
            let has_marker = pin.snapshots[&table].count_live_rows() > 0;
            // An entry that is only on the home's disk takes effect when the home returns, unless
            // it follows the final position.
            (has_marker || find_final_position(catalog, home).is_some()).then_some(has_marker)
        }
        Some(_) => None,
    })
}

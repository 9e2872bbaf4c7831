//! Passes catalog versions and quorum reads to the store.

use cutwise_catalog::{CatalogSnapshot, ReplicaConfirmation};
use cutwise_runtime::Stopwatch;
use cutwise_storage::{
    HandoverState, QuorumRead, RestorePointState, SealState, StoreConfiguration, WriteOutcomes,
};
use tokio::sync::watch;
use tokio::time::sleep;

use super::RETRY_INTERVAL;
use super::first_start::confirm_first_start;
use crate::Member;

/// Returns the configuration of a node that has not yet compared `catalog` with its neighbours'.
pub fn build_store_configuration(catalog: &CatalogSnapshot) -> StoreConfiguration {
    let handovers = catalog.recovery.handovers.iter().map(|(&home, handover)| {
        (
            home,
            HandoverState {
                position: handover.position,
                candidates: handover.candidates.clone(),
                dropped_nodes: handover.dropped_nodes.clone(),
            },
        )
    });
    let restore_points = catalog.restore_points.iter().map(|(name, restore_point)| {
        let (contents, creation_version) =
            (&restore_point.contents, restore_point.creation_version);
        let (name, homes) = (name.clone(), contents.homes.clone());
        (contents.id, RestorePointState { name, creation_version, homes })
    });
    StoreConfiguration {
        version: catalog.version,
        is_synchronized: false,
        quorum_read: None,
        voters: catalog.voters.clone(),
        was_readable: None,
        is_in_every_quorum: false,
        candidates: catalog.candidates.clone(),
        seals: catalog.seals.keys().map(|&home| (home, SealState::default())).collect(),
        handovers: handovers.collect(),
        lost_nodes: catalog.recovery.lost_nodes.clone(),
        leaving_nodes: catalog.leaving_nodes.clone(),
        joining_nodes: catalog
            .retired_nodes
            .iter()
            .filter(|&node| catalog.is_joining(node))
            .collect(),
        possible_losses: catalog.recovery.possible_losses.clone(),
        tables: catalog.list_stored_tables(),
        schemas: catalog.tables.values().map(|schema| (schema.id, schema.clone())).collect(),
        next_table_id: catalog.next_table_id,
        restore_points: restore_points.collect(),
        write_outcomes: WriteOutcomes {
            next_number: catalog.write_numbers.next_number,
            undecided_numbers: (catalog.iterate_distributed_writes())
                .map(|(_, write)| write.number)
                .collect(),
            unknown_ranges: catalog.lost_commits.unknown_numbers.0.clone(),
            committed_ranges: catalog.write_numbers.committed.0.clone(),
            waiting_homes: catalog.lost_commits.list_waiting_homes(),
            is_stored: false,
        },
    }
}

pub(super) async fn run_store_configuration(node: &Member) {
    let (sender, receiver) = watch::channel(None);
    let (start_sender, start_receiver) = watch::channel(false);
    tokio::join!(
        biased;
        configure_store(node, receiver, start_receiver),
        run_quorum_reads(node, &sender),
        confirm_first_start(node, &start_sender),
    );
}

/// Only nodes next to an outage need one, which spares the voters a request from each node.
async fn run_quorum_reads(node: &Member, quorum_read: &watch::Sender<Option<QuorumRead>>) {
    let mut has_confirmed_seals = false;
    loop {
        node.store.wait_for_quorum_read_request().await;
        let stopwatch = Stopwatch::start();
        match node.catalog.confirm_replicas().await {
            Ok(confirmation) => {
                has_confirmed_seals |= confirmation == ReplicaConfirmation::ReadsAndSeals;
                quorum_read.send_replace(Some(QuorumRead { stopwatch, has_confirmed_seals }));
            }
            Err(error) => {
                tracing::debug!(%error, "a quorum read failed");
                sleep(RETRY_INTERVAL / 5).await;
            }
        }
    }
}

async fn configure_store(
    node: &Member,
    mut quorum_reads: watch::Receiver<Option<QuorumRead>>,
    mut start_confirmations: watch::Receiver<bool>,
) {
    node.catalog.wait_until_synchronized().await;
    let mut snapshots = node.catalog.watch_snapshot();
    let mut stored_versions = node.catalog.watch_stored_version();
    loop {
        // Read before the snapshot, which must be at least as recent as the quorum read.
        let quorum_read = *quorum_reads.borrow_and_update();
        let is_start_confirmed = *start_confirmations.borrow_and_update();
        let stored_version = *stored_versions.borrow_and_update();
        let catalog = snapshots.borrow_and_update().clone();
        let seals = catalog.seals.iter().map(|(&home, seal)| {
            let version = Some(seal.version).filter(|&version| version <= stored_version);
            let are_reads_revoked = catalog.are_reads_revoked(home);
            (home, SealState { version, position: seal.position, are_reads_revoked })
        });
        let was_readable = catalog.recovery.initialized_homes.contains(node.get_id());
        let mut configuration = build_store_configuration(&catalog);
        configuration.write_outcomes.is_stored = catalog.version <= stored_version;
        node.store.set_configuration(StoreConfiguration {
            was_readable: (was_readable || is_start_confirmed).then_some(was_readable),
            is_synchronized: true,
            quorum_read,
            is_in_every_quorum: catalog.voters.len() <= 2 && catalog.voters.contains(node.get_id()),
            seals: seals.collect(),
            ..configuration
        });
        let change = tokio::select! {
            biased;
            change = snapshots.changed() => change,
            change = stored_versions.changed() => change,
            change = quorum_reads.changed() => change,
            change = start_confirmations.changed() => change,
        };
        if change.is_err() {
            return;
        }
    }
}

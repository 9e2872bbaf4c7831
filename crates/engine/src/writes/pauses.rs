//! Pauses writes to several homes for a read that finds no gap between them.
//!
//! A read needs an instant at which none of its tables has an undecided write. So its node takes a write
//! number for each busy table, which excludes the others, and then commits that empty write.

use std::collections::BTreeSet;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, SchemaTransaction, TransactionStep};
use cutwise_cluster::CommitRegistration;
use cutwise_query::StarvedRead;
use cutwise_types::{NodeSet, TableId};
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::Node;
use crate::writes::distributed_commit::build_numbering;

/// A read that has had no refusal for this long has pinned, or waits for something else.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// Stays below the default time for which a write waits for its number.
const MAX_PAUSE_TIME: Duration = Duration::from_secs(6);
/// Lets the waiting writes go between two pauses of one table.
const PAUSE_INTERVAL: Duration = Duration::from_millis(1500);
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub(crate) async fn pause_writes_for_starved_reads(node: Node) {
    let mut reads = node.executor.watch_starved_reads();
    loop {
        match reads.recv().await {
            Ok(read) => node.spawn_task(pause_tables(node.clone(), read)),
            // A read that is skipped announces itself again at its next refusal.
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

/// Pauses nothing until a further write has begun, because the read outlasts the current ones anyway.
async fn pause_tables(node: Node, StarvedRead { tables, mut refusals }: StarvedRead) {
    let (end, mut snapshots) = (CancellationToken::new(), node.catalog.watch_snapshot());
    let (_guard, mut paused_tables) = (end.clone().drop_guard(), BTreeSet::new());
    let first_number = snapshots.borrow().write_numbers.next_number;
    let pause_busy_tables = async {
        let mut has_further_write = false;
        while snapshots.changed().await.is_ok() {
            let catalog = snapshots.borrow_and_update().clone();
            for (_, write) in catalog.iterate_distributed_writes() {
                for &table in write.tables.iter().filter(|table| tables.contains(table)) {
                    has_further_write |= write.number >= first_number;
                    if has_further_write && paused_tables.insert(table) {
                        node.spawn_task(pause_table(node.clone(), table, end.clone()));
                    }
                }
            }
        }
    };
    tokio::select! {
        biased;
        () = async { while let Ok(Ok(())) = timeout(IDLE_TIME, refusals.changed()).await {} } => {}
        () = pause_busy_tables => {}
    }
}

async fn pause_table(node: Node, table: TableId, end: CancellationToken) {
    let mut snapshots = node.catalog.watch_snapshot();
    let is_free = |catalog: &CatalogSnapshot| {
        catalog.iterate_distributed_writes().all(|(_, write)| !write.tables.contains(&table))
    };
    while end
        .run_until_cancelled(snapshots.wait_for(|catalog| is_free(catalog)))
        .await
        .is_some_and(|result| result.is_ok())
    {
        let registration = CommitRegistration::new(&node);
        let (tables, new_table_homes) = ([table].into(), NodeSet::new());
        let distribution =
            TransactionStep::Distribute { tables, new_table_homes, has_priority: false };
        let change =
            build_numbering(&node, registration.id, SchemaTransaction::default(), distribution);
        if node.catalog.propose(change).await.is_ok() {
            let _ = timeout(MAX_PAUSE_TIME, end.cancelled()).await;
            // An abort would take space in the catalog. After an error, one follows.
            node.catalog.propose(TransactionStep::Commit.apply_to(registration.id)).await.ok();
            drop(registration);
            sleep(PAUSE_INTERVAL).await;
        }
        sleep(RETRY_DELAY).await;
    }
}

//! Moves the diverged rows that the store has saved into tables, where they are replicated and
//! readable until a user drops them.

use std::time::Duration;

use cutwise_catalog::RecoveryChange;
use cutwise_runtime::run_compute;
use cutwise_segment::TableSnapshot;
use cutwise_storage::DivergedCopy;
use cutwise_types::{Error, NodeSet, Result, TableSchema};
use tokio::time::sleep;

use crate::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Leaves room for the suffix within the 63 bytes of an identifier.
const MAX_NAME_PREFIX_BYTES: usize = 37;
const BATCH_ROW_COUNT: usize = 1 << 16;

pub(crate) async fn import_diverged_copies(node: Node) {
    let mut last_error = None;
    loop {
        match import_saved_copies(&node).await {
            Ok(()) => node.store.wait_for_diverged_copy().await,
            Err(error) => {
                if last_error.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::warn!(%error, "cannot move diverged rows into a table yet");
                }
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Returns the first error after it has tried every copy.
async fn import_saved_copies(node: &Node) -> Result<()> {
    let mut result = Ok(());
    for copy in node.store.list_diverged_copies().await? {
        result = result.and(import_copy(node, copy).await);
    }
    result
}

async fn import_copy(node: &Node, copy: DivergedCopy) -> Result<()> {
    let catalog = node.catalog.refresh().await?;
    for (id, rows) in node.store.read_diverged_copy(copy).await? {
        // Otherwise a `DROP` has removed the rows.
        if let Some(source) = catalog.get_table_by_id(id) {
            import_rows(node, copy, source, rows).await?;
        }
    }
    node.store.remove_diverged_copy(copy).await
}

/// A repetition after a crash finds the table by its name, and inserts nothing twice.
async fn import_rows(
    node: &Node,
    copy: DivergedCopy,
    source: &TableSchema,
    rows: TableSnapshot,
) -> Result<()> {
    let mut name = source.name.clone();
    while name.len() > MAX_NAME_PREFIX_BYTES {
        name.pop();
    }
    // Two tables may have the same prefix.
    name = format!("{name}_diverged_{:016x}", copy.id.wrapping_add(source.id.0.into()));
    let mut catalog = node.catalog.get_snapshot();
    if catalog.get_table(&name).is_none() {
        // The table would otherwise be reported while it cannot be filled.
        drop(node.begin_write().await?);
        let schema = TableSchema {
            name: name.clone(),
            pinned_nodes: Some(NodeSet::single(node.get_id())),
            primary_key: Vec::new(),
            foreign_keys: Vec::new(),
            retention: None,
            ..source.clone()
        };
        let change = RecoveryChange::CreateDivergedTable(schema).apply_to(copy.home);
        catalog = node.catalog.propose(change).await?;
    }
    let table = catalog.get_table(&name);
    let table = table.ok_or_else(|| Error::internal(format!("table \"{name}\" was dropped")))?;
    let mut load = node.store.begin_bulk_load(table.clone()).await?;
    for part in &rows.parts {
        for start in (0..part.row_count()).step_by(BATCH_ROW_COUNT) {
            let (part, columns) = (part.clone(), Vec::from_iter(0..table.columns.len()));
            let range = start..part.row_count().min(start + BATCH_ROW_COUNT);
            load.add_batch(run_compute(move || part.read_live(&columns, range)).await?).await?;
        }
    }
    let (staged_rows, mut guard) = (load.finish().await?, node.begin_write().await?);
    if guard.get_snapshot(table.id).await?.count_live_rows() == 0 {
        guard.insert_staged_rows(staged_rows);
    }
    guard.append().await?.wait_for_acknowledgement().await?;
    tracing::warn!(
        home = catalog.topology.get_name(copy.home),
        table = name,
        row_count = rows.count_live_rows(),
        "kept rows that their home has lost; insert them again, then drop the table"
    );
    Ok(())
}

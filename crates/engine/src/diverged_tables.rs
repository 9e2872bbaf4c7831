//! Moves the diverged rows that the store has saved into tables, where they are replicated and
//! readable until a user drops them.

use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, RecoveryChange};
use cutwise_runtime::run_compute;
use cutwise_segment::TableSnapshot;
use cutwise_storage::{DivergedCopy, DivergenceKind};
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
    node.catalog.wait_for_restored_tables().await;
    let rows = node.store.read_diverged_copy(copy).await?;
    for (&id, snapshot) in &rows.tables {
        // Otherwise a `DROP` has removed the rows.
        let catalog = node.catalog.refresh().await?;
        if let Some(source) = catalog.get_table_by_id(id)
            && (!catalog.dropped_tables.contains_key(&id)
                || catalog.list_homes(source).contains(copy.home))
        {
            import_rows(node, copy, rows.compute_import_id(id), source, snapshot).await?;
        }
    }
    node.store.remove_diverged_rows(rows).await
}

/// A repetition after a crash finds the table by `import_id`, and inserts nothing twice.
async fn import_rows(
    node: &Node,
    copy: DivergedCopy,
    import_id: u64,
    source: &TableSchema,
    rows: &TableSnapshot,
) -> Result<()> {
    let (infix, advice) = match copy.kind {
        DivergenceKind::Insertions => ("diverged", "that their home has lost; insert"),
        DivergenceKind::Deletions => ("deleted", "whose deletion their home has lost; delete"),
    };
    let suffix = format!("_{infix}_{import_id:016x}");
    // The source table may have had another name at the first attempt.
    let find_table = |catalog: &CatalogSnapshot| {
        let names = catalog.list_diverged_tables(copy.home);
        catalog.get_table(names.iter().find(|name| name.ends_with(&suffix))?).cloned()
    };
    let name =
        source.name[..source.name.floor_char_boundary(MAX_NAME_PREFIX_BYTES)].to_owned() + &suffix;
    let mut catalog = node.catalog.get_snapshot();
    if find_table(&catalog).is_none() {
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
    let table = find_table(&catalog);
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
        table = table.name,
        row_count = rows.count_live_rows(),
        "kept rows {advice} them again, then drop the table"
    );
    Ok(())
}

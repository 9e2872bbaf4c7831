//! Moves the diverged rows that the store has saved into tables, where they are replicated and
//! readable until a user drops them.

use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::{CatalogSnapshot, RecoveryChange};
use cutwise_runtime::run_compute;
use cutwise_segment::TableSnapshot;
use cutwise_storage::{DivergedCopy, DivergedRows, DivergenceKind};
use cutwise_types::{Error, NodeSet, Result, TableId, TableSchema, quote_identifier};
use tokio::time::{Instant, sleep};

use crate::{Node, Session};

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// How long a node waits for another one to import the same rows.
const PEER_IMPORT_TIMEOUT: Duration = Duration::from_secs(20);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(250);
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
            && let Some(import_id) = choose_import_id(node, copy, &rows, id).await
        {
            import_rows(node, copy, import_id, source, snapshot).await?;
        }
    }
    node.store.remove_diverged_rows(rows).await
}

fn format_name_suffix(copy: DivergedCopy, import_id: u64) -> String {
    match copy.kind {
        DivergenceKind::Insertions => format!("_diverged_{import_id:016x}"),
        DivergenceKind::Deletions => format!("_deleted_{import_id:016x}"),
    }
}

/// The source table may have had another name at the first attempt.
fn find_imported_table(
    catalog: &CatalogSnapshot,
    copy: DivergedCopy,
    import_id: u64,
) -> Option<Arc<TableSchema>> {
    let (names, suffix) =
        (catalog.list_diverged_tables(copy.home), format_name_suffix(copy, import_id));
    catalog.get_table(names.iter().find(|name| name.ends_with(&suffix))?).cloned()
}

fn is_own_table(node: &Node, table: &TableSchema) -> bool {
    table.pinned_nodes == Some(NodeSet::single(node.get_id()))
}

/// Returns `None` if another node has imported the same rows of the table `id`. If that node has
/// only created its table, this node gets one of its own after [`PEER_IMPORT_TIMEOUT`].
async fn choose_import_id(
    node: &Node,
    copy: DivergedCopy,
    rows: &DivergedRows,
    id: TableId,
) -> Option<u64> {
    let find_table = |import_id| find_imported_table(&node.catalog.get_snapshot(), copy, import_id);
    let own_id = rows.compute_import_id(id);
    let Some(&content_id) = rows.content_ids.get(&id).filter(|_| find_table(own_id).is_none())
    else {
        return Some(own_id);
    };
    let expected = [rows.tables[&id].count_live_rows().to_string()];
    let deadline = Instant::now() + PEER_IMPORT_TIMEOUT;
    while Instant::now() < deadline {
        let Some(table) = find_table(content_id).filter(|table| !is_own_table(node, table)) else {
            return Some(content_id);
        };
        let query = format!("SELECT count(*) FROM {}", quote_identifier(&table.name));
        let result = Session::new(node.clone(), None).run_sql(&query).await;
        if result.is_ok_and(|result| result.format_rows() == expected) {
            return None;
        }
        sleep(PEER_POLL_INTERVAL).await;
    }
    Some(own_id)
}

/// A repetition after a crash finds the table by `import_id`, and inserts nothing twice.
async fn import_rows(
    node: &Node,
    copy: DivergedCopy,
    import_id: u64,
    source: &TableSchema,
    rows: &TableSnapshot,
) -> Result<()> {
    let advice = match copy.kind {
        DivergenceKind::Insertions => "that their home has lost; insert",
        DivergenceKind::Deletions => "whose deletion their home has lost; delete",
    };
    let suffix = format_name_suffix(copy, import_id);
    // If another node has created the table meanwhile, the creation fails, and the import is repeated.
    let find_table = |catalog: &CatalogSnapshot| {
        find_imported_table(catalog, copy, import_id).filter(|table| is_own_table(node, table))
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

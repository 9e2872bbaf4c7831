//! Rewrites replicated tables for `VACUUM FULL`, so that no file in the catalog has a deleted row.

use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, ReplicatedChange, TableVersion};
use cutwise_types::{Error, Result, SqlState, TableId};

use crate::Session;

/// Whether each file of `earlier` is still one of `current`.
fn keeps_files(current: &TableVersion, earlier: &TableVersion) -> bool {
    current.runs.starts_with(&earlier.runs)
}

impl Session {
    /// Afterwards each node may remove the files that the returned catalog does not name.
    /// `tables` is `None` for all, dropped ones included.
    pub(crate) async fn rewrite_replicated_tables(
        &self,
        tables: Option<&[TableId]>,
    ) -> Result<Arc<CatalogSnapshot>> {
        let catalog = self.node.catalog.refresh().await?;
        for (&id, table) in &catalog.replicated.tables {
            if let Some(schema) = catalog.get_table_by_id(id)
                && tables.is_none_or(|tables| tables.contains(&id))
            {
                let content = self.node.replicated.load_content(id, &table.version, None).await?;
                if content.snapshot.count_live_rows() < table.version.count_stored_rows() {
                    self.rewrite_replicated_table(schema.clone()).await?;
                }
            }
        }
        let min_staged_version = self.node.catalog.get_snapshot().version + 1;
        let change = ReplicatedChange::ExpireFiles { min_staged_version };
        self.node.catalog.propose(change.into()).await
    }
}

/// Fails with 2BP01 if a restore point has a file of a replicated one of `tables` that it alone keeps.
pub(crate) fn check_restore_points(
    catalog: &CatalogSnapshot,
    tables: Option<&[TableId]>,
) -> Result<()> {
    let is_outdated = |(id, earlier): (&TableId, &Arc<TableVersion>)| {
        let current = catalog.replicated.tables.get(id);
        tables.is_none_or(|tables| tables.contains(id))
            && !earlier.runs.is_empty()
            && !current.is_some_and(|current| keeps_files(&current.version, earlier))
    };
    let points = catalog.restore_points.iter();
    let points =
        points.filter(|(_, point)| point.contents.replicated_versions.iter().any(is_outdated));
    let names = Vec::from_iter(points.map(|(name, _)| format!("\"{name}\"")));
    if names.is_empty() {
        return Ok(());
    }
    let message = format!(
        "restore point {} may have deleted rows of a replicated table; drop it, and run VACUUM FULL again",
        names.join(", ")
    );
    Err(Error::new(SqlState::DEPENDENT_OBJECTS, message))
}

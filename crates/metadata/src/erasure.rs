//! Discards statistics and holder indexes, which may have values of deleted rows.

use cutwise_runtime::run_blocking;
use cutwise_types::{Result, TableId};

use crate::{Entry, Metadata};

impl Metadata {
    /// Removes the entries of `tables`, or of all tables, with their files. It first waits for the
    /// refreshes that this node leads, which may have read the rows before their deletion.
    pub async fn erase_entries(&self, tables: Option<&[TableId]>) -> Result<()> {
        self.persistence.wait_until_restored().await;
        for id in self.refreshes.list_ids() {
            self.refreshes.wait_until_idle(id).await;
        }
        let is_affected = |entry: &Entry| {
            tables.is_none_or(|tables| {
                entry.metadata_key.list_tables().iter().any(|id| tables.contains(id))
            })
        };
        let _guard = self.persistence.file_lock.lock().await;
        let ids = Vec::from_iter(
            self.entries.lock().extract_if(.., |_, entry| is_affected(entry)).map(|(id, _)| id),
        );
        ids.iter().for_each(|&id| self.epochs.remove_metadata(id));
        let files = self.files.clone();
        run_blocking(move || ids.into_iter().try_for_each(|id| files.remove_metadata(id))).await
    }
}

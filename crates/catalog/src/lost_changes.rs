//! Continues the catalog after the voters may have lost committed changes.
//!
//! Nodes accept any snapshot with a higher version. So the voters first adopt the changes that only
//! the flood has kept, and then skip the versions and table ids that a lost disk may have used.

use cutwise_types::TableId;

use crate::CatalogSnapshot;

const VERSION_MARGIN: u64 = 1 << 20;
const TABLE_ID_MARGIN: u32 = 256;

impl CatalogSnapshot {
    pub(crate) fn skip_lost_changes(&mut self, flooded: Option<&Self>) {
        if let Some(flooded) = flooded {
            if flooded.version <= self.version {
                return;
            }
            *self = flooded.clone();
        }
        self.version += VERSION_MARGIN;
        let first_id = self.next_table_id;
        self.next_table_id.0 += TABLE_ID_MARGIN;
        self.recovery.skipped_table_ids.push(first_id..self.next_table_id);
    }

    /// No statement has dropped a table with one of these ids, so its rows are never freed.
    pub(crate) fn list_skipped_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.recovery.skipped_table_ids.iter().flat_map(|ids| ids.start.0..ids.end.0).map(TableId)
    }
}

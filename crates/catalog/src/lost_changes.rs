//! Continues the catalog after the voters may have lost committed changes.
//!
//! Nodes accept any snapshot with a higher version. So the voters first adopt the changes that only
//! the flood has kept, and then skip the versions, table ids and columns that a lost disk may have used.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cutwise_types::{ColumnSchema, DataType, NodeId, TableId, TableSchema};

use crate::dropped_tables::append_name_suffix;
use crate::{CatalogSnapshot, RecoveryChange};

const VERSION_MARGIN: u64 = 1 << 20;
const TABLE_ID_MARGIN: u32 = 256;
const COLUMN_MARGIN: usize = 32;

impl CatalogSnapshot {
    /// Returns the skipped write numbers, or `None` if `flooded` is not newer.
    pub(crate) fn skip_lost_changes(&mut self, flooded: Option<&Self>) -> Option<Range<u64>> {
        if let Some(flooded) = flooded {
            if flooded.version <= self.version {
                return None;
            }
            *self = flooded.clone();
        }
        self.version += VERSION_MARGIN;
        let first_id = self.next_table_id;
        self.next_table_id.0 += TABLE_ID_MARGIN;
        self.recovery.skipped_table_ids.push(first_id..self.next_table_id);
        Some(self.write_numbers.skip_lost_numbers())
    }

    /// Returns the change after which no added column reads the stored values of a lost one.
    pub(crate) fn plan_column_reservation(&self) -> RecoveryChange {
        let counts =
            self.tables.values().map(|table| (table.id, table.columns.len() + COLUMN_MARGIN));
        RecoveryChange::ReserveColumns(counts.collect())
    }

    pub(crate) fn reserve_columns(&mut self, counts: &BTreeMap<TableId, usize>) {
        let column = ColumnSchema {
            name: String::new(),
            data_type: DataType::Text,
            is_nullable: true,
            default_sql: None,
        };
        for table in self.tables.values_mut().map(Arc::make_mut) {
            let indexes = table.columns.len()..counts.get(&table.id).copied().unwrap_or_default();
            table.columns.extend(indexes.map(|index| column.to_dropped(index)));
        }
    }

    /// Whether a lost change may have created a table with `id`, which no node has restored yet.
    pub fn is_table_id_skipped(&self, id: TableId) -> bool {
        self.recovery.skipped_table_ids.iter().any(|ids| ids.contains(&id))
    }

    /// Lists the tables of `earlier` that the lost changes created.
    pub(crate) fn list_lost_tables(&self, earlier: &Self) -> Vec<Arc<TableSchema>> {
        earlier
            .tables
            .values()
            .filter(|table| self.is_table_id_skipped(table.id) && !table.is_replicated())
            .cloned()
            .collect()
    }

    /// Adds the lost `table` as a diverged table of `node`. It keeps its id, and so its rows.
    pub(crate) fn restore_table(&mut self, node: NodeId, table: &TableSchema) {
        let (id, ranges) = (table.id, &mut self.recovery.skipped_table_ids);
        let Some(index) = ranges.iter().position(|ids| ids.contains(&id)) else { return };
        let ids = ranges.remove(index);
        ranges.extend([ids.start..id, TableId(id.0 + 1)..ids.end]);
        ranges.retain(|ids| !ids.is_empty());
        let homes = table
            .pinned_nodes
            .as_ref()
            .map(|homes| homes.intersection(&self.topology.list_nodes()));
        let restored_table = TableSchema {
            name: self.choose_free_name(append_name_suffix(table, "diverged")),
            pinned_nodes: homes.filter(|homes| !homes.is_empty()),
            primary_key: Vec::new(),
            foreign_keys: Vec::new(),
            retention: None,
            ..table.clone()
        };
        self.tables.insert(restored_table.name.clone(), Arc::new(restored_table));
        self.recovery.diverged_tables.insert(id, node);
    }

    /// No statement has dropped a table with one of these ids, so its rows are never freed.
    pub(crate) fn list_skipped_table_ids(&self) -> impl Iterator<Item = TableId> {
        self.recovery.skipped_table_ids.iter().flat_map(|ids| ids.start.0..ids.end.0).map(TableId)
    }
}

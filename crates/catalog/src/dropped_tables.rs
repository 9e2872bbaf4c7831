//! Keeps a dropped table on the homes that may acknowledge writes to it after the `DROP` returns.
//!
//! Writes use the local catalog, so a home behind a partition keeps writing to a dropped table. A
//! transaction therefore only renames the tables that it drops. Each home's fragment is released
//! once that home is known to have acknowledged no later write, and the table with the last one.

use std::collections::BTreeMap;
use std::sync::Arc;

use cutwise_types::{NodeSet, TableId, TableSchema};

use crate::CatalogSnapshot;

/// Leaves room for the suffix within the 63 bytes of an identifier.
const MAX_NAME_PREFIX_BYTES: usize = 40;

/// Returns `NAME_{suffix}_ID`.
pub(crate) fn append_name_suffix(table: &TableSchema, suffix: &str) -> String {
    let mut prefix = table.name.clone();
    while prefix.len() > MAX_NAME_PREFIX_BYTES {
        prefix.pop();
    }
    format!("{prefix}_{suffix}_{}", table.id.0)
}

impl CatalogSnapshot {
    pub(crate) fn choose_free_name(&self, mut name: String) -> String {
        while self.has_relation(&name) {
            name.push('_');
        }
        name
    }

    /// Returns the tables that the transaction `transaction_id` dropped and that still have homes.
    pub fn list_dropped_tables(&self, transaction_id: u64) -> Vec<&Arc<TableSchema>> {
        let tables = self.tables.values();
        tables.filter(|table| self.dropped_tables.get(&table.id) == Some(&transaction_id)).collect()
    }

    /// Returns every table that has fragments, and for a dropped one its remaining homes.
    pub fn list_stored_tables(&self) -> BTreeMap<TableId, Option<NodeSet>> {
        let list_remaining_homes = |table: &TableSchema| {
            self.dropped_tables.contains_key(&table.id).then(|| self.list_homes(table))
        };
        let tables = self.tables.values().filter(|table| !table.is_replicated());
        let tables = tables.map(|table| (table.id, list_remaining_homes(table)));
        let transactions = self.prepared_transactions.values();
        let reserved_ids = transactions.flat_map(|prepared| prepared.list_reserved_table_ids());
        tables
            .chain(self.list_skipped_table_ids().chain(reserved_ids).map(|id| (id, None)))
            .collect()
    }

    /// Puts `table` back under a new name, after the transaction `transaction_id` has removed it.
    pub(crate) fn keep_dropped_table(&mut self, table: &TableSchema, transaction_id: u64) {
        let name = match self.dropped_tables.insert(table.id, transaction_id) {
            None => append_name_suffix(table, "dropped"),
            Some(_) => table.name.clone(),
        };
        let name = self.choose_free_name(name);
        let kept_table = TableSchema {
            name: name.clone(),
            pinned_nodes: Some(self.list_homes(table)),
            foreign_keys: Vec::new(),
            retention: None,
            ..table.clone()
        };
        self.confirmed_retentions.remove(&table.id);
        self.tables.insert(name, Arc::new(kept_table));
    }

    /// Has no effect unless `table_id` is a dropped table.
    pub(crate) fn release_fragments(&mut self, table_id: TableId, homes: &NodeSet) {
        let is_dropped = self.dropped_tables.contains_key(&table_id);
        let Some(table) = self.get_table_by_id(table_id).filter(|_| is_dropped).cloned() else {
            return;
        };
        let remaining_homes = self.list_homes(&table).difference(homes);
        if remaining_homes.is_empty() {
            self.tables.remove(&table.name);
            self.dropped_tables.remove(&table_id);
        } else {
            let table = TableSchema { pinned_nodes: Some(remaining_homes), ..(*table).clone() };
            self.tables.insert(table.name.clone(), Arc::new(table));
        }
    }
}

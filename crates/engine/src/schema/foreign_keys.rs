//! Keeps a foreign key, which holds a name and column indexes, from outliving the table of that name.

use std::sync::Arc;

use cutwise_catalog::{CatalogChange, CatalogSnapshot};
use cutwise_types::{Error, Result, SqlState, TableSchema};

use crate::Session;

/// Returns the changes that must precede `change`, so that no key refers to a table that it drops.
pub fn build_key_removals(catalog: &CatalogSnapshot, change: &CatalogChange) -> Vec<CatalogChange> {
    let CatalogChange::DropTable { name, .. } = change else { return Vec::new() };
    let remove_keys = |old: &Arc<TableSchema>| {
        let mut new = TableSchema::clone(old);
        new.foreign_keys.retain(|key| key.referenced_table != *name);
        CatalogChange::ReplaceTable { old: old.clone(), new: Arc::new(new) }
    };
    let tables = catalog.tables.values().filter(|table| {
        table.name != *name && table.foreign_keys.iter().any(|key| key.referenced_table == *name)
    });
    tables.map(remove_keys).collect()
}

impl Session {
    /// Fails with 40001 if another transaction has added a key to a table that this one drops.
    pub(crate) fn check_new_references(&self) -> Result<()> {
        let (base, changed) = (self.get_base_catalog(), self.get_catalog());
        let is_dropped = |name: &&String| {
            base.get_table(name).is_some_and(|table| changed.get_table_by_id(table.id).is_none())
        };
        let is_replaced = |name: &str| {
            self.transaction.writes.ddl.changes.iter().any(
                |change| matches!(change, CatalogChange::ReplaceTable { old, .. } if old.name == name),
            )
        };
        for table in base.tables.values() {
            if let Some(name) =
                table.foreign_keys.iter().map(|key| &key.referenced_table).find(is_dropped)
                && !is_dropped(&&table.name)
                && !is_replaced(&table.name)
            {
                let message =
                    format!("a concurrent transaction made \"{}\" refer to \"{name}\"", table.name);
                return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
            }
        }
        Ok(())
    }
}

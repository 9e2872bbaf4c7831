//! Changes of a table's name, columns and keys. The table keeps its id, and so its rows.

use std::sync::Arc;

use cutwise_types::{Error, Result, SqlState, TableSchema};

use crate::CatalogSnapshot;

impl CatalogSnapshot {
    pub(crate) fn replace_table(&mut self, old: &TableSchema, new: &TableSchema) -> Result<()> {
        let current = self.tables.remove(&old.name);
        let Some(current) =
            current.filter(|table| **table == TableSchema { id: table.id, ..old.clone() })
        else {
            let message = format!("table \"{}\" was changed by a concurrent transaction", old.name);
            return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
        };
        if self.has_relation(&new.name) {
            let message = format!("relation \"{}\" already exists", new.name);
            return Err(Error::new(SqlState::DUPLICATE_TABLE, message));
        }
        // A view is stored as text, so it relies on every name.
        let keeps_names = old.name == new.name
            && old.columns.iter().zip(&new.columns).all(|(old, new)| old.name == new.name);
        if let Some(view) =
            self.views.values().find(|view| !keeps_names && view.dependencies.contains(&old.name))
        {
            let message = format!(
                "cannot alter table \"{}\" because view \"{}\" depends on it; drop the view and create it again in the same transaction",
                old.name, view.name
            );
            return Err(Error::new(SqlState::DEPENDENT_OBJECTS, message));
        }
        self.tables
            .insert(new.name.clone(), Arc::new(TableSchema { id: current.id, ..new.clone() }));
        if let Some(grants) = self.access.grants.remove(&old.name) {
            self.access.grants.insert(new.name.clone(), grants);
        }
        let is_dropped =
            |&index: &usize| new.columns.get(index).is_some_and(|column| column.is_dropped());
        for table in self.tables.values_mut().map(Arc::make_mut) {
            table.foreign_keys.retain(|key| {
                key.referenced_table != old.name || !key.referenced_columns.iter().any(is_dropped)
            });
            for key in table.foreign_keys.iter_mut().filter(|key| key.referenced_table == old.name)
            {
                key.referenced_table.clone_from(&new.name);
            }
        }
        Ok(())
    }
}

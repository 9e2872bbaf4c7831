//! Lets `GRANT` and `REVOKE ... ON ALL TABLES` in an open transaction follow other transactions' DDL.
//! They apply to the names that existed at the statement, whatever their definitions. A new foreign
//! key follows the changes that keep the names and columns of its table.

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot};

use crate::schema::redefinitions::keeps_names;
use crate::writes::write_set::WriteSet;

impl WriteSet {
    /// Makes the transaction fail unless `name` keeps its definition in the committed `catalog`.
    pub fn expect_relation(&mut self, catalog: &CatalogSnapshot, name: &str) {
        self.implicit_relations.remove(name);
        self.ddl.expect_relation(catalog, name);
    }

    /// As [`Self::expect_relation`], but [`Self::rebase_grants`] may renew the expectation.
    pub fn expect_implicit_relation(&mut self, catalog: &CatalogSnapshot, name: &str) {
        if !self.ddl.expected_relations.contains_key(name) {
            self.implicit_relations.insert(name.to_owned());
            self.ddl.expect_relation(catalog, name);
        }
    }

    /// Expects the implicit relations as they are in the committed `catalog`, and leaves out the
    /// dropped ones. A renamed table keeps its privileges, and so remains a conflict.
    pub fn rebase_grants(&mut self, catalog: &CatalogSnapshot) {
        let Some(base) = &self.base_catalog else { return };
        self.implicit_relations.retain(|name| {
            let table = base.get_table(name).and_then(|table| catalog.get_table_by_id(table.id));
            if table.is_some_and(|table| {
                table.name != *name && !catalog.dropped_tables.contains_key(&table.id)
            }) {
                return false;
            }
            let is_kept =
                base.get_table(name).zip(table).is_some_and(|(old, new)| keeps_names(old, new));
            if !is_kept && self.referenced_tables.contains(name) {
                return false;
            }
            self.ddl.expected_relations.remove(name);
            if catalog.has_relation(name) {
                self.ddl.expect_relation(catalog, name);
                return true;
            }
            for change in &mut self.ddl.changes {
                if let CatalogChange::Access(AccessChange::SetPrivileges {
                    relations: Some(names),
                    ..
                }) = change
                {
                    names.retain(|other| other != name);
                }
            }
            false
        });
    }
}

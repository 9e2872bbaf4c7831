//! A transaction that deletes all rows of a table with several homes, and then inserts others, *refills* it.
//!
//! Two concurrent refills of an empty table delete no common row, so the catalog orders them. A table with
//! one home has the [replacement count](super::table_locks) of that home instead, which its own clients use.

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogChange;
use cutwise_sql::{Modification, ModifiedHomes};
use cutwise_types::TableId;

use super::write_set::WriteSet;
use crate::Session;
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;

#[derive(Clone, Copy)]
pub struct EmptiedTable {
    /// The deletion's snapshot has each refill up to this catalog version.
    base_version: u64,
    has_insertions: bool,
}

/// Returns the scan of `deletion` if it has no condition on the rows.
pub fn find_unfiltered_scan(deletion: &Modification) -> Option<&cutwise_algebra::Scan> {
    let mut source = &deletion.plan;
    while let Plan::Project { input, .. } = source {
        source = input;
    }
    if let Plan::Scan(scan) = source { Some(scan) } else { None }
}

impl WriteSet {
    pub fn record_insertion(&mut self, table: TableId) {
        self.emptied_tables.entry(table).and_modify(|emptied| emptied.has_insertions = true);
    }

    /// Returns the catalog changes that must commit with the rows.
    pub fn list_refills(&self) -> Vec<CatalogChange> {
        let refills = self.emptied_tables.iter().filter(|(_, emptied)| emptied.has_insertions);
        refills
            .map(|(&table, emptied)| CatalogChange::Refill {
                table,
                base_version: emptied.base_version,
            })
            .collect()
    }
}

impl Session {
    /// Precedes the snapshot of `deletions`.
    pub(crate) async fn begin_refills(&mut self, deletions: &[Modification]) {
        let catalog = &self.binding.catalog;
        let is_complete = |deletion: &&Modification| {
            let homes = catalog.list_homes(&deletion.table);
            deletion.table.id < FIRST_PROVISIONAL_TABLE_ID
                && deletion.homes == ModifiedHomes::Several
                && find_unfiltered_scan(deletion).is_some_and(|scan| homes.is_subset(&scan.homes))
        };
        let tables = Vec::from_iter(deletions.iter().filter(is_complete).map(|each| each.table.id));
        if tables.is_empty() {
            return;
        }
        // An earlier version is safe, but conflicts with a refill that was acknowledged just before.
        let catalog = self.node.catalog.refresh().await;
        let base_version = catalog.unwrap_or_else(|_| self.node.catalog.get_snapshot()).version;
        for table in tables {
            let emptied = EmptiedTable { base_version, has_insertions: false };
            self.transaction.writes.emptied_tables.entry(table).or_insert(emptied);
        }
    }
}

//! What the table ids and node indexes in a seeded data directory stand for.

use std::sync::Arc;

use cutwise_disk::Disk;
use cutwise_types::{ColumnSchema, Error, NodeId, Result, SqlState, TableSchema};
use serde::{Deserialize, Serialize};

use crate::CatalogSnapshot;
use crate::file::encode_file;

pub(crate) const SEED_FILE: &str = "catalog-seed";

#[derive(Serialize, Deserialize)]
pub struct SeedRecord {
    pub node_name: String,
    pub fragments: Vec<SeededFragment>,
}

#[derive(Serialize, Deserialize)]
pub struct SeededFragment {
    pub home: NodeId,
    pub home_name: String,
    pub table: Arc<TableSchema>,
}

impl SeedRecord {
    /// Blocking.
    pub fn write_file(&self, disk: &dyn Disk) -> Result<()> {
        disk.replace_file(SEED_FILE, &encode_file(self))
    }

    /// Fails if `catalog` would show a seeded row in another table, column or node, or nowhere.
    pub(crate) fn check_catalog(&self, catalog: &CatalogSnapshot) -> Result<()> {
        let Some(fragment) = self.fragments.iter().find(|each| !each.matches_catalog(catalog))
        else {
            return Ok(());
        };
        let message = format!(
            "the data directory was seeded with another schema or topology: table \"{}\" of node \
             {} has another position or definition. Empty the directory, and seed it with the \
             cluster's initial topology.json and schema.sql, or load the rows with `cutwise load`",
            fragment.table.name, fragment.home_name
        );
        Err(Error::new(SqlState::CONFIGURATION_ERROR, message))
    }
}

impl SeededFragment {
    fn matches_catalog(&self, catalog: &CatalogSnapshot) -> bool {
        let Self { home, home_name, table: seeded } = self;
        let is_same_column = |(first, second): (&ColumnSchema, &ColumnSchema)| {
            (&first.name, &first.data_type, first.is_nullable)
                == (&second.name, &second.data_type, second.is_nullable)
        };
        catalog.topology.find_node(home_name) == Some(*home)
            && catalog.get_table(&seeded.name).is_some_and(|table| {
                (table.id, &table.primary_key) == (seeded.id, &seeded.primary_key)
                    && table.columns.len() >= seeded.columns.len()
                    && table.columns.iter().zip(&seeded.columns).all(is_same_column)
                    && table.pinned_nodes.as_ref().is_none_or(|nodes| nodes.contains(*home))
            })
    }
}

//! The files that define a cluster: its topology, initial schema and credentials.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cutwise_catalog::{CatalogSnapshot, Role};
use cutwise_engine::create_genesis;
use cutwise_topology::Topology;
use cutwise_types::NodeId;

use crate::files::read_text_file;

pub const TOPOLOGY_FILE: &str = "topology.json";
pub const SCHEMA_FILE: &str = "schema.sql";
pub const CREDENTIALS_DIRECTORY: &str = "credentials";

/// The content of the files from which every node derives the first catalog.
pub struct ClusterDefinition {
    pub topology: Arc<Topology>,
    pub schema_sql: String,
    schema_path: PathBuf,
}

impl ClusterDefinition {
    /// Without a `schema_path`, reads the `schema.sql` beside the topology if there is one.
    pub fn read_files(topology_path: &Path, schema_path: Option<&Path>) -> Result<Self> {
        let topology = Arc::new(Topology::read_file(topology_path)?);
        let is_required = schema_path.is_some();
        let schema_path =
            schema_path.map_or_else(|| topology_path.with_file_name(SCHEMA_FILE), Path::to_owned);
        let schema_sql = if is_required || schema_path.exists() {
            read_text_file(&schema_path)?
        } else {
            String::new()
        };
        Ok(Self { topology, schema_sql, schema_path })
    }

    pub fn read_directory(directory: &Path) -> Result<Self> {
        Self::read_files(&directory.join(TOPOLOGY_FILE), None)
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId> {
        self.topology
            .find_node(name)
            .with_context(|| format!("the topology has no node \"{name}\""))
    }

    pub fn create_genesis(&self, roles: Vec<Role>) -> Result<Arc<CatalogSnapshot>> {
        create_genesis(self.topology.clone(), roles, &self.schema_sql)
            .with_context(|| self.schema_path.display().to_string())
    }
}

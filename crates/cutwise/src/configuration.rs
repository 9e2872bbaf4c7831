//! The files that define a cluster: its topology, initial schema and credentials.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use cutwise_catalog::{CatalogSnapshot, Role};
use cutwise_engine::create_genesis;
use cutwise_topology::{Topology, TopologyFile};
use cutwise_transport::ClusterId;
use cutwise_types::NodeId;

use crate::files::read_text_file;

pub const TOPOLOGY_FILE: &str = "topology.json";
pub const SCHEMA_FILE: &str = "schema.sql";
pub const CREDENTIALS_DIRECTORY: &str = "credentials";

/// The content of the files from which every node derives the first catalog.
pub struct ClusterDefinition {
    pub topology: Arc<Topology>,
    /// Set if a running cluster has shown the topology.
    pub cluster_id: Option<ClusterId>,
    pub schema_sql: String,
    schema_path: PathBuf,
}

impl ClusterDefinition {
    /// Without a `schema_path`, reads the `schema.sql` beside the topology if there is one.
    pub fn read_files(topology_path: &Path, schema_path: Option<&Path>) -> Result<Self> {
        let (file, topology) = TopologyFile::read_file(topology_path)?;
        let parse_id = |text: String| {
            let path = topology_path.display();
            text.parse().with_context(|| format!("{path}: invalid cluster_id {text:?}"))
        };
        let cluster_id = file.cluster_id.map(parse_id).transpose()?;
        let is_required = schema_path.is_some();
        let schema_path =
            schema_path.map_or_else(|| topology_path.with_file_name(SCHEMA_FILE), Path::to_owned);
        let schema_sql = if is_required || schema_path.exists() {
            read_text_file(&schema_path)?
        } else {
            String::new()
        };
        Ok(Self { topology: Arc::new(topology), cluster_id, schema_sql, schema_path })
    }

    pub fn read_directory(directory: &Path) -> Result<Self> {
        Self::read_files(&directory.join(TOPOLOGY_FILE), None)
    }

    pub fn find_node(&self, name: &str) -> Result<NodeId> {
        self.topology
            .find_node(name)
            .with_context(|| format!("the topology has no node \"{name}\""))
    }

    /// Returns the index and the genesis of the node `name`. Its `stored` catalog takes precedence
    /// over the files, and only a node that may found a cluster needs a valid initial schema.
    pub fn resolve_node(
        &self,
        name: &str,
        roles: Vec<Role>,
        stored: Option<&CatalogSnapshot>,
    ) -> Result<(NodeId, Arc<CatalogSnapshot>)> {
        let file_node = self.find_node(name)?;
        // The file keeps the former index of a node that was removed and added again, under its name.
        if let Some(topology) = stored.map(|stored| &stored.topology)
            && let Some(node) = topology.find_last_index(name)
            && self.topology.get_name(node) != name
        {
            tracing::warn!("ignoring the topology file, which has another order of nodes");
            return Ok((node, create_genesis(topology.clone(), roles, "")?));
        }
        let genesis = match self.create_genesis(roles.clone()) {
            Err(error) if stored.is_some() || self.cluster_id.is_some() => {
                tracing::warn!("ignoring the initial schema of the existing cluster: {error:#}");
                create_genesis(self.topology.clone(), roles, "")?
            }
            result => result?,
        };
        Ok((file_node, genesis))
    }

    pub fn create_genesis(&self, roles: Vec<Role>) -> Result<Arc<CatalogSnapshot>> {
        create_genesis(self.topology.clone(), roles, &self.schema_sql)
            .with_context(|| self.schema_path.display().to_string())
    }
}

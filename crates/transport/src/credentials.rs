//! The cluster's certificate authority and the nodes' certificates.
#![allow(unused_variables)]
use std::path::Path;
use std::sync::Arc;
use cutwise_topology::Topology;
use cutwise_types::Result;

/// Creates `ca.pem`, `ca.key` and `nodes/<name>/{ca.pem,node.pem,node.key}` in `directory`.
/// Existing files are kept, so a second call only adds new nodes.
pub fn create_cluster_credentials(directory: &Path, topology: &Topology) -> Result<()> { todo!() }

/// Returns the directory with the files that the node `node_name` needs.
pub fn get_node_directory(directory: &Path, node_name: &str) -> std::path::PathBuf { directory.join("nodes").join(node_name) }

pub struct NodeCredentials {}

impl NodeCredentials {
    /// Reads `ca.pem`, `node.pem` and `node.key` from `node_directory`.
    pub fn load(node_directory: &Path) -> Result<Self> { todo!() }
    /// Returns a TLS configuration for SQL and HTTP clients, which present no certificate.
    pub fn build_client_facing_config(&self) -> Result<Arc<rustls::ServerConfig>> { todo!() }
}

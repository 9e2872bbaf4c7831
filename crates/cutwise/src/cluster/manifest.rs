//! The content of `cluster.json`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use cutwise_engine::DATABASE_NAME;
use cutwise_topology::Topology;
use serde::{Deserialize, Serialize};

use super::directory::ClusterDirectory;
use crate::addresses::ListenAddresses;
use crate::configuration::CREDENTIALS_DIRECTORY;
use crate::credentials::{OPERATOR_ROLE, read_password};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<ManifestNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ManifestNode {
    pub id: String,
    pub pid: u32,
    pub dsn: String,
    pub metrics_url: String,
    pub data_dir: String,
    /// Starts the node from any working directory.
    pub command: Vec<String>,
}

impl Manifest {
    /// Leaves each `pid` at 0.
    pub(super) fn build(
        directory: &ClusterDirectory,
        topology: &Topology,
        topology_path: PathBuf,
        base_port: u16,
    ) -> Result<Self> {
        let executable = convert_path(std::env::current_exe()?)?;
        let topology_path = convert_path(topology_path)?;
        let password =
            read_password(&directory.get_configuration_path().join(CREDENTIALS_DIRECTORY))?;
        let describe_node = |node| {
            let id = topology.get_name(node);
            let addresses = ListenAddresses::from_base_port(base_port, node);
            let data_dir = convert_path(directory.get_data_path(id))?;
            let command = [
                &[&executable, "node"][..],
                &["--id", id],
                &["--topology", &topology_path],
                &["--data-dir", &data_dir],
                &["--base-port", &base_port.to_string()],
                &["--emulate-latency"],
            ];
            Ok(ManifestNode {
                id: id.to_owned(),
                pid: 0,
                dsn: format!(
                    "postgresql://{OPERATOR_ROLE}:{password}@{}/{DATABASE_NAME}",
                    addresses.sql
                ),
                metrics_url: format!("http://{}/metrics", addresses.http),
                command: command.concat().into_iter().map(str::to_owned).collect(),
                data_dir,
            })
        };
        Ok(Self { nodes: topology.list_nodes().iter().map(describe_node).collect::<Result<_>>()? })
    }
}

fn convert_path(path: PathBuf) -> Result<String> {
    path.to_str()
        .map(str::to_owned)
        .with_context(|| format!("the path {} is not UTF-8", path.display()))
}

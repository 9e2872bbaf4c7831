//! A cluster of node processes on this machine.

mod directory;
mod manifest;
mod readiness;
mod supervisor;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use cutwise_disk::write_private_file;
use cutwise_formats::FileOptions;
use cutwise_topology::Topology;
use tokio::net::TcpSocket;
use tokio_util::sync::CancellationToken;

use self::directory::ClusterDirectory;
pub use self::manifest::{Manifest, ManifestNode};
use self::supervisor::Supervisor;
use crate::addresses::{ListenAddresses, PORTS_PER_NODE};
use crate::configuration::ClusterDefinition;
use crate::process::raise_file_limit;

pub const DEFAULT_BASE_PORT: u16 = 10_000;

pub struct LocalCluster {
    pub manifest: Manifest,
    pub manifest_path: PathBuf,
    supervisor: Supervisor,
    _directory: Arc<ClusterDirectory>,
    _port_reservations: Vec<TcpSocket>,
}

impl LocalCluster {
    /// Returns once every node accepts queries and `cluster.json` is written. After an error or an
    /// `interruption`, no node is left running.
    pub async fn start(
        bundle: &Path,
        file_options: FileOptions,
        data_directory: &Path,
        base_port: u16,
        interruption: &CancellationToken,
    ) -> Result<Self> {
        raise_file_limit();
        // The nodes then find the huge pages ready.
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        crate::pages::map_code_with_huge_pages();
        let definition = ClusterDefinition::read_directory(bundle)?;
        let catalog = definition.create_genesis(Vec::new())?;
        let directory = Arc::new(ClusterDirectory::open(data_directory)?);
        let changed_topology = directory.read_changed_topology().await?;
        let topology = match &changed_topology {
            Some(file) => Arc::new(file.build_topology()?),
            None => catalog.topology.clone(),
        };
        let port_reservations = reserve_ports(&topology, base_port)?;
        tokio::task::spawn_blocking({
            let (directory, bundle, topology, interruption) =
                (directory.clone(), bundle.to_owned(), topology.clone(), interruption.clone());
            move || {
                directory.load_bundle_once(
                    &bundle,
                    file_options,
                    &definition,
                    &catalog,
                    &topology,
                    &interruption,
                )
            }
        })
        .await??;

        let topology_path = directory.prepare_topology_file(changed_topology.as_ref())?;
        let mut manifest = Manifest::build(&directory, &topology, topology_path, base_port)?;
        let manifest_path = directory.get_manifest_path();
        let mut supervisor = Supervisor::default();
        let startup = async {
            supervisor.spawn_nodes(&mut manifest.nodes, &directory)?;
            tokio::select! {
                result = readiness::wait_until_ready(&manifest) => result?,
                error = supervisor.wait_for_failure() => return Err(error),
            }
            write_private_file(&manifest_path, &serde_json::to_string_pretty(&manifest)?)?;
            Ok(manifest)
        };
        match interruption
            .run_until_cancelled(startup)
            .await
            .unwrap_or_else(|| Err(anyhow!("interrupted")))
        {
            Ok(manifest) => Ok(Self {
                manifest,
                manifest_path,
                supervisor,
                _directory: directory,
                _port_reservations: port_reservations,
            }),
            Err(error) => {
                supervisor.stop_nodes().await;
                Err(error)
            }
        }
    }

    pub async fn stop(self) {
        // Its presence means that the nodes accept queries.
        let _ = std::fs::remove_file(&self.manifest_path);
        self.supervisor.stop_nodes().await;
    }
}

/// Binds every port without listening. This fails if a port is in use, still lets the nodes
/// listen, and keeps the kernel from giving a stopped node's port to an outgoing connection.
pub fn reserve_ports(topology: &Topology, base_port: u16) -> Result<Vec<TcpSocket>> {
    let end_port = usize::from(base_port) + PORTS_PER_NODE * topology.get_index_count();
    ensure!(
        base_port > 0 && end_port <= 1 << 16,
        "the cluster needs ports {base_port} to {}; choose another --base-port",
        end_port - 1
    );
    let mut sockets = Vec::new();
    for node in topology.list_nodes().iter() {
        let ListenAddresses { sql, mesh, http } = ListenAddresses::from_base_port(base_port, node);
        for address in [sql, mesh, http] {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(address.parse()?).with_context(|| {
                format!("node {} cannot use the port {address}", topology.get_name(node))
            })?;
            sockets.push(socket);
        }
    }
    // Only Linux lets a second socket bind a reserved address.
    sockets.retain(|_| cfg!(target_os = "linux"));
    Ok(sockets)
}

//! The data directory of a cluster on one machine.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cutwise_catalog::{CatalogSnapshot, load_stored_catalog, load_stored_cluster_id};
use cutwise_disk::write_private_file;
use cutwise_formats::FileOptions;
use cutwise_storage::{Disk, FileSystemDisk};
use cutwise_topology::{Topology, TopologyFile};
use cutwise_transport::credentials::get_node_directory;
use tokio_util::sync::CancellationToken;

use crate::configuration::{CREDENTIALS_DIRECTORY, ClusterDefinition, SCHEMA_FILE, TOPOLOGY_FILE};
use crate::credentials::create_credentials;
use crate::seeding::{list_directory, list_fragment_files, seed_disks};

const MANIFEST_FILE: &str = "cluster.json";
const LOG_DIRECTORY: &str = "cluster-logs";
const CONFIGURATION_DIRECTORY: &str = "cluster-config";
/// The name of the configuration directory until the load is complete.
const INCOMPLETE_DIRECTORY: &str = "cluster-config.incomplete";
/// The nodes' topology file once the topology differs from the loaded one.
const CHANGED_TOPOLOGY_FILE: &str = "changed-topology.json";

pub struct ClusterDirectory {
    path: PathBuf,
    _lock: File,
}

impl ClusterDirectory {
    /// Creates and locks the directory, and removes the manifest of an earlier run.
    pub fn open(path: &Path) -> Result<Self> {
        fs::create_dir_all(path.join(LOG_DIRECTORY))
            .with_context(|| format!("cannot create {}", path.display()))?;
        let lock = File::open(path)?;
        lock.try_lock()
            .with_context(|| format!("another cluster is running in {}", path.display()))?;
        let directory = Self { path: std::path::absolute(path)?, _lock: lock };
        if directory.get_manifest_path().exists() {
            fs::remove_file(directory.get_manifest_path())?;
        }
        Ok(directory)
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.path.join(MANIFEST_FILE)
    }

    pub fn get_configuration_path(&self) -> PathBuf {
        self.path.join(CONFIGURATION_DIRECTORY)
    }

    pub fn get_data_path(&self, node_name: &str) -> PathBuf {
        self.path.join(node_name)
    }

    pub fn get_log_path(&self, node_name: &str) -> PathBuf {
        self.path.join(LOG_DIRECTORY).join(format!("{node_name}.log"))
    }

    /// Returns the topology of the newest stored catalog, if it has been changed since the load. A
    /// data directory that cannot be read is left for its node to report.
    pub async fn read_changed_topology(&self) -> Result<Option<TopologyFile>> {
        let (mut newest_version, mut newest_file) = (1, None);
        let credentials = self.get_configuration_path().join(CREDENTIALS_DIRECTORY);
        for path in list_directory(&self.path)? {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if !get_node_directory(&credentials, &name).is_dir() {
                continue;
            }
            let Ok(disk) = FileSystemDisk::open(&path) else { continue };
            let disk: Arc<dyn Disk> = Arc::new(disk);
            if let Ok(Some(catalog)) = load_stored_catalog(&disk).await
                && catalog.topology_version > newest_version
            {
                let cluster_id = load_stored_cluster_id(&disk).await?.map(|id| id.to_string());
                newest_file = Some(TopologyFile { cluster_id, ..catalog.topology.to_file() });
                newest_version = catalog.topology_version;
            }
        }
        Ok(newest_file)
    }

    /// Returns the path of the nodes' topology file. Gives added nodes their credentials. Blocking.
    pub fn prepare_topology_file(
        &self,
        changed_topology: Option<&TopologyFile>,
    ) -> Result<PathBuf> {
        let configuration = self.get_configuration_path();
        let Some(file) = changed_topology else { return Ok(configuration.join(TOPOLOGY_FILE)) };
        create_credentials(&configuration.join(CREDENTIALS_DIRECTORY), &file.build_topology()?)?;
        let path = configuration.join(CHANGED_TOPOLOGY_FILE);
        write_private_file(&path, &file.to_json())?;
        Ok(path)
    }

    /// Writes the configuration and the nodes' disks, unless an earlier run has. Blocking.
    pub fn load_bundle_once(
        &self,
        bundle: &Path,
        file_options: FileOptions,
        definition: &ClusterDefinition,
        catalog: &CatalogSnapshot,
        current_topology: &Topology,
        interruption: &CancellationToken,
    ) -> Result<()> {
        if self.get_configuration_path().exists() {
            return self.check_loaded_definition(definition, current_topology);
        }
        self.remove_incomplete_load()?;
        for path in self.list_data_paths(&definition.topology) {
            let reserved_names =
                [MANIFEST_FILE, LOG_DIRECTORY, CONFIGURATION_DIRECTORY, INCOMPLETE_DIRECTORY];
            ensure!(
                !reserved_names.iter().any(|name| path.ends_with(name)),
                "{} is reserved; rename that node",
                path.display()
            );
            ensure!(
                list_directory(&path)?.is_empty(),
                "{} is not empty, and belongs to no loaded cluster",
                path.display()
            );
        }
        let result = self.load_bundle(bundle, file_options, definition, catalog, interruption);
        result.and(self.remove_incomplete_load())
    }

    fn load_bundle(
        &self,
        bundle: &Path,
        file_options: FileOptions,
        definition: &ClusterDefinition,
        catalog: &CatalogSnapshot,
        interruption: &CancellationToken,
    ) -> Result<()> {
        let files = list_fragment_files(bundle, file_options, catalog)?;
        let (configuration, topology) =
            (self.path.join(INCOMPLETE_DIRECTORY), &definition.topology);
        fs::create_dir(&configuration)?;
        write_private_file(&configuration.join(TOPOLOGY_FILE), &topology.to_json())?;
        write_private_file(&configuration.join(SCHEMA_FILE), &definition.schema_sql)?;
        create_credentials(&configuration.join(CREDENTIALS_DIRECTORY), topology)?;

        let open_disk = |node| {
            let disk = FileSystemDisk::open(self.get_data_path(topology.get_name(node)))?;
            Ok((node, Arc::new(disk) as Arc<dyn Disk>))
        };
        let disks = topology.list_nodes().iter().map(open_disk).collect::<Result<_>>()?;
        let row_count = seed_disks(catalog, &files, &disks, interruption)?;
        eprintln!("loaded {row_count} rows into {} tables", catalog.tables.len());
        fs::rename(configuration, self.get_configuration_path())?;
        // If a power loss undid the rename, the next start would discard the nodes' data.
        Ok(File::open(&self.path)?.sync_all()?)
    }

    fn check_loaded_definition(
        &self,
        definition: &ClusterDefinition,
        current_topology: &Topology,
    ) -> Result<()> {
        let loaded = ClusterDefinition::read_directory(&self.get_configuration_path())?;
        let path = self.path.display();
        let applied_topology = current_topology.apply_file(&definition.topology.to_file())?;
        ensure!(
            loaded.topology.to_json() == definition.topology.to_json()
                || applied_topology == *current_topology,
            "{path} was loaded with another topology; use a new --data-dir"
        );
        if loaded.schema_sql != definition.schema_sql {
            eprintln!(
                "warning: ignoring the changes to {SCHEMA_FILE}, because {path} is already loaded"
            );
        }
        Ok(())
    }

    /// No node has run on an incomplete load, so it holds nothing but copies of a bundle.
    fn remove_incomplete_load(&self) -> Result<()> {
        let configuration = self.path.join(INCOMPLETE_DIRECTORY);
        let topology = Topology::read_file(&configuration.join(TOPOLOGY_FILE));
        let data_paths =
            topology.map(|topology| self.list_data_paths(&topology)).unwrap_or_default();
        for path in data_paths.iter().chain([&configuration]).filter(|path| path.is_dir()) {
            fs::remove_dir_all(path)
                .with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    fn list_data_paths(&self, topology: &Topology) -> Vec<PathBuf> {
        topology
            .list_nodes()
            .iter()
            .map(|node| self.get_data_path(topology.get_name(node)))
            .collect()
    }
}

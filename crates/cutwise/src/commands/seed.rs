//! `cutwise seed`: prepares one node's disk before its first start.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cutwise_storage::{Disk, FileSystemDisk};
use tokio_util::sync::CancellationToken;

use crate::configuration::ClusterDefinition;
use crate::file_arguments::FileArguments;
use crate::seeding::{list_fragment_files, list_holders, seed_disks};

/// Exists in a data directory from before the first seeded file until after the last.
const INCOMPLETE_SEED_FILE: &str = "incomplete-seed";

#[derive(clap::Args)]
pub struct Arguments {
    /// A bundle with the cluster's topology.json and schema.sql, and the data of the homes that --list-homes prints.
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// The node's id in the topology.
    #[arg(long)]
    id: String,
    /// A new or empty directory.
    #[arg(long, value_name = "DIR", required_unless_present = "list_homes")]
    data_dir: Option<PathBuf>,
    /// Only print the nodes whose fragments this node stores: itself and those that it replicates.
    #[arg(long, conflicts_with = "data_dir")]
    list_homes: bool,
    #[command(flatten)]
    file_options: FileArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let definition = ClusterDefinition::read_directory(&arguments.bundle)?;
    let node = definition.find_node(&arguments.id)?;
    let catalog = definition.create_genesis(Vec::new())?;
    let nodes = catalog.topology.list_nodes();
    let homes =
        nodes.iter().filter(|&home| list_holders(&catalog, home).any(|holder| holder == node));
    let home_names: Vec<&str> = homes.map(|home| catalog.topology.get_name(home)).collect();
    let Some(data_directory) = arguments.data_dir else {
        println!("{}", home_names.join("\n"));
        return Ok(());
    };
    let files =
        list_fragment_files(&arguments.bundle, arguments.file_options.to_options(), &catalog)?;
    let disk: Arc<dyn Disk> = Arc::new(FileSystemDisk::open(&data_directory)?);
    ensure!(disk.list_files()?.is_empty(), "{} is not empty", data_directory.display());
    disk.replace_file(INCOMPLETE_SEED_FILE, &[])?;
    let result = seed_disks(
        &catalog,
        &files,
        &BTreeMap::from([(node, disk.clone())]),
        &CancellationToken::new(),
    );
    if result.is_err() {
        let mut names = disk.list_files()?.into_iter().filter(|name| name != INCOMPLETE_SEED_FILE);
        names.try_for_each(|name| disk.remove_file(&name))?;
    }
    disk.remove_file(INCOMPLETE_SEED_FILE)?;
    File::open(&data_directory)?.sync_all()?;
    println!("wrote {} rows of {} to {}", result?, home_names.join(", "), data_directory.display());
    Ok(())
}

pub fn check_seed_completion(disk: &dyn Disk) -> Result<()> {
    ensure!(
        disk.read_file(INCOMPLETE_SEED_FILE)?.is_none(),
        "`cutwise seed` has not finished, so rows are missing; empty the directory and seed it again"
    );
    Ok(())
}

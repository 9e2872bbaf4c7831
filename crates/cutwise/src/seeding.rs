//! Writes a bundle's fragments to the data directories of stopped nodes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cutwise_catalog::{CatalogSnapshot, SeedRecord, SeededFragment};
use cutwise_formats::{FileOptions, FileReader};
use cutwise_storage::{Disk, FragmentSeeder};
use cutwise_types::{Error, NodeId, SqlState, TableSchema};
use indicatif::ProgressBar;
use rayon::prelude::*;
use tokio_util::sync::CancellationToken;

/// The fragment files of each home.
pub type FragmentFiles = BTreeMap<NodeId, Vec<FragmentFile>>;

pub struct FragmentFile {
    table: Arc<TableSchema>,
    path: PathBuf,
    options: FileOptions,
}

/// Lists `data/<node>/<table>.{parquet,csv}` and dataset directories. Other files are ignored, but
/// one that looks like a misnamed fragment is an error, because its rows would be missing.
pub fn list_fragment_files(
    bundle: &Path,
    options: FileOptions,
    catalog: &CatalogSnapshot,
) -> Result<FragmentFiles> {
    let mut files = FragmentFiles::new();
    for directory in
        list_directory(&bundle.join("data"))?.into_iter().filter(|path| !is_hidden(path))
    {
        ensure!(
            directory.is_dir() || !has_data_extension(&directory),
            "{} is in no node's directory: move it to data/<node>/",
            directory.display()
        );
        let home =
            directory.file_name().and_then(|name| catalog.topology.find_node(name.to_str()?));
        for (table, path) in list_table_files(&directory, catalog)? {
            let home = home.with_context(|| {
                format!(
                    "{} names no node of the topology: rename or remove it",
                    directory.display()
                )
            })?;
            ensure!(
                !table.is_replicated(),
                "{}: table \"{}\" is replicated, and has no fragment to seed; remove the file, and \
                 load it with `cutwise load` once the cluster runs",
                path.display(),
                table.name
            );
            ensure!(
                table.pinned_nodes.as_ref().is_none_or(|nodes| nodes.contains(home)),
                "{}: table \"{}\" is not pinned to node {}",
                path.display(),
                table.name,
                catalog.topology.get_name(home)
            );
            let home_files = files.entry(home).or_default();
            if let Some(other) = home_files.iter().find(|other| other.table.id == table.id) {
                bail!("{} and {} are the same fragment", other.path.display(), path.display());
            }
            home_files.push(FragmentFile { table, path, options });
        }
    }
    Ok(files)
}

fn list_table_files(
    directory: &Path,
    catalog: &CatalogSnapshot,
) -> Result<Vec<(Arc<TableSchema>, PathBuf)>> {
    let find_table =
        |name: &str| catalog.get_table(name).or_else(|| catalog.get_table(&name.to_lowercase()));
    let (mut files, mut unread_files) = (Vec::new(), Vec::new());
    for path in list_directory(directory)?.into_iter().filter(|path| !is_hidden(path)) {
        let stem = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        if contains_data(&path)? {
            let table = find_table(&stem).with_context(|| {
                format!("{} names no table of the schema: rename or remove it", path.display())
            })?;
            files.push((table.clone(), path));
        } else if let Some(table) = stem.split('.').next().and_then(find_table) {
            unread_files.push((table, path));
        }
    }
    for (table, path) in unread_files {
        ensure!(
            files.iter().any(|(other, _)| other.id == table.id),
            "{} is not a .parquet or .csv file: convert or remove it",
            path.display()
        );
    }
    Ok(files)
}

/// Returns `home` and its replica candidates.
pub fn list_holders(catalog: &CatalogSnapshot, home: NodeId) -> impl Iterator<Item = NodeId> {
    std::iter::once(home).chain(catalog.get_candidates(home).iter().copied())
}

/// Writes to each of `disks` its node's fragments and replicas. Returns the number of rows read.
pub fn seed_disks(
    catalog: &CatalogSnapshot,
    files: &FragmentFiles,
    disks: &BTreeMap<NodeId, Arc<dyn Disk>>,
    interruption: &CancellationToken,
) -> Result<u64> {
    disks.par_iter().try_for_each(|(&node, disk)| {
        build_seed_record(catalog, files, node).write_file(&**disk)
    })?;
    let progress = ProgressBar::new(files.len() as u64);
    let seed_home = |(&home, files): (&NodeId, &Vec<FragmentFile>)| {
        progress.inc(1);
        let disks: Vec<_> =
            list_holders(catalog, home).filter_map(|node| disks.get(&node).cloned()).collect();
        if disks.is_empty() {
            return Ok(0);
        }
        let mut seeder = FragmentSeeder::new(home, disks);
        let row_count = files
            .iter()
            .map(|file| seed_table(&mut seeder, file, interruption))
            .sum::<Result<u64>>()?;
        seeder.finish()?;
        Ok(row_count)
    };
    files.par_iter().map(seed_home).sum()
}

fn build_seed_record(catalog: &CatalogSnapshot, files: &FragmentFiles, node: NodeId) -> SeedRecord {
    let get_name = |node| catalog.topology.get_name(node).to_owned();
    let mut fragments = Vec::new();
    for (&home, home_files) in files {
        if list_holders(catalog, home).any(|holder| holder == node) {
            fragments.extend(home_files.iter().map(|file| SeededFragment {
                home,
                home_name: get_name(home),
                table: file.table.clone(),
            }));
        }
    }
    SeedRecord { node_name: get_name(node), fragments }
}

fn seed_table(
    seeder: &mut FragmentSeeder,
    FragmentFile { table, path, options }: &FragmentFile,
    interruption: &CancellationToken,
) -> Result<u64> {
    let mut reader = FileReader::open(path, &table.columns, *options)?;
    let present_columns = reader.list_column_indexes();
    if let Some(index) = (0..table.columns.len()).find(|index| !present_columns.contains(index)) {
        bail!(
            "{}: column \"{}\" of table \"{}\" is missing",
            path.display(),
            table.columns[index].name,
            table.name
        );
    }
    let batches = reader.by_ref().map(|batch| match interruption.is_cancelled() {
        true => Err(Error::new(SqlState::CANCELLED, "interrupted")),
        false => batch,
    });
    let row_count = seeder.add_table(table, batches).map_err(|error| match error.state {
        SqlState::UNIQUE_VIOLATION => error.resolve_detail(|_| true).add_context(path.display()),
        _ => error,
    })?;
    crate::commands::load::warn_of_skipped_rows(&reader);
    Ok(row_count)
}

fn is_hidden(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}

fn contains_data(path: &Path) -> Result<bool> {
    let mut entries = list_directory(path)?.into_iter();
    entries.try_fold(has_data_extension(path), |found, entry| Ok(found || contains_data(&entry)?))
}

fn has_data_extension(path: &Path) -> bool {
    path.extension().is_some_and(|extension| {
        ["parquet", "parq", "pq", "csv", "tsv"]
            .iter()
            .any(|name| extension.eq_ignore_ascii_case(name))
    })
}

/// Returns the sorted entries, or none if `path` is not a directory.
pub fn list_directory(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(Vec::new());
    }
    let entries =
        path.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<PathBuf> =
        entries.with_context(|| format!("cannot list {}", path.display()))?;
    paths.sort();
    Ok(paths)
}

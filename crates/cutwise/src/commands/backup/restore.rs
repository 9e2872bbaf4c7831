//! Restores a backup of the grid, or one of its tables or homes, through one node.
//!
//! Everything is checked before a row changes. Each fragment is then replaced in one transaction, unless it
//! already equals the backup. So the same command continues a restore that was interrupted.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cutwise_types::{quote_identifier, quote_literal};
use futures::SinkExt;
use tokio_postgres::Client;

use super::RestoreArguments;
use super::connection::{BACKGROUND_SETTINGS, run_concurrently};
use super::directory::{
    BackupDirectory, Definition, DefinitionKind, MANIFEST_SUFFIX, Manifest, Piece, RowSummary,
    StoredTable, create_encoder, remove_first_column, summarize_pieces,
};
use super::source::{NO_HOME, Schema, SourceTable, fetch_schema};
use crate::client::commit_transaction;
use crate::table_definition::CopyColumns;

/// A small fragment takes several round trips, and almost no bandwidth.
const DEFAULT_JOB_COUNT: u8 = 32;
const MAX_LISTED_NAME_COUNT: usize = 10;

/// A table of the cluster, with only the columns that the backup has.
struct Target<'a> {
    name: &'a str,
    stored: &'a StoredTable,
    table: SourceTable,
}

struct FragmentRestore<'a> {
    target: &'a Target<'a>,
    home: &'a str,
    pieces: Vec<&'a Piece>,
}

pub async fn restore_grid(arguments: &RestoreArguments) -> Result<()> {
    let directory = BackupDirectory::open_for_reading(&arguments.path);
    let (name, manifest) = select_backup(&directory, arguments)
        .with_context(|| arguments.path.display().to_string())?;
    manifest
        .tables
        .values()
        .flat_map(StoredTable::list_pieces)
        .try_for_each(|piece| directory.verify_piece(piece))?;
    // A wrong address or password is reported at once.
    drop(arguments.connection.connect().await?);
    let mut clients = arguments.transfer.create_clients(
        &arguments.connection,
        BACKGROUND_SETTINGS,
        DEFAULT_JOB_COUNT,
    );
    let mut schema = clients[0].run_work(async |client| fetch_schema(client).await).await?;
    if let Some(node) = &arguments.node {
        let mut tables = schema.tables.values();
        ensure!(
            tables.any(|table| table.homes.contains(node)),
            "no table of the cluster has a fragment on node \"{node}\""
        );
    }
    let mut present_summaries = BTreeMap::new();
    for target in find_targets(&manifest, &mut schema, arguments)? {
        let summaries = clients[0]
            .run_work(async |client| {
                target.summarize_fragments(client, arguments.node.as_deref()).await
            })
            .await?;
        let homes = Vec::from_iter(summaries.iter().filter_map(|(home, &summary)| {
            (summary != summarize_pieces(target.list_pieces(home))).then_some(home.as_str())
        }));
        ensure!(
            arguments.replace || homes.is_empty(),
            "table \"{}\" has other rows than the backup{}; pass --replace to delete them",
            target.name,
            format_homes(&homes)
        );
        present_summaries.insert(target.name, summaries);
    }
    let create_objects = async |client: &Client| {
        let statements =
            list_missing_definitions(&manifest, &fetch_schema(client).await?, arguments);
        if !statements.is_empty() {
            client.batch_execute(&format!("BEGIN; {}", statements.join("\n;\n"))).await?;
            commit_transaction(client).await?;
            println!("ran {} definitions", statements.len());
        }
        fetch_schema(client).await
    };
    let targets =
        find_targets(&manifest, &mut clients[0].run_work(create_objects).await?, arguments)?;
    let row_count = Cell::new(0);
    for target in &targets {
        let homes = target
            .table
            .homes
            .iter()
            .filter(|&home| arguments.node.as_ref().is_none_or(|node| node == home));
        let fragments =
            homes.map(|home| FragmentRestore { target, home, pieces: target.list_pieces(home) });
        let fragments = Vec::from_iter(fragments.filter(|fragment| {
            let present = present_summaries
                .get(target.name)
                .and_then(|summaries| summaries.get(fragment.home));
            present.copied().unwrap_or_default() != fragment.summarize_rows()
        }));
        let fragment_count = fragments.len();
        run_concurrently(&mut clients, fragments, async |client, fragment| {
            let result = fragment.replace_rows(client, &directory, arguments.replace).await;
            result.with_context(|| {
                format!("table \"{}\"{}", target.name, format_homes(&[fragment.home]))
            })?;
            row_count.update(|count| count + fragment.summarize_rows().row_count);
            Ok(())
        })
        .await
        .context("the restore is incomplete; the same command continues it")?;
        println!("{}: restored {fragment_count} fragments", target.name);
    }
    println!("restored {} rows of {name}", row_count.get());
    Ok(())
}

fn format_homes(homes: &[&str]) -> String {
    match homes {
        [NO_HOME] => String::new(),
        _ if homes.len() <= MAX_LISTED_NAME_COUNT => format!(" on {}", homes.join(", ")),
        _ => format!(" on {} homes, such as {}", homes.len(), homes[0]),
    }
}

/// Returns the name of the backup, and the part of it that `arguments` select.
fn select_backup(
    directory: &BackupDirectory,
    arguments: &RestoreArguments,
) -> Result<(String, Manifest)> {
    let names = directory.list_backups()?;
    let name = arguments.backup.as_ref().or(names.last()).context("it has no finished backup")?;
    let name = &name.strip_suffix(MANIFEST_SUFFIX).unwrap_or(name).to_owned();
    ensure!(names.contains(name), "it has no backup \"{name}\", but {}", names.join(", "));
    let mut manifest = directory.read_backup(name)?;
    if let Some(table) = &arguments.table {
        manifest.tables.retain(|other, _| other == table);
        ensure!(!manifest.tables.is_empty(), "the backup {name} has no table \"{table}\"");
    }
    if let Some(node) = &arguments.node {
        manifest
            .tables
            .values_mut()
            .for_each(|table| table.fragments.retain(|home, _| home == node));
    }
    Ok((name.clone(), manifest))
}

/// Takes the tables of `manifest` that exist out of `schema`. Fails if one cannot hold the backup's rows.
fn find_targets<'a>(
    manifest: &'a Manifest,
    schema: &mut Schema,
    arguments: &RestoreArguments,
) -> Result<Vec<Target<'a>>> {
    let mut targets = Vec::new();
    for (name, stored) in &manifest.tables {
        let Some(mut table) = schema.tables.remove(name) else { continue };
        let absent_homes = stored.fragments.keys().filter(|home| !table.homes.contains(home));
        let absent_homes = Vec::from_iter(absent_homes.map(String::as_str));
        ensure!(
            absent_homes.is_empty(),
            "the backup has rows of \"{name}\"{}, where the table has no fragment; add the nodes, or \
             restore each other home with --node",
            format_homes(&absent_homes)
        );
        let present_columns = std::mem::take(&mut table.columns);
        for column in &stored.columns {
            let mut columns = present_columns.iter();
            let Some(present) = columns.find(|(_, other)| {
                (&other.name, &other.data_type) == (&column.name, &column.data_type)
            }) else {
                bail!(
                    "table \"{name}\" has no column \"{}\" of type {}; drop the table, and restore it whole",
                    column.name,
                    column.data_type
                );
            };
            table.columns.push(present.clone());
        }
        if arguments.node.as_ref().is_none_or(|node| table.homes.contains(node)) {
            targets.push(Target { name, stored, table });
        }
    }
    Ok(targets)
}

/// Returns the statements that create the selected objects which `schema` lacks. Nothing that exists changes.
fn list_missing_definitions<'a>(
    manifest: &'a Manifest,
    schema: &Schema,
    arguments: &RestoreArguments,
) -> Vec<&'a str> {
    use DefinitionKind::{ForeignKey, Grant, Role, Table, View};
    // Tables and views share their names, and roles have their own.
    let get_key = |definition: &Definition| (definition.kind == Role, definition.name.clone());
    let is_object = |definition: &&Definition| matches!(definition.kind, Role | Table | View);
    let mut present_keys =
        BTreeSet::from_iter(schema.definitions.iter().filter(is_object).map(get_key));
    let (mut created_keys, mut statements) = (BTreeSet::new(), Vec::new());
    for definition in &manifest.definitions {
        let key = get_key(definition);
        let role_key = definition.role_name.clone().map(|name| (true, name));
        let mut required_keys = definition
            .dependencies
            .iter()
            .map(|name| (false, name.clone()))
            .chain(role_key.clone());
        let is_selected = match &arguments.table {
            Some(table) => definition.kind != Role && definition.name == *table,
            None => arguments.node.is_none(),
        };
        let is_missing = match definition.kind {
            Role | Table | View => !present_keys.contains(&key),
            ForeignKey | Grant => {
                created_keys.contains(&key)
                    || role_key.is_some_and(|key| created_keys.contains(&key))
            }
        };
        if is_selected && is_missing && required_keys.all(|key| present_keys.contains(&key)) {
            statements.push(definition.statement.as_str());
            if is_object(&definition) {
                present_keys.insert(key.clone());
                created_keys.insert(key);
            }
        }
    }
    statements
}

impl<'a> Target<'a> {
    fn list_pieces(&self, home: &str) -> Vec<&'a Piece> {
        let chunks = self.stored.fragments.get(home).into_iter().flat_map(BTreeMap::values);
        chunks.flat_map(|chunk| &chunk.pieces).collect()
    }

    /// Describes the present rows of each home that has some, or only those of `home`.
    async fn summarize_fragments(
        &self,
        client: &Client,
        home: Option<&str>,
    ) -> Result<BTreeMap<String, RowSummary>> {
        let mut summaries = BTreeMap::<_, RowSummary>::new();
        let homes = home.as_ref().map(std::slice::from_ref);
        for ((home, _), (summary, _)) in self.table.summarize_chunks(client, homes).await? {
            summaries.entry(home).and_modify(|total| *total = *total + summary).or_insert(summary);
        }
        Ok(summaries)
    }
}

impl FragmentRestore<'_> {
    fn summarize_rows(&self) -> RowSummary {
        summarize_pieces(self.pieces.iter().copied())
    }

    async fn replace_rows(
        &self,
        client: &Client,
        directory: &BackupDirectory,
        may_delete: bool,
    ) -> Result<()> {
        let Target { name, stored, table } = self.target;
        let (home, mut deletion) =
            (quote_literal(self.home), format!("DELETE FROM {}", quote_identifier(name)));
        if !table.is_replicated {
            deletion += &format!(" WHERE cutwise_node = {home}");
        }
        client.batch_execute(&format!("BEGIN; SET LOCAL cutwise.home = {home}")).await?;
        if client.execute(&deletion, &[]).await? > 0 && !may_delete {
            client.batch_execute("ROLLBACK").await?;
            // An earlier attempt had an unknown outcome.
            let summaries = self.target.summarize_fragments(client, Some(self.home)).await?;
            ensure!(
                summaries.get(self.home) == Some(&self.summarize_rows()),
                "it has gained rows during the restore; pass --replace to delete them"
            );
            return Ok(());
        }
        let columns = Vec::from_iter(
            stored.columns.iter().map(|column| (column.name.clone(), column.data_type.clone())),
        );
        let (copied, types) =
            (CopyColumns { table: name, columns: &columns }, stored.list_piece_types()?);
        let (encoder, mut content) = (create_encoder(&types[1..]), Vec::new());
        let mut sink = pin!(client.copy_in::<_, Bytes>(&copied.format_copy_statement()).await?);
        encoder.encode_header(None, &mut content);
        for piece in &self.pieces {
            for rows in directory.read_piece(piece, &types)? {
                let rows = remove_first_column(&rows?);
                (0..rows.row_count).for_each(|row| encoder.encode_row(&rows, row, &mut content));
                sink.send(std::mem::take(&mut content).into()).await?;
            }
        }
        encoder.encode_trailer(&mut content);
        sink.send(content.into()).await?;
        let (row_count, expected_count) = (sink.finish().await?, self.summarize_rows().row_count);
        ensure!(
            row_count == expected_count,
            "its pieces have {row_count} rows, expected {expected_count}"
        );
        copied.check_types(client).await?;
        commit_transaction(client).await
    }
}

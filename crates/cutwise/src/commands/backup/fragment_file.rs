//! The backup of one fragment in one file.
//!
//! It is one Zstandard frame with a checksum. It holds a line of JSON that describes the
//! fragment, followed by the rows as binary `COPY` data.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cutwise_disk::{create_file_beside, persist_file};
use cutwise_formats::{CopyDecoder, CopyEncoding};
use cutwise_types::{ColumnSchema, TimeZone, quote_identifier, quote_literal};
use futures::{SinkExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use super::{BackupArguments, RestoreArguments};
use crate::client::commit_transaction;
use crate::table_definition::{CopyColumns, describe_column, fetch_columns, fetch_homes};

const FORMAT_VERSION: u32 = 1;
const MAX_HEADER_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    version: u32,
    table: String,
    node: String,
    /// The name and type of each column.
    columns: Vec<(String, String)>,
}

pub async fn save_fragment(arguments: &BackupArguments, table: &str) -> Result<()> {
    let client = arguments.connection.connect_globally().await?;
    let (header, columns) =
        describe_fragment(&client, table.to_owned(), arguments.node.clone()).await?;
    let path = arguments.path.display();
    write_backup(&client, &header, columns, &arguments.path)
        .await
        .with_context(|| path.to_string())?;
    println!("saved {} on {} to {path}", header.table, header.node);
    Ok(())
}

pub async fn restore_fragment(arguments: &RestoreArguments) -> Result<()> {
    let client = arguments.connection.connect_globally().await?;
    let row_count = restore_backup(&client, arguments).await;
    println!("restored {} rows", row_count.with_context(|| arguments.path.display().to_string())?);
    Ok(())
}

async fn describe_fragment(
    client: &Client,
    table: String,
    node: Option<String>,
) -> Result<(Header, Vec<ColumnSchema>)> {
    let schemas = fetch_columns(client, &table).await?;
    let columns = schemas.iter().map(describe_column).collect();
    let query =
        "SELECT 1 FROM cutwise.tables WHERE table_name = $1 AND distribution = 'replicated'";
    ensure!(
        client.query_opt(query, &[&table]).await?.is_none(),
        "the replicated table \"{table}\" has no fragments; back it up to a directory with --only-tables"
    );
    let query = "SELECT node, is_retired AND NOT is_sealed FROM cutwise.nodes \
        WHERE node = coalesce($1::text, current_node())";
    let row = client.query_opt(query, &[&node]).await?;
    let row =
        row.with_context(|| format!("the cluster has no node \"{}\"", node.unwrap_or_default()))?;
    let (node, is_joining): (String, bool) = (row.try_get(0)?, row.try_get(1)?);
    ensure!(
        !is_joining,
        "node {node} has not finished joining, so queries may omit its seeded rows"
    );
    let homes = fetch_homes(client, &table).await?;
    ensure!(
        homes.contains(&node),
        "table \"{table}\" has no fragment on node {node}; it is pinned to {}",
        homes.join(", ")
    );
    Ok((Header { version: FORMAT_VERSION, table, node, columns }, schemas))
}

/// Creates the file only if the decoder of a restore accepts every row.
async fn write_backup(
    client: &Client,
    header: &Header,
    mut columns: Vec<ColumnSchema>,
    path: &Path,
) -> Result<()> {
    let path = &fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
    ensure!(
        path.symlink_metadata().ok().is_none_or(|metadata| metadata.is_file()),
        "it exists, but is not a regular file"
    );
    check_replacement(client, &header.node, path).await?;
    let mut encoder =
        zstd::Encoder::new(create_file_beside(path)?, zstd::DEFAULT_COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    writeln!(encoder, "{}", serde_json::to_string(header)?)?;
    let copied = CopyColumns { table: &header.table, columns: &header.columns };
    let statement = format!(
        "COPY (SELECT {} FROM {} WHERE cutwise_node = {}) TO STDOUT (FORMAT binary)",
        copied.format_column_list(),
        quote_identifier(&header.table),
        quote_literal(&header.node)
    );
    match client.batch_execute("SET cutwise.max_query_time = 0").await {
        // The role's own limit then applies.
        Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {}
        result => result?,
    }
    // Constraints belong to the table that the backup is restored into.
    columns.iter_mut().for_each(|column| column.is_nullable = true);
    let mut decoder = CopyDecoder::new(CopyEncoding::Binary, false, columns, TimeZone::UTC);
    let mut chunks = pin!(client.copy_out(&statement).await?);
    while let Some(chunk) = chunks.try_next().await? {
        decoder.decode_chunk(&chunk, false).context("the backup could not be restored")?;
        encoder.write_all(&chunk)?;
    }
    copied.check_types(client).await?;
    check_replacement(client, &header.node, path).await?;
    Ok(persist_file(encoder.finish()?, path)?)
}

/// Fails if an earlier backup at `path` may have rows that a forced recovery has lost on `node`.
async fn check_replacement(client: &Client, node: &str, path: &Path) -> Result<()> {
    let query = "SELECT 1 FROM cutwise.nodes WHERE node = $1 AND may_lack_writes";
    ensure!(
        !path.exists() || client.query_opt(query, &[&node]).await?.is_none(),
        "the rows of node {node} may lack acknowledged writes, which the existing file may have; \
         choose another file name"
    );
    Ok(())
}

/// Runs in one transaction, which commits only after the checksum has been verified.
async fn restore_backup(client: &Client, arguments: &RestoreArguments) -> Result<u64> {
    let mut reader = BufReader::new(zstd::Decoder::new(File::open(&arguments.path)?)?);
    let saved = read_header(&mut reader).context("not a cutwise backup")?;
    ensure!(saved.version == FORMAT_VERSION, "backup format {} is not supported", saved.version);
    let (target, _) = describe_fragment(
        client,
        arguments.table.clone().unwrap_or(saved.table.clone()),
        arguments.node.clone(),
    )
    .await?;
    let copied = CopyColumns { table: &target.table, columns: &saved.columns };
    copied.check_types(client).await?;
    let table = quote_identifier(&target.table);
    let home = quote_literal(&target.node);
    client.batch_execute(&format!("BEGIN; SET LOCAL cutwise.home = {home}")).await?;
    if !arguments.append {
        ensure!(
            saved.node == target.node,
            "the backup is of node {}, not {}; connect to that node, or pass --node or --append",
            saved.node,
            target.node
        );
        client.batch_execute(&format!("DELETE FROM {table} WHERE cutwise_node = {home}")).await?;
    }
    let mut sink = pin!(client.copy_in(&copied.format_copy_statement()).await?);
    while let chunk @ [_, ..] = reader.fill_buf()? {
        let chunk = Bytes::copy_from_slice(chunk);
        reader.consume(chunk.len());
        sink.feed(chunk).await?;
    }
    let row_count = sink.finish().await?;
    copied.check_types(client).await?;
    commit_transaction(client).await?;
    Ok(row_count)
}

fn read_header(reader: &mut impl BufRead) -> Result<Header> {
    let mut line = String::new();
    reader.take(MAX_HEADER_BYTES).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

//! Splits the rows of a file by their column `cutwise_node`, and loads each home's in one
//! transaction. The whole file is read first, so an invalid row leaves every home unchanged.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cutwise_formats::CopyEncoder;
use cutwise_types::Batch;
use futures::{SinkExt, StreamExt, stream};
use tokio_postgres::Client;

use crate::client::{ConnectionArguments, UnknownOutcome, commit_transaction, format_error};
use crate::table_definition::{CopyColumns, fetch_homes};

/// The rows of a home move to the temporary file in chunks of this size.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_CONNECTION_COUNT: usize = 16;

pub struct SplitRows {
    encoder: CopyEncoder,
    /// Has an entry for each home of the table.
    homes: BTreeMap<String, HomeRows>,
    temporary_file: File,
    row_count: u64,
}

/// `COPY` data without its header and trailer.
#[derive(Default)]
struct HomeRows {
    /// The offset and length of each chunk in the temporary file.
    chunks: Vec<(u64, usize)>,
    /// The data after `chunks`.
    buffer: Vec<u8>,
}

impl SplitRows {
    pub async fn new(client: &Client, table: &str, encoder: CopyEncoder) -> Result<Self> {
        let homes = fetch_homes(client, table).await?;
        let homes = homes.into_iter().map(|name| (name, HomeRows::default())).collect();
        let temporary_file = tempfile::tempfile().context("cannot create a temporary file")?;
        Ok(Self { encoder, homes, temporary_file, row_count: 0 })
    }

    pub fn add_batch(&mut self, batch: &Batch, home_index: usize) -> Result<()> {
        for (row, name) in batch.columns[home_index].iter().enumerate() {
            self.row_count += 1;
            let name = name.as_text().unwrap_or_default();
            let home = self.homes.get_mut(name).with_context(|| {
                format!(
                    "row {}: cutwise_node is \"{name}\", which is no home of the table",
                    self.row_count
                )
            })?;
            self.encoder.encode_row(batch, row, &mut home.buffer);
            if home.buffer.len() >= CHUNK_BYTES {
                home.chunks.push((self.temporary_file.stream_position()?, home.buffer.len()));
                self.temporary_file
                    .write_all(&home.buffer)
                    .context("cannot write a file in TMPDIR")?;
                home.buffer.clear();
            }
        }
        Ok(())
    }

    /// Discards the rows of every home that is not in `names`.
    pub fn select_homes(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            ensure!(
                self.homes.contains_key(name),
                "--only-nodes names \"{name}\", which is no home of the table"
            );
        }
        self.homes.retain(|name, _| names.contains(name));
        Ok(())
    }

    /// Runs a `COPY` of `columns` for each home that has rows. A failure does not stop the others.
    /// Prints each commit and outcome at once, so that the output of an interrupted load is complete.
    pub async fn copy_to_homes(
        &self,
        connection: &ConnectionArguments,
        columns: &CopyColumns<'_>,
        path: &Path,
    ) -> Result<u64> {
        let homes = self
            .homes
            .iter()
            .filter(|(_, rows)| !rows.chunks.is_empty() || !rows.buffer.is_empty());
        let copies = stream::iter(homes).map(async |(name, rows): (&String, &HomeRows)| {
            let label = format!("{}: node {name}", path.display());
            let outcome = self.copy_rows(connection, columns, rows, &label).await;
            match &outcome {
                Ok(row_count) => println!("{label}: loaded {row_count} rows"),
                Err(error) if error.is::<UnknownOutcome>() => {
                    println!("{label}: {}", format_error(error))
                }
                Err(error) => println!("{label}: failed: {}", format_error(error)),
            }
            (name.clone(), outcome)
        });
        let outcomes = copies.buffer_unordered(MAX_CONNECTION_COUNT).collect().await;
        sum_outcomes(outcomes).with_context(|| path.display().to_string())
    }

    async fn copy_rows(
        &self,
        connection: &ConnectionArguments,
        columns: &CopyColumns<'_>,
        rows: &HomeRows,
        label: &str,
    ) -> Result<u64> {
        let client = connection.connect_globally().await?;
        client.batch_execute("BEGIN").await?;
        let mut sink = pin!(client.copy_in::<_, Bytes>(&columns.format_copy_statement()).await?);
        let mut data = Vec::new();
        self.encoder.encode_header(None, &mut data);
        sink.send(data.into()).await?;
        for &(offset, length) in &rows.chunks {
            let mut chunk = vec![0; length];
            self.temporary_file.read_exact_at(&mut chunk, offset)?;
            sink.send(chunk.into()).await?;
        }
        let mut data = rows.buffer.clone();
        self.encoder.encode_trailer(&mut data);
        sink.send(data.into()).await?;
        let row_count = sink.finish().await?;
        columns.check_types(&client).await?;
        eprintln!("{label}: committing");
        commit_transaction(&client).await?;
        Ok(row_count)
    }
}

/// Returns the number of loaded rows, or an error unless every home committed.
fn sum_outcomes(outcomes: BTreeMap<String, Result<u64>>) -> Result<u64> {
    let (mut total_count, mut failed_names, mut unknown_names) = (0, Vec::new(), Vec::new());
    for (name, outcome) in outcomes {
        match outcome {
            Ok(row_count) => total_count += row_count,
            Err(error) if error.is::<UnknownOutcome>() => unknown_names.push(name),
            Err(_) => failed_names.push(name),
        }
    }
    let mut advice = String::new();
    if !unknown_names.is_empty() {
        let names = unknown_names.join(",");
        advice +=
            &format!("; the outcome on {names} is unknown, so check whether the rows arrived");
    }
    if !failed_names.is_empty() {
        advice +=
            &format!("; to load the failed homes, pass --only-nodes {}", failed_names.join(","));
    }
    ensure!(advice.is_empty(), "loaded {total_count} rows{advice}");
    Ok(total_count)
}

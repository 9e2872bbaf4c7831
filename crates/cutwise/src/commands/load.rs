//! `cutwise load`: loads each file with one `COPY`, so a file is loaded completely or not at all.
//! A file with the column `cutwise_node` gets one `COPY` for each home.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cutwise_formats::{CopyEncoder, CopyEncoding, FileOptions, FileReader};
use cutwise_sql::{HOME_COLUMN_NAME, create_home_column};
use cutwise_types::{ColumnSchema, TimeZone};
use futures::SinkExt;
use indicatif::{ProgressBar, ProgressStyle};
use tokio_postgres::Client;

use crate::client::{ConnectionArguments, commit_transaction};
use crate::file_arguments::FileArguments;
use crate::process::run_async;
use crate::split_load::SplitRows;
use crate::table_definition::{CopyColumns, describe_column, fetch_columns};

const MESSAGE_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The table to add the rows to.
    #[arg(long, value_name = "NAME")]
    table: String,
    #[command(flatten)]
    file_options: FileArguments,
    /// Of a single FILE, load only the rows whose column cutwise_node is one of these, separated by commas.
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    only_nodes: Option<Vec<String>>,
    /// CSV, Parquet, BIF or UAI files, or dataset directories. Loading stops at the first one that fails.
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    ensure!(
        arguments.only_nodes.is_none() || arguments.files.len() == 1,
        "--only-nodes takes only the file that failed; load the files after it without that option"
    );
    let options =
        FileOptions { named_column: Some(HOME_COLUMN_NAME), ..arguments.file_options.to_options() };
    run_async(async {
        let client = arguments.connection.connect_globally().await?;
        for path in &arguments.files {
            let mut columns = fetch_columns(&client, &arguments.table).await?;
            columns.push(create_home_column());
            let start_time = Instant::now();
            let reader = FileReader::open(path, &columns, options)?;
            let row_count = copy_file(&client, &arguments, &columns, path, reader).await?;
            println!(
                "{}: loaded {row_count} rows in {:.2} s",
                path.display(),
                start_time.elapsed().as_secs_f64()
            );
        }
        Ok(())
    })
}

async fn copy_file(
    client: &Client,
    arguments: &Arguments,
    columns: &[ColumnSchema],
    path: &Path,
    mut reader: FileReader,
) -> Result<u64> {
    let indexes = reader.list_column_indexes();
    let is_home_column = |index: &usize| columns[*index].name == HOME_COLUMN_NAME;
    for index in
        (0..columns.len()).filter(|index| !indexes.contains(index) && !is_home_column(index))
    {
        eprintln!(
            "warning: {} has no column \"{}\", which gets its default",
            path.display(),
            columns[index].name
        );
    }
    let copied: Vec<_> = indexes.iter().map(|&index| describe_column(&columns[index])).collect();
    let copied = CopyColumns { table: &arguments.table, columns: &copied };
    let encoder = CopyEncoder::new(
        CopyEncoding::Binary,
        indexes.iter().map(|&index| columns[index].data_type.clone()),
        TimeZone::UTC,
    );
    let progress = create_progress_bar(path)?;
    if let Some(home_index) = indexes.iter().position(is_home_column) {
        let mut rows = SplitRows::new(client, &arguments.table, encoder).await?;
        while let Some(batch) = reader.next().transpose()? {
            rows.add_batch(&batch, home_index).with_context(|| path.display().to_string())?;
            progress.set_position((100.0 * reader.get_progress()) as u64);
        }
        warn_of_skipped_rows(&reader);
        if let Some(names) = &arguments.only_nodes {
            rows.select_homes(names)?;
        }
        progress.finish_and_clear();
        return rows.copy_to_homes(&arguments.connection, &copied, path).await;
    }
    ensure!(
        arguments.only_nodes.is_none(),
        "{}: --only-nodes needs the column cutwise_node",
        path.display()
    );
    client.batch_execute("BEGIN").await?;
    let mut sink = pin!(client.copy_in::<_, Bytes>(&copied.format_copy_statement()).await?);
    let mut data = Vec::new();
    encoder.encode_header(None, &mut data);
    while let Some(batch) = reader.next().transpose()? {
        for row in 0..batch.row_count {
            encoder.encode_row(&batch, row, &mut data);
            if data.len() >= MESSAGE_BYTES {
                sink.send(std::mem::take(&mut data).into()).await?;
            }
        }
        progress.set_position((100.0 * reader.get_progress()) as u64);
    }
    warn_of_skipped_rows(&reader);
    encoder.encode_trailer(&mut data);
    sink.send(data.into()).await?;
    progress.set_message("replicating");
    let row_count = sink.finish().await.with_context(|| path.display().to_string())?;
    copied.check_types(client).await.with_context(|| path.display().to_string())?;
    commit_transaction(client).await.with_context(|| path.display().to_string())?;
    Ok(row_count)
}

pub fn warn_of_skipped_rows(reader: &FileReader) {
    reader.list_warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
}

fn create_progress_bar(path: &Path) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{prefix} {wide_bar} {pos:>3}% {elapsed} {msg}")?;
    let progress = ProgressBar::new(100).with_style(style).with_prefix(path.display().to_string());
    progress.enable_steady_tick(Duration::from_millis(200));
    Ok(progress)
}

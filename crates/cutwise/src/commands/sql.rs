//! `cutwise sql`: runs statements and prints their results.

use std::io::{BufWriter, IsTerminal, Write};
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Result, ensure};
use cutwise_sql::{ParsedStatement, Statement};
use futures::TryStreamExt;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::client::{ConnectionArguments, classify_commit_error};
use crate::export_progress::print_progress;
use crate::files::read_text_file;
use crate::output::{OutputFormat, RowPrinter};
use crate::process::run_async;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The format of rows.
    #[arg(long, value_enum, default_value_t = OutputFormat::Table)]
    format: OutputFormat,
    /// Print the progress of an export to standard error [default: if that is a terminal].
    #[arg(long)]
    progress: bool,
    /// Read the statements from a file.
    #[arg(long, short, conflicts_with = "statements")]
    file: Option<PathBuf>,
    /// Statements separated by semicolons. They form one transaction [default: standard input].
    statements: Option<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let text = match (arguments.statements, arguments.file) {
        (Some(text), _) => text,
        (None, Some(path)) => read_text_file(&path)?,
        (None, None) => std::io::read_to_string(std::io::stdin())?,
    };
    // The node runs no part of a text that does not parse, and reports the error.
    let statements = cutwise_sql::parse(&text).unwrap_or_default();
    ensure!(
        !statements.iter().any(ParsedStatement::is_copy),
        "cutwise sql does not support COPY, so no statement was run; use a SELECT with --format csv, cutwise load, or psql"
    );
    ensure!(
        !has_uncommitted_write(&statements),
        "the last BEGIN has no COMMIT or ROLLBACK, so its changes would be discarded; no statement was run"
    );
    let may_write = !statements.iter().all(ParsedStatement::is_query);
    run_async(async {
        let client = arguments.connection.connect().await?;
        if arguments.progress || std::io::stderr().is_terminal() {
            let process_id = client.query_one("SELECT pg_backend_pid()", &[]).await?.get(0);
            tokio::spawn(async move {
                if let Err(error) = print_progress(&arguments.connection, process_id).await {
                    eprintln!("cannot read the progress: {error:#}");
                }
            });
        }
        let result = print_results(&client, &text, arguments.format).await;
        result.map_err(|error| if may_write { classify_commit_error(error) } else { error })
    })
}

/// Whether `statements` end inside a transaction block that may have changed something.
fn has_uncommitted_write(statements: &[ParsedStatement]) -> bool {
    use Statement::{Begin, Commit, Rollback, Set, SetSnapshot, SetTransaction, Show};
    let (mut is_in_block, mut may_have_written) = (false, false);
    for statement in statements {
        match statement.get_command() {
            Some(Begin(_)) => is_in_block = true,
            Some(Commit | Rollback) => (is_in_block, may_have_written) = (false, false),
            Some(Set { .. } | SetSnapshot(_) | SetTransaction { .. } | Show(_)) => {}
            _ => may_have_written |= !statement.is_query(),
        }
    }
    is_in_block && may_have_written
}

pub async fn print_results(client: &Client, text: &str, format: OutputFormat) -> Result<()> {
    // The client library reports types only for a prepared, and so single, statement.
    let mut types: Vec<Type> = Vec::new();
    if format != OutputFormat::Table
        && let Ok(statement) = client.prepare(text).await
    {
        types.extend(statement.columns().iter().map(|column| column.type_().clone()));
    }
    let mut messages = pin!(client.simple_query_raw(text).await?);
    let mut printer = None;
    while let Some(message) = messages.try_next().await? {
        match (message, &mut printer) {
            (SimpleQueryMessage::RowDescription(columns), _) => {
                let names = columns.iter().map(|column| column.name().to_owned()).collect();
                let output = BufWriter::with_capacity(64 << 10, std::io::stdout());
                printer = Some(RowPrinter::start(names, types.clone(), format, output)?);
            }
            (SimpleQueryMessage::Row(row), Some(printer)) => printer.print_row(
                (0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect(),
            )?,
            (SimpleQueryMessage::CommandComplete(row_count), printer) => match printer.take() {
                Some(printer) => printer.finish()?,
                None if format == OutputFormat::Table => {
                    writeln!(std::io::stdout(), "OK, {row_count} rows affected")?
                }
                None => {}
            },
            _ => {}
        }
    }
    Ok(())
}

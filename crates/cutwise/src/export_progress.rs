//! Prints the progress of an export, which a second connection reads from `cutwise.queries`.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::client::ConnectionArguments;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_QUERY: &str = "SELECT received_rows, expected_rows, received_bytes \
     FROM cutwise.queries WHERE pid = $1 AND is_running AND is_export";

/// Prints to standard error while the session `process_id` runs an export. Returns only an error.
pub async fn print_progress(connection: &ConnectionArguments, process_id: i32) -> Result<()> {
    let start_time = Instant::now();
    sleep(POLL_INTERVAL).await;
    let (client, is_terminal) = (connection.connect().await?, std::io::stderr().is_terminal());
    let mut has_printed = false;
    loop {
        if let Some(row) = client.query_opt(PROGRESS_QUERY, &[&process_id]).await? {
            let line = format_progress(row.get(0), row.get(1), row.get(2), start_time.elapsed());
            // On a terminal, the line replaces the previous one.
            eprintln!("{}{line}", if is_terminal && has_printed { "\x1b[A\x1b[2K" } else { "" });
            has_printed = true;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn format_progress(
    row_count: i64,
    expected_count: Option<i64>,
    byte_count: i64,
    elapsed_time: Duration,
) -> String {
    let rows = match expected_count {
        None => "the senders are preparing their rows".to_owned(),
        Some(count) if count == row_count => format!("preparing the result from {count} rows"),
        Some(count) => format!("{row_count} of {count} rows ({}%)", 100 * row_count / count),
    };
    format!("export: {rows}; {:.1} MB in {} s", byte_count as f64 / 1e6, elapsed_time.as_secs())
}

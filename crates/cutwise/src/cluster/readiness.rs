//! Waits until a starting cluster can answer grid-wide queries at full speed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Manifest, ManifestNode};
use crate::client::{connect, format_error};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(300);
const ANALYZE_TIMEOUT: &str = "120s";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_PROBE_COUNT: usize = 16;

pub async fn wait_until_ready(manifest: &Manifest) -> Result<()> {
    let deadline = Instant::now() + STARTUP_TIMEOUT;
    stream::iter(&manifest.nodes)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_PROBE_COUNT, |node| wait_for_node(node, deadline))
        .await?;
    // Statistics and indexes are derived data: without them, the first queries are only slower.
    let client = connect(&manifest.nodes[manifest.nodes.len() / 2].dsn).await?;
    if let Err(error) =
        client.batch_execute(&format!("SET statement_timeout = '{ANALYZE_TIMEOUT}'; ANALYZE")).await
    {
        eprintln!("warning: ANALYZE failed: {}", format_error(&error.into()));
    }
    Ok(())
}

async fn wait_for_node(node: &ManifestNode, deadline: Instant) -> Result<()> {
    let start_time = Instant::now();
    loop {
        let result = timeout_at(deadline, probe_node(&node.dsn))
            .await
            .context("it does not answer")
            .flatten();
        let delay = POLL_INTERVAL.max(start_time.elapsed() / 8);
        if result.is_ok() || Instant::now() + delay >= deadline {
            return result.with_context(|| {
                format!("node {} is not ready after {STARTUP_TIMEOUT:?}", node.id)
            });
        }
        sleep(delay).await;
    }
}

async fn probe_node(dsn: &str) -> Result<()> {
    let rows = connect(dsn)
        .await?
        .query_typed("SELECT node FROM cutwise.nodes WHERE NOT is_readable LIMIT 5", &[])
        .await?;
    let names: Vec<&str> = rows.iter().map(|row| row.get(0)).collect();
    ensure!(names.is_empty(), "it cannot read from {}", names.join(", "));
    Ok(())
}

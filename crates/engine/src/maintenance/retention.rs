//! Deletes the expired rows of this node's fragments, as ordinary replicated writes.
//!
//! A deletion cannot be undone, so it relies neither on this node's clock nor on its catalog. A row
//! is deleted only if it had expired at a time that other nodes' clocks have reached, under a
//! retention that the voters confirm after that time. Otherwise expiry waits.

use std::time::Duration;

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_cluster::{
    ExpiryClock, MICROSECONDS_PER_MINUTE, SteadyClock, read_peer_time, warn_of_late_expiry,
};
use cutwise_sql::{Modification, Statement};
use cutwise_types::{
    DataType, Error, Result, Retention, SqlState, TableSchema, Value, format_value,
    quote_identifier,
};

use crate::snapshots::{expire_restore_points, needs_restore_point_expiry};
use crate::{Node, Session};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// A transaction needs 16 bytes for each deleted row, so a batch takes 1/16 of the memory limit.
const MEMORY_BYTES_PER_BATCH_ROW: usize = 256;

pub async fn expire_rows_periodically(node: Node, clock: ExpiryClock) {
    let mut steady_clock = SteadyClock::default();
    // The first reading precedes the first write. The loop logs its error.
    let _ = steady_clock.read_time(&node, None).await;
    node.catalog.wait_until_synchronized().await;
    // The offset keeps the nodes from all scanning at the same instant.
    tokio::time::sleep(EXPIRY_INTERVAL * (node.config.seed % 1000) as u32 / 1000).await;
    loop {
        let catalog = node.catalog.get_snapshot();
        let has_retention = catalog.tables.values().any(|table| table.retention.is_some());
        let has_expired_points = needs_restore_point_expiry(&node, &catalog);
        let needs_peers = catalog.topology.contains(node.get_id())
            && (has_retention || has_expired_points || steady_clock.needs_comparison(&node));
        let peer_time =
            if needs_peers { read_peer_time(&node, &catalog).await.map(Some) } else { Ok(None) };
        let max_time = steady_clock.read_time(&node, peer_time.clone().unwrap_or(None)).await;
        let max_time = peer_time.and(max_time);
        if has_retention && let Ok(max_time) = max_time {
            warn_of_late_expiry(&node, max_time);
        }
        if has_expired_points
            && let Err(error) =
                expire_restore_points(&node, &clock, max_time.clone(), &catalog).await
        {
            tracing::warn!(%error, "the expiry of restore points is postponed");
        }
        for table in catalog.tables.values() {
            if let Some(retention) = &table.retention
                && catalog.list_homes(table).contains(node.get_id())
                && let Err(error) =
                    expire_rows(&node, &clock, max_time.clone(), &catalog, table, retention).await
            {
                tracing::warn!(table = table.name, %error, "row expiry is postponed");
            }
        }
        tokio::time::sleep(EXPIRY_INTERVAL).await;
    }
}

/// Whether version 0.1.0 may have derived `retention` from a count of days or months that had no
/// unit, which it read as seconds.
pub fn may_lack_unit(Retention { period, .. }: &Retention) -> bool {
    let is_short = period.microseconds < 60 * MICROSECONDS_PER_MINUTE;
    (period.months, period.days) == (0, 0)
        && (is_short || period.microseconds % MICROSECONDS_PER_MINUTE != 0)
}

async fn expire_rows(
    node: &Node,
    clock: &ExpiryClock,
    max_time: Result<i64>,
    catalog: &CatalogSnapshot,
    table: &TableSchema,
    retention: &Retention,
) -> Result<()> {
    let period = format_value(&Value::Interval(retention.period), &DataType::Interval);
    let initial_table = node.config.genesis.get_table_by_id(table.id);
    let initial_period = initial_table.and_then(|table| Some(table.retention.as_ref()?.period));
    if may_lack_unit(retention)
        && !catalog.confirmed_retentions.contains(&table.id)
        && initial_period != Some(retention.period)
    {
        return Err(Error::invalid_parameter(format!(
            "retention {period} may have been given without a unit; set it again with ALTER TABLE"
        )));
    }
    let deletion = format!(
        "DELETE FROM {} WHERE cutwise_node = current_node() AND {} < now() - INTERVAL '{period}'",
        quote_identifier(&table.name),
        quote_identifier(&table.columns[retention.column].name),
    );
    let time = max_time?.min(clock.read_agreed_time(node, catalog).await?);
    let max_row_count = (node.config.memory_limit_bytes / MEMORY_BYTES_PER_BATCH_ROW) as u64;
    let (mut is_confirmed, mut is_retry) = (false, false);
    loop {
        let mut session = begin_expiry(node, table, time).await?;
        let tag = delete_batch(&mut session, &deletion, max_row_count, is_retry).await?;
        if tag == "DELETE 0" {
            return Ok(());
        }
        // The voters confirm the retention for `time` once, so a retry holds its lock without them.
        if !std::mem::replace(&mut is_confirmed, true) {
            node.catalog.refresh().await?;
        }
        let _guard = node.table_locks.try_lock_for_expiry(table.id)?;
        let current = node.catalog.get_snapshot();
        if current.iterate_distributed_writes().any(|(_, write)| write.tables.contains(&table.id)) {
            return Err(Error::new(
                SqlState::UNAVAILABLE,
                "a write to several homes is in progress",
            ));
        }
        is_retry = match session.run_sql("COMMIT").await {
            Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && !is_retry => true,
            Ok(_) if tag == format!("DELETE {max_row_count}") => false,
            result => return result.map(drop),
        };
    }
}

/// Runs `deletion` on at most `max_row_count` rows, and returns its tag.
async fn delete_batch(
    session: &mut Session,
    deletion: &str,
    max_row_count: u64,
    is_retry: bool,
) -> Result<String> {
    let commands = session.parse_commands(deletion.to_owned()).await?;
    let statement = session.bind_command(&commands[0], &[]).await?;
    if is_retry {
        let locks = session.node.table_locks.lock_for_retry(&statement).await;
        session.transaction.retry_locks = Some(locks);
    }
    let Statement::Delete(modification) = statement else { unreachable!("the text is a DELETE") };
    let (input, limit) = (Box::new(modification.plan), Some(max_row_count));
    let plan = Plan::Sort { input, keys: Vec::new(), offset: 0, limit };
    Ok(session.execute_modification(Modification { plan, ..modification }, false).await?.tag)
}

/// Begins a transaction in which `now()` is `time`, and which commits only if `table` is unchanged.
async fn begin_expiry(node: &Node, table: &TableSchema, time: i64) -> Result<Session> {
    let mut session = Session::new(node.clone(), None);
    session.run_sql("BEGIN").await?;
    session.transaction.start_time = Some(time);
    session.transaction.expected_definition = Some(table.clone().into());
    Ok(session)
}

//! Adds one home's rows of a statement that writes to several homes to its transaction.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cutwise_query::RowLocation;
use cutwise_runtime::{decode_message, encode_message};
use cutwise_sql::{OnConflict, Returning};
use cutwise_transport::{Class, Service};
use cutwise_types::{Batch, Error, Result, SqlState, TableId, TableSchema};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::channel::Outage;
use super::forwarding::decode_rows;
use super::protocol::Request;
use super::replacements::Replacement;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::writes::dml::{iter_row_ids, project_returning};
use crate::{Node, Session};

const CONCURRENT_FETCH_COUNT: usize = 4;
/// A call ends early when its path fails, so this only bounds the wait for a lost reply.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);

/// Determines the columns of the rows.
#[derive(Clone, Serialize, Deserialize)]
pub enum ChangeKind {
    /// Each column of the table.
    Insert(Option<OnConflict>),
    /// As `Insert`, but no later statement needs to read the rows.
    Copy,
    /// Those of a [`Modification`](cutwise_sql::Modification).
    Update,
    Delete,
    /// A row id, and the index of its table.
    Truncate,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum RowBlocks {
    Inline(Bytes),
    Retained(RowLocation),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct HomeChange {
    pub kind: ChangeKind,
    /// Each with the hash of the definition that the statement was bound with. Only `Truncate` has several.
    pub tables: Vec<(TableId, u64)>,
    pub returning: Option<Returning>,
    pub rows: Vec<RowBlocks>,
    /// The fragments, on any home, of which the statement deletes all rows.
    pub replacements: Vec<Replacement>,
    /// Whether the transaction's next step is its `Prepare`.
    pub is_staged: bool,
}

#[derive(Default)]
pub struct ChangeOutput {
    pub row_count: u64,
    /// The values of `returning`.
    pub rows: Option<Batch>,
}

pub fn hash_definition(table: &TableSchema) -> u64 {
    xxh3_64(&encode_message(&(&table.name, &table.columns, &table.primary_key)))
}

/// Fails with 40001 if the rows have expired, or their host has restarted.
async fn fetch_block(
    node: &Node,
    RowLocation { host, id, .. }: RowLocation,
    index: u32,
    timeout: Duration,
) -> Result<Bytes> {
    let home = node.get_id();
    let create_error = |cause: &str| {
        let name = node.mesh.get_topology().get_name(host).to_owned();
        let message = format!("cannot fetch the statement's rows from node {name}: {cause}");
        Error::new(SqlState::SERIALIZATION_FAILURE, message)
    };
    let block = if host == home {
        node.executor.get_retained_outputs().read_block(id, home, index)
    } else {
        let (request, mut outage) =
            (encode_message(&Request::ReadRows { id, home, index }), Outage::new(timeout));
        loop {
            let class = node.create_query_class();
            let service = Service::ROUTED_WRITES;
            match node.mesh.call(host, service, class, request.clone(), FETCH_TIMEOUT).await {
                Ok(reply) => break decode_message(&reply)?,
                Err(error) => outage
                    .wait_for_retry(error)
                    .await
                    .map_err(|error| create_error(&error.message))?,
            }
        }
    };
    block.ok_or_else(|| create_error("it no longer has them"))
}

impl Session {
    pub(crate) async fn apply_change(&mut self, change: HomeChange) -> Result<ChangeOutput> {
        let HomeChange { kind, tables, returning, rows, replacements, is_staged } = change;
        let catalog = self.get_catalog();
        let find_table = |&(id, hash): &(TableId, u64)| {
            let table = catalog.get_table_by_id(id).filter(|table| hash_definition(table) == hash);
            let message = "a table changed during the statement";
            table.cloned().ok_or_else(|| Error::new(SqlState::SERIALIZATION_FAILURE, message))
        };
        let tables = tables.iter().map(find_table).collect::<Result<Vec<_>>>()?;
        let (blocks, _reservation) = self.fetch_blocks(rows).await?;
        if matches!(kind, ChangeKind::Update | ChangeKind::Delete | ChangeKind::Truncate) {
            self.suspend_expiry(&tables).await;
        }
        for replacement in replacements {
            let table = tables.iter().find(|table| table.id == replacement.table);
            if let Some(table) = table.filter(|_| replacement.home == self.node.get_id()) {
                self.delete_rows(table, Some(replacement.get_count(&self.node)), |_| {}).await?;
            }
        }
        let mut output = ChangeOutput::default();
        // All deletions come first, because a new row may have the key of any old one.
        if !matches!(kind, ChangeKind::Insert(_) | ChangeKind::Copy) {
            for block in &blocks {
                let rows = decode_rows(block.clone()).await?;
                output.row_count += rows.row_count as u64;
                self.delete_listed_rows(&tables, rows).await?;
            }
        }
        if returning.is_some() || !matches!(kind, ChangeKind::Delete | ChangeKind::Truncate) {
            output = self.write_blocks(&tables[0], kind, blocks, returning).await?;
        }
        if is_staged {
            self.stage_home_writes().await?;
        }
        Ok(output)
    }

    async fn fetch_blocks(
        &mut self,
        sources: Vec<RowBlocks>,
    ) -> Result<(Vec<Bytes>, cutwise_runtime::Reservation)> {
        let (node, timeout) = (&self.node, self.get_settings().get_duration(UNAVAILABLE_TIMEOUT));
        let (mut blocks, mut locations) = (Vec::new(), Vec::new());
        for source in sources {
            match source {
                RowBlocks::Inline(block) => blocks.push(block),
                RowBlocks::Retained(location) => locations.push(location),
            }
        }
        let mut requests = Vec::new();
        for &location in &locations {
            requests.extend((0..location.block_count).map(|index| (location, index)));
        }
        let mut replies = stream::iter(requests)
            .map(|(location, index)| fetch_block(node, location, index, timeout))
            .buffered(CONCURRENT_FETCH_COUNT.max(locations.len()));
        let (mut reservation, mut byte_count) = (node.resources.memory.create_reservation(), 0);
        while let Some(block) = replies.try_next().await? {
            byte_count += block.len();
            reservation.resize(byte_count)?;
            blocks.push(block);
        }
        for RowLocation { host, id, .. } in locations {
            let home = node.get_id();
            if host == home {
                node.executor.get_retained_outputs().release_rows(id, home);
            } else {
                // If the request is lost, the rows expire.
                let request = encode_message(&Request::ReleaseRows { id, home });
                node.mesh.send(host, Service::ROUTED_WRITES, Class::Write, request).ok();
            }
        }
        Ok((blocks, reservation))
    }

    /// Expiry on any one of hundreds of homes would otherwise fail the statement.
    async fn suspend_expiry(&mut self, tables: &[Arc<TableSchema>]) {
        for table in tables.iter().filter(|table| table.retention.is_some()) {
            if self.statement.is_whole_transaction {
                let guard = self.node.table_locks.suspend_expiry(table.id).await;
                self.transaction.expiry_guards.insert(table.id, guard);
            }
        }
    }

    async fn delete_listed_rows(&mut self, tables: &[Arc<TableSchema>], rows: Batch) -> Result<()> {
        for (index, table) in (0..).zip(tables) {
            let mut row_ids = rows.columns[0].clone();
            if tables.len() > 1 {
                let indexes = rows.columns[1].iter();
                let mask = Vec::from_iter(indexes.map(|other| other.as_integer() == Some(index)));
                row_ids = Arc::new(row_ids.filter(&mask));
            }
            // This node need not be a home of each table.
            if !row_ids.is_empty() {
                self.delete_rows(table, None, move |writes| {
                    writes.delete_rows(iter_row_ids(&row_ids))
                })
                .await?;
            }
        }
        Ok(())
    }

    /// Inserts the new rows of `blocks`, and evaluates `returning`.
    async fn write_blocks(
        &mut self,
        table: &Arc<TableSchema>,
        kind: ChangeKind,
        blocks: Vec<Bytes>,
        returning: Option<Returning>,
    ) -> Result<ChangeOutput> {
        let home_name = self.node.get_name();
        let (mut row_count, mut results) = (0, Vec::new());
        let mut reservation = self.node.resources.memory.create_reservation();
        // `ON CONFLICT` must notice a key that the statement has twice.
        let group_size = if matches!(kind, ChangeKind::Insert(Some(_))) { usize::MAX } else { 1 };
        for group in blocks.chunks(group_size) {
            let mut batches = Vec::new();
            for block in group {
                batches.push(decode_rows(block.clone()).await?);
                reservation
                    .resize(batches.iter().chain(&results).map(Batch::estimate_bytes).sum())?;
            }
            let mut rows =
                Batch::concatenate(batches[0].columns.len(), &std::mem::take(&mut batches));
            if matches!(kind, ChangeKind::Update | ChangeKind::Delete) {
                rows.columns.remove(0);
            }
            // Further columns are for `RETURNING`.
            let new_rows = rows.select_columns(&Vec::from_iter(0..table.columns.len()));
            match &kind {
                ChangeKind::Delete | ChangeKind::Truncate => {}
                ChangeKind::Insert(Some(clause)) => {
                    let clause = clause.clone().with_home(&home_name);
                    rows = self.insert_rows(table, new_rows, Some(clause)).await?
                }
                _ if self.statement.is_whole_transaction || matches!(kind, ChangeKind::Copy) => {
                    self.buffer_copied_rows(table, new_rows).await?
                }
                _ => drop(self.insert_rows(table, new_rows, None).await?),
            }
            row_count += rows.row_count as u64;
            if let Some(returning) = &returning {
                results.push(project_returning(returning.clone(), &home_name, rows).await?);
            }
        }
        let rows = returning.map(|returning| Batch::concatenate(returning.exprs.len(), &results));
        Ok(ChangeOutput { row_count, rows })
    }
}

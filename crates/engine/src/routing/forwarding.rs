//! The client's side of a transaction that writes to other homes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cutwise_algebra::Plan;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::{run_blocking, run_compute_unless};
use cutwise_transport::MAX_MESSAGE_BYTES;
use cutwise_types::{Batch, Error, NodeId, NodeSet, Result, SqlState, TableId, truncate_text};

use super::channel::{Channel, StepTiming};
use super::protocol::{Operation, RoutedBinding, Step, StepOutput, StepReply};
use crate::schema::ddl::FIRST_PROVISIONAL_TABLE_ID;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::writes::commit::{
    MAX_QUOTED_CHARACTERS, describe_unknown_outcome, find_committed_table,
};
use crate::{Session, StatementResult};

/// Converting fewer bytes costs less than the switch to another thread.
const MAX_INLINE_BYTES: usize = 4096;
/// The encoded size of one `Copy` operation. The links are idle for a round trip after each.
const COPY_CHUNK_BYTES: usize = 1 << 20;
/// Bounds the memory of the rows of one operation.
const MAX_COMPRESSION_RATIO: usize = 16;
/// Leaves room for the notices in a reply.
const MAX_REPLY_ROW_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);

/// The remote sessions of a transaction. Only those of the homes in `WriteSet::routed_tables` have writes.
#[derive(Default)]
pub struct RemoteSessions {
    channels: BTreeMap<NodeId, Arc<Channel>>,
    /// The channel of the latest step, if that commits.
    committing_channel: Option<Arc<Channel>>,
    is_committed: bool,
    /// Whether every home has staged its writes.
    pub is_staged: bool,
}

impl RemoteSessions {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub fn may_have_committed(&self) -> bool {
        self.is_committed || self.find_in_doubt_home().is_some()
    }

    pub fn record_rollback(&self, savepoint_id: u64) {
        self.channels.values().for_each(|channel| channel.record_rollback(savepoint_id));
    }

    /// Replaces the earlier channels to their homes.
    pub(super) fn add_channels(&mut self, channels: Vec<Arc<Channel>>) {
        self.channels.extend(channels.into_iter().map(|channel| (channel.home, channel)));
    }

    pub(super) fn get_channel(&self, home: NodeId) -> Result<Arc<Channel>> {
        self.channels.get(&home).cloned().ok_or_else(create_rollback_error)
    }

    fn find_in_doubt_home(&self) -> Option<NodeId> {
        self.committing_channel
            .as_ref()
            .filter(|channel| channel.is_in_doubt())
            .map(|each| each.home)
    }
}

pub(super) fn create_rollback_error() -> Error {
    let message = "the node rolled the transaction back, after a restart, a timeout or the \
                   termination of its session";
    Error::new(SqlState::UNAVAILABLE, message)
}

pub async fn encode_rows(rows: Batch) -> Vec<u8> {
    match rows.estimate_bytes() <= MAX_INLINE_BYTES {
        true => encode_batch(&rows),
        false => run_blocking(move || encode_batch(&rows)).await,
    }
}

/// Fails with 54000 unless `rows` fit the reply to a step.
pub async fn check_reply_size(rows: Batch) -> Result<()> {
    let is_small = rows.estimate_bytes() <= MAX_INLINE_BYTES;
    run_compute_unless(is_small, move || {
        if rows.count_referenced_bytes() <= MAX_REPLY_ROW_BYTES / 2
            || encode_batch(&rows).len() <= MAX_REPLY_ROW_BYTES
        {
            return Ok(());
        }
        let message = format!(
            "the result of a statement on another home exceeds {MAX_REPLY_ROW_BYTES} bytes; \
             connect to that node"
        );
        Err(Error::new(SqlState::LIMIT_EXCEEDED, message))
    })
    .await
}

pub(super) async fn decode_rows(bytes: Bytes) -> Result<Batch> {
    run_compute_unless(bytes.len() <= MAX_INLINE_BYTES, move || decode_batch(&bytes)).await
}

impl Session {
    /// Runs an `INSERT`, `UPDATE` or `DELETE` on `home`. If it is the whole transaction, the home also
    /// commits it, and so can retry it after a conflict.
    pub(crate) async fn forward_statement(
        &mut self,
        home: NodeId,
        operation: Operation,
    ) -> Result<StatementResult> {
        let columns = match &operation {
            Operation::Insert { returning, .. } | Operation::Modify { returning, .. } => {
                returning.as_ref().map(|returning| returning.columns.clone())
            }
            _ => None,
        };
        let output =
            self.forward_operation(home, operation, self.statement.is_whole_transaction).await?;
        let mut result = StatementResult::from_tag(output.tag);
        if let Some((columns, rows)) = columns.zip(output.rows) {
            let batch = decode_rows(rows.into()).await?;
            result.rows = Some(self.hold_rows(columns, batch)?);
        }
        Ok(result)
    }

    pub(crate) async fn forward_rows(
        &mut self,
        home: NodeId,
        table: TableId,
        rows: &Batch,
        stays_readable: bool,
    ) -> Result<()> {
        let row_bytes = rows.estimate_bytes().div_ceil(rows.row_count.max(1)).max(1);
        let (mut start, mut compression_ratio) = (0, 2);
        while start < rows.row_count {
            let row_count = (COPY_CHUNK_BYTES * compression_ratio).div_ceil(row_bytes);
            let chunk = rows.slice(start..rows.row_count.min(start + row_count));
            start += chunk.row_count;
            let rows = encode_rows(chunk).await;
            compression_ratio =
                (row_count * row_bytes / rows.len()).clamp(1, MAX_COMPRESSION_RATIO);
            self.forward_operation(home, Operation::Copy { table, rows, stays_readable }, false)
                .await?;
        }
        Ok(())
    }

    /// Returns the homes on which `plan` reads uncommitted writes of the transaction.
    pub(crate) fn list_written_homes(&self, plan: &Plan) -> NodeSet {
        let (writes, mut homes) = (&self.transaction.writes, NodeSet::new());
        for scan in plan.list_scans().iter().filter(|scan| scan.table < FIRST_PROVISIONAL_TABLE_ID)
        {
            let routed = writes.routed_tables.iter().filter(|(_, each)| each.contains(&scan.table));
            let own_home = writes.tables.contains_key(&scan.table).then(|| self.node.get_id());
            let written_homes = routed.map(|(&home, _)| home).chain(own_home);
            homes.extend(written_homes.filter(|&home| scan.homes.contains(home)));
        }
        homes
    }

    /// Returns the other home that must run `plan`, because it reads the transaction's writes there.
    pub(crate) fn find_query_home(&self, plan: &Plan) -> Result<Option<NodeId>> {
        let homes = self.list_written_homes(plan);
        if homes.len() > 1 {
            return Err(Error::unsupported(
                "a statement that reads its transaction's writes on several homes",
            ));
        }
        Ok(homes.first().filter(|&home| home != self.node.get_id()))
    }

    pub(crate) async fn forward_query(&mut self, home: NodeId, plan: Plan) -> Result<Batch> {
        let output = self.forward_operation(home, Operation::Query(plan), false).await?;
        decode_rows(output.rows.unwrap_or_default().into()).await
    }

    /// Commits the transaction if all its writes are on one other home.
    pub(crate) async fn commit_routed_writes(&mut self) -> Result<()> {
        let home = self.transaction.writes.routed_tables.keys().next().copied();
        let Some(home) = home.filter(|_| !self.is_distributed()) else { return Ok(()) };
        let interruption = self.wait_for_interruption();
        let result = tokio::select! {
            biased;
            result = Box::pin(self.forward_operation(home, Operation::Commit, true)) => result.map(drop),
            error = interruption => Err(error),
        };
        result.map_err(|error| self.classify_routed_error(error))
    }

    /// Turns `error` into 40003 if the home may have committed.
    pub(crate) fn classify_routed_error(&self, error: Error) -> Error {
        let outcome = match self.transaction.routed.find_in_doubt_home() {
            _ if self.transaction.routed.is_committed => "committed, but its result is lost",
            Some(home) => &describe_unknown_outcome(self.node.mesh.get_topology().get_name(home)),
            None => return error,
        };
        let statement = truncate_text(&self.statement.text, MAX_QUOTED_CHARACTERS);
        Error::new(
            SqlState::OUTCOME_UNKNOWN,
            format!("the statement \"{statement}\" {outcome}: {error}"),
        )
    }

    /// Returns the channel to `home`. If that has no writes, it is one to a new remote session.
    async fn obtain_channel(&mut self, home: NodeId) -> Result<Arc<Channel>> {
        if !self.transaction.writes.routed_tables.contains_key(&home) {
            let channels = Channel::create_group(&self.node, &NodeSet::single(home));
            let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
            channels[0].bind_session(&self.get_user(), timeout).await?;
            self.transaction.routed.add_channels(channels);
        }
        self.transaction.routed.get_channel(home)
    }

    pub(super) fn record_routed_tables(&mut self, home: NodeId, operation: &Operation) {
        for table in operation.list_written_tables() {
            self.transaction.writes.routed_tables.entry(home).or_default().insert(table);
        }
    }

    async fn forward_operation(
        &mut self,
        home: NodeId,
        operation: Operation,
        is_last: bool,
    ) -> Result<StepOutput> {
        // Waiting for another node must not block this node's writers.
        self.release_retry_locks().await?;
        let timing = StepTiming::new(self.get_settings().get_duration(UNAVAILABLE_TIMEOUT), 1);
        let context = self.describe_routed_write(home, &operation);
        let channel =
            self.obtain_channel(home).await.map_err(|error| error.add_context(&context))?;
        if let Operation::Modify { plan, .. } | Operation::Query(plan) = &operation {
            self.binding.node_selection.record_scanned_homes(plan);
        }
        let earlier_tables = self.transaction.writes.routed_tables.clone();
        loop {
            let step = self.build_step(operation.clone(), is_last)?;
            self.record_routed_tables(home, &operation);
            self.transaction.routed.committing_channel = is_last.then(|| channel.clone());
            let reply = channel.send_step(step, timing).await;
            match reply.map_err(|error| error.add_context(&context))? {
                StepReply::Finished(output) => {
                    let mut output = output?;
                    self.transaction.routed.is_committed = is_last;
                    if is_last {
                        self.transaction.writes.routed_tables.clear();
                    }
                    self.notices.append(&mut output.notices);
                    self.warnings.append(&mut output.warnings);
                    return Ok(output);
                }
                StepReply::NewerCatalog(version) => {
                    self.transaction.writes.routed_tables.clone_from(&earlier_tables);
                    self.node.catalog.wait_for_version(version).await?;
                }
                StepReply::UnreadableHomes(homes) => {
                    self.transaction.writes.routed_tables = earlier_tables;
                    return Err(self
                        .binding
                        .node_selection
                        .exclude_homes(&self.binding.catalog.topology, &homes));
                }
                StepReply::UnknownSession => {
                    return Err(create_rollback_error().add_context(&context));
                }
            }
        }
    }

    /// Leaves `sequence_number` and `rollback_id` to the caller.
    pub(super) fn build_step(&mut self, operation: Operation, is_last: bool) -> Result<Step> {
        let catalog = self.node.catalog.get_snapshot();
        let view_names = self.binding.list_view_names();
        let binding = RoutedBinding::new(&operation, self.binding.catalog.clone(), view_names);
        match &operation {
            Operation::Commit => {}
            _ if operation.allows_newer_catalog() => {}
            // The rows are complete, and so depend only on the columns that they have.
            Operation::Copy { table, .. } => {
                let table = binding.catalog.get_table_by_id(*table);
                let table =
                    table.ok_or_else(|| Error::internal("the table of a COPY is not bound"))?;
                find_committed_table(&catalog, table)?;
            }
            _ => binding.check_catalog(&catalog)?,
        }
        if let Some(login) = &mut self.login {
            login.check_role(&catalog)?;
        }
        Ok(Step {
            sequence_number: 0,
            catalog_version: catalog.version,
            view_names: binding.view_names,
            statement_text: match operation {
                Operation::Stage | Operation::Prepare { .. } => "COMMIT".into(),
                _ => truncate_text(&self.statement.text, MAX_QUOTED_CHARACTERS).into(),
            },
            new_tables: self.transaction.writes.catalog.as_ref().map(|catalog| {
                let tables = catalog.tables.values();
                tables.filter(|table| table.id >= FIRST_PROVISIONAL_TABLE_ID).cloned().collect()
            }),
            settings: self.get_settings().list_overrides(),
            rollback_id: None,
            seen_nodes: self.binding.node_selection.find_seen_nodes().cloned(),
            savepoint_ids: self
                .transaction
                .savepoints
                .iter()
                .map(|savepoint| savepoint.id)
                .chain(self.statement.attempt.barrier_free_savepoint_id)
                .collect(),
            is_in_block: !is_last && !self.statement.is_whole_transaction,
            is_last,
            operation,
        })
    }

    pub(super) fn describe_routed_write(&self, home: NodeId, operation: &Operation) -> String {
        let (catalog, tables) = (self.get_catalog(), &self.transaction.writes.routed_tables);
        let mut tables = tables.get(&home).cloned().unwrap_or_default();
        tables.extend(operation.list_written_tables());
        let names =
            tables.iter().filter_map(|&id| Some(catalog.get_table_by_id(id)?.name.as_str()));
        let names = Vec::from_iter(names).join(", ");
        format!("cannot write to {names} on node {}", catalog.topology.get_name(home))
    }
}

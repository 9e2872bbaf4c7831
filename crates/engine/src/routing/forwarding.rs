//! The client's side of a transaction that writes to another home.

use cutwise_algebra::Plan;
use cutwise_encoding::{decode_batch, encode_batch};
use cutwise_runtime::{run_blocking, run_compute_unless};
use cutwise_transport::MAX_MESSAGE_BYTES;
use cutwise_types::{Batch, Error, NodeId, Result, SqlState, TableId, truncate_text};

use super::channel::Channel;
use super::protocol::{Binding, Operation, Step, StepOutput, StepReply};
use crate::commit::{MAX_QUOTED_CHARACTERS, describe_unknown_outcome, find_committed_table};
use crate::settings::UNAVAILABLE_TIMEOUT;
use crate::{Session, StatementResult};

/// Converting fewer bytes costs less than the switch to another thread.
const MAX_INLINE_BYTES: usize = 4096;
/// The encoded size of one `Copy` operation. The links are idle for a round trip after each.
const COPY_CHUNK_BYTES: usize = 1 << 20;
/// Bounds the memory of the rows of one operation.
const MAX_COMPRESSION_RATIO: usize = 16;
/// Leaves room for the notices in a reply.
const MAX_REPLY_ROW_BYTES: usize = MAX_MESSAGE_BYTES - (1 << 20);

pub struct RoutedTransaction {
    channel: Channel,
    sequence_number: u64,
    /// The earliest savepoint that was restored since the home last confirmed a step.
    rollback_id: Option<u64>,
    /// Whether the latest step commits.
    is_committing: bool,
    is_committed: bool,
}

impl RoutedTransaction {
    pub fn may_have_committed(&self) -> bool {
        self.is_committed || self.is_committing && self.channel.is_in_doubt
    }

    pub fn record_rollback(&mut self, savepoint_id: u64) {
        self.rollback_id = Some(self.rollback_id.map_or(savepoint_id, |id| id.min(savepoint_id)));
    }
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

pub(super) async fn decode_rows(bytes: Vec<u8>) -> Result<Batch> {
    run_compute_unless(bytes.len() <= MAX_INLINE_BYTES, move || decode_batch(&bytes)).await
}

impl Session {
    /// Returns the other node that has uncommitted writes of the transaction.
    pub(crate) fn get_routed_home(&self) -> Option<NodeId> {
        let routed = self.transaction.routed.as_ref();
        routed
            .filter(|_| !self.transaction.writes.routed_tables.is_empty())
            .map(|routed| routed.channel.home)
    }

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
        let output = self.forward_operation(home, operation, self.is_whole_transaction).await?;
        let mut result = StatementResult::from_tag(output.tag);
        if let Some((columns, rows)) = columns.zip(output.rows) {
            let batch = decode_rows(rows).await?;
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

    /// Returns the home that must run `plan`, because it reads the transaction's writes there.
    pub(crate) fn find_query_home(&self, plan: &Plan) -> Option<NodeId> {
        let tables = &self.transaction.writes.routed_tables;
        self.get_routed_home().filter(|&home| {
            plan.list_scans()
                .iter()
                .any(|scan| tables.contains(&scan.table) && scan.homes.contains(home))
        })
    }

    pub(crate) async fn forward_query(&mut self, home: NodeId, plan: Plan) -> Result<Batch> {
        let output = self.forward_operation(home, Operation::Query(plan), false).await?;
        decode_rows(output.rows.unwrap_or_default()).await
    }

    pub(crate) async fn commit_routed_writes(&mut self) -> Result<()> {
        let Some(home) = self.get_routed_home() else { return Ok(()) };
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
        let outcome = match &self.transaction.routed {
            Some(routed) if routed.is_committed => "committed, but its result is lost",
            Some(routed) if routed.is_committing && routed.channel.is_in_doubt => {
                let topology = self.node.mesh.get_topology();
                &describe_unknown_outcome(topology.get_name(routed.channel.home))
            }
            _ => return error,
        };
        let statement = truncate_text(&self.statement_text, MAX_QUOTED_CHARACTERS);
        Error::new(
            SqlState::OUTCOME_UNKNOWN,
            format!("the statement \"{statement}\" {outcome}: {error}"),
        )
    }

    async fn forward_operation(
        &mut self,
        home: NodeId,
        operation: Operation,
        is_last: bool,
    ) -> Result<StepOutput> {
        // Waiting for another node must not block this node's writers.
        self.release_retry_locks().await?;
        let timeout = self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let context = self.describe_routed_write(home, &operation);
        if self.get_routed_home().is_none() {
            let channel = Channel::open(self.node.clone(), home, &self.get_user(), timeout).await;
            self.transaction.routed = Some(RoutedTransaction {
                channel: channel.map_err(|error| error.add_context(&context))?,
                sequence_number: 0,
                rollback_id: None,
                is_committing: false,
                is_committed: false,
            });
        }
        let earlier_tables = self.transaction.writes.routed_tables.clone();
        loop {
            let mut step = self.build_step(operation.clone(), is_last)?;
            self.transaction.writes.routed_tables.extend(operation.get_written_table());
            let routed = self.transaction.routed.as_mut().expect("the channel is open");
            routed.sequence_number += 1;
            routed.is_committing = is_last;
            (step.sequence_number, step.rollback_id) = (routed.sequence_number, routed.rollback_id);
            let reply = routed.channel.send_step(step, timeout).await;
            match reply.map_err(|error| error.add_context(&context))? {
                StepReply::Finished(output) => {
                    let mut output = output?;
                    (routed.rollback_id, routed.is_committed) = (None, is_last);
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
                        .node_selection
                        .exclude_homes(&self.bound_catalog.topology, &homes));
                }
                StepReply::UnknownSession => {
                    let message = "the node rolled the transaction back, after a restart, a \
                                   timeout or the termination of its session";
                    return Err(Error::new(SqlState::UNAVAILABLE, message).add_context(&context));
                }
            }
        }
    }

    /// Leaves `sequence_number` and `rollback_id` to the caller.
    fn build_step(&mut self, operation: Operation, is_last: bool) -> Result<Step> {
        let catalog = self.node.catalog.get_snapshot();
        let view_names = Vec::from_iter(self.bound_views.lock().iter().cloned());
        let binding = Binding::new(&operation, self.bound_catalog.clone(), view_names);
        match &operation {
            Operation::Commit => {}
            // The rows are complete, and so depend only on the columns that they have.
            Operation::Copy { table, .. } => {
                let table = binding.catalog.get_table_by_id(*table);
                let table =
                    table.ok_or_else(|| Error::internal("the table of a COPY is not bound"))?;
                find_committed_table(&catalog, table)?;
            }
            _ => {
                binding.check_catalog(&catalog).inspect_err(|_| self.is_binding_outdated = true)?
            }
        }
        if let Some(login) = &mut self.login {
            login.check_role(&catalog)?;
        }
        Ok(Step {
            sequence_number: 0,
            catalog_version: catalog.version,
            view_names: binding.view_names,
            statement_text: truncate_text(&self.statement_text, MAX_QUOTED_CHARACTERS).into(),
            settings: self.get_settings().list_overrides(),
            rollback_id: None,
            seen_nodes: self.node_selection.find_seen_nodes().cloned(),
            savepoint_ids: self
                .transaction
                .savepoints
                .iter()
                .map(|savepoint| savepoint.id)
                .chain(self.barrier_free_savepoint_id)
                .collect(),
            is_in_block: !is_last && !self.is_whole_transaction,
            is_last,
            operation,
        })
    }

    fn describe_routed_write(&self, home: NodeId, operation: &Operation) -> String {
        let (catalog, mut tables) =
            (self.node.catalog.get_snapshot(), self.transaction.writes.routed_tables.clone());
        tables.extend(operation.get_written_table());
        let names =
            tables.iter().filter_map(|&id| Some(catalog.get_table_by_id(id)?.name.as_str()));
        let names = Vec::from_iter(names).join(", ");
        format!("cannot write to {names} on node {}", catalog.topology.get_name(home))
    }
}

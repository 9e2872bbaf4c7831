//! Runs a statement again, at two levels.
//!
//! A statement that is a whole transaction gets another *attempt* after a conflict. Within an attempt,
//! any statement *restarts* with a new binding if it has had no lasting effect, and its binding is
//! outdated, a node that it selected became unreadable, or it needs its optimization barriers.

use std::sync::Arc;
use std::time::Duration;

use cutwise_sql::Parameter;
use cutwise_types::{Error, Result, SqlState};
use tokio::time::Instant;

use super::result::check_local_times;
use super::run_until_interrupted;
use super::settings::UNAVAILABLE_TIMEOUT;
use super::statement_context::Attempt;
use super::transaction::Transaction;
use crate::binding::is_binding_outdated;
use crate::query::readable_nodes::ExcludedHomes;
use crate::routing::check_reply_size;
use crate::writes::write_set::WriteSet;
use crate::{Command, Outcome, Session, StatementResult, TransactionStatus};

const MAX_ATTEMPT_COUNT: u32 = 5;
const READABLE_NODE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a statement may start again because a node that it selected became unreadable, or a
/// definition changed.
const MAX_RESTART_COUNT: usize = 32;

impl Session {
    pub(super) async fn run_command_attempts(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
    ) -> Result<Outcome> {
        self.begin_statement(command.get_summary());
        let start_time = self.statement.start_time;
        self.start_statement_timer()
            .or_else(|error| self.record_outcome(Err(error), start_time))?;

        let transaction = &self.transaction;
        self.statement.is_whole_transaction = is_last
            && transaction.status == TransactionStatus::Idle
            && transaction.writes.is_empty();
        // A retry keeps what the request's earlier statements left in the transaction.
        let (settings, transaction_time) = (transaction.settings.clone(), transaction.start_time);
        let reads = self.statement.is_whole_transaction.then(|| {
            (
                transaction.read_fragments.clone(),
                transaction.started_nodes.clone(),
                transaction.read_definitions.clone(),
            )
        });
        let (is_repeatable_read, snapshot) =
            (transaction.is_repeatable_read, transaction.snapshot.clone());
        let cursors = self.cursors.clone();
        let mut attempt_count = 1;
        loop {
            let outcome = self.run_attempt(command, parameters, is_last, attempt_count > 1).await;
            let outcome = self.finish_cluster_change(outcome);
            match outcome.map_err(|error| self.classify_routed_error(error)) {
                Err(error)
                    if self.statement.is_whole_transaction
                        && attempt_count < MAX_ATTEMPT_COUNT
                        && error.state == SqlState::SERIALIZATION_FAILURE =>
                {
                    let (read_fragments, started_nodes, read_definitions) =
                        reads.clone().unwrap_or_default();
                    self.transaction = Transaction {
                        read_fragments,
                        started_nodes,
                        read_definitions,
                        settings: settings.clone(),
                        start_time: transaction_time,
                        is_repeatable_read,
                        snapshot: snapshot.clone(),
                        conflict_count: attempt_count,
                        ..Transaction::default()
                    };
                    self.cursors = cursors.clone();
                    attempt_count += 1;
                }
                copy @ Ok(Outcome::CopyIn(_) | Outcome::CopyOut(_)) => return copy,
                outcome => {
                    if outcome.is_err() {
                        self.restore_cursor_positions(&cursors);
                    }
                    return self.record_outcome(outcome, start_time);
                }
            }
        }
    }

    /// The first attempt of a write is optimistic. A retry locks the tables that it changes.
    async fn run_attempt(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
        is_retry: bool,
    ) -> Result<Outcome> {
        self.statement.attempt = Attempt::default();
        let interruption = self.wait_for_interruption();
        let execution = self.bind_and_execute(command, parameters, is_retry);
        let outcome = run_until_interrupted(interruption, Box::pin(execution)).await;
        // An idle session keeps its binding, but must not keep this memory.
        self.binding.inlined_row_memory = Arc::default();
        let mut outcome = match outcome {
            Err(error) => return Err(self.confirm_retry_error(error).await),
            Ok(outcome) => outcome,
        };
        if let Outcome::Complete(StatementResult { rows: Some(rows), .. }) = &mut outcome {
            rows.time_zone = self.get_time_zone();
            rows.has_committed_changes = is_last
                && self.transaction.status == TransactionStatus::Idle
                && self.has_uncommitted_changes();
            check_local_times(&rows.batch, &rows.columns, &rows.time_zone)?;
            if self.routed_binding.is_some() {
                check_reply_size(rows.batch.clone()).await?;
            }
        }
        if command.ends_transaction() || (is_last && matches!(outcome, Outcome::Complete(_))) {
            self.attempt_implicit_commit().await?;
        }
        Ok(outcome)
    }

    async fn bind_and_execute(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_retry: bool,
    ) -> Result<Outcome> {
        let mut restart_count = 0;
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        // Only a whole transaction writes rows before it has evaluated all of them.
        let mut earlier_writes =
            self.statement.is_whole_transaction.then(|| self.transaction.writes.clone());
        let mut needs_barriers = false;
        loop {
            let statement = self.bind_command(command, parameters).await;
            if let Err(error) =
                self.binding.node_selection.check_any_node_readable(&self.binding.catalog)
            {
                self.binding.node_selection = Arc::default();
                if Instant::now() >= deadline {
                    return Err(error);
                }
                self.statement.attempt.excluded_homes = ExcludedHomes::default();
                tokio::time::sleep(READABLE_NODE_POLL_INTERVAL).await;
                continue;
            }
            let statement = statement?;
            if !needs_barriers
                && !self.statement.attempt.omits_optional_barriers
                && self.binding.has_optional_barrier()
            {
                self.statement.attempt.omits_optional_barriers = true;
                // A whole transaction starts again in a new remote session.
                if !self.statement.is_whole_transaction {
                    earlier_writes = Some(self.transaction.writes.clone());
                    self.latest_savepoint_id += 1;
                    self.statement.attempt.barrier_free_savepoint_id =
                        Some(self.latest_savepoint_id);
                }
                continue;
            }
            if let Some(description) = &command.description {
                description.check_result_types(&statement)?;
            }
            let outcome = self.execute_statement(command, statement, is_retry).await;
            if outcome.is_ok() {
                self.add_omission_notices();
            }
            let mut needs_restart = outcome.as_ref().is_err_and(is_binding_outdated);
            if self.statement.attempt.omits_optional_barriers
                && outcome.as_ref().is_err_and(can_depend_on_row)
            {
                (self.statement.attempt.omits_optional_barriers, needs_barriers) = (false, true);
                needs_restart = true;
            }
            let may_have_committed = self.transaction.routed.may_have_committed();
            match self.binding.node_selection.get_next_excluded_homes() {
                _ if restart_count >= MAX_RESTART_COUNT || may_have_committed => return outcome,
                Some(homes) => self.statement.attempt.excluded_homes = homes,
                None if needs_restart => {}
                None => return outcome,
            }
            if let Some(writes) = &earlier_writes {
                self.undo_statement_writes(writes.clone());
            }
            restart_count += 1;
        }
    }

    /// `writes` are those of the transaction before the statement.
    fn undo_statement_writes(&mut self, writes: WriteSet) {
        let transaction = &mut self.transaction;
        (transaction.bulk_loads)
            .retain(|id, _| writes.tables.get(id).is_some_and(|table| table.is_spilled));
        transaction.writes = writes;
        if let Some(id) = self.statement.attempt.barrier_free_savepoint_id {
            transaction.routed.record_rollback(id);
        }
    }
}

/// Whether an expression can raise `error` for some rows only.
fn can_depend_on_row(error: &Error) -> bool {
    matches!(&error.state.0[..2], b"0A" | b"21" | b"22" | b"54")
}

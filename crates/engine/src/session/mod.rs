//! Parses, binds and dispatches the statements of one client.

pub(crate) mod client_input;
pub(crate) mod command;
pub(crate) mod cursors;
pub(crate) mod prepared;
pub(crate) mod result;
pub(crate) mod settings;
pub(crate) mod temporary_tables;
pub(crate) mod transaction;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_cluster::ClusterChange;
use cutwise_sql::{Parameter, Statement};
use cutwise_types::{Error, Result, SqlState, TimeZone};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::access::authorization::{build_role_settings, check_session_setting};
use crate::access::login::Login;
use crate::activity::{ActivityFilter, SessionEntry};
use crate::query::readable_nodes::{ExcludedHomes, NodeSelection};
use crate::routing::{Binding, check_reply_size};
use crate::session::command::{Command, parse_request};
use crate::session::cursors::Cursor;
use crate::session::prepared::PreparedStatements;
use crate::session::result::check_local_times;
use crate::session::settings::{
    CLIENT_MIN_MESSAGES, REPORTED_NAMES, SEND_TIMEOUT, STATEMENT_TIMEOUT, Settings,
    UNAVAILABLE_TIMEOUT,
};
use crate::session::temporary_tables::{FIRST_TEMPORARY_TABLE_ID, TemporaryTables};
use crate::session::transaction::{Transaction, TransactionStatus};
use crate::writes::commit::convert_damage_error;
use crate::{Node, Outcome, StatementResult};

const MAX_ATTEMPT_COUNT: u32 = 5;
const READABLE_NODE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a statement may start again because a node that it selected became unreadable, or a
/// definition changed.
const MAX_RESTART_COUNT: usize = 32;

/// Cancels a session's running statement from another task.
#[derive(Clone, Default)]
pub struct CancelHandle(Arc<Mutex<CancellationToken>>);

impl CancelHandle {
    pub fn cancel_statement(&self) {
        self.0.lock().cancel();
    }
}

/// Dropping a session rolls back its transaction.
pub struct Session {
    pub(crate) node: Node,
    /// `None` for the node's own maintenance.
    pub(crate) login: Option<Login>,
    pub prepared_statements: PreparedStatements,
    pub(crate) cursors: BTreeMap<String, Cursor>,
    pub(crate) temporary_tables: TemporaryTables,
    pub(crate) initial_settings: Settings,
    pub(crate) committed_settings: Settings,
    pub(crate) transaction: Transaction,
    /// Savepoints have increasing ids, from 1.
    pub(crate) latest_savepoint_id: u64,
    pub(crate) notices: Vec<String>,
    pub(crate) warnings: Vec<String>,
    pub(crate) statement_text: Arc<str>,
    pub(crate) statement_start_time: Instant,
    /// Statements have increasing numbers, from 1.
    pub(crate) statement_number: u64,
    /// The catalog that the current statement was bound against.
    pub(crate) bound_catalog: Arc<CatalogSnapshot>,
    pub(crate) bound_views: Arc<Mutex<BTreeSet<String>>>,
    pub(crate) node_selection: Arc<NodeSelection>,
    pub(crate) excluded_homes: ExcludedHomes,
    /// Set if the statement failed before any effect, because a definition changed since its binding.
    pub(crate) is_binding_outdated: bool,
    /// An optimization barrier keeps filters and aggregates out of a join, so a statement first runs
    /// without any.
    pub(crate) omits_optional_barriers: bool,
    /// The savepoint that a routed transaction's home creates before a run without barriers.
    pub(crate) barrier_free_savepoint_id: Option<u64>,
    pub(crate) has_optional_barrier: Arc<AtomicBool>,
    /// Set in a session that runs the writes of another node's client.
    pub(crate) routed_binding: Option<Binding>,
    /// Whether the current statement is the only write of an implicit transaction.
    pub(crate) is_whole_transaction: bool,
    /// The memory of the temporary and uncommitted rows in the current statement's plan.
    pub(crate) inlined_row_memory: Arc<Mutex<Vec<cutwise_runtime::Reservation>>>,
    pub(crate) cluster_change: ClusterChange,
    statement_deadline: Option<Instant>,
    /// The activity of other nodes that the current statement reads.
    pub(crate) requested_activity: Arc<Mutex<ActivityFilter>>,
    pub(crate) entry: Arc<SessionEntry>,
    reported_settings: BTreeMap<&'static str, String>,
}

impl Session {
    pub(crate) fn new(node: Node, user: Option<&str>) -> Self {
        let catalog = node.catalog.get_snapshot();
        let settings = user.map(|user| build_role_settings(&catalog, user)).unwrap_or_default();
        let session = Self {
            bound_catalog: catalog,
            bound_views: Arc::default(),
            login: user.map(|user| Login::new(user, node.get_verifier(user))),
            entry: node
                .sessions
                .register_session(user.unwrap_or_default(), (node.config.wall_clock)()),
            node,
            prepared_statements: PreparedStatements::default(),
            cursors: BTreeMap::new(),
            temporary_tables: TemporaryTables::default(),
            initial_settings: settings.clone(),
            committed_settings: settings,
            transaction: Transaction::default(),
            latest_savepoint_id: 0,
            notices: Vec::new(),
            warnings: Vec::new(),
            statement_text: "".into(),
            statement_start_time: Instant::now(),
            statement_number: 0,
            node_selection: Arc::default(),
            excluded_homes: ExcludedHomes::default(),
            is_binding_outdated: false,
            omits_optional_barriers: false,
            barrier_free_savepoint_id: None,
            has_optional_barrier: Arc::default(),
            routed_binding: None,
            is_whole_transaction: false,
            inlined_row_memory: Arc::default(),
            cluster_change: ClusterChange::default(),
            statement_deadline: None,
            requested_activity: Arc::default(),
            reported_settings: BTreeMap::new(),
        };
        session.discard_cancellation();
        session
    }

    /// Runs the statements in `text` as one simple query, and returns the last one's result.
    pub fn run_sql<'a>(&'a mut self, text: &'a str) -> BoxFuture<'a, Result<StatementResult>> {
        Box::pin(async move {
            self.discard_cancellation();
            let result = self.run_request(text).await;
            self.record_idle_state();
            result
        })
    }

    async fn run_request(&mut self, text: &str) -> Result<StatementResult> {
        let commands = self.parse_commands(text.to_owned()).await?;
        let mut last_result = StatementResult::from_tag("");
        for (index, command) in commands.iter().enumerate() {
            let outcome = self.execute_command(command, &[], index + 1 == commands.len()).await?;
            last_result = outcome.into_result().inspect_err(|_| self.fail_transaction())?;
        }
        if let Some(rows) = &mut last_result.rows {
            rows.load_spooled_rows().await?;
        }
        Ok(last_result)
    }

    pub async fn parse_commands(&mut self, text: String) -> Result<Vec<Command>> {
        let summary = cutwise_sql::summarize_invalid_text(&text);
        let start_time = Instant::now();
        let parsing = async {
            self.start_statement_timer()?;
            let parsing = parse_request(text, &self.node.resources.memory);
            run_until_interrupted(self.wait_for_interruption(), parsing).await
        };
        parsing.await.or_else(|error| {
            self.record_statement_start(summary);
            self.fail_transaction();
            self.record_outcome(Err(error), start_time)
        })
    }

    /// Runs `command`. If it `is_last` in an implicit transaction, also commits that.
    pub async fn execute_command(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
    ) -> Result<Outcome> {
        let outcome = self.try_command(command, parameters, is_last).await;
        outcome.inspect_err(|_| self.fail_transaction())
    }

    /// Like [`Self::execute_command`], but the caller fails the transaction when it reports an error.
    ///
    /// The future is boxed, because an `async fn` is compiled again in each crate that awaits it.
    pub fn try_command<'a>(
        &'a mut self,
        command: &'a Command,
        parameters: &'a [Parameter],
        is_last: bool,
    ) -> BoxFuture<'a, Result<Outcome>> {
        Box::pin(self.run_command_attempts(command, parameters, is_last))
    }

    async fn run_command_attempts(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
    ) -> Result<Outcome> {
        self.record_statement_start(command.get_summary());
        let start_time = self.statement_start_time;
        self.start_statement_timer()
            .or_else(|error| self.record_outcome(Err(error), start_time))?;

        let transaction = &self.transaction;
        self.is_whole_transaction = is_last
            && transaction.status == TransactionStatus::Idle
            && transaction.writes.is_empty();
        // A retry keeps what the request's earlier statements left in the transaction.
        let (settings, transaction_time) = (transaction.settings.clone(), transaction.start_time);
        let reads = self.is_whole_transaction.then(|| {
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
                    if self.is_whole_transaction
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

    /// Withdraws `is_last` from a `COPY FROM` that has received no rows yet.
    pub fn expect_further_statements(&mut self) {
        self.is_whole_transaction = false;
    }

    /// Ends a `COPY` with the `result` of its data transfer. If it succeeded and `is_last` in an
    /// implicit transaction, commits that.
    pub async fn finish_copy<T>(&mut self, result: Result<T>, is_last: bool) -> Result<T> {
        let result = match result {
            Ok(output) if is_last => self.attempt_implicit_commit().await.map(|()| output),
            result => result,
        };
        self.record_outcome(result, self.statement_start_time)
            .inspect_err(|_| self.fail_transaction())
    }

    /// Commits the implicit transaction of commands of which none was known to be the last. The
    /// timeout or a late cancellation of the previous command does not apply.
    pub async fn finish_pipeline(&mut self) -> Result<()> {
        let start_time = Instant::now();
        self.discard_cancellation();
        let commit = async {
            // Without writes, an error would be attributed to a command that has committed.
            if !self.transaction.writes.is_empty() {
                self.start_statement_timer()?;
                self.check_login()?;
            }
            self.attempt_implicit_commit().await
        };
        let result = commit.await;
        self.record_outcome(result, start_time)
    }

    /// Is called when a request begins: a cancellation applies only to the request that it arrives in.
    pub fn discard_cancellation(&self) {
        let mut token = self.entry.cancel_handle.0.lock();
        if self.entry.get_termination_error().is_none() {
            *token = self.node.shutdown.child_token();
        }
    }

    /// Starts `statement_timeout`. Fails if the session was terminated or the request cancelled.
    pub fn start_statement_timer(&mut self) -> Result<()> {
        self.statement_deadline = self
            .get_settings()
            .get_time_limit(STATEMENT_TIMEOUT)
            .map(|limit| Instant::now() + limit);
        let termination = self.entry.get_termination_error();
        termination.or_else(|| self.wait_for_interruption().now_or_never()).map_or(Ok(()), Err)
    }

    /// The first attempt of a write is optimistic. A retry locks the tables that it changes.
    async fn run_attempt(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
        is_last: bool,
        is_retry: bool,
    ) -> Result<Outcome> {
        let interruption = self.wait_for_interruption();
        let execution = self.bind_and_execute(command, parameters, is_retry);
        let outcome = run_until_interrupted(interruption, Box::pin(execution)).await;
        self.inlined_row_memory = Arc::default();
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
        self.excluded_homes = ExcludedHomes::default();
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        // Only a whole transaction writes rows before it has evaluated all of them.
        let mut earlier_writes = self.is_whole_transaction.then(|| self.transaction.writes.clone());
        let mut needs_barriers = false;
        (self.omits_optional_barriers, self.barrier_free_savepoint_id) = (false, None);
        loop {
            let statement = self.bind_command(command, parameters).await;
            if let Err(error) = self.node_selection.check_any_node_readable(&self.bound_catalog) {
                self.node_selection = Arc::default();
                if Instant::now() >= deadline {
                    return Err(error);
                }
                self.excluded_homes = ExcludedHomes::default();
                tokio::time::sleep(READABLE_NODE_POLL_INTERVAL).await;
                continue;
            }
            let statement = statement?;
            if !needs_barriers
                && !self.omits_optional_barriers
                && self.has_optional_barrier.load(Ordering::Relaxed)
            {
                self.omits_optional_barriers = true;
                // A whole transaction starts again in a new remote session.
                if !self.is_whole_transaction {
                    earlier_writes = Some(self.transaction.writes.clone());
                    self.latest_savepoint_id += 1;
                    self.barrier_free_savepoint_id = Some(self.latest_savepoint_id);
                }
                continue;
            }
            if let Some(description) = &command.description {
                description.check_result_types(&statement)?;
            }
            self.is_binding_outdated = false;
            let outcome = self.execute_statement(command, statement, is_retry).await;
            if outcome.is_ok() {
                self.add_omission_notices();
            }
            if self.omits_optional_barriers && outcome.as_ref().is_err_and(can_depend_on_row) {
                (self.omits_optional_barriers, needs_barriers) = (false, true);
                self.is_binding_outdated = true;
            }
            let may_have_committed = self.transaction.routed.may_have_committed();
            match self.node_selection.get_next_excluded_homes() {
                _ if restart_count >= MAX_RESTART_COUNT || may_have_committed => return outcome,
                Some(homes) => self.excluded_homes = homes,
                None if self.is_binding_outdated && outcome.is_err() => {}
                None => return outcome,
            }
            if let Some(writes) = &earlier_writes {
                self.undo_statement_writes(writes.clone());
            }
            self.inlined_row_memory = Arc::default();
            restart_count += 1;
        }
    }

    /// `writes` are those of the transaction before the statement.
    fn undo_statement_writes(&mut self, writes: crate::writes::write_set::WriteSet) {
        let transaction = &mut self.transaction;
        (transaction.bulk_loads)
            .retain(|id, _| writes.tables.get(id).is_some_and(|table| table.is_spilled));
        transaction.writes = writes;
        if let Some(id) = self.barrier_free_savepoint_id {
            transaction.routed.record_rollback(id);
        }
    }

    /// May be dropped at any point. Only a routed write or `ALTER CLUSTER` can commit here, which
    /// it records first.
    async fn execute_statement(
        &mut self,
        command: &Command,
        statement: Statement,
        is_retry: bool,
    ) -> Result<Outcome> {
        self.check_login()?;
        self.confirm_statement_access(&statement).await?;
        self.transaction.has_snapshot |= statement.takes_snapshot();
        Ok(Outcome::Complete(match statement {
            Statement::Query(query) => {
                let rows = self.run_client_query(query).await?;
                self.check_spooled_times(&rows).await?;
                StatementResult::from_selected_rows(rows)
            }
            Statement::SignalSessions { query, signals } => {
                StatementResult::from_selected_rows(self.signal_sessions(query, signals).await?)
            }
            Statement::ChangeRestorePoints { action, arguments, column } => {
                let rows = Box::pin(self.change_restore_points(action, arguments, column)).await?;
                StatementResult::from_selected_rows(rows)
            }
            Statement::Explain { query, is_analyze } => {
                self.explain_query(query, is_analyze).await?
            }
            Statement::CopyOut { query, options } => {
                return self.begin_export(query, options).await.map(Outcome::CopyOut);
            }
            // Skipping it would look like a successful erasure.
            Statement::Vacuum { erased_tables: Some(_), .. } if !self.is_administrator() => {
                let message = "only an administrator can run VACUUM FULL";
                return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            Statement::Analyze | Statement::Vacuum { .. } if !self.is_administrator() => {
                let tag = if statement == Statement::Analyze { "ANALYZE" } else { "VACUUM" };
                self.notices.push(format!("skipping {tag}: only an administrator can run it"));
                StatementResult::from_tag(tag)
            }
            Statement::Analyze => self.analyze_tables().await?,
            Statement::Vacuum { is_analyze, erased_tables } => {
                if let Some(names) = erased_tables {
                    Box::pin(self.erase_deleted_rows(&names)).await?;
                }
                if is_analyze {
                    self.analyze_tables().await?;
                }
                StatementResult::from_tag("VACUUM")
            }
            Statement::Begin(modes) => self.begin_block(modes)?,
            Statement::Commit => self.end_block(true),
            Statement::Rollback => self.end_block(false),
            Statement::Savepoint(name) => self.create_savepoint(name)?,
            Statement::ReleaseSavepoint(name) => {
                self.require_block("RELEASE SAVEPOINT")?;
                self.release_savepoint(&name)?
            }
            Statement::RollbackToSavepoint(name) => {
                self.require_block("ROLLBACK TO SAVEPOINT")?;
                self.restore_savepoint(&name)?
            }
            Statement::SetSnapshot(name) => {
                if command.is_whole_request() {
                    self.require_block("SET TRANSACTION SNAPSHOT")?;
                }
                self.select_restore_point(name).await?
            }
            Statement::SetTransaction { modes, is_session } => {
                self.set_transaction_modes(modes, is_session)?
            }
            Statement::Set { name, value, is_local } => {
                self.change_setting(&name, value.as_deref(), is_local)?
            }
            Statement::Reset(name) => self.reset_settings(name.as_deref())?,
            Statement::Show(name) => self.show_settings(name.as_deref())?,
            Statement::ShowTopology => self.show_topology(),
            Statement::Prepare { name, statement, description } => {
                self.add_prepared_statement(
                    name,
                    Some(command.with_statement(statement)),
                    description,
                )?;
                StatementResult::from_tag("PREPARE")
            }
            Statement::Deallocate(name) => self.deallocate_statements(name.as_deref())?,
            Statement::DeclareCursor { name, query, is_holdable } => {
                if !is_holdable && command.is_whole_request() {
                    self.require_block("DECLARE CURSOR")?;
                }
                self.declare_cursor(name, query, is_holdable).await?
            }
            Statement::Fetch { name, direction, columns } => {
                self.fetch_rows(&name, direction, columns.is_some()).await?
            }
            Statement::CloseCursor(name) => self.close_cursors(name.as_deref())?,
            Statement::CreatePublicSchema => {
                self.notices.push("schema \"public\" already exists, skipping".into());
                StatementResult::from_tag("CREATE SCHEMA")
            }
            Statement::NoEffect { tag, .. } => StatementResult::from_tag(tag),
            Statement::Unlisten => StatementResult::from_tag("UNLISTEN"),
            Statement::DiscardAll => self.discard_state()?,
            write => {
                return self.execute_write(write, is_retry).await.map_err(convert_damage_error);
            }
        }))
    }

    async fn execute_write(&mut self, statement: Statement, is_retry: bool) -> Result<Outcome> {
        self.authorize_write(&statement)?;
        let table = match &statement {
            Statement::CopyIn(copy) => Some(copy.table.id),
            Statement::Insert(insert) => Some(insert.table.id),
            Statement::Update(change) | Statement::Delete(change) => Some(change.table.id),
            _ => None,
        };
        if self.is_read_only()
            && table.is_none_or(|table| table < FIRST_TEMPORARY_TABLE_ID)
            && !self.is_copy_of_restore_point(&statement)
        {
            let message = "cannot write in a read-only transaction";
            return Err(Error::new(SqlState::READ_ONLY_TRANSACTION, message));
        }
        // A statement that is bound again releases its earlier locks first.
        self.transaction.retry_locks.take_if(|_| is_retry);
        self.yield_before_statement(&statement, is_retry).await;
        if is_retry {
            self.transaction.retry_locks =
                Some(self.node.table_locks.lock_for_retry(&statement).await);
        }
        self.transaction.has_run_ddl |= !matches!(
            statement,
            Statement::CopyIn(_)
                | Statement::Insert(_)
                | Statement::Update(_)
                | Statement::Delete(_)
                | Statement::Truncate(_)
        );
        Ok(Outcome::Complete(match statement {
            Statement::CopyIn(copy) => return Ok(Outcome::CopyIn(copy)),
            Statement::Insert(insert) => self.execute_insert(insert).await?,
            Statement::Update(update) => self.execute_modification(update, true).await?,
            Statement::Delete(delete) => self.execute_modification(delete, false).await?,
            Statement::Truncate(deletes) => self.execute_truncate(deletes).await?,
            Statement::CreateIndex => {
                let notice =
                    "no index was created, because zone maps and join indexes are automatic";
                self.notices.push(notice.into());
                StatementResult::from_tag("CREATE INDEX")
            }
            Statement::DropIndex => StatementResult::from_tag("DROP INDEX"),
            Statement::DeclareLost { .. }
            | Statement::AcknowledgeLoss { .. }
            | Statement::SetTopology { .. } => Box::pin(self.alter_cluster(statement)).await?,
            Statement::CreateFilledTable {
                schema,
                if_not_exists,
                is_temporary,
                source,
                has_home_column,
            } => {
                self.create_filled_table(
                    schema,
                    if_not_exists,
                    is_temporary,
                    source,
                    has_home_column,
                )
                .await?
            }
            Statement::DropTemporaryTables(tables) => self.drop_temporary_tables(tables),
            ddl => self.execute_ddl(ddl).await?,
        }))
    }

    fn discard_state(&mut self) -> Result<StatementResult> {
        if self.transaction.status != TransactionStatus::Idle {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_TRANSACTION, message));
        }
        self.reset_settings(None)?;
        self.deallocate_statements(None)?;
        self.close_cursors(None)?;
        self.drop_temporary_tables(self.list_temporary_tables().into_keys());
        Ok(StatementResult::from_tag("DISCARD ALL"))
    }

    pub(crate) fn get_user(&self) -> Arc<str> {
        self.login.as_ref().map(|login| login.user.clone()).unwrap_or_default()
    }

    /// Returns the catalog with the transaction's own changes.
    pub(crate) fn get_catalog(&self) -> Arc<CatalogSnapshot> {
        self.transaction.writes.catalog.clone().unwrap_or_else(|| self.node.catalog.get_snapshot())
    }

    /// Completes when the current statement is cancelled or times out, or the node stops.
    pub(crate) fn wait_for_interruption(&self) -> impl Future<Output = Error> + use<> {
        let (token, deadline) =
            (self.entry.cancel_handle.0.lock().clone(), self.statement_deadline);
        let (shutdown, entry) = (self.node.shutdown.clone(), self.entry.clone());
        async move {
            match deadline {
                Some(deadline) => drop(tokio::time::timeout_at(deadline, token.cancelled()).await),
                None => token.cancelled().await,
            }
            let cause = match (shutdown.is_cancelled(), token.is_cancelled()) {
                (true, _) => "node shutdown",
                (false, true) => "user request",
                (false, false) => "statement timeout",
            };
            let message = format!("canceling statement due to {cause}");
            let termination_message = entry.get_termination_error().map(|error| error.message);
            Error::new(SqlState::CANCELLED, termination_message.unwrap_or(message))
        }
    }

    pub fn get_time_zone(&self) -> TimeZone {
        self.get_settings().get_time_zone()
    }

    /// Returns how long the client may read no data before it is disconnected.
    pub fn get_send_timeout(&self) -> Duration {
        self.get_settings().get_time_limit(SEND_TIMEOUT).unwrap_or(Duration::MAX)
    }

    pub fn get_cancel_handle(&self) -> CancelHandle {
        self.entry.cancel_handle.clone()
    }

    pub fn take_warnings(&mut self) -> Vec<String> {
        if self.get_settings().has_value(CLIENT_MIN_MESSAGES, "error") {
            self.warnings.clear();
        }
        std::mem::take(&mut self.warnings)
    }

    pub fn take_notices(&mut self) -> Vec<String> {
        if matches!(self.get_settings().get_value(CLIENT_MIN_MESSAGES), Ok("warning" | "error")) {
            self.notices.clear();
        }
        std::mem::take(&mut self.notices)
    }

    /// Sets the values that `RESET` restores.
    pub fn apply_startup_settings(&mut self, settings: &[(String, String)]) -> Result<()> {
        for (name, value) in settings {
            check_session_setting(name)?;
            self.initial_settings.set_value(name, value)?;
        }
        self.committed_settings = self.initial_settings.clone();
        self.authorize_priority(&self.initial_settings)?;
        self.authorize_settings(&self.initial_settings)
    }

    /// Returns the reported settings that changed since the last call.
    pub fn take_changed_settings(&mut self) -> Vec<(String, String)> {
        let settings = self.get_settings().clone();
        let mut changes = Vec::new();
        for name in REPORTED_NAMES {
            let value = settings.get_value(name).unwrap_or_default();
            if self.reported_settings.get(name).is_none_or(|reported| reported != value) {
                self.reported_settings.insert(name, value.to_owned());
                changes.push((name.to_owned(), value.to_owned()));
            }
        }
        changes
    }
}

pub(crate) async fn run_until_interrupted<T>(
    interruption: impl Future<Output = Error>,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    tokio::select! {
        biased;
        result = work => result,
        error = interruption => Err(error),
    }
}

/// Whether an expression can raise `error` for some rows only.
fn can_depend_on_row(error: &Error) -> bool {
    matches!(&error.state.0[..2], b"0A" | b"21" | b"22" | b"54")
}

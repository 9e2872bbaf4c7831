//! One client's session: its state, and the requests that a protocol passes to it.

mod attempts;
pub(crate) mod client_input;
pub(crate) mod command;
pub(crate) mod cursors;
mod dispatch;
mod interruption;
pub(crate) mod prepared;
pub(crate) mod result;
pub(crate) mod settings;
mod statement_context;
pub(crate) mod temporary_tables;
pub(crate) mod transaction;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::Parameter;
use cutwise_types::{Result, TimeZone};
use futures::future::BoxFuture;
use tokio::time::Instant;

use self::command::{Command, parse_request};
use self::cursors::Cursor;
pub use self::interruption::CancelHandle;
pub(crate) use self::interruption::run_until_interrupted;
use self::prepared::PreparedStatements;
use self::settings::{CLIENT_MIN_MESSAGES, REPORTED_NAMES, SEND_TIMEOUT, Settings};
pub(crate) use self::statement_context::StatementContext;
use self::temporary_tables::TemporaryTables;
use self::transaction::Transaction;
use crate::access::authorization::{build_role_settings, check_session_setting};
use crate::access::login::Login;
use crate::activity::SessionEntry;
use crate::binding::Binding;
use crate::routing::RoutedBinding;
use crate::{Node, Outcome, StatementResult};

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
    /// The running statement, or else the latest one.
    pub(crate) statement: StatementContext,
    /// The latest result of the binder. A statement may be bound several times.
    pub(crate) binding: Binding,
    /// Set in a session that runs the writes of another node's client.
    pub(crate) routed_binding: Option<RoutedBinding>,
    statement_deadline: Option<Instant>,
    pub(crate) entry: Arc<SessionEntry>,
    reported_settings: BTreeMap<&'static str, String>,
}

impl Session {
    pub(crate) fn new(node: Node, user: Option<&str>) -> Self {
        let catalog = node.catalog.get_snapshot();
        let settings = user.map(|user| build_role_settings(&catalog, user)).unwrap_or_default();
        let session = Self {
            binding: Binding::new(catalog),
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
            statement: StatementContext::new(0, "".into()),
            routed_binding: None,
            statement_deadline: None,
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
            self.begin_statement(summary);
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

    /// Withdraws `is_last` from a `COPY FROM` that has received no rows yet.
    pub fn expect_further_statements(&mut self) {
        self.statement.is_whole_transaction = false;
    }

    /// Ends a `COPY` with the `result` of its data transfer. If it succeeded and `is_last` in an
    /// implicit transaction, commits that.
    pub async fn finish_copy<T>(&mut self, result: Result<T>, is_last: bool) -> Result<T> {
        let result = match result {
            Ok(output) if is_last => self.attempt_implicit_commit().await.map(|()| output),
            result => result,
        };
        self.record_outcome(result, self.statement.start_time)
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

    pub(crate) fn get_user(&self) -> Arc<str> {
        self.login.as_ref().map(|login| login.user.clone()).unwrap_or_default()
    }

    /// Returns the catalog with the transaction's own changes.
    pub(crate) fn get_catalog(&self) -> Arc<CatalogSnapshot> {
        self.transaction.writes.catalog.clone().unwrap_or_else(|| self.node.catalog.get_snapshot())
    }

    pub fn get_time_zone(&self) -> TimeZone {
        self.get_settings().get_time_zone()
    }

    /// Returns how long the client may read no data before it is disconnected.
    pub fn get_send_timeout(&self) -> Duration {
        self.get_settings().get_time_limit(SEND_TIMEOUT).unwrap_or(Duration::MAX)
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

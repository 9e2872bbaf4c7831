//! Binds a session's statements, and fetches what the binder finds missing.

pub(crate) mod bind_context;
mod dependencies;
mod empty_scans;
pub(crate) mod name_locks;
mod validation;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cutwise_runtime::run_compute_unless;
use cutwise_sql::{Parameter, ParsedStatement, Statement};
use cutwise_types::{Result, SqlState};
use tokio::time::{Instant, sleep};

pub(crate) use self::dependencies::{Binding, Dependencies};
pub(crate) use self::validation::{create_outdated_error, is_binding_outdated};
use crate::activity::{ActivityFilter, ActivityReport};
use crate::binding::bind_context::SessionContext;
use crate::query::readable_nodes::NodeSelection;
use crate::session::settings::UNAVAILABLE_TIMEOUT;
use crate::{Command, Session};

/// Bounds the delay of an error for a misspelled name while the catalog's voters are unreachable.
pub const CATALOG_REFRESH_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const UNKNOWN_NAME_STATES: [SqlState; 3] =
    [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_COLUMN, SqlState::UNAVAILABLE];

impl Session {
    /// The binder performs no I/O, so a statement that reads the activity of other nodes is bound
    /// twice: first to find out what it needs.
    pub(crate) async fn bind_command(
        &mut self,
        command: &Command,
        parameters: &[Parameter],
    ) -> Result<Statement> {
        let parameters: Arc<[Parameter]> = parameters.into();
        let bind = move |statement: &ParsedStatement, context: &SessionContext| {
            cutwise_sql::bind(statement, context, &parameters)
        };
        let mut statement = self.run_binder(command, None, bind.clone()).await?;
        while let Some(id) = self.binding.get_requested_activity().traced_query_id {
            Box::pin(self.node.gather_trace(id, &self.get_user())).await;
            statement = self.run_binder(command, None, bind.clone()).await?;
        }
        self.adopt_routed_binding()?;
        let filter = self.binding.get_requested_activity();
        if filter == ActivityFilter::default() {
            return Ok(statement);
        }
        let report = self.gather_activity(filter).await;
        self.run_binder(command, Some(Arc::new(report)), bind).await
    }

    /// Runs `bind`, and again on a newer catalog if a name is unknown: another node may have
    /// acknowledged DDL that has not been flooded to this one yet. Waits for a name that is locked.
    pub(crate) async fn run_binder<T: Send + 'static>(
        &mut self,
        command: &Command,
        activity: Option<Arc<ActivityReport>>,
        bind: impl Fn(&ParsedStatement, &SessionContext) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        if !command.ends_transaction() {
            self.check_transaction_status()?;
        }
        self.node.catalog.refresh_after_pause().await;
        let bind = Arc::new(bind);
        let (mut is_catalog_current, mut knows_all_nodes) = (false, self.node.knows_all_nodes());
        let deadline = Instant::now() + self.get_settings().get_duration(UNAVAILABLE_TIMEOUT);
        let mut has_awaited_commits = false;
        loop {
            self.check_login()?;
            if !command.ends_transaction() {
                self.replay_ddl()?;
            }
            let context = SessionContext {
                is_catalog_current,
                knows_all_nodes,
                activity: activity.clone(),
                ..self.create_context()
            };
            let dependencies = context.dependencies.clone();
            self.binding = Binding {
                catalog: context.catalog.clone(),
                dependencies: dependencies.clone(),
                node_selection: context.node_selection.clone(),
                inlined_row_memory: Arc::default(),
            };
            let (bind, command, is_short) =
                (bind.clone(), command.clone(), command.is_cheap_to_bind(&context));
            let result =
                run_compute_unless(is_short, move || bind(command.get_statement(), &context)).await;
            let lock = self.find_statement_lock(&dependencies.resolved_names.lock());
            if let Some(lock) = lock {
                self.wait_for_name_lock(lock).await?;
                continue;
            }
            if dependencies.lists_catalog.load(Ordering::Relaxed)
                && !std::mem::replace(&mut has_awaited_commits, true)
                && !self.binding.catalog.prepared_transactions.is_empty()
            {
                self.node.catalog.wait_for_delegated_changes(|_, _| true).await;
                continue;
            }
            let empty_scans = std::mem::take(&mut *dependencies.empty_scans.lock());
            if result.is_ok() && !is_catalog_current && !empty_scans.is_empty() {
                match Box::pin(self.node.confirm_empty_scans(&empty_scans)).await {
                    Ok(())
                        if self.node.catalog.get_snapshot().version
                            == self.binding.catalog.version =>
                    {
                        return result;
                    }
                    Ok(()) => {}
                    Err(error) if Instant::now() >= deadline => return Err(error),
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
                continue;
            }
            let error = match result {
                Err(error) if !is_catalog_current && UNKNOWN_NAME_STATES.contains(&error.state) => {
                    error
                }
                result => return result,
            };
            let is_unavailable = error.state == SqlState::UNAVAILABLE;
            if is_unavailable {
                self.node.wait_until_started().await;
            }
            let refresh =
                tokio::time::timeout(CATALOG_REFRESH_TIMEOUT, self.node.catalog.refresh());
            is_catalog_current = matches!(refresh.await, Ok(Ok(_)));
            if is_catalog_current {
                continue;
            }
            if is_unavailable
                && !knows_all_nodes
                && self.node.wait_for_node_list(CATALOG_REFRESH_TIMEOUT).await
            {
                knows_all_nodes = true;
            } else if self.get_catalog().version == self.binding.catalog.version {
                return Err(error);
            }
        }
    }

    pub(crate) fn create_context(&mut self) -> SessionContext {
        SessionContext {
            node: Some(self.node.clone()),
            catalog: self.get_catalog(),
            is_catalog_current: false,
            knows_all_nodes: false,
            dependencies: Arc::default(),
            node_selection: Arc::new(NodeSelection::with_excluded_homes(
                self.statement.attempt.excluded_homes.clone(),
            )),
            omits_optional_barriers: self.statement.attempt.omits_optional_barriers,
            activity: None,
            snapshot: self.transaction.snapshot.as_ref().map(|snapshot| snapshot.contents.clone()),
            process_id: self.entry.process_id,
            temporary_tables: self
                .list_temporary_tables()
                .values()
                .map(|table| table.schema.clone())
                .collect(),
            user: self.get_user(),
            is_administrator: self.is_administrator(),
            prepared_statements: self.prepared_statements.clone(),
            cursor_columns: self
                .cursors
                .iter()
                .map(|(name, cursor)| (name.clone(), cursor.rows.columns.clone()))
                .collect(),
            is_describing_view: false,
            settings: self.get_settings().clone(),
            transaction_time: *self
                .transaction
                .start_time
                .get_or_insert_with(&*self.node.config.wall_clock),
        }
    }
}

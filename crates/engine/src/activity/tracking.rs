//! How a session records its activity, and when it ends against its client's will.

use std::net::IpAddr;
use std::sync::Arc;

use cutwise_query::{QueryOrigin, format_node_names};
use cutwise_sql::OutputColumn;
use cutwise_types::{Batch, Error, Result, SqlState};
use futures::FutureExt;
use tokio::time::Instant;

use super::{ActivityFilter, ActivityReport};
use crate::session::StatementContext;
use crate::session::settings::{APPLICATION_NAME, IDLE_SESSION_TIMEOUT, IDLE_TRANSACTION_TIMEOUT};
use crate::{ResultSet, Session, TransactionStatus};

impl Session {
    /// Returns the number that identifies the session on all nodes.
    pub fn get_process_id(&self) -> i32 {
        self.entry.process_id
    }

    pub fn set_client_address(&self, address: IpAddr) {
        self.entry.state.lock().client_address = Some(address);
    }

    pub(crate) fn get_client_address(&self) -> Option<IpAddr> {
        self.entry.state.lock().client_address
    }

    /// Replaces the [`StatementContext`], and shows `text` as the running statement.
    pub(crate) fn begin_statement(&mut self, text: Arc<str>) {
        let timestamp = (self.node.config.wall_clock)();
        self.statement = StatementContext::new(self.statement.number + 1, text.clone());
        let mut state = self.entry.state.lock();
        (state.statement_text, state.statement_timestamp) = (text, Some(timestamp));
        state.transaction_timestamp = self.transaction.start_time.or(Some(timestamp));
        state.idle_since = None;
    }

    pub(crate) fn record_idle_state(&self) {
        let mut state = self.entry.state.lock();
        state.idle_since = Some(Instant::now());
        state.transaction_status = self.transaction.status;
        state.transaction_timestamp = self.transaction.start_time;
        let name = self.get_settings().get_value(APPLICATION_NAME).unwrap_or_default();
        name.clone_into(&mut state.application_name);
    }

    pub(crate) fn describe_statement(&self) -> QueryOrigin {
        QueryOrigin {
            process_id: self.entry.process_id,
            statement_number: self.statement.number,
            sql: self.statement.text.clone(),
            role_name: self.entry.role_name.clone(),
            is_plan_visible: false,
            export_progress: Default::default(),
            start_time: self.statement.start_time,
            start_timestamp: self.entry.state.lock().statement_timestamp.unwrap_or_default(),
        }
    }

    /// Awaits the client's next `message`. An error ends the session. If the client `is_in_request`,
    /// a message that has arrived precedes a termination, because it may end a committed request.
    pub async fn wait_while_idle<T>(
        &mut self,
        message: impl Future<Output = T>,
        is_in_request: bool,
    ) -> Result<T> {
        self.record_idle_state();
        let is_idle = self.transaction.status == TransactionStatus::Idle;
        let (setting, state) = match is_idle {
            true => (IDLE_SESSION_TIMEOUT, SqlState::IDLE_SESSION_TIMEOUT),
            false => (IDLE_TRANSACTION_TIMEOUT, SqlState::IDLE_TRANSACTION_TIMEOUT),
        };
        if let Some(error) = self.entry.get_termination_error().filter(|_| !is_in_request) {
            return Err(error);
        }
        let timeout =
            self.get_settings().get_time_limit(setting).filter(|_| !(is_idle && is_in_request));
        let result = tokio::select! {
            biased;
            message = message => Ok(message),
            error = self.wait_for_termination() => Err(error),
            () = tokio::time::sleep(timeout.unwrap_or_default()), if timeout.is_some() => {
                Err(Error::new(state, format!("terminating connection due to {setting}")))
            }
        };
        self.entry.state.lock().idle_since = None;
        result.inspect_err(|error| self.entry.terminate_session(error.clone()))
    }

    /// Awaits the next `data` of a `COPY`. A client that sends none holds memory as an idle one does.
    pub async fn wait_for_copy_data<T>(&mut self, data: impl Future<Output = T>) -> Result<T> {
        self.entry.state.lock().stalled_since = Some(Instant::now());
        let result = tokio::select! {
            biased;
            data = data => Ok(data),
            error = self.wait_for_interruption() => Err(error),
        };
        self.entry.state.lock().stalled_since = None;
        result
    }

    /// Fails if the current statement was cancelled or has timed out.
    pub fn check_interruption(&self) -> Result<()> {
        self.wait_for_interruption().now_or_never().map_or(Ok(()), Err)
    }

    /// Fails if the transfer of `rows` must stop. That closes their cursor, whose position is
    /// already past the unsent rows.
    pub fn check_transfer_interruption(&mut self, rows: &ResultSet) -> Result<()> {
        match self.check_interruption() {
            Err(error) if !rows.has_committed_changes => {
                self.cursors.retain(|name, _| Some(name) != rows.cursor_name.as_ref());
                self.record_outcome(Err(error), self.statement.start_time)
            }
            _ => Ok(()),
        }
    }

    /// Whether a commit of the transaction would differ from its rollback.
    pub(crate) fn has_uncommitted_changes(&self) -> bool {
        let transaction = &self.transaction;
        !transaction.writes.is_empty()
            || !transaction.bulk_loads.is_empty()
            || transaction.has_run_ddl
            || !transaction.routed.is_empty()
            || transaction.settings.after_commit.is_some()
            || self.has_uncommitted_holdable_cursor()
    }

    pub fn wait_for_termination(&self) -> impl Future<Output = Error> + use<> {
        self.entry.clone().wait_for_termination()
    }

    /// Charges `batch` to the memory limit, and to this session, until the result is dropped.
    pub(crate) fn hold_rows(&self, columns: Vec<OutputColumn>, batch: Batch) -> Result<ResultSet> {
        let reservation = self.node.resources.memory.reserve(batch.estimate_bytes())?;
        Ok(ResultSet::new(columns, batch, self.entry.track_reservation(reservation)))
    }

    pub(crate) async fn gather_activity(&mut self, filter: ActivityFilter) -> ActivityReport {
        let topology = self.node.mesh.get_topology();
        let report =
            self.node.gather_activity(topology.list_nodes(), filter, &self.entry.role_name).await;
        let silent_nodes = topology.list_nodes().difference(&report.nodes);
        // The table of health has a row for each of them.
        let is_health_only =
            filter == ActivityFilter { includes_health: true, ..Default::default() };
        if !silent_nodes.is_empty() && !is_health_only {
            let names = format_node_names(&topology, &silent_nodes);
            let subject = match filter.includes_restore_points {
                true => "restore point files",
                false => "sessions and queries",
            };
            self.notices.push(format!("left out the {subject} of {names}, which did not answer"));
        }
        report
    }
}

//! When portals run and when they end.

use std::sync::Arc;

use cutwise_engine::{
    Outcome, PreparedStatement, SharedReservation, StatementResult, TransactionStatus,
};
use cutwise_formats::ValueFormat;
use cutwise_sql::Parameter;
use cutwise_types::Result;
use pgwire::messages::PgWireFrontendMessage as Frontend;

use super::connection::{Connection, run_until_disconnect};

pub struct Portal {
    pub statement: Arc<PreparedStatement>,
    pub parameters: Vec<Parameter>,
    pub result_formats: Vec<ValueFormat>,
    /// Set when the statement has run, so that it runs once.
    pub result: Option<Result<StatementResult>>,
    pub sent_row_count: usize,
    /// The id of the session's latest savepoint at `Bind`.
    pub savepoint_id: u64,
    /// The memory of `parameters`.
    pub _reservation: Option<SharedReservation>,
}

impl Connection {
    /// A query's snapshot dates from its `Bind`. A query that is executed directly after its `Bind`
    /// runs then; any other runs here, before the client or `next_message` can change data.
    pub async fn run_pending_query(&mut self, next_message: &Frontend) {
        let Some(name) =
            self.pending_query.take_if(|_| !matches!(next_message, Frontend::Describe(_)))
        else {
            return;
        };
        let is_idle = self.session.get_transaction_status() == TransactionStatus::Idle;
        match next_message {
            Frontend::Execute(execute) if execute.name.as_deref().unwrap_or("") == name => return,
            Frontend::Sync(_) if is_idle => return,
            _ => {}
        }
        if let Some(portal) = self.portals.get_mut(&name)
            && let Some(command) = &portal.statement.command
        {
            let cancel_handle = self.session.get_cancel_handle();
            let execution = self.session.try_command(command, &portal.parameters, false);
            let outcome = run_until_disconnect(&mut self.reader, cancel_handle, execution).await;
            portal.result = Some(outcome.and_then(Outcome::into_result));
        }
    }

    /// Portals end with their transaction, and with a rollback to an earlier savepoint.
    pub fn close_expired_portals(&mut self) {
        if let Some(savepoint_id) = self.session.take_restored_savepoint_id() {
            self.portals.retain(|_, portal| portal.savepoint_id < savepoint_id);
        }
        if self.session.get_transaction_status() == TransactionStatus::Idle {
            self.portals.clear();
        }
    }
}

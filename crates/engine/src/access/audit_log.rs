//! Log lines for changes of access, and for statements that are denied, refused or slow.

use std::time::Duration;

use cutwise_catalog::{AccessChange, CatalogChange};
use cutwise_sql::REDACTION_MARKER;
use cutwise_types::{Error, Result, SqlState};
use tokio::time::Instant;

use crate::Session;
use crate::activity::shorten_text;

/// Leaves room for the lists of nodes in recovery advice.
const MAX_MESSAGE_CHARACTERS: usize = 16_384;
const SLOW_STATEMENT_DURATION: Duration = Duration::from_secs(5);

impl Session {
    /// Logs the committed `change` if it affects roles or privileges. Verifiers are left out.
    pub(crate) fn log_access_change(&self, change: &CatalogChange) {
        use AccessChange::{CheckAdministrator, CheckOtherLogin, CheckVerifier};
        let user = &*self.get_user();
        match change {
            CatalogChange::Batch(changes) | CatalogChange::Transaction { changes, .. } => {
                changes.iter().for_each(|change| self.log_access_change(change));
            }
            CatalogChange::CreateRole(role) => {
                tracing::info!(user, role = role.name, "role created")
            }
            CatalogChange::AlterRole { name, verifier, is_restricted } => {
                let (is_password_changed, is_administrator) =
                    (verifier.is_some(), is_restricted.map(|flag| !flag));
                tracing::info!(
                    user,
                    role = name,
                    is_password_changed,
                    is_administrator,
                    "role altered"
                );
            }
            CatalogChange::DropRole { name, .. } => {
                tracing::info!(user, role = name, "role dropped")
            }
            CatalogChange::Access(
                CheckVerifier { .. } | CheckAdministrator { .. } | CheckOtherLogin { .. },
            ) => {}
            CatalogChange::Access(change) => tracing::info!(user, ?change, "access changed"),
            _ => {}
        }
    }

    /// Logs the `result` of a statement, or of its step that began at `start_time`. Returns it as
    /// the client may see it.
    pub(crate) fn record_outcome<T>(&self, result: Result<T>, start_time: Instant) -> Result<T> {
        let result = result.map_err(|error| self.authorize_error_detail(error));
        let error = result.as_ref().err().map(|error| self.summarize_error(error));
        self.log_outcome(error.as_ref(), start_time.elapsed());
        if let Some(error) = &error {
            self.node.executor.record_failure(&self.describe_statement(), error);
        }
        result
    }

    /// A message may quote a value of any length, or the part of the statement that was redacted.
    fn summarize_error(&self, error: &Error) -> Error {
        match self.statement.text.ends_with(REDACTION_MARKER) {
            true => Error::new(error.state, REDACTION_MARKER.trim_start()),
            false => Error::new(error.state, shorten_text(&error.message, MAX_MESSAGE_CHARACTERS)),
        }
    }

    fn log_outcome(&self, error: Option<&Error>, duration: Duration) {
        let Some(login) = &self.login else { return };
        let (user, statement) = (&*login.user, &*self.statement.text);
        let duration_ms = duration.as_millis() as u64;
        match error {
            Some(Error { state: SqlState::INSUFFICIENT_PRIVILEGE, message, .. }) => {
                tracing::warn!(user, statement, error = message, "statement denied");
            }
            Some(Error { state, message, .. }) if is_refusal(*state) => {
                tracing::warn!(
                    user,
                    statement,
                    duration_ms,
                    ?state,
                    error = message,
                    "statement refused"
                );
            }
            _ if duration >= SLOW_STATEMENT_DURATION => {
                tracing::info!(user, statement, duration_ms, "slow statement");
            }
            _ => {}
        }
    }
}

fn is_refusal(state: SqlState) -> bool {
    [
        SqlState::UNAVAILABLE,
        SqlState::LIMIT_EXCEEDED,
        SqlState::OUTCOME_UNKNOWN,
        SqlState::CANCELLED,
        SqlState::UNSUPPORTED,
    ]
    .contains(&state)
        || state.as_str().starts_with("53")
}

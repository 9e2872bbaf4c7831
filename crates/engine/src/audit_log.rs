//! Log lines for changes of access, and for statements that are denied, refused or slow.

use std::time::Duration;

use cutwise_catalog::{AccessChange, CatalogChange};
use cutwise_types::{Error, SqlState};

use crate::Session;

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

    pub(crate) fn log_outcome(&self, error: Option<&Error>, duration: Duration) {
        let Some(login) = &self.login else { return };
        let (user, statement) = (&*login.user, &*self.statement_text);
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

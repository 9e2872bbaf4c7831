//! What only administrators may do. The binder checks the privileges on tables and views.

use cutwise_catalog::CatalogSnapshot;
use cutwise_execution::QueryRecord;
use cutwise_sql::{AccessStatement, RoleChange, Statement};
use cutwise_types::{Error, Result, SqlState};

use crate::activity::REDACTED_TEXT;
use crate::settings::{MAX_QUERY_TIME, Settings};
use crate::{Node, Session};

impl Session {
    pub(crate) fn is_administrator(&self) -> bool {
        let catalog = self.node.catalog.get_snapshot();
        self.login.as_ref().is_none_or(|login| catalog.is_administrator(&login.user))
    }

    /// A kind of `statement` that is not listed here requires an administrator.
    pub(crate) fn authorize_write(&self, statement: &Statement) -> Result<()> {
        use Statement::{Access, CopyIn, Delete, Insert, Truncate, Update};
        let user = self.get_user();
        let is_open_to_all = match statement {
            Insert(_) | Update(_) | Delete(_) | Truncate(_) | CopyIn(_) => true,
            Access(AccessStatement::AlterRole { name, change: RoleChange::Options(options) }) => {
                name.as_ref().is_none_or(|name| *name == *user)
                    && options.attributes.is_empty()
                    && options.parent_roles.is_empty()
            }
            _ => false,
        };
        if is_open_to_all || self.is_administrator() {
            return Ok(());
        }
        let message =
            format!("permission denied: role \"{user}\" is not an administrator (SUPERUSER)");
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Fails if `settings` let the role use the links for longer than its own setting does.
    pub(crate) fn authorize_settings(&self, settings: &Settings) -> Result<()> {
        let user = self.get_user();
        let role_settings = build_role_settings(&self.node.catalog.get_snapshot(), &user);
        let is_within_limit = role_settings.get_time_limit(MAX_QUERY_TIME).is_none_or(|limit| {
            settings.get_time_limit(MAX_QUERY_TIME).is_some_and(|time| time <= limit)
        });
        if is_within_limit || self.is_administrator() {
            return Ok(());
        }
        let message = format!(
            "permission denied: role \"{user}\" may not raise {MAX_QUERY_TIME} above {}; an \
             administrator can, with ALTER ROLE ... SET",
            role_settings.get_value(MAX_QUERY_TIME)?
        );
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }
}

pub fn build_role_settings(catalog: &CatalogSnapshot, role: &str) -> Settings {
    let mut settings = Settings::default();
    for (name, value) in catalog.list_role_settings(role) {
        // A setting that another version stored must not prevent logins.
        if let Err(error) = settings.set_value(name, value) {
            tracing::warn!(role, %error, "ignoring a setting of a role");
        }
    }
    settings
}

impl Node {
    /// Returns the recent queries as `role` may see them. Text, errors and plans can contain data.
    pub fn list_visible_queries(&self, role: &str) -> Vec<QueryRecord> {
        let mut queries = self.executor.list_queries();
        if !self.catalog.get_snapshot().is_administrator(role) {
            for query in queries.iter_mut().filter(|query| *query.origin.role_name != *role) {
                (query.origin.sql, query.planned) = (REDACTED_TEXT.into(), None);
                if let Some(Err(error)) = &mut query.outcome {
                    error.message = REDACTED_TEXT.into();
                }
            }
        }
        queries
    }
}

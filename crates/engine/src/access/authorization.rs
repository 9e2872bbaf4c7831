//! What only administrators may do. The binder checks the privileges on tables and views.

use cutwise_algebra::Plan;
use cutwise_catalog::CatalogSnapshot;
use cutwise_query::QueryRecord;
use cutwise_sql::{AccessStatement, Privilege, RoleChange, Statement};
use cutwise_types::{Error, Result, SqlState};

use crate::activity::REDACTED_TEXT;
use crate::session::settings::{
    MAX_CATALOG_AGE, MAX_QUERY_TIME, OFFLINE_MODIFICATION, ROLE_ONLY_NAMES, Settings,
};
use crate::session::temporary_tables::FIRST_TEMPORARY_TABLE_ID;
use crate::{Node, Session};

/// The first administrator. It repairs the cluster during outages, so by default no partition limits it.
pub const OPERATOR_ROLE: &str = "operator";
const OPERATOR_SETTINGS: [(&str, &str); 2] = [(MAX_CATALOG_AGE, "0"), (OFFLINE_MODIFICATION, "on")];

pub fn check_session_setting(name: &str) -> Result<()> {
    if !ROLE_ONLY_NAMES.iter().any(|other| other.eq_ignore_ascii_case(name)) {
        return Ok(());
    }
    let message = format!("permission denied: only ALTER ROLE ... SET can change {name}");
    Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
}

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
            Statement::CreateFilledTable { is_temporary, .. } => *is_temporary,
            Statement::DropTemporaryTables(_) => true,
            Access(AccessStatement::AlterRole { name, change: RoleChange::Options(options) }) => {
                name.as_ref().is_none_or(|name| *name == *user)
                    && options.attributes.is_empty()
                    && options.parent_roles.is_empty()
                    && options.connection_limit.is_none()
            }
            _ => false,
        };
        if is_open_to_all || self.is_administrator() {
            return Ok(());
        }
        self.node.catalog.get_snapshot().check_administrator(&user)
    }

    /// Estimates and measured sizes describe the rows that a view omits too.
    pub(crate) fn authorize_estimates(&self, plan: &Plan) -> Result<()> {
        let (catalog, user) = (self.node.catalog.get_snapshot(), self.get_user());
        let Some(table) =
            find_unreadable_table(&catalog, &user, plan).filter(|_| !self.is_administrator())
        else {
            return Ok(());
        };
        let message = format!(
            "permission denied for table {table}: role \"{user}\" needs SELECT on it to see the plan"
        );
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Shows the stored values that `error` carries only if the role may read their table.
    pub(crate) fn authorize_error_detail(&self, error: Error) -> Error {
        error.resolve_detail(|id| {
            let catalog = self.node.catalog.get_snapshot();
            id >= FIRST_TEMPORARY_TABLE_ID
                || self.is_administrator()
                || catalog.get_table_by_id(id).is_some_and(|table| {
                    let privilege = Privilege::Select.get_name();
                    catalog.has_privilege(&self.get_user(), &table.name, privilege)
                })
        })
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

fn find_unreadable_table<'a>(
    catalog: &'a CatalogSnapshot,
    role: &str,
    plan: &Plan,
) -> Option<&'a str> {
    let tables =
        plan.list_scans().into_iter().filter_map(|scan| catalog.get_table_by_id(scan.table));
    tables
        .map(|table| table.name.as_str())
        .find(|name| !catalog.has_privilege(role, name, Privilege::Select.get_name()))
}

pub fn build_role_settings(catalog: &CatalogSnapshot, role: &str) -> Settings {
    let mut settings = Settings::default();
    let defaults = OPERATOR_SETTINGS.into_iter().filter(|_| role == OPERATOR_ROLE);
    let stored = catalog.list_role_settings(role).map(|(name, value)| (&**name, &**value));
    for (name, value) in defaults.chain(stored) {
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
            for query in queries.iter_mut().filter(|query| !query.origin.is_plan_visible) {
                (query.planned, query.recorder) = (None, None);
                // An overflow in a row that a view omits causes another attempt.
                (query.measurements.attempt_count, query.measurements.rounds) = (0, 0.0);
            }
            for query in queries.iter_mut().filter(|query| *query.origin.role_name != *role) {
                query.origin.sql = REDACTED_TEXT.into();
                (query.planned, query.recorder) = (None, None);
                if let Some(Err(error)) = &mut query.outcome {
                    error.message = REDACTED_TEXT.into();
                }
            }
        }
        queries
    }
}

//! A role's share of the links and cores, and its connection limit.

use cutwise_catalog::CatalogSnapshot;
use cutwise_runtime::{Share, SharePriority};
use cutwise_types::{Error, Result, SqlState};

use crate::Session;
use crate::access::authorization::build_role_settings;
use crate::session::settings::{PRIORITY, Settings};

/// In ascending order.
const PRIORITIES: [(&str, SharePriority); 3] =
    [("low", SharePriority::Low), ("normal", SharePriority::Normal), ("high", SharePriority::High)];

fn find_priority_index(settings: &Settings) -> usize {
    let index = PRIORITIES.iter().position(|(name, _)| settings.has_value(PRIORITY, name));
    index.expect("the setting has one of its choices")
}

impl Session {
    /// A session that is older than a lower priority of its role gets that priority too.
    pub(crate) fn get_share(&self) -> Share {
        let (catalog, user) = (self.node.catalog.get_snapshot(), self.get_user());
        let index =
            find_priority_index(self.get_settings()).min(self.find_max_priority_index(&catalog));
        let role_index = catalog.roles.keys().take_while(|name| ***name < *user).count();
        Share::new(PRIORITIES[index].1, role_index)
    }

    fn find_max_priority_index(&self, catalog: &CatalogSnapshot) -> usize {
        match self.is_administrator() {
            true => PRIORITIES.len() - 1,
            false => find_priority_index(&build_role_settings(catalog, &self.get_user())),
        }
    }

    /// Fails if `settings` have a higher priority than the role may use.
    pub(crate) fn authorize_priority(&self, settings: &Settings) -> Result<()> {
        let max_index = self.find_max_priority_index(&self.node.catalog.get_snapshot());
        if find_priority_index(settings) <= max_index {
            return Ok(());
        }
        let message = format!(
            "permission denied: role \"{}\" may not raise {PRIORITY} above {}; an administrator \
             can, with ALTER ROLE ... SET",
            self.get_user(),
            PRIORITIES[max_index].0
        );
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// Fails with 53300 if the role already has as many clients on this node as its `CONNECTION LIMIT`.
    /// Must precede [`Self::set_client_address`]. As in PostgreSQL, an administrator has no limit.
    pub fn check_connection_limit(&self) -> Result<()> {
        let (catalog, user) = (self.node.catalog.get_snapshot(), self.get_user());
        let Some(limit) = catalog.get_connection_limit(&user).filter(|_| !self.is_administrator())
        else {
            return Ok(());
        };
        let mut sessions = self.node.sessions.list_sessions();
        sessions
            .retain(|entry| entry.role_name == user && entry.state.lock().client_address.is_some());
        if sessions.len() < limit as usize {
            return Ok(());
        }
        let message =
            format!("too many connections for role \"{user}\": the limit is {limit} on each node");
        Err(Error::new(SqlState::TOO_MANY_CONNECTIONS, message))
    }
}

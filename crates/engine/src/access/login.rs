//! The role of a session, which is checked again before each statement.

use std::sync::Arc;

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot, ScramVerifier};
use cutwise_types::{Error, Result, SqlState};

use crate::{Node, Session};

pub struct Login {
    pub user: Arc<str>,
    /// The verifier of the password that the client knows.
    verifier: ScramVerifier,
    /// The verifier that this session set last, which may not be committed.
    changed_verifier: Option<ScramVerifier>,
}

impl Login {
    pub fn new(user: &str, verifier: ScramVerifier) -> Self {
        Self { user: user.into(), verifier, changed_verifier: None }
    }

    pub fn record_password_change(&mut self, change: &CatalogChange) {
        match change {
            CatalogChange::AlterRole { name, verifier: Some(verifier), .. }
                if *name == *self.user =>
            {
                self.changed_verifier = Some(verifier.clone());
            }
            CatalogChange::Batch(changes) => {
                changes.iter().for_each(|change| self.record_password_change(change))
            }
            _ => {}
        }
    }

    /// Makes the transaction of `changes` fail unless the role is an administrator when it commits.
    pub fn require_administrator(&self, changes: &mut Vec<CatalogChange>) {
        use {AccessChange::CheckAdministrator, CatalogChange::Access};
        if !matches!(changes.first(), Some(Access(CheckAdministrator { .. }))) {
            changes.insert(0, Access(CheckAdministrator { role: self.user.to_string() }));
        }
    }

    /// Returns a change that makes its transaction fail if the role's password was replaced.
    pub fn build_password_check(&self) -> CatalogChange {
        let (role, verifier) = (self.user.to_string(), self.verifier.clone());
        CatalogChange::Access(AccessChange::CheckVerifier { role, verifier })
    }

    /// Fails once the role is dropped or another session changes its password, so that either
    /// locks out a client that connected with a leaked password.
    pub fn check_role(&mut self, catalog: &CatalogSnapshot) -> Result<()> {
        let cause = match catalog.roles.get(&*self.user) {
            Some(role) if role.verifier == self.verifier => return Ok(()),
            Some(role) if Some(&role.verifier) == self.changed_verifier.as_ref() => {
                self.verifier = role.verifier.clone();
                return Ok(());
            }
            Some(_) => "has a new password; connect again",
            None => "was dropped",
        };
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("role \"{}\" {cause}", self.user)))
    }
}

impl Node {
    /// Opens a session for a client that knows the password of `verifier`. The session is locked out
    /// if `user` has another one by now.
    pub fn open_authenticated_session(&self, user: &str, verifier: ScramVerifier) -> Session {
        self.prepare_read_lease(user);
        let mut session = self.open_session(user);
        session.login = Some(Login::new(user, verifier));
        session
    }
}

impl Session {
    /// Terminates the session if its role is locked out. Precedes every reply that may have data.
    pub fn check_login(&mut self) -> Result<()> {
        let Some(login) = &mut self.login else { return Ok(()) };
        let result = login.check_role(&self.node.catalog.get_snapshot());
        result.inspect_err(|error| self.entry.terminate_session(error.clone()))
    }
}

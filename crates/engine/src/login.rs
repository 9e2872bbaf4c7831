//! The role of a session, which is checked again before each statement.

use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, Role, ScramVerifier};
use cutwise_types::{Error, Result, SqlState};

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

    pub fn record_password_change(&mut self, role_name: &str, verifier: &ScramVerifier) {
        if role_name == &*self.user {
            self.changed_verifier = Some(verifier.clone());
        }
    }

    /// Fails once the role is dropped or another session changes its password, so that either
    /// locks out a client that connected with a leaked password.
    pub fn find_role<'a>(&mut self, catalog: &'a CatalogSnapshot) -> Result<&'a Role> {
        let cause = match catalog.roles.get(&*self.user) {
            Some(role) if role.verifier == self.verifier => return Ok(role),
            Some(role) if Some(&role.verifier) == self.changed_verifier.as_ref() => {
                self.verifier = role.verifier.clone();
                return Ok(role);
            }
            Some(_) => "has a new password; connect again",
            None => "was dropped",
        };
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, format!("role \"{}\" {cause}", self.user)))
    }
}

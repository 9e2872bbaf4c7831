//! Logins, roles, privileges and the audit log.

pub(crate) mod audit_log;
pub(crate) mod authorization;
pub(crate) mod login;
pub(crate) mod passwords;
pub(crate) mod role_leases;
pub(crate) mod role_limits;
pub(crate) mod roles;

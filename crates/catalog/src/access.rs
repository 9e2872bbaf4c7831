//! What roles may do without being administrators, and their settings.

use std::collections::{BTreeMap, BTreeSet};

use cutwise_types::{Error, Result, SqlState};
use serde::{Deserialize, Serialize};

use crate::{CatalogSnapshot, ScramVerifier};

/// A role's name, or `None` for `PUBLIC`.
pub type Grantee = Option<String>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessControl {
    /// By role. A role without an entry is a member of `pg_read_all_data` only.
    memberships: BTreeMap<String, BTreeSet<PredefinedRole>>,
    /// By relation: each grantee with the name of a privilege, such as `SELECT`.
    pub grants: BTreeMap<String, BTreeSet<(Grantee, String)>>,
    /// The initial value of a setting in a role's sessions, by role and setting.
    pub settings: BTreeMap<(String, String), String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PredefinedRole {
    ReadAllData,
    WriteAllData,
}

impl PredefinedRole {
    pub const ALL: [Self; 2] = [Self::ReadAllData, Self::WriteAllData];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::ReadAllData => "pg_read_all_data",
            Self::WriteAllData => "pg_write_all_data",
        }
    }

    /// Returns the role whose members have `privilege` on every relation.
    fn from_privilege(privilege: &str) -> Option<Self> {
        match privilege {
            "SELECT" => Some(Self::ReadAllData),
            "INSERT" | "UPDATE" | "DELETE" => Some(Self::WriteAllData),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessChange {
    /// `relations` is `None` for all tables and views that exist.
    SetPrivileges {
        grantee: Grantee,
        relations: Option<Vec<String>>,
        privileges: Vec<String>,
        is_granted: bool,
    },
    SetMembership {
        role: String,
        parent: PredefinedRole,
        is_member: bool,
    },
    SetSetting {
        role: String,
        name: String,
        value: String,
    },
    /// `name` is `None` for all settings.
    ResetSetting {
        role: String,
        name: Option<String>,
    },
    /// Fails unless `role` has `verifier`, so that a session that knows only a replaced password
    /// cannot commit a new one.
    CheckVerifier {
        role: String,
        verifier: ScramVerifier,
    },
    /// Fails unless `role` is an administrator, so that a demotion stops its open transactions.
    CheckAdministrator {
        role: String,
    },
    /// Fails if `role` is the only administrator that can log in.
    CheckOtherLogin {
        role: String,
    },
}

fn set_presence<T: Ord>(set: &mut BTreeSet<T>, element: T, is_present: bool) {
    match is_present {
        true => set.insert(element),
        false => set.remove(&element),
    };
}

/// A role's connection limit is stored among its settings under this name, which `SET` does not accept.
const CONNECTION_LIMIT: &str = "connection limit";

impl AccessChange {
    pub fn set_connection_limit(role: &str, limit: Option<u32>) -> Self {
        let (role, name) = (role.into(), CONNECTION_LIMIT.into());
        match limit {
            Some(limit) => Self::SetSetting { role, name, value: limit.to_string() },
            None => Self::ResetSetting { role, name: Some(name) },
        }
    }
}

impl CatalogSnapshot {
    pub fn is_administrator(&self, role: &str) -> bool {
        self.roles.get(role).is_some_and(|role| !role.is_restricted)
    }

    pub fn check_administrator(&self, role: &str) -> Result<()> {
        if self.is_administrator(role) {
            return Ok(());
        }
        let message =
            format!("permission denied: role \"{role}\" is not an administrator (SUPERUSER)");
        Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    pub fn is_member(&self, role: &str, parent: PredefinedRole) -> bool {
        match self.access.memberships.get(role) {
            Some(parents) => parents.contains(&parent),
            None => parent == PredefinedRole::ReadAllData && self.roles.contains_key(role),
        }
    }

    pub fn has_privilege(&self, role: &str, relation: &str, privilege: &str) -> bool {
        let is_granted = |grantee: Grantee| {
            let grants = self.access.grants.get(relation);
            grants.is_some_and(|grants| grants.contains(&(grantee, privilege.into())))
        };
        self.is_administrator(role)
            || PredefinedRole::from_privilege(privilege)
                .is_some_and(|parent| self.is_member(role, parent))
            || is_granted(Some(role.into()))
            || is_granted(None)
    }

    /// Returns the name and value of each setting of `role`.
    pub fn list_role_settings(&self, role: &str) -> impl Iterator<Item = (&String, &String)> {
        let settings = self.access.settings.iter().filter(move |((owner, _), _)| owner == role);
        settings
            .map(|((_, name), value)| (name, value))
            .filter(|(name, _)| *name != CONNECTION_LIMIT)
    }

    pub fn get_connection_limit(&self, role: &str) -> Option<u32> {
        self.access.settings.get(&(role.into(), CONNECTION_LIMIT.into()))?.parse().ok()
    }

    pub(crate) fn change_access(&mut self, change: &AccessChange) -> Result<()> {
        match change {
            AccessChange::SetPrivileges { grantee, relations, privileges, is_granted } => {
                grantee.iter().try_for_each(|role| self.check_role_exists(role))?;
                let list_all = || self.tables.keys().chain(self.views.keys()).cloned().collect();
                for relation in relations.clone().unwrap_or_else(list_all) {
                    if !self.has_relation(&relation) {
                        let message = format!("relation \"{relation}\" does not exist");
                        return Err(Error::new(SqlState::UNDEFINED_TABLE, message));
                    }
                    let grants = self.access.grants.entry(relation).or_default();
                    for privilege in privileges {
                        set_presence(grants, (grantee.clone(), privilege.clone()), *is_granted);
                    }
                }
                self.access.grants.retain(|_, grants| !grants.is_empty());
            }
            AccessChange::SetMembership { role, parent, is_member } => {
                self.check_role_exists(role)?;
                let parents = self.access.memberships.entry(role.clone());
                set_presence(
                    parents.or_insert([PredefinedRole::ReadAllData].into()),
                    *parent,
                    *is_member,
                );
            }
            AccessChange::SetSetting { role, name, value } => {
                self.check_role_exists(role)?;
                self.access.settings.insert((role.clone(), name.clone()), value.clone());
            }
            AccessChange::ResetSetting { role, name } => {
                self.check_role_exists(role)?;
                self.access.settings.retain(|(owner, setting), _| {
                    owner != role
                        || name.as_ref().map_or(setting == CONNECTION_LIMIT, |name| name != setting)
                });
            }
            AccessChange::CheckAdministrator { role } => self.check_administrator(role)?,
            AccessChange::CheckOtherLogin { role } => {
                let logins = self.roles.values().filter(|other| {
                    !other.is_restricted && other.verifier.stored_key.iter().any(|&byte| byte != 0)
                });
                if logins.map(|other| &other.name).eq([role]) {
                    return Err(Error::invalid_parameter(format!(
                        "the cluster must keep at least one administrator with a password, and \
                         \"{role}\" is the last"
                    )));
                }
            }
            AccessChange::CheckVerifier { role, verifier } => {
                if self.roles.get(role).is_none_or(|current| current.verifier != *verifier) {
                    let message = format!("role \"{role}\" has a new password; connect again");
                    return Err(Error::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
                }
            }
        }
        Ok(())
    }

    fn check_role_exists(&self, role: &str) -> Result<()> {
        if self.roles.contains_key(role) {
            return Ok(());
        }
        Err(Error::new(SqlState::UNDEFINED_OBJECT, format!("role \"{role}\" does not exist")))
    }
}

impl AccessControl {
    /// Ensures that a later role with the name `role` inherits nothing.
    pub(crate) fn remove_role(&mut self, role: &str) {
        self.memberships.remove(role);
        self.settings.retain(|(owner, _), _| owner != role);
        self.grants.retain(|_, grants| {
            grants.retain(|(grantee, _)| grantee.as_deref() != Some(role));
            !grants.is_empty()
        });
    }
}

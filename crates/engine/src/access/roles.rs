//! Translates role commands, `GRANT` and `REVOKE` into changes of the catalog.

use cutwise_catalog::{AccessChange, CatalogChange, CatalogSnapshot, PredefinedRole, Role};
use cutwise_sql::{AccessStatement, GrantSubject, Privilege, RoleChange, RoleOptions};
use cutwise_types::{Error, Result, SqlState};

use crate::access::passwords::resolve_verifier;
use crate::session::settings::{READ_ONLY, find_definition};

/// Every node stores a role's settings, and receives them over its links.
const MAX_SETTING_BYTES: usize = 256;

/// `user` is the session's role.
pub fn build_access_changes(
    statement: AccessStatement,
    user: &str,
    salt_seed: u64,
) -> Result<Vec<CatalogChange>> {
    Ok(match statement {
        AccessStatement::CreateRole { name, options } => {
            if name.is_empty() || name == "public" || name.starts_with("pg_") {
                return Err(Error::invalid_parameter(format!("role name \"{name}\" is reserved")));
            }
            let verifier = resolve_verifier(&name, &options, salt_seed)?
                .ok_or_else(|| Error::unsupported("a role without a PASSWORD"))?;
            let role = Role { name: name.clone(), verifier, is_restricted: true };
            let changes = vec![
                CatalogChange::CreateRole(role),
                set_membership(&name, PredefinedRole::ReadAllData, false),
            ];
            [changes, build_option_changes(&name, &options)?].concat()
        }
        AccessStatement::AlterRole { name, change } => {
            build_role_changes(name.unwrap_or(user.into()), change, salt_seed)?
        }
        AccessStatement::DropRole { names, if_exists } => {
            let drop_role = |name: String| {
                [require_other_login(&name), CatalogChange::DropRole { name, if_exists }]
            };
            names.into_iter().flat_map(drop_role).collect()
        }
        AccessStatement::Grant { subject, grantees, is_granted } => {
            let changes =
                grantees.into_iter().map(|grantee| build_grant(&subject, grantee, is_granted));
            changes.collect::<Result<Vec<_>>>()?.concat()
        }
    })
}

fn build_role_changes(
    role: String,
    change: RoleChange,
    salt_seed: u64,
) -> Result<Vec<CatalogChange>> {
    let change = match change {
        RoleChange::Options(options) => {
            let mut changes = build_option_changes(&role, &options)?;
            let is_demotion = |change: &CatalogChange| {
                matches!(change, CatalogChange::AlterRole { is_restricted: Some(true), .. })
            };
            let password = options.password.as_ref().map(Option::as_deref);
            if changes.iter().any(is_demotion) || matches!(password, Some(None | Some(""))) {
                changes.insert(0, require_other_login(&role));
            }
            let verifier = resolve_verifier(&role, &options, salt_seed)?;
            changes.push(CatalogChange::AlterRole { name: role, verifier, is_restricted: None });
            return Ok(changes);
        }
        RoleChange::Set { name, value } => {
            let definition = find_definition(&name)?;
            if definition.name == READ_ONLY {
                return Err(Error::unsupported(format_args!("{READ_ONLY} as a setting of a role")));
            }
            if value.len() > MAX_SETTING_BYTES {
                let message =
                    format!("a setting of a role may have at most {MAX_SETTING_BYTES} bytes");
                return Err(Error::new(SqlState::LIMIT_EXCEEDED, message));
            }
            let value = definition.normalize_value(&value)?;
            AccessChange::SetSetting { role, name: definition.name.into(), value }
        }
        RoleChange::Reset(name) => {
            let definition = name.as_deref().map(find_definition).transpose()?;
            AccessChange::ResetSetting { role, name: definition.map(|setting| setting.name.into()) }
        }
    };
    Ok(vec![CatalogChange::Access(change)])
}

/// Covers the options other than the password.
fn build_option_changes(role: &str, options: &RoleOptions) -> Result<Vec<CatalogChange>> {
    let set_restricted = |is_restricted| CatalogChange::AlterRole {
        name: role.into(),
        verifier: None,
        is_restricted: Some(is_restricted),
    };
    let remove_rights = |privileges: &[Privilege]| {
        vec![
            set_restricted(true),
            set_membership(
                role,
                PredefinedRole::ReadAllData,
                !privileges.contains(&Privilege::Select),
            ),
            set_membership(role, PredefinedRole::WriteAllData, false),
            set_privileges(Some(role.into()), None, privileges, false),
        ]
    };
    let attributes = options.attributes.iter().map(String::as_str).filter(|&name| name != "login");
    let mut changes = match Vec::from_iter(attributes)[..] {
        [] => Vec::new(),
        ["superuser" | "readwrite"] => vec![set_restricted(false)],
        ["nosuperuser"] => vec![set_restricted(true)],
        ["readonly"] => remove_rights(&Privilege::WRITES),
        ["noaccess"] => remove_rights(&Privilege::ALL),
        ref names => {
            let message = format!(
                "the role option \"{}\" is not supported; use one of SUPERUSER, NOSUPERUSER, \
                 READONLY and NOACCESS",
                names.join(" ")
            );
            return Err(Error::new(SqlState::UNSUPPORTED, message));
        }
    };
    for name in &options.parent_roles {
        changes.push(set_membership(role, find_predefined_role(name)?, true));
    }
    if let Some(limit) = options.connection_limit {
        changes.push(CatalogChange::Access(AccessChange::set_connection_limit(role, limit)));
    }
    Ok(changes)
}

fn build_grant(
    subject: &GrantSubject,
    grantee: Option<String>,
    is_granted: bool,
) -> Result<Vec<CatalogChange>> {
    match subject {
        GrantSubject::Privileges { privileges, relations } => {
            Ok(vec![set_privileges(grantee, relations.clone(), privileges, is_granted)])
        }
        GrantSubject::Roles(names) => {
            let role = grantee.ok_or_else(|| Error::unsupported("PUBLIC as a member of a role"))?;
            let parents = names.iter().map(|name| find_predefined_role(name));
            parents.map(|parent| Ok(set_membership(&role, parent?, is_granted))).collect()
        }
    }
}

fn find_predefined_role(name: &str) -> Result<PredefinedRole> {
    PredefinedRole::ALL.into_iter().find(|role| role.get_name() == name).ok_or_else(|| {
        let message = format!(
            "membership in role \"{name}\" is not supported; only pg_read_all_data and \
             pg_write_all_data have members"
        );
        Error::new(SqlState::UNSUPPORTED, message)
    })
}

fn require_other_login(role: &str) -> CatalogChange {
    CatalogChange::Access(AccessChange::CheckOtherLogin { role: role.into() })
}

fn set_membership(role: &str, parent: PredefinedRole, is_member: bool) -> CatalogChange {
    CatalogChange::Access(AccessChange::SetMembership { role: role.into(), parent, is_member })
}

fn set_privileges(
    grantee: Option<String>,
    relations: Option<Vec<String>>,
    privileges: &[Privilege],
    is_granted: bool,
) -> CatalogChange {
    let privileges = privileges.iter().map(|privilege| privilege.get_name().into()).collect();
    CatalogChange::Access(AccessChange::SetPrivileges {
        grantee,
        relations,
        privileges,
        is_granted,
    })
}

/// Returns a notice if a role keeps a privilege in `catalog` although `statement` revoked it.
pub fn describe_kept_privilege(
    statement: &AccessStatement,
    catalog: &CatalogSnapshot,
) -> Option<String> {
    let AccessStatement::Grant {
        subject: GrantSubject::Privileges { privileges, relations },
        grantees,
        is_granted: false,
    } = statement
    else {
        return None;
    };
    let list_all = || catalog.tables.keys().cloned().collect();
    for relation in relations.clone().unwrap_or_else(list_all) {
        for role in grantees.iter().flatten() {
            let mut names = privileges.iter().map(|privilege| privilege.get_name());
            if let Some(name) = names.find(|name| catalog.has_privilege(role, &relation, name)) {
                return Some(format!(
                    "role \"{role}\" keeps {name} on \"{relation}\" through SUPERUSER, PUBLIC, \
                     pg_read_all_data or pg_write_all_data"
                ));
            }
        }
    }
    None
}

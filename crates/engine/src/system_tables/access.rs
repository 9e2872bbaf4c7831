//! The system tables of roles and privileges.

use cutwise_catalog::{CatalogSnapshot, PredefinedRole};
use cutwise_sql::{CatalogRelation, Privilege};

use super::TableBuilder;
use super::objects::compute_oid;

pub fn list_roles(catalog: &CatalogSnapshot) -> CatalogRelation {
    TableBuilder::new(catalog.roles.keys())
        .add_column("role_name", |name| name.to_string())
        .add_column("is_read_only", |name| !can_write(catalog, name))
        .add_column("is_administrator", |name| catalog.is_administrator(name))
        .add_column("member_of", |name| {
            let parents =
                PredefinedRole::ALL.into_iter().filter(|&parent| catalog.is_member(name, parent));
            Vec::from_iter(parents.map(|parent| parent.get_name().to_owned()))
        })
        .add_column("settings", |role| {
            let settings = catalog.list_role_settings(role);
            Vec::from_iter(settings.map(|(name, value)| format!("{name}={value}")))
        })
        .add_column("oid", |name| compute_oid(name))
        .build()
}

fn can_write(catalog: &CatalogSnapshot, role: &str) -> bool {
    let can_write_to = |relation: &String| {
        Privilege::WRITES
            .iter()
            .any(|privilege| catalog.has_privilege(role, relation, privilege.get_name()))
    };
    catalog.is_administrator(role)
        || catalog.is_member(role, PredefinedRole::WriteAllData)
        || catalog.access.grants.keys().any(can_write_to)
}

pub fn list_privileges(catalog: &CatalogSnapshot) -> CatalogRelation {
    let relations = catalog.access.grants.iter();
    TableBuilder::new(
        relations.flat_map(|(name, grants)| grants.iter().map(move |grant| (name, grant))),
    )
    .add_column("table_name", |(name, _)| name.to_string())
    .add_column("role_name", |(_, (grantee, _))| grantee.clone())
    .add_column("privilege", |(_, (_, privilege))| privilege.clone())
    .build()
}

pub fn list_connection_limits(catalog: &CatalogSnapshot) -> CatalogRelation {
    let roles = catalog.roles.keys();
    TableBuilder::new(roles.filter_map(|name| Some((name, catalog.get_connection_limit(name)?))))
        .add_column("role_name", |(name, _)| name.to_string())
        .add_column("connection_limit", |(_, limit)| *limit as i32)
        .build()
}

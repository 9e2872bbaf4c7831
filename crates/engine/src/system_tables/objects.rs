//! The OIDs of relations, schemas and roles.

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::{CatalogObject, ObjectKind};
use cutwise_types::{POSTGRES_TYPES, hash_text};

use super::schema::describe_constraints;
use super::{COMPATIBILITY_VIEWS, SYSTEM_TABLES};
use crate::DATABASE_NAME;

/// PostgreSQL's built-in objects have lower identifiers.
const FIRST_USER_OID: u64 = 16_384;
/// Objects belong to the database, which stands in for a role with this OID.
const OWNER_OID: i64 = 10;
/// PostgreSQL's owner of the schema `public`.
const DATABASE_OWNER_OID: i64 = 6171;
const SCHEMAS: [(i64, &str); 3] = [(11, "pg_catalog"), (2200, "public"), (12_000, "cutwise")];
/// `pg_dump` relies on PostgreSQL's OIDs of these relations.
const CATALOG_OIDS: [(&str, i64); 10] = [
    ("pg_am", 2601),
    ("pg_attrdef", 2604),
    ("pg_attribute", 1249),
    ("pg_class", 1259),
    ("pg_constraint", 2606),
    ("pg_extension", 3079),
    ("pg_index", 2610),
    ("pg_namespace", 2615),
    ("pg_rewrite", 2618),
    ("pg_type", 1247),
];
/// `pg_table_is_visible` has this range too.
pub const FIRST_SYSTEM_TABLE_OID: i64 = 12_001;

/// Derives an object identifier from a name, so that it is stable under other changes.
pub fn compute_oid(name: &str) -> i64 {
    (FIRST_USER_OID + hash_text(name) % (i32::MAX as u64 - FIRST_USER_OID)) as i64
}

pub fn list_objects(catalog: &CatalogSnapshot, kind: ObjectKind) -> Vec<CatalogObject> {
    match kind {
        ObjectKind::Relation => list_relations(catalog).collect(),
        ObjectKind::Role => list_roles(catalog).collect(),
        ObjectKind::Schema => SCHEMAS.map(|(oid, name)| create_object(oid, None, name)).into(),
        ObjectKind::Type => Vec::new(),
        ObjectKind::Function => list_type_functions().collect(),
    }
}

fn list_relations(catalog: &CatalogSnapshot) -> impl Iterator<Item = CatalogObject> {
    let names = catalog.tables.keys().chain(catalog.views.keys());
    let keys = describe_constraints(catalog).filter(|key| key.referenced_table.is_none());
    let system_views = COMPATIBILITY_VIEWS.keys().map(|&(schema, name)| {
        let oid = CATALOG_OIDS.iter().find(|entry| entry.0 == name).map(|entry| entry.1);
        create_object(
            oid.unwrap_or_else(|| compute_oid(&format!("{schema}.{name}"))),
            Some(schema),
            name,
        )
    });
    let system_tables = (FIRST_SYSTEM_TABLE_OID..).zip(SYSTEM_TABLES);
    names
        .map(|name| create_object(compute_oid(name), Some("public"), name))
        .chain(keys.map(|key| create_object(key.oid, Some("public"), &key.name)))
        .chain(system_views)
        .chain(system_tables.map(|(oid, (name, _))| create_object(oid, Some("cutwise"), name)))
}

/// Returns the start of the names of the input and output functions of the type `type_name`.
pub fn format_function_prefix(type_name: &str) -> String {
    match type_name {
        "bool" | "int2" | "int4" | "int8" | "float4" | "float8" | "text" | "varchar" => {
            type_name.into()
        }
        _ => format!("{type_name}_"),
    }
}

fn list_type_functions() -> impl Iterator<Item = CatalogObject> {
    let prefixes =
        POSTGRES_TYPES.iter().map(|entry| entry.name).chain(["array"]).map(format_function_prefix);
    let names = prefixes
        .flat_map(|prefix| ["in", "out", "recv", "send"].map(|suffix| format!("{prefix}{suffix}")));
    names.map(|name| create_object(compute_oid(&name), Some("pg_catalog"), &name))
}

pub fn list_roles(catalog: &CatalogSnapshot) -> impl Iterator<Item = CatalogObject> {
    let roles = catalog.roles.keys().map(|name| create_object(compute_oid(name), None, name));
    roles.chain([
        create_object(OWNER_OID, None, DATABASE_NAME),
        create_object(DATABASE_OWNER_OID, None, "pg_database_owner"),
    ])
}

fn create_object(oid: i64, schema: Option<&'static str>, name: &str) -> CatalogObject {
    CatalogObject { oid, schema, name: name.into() }
}

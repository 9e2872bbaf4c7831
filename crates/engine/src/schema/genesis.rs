//! Derives the first version of the catalog from a cluster's configuration.

use std::sync::Arc;

use cutwise_catalog::{CatalogSnapshot, Role};
use cutwise_sql::Statement;
use cutwise_topology::Topology;
use cutwise_types::{Error, Result};

use crate::binding::bind_context::SessionContext;
use crate::schema::ddl::build_catalog_change;

/// `schema_sql` holds `CREATE TABLE` and `CREATE VIEW` statements. Equal arguments give equal
/// snapshots, so each node derives the catalog by itself.
pub fn create_genesis(
    topology: Arc<Topology>,
    roles: Vec<Role>,
    schema_sql: &str,
) -> Result<Arc<CatalogSnapshot>> {
    let mut catalog = Arc::new(CatalogSnapshot::genesis(topology, roles, Vec::new())?);
    for (index, parsed) in cutwise_sql::parse(schema_sql)?.iter().enumerate() {
        catalog = cutwise_sql::bind(parsed, &SessionContext::without_session(catalog.clone()), &[])
            .and_then(|statement| add_relation(&catalog, statement))
            .map_err(|error| error.add_context(format_args!("statement {}", index + 1)))?;
    }
    Ok(catalog)
}

fn add_relation(catalog: &CatalogSnapshot, statement: Statement) -> Result<Arc<CatalogSnapshot>> {
    if !matches!(statement, Statement::CreateTable { .. } | Statement::CreateView { .. })
        && !matches!(&statement, Statement::ReplaceTable { old, new } if old.columns == new.columns)
    {
        return Err(Error::unsupported(
            "in an initial schema, a statement other than CREATE TABLE, CREATE VIEW or ALTER TABLE that adds a key",
        ));
    }
    let (change, _) = build_catalog_change(statement, "", 0)?;
    Ok(Arc::new(CatalogSnapshot { version: catalog.version, ..catalog.apply_change(&change)? }))
}

//! The system tables of relations, columns, constraints, roles and types.

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::CatalogRelation;
use cutwise_types::{
    ColumnSchema, DataType, POSTGRES_TYPES, TableSchema, Value, format_value, hash_text,
    quote_identifier,
};

use super::TableBuilder;
use super::operations::join_names;
use crate::bind_context::SessionContext;

/// PostgreSQL's built-in objects have lower identifiers.
const FIRST_USER_OID: u64 = 16_384;

pub struct Constraint {
    pub name: String,
    pub definition: String,
    table_name: String,
    column_names: Vec<String>,
    referenced_table: Option<String>,
}

/// Derives an object identifier from a name, so that it is stable under other changes.
pub fn compute_oid(name: &str) -> i64 {
    (FIRST_USER_OID + hash_text(name) % (i32::MAX as u64 - FIRST_USER_OID)) as i64
}

pub fn list_tables(catalog: &CatalogSnapshot) -> CatalogRelation {
    let get_retention = |name: &str| {
        let table = catalog.get_table(name)?;
        let retention = table.retention.as_ref()?;
        Some((table.columns[retention.column].name.clone(), Value::Interval(retention.period)))
    };
    TableBuilder::new(catalog.tables.keys().chain(catalog.views.keys()))
        .add_column("table_name", |name| name.to_string())
        .add_column("nodes", |name| {
            Some(join_names(
                &catalog.topology,
                catalog.get_table(name)?.pinned_nodes.as_ref()?.iter(),
            ))
        })
        .add_column("retention_column", |name| Some(get_retention(name)?.0))
        .add_column("retention", |name| {
            Some(format_value(&get_retention(name)?.1, &DataType::Interval))
        })
        .add_column("view_definition", |&name| Some(catalog.views.get(name)?.query_sql.clone()))
        .add_column("oid", |name| compute_oid(name))
        .build()
}

/// Returns each column of a table or view, with the relation's name and its one-based position.
pub fn describe_columns(
    context: &SessionContext,
) -> impl Iterator<Item = (&String, i64, ColumnSchema)> {
    let tables = context.catalog.tables.values().map(|table| (&table.name, table.columns.clone()));
    let views = context
        .catalog
        .views
        .values()
        .filter_map(|view| Some((&view.name, describe_view(context, &view.name)?)));
    tables.chain(views).flat_map(|(name, columns)| {
        (1i64..).zip(columns).map(move |(position, column)| (name, position, column))
    })
}

pub fn list_columns(context: &SessionContext) -> CatalogRelation {
    TableBuilder::new(describe_columns(context))
        .add_column("table_name", |(name, ..)| name.to_string())
        .add_column("column_name", |(.., column)| column.name.clone())
        .add_column("ordinal_position", |&(_, position, _)| position)
        .add_column("data_type", |(.., column)| column.data_type.to_string())
        .add_column("is_nullable", |(.., column)| column.is_nullable)
        .add_column("column_default", |(.., column)| column.default_sql.clone())
        .add_column("table_oid", |(name, ..)| compute_oid(name))
        .add_column("type_oid", |(.., column)| i64::from(column.data_type.get_oid()))
        .add_column("type_modifier", |(.., column)| i64::from(column.data_type.get_modifier()))
        .add_column("type_length", |(.., column)| i64::from(column.data_type.get_length()))
        .build()
}

/// Binds the view in a context that lists no view's columns, because it may read them itself.
fn describe_view(context: &SessionContext, name: &str) -> Option<Vec<ColumnSchema>> {
    if context.is_describing_view {
        return None;
    }
    let context = SessionContext { is_describing_view: true, ..context.clone() };
    let query = format!("SELECT * FROM public.{}", quote_identifier(name));
    let statement = cutwise_sql::parse(&query).ok()?.pop()?;
    let columns = cutwise_sql::describe(&statement, &context, &[]).ok()?.columns?.into_iter();
    Some(
        columns
            .map(|column| ColumnSchema {
                name: column.name,
                data_type: column.data_type,
                is_nullable: true,
                default_sql: None,
            })
            .collect(),
    )
}

pub fn list_constraints(catalog: &CatalogSnapshot) -> CatalogRelation {
    TableBuilder::new(
        catalog.tables.values().flat_map(|table| describe_constraints(catalog, table)),
    )
    .add_column("table_name", |constraint| constraint.table_name.clone())
    .add_column("constraint_name", |constraint| constraint.name.clone())
    .add_column("column_names", |constraint| constraint.column_names.clone())
    .add_column("definition", |constraint| constraint.definition.clone())
    .add_column("oid", |constraint| compute_oid(&constraint.name))
    .add_column("table_oid", |constraint| compute_oid(&constraint.table_name))
    .add_column("referenced_oid", |constraint| {
        constraint.referenced_table.as_deref().map(compute_oid)
    })
    .build()
}

pub fn describe_constraints(catalog: &CatalogSnapshot, table: &TableSchema) -> Vec<Constraint> {
    let mut constraints = Vec::new();
    if !table.primary_key.is_empty() {
        let column_names = list_column_names(table, &table.primary_key);
        constraints.push(Constraint {
            name: format!("{}_pkey", table.name),
            definition: format!("PRIMARY KEY ({})", column_names.join(", ")),
            table_name: table.name.clone(),
            column_names,
            referenced_table: None,
        });
    }
    for key in &table.foreign_keys {
        let Some(referenced) = catalog.get_table(&key.referenced_table) else { continue };
        let column_names = list_column_names(table, &key.columns);
        let referenced_names = list_column_names(referenced, &key.referenced_columns).join(", ");
        constraints.push(Constraint {
            name: format!("{}_{}_fkey", table.name, column_names.join("_")),
            definition: format!(
                "FOREIGN KEY ({}) REFERENCES {}({referenced_names})",
                column_names.join(", "),
                referenced.name
            ),
            table_name: table.name.clone(),
            column_names,
            referenced_table: Some(referenced.name.clone()),
        });
    }
    constraints
}

fn list_column_names(table: &TableSchema, columns: &[usize]) -> Vec<String> {
    columns.iter().filter_map(|&index| Some(table.columns.get(index)?.name.clone())).collect()
}

pub fn list_roles(catalog: &CatalogSnapshot) -> CatalogRelation {
    TableBuilder::new(catalog.roles.values())
        .add_column("role_name", |role| role.name.clone())
        .add_column("is_read_only", |role| role.is_read_only)
        .build()
}

pub fn list_types() -> CatalogRelation {
    TableBuilder::new(&POSTGRES_TYPES)
        .add_column("data_type", |entry| entry.data_type.to_string())
        .add_column("short_name", |entry| entry.name.to_owned())
        .add_column("oid", |entry| i64::from(entry.oid))
        .add_column("array_oid", |entry| i64::from(entry.array_oid))
        .build()
}

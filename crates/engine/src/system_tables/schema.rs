//! The system tables of relations, columns, constraints and types.

use std::sync::{Arc, OnceLock};

use cutwise_catalog::CatalogSnapshot;
use cutwise_sql::{CatalogRelation, OutputColumn, format_identifier};
use cutwise_types::{ColumnSchema, DataType, POSTGRES_TYPES, TableSchema, Value, format_value};

use super::objects::{FIRST_SYSTEM_TABLE_OID, compute_oid, format_function_prefix};
use super::operations::join_names;
use super::{Oid, SYSTEM_TABLES, TableBuilder};
use crate::Node;
use crate::binding::bind_context::SessionContext;

/// The name and OID of a column's relation, its one-based position, and the column.
type ColumnDescription<'a> = ((&'a str, i64), i64, ColumnSchema);

pub struct Constraint {
    /// Also that of a primary key's index.
    pub oid: i64,
    pub name: String,
    pub definition: String,
    pub table_name: String,
    pub column_names: Vec<String>,
    /// `None` for a primary key.
    pub referenced_table: Option<String>,
    column_indexes: Vec<usize>,
    referenced_indexes: Vec<usize>,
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
            let table = catalog.get_table(name).filter(|table| !table.is_replicated())?;
            Some(join_names(&catalog.topology, table.pinned_nodes.as_ref()?.iter()))
        })
        .add_column("retention_column", |name| Some(get_retention(name)?.0))
        .add_column("retention", |name| {
            Some(format_value(&get_retention(name)?.1, &DataType::Interval))
        })
        .add_column("view_definition", |&name| Some(catalog.views.get(name)?.query_sql.clone()))
        .add_column("oid", |name| compute_oid(name))
        .add_column("distribution", |name| {
            let is_replicated = catalog.get_table(name)?.is_replicated();
            Some(if is_replicated { "replicated" } else { "fragmented" }.to_owned())
        })
        .add_column("replicated_bytes", |name| {
            let table = catalog.replicated.tables.get(&catalog.get_table(name)?.id)?;
            Some(table.version.iterate_files().map(|file| file.byte_count as i64).sum::<i64>())
        })
        .build()
}

/// Returns each column of a table or view, with the relation's name and its one-based position.
pub fn describe_columns(
    context: &SessionContext,
) -> impl Iterator<Item = (&String, i64, ColumnSchema)> {
    let tables = context.catalog.tables.values().map(|table| {
        let mut columns = table.columns.clone();
        table.primary_key.iter().for_each(|&index| columns[index].is_nullable = false);
        (&table.name, columns)
    });
    let views = context
        .catalog
        .views
        .values()
        .filter_map(|view| Some((&view.name, describe_view(context, &view.name)?)));
    tables.chain(views).flat_map(|(name, columns)| {
        (1i64..)
            .zip(columns)
            .filter(|(_, column)| !column.is_dropped())
            .map(move |(position, column)| (name, position, column))
    })
}

pub fn list_columns(context: &SessionContext) -> CatalogRelation {
    build_column_table(
        describe_columns(context)
            .map(|(name, position, column)| ((name.as_str(), compute_oid(name)), position, column)),
    )
}

pub fn list_temporary_columns(context: &SessionContext) -> CatalogRelation {
    build_column_table(context.temporary_tables.iter().flat_map(|table| {
        let columns = (1..).zip(table.columns.clone());
        columns.map(|(position, column)| ((table.name.as_str(), 0), position, column))
    }))
}

/// Lists the columns of the schema `cutwise`.
pub fn list_system_columns(node: &Node, context: &SessionContext) -> CatalogRelation {
    static COLUMNS: OnceLock<Vec<ColumnDescription>> = OnceLock::new();
    let describe_tables = || {
        // Building the tables must not affect the statement.
        let node_selection = Arc::default();
        let context =
            SessionContext { is_describing_view: true, node_selection, ..context.clone() };
        let mut descriptions = Vec::new();
        for (oid, (name, list_rows)) in (FIRST_SYSTEM_TABLE_OID..).zip(SYSTEM_TABLES) {
            if let CatalogRelation::Virtual { columns, .. } = list_rows(node, &context) {
                let columns = (1..).zip(columns.into_iter().map(convert_output_column));
                descriptions
                    .extend(columns.map(|(position, column)| ((*name, oid), position, column)));
            }
        }
        descriptions
    };
    let columns = (!context.is_describing_view).then(|| COLUMNS.get_or_init(describe_tables));
    build_column_table(columns.into_iter().flatten().cloned())
}

fn build_column_table<'a>(columns: impl Iterator<Item = ColumnDescription<'a>>) -> CatalogRelation {
    TableBuilder::new(columns)
        .add_column("table_name", |((name, _), ..)| name.to_string())
        .add_column("column_name", |(.., column)| column.name.clone())
        .add_column("ordinal_position", |&(_, position, _)| position)
        .add_column("data_type", |(.., column)| column.data_type.to_string())
        .add_column("is_nullable", |(.., column)| column.is_nullable)
        .add_column("column_default", |(.., column)| column.default_sql.clone())
        .add_column("table_oid", |&((_, oid), ..)| oid)
        .add_column("type_oid", |(.., column)| Oid(column.data_type.get_oid()))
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
    let columns = crate::schema::renames::describe_view(&context, name).ok()?.into_iter();
    Some(columns.map(convert_output_column).collect())
}

fn convert_output_column(OutputColumn { name, data_type }: OutputColumn) -> ColumnSchema {
    ColumnSchema { name, data_type, is_nullable: true, default_sql: None }
}

pub fn list_constraints(catalog: &CatalogSnapshot) -> CatalogRelation {
    let list_positions =
        |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&index| index as i64 + 1));
    TableBuilder::new(describe_constraints(catalog))
        .add_column("table_name", |constraint| constraint.table_name.clone())
        .add_column("constraint_name", |constraint| constraint.name.clone())
        .add_column("column_names", |constraint| constraint.column_names.clone())
        .add_column("definition", |constraint| constraint.definition.clone())
        .add_column("oid", |constraint| constraint.oid)
        .add_column("table_oid", |constraint| compute_oid(&constraint.table_name))
        .add_column("referenced_oid", |constraint| {
            constraint.referenced_table.as_deref().map(compute_oid)
        })
        .add_column("column_positions", |constraint| list_positions(&constraint.column_indexes))
        .add_column("referenced_positions", |constraint| {
            list_positions(&constraint.referenced_indexes)
        })
        .build()
}

pub fn describe_constraints(catalog: &CatalogSnapshot) -> impl Iterator<Item = Constraint> {
    catalog.tables.values().flat_map(|table| describe_table_constraints(catalog, table))
}

pub fn describe_table_constraints(
    catalog: &CatalogSnapshot,
    table: &TableSchema,
) -> Vec<Constraint> {
    let describe_key = |index: usize, column_indexes: &[usize]| {
        let column_names = list_column_names(table, column_indexes);
        Constraint {
            // No name contains a zero byte.
            oid: compute_oid(&format!("{}\0{index}", table.name)),
            name: format!("{}_pkey", table.name),
            definition: format!("PRIMARY KEY ({})", format_names(&column_names)),
            table_name: table.name.clone(),
            column_names,
            referenced_table: None,
            column_indexes: column_indexes.into(),
            referenced_indexes: Vec::new(),
        }
    };
    let mut constraints = Vec::new();
    if !table.primary_key.is_empty() {
        constraints.push(describe_key(0, &table.primary_key));
    }
    for (index, key) in (1..).zip(&table.foreign_keys) {
        let Some(referenced) = catalog.get_table(&key.referenced_table) else { continue };
        let constraint = describe_key(index, &key.columns);
        constraints.push(Constraint {
            name: format!("{}_{}_fkey", table.name, constraint.column_names.join("_")),
            definition: format!(
                "FOREIGN KEY ({}) REFERENCES {}({})",
                format_names(&constraint.column_names),
                format_identifier(&referenced.name),
                format_names(&list_column_names(referenced, &key.referenced_columns))
            ),
            referenced_table: Some(referenced.name.clone()),
            referenced_indexes: key.referenced_columns.clone(),
            ..constraint
        });
    }
    constraints
}

pub fn format_names(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| format_identifier(name))).join(", ")
}

fn list_column_names(table: &TableSchema, columns: &[usize]) -> Vec<String> {
    columns.iter().filter_map(|&index| Some(table.columns.get(index)?.name.clone())).collect()
}

pub fn list_types() -> CatalogRelation {
    TableBuilder::new(&POSTGRES_TYPES)
        .add_column("data_type", |entry| entry.data_type.to_string())
        .add_column("short_name", |entry| entry.name.to_owned())
        .add_column("oid", |entry| i64::from(entry.oid))
        .add_column("array_oid", |entry| i64::from(entry.array_oid))
        .add_column("type_length", |entry| i64::from(entry.length))
        .add_column("function_prefix", |entry| format_function_prefix(entry.name))
        .build()
}

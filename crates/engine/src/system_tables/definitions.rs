//! What `cutwise backup` reads: `cutwise.definitions` and `cutwise.stored_rows`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use cutwise_catalog::{CatalogSnapshot, PredefinedRole, Role, View};
use cutwise_sql::CatalogRelation;
use cutwise_types::{
    Error, Result, SqlState, TableId, TableSchema, Value, quote_identifier, quote_literal,
};

use super::TableBuilder;
use super::operations::join_names;
use super::schema::describe_table_constraints;
use crate::access::passwords::format_verifier;
use crate::binding::bind_context::SessionContext;
use crate::maintenance::retention::may_lack_unit;

#[derive(Default)]
struct Definition<'a> {
    kind: &'static str,
    /// That of the role or the relation.
    name: &'a str,
    /// The grantee of a privilege.
    role_name: Option<String>,
    /// The relations that must exist first.
    dependencies: Vec<String>,
    statement: String,
    table: Option<&'a TableSchema>,
}

/// Lists the statements that create the roles, tables, views and privileges, in an order in which they can
/// run. Under a snapshot, it leaves out the later tables and what depends on them.
pub fn list_definitions(context: &SessionContext) -> CatalogRelation {
    context.dependencies.lists_catalog.fetch_or(!context.is_describing_view, Ordering::Relaxed);
    let catalog = &*context.catalog;
    let tables = catalog.tables.values().filter(|table| {
        !catalog.dropped_tables.contains_key(&table.id)
            && context.snapshot.as_ref().is_none_or(|snapshot| snapshot.has_table(table.id))
    });
    let mut definitions =
        Vec::from_iter(catalog.roles.values().map(|role| define_role(catalog, role)));
    definitions.extend(tables.clone().map(|table| define_table(catalog, table)));
    let mut relations = BTreeSet::from_iter(tables.clone().map(|table| &table.name));
    definitions.extend(tables.flat_map(|table| define_foreign_keys(catalog, table)));
    let is_ready = |relations: &BTreeSet<&String>, view: &View| {
        !relations.contains(&view.name)
            && view.dependencies.iter().all(|name| relations.contains(name))
    };
    while let views @ [_, ..] =
        &Vec::from_iter(catalog.views.values().filter(|view| is_ready(&relations, view)))[..]
    {
        definitions.extend(views.iter().map(|view| define_view(catalog, view)));
        relations.extend(views.iter().map(|view| &view.name));
    }
    for (name, grants) in catalog.access.grants.iter().filter(|(name, _)| relations.contains(name))
    {
        definitions.extend(grants.iter().map(|(role_name, privilege)| {
            let grantee = role_name.as_deref().map_or("PUBLIC".to_owned(), quote_identifier);
            let statement = format!("GRANT {privilege} ON {} TO {grantee}", quote_identifier(name));
            let (role_name, dependencies) = (role_name.clone(), vec![name.clone()]);
            Definition { kind: "grant", name, role_name, dependencies, statement, table: None }
        }));
    }
    let nodes = context
        .snapshot
        .as_ref()
        .map_or(catalog.list_started_nodes(), |snapshot| snapshot.nodes.clone());
    TableBuilder::new((1i64..).zip(definitions))
        .add_column("position", |(position, _)| *position)
        .add_column("kind", |(_, definition)| definition.kind.to_owned())
        .add_column("name", |(_, definition)| definition.name.to_owned())
        .add_column("role_name", |(_, definition)| definition.role_name.clone())
        .add_column("dependencies", |(_, definition)| definition.dependencies.clone())
        .add_column("statement", |(_, definition)| {
            // It has the verifier of the password.
            (definition.kind != "role" || context.is_administrator)
                .then(|| definition.statement.clone())
        })
        .add_column("table_id", |(_, definition)| Some(i64::from(definition.table?.id.0)))
        .add_column("nodes", |(_, definition)| {
            let homes = definition.table?.pinned_nodes.as_ref().unwrap_or(&nodes);
            Some(Vec::from_iter(
                homes.iter().map(|home| catalog.topology.get_name(home).to_owned()),
            ))
        })
        .build()
}

fn define_role<'a>(catalog: &CatalogSnapshot, role: &'a Role) -> Definition<'a> {
    let name = quote_identifier(&role.name);
    let access = if role.is_restricted { "" } else { " SUPERUSER" };
    let password =
        format_verifier(&role.verifier).map_or("NULL".to_owned(), |text| quote_literal(&text));
    let mut statement = format!("CREATE ROLE {name}{access} PASSWORD {password}");
    if let Some(limit) = catalog.get_connection_limit(&role.name) {
        statement += &format!(" CONNECTION LIMIT {limit}");
    }
    for parent in
        PredefinedRole::ALL.into_iter().filter(|&parent| catalog.is_member(&role.name, parent))
    {
        statement += &format!("; GRANT {} TO {name}", parent.get_name());
    }
    for (setting, value) in catalog.list_role_settings(&role.name) {
        statement += &format!("; ALTER ROLE {name} SET {setting} = {}", quote_literal(value));
    }
    Definition { kind: "role", name: &role.name, statement, ..Definition::default() }
}

fn define_table<'a>(catalog: &CatalogSnapshot, table: &'a TableSchema) -> Definition<'a> {
    let columns = table.columns.iter().filter(|column| !column.is_dropped()).map(|column| {
        let constraint = if column.is_nullable { "" } else { " NOT NULL" };
        let default =
            column.default_sql.as_ref().map_or(String::new(), |sql| format!(" DEFAULT {sql}"));
        format!("{} {}{constraint}{default}", quote_identifier(&column.name), column.data_type)
    });
    let constraints = describe_table_constraints(catalog, table).into_iter();
    let key = constraints.filter(|key| key.referenced_table.is_none()).map(|key| key.definition);
    let mut options =
        Vec::from_iter(table.pinned_nodes.iter().map(|nodes| match table.is_replicated() {
            true => "distribution = 'replicated'".to_owned(),
            false => {
                format!("nodes = {}", quote_literal(&join_names(&catalog.topology, nodes.iter())))
            }
        }));
    // An unconfirmed retention deletes no row, and a new table's would.
    let is_confirmed = catalog.confirmed_retentions.contains(&table.id);
    if let Some(retention) =
        table.retention.as_ref().filter(|retention| is_confirmed || !may_lack_unit(retention))
    {
        let (period, column) =
            (retention.period, quote_literal(&table.columns[retention.column].name));
        options.push(format!(
            "retention = '{} months {} days {} microseconds', retention_column = {column}",
            period.months, period.days, period.microseconds
        ));
    }
    let elements = Vec::from_iter(columns.chain(key)).join(", ");
    let mut statement = format!("CREATE TABLE {} ({elements})", quote_identifier(&table.name));
    if !options.is_empty() {
        statement += &format!(" WITH ({})", options.join(", "));
    }
    Definition {
        kind: "table",
        name: &table.name,
        statement,
        table: Some(table),
        ..Definition::default()
    }
}

fn define_foreign_keys<'a>(
    catalog: &CatalogSnapshot,
    table: &'a TableSchema,
) -> Vec<Definition<'a>> {
    let keys = describe_table_constraints(catalog, table).into_iter().filter_map(|key| {
        Some(Definition {
            kind: "foreign_key",
            name: &table.name,
            dependencies: vec![table.name.clone(), key.referenced_table?],
            statement: format!(
                "ALTER TABLE {} ADD {}",
                quote_identifier(&table.name),
                key.definition
            ),
            ..Definition::default()
        })
    });
    keys.collect()
}

/// The statement keeps the view from seeing the columns that its relations have gained since its creation.
fn define_view<'a>(catalog: &CatalogSnapshot, view: &'a View) -> Definition<'a> {
    let environment = view.environment.as_ref();
    let counts = environment.iter().flat_map(|environment| &environment.column_counts);
    let counts =
        counts.filter(|(name, _)| view.dependencies.contains(name)).map(|(name, &count)| {
            let columns = catalog
                .get_table(name)
                .into_iter()
                .flat_map(|table| table.columns.iter().take(count));
            (name, count - columns.filter(|column| column.is_dropped()).count())
        });
    let counts =
        serde_json::to_string(&BTreeMap::from_iter(counts)).expect("the map has string keys");
    let statement = format!(
        "SET LOCAL TimeZone = {}; CREATE VIEW {} WITH (column_counts = {}) AS {}\n; SET LOCAL TimeZone = 'UTC'",
        quote_literal(environment.map_or("UTC", |environment| &environment.time_zone)),
        quote_identifier(&view.name),
        quote_literal(&counts),
        view.query_sql
    );
    let dependencies = view.dependencies.clone();
    Definition { kind: "view", name: &view.name, dependencies, statement, ..Definition::default() }
}

/// Returns the table of `stored_rows`, whose argument is its id.
pub fn find_stored_table(context: &SessionContext, arguments: &[Value]) -> Result<CatalogRelation> {
    if !context.is_administrator {
        context.catalog.check_administrator(&context.user)?;
    }
    let &[Value::Integer(id)] = arguments else {
        let message = "function stored_rows takes one constant: a table_id of cutwise.definitions";
        return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
    };
    let table = u32::try_from(id).ok().and_then(|id| context.catalog.get_table_by_id(TableId(id)));
    let table = table.filter(|table| !context.catalog.dropped_tables.contains_key(&table.id));
    let relation = table
        .map(|table| cutwise_sql::BindContext::get_relation(context, Some("public"), &table.name));
    relation.transpose()?.flatten().ok_or_else(|| {
        Error::new(SqlState::UNDEFINED_TABLE, format!("the table with id {id} does not exist"))
    })
}

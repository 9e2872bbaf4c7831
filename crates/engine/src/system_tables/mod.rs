//! Read-only tables that describe the cluster, as the connected node sees it.
//!
//! The tables of the `cutwise` schema are built from memory, and only `sessions`, `cluster_queries`
//! and the trace functions cause traffic. Those of `pg_catalog` and `information_schema` are views of them.

mod access;
mod activity;
mod advice;
mod definitions;
mod functions;
mod health;
mod objects;
mod operations;
mod restore_points;
mod schema;
mod trace;

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::Ordering;

use cutwise_sql::{CatalogRelation, OutputColumn};
use cutwise_types::{DataType, Value};

pub use self::definitions::find_stored_table;
pub use self::functions::{CATALOG_FUNCTIONS, build_internal_call};
pub use self::objects::list_objects;
pub use self::trace::{call_trace_function, find_trace_function};
use crate::Node;
use crate::binding::bind_context::SessionContext;

/// The query of each view, by schema and name.
static COMPATIBILITY_VIEWS: LazyLock<BTreeMap<(&str, &str), &str>> = LazyLock::new(|| {
    let statements = include_str!("compatibility_views.sql").split("CREATE VIEW ").skip(1);
    let parse_view = |statement: &'static str| {
        let (name, query) = statement.split_once(" AS\n")?;
        Some((name.split_once('.')?, query.split_once(";\n")?.0))
    };
    statements.map(|statement| parse_view(statement).expect("the view is valid")).collect()
});

type RowLister = fn(&Node, &SessionContext) -> CatalogRelation;

/// The tables of the schema `cutwise`.
const SYSTEM_TABLES: &[(&str, RowLister)] = &[
    ("nodes", |node, context| operations::list_nodes(node, context)),
    ("advice", |node, _| advice::list_advice(node)),
    ("links", |node, _| operations::list_links(node)),
    ("fragments", |node, _| operations::list_fragments(node)),
    ("replicas", |node, _| operations::list_replicas(node)),
    ("queries", |node, context| activity::list_queries(node, context)),
    ("cluster_queries", |_, context| activity::list_cluster_queries(context)),
    ("cluster_metrics", |_, context| health::list_cluster_metrics(context)),
    ("sessions", |_, context| activity::list_sessions(context)),
    ("definitions", |_, context| definitions::list_definitions(context)),
    ("restore_points", |_, context| restore_points::list_restore_points(context)),
    ("tables", |_, context| schema::list_tables(&context.catalog)),
    ("columns", |_, context| schema::list_columns(context)),
    ("constraints", |_, context| schema::list_constraints(&context.catalog)),
    ("roles", |_, context| access::list_roles(&context.catalog)),
    ("connection_limits", |_, context| access::list_connection_limits(&context.catalog)),
    ("privileges", |_, context| access::list_privileges(&context.catalog)),
    ("settings", |_, context| activity::list_settings(context)),
    ("types", |_, _| schema::list_types()),
    ("system_columns", schema::list_system_columns),
    ("temporary_columns", |_, context| schema::list_temporary_columns(context)),
];

pub fn read_system_table(
    context: &SessionContext,
    schema: &str,
    name: &str,
) -> Option<CatalogRelation> {
    if schema != "cutwise" {
        return Some(CatalogRelation::View(
            COMPATIBILITY_VIEWS.get(&(schema, name))?.to_string(),
            None,
        ));
    }
    let node = context.node.as_ref()?;
    if matches!(name, "tables" | "columns" | "constraints" | "roles" | "privileges") {
        context.dependencies.lists_catalog.store(true, Ordering::Relaxed);
    }
    let (_, list_rows) = SYSTEM_TABLES.iter().find(|(other, _)| *other == name)?;
    Some(list_rows(node, context))
}

/// Builds a table that has one row for each item, column by column.
struct TableBuilder<T> {
    items: Vec<T>,
    columns: Vec<OutputColumn>,
    rows: Vec<Vec<Value>>,
}

impl<T> TableBuilder<T> {
    fn new(items: impl IntoIterator<Item = T>) -> Self {
        let items: Vec<T> = items.into_iter().collect();
        Self { rows: vec![Vec::new(); items.len()], columns: Vec::new(), items }
    }

    fn add_column<V: SqlValue>(mut self, name: &str, get_value: impl Fn(&T) -> V) -> Self {
        self.columns.push(OutputColumn { name: name.to_owned(), data_type: V::get_data_type() });
        for (row, item) in self.rows.iter_mut().zip(&self.items) {
            row.push(get_value(item).into_value());
        }
        self
    }

    fn build(self) -> CatalogRelation {
        CatalogRelation::Virtual { columns: self.columns, rows: self.rows }
    }
}

trait SqlValue {
    fn get_data_type() -> DataType;

    fn into_value(self) -> Value;
}

struct Oid(u32);

/// Microseconds since 1970-01-01 UTC.
struct Timestamp(i64);

macro_rules! implement_sql_value {
    ($rust_type:ty, $data_type:expr, $convert:expr) => {
        impl SqlValue for $rust_type {
            fn get_data_type() -> DataType {
                $data_type
            }

            fn into_value(self) -> Value {
                $convert(self)
            }
        }
    };
}

implement_sql_value!(bool, DataType::Boolean, Value::Boolean);
implement_sql_value!(i64, DataType::BigInt, Value::Integer);
implement_sql_value!(i32, DataType::Integer, |number: i32| Value::Integer(number.into()));
implement_sql_value!(Oid, DataType::Oid, |Oid(number)| Value::Integer(number.into()));
implement_sql_value!(f64, DataType::Double, Value::Float);
implement_sql_value!(String, DataType::Text, Value::from);
implement_sql_value!(Vec<String>, DataType::Text.to_array(), |texts: Self| Value::Array(
    texts.into_iter().map(Value::from).collect()
));
implement_sql_value!(Vec<i64>, DataType::BigInt.to_array(), |numbers: Self| Value::Array(
    numbers.into_iter().map(Value::Integer).collect()
));
implement_sql_value!(Timestamp, DataType::TimestampTz, |Timestamp(microseconds)| Value::Integer(
    microseconds
));

impl<V: SqlValue> SqlValue for Option<V> {
    fn get_data_type() -> DataType {
        V::get_data_type()
    }

    fn into_value(self) -> Value {
        self.map_or(Value::Null, V::into_value)
    }
}

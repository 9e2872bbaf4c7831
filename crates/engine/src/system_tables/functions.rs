//! The catalog functions that PostgreSQL clients call. functions.sql declares them.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use cutwise_catalog::CatalogSnapshot;
use cutwise_expression::{Expr, Function, Resolver, evaluate_constant};
use cutwise_sql::{CatalogFunction, build_lookup, format_identifier, parse_catalog_functions};
use cutwise_types::{DataType, Error, POSTGRES_TYPES, Result, Value};

use super::objects::{compute_oid, list_roles};
use super::schema::{describe_columns, describe_constraints, format_names};
use crate::binding::bind_context::SessionContext;
use crate::session::settings::find_definition;

pub static CATALOG_FUNCTIONS: LazyLock<Vec<CatalogFunction>> = LazyLock::new(|| {
    parse_catalog_functions(include_str!("functions.sql")).expect("functions.sql is valid")
});

/// Builds the call of a function that is declared as `LANGUAGE internal`.
pub fn build_internal_call(
    context: &SessionContext,
    name: &str,
    arguments: &[Expr],
) -> Result<Expr> {
    let catalog = &*context.catalog;
    match (name, arguments) {
        ("pg_backend_pid", []) => {
            Ok(Expr::literal(Value::Integer(context.process_id.into()), DataType::Integer))
        }
        ("pg_get_userbyid", [oid]) => {
            build_oid_lookup(oid, list_roles(catalog).map(|role| (role.oid, role.name)))
        }
        ("pg_get_viewdef", [oid, _]) => build_oid_lookup(
            oid,
            catalog
                .views
                .values()
                .map(|view| (compute_oid(&view.name), format!("{};", view.query_sql))),
        ),
        ("pg_get_constraintdef", [oid, _]) => build_oid_lookup(
            oid,
            describe_constraints(catalog).map(|constraint| (constraint.oid, constraint.definition)),
        ),
        ("pg_get_indexdef", [oid, column_number, _]) => {
            build_pair_lookup(oid, column_number, list_index_definitions(catalog))
        }
        ("format_type", [oid, modifier]) => build_type_name(context, oid, modifier),
        ("set_config", [name, value, _]) if name.is_constant() && value.is_constant() => {
            if let (Value::Text(name), Value::Text(value)) =
                (evaluate_constant(name)?, evaluate_constant(value)?)
                && find_definition(&name)?.normalize_value(&value)?
                    != context.settings.get_value(&name)?
            {
                return Err(Error::unsupported(
                    "changing a setting with set_config instead of SET",
                ));
            }
            Ok(value.clone())
        }
        ("set_config", [name, value, _]) => {
            let parts = vec![
                Expr::text("setting "),
                name.clone(),
                Expr::text(" to "),
                value.clone(),
                Expr::text(" with set_config"),
            ];
            Ok(Expr::call(
                Function::RaiseUnsupported,
                vec![build_call("concat", parts)?],
                DataType::Text,
            ))
        }
        ("_list_view_dependencies", []) => {
            Ok(build_pair_array(catalog.views.values().flat_map(|view| {
                view.dependencies.iter().map(|name| (compute_oid(&view.name), compute_oid(name)))
            })))
        }
        ("_list_dropped_columns", []) => {
            Ok(build_pair_array(catalog.tables.values().flat_map(|table| {
                let columns = (1..).zip(&table.columns).filter(|(_, column)| column.is_dropped());
                columns.map(|(position, _)| (compute_oid(&table.name), position))
            })))
        }
        ("to_json", [value]) => build_json_value(value),
        ("json_build_object", _) => build_json_object(arguments),
        _ => Err(Error::internal(format!("the internal function {name} is not implemented"))),
    }
}

fn build_call(name: &str, arguments: Vec<Expr>) -> Result<Expr> {
    Resolver::default().resolve_call(name, arguments)
}

/// Returns an array with the high and the low 32 bits of each pair in one `BIGINT`.
fn build_pair_array(pairs: impl Iterator<Item = (i64, i64)>) -> Expr {
    let values = pairs.map(|(high, low)| Value::Integer(high << 32 | low));
    Expr::literal(Value::Array(values.collect()), DataType::BigInt.to_array())
}

fn build_oid_lookup(oid: &Expr, entries: impl Iterator<Item = (i64, String)>) -> Result<Expr> {
    let entries = entries.map(|(oid, text)| (Value::Integer(oid), text.into()));
    build_lookup(oid.clone(), &DataType::Text, entries)
}

fn build_pair_lookup(
    first: &Expr,
    second: &Expr,
    entries: impl IntoIterator<Item = (i64, i64, String)>,
) -> Result<Expr> {
    let key = build_call("concat", vec![first.clone(), Expr::text(" "), second.clone()])?;
    let entries = entries.into_iter();
    let entries =
        entries.map(|(first, second, text)| (format!("{first} {second}").into(), text.into()));
    build_lookup(key, &DataType::Text, entries)
}

/// Returns the definition of each primary key's index as column 0, followed by its columns.
fn list_index_definitions(catalog: &CatalogSnapshot) -> Vec<(i64, i64, String)> {
    let mut entries = Vec::new();
    for key in describe_constraints(catalog).filter(|key| key.referenced_table.is_none()) {
        let definition = format!(
            "CREATE UNIQUE INDEX {} ON public.{} USING cutwise ({})",
            format_identifier(&key.name),
            format_identifier(&key.table_name),
            format_names(&key.column_names)
        );
        entries.push((key.oid, 0, definition));
        for (number, name) in (1..).zip(&key.column_names) {
            entries.push((key.oid, number, format_identifier(name)));
        }
    }
    entries
}

/// Covers the types without a modifier, and those that a column has.
fn build_type_name(context: &SessionContext, oid: &Expr, modifier: &Expr) -> Result<Expr> {
    let mut data_types: BTreeSet<DataType> =
        describe_columns(context).map(|(.., column)| column.data_type).collect();
    data_types.extend(
        POSTGRES_TYPES
            .iter()
            .flat_map(|entry| [entry.data_type.clone(), entry.data_type.to_array()]),
    );
    if modifier.is_constant()
        && let Some(bits @ 1..) = evaluate_constant(modifier)?.as_integer().map(|value| value - 4)
    {
        let numeric = DataType::Numeric(Some(((bits >> 16) as u16, bits as u16)));
        for data_type in [DataType::Varchar(Some(bits as u32)), numeric] {
            data_types.extend([data_type.to_array(), data_type]);
        }
    }
    let modifier = vec![modifier.clone(), Expr::bigint(-1)];
    let modifier = Expr::call(Function::Coalesce, modifier, DataType::BigInt);
    let entries = data_types.into_iter().map(|data_type| {
        (data_type.get_oid().into(), data_type.get_modifier().into(), data_type.to_string())
    });
    build_pair_lookup(oid, &modifier, entries)
}

/// Returns the text of the object, because there is no JSON type.
fn build_json_object(arguments: &[Expr]) -> Result<Expr> {
    let (members, []) = arguments.as_chunks() else {
        return Err(Error::invalid_parameter("argument list must have even number of elements"));
    };
    let mut parts = vec![Expr::text("{")];
    for (index, [key, value]) in members.iter().enumerate() {
        if !key.is_constant() || evaluate_constant(key)?.as_text().is_none() {
            return Err(Error::unsupported("a key of json_build_object other than constant text"));
        }
        parts.push(Expr::text(if index == 0 { "" } else { ", " }));
        parts.extend([build_json_value(key)?, Expr::text(" : "), build_json_value(value)?]);
    }
    parts.push(Expr::text("}"));
    Ok(build_call("concat", parts)?.cast_to(cutwise_sql::get_json_type()))
}

fn build_json_value(value: &Expr) -> Result<Expr> {
    let data_type = value.get_type();
    let mut text = value.clone().cast_to(DataType::Text);
    if data_type.is_text() && *data_type != cutwise_sql::get_json_type() {
        for character in ['\\', '"'].into_iter().chain('\x01'..' ') {
            let literal = serde_json::Value::from(character.to_string()).to_string();
            let escape = Expr::text(&literal[1..literal.len() - 1]);
            text = build_call("replace", vec![text, Expr::text(&character.to_string()), escape])?;
        }
        text = build_call("||", vec![Expr::text("\""), text])?;
        text = build_call("||", vec![text, Expr::text("\"")])?;
    } else if !data_type.is_text() && !data_type.is_integer() && *data_type != DataType::Boolean {
        return Err(Error::unsupported(format_args!("type {data_type} in a JSON object")));
    }
    build_call("coalesce", vec![text, Expr::text("null")])
}

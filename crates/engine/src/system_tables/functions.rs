//! The catalog functions that PostgreSQL clients call.

use std::collections::BTreeSet;

use cutwise_expression::{Expr, Function, Resolver, evaluate_constant};
use cutwise_types::{DataType, POSTGRES_TYPES, Result};

use super::schema::{compute_oid, describe_columns, describe_constraints};
use crate::DATABASE_NAME;
use crate::bind_context::SessionContext;

pub fn resolve_catalog_function(
    context: &SessionContext,
    name: &str,
    arguments: &[Expr],
) -> Option<Result<Expr>> {
    let catalog = &context.catalog;
    Some(match (name, arguments) {
        ("pg_table_is_visible" | "pg_type_is_visible", [_]) => Ok(Expr::boolean(true)),
        ("pg_is_in_recovery", []) => Ok(Expr::boolean(false)),
        ("version", []) => context
            .settings
            .get_value("server_version")
            .map(|version| Expr::text(&format!("PostgreSQL {version}"))),
        // Objects belong to the database, not to a role.
        ("pg_get_userbyid", [_]) => Ok(Expr::text(DATABASE_NAME)),
        ("pg_encoding_to_char", [encoding]) => build_lookup(encoding, [(6, "UTF8".to_owned())]),
        ("obj_description" | "col_description" | "shobj_description", [_, ..]) => {
            Ok(Expr::null(DataType::Text))
        }
        // Defaults are stored as text.
        ("pg_get_expr", [expression, ..]) => Ok(expression.clone()),
        ("pg_get_viewdef", [oid, ..]) => build_lookup(
            oid,
            catalog.views.values().map(|view| (compute_oid(&view.name), view.query_sql.clone())),
        ),
        ("pg_get_constraintdef", [oid, ..]) => {
            let constraints =
                catalog.tables.values().flat_map(|table| describe_constraints(catalog, table));
            build_lookup(
                oid,
                constraints
                    .map(|constraint| (compute_oid(&constraint.name), constraint.definition)),
            )
        }
        ("format_type", [oid, modifier]) => build_type_name(context, oid, modifier),
        ("to_regtype", [name]) if name.is_constant() => find_type_oid(name),
        _ => return None,
    })
}

/// Returns a `CASE` that maps the integer `key` to its text in `entries`, or to NULL.
fn build_lookup(key: &Expr, entries: impl IntoIterator<Item = (i64, String)>) -> Result<Expr> {
    build_case(
        entries.into_iter().map(|(candidate, text)| Ok((build_equality(key, candidate)?, text))),
    )
}

fn build_equality(expr: &Expr, value: i64) -> Result<Expr> {
    Resolver::default()
        .resolve_call("=", vec![expr.clone().cast_to(DataType::BigInt), Expr::bigint(value)])
}

fn build_case(branches: impl Iterator<Item = Result<(Expr, String)>>) -> Result<Expr> {
    let mut arguments = Vec::new();
    for branch in branches {
        let (condition, text) = branch?;
        arguments.extend([condition, Expr::text(&text)]);
    }
    arguments.push(Expr::null(DataType::Text));
    Ok(Expr::call(Function::Case, arguments, DataType::Text))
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
    let modifier = vec![modifier.clone().cast_to(DataType::BigInt), Expr::bigint(-1)];
    let modifier = Expr::call(Function::Coalesce, modifier, DataType::BigInt);
    build_case(data_types.into_iter().map(|data_type| {
        let conditions = [
            build_equality(oid, data_type.get_oid().into())?,
            build_equality(&modifier, data_type.get_modifier().into())?,
        ];
        Ok((Expr::join_conjuncts(conditions), data_type.to_string()))
    }))
}

fn find_type_oid(name: &Expr) -> Result<Expr> {
    let name = evaluate_constant(name)?;
    let name = name.as_text().unwrap_or_default().to_lowercase();
    let entry = POSTGRES_TYPES
        .iter()
        .find(|entry| entry.name == name || entry.data_type.to_string() == name);
    Ok(entry.map_or(Expr::null(DataType::BigInt), |entry| Expr::bigint(entry.oid.into())))
}

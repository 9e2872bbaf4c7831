//! Object names, and the names that PostgreSQL gives to result columns.

use cutwise_types::{Error, Result, SqlState};
use sqlparser::ast;

use super::catalog_type::CatalogType;
use super::create_syntax_error;
use super::data_type::{bind_cast_type, get_catalog_name};
use super::unsupported::is_postgresql_function;
use crate::DATABASE_NAME;
use crate::parser::fold_identifier;

/// Returns the schema, if any, and the name.
pub fn split_object_name(name: &ast::ObjectName) -> Result<(Option<String>, String)> {
    let parts: Option<Vec<String>> =
        name.0.iter().map(|part| part.as_ident().map(fold_identifier)).collect();
    let mut parts = parts.filter(|parts| parts.len() <= 3).unwrap_or_default();
    let last = parts.pop().ok_or_else(|| create_syntax_error(format!("invalid name {name}")))?;
    let schema = parts.pop();
    check_database_name(&parts)?;
    Ok((schema, last))
}

/// `qualifiers` are the parts of a name before its schema.
pub fn check_database_name(qualifiers: &[String]) -> Result<()> {
    match qualifiers {
        [] => Ok(()),
        [database] if database == DATABASE_NAME => Ok(()),
        [database] => {
            Err(Error::unsupported(format_args!("a reference to database \"{database}\"")))
        }
        _ => Err(create_syntax_error(format!("too many qualifiers in {}", qualifiers.join(".")))),
    }
}

pub fn is_schema_name(name: &str) -> bool {
    matches!(name, "public" | "pg_catalog" | "pg_temp" | "information_schema" | "cutwise")
}

pub fn get_unqualified_name(name: &ast::ObjectName) -> Result<String> {
    match split_object_name(name)? {
        (Some(schema), _) if !is_schema_name(&schema) => Err(Error::new(
            SqlState::INVALID_SCHEMA_NAME,
            format!("schema \"{schema}\" does not exist"),
        )),
        (_, name) => Ok(name),
    }
}

/// PostgreSQL's functions exist only in `pg_catalog`.
pub fn get_function_name(name: &ast::ObjectName) -> Result<String> {
    let is_built_in = |name: &str| is_postgresql_function(name) && !name.starts_with("_pg_");
    get_built_in_name(name, is_built_in, SqlState::UNDEFINED_FUNCTION, "function")
}

/// Returns the name of a type or a collation, all of which are in `pg_catalog`.
pub fn get_catalog_object_name(name: &ast::ObjectName, kind: &str) -> Result<String> {
    get_built_in_name(name, |_| true, SqlState::UNDEFINED_OBJECT, kind)
}

fn get_built_in_name(
    name: &ast::ObjectName,
    is_built_in: impl Fn(&str) -> bool,
    state: SqlState,
    kind: &str,
) -> Result<String> {
    let unqualified = get_unqualified_name(name)?;
    match split_object_name(name)?.0 {
        Some(schema) if schema != "pg_catalog" && is_built_in(&unqualified) => {
            Err(Error::new(state, format!("{kind} {schema}.{unqualified} does not exist")))
        }
        _ => Ok(unqualified),
    }
}

/// Returns the column that `INSERT` or `SET` assigns. A dot in `name` would select a field of it.
pub fn get_target_column_name(name: &ast::ObjectName) -> Result<String> {
    match split_object_name(name)? {
        (None, name) => Ok(name),
        _ => Err(Error::new(
            SqlState::UNDEFINED_COLUMN,
            format!("target column {name} does not exist: its name cannot have a qualifier"),
        )),
    }
}

pub fn derive_column_name(expr: &ast::Expr) -> String {
    find_own_name(expr).unwrap_or_else(|| find_fallback_name(expr).unwrap_or("?column?").into())
}

/// Returns a name that a cast or a `CASE` around `expr` inherits.
fn find_own_name(expr: &ast::Expr) -> Option<String> {
    use ast::Expr::*;
    let name = match expr {
        Identifier(identifier) => return Some(fold_identifier(identifier)),
        CompoundIdentifier(identifiers) => return identifiers.last().map(fold_identifier),
        CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|access| match access {
                ast::AccessExpr::Dot(field) => Some(field),
                ast::AccessExpr::Subscript(_) => None,
            });
            return find_own_name(field.unwrap_or(root));
        }
        Function(function) => return get_unqualified_name(&function.name).ok(),
        Nested(expr) | Cast { expr, .. } | Collate { expr, .. } => return find_own_name(expr),
        Case { else_result, .. } => return find_own_name(else_result.as_deref()?),
        Subquery(query) => return find_first_column_name(&query.body),
        Exists { negated: false, .. } => "exists",
        BinaryOp { op: ast::BinaryOperator::Overlaps, .. } => "overlaps",
        Array(_) => "array",
        Extract { .. } => "extract",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Position { .. } => "position",
        Substring { shorthand: true, .. } => "substr",
        Substring { .. } => "substring",
        Overlay { .. } => "overlay",
        AtTimeZone { .. } => "timezone",
        Trim { trim_where, .. } => get_trim_function(trim_where.as_ref()),
        _ => return None,
    };
    Some(name.into())
}

fn find_fallback_name(expr: &ast::Expr) -> Option<&'static str> {
    match expr {
        ast::Expr::Nested(expr) | ast::Expr::CompoundFieldAccess { root: expr, .. } => {
            find_fallback_name(expr)
        }
        ast::Expr::Cast { data_type, .. }
        | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            (CatalogType::from_syntax(data_type).map(CatalogType::get_name))
                .or_else(|| get_catalog_name(&bind_cast_type(data_type).ok()?.0))
        }
        ast::Expr::Interval(_) => Some("interval"),
        ast::Expr::Case { .. } => Some("case"),
        _ => None,
    }
}

fn find_first_column_name(mut body: &ast::SetExpr) -> Option<String> {
    loop {
        body = match body {
            ast::SetExpr::Query(query) => &query.body,
            ast::SetExpr::SetOperation { left, .. } => left,
            ast::SetExpr::Select(select) => {
                return match select.projection.first()? {
                    ast::SelectItem::UnnamedExpr(expr) => Some(derive_column_name(expr)),
                    ast::SelectItem::ExprWithAlias { alias, .. } => Some(fold_identifier(alias)),
                    _ => None,
                };
            }
            _ => return Some("column1".into()),
        };
    }
}

pub fn get_trim_function(side: Option<&ast::TrimWhereField>) -> &'static str {
    match side {
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
        _ => "btrim",
    }
}

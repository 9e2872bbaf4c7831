//! Recognizes the statements that may be bound on the thread of the links.

use sqlparser::ast;

use super::{ParsedStatement, Syntax, fold_identifier, match_plain_values, parse_expression};
use crate::{BindContext, CatalogRelation};

/// The conversion of one extreme literal or parameter, such as `1e131071`, takes milliseconds.
const MAX_CELL_COUNT: usize = 64;

impl ParsedStatement {
    /// Whether this is a session command, or a plain `INSERT` of a few literals and parameters into a
    /// table whose defaults compute nothing.
    pub fn has_only_literals(&self, context: &dyn BindContext) -> bool {
        let Syntax::General(statement) = &**self.syntax else {
            return matches!(**self.syntax, Syntax::Command(_));
        };
        let ast::Statement::Insert(ast::Insert {
            table: ast::TableObject::TableName(name),
            source: Some(source),
            on: None,
            returning: None,
            ..
        }) = &**statement
        else {
            return false;
        };
        let Some(values) = match_plain_values(source) else { return false };
        let mut cells = values.rows.iter().flat_map(|row| &row.content).enumerate();
        cells.all(|(index, cell)| index < MAX_CELL_COUNT && is_literal(cell))
            && has_literal_defaults(name, MAX_CELL_COUNT / values.rows.len().max(1), context)
    }
}

/// Whether the table `name` has at most `max_count` defaults, which are short literals or like `now()`.
fn has_literal_defaults(
    name: &ast::ObjectName,
    max_count: usize,
    context: &dyn BindContext,
) -> bool {
    const MAX_DEFAULT_BYTES: usize = 256;
    let mut parts = name.0.iter().rev().filter_map(|part| part.as_ident().map(fold_identifier));
    let (name, schema) = (parts.next().unwrap_or_default(), parts.next());
    let Ok(Some(CatalogRelation::Table(table))) = context.get_relation(schema.as_deref(), &name)
    else {
        return false;
    };
    let is_cheap = |text: &str| {
        let is_name = |text: &str| text.chars().all(|next| next.is_alphabetic() || next == '_');
        is_name(text.trim_end_matches("()"))
            || text.len() <= MAX_DEFAULT_BYTES
                && parse_expression(text).is_ok_and(|tree| tree.walk_root(is_literal))
    };
    let defaults = table.columns.iter().filter_map(|column| column.default_sql.as_deref());
    defaults.enumerate().all(|(index, text)| index < max_count && is_cheap(text))
}

fn is_literal(expr: &ast::Expr) -> bool {
    use ast::Expr::{Cast, TypedString, UnaryOp, Value};
    match expr {
        Cast { expr, .. } | UnaryOp { expr, .. } => matches!(**expr, Value(_)),
        _ => matches!(expr, Value(_) | TypedString(_)),
    }
}

//! `pg_cancel_backend` and `pg_terminate_backend`. They have effects, so they are applied to the
//! rows of the result, and never evaluated inside a plan.

use cutwise_types::{DataType, Result};
use sqlparser::ast;

use super::Binder;
use super::function::Call;
use crate::parser::parse_expression;
use crate::{Signal, Statement};

pub fn find_signal(function_name: &str) -> Option<Signal> {
    match function_name {
        "pg_cancel_backend" => Some(Signal::Cancel),
        "pg_terminate_backend" => Some(Signal::Terminate),
        _ => None,
    }
}

/// Returns the signal that `item` sends, its argument and its column name.
fn match_signal_call(item: &ast::SelectItem) -> Option<(Signal, &ast::Expr, ast::Ident)> {
    let (function, alias) = match item {
        ast::SelectItem::UnnamedExpr(ast::Expr::Function(function)) => (function, None),
        ast::SelectItem::ExprWithAlias { expr: ast::Expr::Function(function), alias } => {
            (function, Some(alias.clone()))
        }
        _ => return None,
    };
    let call = Call::parse(function).ok().filter(|_| function.over.is_none())?;
    call.reject_aggregate_clauses().ok()?;
    let [argument] = call.arguments[..] else { return None };
    Some((find_signal(&call.name)?, argument, alias.unwrap_or_else(|| ast::Ident::new(call.name))))
}

impl Binder<'_> {
    pub(super) fn bind_query_statement(&mut self, query: &ast::Query) -> Result<Statement> {
        let has_signal = |select: &&ast::Select| {
            select.projection.iter().any(|item| match_signal_call(item).is_some())
        };
        let Some(mut select) = query.body.as_select().filter(has_signal).cloned() else {
            return self.bind_result_query(query).map(Statement::Query);
        };
        let mut signals = Vec::new();
        for (index, item) in select.projection.iter_mut().enumerate() {
            let is_wildcard = matches!(
                item,
                ast::SelectItem::Wildcard(_) | ast::SelectItem::QualifiedWildcard(..)
            );
            super::reject_features(&[(
                is_wildcard || select.distinct.is_some(),
                "* or DISTINCT in a query that signals sessions",
            )])?;
            let Some((signal, argument, alias)) = match_signal_call(item) else { continue };
            let mut expr = parse_expression("CAST(NULL AS integer)")?.walk_root(Clone::clone);
            if let ast::Expr::Cast { expr: operand, .. } = &mut expr {
                **operand = argument.clone();
            }
            signals.push((index, signal));
            *item = ast::SelectItem::ExprWithAlias { expr, alias };
        }
        let body = Box::new(ast::SetExpr::Select(Box::new(select)));
        let mut query = self.bind_result_query(&ast::Query { body, ..query.clone() })?;
        signals.iter().for_each(|&(index, _)| query.columns[index].data_type = DataType::Boolean);
        Ok(Statement::SignalSessions { query, signals })
    }
}

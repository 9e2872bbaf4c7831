//! `pg_create_restore_point` and `pg_drop_restore_point`. They have effects, so a query computes their
//! arguments, and the session calls them for each of its rows.

use cutwise_types::{DataType, Error, Result, SqlState};
use sqlparser::ast;

use super::Binder;
use super::function::Call;
use crate::parser::{fold_identifier, parse_expression};
use crate::{OutputColumn, RestorePointAction, Statement};

const DEFAULT_LIFETIME: &str = "INTERVAL '7 days'";

pub fn find_restore_point_action(function_name: &str) -> Option<RestorePointAction> {
    match function_name {
        "pg_create_restore_point" => Some(RestorePointAction::Create),
        "pg_drop_restore_point" => Some(RestorePointAction::Drop),
        _ => None,
    }
}

fn build_cast(operand: &ast::Expr, type_name: &str) -> Result<ast::SelectItem> {
    let mut cast = parse_expression(&format!("CAST(NULL AS {type_name})"))?.walk_root(Clone::clone);
    if let ast::Expr::Cast { expr, .. } = &mut cast {
        **expr = operand.clone();
    }
    Ok(ast::SelectItem::UnnamedExpr(cast))
}

impl Binder<'_> {
    /// Returns `None` unless the only item of the select list of `query` is one of the functions.
    pub(super) fn bind_restore_point_call(
        &mut self,
        query: &ast::Query,
    ) -> Result<Option<Statement>> {
        let Some(select) = query.body.as_select() else { return Ok(None) };
        let (function, alias) = match &select.projection[..] {
            [ast::SelectItem::UnnamedExpr(ast::Expr::Function(function))] => (function, None),
            [ast::SelectItem::ExprWithAlias { expr: ast::Expr::Function(function), alias }] => {
                (function, Some(fold_identifier(alias)))
            }
            _ => return Ok(None),
        };
        let call = Call::parse(function).ok().filter(|_| function.over.is_none());
        let Some((action, call)) =
            call.and_then(|call| Some((find_restore_point_action(&call.name)?, call)))
        else {
            return Ok(None);
        };
        call.reject_aggregate_clauses()?;
        let default_lifetime = parse_expression(DEFAULT_LIFETIME)?.walk_root(Clone::clone);
        let (name, lifetime, data_type) = match (action, &call.arguments[..]) {
            (RestorePointAction::Create, &[name]) => (name, &default_lifetime, DataType::Text),
            (RestorePointAction::Create, &[name, lifetime]) => (name, lifetime, DataType::Text),
            (RestorePointAction::Drop, &[name]) => (name, &default_lifetime, DataType::Boolean),
            (_, arguments) => {
                let message =
                    format!("function {} does not take {} arguments", call.name, arguments.len());
                return Err(Error::new(SqlState::UNDEFINED_FUNCTION, message));
            }
        };
        let projection = vec![build_cast(name, "text")?, build_cast(lifetime, "interval")?];
        let body =
            Box::new(ast::SetExpr::Select(Box::new(ast::Select { projection, ..select.clone() })));
        let arguments = self.bind_result_query(&ast::Query { body, ..query.clone() })?;
        let column = OutputColumn { name: alias.unwrap_or(call.name), data_type };
        Ok(Some(Statement::ChangeRestorePoints { action, arguments, column }))
    }
}

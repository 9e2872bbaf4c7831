//! Dispatch on the kind of statement.

use cutwise_types::{Error, Result};
use itertools::Itertools;
use sqlparser::ast;

use super::definition::get_public_name;
use super::{Binder, reject_features};
use crate::parser::{Syntax, fold_identifier};
use crate::{Query, Statement};

impl Binder<'_> {
    pub(super) fn bind_statement(&mut self, syntax: &Syntax) -> Result<Statement> {
        match syntax {
            Syntax::General(statement) => self.bind_general(statement),
            Syntax::CreateView { create, query_text } => self.bind_create_view(create, query_text),
            Syntax::Copy(copy) => self.bind_copy(copy),
            Syntax::Prepare { name, types, statement } => self.bind_prepare(name, types, statement),
            Syntax::Execute { name, arguments } => self.bind_execute(name, arguments),
            Syntax::DeclareCursor { name, query, is_holdable } => Ok(Statement::DeclareCursor {
                name: name.clone(),
                query: self.bind_result_query(query)?,
                is_holdable: *is_holdable,
            }),
            Syntax::Fetch(name, direction) => Ok(Statement::Fetch {
                name: name.clone(),
                direction: *direction,
                columns: Some(self.context.get_cursor_columns(name)?),
            }),
            Syntax::Command(command) => {
                if let Statement::NoEffect { relation_names, .. } = &**command {
                    relation_names
                        .iter()
                        .try_for_each(|name| self.find_relation(None, name).map(drop))?;
                }
                Ok(Statement::clone(command))
            }
        }
    }

    fn bind_general(&mut self, statement: &ast::Statement) -> Result<Statement> {
        use ast::SetExpr::{Delete, Insert, Update};
        match statement {
            ast::Statement::Query(query) => match &*query.body {
                Insert(statement) | Update(statement) | Delete(statement) => {
                    self.declare_ctes(query.with.as_ref())?;
                    self.bind_general(statement)
                }
                _ => match self.bind_restore_point_call(query)? {
                    Some(statement) => Ok(statement),
                    None => self.bind_query_statement(query),
                },
            },
            ast::Statement::Explain { statement, analyze, options, format: None, .. } => {
                let ast::Statement::Query(query) = &**statement else {
                    return Err(Error::unsupported("EXPLAIN of a statement other than a query"));
                };
                let is_analyze =
                    parse_analyze_option(options.as_deref().unwrap_or_default())? || *analyze;
                Ok(Statement::Explain { query: self.bind_result_query(query)?, is_analyze })
            }
            ast::Statement::Insert(insert) => self.bind_insert(insert).map(Statement::Insert),
            ast::Statement::Update(update) => self.bind_update(update).map(Statement::Update),
            ast::Statement::Delete(delete) => self.bind_delete(delete).map(Statement::Delete),
            ast::Statement::Truncate(truncate) => {
                self.bind_truncate(truncate).map(Statement::Truncate)
            }
            ast::Statement::CreateTable(create) => self.bind_create_table(create),
            ast::Statement::CreateIndex(create) => self.bind_create_index(create),
            ast::Statement::AlterTable(alter) => self.bind_alter_table(alter),

            &ast::Statement::Drop {
                object_type,
                if_exists,
                ref names,
                cascade: is_cascade,
                ..
            } => {
                if object_type == ast::ObjectType::Table
                    && let Some(statement) = self.bind_temporary_drop(names)?
                {
                    return Ok(statement);
                }
                let names = names.iter().map(get_public_name).try_collect()?;
                match object_type {
                    ast::ObjectType::Table => {
                        Ok(Statement::DropTable { names, if_exists, is_cascade })
                    }
                    ast::ObjectType::View => {
                        Ok(Statement::DropView { names, if_exists, is_cascade })
                    }
                    ast::ObjectType::Index => Ok(Statement::DropIndex),
                    _ => Err(Error::unsupported(format_args!("DROP {object_type}"))),
                }
            }
            _ => {
                let text = statement.to_string();
                let is_keyword = |word: &&str| {
                    *word != "IF" && word.bytes().all(|byte| byte.is_ascii_uppercase())
                };
                Err(Error::unsupported(text.split(' ').take(3).take_while(is_keyword).join(" ")))
            }
        }
    }

    pub(super) fn bind_result_query(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.bind_query(query)?;
        let (mut columns, plan) = (query.get_columns(), self.factory.sort_result(query.plan));
        let plan = self.format_dumped_vectors(plan, &mut columns)?;
        Ok(Query { columns, plan: self.finish_plan(plan)? })
    }
}

/// Accepts and ignores the options that only select details of PostgreSQL's text output.
fn parse_analyze_option(options: &[ast::UtilityOption]) -> Result<bool> {
    let mut is_analyze = false;
    for option in options {
        let value =
            option.arg.as_ref().map_or("true".into(), |value| value.to_string().to_lowercase());
        match fold_identifier(&option.name).as_str() {
            "analyze" | "analyse" => is_analyze = !matches!(value.as_str(), "false" | "off" | "0"),
            "format" => reject_features(&[(value != "text", "an EXPLAIN format other than TEXT")])?,
            "verbose" | "costs" | "buffers" | "timing" | "summary" | "settings" => {}
            name => return Err(Error::unsupported(format_args!("EXPLAIN option \"{name}\""))),
        }
    }
    Ok(is_analyze)
}

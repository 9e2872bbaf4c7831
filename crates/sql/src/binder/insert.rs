//! `INSERT` and `COPY`.

use std::sync::Arc;

use cutwise_algebra::Plan;
use cutwise_expression::{Coercion, Expr, Operand, evaluate_constant, fold_constants};
use cutwise_types::{ColumnSchema, Error, Result, SqlState, TableSchema, TimeZone, Value};
use itertools::Itertools;
use sqlparser::ast;

use super::literal::match_parameter;
use super::naming::{get_target_column_name, get_unqualified_name};
use super::query::count_values_columns;
use super::scope::{Clause, Scope};
use super::table::{HOME_COLUMN_NAME, create_home_column, find_column_indexes};
use super::{Binder, create_syntax_error, reject_features};
use crate::parser::{
    Copy, CopySource, fold_identifier, match_plain_values, parse_expression, parse_query,
    quote_identifier, truncate_name,
};
use crate::{CopyIn, Insert, InsertHome, OnConflict, Privilege, Statement};

fn is_default_keyword(syntax: &ast::Expr) -> bool {
    matches!(syntax, ast::Expr::Identifier(name)
        if name.quote_style.is_none() && name.value.eq_ignore_ascii_case("default"))
}

/// No `names` select every column.
fn list_target_columns(table: &TableSchema, names: &[String]) -> Result<Vec<usize>> {
    if names.is_empty() {
        Ok(table.columns.iter().positions(|column| !column.is_dropped()).collect())
    } else {
        find_column_indexes(table, names)
    }
}

fn add_home_column(table: &TableSchema) -> TableSchema {
    let mut table = table.clone();
    table.columns.push(create_home_column());
    table
}

impl Binder<'_> {
    pub(super) fn bind_insert(&mut self, insert: &ast::Insert) -> Result<Insert> {
        let ast::TableObject::TableName(name) = &insert.table else {
            return Err(Error::unsupported("INSERT into a function or a query"));
        };
        reject_features(&[
            (insert.or.is_some() || insert.replace_into || insert.ignore, "INSERT OR ..."),
            (insert.overwrite || insert.partitioned.is_some(), "INSERT OVERWRITE or PARTITION"),
            (insert.by_name, "INSERT BY NAME"),
            (insert.output.is_some(), "OUTPUT"),
        ])?;
        let mut names: Vec<String> =
            insert.columns.iter().map(get_target_column_name).try_collect()?;
        names.retain(|name| name != crate::parser::OMITTED_COLUMNS);
        let has_home_column = names.iter().any(|name| name == HOME_COLUMN_NAME);
        let (table, home) = self.find_target_table(name, has_home_column)?;
        let alias = insert
            .table_alias
            .as_ref()
            .map_or(table.name.clone(), |alias| fold_identifier(&alias.alias));
        // The first use of a parameter sets its type, so the clauses are bound in PostgreSQL's order.
        let mut source = match has_home_column {
            true => self.bind_insert_source(&add_home_column(&table), &names, insert)?,
            false => self.bind_insert_source(&table, &names, insert)?,
        };
        let on_conflict = match &insert.on {
            None => None,
            Some(ast::OnInsert::OnConflict(clause)) => {
                Some(self.bind_on_conflict(&table, &alias, clause)?)
            }
            Some(_) => return Err(Error::unsupported("ON DUPLICATE KEY UPDATE")),
        };
        let returning =
            self.bind_returning(&table, &alias, insert.returning.as_deref(), &mut Vec::new())?;
        if matches!(on_conflict, Some(OnConflict::DoUpdate { .. })) && home == InsertHome::Connected
        {
            self.check_upsert_confinement(&table)?;
        }
        if on_conflict.is_some() || insert.returning.is_some() {
            source = self.factory.sort_result(source);
        }
        let source = self.finish_plan(source)?;
        let evaluate_default = |column: &ColumnSchema| {
            let default = column.data_type.is_datetime().then(|| self.bind_default(column));
            default
                .and_then(|default| evaluate_constant(&default.ok()?).ok())
                .unwrap_or(Value::Null)
        };
        let default_times = table.columns.iter().map(evaluate_default).collect();
        Ok(Insert { table, source, home, default_times, on_conflict, returning })
    }

    /// A key is unique only within a fragment, so the row to update could be on another home.
    fn check_upsert_confinement(&self, table: &TableSchema) -> Result<()> {
        let homes = table.pinned_nodes.clone().unwrap_or_else(|| self.context.get_nodes());
        if homes.len() <= 1 || self.context.is_local_scope() || self.is_describing() {
            return Ok(());
        }
        let remedy = "insert the row's home into the column cutwise_node";
        Err(self.create_confinement_error("ON CONFLICT DO UPDATE", table, remedy))
    }

    fn find_target_table(
        &mut self,
        name: &ast::ObjectName,
        has_home_column: bool,
    ) -> Result<(Arc<TableSchema>, InsertHome)> {
        let table = self.find_table(name)?;
        self.check_table_privilege(&table, Privilege::Insert)?;
        if table.is_replicated() {
            reject_features(&[(has_home_column, "the column cutwise_node in a replicated table")])?;
            return Ok((table, InsertHome::Connected));
        }
        if has_home_column {
            return Ok((table, InsertHome::Column));
        }
        let is_temporary = self.context.get_temporary_table(&table.name) == Some(table.clone());
        let fixed_home = if is_temporary { None } else { self.context.find_fixed_home()? };
        let node = fixed_home.unwrap_or(self.context.get_current_node());
        let Some(homes) = table.pinned_nodes.as_ref().filter(|homes| !homes.contains(node)) else {
            return Ok((table, fixed_home.map_or(InsertHome::Connected, InsertHome::Fixed)));
        };
        let remedy = if fixed_home.is_some() { "set cutwise.home to" } else { "connect to" };
        let message = format!(
            "table \"{}\" has no fragment on node {}; {remedy} one of its home nodes: {}, or \
             name one in the column cutwise_node",
            table.name,
            self.context.get_node_name(node),
            self.format_node_names(homes)
        );
        Err(Error::new(SqlState::UNSUPPORTED, message))
    }

    fn bind_insert_source(
        &mut self,
        table: &TableSchema,
        names: &[String],
        insert: &ast::Insert,
    ) -> Result<Plan> {
        let targets = list_target_columns(table, names)?;
        let check_width = |width: usize| {
            if width > targets.len() || width < names.len() {
                let message =
                    format!("INSERT has {width} expressions for {} target columns", targets.len());
                return Err(create_syntax_error(message));
            }
            Ok(())
        };
        let mut row = self.bind_default_row(table)?;
        let Some(source) = &insert.source else { return self.build_values(vec![row]) };
        if let Some(values) = match_plain_values(source) {
            check_width(count_values_columns(values)?)?;
            return self.enter_level(Scope::default(), Clause::Scalar("VALUES"), |binder| {
                let mut rows = vec![row; values.rows.len()];
                for (row, cells) in rows.iter_mut().zip(&values.rows) {
                    for (&index, cell) in targets.iter().zip(&cells.content) {
                        row[index] = binder.bind_column_value(cell, &table.columns[index])?;
                    }
                    binder.infer_assigned_parameter_types();
                }
                binder.build_values(rows)
            });
        }
        let query = self.bind_query(source)?;
        check_width(query.names.len())?;
        for (position, (field, &index)) in query.plan.get_fields().iter().zip(&targets).enumerate()
        {
            let column = &table.columns[index];
            let value = self.resolve_query_column(&query, position, field, &column.data_type);
            row[index] = self.coerce_to_column(value, column)?;
        }
        Ok(query.plan.project(self.factory.assign_ids(row)))
    }

    pub(super) fn coerce_to_column(
        &self,
        value: impl Into<Operand>,
        column: &ColumnSchema,
    ) -> Result<Expr> {
        let value = self.resolver.coerce(value, &column.data_type, Coercion::Assignment);
        let value = value.map_err(|error| {
            Error::new(error.state, format!("{} (column \"{}\")", error.message, column.name))
        })?;
        self.reject_stored_vector(&value)?;
        Ok(value)
    }

    /// Binds an expression or `DEFAULT` that is stored in `column`.
    pub(super) fn bind_column_value(
        &mut self,
        syntax: &ast::Expr,
        column: &ColumnSchema,
    ) -> Result<Expr> {
        if is_default_keyword(syntax) {
            return self.bind_default(column);
        }
        let value = self.bind_operand(syntax)?;
        if let (Operand::Unknown(_), Some(index)) = (&value, match_parameter(syntax)) {
            self.parameter_uses.assignments.push((index, column.data_type.clone()));
        }
        self.coerce_to_column(value, column)
    }

    pub(super) fn bind_default(&mut self, column: &ColumnSchema) -> Result<Expr> {
        let Some(text) = &column.default_sql else {
            return Ok(Expr::null(column.data_type.clone()));
        };
        parse_expression(text)?.walk_root(|syntax| {
            self.enter_literal_zone(TimeZone::UTC, |binder| {
                binder.bind_default_syntax(syntax, column)
            })
        })
    }

    pub(super) fn bind_default_syntax(
        &mut self,
        syntax: &ast::Expr,
        column: &ColumnSchema,
    ) -> Result<Expr> {
        let value = self.enter_row_level(Scope::default(), "DEFAULT", |binder| {
            binder.enter_definition(|binder| binder.bind_operand(syntax))
        })?;
        self.coerce_to_column(value, column)
    }

    fn bind_default_row(&mut self, table: &TableSchema) -> Result<Vec<Expr>> {
        table.columns.iter().map(|column| self.bind_default(column)).collect()
    }

    fn bind_on_conflict(
        &mut self,
        table: &TableSchema,
        alias: &str,
        clause: &ast::OnConflict,
    ) -> Result<OnConflict> {
        let is_primary_key = match &clause.conflict_target {
            None => clause.action == ast::OnConflictAction::DoNothing,
            Some(ast::ConflictTarget::Columns { columns, .. }) => {
                let names = columns.iter().map(fold_identifier).collect_vec();
                find_column_indexes(table, &names)?
                    .iter()
                    .sorted()
                    .eq(table.primary_key.iter().sorted())
            }
            Some(ast::ConflictTarget::OnConstraint(name)) => {
                let (name, key_name) =
                    (get_unqualified_name(name)?, format!("{}_pkey", table.name));
                if table.primary_key.is_empty() || name != truncate_name(&key_name) {
                    let message = format!(
                        "constraint \"{name}\" for table \"{}\" does not exist; a primary key is always named \"{key_name}\"",
                        table.name
                    );
                    return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
                }
                true
            }
        };
        if !is_primary_key {
            let message = format!(
                "the ON CONFLICT target is not the primary key of table \"{}\"",
                table.name
            );
            return Err(Error::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        if clause.conflict_target.is_some() {
            self.check_table_privilege(table, Privilege::Select)?;
        }
        let ast::OnConflictAction::DoUpdate(update) = &clause.action else {
            return Ok(OnConflict::DoNothing);
        };
        self.check_table_privilege(table, Privilege::Update)?;
        let mut scope = self.build_row_scope(table, alias, 0);
        scope.append(self.build_row_scope(table, "excluded", table.columns.len()))?;
        let bind_update = |binder: &mut Self| {
            let new_row = binder.bind_assignments(table, &update.assignments)?;
            let predicate =
                update.selection.as_ref().map(|predicate| binder.bind_boolean(predicate));
            Ok(OnConflict::DoUpdate {
                new_row: new_row.into_iter().map(fold_constants).try_collect()?,
                predicate: predicate.transpose()?,
            })
        };
        self.enter_row_bounds([], |binder| {
            binder.enter_row_level(scope, "ON CONFLICT DO UPDATE", bind_update)
        })
    }

    pub(super) fn bind_copy(&mut self, copy: &Copy) -> Result<Statement> {
        let options = copy.options.clone();
        let query = match (&copy.source, copy.is_import) {
            (CopySource::Query(_), true) => {
                return Err(create_syntax_error("COPY FROM requires a table"));
            }
            (CopySource::Table { name, columns }, true) => {
                let names = columns.iter().map(fold_identifier).collect_vec();
                let has_home_column = names.iter().any(|name| name == HOME_COLUMN_NAME);
                let (table, home) = self.find_target_table(name, has_home_column)?;
                let column_indexes = match has_home_column {
                    true => list_target_columns(&add_home_column(&table), &names)?,
                    false => list_target_columns(&table, &names)?,
                };
                let mut default_row = vec![Value::Null; table.columns.len()];
                for (index, column) in table.columns.iter().enumerate() {
                    if !column_indexes.contains(&index) {
                        default_row[index] = evaluate_constant(&self.bind_default(column)?)?;
                    }
                }
                return Ok(Statement::CopyIn(CopyIn {
                    table,
                    column_indexes,
                    default_row,
                    home,
                    options,
                }));
            }
            (CopySource::Query(query), false) => self.bind_result_query(query)?,
            (CopySource::Table { name, columns }, false) => {
                let list = if columns.is_empty() {
                    "*".into()
                } else {
                    columns.iter().map(quote_identifier).join(", ")
                };
                let name = name
                    .0
                    .iter()
                    .filter_map(|part| part.as_ident())
                    .map(quote_identifier)
                    .join(".");
                parse_query(&format!("SELECT {list} FROM {name}"))?
                    .walk_root(|query| self.bind_result_query(query))?
            }
        };
        Ok(Statement::CopyOut { query, options })
    }
}
